package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/serve/admission"
	"github.com/switchyard-log/switchyard/internal/serve/grpcapi"
	"github.com/switchyard-log/switchyard/internal/serve/httpapi"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

// A flood is one way to call a node, again and again.
type flood struct {
	name  string
	class admission.Class
	// connect returns a function that makes one call, and one that hangs up.
	connect func(*localcluster.Process, accessToken) (call func(context.Context), hangUp func())
	// multiplexed is set if many callers can share that.
	multiplexed bool
}

// floods has every gRPC method, by each transport that carries it, and every HTTP route. They are about log "a".
func (c *secureCluster) floods(t *testing.T) (all []flood) {
	for _, method := range methods(t, grpcapi.New(grpcapi.Config{}).GRPC()) {
		name, class := string(method.FullName()), grpcapi.ClassOf(fullName(method))
		all = append(all, flood{name, class, func(node *localcluster.Process, token accessToken) (func(context.Context), func()) {
			conn := dialTLS(t, node.Endpoint, c.trust)
			return func(ctx context.Context) { _ = knock(token.on(ctx), conn, method) }, func() { conn.Close() }
		}, true})
		if direct.Carries(fullName(method)) {
			all = append(all, flood{name + " direct", class, func(node *localcluster.Process, token accessToken) (func(context.Context), func()) {
				conn := &direct.Client{
					Endpoint: node.Endpoint, Transport: credentials.NewTLS(c.trust), Caller: ownHeaders{}, Codec: encoding.GetCodecV2("proto"),
					Dial: func(_ context.Context, endpoint string) (net.Conn, error) { return net.Dial("tcp", endpoint) },
				}
				return func(ctx context.Context) { _ = knock(token.on(ctx), conn, method) }, conn.Close
			}, false})
		}
	}
	routes := httpapi.Routes()
	routes["GET /no/such/route"] = admission.Report
	for pattern, class := range routes {
		method, path, ok := strings.Cut(pattern, " ")
		if !ok {
			method, path = http.MethodGet, pattern
		}
		path = strings.NewReplacer("{log}", "a", "{file}", "log.js", "{$}", "", "{", "", "}", "").Replace(path)
		all = append(all, flood{pattern, class, func(node *localcluster.Process, token accessToken) (func(context.Context), func()) {
			transport := &http.Transport{TLSClientConfig: c.trust}
			return func(ctx context.Context) {
				request, _ := http.NewRequestWithContext(ctx, method, node.HTTP+path, nil)
				request.Header.Set("Authorization", "Bearer "+token.text)
				if response, err := transport.RoundTrip(request); err == nil {
					_, _ = io.Copy(io.Discard, response.Body)
					response.Body.Close()
				}
			}, transport.CloseIdleConnections
		}, false})
	}
	slices.SortFunc(all, func(a, b flood) int { return strings.Compare(a.name, b.name) })
	return all
}

// start has some callers flood each node. Stopping them returns how many of their calls were answered.
func (f flood) start(t *testing.T, nodes []*localcluster.Process, token accessToken, clients, callersEach int) (stop func() int) {
	var (
		ctx, cancel = context.WithCancel(t.Context())
		callers     sync.WaitGroup
		answers     atomic.Int64
		hangUps     []func()
	)
	if !f.multiplexed {
		clients, callersEach = clients*callersEach, 1
	}
	for _, node := range slices.Repeat(nodes, clients) {
		call, hangUp := f.connect(node, token)
		hangUps = append(hangUps, hangUp)
		for range callersEach {
			callers.Go(func() {
				for call(ctx); ctx.Err() == nil; call(ctx) {
					answers.Add(1)
				}
			})
		}
	}
	return func() int {
		cancel()
		callers.Wait()
		for _, hangUp := range hangUps {
			hangUp()
		}
		return int(answers.Load())
	}
}

var callsMetric = regexp.MustCompile(`(?m)^switchyard_calls_total\S* (\S+)$`)

// The floods come from the lists of methods and routes, so a new one that goes round the gate fails here.
func TestEveryCallPassesTheAdmissionGate(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 3})
	n1, orders := c.Node("n1"), c.createLog(t, "orders", nil)
	c.createLog(t, "a", nil, "x")
	monitor := c.issue(t, "monitor", "metrics")
	atTheGate := func() (calls int) {
		_, text := c.fetch(t, n1, monitor, "GET /metrics", "")
		for _, match := range callsMetric.FindAllStringSubmatch(text, -1) {
			calls += int(must(strconv.ParseFloat(match[1], 64))(t))
		}
		return calls
	}
	for i, f := range c.floods(t) {
		for who, token := range map[string]accessToken{"the admin of a log": c.issue(t, fmt.Sprint("intern", i), "admin:a"), "a stranger": {}} {
			const callers = 16
			before, began := atTheGate(), time.Now()
			stop := f.start(t, []*localcluster.Process{n1}, token, 1, callers)
			time.Sleep(100 * time.Millisecond)
			must(orders.Append(bounded(t), []byte("x")))(t)
			answers, took := stop(), time.Since(began)

			// Whether it is served or refused, each answer comes out of one share or the other.
			limit, refusals := admission.Limits[f.class], admission.Limits[admission.Refusal]
			if token.text == "" {
				limit = admission.Limits[admission.Local]
			}
			perSecond := float64(limit.PerSecond+refusals.PerSecond) + callers/admission.RefusalPause.Seconds()
			assert.LessOrEqual(t, answers, limit.Burst+refusals.Burst+int(perSecond*took.Seconds()), "%s by %s", f.name, who)
			assert.GreaterOrEqual(t, atTheGate()-before, answers, "%s by %s went round the gate", f.name, who)
		}
	}

	t.Run("each request on a stream of reflection", func(t *testing.T) {
		stream := must(grpc_reflection_v1.NewServerReflectionClient(dialTLS(t, n1.Endpoint, c.trust)).ServerReflectionInfo(monitor.on(bounded(t))))(t)
		before := atTheGate()
		for range 100 {
			require.NoError(t, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}}))
			must(stream.Recv())(t)
		}
		require.GreaterOrEqual(t, atTheGate()-before, 100)
	})

	t.Run("calls for logs that do not exist spare the metadata store", func(t *testing.T) {
		logs, token := api.NewLogClient(dialTLS(t, n1.Endpoint, c.trust)), c.issue(t, "guesser", "read:*")
		limit := admission.Limits[admission.Metadata]
		var (
			callers sync.WaitGroup
			lookups atomic.Int64
			began   = time.Now()
		)
		for i := range 64 {
			callers.Go(func() {
				for j := range 100 {
					if _, err := logs.Tail(token.on(bounded(t)), &api.TailRequest{Log: fmt.Sprint("guess", i, ".", j)}); api.AsError(err).Code == api.Error_NO_SUCH_LOG {
						lookups.Add(1)
					}
				}
			})
		}
		callers.Wait()
		require.LessOrEqual(t, int(lookups.Load()), limit.Burst+int(float64(limit.PerSecond)*time.Since(began).Seconds()))
	})
}

// setCursors makes as many cursors as it is allowed, up to 32,768.
func (c *secureCluster) setCursors(t *testing.T, token accessToken, log, owner string) {
	logs := api.NewLogClient(dialTLS(t, c.Node("n1").Endpoint, c.trust))
	var setting sync.WaitGroup
	for i := range 512 {
		setting.Go(func() {
			for j := range 64 {
				if _, err := logs.SetCursor(token.on(t.Context()), &api.SetCursorRequest{Log: log, Name: fmt.Sprintf("%s.%0100d", owner, i*64+j)}); err != nil {
					return
				}
			}
		})
	}
	setting.Wait()
}

// An admin may use any owner's name, such as that of the cursor which guards every database's snapshots.
func TestAnAdminOfOneLogCannotUseUpTheCursorsOfAnother(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 3})
	config := c.createLog(t, "config", nil)
	c.createLog(t, "a", nil, "x")
	c.setCursors(t, c.issue(t, "intern", "admin:a"), "a", "snapshots")
	require.NoError(t, config.SetCursor(bounded(t), "snapshots", 0))
}

var (
	victimCores = flag.String("victim-cores", "", "where BenchmarkFloods runs the nodes and the load, as taskset takes them")
	floodNames  = flag.String("floods", "", "a regular expression for the floods that BenchmarkFloods makes")
)

// TestBenchmarkFloods measures the p99 of 20,000 appends a second to one log, while the admin of
// another, and then a stranger, floods every node. This process is the attacker, so give it other cores:
//
//	taskset -c 24-31 go -C test test ./e2e -run BenchmarkFloods -v -victim-cores 0-23
func TestBenchmarkFloods(t *testing.T) {
	if *victimCores == "" {
		t.Skip("it is a benchmark: give -victim-cores")
	}
	taskset := []string{"taskset", "-c", *victimCores}
	c := startSecure(t, localcluster.Config{Nodes: 5, Machine: func(string) (string, []string) { return "127.0.0.1", taskset }})
	c.createLog(t, "a", nil, "x")
	c.setCursors(t, c.issue(t, "intern", "admin:a"), "a", "intern")
	p99 := func() float64 {
		args := slices.Concat(taskset[1:], []string{c.Node("n1").Command[len(taskset)]},
			strings.Fields("bench --log orders --rate 20000 --clients 100 --readers 1 --warmup 300ms --duration 2s --retain 1s --json"),
			[]string{"--endpoints", strings.Join(c.Endpoints(), ",")}, c.ClientFlags())
		var figures map[string]any
		require.NoError(t, json.Unmarshal(must(exec.Command(taskset[0], args...).Output())(t), &figures))
		return figures["wait_ms"].(map[string]any)["p99"].(float64)
	}
	time.Sleep(3 * time.Second) // Nodes that have just started are still touching their heaps.
	for i, f := range c.floods(t) {
		for _, who := range []string{"admin", "stranger"} {
			if !regexp.MustCompile(*floodNames).MatchString(who + " " + f.name) {
				continue
			}
			var token accessToken
			if who == "admin" {
				token = c.issue(t, fmt.Sprint("intern", i), "admin:a")
			}
			calm := p99() // A machine drifts, so each flood has its own.
			began, stop := time.Now(), f.start(t, c.Nodes(), token, 4, 50)
			time.Sleep(200 * time.Millisecond)
			flooded := p99()
			fmt.Printf("%s %s: %.0f/s, p99 %.1f ms, calm %.1f, x%.1f\n", who, strings.TrimPrefix(f.name, "switchyard.v1."), float64(stop())/time.Since(began).Seconds(), flooded, calm, flooded/calm)
		}
	}
}

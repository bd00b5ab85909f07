package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/serve/grpcapi"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

// admitted lists, for each method on log "a", the single grants besides "cluster"
// that get through. A method that is not here must admit no other.
var admitted = map[string]string{
	"Append": "append:a admin:a", "AppendStream": "append:a admin:a",
	"Read": "read:a admin:a", "GetChain": "read:a admin:a", "Tail": "read:a append:a admin:a", "Identify": "read:a append:a admin:a",
	"SetCursor": "admin:a", "DeleteCursor": "admin:a", // of a cursor that is not the caller's
	"Trim": "admin:a", "ResetFence": "admin:a", "CreateLog": "admin:a", "DeleteLog": "admin:a", "Swap": "admin:a", "MirrorAccessTokens": "admin:a",
	"MoveSegments": "admin:a", "SetPolicy": "admin:a", "GetProgress": "admin:a", "Import": "admin:a", "Promote": "admin:a",
	"GetRevision": anyGrant, "ListLogs": anyGrant, "ListQuotas": anyGrant, "Status": anyGrant, "GetRedundancy": anyGrant, "Check": anyGrant, "Watch": anyGrant, "WatchNode": anyGrant, "ServerReflectionInfo": anyGrant,
}

const anyGrant = "metrics read:a append:a admin:a admin:b*"

// methods lists all that a gRPC server serves.
func methods(t *testing.T, g *grpc.Server) (all []protoreflect.MethodDescriptor) {
	for name := range g.GetServiceInfo() {
		service := must(protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name)))(t).(protoreflect.ServiceDescriptor)
		for i := range service.Methods().Len() {
			all = append(all, service.Methods().Get(i))
		}
	}
	require.NotEmpty(t, all)
	return all
}

// knock calls a method with a request that says only which log it is about, and returns the first answer's error.
func knock(ctx context.Context, conn grpc.ClientConnInterface, method protoreflect.MethodDescriptor) error {
	request := dynamicpb.NewMessage(method.Input())
	if field := method.Input().Fields().ByName("log"); field != nil {
		request.Set(field, protoreflect.ValueOfString("a"))
	}
	return send(ctx, conn, fullName(method), request)
}

func fullName(method protoreflect.MethodDescriptor) string {
	return fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())
}

// ownHeaders has a direct connection send the headers that a context carries, as gRPC does.
type ownHeaders struct{}

func (ownHeaders) RequireTransportSecurity() bool { return true }

func (ownHeaders) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	headers, _ := metadata.FromOutgoingContext(ctx)
	return map[string]string{"authorization": strings.Join(headers["authorization"], ",")}, nil
}

func send(ctx context.Context, conn grpc.ClientConnInterface, method string, request proto.Message) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	_, _ = stream.SendMsg(request), stream.CloseSend() // The answer says it all.
	return stream.RecvMsg(new(emptypb.Empty))
}

func TestEndpoints(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 3})
	n1, strangers := c.Node("n1"), c.strangers(t)
	log := c.createLog(t, "kept", &api.Layout{Protocol: "etcd"}, "before")
	root, conn := c.issue(t, "root", "cluster"), dialTLS(t, n1.Endpoint, c.trust)
	inner := map[string]string{
		"mesh": port(n1, 2), "metadata peers": port(n1, 3), "metadata clients": port(n1, 4),
		"etcd clients": port(n1, 6), "etcd peers": port(n1, 5),
	}
	authority := must(certs.OpenAuthority(filepath.Dir(n1.Certs)))(t)
	certificate := func(a *certs.Authority, name string, node bool, life time.Duration) *tls.Config {
		dir := must(a.Issue(certs.Request{Name: name, Hosts: []string{"127.0.0.1"}, Node: node, Expires: time.Now().Add(life)}))(t)
		config := must(certs.Load(dir, nil))(t).Config()
		config.RootCAs = c.trust.RootCAs
		return config
	}
	outsiders := map[string]*tls.Config{
		"no certificate":       c.trust,
		"a database's":         certificate(authority, "db", false, time.Hour),
		"an expired node's":    certificate(authority, "old", true, -time.Minute),
		"another cluster's n2": certificate(must(certs.OpenAuthority(t.TempDir()))(t), "n2", true, time.Hour),
	}

	t.Run("every method admits only whom it should", func(t *testing.T) {
		holders := map[string]accessToken{"cluster": root}
		for _, grant := range strings.Fields(anyGrant) {
			holders[grant] = c.issue(t, "holder", grant)
		}
		try := func(conn grpc.ClientConnInterface, method protoreflect.MethodDescriptor) {
			for reason, token := range strangers {
				err := knock(token.on(bounded(t)), conn, method)
				assert.Equal(t, codes.Unauthenticated, status.Code(err), "%s: %v", method.FullName(), err)
				assert.ErrorContains(t, err, reason, method.FullName())
			}
			var got []string
			for _, grant := range strings.Fields(anyGrant + " cluster") {
				if code := status.Code(knock(holders[grant].on(bounded(t)), conn, method)); code != codes.PermissionDenied && code != codes.Unauthenticated {
					got = append(got, grant)
				}
			}
			assert.Equal(t, strings.Fields(admitted[string(method.Name())]+" cluster"), got, method.FullName())
		}
		lines := &direct.Client{
			Endpoint: n1.Endpoint, Transport: credentials.NewTLS(c.trust), Caller: ownHeaders{}, Codec: encoding.GetCodecV2("proto"),
			Dial: func(_ context.Context, endpoint string) (net.Conn, error) { return net.Dial("tcp", endpoint) },
		}
		defer lines.Close()
		for _, method := range methods(t, grpcapi.New(grpcapi.Config{}).GRPC()) {
			try(conn, method)
			if direct.Carries(fullName(method)) {
				try(lines, method)
			}
		}
	})

	t.Run("HTTP", func(t *testing.T) {
		for reason, token := range strangers {
			for _, request := range []string{"GET /v1/logs/kept/entries", "GET /metrics", "GET /debug/pprof/heap"} {
				code, body := c.fetch(t, n1, token, request, "")
				assert.Equal(t, http.StatusUnauthorized, code, request)
				assert.Contains(t, body, strings.TrimPrefix(reason, "needs an "), request)
			}
		}
		code, _ := c.fetch(t, n1, root, "GET /cluster", "")
		assert.Equal(t, http.StatusForbidden, code, "only a node is told where the metadata store is")
	})

	t.Run("a caller in the clear is told what it lacks", func(t *testing.T) {
		_, err := dial(t, c.Endpoints()).Status(bounded(t))
		requireError(t, api.Error_UNAUTHENTICATED, err)
		assert.ErrorContains(t, err, "needs TLS")
		assert.Contains(t, exchange(t, port(n1, 1), nil, "GET /v1/logs HTTP/1.1\r\nHost: localhost\r\n\r\n"), "needs TLS")
	})

	t.Run("only a node reaches the mesh and etcd", func(t *testing.T) {
		const probe = "GET /version HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
		node := certificate(authority, "n9", true, time.Hour)
		rangeAll := func(address string, config *tls.Config) error {
			_, err := pb.NewKVClient(dialTLS(t, address, config)).Range(root.on(bounded(t)), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
			return err
		}
		for name, address := range inner {
			assert.Contains(t, exchange(t, address, nil, probe), "needs TLS", name)
			for who, config := range outsiders {
				assert.Contains(t, exchange(t, address, config, probe), "remote error: tls:", "%s with %s", name, who)
			}
			if strings.HasSuffix(name, "clients") {
				assert.NoError(t, rangeAll(address, node), name)
				assert.Error(t, rangeAll(address, c.trust), name)
			} else if name != "mesh" {
				assert.Contains(t, exchange(t, address, node, probe), "etcdserver", name)
			}
		}
		for who, config := range outsiders {
			_, err := api.NewAdminClient(dialTLS(t, n1.Endpoint, config)).Status(bounded(t), &api.StatusRequest{})
			assert.Error(t, err, "gRPC with %s", who)
		}

		hello := fmt.Sprintf(`{"cluster": %q, "from": "n2", "to": "n1"}`, strings.Split(root.text, "_")[1])
		exchange(t, inner["mesh"], node, "switchyard mesh 3\n\x01\x00\x00\x00"+string(binary.LittleEndian.AppendUint32(nil, uint32(len(hello))))+hello)
		await(t, "n1 has logged the refusal", func() bool {
			return strings.Contains(string(must(os.ReadFile(n1.Log))(t)), `the certificate of \"n9\", not of \"n2\"`)
		})
	})

	t.Run("oversized and malformed", func(t *testing.T) {
		big := &api.AppendRequest{Log: "kept", Batch: &api.Batch{Entries: [][]byte{make([]byte, 2*api.MaxMessageBytes)}}}
		for _, method := range []string{api.Log_Append_FullMethodName, api.Log_AppendStream_FullMethodName} {
			requireError(t, api.Error_TOO_LARGE, send(root.on(bounded(t)), conn, method, big))
		}
		huge := &api.AppendRequest{Log: "kept", Batch: &api.Batch{Entries: [][]byte{make([]byte, 32<<20)}}}
		requireError(t, api.Error_TOO_LARGE, send(root.on(bounded(t)), conn, api.Log_Append_FullMethodName, huge))
		assert.Equal(t, codes.Unauthenticated, status.Code(send(bounded(t), conn, api.Log_Append_FullMethodName, big)), "refused before its size is looked at")
		garbage := new(emptypb.Empty)
		garbage.ProtoReflect().SetUnknown([]byte{0x0a, 0xff})
		for _, method := range []string{api.Log_Append_FullMethodName, api.Log_AppendStream_FullMethodName} {
			requireError(t, api.Error_INVALID, send(root.on(bounded(t)), conn, method, garbage))
		}

		long := accessToken{text: root.text + strings.Repeat("A", 32<<10)}
		assert.ErrorContains(t, send(long.on(bounded(t)), conn, api.Admin_Status_FullMethodName, new(emptypb.Empty)), "header list size")
		code, _ := c.fetch(t, n1, long, "GET /v1/status", "")
		assert.Equal(t, http.StatusRequestHeaderFieldsTooLarge, code)
		assert.Contains(t, exchange(t, port(n1, 1), c.trust, "POST /v1/logs/kept/entries HTTP/1.1\r\nHost: localhost\r\nContent-Length: 999999999\r\n\r\n"),
			"401 Unauthorized", "refused before its body comes")
	})

	t.Run("slow and senseless callers are dropped", func(t *testing.T) {
		var callers sync.WaitGroup
		for _, address := range []string{port(n1, 0), port(n1, 1), port(n1, 2), port(n1, 3), port(n1, 4), inner["etcd clients"], inner["etcd peers"]} {
			for _, sent := range []string{"", "\x16\x03\x01\x02", "\x16\x03\x01\xff\xff" + strings.Repeat("\xff", 1<<17)} {
				callers.Go(func() { exchange(t, address, nil, sent) })
			}
		}
		for _, address := range []string{port(n1, 0), port(n1, 1)} {
			callers.Go(func() { exchange(t, address, c.trust, "GET / HT") })
		}
		callers.Go(func() { exchange(t, port(n1, 0), c.trust, "switchyard li") })
		requireAppend(t, log, "meanwhile", 1)
		callers.Wait()
	})

	t.Run("the database", func(t *testing.T) { testDatabaseEndpoint(t, c, strangers) })

	swap(t, log, "quorum")
	requireAppend(t, log, "after", 2)
}

func port(p *localcluster.Process, distance int) string {
	host, first, _ := net.SplitHostPort(p.Endpoint)
	n, _ := strconv.Atoi(first)
	return net.JoinHostPort(host, strconv.Itoa(n+distance))
}

// exchange sends bytes, through TLS if config is set, and returns all that comes back
// and how it ended. The other end must be the one to hang up.
func exchange(t *testing.T, address string, config *tls.Config, request string) string {
	conn, err := net.Dial("tcp", address)
	if !assert.NoError(t, err) {
		return ""
	}
	defer conn.Close()
	assert.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	if config != nil {
		config = config.Clone()
		config.ServerName = "127.0.0.1"
		conn = tls.Client(conn, config)
	}
	_, _ = io.WriteString(conn, request)
	var answer bytes.Buffer
	_, err = answer.ReadFrom(conn)
	assert.NotErrorIs(t, err, os.ErrDeadlineExceeded, "%s never hung up on %.20q", address, request)
	return fmt.Sprint(&answer, err)
}

func TestNothingListensBeyondLoopbackInTheClear(t *testing.T) {
	t.Parallel()
	run, first := command{t: t}, localtest.Ports(t)
	listen, own := fmt.Sprint("0.0.0.0:", first), fmt.Sprint("127.0.0.1:", first)
	for _, args := range [][]string{
		{"node", "--name", "a", "--advertise", own, "--initial-members", "a=" + own},
		{"db", "--log", "a"},
	} {
		assert.Contains(t, run.dies(append(args, "--dir", t.TempDir(), "--listen", listen)...), "--insecure")
	}
}

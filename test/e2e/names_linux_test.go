//go:build !race

package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// serveNames is the name server of a test that is [inOwnNetwork]. The name nI.test has an address that
// drops every packet, and then 10.9.0.I. It returns the delay of its answers, in nanoseconds.
func serveNames(t *testing.T) *atomic.Int64 {
	output, err := exec.Command("sh", "-ec", `ip link add hole type veth peer name end; ip link set end up; ip link set hole arp off up
		for i in 1 2 3 4 5; do ip address add 10.9.0.$i/24 dev hole; done`).CombinedOutput()
	require.NoError(t, err, "%s", output)
	settings := filepath.Join(t.TempDir(), "resolv.conf")
	require.NoError(t, os.WriteFile(settings, []byte("nameserver 127.0.0.1\n"), 0o644))
	require.NoError(t, syscall.Mount(settings, "/etc/resolv.conf", "", syscall.MS_BIND, ""))
	server, delay := must(net.ListenPacket("udp", "127.0.0.1:53"))(t), new(atomic.Int64)
	t.Cleanup(func() { server.Close() })
	go func() {
		for packet := make([]byte, 1500); ; {
			var m dnsmessage.Message
			n, asker, err := server.ReadFrom(packet)
			if err != nil || m.Unpack(packet[:n]) != nil {
				return
			}
			m.Response, m.Authoritative, m.RecursionAvailable = true, true, true
			question, node := m.Questions[0], byte(0)
			if _, err := fmt.Sscanf(question.Name.String(), "n%d.test.", &node); err != nil {
				m.RCode = dnsmessage.RCodeNameError
			} else if question.Type == dnsmessage.TypeA {
				for _, last := range []byte{100 + node, node} {
					m.Answers = append(m.Answers, dnsmessage.Resource{
						Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
						Body:   &dnsmessage.AResource{A: [4]byte{10, 9, 0, last}},
					})
				}
			}
			answer, _ := m.Pack()
			time.AfterFunc(time.Duration(delay.Load()), func() { _, _ = server.WriteTo(answer, asker) })
		}
	}()
	return delay
}

// startNamed starts five nodes by host name, so that members of both embedded etcds are founded and others join.
func startNamed(t *testing.T, environment ...string) *cluster {
	c := start(t, localcluster.Config{
		Nodes: 5, Binary: localtest.PlainBinary(t), NodeArgs: []string{"--insecure"},
		Machine: func(name string) (string, []string) {
			// The seventh argument is the node's host:port. It advertises that, and listens at its one live address.
			script := `exec "$0" "$@" --advertise "$7" --listen "10.9.0.` + name[1:] + `:${7#*:}"`
			return name + ".test", slices.Concat([]string{"env"}, environment, []string{"sh", "-c", script})
		},
	})
	c.createLog(t, "orders", &api.Layout{Protocol: "etcd"}, "first")
	c.command(t).ok("status", "--wait", "--timeout", testTimeout.String())
	return c
}

func TestNodesAndClientsCopeWithSlowLookupsAndSilentAddresses(t *testing.T) {
	t.Parallel()
	if !inOwnNetwork(t) {
		return
	}
	delay := serveNames(t)
	c := startNamed(t)
	run := c.command(t)
	require.Contains(t, run.fails("tail", "orders", "--endpoints", "nowhere.test:7400", "--timeout", "2s"), "no such host")

	delay.Store(int64(3 * time.Second)) // That is longer than any attempt to connect.
	require.Regexp(t, `lookup n\d.test: no name server has answered`, run.fails("tail", "orders", "--timeout", "2s"))
	c.Kill()
	c.restart(t, c.Nodes()...)
	require.Equal(t, "1\n", run.with("second\n").ok("append", "orders", "--timeout", testTimeout.String()))
	run.ok("status", "--wait", "--timeout", testTimeout.String())
	require.Contains(t, string(must(os.ReadFile(c.Node("n1").Log))(t)), "cannot find the address of a peer")
}

func TestNoTrafficBetweenNodesGoesToAProxy(t *testing.T) {
	t.Parallel()
	if !inOwnNetwork(t) {
		return
	}
	serveNames(t)
	var asked atomic.Value
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Store(r.Host)
		w.WriteHeader(http.StatusForbidden)
	}))
	defer proxy.Close()
	c := startNamed(t, "HTTP_PROXY="+proxy.URL, "HTTPS_PROXY="+proxy.URL, "NO_PROXY=", "no_proxy=",
		"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test", "AWS_EC2_METADATA_DISABLED=true")
	require.Nil(t, asked.Load())

	log := c.client.Log("orders")
	swap(t, log, "quorum")
	c.command(t).start("archive", "orders", "--before", "1", "--to", "s3://bucket?endpoint=http://s3.test", "--yes")
	await(t, "a call to S3 has gone to the proxy", func() bool { return asked.Load() == "s3.test" })
}

// The member of n1 goes on voting over the connections that the others make to it.
func TestAMemberThatCanCallNobodyIsNotHealthy(t *testing.T) {
	t.Parallel()
	if !inOwnNetwork(t) {
		return
	}
	c := start(t, localcluster.Config{Nodes: 3, Binary: localtest.PlainBinary(t)})
	c.awaitAllHealthy(t)
	rules := "add table inet cut; add chain inet cut input { type filter hook input priority 0; }"
	for _, p := range c.Nodes()[1:] {
		_, port, _ := net.SplitHostPort(p.Endpoint)
		rules += fmt.Sprintf("; add rule inet cut input tcp dport %d drop", must(strconv.Atoi(port))(t)+3)
	}
	require.NoError(t, exec.Command("nft", rules).Run())
	c.awaitProblem(t, "on n1 can call no other member")
	_, _, exitCode := c.command(t).run([]string{"status", "--wait", "--timeout", "2s"})
	require.NotZero(t, exitCode)

	require.NoError(t, exec.Command("nft", "delete table inet cut").Run())
	c.command(t).ok("status", "--wait", "--timeout", testTimeout.String())
}

//go:build !race

// A change that a client has retried at a second node is carried out again, later, by the first. If that node was
// paused with the request in its socket, it deletes the next log of the name, removes a cursor that has been set
// again, or brings back a trim that has been withdrawn. Every call of the client has succeeded by then.

package e2e

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// A lateMachine is one that is paused just as a request arrives. As with a paused virtual machine, the
// request is in its socket, and what the client sends later, its cancellation included, does not get there.
type lateMachine struct {
	node *localcluster.Process

	mu     sync.Mutex
	marker []byte // of the request, once armed
	paused bool
	conns  []net.Conn
}

type lateMachineConn struct {
	net.Conn
	machine *lateMachine
}

func (c lateMachineConn) Write(b []byte) (int, error) {
	m := c.machine
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.paused {
		return len(b), nil
	}
	if m.marker != nil && bytes.Contains(b, m.marker) {
		m.paused = true
		if err := m.node.Signal(syscall.SIGSTOP); err != nil {
			return 0, err
		}
		time.Sleep(5 * time.Millisecond) // The signal takes a moment.
	}
	return c.Conn.Write(b)
}

func (c lateMachineConn) Close() error {
	c.machine.mu.Lock()
	defer c.machine.mu.Unlock()
	if c.machine.paused {
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}

// startWithLateMachine returns a cluster, and a client that can reach no other node until the machine is paused.
func startWithLateMachine(t *testing.T) (*cluster, *client.Client, *lateMachine) {
	c := start(t, small)
	c.command(t).ok("status", "--wait")
	m := &lateMachine{node: c.Nodes()[2]}
	if c.status(t).MetadataLeader == m.node.Name {
		m.node = c.Nodes()[1]
	}
	endpoints := []string{m.node.Endpoint}
	for _, node := range c.Nodes() {
		if node != m.node {
			endpoints = append(endpoints, node.Endpoint)
		}
	}
	user, err := client.Dial(endpoints, client.InOrder(), client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		if endpoint != m.node.Endpoint && !m.isPaused() {
			return nil, syscall.ECONNREFUSED
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint)
		if err != nil || endpoint != m.node.Endpoint {
			return conn, err
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		m.conns = append(m.conns, conn)
		return lateMachineConn{conn, m}, nil
	}))
	require.NoError(t, err)
	t.Cleanup(func() {
		user.Close()
		m.mu.Lock()
		defer m.mu.Unlock()
		for _, conn := range m.conns {
			conn.Close()
		}
	})
	_, err = user.ListLogs(bounded(t))
	require.NoError(t, err)
	return c, user, m
}

// pauseAt takes bytes that the request has, and no call before it.
func (m *lateMachine) pauseAt(marker []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.marker = marker
}

func (m *lateMachine) isPaused() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.paused
}

// wake gives the machine the time to catch up, and to do what it will with the request.
func (m *lateMachine) wake(t *testing.T) {
	require.True(t, m.isPaused(), "the request did not go to the machine")
	require.NoError(t, m.node.Signal(syscall.SIGCONT))
	time.Sleep(4 * time.Second)
}

// A job starts clean: it deletes its log if there is one, and makes it.
func TestALateDeletionSparesTheNextLogOfTheName(t *testing.T) {
	_, user, machine := startWithLateMachine(t)
	machine.pauseAt([]byte("orders"))
	if err := user.DeleteLog(bounded(t), "orders"); !errors.Is(err, client.ErrNoSuchLog) {
		require.NoError(t, err)
	}
	require.NoError(t, user.CreateLog(bounded(t), "orders", nil))
	requireAppend(t, user.Log("orders"), "acknowledged", 0)

	machine.wake(t)
	_, err := user.Log("orders").Tail(bounded(t))
	require.NoError(t, err, "the log was made after the only deletion had returned")
	requireEntries(t, []string{"acknowledged"}, readAll(t, user.Log("orders")), "a reader")
}

func TestALateDeletionSparesACursorThatWasSetAgain(t *testing.T) {
	c, user, machine := startWithLateMachine(t)
	c.createLog(t, "orders", nil, "a", "b", "c")
	require.NoError(t, c.client.Log("orders").SetCursor(bounded(t), "billing", 0))
	log := user.Log("orders")
	machine.pauseAt([]byte("billing"))
	require.NoError(t, log.DeleteCursor(bounded(t), "billing"))
	require.NoError(t, log.SetCursor(bounded(t), "billing", 1))
	require.EqualValues(t, 1, must(log.Trim(bounded(t), 3))(t))

	machine.wake(t)
	require.EqualValues(t, 1, must(log.Chain(bounded(t)))(t).TrimPoint, "a trim has passed the cursor")
}

func TestALateTrimStaysWithdrawn(t *testing.T) {
	c, user, machine := startWithLateMachine(t)
	c.createLog(t, "orders", nil, "a", "b", "c")
	require.NoError(t, c.client.Log("orders").SetCursor(bounded(t), "billing", 0))
	log := user.Log("orders")
	machine.pauseAt(must(proto.Marshal(&api.TrimRequest{Log: "orders", Before: 3}))(t))
	require.EqualValues(t, 0, must(log.Trim(bounded(t), 3))(t))
	require.EqualValues(t, 0, must(log.CancelTrim(bounded(t)))(t))
	require.NoError(t, log.DeleteCursor(bounded(t), "billing"))

	machine.wake(t)
	require.EqualValues(t, 0, must(log.Chain(bounded(t)))(t).TrimPoint, "the only trim had been withdrawn")
}

func TestALatePolicyDoesNotReplaceTheNext(t *testing.T) {
	c, user, machine := startWithLateMachine(t)
	c.createLog(t, "orders", nil, "a", "b", "c")
	log, first := user.Log("orders"), &api.Policy{RetainBytes: 1 << 30}
	machine.pauseAt(must(proto.Marshal(first))(t))
	require.NoError(t, log.SetPolicy(bounded(t), first))
	require.NoError(t, log.SetPolicy(bounded(t), &api.Policy{}))

	machine.wake(t)
	require.Zero(t, must(log.Chain(bounded(t)))(t).Policy.RetainBytes)
}

func TestALateWordForADiskDoesNotVouchForALaterRun(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	admin := api.NewAdminClient(dialBare(t, c.Node("n1")))
	vouch := func(run uint64) (response *api.VouchNodeResponse, err error) {
		await(t, "the node answers", func() bool {
			response, err = admin.VouchNode(bounded(t), &api.VouchNodeRequest{Node: "n3", Run: &run})
			return !api.AsError(err).Retryable()
		})
		return response, err
	}
	c.awaitAllHealthy(t)
	earlier := must(vouch(0))(t).Run
	must(vouch(earlier))(t)

	c.Node("n3").Kill()
	require.NoError(t, c.Node("n3").Start())
	_, err := vouch(earlier)
	require.Equal(t, api.Error_STALE, api.AsError(err).GetCode())
	require.NoError(t, c.client.VouchNode(bounded(t), "n3"))
}

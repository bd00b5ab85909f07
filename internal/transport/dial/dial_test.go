package dial

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A network has one name, and machines at the addresses below.
type network struct {
	*resolver
	mu      sync.Mutex
	delay   time.Duration
	records []string
	err     error
	open    int
}

const (
	live, otherLive     = "10.0.0.1", "10.0.1.1"
	refusing            = "10.0.0.2"
	silent, otherSilent = "10.0.0.3", "10.0.1.3"
	// This one accepts after the next has been tried, even if the attempt has been canceled.
	late = "10.0.0.4"
)

type socket struct {
	net.Conn
	network *network
	to      string
}

func (s socket) Close() error {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	s.network.open--
	return nil
}

func inNetwork(t *testing.T, test func(*testing.T, *network)) {
	synctest.Test(t, func(t *testing.T) {
		n := new(network)
		n.resolver = &resolver{lookUp: n.answer, connect: n.accept}
		test(t, n)
		time.Sleep(lookupTimeout)
		require.Zero(t, n.open, "connections that nobody closed")
	})
}

func (n *network) serve(delay time.Duration, err error, records ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delay, n.err, n.records = delay, err, records
}

func (n *network) answer(ctx context.Context, _ string) ([]string, error) {
	n.mu.Lock()
	delay, records, err := n.delay, n.records, n.err
	n.mu.Unlock()
	select {
	case <-time.After(delay):
		return records, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (n *network) accept(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
	switch to.Addr().String() {
	case refusing:
		return nil, syscall.ECONNREFUSED
	case silent, otherSilent:
		<-ctx.Done()
		return nil, ctx.Err()
	case late:
		time.Sleep(headStart + time.Millisecond)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.open++
	return socket{network: n, to: to.Addr().String()}, nil
}

// attempt returns the address that it has reached within a timeout, or else its error.
func (n *network) attempt(timeout time.Duration, session *Session) string {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	conn, err := n.dial(ctx, "node.test:7400", session)
	if err != nil {
		return err.Error()
	}
	defer conn.Close()
	return conn.(socket).to
}

func TestALookupOutlivesTheAttemptsThatAreTooShortForIt(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.serve(4500*time.Millisecond, nil, live)
		for range 4 {
			require.Equal(t, "lookup node.test: no name server has answered yet", n.attempt(time.Second, nil))
			require.ErrorContains(t, n.failure("node.test:7401"), "no name server")
		}
		require.Equal(t, live, n.attempt(time.Second, nil))
		require.NoError(t, n.failure("node.test:7401"))
		require.Equal(t, live, n.attempt(2*freshWait, nil), "the next attempt does not wait for its own lookup")
	})
}

func TestAnAddressIsKeptUntilANameServerSaysOtherwise(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.serve(time.Millisecond, nil, live)
		require.Equal(t, live, n.attempt(time.Second, nil))
		n.serve(time.Millisecond, nil, otherLive)
		require.Equal(t, otherLive, n.attempt(time.Second, nil), "a machine that has moved is found at once")
		n.serve(time.Millisecond, &net.DNSError{Err: "server misbehaving", IsTemporary: true})
		require.Equal(t, otherLive, n.attempt(time.Second, nil))
		n.serve(time.Millisecond, &net.DNSError{Err: "no such host", IsNotFound: true})
		require.Contains(t, n.attempt(time.Second, nil), "no such host")
	})
}

func TestDeadAddressesArePassedOverAndThenTriedLast(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.serve(0, nil, silent, refusing, otherSilent, late, live)
		require.Equal(t, syscall.ECONNREFUSED.Error(), n.attempt(headStart*3/2, nil), "the first failure is reported")
		require.Equal(t, live, n.attempt(headStart*3/2, nil), "the second attempt goes on where the first ended")
		require.Equal(t, live, n.attempt(time.Second, nil))
		require.Equal(t, live, n.attempt(time.Millisecond, nil))
		n.serve(0, nil, refusing)
		require.Equal(t, syscall.ECONNREFUSED.Error(), n.attempt(time.Millisecond, nil))
	})
}

func TestAnAddressThatAcceptsAndSaysNothingIsTriedLast(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.serve(0, nil, live, otherLive)
		handshake, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		conn, err := n.dial(handshake, "node.test:7400", nil)
		require.NoError(t, err)
		defer conn.Close()
		require.Equal(t, live, n.attempt(time.Second, nil))
		time.Sleep(2 * time.Second)
		require.Equal(t, otherLive, n.attempt(time.Second, nil))
	})
}

func TestASessionStaysAtOneAddressAndTheNextTakesAnother(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.serve(0, nil, live, otherLive)
		var first, second Session
		for range 3 {
			require.Equal(t, live, n.attempt(time.Second, &first))
			require.Equal(t, otherLive, n.attempt(time.Second, &second))
		}
	})
}

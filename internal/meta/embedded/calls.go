package embedded

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
	"github.com/switchyard-log/switchyard/internal/transport/dial"
	"github.com/switchyard-log/switchyard/internal/transport/summed"
)

// etcd calls its peers with HTTP transports of its own making. They obey HTTPS_PROXY, and give a lookup and a name's first
// address two seconds in all. etcd has no setting for either, so a member has each of them pass its requests to one of ours.

// peerDialTimeout is what etcd itself allows.
const peerDialTimeout = 2 * time.Second

// takeOverCalls must run before the server starts, and before its stream readers are let go: see [readerHold].
func takeOverCalls(server *etcdserver.EtcdServer, streams *streamCalls, id *certs.Identity) {
	raft := *raftField[rafthttp.Transporter](server, "transport")
	replace := func(owner any, field string, with func(*http.Transport) http.RoundTripper) {
		theirs := privateField(owner, field).Interface().(*http.Transport)
		ours := with(theirs)
		theirs.RegisterProtocol("http", ours)
		theirs.RegisterProtocol("https", ours)
	}
	pooled := func(theirs *http.Transport) http.RoundTripper {
		ours := withDialer(theirs, id, dialPeer)
		ours.IdleConnTimeout = time.Minute // When the server stops, etcd closes only its own idle connections.
		return ours
	}
	replace(server, "peerRt", pooled)
	replace(raft, "pipelineRt", pooled)
	replace(raft, "streamRt", func(theirs *http.Transport) http.RoundTripper {
		streams.transport = withDialer(theirs, id, dialStream)
		return streams
	})
}

// withDialer copies one of etcd's transports, without its proxy. The identity makes the handshakes, since etcd does not
// know who has retired. It is the caller that reads Raft's messages, so whoever answers must be a node of the cluster.
func withDialer(theirs *http.Transport, id *certs.Identity, connect func(ctx context.Context, network, address string) (net.Conn, error)) *http.Transport {
	ours := theirs.Clone()
	ours.Proxy, ours.DialContext = nil, connect
	if id == nil {
		ours.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, theirs.TLSHandshakeTimeout)
			defer cancel()
			return summed.Dial(ctx, func(ctx context.Context) (net.Conn, error) { return connect(ctx, network, address) })
		}
	} else {
		ours.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			raw, err := connect(ctx, network, address)
			if err != nil {
				return nil, err
			}
			ctx, cancel := context.WithTimeout(ctx, theirs.TLSHandshakeTimeout)
			defer cancel()
			return id.SecurePeerCall(ctx, raw, address)
		}
	}
	return ours
}

func dialPeer(ctx context.Context, _, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, peerDialTimeout)
	defer cancel()
	return dial.TCP(ctx, address)
}

func dialStream(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := dialPeer(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return streamConn{peerConn{conn}}, nil
}

// A streamConn fails once the peer's heartbeats stop, which is how etcd finds that a stream is broken.
type streamConn struct{ peerConn }

func (c streamConn) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(rafthttp.ConnReadTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

// A CallFailure says that a member's calls to another have all failed for some time.
type CallFailure struct {
	Since time.Time
	Err   error // of the last call
}

// streamCalls carries the requests by which a member opens its streams, and notes which peers they fail to reach.
// etcd repeats such a request ten times a second until it has the stream.
type streamCalls struct {
	transport http.RoundTripper
	failures  sync.Map // of CallFailure, by host:port
}

func (s *streamCalls) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.transport.RoundTrip(request)
	if err == nil {
		s.failures.Delete(request.URL.Host)
	} else if first, again := s.failures.LoadOrStore(request.URL.Host, CallFailure{time.Now(), err}); again {
		s.failures.Store(request.URL.Host, CallFailure{first.(CallFailure).Since, err})
	}
	return response, err
}

// CallFailure reports whether this member's last call to another failed. Raft may work all the same, over the connections
// that the other has made, but then it stops as soon as the other has the same fault.
func (m *Member) CallFailure(to etcd.Membership) (CallFailure, bool) {
	address := to.Peer
	if peers := m.redirects.Load(); peers != nil && (*peers)[to.ID] != "" {
		address = (*peers)[to.ID]
	}
	found, _ := m.streams.failures.Load(address)
	failure, failed := found.(CallFailure)
	return failure, failed
}

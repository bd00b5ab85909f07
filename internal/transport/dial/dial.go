// Package dial resolves a host name and connects to one of its addresses. Nodes, their embedded etcd members
// and the Go client make all their connections with it. It never uses a proxy.
//
// Callers give a connection attempt a second or so, because a failover must not wait for a dead machine. A lookup can
// take much longer, and so can a name's first address. So lookups outlive the attempts that start them, their answers
// are remembered, and a name's addresses are tried side by side. See journal/dialling.md.
package dial

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/tcp"
)

// headStart is how long one address is tried alone before the next is tried too. It is the least that RFC 8305 recommends.
const headStart = 100 * time.Millisecond

// system is shared by the whole process, so that one slow lookup serves every port of a machine.
var system = &resolver{lookUp: net.DefaultResolver.LookupHost, connect: tcp.Connect}

// TCP connects to a host:port. Of a name's addresses it prefers the one that worked last.
//
// The kernel of a frozen process still accepts connections. So ctx should bound the caller's handshake too, and be
// canceled after it. If ctx reaches its deadline instead, the address counts as silent, and is tried last the next time.
func TCP(ctx context.Context, endpoint string) (net.Conn, error) {
	return system.dial(ctx, endpoint, nil)
}

// A Session makes several connections to one machine, behind a name that may stand for many machines.
// Each new Session begins at another of the name's addresses. The zero value is ready for concurrent use.
type Session struct{ address atomic.Pointer[netip.Addr] }

// TCP connects to a host:port, and prefers the address of the session's last connection.
func (s *Session) TCP(ctx context.Context, endpoint string) (net.Conn, error) {
	return system.dial(ctx, endpoint, s)
}

// LookupFailure says why no address is known for a host:port that has been dialled. It is nil if one is known.
func LookupFailure(endpoint string) error { return system.failure(endpoint) }

func (r *resolver) dial(ctx context.Context, endpoint string, session *Session) (net.Conn, error) {
	host, service, err := net.SplitHostPort(endpoint)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "tcp", service)
	if err != nil {
		return nil, err
	}
	if address, err := netip.ParseAddr(cmp.Or(host, "127.0.0.1")); err == nil {
		return r.connect(ctx, netip.AddrPortFrom(address, uint16(port)))
	}
	n := r.name(host)
	addresses, err := n.resolve(ctx, r.lookUp)
	if err != nil {
		return nil, err
	}
	var last *netip.Addr
	if session != nil {
		last = session.address.Load()
	}
	if last != nil {
		i := max(slices.Index(addresses, *last), 0)
		addresses = slices.Concat(addresses[i:], addresses[:i])
	}
	conn, address, err := r.race(ctx, n, addresses, uint16(port))
	switch {
	case err != nil:
		return nil, err
	case session == nil:
		context.AfterFunc(ctx, func() {
			if ctx.Err() == context.DeadlineExceeded {
				n.demote(address)
			}
		})
	case session.address.Swap(&address) == nil:
		n.demote(address)
	}
	return conn, nil
}

// race returns the first connection that is made. It starts on the next address whenever one
// fails or has had its head start, and demotes the addresses that it tried in vain.
func (r *resolver) race(ctx context.Context, n *name, addresses []netip.Addr, port uint16) (winner net.Conn, at netip.Addr, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		address netip.Addr
		conn    net.Conn
		err     error
	}
	outcomes := make(chan outcome)
	for started, ended := 0, 0; ; {
		if started == 0 || started < len(addresses) && ctx.Err() == nil {
			address := addresses[started]
			started++
			go func() {
				conn, err := r.connect(ctx, netip.AddrPortFrom(address, port))
				outcomes <- outcome{address, conn, err}
			}()
		}
		if ended == started && winner != nil {
			return winner, at, nil
		} else if ended == started {
			return nil, at, failure
		}
		select {
		case <-time.After(headStart):
		case o := <-outcomes:
			ended++
			switch {
			case o.err != nil:
				failure = cmp.Or(failure, o.err)
				n.demote(o.address)
			case winner == nil:
				winner, at = o.conn, o.address
				cancel()
			default:
				o.conn.Close()
				n.demote(o.address)
			}
		}
	}
}

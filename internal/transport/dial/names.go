package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// freshWait is how long a lookup may take before the addresses from the previous one are used.
	freshWait = 100 * time.Millisecond
	// lookupTimeout outlasts a resolver's default of two rounds of 5 s at each of three name servers.
	lookupTimeout = time.Minute
	// maxNames bounds what a process remembers.
	maxNames = 4096
)

type lookupFunc func(ctx context.Context, host string) ([]string, error)

// A resolver remembers the names that it has looked up.
type resolver struct {
	lookUp  lookupFunc
	connect func(context.Context, netip.AddrPort) (net.Conn, error)

	mu    sync.Mutex
	names map[string]*name
}

// A name is what is known about one host name.
type name struct {
	host string

	mu        sync.Mutex
	addresses []netip.Addr // in the order in which to try them
	err       error        // of the last lookup that ended
	pending   *lookup      // nil unless one is under way
}

type lookup struct {
	began time.Time
	done  chan struct{}
}

func (r *resolver) name(host string) *name {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.names[host] == nil {
		if r.names == nil || len(r.names) == maxNames {
			r.names = map[string]*name{}
		}
		r.names[host] = &name{host: host}
	}
	return r.names[host]
}

func (r *resolver) failure(endpoint string) error {
	host, _, _ := net.SplitHostPort(endpoint)
	r.mu.Lock()
	n := r.names[host]
	r.mu.Unlock()
	if n == nil {
		return nil
	}
	_, err := n.known()
	return err
}

// resolve looks the name up, so that a machine that has moved is found at once. If the
// name servers are slow or failing, it returns the addresses that they gave last.
func (n *name) resolve(ctx context.Context, lookUp lookupFunc) ([]netip.Addr, error) {
	n.mu.Lock()
	if n.pending == nil {
		n.pending = &lookup{time.Now(), make(chan struct{})}
		go n.refresh(lookUp)
	}
	pending := n.pending
	var overdue <-chan time.Time
	if len(n.addresses) > 0 {
		overdue = time.After(freshWait - time.Since(pending.began))
	}
	n.mu.Unlock()
	select {
	case <-pending.done:
	case <-overdue:
	case <-ctx.Done():
	}
	return n.known()
}

// known returns the name's addresses, or the reason why there are none.
func (n *name) known() ([]netip.Addr, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case len(n.addresses) > 0:
		return slices.Clone(n.addresses), nil
	case n.err != nil:
		return nil, n.err
	}
	return nil, fmt.Errorf("lookup %s: no name server has answered yet", n.host)
}

// refresh makes the pending lookup. It belongs to no caller, and ends within lookupTimeout.
func (n *name) refresh(lookUp lookupFunc) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	answer, err := lookUp(ctx, n.host)
	var found []netip.Addr
	for _, text := range answer {
		if address, err := netip.ParseAddr(text); err == nil {
			found = append(found, address)
		}
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	// "No such host" is an answer: the old address may be another machine's by now.
	if failure, ok := errors.AsType[*net.DNSError](err); err == nil || ok && failure.IsNotFound {
		n.addresses = slices.DeleteFunc(n.addresses, func(a netip.Addr) bool { return !slices.Contains(found, a) })
		for _, address := range found {
			if !slices.Contains(n.addresses, address) {
				n.addresses = append(n.addresses, address)
			}
		}
	}
	close(n.pending.done)
	n.pending, n.err = nil, err
}

// demote makes an address the last to be tried.
func (n *name) demote(address netip.Addr) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := slices.Index(n.addresses, address); i >= 0 {
		n.addresses = append(slices.Delete(n.addresses, i, i+1), address)
	}
}

package certs

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A retired node's name is never used again, but its certificate is good until it expires, wherever the machine has gone.
type retirements struct {
	names atomic.Pointer[[]string] // nil if there are none
	// admitted, unless it is nil, names the only nodes that pass. A restored cluster may not know who has retired.
	admitted atomic.Pointer[[]string]

	mu       sync.Mutex
	standing map[string]standing
}

type standing struct {
	context.Context
	end context.CancelFunc
}

// SetRetired names the nodes whose certificates no longer pass, on new connections or on those that are open.
func (id *Identity) SetRetired(names []string) {
	r := &id.retirements
	r.mu.Lock()
	defer r.mu.Unlock()
	names = slices.Sorted(slices.Values(names))
	id.tickets.setRetired(names)
	if len(names) == 0 {
		r.names.Store(nil)
		return
	}
	r.names.Store(&names)
	for _, name := range names {
		if s, ok := r.standing[name]; ok {
			s.end()
			delete(r.standing, name)
		}
	}
}

// SetAdmitted names the only nodes whose certificates pass. With no names, all do.
func (id *Identity) SetAdmitted(names []string) {
	if len(names) == 0 {
		id.retirements.admitted.Store(nil)
	} else {
		id.retirements.admitted.Store(&names)
	}
}

// Standing returns a context that ends when a node is retired, or fails if it has been.
func (id *Identity) Standing(node string) (context.Context, error) {
	r := &id.retirements
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.check(node, false); err != nil {
		return nil, err
	}
	if r.standing == nil {
		r.standing = map[string]standing{}
	}
	s, ok := r.standing[node]
	if !ok {
		s.Context, s.end = context.WithCancel(context.Background())
		r.standing[node] = s
	}
	return s.Context, nil
}

func (r *retirements) check(node string, outsider bool) error {
	if names := r.names.Load(); names != nil {
		if _, found := slices.BinarySearch(*names, node); found {
			return fmt.Errorf("node %s has been retired, and its certificate with it: to use its machine again, give that a new name, a certificate for that name and an empty directory", node)
		}
	}
	if admitted := r.admitted.Load(); admitted != nil && !outsider && node != "" && !slices.Contains(*admitted, node) {
		return fmt.Errorf("node %s has not been admitted to this restored cluster: if it belongs there, run 'switchyard node admit %[1]s'", node)
	}
	return nil
}

// Holder names the node at the other end of a connection, if its certificate shows one.
func Holder(connection net.Conn) string {
	c, ok := connection.(*conn)
	if !ok {
		return ""
	}
	c.identify.Do(func() {
		if secured, err := c.secured(); err == nil {
			c.node, _ = NodeOf(secured.ConnectionState())
		}
	})
	return c.node
}

// checkStanding closes a connection to a node that has been retired, or was never admitted.
func (c *conn) checkStanding() error {
	explain := c.explains.Load() && c.explains.Swap(false)
	if c.id.retirements.names.Load() == nil && c.id.retirements.admitted.Load() == nil {
		return nil
	}
	err := c.id.retirements.check(Holder(c), c.outsider)
	if err != nil {
		c.id.complaints.add("closed a connection", c.node, err)
		if explain {
			c.forbid(err)
		}
		c.Close()
	}
	return err
}

// forbid answers an HTTP request that the server will never see.
func (c *conn) forbid(why error) {
	secured, err := c.secured()
	if err != nil || c.SetWriteDeadline(time.Now().Add(time.Second)) != nil {
		return
	}
	_, _ = fmt.Fprintf(secured, "HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%v", len(why.Error()), why) // It is only advice.
}

// Package node wires one Switchyard node together: its data directory, its sockets, its
// member of the metadata store, and the loglets. Use it to embed a node in
// another program, or to run one with a loglet of your own.
package node

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/loop"
)

// errRenewed ends an incarnation that another must follow, as when its data directory has been given a new identity.
var errRenewed = errors.New("the node begins a new incarnation")

// fullDiskPause is how long a node waits whose start needs a write for which the disk has no room.
const fullDiskPause = time.Second

// A Node is a running member of a cluster.
type Node struct {
	config  Config
	dataDir *dataDir

	ctx    context.Context // ends with the reason why the node stopped
	cancel context.CancelCauseFunc
	living sync.WaitGroup

	ready     chan struct{}
	readyOnce sync.Once

	mu          sync.Mutex
	incarnation *incarnation
}

// Start starts a node. It returns before the node has found its cluster, since
// that may need other nodes that are yet to be started: see [Node.Ready].
func Start(config Config) (*Node, error) {
	if err := config.settle(); err != nil {
		return nil, err
	}
	if err := refuseOldDataDir(config.Dir); err != nil {
		return nil, err
	}
	dataDir, err := openDataDir(config.Dir, config.Name, config.founding())
	if err != nil {
		return nil, err
	}
	if self := dataDir.get(); self.Address != "" && self.Address != moving && self.Witness != config.Witness {
		err = engine.OtherRole(config.Name, self.Witness)
	} else if err = dataDir.openMemo(config); err == nil {
		err = dataDir.keepZone(config.Zone)
	}
	if err == nil {
		err = dataDir.shutOutOlderBuilds(config.InitialMembers[config.Name] != "")
	}
	if err != nil {
		dataDir.close()
		return nil, err
	}
	n := &Node{config: config, dataDir: dataDir, ready: make(chan struct{})}
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	if err := n.beginIncarnation(); err != nil {
		dataDir.close()
		return nil, err
	}
	n.living.Go(func() {
		defer dataDir.close()
		n.cancel(n.live())
	})
	return n, nil
}

func (n *Node) beginIncarnation() error {
	r, err := openIncarnation(n.ctx, n.config, n.dataDir)
	if err == nil {
		n.mu.Lock()
		n.incarnation = r
		n.mu.Unlock()
	}
	return err
}

// live goes from run to run, and returns the reason why there is no next.
func (n *Node) live() error {
	for {
		r := n.incarnation
		if err := r.join(); err != nil {
			r.cancel(err)
		} else {
			n.readyOnce.Do(func() { close(n.ready) })
		}
		<-r.ctx.Done()
		r.close()
		if err := context.Cause(r.ctx); errors.Is(err, syscall.ENOSPC) {
			n.config.Logger.Warn("this node's disk is full, so it starts again in a moment: free some space", "error", err)
			if !sleep.For(n.ctx, fullDiskPause) {
				return err
			}
			n.dataDir.shedBallast()
		} else if !errors.Is(err, errRenewed) || n.ctx.Err() != nil {
			return err
		}
		if err := n.beginIncarnation(); err != nil {
			return err
		}
		n.incarnation.vouchedBefore = r.witness != nil && r.witness.WordOutlasts()
	}
}

// Ready is closed once the node serves clients.
func (n *Node) Ready() <-chan struct{} { return n.ready }

// Done is closed once the node has failed or been closed, and Err says why.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err is nil until Done is closed.
func (n *Node) Err() error { return context.Cause(n.ctx) }

// Shutdown hands the node's work to others, and then closes it.
func (n *Node) Shutdown(ctx context.Context) {
	n.mu.Lock()
	r := n.incarnation
	n.mu.Unlock()
	r.drain(ctx)
	n.Close()
}

// Close stops the node at once. To the others it looks like a crash.
func (n *Node) Close() {
	n.cancel(loop.ErrStopped)
	n.living.Wait()
}

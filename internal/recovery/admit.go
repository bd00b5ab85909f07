package recovery

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A node joins, takes a copy of the next segment, and the store is lost before any other node has written its name down.
// A restore would not wait for it. So a node's record says that it is joining until a majority's manifests name it, and until then it takes no copy.
//
// Only the nodes that have been admitted count, or several newcomers could be a majority that knows only of each other.

// Admit has this node recorded, unless it has been, and then takes that flag off its record. If a few attempts fail it
// returns and goes on in the background, since an operator may need this node in order to retire the ones that are down.
func (b *Recorder) Admit(t *loop.Task) {
	const attempts = 5
	backoff := loop.Backoff{Min: 10 * time.Millisecond, Max: time.Second}
	for range attempts {
		if b.tryAdmission(t) {
			return
		}
		backoff.Wait(t)
	}
	b.Go(func(t *loop.Task) {
		for !b.tryAdmission(t) {
			backoff.Wait(t)
		}
	})
}

func (b *Recorder) joining() bool {
	self, _ := b.logs.Store.Node(b.Name)
	return self.Joining
}

func (b *Recorder) tryAdmission(t *loop.Task) (admitted bool) {
	if b.joining() && b.recordedByMajority(t, b.admitters()) {
		_ = b.logs.Store.UpdateNode(t, b.Name, func(n *metastore.Node) error { // The record says whether it worked.
			n.Joining = false
			return nil
		})
	}
	return !b.joining()
}

// admitters names the nodes of which a majority must record a new one. It leaves out those that an operator has
// given up, so that they can be replaced. While a cluster has fewer than three admitted nodes, the newcomers count too.
func (b *Recorder) admitters() []string {
	var admitted, all []string
	for _, n := range b.logs.Store.Nodes() {
		if n.Swept == 0 || n.State != metastore.Serving && !b.peers.Get(n.Name).Up {
			continue
		}
		all = append(all, n.Name)
		if !n.Joining {
			admitted = append(admitted, n.Name)
		}
	}
	if len(admitted) < 3 {
		return all
	}
	return admitted
}

// recordedByMajority has some nodes save their manifests, and reports whether more than half of them have.
func (b *Recorder) recordedByMajority(t *loop.Task, nodes []string) bool {
	var (
		saved, failed int
		answered      loop.Signal
	)
	for _, name := range nodes {
		flushMethod.Go(b.Endpoint, name, &rpc.Nothing{}, announceTimeout, func(_ *rpc.Nothing, err error) {
			if err == nil {
				saved++
			} else {
				failed++
			}
			answered.Broadcast()
		})
	}
	for saved <= len(nodes)/2 && saved+failed < len(nodes) {
		answered.Wait(t)
	}
	return saved > len(nodes)/2
}

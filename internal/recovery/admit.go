package recovery

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A node joins, takes a copy of the next segment, and the store is lost before any other node has written its name down.
// A restore would not wait for it. So a node's record says that it is joining until a majority's manifests name it, and until then it takes no copy.
// A node that changes its disk joins again in the same way, or a restore could take the former disk for intact.
//
// Only the nodes that have been admitted count, or several newcomers could be a majority that knows only of each other.

// Admit has this node recorded, unless it has been, and then takes that flag off its record. If a few attempts fail it
// returns and goes on in the background, since an operator may need this node in order to retire the ones that are down.
func (b *Recorder) Admit(t *loop.Task) {
	const attempts = 5
	backoff := loop.Backoff{Min: 10 * time.Millisecond, Max: time.Second}
	for range attempts {
		if b.tryAdmission(t, announceTimeout) {
			return
		}
		backoff.Wait(t)
	}
	b.Go(func(t *loop.Task) {
		for b.joining() { // The attempts overlap, so that they allow for slow disks and yet soon find a node that has returned.
			t.Go(func(t *loop.Task) { b.tryAdmission(t, maxRecordTimeout) })
			t.Sleep(announceTimeout)
		}
	})
}

func (b *Recorder) joining() bool {
	self, _ := b.logs.Store.Node(b.Name)
	return self.Joining
}

func (b *Recorder) tryAdmission(t *loop.Task, timeout time.Duration) (admitted bool) {
	if b.joining() && !slices.ContainsFunc(b.Admitters(), func(nodes []string) bool {
		return !b.recordedBy(t, len(nodes)/2+1, nodes, flushRequest{}, timeout)
	}) && b.logs.Store.SaveMarks(t) == nil {
		_ = b.logs.Store.UpdateNode(t, b.Name, func(n *metastore.Node) error { // The record says whether it worked.
			n.Joining = false
			return nil
		})
	}
	return !b.joining()
}

// Admitters lists the groups of nodes of which a majority must record a new one. It leaves out those that an operator has given
// up, so that they can be replaced. While fewer than three are admitted, it takes a majority that counts the newcomers as well.
func (b *Recorder) Admitters() [][]string {
	var admitted, fellows, all []string
	for _, n := range b.logs.Store.Nodes() {
		if n.Swept == 0 || n.State != metastore.Serving && !b.peers.Get(n.Name).Up {
			continue
		}
		all = append(all, n.Name)
		if !n.Joining {
			admitted = append(admitted, n.Name)
		}
		if n.Name != b.Name && (!n.Joining || n.Rejoined) {
			fellows = append(fellows, n.Name)
		}
	}
	switch self, _ := b.logs.Store.Node(b.Name); {
	case self.Rejoined && len(fellows) >= 2:
		return [][]string{b.recordersOfDisk(fellows)}
	// After a restore the third of three needs only one of the others, since the second knows it from before.
	// A newcomer needs both, or the loss of one disk could leave no trace of it.
	case len(admitted) == 0, len(admitted) == 2 && len(b.logs.Store.Nodes()) == 3 && len(all) == 3 && b.predatesRestore(b.Name):
		return [][]string{all}
	// The first node to join a restored store admits itself. If it is lost just then, its old fellows must not wait for it: they have recorded each other before.
	case len(admitted) < 3 && len(all) >= 3 && b.predatesRestore(b.Name) && !slices.ContainsFunc(admitted, func(name string) bool { return !b.predatesRestore(name) }):
		return [][]string{all}
	case len(admitted) < 3:
		return [][]string{admitted, all}
	}
	return [][]string{admitted}
}

// recordersOfDisk returns the nodes of which a majority must record this node's new disk. Its own manifest
// is of no use, since it leaves with that disk. Two others are the least, since a restore may miss one.
//
// If half of the others are down, the rest are still a majority with this node, and a log may need it as a replica.
func (b *Recorder) recordersOfDisk(others []string) []string {
	down := slices.DeleteFunc(slices.Clone(others), func(name string) bool { return !b.peers.Get(name).Down })
	if len(down) >= 2 && 2*len(down) == len(others) {
		return slices.DeleteFunc(others, func(name string) bool { return name == down[0] })
	}
	return others
}

// predatesRestore reports whether this node's manifest says that a node had been admitted before the store was last restored.
func (b *Recorder) predatesRestore(name string) bool {
	return slices.ContainsFunc(b.manifest.Nodes, func(n NodeRecord) bool {
		return n.Name == name && n.Since != b.logs.Store.Restoration().ID && !n.Joining
	})
}

// recordedBy has some nodes save their manifests, and reports whether so many of them have. It waits for no more than that.
func (b *Recorder) recordedBy(t *loop.Task, needed int, nodes []string, request flushRequest, timeout time.Duration) bool {
	var (
		saved, failed int
		answered      loop.Signal
	)
	for _, name := range nodes {
		flushMethod.Go(b.Endpoint, name, &request, timeout, func(_ *rpc.Nothing, err error) {
			if err == nil {
				saved++
			} else {
				failed++
			}
			answered.Broadcast()
		})
	}
	for saved < needed && saved+failed < len(nodes) {
		answered.Wait(t)
	}
	return saved >= needed
}

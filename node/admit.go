package node

import (
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// A restore may have lost every record of a retirement, while the retired machine's certificate is still valid. So a
// restored cluster takes only the certificates of the nodes that its operator has named: the initial members, and
// those given to 'node admit'. A node that can write to an operator's own etcd has been let in there, and admits itself.

func union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// restrictToAdmitted applies the list before the node opens its ports. Peers, which have been admitted themselves,
// supply the names that were added while this node was away.
func (r *incarnation) restrictToAdmitted(fromPeers []string) (err error) {
	var stored []string
	if len(r.dataDir.get().Metadata) > 0 {
		stored, err = loop.Run(r.ctx, r.loop, func(t *loop.Task) ([]string, error) { return metastore.ReadAdmitted(t, r.kv.KV) })
	}
	r.identity.SetAdmitted(r.admittedWith(union(stored, fromPeers)))
	return err
}

// admittedWith adds names to those that the node remembers. The result is empty unless the cluster was restored.
func (r *incarnation) admittedWith(more []string) []string {
	admitted := union(r.dataDir.get().Admitted, more)
	if len(admitted) == 0 {
		return nil
	}
	return union(admitted, []string{r.config.Name})
}

// followAdmitted keeps the node's list and the store's the same. It runs without TLS too, so that the list is whole if that is turned on.
func (r *incarnation) followAdmitted(t *loop.Task) {
	var changed loop.Signal
	store := r.engine.Store
	store.OnNodes(changed.Broadcast)
	store.AwaitLoaded(t)
	for {
		switch admitted := r.admittedWith(store.Admitted()); {
		case !slices.Equal(admitted, r.dataDir.get().Admitted):
			if r.identity != nil {
				r.identity.SetAdmitted(admitted)
			}
			r.remember(t, func(m *memory) { m.Admitted = admitted })
		case !slices.Equal(admitted, store.Admitted()):
			if store.Admit(t, admitted) != nil {
				t.Sleep(complainEvery)
			}
		default:
			changed.Wait(t)
		}
	}
}

// admissionProblems names the nodes of the old cluster about which the operator has yet to decide.
func (r *incarnation) admissionProblems() []finding.Finding {
	var waiting []string
	admitted := r.admittedWith(r.engine.Store.Admitted())
	for _, n := range r.engine.Store.Nodes() {
		if len(admitted) > 0 && n.State == metastore.Serving && !slices.Contains(admitted, n.Name) {
			waiting = append(waiting, n.Name)
		}
	}
	if len(waiting) == 0 {
		return nil
	}
	return finding.NodesUnadmitted.Only(strings.Join(waiting, " "))
}

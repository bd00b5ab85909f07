package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// The live cluster cannot object to a clone's notice while it is down or cannot reach the archive, so silence is no consent.
// A clone has the live cluster's disks, but none of its running processes. So a node lets a notice run out only if it knows, in memory
// alone, that its cluster is the original. It knows that if a running node tells it so, if the cluster has had nothing in any archive
// since the node started, or by an operator's word. A cluster whose nodes were all down together therefore keeps its archived garbage.

// originalMethod tells a node whether the caller knows that, and answers whether the node does.
var originalMethod = rpc.Method[bool, bool]{Name: "repair.original"}

func (k *Repairer) serveOriginal(_ string, known *bool, reply func(*bool, error)) {
	k.original = k.original || *known
	reply(new(k.original), nil)
}

// VouchOriginal takes an operator's word that no other cluster needs this one's archived segments, and passes it on.
func (k *Repairer) VouchOriginal(t *loop.Task) {
	k.original = true
	k.creditNotices()
	k.shareOriginal(t, k.others())
}

func (k *Repairer) shareOriginal(t *loop.Task, nodes []string) {
	_ = loop.Each(t, nodes, func(t *loop.Task, _ int, name string) error {
		if known, err := originalMethod.Call(t, k.Endpoint, name, new(k.original), askTimeout); err == nil && *known {
			k.original = true
		}
		return nil
	})
}

// learnOriginal goes on until this node knows that its cluster is the original. It asks each node once as that comes up, so that
// the knowledge outlasts a quick rolling restart, and after that one at a time.
func (k *Repairer) learnOriginal(t *loop.Task) {
	asked, mayBeEmpty := map[string]bool{}, true
	k.logs.Store.AwaitLoaded(t)
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		if mayBeEmpty && !k.logs.Store.Restoring() { // Until a restore ends, the chains may lack segments.
			if archived, err := k.hasArchived(t); err == nil {
				mayBeEmpty, k.original = false, k.original || !archived
			}
		}
		if k.original {
			return
		}
		others := k.others()
		next := slices.DeleteFunc(slices.Clone(others), func(name string) bool { return asked[name] })
		if len(next) == 0 && len(others) > 0 {
			next = append(next, others[t.Rand.IntN(len(others))])
		}
		for _, name := range next {
			asked[name] = true
		}
		k.shareOriginal(t, next)
		t.Sleep(pause)
	}
}

// hasArchived reports whether any chain or garbage names a placement in an archive. It reads them in the order in which a placement passes through them.
func (k *Repairer) hasArchived(t *loop.Task) (bool, error) {
	store := k.logs.Store
	for range k.segments(t, func(_ *chain.Chain, s *chain.Segment) bool { return slices.ContainsFunc(s.Placements(), k.inArchive) }) {
		return true, nil
	}
	if err := store.SortGarbage(t); err != nil {
		return false, err
	}
	garbage, err := store.Garbage(t, metastore.Shared)
	return slices.ContainsFunc(garbage, func(g metastore.Garbage) bool { return k.inArchive(g.Placement) }), err
}

// withheldWarnings says if garbage stays in an archive only because this cluster may be a clone.
func (k *Repairer) withheldWarnings() []finding.Finding {
	var location string
	for key, w := range k.waits {
		if w.withheld && !k.original {
			location = min(cmp.Or(location, key.Location), key.Location)
		}
	}
	if location == "" {
		return nil
	}
	return finding.ArchiveDeletionsWait.Only(location)
}

package recovery

import (
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A walk finds a log's garbage only in the archives that the log still uses. The manifests list the garbage in the others, and that of deleted logs.

const (
	// maxStrays bounds that list.
	maxStrays = 4096
	// strayPatience is how long the end of a restore waits for archives that hold only garbage.
	strayPatience = 2 * time.Second
)

// recordStrays leaves the list alone until a restore has put it back into the bin.
func (b *Recorder) recordStrays(t *loop.Task) {
	garbage, listed := b.logs.Store.LastSharedGarbage()
	if !listed || b.logs.Store.Restoring() {
		return
	}
	var strays []loglet.Placement
	archives := map[uint64][]chain.Destination{}
	for i := 0; len(garbage) > 0 && i < len(b.manifest.Logs); i++ {
		archives[b.manifest.Logs[i].ID] = b.manifest.Logs[i].Archives
	}
	for i, g := range garbage {
		t.Breathe(i)
		p := g.Placement
		if p.Protocol == api.ArchiveProtocol && len(strays) < maxStrays && !slices.Contains(archives[chain.ArchivedOf(p).Log], chain.DestinationOf(p)) {
			strays = append(strays, p)
		}
	}
	b.manifest.Strays = strays
}

// strays returns the manifests' garbage whose archives still have the notice of its deletion. It leaves out that of
// a log which has lost entries, since it may be their last copy, and an operator can still restore again with that archive.
func (r *Rebuilder) strays(t *loop.Task, e *evidence) (strays []loglet.Placement) {
	for _, name := range slices.Sorted(maps.Keys(e.answered)) {
		strays = append(strays, e.answered[name].manifest.Strays...)
	}
	archive, ok := r.logs.Protocols[api.ArchiveProtocol].(chain.Archive)
	if !ok || len(strays) == 0 {
		return nil
	}
	intact := map[uint64]bool{}
	for _, found := range e.answered {
		for _, d := range found.manifest.Deletions {
			intact[d.Log] = intact[d.Log] || d.Number == always
		}
	}
	for _, c := range r.logs.Store.Chains() {
		intact[c.ID] = c.LostTo <= c.Trim
		for s := range c.Segments.All() {
			t.Breathe(int(s.Number - c.First))
			intact[c.ID] = intact[c.ID] && (s.Empty() || s.WroteAll())
		}
	}
	notices := map[string]map[uint64]bool{}
	for _, p := range strays {
		for _, site := range chain.Sites(p) {
			if !slices.ContainsFunc(r.logs.Store.Restoration().Without, at(site.Location)) {
				notices[site.Location] = nil
			}
		}
	}
	_ = t.Within(strayPatience, func(t *loop.Task) error {
		return loop.Each(t, slices.Sorted(maps.Keys(notices)), func(t *loop.Task, _ int, location string) error {
			notices[location], _ = archive.Notices(t, location) // It may have been closed for good.
			return nil
		})
	})
	return slices.DeleteFunc(strays, func(p loglet.Placement) bool {
		return !intact[chain.ArchivedOf(p).Log] || slices.ContainsFunc(chain.Sites(p), func(site loglet.Placement) bool { return !notices[site.Location][p.ID] })
	})
}

package metastore

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// restoreKey says which backup a store is being filled from, and whether that is done. An operator's own store that began empty has it too, with no backup.
const restoreKey = "restore"

// A Backup is all that a mirror holds. To a restore it is one source of evidence, beside the copies themselves.
type Backup struct {
	Format       int           `json:"format"`
	Cluster      string        `json:"cluster"`
	Taken        time.Time     `json:"taken"`
	Nodes        []Node        `json:"nodes"`
	AccessTokens []AccessToken `json:"tokens,omitempty"`
	Logs         []BackedUpLog `json:"logs"`
	// Revision is one up to which the backup has every change, or zero if none is known. Store is the [Restoration.ID] of the store that counted it.
	Revision Revision `json:"revision,omitempty"`
	Store    uint64   `json:"store,omitempty"`
	// Quotas are by their patterns.
	Quotas map[string]Quota `json:"quotas,omitempty"`
	// Fences are those that deleted logs have left.
	Fences LeftFences `json:"fences,omitempty"`
	// Kept are the records of what was given up, and has not been purged.
	Kept AllKept `json:"kept,omitempty"`
	// Ancestors are the clusters that Cluster was restored from, directly or not. An empty ID stands for any that are not known.
	Ancestors []string `json:"ancestors,omitempty"`
	// Ignored are the histories that those restores turned down.
	Ignored []string `json:"ignored,omitempty"`
	// Archives and Without are added by whoever restores it. See [Restoration].
	Archives []string `json:"archives,omitempty"`
	Without  []string `json:"without,omitempty"`
	// Into is the ID of the cluster that it is being restored into. If it is empty, the restore draws one.
	Into string `json:"-"`
}

// History says which one the backup is of. It has no ID if there is no backup.
func (b *Backup) History() lineage.Input {
	var written []uint64
	for _, log := range b.Logs {
		written = append(written, log.Chain.WentOnIn()...)
	}
	return lineage.Input{Source: "the backup", ID: b.Cluster, Ancestors: b.Ancestors, Ignored: b.Ignored, Written: lineage.IDs(written)}
}

// NoBackup returns what a restore starts from when there is none.
func NoBackup() *Backup { return &Backup{Format: format} }

// A BackedUpLog is a chain, and what was known of its open segment.
type BackedUpLog struct {
	Chain   *chain.Chain              `json:"chain"`
	Cursors map[string]batch.Position `json:"cursors,omitempty"`
	// CommitPoint is a boundary up to which the open segment was committed.
	CommitPoint batch.Boundary `json:"commit_point"`
	// Last is set if the open segment was found to have no successor after the store
	// had stopped answering. Unless the store came back, it never had one.
	Last bool `json:"last,omitempty"`
	// Whole is set if it was Last, and the nodes that were left also held all of its sealed segments. A restore does not rely on it.
	Whole bool `json:"whole,omitempty"`
}

// Backup returns the mirror as it is, with no commit points, and without what [Store.AddCursorsAndAccessTokens] adds.
func (s *Store) Backup() *Backup {
	b := &Backup{Format: formatAt(s.ClusterVersion()), Taken: s.endpoint.Now(), Quotas: s.quotasInForce(), Kept: s.kept.list.Records}
	b.Ignored, b.Revision, b.Store, b.Fences = s.restoration.Descent.Ignored(), s.seen, s.restoration.ID, s.LeftFences()
	for _, name := range slices.Sorted(maps.Keys(s.nodes)) {
		b.Nodes = append(b.Nodes, s.nodes[name])
	}
	for _, c := range s.Chains() {
		b.Logs = append(b.Logs, BackedUpLog{Chain: c, CommitPoint: c.Open().Beginning()})
	}
	return b
}

// A Remnant is a [KV] whose members can be read without a majority.
type Remnant interface {
	// RangeAny is like Range, but may be out of date.
	RangeAny(t *loop.Task, prefix string) ([]Pair, error)
}

// Salvage fills the mirror with whatever can be had without a majority.
func (s *Store) Salvage(t *loop.Task) error {
	if remnant, ok := s.kv.(Remnant); ok {
		if pairs, err := remnant.RangeAny(t, livePrefix); err == nil && len(pairs) > 0 {
			return s.absorb(pairs)
		}
	}
	if !s.loaded {
		return errors.New("this node has not heard from the metadata store since it started, and no member answers; if one is held back, vouch for it")
	}
	return nil
}

// Write writes the backup as compressed JSON, which has a checksum.
func (b *Backup) Write(w io.Writer) error {
	compressed := gzip.NewWriter(w)
	return errors.Join(json.NewEncoder(compressed).Encode(b), compressed.Close())
}

// ReadBackup reads and checks what [Backup.Write] wrote.
func ReadBackup(r io.Reader) (*Backup, error) {
	var (
		b    Backup
		text []byte
	)
	compressed, err := gzip.NewReader(r)
	if err == nil {
		text, err = io.ReadAll(compressed)
	}
	if err == nil {
		err = json.Unmarshal(text, &b)
	}
	if err != nil {
		return nil, fmt.Errorf("not a whole backup of the metadata: %w", err)
	}
	if !readable(b.Format) {
		return nil, fmt.Errorf("the backup has format %d, and this version knows %d", b.Format, formatAt(version.Newest))
	}
	return &b, nil
}

// pairs are the keys of a restored store. Every log is recovering, so that it cannot go on
// by itself: see [chain.Chain.Restored].
func (b *Backup) pairs(id uint64, now time.Time) []Pair {
	pairs := []Pair{{Key: restorationKey, Value: encode(Restoration{ID: id, Offset: uint64(max(now.UnixMicro(), 0)), Archives: b.Archives, Without: b.Without})}}
	// Disks and archives may hold newer formats than the backup knows of, so only the newest version is sure to cover them.
	pairs = append(pairs, Pair{Key: clusterVersionKey, Value: encode(version.Newest)})
	for _, n := range b.Nodes {
		n.Swept, n.DiskChanges, n.Rejoined = 0, 0, false
		if n.State == Retiring { // That may have been canceled since, and could not be undone once it had ended.
			n.State = Serving
		}
		pairs = append(pairs, nodePair(n.Name, n, version.Newest))
	}
	pairs = append(pairs, b.quotaPairs()...)
	pairs = append(pairs, fencePairs(b.Fences)...)
	pairs = append(pairs, keptPairs(b.Kept)...)
	pairs = append(pairs, b.cursorAndTokenPairs()...)
	for _, log := range b.Logs {
		c := log.Chain.Restored(log.CommitPoint, log.Last)
		if b.Revision > 0 && log.Chain.Recovery == nil {
			c.Recovery.BackedUp = chain.BackedUp{Store: b.Store, Revision: int64(b.Revision), Policy: log.Chain.Policy, TrimAsked: log.Chain.TrimAsked}
		}
		pairs = append(pairs, Pair{Key: headKey(c.Name), Value: encode(c.Head)})
		for segment := range c.Segments.All() {
			pairs = append(pairs, Pair{Key: segmentKey(c.Name, c.Head, segment.Number), Value: encode(segment)})
		}
	}
	return pairs
}

type filling struct {
	Backup string `json:"backup"`
	Done   bool   `json:"done"`
}

// Restore returns once the store holds the backup with that ID, which it writes if
// it is given it. Any number of nodes may do so at once, and be interrupted. No
// mirror may read the store before, since it would see half of a chain.
func Restore(t *loop.Task, kv KV, id string, b *Backup) error {
	for backoff := (loop.Backoff{Min: 5 * time.Millisecond, Max: 250 * time.Millisecond}); ; backoff.Wait(t) {
		// One key of a large store says whether it is done; only a store without that is read whole.
		found, _, err := kv.Range(t, restoreKey, 0)
		if err == nil && len(found) == 0 {
			found, _, err = kv.Range(t, "", 0)
		}
		if err != nil {
			continue
		}
		var state filling
		at := slices.IndexFunc(found, func(p Pair) bool { return p.Key == restoreKey })
		if at >= 0 {
			if err := decode(found[at], &state); err != nil {
				return err
			}
		}
		switch used := slices.ContainsFunc(found, func(p Pair) bool { return strings.HasPrefix(p.Key, livePrefix) }); {
		case at < 0 && used || at >= 0 && state.Backup != id:
			return errors.New("the metadata store is in use already: a backup is restored only into a new one")
		case state.Done:
			return nil
		case b == nil:
		case at < 0:
			// The next round finds out what became of it, here and in fill.
			_, _ = kv.Commit(t, Txn{If: []Pair{{Key: restoreKey}}, Then: []Pair{{Key: restoreKey, Value: encode(filling{Backup: id})}}})
		default:
			_ = fill(t, kv, found[at], append(b.pairs(cmp.Or(lineage.Number(b.Into), t.NewID()), t.Now()), Pair{Key: restoreKey, Value: encode(filling{id, true})}))
		}
	}
}

// AwaitFilled is for a node that was not restored, and whose store is an operator's own. It returns once no restore
// is filling the store, and none can begin. It calls waiting each time that it finds one under way.
func AwaitFilled(t *loop.Task, kv KV, waiting func()) error {
	for backoff := (loop.Backoff{Min: 5 * time.Millisecond, Max: 250 * time.Millisecond}); ; backoff.Wait(t) {
		// A restore writes its key before any node, so they are read in the other order.
		nodes, _, err := kv.Range(t, nodePrefix, 0)
		if err != nil {
			continue
		}
		found, _, err := kv.Range(t, restoreKey, 0)
		var state filling
		switch {
		case err != nil:
		case len(found) > 0:
			if err := decode(found[0], &state); err != nil || state.Done {
				return err
			}
			waiting()
		case len(nodes) > 0:
			return nil
		default: // Either this wins, or a restore does. The next round finds out.
			_, _ = kv.Commit(t, Txn{If: []Pair{{Key: restoreKey}}, Then: []Pair{{Key: restoreKey, Value: encode(filling{Done: true})}}})
		}
	}
}

// fill writes pairs in order, for as long as a key stays as it was.
func fill(t *loop.Task, kv KV, guard Pair, pairs []Pair) error {
	for len(pairs) > 0 {
		n, size := 0, 0
		for ; n < min(len(pairs), maxWrites) && size < 512<<10; n++ {
			size += len(pairs[n].Value)
		}
		if revision, err := kv.Commit(t, Txn{If: []Pair{guard}, Then: pairs[:n]}); err != nil {
			return unreachable(err)
		} else if revision == 0 {
			return ErrChanged
		}
		pairs = pairs[n:]
	}
	return nil
}

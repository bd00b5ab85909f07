package recovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

const (
	// manifestFormat is the version of a saved manifest.
	manifestFormat = 2
	// maxDeletions bounds the deletions that a node remembers. The copies of older ones have long been collected.
	maxDeletions = 1024
	// always is the number of a deletion that is known to have happened.
	always = math.MaxUint64
)

// A Manifest is what a node remembers of the metadata store on its own disk. It holds what
// the copies cannot say: who else may have copies, and why some copies are gone.
type Manifest struct {
	Format int `json:"format"`
	// Disk is the identity under which the node holds all that any chain has placed on it. It stays
	// behind when the disk is replaced or refuted, until the lost copies have been made elsewhere.
	Disk uint64 `json:"disk,omitempty"`
	// Nodes are those that may hold copies, and Retired those that hold none. Both are in order of name.
	Nodes   []NodeRecord `json:"nodes,omitempty"`
	Retired []string     `json:"retired,omitempty"`
	// Complete is set once Nodes has been taken from a store that knew the whole cluster. A restored store
	// begins with only those that have joined it, so a new or wiped node may have recorded nobody but itself.
	Complete bool `json:"complete,omitempty"`
	// Epoch is the highest in which a restore has set out to do without one machine. See missing.go.
	// ChoosingEpoch is the highest of a version that records its choices, and EarlierEpoch the highest before that of one which does not.
	Epoch         uint64 `json:"epoch,omitempty"`
	ChoosingEpoch uint64 `json:"choosing_epoch,omitempty"`
	EarlierEpoch  uint64 `json:"earlier_epoch,omitempty"`
	// Choices has at most one for each log, until Logs has got beyond it. See choice.go.
	Choices []chain.Choice `json:"choices,omitempty"`
	// Logs are in order of ID, and Deletions oldest first.
	Logs      []LogRecord `json:"logs,omitempty"`
	Deletions []Deletion  `json:"deletions,omitempty"`
	// Fences are those that deleted logs have left to their names.
	Fences metastore.LeftFences `json:"fences,omitempty"`
	// Served has the earlier values of [LogRecord.Store], also those of deleted logs.
	Served []uint64 `json:"served,omitempty"`
	// Line is the history of the store from which Nodes last took their disks, and its ancestors.
	Line []string `json:"line,omitempty"`
	// Lone has the segments with one replica that have been announced, until Logs has got as far. See lone.go.
	Lone []LoneSegment `json:"lone,omitempty"`
	// Brought are the IDs of the copies that the disk had when it joined a history whose parent it had missed. See ancestor.go.
	Brought []uint64 `json:"brought,omitempty"`
	// Held are the copies of which the ring may have batches. See spent.go.
	Held []HeldCopy `json:"held,omitempty"`
	// Kept says which copies were given up, and have not been purged.
	Kept metastore.KeptList `json:"kept,omitzero"`
	// Strays is the garbage in archives that its logs no longer use. See garbage.go.
	Strays []loglet.Placement `json:"strays,omitempty"`
	// Revoked is the encoding of [metastore.Revocations].
	Revoked []byte `json:"revoked,omitempty"`
}

// Disclaimed returns the encoding of a manifest that no longer claims to have all its node's copies, or to know all the nodes.
func (m Manifest) Disclaimed() []byte {
	m.Disk, m.Complete = 0, false
	return m.encode()
}

// Written is for [lineage.Input.Written].
func (m Manifest) Written() []string {
	ids := m.served()
	for _, record := range m.Logs {
		ids = append(ids, record.Restores...)
	}
	return lineage.IDs(ids)
}

// served lists the restores in which this very disk has seen a log go on.
func (m Manifest) served() []uint64 {
	ids := slices.Clone(m.Served)
	for _, record := range m.Logs {
		if record.Store != 0 && !slices.Contains(ids, record.Store) {
			ids = append(ids, record.Store)
		}
	}
	return ids
}

// follows reports whether the manifest is from the time of a restore, or later. Zero stands for a cluster's first store.
func (m Manifest) follows(restore uint64) bool {
	return restore == 0 || slices.Contains(m.served(), restore) || slices.Contains(m.Line, lineage.ID(restore))
}

// unrecordedEpoch returns the highest epoch in which a restore may have chosen a begin without recording that.
func (m Manifest) unrecordedEpoch() uint64 {
	if m.ChoosingEpoch == m.Epoch {
		return m.EarlierEpoch
	}
	return m.Epoch
}

// diskOf returns a node's [NodeRecord.Disk], or zero.
func (m Manifest) diskOf(name string) uint64 { return m.node(name).Disk }

func (m Manifest) node(name string) NodeRecord {
	if i := slices.IndexFunc(m.Nodes, func(n NodeRecord) bool { return n.Name == name }); i >= 0 {
		return m.Nodes[i]
	}
	return NodeRecord{}
}

// A NodeRecord names another node.
type NodeRecord struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Since is the ID of the last restore before the node was first recorded. A
	// machine that was brought in for a restore has nothing from before it.
	Since uint64 `json:"since,omitempty"`
	// Disk is the node's. See [evidence.replaced].
	Disk uint64 `json:"disk,omitempty"`
	// Sightings has at most one for each store. See sighting.go.
	Sightings []Sighting `json:"sightings,omitempty"`
	// Joining is set until the node has been seen admitted. Until then the others may not have recorded it.
	Joining bool `json:"joining,omitempty"`
	// Witness is set for a witness node, so that a restore puts nothing there before it has joined.
	Witness bool `json:"witness,omitempty"`
}

// A LogRecord is a log as a node last saw it.
type LogRecord struct {
	ID      uint64 `json:"id"`
	Name    string `json:"name"`
	Version int64  `json:"version"`
	// Open is the open segment, up to the last commit point that the node had heard of.
	Open   chain.Link     `json:"open"`
	Trim   batch.Position `json:"trim,omitempty"`
	LostTo batch.Position `json:"lost_to,omitempty"`
	// HeldTrim is [chain.Head.TrimAsked] while the log has yet to be trimmed that far. See trims.go.
	HeldTrim batch.Position `json:"held_trim,omitempty"`
	// Fence and Generation are those at the open segment's start.
	Fence      uint64 `json:"fence,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
	// Source is the open segment's, if the log was made as a copy of another.
	Source *chain.Source `json:"source,omitempty"`
	// Resumes is where a successor may have gone on, if the open segment has been given up.
	Resumes   batch.Position        `json:"resumes,omitempty"`
	Layout    chain.Layout          `json:"layout"`
	Policy    chain.Policy          `json:"policy,omitzero"`
	Migration chain.MigrationTarget `json:"migration,omitzero"`
	// Announced is set if it has one replica, and any node would announce its next segment.
	Announced bool `json:"announced,omitempty"`
	// FirstOn names the nodes of its first segment, which nobody announces, while that is open and has one replica.
	FirstOn []string `json:"first_on,omitempty"`
	// Dropped, Branches, Restores, Forerunners, InheritedFence and Stop are as in [chain.Head].
	Dropped        *chain.Link          `json:"dropped,omitempty"`
	Branches       []chain.Branch       `json:"branches,omitempty"`
	Restores       []uint64             `json:"restores,omitempty"`
	Forerunners    []uint64             `json:"forerunners,omitempty"`
	InheritedFence chain.InheritedFence `json:"inherited_fence,omitzero"`
	Stop           chain.Stop           `json:"stop,omitzero"`
	// Relinks correct the descriptions that an accepted loss has made untrue.
	Relinks []Relink `json:"relinks,omitempty"`
	// Gaps are the ranges between its segments that were given up.
	Gaps []Gap `json:"gaps,omitempty"`
	// Salvages has each [chain.Segment.Salvages] that is not zero, by the segment's ID.
	Salvages map[uint64]int `json:"salvages,omitempty"`
	// Archives are the places, other than the nodes, that hold its segments or are about to.
	Archives []chain.Destination `json:"archives,omitempty"`
	// Cursors are as the store had them at CursorsRevision. Store is the ID of the restore that
	// made that store, if one did. Revisions and versions can be compared only within one store.
	Cursors         map[string]batch.Position `json:"cursors,omitempty"`
	CursorsRevision metastore.Revision        `json:"cursors_revision,omitempty"`
	Store           uint64                    `json:"store,omitempty"`
}

// compare orders two records of one log by their age, oldest first.
func (n LogRecord) compare(other LogRecord) int {
	return cmp.Or(cmp.Compare(n.Open.End.Position, other.Open.End.Position), cmp.Compare(n.Open.Number, other.Open.Number), cmp.Compare(n.Version, other.Version))
}

// A Deletion says that a log may have been deleted while the segment with
// some number was open. A log that has a later segment was not.
type Deletion struct {
	Log    uint64 `json:"log"`
	Number uint64 `json:"number"`
}

// ReadManifest decodes what a [Recorder] has saved. No bytes are an empty one.
func ReadManifest(saved []byte) (n Manifest, _ error) {
	if len(saved) == 0 {
		return n, nil
	}
	if len(saved) > sumSize && bytes.HasPrefix(saved, []byte(sumPrefix)) && string(saved[:sumSize]) != sumOf(saved[sumSize:]) {
		return Manifest{}, errors.New("the recovery manifest fails its checksum")
	}
	if err := json.Unmarshal(saved, &n); err != nil {
		return Manifest{}, err
	}
	if n.Format != manifestFormat {
		return Manifest{}, fmt.Errorf("the recovery manifest has format %d, and this version knows %d", n.Format, manifestFormat)
	}
	return n, nil
}

func (n Manifest) encode() []byte { return n.encodeWith(make([][]byte, len(n.Logs))) }

// encodeWith is given the encoding of each log's record, and fills in those that are nil.
func (n Manifest) encodeWith(logs [][]byte) []byte {
	const beforeLogs, afterLogs = `,"logs":[`, `]}`
	size := sumSize + len(beforeLogs+afterLogs)
	for i := range logs {
		if logs[i] == nil {
			logs[i] = marshal(&n.Logs[i])
		}
		size += len(logs[i]) + 1
	}
	n.Format, n.Logs = manifestFormat, nil
	rest := marshal(n)
	text := append(make([]byte, sumSize, size+len(rest)), rest[1:len(rest)-1]...)
	text = append(text, beforeLogs...)
	for i, record := range logs {
		if i > 0 {
			text = append(text, ',')
		}
		text = append(text, record...)
	}
	text = append(text, afterLogs...)
	copy(text, sumOf(text[sumSize:]))
	return text
}

func marshal(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return text
}

// A saved manifest begins with a field that has the checksum of the rest, since a restore believes any one manifest's
// trim points and deletions. Version 0.1.0 ignores that field, and writes none.
const (
	sumPrefix = `{"sum":"`
	sumSize   = len(sumPrefix + `01234567",`)
)

func sumOf(rest []byte) string { return fmt.Sprintf(`%s%08x",`, sumPrefix, crc32.ChecksumIEEE(rest)) }

// withDeletion returns a list that has one more deletion, in place of any earlier one of the same log.
func withDeletion(deletions []Deletion, d Deletion) []Deletion {
	var others []Deletion
	for _, old := range deletions {
		if old.Log == d.Log {
			d.Number = max(d.Number, old.Number)
		} else {
			others = append(others, old)
		}
	}
	return append(others[max(0, len(others)+1-maxDeletions):], d)
}

// withArchive returns a list that has a destination, if that is a place with an address of its own.
func withArchive(archives []chain.Destination, d chain.Destination) []chain.Destination {
	if d.Location == "" || slices.Contains(archives, d) {
		return archives
	}
	return append(slices.Clip(archives), d)
}

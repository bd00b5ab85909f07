package recovery

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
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
	// EpochOf is that restore's ID, and EarlierEpoch the highest of any restore before it.
	Epoch        uint64 `json:"epoch,omitempty"`
	EpochOf      uint64 `json:"epoch_of,omitempty"`
	EarlierEpoch uint64 `json:"earlier_epoch,omitempty"`
	// Logs are in order of ID, and Deletions oldest first.
	Logs      []LogRecord `json:"logs,omitempty"`
	Deletions []Deletion  `json:"deletions,omitempty"`
}

// EpochBefore returns the highest epoch of the restores before the one with an ID.
func (m Manifest) EpochBefore(restore uint64) uint64 {
	if m.EpochOf == restore {
		return m.EarlierEpoch
	}
	return m.Epoch
}

// A NodeRecord names another node.
type NodeRecord struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Since is the ID of the last restore before the node was first recorded. A
	// machine that was brought in for a restore has nothing from before it.
	Since uint64 `json:"since,omitempty"`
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
	// Resumes is where a successor may have gone on, if the open segment has been given up.
	Resumes   batch.Position        `json:"resumes,omitempty"`
	Layout    chain.Layout          `json:"layout"`
	Policy    chain.Policy          `json:"policy,omitzero"`
	Migration chain.MigrationTarget `json:"migration,omitzero"`
	// Archives are the places, other than the nodes, that hold its segments or are about to.
	Archives []chain.Destination `json:"archives,omitempty"`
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
	if err := json.Unmarshal(saved, &n); err != nil {
		return Manifest{}, err
	}
	if n.Format != manifestFormat {
		return Manifest{}, fmt.Errorf("the recovery manifest has format %d, and this version knows %d", n.Format, manifestFormat)
	}
	return n, nil
}

func (n Manifest) encode() []byte {
	n.Format = manifestFormat
	text, err := json.Marshal(n)
	if err != nil {
		panic(err)
	}
	return text
}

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

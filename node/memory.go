package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/loglets/etcdcluster"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/members"
)

// A memory says whose data a directory holds, and how to find the rest of its cluster
// without the metadata store. Its maps and slices are replaced, never modified.
type memory struct {
	Format int    `json:"format"`
	Node   string `json:"node"`
	// Version counts the changes to this file, so that an older copy of it is noticed.
	Version uint64 `json:"version"`
	// Disk is drawn when the data directory is made, so an empty one never passes for the one
	// that it replaces, and again when it turns out to be an older copy.
	Disk uint64 `json:"disk"`
	// WentBack has the last few identities under which it turned out to be one, since any part of it was last emptied.
	WentBack []uint64 `json:"went_back,omitempty"`
	// LostCounter is set if its counter was gone or illegible under this identity. That is refuted as a rollback is, but nothing shows what else was lost.
	LostCounter bool `json:"lost_counter,omitempty"`
	// Ticket is what the data directory brings to the founding of a cluster, and InitialMembers
	// the settings that it looked for one with.
	Ticket         uint64 `json:"ticket"`
	InitialMembers string `json:"initial_members,omitempty"`
	// ClusterVersion is the highest that the node has heard of.
	ClusterVersion version.Version `json:"cluster_version,omitempty"`
	// Secure is set for good once the node has served with a certificate.
	Secure bool `json:"secure,omitempty"`
	// Retired names the nodes whose certificates are refused, so that they are before the metadata store answers.
	Retired []string `json:"retired,omitempty"`
	// Zone is the one that the node last had. It outlives a restore, so that settings which have lost it are noticed.
	Zone string `json:"zone,omitempty"`
	// Witness is set once the node has registered as one. It outlives a restore, whose new store may not know that yet.
	Witness bool `json:"witness,omitempty"`
	// Address is the one at which the directory last registered.
	Address string `json:"address,omitempty"`
	// FormerAddresses are those from which it has taken the node's name, latest first.
	FormerAddresses []string `json:"former_addresses,omitempty"`
	// RanAt is the address of its last start, and Moves are its moves since an operator last vouched. See moves.go.
	RanAt string       `json:"ran_at,omitempty"`
	Moves []vouch.Move `json:"moves,omitempty"`
	charter
	Members members.State `json:"members,omitzero"`
	// Served is the cluster that the directory was of before its last restore, and that one's ancestors. A restore
	// that is repeated starts from these, since the backup that it replaces may have been the wrong one.
	Served []string `json:"served,omitempty"`
	// Left is the history that the directory was in before its last restore.
	Left lineage.Input `json:"left,omitzero"`
	// Marks are the latest writes to the metadata store that the node has seen.
	Marks etcd.Marks `json:"marks,omitempty"`
	// Etcd is about the etcd protocol's cluster. It outlives a restore, as the segments do.
	Etcd etcdcluster.State `json:"etcd,omitzero"`
}

// A charter is what a node needs to know of its cluster to take part in it.
type charter struct {
	Cluster string `json:"cluster,omitempty"`
	// Backup names the backup and the restore that its store began as, if any. A directory that has
	// been restored has this before it has a cluster.
	Backup origin `json:"backup,omitempty"`
	// Descent says which history it was restored from, unless an earlier version restored it. See history.go.
	Descent *lineage.Descent `json:"descent,omitempty"`
	// Ancestors are the clusters that it was restored from, directly or not.
	Ancestors []string `json:"ancestors,omitempty"`
	// Tickets are those of the directories that founded it.
	Tickets map[string]uint64 `json:"tickets,omitempty"`
	// Admitted names the only nodes whose certificates it takes, if it was restored. See admit.go.
	Admitted []string `json:"admitted,omitempty"`
	// Nodes has the address of each node, by name.
	Nodes    map[string]string `json:"nodes,omitempty"`
	Metadata []string          `json:"metadata,omitempty"`
}

// ancestry is the ancestors as in a backup. A restore from nothing but an archive knows none.
func (c charter) ancestry() []string {
	if c.Backup != "" && len(c.Ancestors) == 0 {
		return []string{""}
	}
	return c.Ancestors
}

// checksumField begins the last field of the file, which is the CRC of all that comes before. 0.1.0 wrote none.
const checksumField = ",\n  \"checksum\": "

func withChecksum(fields []byte) []byte {
	return fmt.Appendf(slices.Clip(fields), "%s\"%08x\"\n}\n", checksumField, crc32.ChecksumIEEE(fields))
}

func (m *memory) parse(text []byte) error {
	err := json.Unmarshal(text, m)
	if fields, _, summed := bytes.Cut(text, []byte(checksumField)); err == nil && summed && !bytes.Equal(text, withChecksum(fields)) {
		err = errors.New("it fails its checksum")
	}
	if err != nil {
		return fmt.Errorf("%s is damaged (%w): check that disk, move the file away, and start the node with --join, as a new one that keeps its copies", memoryFile, err)
	}
	if m.Format < oldestDataDirFormat || m.Format > newestDataDirFormat {
		return fmt.Errorf("it has format %d, and this version knows %d to %d", m.Format, oldestDataDirFormat, newestDataDirFormat)
	}
	return nil
}

func (m *memory) text() []byte {
	text, _ := json.MarshalIndent(m, "", "  ")
	return withChecksum(bytes.TrimSuffix(text, []byte("\n}")))
}

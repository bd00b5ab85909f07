package configdb

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/configdb/internal/mvcc"
	"github.com/switchyard-log/switchyard/replica"
)

// After a correction the revision jumps beyond all that the log's positions and its clock can account for. There may have been higher ones:
//
//   - An import brings its own, and only its entries say so. It needs an empty database, so if the entries
//     that are left out come at a point where the database was empty, nothing tells whether they held one.
//   - So does a fork, and the state of a copied log may show none.
//   - At version 3, a jump that counts from an import's revision leaves no room for the keys that the last one has moved.
//
// The operator is asked, and answers with an opFork for the second, and for the others with
//
//	opBump | the import's revision (8 bytes)
const (
	importDoubt = "the config database was empty before the entries that are left out, so those may have held an import, with revisions that nothing else records"
	forkDoubt   = "the log is a copy, and the entries that are left out may have held its 'db fork'"
	roomDoubt   = "at version 3 the config database would use revisions again, unless it counts from %d"
	doubtAdvice = "see 'switchyard db bump-revision --help'"

	betweenDoubts = "; "
)

// LargestImport is the highest revision that [BumpRevision] takes. It leaves room for more revisions than a database can ever give out.
const LargestImport = 1 << 62

// Doubt makes the machine a [replica.Doubter].
func (m *machine) Doubt() string { return m.doubtBesides() }

// DoubtInFork makes it a [replica.ForkDoubter]. A fork counts as a correction, and the version may be the source's.
func (m *machine) DoubtInFork(forkedAt uint64) string {
	if m.store.Version() < mvcc.ForkedVersion || m.store.LastCorrection().Position <= forkedAt {
		return m.doubtBesides(forkDoubt)
	}
	return m.Doubt()
}

func (m *machine) doubtBesides(doubts ...string) string {
	if (m.emptied || m.store.Empty()) && !m.store.Imported() {
		doubts = append(doubts, importDoubt)
	} else if from, needed := m.store.RoomForMoved(beyondPosition); needed {
		doubts = append(doubts, fmt.Sprintf(roomDoubt, from))
	}
	if len(doubts) == 0 {
		return ""
	}
	return strings.Join(append(doubts, doubtAdvice), betweenDoubts)
}

// AsksForBump reports whether a question is one that [BumpRevision] answers.
func AsksForBump(q *replica.Question) bool { return strings.HasSuffix(q.Doubt, doubtAdvice) }

// BumpRevision answers replicas that cannot tell how high the revisions have been. They go on from beyond the revision that
// an import brought, or any higher one. Zero says that no import was left out. Any other number implies [Upgrade].
// So does a question about anything but an import. If that is a fork, it is made again.
func BumpRevision(ctx context.Context, q *replica.Question, imported int64) error {
	switch {
	case !AsksForBump(q):
		return errors.New("the replicas do not ask for a revision")
	case imported < 0 || imported > LargestImport:
		return fmt.Errorf("the revision must be between 0 and %d", int64(LargestImport))
	}
	doubts := strings.Split(q.Doubt, betweenDoubts)
	for _, doubt := range doubts {
		var least int64
		if _, err := fmt.Sscanf(doubt, roomDoubt, &least); err == nil {
			imported = max(imported, least)
		}
	}
	var commands [][]byte
	if imported > 0 {
		commands = append(commands, upgradeTo(Version), appendNumbers([]byte{byte(opBump)}, uint64(imported)))
	}
	if slices.Contains(doubts, forkDoubt) {
		commands = append(commands, []byte{byte(opFork)})
	}
	return q.Accept(ctx, commands...)
}

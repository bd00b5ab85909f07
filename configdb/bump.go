package configdb

import (
	"context"
	"errors"
	"fmt"

	"github.com/switchyard-log/switchyard/replica"
)

// After a correction the revision jumps beyond all that the log's positions and its clock can account for. An import can
// bring higher revisions than that, and only its own entries say so. An import needs an empty database, so if the entries
// that are left out come at a point where the database was empty, nothing tells whether they held one. The operator is asked, and answers with
//
//	opBump | the import's revision (8 bytes)

const importDoubt = "the config database was empty before the entries that are left out, so those may have held an import, with revisions that nothing else records; see 'switchyard db bump-revision --help'"

// LargestImport is the highest revision that [BumpRevision] takes. It leaves room for more revisions than a database can ever give out.
const LargestImport = 1 << 62

// Doubt makes the machine a [replica.Doubter].
func (m *machine) Doubt() string {
	if (m.emptied || m.store.Empty()) && !m.store.Imported() {
		return importDoubt
	}
	return ""
}

// AsksForBump reports whether a question is the one that [BumpRevision] answers.
func AsksForBump(q *replica.Question) bool { return q.Doubt == importDoubt }

// BumpRevision answers replicas that ask whether an import was left out. They go on from beyond the revision that
// the import brought, or any higher one. Zero says that there was no import. Any other number implies [Upgrade].
func BumpRevision(ctx context.Context, q *replica.Question, imported int64) error {
	switch {
	case !AsksForBump(q):
		return errors.New("the replicas do not ask for a revision")
	case imported < 0 || imported > LargestImport:
		return fmt.Errorf("the revision must be between 0 and %d", int64(LargestImport))
	case imported == 0:
		return q.Accept(ctx)
	}
	return q.Accept(ctx, upgradeTo(Version), appendNumbers([]byte{byte(opBump)}, uint64(imported)))
}

package loglet

import (
	"fmt"

	"github.com/switchyard-log/switchyard/loop"
)

// An Owned store keeps data where more than one cluster can reach it. Two clusters that were restored from
// one backup have the same logs, with the same placements, and each would delete what the other still needs.
//
// So at each location one cluster owns each log: the first that claims it there. Any cluster may read the
// log's data. To any but the owner, a Fill that has something to write and a Delete fail with a [NotOwnerError].
type Owned interface {
	// Claim makes this cluster the owner of a placement's log at the placement's one location, if that has no
	// owner or has the one that is named. If it has another, the error is a [NotOwnerError]. The ID is ignored.
	Claim(t *loop.Task, site Placement, from string) error
}

// A NotOwnerError says that another cluster owns a log at a location.
type NotOwnerError struct{ Location, Owner string }

func (e *NotOwnerError) Error() string {
	return fmt.Sprintf("cluster %s owns this log's segments in %s", e.Owner, e.Location)
}

package api

import "strings"

// SnapshotsCursor is the cursor with which a database holds its log behind its snapshots.
const SnapshotsCursor = "snapshots"

// GuardsSnapshots reports whether a cursor is [SnapshotsCursor], or has that name before a dot. No policy
// overrules such a cursor: a reader that is trimmed past can go on, but a database cannot start again.
func GuardsSnapshots(cursor string) bool {
	name, _, _ := strings.Cut(cursor, ".")
	return name == SnapshotsCursor
}

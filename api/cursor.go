package api

import (
	"cmp"
	"errors"
	"strings"
)

// SnapshotsCursor is the cursor with which a database holds its log behind its snapshots.
const SnapshotsCursor = "snapshots"

// GuardsSnapshots reports whether a cursor is [SnapshotsCursor], or has that name before a dot. No policy
// overrules such a cursor: a reader that is trimmed past can go on, but a database cannot start again.
func GuardsSnapshots(cursor string) bool {
	name, _, _ := strings.Cut(cursor, ".")
	return name == SnapshotsCursor
}

// CopierCursors begins the name of each cursor that a principal's copiers set.
func CopierCursors(principal string) string {
	// A node's certificate acts as node:NAME, which no cursor can be named for. Any node may continue another's copy.
	principal, _, _ = strings.Cut(cmp.Or(principal, "log"), ":")
	return principal + ".copy-"
}

const anyOwnCursor = ".SOMETHING"

// ForeignCursor refuses a principal without admin a cursor that is not its own. [CursorPrincipal] reads the
// message, also that of a node of 0.2.0, so its last word must not change.
func ForeignCursor(principal string) *Error {
	return Errorf(Error_FORBIDDEN, "without admin on the log, %[1]s may change only the cursors named %[1]s or %[1]s%[2]s", principal, anyOwnCursor)
}

// CursorPrincipal returns the principal of a [ForeignCursor]. A client has no other way to learn its own.
func CursorPrincipal(err error) (principal string, ok bool) {
	refusal, _ := errors.AsType[*Error](err)
	if refusal.GetCode() != Error_FORBIDDEN {
		return "", false
	}
	return strings.CutSuffix(refusal.Message[strings.LastIndex(refusal.Message, " ")+1:], anyOwnCursor)
}

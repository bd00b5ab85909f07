package embedded

import (
	"errors"
	"slices"
	"strings"
	"syscall"

	"go.uber.org/zap/zapcore"
)

// When a commit of its database fails, etcd gives up, and the member is wedged. But first bbolt
// rolls the commit back, and for that reads the file through a memory map. If the disk is still
// failing, the kernel answers with SIGBUS, which ends the whole node. bbolt logs the failure just
// before it rolls back, so the member is wedged there instead.

// failedCommits are how those messages begin.
var failedCommits = []string{"growing db size failed", "writing data failed", "writeMeta failed"}

// A commitGuard is a core that does not let bbolt go on after a commit has met an I/O error.
type commitGuard struct {
	zapcore.Core
	wedge func(error)
}

func (g commitGuard) With(fields []zapcore.Field) zapcore.Core {
	return commitGuard{g.Core.With(fields), g.wedge}
}

func (g commitGuard) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Level == zapcore.ErrorLevel && strings.Contains(entry.Message, syscall.EIO.Error()) &&
		slices.ContainsFunc(failedCommits, func(start string) bool { return strings.HasPrefix(entry.Message, start) }) {
		g.wedge(errors.New(entry.Message))
		select {}
	}
	return g.Core.Check(entry, checked)
}

package node

import (
	"errors"
	"fmt"

	"github.com/switchyard-log/switchyard/internal/cluster/memo"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
)

// openMemo comes before any update of the directory's identity. A run directory that was named
// must work. The node does without the default one, as it does after any reboot.
func (f *dataDir) openMemo(c Config) (err error) {
	if c.RunDir == memo.NoRunDir {
		return nil
	}
	f.memo, f.closeMemo, err = memo.Open(memo.Path(c.RunDir, c.Name, f.dir))
	if err != nil && c.RunDir != "" && !errors.Is(err, memo.ErrInUse) {
		return fmt.Errorf("--run-dir: %w; name a directory on a tmpfs, or %s", err, memo.NoRunDir)
	} else if err != nil {
		c.Logger.Warn("this node keeps no memo, so a restart beside a dead node may need 'switchyard node vouch'; set --run-dir", "why", err)
	}
	f.memo.NoteVersion(f.get().Version)
	return nil
}

// beginMemo hands the memo to this incarnation, and returns what it says of the last ones.
func (r *incarnation) beginMemo(recorded vouch.Record) memo.Recalled {
	self, last := r.dataDir.get(), recorded.Last()
	start := memo.Start{Key: memo.Key(self.Cluster, self.Node, r.config.Advertise, self.Disk, self.Ticket), Incarnation: r.engine.Incarnation}
	// A build of an earlier cluster version may have run on a copy of the disk without having its start saved.
	if self.ClusterVersion >= version.V5 {
		start.Last, start.Count = last.Incarnation, last.Count
	}
	return r.dataDir.memo.Begin(start)
}

package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/loop"
)

// slowCursors is a store whose cursors cannot be read in time.
type slowCursors struct{ metastore.KV }

func (s slowCursors) Range(t *loop.Task, prefix string, since metastore.Revision) ([]metastore.Pair, metastore.Revision, error) {
	if strings.HasPrefix(prefix, "cursors/") {
		t.Sleep(time.Minute)
	}
	return s.KV.Range(t, prefix, since)
}

// One log has gone on, so each round of the recorder waits for the cursors. During such a wait the
// other log goes on too, and the restore ends.
func TestALogThatGoesOnAsTheRestoreEndsIsNotRecordedAsDeleted(t *testing.T) {
	tell(t, func(s *scenario) {
		var deletions []recovery.Deletion
		s.save = func(text []byte) error {
			manifest, err := recovery.ReadManifest(text)
			deletions = append(deletions, manifest.Deletions...)
			return err
		}
		s.wrapStore = func(kv metastore.KV) metastore.KV { return slowCursors{kv} }
		s.write(chain.Description{}, 6)
		s.write(chain.Description{Log: 2, Name: "late"}, 6)
		s.manifest.Logs = append(s.manifest.Logs, recovery.LogRecord{ID: 2, Name: "late", Archives: []chain.Destination{
			{Protocol: api.ArchiveProtocol, Location: here}, {Protocol: api.ArchiveProtocol, Location: there},
		}})
		s.archive.down = there
		s.restore()
		s.expect("0-6", "")
		require.True(t, s.engine.Store.Restoring())

		defer s.Go(func(t *loop.Task) {
			for {
				s.engine.Recorder.Flush(t)
			}
		}).Cancel()
		s.archive.down = ""
		s.Sleep(settle)
		require.False(t, s.engine.Store.Restoring(), s.engine.Problems(s.Task))
		require.Empty(t, deletions)
	})
}

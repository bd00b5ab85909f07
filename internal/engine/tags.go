package engine

import (
	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/loop"
)

// HasTags reports whether this node knows that every node can keep tags.
func (e *Engine) HasTags() bool { return e.Store.ClusterVersion() >= version.V5 }

// RequireTags fails unless every node can keep tags. The upgrade may just have been confirmed, so it asks the store before it refuses.
func (e *Engine) RequireTags(t *loop.Task) error {
	if e.HasTags() {
		return nil
	} else if err := e.Store.Sync(t); err != nil || e.HasTags() {
		return err
	}
	return api.TooOldForTags()
}

// RefuseOldCopier is for a reader that is about to be sent a tag, and has not said that it knows tags.
//
// Most such readers may ignore them. But a copier of an earlier release would make a standby or a backup without them, whose shards
// would then miss their entries. Its read is like any other, and it shows itself only by the cursor that it sets beforehand.
func (l Log) RefuseOldCopier(t *loop.Task, principal string) error {
	store := l.engine.Store
	if err := store.SyncCursors(t); err != nil {
		return err
	}
	if cursors := store.Cursors.Of(l.Chain().ID, api.CopierCursors(principal)); len(cursors) > 0 {
		return api.Errorf(api.Error_INVALID, "log %q has entries with tags, which this client does not know; cursor %s shows that it may be a copier, "+
			"whose copy would lose them: upgrade it", l.Name(), cursors[0].Name)
	}
	return nil
}

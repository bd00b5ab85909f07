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

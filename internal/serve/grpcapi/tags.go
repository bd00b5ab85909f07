package grpcapi

import (
	"context"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// checkTags takes the mark off the number that a message with tags must have it in, and returns the tags as a record has them.
func checkTags(tags batch.Tags, entries int, marked uint32, field string) (_ batch.Tags, unmarked uint32, _ error) {
	switch {
	case len(tags) == 0:
		return nil, marked, nil // A mark without tags is refused as too large a number.
	case len(tags) != entries*batch.TagSize:
		return nil, 0, api.Errorf(api.Error_INVALID, "%d entries cannot have %d tags: give one for each, or none", entries, len(tags)/batch.TagSize)
	case marked&api.HasTags == 0:
		return nil, 0, api.Errorf(api.Error_INVALID, "with tags, add %d to %s, so that a node too old to keep them refuses them", api.HasTags, field)
	}
	return tags.OrNone(), marked &^ api.HasTags, nil
}

// packTags differs from [batch.PackTags] in that it keeps zeros, which have yet to be counted.
func packTags(tags []uint64) batch.Tags {
	if packed := batch.PackTags(tags); packed != nil || len(tags) == 0 {
		return packed
	}
	return make(batch.Tags, len(tags)*batch.TagSize)
}

// errBlindToTags is for a reader that follows a log's segments, and has not said that it knows tags.
// It may be an older build's copier, whose read is like any other, and whose copy would lack them.
func errBlindToTags(log string) error {
	return api.Errorf(api.Error_INVALID, "log %q has entries with tags, which this client does not know, and a copy would lose: upgrade it", log)
}

func hasTags(r batch.Record) bool { return len(r.Tags) > 0 }

func (s *Server) requireTags(ctx context.Context) error {
	_, err := call(ctx, s, func(t *loop.Task) (any, error) { return nil, s.Engine.RequireTags(t) })
	return err
}

package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A timeline is the JSON object timelines/LOG.HISTORY.RESUMED.CHECKSUM. It is never replaced, so a node that is behind cannot undo a later one.
// The name alone says that there was such a history, and how far it got, in case the contents are damaged.
const (
	timelinePrefix   = "timelines/"
	timelineName     = timelinePrefix + "%016x.%016x.%d.%08x"
	maxTimelineBytes = 1 << 20
)

var _ lineage.Archive = (*Store)(nil)

// PutTimeline implements [lineage.Archive]. A rehearsal owns nothing, so it leaves no timeline. Nor does one go to a directory that is not mounted.
func (s *Store) PutTimeline(t *loop.Task, location string, timeline lineage.Timeline) (bool, error) {
	site := chain.Archived{Log: timeline.Log}.At(0, location)
	blobs, err := s.open(t, site)
	if err != nil {
		return false, err
	}
	timeline.History.ID = s.cluster
	text, err := json.Marshal(timeline)
	if err != nil {
		return false, err
	}
	return fetch(t, readPatience, func(ctx context.Context) (bool, error) {
		for _, name := range ownerNames(site) {
			if owner, err := readOwner(ctx, blobs, name); err != nil || owner != s.cluster {
				return false, err
			}
		}
		name := fmt.Sprintf(timelineName, timeline.Log, lineage.Number(s.cluster), timeline.Resumed, crc32.ChecksumIEEE(text))
		err := blobs.Put(ctx, name, bytes.NewReader(text))
		return err == nil, err
	})
}

// Timelines implements [lineage.Archive].
func (s *Store) Timelines(t *loop.Task, location string) (all []lineage.Timeline, _ error) {
	blobs, err := s.open(t, loglet.Placement{Location: location})
	if err != nil {
		return nil, err
	}
	objects, err := list(t, blobs, timelinePrefix)
	if err != nil {
		return nil, err
	}
	for _, object := range objects {
		var (
			timeline lineage.Timeline
			history  uint64
			checksum uint32
		)
		if _, err := fmt.Sscanf(object.Name, timelineName, &timeline.Log, &history, &timeline.Resumed, &checksum); err != nil {
			continue
		}
		timeline.History.ID = lineage.ID(history)
		text, err := fetch(t, readPatience, func(ctx context.Context) ([]byte, error) {
			r, err := blobs.Get(ctx, object.Name)
			if err != nil {
				return nil, err
			}
			defer r.Close()
			return io.ReadAll(io.LimitReader(r, maxTimelineBytes))
		})
		if err == nil && crc32.ChecksumIEEE(text) == checksum {
			err = json.Unmarshal(text, &timeline)
		}
		if err != nil {
			return nil, fmt.Errorf("%s in %s: %w", object.Name, location, err)
		}
		all = append(all, timeline)
	}
	return all, nil
}

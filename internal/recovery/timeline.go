package recovery

import (
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A cluster may lose every machine, and leave no backup. Its archives are then all that can tell the next restore of it. So each log
// that has been restored, or has lost its end, has a [lineage.Timeline] in each of its archives.

// publishTimeout is how long an operator's command waits for the archives. The logs' sequencers keep trying afterwards.
const publishTimeout = 2 * time.Second

// A logSite is one log's part of one location.
type logSite struct {
	log      uint64
	location string
}

// PublishTimelines makes one attempt to write each timeline that is due. An archive that is away must not keep a log from going on.
func (b *Recorder) PublishTimelines(t *loop.Task) {
	_ = t.Within(publishTimeout, func(t *loop.Task) error {
		b.publish(t, b.logs.Store.Chains())
		return nil
	})
}

// keepTimelines writes those of the logs that this node sequences, and forgets those of the others.
func (b *Recorder) keepTimelines(t *loop.Task) {
	for {
		t.Sleep(t.UntilBeat(saveEvery))
		chains := slices.DeleteFunc(slices.Clone(b.logs.Store.Chains()), func(c *chain.Chain) bool { return c.Open().Sequencer != b.Name })
		own := map[uint64]bool{}
		for _, c := range chains {
			own[c.ID] = true
		}
		maps.DeleteFunc(b.published, func(site logSite, _ batch.Position) bool { return !own[site.log] })
		b.publish(t, chains)
	}
}

func (b *Recorder) publish(t *loop.Task, chains []*chain.Chain) {
	archives, ok := b.logs.Protocols[api.ArchiveProtocol].(lineage.Archive)
	if !ok {
		return
	}
	descent, failed := b.logs.Store.Restoration().Descent, map[string]bool{}
	for _, c := range chains {
		resumed := c.Resumes()
		if chain.EraOf(c.LostTo) > 0 {
			resumed = max(resumed, c.LostTo)
		}
		if c.Recovering() || len(c.Restores) == 0 && resumed == 0 {
			continue
		}
		timeline := lineage.Timeline{
			Log: c.ID, Parent: descent.Parent(), Original: len(c.Restores) == 0, Resumed: uint64(resumed),
			History: lineage.Input{Ancestors: descent.Ancestors(), Ignored: descent.Ignored(), Written: lineage.IDs(c.Restores)},
		}
		for _, place := range archivesOf(t, c) {
			for _, site := range sites(place) {
				key := logSite{c.ID, site.Location}
				if was, published := b.published[key]; published && was >= resumed || failed[site.Location] || site.Protocol != api.ArchiveProtocol {
					continue
				}
				written, err := archives.PutTimeline(t, site.Location, timeline)
				if failed[site.Location] = err != nil; written {
					b.published[key] = resumed
				}
			}
		}
	}
}

// resumed is the highest position at which any history has gone on with the log after a loss, by the timelines.
func (l *logEvidence) resumed() (p batch.Position) {
	for _, timeline := range l.timelines {
		p = max(p, batch.Position(timeline.Resumed))
	}
	return p
}

// ruleOutResumption leaves the log unresolved if, by its timeline, the history that the nodes last saw went on beyond the last segment that was found.
func (w *walk) ruleOutResumption(last *chain.Segment) {
	latest := w.e.latestHistory(w.logEvidence)
	for _, timeline := range w.timelines {
		current := timeline.Original && latest == 0 || slices.Contains(timeline.History.Written, lineage.ID(latest)) && w.e.line[lineage.Number(timeline.History.ID)]
		if current && chain.EraOf(batch.Position(timeline.Resumed)) > last.Era() {
			w.leaveUnresolved("an archive says that it went on at position %d", timeline.Resumed)
		}
	}
}

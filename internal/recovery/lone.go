package recovery

import (
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A segment with one replica leaves no trace on any other machine, so the disks that answer a restore would be the same whether or
// not the log had gone on to the one that is missing. So two manifests name such a segment's nodes before its begin is written.
// One of the two answers. It still names them, or else has that segment or a later one as the log's open segment.

// A LoneSegment says that a node may have the only copy of a log's segment with some number.
type LoneSegment struct {
	Log    uint64 `json:"log"`
	Number uint64 `json:"number"`
	Node   string `json:"node"`
}

// AnnounceSuccessor has two nodes record where a log is about to go on, if it is to have one replica there.
func (b *Recorder) AnnounceSuccessor(t *loop.Task, log uint64, next *chain.Successor) error {
	if next.Layout.Replicas > 1 {
		return nil
	}
	var request flushRequest
	for _, node := range next.Placement.Nodes() {
		request.Lone = append(request.Lone, LoneSegment{log, next.Number, node})
	}
	if len(request.Lone) > 0 && !b.recordOnTwo(t, request) {
		return errors.New("two nodes must record where a log with one replica goes on, and too few can save that")
	}
	return nil
}

// noteLone adds some announcements to the manifest.
func (b *Recorder) noteLone(announced []LoneSegment) {
	for _, s := range announced {
		if !slices.Contains(b.manifest.Lone, s) {
			b.manifest.Lone = append(slices.Clip(b.manifest.Lone), s)
		}
	}
}

// mayHaveGoneOnAlone reports whether the missing machine may have the only copy of the last segment that was found, or of a later one.
func (w *walk) mayHaveGoneOnAlone(last *chain.Segment) bool {
	missing, _ := w.e.oneMissing()
	beyond := func(record LogRecord) bool {
		return record.Open.ID != last.ID && (record.Open.Number >= last.Number || record.Open.End.Position > last.Start)
	}
	return w.announcedOn(missing) || slices.Contains(last.Placement.Nodes(), missing) || slices.ContainsFunc(w.records, beyond) ||
		len(w.records) == 0 || !w.records[len(w.records)-1].Announced
}

// announcedOn reports whether some manifest says that the log was about to go on, with one replica, on a node.
func (w *walk) announcedOn(node string) bool {
	for _, found := range w.e.answered {
		if slices.ContainsFunc(found.manifest.Lone, func(s LoneSegment) bool { return s.Log == w.id && s.Node == node }) {
			return true
		}
	}
	return false
}

package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A flushRequest asks a node to save a manifest that has the store's chains and nodes as they are now, and perhaps its cursors or what it keeps.
type flushRequest struct {
	Cursors bool `cbor:",omitempty"`
	Kept    bool `cbor:",omitempty"`
	// Lone or Choice, if it is set, is saved in their place, for which the store need not answer.
	Lone   []LoneSegment `cbor:",omitempty"`
	Choice *chain.Choice `cbor:",omitempty"`
}

// FlushEverywhere is [Recorder.Flush] on each node that is up. One node deletes a segment of an archive or of the etcd
// protocol for all. If only its own manifest said why, and it then retired or lost its disk, a rebuild would call the segment lost.
// So it fails unless two nodes have saved theirs.
func (b *Recorder) FlushEverywhere(t *loop.Task) error {
	saved := 0
	if b.Flush(t); b.err == nil {
		saved++
	}
	others := slices.DeleteFunc(slices.Clone(b.peers.All()), func(p *health.Peer) bool { return !p.Up || p.Name == b.Name })
	_ = loop.Each(t, others, func(t *loop.Task, _ int, p *health.Peer) error {
		_, err := flushMethod.Call(t, b.Endpoint, p.Name, &flushRequest{}, announceTimeout)
		if err == nil {
			saved++
		}
		return err
	})
	if saved < 2 && len(b.logs.Store.Nodes()) >= 3 && !b.recordOnTwo(t, flushRequest{}) { // That waits longer, if all the disks are slow.
		return fmt.Errorf("two nodes must record why a segment is deleted, and %s found only %d that could", b.Name, saved)
	}
	return nil
}

// Record waits until the manifests of two nodes have what the store has now, so that a restore keeps it even without one of them.
// The change has been made by then, so it does not fail for one round that met a slow disk or an election in the store.
func (b *Recorder) Record(t *loop.Task) error {
	backoff := loop.Backoff{Min: 50 * time.Millisecond, Max: 500 * time.Millisecond}
	for began := t.Now(); !b.joinRound(t); backoff.Wait(t) {
		if t.Since(began) >= recordPatience {
			return api.Errorf(api.Error_UNKNOWN, "the change has been made, but a restore could undo it, since too few nodes can record it on their disks: ask again")
		}
	}
	return nil
}

// joinRound reports whether the next round has succeeded. The calls that come during one round share the next.
func (b *Recorder) joinRound(t *loop.Task) bool {
	if b.nextRecording == nil {
		b.nextRecording = new(recording)
	}
	own := b.nextRecording
	if b.recording == nil {
		b.recording = own
		b.Go(func(t *loop.Task) {
			for b.nextRecording != nil {
				b.recording, b.nextRecording = b.nextRecording, nil
				revision := b.logs.Store.CursorsRevision()
				if b.recording.recorded = b.recordOnTwo(t, flushRequest{Cursors: true}); b.recording.recorded {
					b.recordedCursors = revision
				}
				b.recording.done = true
				b.recording.ended.Broadcast()
			}
			b.recording = nil
		})
	}
	for !own.done {
		own.ended.Wait(t)
	}
	return own.recorded
}

type recording struct {
	done, recorded bool
	ended          loop.Signal
}

func (b *Recorder) recordOnTwo(t *loop.Task, request flushRequest) bool {
	nodes := []string{b.Name}
	for _, p := range b.peers.All() {
		if !p.Down && p.Name != b.Name {
			nodes = append(nodes, p.Name)
		}
	}
	needed := 2
	if len(b.logs.Store.Nodes()) < 3 {
		needed = len(nodes)
	}
	// When every disk is slow, a fixed timeout would fail every round.
	began := t.Now()
	recorded := b.recordedBy(t, needed, nodes, request, min(max(4*b.recordingTook, announceTimeout), maxRecordTimeout))
	b.recordingTook = t.Since(began)
	return recorded
}

package repair

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// chunkBytes is how much is copied at a time, and so how long it can delay a sync.
	// Where the queues are so long that this could not keep the rate, it is up to maxChunkBytes.
	chunkBytes    = 1 << 20
	maxChunkBytes = 4 << 20
	// maxRest is how long a read that the disk has refused waits to ask again.
	maxRest = 100 * time.Millisecond
)

// chunkAfter returns the size of a chunk that keeps half the rate if it takes as long as the last.
func chunkAfter(took time.Duration, rate uint64) int {
	return int(min(max(took.Seconds()*float64(rate)/2, chunkBytes), maxChunkBytes))
}

// errUnreadable means that a copy failed for want of its source.
var errUnreadable = errors.New("no copy that answers has")

// fill makes p hold all of a sealed segment. It takes each node's part by itself,
// so as to know which is to blame for a failure, but they share what is read.
func (k *Repairer) fill(t *loop.Task, w *logState, s *chain.Segment, p loglet.Placement) error {
	store, err := k.logs.Protocols.Store(p.Protocol)
	if err != nil {
		return err
	}
	var parts []loglet.Placement
	for _, node := range p.Nodes() {
		parts = append(parts, p.On(node))
	}
	mending := k.mendsArchive(s, p)
	if mending {
		parts = chain.Sites(p)
	} else if len(parts) == 0 {
		parts = append(parts, p)
	}
	var others []loglet.Placement
	source, wrote := k.sourceWith(w, s, func(t *loop.Task) []loglet.Placement {
		if others == nil {
			archived, _ := k.archivedCopies(t, w.Chain, s) // The fill fails without them, and is tried again.
			others = slices.Concat(k.lent[s.ID], archived)
		}
		return others
	}), false
	if len(parts) > 1 {
		source = source.Shared(4 * maxChunkBytes)
	}
	err = loop.Each(t, parts, func(t *loop.Task, _ int, part loglet.Placement) error {
		var unread error
		err := store.Fill(t, part.Of(s.ID), s.End.Offset, func(t *loop.Task, from, to loglet.Offset) ([][]byte, error) {
			// What seems to be missing may only not be mounted here, and nothing is written into a bare mount point.
			if mending && from == 0 {
				delete(k.probed, part.Location) // The mount may have gone since the last proof.
			}
			if mending || from == 0 {
				for _, site := range chain.Sites(part) {
					if err := k.proveShared(t, site); err != nil {
						return nil, err
					}
				}
			}
			batches, err := source(t, from, to)
			unread, wrote = cmp.Or(unread, err), true
			return batches, err
		})
		if mending && err == nil {
			err = k.allRead(t, w, s, part)
		}
		for _, m := range part.AllMembers() {
			if err == nil {
				delete(k.strikes, m.Copy)
			} else if unread == nil {
				k.strikes[m.Copy]++
			}
		}
		return cmp.Or(unread, err)
	})
	if wrote {
		k.condemnLateWrites(t, w, s.Number, p)
	}
	return err
}

// source reads a sealed segment, checked and at the repairer's pace, for as long as
// that version is in the chain.
func (k *Repairer) source(w *logState, s *chain.Segment) loglet.Source {
	return k.sourceWith(w, s, func(*loop.Task) []loglet.Placement { return nil })
}

// sourceWith is [Repairer.source], and looks in some other placements for what the segment's own cannot give.
func (k *Repairer) sourceWith(w *logState, s *chain.Segment, others func(*loop.Task) []loglet.Placement) loglet.Source {
	var last batch.Batch
	resumed, chunk := k.Now(), chunkBytes
	return func(t *loop.Task, from, to loglet.Offset) ([][]byte, error) {
		if !w.has(s) {
			return nil, errOvertaken
		}
		wanted := loglet.Range{From: from, To: to, Limit: chunk}
		batches, err := k.read(t, s, wanted, w.Chain.ID)
		if err != nil {
			there := *s
			for _, there.Placement = range others(t) {
				if batches, _ = k.read(t, &there, wanted, w.Chain.ID); len(batches) > 0 {
					err = nil
					break
				}
			}
		}
		if err != nil {
			return nil, fmt.Errorf("%w batch %d: %w", errUnreadable, from, k.doubtLoss(t, s, from, err))
		}
		if from == 0 && batches[0].Start() != s.Beginning() || last != nil && last.End().Offset == from && !batches[0].Follows(last) {
			return nil, fmt.Errorf("batch %d does not match the segment's checksum", from)
		}
		last = batches[len(batches)-1]
		bytes, took := uint64(batch.Size(batches)), t.Since(resumed)
		k.Copied += bytes
		t.Sleep(k.spend(bytes))
		resumed, chunk = t.Now(), chunkAfter(took, k.options.Rate)
		return raw(batches), nil
	}
}

// read reads a segment of the log with that ID, if it is known, in the class of repair. It waits
// out refusals, since its callers take any error for a sign that the batches are lost.
func (k *Repairer) read(t *loop.Task, s *chain.Segment, r loglet.Range, log uint64) ([]batch.Batch, error) {
	r.Priority = loglet.Priority{Class: loglet.Repair, Log: log}
	for ; ; t.Sleep(maxRest) {
		if batches, err := k.logs.ReadSegment(t, s, r); !errors.Is(err, loglet.ErrOverloaded) {
			return batches, err
		}
	}
}

func raw(batches []batch.Batch) [][]byte {
	all := make([][]byte, len(batches))
	for i, b := range batches {
		all[i] = b
	}
	return all
}

// verify reads all of a segment from a placement in another protocol, before every
// old copy is given up for it. Another node must be able to read it too: a directory
// that only this machine has is no archive.
func (k *Repairer) verify(t *loop.Task, w *logState, s *chain.Segment, p loglet.Placement) error {
	moved := *s
	moved.Placement, moved.Moving = p, nil
	for at, source := loglet.Offset(0), k.source(w, &moved); at < s.End.Offset; {
		batches, err := source(t, at, s.End.Offset)
		if err != nil {
			return badCopy(err)
		}
		at += loglet.Offset(len(batches))
	}
	// A read gets by without an archive's index, but only the index shows a restore that the copy was finished.
	if archive, ok := k.logs.Protocols[p.Protocol].(interface {
		chain.Archive
		loglet.Lister
	}); ok {
		if _, err := archive.Inspect(t, p); err != nil {
			return badCopy(err)
		}
	}
	if archive, ok := k.logs.Protocols[p.Protocol].(chain.Archive); ok {
		if err := archive.Confirm(t, p); err != nil {
			return err
		}
	}
	if err := k.proveShared(t, p); err != nil {
		return err
	}
	others := k.others()
	if len(others) == 0 {
		return nil
	}
	_, err := verifyMethod.Call(t, k.Endpoint, others[t.Rand.IntN(len(others))], &moved, k.readPatience(w, s, p))
	return err
}

// badCopy says why a new copy did not read back, without implying that the segment itself is unreadable.
func badCopy(err error) error {
	if errors.Is(err, chain.ErrOutOfReach) {
		return errors.New(err.Error())
	}
	return fmt.Errorf("%w: %v", loglet.ErrCorrupt, err)
}

// readPatience is how long another node is given to read a segment's last batch from a placement.
// Nothing shows this node whether the other's read of an archive is making progress, so the time doubles with each failure.
func (k *Repairer) readPatience(w *logState, s *chain.Segment, p loglet.Placement) time.Duration {
	const maxDoublings = 6
	if k.inArchive(p) && w.retryState(s) != nil {
		return verifyTimeout << min(w.retryState(s).failures, maxDoublings)
	}
	return verifyTimeout
}

// others names the other nodes that are up.
func (k *Repairer) others() []string {
	return slices.DeleteFunc(slices.Clone(k.view.up), func(name string) bool { return name == k.Name })
}

const verifyTimeout = 10 * time.Second

var verifyMethod = rpc.Method[chain.Segment, rpc.Nothing]{Name: "repair.verify"}

func (k *Repairer) serveVerify(t *loop.Task, _ string, s *chain.Segment) (*rpc.Nothing, error) {
	if s.End == nil || s.Empty() {
		return nil, errors.New("the segment has no last batch")
	}
	_, err := k.read(t, s, loglet.Range{From: s.End.Offset - 1, To: s.End.Offset, Limit: 1}, 0)
	return &rpc.Nothing{}, err
}

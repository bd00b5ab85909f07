package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	centralName = "central"
	// The same service stands in for an archive, which takes no appends.
	archiveName    = "archive"
	centralTimeout = 400 * time.Millisecond
)

// Central is a second protocol to swap to. It stands in for the etcd loglet: one
// service outside the cluster that never loses anything, but can be out of reach.
type central struct {
	w        *world
	segments map[uint64]*centralSegment
	members  etcdMembers
	// ignoresSeals makes it a broken loglet.
	ignoresSeals bool
}

type centralSegment struct {
	batches []func([]byte) []byte // packed
	sealed  bool
	// placement is set once it has a batch, and commit is the highest commit point that came with one.
	placement loglet.Placement
	commit    loglet.Offset
}

func (s *centralSegment) add(p loglet.Placement, batches [][]byte) {
	s.placement, s.commit = p, loglet.Offset(len(s.batches))
	for _, b := range batches {
		s.batches = append(s.batches, pack(b))
	}
}

func newCentral(w *world) *central {
	return &central{w: w, segments: map[uint64]*centralSegment{}, members: etcdMembers{w: w}}
}

func (c *central) segment(p loglet.Placement) *centralSegment {
	c.members.step()
	if c.segments[p.ID] == nil {
		c.segments[p.ID] = new(centralSegment)
	}
	return c.segments[p.ID]
}

func (s *centralSegment) checkOpen() error {
	if s.sealed {
		return loglet.ErrSealed
	}
	return nil
}

// A centralLoglet is one process's [loglet.Loglet] for it.
type centralLoglet struct {
	*central
	p *process
}

func (c centralLoglet) do(t *loop.Task, method string, p loglet.Placement, serve func(*centralSegment) error) error {
	_, err := call(t, c.p, centralName, method, centralTimeout, func() (struct{}, error) { return struct{}{}, serve(c.segment(p)) })
	return err
}

func (c centralLoglet) Place(loglet.Request) (loglet.Placement, error) {
	return loglet.Placement{ID: c.p.loop.NewID()}, nil
}

func (c centralLoglet) Prepare(t *loop.Task, p loglet.Placement) error {
	return c.do(t, "central.prepare", p, (*centralSegment).checkOpen)
}

func (c centralLoglet) CheckOpen(t *loop.Task, p loglet.Placement) error {
	return c.do(t, "central.check", p, (*centralSegment).checkOpen)
}

func (c centralLoglet) Seal(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	return call(t, c.p, centralName, "central.seal", centralTimeout, func() (loglet.Offset, error) {
		s := c.segment(p)
		s.sealed = s.sealed || !c.ignoresSeals // If it has been deleted its tail is 0, as the contract allows.
		return loglet.Offset(len(s.batches)), nil
	})
}

func (c centralLoglet) Read(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, error) {
	return call(t, c.p, centralName, "central.read", centralTimeout, func() (batches [][]byte, err error) {
		held := c.segment(p).batches
		for at := r.From; at < min(r.To, loglet.Offset(len(held))) && (at == r.From || r.Limit > 0); at++ {
			b := held[at](nil)
			batches, r.Limit = append(batches, b), r.Limit-len(b)
		}
		if batches == nil {
			err = errors.New("no such batch")
		}
		return batches, err
	})
}

func (c centralLoglet) Fill(t *loop.Task, p loglet.Placement, length loglet.Offset, source loglet.Source) error {
	if c.segment(p).sealed && length > 0 && loglet.Offset(len(c.segment(p).batches)) >= length {
		return c.do(t, "central.scrub", p, func(s *centralSegment) error {
			if loglet.Offset(len(s.batches)) < length {
				return errors.New("the segment has been deleted")
			}
			return nil
		})
	}
	var all [][]byte
	for loglet.Offset(len(all)) < length {
		batches, err := source(t, loglet.Offset(len(all)), length)
		if err != nil {
			return err
		}
		all = append(all, batches...)
	}
	return c.do(t, "central.fill", p, func(s *centralSegment) error {
		s.batches, s.sealed = nil, true
		s.add(p, all)
		return nil
	})
}

func (c centralLoglet) Delete(t *loop.Task, p loglet.Placement) error {
	return c.do(t, "central.delete", p, func(s *centralSegment) error {
		s.batches, s.sealed = nil, true
		return nil
	})
}

func (c centralLoglet) Open(p loglet.Placement) loglet.Appender {
	return &centralAppender{centralLoglet: c, placement: p}
}

// A centralAppender has one write out at a time, and gives up at its first failure.
type centralAppender struct {
	centralLoglet
	placement loglet.Placement

	batches [][]byte
	done    []func(error)
	writer  *loop.Task
	err     error
}

func (a *centralAppender) Append(batch []byte, done func(error)) {
	a.batches, a.done = append(a.batches, batch), append(a.done, done)
	if !a.writer.Running() {
		a.writer = a.p.loop.Go(a.write)
	}
}

func (a *centralAppender) write(t *loop.Task) {
	for len(a.batches) > 0 && t.Running() {
		batches, done := a.batches, a.done
		a.batches, a.done = nil, nil
		if a.err == nil {
			a.err = a.do(t, "central.append", a.placement, func(s *centralSegment) error {
				if !s.sealed {
					s.add(a.placement, batches)
				}
				return s.checkOpen()
			})
		}
		for i := 0; i < len(done) && t.Running(); i++ {
			done[i](a.err)
		}
	}
}

func (a *centralAppender) Close() { a.writer.Cancel() }

// A centralLister is the [loglet.Lister] of the segments that the service holds for one protocol.
type centralLister struct {
	service  centralLoglet
	protocol string
}

// An archive is the service as a protocol that takes no appends.
type archive struct {
	loglet.Store
	loglet.Lister
}

// A listedSpy is a spy on a loglet that is a [loglet.Lister].
type listedSpy struct {
	spy
	loglet.Lister
}

func (c centralLister) Locations() []string { return []string{""} }

func (c centralLister) List(t *loop.Task, _ string) ([]loglet.Placement, error) {
	return call(t, c.service.p, centralName, "central.list", centralTimeout, func() (all []loglet.Placement, _ error) {
		for _, id := range slices.Sorted(maps.Keys(c.service.segments)) {
			if s := c.service.segments[id]; len(s.batches) > 0 && s.placement.Protocol == c.protocol {
				all = append(all, loglet.Placement{ID: id})
			}
		}
		return all, nil
	})
}

func (c centralLister) Inspect(t *loop.Task, p loglet.Placement) (loglet.Extent, error) {
	return call(t, c.service.p, centralName, "central.inspect", centralTimeout, func() (loglet.Extent, error) {
		s := c.service.segment(p)
		return loglet.Extent{Tail: loglet.Offset(len(s.batches)), Commit: s.commit}, nil
	})
}

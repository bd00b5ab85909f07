package loglettest

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	etcdloglet "github.com/switchyard-log/switchyard/internal/loglets/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

func TestMain(m *testing.M) { etcdtest.Main(m) }

// A bug is named after what it does, and is caught by one check with one complaint.
type bug struct{ name, check, complaint string }

var (
	ackEarly      = bug{"acknowledges before writing", "SealIdle", "appends committed, but Seal returned"}
	ackInline     = bug{"fails inside Append", "SealIdle", "from inside Append"}
	ackSwapped    = bug{"acknowledges out of order", "SealInFlight", "was next"}
	ackAfterClose = bug{"ignores Close", "CloseSilences", "after Close"}
	rememberOpen  = bug{"answers CheckOpen from memory", "CheckOpen", "CheckOpen succeeded after Seal"}
	shortTail     = bug{"seals one short", "SealIdle", "appends committed, but Seal returned"}
	longTail      = bug{"seals one long", "SealEmpty", "after only 0 appends"}
	readPastEnd   = bug{"reads past the end", "ReadLimits", "returned 2 batches"}
	readPastLimit = bug{"ignores the limit of a read", "ReadLimits", "with a limit of"}
	readDamaged   = bug{"damages a batch", "AppendInOrder", "the wrong batch"}
	fillBlindly   = bug{"ignores a failed source", "FillInterrupted", "although its source failed"}
	deleteNothing = bug{"deletes nothing", "DeleteOpen", "committed after Delete"}
	deleteLazily  = bug{"leaves no tombstone", "DeleteBeforePrepare", "committed after Delete"}
	proveNothing  = bug{"proves no commit", "Committed", "committed one after another"}
	proveTail     = bug{"takes what is written for committed", "Committed", "were reported committed"}
	lackProof     = bug{"has no Committed", "CommittedFilled", "is no loglet.Prover"}
	sealInVain    = bug{"takes a failed seal for an empty segment", "Outage/freeze", "appends committed, but Seal returned"}
)

func TestSuiteCatchesPlantedBugs(t *testing.T) {
	cluster := etcdtest.Start(t, etcd.Data)
	freeze := Fault{"freeze", func(loglet.Placement) func() {
		for _, m := range cluster.Members {
			m.Freeze()
		}
		return func() {
			for _, m := range cluster.Members {
				m.Thaw()
			}
		}
	}}
	for _, b := range []bug{
		ackEarly, ackInline, ackSwapped, ackAfterClose, rememberOpen, shortTail, longTail,
		readPastEnd, readPastLimit, readDamaged, fillBlindly, deleteNothing, deleteLazily, sealInVain,
		proveNothing, proveTail, lackProof,
	} {
		t.Run(b.name, func(t *testing.T) {
			h := Harness{Outages: []Fault{freeze}}
			for range 2 {
				live := loop.Start()
				sound := etcdloglet.New(live.Loop, etcdtest.Dial(t, cluster.Endpoints()))
				defer live.Stop()
				h.Nodes = append(h.Nodes, Node{live, &broken{sound, live.Loop, b, make(map[uint64]bool)}})
			}
			checks := h.logletChecks()
			err := h.run(checks[slices.IndexFunc(checks, func(c check) bool { return c.name == b.check })])
			if err == nil || !strings.Contains(err.Error(), b.complaint) {
				t.Errorf("%s found %v, want %q", b.check, err, b.complaint)
			}
		})
	}
}

// broken is a sound loglet with one bug.
type broken struct {
	loglet.Loglet
	loop    *loop.Loop
	bug     bug
	wasOpen map[uint64]bool
}

func (b *broken) CheckOpen(t *loop.Task, p loglet.Placement) error {
	if b.bug == rememberOpen && b.wasOpen[p.ID] {
		return nil
	}
	err := b.Loglet.CheckOpen(t, p)
	b.wasOpen[p.ID] = err == nil
	return err
}

func (b *broken) Seal(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	tail, err := b.Loglet.Seal(t, p)
	switch b.bug {
	case shortTail:
		tail--
	case longTail:
		tail++
	case sealInVain:
		err = nil
	}
	return tail, err
}

func (b *broken) Committed(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	switch b.bug {
	case proveNothing:
		return 0, nil
	case proveTail:
		return b.Seal(t, p)
	case lackProof:
		return loglet.Proven(t, struct{ loglet.Store }{b}, p)
	}
	return loglet.Proven(t, b.Loglet, p)
}

func (b *broken) Read(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, error) {
	switch b.bug {
	case readPastEnd:
		r.To++
	case readPastLimit:
		r.Limit++
	}
	batches, err := b.Loglet.Read(t, p, r)
	if b.bug == readDamaged && len(batches) > 400 {
		batches[400][0]++
	}
	return batches, err
}

func (b *broken) Fill(t *loop.Task, p loglet.Placement, length loglet.Offset, source loglet.Source) error {
	if err := b.Loglet.Fill(t, p, length, source); b.bug != fillBlindly {
		return err
	}
	return nil
}

func (b *broken) Delete(t *loop.Task, p loglet.Placement) error {
	if b.bug == deleteNothing || b.bug == deleteLazily && errors.Is(b.Loglet.CheckOpen(t, p), loglet.ErrSealed) {
		return nil
	}
	return b.Loglet.Delete(t, p)
}

func (b *broken) Open(p loglet.Placement) loglet.Appender {
	return &brokenAppender{Appender: b.Loglet.Open(p), broken: b}
}

type brokenAppender struct {
	loglet.Appender
	broken *broken
	err    error
	held   func(error)
}

func (a *brokenAppender) Append(batch []byte, done func(error)) {
	switch bug := a.broken.bug; {
	case bug == ackEarly:
		a.broken.loop.Soon(func() { done(nil) })
		a.Appender.Append(batch, func(error) {})
	case bug == ackInline && a.err != nil:
		done(a.err)
	default:
		a.Appender.Append(batch, func(err error) { a.answer(done, err) })
	}
}

func (a *brokenAppender) answer(done func(error), err error) {
	a.err = err
	if a.broken.bug == ackSwapped && a.held == nil {
		a.held = done
		return
	}
	done(err)
	if held := a.held; held != nil {
		a.held = nil
		held(err)
	}
}

func (a *brokenAppender) Close() {
	if a.broken.bug != ackAfterClose {
		a.Appender.Close()
	}
}

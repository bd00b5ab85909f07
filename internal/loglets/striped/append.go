package striped

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

type appender struct {
	loop     *loop.Loop
	children []loglet.Appender
	// committed is how many batches each child has committed.
	committed []loglet.Offset

	// The appends from commit on wait, for their own stripe or for an earlier batch's.
	commit  loglet.Offset
	waiting []func(error)
	err     error
	closed  bool
}

// Open implements [loglet.Loglet].
func (l *Loglet) Open(p loglet.Placement) loglet.Appender {
	a := &appender{loop: l.loop, committed: make([]loglet.Offset, len(p.Children))}
	for _, s := range stripes(p) {
		a.children = append(a.children, l.child.Open(s.Placement))
	}
	return a
}

func (a *appender) Append(raw []byte, done func(error)) { a.AppendLent(raw, nil, done) }

// AppendLent implements [batch.Borrower].
func (a *appender) AppendLent(raw []byte, holder *buffer.Buffer, done func(error)) {
	i := (int(a.commit) + len(a.waiting)) % len(a.children)
	a.waiting = append(a.waiting, done)
	if a.err != nil {
		a.loop.Soon(a.settle)
		return
	}
	batch.Lend(a.children[i], raw, holder, func(err error) {
		if err == nil {
			a.committed[i]++
		} else if a.err == nil {
			a.closeStripes() // Otherwise they could record commits that are never reported.
			a.err = err
		}
		a.settle()
	})
}

// settle reports what has no gap before it. Once a stripe has failed it fails
// all the rest, so that the handover does not wait for a slower one.
func (a *appender) settle() {
	width := loglet.Offset(len(a.children))
	for !a.closed && len(a.waiting) > 0 && (a.err != nil || a.committed[a.commit%width] > a.commit/width) {
		done := a.waiting[0]
		a.commit, a.waiting = a.commit+1, slices.Delete(a.waiting, 0, 1)
		done(a.err)
	}
}

func (a *appender) Failing() []string { return a.namedBy(loglet.Failing) }

func (a *appender) Limping() []string { return a.namedBy(loglet.Limping) }

// namedBy returns the nodes that any child names.
func (a *appender) namedBy(names func(loglet.Appender) []string) []string {
	var nodes []string
	for _, child := range a.children {
		nodes = append(nodes, names(child)...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (a *appender) Saturated() bool { return slices.ContainsFunc(a.children, loglet.Saturated) }

func (a *appender) Close() {
	a.closeStripes()
	a.closed = true
}

func (a *appender) closeStripes() {
	if a.closed || a.err != nil {
		return
	}
	for _, child := range a.children {
		child.Close()
	}
}

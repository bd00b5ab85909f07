package sim

import (
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// slip has an operator ask for far too much to be trimmed while a cursor holds all of it, and take that back
// before the cursor goes. The history is told of none of it, so it shows any such trim as one that nobody asked for.
func (l *workload) slip(t *loop.Task) {
	ref, cursor, policy := engine.Ref{Name: l.name}, fmt.Sprint("slow", t.NewID()), l.chain().Policy
	call := func(f func(*loop.Task, *engine.Engine) error) error {
		_, err := ask(t, l.anyMachine(), time.Second, func(t *loop.Task, n *node) (any, error) { return nil, f(t, n.engine) })
		return err
	}
	insist := func(f func(*loop.Task, *engine.Engine) error) { l.retry(t, func() error { return call(f) }) }

	mistake := func(t *loop.Task, e *engine.Engine) error { _, err := e.Trim(t, ref, l.tail); return err }
	undo := func(t *loop.Task, e *engine.Engine) error { _, err := e.CancelTrim(t, ref); return err }
	if l.chance(0.5) {
		tiny := policy
		tiny.Retain = chain.Limit{Bytes: 1}
		mistake = func(t *loop.Task, e *engine.Engine) error { return e.SetPolicy(t, ref, tiny) }
		undo = func(t *loop.Task, e *engine.Engine) error { return e.SetPolicy(t, ref, policy) }
	}

	from := l.chain().Trim
	if call(func(t *loop.Task, e *engine.Engine) error { return e.SetCursor(t, ref, cursor, from) }) == nil {
		failed := call(mistake) != nil
		t.Sleep(l.between(5*time.Millisecond, 300*time.Millisecond))
		l.reachIf(SlipUndone, !failed && l.chain().TrimTarget > l.chain().Trim)
		if insist(undo); failed {
			return // The mistake may land yet, so the cursor stays.
		}
	}
	insist(func(t *loop.Task, e *engine.Engine) error { return e.DeleteCursor(t, ref, cursor) })
}

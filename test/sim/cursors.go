package sim

import (
	"fmt"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A heldCursor is what a reader may rely on: no trim passes its position, if it has one.
type heldCursor struct {
	log, name string
	position  *batch.Position
}

// A cursorChange creates or moves a cursor, or deletes it.
type cursorChange struct {
	Log      engine.Ref
	Name     string
	Position batch.Position
	Delete   bool
}

func (c cursorChange) make(t *loop.Task, e *engine.Engine) error {
	if c.Delete {
		return e.DeleteCursor(t, c.Log, c.Name)
	}
	return e.SetCursor(t, c.Log, c.Name, c.Position)
}

// keepCursors starts some readers that set, move and delete their cursors in the way of the trims.
func (l *workload) keepCursors() {
	for i := range 2 {
		held := &heldCursor{log: l.name, name: fmt.Sprint("reader", i)}
		l.audit.cursors = append(l.audit.cursors, held)
		l.every(2*l.plan.TrimGap, func(t *loop.Task) { l.changeCursor(t, held) })
	}
}

// changeCursor makes one change. A reader whose call has failed cannot know when that
// takes effect, if ever, so it relies on nothing and goes on under another name.
func (l *workload) changeCursor(t *loop.Task, held *heldCursor) {
	// A cursor just above the trim point is the likeliest to race with a trim.
	change := cursorChange{Log: engine.Ref{Name: l.name}, Name: held.name, Delete: l.chance(0.4), Position: pick(l.dice, l.chain().Trim, l.tail)}
	if held.position != nil && (change.Delete || change.Position > *held.position) {
		held.position = nil
	}
	_, err := ask(t, l.anyMachine(), l.drawTimeout(), func(t *loop.Task, n *node) (any, error) {
		return nil, change.make(t, n.engine)
	})
	l.tracef(Calls, l.name, "cursor change %+v: error %v", change, err)
	switch {
	case api.AsError(err).GetCode() == api.Error_TRIMMED:
		l.reachIf(CursorRefused, l.chain().Trim <= change.Position)
	case err != nil:
		held.position = nil
		abandoned := held.name
		held.name += "x"
		l.operate(t, func(t *loop.Task, e *engine.Engine) error { return e.DeleteCursor(t, change.Log, abandoned) })
	case !change.Delete:
		held.position = &change.Position
		l.audit.checkCursors(l.chain())
	}
}

func (a *auditor) checkCursors(c *chain.Chain) {
	for _, held := range a.cursors {
		if held.log != c.Name || held.position == nil || c.TrimPaused || c.Recovery != nil {
			continue
		}
		a.w.reachIf(CursorHeld, c.Trim == *held.position && c.TrimTarget > c.Trim)
		if c.Trim > *held.position {
			a.w.violate("%s: log %s is trimmed to %d, past %s at %d", checker.StaysReadable, c.Name, c.Trim, held.name, *held.position)
		}
	}
}

package engine

import (
	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/controller"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/cursors"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A CursorChange makes or moves a cursor, or deletes it.
type CursorChange struct {
	Log      Ref
	Name     string
	Position batch.Position
	Delete   bool
}

// SetCursor makes or moves a cursor.
func (e *Engine) SetCursor(t *loop.Task, ref Ref, cursor string, p batch.Position) error {
	return e.ChangeCursors(t, []CursorChange{{Log: ref, Name: cursor, Position: p}})[0]
}

// DeleteCursor removes a cursor, if it exists.
func (e *Engine) DeleteCursor(t *loop.Task, ref Ref, cursor string) error {
	return e.ChangeCursors(t, []CursorChange{{Log: ref, Name: cursor, Delete: true}})[0]
}

// A Lookup is a log's chain as the store had it during a call, or why there is none.
type Lookup struct {
	Chain *chain.Chain
	Err   error
}

// LookUp asks the store once for each log that is referred to, however often that is.
func (e *Engine) LookUp(t *loop.Task, refs []Ref) map[Ref]Lookup {
	found := map[Ref]Lookup{}
	var distinct []Ref
	e.Store.Aside(t, func() {
		for _, ref := range refs {
			if _, seen := found[ref]; !seen {
				found[ref], distinct = Lookup{}, append(distinct, ref)
			}
		}
	})
	_ = loop.Each(t, distinct, func(t *loop.Task, _ int, ref Ref) error {
		log, err := e.latest(t, ref)
		if found[ref] = (Lookup{Err: err}); err == nil {
			found[ref] = Lookup{Chain: log.Chain}
		}
		return nil
	})
	return found
}

// ChangeCursors makes many changes together, and returns the error of each. What it does on the
// loop does not grow with their number. A trim that they release follows within a second or so.
func (e *Engine) ChangeCursors(t *loop.Task, changes []CursorChange) []error {
	var (
		errs = make([]error, len(changes))
		refs = make([]Ref, len(changes))
		ops  []byte
		sent []int // the index of each op's change
	)
	e.Store.Aside(t, func() {
		for i, change := range changes {
			refs[i] = change.Log
		}
	})
	logs := e.LookUp(t, refs)
	e.Store.Aside(t, func() {
		for i, change := range changes {
			var op cursors.Op
			if op, errs[i] = change.op(logs[change.Log]); errs[i] == nil {
				ops, sent = op.Append(ops), append(sent, i)
			}
		}
	})
	if len(sent) == 0 {
		return errs
	}
	results, err := e.Keeper.ChangeCursors(t, ops)
	e.Store.Aside(t, func() {
		for _, i := range sent {
			errs[i] = err
		}
		for _, result := range results {
			if uint(result.Index) < uint(len(sent)) {
				errs[sent[result.Index]] = changes[sent[result.Index]].explain(result)
			}
		}
	})
	return errs
}

func (c CursorChange) op(log Lookup) (cursors.Op, error) {
	if err := controller.CheckName("cursor", c.Name); err != nil {
		return cursors.Op{}, err
	}
	switch {
	case log.Err != nil:
		return cursors.Op{}, log.Err
	case c.Delete:
		return cursors.Op{Kind: cursors.Delete, Log: log.Chain.ID, Name: c.Name}, nil
	case log.Chain.Held(): // A node that has not answered may show that the position had been trimmed.
		return cursors.Op{}, log.Chain.Refusal()
	case c.Position < log.Chain.Trim:
		return cursors.Op{}, log.Chain.Trimmed(c.Position)
	}
	return cursors.Op{Kind: cursors.Set, Log: log.Chain.ID, Name: c.Name, Position: c.Position}, nil
}

func (c CursorChange) explain(result cursors.Result) error {
	switch result.Outcome {
	case cursors.Done:
		return nil
	case cursors.Trimmed:
		return api.Errorf(api.Error_TRIMMED, "position %d of log %q is being trimmed, to %d", c.Position, c.Log.Name, result.Floor).With(uint64(result.Floor))
	case cursors.TooMany:
		return api.Errorf(api.Error_INVALID, "there are too many cursors, so delete one: the limits are %d named %s.SOMETHING, %d on one log, and %d in all",
			cursors.MaxOfOwner, cursors.Owner(c.Name), cursors.MaxOfLog, cursors.MaxTotal)
	}
	return api.Errorf(api.Error_UNKNOWN, "cursor %q may have been changed meanwhile; try again", c.Name)
}

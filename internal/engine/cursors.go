package engine

import (
	"github.com/switchyard-log/switchyard/internal/control/controller"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// SetCursor creates or moves a cursor. A trim that it held back follows within a second or so.
func (e *Engine) SetCursor(t *loop.Task, ref Ref, name string, p batch.Position) error {
	if err := e.refuseHeirCursor(t, name); err != nil {
		return err
	}
	c, err := e.chainOfCursor(t, ref, name)
	switch {
	case err != nil:
		return err
	case p < c.Trim:
		return c.Trimmed(p)
	}
	advanced, err := e.Store.MoveCursor(t, c, name, p)
	if err != nil || advanced && e.Recorder.HasCursors(c.ID) {
		return err
	}
	return e.Recorder.Record(t)
}

// DeleteCursor removes a cursor, if it exists.
func (e *Engine) DeleteCursor(t *loop.Task, ref Ref, name string) error {
	c, err := e.chainOfCursor(t, ref, name)
	if err != nil {
		return err
	}
	if err := e.Store.DeleteCursor(t, c, name); err != nil {
		return err
	}
	return e.Recorder.Record(t) // A restore would otherwise bring it back, to hold the log for a reader that is gone.
}

func (e *Engine) chainOfCursor(t *loop.Task, ref Ref, name string) (*chain.Chain, error) {
	if err := controller.CheckName("cursor", name); err != nil {
		return nil, err
	}
	log, err := e.latest(t, ref)
	if err != nil {
		return nil, err
	}
	if err := e.Store.CheckCursorAttempt(t, ref.ID != 0); err != nil {
		return nil, err
	}
	return log.Chain, log.Chain.Unsettled()
}

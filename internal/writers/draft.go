package writers

import (
	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/batch"
)

// An Answer is what a writer is told about one append.
type Answer struct {
	_ struct{} `cbor:",toarray"`
	// Code is zero if the append landed.
	Code api.Error_Code
	// Value is the position, or else the number that the code describes.
	Value uint64
}

var verdictCodes = [...]api.Error_Code{batch.WrongTail: api.Error_WRONG_TAIL, batch.Fenced: api.Error_FENCED}

func (r remembered) answer() Answer { return Answer{Code: verdictCodes[r.verdict], Value: r.value} }

// Err explains an answer that is not a position.
func (a Answer) Err() *api.Error {
	fail := func(format string, args ...any) *api.Error { return api.Errorf(a.Code, format, args...).With(a.Value) }
	switch a.Code {
	case api.Error_CODE_UNSPECIFIED:
		return nil
	case api.Error_WRONG_TAIL:
		return fail("the tail was %d, not the one expected", a.Value)
	case api.Error_FENCED:
		return fail("another writer has raised the fence to %d", a.Value)
	case api.Error_TOKEN_REUSED:
		return fail("this writer and sequence number were used for a different append; the next free number is %d", a.Value)
	case api.Error_OUT_OF_SEQUENCE:
		return fail("this writer's next sequence number is %d", a.Value)
	case api.Error_ALREADY_LANDED:
		return fail("this token was used long ago, and its position is forgotten; the next free number is %d", a.Value)
	case api.Error_EXPIRED:
		return fail("the log has forgotten this writer; start a new one")
	}
	return fail("the writer's birth is beyond the tail, %d", a.Value)
}

// A Draft is a table together with the decisions that are not yet committed.
// None of its answers is true until the batch being built commits.
type Draft struct {
	table   *Table
	tail    batch.Position
	fence   uint64
	pending map[batch.WriterID]history
}

// NewDraft starts to decide where the table ends. From now on the table must be
// moved only through [Draft.Commit].
func NewDraft(t *Table) *Draft {
	return &Draft{table: t, tail: t.Tail, fence: t.Fence, pending: map[batch.WriterID]history{}}
}

// Decide answers an append. If fresh is set it has used up its token: the
// record now carries its verdict, and must go into the log, in this order.
func (d *Draft) Decide(r *batch.Record) (answer Answer, fresh bool) {
	var committed history
	w := d.table.writers[r.Writer]
	if w != nil {
		committed = w.history
	}
	pending, busy := d.pending[r.Writer]
	next := max(committed.sequence, pending.sequence)

	if stranger := w == nil && !busy; stranger && r.Born && r.Birth < d.table.horizon {
		return Answer{Code: api.Error_EXPIRED}, false
	} else if stranger && r.Born && r.Birth > d.tail {
		return Answer{Code: api.Error_INVALID, Value: uint64(d.tail)}, false
	}
	if r.Sequence > next {
		return Answer{Code: api.Error_OUT_OF_SEQUENCE, Value: next}, false
	}
	if r.Sequence < next {
		original, ok := pending.find(r.Sequence)
		if !ok {
			original, ok = committed.find(r.Sequence)
		}
		switch {
		case !ok:
			return Answer{Code: api.Error_ALREADY_LANDED, Value: next}, false
		case original.digest != r.Digest:
			return Answer{Code: api.Error_TOKEN_REUSED, Value: next}, false
		}
		return original.answer(), false
	}

	switch {
	case r.Fence < d.fence:
		r.Verdict, r.Count, r.Entries = batch.Fenced, 0, nil
	case r.Conditional && r.ExpectTail != d.tail:
		r.Verdict, r.Count, r.Entries = batch.WrongTail, 0, nil
	default:
		r.Verdict = batch.Landed
	}
	decided := advance(r, &d.tail, &d.fence)
	d.pending[r.Writer] = history{next + 1, append(pending.answers, decided)}
	return decided.answer(), true
}

// Commit moves the oldest batch of decisions into the table.
func (d *Draft) Commit(b batch.Batch) {
	d.table.Apply(b)
	for r := range b.Records() {
		if pending := d.pending[r.Writer]; len(pending.answers) > 1 {
			d.pending[r.Writer] = history{pending.sequence, pending.answers[1:]}
		} else {
			delete(d.pending, r.Writer)
		}
	}
}

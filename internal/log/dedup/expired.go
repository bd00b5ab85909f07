package dedup

import "github.com/switchyard-log/switchyard/internal/storage/batch"

// Suppose that a forgotten name sends its next batch with its old epoch. That is EXPIRED, which writes nothing, and the
// writer goes on with the number after it. It has skipped nothing, but only the draft that gave the answer knows so.
// After a handover it gets OUT_OF_SEQUENCE instead, with the number from which nothing has landed.

// maxExpiredNames bounds a draft's memory of such answers, at about half a megabyte.
const maxExpiredNames = 1 << 13

// An expiredRun is the numbers of a forgotten name that have had EXPIRED, in order from its next one.
type expiredRun struct{ from, to uint64 }

// pastExpired is the first number from a forgotten name's next one that is not known to have had EXPIRED.
func (d *Draft) pastExpired(id batch.WriterID, next uint64) uint64 {
	if run := d.expired[id]; run.from == next {
		return run.to
	}
	return next
}

// noteExpired is for a record whose writer is not in the table, and has the given next number.
func (d *Draft) noteExpired(r *batch.Record, next uint64) {
	if next == 0 || r.Sequence != d.pastExpired(r.Writer, next) {
		return
	}
	if d.expired == nil || len(d.expired) == maxExpiredNames {
		d.expired = map[batch.WriterID]expiredRun{}
	}
	d.expired[r.Writer] = expiredRun{next, r.Sequence + 1}
}

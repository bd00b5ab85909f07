// Package quota shares one bounded resource between logs.
//
// Suppose that a log is stuck, and its clients keep asking. If the resource were first
// come, first served, that log would soon hold all of it. A fixed share for each log
// would be tiny on a node with a thousand logs, of which one is busy. So a log may
// take more only while it holds less than is still free, as a switch deals out its packet
// buffer among its ports. One greedy log gets half, two get a third each, and some is
// always left for a log that has not asked yet.
package quota

// A Quota counts bytes. It is not safe for concurrent use.
type Quota struct {
	// Size is what all logs may hold together.
	Size int

	total int
	inUse map[uint64]int // by log, and never zero
}

// Allows reports whether a log may take n more bytes.
func (q *Quota) Allows(log uint64, n int) bool {
	free := q.Size - q.total
	return n <= free && q.inUse[log] < free
}

// Take adds n bytes to what a log holds, if the quota allows it.
func (q *Quota) Take(log uint64, n int) bool {
	ok := q.Allows(log, n)
	if ok {
		q.Add(log, n)
	}
	return ok
}

// Add changes what a log holds by n bytes, whatever the quota allows. A negative n gives bytes back.
func (q *Quota) Add(log uint64, n int) {
	if q.inUse == nil {
		q.inUse = map[uint64]int{}
	}
	q.total += n
	q.inUse[log] += n
	switch {
	case q.inUse[log] == 0:
		delete(q.inUse, log)
	case q.inUse[log] < 0:
		panic("quota: a log gave back more than it took")
	}
}

// Room is about how much more a log may take, if no other takes or gives back any.
func (q *Quota) Room(log uint64) int { return (q.Size - q.total - q.inUse[log]) / 2 }

// Of is what one log holds.
func (q *Quota) Of(log uint64) int { return q.inUse[log] }

// InUse is what all logs hold together.
func (q *Quota) InUse() int { return q.total }

package grpcapi

import (
	"cmp"
	"math"
	"time"
)

// Suppose that a pause has left 60,000 writers with a backlog each. If nine nodes each admitted all that they have
// memory for, every later append would wait two seconds behind that, however small it is. Its writer would have a
// backlog again by then, and nobody would catch up. So a node admits about as much as it answers within
// targetDelay, and the rest waits where it can be overtaken.
const (
	targetDelay = 200 * time.Millisecond
	// The least is what a node starts from. The most leaves room for requests that overtake.
	leastAdmitted, mostAdmitted = 6 << 20, nodeBudget / 3
)

// A pace follows how fast appends are being answered. A nil one allows anything.
type pace struct {
	// recent is the bytes answered, each counting less with its age as of lastAnswer.
	recent     float64
	lastAnswer time.Time
}

// allows reports whether the next in a log's queue may be admitted, given how many of the log's unanswered bytes
// came by turns and how many are small requests that overtook. The queue always has a quarter, so it is never starved.
// With more, the small requests would slow down until their writers had backlogs too.
//
// On a slow link even the least would take seconds, during which nothing could refuse it. An intake, if there is one, lowers it.
func (p *pace) allows(queued, small, intake int) bool {
	if p == nil {
		return true
	}
	limit := min(max(int(p.recent), leastAdmitted), mostAdmitted, cmp.Or(intake, math.MaxInt))
	return queued < max(limit-small, limit/4)
}

func (p *pace) note(answered int) {
	if p == nil {
		return
	}
	now := time.Now()
	p.recent = p.recent*math.Exp(-float64(now.Sub(p.lastAnswer))/float64(targetDelay)) + float64(answered)
	p.lastAnswer = now
}

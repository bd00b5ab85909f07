package virtuallog

import "time"

// pace decides how far a reader reads ahead. It goes further while that costs
// no time, and draws back once its reads queue: the same queue, in a disk or on
// a link, is one that appends wait in.
type pace struct {
	ahead   int // reads beyond the one that the reader waits for
	segment uint64
	best    time.Duration // of a full read in that segment, which may be nearer than the last
}

// queueAllowance is how much longer than twice the best a read may take.
const queueAllowance = time.Millisecond

func (p *pace) reset() { *p = pace{} }

func (p *pace) observe(page Page, took time.Duration) {
	bytes := 0
	for _, b := range page.Batches {
		bytes += len(b)
	}
	if bytes >= spanBytes/2 && (p.segment != page.Next.Segment || p.best == 0 || took < p.best) {
		p.segment, p.best = page.Next.Segment, took
	}
	if p.best > 0 && took > 2*p.best+queueAllowance {
		p.ahead = max(p.ahead-1, 1)
	} else {
		p.ahead = min(p.ahead+1, readerDepth-1)
	}
}

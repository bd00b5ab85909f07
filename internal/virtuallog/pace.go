package virtuallog

import "time"

// pace decides how far a reader reads ahead. It goes further while that costs
// no time, and draws back once its reads queue: the same queue, in a disk or on
// a link, is one that appends wait in. But it never draws back so far that it
// stops gaining on the log.
type pace struct {
	ahead int           // reads beyond the one that the reader waits for
	best  time.Duration // of a full read
	// pinned counts the reads in a row that seemed queued though the reader had drawn right back.
	pinned int
}

const (
	// queueAllowance is how much longer than twice the best a read may take.
	queueAllowance = time.Millisecond
	// After so many pinned reads the best is forgotten, for the data may be farther away now.
	// To forget it sooner would take the reader's own queue for distance.
	maxPinned = 64
	// minGain is how many times as fast as its log grows a reader may go, whatever the queues.
	minGain = 3
	// maxQueue is a wait so long that to read further ahead would only add to it.
	maxQueue = 400 * time.Millisecond
	// A log's growth is judged by the segments sealed within growthWindow, and at most growthSegments.
	growthWindow   = 5 * time.Second
	growthSegments = 64
)

func (p *pace) reset() { *p = pace{} }

// observe takes note of a read, and of the bytes a second that the log grows by.
func (p *pace) observe(page Page, took time.Duration, growth float64) {
	bytes := 0
	for _, b := range page.Batches {
		bytes += len(b)
	}
	if bytes >= spanBytes/2 && (p.best == 0 || took < p.best || p.pinned >= maxPinned) {
		p.best = took
	}
	queued := p.best > 0 && took > 2*p.best+queueAllowance
	if p.pinned++; !queued || p.ahead > 1 {
		p.pinned = 0
	}
	switch {
	case float64(p.ahead*spanBytes) < minGain*growth*took.Seconds() && !(queued && took > maxQueue):
		p.ahead = min(p.ahead+1, gainDepth-1)
	case queued || p.ahead >= readerDepth:
		p.ahead = max(p.ahead-1, 1)
	default:
		p.ahead = min(p.ahead+1, readerDepth-1)
	}
}

// growth estimates the bytes a second that the log takes. It goes by the chain, since
// a reader that is behind does not ask for marks. A log too slow to show there is easy to gain on.
func (l *Log) growth() float64 {
	var bytes uint64
	open := l.Chain.Open().Number
	for back := range min(open, growthSegments) {
		s := l.Chain.Segment(open - 1 - back)
		if s == nil || l.logs.Since(s.Sealed) > growthWindow {
			break
		}
		bytes += s.End.Bytes
	}
	return float64(bytes) / growthWindow.Seconds()
}

package fanout

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A machine that answers every ping may still be unable to carry its part of a tree. When a consumer loses
// ground, either end of its edge could be at fault, so the other edges decide:
//
//   - If all of a node's consumers lose ground against what it has, and there are at least two, it is the node.
//   - If a node's intake loses ground, and its parent neither lags nor starves its other consumers, it is the node.
//
// The node then reports that it lags, and feeds nobody for a while. One slow client proves nothing.
const (
	// It takes enoughLosses samples in a row, which is more than a link that falls silent for a moment gives.
	enoughLosses = 4
	// A client that has lost for staleLosses without its node being at fault is slow by itself.
	staleLosses = 3 * enoughLosses
	// After its penalty a node is remembered for having lagged, and is used only where no other will do. Without that,
	// every roll would try it again as a replica, and all the readers would pay for each trial.
	lagMemory = 10 * time.Minute
	// A node first steps aside for firstPenalty. No penalty grows to more than maxGrowth times the first.
	firstPenalty = 8 * time.Second
	maxGrowth    = 64
)

// A trend follows the gap between a consumer and what there is for it.
type trend struct {
	// On a slow link a consumer takes a large chunk in one sample and next to nothing in the next, so it is judged by two.
	last, before gap
	// losses is how many samples in a row have found it moving, half a sample behind, and not gaining by a twentieth of the log's rate.
	losses int
}

// A gap runs from a consumer's position to the end of what there is for it.
type gap struct{ position, head batch.Position }

func (t *trend) observe(position, head batch.Position) {
	if position == t.last.position && position < head {
		return // It may have stalled, or be in the middle of a large chunk.
	}
	grown, taken := int64(head-t.before.head), int64(position-t.before.position)
	if t.before.head > 0 && taken < grown+grown/20 && int64(head-position) > grown/4 {
		t.losses++
	} else {
		t.losses = 0
	}
	t.before, t.last = t.last, gap{position, head}
}

// A sample is the last look at a feed's rate and lag.
type sample struct {
	at       time.Time
	position batch.Position // the commit point's
	intake   trend
	// late is when the intake last lost ground. Until the children have had time to recover from that, their losses say nothing.
	late time.Time
}

func (s *sample) begin(f *feed) { s.at, s.position = f.endpoint.Now(), f.log.Mark().Position }

func (f *feed) takeSample() {
	now, s := f.endpoint.Now(), &f.sample
	if bytes := f.log.BytesAfter(s.position); bytes > 0 && float64(bytes) >= f.BusyRate*now.Sub(s.at).Seconds() {
		f.busyUntil = now.Add(busyMemory)
	}
	s.begin(f)

	head := f.head()
	if s.intake.observe(head, s.position); s.intake.losses > 0 {
		s.late = now
	}
	for _, r := range f.followers {
		r.moving, r.sampled = r.position > r.sampled, r.position
		if r.near() || r.trend.losses > 0 {
			r.trend.observe(min(r.position, head), head)
		} else {
			r.trend = trend{}
		}
	}
	switch {
	case !f.busy():
	case !f.wasLate() && f.commonLosses() >= enoughLosses:
		f.stepAside()
	case s.intake.losses >= enoughLosses && len(f.intakes) > 0 && f.intakes[0].parent != "":
		complainMethod.Go(f.endpoint, f.intakes[0].parent, &complaint{f.log.Name()}, probeTimeout, func(e *excuse, err error) {
			if err == nil && !e.Excused {
				f.stepAside()
			}
		})
	}
}

func (fs *Feeds) hearComplaint(_ string, c *complaint, reply func(*excuse, error)) {
	f := fs.find(fs.logs.Get(c.Log))
	reply(&excuse{f == nil || f.wasLate() || f.commonLosses() > 0 || fs.penalty.serving(fs.endpoint.Now())}, nil)
}

func (f *feed) wasLate() bool { return f.endpoint.Since(f.sample.late) < enoughLosses*sampleEvery }

// commonLosses is the fewest losses of any consumer that tells something about this node, if two or more do.
func (f *feed) commonLosses() int {
	consumers, fewest := 0, staleLosses
	for _, r := range f.followers {
		if (r.near() || r.trend.losses > 0) && r.trend.losses < staleLosses {
			consumers, fewest = consumers+1, min(fewest, r.trend.losses)
		}
	}
	children := map[string]bool{} // One may be finishing a segment as it begins the next.
	for _, o := range f.outlets {
		if o.takesBatches() {
			children[o.child], fewest = true, min(fewest, o.losses)
		}
	}
	if consumers+len(children) < 2 {
		return 0
	}
	return fewest
}

// A penalty is a time for which a node is not used as a parent.
type penalty struct {
	length time.Duration
	until  time.Time
}

func (p penalty) serving(now time.Time) bool { return now.Before(p.until) }

// renewed returns the penalty after a failure. One that comes soon after the last has ended is four times as long.
func (p penalty) renewed(now time.Time, first time.Duration) penalty {
	if p.serving(now) {
		return p
	}
	length := first
	if now.Sub(p.until) < 4*p.length {
		length = min(4*p.length, maxGrowth*first)
	}
	return penalty{length, now.Add(length)}
}

func (fs *Feeds) stepAside() {
	if now := fs.endpoint.Now(); !fs.penalty.serving(now) {
		fs.penalty = fs.penalty.renewed(now, firstPenalty)
		fs.logger.Warn("this node cannot keep up with a log's readers, and sends them elsewhere", "for", fs.penalty.length)
		fs.announce()
		fs.endpoint.After(fs.penalty.length, fs.announce)
	}
}

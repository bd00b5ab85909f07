package bench

import (
	"fmt"
	"sort"
	"sync"
)

// The check keeps no record of each entry. A writer folds every acknowledged
// (sequence, position) into a digest, a reader does the same with what it
// finds, and in the end the two must agree. Memory is therefore per writer,
// however long the load runs.

// fold mixes an entry's place into a digest, as a step of splitmix64 would.
func fold(digest, sequence, position uint64) uint64 {
	x := (digest+sequence+1)*0x9e3779b97f4a7c15 ^ position
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// answers is what one writer was told. Answers come in order of sequence.
type answers struct {
	mu     sync.Mutex
	count  uint64
	digest uint64
	failed []failure // ascending
}

// A failure is a run of appends that were not acknowledged.
type failure struct {
	from, to uint64
	mayLand  bool
}

func (a *answers) acknowledge(position uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.digest = fold(a.digest, a.count, position)
	a.count++
}

func (a *answers) fail(mayLand bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if n := len(a.failed); n > 0 && a.failed[n-1].to == a.count && a.failed[n-1].mayLand == mayLand {
		a.failed[n-1].to++
	} else {
		a.failed = append(a.failed, failure{a.count, a.count + 1, mayLand})
	}
	a.count++
}

// failuresFrom returns the failures that end after a sequence number.
func (a *answers) failuresFrom(sequence uint64) []failure {
	return a.failed[sort.Search(len(a.failed), func(i int) bool { return a.failed[i].to > sequence }):]
}

// acknowledgedIn counts the acknowledged appends in [from, to).
func (a *answers) acknowledgedIn(from, to uint64) uint64 {
	n := to - from
	for _, f := range a.failuresFrom(from) {
		if f.from >= to {
			break
		}
		n -= min(f.to, to) - max(f.from, from)
	}
	return n
}

// violations counts broken promises, and describes the first few.
type violations struct {
	mu       sync.Mutex
	count    uint64
	examples []string
}

func (v *violations) add(n uint64, format string, args ...any) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.count += n
	if len(v.examples) < 10 {
		v.examples = append(v.examples, fmt.Sprintf(format, args...))
	}
}

// A checker compares what one reader finds in a log with what its writers were told.
type checker struct {
	log     string
	load    uint64
	writers []writerCheck
	found   *violations
}

type writerCheck struct {
	told *answers
	next uint64 // the lowest sequence number that may still appear
	// A reader may see an entry before its writer has the answer.
	unjudged []sighting
	judged   uint64 // the sequence numbers below this are accounted for
	digest   uint64
	lost     bool
}

type sighting struct{ sequence, position uint64 }

func newChecker(log string, load uint64, writers []*answers, found *violations) *checker {
	c := &checker{log: log, load: load, found: found, writers: make([]writerCheck, len(writers))}
	for i, told := range writers {
		c.writers[i].told = told
	}
	return c
}

// see takes the log's next entry, and returns its header if it is this load's.
// One whose damage hides that is reported later, as lost.
func (c *checker) see(position uint64, entry []byte) (h header, ours bool) {
	if h = parseHeader(entry); h.load != c.load {
		return h, false
	}
	if !intact(entry) || int(h.writer) >= len(c.writers) {
		c.found.add(1, "%s: the entry at %d is corrupt", c.log, position)
		return h, false
	}
	w := &c.writers[h.writer]
	if h.sequence < w.next {
		c.found.add(1, "%s: writer %d's entry %d is duplicated or out of order at %d", c.log, h.writer, h.sequence, position)
		return h, false
	}
	w.next = h.sequence + 1
	w.unjudged = append(w.unjudged, sighting{h.sequence, position})
	if len(w.unjudged) == cap(w.unjudged) {
		c.judge(int(h.writer))
	}
	return h, true
}

// judge accounts for the sightings whose answers have come.
func (c *checker) judge(writer int) {
	w := &c.writers[writer]
	w.told.mu.Lock()
	defer w.told.mu.Unlock()
	n := 0
	for _, s := range w.unjudged {
		if s.sequence >= w.told.count {
			break
		}
		c.skipTo(writer, s.sequence)
		if f := w.told.failuresFrom(s.sequence); len(f) == 0 || f[0].from > s.sequence {
			w.digest = fold(w.digest, s.sequence, s.position)
		} else if !f[0].mayLand {
			c.found.add(1, "%s: writer %d's entry %d was rejected, but is at %d", c.log, writer, s.sequence, s.position)
		}
		w.judged++
		n++
	}
	// Room for as many again keeps the work per entry constant.
	rest := w.unjudged[n:]
	if 2*len(rest) > cap(w.unjudged) {
		w.unjudged = make([]sighting, 0, 2*len(rest))
	}
	w.unjudged = append(w.unjudged[:0], rest...)
}

// skipTo notes that the log lacks the writer's entries up to a sequence number.
func (c *checker) skipTo(writer int, sequence uint64) {
	w := &c.writers[writer]
	if w.judged == sequence {
		return
	}
	if lost := w.told.acknowledgedIn(w.judged, sequence); lost > 0 {
		c.found.add(lost, "%s: %d acknowledged entries of writer %d are lost, from its entry %d on", c.log, lost, writer, w.judged)
		w.lost = true
	}
	w.judged = sequence
}

// finish is called when every append has its answer and the reader is at the tail.
func (c *checker) finish() {
	for i := range c.writers {
		w := &c.writers[i]
		c.judge(i)
		c.skipTo(i, w.told.count)
		if n := len(w.unjudged); n > 0 {
			c.found.add(uint64(n), "%s: writer %d never sent the entry at %d", c.log, i, w.unjudged[0].position)
		}
		if !w.lost && w.digest != w.told.digest {
			c.found.add(1, "%s: some of writer %d's entries are not at their acknowledged positions", c.log, i)
		}
	}
}

//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/switchyard-log/switchyard/api"
)

// A verdict is what a record shows of one promise.
type verdict struct {
	checked, broken int
	worst           Time // of the waits that broke it
	examples        []string
	sorts           map[string]int
}

// A checker judges one record. It calls nothing, and trusts no answer but by comparison with the others.
type checker struct {
	*Record
	verdicts map[string]*verdict
	// By the ID of a batch: where it first is in its log, or none; and whether any attempt was acknowledged, or may have landed.
	landed          []int64
	acked, possible []bool
	attempts        []uint16
	logs            []knowledge
}

// knowledge is what the clients together knew of one log.
type knowledge struct {
	known, asked staircase // the highest tail that had been shown, and the highest trim that had been asked for
	cursors      map[string]*cursor
	sent         []Time  // by position: when the last of the entries up to there was first sent
	bytes        []int64 // by position: how many come before it
	fences       map[uint64]Time
	served       []bool // by bucket
}

type cursor struct {
	set       Time
	positions staircase
}

// A staircase is the highest value that has been seen up to each time.
type staircase []step

type step struct {
	at    Time
	value uint64
}

func (s *staircase) add(at Time, value uint64) { *s = append(*s, step{at, value}) }

func (s *staircase) finish() {
	slices.SortFunc(*s, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	kept := (*s)[:0]
	for _, next := range *s {
		if len(kept) == 0 || next.value > kept[len(kept)-1].value {
			kept = append(kept, next)
		}
	}
	*s = kept
}

func (s staircase) before(t Time) uint64 {
	if i := sort.Search(len(s), func(i int) bool { return s[i].at >= t }); i > 0 {
		return s[i-1].value
	}
	return 0
}

// passed returns when the value first went above v.
func (s staircase) passed(v uint64) (Time, bool) {
	if i := sort.Search(len(s), func(i int) bool { return s[i].value > v }); i < len(s) {
		return s[i].at, true
	}
	return 0, false
}

func (c *checker) verdict(promise string) *verdict {
	v := c.verdicts[promise]
	if v == nil {
		v = &verdict{sorts: map[string]int{}}
		c.verdicts[promise] = v
	}
	return v
}

// holds counts one check of a promise, and returns whether it was kept.
func (c *checker) holds(promise string, kept bool) bool {
	c.verdict(promise).checked++
	return kept
}

// broke records a break. It keeps the first example of each sort, which is a format and a kind of client.
func (c *checker) broke(promise string, call *Call, format string, args ...any) {
	v, sort := c.verdict(promise), format
	v.broken++
	if call != nil {
		sort += call.Kind.String()
	}
	if v.sorts[sort]++; v.sorts[sort] == 1 {
		text := fmt.Sprintf(format, args...)
		if call != nil {
			text = c.describe(call) + ": " + text
		}
		v.examples = append(v.examples, text)
	}
	if call != nil && call.Kind == HTTP && promise != "A7" {
		c.alsoBroke("A7", promise)
	}
}

// alsoBroke records that the break of one promise is that of another too.
func (c *checker) alsoBroke(promise, source string) {
	v := c.verdict(promise)
	if v.broken++; !slices.Contains(v.examples, "see "+source) {
		v.examples = append(v.examples, "see "+source)
	}
}

func (c *checker) describe(call *Call) string {
	text := fmt.Sprintf("%.2f to %.2f s, %v of %s", call.Start.Seconds(), call.End.Seconds(), call.Kind, c.Logs[call.Log].Name)
	if call.Node != anyNode {
		text += " at " + name(int(call.Node))
	}
	if call.GRPC {
		text += " by gRPC"
	}
	if call.Far {
		text += " on the far machine"
	}
	return text
}

func (c *checker) outcome(call *Call) string {
	if call.ok() {
		return "success"
	}
	return fmt.Sprintf("%v (%d, %.200q)", call.Code, call.Value, c.Messages[call.Message])
}

func (c *checker) where(a *Append) string {
	if c.landed[a.ID] == none {
		return "it is not in the log"
	}
	return fmt.Sprint("it is in the log at ", c.landed[a.ID])
}

func (c *checker) batch(id uint32) *Append { return &c.Appends[id-1] }

func check(r *Record) *checker {
	c := &checker{Record: r, verdicts: map[string]*verdict{}, logs: make([]knowledge, len(r.Logs))}
	c.learn()
	for log := range c.Logs {
		c.checkLog(log)
	}
	c.checkAppends()
	c.checkWriters()
	c.checkTails()
	c.checkReads()
	c.checkTags()
	c.checkChains()
	c.checkService()
	c.checkStatus()
	c.checkQuotas()
	for _, w := range c.Waits {
		if !c.holds(w.Promise, w.Failure == "") {
			c.broke(w.Promise, nil, "%.2f to %.2f s, waiting until %s: %.600s", w.Start.Seconds(), w.End.Seconds(), w.What, w.Failure)
		}
	}
	c.holds("G17", true)
	for _, e := range c.Exits {
		c.broke("G17", nil, "at %.2f s %s ended by itself: %s", e.At.Seconds(), name(e.Node), e.How)
	}
	c.derive()
	return c
}

// mayHaveLanded reports whether an attempt's answer allows it to be in the log.
func mayHaveLanded(a *Append) bool {
	switch a.Code {
	case 0, api.Error_UNKNOWN, api.Error_ALREADY_LANDED:
		return true
	case api.Error_EXPIRED:
		return a.Value != 1
	}
	return false
}

func (c *checker) learn() {
	n := len(c.Appends) + 1
	c.landed, c.acked, c.possible, c.attempts = make([]int64, n), make([]bool, n), make([]bool, n), make([]uint16, n)
	for i := range c.logs {
		c.logs[i] = knowledge{cursors: map[string]*cursor{}, fences: map[uint64]Time{}, served: make([]bool, c.End/bucket+2)}
	}
	told := func(call *Call) {
		if call.Code == api.Error_WRONG_TAIL || call.Code == api.Error_PAST_TAIL {
			c.logs[call.Log].known.add(call.End, call.Value)
		}
	}
	for i := range c.Appends {
		a := &c.Appends[i]
		k := &c.logs[a.Log]
		c.landed[i+1] = none
		c.attempts[a.ID]++
		c.possible[a.ID] = c.possible[a.ID] || mayHaveLanded(a)
		if told(&a.Call); a.ok() && a.Answers > 0 {
			c.acked[a.ID] = true
			k.known.add(a.End, a.Position+uint64(a.Count))
			if a.ID == uint32(i+1) && a.End-a.Start < 2*second {
				k.served[a.End/bucket] = true
			}
		}
	}
	for _, t := range c.Tails {
		if t.ok() {
			c.logs[t.Log].known.add(t.End, t.Tail)
		}
	}
	for i := range c.Reads {
		read := &c.Reads[i]
		told(&read.Call)
		for _, m := range read.Marks {
			c.logs[read.Log].known.add(m.At, m.Next)
		}
	}
	for _, chain := range c.Chains {
		c.logs[chain.Log].known.add(chain.End, chain.Segments[len(chain.Segments)-1].Start)
	}
	for _, t := range c.Trims {
		c.logs[t.Log].asked.add(t.Start, t.Position)
	}
	for _, set := range c.Cursors {
		k := &c.logs[set.Log]
		if k.cursors[set.Name] == nil {
			k.cursors[set.Name] = &cursor{set: set.End}
		}
		k.cursors[set.Name].positions.add(set.Start, set.Position)
	}
	for i := range c.logs {
		k := &c.logs[i]
		k.known.finish()
		k.asked.finish()
		for _, cursor := range k.cursors {
			cursor.positions.finish()
		}
	}
}

// checkLog checks the log by itself, and against what was sent.
func (c *checker) checkLog(log int) {
	l, k := &c.Logs[log], &c.logs[log]
	k.sent, k.bytes = make([]Time, len(l.Entries)), make([]int64, len(l.Entries)+1)
	var before Entry
	for i, e := range l.Entries {
		p := uint64(i)
		k.bytes[i+1], k.sent[i] = k.bytes[i], k.sent[max(i-1, 0)]
		if !c.holds("B2", e != Entry{}) {
			c.broke("B2", nil, "position %d of %s could not be read", p, l.Name)
			continue
		}
		if !c.holds("B11", e.ID > 0 && int(e.ID) <= len(c.Appends) && c.batch(e.ID).ID == e.ID && int(c.batch(e.ID).Log) == log) {
			c.broke("B11", nil, "position %d of %s has an entry that nobody sent there", p, l.Name)
			continue
		}
		a := c.batch(e.ID)
		k.bytes[i+1], k.sent[i] = k.bytes[i]+int64(a.Size), max(k.sent[i], a.Start)
		start := p - uint64(e.Index)
		end := start + uint64(a.Count)
		whole := e.Intact && uint64(e.Index) <= p && e.Index < a.Count && (e.Index == 0 || before.ID == e.ID && before.Index+1 == e.Index) &&
			(p+1 == end || p+1 < uint64(len(l.Entries)) && l.Entries[p+1].ID == e.ID)
		if !c.holds("B10", whole) {
			c.broke("B10", &a.Call, "entry %d of its %d, at position %d, is damaged or apart from the others", e.Index, a.Count, p)
		}
		if !c.holds("A2", e.Fence == a.Fence && e.Generation == 0 && e.BatchStart == start && e.BatchEnd == end) {
			c.broke("A2", &a.Call, "position %d has fence %d and bounds %d to %d, and should have %d, %d and %d", p, e.Fence, e.BatchStart, e.BatchEnd, a.Fence, start, end)
		}
		// The nodes' clock is the recorder's, so an entry's time is before any client knew of it. The wall clock may be adjusted a little.
		seen, _ := k.known.passed(p)
		if !c.holds("G4", e.Time >= before.Time && (seen == 0 || e.Time <= c.Began.Add(seen+second/10).UnixMicro())) {
			c.broke("G4", nil, "position %d of %s, known at %.3f s, has the time %.3f, and the one before it %.3f", p, l.Name, seen.Seconds(),
				float64(e.Time-c.Began.UnixMicro())/1e6, float64(before.Time-c.Began.UnixMicro())/1e6)
		}
		if !c.holds("A4", e.Fence >= before.Fence) {
			c.broke("A4", &a.Call, "it landed at %d with fence %d, behind fence %d", p, e.Fence, before.Fence)
		}
		if _, had := k.fences[e.Fence]; !had {
			k.fences[e.Fence] = a.Start
		}
		if before = e; e.Index == 0 {
			c.checkLanding(a, p)
		}
	}
	if top := k.known.before(c.End + 1); !c.holds("B4", top <= uint64(len(l.Entries))) {
		c.broke("B4", nil, "clients were told that %s has %d entries, and only %d could be read at the end", l.Name, top, len(l.Entries))
	}
}

func late(k Kind) bool { return k >= Late && k <= LateGo }

// checkLanding checks that a batch may be at a position.
func (c *checker) checkLanding(a *Append, p uint64) {
	first := c.landed[a.ID]
	if c.attempts[a.ID] > 1 && !c.holds("B6", first == none) {
		c.broke("B6", &a.Call, "its token, sent %d times, landed at %d and again at %d, %.1f s later; the window is %v", c.attempts[a.ID], first, p, c.apart(a.Log, first, p).Seconds(), c.Logs[a.Log].Window)
	}
	if late(a.Kind) {
		// The documents allow a second landing after the window, if there is no epoch. The requirements do not.
		promises := map[Kind][]string{LateKey: {"G5", "A7"}, LateGo: {"G5", "C6"}, Late: {"G5"}, LateBare: {"G5"}}[a.Kind]
		for _, promise := range promises {
			if !c.holds(promise, first == none || a.Kind != Late && c.apart(a.Log, first, p) >= c.Logs[a.Log].Window) {
				c.broke(promise, &a.Call, "it landed at %d and again at %d, %.1f s later", first, p, c.apart(a.Log, first, p).Seconds())
			}
		}
	} else if !c.holds("B5", first == none) {
		c.broke("B5", &a.Call, "it is at %d, and again at %d", first, p)
	}
	if first != none {
		return
	}
	c.landed[a.ID] = int64(p)
	if !c.holds("G10", c.possible[a.ID]) {
		c.broke("G10", &a.Call, "it was answered with %s, and is at %d", c.outcome(&a.Call), p)
		c.alsoBroke("B11", "G10")
	}
	if a.Rival != 0 {
		c.broke("B6", &a.Call, "it used the token of the batch at %d for other bytes, and is at %d", c.landed[a.Rival], p)
	}
	if known := c.logs[a.Log].known.before(a.Start); !c.holds("B12", p >= known) {
		c.broke("B12", &a.Call, "it landed at %d, although the tail was known to be %d before it was sent", p, known)
	}
	if a.ExpectTail != none && !c.holds("A4", p == uint64(a.ExpectTail)) {
		c.broke("A4", &a.Call, "it expected the tail %d, and landed at %d", a.ExpectTail, p)
	}
}

// apart returns how long after one position another became known.
func (c *checker) apart(log uint8, first int64, then uint64) Time {
	a, _ := c.logs[log].known.passed(uint64(first))
	b, _ := c.logs[log].known.passed(then)
	return b - a
}

// goClient reports whether a kind of writer is the Go client, which retries by itself.
func goClient(k Kind) bool { return k <= Crowd || k == Leader || k == LateGo }

// checkAppends checks each answer against the log.
func (c *checker) checkAppends() {
	for i := range c.Appends {
		a := &c.Appends[i]
		call, l, k := &a.Call, &c.Logs[a.Log], &c.logs[a.Log]
		if a.Kind == HTTP {
			c.holds("A7", true)
		}
		if !c.holds("B9", a.Answers > 0 && (c.Abandoned == 0 || a.End < c.Abandoned || a.ok())) {
			c.broke("B9", call, "it had no answer a minute after the faults and the load had ended")
			continue
		}
		// A new writer that replays an acknowledged token after the window is answered, and has not given up. B6 leaves the log no other answer.
		tooLate := a.Kind == LateGo && a.Code == api.Error_EXPIRED && c.batch(a.ID).ok() && a.Start-c.batch(a.ID).End >= l.Window
		if goClient(a.Kind) && !c.holds("C3", a.Answers == 1 && (a.GaveUp || tooLate || a.Code != api.Error_UNKNOWN && a.Code != api.Error_EXPIRED)) {
			c.broke("C3", call, "its writer was open, and answered it %d times, last with %s", a.Answers, c.outcome(call))
		}
		truthful := true
		switch a.Code {
		case 0:
			at := a.Position
			if !c.holds("B1", at < uint64(len(l.Entries)) && l.Entries[at].ID == a.ID && l.Entries[at].Index == 0) {
				c.broke("B1", call, "it was acknowledged at %d, and is not there; %s", at, c.where(a))
			}
		case api.Error_UNKNOWN:
		case api.Error_REFUSED:
			truthful = a.GaveUp || !goClient(a.Kind) || a.Kind == Crowd
		case api.Error_WRONG_TAIL:
			if !c.holds("A4", a.ExpectTail != none && a.Value != uint64(a.ExpectTail)) {
				c.broke("A4", call, "it expected %d, and got %s", a.ExpectTail, c.outcome(call))
			}
			c.checkTail(call, a.Value, "WRONG_TAIL")
		case api.Error_FENCED:
			if sent, used := k.fences[a.Value]; !c.holds("A4", a.Value > a.Fence && used && sent < a.End) {
				c.broke("A4", call, "its fence was %d, and it got %s", a.Fence, c.outcome(call))
			}
		case api.Error_STOPPED: // See checkWriters.
			truthful = a.Pipeline != 0
		case api.Error_TOKEN_REUSED:
			truthful = a.Rival != 0
		case api.Error_ALREADY_LANDED:
			truthful = c.landed[cmp.Or(a.Rival, a.ID)] != none
		case api.Error_EXPIRED:
			// A token that is sent again on purpose may be told so, but not while the log should remember it.
			waited := a.End - c.batch(cmp.Or(a.Rival, a.ID)).Start
			if !late(a.Kind) && a.Rival == 0 && !(c.acked[a.ID] && a.ID != uint32(i+1)) {
				c.broke("B9", call, "it failed with %s, which is not retryable; %s", c.outcome(call), c.where(a))
			}
			if promise := map[bool]string{true: "G7", false: "G5"}[goClient(a.Kind)]; !c.holds(promise, waited >= l.Window/2) {
				c.broke(promise, call, "it expired after %.1f s, and the window is %v", waited.Seconds(), l.Window)
			}
		default:
			truthful = false
		}
		if goClient(a.Kind) && l.Window < patience {
			c.holds("G7", true)
		}
		if a.Rival != 0 && a.ok() {
			truthful = false
		}
		if !c.holds("A6", truthful) {
			c.broke("A6", call, "it got %s", c.outcome(call))
		}
	}
}

// checkWriters checks the order of each writer's batches, and that its pipelines stop and have no holes.
func (c *checker) checkWriters() {
	type progress struct {
		last            *Append
		position        int64
		pipeline        uint32
		failure, missed *Append
	}
	writers := map[uint32]*progress{}
	for i := range c.Appends {
		a := &c.Appends[i]
		if a.Writer == 0 || a.ID != uint32(i+1) {
			continue
		}
		w, at := writers[a.Writer], c.landed[a.ID]
		if w == nil {
			w = &progress{position: none}
			writers[a.Writer] = w
		}
		if at != none {
			if !c.holds("G10", at > w.position) {
				c.broke("G10", &a.Call, "it landed at %d, and its writer's batch before it at %d", at, w.position)
				c.alsoBroke("B12", "G10")
			}
			w.position = at
		}
		if a.Pipeline == 0 {
			continue
		} else if a.Pipeline != w.pipeline {
			w.pipeline, w.failure, w.missed, w.last = a.Pipeline, nil, nil, nil
		}
		if w.last != nil && a.ok() && w.last.ok() && !c.holds("C3", a.End >= w.last.End) {
			c.broke("C3", &a.Call, "it was answered before the batch that was sent before it")
		}
		if at != none && w.missed != nil && !c.holds("B9", false) {
			c.broke("B9", &a.Call, "it landed at %d, and an earlier batch of its pipeline, answered with %s, did not", at, c.outcome(&w.missed.Call))
		}
		switch {
		case a.GaveUp:
		case w.failure != nil && a.Code == w.failure.Code && a.Code == w.last.Code && a.ExpectTail == none: // The client may have joined them under one token.
		case w.failure != nil:
			if !c.holds("A5", a.Code == api.Error_STOPPED && at == none) {
				c.broke("A5", &a.Call, "it was behind a batch that got %v, and got %s; %s", w.failure.Code, c.outcome(&a.Call), c.where(a))
			}
		case a.Code == api.Error_STOPPED:
			c.broke("A5", &a.Call, "it was stopped, and no batch before it had failed")
		case !a.ok():
			w.failure = a
		}
		if w.last = a; at == none {
			w.missed = cmp.Or(w.missed, a)
		}
	}
}

// checkTail checks a position that a call gave as the tail.
func (c *checker) checkTail(call *Call, tail uint64, what string) {
	entries, k := c.Logs[call.Log].Entries, &c.logs[call.Log]
	if known := k.known.before(call.Start); !c.holds("B7", tail >= known) {
		c.broke("B7", call, "%s gave %d, although the tail was known to be %d before it began", what, tail, known)
	}
	if tail > uint64(len(entries)) || tail == 0 { // The first is for checkLog.
		return
	}
	if !c.holds("B11", k.sent[tail-1] <= call.End) {
		c.broke("B11", call, "%s gave %d, which covers an entry that was first sent at %.2f s", what, tail, k.sent[tail-1].Seconds())
	}
	if !c.holds("B10", tail == uint64(len(entries)) || entries[tail].Index == 0) {
		c.broke("B10", call, "%s gave %d, which is inside a batch", what, tail)
	}
}

// checkTrimPoint checks a position that a call gave as the trim point.
func (c *checker) checkTrimPoint(call *Call, point uint64) {
	k := &c.logs[call.Log]
	if asked := k.asked.before(call.End); !c.holds("A8", point <= asked) {
		c.broke("A8", call, "the trim point was %d, and no trim beyond %d had been asked for", point, asked)
		c.alsoBroke("B2", "A8")
	}
	for name, cursor := range k.cursors {
		if at := cursor.positions.before(call.End); cursor.set < call.Start && !c.holds("A8", point <= at) {
			c.broke("A8", call, "the trim point was %d, and the cursor %s was at %d", point, name, at)
		}
	}
}

// expected checks that a well-formed call failed in no way but the given ones, or one that is retryable.
func (c *checker) expected(call *Call, what string, codes ...api.Error_Code) {
	if !c.holds("A6", call.ok() || call.Code == api.Error_UNKNOWN || call.Code == api.Error_REFUSED || slices.Contains(codes, call.Code)) {
		c.broke("A6", call, "%s got %s", what, c.outcome(call))
	}
}

func (c *checker) checkTails() {
	for i := range c.Tails {
		t := &c.Tails[i]
		if c.expected(&t.Call, "a tail check"); !t.ok() {
			continue
		}
		c.checkTail(&t.Call, t.Tail, "a tail check")
		c.checkTrimPoint(&t.Call, t.TrimPoint)
		if entries := c.Logs[t.Log].Entries; t.Tail > 0 && t.Tail <= uint64(len(entries)) && !c.holds("A4", t.Fence == entries[t.Tail-1].Fence) {
			c.broke("A4", &t.Call, "the fence at tail %d was given as %d, and is %d", t.Tail, t.Fence, entries[t.Tail-1].Fence)
		}
	}
	for i := range c.Trims {
		if t := &c.Trims[i]; t.ok() {
			c.checkTrimPoint(&t.Call, t.TrimPoint)
		} else {
			c.expected(&t.Call, "a trim")
		}
	}
	for i := range c.Cursors {
		c.expected(&c.Cursors[i].Call, "moving a cursor")
	}
}

func (c *checker) checkReads() {
	for i := range c.Reads {
		read := &c.Reads[i]
		call, entries := &read.Call, c.Logs[read.Log].Entries
		for j, digest := range read.Digests {
			p := read.position(j)
			if p >= uint64(len(entries)) {
				c.broke("B3", call, "it got an entry at %d, and the log ends at %d", p, len(entries))
				break
			} else if entries[p] != (Entry{}) && digest != entries[p].Digest {
				c.broke("B3", call, "at %d it got batch %d, and the log has batch %d; if those are one, its bytes, time, fence or bounds differ", p, digest>>32, entries[p].ID)
				break
			}
		}
		c.verdict("B3").checked += len(read.Digests)
		if !c.holds("B4", read.Jumped == none && (read.From == none || len(read.Digests) == 0 || read.First == uint64(read.From))) {
			c.broke("B4", call, "asked from %d, it got %d to %d, and then %d", read.From, read.First, read.next(), read.Jumped)
		}
		if !c.holds("B8", !read.Unfinished) {
			c.broke("B8", call, "from %d it had only got to %d, a minute after the faults and the load had ended: %s", read.From, read.next(), c.outcome(call))
		}
		next := max(read.next(), uint64(max(read.From, 0)))
		if read.Kind == CopyReader {
			c.checkCopy(read)
		} else if read.Tags != nil {
			c.checkShard(read)
		} else if read.ok() {
			c.checkRange(read)
		}
		switch read.Code {
		case 0:
		case api.Error_TRIMMED:
			c.checkTrimPoint(call, read.Value)
			if !c.holds("A6", read.Value > next) {
				c.broke("A6", call, "at %d it got %s", next, c.outcome(call))
			}
		case api.Error_PAST_TAIL:
			c.checkTail(call, read.Value, "PAST_TAIL")
			if !c.holds("A6", read.Value < next) {
				c.broke("A6", call, "at %d it got %s", next, c.outcome(call))
			}
		case api.Error_LOST:
			c.broke("B2", call, "at %d it got %s", next, c.outcome(call))
		default:
			c.expected(call, "a read")
		}
		if read.Kind != HTTP && !c.holds("C4", read.GaveUp || read.Code != api.Error_UNKNOWN && read.Code != api.Error_REFUSED) {
			c.broke("C4", call, "the Go client gave it up with %s", c.outcome(call))
		}
	}
}

// checkRange checks that a read which ended well gave just what was asked for.
func (c *checker) checkRange(read *Read) {
	entries, k := c.Logs[read.Log].Entries, &c.logs[read.Log]
	count, first, end := int64(len(read.Digests)), read.First, read.next()
	if read.Jumped != none || end > uint64(len(entries)) {
		return
	}
	trimmed, known := k.asked.before(read.End), k.known.before(read.Start)
	exact := (read.Limit == none || count <= read.Limit) && (read.To == none || count == 0 || end <= uint64(read.To))
	switch {
	case read.From != none:
		end = uint64(read.From + count)
	case read.Last != none:
		exact = exact && (count == read.Last || count < read.Last && first <= trimmed)
		if count == 0 {
			end, exact = known, known <= trimmed
		}
	case count == 0:
		end, exact = known, known <= trimmed || known > uint64(len(entries)) || entries[known-1].Time < read.Since
	default:
		exact = exact && entries[first].Time >= read.Since && (first <= trimmed || entries[first-1].Time < read.Since)
	}
	bounded := count == read.Limit || read.To != none && end >= uint64(read.To)
	if !c.holds("A3", exact && (bounded || !read.Follow)) {
		c.broke("A3", &read.Call, "from %d, to %d, last %d, since %d, limit %d gave %d entries from %d", read.From, read.To, read.Last, read.Since, read.Limit, count, first)
	}
	if !bounded && !read.Follow && count > 0 {
		c.checkTail(&read.Call, end, "the end of a read")
	} else if !bounded && !c.holds("B7", end >= known) {
		c.broke("B7", &read.Call, "a read from %d ended with nothing, although the tail was known to be %d before it began", end, known)
	}
}

func (c *checker) checkChains() {
	for log := range c.Logs {
		versions := make([]staircase, len(c.Restores)+1) // Each store counts for itself.
		store := func(chain *Chain) *staircase {
			i, _ := slices.BinarySearch(c.Restores, chain.End)
			return &versions[i]
		}
		for _, chain := range c.Chains {
			if int(chain.Log) == log {
				store(&chain).add(chain.End, chain.Version)
			}
		}
		for i := range versions {
			versions[i].finish()
		}
		entries, seen := c.Logs[log].Entries, map[uint64]Segment{}
		for i := range c.Chains {
			chain := &c.Chains[i]
			if int(chain.Log) != log {
				continue
			}
			c.checkTrimPoint(&chain.Call, chain.TrimPoint)
			if newer := store(chain).before(chain.Start); !c.holds("A15", chain.Version >= newer) {
				c.broke("A15", &chain.Call, "the chain had version %d, after version %d had been seen", chain.Version, newer)
			}
			for j, s := range chain.Segments {
				was, had := seen[s.Number]
				if s.Provisional && !c.holds("B11", c.beingRestored(chain)) {
					c.broke("B11", &chain.Call, "segment %+v is provisional, and the log is not being restored", s)
				}
				had = had && !s.Provisional // It says that it has no bounds of its own, and must only abut.
				sound := (!had || was.Start == s.Start && (was.End == none || s.End == none || was.End == s.End)) &&
					(j == 0 || chain.Segments[j-1].End == int64(s.Start)) &&
					(s.Start == uint64(len(entries)) || s.Start < uint64(len(entries)) && entries[s.Start].Index == 0)
				if !c.holds("B11", sound) {
					c.broke("B11", &chain.Call, "segment %+v does not abut the last, starts inside a batch or beyond the log, or was once %+v", s, was)
				}
				if !s.Provisional && (!had || was.End == none) {
					seen[s.Number] = s
				}
			}
		}
	}
	for i := range c.Swaps {
		s := &c.Swaps[i]
		if c.expected(&s.Call, "a swap", api.Error_SUPERSEDED, api.Error_NO_SUCH_NODE); s.ok() && !c.holds("A9", s.Got == s.Asked) {
			c.broke("A9", &s.Call, "a swap to %s opened a segment of %s", s.Asked, s.Got)
		}
	}
}

// beingRestored reports whether a chain was asked for after a restore, and before its log had acknowledged an append that was sent since.
func (c *checker) beingRestored(chain *Chain) bool {
	i, _ := slices.BinarySearch(c.Restores, chain.End)
	return i > 0 && !slices.ContainsFunc(c.Appends, func(a Append) bool {
		return a.Log == chain.Log && a.ok() && a.Start > c.Restores[i-1] && a.End < chain.Start
	})
}

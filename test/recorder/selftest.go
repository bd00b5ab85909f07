//go:build linux

package main

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// selfTestScenario makes a good record that is long enough for every check of a wait.
var selfTestScenario = scenario{
	name: "self-test", about: "a good record, which is then falsified", heavy: 1500, light: 300, auditAfter: 4 * second, coda: 24 * second,
	script: func(r *rig) {
		time.Sleep(8 * second)
		r.harm(kill, setOf(r.aim()), 8*second)
	},
}

// pick returns a fitting item from the middle of a list.
func pick[T any](list []T, fits func(*T) bool) *T {
	for i := range list {
		if item := &list[(i+len(list)/2)%len(list)]; fits(item) {
			return item
		}
	}
	void("the record has nothing to falsify in this way")
	return nil
}

func acked(r *Record, kind Kind, count uint16) *Append {
	return pick(r.Appends, func(a *Append) bool {
		return a.ok() && a.Kind == kind && a.Count == count && a == &r.Appends[a.ID-1] && a.Position > 0
	})
}

func entryOf(r *Record, a *Append) *Entry { return &r.Logs[a.Log].Entries[a.Position] }

func failedWith(r *Record, code api.Error_Code) *Append {
	return pick(r.Appends, func(a *Append) bool { return a.Code == code })
}

func someTail(r *Record) *Tail {
	return pick(r.Tails, func(t *Tail) bool { return t.ok() && t.Log == mainLog && t.Node == anyNode && t.Start < r.LoadEnd })
}

func someRead(r *Record, fits func(*Read) bool) *Read {
	return pick(r.Reads, func(read *Read) bool { return read.ok() && len(read.Digests) > 3 && fits(read) })
}

// twice puts a batch of one entry in the place of a later one as well.
func twice(r *Record, a *Append) {
	entries := r.Logs[a.Log].Entries
	*pick(entries[a.Position+1:], func(e *Entry) bool { return e.BatchEnd == e.BatchStart+1 }) = entries[a.Position]
}

// retried returns the first attempt at a batch of one entry that was sent more than once.
func retried(r *Record) *Append {
	a := pick(r.Appends, func(a *Append) bool { return a.ok() && a.Kind == Retrier && a.Count == 1 && a != &r.Appends[a.ID-1] })
	r.Appends[a.ID-1].Position = a.Position
	return &r.Appends[a.ID-1]
}

// calmly is a time from which nothing is wrong for 20 s.
func calmly(r *Record) Time { return r.Faults[0].End + 2*second }

func stall(r *Record, c *Call) { c.Start, c.End = calmly(r), calmly(r)+11*second }

// silence holds back a log's answers for 12 s, in which status is healthy.
func silence(r *Record, log uint8) (from, to Time) {
	from, to = calmly(r), calmly(r)+12*second
	for i := range r.Appends {
		if a := &r.Appends[i]; a.Log == log && a.End > from && a.End < to {
			a.End = to
		}
	}
	for i := range r.Statuses {
		if s := &r.Statuses[i]; s.End > from && s.End < to {
			s.Healthy = true
		}
	}
	return from, to
}

var lies = []struct {
	promise, what string
	tell          func(r *Record)
}{
	{"B1", "an append is acknowledged one position too late", func(r *Record) { acked(r, Heavy, 1).Position++ }},
	{"B2", "an entry cannot be read back", func(r *Record) { *entryOf(r, acked(r, Heavy, 1)) = Entry{} }},
	{"B3", "a follower sees another entry", func(r *Record) {
		pick(r.Reads, func(read *Read) bool { return read.Kind == Follower && len(read.Digests) > 9 }).Digests[5]++
	}},
	{"B4", "a read skips its first entry", func(r *Record) {
		read := someRead(r, func(read *Read) bool { return read.From != none })
		read.First, read.Digests = read.First+1, read.Digests[1:]
	}},
	{"B4", "the log's last entries are gone", func(r *Record) { r.Logs[sideLog].Entries = r.Logs[sideLog].Entries[:len(r.Logs[sideLog].Entries)-9] }},
	{"B5", "an entry is there twice", func(r *Record) { twice(r, acked(r, Heavy, 1)) }},
	{"B6", "a retry lands again", func(r *Record) { twice(r, retried(r)) }},
	{"B7", "a tail misses an acknowledged append", func(r *Record) {
		a, t := acked(r, Heavy, 1), someTail(r)
		t.Start, t.End, t.Tail = a.End+1, a.End+2, a.Position
	}},
	{"B8", "a read gets nothing for 11 s", func(r *Record) {
		m := &someRead(r, func(read *Read) bool { return read.Kind == Ranged && read.Node == anyNode }).Marks[0]
		m.Asked, m.At = calmly(r), calmly(r)+11*second
	}},
	{"B8", "a follower never reaches the tail", func(r *Record) { pick(r.Reads, func(read *Read) bool { return read.Follow }).Unfinished = true }},
	{"B9", "an append is never answered", func(r *Record) { acked(r, Light, 1).Answers = 0 }},
	{"B9", "a pipeline has a hole", func(r *Record) {
		a := acked(r, Heavy, 1)
		a.Code, a.GaveUp, *entryOf(r, a) = api.Error_UNKNOWN, true, Entry{}
	}},
	{"B10", "an entry is damaged", func(r *Record) { entryOf(r, acked(r, Heavy, 1)).Intact = false }},
	{"B10", "half of a batch lands", func(r *Record) { acked(r, Heavy, 2).Count = 4 }},
	{"B10", "a tail is inside a batch", func(r *Record) { someTail(r).Tail = acked(r, Heavy, 2).Position + 1 }},
	{"B11", "the log has an entry that nobody sent", func(r *Record) { entryOf(r, acked(r, Heavy, 1)).ID = 1 << 30 }},
	{"B11", "a sealed segment's end moves", func(r *Record) {
		chain := pick(r.Chains, func(c *Chain) bool { return c.Log == sideLog && len(c.Segments) > 3 })
		chain.Segments[0].End, chain.Segments[1].Start = chain.Segments[1].End+1, uint64(chain.Segments[1].End+1)
	}},
	{"B11", "a segment is provisional in a log that takes appends", func(r *Record) {
		pick(r.Chains, func(c *Chain) bool { return c.Log == sideLog && len(c.Segments) > 3 }).Segments[0].Provisional = true
	}},
	{"B12", "an append lands before what was known", func(r *Record) { a := acked(r, Light, 1); a.Start, a.End = a.End+second, a.End+second }},
	{"B14", "one of a crowd is stalled", func(r *Record) { a := acked(r, Light, 1); a.Kind = Crowd; stall(r, &a.Call) }},
	{"B15", "a reader falls further behind", func(r *Record) {
		for i := range r.Appends {
			r.Appends[i].Size *= 100
		}
		read := pick(r.Reads, func(read *Read) bool { return read.Kind == Sleeper })
		read.Kind, read.Marks = Laggard, nil
		for t := second; t < r.LoadEnd; t += second {
			read.Marks = append(read.Marks, Mark{t - second, t, uint64(t / second)})
		}
	}},
	{"G4", "time falls", func(r *Record) { entryOf(r, acked(r, Heavy, 1)).Time -= 5e6 }},
	{"G4", "time is ahead", func(r *Record) { r.Logs[mainLog].Entries[len(r.Logs[mainLog].Entries)-1].Time += 3600e6 }},
	{"G5", "a writer with an epoch lands twice", func(r *Record) { a := retried(r); a.Kind = Late; twice(r, a) }},
	{"C6", "a Named writer lands twice within the window", func(r *Record) { a := retried(r); a.Kind = LateGo; twice(r, a) }},
	{"G7", "an append expires at once", func(r *Record) { acked(r, Light, 1).Code = api.Error_EXPIRED }},
	{"G10", "a refused append is in the log", func(r *Record) { acked(r, Heavy, 1).Code = api.Error_REFUSED }},
	{"G10", "a writer's batches change places", func(r *Record) {
		a := acked(r, Heavy, 1)
		b := pick(r.Appends[a.ID:], func(b *Append) bool { return b.Writer == a.Writer && b.Count == 1 })
		x, y := entryOf(r, a), entryOf(r, b)
		x.ID, y.ID, a.Position, b.Position = y.ID, x.ID, b.Position, a.Position
	}},
	{"G14", "a tail check takes 11 s", func(r *Record) { stall(r, &someTail(r).Call) }},
	{"G14", "an append takes 11 s", func(r *Record) { a := acked(r, Light, 1); a.Writer = 0; stall(r, &a.Call) }},
	{"G17", "a node crashes", func(r *Record) { r.Exits = append(r.Exits, Exit{How: "exit status 2"}) }},
	{"G18", "status is healthy while a node is dead", func(r *Record) {
		pick(r.Statuses, func(s *Status) bool {
			return s.ok() && s.Start > r.Faults[0].Start+4*second && s.End < r.Faults[0].End-second
		}).Healthy = true
	}},
	{"G18", "status is healthy while a log answers nobody", func(r *Record) { silence(r, sideLog) }},
	{"G18", "status is healthy while a log answers only repeats", func(r *Record) {
		from, to := silence(r, sideLog)
		for t := from; t < to; t += second {
			a := pick(r.Appends, func(a *Append) bool { return a.ok() && a.Log == sideLog && a.Kind == Retrier && a.End < from })
			repeat := *a
			repeat.Start, repeat.End = t, t+time.Millisecond
			r.Appends = append(r.Appends, repeat)
		}
	}},
	{"G19", "the cluster stays unhealthy", func(r *Record) { pick(r.Waits, func(w *Wait) bool { return w.Promise == "G19" }).Failure = "no" }},
	{"G20", "a request waits unread", func(r *Record) {
		for i := range r.States {
			r.States[i].Overload = true
		}
		stall(r, &acked(r, Stream, 1).Call)
	}},
	{"A2", "an entry has the wrong bounds", func(r *Record) { entryOf(r, acked(r, Heavy, 2)).BatchEnd++ }},
	{"A3", "a read passes its limit", func(r *Record) { someRead(r, func(read *Read) bool { return read.Limit != none }).Limit = 2 }},
	{"A3", "a read since a time has older entries", func(r *Record) { someRead(r, func(read *Read) bool { return read.Since != 0 }).Since += 100e6 }},
	{"A4", "an expected tail is ignored", func(r *Record) { acked(r, Leader, 2).ExpectTail++ }},
	{"A4", "a batch is fenced for no cause", func(r *Record) { a := failedWith(r, api.Error_FENCED); a.Value = a.Fence }},
	{"A5", "a batch behind a failure is not stopped", func(r *Record) { failedWith(r, api.Error_STOPPED).Code = api.Error_UNKNOWN }},
	{"A6", "a first use of a token is called a second", func(r *Record) { failedWith(r, api.Error_TOKEN_REUSED).Rival = 0 }},
	{"A7", "an append by HTTP is given the wrong position", func(r *Record) { acked(r, HTTP, 1).Position++ }},
	{"A8", "a trim passes a cursor", func(r *Record) {
		for i := range r.Cursors {
			r.Cursors[i].Position = 0
		}
	}},
	{"A8", "the log is trimmed unasked", func(r *Record) { t := someTail(r); t.TrimPoint = t.Tail }},
	{"A9", "a swap opens another protocol", func(r *Record) { pick(r.Swaps, func(s *Swap) bool { return s.ok() }).Got = "other" }},
	{"A10", "a stream hears nothing for 11 s", func(r *Record) { r.Silences[0].Start, r.Silences[0].End = calmly(r)+2*second, calmly(r)+13*second }},
	{"A15", "a chain goes back", func(r *Record) { r.Chains[len(r.Chains)/2].Version = 0 }},
	{"C3", "a batch is answered twice", func(r *Record) { acked(r, Heavy, 1).Answers = 2 }},
	{"C4", "the client gives a read up", func(r *Record) {
		someRead(r, func(read *Read) bool { return read.Kind == Ranged }).Code = api.Error_UNKNOWN
	}},
	{"M1", "status says that a log does not serve", func(r *Record) {
		for i := range r.Statuses {
			r.Statuses[i].Lines = []string{`log "side" does not serve, as it likes`}
		}
		for i := range r.Appends { // so that this does not depend on how busy the machine was
			if a := &r.Appends[i]; a.Kind == Steady {
				a.End = a.Start + time.Millisecond
			}
		}
	}},
	{"M1", "status says that a node takes no appends", func(r *Record) {
		for i := range r.Statuses {
			r.Statuses[i].Lines = []string{`log "main" takes no appends at n1, n2, as it likes`}
		}
		for i := range r.Appends {
			if a := &r.Appends[i]; a.Kind == Pinned {
				a.End = a.Start + time.Millisecond
			}
		}
	}},
	{"M2", "status takes 11 s", func(r *Record) { r.Statuses[0].Start, r.Statuses[0].End = calmly(r)+2*second, calmly(r)+13*second }},
}

// selfTest falsifies copies of a good record, and reports whether each lie broke the promise that it was aimed at.
func selfTest(good *checker) (passed bool) {
	var saved bytes.Buffer
	must(gob.NewEncoder(&saved).Encode(good.Record))
	fmt.Println()
	missed := 0
	for _, lie := range lies {
		r := new(Record)
		must(gob.NewDecoder(bytes.NewReader(saved.Bytes())).Decode(r))
		lie.tell(r)
		c, outcome := check(r), "caught"
		if c.verdict(lie.promise).broken <= good.verdict(lie.promise).broken || !slices.Contains(c.broken(), lie.promise) {
			outcome, missed = "MISSED", missed+1
		}
		fmt.Printf("%-4s %s  %s\n", lie.promise, outcome, lie.what)
	}
	fmt.Printf("\nself-test: %d of %d falsifications were caught\n", len(lies)-missed, len(lies))
	return missed == 0
}

//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math/bits"
	"regexp"
	"slices"
	"sort"
	"strings"
)

const (
	// seconds is what "within seconds" is taken to mean.
	seconds = 10 * second
	// Acknowledgements are counted in buckets, and what is owed is judged at each tick.
	bucket, tick = second / 2, second / 20
	// A reader that is farBehind must gain on the log in any period of gainWithin.
	farBehind, gainWithin = 64 << 20, 30 * second
)

// A need is what a call needs of the cluster.
type need int

const (
	appending need = iota
	checking
	reading
)

// owes reports whether the faults certainly leave a log its majorities.
func (s *State) owes(log int, n need) bool {
	if s.Doubtful || s.NoRoom && n == appending || bits.OnesCount8(uint8(s.Unreached|s.Unheard|s.Down)) > 2 {
		return false
	} else if s.Spared == everyLog || s.Spared.has(log) && n != reading {
		return true
	}
	for culprit := range nodes {
		alone := (s.Down|s.Limping)&^setOf(culprit) == 0
		for a, cut := range s.Cut {
			alone = alone && (a == culprit || cut&^setOf(culprit) == 0)
		}
		if alone {
			return true
		}
	}
	return false
}

// peers returns the nodes that one is in touch with, both ways.
func (s *State) peers(a int) (peers Set) {
	for b := range nodes {
		if a != b && !s.Down.has(a) && !s.Down.has(b) && !s.Cut[a].has(b) && !s.Cut[b].has(a) {
			peers |= setOf(b)
		}
	}
	return peers
}

// hearsMost reports whether a node is in touch with enough others to make a majority.
func (s *State) hearsMost(n int) bool {
	return !s.Limping.has(n) && bits.OnesCount8(uint8(s.peers(n))) >= nodes/2
}

func (s *State) open(n int) bool { return !(s.Down | s.Limping | s.Unreached | s.Unheard).has(n) }

func (c *checker) stateAt(t Time) int {
	return max(sort.Search(len(c.States), func(i int) bool { return c.States[i].At > t })-1, 0)
}

// throughout reports whether something was so for all of a period.
func (c *checker) throughout(from, to Time, so func(*State) bool) bool {
	for i, last := c.stateAt(from), c.stateAt(to); i <= last; i++ {
		if !so(&c.States[i]) {
			return false
		}
	}
	return true
}

// serving reports whether a log promptly acknowledged somebody's append at about some time.
func (c *checker) serving(log uint8, t Time) bool {
	served, i := c.logs[log].served, int(t/bucket)
	return slices.Contains(served[max(i-1, 0):min(i+2, len(served))], true)
}

// owed returns the longest part of a wait in which service was owed all along, and no new fault began. Service is owed if the faults
// certainly leave the majorities intact, or if other clients were getting it, which proves as much.
func (c *checker) owed(call *Call, n need, from, to Time) (longest, end Time) {
	since, before := from, c.stateAt(from)
	for t := from; t <= to; t += tick {
		i := c.stateAt(t)
		s := &c.States[i]
		// That a log takes appends says nothing of its old segments, unless every node is in touch with most.
		proven := c.serving(call.Log, t) && (n != reading || !slices.ContainsFunc(allNodes.members(), func(n int) bool { return !s.hearsMost(n) }))
		worse := slices.ContainsFunc(c.States[before+1:i+1], func(s State) bool { return s.Worse })
		if before = i; worse || call.Far && (s.FarCut || s.FarDeaf) || !s.owes(int(call.Log), n) && !proven {
			since = t
		} else if t-since > longest {
			longest, end = t-since, t
		}
	}
	return longest, end
}

func (c *checker) faultAt(t Time) (last Fault, lasts bool) {
	for _, f := range c.Faults {
		if f.Start <= t && f.Start >= last.Start {
			last = f
		}
	}
	return last, last.What != "" && t <= last.End
}

// statusAt returns what status said at about some time.
func (c *checker) statusAt(t Time) string {
	for _, s := range slices.Backward(c.Statuses) {
		if s.ok() && s.End <= t && s.End > t-5*second {
			return fmt.Sprintf("%.300s", strings.Join(s.Lines, " | "))
		}
	}
	return "nothing"
}

// waited checks that a client with every endpoint was not left without an answer for too long.
func (c *checker) waited(call *Call, n need, from, to Time) {
	if call.Node != anyNode {
		return
	}
	promise := map[bool]string{true: "B8", false: "G14"}[n == reading]
	if c.holds(promise, to-from <= seconds) {
		return
	}
	longest, end := c.owed(call, n, from, to)
	if longest <= seconds {
		return
	}
	fault, lasts := c.faultAt(end - longest/2)
	promises, others := []string{promise}, "nor was anybody's append answered"
	if c.serving(call.Log, end-longest/2) {
		others = "though others' appends were answered"
	}
	switch {
	case c.States[c.stateAt(end-longest/2)].Overload && n != reading:
		promises = []string{"G20"}
	case fault.What == "":
		promises = append(promises, "B12")
	case lasts:
		for _, also := range fault.Also {
			// These are about answers and not waits, and M5 allows appends to be refused.
			if also != "B17" && also != "G12" && also != "G20" && (also != "M5" || n != appending) {
				promises = append(promises, also)
			}
		}
	}
	v := c.verdict(promises[0])
	v.worst = max(v.worst, longest)
	c.broke(promises[0], call, "its "+[]string{"append", "tail check", "read"}[n]+" had no answer for the %.1f s up to %.2f, %s; the last fault was %q; status said: %s",
		longest.Seconds(), end.Seconds(), others, fault.What, c.statusAt(end-longest/3))
	for _, also := range promises[1:] {
		c.alsoBroke(also, promises[0])
	}
}

func (c *checker) checkService() {
	for _, f := range c.Faults {
		for _, promise := range f.Also {
			c.holds(promise, true)
		}
	}
	answered := map[uint32]Time{}
	for i := range c.Appends {
		a := &c.Appends[i]
		if a.Kind == Stream && a.End-a.Start > seconds && c.throughout(a.Start, a.End, func(s *State) bool { return s.Overload }) {
			c.broke("G20", &a.Call, "its only request was neither answered nor refused for %.1f s, and then got %s", (a.End - a.Start).Seconds(), c.outcome(&a.Call))
		}
		if !goClient(a.Kind) {
			continue
		}
		// A writer with a backlog waits only from its last answer. For a crowd the whole wait counts too.
		c.waited(&a.Call, appending, max(a.Start, min(answered[a.Writer], a.End)), a.End)
		if a.Writer != 0 {
			answered[a.Writer] = a.End
		}
		if a.Kind >= Light && a.Kind <= Crowd && !c.holds("B14", a.End-a.Start <= seconds) && a.Kind == Crowd {
			if longest, end := c.owed(&a.Call, appending, a.Start, a.End); longest > seconds && !c.States[c.stateAt(end-longest/2)].Overload {
				c.verdict("B14").worst = max(c.verdict("B14").worst, longest)
				c.broke("B14", &a.Call, "its append was stalled for %.1f s after service was due", longest.Seconds())
			}
		}
	}
	for i := range c.Tails {
		c.waited(&c.Tails[i].Call, checking, c.Tails[i].Start, c.Tails[i].End)
	}
	for i := range c.Reads {
		read := &c.Reads[i]
		next := uint64(max(read.From, 0))
		for _, m := range read.Marks {
			// A follower is owed an entry only once there is one.
			if exists, some := c.logs[read.Log].known.passed(next); !read.Follow {
				c.waited(&read.Call, reading, m.Asked, m.At)
			} else if some {
				c.waited(&read.Call, reading, max(m.Asked, min(exists, m.At)), m.At)
			}
			next = max(next, m.Next)
		}
		if read.Kind == Laggard {
			c.checkGain(read)
		}
	}
	for i := range c.Silences {
		s := &c.Silences[i]
		if c.throughout(s.Start-3*second, s.End, func(t *State) bool { return t.open(int(s.Node)) }) && !c.holds("A10", s.End-s.Start <= 5*second) {
			c.broke("A10", s, "the node owed it an answer, and sent nothing")
		}
	}
}

// checkGain checks that a reader which is far behind, and takes all that it is sent, gains on its log while the load goes on.
func (c *checker) checkGain(read *Read) {
	k := &c.logs[read.Log]
	bytes := func(p uint64) int64 { return k.bytes[min(p, uint64(len(k.bytes)-1))] }
	lag := func(m Mark) int64 { return bytes(k.known.before(m.At)) - bytes(m.Next) }
	var from *Mark
	for i := 1; i < len(read.Marks) && read.Marks[i].At < c.LoadEnd; i++ {
		m := &read.Marks[i]
		if from == nil || m.Asked-read.Marks[i-1].At > second || lag(*from) <= farBehind {
			from = m
		} else if lag(*m) <= farBehind {
			c.holds("B15", true)
			from = nil
		} else if took := m.At - from.At; took >= gainWithin {
			if c.throughout(from.At, m.At, func(s *State) bool { return s.owes(int(read.Log), reading) }) && !c.holds("B15", lag(*m) < lag(*from)) {
				got := float64(bytes(m.Next)-bytes(from.Next)) / took.Seconds() / (1 << 20)
				c.broke("B15", nil, c.describe(&read.Call)+": from %.0f to %.0f s it fell from %d to %d MiB behind: it got %.1f MiB a second of a log that grew by %.1f", from.At.Seconds(), m.At.Seconds(),
					lag(*from)>>20, lag(*m)>>20, got, got+float64(lag(*m)-lag(*from))/took.Seconds()/(1<<20))
			}
			from = m
		}
	}
}

var claim = regexp.MustCompile(`^log "(\w+)" (does not serve|takes no appends:|takes no appends,|cannot keep up)`)

var localClaim = regexp.MustCompile(`^log "main" takes no appends at ((?:n\d, )+)`)

// checkLocalClaims sets what status says of one node against the writer that has only that node.
// As with a claim about a whole log, it must last for 2 s, since one that is true for a moment delays that writer by less than a second.
func (c *checker) checkLocalClaims() {
	var pinned [nodes][]*Append
	for i := range c.Appends {
		if a := &c.Appends[i]; a.Kind == Pinned {
			pinned[a.Node] = append(pinned[a.Node], a)
		}
	}
	var since [nodes]map[string]Time // when each node began to blame each other one falsely
	for i := range c.Statuses {
		s := &c.Statuses[i]
		if !s.ok() {
			continue
		}
		before := since[s.Node]
		since[s.Node] = map[string]Time{}
		for _, line := range s.Lines {
			match := localClaim.FindStringSubmatch(line)
			if match == nil || s.End > c.LoadEnd {
				continue
			}
			for node := range strings.SplitSeq(strings.TrimSuffix(match[1], ", "), ", ") {
				count, latency := 0, Time(0)
				for _, a := range pinned[numberOf(node)] {
					if a.End >= s.Start-5*second && a.Start <= s.End {
						count, latency = count+1, max(latency, a.End-a.Start)
					}
				}
				if count < 10 || latency > second {
					continue
				}
				since[s.Node][node] = cmp.Or(before[node], s.End)
				if s.Start-since[s.Node][node] > 2*second {
					c.broke("M1", nil, "at %.2f s status at %s named %s, whose own writer had %d answers in 5 s, none slower than %d ms: %.300s",
						s.End.Seconds(), name(int(s.Node)), node, count, latency.Milliseconds(), line)
				}
			}
		}
	}
}

// stopping reports whether a node that counts as down for all of a period answered within it, as one does that is still handing over after SIGTERM.
func (c *checker) stopping(n int, from, to Time) bool {
	return c.throughout(from, to, func(s *State) bool { return s.Down.has(n) }) &&
		slices.ContainsFunc(c.Statuses, func(s Status) bool { return int(s.Node) == n && s.ok() && s.Start >= from && s.End <= to })
}

// committedWithin reports whether a log certainly committed something in a period: an entry got its time in it, and was acknowledged in it.
// After a blackout the first such answers go to retries and to batches that have waited, while an answer to a repeat proves nothing.
func (c *checker) committedWithin(log int, from, to Time) bool {
	entries := c.Logs[log].Entries
	return slices.ContainsFunc(c.Appends, func(a Append) bool {
		return int(a.Log) == log && a.ok() && a.Answers > 0 && a.End >= from && a.End < to &&
			a.Position < uint64(len(entries)) && entries[a.Position].ID == a.ID && entries[a.Position].Time >= c.Began.Add(from).UnixMicro()
	})
}

func (c *checker) checkStatus() {
	c.checkLocalClaims()
	// The worst latency in each bucket of the pipelined writers that have every endpoint, and how many answers they had.
	worst, answers := make([][]Time, len(c.Logs)), make([][]int, len(c.Logs))
	for log := range c.Logs {
		worst[log], answers[log] = make([]Time, c.End/bucket+1), make([]int, c.End/bucket+1)
	}
	for i := range c.Appends {
		if a := &c.Appends[i]; (a.Kind == Steady || a.Kind == Heavy) && !a.Far && a.Answers > 0 {
			answers[a.Log][a.End/bucket]++
			for b := a.Start / bucket; b <= a.End/bucket; b++ {
				worst[a.Log][b] = max(worst[a.Log][b], a.End-a.Start)
			}
		}
	}
	var since [nodes]map[string]Time // when each node began to make each false claim
	for i := range c.Statuses {
		s := &c.Statuses[i]
		n, from := int(s.Node), max(s.Start-3*second, 0)
		if !s.GaveUp || s.End-s.Start > 5*second {
			if c.throughout(from, s.End, func(t *State) bool { return t.open(n) }) && !c.holds("M2", s.End-s.Start <= 5*second) {
				c.broke("M2", nil, "status at %s took from %.2f to %.2f s, and gave %s", name(n), s.Start.Seconds(), s.End.Seconds(), c.outcome(&s.Call))
			}
		}
		if !s.ok() || s.End > c.LoadEnd {
			continue
		}
		claims := map[string]Time{}
		c.holds("M1", true)
		for _, line := range s.Lines {
			match := claim.FindStringSubmatch(line)
			if match == nil || !c.throughout(from, s.End, func(t *State) bool { return t.hearsMost(n) && !t.Overload }) {
				continue
			}
			log := slices.IndexFunc(c.Logs, func(l Log) bool { return l.Name == match[1] })
			latency, count := slices.Max(worst[log][from/bucket:s.End/bucket+1]), 0
			for _, answered := range answers[log][from/bucket : s.End/bucket+1] {
				count += answered
			}
			if count < 10 || latency > second || match[2] == "cannot keep up" && latency > second/4 {
				continue
			}
			claims[match[0]] = s.End
			if began, had := since[n][match[0]]; had {
				claims[match[0]] = began
			}
			if s.Start-claims[match[0]] > 2*second {
				c.broke("M1", nil, "from %.2f to %.2f s status at %s said that a log "+match[2]+" while pipelined writers with every endpoint had %d answers in 3 s, none slower than %d ms: %.300s",
					claims[match[0]].Seconds(), s.End.Seconds(), name(n), count, latency.Milliseconds(), line)
			}
		}
		since[n] = claims

		for m := range nodes {
			// After --repair-after its copies may have been made again.
			away := func(t *State) bool { return t.peers(m) == 0 && !t.Retired.has(m) }
			if c.throughout(from, s.End, away) && !c.throughout(max(s.Start-12*second, 0), s.End, away) && !c.stopping(m, from, s.End) && !c.holds("G18", !s.Healthy) {
				c.broke("G18", nil, "at %.2f s status at %s was healthy, and %s had been away for 3 s", s.End.Seconds(), name(n), name(m))
			}
		}
		for log := range walLog {
			served := c.logs[log].served
			if first := slices.Index(served, true); first >= 0 && s.Start > Time(first)*bucket+5*second &&
				!slices.ContainsFunc(answers[log][(s.Start-5*second)/bucket:s.End/bucket+1], func(n int) bool { return n > 0 }) &&
				!slices.Contains(served[(s.Start-5*second)/bucket:s.End/bucket+1], true) &&
				!c.holds("G18", !s.Healthy || c.committedWithin(log, s.Start-5*second, (s.End/bucket+1)*bucket)) {
				c.broke("G18", nil, "at %.2f s status at %s was healthy, and %s had answered nobody for 5 s", s.End.Seconds(), name(n), c.Logs[log].Name)
			}
		}
	}
}

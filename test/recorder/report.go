//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// A promise is one of test/promises that a record can show. Some follow from others, on a record that has faults or the ones that they name.
type promise struct {
	id, says string
	from     []string
}

var answers = []string{"B1", "B2", "B3", "B4", "B5", "B7", "B10", "B11"}

var promises = []promise{
	{"B1", "an acknowledged append has one fixed position", nil},
	{"B2", "it stays readable", nil},
	{"B3", "every reader sees the same entry", nil},
	{"B4", "there are no gaps", nil},
	{"B5", "no entry is duplicated", nil},
	{"B6", "a retry with a token lands at most once", nil},
	{"B7", "a tail covers what was known before", nil},
	{"B8", "reads up to a tail do not block", nil},
	{"B9", "an append is delayed or refused retryably, never dropped", nil},
	{"B10", "an append lands whole or not at all", nil},
	{"B11", "a seal is exact, and there are no ghosts", nil},
	{"B12", "swaps cause no outage, and reorder nothing", nil},
	{"B13", "a dead machine is retired with no outage", nil},
	{"B14", "a crowd of clients does not stall writes", nil},
	{"B15", "a reader that is far behind catches up under load", nil},
	{"B16", "faults cost time, and never a right answer", slices.Concat(answers, []string{"G17"})},
	{"B17", "a node with an old or empty disk catches up first", answers},
	{"G4", "time never falls, and is never ahead", nil},
	{"G5", "a writer is remembered for the window; with an epoch it never lands twice", nil},
	{"G7", "a plain append does not expire within half of the window", nil},
	{"G8", "a node that cannot be sure of the tail does not answer", []string{"B7"}},
	{"G9", "a read below a tail finishes", []string{"B8"}},
	{"G10", "a writer's order is kept, and what failed is not in the log", nil},
	{"G12", "an empty or older disk is noticed", answers},
	{"G13", "a restore without one machine loses nothing, and the logs go on", answers},
	{"G14", "a log serves within 10 s while its majorities live", nil},
	{"G15", "one machine may die while another restarts", nil},
	{"G16", "a slow or hung disk stops no log", nil},
	{"G17", "no node ends by itself", nil},
	{"G18", "status is not healthy while a node is away or a log does not serve", nil},
	{"G19", "the cluster makes itself whole", nil},
	{"G20", "under an overload a request is answered or refused", nil},
	{"G22", "nodes that were shut down in turn serve without any one of them", nil},
	{"A1", "batches are atomic, and in order", []string{"B10", "G10"}},
	{"A2", "an entry has the fence and bounds that it was sent with", nil},
	{"A3", "a read gives exactly its range", nil},
	{"A4", "expected tails and fences hold, and fail only with cause", nil},
	{"A5", "a pipeline stops at its first failure", nil},
	{"A6", "errors are true", nil},
	{"A7", "HTTP keeps the same promises", nil},
	{"A8", "a trim passes neither its request nor a cursor", nil},
	{"A9", "a swap is finished, and one that is pending stops nothing", nil},
	{"A10", "a stream that is owed an answer hears from its node", nil},
	{"A11", "a client leaves a node that cannot serve it", nil},
	{"A15", "the chain is never out of date", nil},
	{"A17", "a change that arrives late undoes no later one", nil},
	{"C1", "the Go client retries, and lands once", []string{"B5", "B9"}},
	{"C2", "after any other error an append is not in the log", []string{"G10"}},
	{"C3", "a writer answers once, in order, and only Close makes it give up", nil},
	{"C4", "a read resumes, with each entry once", []string{"B3", "B4"}},
	{"C5", "shared tail checks are fresh", []string{"B7"}},
	{"C6", "a Named writer's replay lands once within the window", nil},
	{"M1", "status does not say that a log fails while it serves", nil},
	{"M2", "status answers in time", nil},
	{"M4", "a dead machine or an empty disk needs no operator", nil},
	{"M5", "on full disks reads go on, and space revives the log", nil},
	{"M6", "a node that is told to stop costs no outage, and ends", nil},
	{"M9", "open segments work without the metadata store", nil},
	{"S1", "nothing is read or changed without a grant", nil},
	{"S3", "only a node's certificate opens the ports between nodes", nil},
	{"S4", "strangers keep no client from being served", nil},
}

func (c *checker) derive() {
	for _, p := range promises {
		v := c.verdict(p.id)
		if (p.id == "B17" || p.id == "G12" || p.id == "G13") && v.checked == 0 || (p.id == "B16" || p.id == "G8") && len(c.Faults) < 2 {
			continue // The last fault is that of every run.
		}
		for _, source := range p.from {
			v.checked += c.verdict(source).checked
			if broken := c.verdict(source).broken; broken > 0 {
				v.broken, v.examples = v.broken+broken, append(v.examples, "see "+source)
			}
		}
	}
}

func (c *checker) broken() (ids []string) {
	for _, p := range promises {
		if c.verdict(p.id).broken > 0 {
			ids = append(ids, p.id)
		}
	}
	return ids
}

func (c *checker) report() {
	c.reportWaits()
	fmt.Println()
	for _, p := range promises {
		switch v := c.verdict(p.id); {
		case v.broken > 0:
			worst := ""
			if v.worst > 0 {
				worst = fmt.Sprintf(", for up to %.1f s", v.worst.Seconds())
			}
			fmt.Printf("%-4s BROKEN         %s (%d times%s)\n", p.id, p.says, v.broken, worst)
			for _, example := range v.examples[:min(len(v.examples), 6)] {
				fmt.Println("         ", example)
			}
		case v.checked > 0:
			fmt.Printf("%-4s held           %s (%d checks)\n", p.id, p.says, v.checked)
		default:
			fmt.Printf("%-4s not exercised  %s\n", p.id, p.says)
		}
	}
	entries, swaps := 0, 0
	for _, l := range c.Logs {
		entries += len(l.Entries)
	}
	for _, s := range c.Swaps {
		if s.ok() {
			swaps++
		}
	}
	verdict := "held"
	if broken := c.broken(); broken != nil {
		verdict = "BROKEN " + strings.Join(broken, " ")
	}
	if c.Late > 2*second {
		fmt.Printf("\nThe recorder was once kept from running for %.1f s, so its waits may be the machine's.\n", c.Late.Seconds())
	}
	fmt.Printf("\n%s, seed %d: %.0f s, %d faults, %d swaps, %d entries: %s\n", c.Scenario, c.Seed, c.End.Seconds(), len(c.Faults)-1, swaps, entries, verdict)
}

// reportWaits shows what each fault cost the clients that have every endpoint, whether or not service was owed. It judges nothing.
func (c *checker) reportWaits() {
	faults := append([]Fault{{What: "before any fault"}}, c.Faults...)
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	worst := make([][4]Time, len(faults))
	note := func(call *Call, column int) {
		if call.Node == anyNode && !call.Far && call.End > call.Start {
			i, _ := slices.BinarySearchFunc(faults[1:], (call.Start+call.End)/2, func(f Fault, t Time) int { return cmp.Compare(f.Start, t) })
			worst[i][column] = max(worst[i][column], call.End-call.Start)
		}
	}
	for i := range c.Appends {
		switch a := &c.Appends[i]; a.Kind {
		case Heavy, Steady, Leader:
			note(&a.Call, 0)
		case Light, Crowd:
			note(&a.Call, 1)
		case Several:
			note(&a.Call, 2)
		}
	}
	for i := range c.Tails {
		note(&c.Tails[i].Call, 3)
	}
	fmt.Printf("\nThe worst wait, in seconds:\n%8s %9s %7s %7s %7s\n", "from", "pipelined", "light", "several", "tail")
	for i, f := range faults[:len(faults)-1] {
		w := worst[i]
		fmt.Printf("%8.2f %9.2f %7.2f %7.2f %7.2f  %s\n", f.Start.Seconds(), w[0].Seconds(), w[1].Seconds(), w[2].Seconds(), w[3].Seconds(), f.What)
	}
}

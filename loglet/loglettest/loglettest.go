// Package loglettest is the conformance suite of package loglet. A protocol that
// passes it can be swapped to while a log takes writes.
//
//	func TestConformance(t *testing.T) {
//		cluster := startMyCluster(t)
//		loglettest.TestLoglet(t, loglettest.Harness{
//			Nodes:  []loglettest.Node{cluster.Node(0), cluster.Node(1), cluster.Node(2)},
//			Faults: []loglettest.Fault{{Name: "crash", Inject: cluster.CrashOneHolder}},
//		})
//	}
//
// Any call may fail and be repeated; the suite objects only if it never succeeds
// when it should. Run it with the race detector, which catches a callback that
// is made away from the loop.
package loglettest

import (
	"testing"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A Harness is a running implementation. The checks use it one after another.
type Harness struct {
	// Nodes are two or more callers that share the same storage. Faults must
	// leave their loops running, and able to reach what is left.
	Nodes []Node

	// Request returns what to ask of Place, with the candidates as they are now.
	// It may be nil if the empty request will do.
	Request func() loglet.Request

	// Faults each take away a minority of whatever stores a placement. Appends may
	// fail meanwhile, but Seal and Read must work, and the rest once it is undone.
	Faults []Fault

	// Outages each take away so much that nothing need work until it is undone.
	Outages []Fault
}

// A Node is one process's instance of the implementation, and the loop that it runs on.
type Node struct {
	Loop *loop.Live
	// Store must be a [loglet.Loglet] for [TestLoglet].
	Store loglet.Store
}

func (n Node) loglet() loglet.Loglet { return n.Store.(loglet.Loglet) }

// A Fault is a crash, a freeze or a cut. It leaves disks intact.
type Fault struct {
	Name string
	// Inject strikes at something that p depends on, preferably not the same each
	// time. Undo returns once that is back. Neither is called on a loop.
	Inject func(p loglet.Placement) (undo func())
}

// TestStore checks an implementation of [loglet.Store].
func TestStore(t *testing.T, h Harness) { h.test(t, h.storeChecks()) }

// TestLoglet checks an implementation of [loglet.Loglet], as a store too.
func TestLoglet(t *testing.T, h Harness) { h.test(t, h.logletChecks()) }

func (h Harness) test(t *testing.T, checks []check) {
	if len(h.Nodes) < 2 {
		t.Fatal("the harness needs at least two nodes")
	}
	for _, check := range checks {
		t.Run(check.name, func(t *testing.T) {
			if err := h.run(check); err != nil {
				t.Error(err)
			}
		})
	}
}

type check struct {
	name string
	body func(*testCase)
}

func (h Harness) storeChecks() []check {
	checks := []check{
		{"Place", checkPlace},
		{"ReadLimits", checkReadLimits},
		{"ReadAbsurdRanges", checkReadAbsurdRanges},
		{"FillLargestBatches", checkFillLargest},
		{"FillRepeated", checkFillRepeated},
		{"FillInterrupted", checkFillInterrupted},
		{"FillConcurrent", checkFillConcurrent},
		{"DeleteFilled", checkDeleteFilled},
		{"ListFilled", checkListFilled},
		{"CommittedFilled", checkCommittedFilled},
	}
	checks = append(checks, under(h.Faults, "Fill", checkFillUnder)...)
	checks = append(checks, under(h.Faults, "Delete", checkDeleteUnder)...)
	return append(checks, under(h.Outages, "StoreOutage", checkStoreOutage)...)
}

func (h Harness) logletChecks() []check {
	checks := append(h.storeChecks(), []check{
		{"AppendInOrder", checkAppendInOrder},
		{"AppendLargestBatches", checkAppendLargest},
		{"CloseSilences", checkCloseSilences},
		{"SealEmpty", checkSealEmpty},
		{"SealIdle", checkSealIdle},
		{"SealInFlight", checkSealInFlight},
		{"SealRacing", checkSealRacing},
		{"SealSparesOthers", checkSealSparesOthers},
		{"CheckOpen", checkCheckOpen},
		{"FillSealed", checkFillSealed},
		{"DeleteOpen", checkDeleteOpen},
		{"ListOpen", checkListOpen},
		{"Committed", func(c *testCase) { checkCommitted(c, Fault{}) }},
		{"DeleteBeforePrepare", checkDeleteBeforePrepare},
	}...)
	checks = append(checks, under(h.Faults, "Seal", checkSealUnder)...)
	checks = append(checks, under(h.Faults, "SealAfterReturn", checkSealAfterReturn)...)
	checks = append(checks, under(h.Faults, "Committed", checkCommitted)...)
	checks = append(checks, under(h.Faults, "DeleteOpen", checkDeleteOpenUnder)...)
	return append(checks, under(h.Outages, "Outage", checkOutage)...)
}

// under makes one check for each fault.
func under(faults []Fault, name string, body func(*testCase, Fault)) []check {
	var checks []check
	for _, fault := range faults {
		checks = append(checks, check{name + "/" + fault.Name, func(c *testCase) { body(c, fault) }})
	}
	return checks
}

package checker

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// plainSearch is linearize without its rules.
func plainSearch(calls []call) bool {
	var operations []porcupine.Operation
	for _, c := range calls {
		operations = append(operations, porcupine.Operation{Call: int64(c.began), Return: int64(c.ended), Input: c.step})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return state{} },
		Step: func(s, input, _ any) (bool, any) {
			next, right := input.(step)(s.(state))
			return right, next
		},
	}, operations)
}

// randomCalls are overlapping calls to a log that loses some requests and answers, and now and then makes a mistake.
func randomCalls(r *rand.Rand) (calls []call) {
	var log state
	for now := range time.Duration(12) {
		switch r.IntN(30) {
		case 0:
			log.tail = r.Uint64N(log.tail + 2)
		case 1:
			log.fence = r.Uint64N(log.fence + 2)
		}
		a := sending{Began: now - time.Duration(r.IntN(3)), Ended: now + time.Duration(r.IntN(3)), Entries: uint16(r.IntN(3))}
		if r.IntN(4) == 0 {
			calls = append(calls, tailCall(a.Began, a.Ended, log))
			continue
		}
		cond := condition{Expects: r.IntN(3) == 0, Tail: log.tail + r.Uint64N(2), Fence: max(log.fence+r.Uint64N(3), 1) - 1}
		before := log
		switch {
		case cond.Fence < log.fence:
			a.Code, a.Value = fenced, log.fence
		case cond.Expects && cond.Tail != log.tail:
			a.Code, a.Value = wrongTail, log.tail
		default:
			a.Code, a.Value, log = ok, log.tail, state{log.tail + uint64(a.Entries), cond.Fence}
		}
		switch r.IntN(8) {
		case 0:
			a.Code, a.Ended, log = unknown, never, before
		case 1, 2:
			a.Code, a.Ended = unknown, never
		case 3:
			a.Ended = never
		}
		calls = append(calls, appendCall(a, cond))
	}
	return calls
}

func TestTheSearchAgreesWithAPlainOne(t *testing.T) {
	verdicts := map[porcupine.CheckResult]int{}
	for seed := range uint64(5000) {
		calls := randomCalls(rand.New(rand.NewPCG(seed, 0)))
		got := linearize(calls)
		if want := plainSearch(calls); want != (got == porcupine.Ok) {
			t.Fatalf("with seed %d the verdict is %s, and the plain search's is %v", seed, got, want)
		}
		verdicts[got]++
	}
	if verdicts[porcupine.Ok] < 1000 || verdicts[porcupine.Illegal] < 1000 {
		t.Errorf("the histories are too much alike: %v", verdicts)
	}
}

func TestManyAppendsOfUnknownFateDoNotStallTheSearch(t *testing.T) {
	for last, want := range map[uint64]porcupine.CheckResult{2: porcupine.Ok, 1: porcupine.Illegal} {
		var calls []call
		for range 60 {
			calls = append(calls, appendCall(sending{Ended: never, Entries: 1, Code: unknown}, condition{}))
		}
		calls = append(calls, tailCall(1, 2, state{tail: 2}), tailCall(3, 4, state{tail: last}))
		if got := linearize(calls); got != want {
			t.Errorf("tail checks that find 2 and then %d are %s", last, got)
		}
	}
}

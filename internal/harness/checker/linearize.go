package checker

import (
	"slices"

	"github.com/anishathalye/porcupine"
)

// An optional append fits almost anywhere, so a plain search that has misplaced one tries every subset of the others before
// it finds that out. Two rules cut those branches off. Neither changes a verdict: journal/cross-check.md has the argument.
//
//   - The tail and the fence never go back, so neither may pass a value that a call which has no place yet still needs.
//   - An optional append is placed only where it changes the log. The rest of them come after a call that ends the history.

// A partialOrder is what the calls that have a place so far lead to.
type partialOrder struct {
	state
	// placed counts the calls whose latest tail is the present one or lower, and likewise for the fence.
	placed struct{ tail, fence int }
	over   bool
}

// linearize searches for an order of the calls in which every answer is right.
func linearize(calls []call) porcupine.CheckResult {
	var tails, fences []uint64
	operations := []porcupine.Operation{{Call: int64(never), Return: int64(never)}} // This one ends the history.
	for _, c := range calls {
		tails, fences = append(tails, c.latest.tail), append(fences, c.latest.fence)
		if !c.optional {
			c.ended = min(c.ended, never-1)
		}
		operations = append(operations, porcupine.Operation{Call: int64(c.began), Return: int64(c.ended), Input: c})
	}
	slices.Sort(tails)
	slices.Sort(fences)

	place := func(before, input, _ any) (bool, any) {
		order := before.(partialOrder)
		if input == nil || order.over {
			return true, partialOrder{over: true}
		}
		c := input.(call)
		next, right := c.step(order.state)
		if !right || c.optional && next == order.state {
			return false, before
		}
		if order.state = next; c.latest.tail <= next.tail {
			order.placed.tail++
		}
		passedTails, _ := slices.BinarySearch(tails, next.tail)
		passedFences, _ := slices.BinarySearch(fences, next.fence)
		if order.placed.tail < passedTails || order.placed.fence < passedFences {
			return false, before
		}
		if c.latest.fence == next.fence { // An append passes its own tail, but not its own fence.
			order.placed.fence++
		}
		return true, order
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{Init: func() any { return partialOrder{} }, Step: place}, operations, crossCheckTimeout)
}

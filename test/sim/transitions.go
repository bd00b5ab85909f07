package sim

import (
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/spec"
)

var (
	modelTransitions = spec.Transitions()

	// A sweep must make each of these, or it has checked too little of the model's table.
	transitionRareEvents = map[string]RareEvent{
		"Withdraw": rareEvent("a successor withdrew its invitation"),
		"Drain":    rareEvent("a sequencer drained"),
		"Sleep":    rareEvent("a log went dormant"),
		"Wake":     rareEvent("an append woke a dormant log"),
		"Fail":     rareEvent("a sequencer's append failed"),
	}
)

// checkTransition fails the run if a sequencer does what the model does not.
func (w *world) checkTransition(t sequencer.Transition) {
	if !modelTransitions[spec.Transition{Name: t.Name, From: t.From.String(), To: t.To.String()}] {
		w.violate("a sequencer went from %v to %v by %s, which is not in spec/states.pml", t.From, t.To, t.Name)
	}
	if t.Name == "Decide" {
		for _, d := range w.audit.proposals {
			w.audit.takeHeld(d)
		}
	}
	if m, ok := transitionRareEvents[t.Name]; ok {
		w.reach(m)
	}
}

package quorum

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
)

// The members are a, b and c. The sequencer a reaches c, whose disk may since have been started elsewhere and have sealed the segment with b.
func TestAMachineThatHasBeenReplacedConfirmsNoCheck(t *testing.T) {
	relayScenario(t, 5, func(s *relayStage) {
		p := loglet.Placement{Members: s.placement.Members[:3]}
		s.caller.Witnesses = func() []string { return []string{"b", "c", "d", "e"} }
		reached := map[string]bool{"a": true, "c": true}
		s.link = func(_, to string, f rpc.Frame, deliver func()) {
			if _, _, method, _ := f.Parse(); string(method) != checkMethod.Name || reached[to] {
				deliver()
			}
		}
		for _, r := range s.replicas {
			r.witness = bootWitness{r.witness, map[string]uint64{"a": 1, "b": 1, "c": 1}}
		}
		assert.ErrorIs(t, s.caller.CheckOpen(s.Task, p), loglet.ErrUnwitnessed)

		reached["d"] = true
		assert.NoError(t, s.caller.CheckOpen(s.Task, p))

		s.replicas[3].witness = bootWitness{s.replicas[3].witness, map[string]uint64{"a": 1, "c": 2}}
		assert.ErrorContains(t, s.caller.CheckOpen(s.Task, p), "has been started on another machine")
	})
}

// The members a and c are cut off, beside a copy of d. The real d may have shut c out.
func TestACopyOfAWitnessConfirmsNoCheck(t *testing.T) {
	relayScenario(t, 5, func(s *relayStage) {
		p := loglet.Placement{Members: s.placement.Members[:3]}
		s.caller.Witnesses = func() []string { return []string{"b", "c", "d", "e"} }
		s.link = func(_, to string, f rpc.Frame, deliver func()) {
			if _, _, method, _ := f.Parse(); string(method) != checkMethod.Name || to != "b" && to != "e" {
				deliver()
			}
		}
		machines := []uint32{1, 2, 3, 4, 5}
		for i, r := range s.replicas {
			r.witness = machineWitness{r.witness, machines[i], machines}
		}
		assert.NoError(t, s.caller.CheckOpen(s.Task, p))
		s.replicas[3].witness = machineWitness{s.replicas[3].witness, 6, machines}
		assert.ErrorIs(t, s.caller.CheckOpen(s.Task, p), loglet.ErrUnwitnessed)
	})
}

type bootWitness struct {
	Witness
	boots map[string]uint64
}

func (w bootWitness) LatestBoot(node string, _ uint64) uint64 { return w.boots[node] }

type machineWitness struct {
	Witness
	own    uint32
	relied []uint32
}

func (w machineWitness) Machines() (uint32, []uint32) { return w.own, w.relied }

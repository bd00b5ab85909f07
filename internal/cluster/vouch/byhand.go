package vouch

import (
	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// Suppose that an operator's word for a disk lies in a paused node, and the disk is later replaced by an older copy. The
// word was not for that copy. So it names the run for which it was given, by a number that no disk keeps.

type runID struct {
	Run uint64
	// Unmoved, in an answer, is set unless the word may also be that an old machine is off: see
	// moves.go. An older build never sets it, wherever it runs.
	Unmoved bool `cbor:",omitempty"`
}

var runMethod = rpc.Method[runID, runID]{Name: "vouch.run"}

// ByHandInRun is [ByHand] for one run of a node. Given zero it only asks which that is.
func ByHandInRun(t *loop.Task, e *rpc.Endpoint, node string, run uint64) (present uint64, unmoved bool, _ error) {
	reply, err := runMethod.Call(t, e, node, &runID{Run: run}, restTicks*Tick)
	if err != nil {
		return 0, false, err
	} else if run != 0 && run != reply.Run {
		return 0, false, api.Errorf(api.Error_STALE, "%s has restarted since the request was made, so it was not vouched for", node)
	}
	return reply.Run, reply.Unmoved, nil
}

// WordOutlasts reports whether an operator's word holds for the next incarnation too. It does if this one ended only because it
// was stranded: the process has kept the directory open, and the operator saw no restart. The loop must have stopped.
func (w *Witness) WordOutlasts() bool { return w.state.stranded && w.state.ByHand() }

func (w *Witness) serveByHandInRun() {
	var run uint64
	runMethod.Handle(w.Endpoint, func(_ string, request *runID, reply func(*runID, error)) {
		if run == 0 {
			run = w.NewID()
		}
		if request.Run == run {
			w.state.VouchByHand()
			w.settle()
		}
		reply(&runID{run, len(w.state.moves) == 0 || w.state.ByHand()}, nil)
	})
}

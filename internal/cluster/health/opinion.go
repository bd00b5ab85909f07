package health

import (
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// One lost packet can silence a connection for longer than a close watch allows, while the
// sequencer goes on committing over all its others. A failover would then cost clients
// more than the silence did. So an alarm that is raised so early gets a second opinion.

type opinionRequest struct{ Of string }

// An opinion says whether a node has heard from another within half of the shortest timeout.
type opinion struct{ Heard bool }

var opinionMethod = rpc.Method[opinionRequest, opinion]{Name: "peers.opinion"}

func (t *Table) serveOpinions() {
	opinionMethod.Handle(t.endpoint, func(_ string, req *opinionRequest, reply func(*opinion, error)) {
		reply(&opinion{t.endpoint.Since(t.endpoint.LastHeard(req.Of)) < minCloseTimeout/2}, nil)
	})
}

// SecondOpinion asks some nodes about one that has only just gone silent. It does not wait, so that
// it costs no round trip of its own. The result reports whether any has answered that it still hears the node.
func (t *Table) SecondOpinion(name string, others []string) (stillHeard func() bool) {
	heard := false
	if p := t.Get(name); p.Down && !p.Disconnected && p.silent < minTimeout {
		for _, other := range others {
			if other != name {
				opinionMethod.Go(t.endpoint, other, &opinionRequest{name}, pingTimeout, func(o *opinion, err error) { heard = heard || err == nil && o.Heard })
			}
		}
	}
	return func() bool { return heard }
}

package quorum

import (
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Only a read that names tags uses it, so it needs cluster version 5.
var siftMethod = rpc.Method[siftRequest, readReply]{Name: "quorum.sift", Lane: rpc.Bulk}

type siftRequest struct {
	Copy uint64
	loglet.TagQuery
}

// Sift implements [loglet.Sifter].
func (q *Loglet) Sift(t *loop.Task, p loglet.Placement, query loglet.TagQuery) ([]loglet.Run, error) {
	reply, err := q.askInTurn(t, q.byPreference(p.Members, atRandom, 0), 0, &q.usualSift, func(m loglet.Member, done func(*readReply, error)) {
		siftMethod.Go(q.endpoint, m.Node, &siftRequest{m.Copy, query}, q.writeTimeout(), done)
	})
	if err != nil {
		return nil, err
	}
	return reply.Without, nil
}

func (r *Replica) sift(_ string, req *siftRequest, reply func(*readReply, error)) {
	r.Store.Sift(req.Copy, req.TagQuery, func(without []loglet.Run, err error) { replyWith(reply, &readReply{Without: without}, err) })
}

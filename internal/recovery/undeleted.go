package recovery

import (
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// undeletedMethod asks a node whether it knows the log with an ID, and of no attempt to delete that.
var undeletedMethod = rpc.Method[undeletedRequest, bool]{Name: "rebuild.undeleted"}

type undeletedRequest struct {
	Log uint64
	// Nodes are all that the caller knows of.
	Nodes []string
}

// announcedTo is how many of a cluster's nodes must save a deletion before it happens.
func announcedTo(nodes int) int {
	switch {
	case nodes >= 5:
		return 3
	case nodes >= 3:
		return 2
	}
	return 0
}

// CheckUndeleted succeeds only if the log with an ID had not been deleted when it was called. It needs neither the metadata
// store nor a sequencer, and writes nothing: it hears so many nodes that one of them would have saved the announcement.
func (b *Recorder) CheckUndeleted(t *loop.Task, log uint64) error {
	nodes := b.logs.Store.Nodes()
	spare := max(announcedTo(len(nodes))-1, 0)
	if b.logs.Store.ClusterVersion() < version.V3 { // 0.2.0 never waits for more than two.
		spare = min(spare, 1)
	}
	need, request := len(nodes)-spare, &undeletedRequest{Log: log}
	for _, n := range nodes {
		request.Nodes = append(request.Nodes, n.Name)
	}
	return t.Wait(func(done func(error)) {
		for _, n := range nodes {
			undeletedMethod.Go(b.Endpoint, n.Name, request, announceTimeout, func(undeleted *bool, err error) {
				if err == nil && *undeleted {
					need--
				} else {
					spare--
				}
				if need == 0 {
					done(nil)
				} else if spare < 0 {
					done(errors.New("too few nodes can say that the log has not been deleted"))
				}
			})
		}
	})
}

// serveUndeleted says no on a disk that is known to be empty or older, since that may have lost the announcement.
// So it does to a caller that has not heard of some node, which may be one of those that saved it.
func (b *Recorder) serveUndeleted(_ string, req *undeletedRequest, reply func(*bool, error)) {
	known := slices.ContainsFunc(b.manifest.Logs, func(record LogRecord) bool { return record.ID == req.Log })
	announced := slices.ContainsFunc(b.manifest.Deletions, func(d Deletion) bool { return d.Log == req.Log })
	unasked := slices.ContainsFunc(b.manifest.Nodes, func(n NodeRecord) bool { return !slices.Contains(req.Nodes, n.Name) })
	reply(new(b.manifest.Disk == b.disk && known && !announced && !unasked), nil)
}

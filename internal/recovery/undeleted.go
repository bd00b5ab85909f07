package recovery

import (
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// undeletedMethod asks a node whether it knows the log with an ID, and of no attempt to delete that.
var undeletedMethod = rpc.Method[undeletedRequest, bool]{Name: "rebuild.undeleted"}

type undeletedRequest struct {
	Log          uint64
	Trim, LostTo batch.Position
	// Nodes are all that the caller knows of.
	Nodes []string
}

// CheckUndeleted succeeds only if a chain's log had not been deleted when it was called, nor been trimmed further at a caller's request.
// It needs neither the metadata store nor a sequencer, and writes nothing. Two nodes save each such change, and it hears all nodes but one.
func (b *Recorder) CheckUndeleted(t *loop.Task, c *chain.Chain) error {
	nodes, spare := b.logs.Store.Nodes(), 1
	if len(nodes) < 3 {
		spare = 0
	}
	need, request := len(nodes)-spare, &undeletedRequest{Log: c.ID, Trim: c.Trim, LostTo: c.LostTo}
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
// So it does to a caller that knows other nodes than this one, or has missed a trim or a loss.
func (b *Recorder) serveUndeleted(_ string, req *undeletedRequest, reply func(*bool, error)) {
	known := slices.ContainsFunc(b.manifest.Logs, func(record LogRecord) bool {
		return record.ID == req.Log && record.Trim <= req.Trim && record.LostTo <= req.LostTo
	})
	announced := slices.ContainsFunc(b.manifest.Deletions, func(d Deletion) bool { return d.Log == req.Log })
	unasked := slices.ContainsFunc(b.manifest.Nodes, func(n NodeRecord) bool { return !slices.Contains(req.Nodes, n.Name) })
	reply(new(b.manifest.Disk == b.disk && known && !announced && !unasked && len(req.Nodes) == len(b.manifest.Nodes)), nil)
}

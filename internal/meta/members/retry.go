package members

import (
	"context"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/loop"
)

// maxRetryPause bounds the pause after a member that started has failed again. The
// pause grows because each wedged server keeps its old files until the process ends.
const maxRetryPause = time.Minute

// retry gives the data of a member that has failed another chance. While the others have a majority
// it is better off with a new membership, and a fresh copy from them. But one I/O error on each of two disks
// leaves no majority to give out memberships, though nothing has been lost. The data then passes the
// same checks as after a restart: its log must reach what was synced, and it must be vouched for.
func (h *Host) retry(t *loop.Task) {
	if h.failure == nil || h.State.Own == 0 && !h.State.Founding || t.Since(h.failed) < h.retryPause {
		return
	}
	var err error
	if h.opened {
		err = t.Block(diskTimeout, func(context.Context) error {
			h.starting.Lock()
			defer h.starting.Unlock()
			return embedded.Reopen(h.Member.Dir, h.started)
		})
		h.opened = err != nil
	}
	if err == nil {
		err = h.checkLog(t)
	}
	h.failure, h.failed = err, t.Now()
	if err == nil {
		h.retryPause = min(max(2*h.retryPause, time.Second), maxRetryPause)
		h.Logger.Info("this node's " + h.Kind.Member + " tries its data again")
	}
}

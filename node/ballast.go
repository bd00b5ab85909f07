package node

import (
	"context"
	"errors"
	"os"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/process/files"
	"github.com/switchyard-log/switchyard/loop"
)

// Suppose that another program takes the last byte of most disks. Reads and tail checks go on until a node is lost or restarts. Then the
// metadata store and a handover must write a little. So a node holds some space in a file, its ballast, and frees a part at each such moment.
// It frees none earlier, since that program would take it too.
const (
	ballastFile  = "ballast"
	ballastBytes = 16 << 20
	// roomToRecover is how much a node then has free.
	roomToRecover = 4 << 20
	refillEvery   = time.Minute
)

// shedBallast makes roomToRecover on a disk that lacks it, as far as the ballast lasts. If that fails, so do the writes, which say why.
func (f *dataDir) shedBallast() {
	free, err := files.FreeSpace(f.dir)
	if err != nil || free >= roomToRecover {
		return
	}
	if info, err := os.Stat(f.path(ballastFile)); err == nil {
		_ = os.Truncate(f.path(ballastFile), max(info.Size()-(roomToRecover-free), 0))
	}
}

// fillBallast takes nothing of the disk's reserve.
func (f *dataDir) fillBallast() error {
	if info, err := os.Stat(f.path(ballastFile)); err == nil && info.Size() >= ballastBytes {
		return nil
	}
	if free, err := files.FreeSpace(f.dir); err != nil || free < embedded.Reserve+ballastBytes {
		return err
	}
	file, err := os.OpenFile(f.path(ballastFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(fileutil.Preallocate(file, ballastBytes, true), file.Close())
}

// tendBallast sheds some whenever a node that was up is lost, and fills it again once there is room.
func (r *incarnation) tendBallast(t *loop.Task) {
	up := map[string]bool{}
	r.engine.Peers.OnChange(func() {
		lost := false
		for _, p := range r.engine.Peers.All() {
			lost, up[p.Name] = lost || up[p.Name] && !p.Up, p.Up
		}
		if lost && r.engine.Peers.Get(r.config.Name).Free < embedded.Reserve {
			r.loop.Offload(func(context.Context) { r.dataDir.shedBallast() }, func() {})
		}
	})
	for ; ; t.Sleep(refillEvery) {
		_ = t.Wait(func(done func(error)) { // The node's health reports show a disk that fails.
			t.Offload(func(context.Context) { _ = r.dataDir.fillBallast() }, func() { done(nil) })
		})
	}
}

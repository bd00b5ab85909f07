package node

import (
	"context"
	"errors"
	"os"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"golang.org/x/sys/unix"

	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/process/files"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loop"
)

// Suppose that another program takes the last byte of most disks. Reads and tail checks go on until a node is lost or restarts. Then the
// metadata store and a handover must write a little. So a node holds some space in a file, its ballast, and frees a part at each such moment.
// It frees none earlier, since that program would take it too.
const (
	ballastFile  = "ballast"
	ballastBytes = 12 << 20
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

// shedAfterStart leaves room for the handovers that follow a start, which may itself have taken all that was freed for it.
func (r *incarnation) shedAfterStart() error {
	r.dataDir.shedBallast()
	return nil
}

// withBallast is a file system whose free space includes the ballast, which is thus a part of the reserve and takes no room from the logs.
type withBallast struct {
	disk.FS
	dir *dataDir
}

// Free leaves the ballast out on a disk that is far into its reserve, where it is the bytes which can be written now that count.
func (w withBallast) Free() (int64, error) {
	free, err := w.FS.Free()
	var ballast, segments unix.Stat_t
	if unix.Stat(w.dir.path(ballastFile), &ballast) == nil && unix.Stat(w.dir.path(segmentsDir), &segments) == nil &&
		ballast.Dev == segments.Dev && free > embedded.Reserve/2 {
		free += ballast.Size
	}
	return free, err
}

// fillBallast waits until the disk has its whole reserve.
func (f *dataDir) fillBallast() error {
	if info, err := os.Stat(f.path(ballastFile)); err == nil && info.Size() >= ballastBytes {
		return nil
	}
	if free, err := files.FreeSpace(f.dir); err != nil || free < embedded.Reserve {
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

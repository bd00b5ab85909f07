package embedded

import (
	"os"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/process/files"
)

// A member that meets a full disk stops, and one that meets its quota refuses even the writes of a handover, so that tail
// checks fail too. Deleting frees nothing until the database has been copied to a new file. So the entries
// must stop before either, while there is still room for that copy.

const (
	// Reserve is what a member of the etcd protocol leaves free on its disk, for the metadata store.
	Reserve = 256 << 20
	// logBytes is the least that a write-ahead log takes: one file, and the next.
	logBytes = 128 << 20
	// measureEvery is how stale a member's [Footprint] may be.
	measureEvery = 250 * time.Millisecond
)

// A Footprint is the size of a member's database, the part of that which is in use, and its quota.
type Footprint struct{ File, Used, Quota uint64 }

// margin is the part of the quota that is kept for what is in flight, and for handovers.
func (f Footprint) margin() uint64 { return f.Quota / 32 }

// tight reports whether the file is about to reach the quota.
func (f Footprint) tight() bool { return f.File >= f.Quota-f.margin()/2 }

// copyBytes is the size of the database after it has been defragmented, which leaves a tenth of each page free.
func (f Footprint) copyBytes() uint64 { return f.Used + f.Used/8 }

// Crowded says why the member should take no more entries, on a disk with so many bytes free, or is empty.
func (f Footprint) Crowded(free uint64) string {
	switch {
	case f.tight() || f.Used >= f.Quota-f.margin():
		return "its database has reached its quota"
	case free < Reserve+f.copyBytes():
		return "its disk has no room for a second copy of its database, which a trim needs"
	}
	return ""
}

// Room is about how many bytes of entries the member can take before it is [Footprint.Crowded], and how many of the last should
// be kept for those who store little. The room falls in steps, as the write-ahead log takes another file, so a small margin would be skipped.
func (f Footprint) Room(free uint64) (room, margin uint64) {
	byQuota, byDisk := f.Quota-f.margin(), free-min(free, Reserve+f.copyBytes())
	room = min(byQuota-min(byQuota, f.Used), byDisk/17*8) // An entry takes its size in the file, and nine eighths of that in the copy.
	usable := f.Used + room
	return room, max(usable/16, min(usable/4, logBytes), 1)
}

// FitsIn reports whether a new member, which is sent the whole file, would have room on a disk with so many bytes free.
func (f Footprint) FitsIn(free uint64) bool {
	return free >= logBytes+f.File+Reserve+f.copyBytes()
}

// Footprint is the one that was last measured. Unlike [Member.Size] it never waits for the member's disk.
func (m *Member) Footprint() Footprint { return *m.footprint.Load() }

func (m *Member) measure() Footprint {
	backend := m.server.Backend()
	f := Footprint{uint64(backend.Size()), uint64(backend.SizeInUse()), uint64(m.server.Cfg.QuotaBackendBytes)}
	f.Used = min(f.Used, f.File)
	m.footprint.Store(&f)
	return f
}

// keepMeasuring runs until the member closes.
func (m *Member) keepMeasuring() {
	for {
		select {
		case <-time.After(time.Until(time.Now().Truncate(measureEvery).Add(measureEvery))):
			m.backlog.shed(m.gate)
			m.measure()
		case <-m.stopping.Done():
			return
		}
	}
}

// mayCopy reports whether the disk has room to defragment. A large copy leaves half of the reserve.
func (m *Member) mayCopy(f Footprint) bool {
	free, err := files.FreeSpace(m.config.Dir)
	return err == nil && uint64(free) >= f.copyBytes()+min(Reserve/8+f.Used, Reserve/2)
}

// roomToGrow is how much of the disk a member of the metadata store holds beyond its database's last page.
const roomToGrow = 2 << 20

// holdRoomToGrow keeps the metadata store going for a time if another program takes the disk's last byte. etcd allocates its
// log ahead, but not its database. If this fails the member only lacks that margin.
func (m *Member) holdRoomToGrow() {
	if m.config.Profile != etcd.Metadata {
		return
	}
	if file, err := os.OpenFile(datadir.ToBackendFileName(m.config.Dir), os.O_WRONLY, 0); err == nil {
		defer file.Close()
		_ = fileutil.Preallocate(file, m.server.Backend().Size()+roomToGrow, false)
	}
}

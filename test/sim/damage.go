package sim

import (
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
)

// terabyte is the size of a disk that is not full.
const terabyte = 1 << 40

// intercept has f called before each operation on the segments or the ring, until the node stops or remove is called.
func (m *machine) intercept(f func(memfs.Op, string) error) (remove func()) {
	fs, ring := m.fs, m.ring
	fs.Intercept(f)
	ring.Intercept(f)
	return func() {
		fs.Intercept(nil)
		ring.Intercept(nil)
	}
}

// failDisk makes operations of one kind fail, until the node stops or mend is called.
func (m *machine) failDisk(failing memfs.Op) (mend func()) {
	return m.intercept(func(op memfs.Op, _ string) error {
		if op != failing {
			return nil
		}
		m.w.reach(DiskFailed)
		return syscall.EIO
	})
}

// killDisk makes every operation fail, the count's too, until the node stops or mend is called.
func (m *machine) killDisk() (mend func()) {
	n := m.node
	n.diskDead = true
	m.w.reach(DiskFailed)
	remove := m.intercept(func(memfs.Op, string) error { return syscall.EIO })
	return func() {
		n.diskDead = false
		remove()
	}
}

// slowDisk delays every operation, until the node stops or mend is called.
func (m *machine) slowDisk(delay time.Duration) (mend func()) {
	n := m.node
	n.diskDelay += delay
	return func() { n.diskDelay -= delay }
}

// wipe gives a machine that is down an empty disk.
func (m *machine) wipe() {
	m.w.tracef(Outline, m.name, "gets an empty disk")
	m.dataDir, m.lossy, m.blanked = m.w.newDataDir(), true, true
}

// backUp returns the directory as a power cut would leave it now.
func (m *machine) backUp() dataDir {
	return dataDir{m.fs.Crash(m.w.Rand), m.disk, m.wentBack, m.counter, m.ring.Crash(m.w.Rand), m.etcd, m.manifest, m.charter}
}

// restore gives a machine that is down its disk as it once was.
func (m *machine) restore(earlier dataDir) {
	m.w.tracef(Outline, m.name, "gets an older disk")
	m.blanked = m.blanked || earlier.disk != m.disk
	m.dataDir, m.lossy = earlier, true
	m.etcd.irrefutable = m.w.plan.Vouching && !m.w.central.members.couldRefute(m)
	m.fs, m.ring = earlier.fs.Clone(), earlier.ring.Clone()
	m.ring.SetCapacity(terabyte)
	m.fs.SetCapacity(terabyte) // Whatever filled it then is not part of the copy, and nobody would free it.
}

// corrupt flips a bit near the start of a share of the blocks of the disk's copies, and of its ring.
func (m *machine) corrupt(share float64) {
	const block = 4096
	m.w.tracef(Outline, m.name, "has bits flipped")
	m.lossy, m.blanked = true, true
	for _, fs := range []*memfs.FS{m.fs, m.ring} {
		files, _ := fs.List()
		for _, f := range files {
			for at := int64(0); at < f.Size && (fs == m.ring || strings.HasSuffix(f.Name, ".copy")); at += block {
				if m.w.chance(share) {
					fs.FlipBit(f.Name, 8*at+m.w.Int64N(8*128))
				}
			}
		}
	}
}

// restoreAndRestart is restore, followed by many runs that each die before they meet a witness.
func (m *machine) restoreAndRestart(earlier dataDir) {
	const runs = 100
	m.restore(earlier)
	if len(m.counter) == 0 {
		return
	}
	m.etcd.irrefutable = !m.w.central.members.couldRefute(m.sinceCompared())
	for range runs {
		found, err := vouch.Parse(m.counter)
		must(err)
		record := vouch.NewState(m.name, m.disk, m.w.Uint64(), found).Record()
		record.Parts = found.Parts
		m.counter = record.Encode()
	}
}

// sinceCompared returns a twin whose disk has forgotten the boots before the last in which every node answered, as a crash loop may make it.
// A count that only those boots would lack is from a run on a yet older copy, which any member refuted before that run could vote.
func (m *machine) sinceCompared() *machine {
	record, err := vouch.Parse(m.counter)
	must(err)
	record.Own = slices.DeleteFunc(record.Own, func(c vouch.Counter) bool { return c.Boot < record.Compared })
	return &machine{name: m.name, dataDir: dataDir{disk: m.disk, counter: record.Encode()}}
}

// restorePart gives a machine that is down an older copy of one part of its directory.
func (m *machine) restorePart(earlier dataDir) {
	if earlier.disk != m.disk {
		return // Package node tells a part of another identity by its label.
	}
	m.w.reach(OlderPart)
	pick(m.w.dice, (*machine).restoreSegments, (*machine).restoreCopy, (*machine).restoreCounter)(m, earlier)
}

func (m *machine) restoreSegments(earlier dataDir) {
	m.blanked = true
	m.restore(dataDir{earlier.fs, m.disk, m.wentBack, m.counter, m.ring, m.etcd, m.manifest, m.charter})
}

func (m *machine) restoreCounter(earlier dataDir) {
	m.restore(dataDir{m.fs, m.disk, m.wentBack, earlier.counter, earlier.ring, m.etcd, m.manifest, m.charter})
}

// restoreCopy puts back all the files of one copy, or removes them if it had none then.
func (m *machine) restoreCopy(earlier dataDir) {
	m.blanked = true
	fs := m.fs.Clone()
	files, _ := fs.List()
	if len(files) == 0 {
		return
	}
	id, _, _ := strings.Cut(pick(m.w.dice, files...).Name, "-")
	for _, f := range files {
		if strings.HasPrefix(f.Name, id) {
			must(fs.Remove(f.Name))
		}
	}
	must(fs.SyncDir())
	files, _ = earlier.fs.List()
	for _, f := range files {
		if strings.HasPrefix(f.Name, id) {
			fs.CopyFrom(earlier.fs, f.Name)
		}
	}
	m.restore(dataDir{fs, m.disk, m.wentBack, m.counter, m.ring, m.etcd, m.manifest, m.charter})
}

// loseRecordedCopies removes the files of the copies whose extents are in the machine's record, and reports whether
// it had any. That is what an older directory of segments lacks, less the last moments, whose loss may go unnoticed.
func (m *machine) loseRecordedCopies() bool {
	record, err := vouch.Parse(m.counter)
	must(err)
	fs, lost := m.fs.Clone(), false
	files, _ := fs.List()
	for _, f := range files {
		prefix, _, _ := strings.Cut(f.Name, "-")
		if id, _ := strconv.ParseUint(prefix, 16, 64); record.Parts[vouch.SegmentsPart][id] > 0 {
			must(fs.Remove(f.Name))
			lost = true
		}
	}
	if must(fs.SyncDir()); lost {
		m.restoreSegments(dataDir{fs: fs})
	}
	return lost
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

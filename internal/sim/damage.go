package sim

import (
	"strings"
	"syscall"

	"github.com/switchyard-log/switchyard/internal/disk/memfs"
)

// terabyte is the size of a disk that is not full.
const terabyte = 1 << 40

// failDisk makes operations of one kind fail, until the node stops or mend is called.
func (m *machine) failDisk(failing memfs.Op) (mend func()) {
	fs, n := m.fs, m.node
	fs.Intercept(func(op memfs.Op, _ string) error {
		if op != failing {
			return nil
		}
		n.diskFailed = true
		m.w.reach(DiskFailed)
		return syscall.EIO
	})
	return func() { fs.Intercept(nil) }
}

// wipe gives a machine that is down an empty disk.
func (m *machine) wipe() {
	m.w.tracef(Story, m.name, "gets an empty disk")
	m.folder, m.lossy = m.w.newFolder(), true
}

// backUp returns the folder as a power cut would leave it now.
func (m *machine) backUp() folder { return folder{m.fs.Crash(m.w.Rand), m.disk, m.counter} }

// restore gives a machine that is down its disk as it once was.
func (m *machine) restore(earlier folder) {
	m.w.tracef(Story, m.name, "gets an older disk")
	m.folder, m.lossy = earlier, true
	m.fs = earlier.fs.Clone()
	m.fs.SetCapacity(terabyte) // Whatever filled it then is not part of the copy, and nobody would free it.
}

// corrupt flips a bit near the start of a share of the blocks of the disk's copies.
func (m *machine) corrupt(share float64) {
	const block = 4096
	m.w.tracef(Story, m.name, "has bits flipped")
	m.lossy = true
	files, _ := m.fs.List()
	for _, f := range files {
		for at := int64(0); at < f.Size && strings.HasSuffix(f.Name, ".copy"); at += block {
			if m.w.chance(share) {
				m.fs.FlipBit(f.Name, 8*at+m.w.Int64N(8*128))
			}
		}
	}
}

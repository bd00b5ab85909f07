package quorumtest

import (
	"slices"
	"sync"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loglet/loglettest"
)

// Faults returns each kind of fault, striking so many of a placement's nodes at random.
func (c *Cluster) Faults(victims int) []loglettest.Fault {
	fault := func(name string, strike, undo func(*node)) loglettest.Fault {
		return loglettest.Fault{Name: name, Inject: func(p loglet.Placement) func() {
			struck := slices.DeleteFunc(slices.Clone(c.replicas), func(n *node) bool { return !slices.Contains(p.Nodes(), n.name) })
			for i := range struck {
				j := randtest.N(i + 1)
				struck[i], struck[j] = struck[j], struck[i]
			}
			for _, n := range struck[:victims] {
				strike(n)
			}
			return func() {
				for _, n := range struck[:victims] {
					undo(n)
				}
				c.awaitUp()
			}
		}}
	}
	setCut := func(cut bool) func(*node) {
		return func(n *node) {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.cut[n.name] = cut
		}
	}
	return []loglettest.Fault{
		fault("kill", func(n *node) { n.kill() }, c.start),
		// A cut loses frames, where a freeze delivers them late.
		fault("cut", setCut(true), setCut(false)),
		fault("freeze", func(n *node) { n.frozen.Lock() }, func(n *node) { n.frozen.Unlock() }),
		fault("stall", func(n *node) { n.fs.stalled.Lock() }, func(n *node) { n.fs.stalled.Unlock() }),
	}
}

// A stallingFS is a directory whose syncs wait while stalled is locked.
type stallingFS struct {
	disk.FS
	stalled sync.RWMutex
}

func (s *stallingFS) sync(sync func() error) error {
	s.stalled.RLock()
	defer s.stalled.RUnlock()
	return sync()
}

func (s *stallingFS) SyncDir() error { return s.sync(s.FS.SyncDir) }

func (s *stallingFS) Open(name string) (disk.File, error) {
	f, err := s.FS.Open(name)
	return stallingFile{f, s}, err
}

func (s *stallingFS) Create(name string) (disk.File, error) {
	f, err := s.FS.Create(name)
	return stallingFile{f, s}, err
}

type stallingFile struct {
	disk.File
	fs *stallingFS
}

func (f stallingFile) Sync() error { return f.fs.sync(f.File.Sync) }

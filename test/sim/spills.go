package sim

import (
	"io/fs"
	"slices"
	"syscall"
)

var (
	SpillRead = rareEvent("a dormant log's table was read back from the disk")
	SpillLost = rareEvent("a dormant log's table was lost, damaged or replaced by an older one")
)

// spills are the files of one node's dormant tables. Nothing may depend on them, so in some runs any read may go wrong.
type spills struct {
	*node
	files map[uint64][]byte
	// removed is the last file that was.
	removed []byte
}

func (s *spills) Write(number uint64, checkpoint []byte) error {
	if s.diskDead {
		return syscall.EIO
	}
	s.files[number] = slices.Clone(checkpoint)
	return nil
}

func (s *spills) Read(number uint64) ([]byte, error) {
	file, exists := s.files[number]
	switch {
	case s.diskDead:
		return nil, syscall.EIO
	case !exists:
		return nil, fs.ErrNotExist
	case !s.w.chance(s.w.plan.BadSpills) || s.w.plan.Combination: // That kind of run counts its faults.
		s.w.reach(SpillRead)
		return file, nil
	}
	s.w.reach(SpillLost)
	flipped := slices.Clone(file)
	flipped[s.w.IntN(len(file))] ^= 1
	return pick(s.w.dice, flipped, file[:len(file)/2], s.removed), nil
}

func (s *spills) Remove(number uint64) {
	if file, exists := s.files[number]; exists {
		s.removed = file
	}
	delete(s.files, number)
}

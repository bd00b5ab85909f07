package memo

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

const key = 2

// kept returns the space in which incarnation 10 has counted to 5, and has synced a copy and a member's log.
func kept(t *testing.T) *Slice {
	space := new(Slice)
	m := open(t, space)
	m.NoteVersion(3)
	require.Zero(t, m.Begin(Start{Key: key, Incarnation: 10}))
	m.NoteCount(10, 5)
	m.NoteExtent(7, 100)
	m.NoteExtent(8, 50)
	m.NoteExtent(8, 0)
	m.Member(1).Move(func(p *Position) { *p = Position{4, 3, 90} })
	m.Member(1).NoteWhole(77)
	return space
}

func open(t *testing.T, space Space) *Memo {
	m, err := New(space)
	require.NoError(t, err)
	return m
}

func TestADiskThatHasReachedItsMemoIsRecalled(t *testing.T) {
	m := open(t, kept(t))
	m.NoteVersion(3)
	recalled := m.Begin(Start{Key: key, Last: 10, Count: 6, Incarnation: 11})
	require.Equal(t, Recalled{[]uint64{10}, map[uint64]uint64{7: 100}}, recalled)
	require.Equal(t, map[uint64]uint64{7: 100, 9: 1}, recalled.Expected(map[uint64]uint64{7: 60, 9: 1}))
	id, position := m.Member(1).Recall()
	require.Equal(t, []any{uint64(77), Position{4, 3, 90}}, []any{id, position})
	id, _ = m.Member(0).Recall()
	require.Zero(t, id)
}

func TestAnyOtherDiskIsNotRecalledThenOrLater(t *testing.T) {
	for name, found := range map[string]struct {
		Start
		version uint64
	}{
		"an earlier count":    {Start{Key: key, Last: 10, Count: 4}, 3},
		"another incarnation": {Start{Key: key, Last: 9, Count: 50}, 3},
		"no counter":          {Start{Key: key}, 3},
		"another directory":   {Start{Key: key + 2, Last: 10, Count: 5}, 3},
		"an earlier identity": {Start{Key: key, Last: 10, Count: 5}, 2},
	} {
		space := kept(t)
		m := open(t, space)
		m.NoteVersion(found.version)
		found.Incarnation = 11
		require.Zero(t, m.Begin(found.Start), name)
		m.NoteCount(11, 1)

		m = open(t, space)
		require.Equal(t, Recalled{[]uint64{11}, map[uint64]uint64{}}, m.Begin(Start{Key: found.Key, Last: 11, Count: 1, Incarnation: 12}), name)
		id, _ := m.Member(1).Recall()
		require.Zero(t, id, name)
	}
}

func TestAStartThatDiesBeforeItHasSaidAnythingKeepsTheMemo(t *testing.T) {
	for _, next := range []Start{{Last: 10, Count: 5}, {Last: 11, Count: 1}} { // Its first counter may have reached the disk.
		space := kept(t)
		open(t, space).Begin(Start{Key: key, Last: 10, Count: 5, Incarnation: 11})
		next.Key, next.Incarnation = key, 12
		require.Equal(t, []uint64{11, 10}, open(t, space).Begin(next).Runs)
	}
}

// A bounded space has room for so many words.
type bounded struct {
	Slice
	room int
}

func (b *bounded) Words(n int) ([]uint64, error) {
	if n > b.room {
		return nil, errors.New("no room")
	}
	return b.Slice.Words(n)
}

func TestAMemoGrowsWithItsCopiesOrIsVoid(t *testing.T) {
	const copies = 1000
	for room, want := range map[int]int{1 << 20: copies, copies: 0} {
		space := &bounded{*kept(t), room}
		m := open(t, space)
		m.NoteExtent(7, 0)
		for id := range uint64(copies) {
			m.NoteExtent(id, id+1)
		}
		recalled := open(t, space).Begin(Start{Key: key, Last: 10, Count: 5, Incarnation: 11})
		require.Len(t, recalled.Extents, want)
		require.Len(t, recalled.Runs, min(want, 1))
		for id, end := range recalled.Extents {
			require.Equal(t, id+1, end)
		}
	}
}

func TestATailSpeaksOnlyForTheRunsThatKeptTheMemo(t *testing.T) {
	m := open(t, new(Slice))
	m.Begin(Start{Key: key, Incarnation: 10})
	m.NoteCount(10, 5)
	for id := range uint64(2) {
		m.NoteExtent(id, 100)
		m.NoteTail(id, 3)
	}
	m.NoteExtent(1, 0)
	m.NoteExtent(2, 100) // It takes the place of copy 1.
	m.Begin(Start{Key: key, Last: 10, Count: 5, Incarnation: 11})
	require.Equal(t, []uint64{3, 0, 0}, []uint64{m.Tail(10, 0), m.Tail(10, 1), m.Tail(10, 2)})
	require.Zero(t, m.Tail(9, 0))
	require.Zero(t, m.Tail(0, 0))

	m.Begin(Start{Key: key, Last: 9, Count: 5, Incarnation: 12})
	require.Zero(t, m.Tail(10, 0), "the disk has not reached the memo")
}

func BenchmarkNoteExtent(b *testing.B) {
	m, _ := New(new(Slice))
	m.Begin(Start{Key: key, Incarnation: 1})
	for end := uint64(1); b.Loop(); end++ {
		m.NoteExtent(7, end)
		m.NoteTail(7, end)
	}
}

func TestRestartsThatAcknowledgeNothingDoNotUseUpTheMemo(t *testing.T) {
	for name, counts := range map[string]bool{"on a full disk": false, "in a crash loop": true} {
		m, start := open(t, new(Slice)), Start{Key: key}
		run := func(counts, appends bool) []uint64 {
			start.Incarnation++
			recalled := m.Begin(start)
			if counts {
				start.Last, start.Count = start.Incarnation, 1
				m.NoteCount(start.Last, start.Count)
			}
			if appends {
				m.NoteExtent(7, start.Incarnation)
				m.NoteTail(7, start.Incarnation)
			}
			return recalled.Runs
		}
		for range 2 * keptRuns {
			run(true, true)
		}
		served := start.Incarnation
		for range 2 * keptRuns {
			require.Subset(t, run(counts, false), []uint64{served - 1, served}, name)
		}
	}
}

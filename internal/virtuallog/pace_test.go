package virtuallog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/batch"
)

// settle makes some reads, each taking as long as took says of those out, and returns the most that were out of late.
func settle(p *pace, growth float64, took func(out int) time.Duration) (most int) {
	page := Page{Batches: []batch.Batch{make(batch.Batch, spanBytes)}}
	for i := range 4 * maxPinned {
		page.Next.Segment = uint64(i / 10)
		if p.observe(page, took(p.ahead+1), growth); i > 3*maxPinned {
			most = max(most, p.ahead+1)
		}
	}
	return most
}

func TestAReaderDrawsBackFromAQueueButNotFromDistance(t *testing.T) {
	var p pace
	require.Equal(t, 3, settle(&p, 0, func(out int) time.Duration { return time.Duration(out) * 2 * time.Millisecond }))
	require.Equal(t, readerDepth, settle(&p, 0, func(int) time.Duration { return 50 * time.Millisecond }))
}

func TestAReaderKeepsGainingOnItsLog(t *testing.T) {
	p := pace{best: time.Millisecond}
	queue := func(out int) time.Duration { return time.Duration(out) * 4 * time.Millisecond } // 250 MiB/s
	require.Equal(t, gainDepth, settle(&p, 150<<20, queue))
	require.LessOrEqual(t, settle(&p, 0, queue), readerDepth, "it stayed deep when the log had stopped growing")
}

func TestStalledReadersLeaveRoomForOthers(t *testing.T) {
	var ls Logs
	depth := func(urgent bool) (out int) {
		for out = 1; out < gainDepth && ls.hasRoom(out, urgent); out++ {
			ls.ahead++
		}
		return out
	}
	require.Equal(t, []int{gainDepth, readerDepth, readerDepth}, []int{depth(false), depth(false), depth(false)})
	for depth(false) > 1 {
	}
	require.Equal(t, readerDepth, depth(true))
}

func TestAReaderDoesNotAddToAQueueThatIsVeryLong(t *testing.T) {
	p := pace{best: time.Millisecond}
	queue := func(out int) time.Duration { return time.Duration(out) * maxQueue / 10 }
	require.Equal(t, 11, settle(&p, 150<<20, queue))
}

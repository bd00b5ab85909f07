package dedup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The client's answer was lost, and it is cut off for longer than the window. Nothing else wants the table's room.
func TestAWriterThatWasCutOffGetsItsAnswerWhileTheTableHasRoom(t *testing.T) {
	r := newRig(DefaultLimits)
	record := r.newWriter(0, false)
	first := r.send(record)
	r.wait(DefaultLimits.Window + time.Minute)
	require.Equal(t, first, r.send(record))
}

func TestAWriterThatWasCutOffGetsItsAnswerBesideAFleet(t *testing.T) {
	r := newRig(DefaultLimits)
	record := r.newWriter(0, false)
	first := r.send(record)
	for range 60_000 {
		r.send(r.newWriter(0, false))
	}
	r.wait(DefaultLimits.Window + time.Minute)
	require.Equal(t, first, r.send(record))
}

func TestWritersThatHaveGoneKeepNoNewOneOut(t *testing.T) {
	limits := DefaultLimits
	limits.Bytes = 1 << 20
	r := newRig(limits)
	for range 10 {
		for range limits.Bytes / 2 / (writerBytes + answerBytes) {
			require.Zero(t, r.send(r.newWriter(0, false)).Code)
		}
		r.wait(limits.Window + time.Minute)
	}
}

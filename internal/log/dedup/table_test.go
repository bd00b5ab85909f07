package dedup

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A rig is a sequencer whose every batch commits at once.
type rig struct {
	// storedDigest, if set, gives records the digests that an earlier release stored.
	storedDigest func(*batch.Record) batch.Digest
	*Table
	draft     *Draft
	timeOfDay time.Time
	strangers uint64
}

func newRig(limits Limits) *rig {
	table := NewTable(limits)
	return &rig{Table: table, draft: NewDraft(table)}
}

// newTightRig has no room for an unnamed writer beyond its window.
func newTightRig() *rig {
	limits := DefaultLimits
	limits.Bytes = tinyTable
	return newRig(limits)
}

// send returns the last record's answer.
func (r *rig) send(records ...batch.Record) (last Answer) {
	var decided []batch.Record
	for _, record := range records {
		var fresh bool
		sent := record
		if last, fresh = r.draft.Decide(&record); fresh {
			if r.storedDigest != nil {
				record.Digest = r.storedDigest(&sent)
			}
			decided = append(decided, record)
		}
	}
	r.commit(decided...)
	return last
}

func (r *rig) commit(records ...batch.Record) {
	r.draft.Commit(batch.Encode(1, batch.Boundary{Position: r.Tail}, r.timeOfDay, records).Heads())
}

func (r *rig) wait(d time.Duration) { r.commit(Tick(d, 0, r.limits)) }

// newWriter returns the first record of a principal's new writer. It has no entries, so the tail stands still.
func (r *rig) newWriter(principal byte, named bool) batch.Record {
	r.strangers++
	record := batch.Record{Writer: batch.WriterID{principal}, HasEpoch: !named, Epoch: r.Age, Named: named}
	binary.LittleEndian.PutUint64(record.Writer[8:], r.strangers)
	return record
}

// flood makes writers until the principal is refused.
func (r *rig) flood(principal byte, named bool) {
	for chunk := 1000; chunk > 0; {
		records := make([]batch.Record, chunk)
		for i := range records {
			records[i] = r.newWriter(principal, named)
		}
		if r.send(records...).Code == api.Error_REFUSED {
			chunk /= 10
		}
	}
}

func TestTheTableIsBoundedWhileTheTailStandsStill(t *testing.T) {
	r := newRig(DefaultLimits)
	for range 3 {
		r.flood(0, false)
		require.Greater(t, r.Len(), 240_000, "the documents say how many writers one principal may have")
		require.LessOrEqual(t, r.Bytes(), DefaultLimits.Bytes)
		require.Less(t, len(r.Checkpoint()), 16<<20)
		r.wait(DefaultLimits.Window + time.Second)
		require.Equal(t, 190_464, r.Len(), "the documents say how many outstay the window")
	}
	require.Zero(t, r.send(r.newWriter(0, false)).Code, "a new writer is not taken for a forgotten one")
	require.Zero(t, r.Tail)
}

func TestGreedyPrincipalsLeaveRoomForOthers(t *testing.T) {
	limits := DefaultLimits
	limits.Bytes = 1 << 20
	r := newRig(limits)
	key, known := r.newWriter(0, true), r.newWriter(0, false)
	first := r.send(key)
	r.send(known)

	r.flood(0, true)
	require.Zero(t, r.send(r.newWriter(0, false)).Code, "a flood of keys shut out the same principal's library")
	r.flood(0, false)
	for principal := range byte(20) {
		r.flood(1+principal, false)
	}
	require.Zero(t, r.send(r.newWriter(99, false)).Code, "a principal that holds nothing was refused")
	known.Sequence, known.Settled = 1, 1
	require.Zero(t, r.send(known).Code, "a writer that settles its answers was starved")

	r.wait(limits.Window)
	tail := r.Age
	require.Equal(t, first, r.send(key))
	require.Equal(t, tail, r.Age, "the others shortened a key's window")
}

func TestTheTimeOfDayNeitherExpiresAWriterNorKeepsOne(t *testing.T) {
	r := newTightRig()
	r.send(r.newWriter(0, false))
	busy := r.newWriter(0, false)
	appendAt := func(leap time.Duration) {
		r.timeOfDay = r.timeOfDay.Add(leap)
		r.send(busy)
		busy.Sequence++
	}
	for range 5 {
		appendAt(24 * time.Hour)
		appendAt(-time.Hour)
	}
	require.Equal(t, 2, r.Len())

	for range DefaultLimits.Window/time.Minute + 1 {
		r.wait(time.Minute)
		appendAt(-time.Hour)
	}
	require.Equal(t, 1, r.Len(), "a writer that is truly idle is still forgotten")
}

func TestSettledAnswersAreTakenFromThoseThatKeepMost(t *testing.T) {
	r := newRig(DefaultLimits)
	write := func(n uint64) (first batch.Record) {
		records := make([]batch.Record, n)
		first = r.newWriter(0, true)
		for i := range n {
			records[i] = first
			records[i].Sequence, records[i].Settled = i, i
		}
		r.send(records...)
		return first
	}
	modest, greedy := write(10), write(api.MaxUnanswered)
	for range 600 {
		write(api.MaxUnanswered)
	}
	require.Zero(t, r.send(modest).Code)
	require.Equal(t, api.Error_ALREADY_LANDED, r.send(greedy).Code)
	require.LessOrEqual(t, r.named.settled, DefaultLimits.Settled)
}

func TestAWriterGivesBackTheMemoryOfABurst(t *testing.T) {
	r := newRig(DefaultLimits)
	w := r.newWriter(0, false)
	for ; w.Sequence < api.MaxUnanswered; w.Sequence++ {
		r.send(w)
	}
	for left := uint64(api.MaxUnanswered); left > 0; left = left * 2 / 3 {
		w.Settled = w.Sequence - left
		r.send(w)
		w.Sequence++
	}
	require.LessOrEqual(t, len(r.writers.get(w.Writer).ring()), 16)
}

func TestAPipelineStaysStoppedWhenItsWriterIsForgottenWithAnAppendInFlight(t *testing.T) {
	r := newTightRig()
	failing := r.newWriter(0, false)
	failing.Conditional, failing.ExpectTail = true, 7
	require.Equal(t, api.Error_WRONG_TAIL, r.send(failing).Code)

	resumed, delayed := failing, failing
	resumed.Conditional, resumed.Sequence, resumed.PipelineStart = false, 1, 1
	delayed.Conditional, delayed.Sequence = false, 2
	r.draft.Decide(&resumed)
	r.wait(DefaultLimits.Window + time.Second)
	require.Zero(t, r.Len())
	answer, _ := r.draft.Decide(&delayed)
	require.Equal(t, api.Error_STOPPED, answer.Code)
	r.commit(resumed)
	require.Equal(t, api.Error_STOPPED, r.send(delayed).Code)
}

// A sequence number that wrapped around would make a checkpoint that no sequencer can restore.
func TestNoSequenceNumberSpoilsACheckpoint(t *testing.T) {
	r := newTightRig()
	r.send(r.newWriter(0, false))
	r.wait(DefaultLimits.Window + time.Second) // From now on a stranger may go on with its numbering.
	for _, from := range []uint64{math.MaxInt64 - 1, math.MaxUint64 - 1, math.MaxUint64} {
		w := r.newWriter(0, true)
		for i := range uint64(3) {
			w.Sequence, w.Settled = from+i, from+i
			r.send(w)
			_, err := Restore(r.Checkpoint())
			require.NoError(t, err)
		}
	}
}

func TestAWindowStartsWhenTheAppendCommits(t *testing.T) {
	r, window := newTightRig(), DefaultLimits.Window
	r.send(r.newWriter(0, false))
	r.commit(Tick(2*window, 2*window, r.limits)) // Its batch was stalled for all of that time.
	for range 10 {
		require.Equal(t, 1, r.Len())
		r.wait(window / 10)
	}
	r.wait(time.Second)
	require.Zero(t, r.Len())
}

func TestABatchThatMayHaveFailedIsNeverSaidToHaveLanded(t *testing.T) {
	limits := DefaultLimits
	limits.Answers = 4
	r := newRig(limits)
	writer := r.newWriter(1, true)
	record := func(sequence, pipelineStart, fence uint64) batch.Record {
		record := writer
		record.Sequence, record.PipelineStart, record.Settled, record.Fence = sequence, pipelineStart, sequence, fence
		return record
	}
	fenced, stopped := record(1, 0, 0), record(2, 0, 1)
	require.False(t, r.send(record(0, 0, 1)).Failed())
	require.Equal(t, api.Error_FENCED, r.send(fenced).Code)
	require.Equal(t, api.Error_STOPPED, r.send(stopped).Code)
	for sequence := range uint64(10) {
		require.False(t, r.send(record(2+sequence, 2, 2)).Failed())
	}
	require.Equal(t, Answer{Code: api.Error_EXPIRED}, r.send(fenced))
	require.Equal(t, Answer{Code: api.Error_EXPIRED}, r.send(stopped))
	require.Equal(t, api.Error_ALREADY_LANDED, r.send(record(2, 2, 2)).Code, "nothing has failed since its pipeline started")
}

func TestAFullTableLetsAKnownWriterHaveManyBatchesInFlight(t *testing.T) {
	limits := DefaultLimits
	limits.Bytes = 1 << 20
	for _, ceiling := range []int{0, 512 << 10} {
		r := newRig(limits)
		r.draft.Ceiling = ceiling
		known := r.newWriter(0, true)
		r.send(known)
		r.flood(0, true)

		const inFlight = 1000
		for known.Sequence = 1; known.Sequence < 3*inFlight; known.Sequence++ {
			known.Settled = max(known.Sequence, inFlight+1) - inFlight
			require.Zero(t, r.send(known).Code, "batch %d under a ceiling of %d", known.Sequence, ceiling)
		}
		require.Equal(t, api.Error_REFUSED, r.send(r.newWriter(0, true)).Code)

		r.draft.Ceiling = 1
		known.Settled++
		require.Zero(t, r.send(known).Code, "it needs no more room than it has")
	}
}

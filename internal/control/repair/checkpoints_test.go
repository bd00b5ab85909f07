package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// requireWithin compares the bytes of a log's sealed segments with its limit, and a generous allowance of checkpoints.
func (r *rig) requireWithin(limit uint64) {
	var held uint64
	for _, s := range r.sealed() {
		held += s.End.Bytes
	}
	require.LessOrEqual(r.t, held, 2*limit+4<<20, "in %d segments", len(r.sealed()))
}

func (r *rig) createWithLargeCheckpoints(limit uint64) {
	r.entryBytes = 8
	r.create(chain.Layout{})
	for range 30 {
		r.appendWithKeys(1000)
	}
	require.NoError(r.t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Retain: chain.Limit{Bytes: limit}}))
}

func TestALimitOnSizeBoundsAQuietLogThatIsHandedOverOften(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.createWithLargeCheckpoints(512 << 10)
		for range 20 {
			r.appendWithKeys(1)
			r.swap()
			r.Sleep(2 * time.Second)
		}
		r.requireWithin(512 << 10)
		require.LessOrEqual(t, r.chain().Trim, r.tail-20)
	})
}

func TestALimitOnSizeBoundsALogThatIsHandedOverBeforeEachCheckpointIsWhole(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.createWithLargeCheckpoints(512 << 10)
		for _, n := range r.nodes {
			n.incarnation.slower = 50 * time.Millisecond
		}
		r.entryBytes = 256 << 10
		for range 60 {
			r.appendWithKeys(1)
			r.swap()
		}
		r.requireWithin(512 << 10)
	})
}

func TestALimitOnSizeBoundsTheArchiveOfAQuietLog(t *testing.T) {
	if knownbug.Open(t, "checkpoints-pass-retention") {
		return
	}
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.createWithLargeCheckpoints(512 << 10)
		policy := r.chain().Policy
		policy.Archive, policy.ArchiveAfter = chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()}, time.Second
		require.NoError(t, r.home().SetPolicy(r.Task, theLog, policy))
		for range 10 {
			r.appendWithKeys(1)
			r.Sleep(3 * time.Second)
		}
		r.requireWithin(512 << 10)
	})
}

// omitCheckpoints leaves a log with a checkpoint, and then three segments that have none. Each has an entry.
func (r *rig) omitCheckpoints() {
	r.createWithLargeCheckpoints(64 << 20)
	r.entryBytes = 256 << 10
	for range 16 {
		r.appendWithKeys(1)
	}
	r.entryBytes = 8
	for range 4 {
		r.swap()
		r.appendWithKeys(1)
	}
	last, _ := r.chain().LastCheckpoint()
	require.Equal(r.t, r.chain().Open().Number-3, last)
	require.True(r.t, r.chain().Open().OmitsCheckpoint)
}

// requireKeysOutliveARestart repeats the first append with a key and the last few, once no node has a table.
func (r *rig) requireKeysOutliveARestart() {
	r.restartAll(func() {})
	for _, p := range []batch.Position{0, r.tail - 4, r.tail - 3, r.tail - 2, r.tail - 1} {
		record := batch.Record{Writer: batch.NameWriter("", fmt.Sprint("key ", p)), Count: 1, Entries: batch.PackEntries([][]byte{r.entry(p)})}
		record.Sign()
		answers, err := loop.Await(r.Task, func(done func([]dedup.Answer, error)) { r.home().Gateway.Append(r.log(), []batch.Record{record}, done) })
		require.NoError(r.t, err)
		require.False(r.t, answers[0].Failed())
		require.EqualValues(r.t, p, answers[0].Value)
	}
}

func TestKeysAreReplayedAcrossSegmentsThatHaveNoCheckpoint(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.omitCheckpoints()
		r.requireKeysOutliveARestart()
	})
}

func TestADormantLogThatIsTrimmedPastItsCheckpointWritesAnother(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.omitCheckpoints()
		r.await("the log is dormant", func() bool {
			n := r.nodes[r.chain().Open().Sequencer]
			return n.Sequencers.Sequencer(n.Logs.Get("log")).Dormant()
		})
		open := r.chain().Open()
		r.trim(open.Start)
		r.await("the trimmed segments are dropped", func() bool { return r.chain().First == open.Number })
		r.Sleep(5 * time.Second)
		require.Equal(t, open.Number+1, r.chain().Open().Number, "one roll is enough")
		r.requireKeysOutliveARestart()
	})
}

func TestALogWhoseCheckpointIsArchivedWritesAnother(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.omitCheckpoints()
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()})
		r.await("the open segment has a checkpoint", func() bool { return !r.chain().Open().OmitsCheckpoint })
	})
}

package batch

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
)

// A keeper is an outside protocol's appender, which keeps its batch for ever.
type keeper struct{ batch []byte }

func (k *keeper) Append(batch []byte, _ func(error)) { k.batch = batch }
func (k *keeper) Close()                             {}

// A forgetter is a borrower that needs its batch no longer.
type forgetter struct{ keeper }

func (f *forgetter) AppendLent(batch []byte, _ *buffer.Buffer, _ func(error)) { f.batch = batch }

func somePooled() Pooled {
	records := []Record{{Sequence: 1, Count: 1, Entries: PackEntries([][]byte{[]byte("entry")})}, {Sequence: 300, Verdict: Fenced}}
	return EncodePooled(1, Boundary{}, time.Unix(1, 0), []byte("description"), records)
}

func TestAPooledBatchIsIntactAndComesWithItsHeads(t *testing.T) {
	p := somePooled()
	_, err := Check(p.Batch, 1, 0)
	require.NoError(t, err)
	require.Equal(t, "description", string(p.Batch.Description()))
	require.Equal(t, p.Batch.Heads(), p.Heads)
}

func TestOnlyABorrowersBatchIsReused(t *testing.T) {
	var outside keeper
	var builtIn forgetter
	kept, lent := somePooled(), somePooled()
	want := bytes.Clone(kept.Batch)
	Lend(&outside, kept.Batch, kept.Holder, nil)
	Lend(&builtIn, lent.Batch, lent.Holder, nil)
	kept.Release()
	lent.Release()
	require.Equal(t, want, outside.batch)
	require.Equal(t, bytes.Repeat([]byte{buffer.Poison}, len(want)), builtIn.batch)
}

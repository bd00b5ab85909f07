package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestGatewaysTakeTurnsAndEachKeepsItsOrder(t *testing.T) {
	var in inbox
	for i, sender := range []uint64{1, 1, 1, 1, 2, 2, 3} {
		in.enqueue(&submission{sender: sender, records: []batch.Record{{Sequence: uint64(i)}}, bytes: 1000})
	}
	var order []uint64
	for _, sub := range in.queue {
		order = append(order, sub.records[0].Sequence)
	}
	require.Equal(t, []uint64{0, 4, 6, 1, 5, 2, 3}, order)
}

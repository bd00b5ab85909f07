package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALateClaimDoesNotSpoilTheNextTurn(t *testing.T) {
	var current turn
	current.claimed(5, 5)
	current.bytes = 1000
	current.claimed(7, 5)
	require.EqualValues(t, 1000, current.bytes)
	current.claimed(8, 7)
	require.Zero(t, current.bytes)
	require.EqualValues(t, 9, current.began)
}

func TestASnapshotIsDueByTheSizeOfTheState(t *testing.T) {
	const GiB = 1 << 30
	for _, c := range []struct {
		setting, size, commands int64
		age                     time.Duration
		putOff, due             bool
	}{
		{size: 1000, commands: GiB - 1},
		{size: 1000, commands: GiB, due: true},
		{size: 20 * GiB, commands: 39 * GiB},
		{size: 20 * GiB, commands: 40 * GiB, due: true},
		{size: 20 * GiB, commands: GiB, age: time.Hour},
		{size: 20 * GiB, commands: 2 * GiB, age: time.Hour, due: true},
		{size: 20 * GiB, commands: 159 * GiB, age: time.Hour, putOff: true},
		{size: 20 * GiB, commands: 160 * GiB, putOff: true, due: true},
		{commands: 0, age: time.Hour},
		{setting: 1000, size: 20 * GiB, commands: 1000, due: true},
		{setting: 1000, size: 20 * GiB, commands: 1, age: time.Hour, due: true},
	} {
		current := turn{bytes: c.commands, since: time.Now().Add(-c.age)}
		require.Equal(t, c.due, current.due(&Config{SnapshotBytes: c.setting, SnapshotInterval: time.Minute}, c.size, c.putOff), "%+v", c)
	}
}

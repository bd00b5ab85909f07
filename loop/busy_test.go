package loop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALoopIsBusyFromWhenItHasLittleRestUntilASecondLater(t *testing.T) {
	var d duty
	run := func(length time.Duration, percent time.Duration) {
		for range length / time.Millisecond {
			d.note(d.seen+time.Millisecond*percent/100, true)
			d.note(d.seen+time.Millisecond*(100-percent)/100, false)
		}
	}
	run(time.Second, 60)
	require.False(t, d.busy())
	run(2*busyPeriod, 90)
	require.True(t, d.busy())
	run(busyLasts/2, 10)
	require.True(t, d.busy())
	d.note(d.seen+busyLasts, false)
	require.False(t, d.busy())
	run(busyPeriod/2, 100)
	run(busyPeriod, 0)
	require.False(t, d.busy(), "one long turn is not enough")
}

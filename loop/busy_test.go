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
	require.Equal(t, 600*time.Millisecond, d.total)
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

func TestALoopsDutyFollowsItsLastSecondOrSo(t *testing.T) {
	var d duty
	for range 4000 {
		d.note(d.seen+600*time.Microsecond, true)
		d.note(d.seen+400*time.Microsecond, false)
	}
	require.InDelta(t, 0.6, d.average, 0.02)
	d.note(d.seen+2*time.Second, false)
	require.InDelta(t, 0, d.average, 0.02)
}

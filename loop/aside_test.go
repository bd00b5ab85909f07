package loop

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatIsPutAsideLeavesTheLoopFree(t *testing.T) {
	l := Start()
	defer l.Stop()
	var order []string
	note := func(what string) func() { return func() { order = append(order, what) } }
	l.Aside(note("idle"))
	l.Post(func() {
		l.Aside(func() {
			l.Post(note("posted")) // This runs at once only on a loop that nobody holds.
			note("first")()
		})
		l.Aside(note("second"))
		note("step")()
	})
	require.Equal(t, []string{"idle", "step", "posted", "first", "second"}, order)
}

func TestWhatIsPutAsideRunsThoughTheLoopNeverRests(t *testing.T) {
	l := Start()
	defer l.Stop()
	var spin func()
	spin = func() { l.Soon(spin) }
	l.Post(spin)
	for range 100 {
		ran := make(chan struct{})
		l.Post(func() { l.Aside(func() { close(ran) }) })
		<-ran
	}
}

package diagnostics

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestAStalledReaderLosesWholeLinesAndIsToldHowMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 3 * maxQueued / 100
		r, w := io.Pipe()
		q := &Queue{To: w}
		q.OnDropped(func(dropped int) { fmt.Fprintf(q, "dropped %d\n", dropped) })
		for i := range lines {
			fmt.Fprintf(q, "%099d\n", i)
		}
		q.Flush() // It gives up.

		var got bytes.Buffer
		go io.Copy(&got, r)
		q.Flush()
		w.Close()
		synctest.Wait()
		kept := bytes.Count(got.Bytes(), []byte("\n")) - 1
		require.InDelta(t, maxQueued/100, kept, 2)
		require.True(t, bytes.HasPrefix(got.Bytes(), fmt.Appendf(nil, "%099d\n%099d\n", 0, 1)))
		require.Equal(t, fmt.Sprintf("dropped %d\n", lines-kept), got.String()[100*kept:])
	})
}

func TestAReaderThatHasGoneFailsNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		r.Close()
		q := &Queue{To: w}
		q.OnDropped(func(int) { t.Error("the report would be lost too") })
		_, err := q.Write([]byte("line\n"))
		require.NoError(t, err)
		q.Flush()
	})
}

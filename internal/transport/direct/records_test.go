package direct

import (
	"bytes"
	"crypto/rand"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A writeLog notes the size of each write, and passes it on.
type writeLog struct {
	net.Conn
	next  interface{ Write([]byte) (int, error) }
	sizes []int
}

func (l *writeLog) Write(b []byte) (int, error) {
	l.sizes = append(l.sizes, len(b))
	return l.next.Write(b)
}

func TestAQuietLineSendsSmallRecordsInFewSystemCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wire bytes.Buffer
		socket := &writeLog{next: &wire}
		beneath := &cork{Conn: socket}
		records := &writeLog{next: beneath}
		w, message := &recordWriter{Conn: records, beneath: beneath}, make([]byte, 3*corkBytes-1)
		rand.Read(message)
		for _, quiet := range []bool{true, false, true} {
			if quiet {
				time.Sleep(2 * quietAfter)
			}
			wire.Reset()
			socket.sizes, records.sizes = nil, nil
			_, err := w.Write(message)
			require.NoError(t, err)
			require.True(t, bytes.Equal(message, wire.Bytes()))
			require.Len(t, socket.sizes, 3)
			require.Equal(t, quiet, slices.Max(records.sizes) == smallRecord)
		}
	})
}

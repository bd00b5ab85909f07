package mesh

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// The kernel's pacing stands in for a link that carries a tenth of what is sent.
func TestAPathThatIsTooSlowShowsItsQueue(t *testing.T) {
	a, b := start(t, "c", "a"), start(t, "c", "b")
	paced := net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) {
			assert.NoError(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, 200<<10))
		})
	}}
	a.config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		return paced.DialContext(ctx, "tcp", address)
	}
	a.SetAddress("b", b.address)
	assert.Zero(t, a.Queued("b"))
	frame := rpc.Frame{Lane: rpc.Spread, Blobs: [][]byte{make([]byte, 2*minSpread)}}
	for deadline, due := time.After(testTimeout), time.Tick(4*time.Millisecond); a.Queued("b") < 10*time.Millisecond; {
		select {
		case <-due:
			a.Send("b", frame)
		case <-b.frames:
		case <-deadline:
			t.Fatal("no queue has shown")
		}
	}
}

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// startUnread starts a command whose output is a pipe that is full, or whose reader has gone.
func startUnread(t *testing.T, cmd *exec.Cmd, gone bool) {
	r, w, err := os.Pipe()
	require.NoError(t, err)
	defer w.Close()
	t.Cleanup(func() { r.Close() })
	if gone {
		require.NoError(t, r.Close())
	} else {
		require.NoError(t, w.SetWriteDeadline(time.Now().Add(time.Second)))
		_, err = w.Write(make([]byte, 4<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = w, w, localcluster.ChildAttributes()
	require.NoError(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
}

func TestNoServiceEndsOrWaitsForTheReaderOfItsOutput(t *testing.T) {
	t.Parallel()
	for _, gone := range []bool{false, true} {
		t.Run(fmt.Sprint("gone=", gone), func(t *testing.T) {
			t.Parallel()
			c := start(t, small)
			log := c.createLog(t, "orders", nil, "first")
			c.createLog(t, "db", nil)
			c.awaitAllHealthy(t)
			ready := func(base string) func() bool {
				return func() bool {
					answer, err := (&http.Client{Timeout: 5 * time.Second}).Get(base + "/readyz")
					return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
				}
			}

			n3 := c.Node("n3")
			n3.Stop()
			node := exec.Command(n3.Command[0], n3.Command[1:]...)
			startUnread(t, node, gone)
			await(t, "n3 is ready", ready(n3.HTTP))
			requireAppend(t, log, "second", 1)
			requireEntries(t, []string{"first", "second"}, readAll(t, dial(t, []string{n3.Endpoint}).Log("orders")), "n3")

			address := fmt.Sprint("127.0.0.1:", localtest.Ports(t))
			db := c.command(t).lasting().prepare([]string{"db", "--log", "db", "--dir", t.TempDir(), "--single-replica", "--listen", address})
			startUnread(t, db, gone)
			await(t, "the database is ready", ready("http://"+address))

			for _, service := range []*exec.Cmd{db, node} {
				require.NoError(t, service.Process.Signal(syscall.SIGTERM))
				require.NoError(t, service.Wait())
			}
		})
	}
}

//go:build !race

package e2e

// The name "LOG/ID" is the prefix of that log's segments without its head. It must not reach the metadata store: a node whose
// mirror is a moment behind would keep those segments for the next head, which they do not fit.

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestALogNameWithASlashDoesNotWedgeANodeThatWasPaused(t *testing.T) {
	c := startSecure(t, localcluster.Config{Nodes: 5})
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n3"}, Pin: new(true)}, "first")
	n5, guest, operator := c.Node("n5"), c.issue(t, "guest", "read:orders*"), c.issue(t, "operator", "cluster")
	name := fmt.Sprintf("orders/%016x", must(log.Bounds(bounded(t)))(t).LogId)

	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	var busy sync.WaitGroup
	defer busy.Wait()
	defer stop()
	for range 20 {
		logs := api.NewLogClient(dialTLS(t, n5.Endpoint, c.trust))
		busy.Go(func() {
			for ctx.Err() == nil { // Each call fails, as it should.
				_, _ = logs.DeleteCursor(guest.on(ctx), &api.DeleteCursorRequest{Log: name, Name: "guest", Attempt: &api.Attempt{Revision: 1}})
			}
		})
	}
	busy.Go(func() {
		for ctx.Err() == nil {
			_ = n5.Signal(syscall.SIGSTOP)
			time.Sleep(600 * time.Millisecond)
			_ = n5.Signal(syscall.SIGCONT)
			time.Sleep(900 * time.Millisecond)
		}
	})
	// Meanwhile the log gets new segments, and is trimmed.
	for round := 0; ctx.Err() == nil; round++ {
		position, _ := log.Append(ctx, []byte("entry"))
		if _, _ = log.Swap(ctx, new(api.Layout)); round%3 == 0 {
			_, _ = log.Trim(ctx, position)
		}
	}
	busy.Wait()

	// Nothing has been wrong, and nobody has misbehaved, since then.
	require.True(t, n5.Running())
	conn := dialTLS(t, n5.Endpoint, c.trust)
	soon := func(call func(context.Context) error) (err error) {
		for began := time.Now(); time.Since(began) < maxOutage; time.Sleep(100 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(operator.on(t.Context()), 3*time.Second)
			err = call(ctx)
			if cancel(); err == nil {
				break
			}
		}
		return err
	}
	assert.NoError(t, soon(func(ctx context.Context) error {
		_, err := api.NewAdminClient(conn).CreateLog(ctx, &api.CreateLogRequest{Log: "invoices", RequestId: 1})
		return err
	}), "making another log through n5")
	assert.NoError(t, soon(func(ctx context.Context) error {
		_, err := api.NewLogClient(conn).Tail(ctx, &api.TailRequest{Log: "orders"})
		return err
	}), "a tail check at n5")
	status := must(c.client.Status(bounded(t)))(t)
	t.Logf("status says healthy: %v, with the problems %q", status.Healthy, status.Problems)
}

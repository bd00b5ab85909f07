package e2e

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/replica"
)

func TestOnlyAnAdminForksACustomDatabase(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	run := c.command(t)
	c.createLog(t, "orders", nil, "first")
	run.ok(append([]string{"log", "copy", "orders", "trial"}, c.ClientFlags()...)...)
	reader, admin := c.issue(t, "reader", "read:trial"), c.issue(t, "operator", "admin:trial")
	fork := []string{"db", "fork", "trial", "--custom", "--ca", c.Manifest().CA, "--access-token"}
	start := func() error {
		r, err := replica.Start(bounded(t), idleMachine{}, replica.Config{Log: c.client.Log("trial")})
		if err == nil {
			err = r.Close()
		}
		return err
	}

	require.Contains(t, run.fails(append(fork, reader.text)...), "admin")
	require.NoError(t, c.client.Log("trial").SetCursor(bounded(t), "reader.forked-at-1", math.MaxInt64))
	require.ErrorIs(t, start(), replica.ErrUnforked, "a reader may set that cursor")
	run.ok(append(fork, admin.text)...)
	require.NoError(t, start())
}

// An idleMachine has no state, and is given no commands.
type idleMachine struct{ replica.StateMachine[int] }

func (idleMachine) Apply(*replica.Batch[int]) error { return nil }
func (idleMachine) Digest() replica.Digest          { return replica.Digest{} }

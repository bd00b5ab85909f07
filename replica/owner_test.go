package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/replica"
)

func TestALogsOwnerIsCheckedWithoutItsOlderSegments(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{})
	db.expose()
	db.append(command("add"))
	db.secure()
	db.append(replica.CheckEntry(), []byte("a stray line"))
	db.nodes.Kill(db.doomed...)
	db.nodes.Restart("n1", "n2", "n3") // No node has the older entries in memory any longer.
	require.NoError(t, replica.CheckOwner(db.ctx, db.config.Log))
}

package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/replica"
)

// A replica needs admin on its log, so this entry cannot come from one of a later release.
func TestATokenThatMayOnlyAppendStopsNoReplica(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "appender-stops-replicas", "the replica has stopped") {
		return
	}
	c := startSecure(t, small)
	log := c.createLog(t, "config", nil)
	_, _ = c.as(t, c.issue(t, "app", "append:config").option()).Log("config").Append(bounded(t), []byte("\xffSR\x7f"))
	db, err := configdb.Start(bounded(t), configdb.Config{Replica: replica.Config{Log: log}})
	require.NoError(t, err)
	db.Close()
}

func TestAReplicaWithoutAStoreNeedsNoAdminToBeFoundAfterALoss(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	c.createLog(t, "config", nil)
	log := c.as(t, c.issue(t, "app", "append:config", "read:config").option()).Log("config")
	db := must(configdb.Start(bounded(t), configdb.Config{Replica: replica.Config{Log: log}, ClientURL: "http://127.0.0.1:1"}))(t)
	defer db.Close()
	await(t, "an operator's survey lists it", func() bool { return len(must(replica.Survey(bounded(t), c.client.Log("config")))(t)) == 1 })
}

func TestAReplicaOnLoopbackAlsoKeepsAppendersOutOfItsLog(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	log := c.createLog(t, "config", nil)
	c.command(t).start("db", "--log", "config", "--dir", t.TempDir(), "--listen", fmt.Sprint("127.0.0.1:", localtest.Ports(t)),
		"--ca", c.Manifest().CA, "--access-token", c.issue(t, "db", "admin:config").text)
	await(t, "only admins may append", func() bool { return must(log.Outline(bounded(t)))(t).Policy.AdminsOnly })
}

package e2e

import (
	"context"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func TestALogOnEtcdGoesOnWithoutAMemberWhoseDiskIsFull(t *testing.T) {
	withSmallDisks(t, 3, []string{"n3"}, func(c *cluster) {
		small := c.Node("n3")
		log := c.createLog(t, "orders", onEtcd)
		c.awaitEtcdWhole(t)
		for i := 0; len(c.etcdMembers(t)) == 3; i++ {
			require.Less(t, i, 4000, "the member is never dropped")
			requireAppend(t, log, bulky(i), i)
			time.Sleep(25 * time.Millisecond) // Memory is far faster than a disk, and the node looks four times a second.
		}
		must(log.Append(bounded(t), []byte("without n3")))(t)
		require.NotContains(t, string(must(os.ReadFile(small.Log))(t)), "no space left on device")

		require.NoError(t, syscall.Mount("", small.Dir, "", syscall.MS_REMOUNT, "size=4g"))
		c.awaitEtcdWhole(t)
	})
}

func TestAMigrationToEtcdWaitsForRoom(t *testing.T) {
	withSmallDisks(t, 3, []string{"n1", "n2", "n3"}, func(c *cluster) {
		resize := func(size string) {
			for _, node := range c.Nodes() {
				require.NoError(t, syscall.Mount("", node.Dir, "", syscall.MS_REMOUNT, "size="+size))
			}
		}
		resize("2g")
		c.createLog(t, "first", onEtcd)
		c.awaitEtcdWhole(t)
		log := c.createLog(t, "orders", nil)
		for i := range 20 {
			requireAppend(t, log, bulky(i), i)
		}
		swap(t, log, "etcd")
		resize("480m")
		for _, node := range c.Nodes() {
			awaitProblem(t, at(t, node), "the etcd protocol is full")
		}

		require.NoError(t, log.Migrate(bounded(t), "etcd"))
		awaitStuck(t, "the etcd protocol is full", func() (*api.Progress, error) { return log.Moving(bounded(t)) })
		require.EqualValues(t, 20, must(log.Tail(bounded(t)))(t))

		resize("2g")
		await(t, "the migration ends", func() bool { return must(log.Moving(bounded(t)))(t).Done })
	})
}

func TestALogThatFillsTheEtcdProtocolStopsNoOther(t *testing.T) {
	withSmallDisks(t, 3, []string{"n1", "n2", "n3"}, func(c *cluster) {
		greedy, modest := c.createLog(t, "greedy", onEtcd), c.createLog(t, "modest", onEtcd)
		c.awaitEtcdWhole(t)
		try := func(log *client.Log, entry string) error {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err := log.Append(ctx, []byte(entry))
			return err
		}
		for i := 0; !strings.Contains(fmt.Sprint(try(greedy, bulky(i))), "takes no appends"); i++ {
			time.Sleep(25 * time.Millisecond)
		}
		require.NoError(t, try(modest, "small"))
	})
}

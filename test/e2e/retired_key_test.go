package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

func TestARetiredMachinesKeyOpensNothing(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 4})
	n1, n4 := c.Node("n1"), c.Node("n4")
	own, leaked := must(certs.Load(n1.Certs, nil))(t).Config(), must(certs.Load(n4.Certs, nil))(t).Config()
	// Each keeps its connection, or makes another when that is closed.
	doors := func(key *tls.Config) map[string]func(context.Context) error {
		access, store := api.NewAccessClient(dialTLS(t, n1.Endpoint, key)), pb.NewKVClient(dialTLS(t, port(n1, 4), key))
		return map[string]func(context.Context) error{
			"the clients' port": func(ctx context.Context) error {
				_, err := access.MirrorAccessTokens(ctx, &api.MirrorAccessTokensRequest{Log: "log"})
				return err
			},
			"the metadata store": func(ctx context.Context) error {
				_, err := store.Range(ctx, &pb.RangeRequest{Key: []byte("k"), Serializable: true})
				return err
			},
		}
	}
	open := doors(leaked)
	for name, try := range open {
		await(t, name+" opens", func() bool { return try(bounded(t)) == nil })
	}

	_, complaint, code := c.command(t).run([]string{"node", "retire", "n4", "--wait", "--as-node", n1.Certs})
	require.Zero(t, code, complaint)
	n4.Kill()
	for name, try := range open {
		await(t, name+" is shut", func() bool { return try(bounded(t)) != nil })
	}

	n1.Kill()
	c.restart(t, n1)
	for name, try := range doors(own) {
		await(t, name+" opens to a node that serves", func() bool { return try(bounded(t)) == nil })
	}
	for name := range open {
		await(t, name+" is shut after a restart", func() bool { return doors(leaked)[name](bounded(t)) != nil })
	}
	require.True(t, n1.Running())
}

func TestARetiredMachinesKeyOpensNothingAtANewDiskOrAfterARestore(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 4})
	c.createLog(t, "orders", nil)
	run, left, backup := c.command(t), c.Nodes()[:3], filepath.Join(t.TempDir(), "backup")
	leaked := must(certs.Load(c.Node("n4").Certs, nil))(t).Config()
	opens := func(p *localcluster.Process) bool {
		conn := dialTLS(t, p.Endpoint, leaked)
		defer conn.Close()
		_, err := api.NewAccessClient(conn).MirrorAccessTokens(bounded(t), &api.MirrorAccessTokensRequest{Log: "orders"})
		return err == nil
	}
	remembered := func() bool {
		return !slices.ContainsFunc(left, func(p *localcluster.Process) bool {
			return !bytes.Contains(must(os.ReadFile(filepath.Join(p.Dir, "node.json")))(t), []byte(`"retired"`))
		})
	}
	require.True(t, opens(left[0]))
	run.ok("metadata", "backup", backup, "--as-node", left[0].Certs)
	_, complaint, code := run.run([]string{"node", "retire", "n4", "--wait", "--as-node", left[0].Certs})
	require.Zero(t, code, complaint)
	c.Node("n4").Kill()
	await(t, "the others remember the retirement", remembered)

	left[2].Kill()
	require.NoError(t, left[2].Wipe())
	c.restart(t, left[2])
	assert.False(t, opens(left[2]), "a node on a new disk lets it in")
	await(t, "that one remembers it again", remembered)

	c.restore(t, left, backup)
	for began := time.Now(); time.Since(began) < 7*time.Second; time.Sleep(100 * time.Millisecond) { // A node takes five to change its list.
		require.False(t, slices.ContainsFunc(left, opens), "a restored node lets it in")
	}
}

// n4 would join through n3, whose disk is new, before the others' manifests have told the restored store of its retirement.
func TestARetiredMachineDoesNotJoinARestoreThroughANewDisk(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 4})
	c.createLog(t, "orders", nil)
	run, n1, n4, backup := c.command(t), c.Node("n1"), c.Node("n4"), filepath.Join(t.TempDir(), "backup")
	run.ok("metadata", "backup", backup, "--as-node", n1.Certs)
	_, complaint, code := run.run([]string{"node", "retire", "n4", "--wait", "--as-node", n1.Certs})
	require.Zero(t, code, complaint)
	await(t, "n1 remembers the retirement", func() bool {
		return bytes.Contains(must(os.ReadFile(filepath.Join(n1.Dir, "node.json")))(t), []byte(`"retired"`))
	})

	c.Kill()
	require.NoError(t, errors.Join(os.RemoveAll(c.Node("n3").Dir), os.RemoveAll(n4.Dir)))
	c.prepareRestore(t, c.Nodes(), backup)
	require.NoError(t, n4.Start())
	for _, p := range c.Nodes()[:3] {
		require.NoError(t, p.Start())
	}
	for _, p := range c.Nodes()[:3] { // n4 never is.
		require.NoError(t, p.WaitReady(bounded(t)))
	}
	leaked := must(certs.Load(n4.Certs, nil))(t).Config()
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
		conn := dialTLS(t, n1.Endpoint, leaked)
		_, err := api.NewAccessClient(conn).MirrorAccessTokens(bounded(t), &api.MirrorAccessTokensRequest{Log: "orders"})
		conn.Close()
		require.Error(t, err, "n1 takes the retired key again")
	}
}

func TestANodeThatMissedARetirementRefusesTheKeyBeforeTheStoreAnswers(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 5})
	await(t, "the cluster is healthy", func() bool {
		status, err := c.client.Status(bounded(t))
		return err == nil && status.Healthy
	})
	n1, away, n5 := c.Node("n1"), c.Node("n4"), c.Node("n5")
	away.Kill()
	c.command(t).ok("node", "retire", "n5", "--as-node", n1.Certs)
	await(t, "n1 remembers the retirement", func() bool {
		return bytes.Contains(must(os.ReadFile(filepath.Join(n1.Dir, "node.json")))(t), []byte(`"retired"`))
	})
	for _, name := range []string{"n2", "n3", "n5"} {
		c.Node(name).Kill()
	}
	require.NoError(t, away.Start())
	opens := func(key *localcluster.Process) bool {
		conn := dialTLS(t, away.Endpoint, must(certs.Load(key.Certs, nil))(t).Config())
		defer conn.Close()
		_, err := api.NewAdminClient(conn).Status(bounded(t), &api.StatusRequest{})
		return err == nil
	}
	await(t, "it takes the key of a node that serves", func() bool { return opens(n1) })
	require.False(t, opens(n5))
}

func TestARetiredMachinesKeyStaysShutWhenEveryDiskThatKnewIsLost(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 4})
	c.createLog(t, "orders", nil)
	run, n1, left, backup := c.command(t), c.Node("n1"), c.Nodes()[:3], filepath.Join(t.TempDir(), "backup")
	run.ok("metadata", "backup", backup, "--as-node", n1.Certs)
	_, complaint, code := run.run([]string{"node", "retire", "n4", "--wait", "--as-node", n1.Certs})
	require.Zero(t, code, complaint)

	c.Kill()
	for _, p := range left {
		require.NoError(t, os.RemoveAll(p.Dir))
	}
	c.restore(t, left, backup)
	opens := func(key *localcluster.Process) bool {
		conn := dialTLS(t, n1.Endpoint, must(certs.Load(key.Certs, nil))(t).Config())
		defer conn.Close()
		_, err := api.NewAdminClient(conn).Status(bounded(t), &api.StatusRequest{})
		return err == nil
	}
	await(t, "it takes the key of a node that serves", func() bool { return opens(n1) })
	require.False(t, opens(c.Node("n4")), "n1 takes the retired key")
}

func TestARestoredClusterLetsANodeInOnceTheOperatorNamesIt(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 4})
	c.createLog(t, "orders", nil)
	run, n1, n4 := c.command(t), c.Node("n1"), c.Node("n4")
	run.ok("node", "admit", "n9", "--as-node", n1.Certs) // Before a restore, that shuts nobody out.
	run.ok("status", "--wait", "--as-node", n4.Certs)

	c.Kill()
	c.prepareRestore(t, c.Nodes())
	require.NoError(t, n4.Start())
	c.startReady(t, c.Nodes()[:3])
	await(t, "status says whom to admit", func() bool {
		status, _, _ := run.run([]string{"status", "--as-node", n1.Certs})
		return strings.Contains(status, "'switchyard node admit n4'")
	})
	await(t, "n4 says so too", func() bool {
		return bytes.Contains(must(os.ReadFile(n4.Log))(t), []byte("'switchyard node admit n4'"))
	})
	run.ok("node", "admit", "n4", "--as-node", n1.Certs)
	require.NoError(t, n4.WaitReady(bounded(t)))

	c.Kill()
	c.restart(t, c.Nodes()...)
	require.Equal(t, "0\n", run.ok("tail", "orders", "--as-node", n4.Certs))
}

func TestARestoreThatNamesARetiredInitialMemberSaysSoAndBeginsWithoutIt(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 4})
	c.createLog(t, "orders", nil)
	n1, n4, left := c.Node("n1"), c.Node("n4"), c.Nodes()[:3]
	_, complaint, code := c.command(t).run([]string{"node", "retire", "n4", "--wait", "--as-node", n1.Certs})
	require.Zero(t, code, complaint)
	for _, p := range left { // One that had not heard would found the cluster with n4.
		await(t, p.Name+" remembers the retirement", func() bool {
			return bytes.Contains(must(os.ReadFile(filepath.Join(p.Dir, "node.json")))(t), []byte(`"retired"`))
		})
	}
	c.Kill()
	wrong := []*localcluster.Process{n4, n1, c.Node("n2")}
	c.prepareRestore(t, wrong)
	before := len(must(os.ReadFile(n1.Log))(t))
	for _, p := range wrong {
		require.NoError(t, p.Start())
	}
	await(t, "n1 says why it waits", func() bool {
		return bytes.Contains(must(os.ReadFile(n1.Log))(t)[before:], []byte(`: node n4 has been retired`))
	})

	c.restore(t, left)
	await(t, "the log is back", func() bool {
		out, _, _ := c.command(t).run([]string{"tail", "orders", "--as-node", n1.Certs})
		return out == "0\n"
	})
}

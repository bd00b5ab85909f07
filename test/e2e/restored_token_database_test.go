//go:build !race

package e2e

// A restore of a secure cluster with no backup, or with one that is older than the replicas' access token, voids that
// token. The replicas must outlast that, since their memory may have writes that the log has lost.

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

func TestADatabaseKeepsItsWritesThroughARestoreThatLacksItsToken(t *testing.T) {
	t.Parallel()
	for _, backup := range []string{"a backup with the token", "an older backup", "no backup"} {
		t.Run(backup, func(t *testing.T) {
			t.Parallel()
			restoreUnderADatabase(t, backup)
		})
	}
}

func restoreUnderADatabase(t *testing.T, backup string) {
	c, dir := startSecure(t, localcluster.Config{Nodes: 5}), t.TempDir()
	file, tokenFile := filepath.Join(dir, "backup"), filepath.Join(dir, "db.token")
	operator := func(args ...string) string {
		stdout, stderr, exitCode := c.command(t).run(append(args, "--as-node", c.Node("n1").Certs))
		require.Zero(t, exitCode, "%v: %s", args, stderr)
		return stdout
	}
	newToken := func() {
		require.NoError(t, os.WriteFile(tokenFile, []byte(operator("access", "create", "db", "--grant", "admin:config")), 0o600))
	}
	c.createLog(t, "config", on("n3", "n4", "n5"))
	operator("metadata", "backup", file)
	newToken()
	if backup == "a backup with the token" {
		require.NoError(t, os.Remove(file))
		operator("metadata", "backup", file)
	}

	port, snapshots := localtest.Ports(t), blobtest.Directory(t)
	var replicas []*localcluster.Process
	for i := range 2 {
		p := localcluster.Database(fmt.Sprint("db", i+1), dir, port+i)
		p.Command = []string{
			localtest.Binary(t), "db", "--log", "config", "--listen", p.Endpoint, "--endpoints", strings.Join(c.Endpoints(), ","),
			"--snapshots", snapshots, "--recovery-delay", "3s", "--ca", c.Manifest().CA, "--access-token-file", tokenFile,
		}
		require.NoError(t, p.Start())
		t.Cleanup(p.Kill)
		require.NoError(t, p.WaitReady(bounded(t)))
		replicas = append(replicas, p)
	}
	get := &pb.RangeRequest{Key: []byte("role")}
	kv := pb.NewKVClient(dialBare(t, replicas[0]))
	must(kv.Put(bounded(t), &pb.PutRequest{Key: get.Key, Value: []byte("nobody")}))(t)
	require.Len(t, must(pb.NewKVClient(dialBare(t, replicas[1])).Range(bounded(t), get))(t).Kvs, 1)

	// The log's disks are gone with the metadata store.
	c.Kill()
	nodes := c.Nodes()[:3]
	require.NoError(t, nodes[2].Wipe())
	if backup == "no backup" {
		c.prepareRestore(t, nodes)
	} else {
		c.prepareRestore(t, nodes, file)
	}
	for _, p := range nodes {
		require.NoError(t, p.Start())
	}
	if backup != "no backup" { // With n3's old disk, they could be the majority that saved a revocation.
		operator("node", "retire", "n4")
		operator("node", "retire", "n5")
	}
	if backup == "a backup with the token" {
		confirmTheRest(operator)
	} else {
		newToken() // as soon as there is a cluster to make it in
	}
	await(t, "status advises to accept the loss", func() bool {
		status := operator("status")
		if strings.Contains(status, "log confirm config") {
			operator("log", "confirm", "config")
		}
		return strings.Contains(status, "accept-loss config")
	})
	_, advice, _ := strings.Cut(operator("log", "accept-loss", "config", "--from", "0"), "  switchyard ")
	operator(strings.Fields(advice)...)

	c.command(t).vouchOnceAlike("config", 2, "--as-node", c.Node("n1").Certs)
	await(t, "the database serves again", func() bool {
		for _, p := range replicas {
			if !p.Running() {
				lines := strings.Split(strings.TrimSpace(string(must(os.ReadFile(p.Log))(t))), "\n")
				assert.Fail(t, "a replica that was left running has exited", "%s: %s", p.Name, lines[len(lines)-1])
				require.NoError(t, p.Start())
			}
		}
		soon, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		resp, err := kv.Range(soon, get)
		if err == nil {
			require.Len(t, resp.Kvs, 1, "the acknowledged write, which both replicas held")
		}
		return err == nil && !slices.ContainsFunc(replicas, func(p *localcluster.Process) bool { return !p.Running() })
	})
}

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARunningCommandFollowsTheClusterToANewAuthority(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	c.createLog(t, "a", nil)
	run, next, token := c.command(t), t.TempDir(), c.issue(t, "root", "cluster")
	run.ok("certs", "--dir", next, "n1=127.0.0.1", "n2=127.0.0.1", "n3=127.0.0.1")
	read := func(path ...string) []byte { return must(os.ReadFile(filepath.Join(path...)))(t) }
	write := func(content []byte, path ...string) {
		require.NoError(t, os.WriteFile(filepath.Join(path...), content, 0o600))
	}
	args := []string{"append", "a", "--ca", c.Manifest().CA, "--access-token", token.text}
	running := run.lasting().start(append(args, "--timeout", "10s")...)
	running.send("before")
	require.Equal(t, "0", running.next())
	c.createLog(t, "b", nil)
	asNode := run.lasting().start("append", "b", "--as-node", c.Node("n1").Certs, "--timeout", "30s")
	asNode.send("before")
	require.Equal(t, "0", asNode.next())

	both := slices.Concat(read(next, "ca.crt"), read(c.Manifest().CA))
	write(both, c.Manifest().CA)
	c.Kill()
	for _, p := range c.Nodes() {
		write(both, p.Certs, "ca.crt")
		write(read(next, p.Name, "tls.key"), p.Certs, "tls.key")
		write(read(next, p.Name, "tls.crt"), p.Certs, "tls.crt")
		require.NoError(t, p.Start())
	}
	require.Equal(t, "1\n", run.with("new\n").ok(args...))
	running.send("after")
	require.Equal(t, "2", running.next())
	asNode.send("after")
	require.Equal(t, "1", asNode.next())
}

package e2e

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// awaitOneDiagnosis waits until the first problem at each of some nodes is the same, and returns it.
func awaitOneDiagnosis(t *testing.T, nodes []*localcluster.Process, flags ...string) (line string) {
	t.Helper()
	await(t, "every node says that a vouch is needed", func() bool {
		lines := map[string]bool{}
		for _, p := range nodes {
			stdout, _, _ := command{t: t, endpoints: []string{p.Endpoint}}.run(append([]string{"status"}, flags...))
			_, problems, _ := strings.Cut(stdout, "  - ")
			line, _, _ = strings.Cut(problems, "\n")
			lines[line] = true
		}
		return len(lines) == 1 && strings.HasSuffix(line, " [VOUCH_NEEDED]")
	})
	return strings.TrimSuffix(line, " [VOUCH_NEEDED]")
}

func TestOneCommandEndsTheWaitAfterARebootBesideADeadNode(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	cmd := c.command(t)
	log := c.createLog(t, "orders", on(), "before")
	cmd.finishes("status", "--wait")
	require.Equal(t, "no node waits for a vouch\n", cmd.ok("node", "vouch", "--all"))
	c.Node("n3").Kill()
	c.Node("n2").Kill()
	c.Node("n2").LoseMemo()
	require.NoError(t, c.Node("n2").Start())

	diagnosis := awaitOneDiagnosis(t, c.Nodes()[:2])
	require.Equal(t, "n2 restarted, and only n3 could rule out an older disk: bring back n3, or if no disk was put back, run 'switchyard node vouch --all'", diagnosis)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	require.EqualError(t, c.client.CreateLog(ctx, "other", nil), "no answer in time; an operator is needed: "+diagnosis)
	require.Equal(t, "vouched for n2\n", cmd.ok("node", "vouch", "--all"))
	requireService(t, log, 1)
}

func TestAfterAPowerCutWithTLSEveryCallerIsToldTheOneCommand(t *testing.T) {
	t.Parallel()
	config := tolerantCluster(3)
	config.Secure = true
	c := localtest.Start(t, config)
	cmd, up := command{t: t, endpoints: c.Endpoints()}, c.Nodes()[:2]
	asNode := []string{"--as-node", up[0].Certs}
	withToken := []string{"--ca", filepath.Join(up[0].Certs, "ca.crt"), "--access-token-file", filepath.Join(c.Dir(), "admin.token")}
	cmd.ok(append([]string{"log", "create", "orders"}, withToken...)...)
	cmd.with("before\n").ok(append([]string{"append", "orders"}, withToken...)...)
	cmd.finishes(append([]string{"status", "--wait"}, asNode...)...)
	(&cluster{Cluster: c}).cutPower()
	for _, p := range up {
		require.NoError(t, p.Start())
	}

	await(t, "both wait", func() bool { return strings.HasPrefix(awaitOneDiagnosis(t, up, asNode...), "n1 and n2 ") })
	diagnosis := awaitOneDiagnosis(t, up, withToken...)
	require.Contains(t, diagnosis, "'switchyard node vouch --all --as-node CERTS'")
	require.Contains(t, cmd.fails(append([]string{"tail", "orders", "--timeout", "5s"}, withToken...)...), "switchyard tail: an operator is needed: "+diagnosis)
	for _, which := range []string{"--all", "n1"} {
		require.Contains(t, cmd.fails(append([]string{"node", "vouch", which}, withToken...)...), "run this on a node, with --as-node")
	}
	require.Equal(t, "vouched for n1\nvouched for n2\n", cmd.ok(append([]string{"node", "vouch", "--all"}, asNode...)...))
	require.Equal(t, "before\n", cmd.ok(append([]string{"read", "orders"}, withToken...)...))
}

func TestAVouchForAllLeavesOutANodeThatHasMoved(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	c.command(t).finishes("status", "--wait")
	n1, n2 := c.Node("n1"), c.Node("n2")
	c.Node("n3").Kill()
	n2.Kill()
	n2.MoveTo(localtest.Ports(t))
	n2.Command = append(n2.Command[:slices.Index(n2.Command, "--initial-members")], "--join", n1.Endpoint)
	require.NoError(t, n2.Start())
	awaitProblem(t, at(t, n2), "switchyard node vouch n2")

	cmd := command{t: t, endpoints: []string{n2.Endpoint}}
	stdout, stderr, code := cmd.run([]string{"node", "vouch", "--all"})
	require.Empty(t, stdout)
	require.Contains(t, stderr, "was left out (n2)")
	require.NotZero(t, code)
	cmd.ok("node", "vouch", "n2")
	cmd.ok("log", "create", "orders")
}

// n3 runs, but is cut off. It cannot know that n2 waits, and after its own reboot it asks for a word that the cluster does not need.
func TestVouchingForAllGoesByANodeThatHearsAMajority(t *testing.T) {
	t.Parallel()
	cl := startCuttable(t, 3, "--repair-after", "1h")
	cl.command(t).finishes("status", "--wait")
	n1, n2, n3 := cl.Node("n1"), cl.Node("n2"), cl.Node("n3")
	reboot := func(p *localcluster.Process) {
		p.Kill()
		p.LoseMemo()
		cl.revive(t, p)
	}
	requireNoWordFromN3 := func() {
		awaitProblem(t, at(t, n3), "too many nodes are down")
		stdout, _, code := command{t: t, endpoints: []string{n3.Endpoint}}.run([]string{"node", "vouch", "--all", "--timeout", "8s"})
		require.Empty(t, stdout)
		require.NotZero(t, code)
	}
	cl.cutOff(n3)
	reboot(n2)
	awaitOneDiagnosis(t, cl.Nodes()[:2])
	requireNoWordFromN3()
	all := command{t: t, endpoints: []string{n3.Endpoint, n1.Endpoint, n2.Endpoint}}
	require.Equal(t, "vouched for n2\n", all.ok("node", "vouch", "--all"))
	require.NoError(t, at(t, n1, n2).CreateLog(bounded(t), "orders", nil))

	reboot(n3)
	requireNoWordFromN3()
	require.Equal(t, "no node waits for a vouch\n", all.ok("node", "vouch", "--all"))
}

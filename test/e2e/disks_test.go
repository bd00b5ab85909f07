package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
)

// undecided is how long nodes get to make a decision that they must not make.
// On a slow machine it proves little, so the tests also ask why they have not.
const undecided = 4 * time.Second

// A cuttable is a cluster whose links can be cut.
type cuttable struct {
	*cluster
	network *partition.Network
}

func startCuttable(t *testing.T, nodes int, nodeArgs ...string) *cuttable {
	c := cuttableOf(t, localcluster.Config{Nodes: nodes, NodeArgs: nodeArgs}, start)
	c.awaitAllHealthy(t)
	return c
}

// cuttableOf has begin start a cluster whose links can be cut.
func cuttableOf(t *testing.T, config localcluster.Config, begin func(*testing.T, localcluster.Config) *cluster) *cuttable {
	if runtime.GOOS != "linux" {
		t.Skip("cutting links needs /proc")
	}
	n, err := partition.New()
	require.NoError(t, err)
	t.Cleanup(n.Close)
	config.Advertise = func(name string, port int) int {
		front, err := n.Front(name, port)
		require.NoError(t, err)
		return front
	}
	c := begin(t, config)
	for _, p := range c.Nodes() {
		n.Know(p.Name, p.PID())
	}
	return &cuttable{c, n}
}

// cutOff cuts some nodes off from the rest. What is sent meanwhile is lost.
func (c *cuttable) cutOff(some ...*localcluster.Process) (heal func()) {
	rest := slices.DeleteFunc(c.Nodes(), func(p *localcluster.Process) bool { return slices.Contains(some, p) })
	undo := c.network.Cut(slices.Concat(partition.Links(some, rest), partition.Links(rest, some)))
	return func() { undo(true) }
}

func (c *cuttable) revive(t *testing.T, p *localcluster.Process) {
	require.NoError(t, p.Start())
	c.network.Know(p.Name, p.PID())
}

func at(t *testing.T, nodes ...*localcluster.Process) *client.Client {
	var endpoints []string
	for _, p := range nodes {
		endpoints = append(endpoints, p.Endpoint)
	}
	return dial(t, endpoints)
}

// awaitAllHealthy waits until no node knows of a problem.
func (c *cluster) awaitAllHealthy(t *testing.T) {
	t.Helper()
	for _, p := range c.Nodes() {
		client := at(t, p)
		await(t, p.Name+" finds the cluster healthy", func() bool {
			status, err := client.Status(bounded(t))
			require.NoError(t, err)
			return status.Healthy && len(status.Nodes) == len(c.Nodes())
		})
	}
}

func awaitProblem(t *testing.T, c *client.Client, text string) {
	t.Helper()
	await(t, "the status says "+text, func() bool {
		status, err := c.Status(bounded(t))
		require.NoError(t, err)
		return strings.Contains(findings(status), text)
	})
}

// vouchBesideEmptied gives the operator's word for two of three voters that have restarted, once each says that it needs that.
// Only the third could have told that neither has lost its last writes.
func vouchBesideEmptied(t *testing.T, emptied *localcluster.Process, intact ...*localcluster.Process) {
	t.Helper()
	for _, p := range intact {
		awaitProblem(t, at(t, p), "that of "+emptied.Name+", and "+emptied.Name+" has lost its data")
	}
	for _, p := range intact {
		require.NoError(t, at(t, p).VouchNode(bounded(t), p.Name))
	}
}

// disks are the ways in which a node may come back. Each is prepared while the node runs.
var disks = map[string]func(*testing.T, *localcluster.Process) (corrupt func() error){
	"empty": func(_ *testing.T, p *localcluster.Process) func() error { return p.Wipe },
	"older": func(t *testing.T, p *localcluster.Process) func() error {
		rollBack, err := p.Snapshot()
		require.NoError(t, err)
		return rollBack
	},
}

// outliveTheWindow lets a node count on from a snapshot, so that the others can refute it.
func outliveTheWindow() { time.Sleep(4 * vouch.Tick) }

// vouchAsTold runs each 'node vouch' that the status advises, until the log answers a tail check. It returns the nodes that were named.
func (c *cluster) vouchAsTold(t *testing.T, log string, up ...*localcluster.Process) (named []string) {
	t.Helper()
	advice, through := regexp.MustCompile(`switchyard node vouch (n\d+)`), at(t, up...)
	await(t, "the status has named what ends the wait", func() bool {
		if status, err := through.Status(bounded(t)); err == nil {
			for _, match := range advice.FindAllStringSubmatch(findings(status), -1) {
				require.NoError(t, through.VouchNode(bounded(t), match[1]))
				named = append(named, match[1])
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := through.Log(log).Tail(ctx)
		return err == nil
	})
	return slices.Compact(slices.Sorted(slices.Values(named)))
}

// Under five nodes, those that return hold the same bytes as if one had been down and another had gone back to that moment.
func TestAfterAPowerCutWithOneMachineLost(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 4, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			config := small
			config.Nodes = nodes
			c := start(t, config)
			c.awaitAllHealthy(t)
			log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n3"}})
			load := startLoad(t, c.Endpoints(), "orders")
			load.advance()
			lost := c.Node(openSegment(t, log).Sequencer)
			if nodes == 4 && lost.Name == "n4" { // A false failover has moved the log to the node that is no voter, for which the store would not wait.
				lost = c.Node("n1")
			}
			rest := slices.DeleteFunc(c.Nodes(), func(p *localcluster.Process) bool { return p == lost })

			for round := range 2 {
				c.cutPower()
				for _, p := range rest {
					require.NoError(t, p.Start())
				}
				if nodes < 5 && round == 0 {
					ctx, cancel := context.WithTimeout(t.Context(), undecided)
					_, err := at(t, rest...).Log("orders").Tail(ctx)
					cancel()
					require.Error(t, err, "a tail was decided, though a disk could be an older copy")
					require.NotEmpty(t, c.vouchAsTold(t, "orders", rest...))
				} else if nodes < 5 { // The lost machine may have been replaced by now.
					c.vouchAsTold(t, "orders", rest...)
				}
				load.advance()
			}
			c.requireAgreement(t, "orders", load.finish())
		})
	}
}

// requireNoDecision shows that a member on a lesser disk and one that knows no better do not make a log that exists again.
func (c *cuttable) requireNoDecision(t *testing.T, lesser, other *localcluster.Process) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), undecided)
	defer cancel()
	requireError(t, api.Error_UNKNOWN, at(t, other, lesser).CreateLog(ctx, "orders", nil))
	awaitProblem(t, at(t, lesser), "the metadata member on "+lesser.Name+" is held back")
}

func TestAMetadataMemberDoesNotVoteFromALesserDisk(t *testing.T) {
	t.Parallel()
	for kind, prepare := range disks {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			cl := startCuttable(t, 3)
			a, b, c := cl.Node("n1"), cl.Node("n2"), cl.Node("n3")

			heal := cl.cutOff(c)
			corrupt := prepare(t, a)
			require.NoError(t, at(t, a, b).CreateLog(bounded(t), "orders", nil))
			requireAppend(t, at(t, a, b).Log("orders"), "acknowledged", 0)
			outliveTheWindow()
			a.Kill()
			require.NoError(t, corrupt())
			healB := cl.cutOff(b)
			heal()
			cl.revive(t, a)

			cl.requireNoDecision(t, a, c)
			healB()
			require.NoError(t, cl.WaitReady(bounded(t)))
			cl.requireAgreement(t, "orders", []string{"acknowledged"})

			// It gets a new membership, and its vote counts again.
			cl.awaitMembers(t, "n1", "n2", "n3")
			b.Kill()
			require.NoError(t, at(t, a, c).CreateLog(bounded(t), "more", nil))
		})
	}
}

// Replicas a and b acknowledge an entry while cut off from c and the metadata store. On five nodes or more they
// need a witness for that, which goes wherever b does.
func TestAReplicaDoesNotDecideATailFromALesserDisk(t *testing.T) {
	t.Parallel()
	for nodes, names := range map[int][]string{4: {"n4", "n1", "n2"}, 7: {"n6", "n7", "n5", "n4"}} {
		for kind, prepare := range disks {
			t.Run(fmt.Sprintf("%s, of %d nodes", kind, nodes), func(t *testing.T) {
				t.Parallel()
				cl := startCuttable(t, nodes)
				a, b, c := cl.Node(names[0]), cl.Node(names[1]), cl.Node(names[2])
				withB := []*localcluster.Process{b}
				for _, witness := range names[3:] {
					withB = append(withB, cl.Node(witness))
				}
				log := cl.createLog(t, "orders", &api.Layout{Nodes: []string{b.Name, a.Name, c.Name}}, "first")
				require.ElementsMatch(t, names[:3], openSegment(t, log).Nodes)

				// The metadata store is with c, so the segment stays where it is.
				heal := cl.cutOff(append(withB, a)...)
				corrupt := prepare(t, a)
				requireAppend(t, at(t, b).Log("orders"), "acknowledged", 1)
				outliveTheWindow()
				a.Kill()
				require.NoError(t, corrupt())
				healB := cl.cutOff(withB...)
				heal()
				cl.revive(t, a)
				require.NoError(t, a.WaitReady(bounded(t)))

				ctx, cancel := context.WithTimeout(t.Context(), undecided)
				defer cancel()
				_, err := at(t, c, a).Log("orders").Tail(ctx)
				requireError(t, api.Error_UNKNOWN, err)
				awaitProblem(t, at(t, c), "the tail cannot be decided")

				healB()
				requireAppend(t, log, "last", 2)
				cl.requireAgreement(t, "orders", []string{"first", "acknowledged", "last"})
			})
		}
	}
}

// The rest would vouch for a's disk from just after the cut, so a and b must not acknowledge anything.
func TestTwoReplicasAloneAcknowledgeNothingOnFiveNodesOrMore(t *testing.T) {
	t.Parallel()
	cl := startCuttable(t, 6)
	a, b, c := cl.Node("n4"), cl.Node("n5"), cl.Node("n6")
	cl.createLog(t, "orders", &api.Layout{Nodes: []string{"n5", "n4", "n6"}}, "first")

	heal := cl.cutOff(a, b)
	rollBack := must(a.Snapshot())(t)
	ctx, cancel := context.WithTimeout(t.Context(), undecided)
	defer cancel()
	_, err := at(t, b).Log("orders").Append(ctx, []byte("unwitnessed"))
	requireError(t, api.Error_UNKNOWN, err)
	awaitProblem(t, at(t, b), "fewer than two other nodes keep its count")
	// That writer waited for its tail check. An append with a key needs none, and so reaches the replicas.
	_, err = (&http.Client{Timeout: undecided}).Do(keyedAppend(t, b, "key", "unwitnessed"))
	require.ErrorIs(t, err, context.DeadlineExceeded)

	a.Kill()
	b.Kill()
	require.NoError(t, rollBack())
	heal()
	cl.revive(t, a)
	requireAppend(t, at(t, c).Log("orders"), "last", 1)
}

func TestAnOperatorVouchesForANodeWhoseWitnessIsGone(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", nil, "first")
	c.Node("n3").Kill()
	c.Node("n2").Kill()
	c.Node("n2").LoseMemo()
	require.NoError(t, c.Node("n2").Start())

	awaitProblem(t, at(t, c.Node("n1")), "waits for word from n3")
	require.Contains(t, c.command(t).fails("node", "vouch", "n9"), `no node "n9"`)
	c.command(t).ok("node", "vouch", "n2")
	requireAppend(t, log, "second", 1)
	require.NoError(t, c.WaitReady(bounded(t)))
	c.requireAgreement(t, "orders", []string{"first", "second"})
}

// n1 and n2 take an entry and a new log without n3. Then all stop, n2 stays away, and one part of n1's
// directory goes back. An operator vouches for both disks, so only the node's own record can give it away.
func TestAPartOfADirectoryThatIsPutBackAloneDecidesNothing(t *testing.T) {
	t.Parallel()
	for part, problem := range map[string]string{
		"segments":            "n1 has lost data",
		"metadata":            "its data is an older copy",
		"metadata/member/wal": "its data is an older copy",
	} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			config := small
			config.NodeArgs = []string{"--repair-after", "1h"}
			c := start(t, config)
			c.awaitAllHealthy(t)
			n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
			log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n2"}}, "first")
			rollBack := must(n1.Snapshot(part))(t)
			n3.Kill()
			requireAppend(t, log, "acknowledged", 1)
			require.NoError(t, c.client.CreateLog(bounded(t), "more", nil))
			outliveTheWindow()
			outliveTheWindow() // A member's index takes one tick to be confirmed, and another to be recorded.
			c.cutPower()
			require.NoError(t, rollBack())
			require.NoError(t, errors.Join(n1.Start(), n3.Start()))
			for _, p := range []*localcluster.Process{n1, n3} {
				await(t, p.Name+" is vouched for", func() bool { return at(t, p).VouchNode(bounded(t), p.Name) == nil })
			}

			awaitProblem(t, at(t, n1), problem)
			require.NoError(t, n2.Start())
			require.NoError(t, c.WaitReady(bounded(t)))
			if part == "segments" { // Only n1 could have told that n2 has its last writes.
				require.Equal(t, []string{"n2"}, c.vouchAsTold(t, "orders", c.Nodes()...))
			}
			c.requireAgreement(t, "orders", []string{"first", "acknowledged"})
			requireAppend(t, c.client.Log("more"), "first", 0)
			c.awaitAllHealthy(t)
		})
	}
}

func TestADirectoryThatLostOnlyItsMetadataGetsANewMembership(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", nil, "first")
	n1 := c.Node("n1")
	n1.Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(n1.Dir, "metadata")))
	c.restart(t, n1)

	c.awaitMembers(t, "n1", "n2", "n3")
	c.Node("n2").Kill()
	swap(t, log, "quorum")
	requireAppend(t, log, "second", 1)
}

func keyedAppend(t *testing.T, node *localcluster.Process, key, entry string) *http.Request {
	request := must(http.NewRequestWithContext(bounded(t), http.MethodPost, node.HTTP+"/v1/logs/orders/entries", strings.NewReader(`{"entries": ["`+entry+`"]}`)))(t)
	request.Header.Set("Idempotency-Key", key)
	return request
}

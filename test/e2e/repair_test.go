package e2e

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// five can lose two nodes, such as n4 and n5, and keep its metadata store.
func five(nodeArgs ...string) localcluster.Config {
	return localcluster.Config{Nodes: 5, NodeArgs: nodeArgs}
}

func (c *cluster) status(t *testing.T) *api.StatusResponse {
	t.Helper()
	status, err := c.client.Status(bounded(t))
	require.NoError(t, err)
	return status
}

func (c *cluster) awaitHealthy(t *testing.T) {
	t.Helper()
	var status *api.StatusResponse
	defer func() {
		if t.Failed() {
			t.Logf("the last status had %q", status.GetProblems())
		}
	}()
	await(t, "the cluster is healthy", func() bool { status = c.status(t); return status.Healthy })
}

func (c *cluster) awaitProblem(t *testing.T, text string) {
	t.Helper()
	await(t, "status says "+text, func() bool { return strings.Contains(findings(c.status(t)), text) })
}

func awaitStuck(t *testing.T, text string, progress func() (*api.Progress, error)) {
	t.Helper()
	await(t, "the work is stuck on "+text, func() bool {
		p, err := progress()
		require.NoError(t, err)
		require.False(t, p.Done)
		return strings.Contains(strings.Join(p.Stuck, "\n"), text)
	})
}

func names(t *testing.T, log *client.Log, node string) bool {
	return slices.ContainsFunc(chain(t, log), func(s *api.Segment) bool {
		return slices.Contains(s.Nodes, node) && (s.End == nil || s.Bytes > 0)
	})
}

func TestTheSegmentsOfANodeThatStaysAwayAreCopiedAgain(t *testing.T) {
	t.Parallel()
	c := start(t, five("--repair-after", "1s"))
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n3", "n4", "n5"}, SegmentBytes: 16 << 10})
	load := startLoad(t, c.Endpoints()[:3], "orders")
	await(t, "the log has some segments", func() bool { return len(chain(t, log)) > 4 })

	for _, name := range []string{"n5", "n4", "n3"} {
		c.Node(name).Kill()
		if name == "n4" { // Its copies are made again by themselves, but the last four voters of five stay until an operator retires one.
			await(t, "n4's segments are copied", func() bool { return !names(t, log, name) && c.status(t).UnderReplicatedSegments == 0 })
			c.awaitProblem(t, "bring back or retire those that are down")
			c.command(t).ok("node", "retire", name)
		}
		if name != "n3" {
			await(t, name+" is replaced", func() bool {
				status := c.status(t)
				isMember := slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Name == name && n.MetadataMember })
				return !names(t, log, name) && status.UnderReplicatedSegments == 0 && !isMember
			})
		}
	}
	load.advance()
	want := load.finish()
	c.requireAgreement(t, "orders", want)
	c.awaitProblem(t, "add a node")
	require.NotZero(t, c.status(t).UnderReplicatedSegments)

	require.NotEmpty(t, copies(t, c.Node("n5")))
	c.restart(t, c.Node("n3"), c.Node("n5"))
	c.awaitHealthy(t)
	_, err := log.Trim(bounded(t), uint64(len(want)))
	require.NoError(t, err)
	await(t, "n5 has deleted what died while it was away", func() bool { return len(copies(t, c.Node("n5"))) <= 3 })
}

func TestANodeThatReturnsEmptyIsFilledAgain(t *testing.T) {
	t.Parallel()
	c, layout := start(t, five()), &api.Layout{Replicas: 5}
	log := c.createLog(t, "orders", layout)
	want := grow(t, log, grow(t, log, nil, layout), layout)
	c.Node("n5").Kill()
	want = grow(t, log, grow(t, log, want, layout), layout) // These name it too, sealed from the start.
	require.NoError(t, os.RemoveAll(c.Node("n5").Dir))

	c.restart(t, c.Node("n5"))
	c.awaitTidy(t, log)
	c.awaitHealthy(t)
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		for _, file := range copies(t, c.Node(name)) {
			damage(t, file)
		}
	}
	c.Kill()
	c.restart(t, c.Processes()...)
	c.requireAgreement(t, "orders", want)
}

// Each sector of a copy's file ends in a checksum.
const sectorSize, sectorData = 512, 508

// find returns where text starts in a copy's file, or -1. An empty copy may be deleted meanwhile.
func find(file, text string) int {
	contents, _ := os.ReadFile(file)
	var data []byte
	for sector := range slices.Chunk(contents, sectorSize) {
		data = append(data, sector[:min(len(sector), sectorData)]...)
	}
	at := bytes.Index(data, []byte(text))
	return at/sectorData*sectorSize + at%sectorData
}

// damage flips a bit in the first of grow's entries that a file holds, if there is one.
func damage(t *testing.T, file string) bool {
	at := find(file, strings.Repeat("x", 2000))
	if at < 0 {
		return false
	}
	f, err := os.OpenFile(file, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer f.Close()
	_, err = f.WriteAt([]byte{'y'}, int64(at))
	require.NoError(t, err)
	require.NoError(t, f.Sync())
	return true
}

// Each copy in turn loses the same entry, so the log survives only if each was repaired.
func TestDamageIsRepaired(t *testing.T) {
	t.Parallel()
	for finder, args := range map[string][]string{"scrub": {"--scrub-every", "1s"}, "read": nil} {
		t.Run(finder, func(t *testing.T) {
			t.Parallel()
			c := start(t, localcluster.Config{Nodes: 3, NodeArgs: args})
			log := c.createLog(t, "orders", on())
			want := grow(t, log, grow(t, log, nil, on()), on())
			intact := func(file string) bool {
				require.FileExists(t, file)
				return find(file, want[0]) >= 0
			}
			// The entry is not in the first segment if that was replaced while it was empty.
			c.awaitHealthy(t)
			c.awaitTidy(t, log)
			var files []string
			for _, node := range c.Nodes() {
				await(t, node.Name+" has the entry in one copy", func() bool {
					holding := slices.DeleteFunc(copies(t, node), func(file string) bool { return find(file, want[0]) < 0 })
					if len(holding) == 1 {
						files = append(files, holding[0])
					}
					return len(holding) == 1
				})
			}
			for i, node := range c.Nodes() {
				c.awaitHealthy(t)
				node.Stop()
				require.True(t, damage(t, files[i]))
				require.False(t, intact(files[i]))
				c.restart(t, node)
				if finder == "read" {
					requireEntries(t, want, readAll(t, dial(t, []string{node.Endpoint}).Log("orders")), "a reader of the damage")
				}
				await(t, node.Name+" has the entry again", func() bool { return intact(files[i]) })
			}
			c.awaitHealthy(t)
			c.requireAgreement(t, "orders", want)
		})
	}
}

func TestRetiringALiveNodeAndADeadOne(t *testing.T) {
	t.Parallel()
	c := start(t, five("--repair-after", "1h"))
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n4", "n5", "n3"}, SegmentBytes: 16 << 10})
	load := startLoad(t, c.Endpoints()[:3], "orders")
	await(t, "the log has some segments", func() bool { return len(chain(t, log)) > 4 })
	cmd := c.command(t)
	require.Contains(t, cmd.fails("node", "retire", "n9"), `no node "n9"`)

	// The node that takes the request dies at once.
	require.NoError(t, dial(t, c.Endpoints()[4:]).RetireNode(bounded(t), "n4"))
	c.Node("n5").Kill()
	await(t, "n4 has retired", func() bool { return len(c.status(t).Nodes) == 4 })
	require.False(t, must(c.client.Retirement(bounded(t), "n4"))(t).Done, "n5 is dead, so the cluster cannot lose another machine")
	c.Node("n4").Kill()
	require.Equal(t, "n5 has retired: the machine is safe to remove\n", cmd.finishes("node", "retire", "n5", "--wait"))
	require.False(t, names(t, log, "n4") || names(t, log, "n5"))
	require.Contains(t, cmd.fails("node", "retire", "n5", "--cancel"), "retired already")

	load.advance()
	want := load.finish()
	c.awaitHealthy(t)
	require.Len(t, c.status(t).Nodes, 3)
	c.Node("n3").Kill()
	c.requireAgreement(t, "orders", want)
}

func TestARetirementSaysWhyItIsStuckAndCanBeCancelled(t *testing.T) {
	t.Parallel()
	c, layout := start(t, five()), &api.Layout{Replicas: 5}
	log := c.createLog(t, "orders", layout)
	grow(t, log, nil, layout)

	_, stderr, exitCode := c.command(t).run([]string{"node", "retire", "n5", "--wait", "--timeout", "3s"})
	require.Equal(t, 1, exitCode)
	require.Contains(t, stderr, "left in 2 segments")
	require.Contains(t, stderr, "too few nodes")
	c.command(t).ok("node", "retire", "n5", "--cancel")
	c.awaitHealthy(t)
	require.Equal(t, "up", c.status(t).Nodes[4].State)
}

func TestOnlyAnOperatorAcceptsALoss(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 6, NodeArgs: []string{"--repair-after", "1s"}})
	alone := func(node string) *api.Layout { return &api.Layout{Replicas: 1, Nodes: []string{node}} }
	log := c.createLog(t, "orders", alone("n1"))
	want := grow(t, log, grow(t, log, grow(t, log, nil, alone("n6")), alone("n1")), alone("n1"))
	c.Node("n6").Kill() // before the log wants three copies, or the repairers might make them in time

	// Two of the three copies of the open segment go too, with its sequencer.
	_, err := log.Swap(bounded(t), &api.Layout{Replicas: 3, Nodes: []string{"n4", "n5", "n1"}})
	require.NoError(t, err)
	requireAppend(t, log, "survives on n1", 12)
	await(t, "n1 has the entry", func() bool {
		return slices.ContainsFunc(copies(t, c.Node("n1")), func(file string) bool { return find(file, "survives on n1") >= 0 })
	})
	c.createLog(t, "scratch", alone("n5"), "entry")
	freeze(t, c.Node("n4"), c.Node("n5"))
	c.Node("n4").Kill()
	c.Node("n5").Kill()
	c.awaitProblem(t, "accept-loss orders --from 4 --to 8")
	c.awaitProblem(t, "accept-loss orders --from 12'")

	cmd := c.command(t)
	const resumption = 2_000_000_000_000
	losses := "positions 4 to 8 would be lost\npositions 13 to " + strconv.Itoa(resumption) + " would be lost\n"
	require.Contains(t, cmd.ok("log", "accept-loss", "orders", "--from", "0"), losses)
	require.EqualValues(t, 8, chain(t, log)[1].GetEnd(), "a dry run changed the chain")
	for _, loosely := range [][]string{{"--from", "0"}, {"--from", "4"}, {"--from", "5", "--to", "8"}, {"--from", "4", "--to", "7"}, {"--from", "12"}} {
		require.Contains(t, cmd.fails(append([]string{"log", "accept-loss", "orders", "--yes"}, loosely...)...), "must name exactly")
	}
	require.Equal(t, strings.ReplaceAll(losses, "would be", "are"),
		cmd.ok("log", "accept-loss", "orders", "--from", "4", "--to", "8", "--yes")+cmd.ok("log", "accept-loss", "orders", "--from", "13", "--yes"))

	// The log has forgotten its writers. A client says so once if it had to send again, and goes on.
	if position, err := log.Append(bounded(t), []byte("after")); err != nil {
		requireError(t, api.Error_EXPIRED, err)
		requireAppend(t, log, "after", resumption)
	} else {
		require.EqualValues(t, resumption, position)
	}

	var got []string
	for _, from := range []uint64{0, 8, resumption} {
		for entry, err := range log.Read(bounded(t), client.From(from)) {
			if err != nil {
				got = append(got, strconv.FormatUint(requireError(t, api.Error_LOST, err), 10))
			} else {
				got = append(got, string(entry.Data))
			}
		}
	}
	require.Equal(t, slices.Concat(want[:4], []string{"8"}, want[8:], []string{"survives on n1", strconv.Itoa(resumption), "after"}), got)
	require.Contains(t, cmd.fails("read", "orders", "--from", "5"), "the log goes on at 8")

	cmd.ok("log", "accept-loss", "scratch", "--from", "0", "--yes")
	cmd.ok("log", "delete", "scratch", "--yes")
	dead := []string{"n4", "n5", "n6"}
	for _, name := range dead { // One of them is still the fourth voter. Until that has gone, no retirement may say that the cluster could lose another machine.
		cmd.ok("node", "retire", name)
	}
	for _, name := range dead {
		cmd.finishes("node", "retire", name, "--wait")
	}
	c.awaitHealthy(t)
}

// A segment with no entries has a checkpoint all the same, and the next sequencer would wait for it for ever.
func TestALossIncludesTheSegmentsThatHadNoEntries(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	alone := func(node string) *api.Layout { return &api.Layout{Replicas: 1, Nodes: []string{node}} }
	log := c.createLog(t, "orders", alone("n1"), "kept")
	for range 2 {
		must(log.Swap(bounded(t), alone("n3")))(t)
		must(log.Tail(bounded(t)))(t)
	}
	requireAppend(t, log, "lost", 1)
	await(t, "the store has both handovers", func() bool { return len(chain(t, at(t, c.Node("n2")).Log("orders"))) == 3 })
	c.Kill() // No node has the deduplication table any more.
	require.NoError(t, c.Node("n3").Wipe())
	for _, p := range c.Nodes() {
		require.NoError(t, p.Start())
	}
	vouchBesideEmptied(t, c.Node("n3"), c.Nodes()[:2]...)
	await(t, "the loss can be named", func() bool {
		_, err := log.Loss(bounded(t), 2)
		return err == nil
	})

	c.command(t).ok("log", "accept-loss", "orders", "--from", "1", "--yes")
	require.Greater(t, must(dial(t, c.Endpoints()).Log("orders").Append(bounded(t), []byte("after")))(t), uint64(1))
}

// freeze stops processes, so that none outlives another for long enough to hand over.
func freeze(t *testing.T, processes ...*localcluster.Process) {
	for _, p := range processes {
		require.NoError(t, p.Signal(syscall.SIGSTOP))
	}
}

//go:build !race

// etcd has no checksums in its database, and gives a new member a copy of the leader's. One flipped bit on one disk must be neither believed nor spread.

package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// rotDatabase flips one bit of a text in a stopped member's database. The file may have
// the text in earlier revisions and free pages too, which nobody reads, and gets the same flip there.
func rotDatabase(t *testing.T, pattern, text string, at int, bit byte) {
	t.Helper()
	files := must(filepath.Glob(pattern))(t)
	require.Len(t, files, 1)
	rotten := []byte(text)
	rotten[at] ^= bit
	contents := must(os.ReadFile(files[0]))(t)
	require.True(t, bytes.Contains(contents, []byte(text)), "the database does not have %q", text)
	require.NoError(t, os.WriteFile(files[0], bytes.ReplaceAll(contents, []byte(text), rotten), 0o600))
}

func TestAFlippedBitInOneMetadataMemberTrimsNothing(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 7})
	c.awaitAllHealthy(t)
	layout := on("n1", "n2", "n3")
	log := c.createLog(t, "orders", layout)
	var want []string
	for range 25 {
		want = grow(t, log, want, layout)
	}
	require.EqualValues(t, 10, must(log.Trim(bounded(t), 10))(t))
	c.awaitHealthy(t)
	time.Sleep(3 * time.Second) // The segments are dated, and the chain comes to rest.

	// One member of five has the flaw. Neither it nor the node that restarts has a part in the log.
	standby := must(log.Chain(bounded(t)))(t).Successor.GetSequencer()
	idle := func(nodes []*localcluster.Process) *localcluster.Process {
		return nodes[slices.IndexFunc(nodes, func(p *localcluster.Process) bool { return p.Name != standby })]
	}
	member, other := idle(c.Nodes()[3:5]), idle(c.Nodes()[5:])
	member.Stop()
	rotDatabase(t, filepath.Join(member.Dir, "metadata", "member", "snap", "db"), `"trim":10,`, len(`"trim":`), 0x08) // 90
	c.restart(t, member)

	// A node that starts reads the chains from any member. Then an operator changes the log's policy through it.
	for range 40 {
		other.Kill()
		c.restart(t, other)
		if must(at(t, other).Log("orders").Chain(bounded(t)))(t).TrimPoint != 10 {
			break
		}
	}
	require.NoError(t, at(t, other).Log("orders").SetPolicy(bounded(t), &api.Policy{DedupWindow: durationpb.New(time.Hour)}))
	time.Sleep(2 * time.Second)
	t.Logf("the chain has %d segments, and n1 has %d copies", len(chain(t, log)), len(copies(t, c.Node("n1"))))

	var got []string
	for entry, err := range at(t, c.Node("n1")).Log("orders").Read(bounded(t), client.From(10)) {
		require.NoError(t, err, "nobody has asked to trim beyond 10, and all the disks but one are intact")
		got = append(got, string(entry.Data))
	}
	requireEntries(t, want[10:], got, "a reader")
}

// The store is made to look as 0.1.0 left it, and one member's copy has rotted since.
func TestMetadataWithoutChecksumsGetsThemAsMostMembersHaveIt(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	log := c.createLog(t, "orders", nil, "order 0")
	swap(t, log, "quorum")
	require.NoError(t, log.SetCursor(bounded(t), "reader", 1))
	c.awaitAllHealthy(t)
	stored := func(p *localcluster.Process) (_ pb.KVClient, all []*mvccpb.KeyValue) {
		host, first, _ := net.SplitHostPort(p.Endpoint)
		address := net.JoinHostPort(host, strconv.Itoa(must(strconv.Atoi(first))(t)+4))
		conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		t.Cleanup(func() { conn.Close() })
		kv := pb.NewKVClient(conn)
		await(t, "the member on "+p.Name+" answers", func() bool {
			found, err := kv.Range(bounded(t), &pb.RangeRequest{Key: []byte("switchyard/"), RangeEnd: etcd.PrefixEnd("switchyard/")})
			all = found.GetKvs()
			return err == nil
		})
		return kv, all
	}
	bare := func(value []byte) []byte { return bytes.TrimRight(value, "\t\n\r") }
	await(t, "the checksums are taken off", func() bool {
		kv, all := stored(c.Node("n1"))
		var txn pb.TxnRequest
		for _, pair := range all {
			txn.Compare = append(txn.Compare, etcd.WrittenAt(string(pair.Key), pair.ModRevision))
			txn.Success = append(txn.Success, etcd.Put(string(pair.Key), bare(pair.Value)))
		}
		return must(kv.Txn(bounded(t), &txn))(t).Succeeded
	})
	for _, p := range c.Nodes() {
		stored(p) // It has applied that.
	}
	c.Node("n1").Stop()
	rotDatabase(t, filepath.Join(c.Node("n1").Dir, "metadata", "member", "snap", "db"), `"created"`, 1, 0x10)
	c.restart(t, c.Node("n1"))
	c.Node("n2").Stop()
	c.restart(t, c.Node("n2"))

	c.awaitAllHealthy(t)
	for _, p := range c.Nodes() {
		_, all := stored(p)
		for _, pair := range all {
			require.NotEqual(t, bare(pair.Value), pair.Value, "%s has no checksum", pair.Key)
		}
		got := must(at(t, p).Log("orders").Chain(bounded(t)))(t)
		require.Equal(t, "created", got.Segments[0].Reason)
		require.EqualValues(t, 1, got.Cursors["reader"])
	}
	requireAppend(t, log, "order 1", 1)
}

// leadEtcdProtocol makes a node's member the leader, as any election may.
func (c *cluster) leadEtcdProtocol(t *testing.T, leader *localcluster.Process) {
	t.Helper()
	members := map[*localcluster.Process]pb.MaintenanceClient{}
	for _, p := range c.Nodes() {
		host, first, _ := net.SplitHostPort(p.Endpoint)
		address := net.JoinHostPort(host, strconv.Itoa(must(strconv.Atoi(first))(t)+6))
		conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
		defer conn.Close()
		members[p] = pb.NewMaintenanceClient(conn)
	}
	await(t, leader.Name+" leads the etcd protocol", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		status, err := members[leader].Status(ctx, &pb.StatusRequest{})
		if err != nil || status.Leader == status.Header.MemberId {
			return err == nil
		}
		for _, member := range members {
			_, _ = member.MoveLeader(ctx, &pb.MoveLeaderRequest{TargetID: status.Header.MemberId}) // Only the leader takes it.
		}
		return false
	})
}

func TestReplacingDisksInTurnDoesNotSpreadAFlippedBitOfTheEtcdProtocol(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--scrub-every", "1s"}})
	log := c.createLog(t, "orders", onEtcd)
	var want []string
	for i := range 1200 { // More than the members keep of their Raft log.
		want = append(want, fmt.Sprint("order ", i, " ", strings.Repeat("x", 100)))
		requireAppend(t, log, want[i], i)
	}
	swap(t, log, "etcd")
	swap(t, log, "etcd")
	c.awaitEtcdWhole(t)
	safe := func() {
		c.command(t).ok("status", "--wait", "--timeout", testTimeout.String())
	}

	flawed := c.Node("n1")
	flawed.Stop()
	rotDatabase(t, filepath.Join(flawed.Dir, "etcd", "*", "member", "snap", "db"), want[2], 50, 0x01)
	c.restart(t, flawed)
	time.Sleep(3 * time.Second) // Three periods of the scrub.
	safe()

	// The runbook "Replace a disk", one at a time.
	for _, p := range c.Nodes()[1:] {
		c.leadEtcdProtocol(t, flawed)
		p.Stop()
		require.NoError(t, p.Wipe())
		c.restart(t, p)
		safe()
	}

	for _, file := range must(filepath.Glob(filepath.Join(c.Dir(), "*", "etcd", "*", "member", "snap", "db")))(t) {
		t.Logf("%s has the entry intact: %v", file, bytes.Contains(must(os.ReadFile(file))(t), []byte(want[2])))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var got []string
	for entry, err := range log.Read(ctx) {
		require.NoError(t, err, "before each disk was replaced, status --wait said that the cluster could lose any machine")
		got = append(got, string(entry.Data))
	}
	requireEntries(t, want, got, "a reader")
}

// etcdDatabase reads the database of a node's member of the etcd protocol.
func etcdDatabase(t *testing.T, p *localcluster.Process) (path string, contents []byte) {
	for _, path := range must(filepath.Glob(filepath.Join(p.Dir, "etcd", "*", "member", "snap", "db")))(t) {
		contents, _ = os.ReadFile(path)
		return path, contents
	}
	return "", nil
}

func etcdDatabaseHas(t *testing.T, p *localcluster.Process, text string) bool {
	_, contents := etcdDatabase(t, p)
	return bytes.Contains(contents, []byte(text))
}

// rotWhileItRuns changes an entry there.
func rotWhileItRuns(t *testing.T, flawed *localcluster.Process, entry, rotten string) {
	t.Helper()
	freeze(t, flawed)
	path, contents := etcdDatabase(t, flawed)
	file := must(os.OpenFile(path, os.O_WRONLY, 0))(t)
	for at := range contents {
		if bytes.HasPrefix(contents[at:], []byte(entry)) {
			must(file.WriteAt([]byte(rotten), int64(at)))(t)
		}
	}
	require.NoError(t, errors.Join(file.Close(), flawed.Signal(syscall.SIGCONT)))
}

// A request that it took on would wait for the others to return, and then be answered from the damaged database.
func TestADamagedMemberTakesNoRequestWhileTheOthersAreDown(t *testing.T) {
	t.Parallel()
	const entry, rotten = "an entry on a bad disk", "cn entry on a bad disk"
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--scrub-every", "1s"}})
	log := c.createLog(t, "orders", onEtcd, entry)
	c.command(t).finishes("status", "--wait")
	flawed := c.Node("n3")
	host, first, _ := net.SplitHostPort(flawed.Endpoint)
	conn := must(grpc.NewClient(net.JoinHostPort(host, strconv.Itoa(must(strconv.Atoi(first))(t)+6)), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	defer conn.Close()
	read := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, CountOnly: true})
		return err
	}
	await(t, "the database has the entry", func() bool { return etcdDatabaseHas(t, flawed, entry) })
	requireAppend(t, log, "another", 1) // etcd reads its last writes from memory until there are more.
	await(t, "the member has applied that", func() bool { return read() == nil })
	c.Node("n1").Kill()
	c.Node("n2").Kill()
	awaitProblem(t, at(t, flawed), "node n1 has been down")
	awaitProblem(t, at(t, flawed), "node n2 has been down")

	await(t, "the member refuses to read", func() bool {
		rotWhileItRuns(t, flawed, entry, rotten) // A commit that was under way may have written the entry again.
		return strings.Contains(fmt.Sprint(read()), "is damaged")
	})
}

// The flaw is on the leader, and no member restarts. Reads pass over it meanwhile.
func TestTheScrubReplacesAMemberWhoseDatabaseRotsWhileItRuns(t *testing.T) {
	t.Parallel()
	const entry, rotten = "an entry on a bad disk", "cn entry on a bad disk"
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--scrub-every", "1s"}})
	c.createLog(t, "orders", onEtcd, entry)
	c.command(t).finishes("status", "--wait")
	flawed := c.Node("n2")
	c.leadEtcdProtocol(t, flawed)
	has := func(text string) bool { return etcdDatabaseHas(t, flawed, text) }
	await(t, "the database has the entry", func() bool { return has(entry) })
	rotWhileItRuns(t, flawed, entry, rotten)

	c.requireAgreement(t, "orders", []string{entry})
	await(t, "the member has a new copy", func() bool { return has(entry) && !has(rotten) })
	c.command(t).finishes("status", "--wait")
}

func TestTheLastIntactMemberReplacesBothOthers(t *testing.T) {
	t.Parallel()
	const entry = "an entry on two bad disks"
	c := start(t, small)
	c.createLog(t, "orders", onEtcd, entry)
	c.command(t).finishes("status", "--wait")
	pattern := func(p *localcluster.Process) string { return filepath.Join(p.Dir, "etcd", "*", "member", "snap", "db") }
	allHaveIt := func() bool {
		return !slices.ContainsFunc(c.Nodes(), func(p *localcluster.Process) bool {
			return !slices.ContainsFunc(must(filepath.Glob(pattern(p)))(t), func(path string) bool {
				contents, _ := os.ReadFile(path)
				return bytes.Contains(contents, []byte(entry))
			})
		})
	}
	await(t, "every database has the entry", allHaveIt)
	c.Kill()
	for _, p := range c.Nodes()[:2] {
		rotDatabase(t, pattern(p), entry, 0, 0x02)
	}
	c.restart(t, c.Nodes()...)
	c.requireAgreement(t, "orders", []string{entry})
	await(t, "every database has the entry again", allHaveIt)
	c.command(t).finishes("status", "--wait")
}

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/replica"
)

// eventually repeats a command until it succeeds, and returns what it printed.
func (c command) eventually(args ...string) (stdout string) {
	await(c.t, strings.Join(args, " "), func() bool {
		var exitCode int
		stdout, _, exitCode = c.run(args)
		return exitCode == 0
	})
	return stdout
}

// The log loses the database's first put. One transaction had failed because of that put, and another had succeeded.
func TestReplicasStopAndListTheTransactionsWhoseInputsWereLost(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	c.createLog(t, "config", nil)
	run, archive, endpoint := c.command(t), t.TempDir(), fmt.Sprint("127.0.0.1:", localtest.Ports(t))
	args := []string{"db", "--log", "config", "--dir", t.TempDir(), "--listen", endpoint, "--recovery-delay", "500ms"}
	db := run.start(args...)
	conn := must(grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	defer conn.Close()
	kv, everything := pb.NewKVClient(conn), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Serializable: true}
	must(kv.Put(bounded(t), &pb.PutRequest{Key: []byte("frozen")}, grpc.WaitForReady(true)))(t)
	for _, dir := range []string{"primary", "mirror"} {
		require.NoError(t, os.Mkdir(filepath.Join(archive, dir), 0o700))
	}
	run.finishes("archive", "config", "--to", "file://"+archive+"/primary", "--mirror", "file://"+archive+"/mirror")
	for version, key := range []string{"told-failed", "told-succeeded"} {
		resp := must(kv.Txn(bounded(t), &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: []byte("frozen"), TargetUnion: &pb.Compare_Version{Version: int64(version)}}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key)}}}},
		}))(t)
		require.Equal(t, version == 1, resp.Succeeded)
	}
	require.Contains(t, run.fails("db", "rejudge", "config"), "no replica is waiting")
	db.interrupt()

	for _, n := range c.Nodes() {
		n.Kill()
	}
	parts := must(filepath.Glob(filepath.Join(archive, "*", "*", "*.000000")))(t)
	require.NotEmpty(t, parts)
	for _, part := range parts {
		require.NoError(t, os.Remove(part))
	}
	c.restart(t, c.Nodes()...)
	_, advice, _ := strings.Cut(run.eventually("log", "accept-loss", "config", "--from", "0"), "  switchyard ")
	run.ok(strings.Fields(advice)...)

	run.start(args...)
	await(t, "the status names the command", func() bool {
		return strings.Contains(run.ok("db", "status", "config"), "\n  switchyard db vouch config ")
	})
	run.vouchOnceAlike("config", 1)
	list, advice, _ := strings.Cut(run.eventually("db", "rejudge", "config"), "  switchyard ")
	require.Contains(t, list, `if version("frozen") = 0 then put "told-failed"`)
	require.Contains(t, list, `if version("frozen") = 1 then put "told-succeeded"`)
	require.Contains(t, run.fails("db", "rejudge", "config", "--yes"), "--correction")
	require.Contains(t, run.fails("db", "rejudge", "config", "--correction", "1", "--yes"), "not 1;")
	require.Contains(t, run.ok("db", "status", "config"), "\n  switchyard db rejudge config\n")
	const imported = 1 << 55
	bump := []string{"db", "bump-revision", "config", "--imported", fmt.Sprint(imported)}
	require.Contains(t, run.fails(append(bump, "--yes")...), "db rejudge")
	_, err := kv.Range(bounded(t), everything)
	require.Error(t, err, "the replica answers before the operator has decided")

	// The database is then empty before the gap, which may have held an import.
	run.ok(strings.Fields(advice)...)
	require.Contains(t, run.eventually(bump...), "nothing has changed")
	require.Contains(t, run.fails("db", "rejudge", "config"), "db bump-revision")
	run.ok(append(bump, "--yes")...)
	resp := must(kv.Range(bounded(t), everything, grpc.WaitForReady(true)))(t)
	require.Greater(t, resp.Header.Revision, int64(imported))
	require.Len(t, resp.Kvs, 1)
	require.Equal(t, "told-failed", string(resp.Kvs[0].Key))
}

func TestOnlyAListedCommandCanBeSkippedOnceItWasApplied(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	log, run, endpoint := c.createLog(t, "config", nil), c.command(t), fmt.Sprint("127.0.0.1:", localtest.Ports(t))
	run.start("db", "--log", "config", "--dir", t.TempDir(), "--listen", endpoint, "--check-every", "200ms")
	conn := must(grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	defer conn.Close()
	kv := pb.NewKVClient(conn)
	for _, key := range []string{"first-put", "second-put"} {
		must(kv.Put(bounded(t), &pb.PutRequest{Key: []byte(key)}, grpc.WaitForReady(true)))(t)
	}
	must(kv.Txn(bounded(t), &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte("conditional"), TargetUnion: &pb.Compare_Version{}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("conditional")}}}},
	}))(t)
	must(kv.Put(bounded(t), &pb.PutRequest{Key: []byte("last-put")}))(t)
	at := func(key string) uint64 {
		return uint64(slices.IndexFunc(readAll(t, log), func(entry string) bool { return strings.Contains(entry, key) }))
	}
	skip := func(key string, more ...string) []string {
		return append([]string{"db", "skip", "config", "--yes", "--from", fmt.Sprint(at(key))}, more...)
	}
	await(t, "a report", func() bool { return len(must(replica.AppliedBy(bounded(t), log, at("last-put")))(t)) > 0 })
	require.Contains(t, run.fails(skip("conditional", "--force")...), "unknown flag")

	must(replica.Skip(bounded(t), log, at("second-put"), at("second-put")+1))(t)
	require.Contains(t, run.eventually("db", "rejudge", "config"), `put "conditional"`)
	require.Contains(t, run.fails(skip("last-put")...), "went on beyond")
	require.Contains(t, run.fails(skip("conditional", "--to", fmt.Sprint(at("last-put")+1))...), "went on beyond")
	run.ok(skip("conditional")...)
	await(t, "only the first put and the last are left", func() bool {
		resp, err := kv.Range(bounded(t), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
		return err == nil && len(resp.Kvs) == 2 && string(resp.Kvs[0].Key) == "first-put" && string(resp.Kvs[1].Key) == "last-put"
	})
}

func TestADatabasesVersionRisesOnlyWhenTheOperatorConfirms(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	log, run := c.createLog(t, "config", nil), c.command(t)
	upgrades := func() int {
		return strings.Count(strings.Join(readAll(t, log), ""), "\xffSR\x01"+strings.Repeat("\x00", 16)+"\x11")
	}
	require.Contains(t, run.fails("db", "upgrade", "config", "--yes"), "no replica")

	older := must(replica.Start(bounded(t), olderMachine{}, replica.Config{Log: log, Name: "older", CommandVersion: 3}))(t)
	defer older.Close()
	await(t, "the older replica is named", func() bool {
		return strings.Contains(run.fails("db", "upgrade", "config", "--yes"), "older does not know")
	})
	older.Close()
	// The stand-in is another state machine. A real older replica leaves such a report, by which the log is the database's.
	must(log.Append(bounded(t), []byte("\xffSR\x03"+`{"Name":"older","Version":2,"Commands":3}`)))(t)

	run.start("db", "--log", "config", "--dir", t.TempDir(), "--listen", fmt.Sprint("127.0.0.1:", localtest.Ports(t)))
	require.Contains(t, run.eventually("db", "upgrade", "config"), "nothing has changed")
	require.Zero(t, upgrades())
	run.eventually("db", "upgrade", "config", "--yes")
	require.NotZero(t, upgrades())
}

// An olderMachine only reports. It meets no command, and has no store for snapshots.
type olderMachine struct{ replica.StateMachine[bool] }

func (olderMachine) Digest() replica.Digest { return replica.Digest{} }

func TestAWriteThatNoReportCoversYetCannotBeSkipped(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	log := c.createLog(t, "accounts", nil)
	r := must(replica.Start(bounded(t), new(account), replica.Config{Log: log, ReportInterval: time.Hour}))(t)
	defer r.Close()
	await(t, "the check at its start", func() bool { return len(must(replica.AppliedBy(bounded(t), log, 0))(t)) > 0 })
	position := must(r.Propose(bounded(t), []byte("open")))(t)
	require.Contains(t, c.command(t).fails("db", "skip", "accounts", "--from", fmt.Sprint(position), "--yes"), "went on beyond")
}

func TestASkipAsksAboutAWriteWhoseReplicaDiedBeforeItReported(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	log, run := c.createLog(t, "accounts", nil), c.command(t)
	config := replica.Config{Log: log, ReportInterval: time.Hour}
	r := must(replica.Start(bounded(t), &account{open: true}, config))(t)
	defer r.Close()
	await(t, "the check at its start", func() bool { return len(must(replica.AppliedBy(bounded(t), log, 0))(t)) > 0 })
	paid := must(r.Propose(bounded(t), []byte("pay in")))(t)
	r.Close()

	skip := []string{"db", "skip", "accounts", "--from", fmt.Sprint(paid), "--yes"}
	require.Contains(t, run.fails(skip...), "may have been acknowledged")
	_, err := replica.Start(bounded(t), new(account), config)
	require.ErrorContains(t, err, "there is no account")
	require.Contains(t, run.fails(skip...), `"pay in"`, "another replica's failure does not show what the proposer did")

	run.ok(append(skip, "--accept-loss")...)
	require.NoError(t, must(replica.Start(bounded(t), new(account), config))(t).Close())
}

func TestASkipAsksNothingAboutACommandOnWhichItsProposerStopped(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	r := must(replica.Start(bounded(t), new(account), replica.Config{Log: c.createLog(t, "accounts", nil)}))(t)
	defer r.Close()
	_, err := r.Propose(bounded(t), []byte("pay in"))
	require.Error(t, err)
	await(t, "the replica stops", func() bool { return r.Err() != nil })
	var failure *replica.EntryError
	require.ErrorAs(t, r.Err(), &failure)
	c.command(t).ok("db", "skip", "accounts", "--from", fmt.Sprint(failure.From), "--yes")
}

func TestACommandThatFailsOnlyBehindACorrectionCanBeSkipped(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	log, run := c.createLog(t, "accounts", nil), c.command(t)
	config := replica.Config{Log: log, ReportInterval: 100 * time.Millisecond}
	r := must(replica.Start(bounded(t), new(account), config))(t)
	defer r.Close()
	opened, paid := must(r.Propose(bounded(t), []byte("open")))(t), must(r.Propose(bounded(t), []byte("pay in")))(t)
	await(t, "a report", func() bool { return len(must(replica.AppliedBy(bounded(t), log, paid))(t)) > 0 })
	must(replica.Skip(bounded(t), log, opened, opened+1))(t)
	_, advice, _ := strings.Cut(run.eventually("db", "rejudge", "accounts"), "  switchyard ")
	require.False(t, must(replica.AwaitsReplay(bounded(t), log, paid))(t), "the operator has not consented")
	run.ok(strings.Fields(advice)...)
	await(t, "the replica stops", func() bool { return r.Err() != nil })

	require.False(t, must(replica.AwaitsReplay(bounded(t), log, opened))(t), "only what lies behind the skipped entry is judged again")
	run.ok("db", "skip", "accounts", "--from", fmt.Sprint(paid), "--yes")
	require.NoError(t, must(replica.Start(bounded(t), new(account), config))(t).Close())
}

func TestASkipDuringAReplayAsksAboutAWriteOnWhichNobodyFailed(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	log, run := c.createLog(t, "accounts", nil), c.command(t)
	r := must(replica.Start(bounded(t), new(account), replica.Config{Log: log, ReportInterval: 100 * time.Millisecond}))(t)
	defer r.Close()
	propose := func(command string) uint64 { return must(r.Propose(bounded(t), []byte(command)))(t) }
	opened, _, harmless := propose("open"), propose("pay in"), propose("open")
	await(t, "a report", func() bool { return len(must(replica.AppliedBy(bounded(t), log, harmless))(t)) > 0 })
	must(replica.Skip(bounded(t), log, opened, opened+1))(t)
	_, advice, _ := strings.Cut(run.eventually("db", "rejudge", "accounts"), "  switchyard ")
	run.ok(strings.Fields(advice)...)
	await(t, "the replica stops", func() bool { return r.Err() != nil })
	require.Contains(t, run.fails("db", "skip", "accounts", "--from", fmt.Sprint(harmless), "--yes"), "may have been acknowledged")
}

// An account fails on any command unless "open" came first. A command's result is its position. It has no store for snapshots.
type account struct {
	replica.StateMachine[uint64]
	open bool
}

func (a *account) Apply(batch *replica.Batch[uint64]) error {
	for c := range batch.Commands() {
		if a.open = a.open || string(c.Data) == "open"; !a.open {
			return errors.New("there is no account")
		}
		c.Result = c.Position
	}
	return nil
}

func (a *account) Reset() error {
	a.open = false
	return nil
}

func (*account) Digest() replica.Digest { return replica.Digest{} }

package e2e

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/transport/tcp"
	"github.com/switchyard-log/switchyard/replica"
)

// pull returns a function that gives a read's next entry. The reader stands still between the calls.
func pull(t *testing.T, log *client.Log, options ...client.ReadOption) func() (client.Entry, error) {
	ctx, cancel := context.WithCancel(t.Context())
	next, stop := iter.Pull2(log.Read(ctx, options...))
	t.Cleanup(stop)
	return func() (client.Entry, error) {
		defer context.AfterFunc(bounded(t), cancel)()
		entry, err, ok := next()
		if !ok {
			err = io.EOF
		}
		return entry, err
	}
}

func requireForked(t *testing.T, shared uint64, next func() (client.Entry, error)) {
	t.Helper()
	entry, err := next()
	require.ErrorIs(t, err, client.ErrForked, "the reader got %q", entry.Data)
	require.Equal(t, shared, api.AsError(err).Value)
}

// Every disk is put back to an older copy, and there is no backup or archive. Only the readers know of the entries that came later.
func TestAReaderThatIsBeyondAForkIsTold(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	log := c.createLog(t, "orders", on(), "shared")
	c.awaitManifests(t, `"orders"`)
	older := c.copyDisks(t)
	c.restart(t, c.Nodes()...)
	follow := func(log *client.Log, options ...client.ReadOption) func() (client.Entry, error) {
		return pull(t, log, append(options, client.Follow())...)
	}
	behind := func(e client.Entry) []client.ReadOption {
		return []client.ReadOption{client.From(e.Position + 1), client.AfterSegment(e.SegmentID)}
	}
	shared := must(pull(t, log)())(t)
	requireAppend(t, log, "forgotten", 1)

	byGRPC := must(client.Dial(c.Endpoints(), client.WithDialOptions()))(t)
	t.Cleanup(func() { byGRPC.Close() })
	followers := []func() (client.Entry, error){follow(log, client.From(1)), follow(byGRPC.Log("orders"), client.From(1))}
	var forgotten client.Entry
	for _, next := range followers {
		forgotten = must(next())(t)
	}
	for _, p := range c.Nodes() { // A follower of an idle log learns the segment without an entry, even from a node that is behind.
		idle := must(api.NewLogClient(dialBare(t, p)).Read(bounded(t), &api.ReadRequest{Log: "orders", From: new(uint64(2)), Follow: true, AfterSegmentId: new(uint64)}))(t)
		var told uint64
		for told == 0 {
			told = must(idle.Recv())(t).SegmentId
		}
		require.Equal(t, forgotten.SegmentID, told)
	}

	c.Kill()
	older(c.Nodes()...)
	c.restore(t, c.Nodes())
	requireForked(t, 0, pull(t, log, behind(forgotten)...))
	requireForked(t, 0, follow(log, behind(forgotten)...)) // It does not wait for the log to reach it.

	log = dial(t, c.Endpoints()).Log("orders")
	requireAppend(t, log, "other", 1)
	requireAppend(t, log, "later", 2)
	for _, next := range followers {
		requireForked(t, 0, next)
	}
	requireForked(t, 0, pull(t, log, behind(forgotten)...))
	requireForked(t, 1, pull(t, log, client.From(2), client.AfterSegment(shared.SegmentID))) // as if the disks had been copied in mid-segment
	other := must(pull(t, log, behind(shared)...)())(t)
	require.Equal(t, "other", string(other.Data), "a reader that is not beyond the fork goes on")
	_, err := pull(t, log, client.AfterSegment(shared.SegmentID))()
	require.ErrorIs(t, err, client.ErrInvalid)

	require.ErrorIs(t, log.SetCursorAfterSegment(bounded(t), "reader", 2, forgotten.SegmentID), client.ErrForked)
	require.Empty(t, must(log.Cursors(bounded(t), ""))(t))
	require.NoError(t, log.SetCursorAfterSegment(bounded(t), "reader", 2, other.SegmentID))

	cli, shown := c.command(t), fmt.Sprintf(`"segment_id":"%d"`, other.SegmentID)
	require.Contains(t, cli.fails("read", "orders", "--from", "2", "--after-segment", fmt.Sprint(forgotten.SegmentID)), "restored without it")
	require.Contains(t, cli.ok("read", "orders", "--from", "1", "--json", "--after-segment", "0"), shown)
	for id, want := range map[uint64]string{forgotten.SegmentID: "FORKED", other.SegmentID: `"segment_id":"`} {
		answer := must(http.Get(fmt.Sprintf("%s/v1/logs/orders/entries?from=2&after_segment_id=%d", c.Node("n1").HTTP, id)))(t)
		require.Contains(t, string(must(io.ReadAll(answer.Body))(t)), want)
		require.NoError(t, answer.Body.Close())
	}

	// The chain drops a segment that is trimmed, but still knows its ID.
	later := must(pull(t, log, client.From(2))())(t)
	cli.ok("log", "confirm", "orders")
	cli.ok("swap", "orders", "--to", "quorum")
	requireAppend(t, log, "last", 3)
	require.NoError(t, log.DeleteCursor(bounded(t), "reader"))
	must(log.Trim(bounded(t), 3))(t)
	await(t, "the trimmed segments are dropped", func() bool { return must(log.Chain(bounded(t)))(t).Segments[0].Start == 3 })
	requireForked(t, 0, pull(t, log, client.From(3), client.AfterSegment(forgotten.SegmentID)))
	require.Equal(t, "last", string(must(pull(t, log, behind(later)...)())(t).Data))
}

func TestADatabaseReplicaThatIsBeyondAForkStops(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	log := c.createLog(t, "config", on())
	c.awaitManifests(t, `"config"`)
	older := c.copyDisks(t)
	c.restart(t, c.Nodes()...)
	db := must(configdb.Start(bounded(t), configdb.Config{Replica: replica.Config{Log: log}}))(t)
	server, listener := db.NewServer(), must(tcp.Listen("127.0.0.1:0"))(t)
	go server.Serve(listener)
	defer db.Close()
	defer server.Stop()
	kv := pb.NewKVClient(dialBare(t, &localcluster.Process{Endpoint: listener.Addr().String()}))
	must(kv.Put(bounded(t), &pb.PutRequest{Key: []byte("forgotten")}))(t)

	c.Kill()
	older(c.Nodes()...)
	answer := make(chan error, 1)
	go func() { // Its tail check is answered as soon as the log is back, and by a tail that the replica has passed.
		_, err := kv.Range(t.Context(), &pb.RangeRequest{Key: []byte("forgotten")})
		for err != nil && db.Err() == nil && sleep.For(t.Context(), time.Millisecond) {
			_, err = kv.Range(t.Context(), &pb.RangeRequest{Key: []byte("forgotten")})
		}
		answer <- err
	}()
	c.restore(t, c.Nodes())
	await(t, "the replica stops", func() bool { return db.Err() != nil })
	require.ErrorIs(t, db.Err(), client.ErrForked)
	require.Error(t, <-answer, "a linearizable read was answered from the other history")
}

package e2e

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func entry(text string) client.Batch { return client.Batch{Entries: [][]byte{[]byte(text)}} }

// replay sends a named writer's batches from sequence 0, as a program that has restarted would.
func replay(t *testing.T, log *client.Log, name string, n int, opts ...client.WriterOption) (positions []uint64, failures []error) {
	w := log.NewWriter(append(opts, client.Named(name, 0))...)
	defer w.Close()
	for i := range n {
		done := func(position uint64, err error) {
			if err != nil {
				failures = append(failures, err)
			} else {
				positions = append(positions, position)
			}
		}
		assert.NoError(t, w.Send(bounded(t), entry(fmt.Sprint(name, " ", i)), done))
	}
	assert.NoError(t, w.Flush(bounded(t)))
	return positions, failures
}

func TestAWriterKeepsItsAnswersHoweverBusyTheOthersAre(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", nil)
	first, _ := replay(t, log, "billing", 10)
	running := log.NewWriter(client.Named("shipping", 0))
	must(running.Append(bounded(t), entry("first")))(t)

	var others sync.WaitGroup
	for i := range 130 {
		others.Go(func() { replay(t, log, fmt.Sprint("other", i), api.MaxUnanswered) })
		if i%10 == 9 {
			others.Wait()
		}
	}
	bare := api.NewLogClient(dialBare(t, c.Node("n1")))
	for g := range 128 {
		others.Go(func() {
			for i := range 512 {
				key := &api.Writer{Name: fmt.Sprint("key/", g, "-", i)}
				_, err := bare.Append(t.Context(), &api.AppendRequest{Log: "orders", Writer: key, Batch: &api.Batch{Entries: [][]byte{{'x'}}}})
				assert.NoError(t, err)
			}
		})
	}
	others.Wait()

	must(running.Append(bounded(t), entry("second")))(t)
	again, failures := replay(t, log, "billing", 10)
	require.Empty(t, failures)
	require.Equal(t, first, again)
}

// outlastWindow keeps a log busy until it has forgotten the writers that are idle now.
func outlastWindow(t *testing.T, log *client.Log, window time.Duration) {
	for began := time.Now(); time.Since(began) < 2*window; time.Sleep(window / 10) {
		must(log.Append(bounded(t), []byte("a busier service")))(t)
	}
}

func TestAFullTablePushesBackAndAForgottenWriterNeverLandsTwice(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", nil)
	require.NoError(t, log.SetPolicy(bounded(t), &api.Policy{DedupWindow: durationpb.New(time.Hour), DedupBytes: 16 << 10}))
	swap(t, log, "quorum") // so that the sequencer has the policy
	epoch := client.WithEpoch(must(log.Bounds(bounded(t)))(t).Epoch)
	replay(t, log, "billing", 3, epoch)
	running := log.NewWriter(client.Named("shipping", 0))
	must(running.Append(bounded(t), entry("first")))(t)

	bare := api.NewLogClient(dialBare(t, c.Node("n1")))
	useKey := func(i int) (uint64, error) {
		key := &api.Writer{Name: fmt.Sprint("key/", i)}
		response, err := bare.Append(bounded(t), &api.AppendRequest{Log: "orders", Writer: key, Batch: &api.Batch{Entries: [][]byte{{'x'}}}})
		return response.GetPosition(), api.AsError(err)
	}
	first, _ := useKey(0)
	for i := 1; ; i++ {
		require.Less(t, i, 100, "the table outgrew its limit")
		if _, err := useKey(i); err.(*api.Error).GetCode() == api.Error_REFUSED {
			break
		}
	}
	again, _ := useKey(0)
	require.Equal(t, first, again)
	must(log.Append(bounded(t), []byte("the library has its own share")))(t)

	require.NoError(t, log.SetPolicy(bounded(t), &api.Policy{DedupWindow: durationpb.New(time.Second), DedupBytes: 16 << 10}))
	swap(t, log, "quorum")
	outlastWindow(t, dial(t, c.Endpoints()).Log("orders"), time.Second)
	_, err := log.NewWriter(client.Named("billing", 0), epoch).Append(bounded(t), entry("billing 0"))
	require.ErrorIs(t, err, client.ErrExpired)

	// This one was told of a longer window, so it learns the hard way, and then goes on with its numbering.
	_, err = running.Append(bounded(t), entry("second"))
	require.ErrorIs(t, err, client.ErrExpired)
	must(running.Resume().Append(bounded(t), entry("third")))(t)
}

func TestAnIdleClientAppendsThroughASwapOrAFailover(t *testing.T) {
	t.Parallel()
	const window, each = 20 * time.Second, 100
	c := start(t, localcluster.Config{Nodes: 5})
	log := c.createLog(t, "orders", nil)
	require.NoError(t, log.SetPolicy(bounded(t), &api.Policy{DedupWindow: durationpb.New(window)}))
	swap(t, log, "quorum")
	faults := []func(sequencer *localcluster.Process){
		func(*localcluster.Process) { swap(t, log, "striped") },
		func(sequencer *localcluster.Process) { sequencer.Stop() },
		func(sequencer *localcluster.Process) { sequencer.Kill() },
	}
	services := make([]*client.Log, each*len(faults))
	for i := range services {
		services[i] = dial(t, startingAt(c.Endpoints(), i)).Log("orders")
		must(services[i].Append(bounded(t), []byte("first")))(t)
	}
	outlastWindow(t, log, window*55/100)

	for i, fault := range faults {
		c.awaitAllHealthy(t)
		sequencer := c.Node(openSegment(t, log).Sequencer)
		var appends sync.WaitGroup
		for j, service := range services[i*each:][:each] {
			appends.Go(func() {
				time.Sleep(time.Duration(j) * time.Millisecond)
				_, err := service.Append(bounded(t), []byte("second"))
				assert.NoError(t, err)
			})
		}
		time.Sleep(each / 3 * time.Millisecond)
		fault(sequencer)
		appends.Wait()
		if !sequencer.Running() {
			c.restart(t, sequencer)
		}
	}
	require.Equal(t, len(services), strings.Count(strings.Join(readAll(t, log), " "), "second"))
}

func TestOnlyASharedWriterGoesOnToALogThatWasMadeAgain(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "orders", nil, "a", "b", "c")
	service := dial(t, c.Endpoints()).Log("orders")
	remake := func() {
		require.NoError(t, c.client.DeleteLog(bounded(t), "orders"))
		require.NoError(t, c.client.CreateLog(bounded(t), "orders", nil))
		// A node that has not heard yet would try the deleted log first, which leaves the append unresolved.
		for _, node := range c.Nodes() {
			must(api.NewLogClient(dialBare(t, node)).Tail(bounded(t), &api.TailRequest{Log: "orders"}))(t)
		}
	}
	requireAppend(t, service, "d", 3)
	pipeline := service.NewWriter()
	must(pipeline.Append(bounded(t), entry("e")))(t)

	remake()
	c.Node("n1").Stop() // as in any deploy, which ends the idle streams
	c.restart(t, c.Node("n1"))
	requireAppend(t, service, "f", 0)
	_, err := pipeline.Append(bounded(t), entry("its predecessors are gone"))
	require.ErrorIs(t, err, client.ErrNoSuchLog)
	_, err = pipeline.Resume().Append(bounded(t), entry("they still are"))
	require.ErrorIs(t, err, client.ErrNoSuchLog)
	require.EqualValues(t, 1, must(service.NewWriter().Append(bounded(t), entry("g")))(t))

	loyal := service.NewWriter(client.Independent(), client.OnlyLog(must(service.Bounds(bounded(t)))(t).LogId))
	must(loyal.Append(bounded(t), entry("of the second log")))(t)
	remake()
	requireAppend(t, service, "h", 0)
	for range 2 {
		_, err = loyal.Append(bounded(t), entry("not for the third"))
		require.ErrorIs(t, err, client.ErrNoSuchLog)
	}
}

// Here no node is made to hear of the new log first. An append may then be left unresolved, but no more than that.
func TestASharedWriterFindsALogThatHasJustBeenMadeAgain(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", nil)
	service := dial(t, c.Endpoints()).Log("orders")
	requireAppend(t, service, "of the first log", 0)
	for range 20 {
		require.NoError(t, c.client.DeleteLog(bounded(t), "orders"))
		require.NoError(t, c.client.CreateLog(bounded(t), "orders", nil))
		want := []string{"first", "second"}
		if _, err := service.Append(bounded(t), []byte("first")); err != nil {
			requireError(t, api.Error_UNKNOWN, err)
			want = want[1:] // It may have reached the deleted log, so it must not be in this one.
		}
		requireAppend(t, service, "second", len(want)-1)
		require.Equal(t, want, readAll(t, log))
	}
}

func TestAStoppedPipelineStaysStoppedEverywhere(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "wal", nil, "a stranger's")
	send := func(node string, pipelineStart uint64, sequences ...uint64) (codes []api.Error_Code) {
		stream := must(api.NewLogClient(dialBare(t, c.Node(node))).AppendStream(bounded(t)))(t)
		request := &api.AppendStreamRequest{Log: "wal", Writer: &api.Writer{Name: "w"}, PipelineStart: pipelineStart}
		for _, s := range sequences {
			request.Batches = append(request.Batches, &api.Batch{Entries: [][]byte{fmt.Append(nil, "record ", s)}, Sequence: s, ExpectTail: new(s)})
		}
		require.NoError(t, stream.Send(request))
		for len(codes) < len(sequences) {
			for _, outcome := range must(stream.Recv())(t).Outcomes {
				codes = append(codes, outcome.Error.GetCode())
			}
		}
		return codes
	}
	const wrongTail, stopped = api.Error_WRONG_TAIL, api.Error_STOPPED
	require.Equal(t, []api.Error_Code{wrongTail, stopped, stopped, stopped}, send("n1", 0, 0, 1, 2, 3))
	swap(t, log, "striped")
	require.Equal(t, []api.Error_Code{stopped, stopped}, send("n2", 0, 1, 2))
	for _, node := range c.Nodes() {
		node.Kill()
	}
	c.restart(t, c.Nodes()...)
	must(log.Tail(bounded(t)))(t)
	require.Equal(t, []api.Error_Code{stopped}, send("n3", 0, 1))
	require.Equal(t, []api.Error_Code{0, 0}, send("n3", 1, 1, 2))

	w, failures := log.NewWriter(), []error(nil)
	for tail := uint64(2); tail < 6; tail++ {
		done := func(_ uint64, err error) { failures = append(failures, err) }
		if err := w.Send(bounded(t), client.Batch{Entries: [][]byte{{'x'}}, ExpectTail: &tail}, done); err != nil {
			require.ErrorIs(t, err, client.ErrStopped)
		}
	}
	require.ErrorIs(t, w.Flush(bounded(t)), client.ErrWrongTail)
	require.ErrorIs(t, failures[0], client.ErrWrongTail)
	require.Equal(t, []string{"a stranger's", "record 1", "record 2"}, readAll(t, log))
}

func TestAFenceNeedsItsGrantAndAnAdminCanResetIt(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	admin := c.createLog(t, "ledger", nil)
	app := c.as(t, c.issue(t, "app", "read:ledger", "append:ledger").option()).Log("ledger")
	leaders := c.as(t, c.issue(t, "leader", "fence:ledger").option()).Log("ledger")

	_, err := app.NewWriter().Append(bounded(t), client.Batch{Fence: 1})
	require.ErrorIs(t, err, client.ErrForbidden)
	requireAppend(t, app, "the fence has not moved", 0)
	unfenced, leader := app.NewWriter(), leaders.NewWriter()
	must(unfenced.Append(bounded(t), entry("before any leader")))(t)
	_, err = leaders.NewWriter().Append(bounded(t), client.Batch{Fence: api.StopFence})
	require.ErrorIs(t, err, client.ErrForbidden, "only an admin stops a log")
	must(leader.Append(bounded(t), client.Batch{Fence: api.StopFence - 1}))(t)
	_, err = app.Append(bounded(t), []byte("shut out"))
	require.ErrorIs(t, err, client.ErrFenced)

	_, err = leaders.ResetFence(bounded(t), 0, 0)
	require.ErrorIs(t, err, client.ErrForbidden)
	for range 2 { // A retry ends no second generation.
		require.EqualValues(t, 1, must(admin.ResetFence(bounded(t), 0, 0))(t))
	}
	swap(t, admin, "striped")
	requireAppend(t, app, "let in again", 2)
	_, err = unfenced.Append(bounded(t), entry("of the old generation"))
	require.ErrorIs(t, err, client.ErrFenced)
	for _, old := range []*client.Writer{leader, leaders.NewWriter()} {
		_, err = old.Append(bounded(t), client.Batch{Fence: api.StopFence - 1})
		require.ErrorIs(t, err, client.ErrFenced)
	}
	must(leader.Resume().Append(bounded(t), client.Batch{Fence: 1, Generation: 1}))(t)
}

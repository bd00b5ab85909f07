package conformance

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func aRetryGetsItsAnswerFromARestoredCluster(s *session) {
	s.awaitManifests()
	s.loseAnswer(s.landed(0), func() { s.begin("append entries=a") })
	s.restore()
	s.proxy.up()
	s.expect("ok 0")
	s.do("append entries=b", "ok 1")
	s.holds("a", "b")
}

// Every disk goes back to an older copy, so only the reader knows of the entry that came later.
func aReaderBeyondAForkIsTold(s *session) {
	s.others("shared")
	s.awaitManifests()
	s.cluster.Kill()
	copies := s.t.TempDir()
	for _, p := range s.cluster.Nodes() {
		require.NoError(s.t, os.CopyFS(filepath.Join(copies, p.Name), os.DirFS(p.Dir)))
	}
	s.restart()
	s.others("forgotten")
	s.do("read follow=1", "ok")
	shared, forgotten := s.do("next", "ok 0 shared"), s.do("next", "ok 1 forgotten")

	s.proxy.down()
	s.cluster.Kill()
	for _, p := range s.cluster.Nodes() {
		require.NoError(s.t, p.Wipe())
		require.NoError(s.t, os.CopyFS(p.Dir, os.DirFS(filepath.Join(copies, p.Name))))
	}
	s.restore()
	s.log = s.log.Only(0)
	s.others("other", "later")
	s.proxy.up()
	s.do("next", "error FORKED")
	s.do("read from=2 after_segment="+forgotten[segmentWord], "ok")
	s.do("next", "error FORKED")
	s.do("read from=1 after_segment="+shared[segmentWord], "ok")
	s.reads(1, "other", "later")
	s.do("read from=2 tags=7 after_segment="+forgotten[segmentWord], "ok")
	s.do("next", "error FORKED")
}

// segmentWord is the place of the segment's ID in the answer to next.
const segmentWord = 7

// The log's only replica is lost while a leader and a plain writer are idle. Only the leader must stop.
func anAcceptedLossIsNotHidden(s *session) {
	s.do("append entries=lost", "ok 0")
	s.do("writer", "ok")
	s.send("entries=lost fence=1")
	s.answered("ok 1")
	s.cluster.Node("n4").Kill()
	var loss *api.AcceptLossResponse
	s.awaitCluster("the loss is accepted", func() bool {
		found, err := s.log.Loss(s.ctx, 0)
		if err == nil {
			loss, err = s.log.AcceptLoss(s.ctx, 0, found.From)
		}
		return err == nil
	})
	s.note("(the loss of the log's end was accepted)")

	s.send("entries=unaware fence=1")
	s.answered("error FENCED")
	s.do("append entries=after", fmt.Sprint("ok ", loss.To))
	s.do("read from=0", "ok")
	s.do("next", fmt.Sprint("error LOST ", loss.To))
	s.do("read from=0 tags=7", "ok")
	s.do("next", fmt.Sprint("error LOST ", loss.To))
	s.do(fmt.Sprint("read from=", loss.To), "ok")
	s.reads(int(loss.To), "after")
	s.do("next", "end")
}

// awaitManifests waits until each node's disk says that the log exists, as a restore without a backup needs.
func (s *session) awaitManifests() {
	for _, p := range s.cluster.Nodes() {
		s.awaitCluster(p.Name+" has saved its manifest", func() bool {
			manifest, _ := os.ReadFile(filepath.Join(p.Dir, "manifest.json")) // It may not be there yet.
			return strings.Contains(string(manifest), `"`+s.log.Name()+`"`)
		})
	}
}

// restore destroys the metadata store, and makes a new cluster of the nodes' disks.
func (s *session) restore() {
	s.cluster.Kill()
	id := localcluster.NewRestoreID()
	for _, p := range s.cluster.Nodes() {
		require.NoError(s.t, os.RemoveAll(filepath.Join(p.Dir, "metadata")))
		output, err := exec.Command(p.Command[0], "metadata", "restore", "--id", id, "--name", p.Name, "--dir", p.Dir).CombinedOutput()
		require.NoError(s.t, err, "%s", output)
	}
	s.restart()
	s.note("(the cluster was restored)")
}

func (s *session) restart() {
	for _, p := range s.cluster.Nodes() {
		require.NoError(s.t, p.Start())
	}
	require.NoError(s.t, s.cluster.WaitReady(s.ctx))
}

// everyNode reports whether each node's answer to a tail check passes a test.
func (s *session) everyNode(passes func(*api.TailResponse) bool) bool {
	for _, endpoint := range s.cluster.Endpoints() {
		c := must(client.Dial([]string{endpoint}, s.cluster.ClientOptions()...))(s.t)
		bounds, err := c.Log(s.log.Name()).Bounds(s.ctx)
		c.Close()
		if !passes(must(bounds, err)(s.t)) {
			return false
		}
	}
	return true
}

// activeLink has the client append, and returns a link that carried that.
func (s *session) activeLink() *link {
	s.proxy.resetCounts()
	s.do("append entries="+large("a"), "ok 0")
	return s.proxy.find(func(l *link) bool { return l.sent >= largeBytes })
}

// The other nodes see nothing wrong, so only the client's own timeouts can help it.
func aClientLeavesANodeThatOnlyItCannotReach(s *session) {
	s.do("read follow=1", "ok")
	active := s.activeLink()
	s.reads(0, large("a"))
	s.proxy.silence(active.node)
	s.begin("append entries=b")
	s.expectWithin(s.stuckAfter, "ok 1")
	s.reads(1, "b")
	s.proxy.release()
	s.do("append entries=c", "ok 2")
	s.holds(large("a"), "b", "c")
}

// The client is owed nothing that could time out. So if it leaves the node, that is because its spare has told it to.
// It shows that by hanging up or by making its next spare: a gRPC library may keep a connection until the node has agreed to end it.
func aClientLeavesAFrozenNodeWhenTold(s *session) {
	active := s.activeLink()
	connected := func(after int) bool {
		return s.proxy.find(func(l *link) bool { return l.node == (active.node+after)%3 && !l.closed }) != nil
	}
	s.awaitClient(s.stuckAfter, "keep a spare connection to a second node", func() bool { return connected(1) || connected(2) })
	frozen := s.cluster.Nodes()[active.node]
	require.NoError(s.t, frozen.Signal(syscall.SIGSTOP))
	s.awaitClient(s.stuckAfter, "leave the frozen node", func() bool {
		return connected(1) && connected(2) || s.proxy.find(func(l *link) bool { return l == active && l.closed }) != nil
	})
	s.proxy.resetCounts()
	s.do("append entries="+large("b"), "ok 1")
	if s.proxy.find(func(l *link) bool { return l.node == active.node && l.sent >= largeBytes }) != nil {
		s.fail(false, "the client sent the batch to the frozen node")
	}
	require.NoError(s.t, frozen.Signal(syscall.SIGCONT))
	s.do("append entries=c", "ok 2")
	s.holds(large("a"), large("b"), "c")
}

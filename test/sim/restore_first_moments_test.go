package sim

// Newcomers to a cluster with fewer than three admitted nodes must not admit each other while no earlier node records them.
// A restore that heard the earlier nodes first would take them for the whole cluster, and forget the newcomers' log.

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

func TestARestoreWaitsForNewcomersThatJoinedWhileTheFirstNodesWereDown(t *testing.T) {
	t.Parallel()
	restoreAfterNewcomers(t, 2, 3, func(*scenario) {}, func(*scenario) {})
}

// Only n2 could record the newcomer, and its disk is lost with the store.
func TestARestoreWaitsForAThirdNodeThatJoinedWhileTheFirstWasDown(t *testing.T) {
	t.Parallel()
	restoreAfterNewcomers(t, 1, 1, func(*scenario) {}, func(s *scenario) { s.machine("n2").wipe() })
}

// The same, with a restore in between, in which n1 hears of the newcomer and does not get to save that.
func TestARestoreDoesNotAdmitAThirdNodeThatOnlyTheSecondHadRecorded(t *testing.T) {
	t.Parallel()
	restoreAfterNewcomers(t, 1, 1, func(s *scenario) {
		n1 := s.machines[0]
		s.replaceStore(s.fillStore(s.task, nil))
		mend := s.drop(messages("rebuild.account", "", ""))
		for _, m := range s.machines[:2] {
			m.start()
			s.wait(time.Second)
		}
		n1.manifestFails = true
		mend()
		s.wait(15 * time.Second)
		s.machines[2].start()
		s.soon(rebuildLimit, "the restore ends", func() bool { return !s.audit.truth.Restoring() })
		n1.cutPower()
		n1.manifestFails = false
		s.expect(!bytes.Contains(n1.manifest, []byte(`"n3"`)), "n1 has recorded n3")
		s.wait(5 * time.Second)
	}, func(s *scenario) { s.machine("n2").wipe() })
}

// restoreAfterNewcomers has some of two nodes go down and others join. If those make a log, a restore after some harm must find it.
func restoreAfterNewcomers(t *testing.T, down, joining int, meanwhile, harm func(*scenario)) {
	var trace bytes.Buffer
	p := plan{Nodes: 2, Limits: dedup.DefaultLimits, Latency: 300 * time.Microsecond, DiskLatency: time.Millisecond, Vouching: true, Scrutiny: 1}
	w := newWorld(p, rand.New(rand.NewPCG(0, 0)), tracer{&trace, Detail(*detailFlag)})
	result := w.play(func() {
		w.await(w.outside.loop.Go(func(task *loop.Task) {
			s := &scenario{client: w.newClient("log"), task: task}
			s.wait(time.Second)
			for _, m := range s.machines[:down] {
				m.kill()
			}
			for range joining {
				s.addMachine().start()
			}
			newcomers := s.machines[2:]
			s.wait(10 * time.Second)
			meanwhile(s)
			if s.create(task, newcomers[0], chain.SwapRequest{ID: 1, Layout: chain.Layout{Replicas: 3}}) != nil {
				return // They may wait for the first nodes instead.
			}
			s.write(newcomers[0])
			s.wait(20 * time.Second)

			s.record.Restored(s.now, forever)
			s.replaceStore(s.fillStore(task, nil))
			harm(s)
			for _, m := range s.machines { // They are started in turn.
				m.start()
				s.wait(2 * time.Second)
			}
			s.soon(rebuildLimit, "the log is found, with every machine back", func() bool { return s.audit.truth.Chain(s.name) != nil })
			s.expect(s.awaitRebuild(task), "the log does not go on")
			s.finish(task, s.machines, nil)
		}))
	})
	if len(result.Violations) > 0 {
		t.Fatalf("%s\n%s", strings.Join(result.Violations, "\n"), &trace)
	}
}

func TestTheThirdOfThreeNodesIsAdmittedThoughOneOfTheOthersIsDown(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		mend := s.drop(messages("rebuild.flush", "n3", ""))
		s.restore(nil)
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
		s.wait(10 * time.Second)
		s.write(s.n2)
		n3, _ := s.audit.truth.Node("n3")
		s.expect(n3.Joining, "n3 has been admitted already")
		s.n1.cutPower()
		mend()
		s.soon(10*time.Second, "two of three nodes take an append", s.start(s.n2).answered)
	})
}

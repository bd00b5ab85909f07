package restores

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// restoreWithALateMachine lets the logs go on without the last machine, and then brings that. Its disk joins, or is refused and moved away.
func (o *operator) restoreWithALateMachine() {
	all := o.disks
	late := all[len(all)-1]
	o.disks = all[:len(all)-1]
	o.restore()
	if o.beforeLate != nil {
		o.beforeLate()
	}
	o.disks = all
	o.tell("%v comes late", late)
	if refusal := o.bring(late); refusal != "" {
		o.tell("it is refused: %s", refusal)
		o.questions++
		late.node.Kill()
		o.moveAway(late)
		require.Empty(o.t, o.bring(late), "stuck: an empty disk is refused too")
	} else if o.from != "" {
		o.questions++ // The operator has chosen already.
	}
}

// bring restores and starts one machine, and returns the words that refuse it, if any do.
func (o *operator) bring(d *disk) (refusal string) {
	if output, err := o.restoreOn(d.node); err != nil {
		return output
	}
	before, err := os.ReadFile(d.node.Log)
	require.NoError(o.t, err)
	o.start(d.node, initialMembers)
	o.await(func() error {
		running := d.node.Running() // A node says why it ends before it does.
		_, err := o.findings()
		said, _ := os.ReadFile(d.node.Log)
		if refusal = string(question.Find(said[len(before):])); refusal != "" {
			return nil
		}
		require.True(o.t, running, "stuck: a node has ended with no advice to follow")
		if !d.node.Running() {
			return errors.New("it has just ended")
		}
		return err
	})
	return refusal
}

// allStopped fails until a stop signal has reached every thread of every node. Until then a file may vanish while it is being copied.
func (s *site) allStopped() error {
	for _, node := range s.Nodes() {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", node.PID()))
		for _, thread := range threads {
			if stat, err := os.ReadFile(thread); err == nil && !strings.Contains(string(stat), ") T ") {
				return fmt.Errorf("%s still runs: %s", node.Name, stat)
			}
		}
	}
	return nil
}

// The operator names a rehearsal as the parent by mistake, and the one live disk comes after the log has gone on and been trimmed.
// That disk is let in only if the rehearsal has replaced all the others, which no seed is likely to draw. The rehearsal
// ran on snapshots of running nodes, so the live log went on in the very segment that the rehearsal has ended.
func TestALateLiveDiskKeepsItsEndAfterAWrongChoice(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("this test copies disks with GNU cp")
	}
	t.Parallel()
	s, log := newStory(t, 1, initialMembers+1), logs[0]
	founders, last := s.Nodes()[:initialMembers], s.Nodes()[initialMembers]
	disks := func(ofFounders, ofLast *past) (all []*disk) {
		for _, node := range founders {
			all = append(all, &disk{node: node, of: ofFounders})
		}
		return append(all, &disk{node: last, of: ofLast})
	}
	signal := func(signal syscall.Signal) {
		for _, node := range s.Nodes() {
			require.NoError(t, node.Signal(signal))
		}
	}
	appendToLast := func(p *past) {
		at := slot{log, s.tail(log)}
		require.NoError(t, s.append(s.bounded(), p, at))
		s.await(func() error {
			if !s.search(last.Dir)[p.acked[at].text] {
				return fmt.Errorf("%s lacks %v", last.Name, p.acked[at])
			}
			return nil
		})
	}

	snapshot := s.create()
	bounds, err := s.client.Log(log).Bounds(s.bounded())
	require.NoError(t, err)
	snapshot.history = bounds.ClusterId
	s.must("swap", log, "--nodes", "n1,n2,n4")
	appendToLast(snapshot)
	s.settle(true)
	signal(syscall.SIGSTOP)
	s.await(s.allStopped)
	s.shelve(snapshot)
	signal(syscall.SIGCONT)
	s.live = snapshot.child(s.begin("live"))
	appendToLast(s.live)
	s.must("swap", log, "--nodes", "n1,n2,n4")
	appendToLast(s.live)
	s.Kill()
	s.shelve(s.live)

	rehearsal := s.restore("rehearsal", &inputs{want: snapshot, disks: disks(snapshot, nil)})
	for _, node := range founders {
		node.Kill()
		require.NoError(t, node.Wipe())
		s.start(node, initialMembers)
		require.NoError(t, node.WaitReady(s.bounded()))
		s.must("status", "--wait")
	}
	bounds, err = s.client.Log(log).Bounds(s.bounded())
	require.NoError(t, err)
	rehearsal.history = bounds.ClusterId
	s.Kill()
	s.shelve(rehearsal)

	s.restore("restore", &inputs{want: rehearsal, parent: rehearsal.history, disks: disks(rehearsal, s.live), late: true, beforeLate: func() {
		rehearsal.trimmed[log] = bounds.Tail
		s.must("log", "confirm", log)
		s.must("trim", log, "--before", fmt.Sprint(bounds.Tail))
	}})
}

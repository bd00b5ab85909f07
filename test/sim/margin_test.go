package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loop"
)

// appendsAs reports whether a principal's append lands within two seconds.
func (s *scenario) appendsAs(principal string, c *client, bytes int) bool {
	w := c.newWriter(true)
	w.token.Writer = batch.NameWriter(principal, fmt.Sprint(w.number))
	w.add(checker.Batch{Entries: 1}, bytes)
	for began := s.now; s.now-began < 2*time.Second; {
		if s.wait(50 * time.Millisecond); w.flush(s.task, s.n1, time.Second) {
			return true
		}
	}
	return false
}

// fillAs appends to some logs in turn until each has been refused.
func (s *scenario) fillAs(principal string, logs ...*client) {
	for logs = slices.Clone(logs); len(logs) > 0; {
		logs = slices.DeleteFunc(logs, func(c *client) bool { return !s.appendsAs(principal, c, 16<<10) })
	}
}

func (s *scenario) roomOf(m *machine) int64 {
	free, _ := m.fs.Free()
	return free - memfs.SmallOptions().Reserve
}

func TestATenantGainsNoSpaceBySpreadingItsEntriesOrByARestart(t *testing.T) {
	t.Parallel()
	tell(t, setting{busy: true, large: true}, func(s *scenario) {
		s.grant("acme", "append:acme-*")
		var logs []*client
		for i := range 9 {
			c := s.newClient(fmt.Sprint("acme-", i))
			s.succeed(c.create(s.task, s.n1, chain.SwapRequest{ID: s.task.NewID(), Nodes: []string{s.machines[i%3].name}}))
			logs = append(logs, c)
		}
		free := s.leaveFree(memfs.SmallOptions().Reserve + 8<<20)
		s.fillAs("acme", logs...)
		s.n2.kill()
		s.n2.start()
		s.soon(10*time.Second, "n2 is back", s.n2.ready)
		s.fillAs("acme", logs...)
		rooms := []int64{s.roomOf(s.n1), s.roomOf(s.n2), s.roomOf(s.n3)}
		slices.Sort(rooms)
		s.expect(rooms[1] > 256<<10 && rooms[1] < 1<<20, "the tenant left %v bytes", rooms)
		s.expect(s.appendsAs("other", s.client, 10), "another log takes no append")

		named := func(m *machine) bool {
			return slices.ContainsFunc(s.clusterStatus(m).Findings, func(f finding.Entry) bool { return f.Code == "LOG_NO_SPACE" && slices.Contains(f.Subjects, "acme-8") })
		}
		s.expect(!s.appendsAs("acme", logs[8], 10), "the tenant was let in again")
		s.expect(named(s.n1) && named(s.n2) && named(s.n3), "some node's status does not name the log")
		free()
		s.soon(10*time.Second, "the tenant appends again", func() bool { return s.appendsAs("acme", logs[8], 10) })
		s.soon(time.Second, "the status no longer names the log", func() bool { return !named(s.n1) })
		for _, c := range logs {
			c.finish(s.task, s.staying(), nil)
		}
	})
}

func TestTheOnlyTenantMayFillTheDisks(t *testing.T) {
	t.Parallel()
	tell(t, setting{busy: true, large: true}, func(s *scenario) {
		s.grant("acme", "admin:log*")
		s.succeed(s.newClient("log-2").create(s.task, s.n1, chain.SwapRequest{ID: s.task.NewID()}))
		s.leaveFree(memfs.SmallOptions().Reserve + 8<<20)
		s.fillAs("acme", s.client)
		full := func(p *health.Peer) bool { return p.DiskState == health.DiskFull }
		s.expect(slices.ContainsFunc(s.n1.node.engine.Peers.All(), full), "it was refused with %d bytes left", s.roomOf(s.n1))
	})
}

func TestATenantCannotTakeTheMarginWithSwapsOrNewLogs(t *testing.T) {
	t.Parallel()
	tell(t, setting{busy: true, large: true}, func(s *scenario) {
		s.grant("acme", "admin:log", "admin:acme-*")
		neighbour := s.newClient("neighbour")
		s.succeed(neighbour.create(s.task, s.n1, chain.SwapRequest{ID: s.task.NewID()}))
		s.leaveFree(memfs.SmallOptions().Reserve + 2<<20)
		s.fillAs("acme", s.client)
		var err error
		for err == nil {
			_, err = ask(s.task, s.n1, 10*time.Second, func(t *loop.Task, n *node) (any, error) {
				return n.engine.Swap(t, s.name, chain.SwapRequest{ID: t.NewID(), By: "acme@host:1"})
			})
		}
		s.expect(strings.Contains(err.Error(), "gets no new segment"), "the swaps ended with %v", err)
		s.expect(s.makeLogs("acme", 20) < 20, "every new log was made")
		s.expect(s.appendsAs("other", neighbour, 10), "the other log takes no append, with %d bytes left", s.roomOf(s.n1))
		s.heal()
		neighbour.finish(s.task, s.staying(), nil)
	})
}

func TestAFloodDoesNotStopALogThatStoresMore(t *testing.T) {
	t.Parallel()
	tell(t, setting{busy: true, large: true}, func(s *scenario) {
		flood := s.newClient("flood")
		s.succeed(flood.create(s.task, s.n1, chain.SwapRequest{ID: s.task.NewID(), Nodes: []string{"n2"}}))
		for range 150 {
			s.appendsAs("main", s.client, 32<<10)
		}
		s.leaveFree(memfs.SmallOptions().Reserve + 3<<20)
		s.fillAs("flood", flood)
		for _, m := range []*machine{s.n2, s.n3, s.n1} {
			m.kill()
			m.start()
			s.soon(10*time.Second, "the node is back", m.ready)
			s.wait(2 * time.Second)
			s.fillAs("flood", flood)
		}
		s.expect(s.appendsAs("main", s.client, 10), "the larger log takes no append")

		s.wait(time.Minute)
		found := s.clusterStatus(s.n1).Findings
		s.expect(slices.ContainsFunc(found, func(f finding.Entry) bool { return f.Code == "LOG_NO_SPACE" && f.Subject == "flood" }), "status says %v", found)
		s.heal()
		flood.finish(s.task, s.staying(), nil)
	})
}

func TestALogIsNotRefusedWhileEnoughDisksHaveAmpleRoom(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, busy: true, large: true}, func(s *scenario) {
		s.grant("acme", "append:log")
		s.succeed(s.newClient("wide").create(s.task, s.n1, chain.SwapRequest{ID: s.task.NewID(), Layout: chain.Layout{Replicas: 5}}))
		s.takeSpace(memfs.SmallOptions().Reserve + 2<<20)
		s.machines[3].fs.SetCapacity(terabyte)
		s.machines[4].fs.SetCapacity(terabyte)
		for i := range 100 {
			//lint:ignore SA4000 Each call makes another attempt.
			s.expect(s.appendsAs("acme", s.client, 32<<10) || s.appendsAs("acme", s.client, 32<<10), "append %d was refused", i)
		}
	})
}

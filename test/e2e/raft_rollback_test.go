//go:build !race

package e2e

// A member's disk goes back by writes that no witness has heard of, as it does when it loses its last moments.
// Here the moment lasts: the node's own links are cut while it writes, and Raft's are not.

import (
	"context"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
)

// This pair has a form that the scrubs of both clusters pass, and belongs to nothing.
const raftKey, raftValue = "/switchyard-loglet/kept/0000000000000001", "0000000000000001"

// A raftGroup is one of the two etcd clusters that some nodes embed.
type raftGroup struct {
	*cuttable
	metadata   bool
	clientPort int
}

func eachRaftGroup(t *testing.T, nodes int, test func(*testing.T, raftGroup)) {
	t.Parallel()
	for name, g := range map[string]raftGroup{"the metadata store": {metadata: true, clientPort: 4}, "the etcd protocol": {clientPort: 6}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g.cuttable = startCuttable(t, nodes, "--repair-after", "1h")
			if !g.metadata {
				g.createLog(t, "orders", &api.Layout{Protocol: "etcd"}, "order 0")
			}
			await(t, "every node has a vote", func() bool {
				list, err := pb.NewClusterClient(g.dial(t, g.Node("n1"))).MemberList(bounded(t), &pb.MemberListRequest{Linearizable: true})
				return err == nil && len(slices.DeleteFunc(list.Members, (*pb.Member).GetIsLearner)) == nodes
			})
			g.awaitAllHealthy(t)
			outliveTheWindow()
			test(t, g)
		})
	}
}

func (g raftGroup) dial(t *testing.T, p *localcluster.Process) *grpc.ClientConn {
	conn := must(grpc.NewClient(port(p, g.clientPort), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func (g raftGroup) cutLinks(some []*localcluster.Process, cuts func(partition.Link) bool) (heal func()) {
	links := slices.Concat(partition.Links(some, g.Nodes()), partition.Links(g.Nodes(), some))
	undo := g.network.Cut(slices.DeleteFunc(links, func(l partition.Link) bool { return l.From == l.To || !cuts(l) }))
	return func() { undo(true) }
}

// cutRaft cuts off some members, and not their nodes.
func (g raftGroup) cutRaft(some ...*localcluster.Process) (heal func()) {
	return g.cutLinks(some, func(l partition.Link) bool { return l.Metadata == g.metadata && l.Etcd != g.metadata })
}

// writeUnheard has a write acknowledged, and returns what kills a node and takes its disk back to before it.
func (g raftGroup) writeUnheard(t *testing.T, p *localcluster.Process) (forget func()) {
	heal := g.cutLinks([]*localcluster.Process{p}, func(l partition.Link) bool { return !l.Metadata && !l.Etcd })
	rollBack := must(p.Snapshot())(t)
	g.write(t, p)
	return func() {
		p.Kill()
		require.NoError(t, rollBack())
		heal()
	}
}

func (g raftGroup) write(t *testing.T, p *localcluster.Process) {
	await(t, "a write through "+p.Name+" is acknowledged", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := pb.NewKVClient(g.dial(t, p)).Put(ctx, &pb.PutRequest{Key: []byte(raftKey), Value: []byte(raftValue)})
		return err == nil
	})
}

// answers reports whether a member serves a linearizable read, which must then have the write.
func (g raftGroup) answers(t *testing.T, p *localcluster.Process) bool {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	found, err := pb.NewKVClient(g.dial(t, p)).Range(ctx, &pb.RangeRequest{Key: []byte(raftKey)})
	if err == nil {
		require.Len(t, found.Kvs, 1, "%s has lost an acknowledged write", p.Name)
	}
	return err == nil
}

func (g raftGroup) awaitAnswers(t *testing.T, some ...*localcluster.Process) {
	for _, p := range some {
		await(t, p.Name+" serves a read", func() bool { return g.answers(t, p) })
	}
}

func (g raftGroup) reviveAll(t *testing.T, some ...*localcluster.Process) {
	for _, p := range some {
		g.revive(t, p)
	}
}

// awaitVouchAdvice returns once a node's status says that it waits, and fails if its member meanwhile answers without the write.
func (g raftGroup) awaitVouchAdvice(t *testing.T, p *localcluster.Process) {
	advice, through := regexp.MustCompile(`votes only for a log as new as .* switchyard node vouch `+p.Name), at(t, p)
	await(t, "the status says why "+p.Name+" waits", func() bool {
		g.answers(t, p)
		status, err := through.Status(bounded(t))
		return err == nil && advice.MatchString(findings(status))
	})
}

func TestThreeMembersDoNotElectALeaderThatLacksAForgottenWrite(t *testing.T) {
	eachRaftGroup(t, 3, func(t *testing.T, g raftGroup) {
		ahead, forgetful, behind := g.Node("n1"), g.Node("n2"), g.Node("n3")
		heal := g.cutRaft(behind)
		forget := g.writeUnheard(t, forgetful)
		g.Kill()
		forget()
		heal()

		heal = g.cutRaft(ahead)
		g.reviveAll(t, g.Nodes()...)
		g.awaitVouchAdvice(t, forgetful)
		heal()
		g.awaitAnswers(t, g.Nodes()...)
		g.awaitAllHealthy(t)
	})
}

// One of the three that had the write never returns, and the other four need no operator.
func TestFiveMembersDoNotElectALeaderThatLacksAForgottenWrite(t *testing.T) {
	eachRaftGroup(t, 5, func(t *testing.T, g raftGroup) {
		ahead, forgetful, behind := g.Node("n2"), g.Node("n3"), g.Nodes()[3:]
		heal := g.cutRaft(behind...)
		forget := g.writeUnheard(t, forgetful)
		g.Kill()
		forget()
		heal()

		heal = g.cutRaft(ahead)
		g.reviveAll(t, g.Nodes()[1:]...)
		g.awaitVouchAdvice(t, forgetful)
		heal()
		g.awaitAnswers(t, g.Nodes()[1:]...)
	})
}

// The leader counts on an entry that the member no longer has. etcd would panic at its next heartbeat.
func TestAMemberThatForgetsAWriteUnderALiveLeaderCatchesUp(t *testing.T) {
	eachRaftGroup(t, 3, func(t *testing.T, g raftGroup) {
		i := slices.IndexFunc(g.Nodes(), func(p *localcluster.Process) bool {
			status := must(pb.NewMaintenanceClient(g.dial(t, p)).Status(bounded(t), &pb.StatusRequest{}))(t)
			return status.Leader != status.Header.MemberId
		})
		follower := g.Nodes()[i]
		forget := g.writeUnheard(t, follower)
		outliveTheWindow() // The leader has its acknowledgement.
		forget()
		g.revive(t, follower)
		g.awaitAnswers(t, follower)
		require.NotContains(t, string(must(os.ReadFile(follower.Log))(t)), "out of range")
		g.awaitAllHealthy(t)
	})
}

// No disk goes back here, but the two that are behind cannot know that.
func TestAnOperatorsWordEndsTheWaitForTheNewestLog(t *testing.T) {
	eachRaftGroup(t, 3, func(t *testing.T, g raftGroup) {
		g.write(t, g.Node("n1"))
		g.awaitAnswers(t, g.Nodes()...)
		i := slices.IndexFunc(g.Nodes(), func(p *localcluster.Process) bool {
			status := must(pb.NewMaintenanceClient(g.dial(t, p)).Status(bounded(t), &pb.StatusRequest{}))(t)
			return status.Leader == status.Header.MemberId
		})
		leader, others := g.Nodes()[i], slices.Delete(g.Nodes(), i, i+1)
		conn := g.dial(t, leader)
		must(pb.NewKVClient(conn).Range(bounded(t), &pb.RangeRequest{Key: []byte(raftKey)}))(t)
		for _, p := range others {
			p.Kill()
			p.LoseMemo()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte(raftKey), Value: []byte(raftValue)})
		require.Error(t, err, "it is only in the leader's log")

		g.cutRaft(leader)
		g.reviveAll(t, others...)
		for _, p := range others {
			g.awaitVouchAdvice(t, p)
			require.NoError(t, at(t, p).VouchNode(bounded(t), p.Name))
		}
		g.awaitAnswers(t, others...)
	})
}

// The member that restarts knows of five voters. One is dead, and one has been removed, so that only its node can answer for it.
func TestAMemberRestartsAfterAnotherWasRemovedWhileAThirdIsDead(t *testing.T) {
	eachRaftGroup(t, 5, func(t *testing.T, g raftGroup) {
		n1, restarting, dead := g.Node("n1"), g.Node("n2"), g.Node("n3")
		removed := must(pb.NewMaintenanceClient(g.dial(t, g.Node("n4"))).Status(bounded(t), &pb.StatusRequest{}))(t).Header.MemberId
		restarting.Kill()
		dead.Kill()
		g.write(t, n1)
		_, err := pb.NewClusterClient(g.dial(t, n1)).MemberRemove(bounded(t), &pb.MemberRemoveRequest{ID: removed})
		require.NoError(t, err)
		awaitProblem(t, at(t, g.Node("n4")), "it may have been removed")

		g.revive(t, restarting)
		g.awaitAnswers(t, n1, restarting)
	})
}

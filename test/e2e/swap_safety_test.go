package e2e

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	etcdloglet "github.com/switchyard-log/switchyard/internal/loglets/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/node"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// A store that is over its quota still answers reads. A roll that took that for a sign
// of health would seal a working segment, and could open no other.
func TestTheOpenSegmentServesWhileTheMetadataStoreTakesNoWrites(t *testing.T) {
	t.Parallel()
	config := small // A failover would replace the segment that is to roll.
	config.NodeArgs = append(append([]string{}, small.NodeArgs...), localtest.NoFalseFailovers...)
	c := start(t, config)
	log := c.createLog(t, "orders", &api.Layout{SegmentBytes: 1 << 20}, "first")

	// This is the alarm that etcd raises by itself at its quota.
	conn := must(grpc.NewClient(port(c.Node("n1"), 4), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	defer conn.Close()
	alarm := func(action pb.AlarmRequest_AlarmAction) {
		must(pb.NewMaintenanceClient(conn).Alarm(bounded(t), &pb.AlarmRequest{Action: action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE}))(t)
	}
	alarm(pb.AlarmRequest_ACTIVATE)

	for i := range 100 {
		requireAppend(t, log, strings.Repeat("x", 64<<10), i+1)
	}
	awaitProblem(t, c.client, "the metadata store takes no writes")
	ctx, cancel := context.WithTimeout(t.Context(), undecided/4)
	defer cancel()
	require.Error(t, c.client.DeleteLog(ctx, "orders"))
	requireAppend(t, log, "after a deletion that failed", 101)

	before := openSegment(t, log).Number
	alarm(pb.AlarmRequest_DEACTIVATE)
	await(t, "the segment rolls", func() bool { return openSegment(t, log).Number > before })
}

func TestASwapToADeadEtcdProtocolIsReportedAndFinishedLater(t *testing.T) {
	t.Parallel()
	// Four are killed, and a log on an own etcd changes only while most nodes are up.
	c := start(t, localcluster.Config{Nodes: 9, Metadata: etcdtest.Start(t, etcd.Metadata).Endpoints(), NodeArgs: []string{"--repair-after", "1h"}})
	c.awaitAllHealthy(t)
	c.createLog(t, "other", onEtcd)
	c.awaitAllHealthy(t)
	members := c.etcdMembers(t)
	dead := members[len(members)/2:]
	var alive []string
	for _, p := range c.Nodes() {
		if !slices.Contains(dead, p) {
			alive = append(alive, p.Name)
		}
	}
	log := c.createLog(t, "orders", &api.Layout{Nodes: alive[:3]}, "first")
	for _, p := range dead {
		p.Kill()
	}

	swapping := c.command(t).start("swap", "orders", "--to", "etcd", "--timeout", "10m")
	awaitProblem(t, c.client, `log "orders" cannot swap to etcd, and stays on quorum`)
	sequencer := c.Node(openSegment(t, log).Sequencer)
	sequencer.Kill()
	requireAppend(t, log, "second", 1)
	require.Equal(t, "quorum", openSegment(t, log).Protocol)

	c.restart(t, append(dead, sequencer)...)
	require.Zero(t, swapping.wait())
	require.Equal(t, "etcd", openSegment(t, log).Protocol)
	c.requireAgreement(t, "orders", []string{"first", "second"})
}

// A narrow protocol is one that any load is too much for.
type narrow struct{ *etcdloglet.Loglet }

func (narrow) Capacity() loglet.Capacity { return loglet.Capacity{BytesPerSecond: 1, Bytes: 1 << 20} }

func TestASwapToAProtocolThatCannotCarryTheLoadNeedsAConfirmation(t *testing.T) {
	t.Parallel()
	backend := etcdtest.Dial(t, etcdtest.Start(t, etcd.Data).Endpoints())
	nodes := switchyardtest.Start(t, switchyardtest.Configure(func(c *node.Config) {
		c.Loglets = map[string]func(*loop.Loop) loglet.Loglet{
			"narrow": func(l *loop.Loop) loglet.Loglet { return narrow{etcdloglet.New(l, unrecorded{backend})} },
		}
	}))
	c, toNarrow := &cluster{client: nodes.Client()}, &api.Layout{Protocol: "narrow"}
	idle, busy := c.createLog(t, "idle", nil, "first"), c.createLog(t, "busy", nil)
	refused := func(log *client.Log, text string) {
		t.Helper()
		await(t, "a swap of "+log.Name()+" is refused", func() bool {
			_, err := log.Swap(bounded(t), toNarrow)
			if err == nil { // The machine was too busy for one append meanwhile.
				swap(t, log, "quorum")
				return false
			}
			requireError(t, api.Error_UNCONFIRMED, err)
			require.ErrorContains(t, err, text)
			require.Equal(t, "quorum", openSegment(t, log).Protocol)
			return true
		})
	}

	load := startLoad(t, nodes.Endpoints(), "busy")
	swap(t, idle, "narrow")
	swap(t, idle, "quorum")
	refused(busy, "narrow carries about 1 B/s in all")
	must(busy.Swap(bounded(t), toNarrow, client.Confirmed))(t)
	refused(idle, `log "idle" takes 0 B/s now`)
	load.finish()

	for i := range 3 {
		requireAppend(t, idle, strings.Repeat("x", 512<<10), i+1)
	}
	err := idle.Migrate(bounded(t), "narrow")
	requireError(t, api.Error_UNCONFIRMED, err)
	require.ErrorContains(t, err, "narrow holds 1.0 MiB in all")
}

// An unrecorded cluster is not the one that the metadata store has a record of.
type unrecorded struct{ etcdtest.Fixed }

func (unrecorded) Generation() (uint64, error) { return 0, nil }

package etcd_test

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	etcdloglet "github.com/switchyard-log/switchyard/internal/loglets/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// minority is a cluster that is known to have lost its majority.
type minority struct{ etcdtest.Fixed }

// bereft is a minority that knows which members are down.
type bereft struct {
	minority
	absent []string
}

func (b bereft) Absent(uint64) []string { return b.absent }

func (minority) Holders(uint64) loglet.Holders { return loglet.Holders{} }

func TestTheLastMemberProvesAllButTheLastTransaction(t *testing.T) {
	t.Parallel()
	cluster := etcdtest.Start(t, etcd.Data)
	n := newNode(t, cluster.Endpoints())
	p, a := n.open()
	for range 20 {
		n.must(func(t *loop.Task) error { return appendAll(t, a, []byte("x"), 1) })
	}
	last := cluster.Members[0]
	alone := etcdtest.Dial(t, cluster.Endpoints()[:1])
	n.must(func(t *loop.Task) error { return etcdloglet.New(t.Loop, alone).CheckOpen(t, p) }) // It has caught up.
	for _, m := range cluster.Members {
		if m != last {
			m.Kill()
		}
	}
	var (
		commit loglet.Offset
		held   []loglet.Span
	)
	n.must(func(t *loop.Task) (err error) {
		l := etcdloglet.New(t.Loop, minority{alone})
		if commit, err = loglet.Proven(t, l, p); err == nil {
			held, err = loglet.Held(t, l, p, 0)
		}
		return err
	})
	require.EqualValues(t, 19, commit)
	require.Equal(t, []loglet.Span{{To: 20}}, held)
}

// The last member lacks batches 12 and 13 of twenty. The others are dead, and are asked too.
func TestTheLastMemberShowsWhatLiesBehindAHoleAndWhereThatEnds(t *testing.T) {
	t.Parallel()
	cluster := etcdtest.Start(t, etcd.Data)
	n := newNode(t, cluster.Endpoints())
	p, a := n.open()
	n.must(func(t *loop.Task) error { return appendAll(t, a, []byte("x"), 20) })
	last, _ := etcdtest.Dial(t, cluster.Endpoints()[:1]).Client(1)
	lose := func(offset int) *pb.RequestOp {
		return etcd.Delete(fmt.Sprintf("/switchyard-loglet/%016x/data/batch/%016x", p.ID, offset))
	}
	_, err := last.Write(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{lose(12), lose(13)}})
	require.NoError(t, err)
	cluster.Members[1].Kill()
	cluster.Members[2].Kill()

	var (
		remains = minority{etcdtest.Dial(t, cluster.Endpoints())}
		held    []loglet.Span
		beyond  error
	)
	n.must(func(t *loop.Task) (err error) {
		l := etcdloglet.New(t.Loop, remains)
		_, beyond = l.Read(t, p, loglet.Range{From: 20, To: 21, Limit: 1, Priority: loglet.Priority{Class: loglet.Repair}})
		held, err = loglet.Held(t, l, p, 0)
		return err
	})
	require.Equal(t, []loglet.Span{{To: 12}, {From: 14, To: 20}}, held)
	require.ErrorContains(t, beyond, "none of its remaining members has that batch", "an answer ends the read, and no timeout")
}

// A second member takes requests and answers none. It may have more batches, unless its node is down.
func TestASilentMemberProvesNothingUnlessItsNodeIsDown(t *testing.T) {
	t.Parallel()
	cluster := etcdtest.Start(t, etcd.Data)
	n := newNode(t, cluster.Endpoints())
	p, a := n.open()
	for range 5 {
		n.must(func(t *loop.Task) error { return appendAll(t, a, []byte("x"), 1) })
	}
	alone := etcdtest.Dial(t, cluster.Endpoints()[:1])
	n.must(func(t *loop.Task) error { return etcdloglet.New(t.Loop, alone).CheckOpen(t, p) }) // It has caught up.
	cluster.Members[1].Kill()
	cluster.Members[2].Kill()
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
		<-call.Context().Done()
		return call.Context().Err()
	}))
	go func() { _ = server.Serve(mute) }()
	defer server.Stop()
	remains := minority{etcdtest.Dial(t, []string{cluster.Endpoints()[0], mute.Addr().String()})}

	var unproven, unheld error
	n.must(func(t *loop.Task) error {
		_, unproven = loglet.Proven(t, etcdloglet.New(t.Loop, remains), p)
		_, unheld = loglet.Held(t, etcdloglet.New(t.Loop, remains), p, 0)
		return nil
	})
	require.Error(t, unproven)
	require.Error(t, unheld)

	var commit loglet.Offset
	require.Eventually(t, func() bool { // The member that runs may be slow too.
		n.must(func(t *loop.Task) error {
			commit, unproven = loglet.Proven(t, etcdloglet.New(t.Loop, bereft{remains, []string{mute.Addr().String()}}), p)
			return nil
		})
		return unproven == nil
	}, time.Minute, 10*time.Millisecond)
	require.EqualValues(t, 4, commit)
}

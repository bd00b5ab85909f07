package etcd_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	etcdloglet "github.com/switchyard-log/switchyard/internal/loglets/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// minority is a cluster that is known to have lost its majority.
type minority struct{ etcdtest.Fixed }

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

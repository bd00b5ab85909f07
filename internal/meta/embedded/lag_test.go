package embedded_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	etcdloglet "github.com/switchyard-log/switchyard/internal/loglets/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// through is a cluster that is reached by a given client.
type through struct {
	etcdtest.Fixed
	client *etcd.Client
}

func (c through) Client(uint64) (*etcd.Client, error) { return c.client, nil }

// This tests the loglet, and is here because only this package's tests can cut a member off.
func TestAMemberThatMissedADeleteDoesNotServeTheSegment(t *testing.T) {
	s, live := startSite(t, etcd.Data), loop.Start()
	defer live.Stop()
	s.lead(t, s.Members[1])
	others := etcdloglet.New(live.Loop, etcdtest.Dial(t, s.Endpoints()[1:]))
	behind := etcdloglet.New(live.Loop, through{client: s.insider.Client()})
	p := metastore.EtcdPlacement(1, 1)
	require.NoError(t, live.Do(t.Context(), func(t *loop.Task) error {
		return others.Fill(t, p, 1, func(*loop.Task, loglet.Offset, loglet.Offset) ([][]byte, error) {
			return [][]byte{[]byte("x")}, nil
		})
	}))
	s.AwaitAll()

	defer s.member.CutOff()()
	require.NoError(t, live.Do(t.Context(), func(t *loop.Task) error { return others.Delete(t, p) }))
	require.ErrorIs(t, live.Do(t.Context(), func(t *loop.Task) error {
		_, err := behind.Read(t, p, loglet.Range{To: 1, Limit: 1})
		return err
	}), loglet.ErrCorrupt)
}

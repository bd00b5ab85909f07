package etcd_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	etcdloglet "github.com/switchyard-log/switchyard/internal/loglets/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// silent is a cluster of which no member answers.
type silent struct {
	etcdloglet.Cluster
	holders loglet.Holders
}

func (s silent) Holders(uint64) loglet.Holders     { return s.holders }
func (silent) Client(uint64) (*etcd.Client, error) { return nil, errors.New("no member answers") }

func TestAReadWaitsLongOnlyForMembersThatMayBeUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		live := loop.Start()
		defer live.Stop()
		failsAfter := func(holders loglet.Holders) time.Duration {
			began := time.Now()
			require.Error(t, live.Do(context.Background(), func(task *loop.Task) error {
				_, err := etcdloglet.New(live.Loop, silent{holders: holders}).Read(task, loglet.Placement{}, loglet.Range{To: 1, Limit: 1})
				return err
			}))
			return time.Since(began)
		}
		require.Greater(t, failsAfter(loglet.Holders{}), time.Second)
		require.Less(t, failsAfter(loglet.Holders{AllDown: true}), time.Second)
	})
}

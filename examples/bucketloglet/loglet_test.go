package bucketloglet_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/examples/bucketloglet"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loglet/loglettest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/node"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

func newBucket(t *testing.T) blob.Store {
	store, err := blob.Open(t.Context(), blobtest.S3(t))
	require.NoError(t, err)
	return store
}

func TestConformance(t *testing.T) {
	store := newBucket(t)
	var harness loglettest.Harness
	for range 2 {
		live := loop.Start()
		defer live.Stop()
		harness.Nodes = append(harness.Nodes, loglettest.Node{Loop: live, Store: bucketloglet.New(live.Loop, store)})
	}
	loglettest.TestLoglet(t, harness)
}

func TestLiveLogSwapsToItAndBack(t *testing.T) {
	ctx, store := t.Context(), newBucket(t)
	cluster := switchyardtest.Start(t, switchyardtest.Configure(func(config *node.Config) {
		config.Loglets = map[string]func(*loop.Loop) loglet.Loglet{
			"bucket": func(l *loop.Loop) loglet.Loglet { return bucketloglet.New(l, store) },
		}
	})).Client()
	require.NoError(t, cluster.CreateLog(ctx, "orders", nil))
	log := cluster.Log("orders")

	writer, sent := log.NewWriter(), 0
	send := func() {
		for range 100 {
			want := uint64(sent)
			require.NoError(t, writer.Send(ctx, client.Batch{Entries: [][]byte{fmt.Append(nil, sent)}}, func(position uint64, err error) {
				assert.NoError(t, err)
				assert.Equal(t, want, position)
			}))
			sent++
		}
	}
	for _, protocol := range []string{"bucket", "quorum"} {
		send() // These are in flight during the swap.
		segment, err := log.Swap(ctx, &api.Layout{Protocol: protocol})
		require.NoError(t, err)
		require.Equal(t, protocol, segment.Protocol)
		send()
		require.NoError(t, writer.Flush(ctx))
	}

	read := 0
	for entry, err := range log.Read(ctx) {
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(read), string(entry.Data))
		read++
	}
	require.Equal(t, sent, read)
	objects, err := store.List(ctx, "batches/")
	require.NoError(t, err)
	require.NotEmpty(t, objects)
}

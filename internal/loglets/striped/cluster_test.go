package striped_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestALogSwapsToStripesAndOutlivesItsNodes(t *testing.T) {
	t.Parallel()
	cluster, ctx := switchyardtest.Start(t, switchyardtest.Nodes(5)), t.Context()
	c := cluster.Client()
	if err := c.CreateLog(ctx, "wide", &api.Layout{SegmentBytes: 1 << 20}); err != nil {
		t.Fatal(err)
	}
	log := c.Log("wide")
	writer := log.NewWriter()
	defer writer.Close()
	entry := func(position uint64) []byte { return fmt.Appendf(nil, "%02000d", position) }
	var sent uint64
	during := func(event func()) {
		for end := sent + 1000; sent < end; sent++ {
			want := sent
			err := writer.Send(ctx, client.Batch{Entries: [][]byte{entry(want)}}, func(position uint64, err error) {
				if err != nil || position != want {
					t.Errorf("append %d was answered %d, %v", want, position, err)
				}
			})
			if err != nil {
				t.Fatal(err)
			}
			if sent == end-500 {
				event()
			}
		}
		if err := writer.Flush(ctx); err != nil {
			t.Fatal(err)
		}
	}

	during(func() {
		segment, err := log.Swap(ctx, &api.Layout{Protocol: "striped", Stripes: 3, Nodes: []string{"n4"}})
		// On a busy machine any node may be on probation for a late ping, so the simulator checks that the stripes spread.
		if err != nil || segment.Protocol != "striped" {
			t.Fatalf("the swap opened %v, %v", segment, err)
		}
	})
	during(func() { cluster.Kill("n4") })
	during(func() { cluster.Restart("n4") })
	during(func() { cluster.Shutdown("n5") })
	chain, err := log.Chain(ctx)
	if err != nil {
		t.Fatal(err)
	}
	if open := chain.Segments[len(chain.Segments)-1]; open.Protocol != "striped" || slices.Contains(open.Nodes, "n5") {
		t.Errorf("after n5 has left, the open segment is %v", open)
	}

	var read uint64
	for e, err := range log.Read(ctx) {
		if err != nil || !slices.Equal(e.Data, entry(read)) {
			t.Fatalf("position %d was read as %.20q, %v", read, e.Data, err)
		}
		read++
	}
	if read != sent {
		t.Errorf("read %d entries of %d", read, sent)
	}
}

package client

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/switchyard-log/switchyard/api"
)

// readShare serves a log whose batches have three entries each, and whose segments have thirty.
func (n *fakeNode) readShare(request *api.ReadRequest, stream api.Log_ReadServer) error {
	entries, end := n.cluster.contents(), request.GetFrom()/30*30+30
	for p := request.GetFrom(); p < min(end, uint64(len(entries))); p += 3 {
		if request.Share.Slots>>(p%30/3)&1 == 0 {
			continue
		}
		response := &api.ReadResponse{Position: p, Entries: make([][]byte, 3), Spans: []*api.Span{{Count: 3, BatchStart: p, BatchSize: 1}}}
		if err := errors.Join(n.onRead(response), stream.Send(response)); err != nil {
			return err
		}
	}
	return stream.Send(&api.ReadResponse{Position: end, End: &end})
}

// The entries before position 30 come from segment 1, and the rest from segment 2. A stripe begins just there.
func TestAStripeIsTakenOnlyIfItFollowsTheReadersLastEntry(t *testing.T) {
	for name, test := range map[string]struct {
		before, end uint64 // what that stripe's node has before it, and how far the reader gets
		err         error
	}{"a handover": {1, 60, nil}, "another history": {2, 30, ErrForked}} {
		t.Run(name, func(t *testing.T) {
			f := startFake(t, 2)
			f.fill(60)
			var stripes atomic.Int64
			for _, n := range f.nodes {
				n.onReadRequest = func(request *api.ReadRequest) error {
					if request.Stripe {
						stripes.Add(1)
					}
					if request.GetFrom() == 30 && request.GetAfterSegmentId() != test.before {
						return ErrForked
					}
					return nil
				}
				n.onRead = func(response *api.ReadResponse) error {
					response.Stripes = &api.Stripes{Batches: 1, Entries: 6, Committed: 60, StripeServers: []string{f.nodes[0].endpoint, f.nodes[1].endpoint}}
					if response.SegmentId = 1 + min(response.Position/30, 1); response.Position == 30 && len(response.Entries) == 0 {
						response.SegmentId = test.before
					}
					return nil
				}
			}
			c := f.dial(t)
			if c.nodes.onlyGRPC {
				t.Skip("a client takes no stripes by gRPC")
			}
			var (
				end  uint64
				last error
			)
			for _, last = range c.Log("log").Read(bounded(t)) {
				if last == nil {
					end++
				}
			}
			if end != test.end || !errors.Is(last, test.err) || stripes.Load() == 0 {
				t.Errorf("after %d stripes the read ended at %d with %v", stripes.Load(), end, last)
			}
		})
	}
}

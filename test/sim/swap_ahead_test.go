package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// A swap waits behind one that cannot be met. Another takes that one's place, so the first asks the
// store whether it is late. The other is fulfilled before the answer comes, and the chain has no request.
func TestASwapGoesOnIfTheOneAheadIsFulfilledDuringItsCheck(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.drop(across(centralName))
		s.inBackground(func(t *loop.Task) error {
			return s.swap(t, s.n1, chain.SwapRequest{Layout: chain.Layout{Protocol: centralName}}, forever)
		})
		s.soon(time.Second, "the first request is stored", func() bool { return s.chain().Swap != nil })
		s.inBackground(func(t *loop.Task) error { return s.swap(t, s.n4, chain.SwapRequest{}, forever) })
		s.wait(2 * time.Second)

		request, checking := chain.SwapRequest{ID: s.task.NewID()}, false
		s.at(messages("store.range", "n5", ""), func() bool { checking = true; return false })
		release := s.hold(messages("store.range", "n5", ""))
		s.inBackground(func(t *loop.Task) error {
			_, err := ask(t, s.n5, forever, func(t *loop.Task, n *node) (struct{}, error) {
				return struct{}{}, n.engine.Store.Attempt(t, metastore.Attempt{Kind: metastore.SwapChange, Name: s.name, ID: request.ID}, func() error {
					_, err := n.engine.Controller.Swap(t, n.engine.Logs.Get(s.name), request)
					return err
				})
			})
			return err
		})
		s.soon(2*time.Second, "n5 sees the second swap fulfilled", func() bool { return s.n5.node.engine.Logs.Get(s.name).Chain.Swap == nil })
		s.expect(checking, "n5 has not asked whether its swap is late")
		release()
		s.soon(5*time.Second, "the third swap is made", func() bool { return s.chain().Fulfilment(request.ID) != nil })
	})
}

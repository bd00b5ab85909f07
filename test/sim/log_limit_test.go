package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

func TestNoNodeMakesALogThatTheSmallestCouldNotCarry(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true}, func(s *scenario) {
		s.n1.node.engine.Memory, s.n3.node.engine.Memory = 1<<30, 1<<20
		s.crowd(1, 0)
		s.wait(time.Second)
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			err := e.CreateLog(t, "third", chain.SwapRequest{ID: 100})
			s.expect(err != nil && strings.Contains(err.Error(), "node n3 has memory for 2"), "the answer is %v", err)
			return nil
		})
	})
}

func TestOneTenantsLogsLeaveRoomForAnothers(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true}, func(s *scenario) {
		s.n1.node.engine.Memory = 8 << 20 // That is for 18 logs.
		s.grant("acme", "admin:acme-*")
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			for i := range 20 {
				_ = e.CreateLog(t, fmt.Sprint("acme-", i), chain.SwapRequest{ID: t.NewID(), By: "acme"}) // The last are refused.
			}
			return e.CreateLog(t, "neighbour", chain.SwapRequest{ID: t.NewID()})
		})
	})
}

func (s *scenario) grant(principal string, grants ...string) {
	s.operate(func(t *loop.Task, e *engine.Engine) error {
		_, err := e.Store.PutAccessToken(t, metastore.AccessToken{Digest: fmt.Sprintf("%064x", t.NewID()), Principal: principal, Grants: grants})
		return err
	})
	s.wait(300 * time.Millisecond)
}

// makeLogs returns how many of so many logs a principal was allowed to make through n1.
func (s *scenario) makeLogs(principal string, count int) (made int) {
	_, err := ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (any, error) {
		for range count {
			if n.engine.CreateLog(t, fmt.Sprint(principal, "-", t.NewID()), chain.SwapRequest{ID: t.NewID(), By: principal + "@host:1"}) == nil {
				made++
			}
		}
		return nil, nil
	})
	s.succeed(err)
	return made
}

func TestATenantGetsTheWholeLimitOnLogsAndOthersStillGetSome(t *testing.T) {
	t.Parallel()
	for _, other := range []string{"admin:other-*", "cluster"} {
		tell(t, setting{large: true}, func(s *scenario) {
			s.n1.node.engine.Memory = 8 << 20 // That is for 18 logs.
			s.grant("acme", "admin:acme-*", "admin:log")
			s.expect(s.makeLogs("acme", 20) == 17, "the only tenant did not get just the limit")
			s.grant("other", other)
			s.expect(s.makeLogs("acme", 1) == 0, "the tenant passed the limit")
			s.expect(s.makeLogs("other", 5) == 1, "%s did not get just the margin", other)
		})
	}
}

func TestOneTenantsSegmentsLeaveRoomForAnothersLog(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true}, func(s *scenario) {
		s.n1.node.engine.Store.MaxSegments = 16
		s.grant("acme", "admin:acme-*")
		s.grant("other", "admin:other-*")
		s.expect(s.makeLogs("acme", 20) == 15, "the tenant did not get just the limit")
		s.expect(s.makeLogs("other", 5) == 1, "the other did not get just the margin")
	})
}

package sim

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
)

func TestAnAppendThatTheGatewayGivesUpIsLoggedAsSlow(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3}, func(s *scenario) {
		s.appendAt(s.n1)
		var lines strings.Builder
		s.n1.node.engine.Gateway.LogSlowAppends(slog.New(slog.NewTextHandler(&lines, nil)))
		s.n2.kill()
		s.n3.kill()
		s.attempt(s.n1)
		s.wait(timeouts.GiveUp + 3*time.Second)
		s.expect(strings.Contains(lines.String(), `msg="slow appends" count=1`), "the log has %q", lines.String())
		s.n2.start()
		s.n3.start()
	})
}

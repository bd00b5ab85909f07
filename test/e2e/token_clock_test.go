package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWrongClockJudgesNoAccessTokenWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	for clockError, ttl := range map[string]time.Duration{"2h": time.Hour, "-1h": time.Nanosecond} {
		t.Run(clockError, func(t *testing.T) {
			t.Parallel()
			c := startSecure(t, small)
			c.createLog(t, "a", nil)
			n1, token, lasting := c.Node("n1"), c.issueFor(t, ttl, "shop", "metrics"), c.issueFor(t, 24*time.Hour, "other", "metrics")
			ask := func(token accessToken) (accepted bool, body string) {
				status, body := c.fetch(t, n1, token, "GET /metrics", "")
				return status == http.StatusOK, body
			}
			restart := func() {
				n1.Kill()
				require.NoError(t, n1.Start())
				c.command(t).ok("log", "list", "--endpoints", n1.Endpoint, "--as-node", n1.Certs)
				await(t, "it takes a token that is valid by every clock", func() bool { accepted, _ := ask(lasting); return accepted })
			}
			never := func(wrong func(accepted bool, body string) bool) {
				for began := time.Now(); time.Since(began) < 6*time.Second; time.Sleep(100 * time.Millisecond) {
					accepted, body := ask(token)
					require.False(t, wrong(accepted, body), "%.200s", body)
				}
			}
			valid := ttl == time.Hour
			n1.Command = append(n1.Command, "--clock-error="+clockError)
			restart()
			await(t, "it has the majority's time", func() bool {
				accepted, body := ask(token)
				return accepted == valid && (valid || !strings.Contains(body, "clocks do not agree"))
			})
			c.Node("n3").Kill()
			never(func(accepted bool, _ string) bool { return accepted != valid })
		})
	}
}

package admission

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func from(address string) func() string { return func() string { return address } }

// took is how long a call waits.
func took(t *testing.T, g *Gate, principal string, class Class, address string) time.Duration {
	began := time.Now()
	ticket, err := g.Enter(principal, class, from(address))
	require.NoError(t, err)
	require.NoError(t, ticket.Wait(t.Context()))
	return time.Since(began)
}

// fill makes calls, and abandons them, until one is refused.
func fill(g *Gate, principal string, class Class, address string) (calls int) {
	for ; ; calls++ {
		if _, err := g.Enter(principal, class, from(address)); err != nil {
			return calls
		}
	}
}

func TestAFloodHasItsRateAndTakesNothingFromOtherShares(t *testing.T) {
	for class := range Refusal {
		synctest.Test(t, func(t *testing.T) {
			var g Gate
			defer time.Sleep(time.Minute)
			limit := Limits[class]
			require.Equal(t, limit.Burst+min(limit.Burst, maxWaiting), fill(&g, "flood", class, "a:1"))
			time.Sleep(100*time.Millisecond + time.Microsecond)
			require.Equal(t, limit.PerSecond/10, fill(&g, "flood", class, "a:1"), "calls that were abandoned use their turns")

			require.Zero(t, took(t, &g, "other", class, "a:1"))
			require.Zero(t, took(t, &g, "", class, "a:1"))
			require.Zero(t, took(t, &g, "flood", (class+1)%Refusal, "a:1"))
		})
	}
}

// The probes of an orchestrator carry no credential, and neither does a flood from a stranger.
func TestAnotherHostInTheSameShareWaitsTwoTurnsAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gate
		defer time.Sleep(time.Minute)
		for port := range 2000 {
			fill(&g, "", Local, fmt.Sprint("stranger:", port))
		}
		require.LessOrEqual(t, took(t, &g, "", Local, "kubelet:1"), 2*time.Second/time.Duration(Limits[Local].PerSecond))
	})
}

func TestSixtyThousandClientsOpenStreamsAtOnceAndThenFailOver(t *testing.T) {
	for name, principal := range map[string]func(int) string{
		"a token each":      func(i int) string { return fmt.Sprint("service", i) },
		"one token":         func(int) string { return "fleet" },
		"no access control": func(int) string { return "" },
	} {
		synctest.Test(t, func(t *testing.T) {
			var g Gate
			open := func(clients, calls int) {
				for i := range clients * calls {
					ticket, err := g.Enter(principal(i/calls), Data, from("host:1"))
					if ticket != nil || err != nil {
						t.Fatalf("%s: call %d had to wait, or failed: %v", name, i, err)
					}
				}
			}
			open(60_000, 1)
			time.Sleep(time.Second)
			open(12_000, 3) // Each checks the node's health and the log's tail first.
		})
	}
}

func TestRefusalsBeyondAShareHoldUpTheirConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gate
		began := time.Now()
		for range Limits[Refusal].Burst {
			g.Refuse("")
		}
		g.Refuse("other")
		require.Zero(t, time.Since(began))
		g.Refuse("")
		require.Equal(t, RefusalPause, time.Since(began))
	})
}

func TestIdleSharesAreForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gate
		for i := range 10_000 {
			took(t, &g, fmt.Sprint(i), Data, "a:1")
			time.Sleep(time.Millisecond)
		}
		require.Less(t, len(g.shares), 10)
	})
}

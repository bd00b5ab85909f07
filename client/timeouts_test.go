package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A frozen node accepts a connection and never answers, so the attempt at it takes its whole timeout.
func TestAFailureThatAnIdleClientNeverActedOnLengthensNoAttemptMuch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for idle := time.Duration(0); idle < time.Minute; idle += time.Second {
			var o outage
			o.begin(time.Now())
			time.Sleep(idle)
			o.begin(time.Now())
			_, timeout := o.attempt(connectTimeout, 0)
			require.LessOrEqual(t, timeout, longOutage, "after %v", idle)
		}
	})
}

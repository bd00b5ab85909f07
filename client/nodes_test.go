package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAClientTriesEveryNodeThatACutOffOneSaidWasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ns := newNodes([]string{"cut off", "silent", "serving"}, options{})
		ns.list([]string{"cut off"})
		var tried []string
		for range 6 {
			n := ns.next(nil)
			tried = append(tried, n.endpoint)
			time.Sleep(2 * forgiveAfter)
			ns.blame(n, errSilent)
		}
		require.Contains(t, tried, "serving")
	})
}

// Each failure takes so long that the other silent node is forgiven meanwhile.
func TestEveryEndpointHasItsTurnWhateverWasSaidOfIt(t *testing.T) {
	endpoints, silent := []string{"n1", "n2", "n3", "n4", "n5"}, []string{"n2", "n4"}
	for name, said := range map[string]struct{ up, among []string }{"gone": {silent, nil}, "not named": {endpoints, silent}} {
		synctest.Test(t, func(t *testing.T) {
			ns := newNodes(endpoints, options{})
			for range 3 {
				var tried []string
				for range 2 * len(endpoints) {
					ns.list(said.up)
					n := ns.next(said.among)
					tried = append(tried, n.endpoint)
					time.Sleep(2 * forgiveAfter)
					ns.blame(n, errSilent)
				}
				require.Subset(t, tried, endpoints, name)
			}
		})
	}
}

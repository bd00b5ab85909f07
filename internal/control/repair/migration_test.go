package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestAMigrationKeepsTheCopiesThatASwapDidNotGiveUp(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.create(chain.Layout{Replicas: 5})
		r.append(10)
		r.setReplicas(3, false)
		for _, protocol := range []string{"striped", "quorum"} {
			r.moveTo(chain.Destination{Protocol: protocol})
			r.Sleep(time.Minute)
			p := r.sealed()[0].Placement
			require.Len(t, p.AllMembers(), 5*max(1, len(p.Children)), "on %s", protocol)
		}
		r.setReplicas(3, true)
		r.moveTo(chain.Destination{Protocol: "striped"})
		r.await("the history has three copies", func() bool { return r.historyHas(3) })
		r.requireReadable()
	})
}

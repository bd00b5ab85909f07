package repair_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestStatusNamesAcceptLossOnceEveryReplicaHasAnsweredAndIsDamaged(t *testing.T) {
	scenario(t, repair.Options{ScrubEvery: 5 * time.Second}, nodes(5), func(r *rig) {
		problems := func() string { return strings.Join(r.home().Problems(r.Task), "\n") }
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.append(60)
		for _, name := range []string{"n2", "n3", "n4"} {
			r.kill(name)
			r.nodes[name].damage(20)
		}
		r.start("n2")
		r.start("n3")
		r.Sleep(time.Minute)
		require.NotContains(t, problems(), "accept-loss", "the third replica may have the batch")

		r.start("n4")
		r.await("the command is named", func() bool { return strings.Contains(problems(), "'switchyard log accept-loss log --from 0'") })
	})
}

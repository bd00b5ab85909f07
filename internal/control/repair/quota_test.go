package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestADormantLogFreesItsTrimmedSegmentWhenItGetsAQuota(t *testing.T) {
	for name, before := range map[string]uint64{"its first": 0, "beside a rate": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				r.create(chain.Layout{})
				require.NoError(t, r.home().Store.SetQuota(r.Task, "l*", &before, nil))
				r.append(20)
				r.trim(r.tail)
				r.Sleep(time.Minute)
				require.Zero(t, r.chain().Open().Number, "a segment this small is not worth a roll")

				require.NoError(t, r.home().Store.SetQuota(r.Task, "l*", nil, new(uint64(4<<20))))
				r.Sleep(10 * time.Second)
				require.EqualValues(t, 1, r.chain().First)
				r.append(1)
			})
		})
	}
}

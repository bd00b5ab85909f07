package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
)

func TestASurveyAsksForNoVouchThatHasBeenGiven(t *testing.T) {
	waits := func(name string) []byte {
		return encodeMessage(kindStuck, stuck{report: report{Name: name}, Since: 1, Waits: true})
	}
	vouch := encodeMessage(kindSaved, saved{Vouched: "a"})
	goesOn := encodeMessage(kindStuck, stuck{report: report{Name: "a"}, Since: 1})
	corrected := encodeMessage(kindCorrection, correction{Omit: []span{{0, 1}}})
	for name, c := range map[string]struct {
		before, during [][]byte
		asks           bool
	}{
		"no vouch":                 {nil, [][]byte{waits("a"), waits("b")}, true},
		"a vouch":                  {nil, [][]byte{waits("a"), vouch, waits("b")}, false},
		"the chosen goes on":       {[][]byte{vouch}, [][]byte{goesOn, waits("b")}, false},
		"the chosen has stopped":   {[][]byte{vouch}, [][]byte{waits("b")}, true},
		"the chosen asks again":    {[][]byte{vouch}, [][]byte{waits("a"), waits("b")}, true},
		"a correction":             {nil, [][]byte{waits("b"), corrected}, false},
		"a word that crossed that": {[][]byte{corrected}, [][]byte{waits("b")}, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				cluster := bubbletest.Start(t).Client()
				require.NoError(t, cluster.CreateLog(t.Context(), "db", nil))
				log := cluster.Log("db")
				say := func(entries ...[]byte) {
					for _, entry := range entries {
						_, err := log.Append(t.Context(), entry)
						assert.NoError(t, err)
					}
				}
				say(waits("b"))
				say(c.before...)
				time.AfterFunc(time.Second, func() { say(c.during...) })
				members, err := Survey(t.Context(), log)
				require.NoError(t, err)
				require.NotEmpty(t, members)
				for _, m := range members {
					require.Equal(t, c.asks, m.Eligible, m.Name)
				}
			})
		})
	}
}

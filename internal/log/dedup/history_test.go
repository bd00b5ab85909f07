package dedup

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

func TestAHistoryAgreesWithASlice(t *testing.T) {
	randtest.SeedRapid()
	rapid.Check(t, func(t *rapid.T) {
		h, twin := history{end: math.MaxUint32 - 50}, []remembered(nil)
		for range 20 {
			for range rapid.IntRange(0, 40).Draw(t, "pushed") {
				twin = append(twin, remembered{value: h.sequence})
				h.push(h.sequence, twin[len(twin)-1])
			}
			n := rapid.IntRange(0, 50).Draw(t, "kept")
			h.keep(n)
			twin = twin[max(len(twin)-n, 0):]
			found := []remembered{}
			for sequence := range h.sequence + 2 {
				if answer, ok := h.find(sequence); ok {
					require.Equal(t, sequence, answer.value)
					found = append(found, answer)
				}
			}
			require.Len(t, found, len(twin))
			require.LessOrEqual(t, len(h.ring()), max(len(h.room), 4*len(twin)))
		}
	})
}

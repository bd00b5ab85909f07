package disk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLastingNeglectStarvesReads(t *testing.T) {
	at := func(ms int) time.Time { return time.Unix(1e9, 0).Add(time.Duration(ms) * time.Millisecond) }
	var h sharing
	h.neglect(at(0), at(900))
	h.neglect(at(10), at(901))
	require.Zero(t, h.starved, "one stall, however long")

	h.neglect(at(1200), at(1220))
	h.neglect(at(1400), at(1420))
	h.neglect(at(1600), at(1620))
	require.Zero(t, h.starved, "hiccups with breaks between them")

	h.neglect(at(1610), at(1800))
	h.neglect(at(1790), at(2000))
	require.Equal(t, at(2000), h.starved, "reads so slow that few of them end")
}

package randtest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func one() uint64 { return Uint64() }

func another() uint64 { return Uint64() }

func TestAFunctionsDrawsDependOnlyOnTheSeed(t *testing.T) {
	twoDraws := func(seed string, between func() uint64) [2]uint64 {
		t.Setenv("TEST_SEED", seed)
		clear(streams)
		first := one()
		between()
		return [2]uint64{first, one()}
	}
	nothing := func() uint64 { return 0 }
	usual := twoDraws("", nothing)
	require.NotEqual(t, usual[0], usual[1])
	require.Equal(t, usual, twoDraws("", another))
	require.NotEqual(t, usual, twoDraws("2", nothing))
	require.PanicsWithValue(t, `TEST_SEED is "two"; give a number above zero`, func() { t.Setenv("TEST_SEED", "two"); Seed() })
}

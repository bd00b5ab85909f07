package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALateClaimDoesNotSpoilTheNextTurn(t *testing.T) {
	var current turn
	current.claimed(5, 5)
	current.bytes = 1000
	current.claimed(7, 5)
	require.EqualValues(t, 1000, current.bytes)
	current.claimed(8, 7)
	require.Zero(t, current.bytes)
	require.EqualValues(t, 9, current.began)
}

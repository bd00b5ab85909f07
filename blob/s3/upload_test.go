package s3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThePartsHoldFiveTebibytesAndStaySmall(t *testing.T) {
	var total int64
	for number := int32(1); number <= maxParts; number++ {
		size := partBytes(number)
		require.LessOrEqual(t, size, min(maxRequestBytes, max(8<<20, total/500)))
		total += size
	}
	require.Greater(t, total, int64(5<<40))
}

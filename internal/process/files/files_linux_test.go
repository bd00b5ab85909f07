package files

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheTableNeedNotGrowOnceItIsReserved(t *testing.T) {
	Reserve()
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	size, err := strconv.Atoi(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	require.GreaterOrEqual(t, size, min(Limit(), maxReserved))
}

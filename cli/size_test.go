package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyZeroIsASizeOfZero(t *testing.T) {
	var size byteSize
	require.NoError(t, size.Set("0"))
	require.NoError(t, size.Set("0.0GiB"))
	require.ErrorContains(t, size.Set("0.4B"), "less than one byte")
	require.ErrorContains(t, size.Set("-1B"), "write a size like")
	require.ErrorContains(t, size.Set("abc"), "write a size like")
}

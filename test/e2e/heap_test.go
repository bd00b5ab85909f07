//go:build !race

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// shippedBinary is the plain binary, whose processes keep their heaps as they do in production. It is not for parallel tests.
func shippedBinary(t *testing.T) string {
	binary := localtest.PlainBinary(t)
	t.Setenv("GOGC", "")
	return binary
}

// The tests of greedy clients run beside many others, with Go's own policy for the heap. Here they have the one that ships.
func TestGreedyClientsHoldBoundedMemoryWithTheShippedHeap(t *testing.T) {
	binary := shippedBinary(t)
	t.Run("reads that are never taken", func(t *testing.T) { readsThatAreNeverTaken(t, binary) })
	t.Run("writers of a stuck log", func(t *testing.T) { writersOfAStuckLog(t, binary) })
}

func TestAModestClientKeepsItsConnectionWithTheShippedHeap(t *testing.T) {
	require.NoError(t, everyHog(t, shippedBinary(t), bounded), "a modest client lost its connection")
}

func TestAModestClientKeepsItsConnectionBesideHogsWithoutDeadlines(t *testing.T) {
	require.NoError(t, everyHog(t, shippedBinary(t), (*testing.T).Context), "a modest client lost its connection")
}

package quota

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSourcesTakeTurnsAndSoDoTheirConnections(t *testing.T) {
	var l Queue[string]
	for _, request := range []string{"a:1 first", "a:1 second", "a:1 third", "a:2 first", "b:1 first", "b:1 second"} {
		l.Join(Client(request[:3]), request)
	}
	l.Leave(l.Join("c:1", "given up"))
	require.Equal(t, "a:1 first", l.Oldest())

	var served []string
	for l.Len() > 0 {
		served = append(served, l.Next().Request)
		l.Serve(l.Next())
	}
	require.Equal(t, []string{"a:1 first", "b:1 first", "a:2 first", "b:1 second", "a:1 second", "a:1 third"}, served)
	require.Empty(t, l.sources.byName)
}

func TestAFullQueueWelcomesNewcomersWithinBounds(t *testing.T) {
	var l Queue[int]
	l.Join("storm:0", 0)
	require.False(t, l.Welcomes("storm:0"))
	for i := 1; i < maxConnections; i++ {
		c := Client(fmt.Sprint("storm:", i))
		require.True(t, l.Welcomes(c))
		l.Join(c, i)
	}
	require.False(t, l.Welcomes("storm:other"), "a source may open any number of connections")
	for i := 1; i < maxSources; i++ {
		c := Client(fmt.Sprint("host", i, ":1"))
		require.True(t, l.Welcomes(c))
		l.Join(c, i)
	}
	require.False(t, l.Welcomes("another:1"))
}

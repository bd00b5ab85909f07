package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/loglet"
)

func TestANodeThatIsStillJoiningMakesUpARestoredGroup(t *testing.T) {
	e := &evidence{answered: map[string]*inventory{"a": {disk: 1}, "b": {disk: 2}, "c": {disk: 3}}, spares: []string{"a", "c"}}
	found := []loglet.Member{{Node: "a", Disk: 1, Copy: 7}, {Node: "c", Disk: 3, Copy: 7}}
	require.Equal(t, append(found, loglet.Member{Node: "b", Disk: 2, Copy: 9}), e.pad(found, 3, nil, func() uint64 { return 9 }))
}

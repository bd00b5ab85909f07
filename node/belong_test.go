package node

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeThatWasAwayWeighsWhatTheOthersSay(t *testing.T) {
	for name, c := range map[string]struct {
		accuses           map[string]string
		retired, disputed string
	}{
		"nothing has happened":               {map[string]string{"a": "", "b": ""}, "", ""},
		"the retired one has not heard":      {map[string]string{"a": "x", "x": ""}, "x", ""},
		"most have retired, and are silent":  {map[string]string{"a": "b c x"}, "b c x", ""},
		"it accuses all":                     {map[string]string{"a": "x", "x": "a b c"}, "x", ""},
		"it accuses those that are silent":   {map[string]string{"a": "x", "x": "b"}, "x", ""},
		"it accuses one of two that answer":  {map[string]string{"a": "c x", "b": "x", "x": "a"}, "c x", ""},
		"it accuses the only one to answer":  {map[string]string{"a": "x", "x": "a"}, "", "a x"},
		"a third has missed the retirement":  {map[string]string{"a": "x", "b": "", "x": "a"}, "", "a x"},
		"it accuses itself and all the rest": {map[string]string{"a": "x", "x": "a b c x"}, "x", ""},
	} {
		t.Run(name, func(t *testing.T) {
			heard := testimony{}
			for node, accused := range c.accuses {
				heard[node] = nodeInfo{Retired: strings.Fields(accused), charter: charter{Admitted: []string{"friend-of-" + node}}}
			}
			retired, admitted, disputed := heard.weigh([]string{"a", "b", "c", "x"})
			require.Equal(t, c.retired, strings.Join(retired, " "))
			require.Equal(t, c.disputed, strings.Join(disputed, " "))
			require.NotContains(t, admitted, "friend-of-x")
		})
	}
}

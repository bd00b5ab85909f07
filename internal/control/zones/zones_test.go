package zones

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A letter is a node in that zone, and a dot a node with none.
func spell(nodes string) (zones []string) {
	for _, zone := range nodes {
		zones = append(zones, strings.Trim(string(zone), "."))
	}
	return zones
}

func TestWhichMemberGivesWay(t *testing.T) {
	for _, c := range []struct {
		group, spares string
		concentrated  int
		fatal         string
	}{
		{"abc", "abc", -1, ""},
		{"aab", "c", 1, "a"},
		{"aab", "ab", -1, "a"},
		{"aba", ".", 2, "a"},
		{"aaa", "b", 2, "a"},
		{"...", "a.", -1, ""},
		{"aabbc", "abc", -1, ""},
		{"aabbc", "d", 3, ""},
		{"aaabc", "b", 2, "a"},
		{"aabc", "a", -1, "a"},
		{"a", "b", -1, ""},
		{"", "a", -1, ""},
	} {
		require.Equal(t, c.concentrated, Concentrated(spell(c.group), spell(c.spares)), "%+v", c)
		require.Equal(t, c.fatal, Fatal(spell(c.group)), "%+v", c)
	}
}

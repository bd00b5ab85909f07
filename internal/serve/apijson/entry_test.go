package apijson

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATagSurvivesAParserThatRounds(t *testing.T) {
	for _, tag := range []uint64{7, 1 << 53, 1<<53 + 1, 12345678901234567891, 1<<64 - 1} {
		line, err := json.Marshal(Entry{}.With([]byte("a"), tag))
		require.NoError(t, err)
		var rounded map[string]any
		require.NoError(t, json.Unmarshal(line, &rounded))
		line, err = json.Marshal(rounded)
		require.NoError(t, err)
		_, got, err := ParseEntry(line)
		require.NoError(t, err, "%s", line)
		require.Equal(t, tag, *got)
	}
	for _, line := range []string{`{"text":"","tag":7,"tag_str":"9007199254740993"}`, `{"text":"","tag":1.5}`, `{"text":"","tag":18446744073709551616}`} {
		_, _, err := ParseEntry([]byte(line))
		require.Error(t, err, line)
	}
}

package api_test

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

func TestAnErrorThatQuotesAHugeNameIsShortAndKeepsItsAdvice(t *testing.T) {
	message := api.Errorf(api.Error_NO_SUCH_NODE, "there is no node %q; see the status", strings.Repeat("é", 1<<20)).Message
	require.LessOrEqual(t, len(message), 4<<10)
	require.True(t, utf8.ValidString(message))
	require.Regexp(t, "^there is no node .*; see the status$", message)
}

package api_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

func TestTheRefusalOfACursorNamesItsPrincipal(t *testing.T) {
	released := api.Errorf(api.Error_FORBIDDEN, "without admin on the log, app may change only the cursors named app or app.SOMETHING")
	for _, refusal := range []error{api.ForeignCursor("app"), released} {
		principal, ok := api.CursorPrincipal(fmt.Errorf("wrapped: %w", refusal))
		require.True(t, ok)
		require.Equal(t, "app", principal)
	}
	for _, other := range []error{nil, api.Errorf(api.Error_FORBIDDEN, "this needs admin")} {
		_, ok := api.CursorPrincipal(other)
		require.False(t, ok)
	}
}

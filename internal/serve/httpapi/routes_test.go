package httpapi

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/serve/apijson"
)

func TestEveryCallOfTheAPIIsInItsOpenAPIDescription(t *testing.T) {
	var served []string
	for _, r := range New(Config{}).routes() {
		if strings.Contains(r.pattern, " /v1/") {
			served = append(served, r.pattern)
		}
	}
	described := []string{"GET /v1/openapi.json", "GET /v1/logs/{log}/activity"} // which is the dashboard's own
	for _, op := range operations(apijson.Schemas{}) {
		described = append(described, op.pattern)
	}
	require.ElementsMatch(t, served, described)

	for name, value := range map[string]any{"Append": appendBody{}, "Entry": apijson.Entry{}} {
		var fields []string
		for field := range reflect.TypeOf(value).Fields() {
			tag, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			fields = append(fields, tag)
		}
		require.ElementsMatch(t, fields, slices.Collect(maps.Keys(handwrittenSchemas()[name]["properties"].(object))))
	}
}

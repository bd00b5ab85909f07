package httpapi_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLogsAreListedInPages(t *testing.T) {
	_, sites := start(t)
	s := sites["n1"]
	for _, name := range []string{"a", "b", "b-1", "b-2", "c"} {
		s.ok(t, "PUT /v1/logs/"+name, "")
	}
	list := func(t require.TestingT, request string) (names string, count int) {
		var page struct {
			Logs  []struct{ Name string }
			More  bool `json:"more_logs"`
			Count int  `json:"log_count"`
		}
		require.NoError(t, json.Unmarshal([]byte(s.ok(t, request, "")), &page))
		for _, log := range page.Logs {
			names += log.Name + " "
		}
		if page.More {
			names += "..."
		}
		return names, page.Count
	}
	for query, want := range map[string]string{
		"":                           "a b b-1 b-2 c ",
		"limit=2":                    "a b ...",
		"limit=3&after=b":            "b-1 b-2 c ",
		"prefix=b":                   "b b-1 b-2 ",
		"prefix=b-&limit=1":          "b-1 ...",
		"prefix=b&after=b-1&limit=1": "b-2 ",
		"prefix=a&after=b":           "",
		"limit=4294967297":           "a b b-1 b-2 c ",
	} {
		names, _ := list(t, "GET /v1/logs?"+query)
		assert.Equal(t, want, names, query)
		names, count := list(t, "GET /v1/status?"+query)
		assert.Equal(t, want, names, query)
		assert.Equal(t, 5, count)
	}
	eventually(t, func(t *assert.CollectT) {
		s.ok(t, "POST /v1/logs/c/entries", `{"entries": ["x"]}`)
		names, _ := list(t, "GET /v1/status?limit=2&busiest=true")
		assert.Equal(t, "a c ...", names)
	})
}

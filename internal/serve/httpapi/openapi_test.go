package httpapi_test

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/switchyardtest"
)

// Every operation is called, with every parameter and every field of its body. The description must allow
// each request that the node takes, and list every field of each answer.
func TestTheOpenAPIDescriptionFitsARunningNode(t *testing.T) {
	_, sites := start(t, switchyardtest.Nodes(4))
	s, ctx := sites["n1"], t.Context()
	doc, err := openapi3.NewLoader().LoadFromData([]byte(s.ok(t, "GET /v1/openapi.json", "")))
	require.NoError(t, err)
	require.NoError(t, doc.Validate(ctx))
	require.Contains(t, doc.Components.Schemas["Segment"].Value.Properties["end"].Value.Description, "Absent while the segment is open")
	for _, schema := range doc.Components.Schemas { // Clients must allow new fields, but this node must have none.
		schema.Value.AdditionalProperties.Has = new(false)
	}
	unused := map[string]bool{}
	for _, path := range doc.Paths.Map() {
		for _, op := range path.Operations() {
			unused[op.OperationID] = true
			for _, p := range op.Parameters {
				unused[op.OperationID+" "+p.Value.Name] = true
			}
			if op.RequestBody != nil {
				for name := range op.RequestBody.Value.Content["application/json"].Schema.Value.Properties {
					unused[op.OperationID+" "+name] = true
				}
			}
		}
	}
	router, err := legacy.NewRouter(doc)
	require.NoError(t, err)

	call := func(status int, request, body string, headers ...string) string {
		t.Helper()
		method, path, _ := strings.Cut(request, " ")
		r, err := http.NewRequest(method, path, strings.NewReader(body))
		require.NoError(t, err)
		r.Header.Set("Content-Type", "application/json")
		route, names, err := router.FindRoute(r)
		require.NoError(t, err, request)
		var fields map[string]any
		_ = json.Unmarshal([]byte(body), &fields)
		id := route.Operation.OperationID
		delete(unused, id)
		for _, name := range slices.Concat(slices.Collect(maps.Keys(names)), slices.Collect(maps.Keys(r.URL.Query())), slices.Collect(maps.Keys(fields)), headers) {
			delete(unused, id+" "+name)
		}
		input := &openapi3filter.RequestValidationInput{Request: r, PathParams: names, Route: route, Options: &openapi3filter.Options{
			AuthenticationFunc: openapi3filter.NoopAuthenticationFunc,
		}}
		require.NoError(t, openapi3filter.ValidateRequest(ctx, input), request)

		got, answer := s.do(t, request, body, headers...)
		require.Equal(t, status, got, "%s: %s", request, answer)
		if id == "read" && status == http.StatusOK {
			require.NotEmpty(t, answer)
			for line := range strings.Lines(answer) {
				var entry any
				require.NoError(t, json.Unmarshal([]byte(line), &entry))
				require.NoError(t, doc.Components.Schemas["Entry"].Value.VisitJSON(entry))
			}
			return answer
		}
		require.NoError(t, openapi3filter.ValidateResponse(ctx, &openapi3filter.ResponseValidationInput{
			RequestValidationInput: input, Status: got, Header: http.Header{"Content-Type": {"application/json"}}, Body: io.NopCloser(strings.NewReader(answer)),
		}), request)
		return answer
	}
	revision := func() string {
		var answer struct{ Revision json.Number }
		require.NoError(t, json.Unmarshal([]byte(call(200, "GET /v1/revision", "")), &answer))
		return "revision=" + answer.Revision.String()
	}
	const layout = `{"protocol": "striped", "replicas": 3, "stripes": 2, "nodes": ["n1"], "segment_bytes": 8000000, "pin": false, "commit": "witnessed", "compress": "zstd"}`
	call(200, "PUT /v1/logs/a?confirmed=true&"+revision(), layout)
	var tail struct {
		LogID json.Number `json:"log_id"`
	}
	require.NoError(t, json.Unmarshal([]byte(call(200, "GET /v1/logs/a/tail", "")), &tail))
	logID := `, "log_id": ` + tail.LogID.String() + "}"
	call(200, "POST /v1/logs/a/entries", `{"entries": ["text", {"base64": "/w=="}]`+logID, "Idempotency-Key", "k")
	call(200, "POST /v1/logs/a/entries", `{"entries": ["x"], "tags": ["18446744073709551615"], "writer": "w", "sequence": 0, "epoch": 0, "settled": 0, "expect_tail": 2, "fence": 1, "generation": 0}`)
	call(409, "POST /v1/logs/a/entries", `{"entries": []}`)
	call(200, "GET /v1/logs/a/entries?from=0&to=3&follow=true&after_segment_id=0&log_id="+tail.LogID.String(), "")
	require.Contains(t, call(200, "GET /v1/logs/a/entries?last=2&limit=1", ""), `"position":1,"base64":"/w=="`)
	require.Contains(t, call(200, "GET /v1/logs/a/entries?since=1970-01-01T02:00:00%2B02:00", ""), `"position":0`)
	require.Contains(t, call(200, "GET /v1/logs/a/entries?from=2&tag=7&tag=18446744073709551615&progress=true", ""), `"position":2`)
	call(400, "GET /v1/logs/a/entries?from=1&last=1", "")
	call(200, "POST /v1/logs/a/swap?confirmed=true&"+revision(), layout)
	call(200, "POST /v1/logs/a/reset-fence?"+revision(), `{"generation": 0, "fence": 0`+logID)
	call(200, "POST /v1/logs/a/reset-fence", `{"generation": 1, "fence": 0`+logID) // A program for 0.2.1 gives no revision.
	call(200, "PUT /v1/logs/a/cursors/c?"+revision(), `{"after_segment_id": "0", "position": 1`+logID)
	call(200, "POST /v1/logs/a/trim?"+revision(), `{"before": 2`+logID)
	call(200, "GET /v1/logs/a/chain", "")
	call(200, "GET /v1/logs/a/chain?newest=1", "")
	call(200, "DELETE /v1/logs/a/cursors/c?"+revision()+"&log_id="+tail.LogID.String(), "")
	call(200, "GET /v1/logs", "")
	call(200, "GET /v1/logs?prefix=a&after=0&limit=1", "")
	call(200, "GET /v1/status", "")
	call(200, "GET /v1/status?prefix=a&after=0&limit=1&busiest=true", "")
	call(200, "DELETE /v1/nodes/n4/retire?"+revision(), "")
	call(200, "POST /v1/nodes/n4/retire?"+revision(), "")
	call(200, "GET /v1/nodes/n4/retire", "")
	call(200, "PUT /v1/quotas/a*?"+revision(), `{"bytes_per_second": 1000000, "stored_bytes": 1000000}`)
	call(400, "PUT /v1/quotas/a*", `{}`)
	call(200, "GET /v1/quotas", "")
	call(200, "DELETE /v1/quotas/a*?"+revision(), "")
	call(409, "DELETE /v1/logs/a", "")
	call(200, "DELETE /v1/logs/a?confirmed=true&"+revision(), "")
	call(404, "GET /v1/logs/a/tail", "")
	require.Empty(t, unused, "the description has these, and this test does not try them")
}

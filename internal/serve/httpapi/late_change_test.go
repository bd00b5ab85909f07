package httpapi_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/switchyardtest"
)

// In each case a change is answered by one node, the caller goes on, and another node then gets an earlier attempt at the change.
func TestAChangeThatArrivesLateDoesNothing(t *testing.T) {
	_, sites := start(t, switchyardtest.Nodes(4))
	s, late := sites["n1"], sites["n2"]
	const (
		create, remove = "PUT /v1/logs/LOG?", "DELETE /v1/logs/LOG?confirmed=true&"
		fill           = `POST /v1/logs/LOG/entries {"entries": ["a", "b", "c"]}`
		hold, release  = `PUT /v1/logs/LOG/cursors/c? {"position": 0}`, "DELETE /v1/logs/LOG/cursors/c?"
		trim, withdraw = `POST /v1/logs/LOG/trim? {"before": 3}`, `POST /v1/logs/LOG/trim? {"cancel": true}`
	)
	for log, c := range map[string]struct {
		before []string
		change string
		after  []string
	}{
		"deleted-absent":    {nil, remove, []string{create}},
		"deleted":           {[]string{create}, remove, []string{create}},
		"made":              {nil, create, []string{remove}},
		"made-already":      {[]string{create}, create, []string{remove}},
		"trimmed":           {[]string{create, fill, hold}, trim, []string{withdraw}},
		"trimmed-past-tail": {[]string{create}, trim, []string{fill}},
		"trimmed-absent":    {nil, trim, []string{create, fill}},
		"withdrawn-nothing": {[]string{create, fill, hold}, withdraw, []string{trim}},
		"held":              {[]string{create}, hold, []string{release}},
		"moved":             {[]string{create, fill}, hold, []string{`PUT /v1/logs/LOG/cursors/c? {"position": 2}`}},
		"released-nothing":  {[]string{create}, release, []string{hold}},
		"swapped":           {[]string{create}, `POST /v1/logs/LOG/swap? {"protocol": "striped"}`, []string{`POST /v1/logs/LOG/swap? {"protocol": "quorum"}`}},
	} {
		send := func(to site, line, revision string) (int, string) {
			parts := append(strings.SplitN(strings.ReplaceAll(line, "LOG", log), " ", 3), "")
			return to.do(t, parts[0]+" "+parts[1]+revision, parts[2])
		}
		all := func(lines []string) {
			for _, line := range lines {
				revision := s.revision(t)
				if line == fill {
					revision = ""
				}
				status, answer := send(s, line, revision)
				require.Equal(t, http.StatusOK, status, "%s: %s: %s", log, line, answer)
			}
		}
		all(c.before)
		revision := s.revision(t)
		status, answer := send(s, c.change, revision)
		require.True(t, status == http.StatusOK || errorCode(t, answer) != "STALE", "%s: %s", log, answer)
		all(c.after)
		_, answer = send(late, c.change, revision)
		require.Equal(t, "STALE", errorCode(t, answer), "%s: %s", log, answer)
	}

	// A retirement that got no answer is called off before it has arrived.
	revision := s.revision(t)
	s.ok(t, "DELETE /v1/nodes/n4/retire?"+revision, "")
	_, answer := late.do(t, "POST /v1/nodes/n4/retire?"+revision, "")
	require.Equal(t, "STALE", errorCode(t, answer), answer)
}

func TestAChangeThatHasLostARaceIsToldThatItWasNotMade(t *testing.T) {
	_, sites := start(t)
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/orders", "")
	s.ok(t, "POST /v1/logs/orders/entries", `{"entries": ["a", "b", "c"]}`)
	revision := s.revision(t)
	s.ok(t, "POST /v1/logs/orders/trim?"+revision, `{"before": 1}`)
	_, answer := s.do(t, "POST /v1/logs/orders/trim?"+revision, `{"before": 2}`)
	require.Equal(t, "STALE", errorCode(t, answer), answer)
	require.Contains(t, answer, `"not_made":true`)
	require.NotContains(t, answer, "may_have_changed")
}

// Nothing would tell a late copy of these requests from a new one.
func TestAChangeThatCanDestroyEntriesNeedsARevision(t *testing.T) {
	_, sites := start(t)
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/orders", "")
	s.ok(t, "POST /v1/logs/orders/entries", `{"entries": ["a", "b"]}`)
	s.ok(t, "PUT /v1/logs/orders/cursors/c", `{"position": 1}`)
	for request, body := range map[string]string{
		"POST /v1/logs/orders/trim":             `{"before": 1}`,
		"POST /v1/logs/orders/trim?revision=0":  `{"before": 1}`,
		"DELETE /v1/logs/orders/cursors/c":      "",
		"DELETE /v1/logs/orders?confirmed=true": "",
	} {
		_, answer := s.do(t, request, body)
		require.Equal(t, "INVALID", errorCode(t, answer), request)
		require.Contains(t, answer, "GET /v1/revision", request)
	}
	chain := s.ok(t, "GET /v1/logs/orders/chain", "")
	require.Contains(t, chain, `"trim_point":0`)
	require.Contains(t, chain, `"cursors":{"c":1}`)
}

func (s site) revision(t *testing.T) string {
	var answer struct{ Revision json.Number }
	require.NoError(t, json.Unmarshal([]byte(s.ok(t, "GET /v1/revision", "")), &answer))
	return "revision=" + answer.Revision.String()
}

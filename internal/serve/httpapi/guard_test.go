package httpapi

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/admission"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
)

// admitted lists, for each route on log "a", the single grants besides "cluster"
// that get through. A route that is not here must admit no other.
var admitted = map[string]string{
	"GET /livez": anyone, "GET /readyz": anyone, "GET /healthz": anyone,
	"GET /{$}": anyone, "GET /dashboard/{file}": anyone, "/v1/": anyone, "GET /v1/openapi.json": anyone,

	"GET /metrics":   "metrics",
	"GET /v1/status": anyGrant, "GET /v1/logs": anyGrant, "GET /v1/revision": anyGrant, "GET /v1/quotas": anyGrant,

	"GET /v1/logs/{log}/tail":                "read:a append:a admin:a",
	"POST /v1/logs/{log}/entries":            "append:a admin:a",
	"GET /v1/logs/{log}/entries":             "read:a admin:a",
	"GET /v1/logs/{log}/activity":            "read:a admin:a",
	"GET /v1/logs/{log}/chain":               "read:a admin:a",
	"PUT /v1/logs/{log}/cursors/{cursor}":    "read:a admin:a",
	"DELETE /v1/logs/{log}/cursors/{cursor}": "read:a admin:a",
	"PUT /v1/logs/{log}":                     "admin:a",
	"DELETE /v1/logs/{log}":                  "admin:a",
	"POST /v1/logs/{log}/swap":               "admin:a",
	"POST /v1/logs/{log}/reset-fence":        "admin:a",
	"POST /v1/logs/{log}/trim":               "admin:a",
}

const (
	anyone   = "anyone"
	anyGrant = "metrics read:a append:a admin:a admin:b*"
)

func TestEveryRouteAdmitsOnlyWhomItShould(t *testing.T) {
	keyring := new(auth.Keyring)
	issue := func(token *api.AccessToken) string {
		var secret string
		secret, token.Digest = auth.NewSecret()
		keyring.Update("c1", 1, []*api.AccessToken{token})
		return keyring.Text(1, secret)
	}
	everything := []string{"cluster"}
	strangers := map[string]string{
		"none": "", "wrong": issue(&api.AccessToken{Grants: everything}) + "X",
		"expired": issue(&api.AccessToken{Grants: everything, Expires: timestamppb.New(time.Now().Add(-time.Second))}),
		"revoked": issue(&api.AccessToken{Grants: everything, Revoked: true}),
	}
	site := New(Config{Keyring: keyring, Gate: new(admission.Gate), Logger: slog.Default()})
	handler := site.Server().Handler

	for _, route := range site.routes() {
		try := func(token string) int {
			method, path, ok := strings.Cut(route.pattern, " ")
			if !ok {
				method, path = http.MethodGet, route.pattern
			}
			path = strings.NewReplacer("{log}", "a", "{$}", "", "{", "", "}", "").Replace(path)
			request, response := httptest.NewRequest(method, "http://localhost"+path+"?seconds=1", nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+token)
			handler.ServeHTTP(response, request)
			return response.Code
		}
		want := admitted[route.pattern]
		for name, token := range strangers {
			assert.Equal(t, want != anyone, try(token) == http.StatusUnauthorized, "%s with a token that is %s", route.pattern, name)
		}
		if want == anyone {
			continue
		}
		var got []string
		for _, grant := range strings.Fields(anyGrant + " cluster") {
			if code := try(issue(&api.AccessToken{Grants: []string{grant}})); code != http.StatusForbidden && code != http.StatusUnauthorized {
				got = append(got, grant)
			}
		}
		assert.Equal(t, strings.Fields(want+" cluster"), got, route.pattern)
	}
}

package httpapi_test

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/switchyardtest"
)

func TestTags(t *testing.T) {
	_, sites := start(t, switchyardtest.Nodes(3))
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/orders", "")
	s.ok(t, "POST /v1/logs/orders/entries", `{"entries":["a","b","c","d"],"tags":[7,0,"18446744073709551615",9]}`)
	read := func(query string) string {
		return regexp.MustCompile(`,"time".*\}`).ReplaceAllString(s.ok(t, "GET /v1/logs/orders/entries?"+query, ""), "}")
	}
	require.Equal(t, `{"position":0,"text":"a","tag":7}
{"position":2,"text":"c","tag":18446744073709551615,"tag_str":"18446744073709551615"}
`, read("tag=18446744073709551615&tag=7"))
	require.Equal(t, `{"position":1,"text":"b"}
{"next":4}
`, read("tag=0&progress=true"))
	require.Equal(t, `{"position":3,"text":"d","tag":9}`+"\n", read("from=3"))
	require.Equal(t, `{"next":4}`+"\n", read("tag=7&last=0&progress=true"))

	for request, bodies := range map[string][]string{
		"POST /v1/logs/orders/entries":              {`{"entries":["a"],"tags":[1,2]}`, `{"entries":["a"],"tags":[-1]}`, `{"entries":["a"],"tags":[1.5]}`, `{"entries":["a"],"tags":7}`, `{"entries":["a"],"tags":[null]}`},
		"GET /v1/logs/orders/entries?tag=1&tag=x":   {""},
		"GET /v1/logs/orders/entries?tag=":          {""},
		"GET /v1/logs/orders/entries?progress=true": {""},
	} {
		for _, body := range bodies {
			_, answer := s.do(t, request, body)
			require.Equal(t, "INVALID", errorCode(t, answer), "%s %s", request, body)
		}
	}
}

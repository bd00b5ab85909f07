package httpapi_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheNewestSegmentsAndTheTotalsMakeUpTheChain(t *testing.T) {
	type sized struct{ Number, Segments, Bytes uint64 }
	var whole, outline struct {
		Segments []sized
		Older    *sized
	}
	_, sites := start(t)
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/a", "")
	for range 5 {
		s.ok(t, "POST /v1/logs/a/entries", `{"entries": ["x"]}`)
		s.ok(t, "POST /v1/logs/a/swap", `{}`)
	}
	require.NoError(t, json.Unmarshal([]byte(s.ok(t, "GET /v1/logs/a/chain?newest=2", "")), &outline))
	require.NoError(t, json.Unmarshal([]byte(s.ok(t, "GET /v1/logs/a/chain", "")), &whole))
	require.Nil(t, whole.Older)
	require.Len(t, outline.Segments, 2)
	var older sized
	for _, segment := range whole.Segments[:outline.Segments[0].Number] {
		older.Segments, older.Bytes = older.Segments+1, older.Bytes+segment.Bytes
	}
	require.Equal(t, &older, outline.Older)
}

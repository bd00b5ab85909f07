package raftloglet

import (
	"encoding/gob"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// Of five servers, only the leader and one other have an entry, and then that one is given an older disk.
// The leader has counted it, and commits the entry once a third has it.
func TestAServerThatStartsHearsFromTheLeaderHoweverManyOthersAnswer(t *testing.T) {
	serve := func(own standing, failures int32) string {
		var asked atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if asked.Add(1) > failures {
				_ = gob.NewEncoder(w).Encode(own)
			}
		}))
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	follower, leader := standing{2, logEnd{2, 7}}, standing{2, logEnd{2, 8}}
	require.Equal(t, leader, askOthers(t.Context(), []string{serve(follower, 0), serve(follower, 0), serve(follower, 0), serve(leader, 5)}))
}

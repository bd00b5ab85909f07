package grpcapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

func TestAStreamThatGetsSlowAnswersIsToldToLeaveOnceForEachReview(t *testing.T) {
	var (
		s    Server
		told *api.Routing
	)
	stay := &api.Routing{Endpoints: []string{"a", "b"}}
	for range 2 {
		leave := &api.Routing{Endpoints: []string{"b"}, Leave: true}
		s.routing.Store(&routing{stay: stay, faster: map[string]*api.Routing{"slow": leave}})
		require.Same(t, leave, s.route("slow", false, &told))
		require.Nil(t, s.route("slow", false, &told))
		require.Same(t, leave, s.route("slow", true, &told))
		require.Same(t, stay, s.route("other", true, new(*api.Routing)))
	}
	s.routing.Store(&routing{stay: stay})
	require.Same(t, stay, s.route("slow", false, &told))
}

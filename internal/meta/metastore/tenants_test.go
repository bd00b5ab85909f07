package metastore_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestTheAccessTokensSayWhoTheTenantsAre(t *testing.T) {
	scenario(t, func(s *stage) {
		require.Zero(t, s.a.EqualShare("a-1"))
		for i, token := range []string{"acme admin:a-* append:a-1", "acme fence:b append:a- read:c", "root cluster admin:d*", "feed append:* admin:e"} {
			fields := strings.Fields(token)
			s.must(s.a.PutAccessToken(s.Task, metastore.AccessToken{Digest: fmt.Sprint(i), Principal: fields[0], Grants: fields[1:]}))
		}
		s.a.EqualShare("a-1")
		s.Sleep(2 * time.Second)
		require.InDelta(t, 1.0/3, s.a.EqualShare("a-1"), 0.001)

		tenants := s.a.Tenants(s.Task)
		acme := tenants.Appenders.Of[batch.NameWriter("acme", "").Principal()]
		require.Equal(t, metastore.Reach{"a-*", "b"}, acme)
		require.Len(t, tenants.Appenders.Of, 1)
		require.Equal(t, metastore.Reach{"a-*", "e"}, tenants.Admins.All)
		require.True(t, tenants.Admins.Beyond(acme))

		names, covered := []string{"a", "a-", "a-1", "a.", "b", "bb"}, []string{}
		for from, to := range acme.Spans(names) {
			covered = append(covered, names[from:to]...)
		}
		require.Equal(t, []string{"a-", "a-1", "b"}, covered)
	})
}

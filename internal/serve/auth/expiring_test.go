package auth_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
)

func TestALargeKeyringIsSearchedForExpiriesOnceAMinute(t *testing.T) {
	now := time.Now()
	var tokens []*api.AccessToken
	for i := range 60_000 {
		tokens = append(tokens, &api.AccessToken{Digest: fmt.Sprint(i), Principal: fmt.Sprint("service-", i)})
	}
	var keyring auth.Keyring
	keyring.Update("ours", 1, tokens)
	var outlook auth.Outlook
	outlook.Refresh(&keyring, now, 24*time.Hour)

	keyring.Update("ours", 2, []*api.AccessToken{{Digest: "new", Principal: "billing", Expires: timestamppb.New(now.Add(time.Hour))}})
	outlook.Refresh(&keyring, now.Add(59*time.Second), 24*time.Hour)
	require.Zero(t, outlook.Principals)
	outlook.Refresh(&keyring, now.Add(time.Minute), 24*time.Hour)
	require.Equal(t, 1, outlook.Principals)
	require.Equal(t, "billing", outlook.First)
}

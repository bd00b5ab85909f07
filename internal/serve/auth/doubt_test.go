package auth_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
)

func TestATokenThatOnlySomeClocksCallExpiredIsWorthARetry(t *testing.T) {
	k, now := new(auth.Keyring), time.Now()
	try := func(left time.Duration) error {
		secret, digest := auth.NewSecret()
		k.Update("c", 1, []*api.AccessToken{{Digest: digest, Expires: timestamppb.New(now.Add(left))}})
		_, err := k.Authenticate(k.Text(1, secret))
		return err
	}
	k.SetTime(now, time.Hour)
	require.Equal(t, api.Error_UNAUTHENTICATED, api.AsError(try(-time.Minute)).Code)
	require.Equal(t, auth.ErrTimeInDoubt, try(time.Minute))
	require.NoError(t, try(2*time.Hour))
	k.SetTime(now, 0)
	require.NoError(t, try(time.Minute))
}

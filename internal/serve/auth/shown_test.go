package auth_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
)

func TestEachCallerIsCutOffAsItsOwnTokenLapses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			keyring auth.Keyring
			began   = time.Now()
			mu      sync.Mutex
			lapsed  = map[int]time.Duration{}
			digests = map[int]string{}
		)
		for _, minutes := range []int{5, 2, 9, 1, 7, 3} {
			secret, digest := auth.NewSecret()
			expires := timestamppb.New(began.Add(time.Duration(minutes) * time.Minute))
			keyring.Update("ours", 1, []*api.AccessToken{{Digest: digest, Principal: "billing", Expires: expires}})
			caller, err := keyring.Authenticate(keyring.Text(1, secret))
			require.NoError(t, err)
			digests[minutes] = digest
			caller.OnLapse(func() {
				mu.Lock()
				defer mu.Unlock()
				lapsed[minutes] = time.Since(began)
			})
		}
		time.Sleep(90 * time.Second)
		keyring.Withdraw([]string{digests[2], digests[7]})
		time.Sleep(time.Hour)

		mu.Lock()
		defer mu.Unlock()
		require.Equal(t, map[int]time.Duration{
			1: time.Minute, 2: 90 * time.Second, 3: 3 * time.Minute, 5: 5 * time.Minute, 7: 90 * time.Second, 9: 9 * time.Minute,
		}, lapsed)
	})
}

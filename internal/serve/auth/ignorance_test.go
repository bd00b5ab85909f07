package auth_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
)

// A client stays at a node that says REFUSED, and gives up at one that says UNAUTHENTICATED.
func TestARefusalThatMayBeOneNodesIgnoranceIsUnknown(t *testing.T) {
	secret, digest := auth.NewSecret()
	for name, prepare := range map[string]func(*auth.Keyring){
		"not yet heard": func(k *auth.Keyring) { k.Update("ours", 6, nil) },
		"is disabled":   func(k *auth.Keyring) { k.Update("ours", 7, []*api.AccessToken{{Digest: digest, Disabled: true}}) },
		"clocks do not agree": func(k *auth.Keyring) {
			k.Update("ours", 7, []*api.AccessToken{{Digest: digest, Expires: timestamppb.New(time.Now().Add(time.Hour))}})
			k.SetTime(time.Now(), 2*time.Hour)
		},
	} {
		var k auth.Keyring
		prepare(&k)
		_, err := k.Authenticate(k.Text(7, secret))
		assert.ErrorContains(t, err, name)
		assert.Equal(t, api.Error_UNKNOWN, api.AsError(err).GetCode(), name)
	}
}

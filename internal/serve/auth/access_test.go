package auth_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
)

func TestAGrantCoversANameOrAPrefix(t *testing.T) {
	for grant, want := range map[string][]string{
		"read:orders":   {"orders"},
		"read:orders.*": {"orders.eu"},
		"read:orders*":  {"orders", "orders.eu", "orders-secret"},
		"admin:*":       {"orders", "orders.eu", "orders-secret", "order"},
		"append:*":      nil,
		"metrics":       nil,
	} {
		var readable []string
		for _, log := range []string{"orders", "orders.eu", "orders-secret", "order", ""} {
			if (auth.Grants{grant}).Meet(auth.Read, log) {
				readable = append(readable, log)
			}
		}
		assert.Equal(t, want, readable, grant)
		assert.NoError(t, auth.Check("p", auth.Grants{grant}))
	}
	for _, grant := range []string{"", "read", "read:", "read:*a", "read:a**", "write:a", "cluster:a", "read:a/b", "cluster\n"} {
		assert.Error(t, auth.Check("p", auth.Grants{grant}), grant)
	}
	for _, principal := range []string{"", "node:n1", "a.b", strings.Repeat("p", 65)} {
		assert.Error(t, auth.Check(principal, auth.Grants{"cluster"}), principal)
	}
}

func TestAKeyringThatIsBehindNeverCallsAGoodTokenWrong(t *testing.T) {
	secret, digest := auth.NewSecret()
	token := &api.AccessToken{Digest: digest, Principal: "p", Grants: []string{"cluster"}}
	var ahead, behind, other auth.Keyring
	ahead.Update("ours", 7, []*api.AccessToken{token})
	other.Update("theirs", 1, nil)
	text := ahead.Text(7, secret)
	code := func(k *auth.Keyring, text string) api.Error_Code {
		_, err := k.Authenticate(text)
		return api.AsError(err).GetCode()
	}

	assert.Equal(t, api.Error_UNKNOWN, code(&behind, text), "before it has heard anything")
	behind.Update("ours", 6, nil)
	assert.Equal(t, api.Error_UNKNOWN, code(&behind, text))
	behind.Update("ours", 7, []*api.AccessToken{token})
	caller, err := behind.Authenticate("Bearer " + text)
	require.NoError(t, err)
	assert.Equal(t, "p", caller.Principal())

	assert.Equal(t, api.Error_UNAUTHENTICATED, code(&other, text))
	for _, wrong := range []string{text + "A", text[:len(text)-1], ahead.Text(7, digest), "sy___", "Bearer ", secret} {
		assert.Equal(t, api.Error_UNAUTHENTICATED, code(&behind, wrong), wrong)
	}

	behind.Update("ours", 8, []*api.AccessToken{{Digest: digest, Revoked: true}})
	behind.Update("ours", 7, []*api.AccessToken{token})
	assert.Equal(t, api.Error_UNAUTHENTICATED, code(&behind, text), "old news does not undo a revocation")
	assert.ErrorContains(t, caller.Require(auth.Known, ""), "revoked")
}

func TestAKeyringOnAMachineWithAWrongDateGoesByTheClustersTime(t *testing.T) {
	const month = 30 * 24 * time.Hour
	for _, clusterAhead := range []time.Duration{month, -month} {
		var keyring auth.Keyring
		now := time.Now().Add(clusterAhead)
		issue := func(ttl time.Duration) string {
			secret, digest := auth.NewSecret()
			keyring.Update("ours", 1, []*api.AccessToken{{Digest: digest, Expires: timestamppb.New(now.Add(ttl))}})
			return keyring.Text(1, secret)
		}
		valid, expired := issue(time.Hour), issue(-time.Hour)
		keyring.SetTime(now, 0)
		_, err := keyring.Authenticate(valid)
		assert.NoError(t, err)
		_, err = keyring.Authenticate(expired)
		assert.ErrorContains(t, err, "expired at")
	}
}

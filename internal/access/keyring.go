package access

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// A token's text is sy_CLUSTER_REVISION_SECRET. Only the secret proves anything.
// The rest tells a wrong token from one that is newer than the keyring.
const textPrefix = "sy"

// IDLength is how much of a token's digest is its ID.
const IDLength = 12

// NewSecret draws a secret. With 130 random bits it needs no salt and no slow hash.
func NewSecret() (secret, digest string) {
	secret = rand.Text()
	return secret, digestOf(secret)
}

func digestOf(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:])
}

var (
	errMissing      = api.Errorf(api.Error_UNAUTHENTICATED, "this needs an access token")
	errMalformed    = api.Errorf(api.Error_UNAUTHENTICATED, "that is not an access token: one begins with %s_", textPrefix)
	errOtherCluster = api.Errorf(api.Error_UNAUTHENTICATED, "the access token is for another cluster")
	errWrong        = api.Errorf(api.Error_UNAUTHENTICATED, "the access token is not known here")
	errBehind       = api.Errorf(api.Error_REFUSED, "this node has not yet heard of the access token from the metadata store; try again")
)

// A Keyring is what one process knows of a cluster's access tokens. The zero
// value knows nothing yet. It is safe for concurrent use.
type Keyring struct {
	mu      sync.RWMutex
	cluster string
	keys    map[string]key // by digest
	// revision is one up to which keys has every token. later is closed when it rises.
	revision int64
	later    chan struct{}
}

type key struct {
	*Caller
	expires time.Time
	lapse   context.CancelCauseFunc
}

// Update takes in what became of the cluster's tokens up to a revision of its metadata store.
func (k *Keyring) Update(cluster string, revision int64, tokens []*api.AccessToken) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.keys == nil {
		k.keys = map[string]key{}
	}
	for _, token := range tokens {
		if _, known := k.keys[token.Digest]; !known {
			k.keys[token.Digest] = newKey(token)
		}
		if token.Revoked {
			k.keys[token.Digest].lapse(api.Errorf(api.Error_UNAUTHENTICATED, "access token %s has been revoked", token.Id))
		}
	}
	if revision > k.revision && k.later != nil {
		close(k.later)
		k.later = nil
	}
	k.cluster, k.revision = cluster, max(k.revision, revision)
}

// startOver prepares for the first update from another cluster, which has those
// tokens. The rest lapse, since nobody could revoke them now.
func (k *Keyring) startOver(tokens []*api.AccessToken) {
	k.mu.Lock()
	defer k.mu.Unlock()
	kept := map[string]key{}
	for _, token := range tokens {
		if found, ok := k.keys[token.Digest]; ok {
			kept[token.Digest] = found
			delete(k.keys, token.Digest)
		}
	}
	for _, lost := range k.keys {
		lost.lapse(errOtherCluster)
	}
	k.keys, k.revision = kept, 0
}

func newKey(token *api.AccessToken) key {
	valid, lapse := context.WithCancelCause(context.Background())
	k := key{Caller: &Caller{token.Principal, token.Grants, valid}, lapse: lapse}
	if token.Expires != nil {
		k.expires = token.Expires.AsTime()
		time.AfterFunc(time.Until(k.expires), func() { lapse(expired(k.expires)) })
	}
	return k
}

func expired(at time.Time) error {
	return api.Errorf(api.Error_UNAUTHENTICATED, "the access token expired at %s", at.Format(time.RFC3339))
}

// Await returns once the keyring is past a revision, or ctx ends.
func (k *Keyring) Await(ctx context.Context, revision int64) {
	k.mu.Lock()
	if k.later == nil {
		k.later = make(chan struct{})
	}
	past, later := k.revision > revision, k.later
	k.mu.Unlock()
	if !past {
		select {
		case <-later:
		case <-ctx.Done():
		}
	}
}

// Cluster is the identity of the cluster whose tokens these are.
func (k *Keyring) Cluster() string {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.cluster
}

// Text spells the token that has a secret and was stored at a revision.
func (k *Keyring) Text(revision int64, secret string) string {
	return fmt.Sprintf("%s_%s_%d_%s", textPrefix, k.Cluster(), revision, secret)
}

// Authenticate finds the caller who has a token's text, with or without "Bearer"
// before it. It never waits.
func (k *Keyring) Authenticate(text string) (*Caller, error) {
	if scheme, rest, ok := strings.Cut(text, " "); ok && strings.EqualFold(scheme, "Bearer") {
		text = rest
	}
	if text == "" {
		return nil, errMissing
	}
	parts := strings.SplitN(text, "_", 4)
	if len(parts) != 4 || parts[0] != textPrefix {
		return nil, errMalformed
	}
	revision, err := strconv.ParseInt(parts[2], 10, 64)
	if err != nil {
		return nil, errMalformed
	}
	digest := digestOf(parts[3])

	k.mu.RLock()
	defer k.mu.RUnlock()
	found, ok := k.keys[digest]
	switch {
	case !ok && k.cluster != "" && parts[1] != k.cluster:
		return nil, errOtherCluster
	case !ok && revision > k.revision:
		return nil, errBehind
	case !ok:
		return nil, errWrong
	case found.valid.Err() != nil:
		return nil, context.Cause(found.valid)
	case !found.expires.IsZero() && time.Now().After(found.expires): // A timer does not follow the wall clock.
		return nil, expired(found.expires)
	}
	return found.Caller, nil
}

package auth

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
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

// SecretFor derives a secret from a request that holds a random seed, so that every copy of the request gives the same one.
func SecretFor(request []byte) (secret, digest string) {
	sum := sha256.Sum256(request)
	secret = base32.StdEncoding.EncodeToString(sum[:])[:26]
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
	errWrong        = api.Errorf(api.Error_UNAUTHENTICATED, "the access token is not known here; one that has expired or been revoked is deleted a minute later")
)

// Whatever may be only this process's ignorance is UNKNOWN, since another may well take the token.
// Clients leave a node that says so, and stay at one that says REFUSED.
var (
	errBehind    = api.Errorf(api.Error_UNKNOWN, "this node has not yet heard of the access token from the metadata store; try again, or ask another")
	errSuspended = api.Errorf(api.Error_UNKNOWN, "this process is out of touch with the metadata store and with most nodes, and so would not hear of a revocation: "+
		"ask another, or run 'switchyard status --as-node CERTS'")
)

// cannotTell reports whether a refusal says only that this process lacks news, so that another may well take the token.
func cannotTell(err error) bool { return api.AsError(err).GetCode() == api.Error_UNKNOWN }

// ErrTimeInDoubt refuses what depends on which of the nodes' clocks is right.
var ErrTimeInDoubt = api.Errorf(api.Error_UNKNOWN, "the nodes' clocks do not agree on when an access token expires: try again, or set the clocks, or start the nodes that are down")

// A Keyring is what one process knows of a cluster's access tokens. The zero
// value knows nothing yet. It is safe for concurrent use.
type Keyring struct {
	mu      sync.RWMutex
	cluster string
	keys    map[string]key // by digest
	// revision is one up to which keys has every token. later is closed when it rises.
	revision int64
	later    chan struct{}
	// clockError is how far this machine's clock is ahead of the cluster's, if that is far.
	clockError atomic.Int64
	// doubt is how much later than [Keyring.Now] it may be, while the nodes' clocks differ and no majority says which is right.
	doubt atomic.Int64
	// kept is how many keys there were when the lapsed ones were last dropped.
	kept      int
	suspended bool
	// shown has the callers of the tokens that expire, and expiry is set for the first of them. See shown.go.
	shown  shownKeys
	expiry *time.Timer
}

type key struct {
	principal string
	grants    Grants
	expires   time.Time
	// shown is nil until somebody shows the token to this process, and once the token has been ended.
	shown *shownKey
	// ended says why the token is refused, if it is for another reason than its date.
	ended   error
	revoked bool
	// disabled is set if it has lapsed only until an operator confirms it.
	disabled bool
}

func (k key) validAt(now time.Time) bool {
	return k.ended == nil && (k.expires.IsZero() || !now.After(k.expires))
}

// Update takes in what became of the cluster's tokens up to a revision of its metadata store.
// Some may have been deleted, which are given by their digests.
func (k *Keyring) Update(cluster string, revision int64, tokens []*api.AccessToken, deleted ...string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.update(cluster, revision, tokens)
	for _, digest := range deleted {
		k.drop(digest)
	}
}

// Withdraw revokes some tokens, which are given by their digests.
func (k *Keyring) Withdraw(digests []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, digest := range digests {
		if found, ok := k.keys[digest]; ok {
			found.revoked, found.disabled = true, false
			k.end(&found, api.Errorf(api.Error_UNAUTHENTICATED, "access token %.*s has been revoked", IDLength, digest))
			k.keys[digest] = found
		}
	}
}

// Suspend says whether the keyring may be missing revocations. While it may, it refuses every token, and no stream stays open.
func (k *Keyring) Suspend(suspended bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.suspended = suspended; !suspended {
		return
	}
	for digest, old := range k.keys {
		if old.shown != nil {
			k.cutOff(old.shown, errSuspended)
			old.shown = nil
			k.keys[digest] = old
		}
	}
}

// Replace is Update with all the tokens that there are. The rest lapse, since nobody could revoke
// them now. They may be another cluster's, whose revisions start again.
func (k *Keyring) Replace(cluster string, revision int64, tokens []*api.AccessToken) {
	listed := make(map[string]bool, len(tokens))
	for _, token := range tokens {
		listed[token.Digest] = true
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for digest := range k.keys {
		if !listed[digest] {
			k.drop(digest)
		}
	}
	k.revision = 0
	k.update(cluster, revision, tokens)
}

func (k *Keyring) update(cluster string, revision int64, tokens []*api.AccessToken) {
	if k.keys == nil {
		k.keys = map[string]key{}
	}
	for _, token := range tokens {
		found, known := k.keys[token.Digest]
		if !known || found.disabled {
			found = key{principal: token.Principal, grants: token.Grants}
			if token.Expires != nil {
				found.expires = token.Expires.AsTime()
			}
		}
		if token.Revoked {
			found.revoked = true
			k.end(&found, api.Errorf(api.Error_UNAUTHENTICATED, "access token %s has been revoked", token.Id))
		} else if token.Disabled && !found.revoked {
			found.disabled = true
			// The refusal is worth a retry, so that services which are running outlast the restore.
			// And this process may have missed the confirmation.
			k.end(&found, api.Errorf(api.Error_UNKNOWN, "access token %s comes from a backup, and is disabled until an operator runs 'switchyard access confirm'", token.Id))
		}
		k.keys[token.Digest] = found
	}
	if revision > k.revision && k.later != nil {
		close(k.later)
		k.later = nil
	}
	k.cluster, k.revision = cluster, max(k.revision, revision)
}

func (k *Keyring) drop(digest string) {
	if found, ok := k.keys[digest]; ok {
		k.end(&found, errWrong)
		delete(k.keys, digest)
	}
}

// dropLapsed is for a keyring that does not hear of deletions. It waits until the keys have
// doubled, so that it costs little for each.
func (k *Keyring) dropLapsed() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.keys) > 2*k.kept+1000 {
		now := k.Now()
		k.expire(now)
		maps.DeleteFunc(k.keys, func(_ string, found key) bool { return !found.validAt(now) })
		k.kept = len(k.keys)
	}
}

// end refuses a token from now on. The first reason stands.
func (k *Keyring) end(found *key, reason error) {
	if found.ended == nil {
		found.ended = reason
	}
	if found.shown != nil {
		k.cutOff(found.shown, reason)
		found.shown = nil
	}
}

// Now is the time by which tokens expire.
func (k *Keyring) Now() time.Time { return time.Now().Add(-time.Duration(k.clockError.Load())) }

// TimeUnknown is the doubt of a node that has yet to hear the others' clocks.
const TimeUnknown time.Duration = math.MaxInt64

// Doubt is how much later than [Keyring.Now] it may be.
func (k *Keyring) Doubt() time.Duration { return time.Duration(k.doubt.Load()) }

// InDoubt reports whether the keyring cannot tell if a date has passed.
func (k *Keyring) InDoubt(date time.Time) bool {
	doubt := k.Doubt()
	return doubt > 0 && date.After(k.Now()) && date.Sub(k.Now()) <= doubt
}

// SetTime tells the keyring the cluster's time. A machine whose date is wrong would otherwise turn
// away every client for good, or let in those whose tokens have expired. A few seconds are ignored.
// A token that expires within the doubt after that time is refused, but not called expired.
func (k *Keyring) SetTime(now time.Time, doubt time.Duration) {
	const tolerance = 10 * time.Second
	now = now.Round(0) // Tokens have dates, so this goes by the wall clock.
	if k.Now().Sub(now).Abs() <= tolerance && doubt == k.Doubt() {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.clockError.Store(int64(time.Since(now)))
	k.doubt.Store(int64(doubt))
	k.expire(now)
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
	found, err := k.find(digest, parts[1], revision)
	k.mu.RUnlock()
	if err == nil && !found.shown.stands() {
		k.mu.Lock()
		defer k.mu.Unlock()
		if found, err = k.find(digest, parts[1], revision); err == nil && !found.shown.stands() {
			found.shown = k.show(found)
			k.keys[digest] = found
		}
	}
	if err != nil {
		return nil, err
	}
	return &found.shown.Caller, nil
}

// find returns a token that is valid now, given the cluster and revision that its text names. The lock is held.
func (k *Keyring) find(digest, cluster string, revision int64) (key, error) {
	found, ok := k.keys[digest]
	switch {
	case !ok && k.cluster != "" && cluster != k.cluster:
		return key{}, errOtherCluster
	case !ok && revision > k.revision:
		return key{}, errBehind
	case !ok:
		return key{}, errWrong
	case found.ended != nil:
		return key{}, found.ended
	case !found.validAt(k.Now()):
		return key{}, expired(found.expires)
	case k.InDoubt(found.expires):
		return key{}, ErrTimeInDoubt
	case k.suspended:
		return key{}, errSuspended
	}
	return found, nil
}

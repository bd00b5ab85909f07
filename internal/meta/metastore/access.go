package metastore

import (
	"cmp"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	accessPrefix = "access/"
	tokenPrefix  = accessPrefix + "tokens/"
	purgedKey    = accessPrefix + "purged"
	// spreadTimeout is how long a node has to confirm that its mirror has caught up.
	spreadTimeout = time.Second
)

var syncMethod = rpc.Method[rpc.Nothing, rpc.Nothing]{Name: "metastore.sync"}

// OnAccessTokens calls f whenever [Store.Tokens] has changed.
func (s *Store) OnAccessTokens(f func()) { s.tokenMirror.onChange = append(s.tokenMirror.onChange, f) }

// SyncAccessTokens brings [Store.Tokens] up to date, in one attempt.
func (s *Store) SyncAccessTokens(t *loop.Task) error { return s.tokenMirror.sync(t) }

// PutAccessToken stores a new token, or revokes one as of its revision, and returns a revision at
// which the store had that. Like [Store.Update], it goes on until the store answers.
func (s *Store) PutAccessToken(t *loop.Task, token AccessToken) (revision Revision, _ error) {
	key := tokenPrefix + token.Digest
	txn := Txn{If: []Pair{{Key: key, Revision: token.Revision}}, Then: []Pair{{Key: key, Value: encode(token)}, versionPair(accessPrefix)}}
	_ = Persist(t, func() (err error) {
		// If the condition fails, an earlier attempt has won, or the token has been revoked or deleted by another.
		if revision, err = s.commitChecked(t, txn); err != nil {
			return unreachable(err)
		} else if revision == 0 {
			revision, err = s.tokenMirror.latest(t)
		}
		return err
	})
	return revision, s.tokenMirror.await(t, revision)
}

// CreateAccessToken stores a token unless a copy of the request has, and returns what is stored. A token that is absent
// may have been revoked and deleted, and must not return. So none is made if any has been deleted since the request's revision.
func (s *Store) CreateAccessToken(t *loop.Task, token AccessToken, since Revision) (AccessToken, error) {
	key := tokenPrefix + token.Digest
	for {
		purges, now, err := s.kv.Range(t, purgedKey, 0)
		if err != nil {
			return token, unreachable(err)
		}
		purged := Pair{Key: purgedKey}
		if len(purges) > 0 {
			purged.Revision = purges[0].Revision
		}
		// This read comes second, so that a token which is absent after such a deletion stays so.
		switch found, _, err := s.kv.Range(t, key, 0); {
		case err != nil:
			return token, unreachable(err)
		case len(found) > 0:
			stored := AccessToken{Revision: found[0].Revision}
			err := cmp.Or(decode(found[0], &stored), s.tokenMirror.await(t, stored.Revision))
			return stored, err
		case now < since || purged.Revision > since:
			return token, new(Attempt).answer(notMade)
		}
		txn := Txn{If: []Pair{{Key: key}, purged}, Then: []Pair{{Key: key, Value: encode(token)}, versionPair(accessPrefix)}}
		if token.Revision, err = s.commitChecked(t, txn); err != nil {
			return token, unreachable(err)
		} else if token.Revision != 0 {
			return token, s.tokenMirror.await(t, token.Revision)
		}
	}
}

// DisabledAccessTokens returns those that wait to be confirmed or revoked.
func (s *Store) DisabledAccessTokens(t *loop.Task) (disabled []AccessToken) {
	if s.restoration.ID != 0 {
		s.Aside(t, func() {
			disabled = s.AccessTokens.Where(func(token *AccessToken) bool { return token.Disabled && token.Revoked.IsZero() })
		})
	}
	return disabled
}

// ConfirmAccessTokens enables the disabled tokens that chosen accepts. Like [Store.Update], it goes on until the store answers.
func (s *Store) ConfirmAccessTokens(t *loop.Task, chosen func(*AccessToken) bool) error {
	for {
		if err := Persist(t, func() error { return s.SyncAccessTokens(t) }); err != nil {
			return err
		}
		left := slices.DeleteFunc(s.DisabledAccessTokens(t), func(token AccessToken) bool { return !chosen(&token) })
		if len(left) == 0 {
			return nil
		}
		for some := range slices.Chunk(left, maxWrites) {
			var txn Txn
			for _, token := range some {
				token.Disabled = false
				txn.If = append(txn.If, Pair{Key: tokenPrefix + token.Digest, Revision: token.Revision}) // A revocation must not be undone.
				txn.Then = append(txn.Then, Pair{Key: tokenPrefix + token.Digest, Value: encode(token)})
			}
			txn.Then = append(txn.Then, versionPair(accessPrefix))
			if _, err := s.commitChecked(t, txn); err != nil { // The next round finds out what became of it.
				t.Sleep(majorityPause)
			}
		}
	}
}

// DeleteLapsedAccessTokens deletes the tokens that had expired or been revoked by a time.
// It returns when the first of the others lapses, which is zero if none ever does.
// If there is a spare, it is asked about each lapsed token, and those that it names stay.
func (s *Store) DeleteLapsedAccessTokens(t *loop.Task, by time.Time, spare func(AccessToken) bool) (next time.Time, _ error) {
	var (
		lapsed           []AccessToken
		purged, purgedAt Revision
	)
	s.Aside(t, func() {
		s.AccessTokens.mu.RLock()
		defer s.AccessTokens.mu.RUnlock()
		purged, purgedAt = s.AccessTokens.purged, s.AccessTokens.purgedAt
		lapsed = s.AccessTokens.where(func(token *AccessToken) bool {
			at := token.Lapses()
			if at.After(by) && s.AccessTokens.current(token) && !cmp.Or(next, at).Before(at) {
				next = at
			}
			return !at.IsZero() && !at.After(by)
		})
	})
	if spare != nil {
		lapsed = slices.DeleteFunc(lapsed, spare)
	}
	for some := range slices.Chunk(lapsed, maxWrites) {
		txn := Txn{If: []Pair{{Key: purgedKey, Revision: purgedAt}}}
		for _, token := range some {
			// Whoever has yet to hear of a revocation can no longer do so, and must read all the tokens again.
			if !token.Revoked.IsZero() {
				purged = max(purged, token.Revision)
			}
			txn.Then = append(txn.Then, Pair{Key: tokenPrefix + token.Digest})
		}
		txn.Then = append(txn.Then, Pair{Key: purgedKey, Value: encode(purged)}, versionPair(accessPrefix))
		var err error
		if purgedAt, err = s.commitChecked(t, txn); err != nil {
			return next, unreachable(err)
		} else if purgedAt == 0 {
			break // Another node is at it, and its deletions bring another look.
		}
	}
	return next, nil
}

// Spread has every node bring its access tokens up to date and save its revocations, and names
// those that did not say that they had. It fails unless a majority did, and the others will notice that they are cut off.
func (s *Store) Spread(t *loop.Task) (unconfirmed []string, _ error) {
	for _, timeout := range []time.Duration{spreadTimeout, 4 * spreadTimeout} { // The disks may all be slow.
		saved := map[string]bool{}
		unconfirmed = nil
		_ = loop.Each(t, s.Nodes(), func(t *loop.Task, _ int, n Node) error {
			if _, err := syncMethod.Call(t, s.endpoint, n.Name, &rpc.Nothing{}, timeout); err != nil {
				unconfirmed = append(unconfirmed, n.Name)
			} else {
				saved[n.Name] = true
			}
			return nil
		})
		slices.Sort(unconfirmed)
		if s.Sync(t) == nil && s.savedEnough(saved) {
			return unconfirmed, nil
		}
	}
	return unconfirmed, api.Errorf(api.Error_UNKNOWN, "the change has been made, but the nodes %v have not saved it, and could go on without it: start or retire them, and stop any that you retire", unconfirmed)
}

func (s *Store) serveSync(t *loop.Task, _ string, _ *rpc.Nothing) (*rpc.Nothing, error) {
	err := s.SyncAccessTokens(t)
	if err == nil && s.SaveRevocations != nil {
		err = s.SaveRevocations(t)
	}
	return &rpc.Nothing{}, err
}

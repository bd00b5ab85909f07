package metastore

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	accessPrefix = livePrefix + "access/"
	// spreadPatience is how long a node has to confirm that its mirror has caught up.
	spreadPatience = time.Second
)

var syncMethod = rpc.Method[rpc.Nothing, rpc.Nothing]{Name: "metastore.sync"}

// An AccessToken is all that is kept of one. It changes only by being revoked.
type AccessToken struct {
	Digest    string    `json:"digest"`
	Principal string    `json:"principal"`
	Grants    []string  `json:"grants"`
	Created   time.Time `json:"created"`
	CreatedBy string    `json:"created_by"`
	Expires   time.Time `json:"expires,omitzero"`
	Revoked   bool      `json:"revoked,omitempty"`

	Revision Revision `json:"-"`
}

// OnAccessTokens calls f with the tokens that were made or revoked. The mirror
// then has every change to a token up to the highest revision among them.
func (s *Store) OnAccessTokens(f func([]AccessToken)) { s.onAccess = append(s.onAccess, f) }

// AccessTokens returns every token, oldest first.
func (s *Store) AccessTokens() []AccessToken {
	return slices.SortedFunc(maps.Values(s.access), func(a, b AccessToken) int {
		return cmp.Or(a.Created.Compare(b.Created), strings.Compare(a.Digest, b.Digest))
	})
}

// PutAccessToken stores a token or its revocation, and returns it as stored. Like
// [Store.Update], it goes on until the store answers.
func (s *Store) PutAccessToken(t *loop.Task, token AccessToken) (AccessToken, error) {
	for {
		if err := Persist(t, func() error { return s.Sync(t) }); err != nil {
			return token, err
		}
		stored, ok := s.access[token.Digest]
		if stored.Revoked || ok && !token.Revoked {
			return stored, nil
		}
		// The next round finds out what became of it.
		key := accessPrefix + token.Digest
		_, _ = s.kv.Commit(t, Txn{If: []Pair{{Key: key, Revision: stored.Revision}}, Then: []Pair{{Key: key, Value: encode(token)}}})
	}
}

// Spread has every node bring its mirror up to date, and names those that did not say that they had.
func (s *Store) Spread(t *loop.Task) (unconfirmed []string) {
	_ = loop.Each(t, s.Nodes(), func(t *loop.Task, _ int, n Node) error {
		if _, err := syncMethod.Call(t, s.endpoint, n.Name, &rpc.Nothing{}, spreadPatience); err != nil {
			unconfirmed = append(unconfirmed, n.Name)
		}
		return nil
	})
	slices.Sort(unconfirmed)
	return unconfirmed
}

func (s *Store) serveSync(t *loop.Task, _ string, _ *rpc.Nothing) (*rpc.Nothing, error) {
	return &rpc.Nothing{}, s.Sync(t)
}

func (s *Store) absorbAccess(pairs []Pair) error {
	var (
		changed []AccessToken
		failure error
	)
	for _, pair := range pairs {
		if !strings.HasPrefix(pair.Key, accessPrefix) || pair.Value == nil {
			continue
		}
		token := AccessToken{Revision: pair.Revision}
		if err := decode(pair, &token); err != nil {
			failure = err
		} else if token.Revision > s.access[token.Digest].Revision {
			s.access[token.Digest], changed = token, append(changed, token)
		}
	}
	if len(changed) > 0 {
		for _, f := range s.onAccess {
			f(changed)
		}
	}
	return failure
}

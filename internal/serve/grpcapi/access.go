package grpcapi

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/loop"
)

// mirrorWait is how long MirrorAccessTokens waits for news. A client takes a much longer silence for a stall.
const mirrorWait = 500 * time.Millisecond

var errUnguarded = api.Errorf(api.Error_INVALID, "this cluster has no access control: its nodes were started without --certs")

var errUnnamed = api.Errorf(api.Error_INVALID, "a restore may have lost every record of a revocation, so it enables only the access tokens that you name: "+
	"see 'switchyard access list', and confirm those that you still want by their IDs")

// maxTokenBytes is how much of the metadata store the access tokens may take. That is about 400,000 of them.
const maxTokenBytes = 128 << 20

// clockEvery is how often the keyring is told the time that the nodes agree on.
const clockEvery, clockRetry = 2 * time.Second, 10 * time.Millisecond

// fillKeyring keeps the keyring in step with the mirror of the metadata store. No token passes through the loop.
func (s *Server) fillKeyring() {
	s.Keyring.SetTime(time.Unix(0, 0), auth.TimeUnknown) // This node's clock proves nothing until others have answered.
	// An empty mirror may be waiting for a restore, whose tokens name the old cluster.
	// Until the keyring is first updated, it calls no token wrong.
	s.Engine.Store.AccessTokens.Observe(func(news metastore.AccessTokenNews) {
		if tokens := describeAccessTokens(news.Changed...); len(news.Withdrawn) > 0 {
			s.Keyring.Withdraw(news.Withdrawn)
		} else if news.Whole {
			s.Keyring.Replace(s.Cluster, int64(news.Revision), tokens)
		} else {
			s.Keyring.Update(s.Cluster, int64(news.Revision), tokens, news.Deleted...)
		}
	})
	s.Loop.Post(func() {
		s.Engine.Store.OnCutOff = s.Keyring.Suspend
		s.Loop.Go(s.Engine.Store.FollowRevocations)
		s.Loop.Go(s.keepTime)
	})
}

// keepTime tells the keyring the nodes' time.
func (s *Server) keepTime(t *loop.Task) {
	for !s.Engine.Store.Loaded() && s.Keyring.Cluster() == "" { // Until then it knows no token, and perhaps no other node.
		t.Sleep(clockRetry)
	}
	for keeper := s.Engine.Peers.Timekeeper(); ; {
		if now, doubt, ok := keeper.Now(); ok {
			asked := t.Now()
			s.Engine.Store.Aside(t, func() { s.Keyring.SetTime(now, doubt) })
			if t.Since(asked) < clockEvery { // After a pause, the time was stale.
				t.Sleep(t.UntilBeat(clockEvery))
			}
		} else {
			t.Sleep(clockRetry)
		}
	}
}

const leastSeedBytes = 16

// CreateAccessToken implements [api.AccessServer].
func (s *Server) CreateAccessToken(ctx context.Context, req *api.CreateAccessTokenRequest) (*api.CreateAccessTokenResponse, error) {
	if s.Keyring == nil {
		return nil, errUnguarded // or anyone could leave one behind for the day when it has
	}
	if err := auth.Check(req.Principal, req.Grants); err != nil {
		return nil, err
	}
	if s.Engine.Store.AccessTokens.Bytes() >= maxTokenBytes {
		return nil, api.Errorf(api.Error_INVALID, "there are too many access tokens: revoke some, and wait a minute for them to be deleted")
	}
	if doubt := s.Keyring.Doubt(); doubt == auth.TimeUnknown || req.Ttl != nil && doubt > max(req.Ttl.AsDuration()/100, 0) {
		return nil, auth.ErrTimeInDoubt
	}
	secret, digest := auth.NewSecret()
	repeatable := len(req.Seed) > 0 || req.Revision != 0
	if repeatable {
		if len(req.Seed) < leastSeedBytes || req.Revision == 0 {
			return nil, api.Errorf(api.Error_INVALID, "give both a revision and a seed of at least %d random bytes, or neither", leastSeedBytes)
		}
		secret, digest = auth.SecretFor(fmt.Appendf(nil, "%x %d %q %q %v", req.Seed, req.Revision, req.Principal, req.Grants, req.Ttl.AsDuration()))
	}
	token := metastore.AccessToken{
		Digest: digest, Principal: req.Principal, Grants: req.Grants, Created: s.Keyring.Now().UTC(), CreatedBy: auth.From(ctx).Principal(),
	}
	if req.Ttl != nil {
		token.Expires = token.Created.Add(req.Ttl.AsDuration())
		if !token.Expires.After(token.Created) {
			return nil, api.Errorf(api.Error_INVALID, "an access token's time to live must be above zero")
		}
	}
	return write(ctx, s, func(t *loop.Task) (*api.CreateAccessTokenResponse, error) {
		var err error
		if store := s.Engine.Store; !repeatable {
			token.Revision, err = store.PutAccessToken(t, token)
		} else if err = s.loadMirror(t); err == nil {
			token, err = store.CreateAccessToken(t, token, store.FromClient(req.Revision))
		}
		if err == nil {
			err = s.Engine.Store.SaveMarks(t)
		}
		if err != nil {
			return nil, err
		}
		return &api.CreateAccessTokenResponse{Text: s.Keyring.Text(int64(token.Revision), secret), AccessToken: describeAccessTokens(token)[0]}, nil
	})
}

// ListAccessTokens implements [api.AccessServer].
func (s *Server) ListAccessTokens(ctx context.Context, req *api.ListAccessTokensRequest) (*api.ListAccessTokensResponse, error) {
	if err := s.Loop.Do(ctx, s.Engine.Store.SyncAccessTokens); err != nil {
		return nil, public(err)
	}
	page := s.Engine.Store.AccessTokens.Page(metastore.Revision(req.After))
	response := &api.ListAccessTokensResponse{AccessTokens: describeAccessTokens(page.AccessTokens...)}
	if page.More {
		response.Next = int64(page.Revision)
	}
	return response, nil
}

// RevokeAccessToken implements [api.AccessServer].
func (s *Server) RevokeAccessToken(ctx context.Context, req *api.RevokeAccessTokenRequest) (*api.RevokeAccessTokenResponse, error) {
	// A caller that revokes its own token should not be cut off before it has the answer.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
	defer cancel()
	store := s.Engine.Store
	// The store refuses the revocation of a token that has been written meanwhile, so it looks again.
	for {
		if err := s.Loop.Do(ctx, store.SyncAccessTokens); err != nil {
			return nil, public(err)
		}
		found := store.AccessTokens.Where(func(token *metastore.AccessToken) bool { return token.Digest[:auth.IDLength] == req.Id })
		if len(found) == 0 {
			return nil, api.Errorf(api.Error_INVALID, "no access token has that ID; one that expires or is revoked is deleted a minute later")
		}
		response, err := write(ctx, s, func(t *loop.Task) (*api.RevokeAccessTokenResponse, error) {
			if token := found[0]; token.Revoked.IsZero() {
				token.Revoked = s.Keyring.Now().UTC()
				_, err := store.PutAccessToken(t, token)
				return nil, err
			}
			unconfirmed, err := store.Spread(t)
			if err == nil {
				err = store.SaveMarks(t)
			}
			return &api.RevokeAccessTokenResponse{Unconfirmed: unconfirmed}, err
		})
		if response != nil || err != nil {
			return response, err
		}
	}
}

// ConfirmAccessTokens implements [api.AccessServer].
func (s *Server) ConfirmAccessTokens(ctx context.Context, req *api.ConfirmAccessTokensRequest) (*api.ConfirmAccessTokensResponse, error) {
	if req.All {
		return nil, errUnnamed
	}
	store, named := s.Engine.Store, map[string]bool{}
	for _, id := range req.Ids {
		named[id] = true
	}
	chosen := func(token *metastore.AccessToken) bool { return named[token.Digest[:auth.IDLength]] }
	_, err := write(ctx, s, func(t *loop.Task) (any, error) {
		if err := store.GatherRevocations(t); err != nil {
			return nil, err
		}
		err := store.ConfirmAccessTokens(t, chosen)
		_, _ = store.Spread(t) // A node that does not answer enables them when it next hears from the store.
		return nil, err
	})
	if err != nil {
		return nil, err
	}
	enabled := store.AccessTokens.Where(func(token *metastore.AccessToken) bool { return chosen(token) && token.Revoked.IsZero() })
	for _, token := range enabled {
		delete(named, token.Digest[:auth.IDLength])
	}
	for _, id := range req.Ids {
		if named[id] { // It is cut short, since it may be a token's secret text.
			return nil, api.Errorf(api.Error_INVALID, "%d of those IDs belong to no access token, or to one that has been revoked, such as %.*s; the other %d are enabled",
				len(named), auth.IDLength, id, len(enabled))
		}
	}
	return &api.ConfirmAccessTokensResponse{Enabled: uint64(len(enabled))}, nil
}

// MirrorAccessTokens implements [api.AccessServer].
func (s *Server) MirrorAccessTokens(ctx context.Context, req *api.MirrorAccessTokensRequest) (*api.MirrorAccessTokensResponse, error) {
	if s.Keyring == nil {
		return nil, errUnguarded
	}
	waiting, cancel := context.WithTimeout(ctx, mirrorWait)
	defer cancel()
	s.Keyring.Await(waiting, req.After)
	if s.Engine.Store.AccessTokens.Behind() {
		return nil, api.Errorf(api.Error_UNKNOWN, "this node knows of a revocation that the metadata store has not told it of; ask another")
	}
	inDoubt := func(token *metastore.AccessToken) bool {
		return s.Keyring.InDoubt(token.Expires) && token.Revoked.IsZero() && len(auth.Grants(token.Grants).On(req.Log)) > 0
	}
	if doubt := s.Keyring.Doubt(); doubt == auth.TimeUnknown || doubt > 0 && len(s.Engine.Store.AccessTokens.Where(inDoubt)) > 0 { // A replica is told only one time.
		return nil, auth.ErrTimeInDoubt
	}
	page := s.Engine.Store.AccessTokens.Page(metastore.Revision(req.After))
	response := &api.MirrorAccessTokensResponse{
		Cluster: s.Cluster, Revision: int64(page.Revision), More: page.More, Purged: int64(page.Purged), Now: timestamppb.New(s.Keyring.Now()),
	}
	for _, token := range page.AccessTokens {
		token.Grants = auth.Grants(token.Grants).On(req.Log)
		if len(token.Grants) > 0 {
			response.AccessTokens = append(response.AccessTokens, describeAccessTokens(token)...)
		}
	}
	return response, nil
}

func describeAccessTokens(tokens ...metastore.AccessToken) (all []*api.AccessToken) {
	for _, token := range tokens {
		described := &api.AccessToken{
			Id: token.Digest[:auth.IDLength], Digest: token.Digest, Principal: token.Principal, Grants: token.Grants,
			Created: timestamppb.New(token.Created), CreatedBy: token.CreatedBy, Revoked: !token.Revoked.IsZero(), Disabled: token.Disabled,
		}
		if !token.Expires.IsZero() {
			described.Expires = timestamppb.New(token.Expires)
		}
		all = append(all, described)
	}
	return all
}

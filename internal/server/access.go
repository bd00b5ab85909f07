package server

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/access"
	"github.com/switchyard-log/switchyard/internal/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// mirrorWait is how long MirrorAccessTokens waits for news. A client takes a much longer silence for a stall.
const mirrorWait = 500 * time.Millisecond

var errUnguarded = api.Errorf(api.Error_INVALID, "this cluster has no access control: its nodes were started without --certs")

// fillKeyring keeps the keyring in step with the mirror of the metadata store. It runs on the loop.
func (s *Server) fillKeyring() {
	update := func(tokens []metastore.AccessToken) {
		s.Keyring.Update(s.Cluster, latestRevision(tokens), describeAccessTokens(tokens...))
	}
	// An empty mirror may be waiting for a restore, whose tokens name the old cluster.
	// Until the keyring is first updated, it calls no token wrong.
	if tokens := s.Engine.Store.AccessTokens(); len(tokens) > 0 {
		update(tokens)
	}
	s.Engine.Store.OnAccessTokens(update)
}

// CreateAccessToken implements [api.AccessServer].
func (s *Server) CreateAccessToken(ctx context.Context, req *api.CreateAccessTokenRequest) (*api.CreateAccessTokenResponse, error) {
	if s.Keyring == nil {
		return nil, errUnguarded // or anyone could leave one behind for the day when it has
	}
	if err := access.Check(req.Principal, req.Grants); err != nil {
		return nil, err
	}
	secret, digest := access.NewSecret()
	token := metastore.AccessToken{
		Digest: digest, Principal: req.Principal, Grants: req.Grants, Created: time.Now().UTC(), CreatedBy: access.From(ctx).Principal(),
	}
	if req.Ttl != nil {
		if token.Expires = token.Created.Add(req.Ttl.AsDuration()); !token.Expires.After(token.Created) {
			return nil, api.Errorf(api.Error_INVALID, "an access token's time to live must be above zero")
		}
	}
	return call(ctx, s, func(t *loop.Task) (*api.CreateAccessTokenResponse, error) {
		token, err := s.Engine.Store.PutAccessToken(t, token)
		if err != nil {
			return nil, err
		}
		return &api.CreateAccessTokenResponse{Text: s.Keyring.Text(int64(token.Revision), secret), AccessToken: describeAccessTokens(token)[0]}, nil
	})
}

// ListAccessTokens implements [api.AccessServer].
func (s *Server) ListAccessTokens(ctx context.Context, _ *api.ListAccessTokensRequest) (*api.ListAccessTokensResponse, error) {
	return call(ctx, s, func(t *loop.Task) (*api.ListAccessTokensResponse, error) {
		err := s.Engine.Store.Sync(t)
		return &api.ListAccessTokensResponse{AccessTokens: describeAccessTokens(s.Engine.Store.AccessTokens()...)}, err
	})
}

// RevokeAccessToken implements [api.AccessServer].
func (s *Server) RevokeAccessToken(ctx context.Context, req *api.RevokeAccessTokenRequest) (*api.RevokeAccessTokenResponse, error) {
	// A caller that revokes its own token should not be cut off before it has the answer.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
	defer cancel()
	return call(ctx, s, func(t *loop.Task) (*api.RevokeAccessTokenResponse, error) {
		store := s.Engine.Store
		if err := store.Sync(t); err != nil {
			return nil, err
		}
		for _, token := range store.AccessTokens() {
			if token.Digest[:access.IDLength] == req.Id {
				token.Revoked = true
				if _, err := store.PutAccessToken(t, token); err != nil {
					return nil, err
				}
				return &api.RevokeAccessTokenResponse{Unconfirmed: store.Spread(t)}, nil
			}
		}
		return nil, api.Errorf(api.Error_INVALID, "no access token has that ID")
	})
}

// MirrorAccessTokens implements [api.AccessServer].
func (s *Server) MirrorAccessTokens(ctx context.Context, req *api.MirrorAccessTokensRequest) (*api.MirrorAccessTokensResponse, error) {
	if s.Keyring == nil {
		return nil, errUnguarded
	}
	waiting, cancel := context.WithTimeout(ctx, mirrorWait)
	defer cancel()
	s.Keyring.Await(waiting, req.After)
	return call(ctx, s, func(*loop.Task) (*api.MirrorAccessTokensResponse, error) {
		tokens := s.Engine.Store.AccessTokens()
		response := &api.MirrorAccessTokensResponse{Cluster: s.Cluster, Revision: latestRevision(tokens)}
		for _, token := range tokens {
			if int64(token.Revision) > req.After && len(access.Grants(token.Grants).On(req.Log)) > 0 {
				token.Grants = access.Grants(token.Grants).On(req.Log)
				response.AccessTokens = append(response.AccessTokens, describeAccessTokens(token)...)
			}
		}
		return response, nil
	})
}

func latestRevision(tokens []metastore.AccessToken) (latest int64) {
	for _, token := range tokens {
		latest = max(latest, int64(token.Revision))
	}
	return latest
}

func describeAccessTokens(tokens ...metastore.AccessToken) (all []*api.AccessToken) {
	for _, token := range tokens {
		described := &api.AccessToken{
			Id: token.Digest[:access.IDLength], Digest: token.Digest, Principal: token.Principal, Grants: token.Grants,
			Created: timestamppb.New(token.Created), CreatedBy: token.CreatedBy, Revoked: token.Revoked,
		}
		if !token.Expires.IsZero() {
			described.Expires = timestamppb.New(token.Expires)
		}
		all = append(all, described)
	}
	return all
}

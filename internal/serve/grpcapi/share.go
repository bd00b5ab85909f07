package grpcapi

import (
	"context"
	"sync/atomic"

	"github.com/switchyard-log/switchyard/internal/flow/credit"
	"github.com/switchyard-log/switchyard/loop"
)

// A share is the credit of a single append. It goes back when its last holder drops it.
type share struct {
	server  *Server
	bytes   int
	holders atomic.Int32
	verdict chan error

	// These belong to the loop.
	account  *credit.Account
	credited bool
}

// awaitCredit waits behind the log's other appends. The caller is the share's first holder.
func (s *Server) awaitCredit(ctx context.Context, log string, bytes int) (_ *share, err error) {
	sh := &share{server: s, bytes: bytes + credit.Overhead, verdict: make(chan error, 1)}
	sh.retain()
	s.Loop.Post(func() {
		sh.account = s.Engine.Gateway.Credit.Single(log, sh)
		if ok, err := sh.account.Take(sh.bytes); ok || err != nil {
			sh.Credited(err)
		}
	})
	select {
	case err = <-sh.verdict:
	case <-ctx.Done():
		err = credit.ErrRefused
	case <-s.Loop.Done():
		err = public(loop.ErrStopped)
	}
	if err != nil {
		s.refusals.Add(1)
		sh.drop()
		return nil, err
	}
	return sh, nil
}

// Credited implements [credit.Holder].
func (sh *share) Credited(err error) {
	sh.credited = err == nil
	sh.verdict <- err
}

func (sh *share) retain() { sh.holders.Add(1) }

func (sh *share) drop() {
	if sh.holders.Add(-1) > 0 {
		return
	}
	sh.server.Loop.Post(func() {
		if sh.credited {
			sh.account.Give(sh.bytes)
		}
		sh.account.Close()
	})
}

// AwaitRoom waits behind the log's other appends until one more would be admitted, and refuses if one would not.
// It takes no room. It is for a caller that knows an append's log before it has spent anything on the entries.
func (s *Server) AwaitRoom(ctx context.Context, log string) error {
	share, err := s.awaitCredit(ctx, log, 0)
	if err == nil {
		share.drop()
	}
	return err
}

// Refusals is how many appends and reads have been turned away for lack of room.
func (s *Server) Refusals() uint64 {
	return s.refusals.Load() + s.startingReads.refusals.Load() + s.startingFollowers.refusals.Load()
}

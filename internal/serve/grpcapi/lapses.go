package grpcapi

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"github.com/switchyard-log/switchyard/loop"
)

// lapses returns [api.GetRevisionResponse.Lapses], which covers every change that was made before the call.
func (s *Server) lapses(ctx context.Context, t *loop.Task) (*uint64, error) {
	if err := s.Engine.Store.Sync(t); err != nil {
		return nil, err
	}
	events := []byte(s.Cluster)
	for _, c := range s.visibleChains(ctx) {
		if c.LostTo > 0 || c.Open().Source != nil {
			events = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(events, c.ID), uint64(c.LostTo))
		}
	}
	sum := sha256.Sum256(events)
	return new(binary.BigEndian.Uint64(sum[:])), nil
}

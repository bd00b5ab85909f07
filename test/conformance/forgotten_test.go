package conformance

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// Both batches are in the log, from the earlier run. EXPIRED with the value 1, or STOPPED, would say that they are not.
func aForgottenNameIsNotToldThatNothingLanded(s *session) {
	s.do("writer name=importer sequence=0", "ok")
	s.send("entries=a", "entries=b")
	s.answered("ok 0", "ok 1")
	s.forgetName("importer")
	s.do("writer name=importer sequence=0", "ok")
	for _, batch := range []string{"entries=a", "entries=b"} {
		s.send(batch)
		s.answered("error EXPIRED 0")
	}
	s.do("flush", "error EXPIRED 0")
	s.holds("a", "b")
}

// forgetName has other names crowd one out of the log's table, and leaves the tail as it is.
func (s *session) forgetName(name string) {
	require.NoError(s.t, s.log.SetPolicy(s.ctx, &api.Policy{DedupWindow: durationpb.New(time.Second), DedupBytes: 64 << 10}))
	try := func(name string, sequence uint64) error {
		w := s.log.NewWriter(client.Named(name, sequence))
		defer w.Close()
		_, err := w.Append(s.ctx, client.Batch{})
		return err
	}
	others := 0
	s.awaitCluster("the log has forgotten the name", func() bool {
		others++
		require.NoError(s.t, try(fmt.Sprint("other-", others), 0))
		return errors.Is(try(name, math.MaxUint64-1), client.ErrExpired)
	})
	s.note("(the log has forgotten the name)")
}

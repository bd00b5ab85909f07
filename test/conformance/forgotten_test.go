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

// The writer was told of a longer window, so its second batch expires. It passes over that number, but over none that the program has skipped.
func aNamedWriterKeepsItsNumbersPastAnExpiry(s *session) {
	must(s.log.NewWriter(client.Named("skipper", 0)).Append(s.ctx, client.Batch{}))(s.t)
	s.do("writer name=importer sequence=0", "ok")
	s.send("entries=a")
	s.answered("ok 0")
	s.forgetName("importer")
	require.NoError(s.t, s.log.SetPolicy(s.ctx, &api.Policy{})) // The log must not forget the name again.
	s.swap(&api.Layout{})
	epoch := must(s.log.Bounds(s.ctx))(s.t).Epoch
	_, err := s.log.NewWriter(client.Named("importer", 500), client.WithEpoch(epoch)).Append(s.ctx, client.Batch{})
	require.ErrorIs(s.t, err, client.ErrOutOfSequence)

	s.send("entries=b")
	s.answered("error EXPIRED 0")
	s.swap(&api.Layout{}) // The next sequencer does not know of that answer.
	s.do("resume", "ok")
	s.send("entries=c")
	s.answered("ok 1")
	s.do("writer name=importer sequence=2", "ok")
	s.send("entries=c")
	s.answered("ok 1")

	s.do("writer name=importer sequence=9", "ok")
	for range 2 {
		s.send("entries=skipped")
		s.answered("error OUT_OF_SEQUENCE 3")
		s.do("resume", "ok")
	}
	s.do(fmt.Sprint("writer name=skipper sequence=500 epoch=", must(s.log.Bounds(s.ctx))(s.t).Epoch), "ok")
	s.send("entries=skipped")
	s.answered("error OUT_OF_SEQUENCE 1")
	s.holds("a", "c")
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

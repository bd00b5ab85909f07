package mvcc

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"pgregory.net/rapid"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

func TestALateTakeIsVoidWhateverIsCompactedOrRestored(t *testing.T) {
	s := New()
	takeAndDelete := func(key string, position, since uint64, wasThere bool) (void bool) {
		writes := s.NewRun()
		defer writes.End()
		s.Applying(position)
		create := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key)}}}
		_, void, err := writes.Take(&pb.TxnRequest{Success: []*pb.RequestOp{create}}, []byte(key), since, wasThere, false)
		require.NoError(t, err)
		require.Equal(t, void, writes.DeleteRange(&pb.DeleteRangeRequest{Key: []byte(key)}, true).Deleted == 0)
		return void
	}
	require.False(t, takeAndDelete("a", 10, 5, false))
	s.Leap(0, 100)
	s.Corrected()
	compactAll(s)
	write, release := s.Snapshot()
	defer release()
	corrected, saved := s.LastCorrection(), save(t, write)
	s = New()
	require.NoError(t, s.Restore(saved))
	require.Equal(t, corrected, s.LastCorrection())

	require.True(t, takeAndDelete("a", 20, 10, false), "it was taken since")
	require.True(t, takeAndDelete("b", 21, 11, true), "it was there")
	require.False(t, takeAndDelete("b", 22, 5, false), "only another key was taken")
	require.False(t, takeAndDelete("a", 23, 11, false))
	require.False(t, takeAndDelete("c", 100+takeHorizon, 101, false))
	require.Len(t, s.takes, 1)
	require.True(t, takeAndDelete("a", 101+takeHorizon, 20, false), "it was taken since, and that is forgotten")
}

// The twin is a store that has applied the same commands, but for some on other keys, so that its revisions differ.
func TestAComparisonIsJudgedAsIfNoRevisionHadShifted(t *testing.T) {
	keys := rapid.StringMatching(`[a-c]`)
	randtest.SeedRapid()
	rapid.Check(t, func(t *rapid.T) {
		first, replay := New(), New()
		change := func(shifts bool) {
			for range rapid.IntRange(0, 8).Draw(t, "changes") {
				key, kind := keys.Draw(t, "key"), rapid.IntRange(0, 4).Draw(t, "kind")
				for i, s := range []*Store{first, replay} {
					switch {
					case kind == 0:
						writes := s.NewRun()
						writes.DeleteRange(&pb.DeleteRangeRequest{Key: []byte(key)}, false)
						writes.End()
					case kind < 3:
						put(s, key, nil)
					case shifts && kind == 3+i:
						put(s, "other", nil)
					}
				}
			}
		}
		change(true)
		c := &pb.Compare{Key: []byte(keys.Draw(t, "compared")), Result: pb.Compare_CompareResult(rapid.IntRange(0, 3).Draw(t, "result"))}
		if rapid.Bool().Draw(t, "range") {
			c.RangeEnd = []byte("d")
		}
		if revision := rapid.Int64Range(1, first.Stats().Revision+2).Draw(t, "revision"); rapid.Bool().Draw(t, "creation") {
			c.Target, c.TargetUnion = pb.Compare_CREATE, &pb.Compare_CreateRevision{CreateRevision: revision}
		} else {
			c.Target, c.TargetUnion = pb.Compare_MOD, &pb.Compare_ModRevision{ModRevision: revision}
		}
		at, stamped := first.Verdicts([]*pb.Compare{c})
		now := replay.Stats().Revision
		change(false)
		_, landed := first.Verdicts([]*pb.Compare{c})
		require.Equal(t, landed[0].Holds, replay.WouldHold(c, stamped[0], at.Revision, now))

		// Now the revisions shift behind the verdict too, and that may leave failing keys out.
		change(true)
		was, near := stamped[0], max(c.GetCreateRevision(), c.GetModRevision()) > at.Revision
		if len(was.Failing) > 1 && rapid.Bool().Draw(t, "more") {
			was.Failing, was.More = was.Failing[:1], true
		}
		foreseen := first.Foreseen(c, was, at.Revision, at.Revision, near)
		require.Equal(t, foreseen, replay.Foreseen(c, was, at.Revision, now, near))
		if _, landed = first.Verdicts([]*pb.Compare{c}); foreseen {
			require.Equal(t, landed[0].Holds, replay.WouldHold(c, was, at.Revision, now))
		}
	})
}

func TestASnapshotOfFormat3IsRestored(t *testing.T) {
	var saved []byte
	// It has no member and nothing pending, lease 7, and the key "k" with the value "v".
	for _, n := range []int64{3, 2, -1, 0, 0, 0, 1, 7, 60, 5, 1000, 1} {
		saved = binary.AppendVarint(saved, n)
	}
	saved = append(saved, 2, 'k', 2, 'v', 4, 4, 2, 14)
	s := New()
	require.NoError(t, s.Restore(bytes.NewReader(saved)))
	require.Equal(t, [][]byte{[]byte("k")}, s.TimeToLive(&pb.LeaseTimeToLiveRequest{ID: 7, Keys: true}).Keys)
}

package quorum

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

func TestAFillOverlapsOnlySlowWritesAndOutlastsThemAll(t *testing.T) {
	for takes, want := range map[time.Duration]int{slowFill / 2: 1, 10 * slowFill: maxFills} {
		scenario(t, func(s *stage) {
			out, most := 0, 0
			e := s.Join("slow")
			storedMethod.Handle(e, func(_ string, _ *memberRequest, reply func(*storedReply, error)) { reply(&storedReply{}, nil) })
			fillMethod.Handle(e, func(_ string, req *writeRequest, reply func(*rpc.Nothing, error)) {
				out++
				most = max(most, out)
				s.After(takes, func() {
					if out--; req.From == 19 {
						reply(nil, errDeleted)
					} else {
						reply(&rpc.Nothing{}, nil)
					}
				})
			})
			fill := func(length, unreadable loglet.Offset) error {
				return s.caller.Fill(s.Task, loglet.Placement{Members: []loglet.Member{{Node: "slow"}}}, length,
					func(_ *loop.Task, from, _ loglet.Offset) ([][]byte, error) {
						if from == unreadable {
							return nil, errors.New("unreadable")
						}
						return [][]byte{[]byte("batch")}, nil
					})
			}
			require.NoError(t, fill(10, 99))
			require.Equal(t, want, most)
			require.ErrorContains(t, fill(10, 5), "unreadable")
			require.Zero(t, out)
			require.ErrorContains(t, fill(20, 99), "deleted", "the last write failed")
		})
	}
}

package members

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// Three members at the addresses 0 to 2 move to any three of five.
func TestSeatsReachTheirNewAddressesWithoutEverSharingOne(t *testing.T) {
	for n := range 5 * 5 * 5 {
		want := []string{fmt.Sprint(n % 5), fmt.Sprint(n / 5 % 5), fmt.Sprint(n / 25)}
		if len(slices.Compact(slices.Sorted(slices.Values(want)))) < len(want) {
			continue
		}
		seats := []etcd.Seat{{ID: 1, Peer: "0"}, {ID: 2, Peer: "1"}, {ID: 3, Peer: "2"}}
		for steps := 0; ; steps++ {
			moved := map[uint64]string{}
			for i, s := range seats {
				if s.Peer != want[i] {
					moved[s.ID] = want[i]
				}
			}
			id, peer := nextMove(seats, moved)
			if id == 0 {
				require.Empty(t, moved, "on the way to %v", want)
				break
			}
			require.Less(t, steps, 2*len(seats), "on the way to %v", want)
			require.False(t, slices.ContainsFunc(seats, func(s etcd.Seat) bool { return s.Peer == peer }), "%s is taken", peer)
			seats[id-1].Peer = peer
		}
	}
}

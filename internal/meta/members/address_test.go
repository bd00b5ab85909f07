package members

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// Three members at the addresses 0 to 2 move to any three of five.
func TestMembershipsReachTheirNewAddressesWithoutEverSharingOne(t *testing.T) {
	for n := range 5 * 5 * 5 {
		want := []string{fmt.Sprint(n % 5), fmt.Sprint(n / 5 % 5), fmt.Sprint(n / 25)}
		if len(slices.Compact(slices.Sorted(slices.Values(want)))) < len(want) {
			continue
		}
		memberships := []etcd.Membership{{ID: 1, Peer: "0"}, {ID: 2, Peer: "1"}, {ID: 3, Peer: "2"}}
		for steps := 0; ; steps++ {
			moved := map[uint64]string{}
			for i, s := range memberships {
				if s.Peer != want[i] {
					moved[s.ID] = want[i]
				}
			}
			id, peer := nextMove(memberships, moved)
			if id == 0 {
				require.Empty(t, moved, "on the way to %v", want)
				break
			}
			require.Less(t, steps, 2*len(memberships), "on the way to %v", want)
			require.False(t, slices.ContainsFunc(memberships, func(s etcd.Membership) bool { return s.Peer == peer }), "%s is taken", peer)
			memberships[id-1].Peer = peer
		}
	}
}

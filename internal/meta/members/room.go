package members

import (
	"errors"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// Every member of the etcd protocol takes every entry. So its logs are refused once the members that have room are
// no majority, and until then a member that has none is dropped before it takes the metadata store's last bytes.

// Crowded is [embedded.Footprint.Crowded] of the member that runs here, if any. The host may be nil.
func (h *Host) Crowded(free uint64) string {
	if h == nil || h.member == nil {
		return ""
	}
	return h.member.Footprint().Crowded(free)
}

// Room is [embedded.Footprint.Room] of the member that runs here, if any. The host may be nil.
func (h *Host) Room(free uint64) (room, margin uint64) {
	if h == nil || h.member == nil {
		return 0, 0
	}
	return h.member.Footprint().Room(free)
}

// Swamped reports whether the member that runs here holds too many entries in memory for the node's limit, which is zero for none. The host may be nil.
func (h *Host) Swamped(memory int) bool {
	return h != nil && h.member != nil && memory > 0 && h.member.Excess() > memory/16
}

// AnySwamped reports whether any member says so.
func (h *Host) AnySwamped() bool {
	return slices.ContainsFunc(h.Peers.All(), func(p *health.Peer) bool { return p.Up && p.Swamped })
}

// Full says that the voters which have room are no majority, and why, or is empty.
func (h *Host) Full() (why string) {
	roomy, voters := 0, votersBut(h.State.Memberships, 0)
	for _, name := range voters {
		if peer := h.Peers.Get(name); peer.Up && peer.Crowded != "" {
			why = fmt.Sprintf("on %s %s", name, peer.Crowded)
		} else if !peer.Down {
			roomy++
		}
	}
	if 2*roomy > len(voters) {
		return ""
	}
	return why
}

// checkRoom fails if the member is being written to, by a majority that can do without it, on a disk that is down to half of its reserve.
func (h *Host) checkRoom() error {
	was := h.footprint
	h.footprint = h.member.Footprint()
	self := h.Peers.Get(h.Witness.Name)
	if h.Member.Profile == etcd.Data && self.Crowded != "" && self.Free < embedded.Reserve/2 && h.footprint.Used > was.Used && was.Used > 0 && h.Full() == "" {
		return errors.New("its disk is full")
	}
	return nil
}

// fits reports whether a node has room for a new member. Only one that runs a member can tell.
func (h *Host) fits(name string) bool {
	return h.Member.Profile != etcd.Data || h.member == nil || h.member.Footprint().FitsIn(h.Peers.Get(name).Free)
}

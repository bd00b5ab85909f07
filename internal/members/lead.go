package members

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/etcd"
	"github.com/switchyard-log/switchyard/internal/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// lead makes at most one change to the seats, if this node's member is the leader.
func (h *Host) lead(t *loop.Task) {
	if h.member == nil || !h.member.Leads() {
		h.short = ""
		clear(h.missing)
		return
	}
	if next, _ := plan(h.survey(t, h.State.Seats), h.State.Size); next == rest && len(h.mislabelled(h.State.Seats)) == 0 {
		return
	}
	seats, err := h.read(t)
	if err != nil || h.Store.Sync(t) != nil {
		return
	}
	for _, n := range h.mislabelled(seats) {
		if h.label(t, n.Name, !n.Metadata) != nil {
			return
		}
	}
	member := h.member
	if member == nil || !member.Leads() {
		return
	}
	switch next, p := plan(h.survey(t, seats), h.State.Size); {
	case next == add:
		err = h.add(t, p.node)
	case next == promote:
		if err = block(t, changeTimeout, func(ctx context.Context) error { return h.Client.Promote(ctx, p.id) }); err == nil {
			h.Logger.Info("promoted a metadata member", "member", p.node)
		}
	case next == remove && p.id == member.ID():
		h.HandOver(t)
	case next == remove:
		err = h.remove(t, etcd.Seat{ID: p.id, Name: p.node}, cmp.Or(p.unwanted, "it is not needed"))
	}
	if err != nil {
		h.Logger.Debug("cannot change the metadata store's members yet", "error", err)
	}
}

// survey lists the seats and then, in random order, the nodes without one. It
// also notes what is amiss.
func (h *Host) survey(t *loop.Task, seats []etcd.Seat) []place {
	nodes := h.Store.Nodes()
	t.Rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	var (
		places  []place
		amiss   []string
		voters  int
		missing = map[uint64]time.Time{}
	)
	for _, s := range seats {
		p := place{node: s.Name}
		if i := slices.IndexFunc(nodes, func(n metastore.Node) bool { return h.Peer(n.Address) == s.Peer }); i >= 0 {
			p, nodes = h.place(nodes[i]), slices.Delete(nodes, i, i+1)
		}
		p.id, p.learner, p.up = s.ID, s.Learner, p.up && s.Name != ""
		if !p.up {
			missing[s.ID] = cmp.Or(h.missing[s.ID], t.Now())
			if t.Since(missing[s.ID]) > h.ReplaceAfter {
				p.unwanted = "it stays away"
			}
		}
		if p.unwanted != "" {
			amiss = append(amiss, fmt.Sprintf("%s needs replacing, as %s", p.node, p.unwanted))
		}
		voters += count(!s.Learner)
		places = append(places, p)
	}
	for _, n := range nodes {
		p, peer := h.place(n), h.Peers.Get(n.Name)
		p.up = p.up && !peer.Draining && peer.Sick == ""
		places = append(places, p)
	}

	if voters != h.State.Size {
		amiss = append(amiss, fmt.Sprintf("%d vote, not %d", voters, h.State.Size))
	}
	h.missing, h.short = missing, ""
	if len(amiss) > 0 {
		h.short = "of the metadata store's members, " + strings.Join(amiss, "; ")
		if next, _ := plan(places, h.State.Size); next == rest && voters == len(seats) {
			h.short += ": no node is free to take a seat, so add one with --join"
		}
	}
	return places
}

func (h *Host) place(n metastore.Node) place {
	p := place{node: n.Name, zone: n.Zone, up: h.Peers.Get(n.Name).Up}
	if n.State != metastore.Serving {
		p.unwanted = "it is retiring"
	}
	return p
}

// mislabelled lists the nodes whose records are wrong about having a seat.
func (h *Host) mislabelled(seats []etcd.Seat) []metastore.Node {
	return slices.DeleteFunc(h.Store.Nodes(), func(n metastore.Node) bool {
		return n.Metadata == slices.ContainsFunc(seats, func(s etcd.Seat) bool { return s.Peer == h.Peer(n.Address) })
	})
}

func (h *Host) label(t *loop.Task, name string, seated bool) error {
	_, err := loop.Within(t, changeTimeout, func(t *loop.Task) (struct{}, error) {
		return struct{}{}, h.Store.UpdateNode(t, name, func(n *metastore.Node) error {
			n.Metadata = seated
			return nil
		})
	})
	return err
}

// add labels the node first, so that it cannot be retired while it gets its seat.
// That is also how the node hears of it.
func (h *Host) add(t *loop.Task, name string) error {
	if err := h.label(t, name, true); err != nil {
		return err
	}
	n, _ := h.Store.Node(name)
	if n.State != metastore.Serving {
		return fmt.Errorf("%s has begun to retire", name)
	}
	err := block(t, changeTimeout, func(ctx context.Context) error { return h.Client.AddLearner(ctx, h.Peer(n.Address)) })
	if err == nil {
		h.Logger.Info("added a metadata member, as a learner", "member", name)
	}
	return err
}

func (h *Host) remove(t *loop.Task, s etcd.Seat, why string) error {
	err := block(t, changeTimeout, func(ctx context.Context) error { return h.Client.Remove(ctx, s.ID) })
	if err == nil {
		h.Logger.Info("removed a metadata member", "member", s.Name, "why", why)
	}
	return err
}

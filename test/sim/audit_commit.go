package sim

import (
	"bytes"
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
)

// The auditor judges each commit by the disks, and not by what the nodes tell each other. A batch
// needs a majority of replicas of which two witnesses keep a count from after it was sent. Otherwise
// it needs four copies or more, and must keep its fourth until three witnesses keep such counts.
//
// A machine that has lost data, or a copy that has restarted, gets the benefit of the doubt.

var (
	CommittedBare = rareEvent("a batch committed on its four copies, without witnesses")
	FourthDropped = rareEvent("a holder forgot such a batch once the witnesses covered it")
)

// A sentBatch is what the replicas' disks had counted when a batch was given to its loglet.
type sentBatch struct {
	stripe loglet.Placement
	offset loglet.Offset // within the stripe
	counts []sentCount   // by member
}

type sentCount struct {
	vouch.Counter
	// alone is set if the replica had no witnesses.
	alone bool
}

// record returns what the machine's disk has counted and heard.
func (m *machine) record() vouch.Record {
	if !bytes.Equal(m.parsedFrom, m.counter) {
		m.parsed, _ = vouch.Parse(m.counter)
		m.parsedFrom = m.counter
	}
	return m.parsed
}

// count returns the last on the machine's disk, unless that is of another incarnation than a member's.
func (m *machine) count(member loglet.Member) (_ sentCount, ok bool) {
	r := m.record()
	if len(r.Own) == 0 || r.Own[len(r.Own)-1].Incarnation != member.Incarnation {
		return sentCount{alone: true}, false
	}
	return sentCount{r.Own[len(r.Own)-1], len(r.Witnesses[member.Incarnation]) == 0}, true
}

// noteSent is called for each of a dossier's batches, before its loglet has it.
func (a *auditor) noteSent(d *dossier) {
	all := stripes(d.placement)
	if len(all) == 0 || !a.w.plan.Vouching {
		return
	}
	n := len(d.batches) - 1
	b := sentBatch{stripe: all[n%len(all)], offset: loglet.Offset(n / len(all))}
	for _, member := range b.stripe.Members {
		count, _ := a.w.machine(member.Node).count(member)
		b.counts = append(b.counts, count)
	}
	d.uncommitted = append(d.uncommitted, b)
}

// witnessed reports whether a majority of a batch's replicas each have so many witnesses of a later count, or have none at all.
func (a *auditor) witnessed(b sentBatch, witnesses int) bool {
	firm := 0
	for i, member := range b.stripe.Members {
		keepers, sent := 0, b.counts[i]
		later := func(c vouch.Counter) bool {
			return c.Boot > sent.Boot || c.Incarnation == sent.Incarnation && c.Count > sent.Count
		}
		for _, m := range a.w.machines {
			if m.name != member.Node && (m.lossy || slices.ContainsFunc(m.record().Heard[member.Node], later)) {
				keepers++
			}
		}
		if now, _ := a.w.machine(member.Node).count(member); member.Incarnation != 0 && (keepers >= witnesses || sent.alone || now.alone) {
			firm++
		}
	}
	return firm > len(b.stripe.Members)/2
}

// judgeCommit is called when a loglet reports that the oldest of a dossier's uncommitted batches has committed.
func (a *auditor) judgeCommit(d *dossier) {
	if len(d.uncommitted) == 0 {
		return
	}
	b, w := d.uncommitted[0], a.w
	if d.uncommitted = d.uncommitted[1:]; !a.witnessed(b, vouch.Holders) {
		a.checkCopies(d, b)
		if b.stripe.Holder != nil {
			w.reach(CommittedBare)
			d.uncovered = append(d.uncovered, b)
		}
	}
	if c := a.truth.Chain(d.log); c == nil || c.Open().Placement.ID != d.placement.ID {
		return // The holder may have seen the segment's end.
	}
	// Only the latest are looked at, so that a long segment takes no more time for each commit.
	d.uncovered = slices.DeleteFunc(d.uncovered[max(0, len(d.uncovered)-32):], func(b sentBatch) bool {
		if a.ringHas(b) {
			return false
		} else if w.reach(FourthDropped); !a.witnessed(b, vouch.Holders+1) {
			w.violate("batch %d of a segment of log %s committed without witnesses, and its holder %s does not have it", b.offset, d.log, b.stripe.Holder.Node)
		}
		return true
	})
}

// checkCopies is for a batch that has committed without witnesses.
func (a *auditor) checkCopies(d *dossier, b sentBatch) {
	w, p := a.w, b.stripe
	if !p.FastCommit || b.offset == 0 || p.Holder == nil && len(p.Members) < 4 {
		w.violate("batch %d of a segment of log %s on %v has committed, and too few witnesses have heard of it", b.offset, d.log, p.Nodes())
	}
	if c := a.truth.Chain(d.log); c == nil || c.Open().Placement.ID != d.placement.ID || !w.chance(w.plan.Scrutiny) {
		return
	}
	for _, member := range p.Members {
		if !b.within(w.machine(member.Node).durable(member.Copy)) {
			w.violate("batch %d of a segment of log %s has committed without witnesses, and %s has not synced it", b.offset, d.log, member.Node)
		}
	}
}

func (b sentBatch) within(stored []disk.Range) bool {
	return slices.ContainsFunc(stored, func(r disk.Range) bool { return r.From <= b.offset && b.offset < r.To })
}

// ringHas reports whether a batch's holder has synced it, and has not forgotten it.
func (a *auditor) ringHas(b sentBatch) bool {
	h, has := b.stripe.Holder, true
	if n := a.w.machine(h.Node).node; n != nil && n.replica.Incarnation == h.Incarnation {
		n.replica.Ring.Inspect(h.Copy, h.Incarnation, func(c disk.Contents, err error) { has = err != nil || c.Damaged || b.within(c.Stored) })
	}
	return has
}

package metering

import (
	"cmp"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// The logs on the etcd protocol share one database, which is full long before the disks are. So that has a margin of its own, under the same rule.

// members is what a ledger knows of the room in that database.
type members struct {
	// level is that of the member with the least room among the roomiest majority. It has no margin if there are no members.
	level    level
	admitted fading
	census   *census
}

// nearBytes is more than the protocol takes in the time that the counting needs to begin.
const nearBytes = 256 << 20

// reviewMembers reports whether the database has less room than some number of margins.
func (l *Ledger) reviewMembers(now time.Time, near float64) (tight bool) {
	var levels []level
	unreported := 2 * l.members.admitted.add(0, now, reportLag) // A member's size is measured only now and then, and its pages are not full.
	for _, p := range l.health.All() {
		if p.Up && p.MemberMargin > 0 {
			levels = append(levels, level{p.Name, max(float64(p.MemberRoom)-unreported, 0) / float64(p.MemberMargin), p.MemberMargin})
		}
	}
	if l.members.level = (level{}); len(levels) == 0 {
		return false
	}
	slices.SortStableFunc(levels, func(a, b level) int { return cmp.Compare(b.margins, a.margins) })
	l.members.level = levels[(len(levels)-1)/2]
	return l.members.level.margins < near+nearBytes/float64(l.members.level.margin)
}

func (m *Meter) writesToEtcd() bool {
	return m.log.Chain.Open().Placement.Protocol == metastore.EtcdProtocol
}

// noteAdmitted counts bytes that the nodes' reports may not show yet.
func (m *Meter) noteAdmitted(bytes float64, now time.Time) {
	if m.ledger.disks.admitted.add(bytes, now, reportLag); m.writesToEtcd() {
		m.ledger.members.admitted.add(bytes, now, reportLag)
	}
}

// countOnEtcd adds the log to a census if it uses the protocol. One copy of it has grown by so many bytes, and [Meter.onDisks] has just been called.
func (m *Meter) countOnEtcd(c *census, grown uint64) {
	if m.writesToEtcd() {
		stored := m.sealedOnEtcd + m.stored - min(m.stored, m.log.Chain.Segments.Footprint())
		c.add(m.log.Name(), holding{stored, min(grown, stored)})
	} else if m.sealedOnEtcd > 0 {
		c.add(m.log.Name(), holding{stored: m.sealedOnEtcd})
	}
}

func (m *Meter) boundOnEtcd(share float64) bool {
	level := m.ledger.members.level
	return level.margin > 0 && share > level.margins && m.writesToEtcd()
}

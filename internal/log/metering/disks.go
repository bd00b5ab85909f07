package metering

import (
	"cmp"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// Full disks stop every log, so the last of each disk's space, its margin, is kept for those who store little. Whoever stores
// a share of all the bytes must leave that share of the margin free. One tenant with nearly all stops as the margin
// begins, a hundred equal ones use all but a hundredth of it, and one that is alone in the cluster leaves nothing.
// A flood would so stop a larger log before itself. So its share of the growth since the disks became tight counts twice, as far as that is more.
//
// Nothing is counted until a disk is near its margin. All logs then get meters, as if a quota covered them.
const (
	marginShare = 16
	reviewEvery = 20 * time.Millisecond
	reportLag   = time.Second
	censusEvery = time.Second
	// segmentCharge is about what a new segment takes before it has entries.
	segmentCharge = 32 << 10
)

// A level is how many margins a node's disk has free above its reserve.
type level struct {
	node    string
	margins float64
	margin  uint64 // in bytes
}

// disks is what a ledger knows of the nodes' space.
type disks struct {
	// account covers every log while a disk is near its margin, and is nil otherwise. It has no limits.
	account  *account
	levels   []level // the highest first
	reviewed time.Time
	// admitted is what all sequencers have let in so lately that the nodes' reports may not show it.
	admitted fading
	census   *census
	counting *loop.Task
}

// ReviewDisks starts or stops the counting. Whatever needs the count calls it, so an idle node has no timer for that.
func (l *Ledger) ReviewDisks() {
	d, now := &l.disks, l.endpoint.Now()
	if now.Sub(d.reviewed).Abs() < reviewEvery {
		return
	}
	d.reviewed, d.levels = now, d.levels[:0]
	reserve, unreported := l.Disk.Reserve(), d.admitted.add(0, now, reportLag)
	for _, p := range l.health.All() {
		if p.Up && p.DiskState != health.DiskFailed {
			free := p.Free
			if p.Name == l.endpoint.Name {
				free = l.Disk.Health().Free
			}
			room := free - min(free, reserve)
			usable := p.Used + room
			margin := max(usable/marginShare, min(usable/8, 2*reserve), 1) // Appends that are in flight would cross a small disk's sixteenth.
			d.levels = append(d.levels, level{p.Name, max(float64(room)-unreported, 0) / float64(margin), margin})
		}
	}
	slices.SortStableFunc(d.levels, func(a, b level) int { return cmp.Compare(b.margins, a.margins) })
	near := 3.0
	if d.account != nil {
		near = 3.5
	}
	if tight := l.reviewMembers(now, near) || len(d.levels) > 0 && d.level(len(d.levels)) < near; tight != (d.account != nil) {
		if d.account, d.census = nil, nil; tight {
			d.account = new(account)
		}
		for _, c := range l.logs.Store.Chains() { // Those under a quota keep their meters.
			if m := l.meters[l.logs.Get(c.Name)]; m != nil {
				m.own.Base = 0
			}
		}
		l.bindPrefix("")
		l.startPolling()
		if tight && !d.counting.Running() {
			d.counting = l.endpoint.Go(l.keepCensus)
		}
	}
}

// Tight reports whether some disk is near its margin.
func (l *Ledger) Tight() bool { return l.disks.account != nil }

// level is the lowest among so many of the roomiest disks.
func (d *disks) level(count int) float64 { return d.levels[min(count, len(d.levels))-1].margins }

// A holding is the bytes that all copies of some logs take, and how many of those have come since the disks became tight.
type holding struct{ stored, grown uint64 }

// A census is what all copies of each log took of the disks, a moment ago.
type census struct {
	metastore.Tenants
	names []string // in order
	// before[i] is the bytes of the logs before names[i], and the last is those of all.
	before []holding
	// leastGrowth stands for the growth of all if that is less, so that a trickle is no flood.
	leastGrowth uint64
	// majority is how many disks keep their margins for the sake of other logs.
	majority int
	shares   map[batch.PrincipalID]float64
}

func newCensus(tenants metastore.Tenants) *census {
	return &census{Tenants: tenants, before: []holding{{}}, majority: 1, shares: map[batch.PrincipalID]float64{}}
}

// add takes the logs in the order of their names.
func (c *census) add(name string, h holding) {
	total := c.before[len(c.names)]
	c.names, c.before = append(c.names, name), append(c.before, holding{total.stored + h.stored, total.grown + h.grown})
}

func (l *Ledger) keepCensus(t *loop.Task) {
	for pause := pollEvery; l.disks.account != nil; pause = min(2*pause, censusEvery) { // The first lack the other nodes' open segments.
		tenants := l.logs.Store.Tenants(t)
		c, onEtcd := newCensus(tenants), newCensus(tenants)
		for log := range l.logs.All(t) {
			if m := l.meters[log]; m != nil {
				stored, copies := m.onDisks(), uint64(max(log.Chain.Layout.Replicas, 1))
				grown := stored - min(stored, cmp.Or(m.own.Base, stored))
				c.add(log.Name(), holding{copies * stored, copies * grown})
				c.majority = max(c.majority, min(m.majority(), 2))
				m.countOnEtcd(onEtcd, grown)
			}
		}
		if l.disks.account != nil {
			for _, disk := range l.disks.levels[:min(c.majority, len(l.disks.levels))] {
				c.leastGrowth += disk.margin
			}
			onEtcd.leastGrowth = l.members.level.margin
			l.disks.census, l.members.census = c, onEtcd
		}
		t.Sleep(pause)
		l.ReviewDisks()
	}
}

// lowerBase takes a size that the log has had since the disks became tight. The nodes pass it on, so it outlasts their restarts.
func (m *Meter) lowerBase(bytes uint64) {
	if bytes > 0 && m.ledger.Tight() {
		m.own.Base = min(cmp.Or(m.own.Base, bytes), bytes)
	}
}

// onDisks is the size of one copy of the log, without what has been archived.
func (m *Meter) onDisks() uint64 {
	if c := m.log.Chain; c != m.archivedIn {
		m.archivedIn, m.archived, m.sealedOnEtcd = c, 0, 0
		for s := range c.Segments.All() {
			if s.End != nil && s.Placement.Protocol == api.ArchiveProtocol {
				m.archived += s.Footprint(*s.End)
			} else if s.End != nil && s.Placement.Protocol == metastore.EtcdProtocol {
				m.sealedOnEtcd += s.Footprint(*s.End)
			}
		}
	}
	return m.stored - min(m.stored, m.archived)
}

func (m *Meter) majority() int { return m.log.Chain.Layout.Replicas/2 + 1 }

// share is the part of the margin that some logs must leave to the others.
func (c *census) share(r metastore.Reach) float64 {
	logs, held := 0, holding{}
	for from, to := range r.Spans(c.names) {
		logs += to - from
		held.stored += c.before[to].stored - c.before[from].stored
		held.grown += c.before[to].grown - c.before[from].grown
	}
	if logs == len(c.names) && !c.Admins.Beyond(r) {
		return 0
	}
	all := c.before[len(c.names)]
	stored, grown := float64(held.stored)/float64(max(all.stored, 1)), float64(held.grown)/float64(max(all.grown, c.leastGrowth, 1))
	return stored + 2*max(grown-stored, 0) // A flood overshoots, so it must be stopped well before the others would be.
}

// A duty is the part of the margins that a writer must leave.
type duty struct {
	Share  float64
	Tenant bool
	// OnEtcd says that it is of that protocol's margin.
	OnEtcd bool `cbor:",omitempty"`
}

// dutyOf goes by all the logs that a tenant may append to, so that it gains nothing by spreading its entries. For any other principal, each log stands alone.
func (c *census) dutyOf(m *Meter, r *batch.Record) duty {
	name, principal := m.log.Name(), r.Writer.Principal()
	if r.FromCopier() { // The writer is one of the source's, and the copier is an admin.
		if reach := c.Admins.All.Covering(name); reach != nil {
			return duty{Share: c.share(reach), Tenant: true}
		}
	} else if reach := c.Appenders.Of[principal]; reach.Covers(name) {
		if _, known := c.shares[principal]; !known {
			c.shares[principal] = c.share(reach)
		}
		return duty{Share: c.shares[principal], Tenant: true}
	}
	return duty{Share: c.share(metastore.Reach{name})}
}

// yields reports whether a record must be refused, to leave the disks' margins to other logs.
func (m *Meter) yields(r *batch.Record) bool {
	c := m.ledger.disks.census
	if c == nil || !m.bound(duty{Share: 2, Tenant: true}) && !m.boundOnEtcd(2) {
		return false
	}
	owed := c.dutyOf(m, r)
	if !m.bound(owed) && m.writesToEtcd() {
		owed = duty{Share: m.ledger.members.census.dutyOf(m, r).Share, OnEtcd: true}
	}
	if !m.bound(owed) {
		return false
	}
	m.own.Yielded, m.yielded = owed, owed
	m.publish()
	return true
}

// bound reports whether a duty stops the log's appends. Logs move off full disks, so only the roomiest need keep their margins.
// But a tenant's log of one replica must not fill the second of those, which the logs of three need.
func (m *Meter) bound(owed duty) bool {
	d := &m.ledger.disks
	if owed.OnEtcd {
		return m.boundOnEtcd(owed.Share)
	} else if owed.Share > d.level(m.majority()) {
		return true
	}
	kept := d.level(d.census.majority)
	return owed.Tenant && slices.ContainsFunc(d.levels, func(l level) bool {
		return l.margins >= kept && owed.Share > l.margins && slices.Contains(m.log.Chain.Open().Placement.Nodes(), l.node)
	})
}

// Yielding reports whether the log's last append was refused to leave the disks' margins to other logs, and would be again. That of a nil meter was not.
func (m *Meter) Yielding() bool {
	const slack = 1.25 // A log stops just at its limit, and each node reckons the levels a little differently.
	return m != nil && m.ledger.disks.census != nil && m.bound(duty{slack * m.yielded.Share, m.yielded.Tenant, m.yielded.OnEtcd})
}

// CheckShare refuses a tenant's request for a new segment of a log, once it has used half of what it must leave of the disks' margins.
func (l *Ledger) CheckShare(admin batch.PrincipalID, log string) error {
	l.ReviewDisks()
	c := l.disks.census
	if c == nil || !c.Admins.Of[admin].Covers(log) {
		return nil
	}
	if c.share(c.Admins.Of[admin]) > 2*l.disks.level(c.majority) {
		return api.Errorf(api.Error_REFUSED, "log %q gets no new segment, because the disks are full but for what is kept for those who store less: trim or delete a log", log)
	}
	l.disks.admitted.add(segmentCharge, l.endpoint.Now(), reportLag)
	return nil
}

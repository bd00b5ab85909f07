package metering

import (
	"cmp"
	"container/list"
	"math"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

const (
	// burst is how much of its rate a log that has been quiet may use at once.
	burst = time.Second
	// leastCharge is what an append with next to no entries counts as.
	leastCharge = 32
)

// A Meter is one log's part in the accounts of its quotas.
type Meter struct {
	ledger   *Ledger
	log      *virtuallog.Log
	accounts []*account
	made     time.Time

	// stored is what the accounts have been charged for. The chain gives the size of the sealed segments, and unsealed has that of the others.
	// older is the part that is sealed, but for the last segment with entries.
	stored, older uint64
	unsealed      []segmentSize
	// recent is what this node has admitted to the log in about the last burst.
	recent fading

	// own is what this node tells the others. It last changed at this version of the ledger.
	own     reading
	version uint64
	listed  *list.Element
	// heard is each other node's last reading.
	heard map[string]reading

	// archived is the part of stored that is in an archive, by the chain archivedIn, and sealedOnEtcd that in sealed segments of the etcd protocol.
	archived, sealedOnEtcd uint64
	archivedIn             *chain.Chain
	// yielded is the last [reading.Yielded] of any node.
	yielded duty
}

type segmentSize struct{ Number, ID, Bytes uint64 }

// Admit charges the log's quotas for an append, unless one of them refuses it.
//
// An append is let in while there is any room, however large it is, and so none is refused for good. Against a rate, what
// the log has appended lately counts twice. A busy log thus stops first, and leaves room for the quiet ones under the same quota.
func (m *Meter) Admit(now time.Time, r *batch.Record) Refusal {
	recent := m.recent.add(0, now, burst)
	for _, a := range m.accounts {
		if a.StoredBytes > 0 && (a.Stored >= a.StoredBytes || mustFit(r, a.StoredBytes) && a.Stored+uint64(r.Payload()) > a.StoredBytes) {
			return a.refuse(overStored)
		}
	}
	if m.yields(r) {
		return m.LastYield()
	}
	for _, a := range m.accounts {
		if debt := a.pay(now); a.BytesPerSecond > 0 && debt+min(recent, debt) >= 2*burst.Seconds()*float64(a.BytesPerSecond) {
			return a.refuse(overRate)
		}
	}
	charge := uint64(max(r.Payload(), leastCharge))
	for _, a := range m.accounts {
		a.debt += float64(charge)
		a.recent.add(float64(charge), now, shownOver)
	}
	m.recent.add(float64(charge), now, burst)
	m.noteAdmitted(float64(charge), now)
	m.own.Admitted, m.own.Yielded, m.yielded = m.own.Admitted+charge, duty{}, duty{}
	m.setStored(m.stored+charge, m.older) // This stands in until the batch is sent and measured.
	return 0
}

// mustFit reports whether a record may not cross a quota of bytes stored, since it has joined several appends.
// One that cannot be divided still may, if it is so large that it might never fit.
func mustFit(r *batch.Record, quota uint64) bool {
	return !r.FromCopier() && 0 < r.Each && r.Each < r.Count && (r.Divisible || uint64(r.Payload()) <= quota/8)
}

// pay takes what the rate has paid for off the debt, and returns the rest.
func (a *account) pay(now time.Time) float64 {
	a.debt, a.paid = max(0, a.debt-float64(a.BytesPerSecond)*max(now.Sub(a.paid), 0).Seconds()), now
	return a.debt
}

// Measure takes the size of a segment from this node's sequencer.
func (m *Meter) Measure(s *chain.Segment, bytes uint64) {
	m.own.Segment = segmentSize{s.Number, s.ID, bytes}
	m.publish()
	if m.learn(m.own.Segment); m.own.Base == 0 && m.ledger.Tight() {
		m.lowerBase(max(m.onDisks(), 1))
	}
}

// publish has the other nodes hear of this one's reading when they next ask.
func (m *Meter) publish() {
	l := m.ledger
	l.version++
	m.own.Log, m.own.LogID, m.version = m.log.Name(), m.log.Chain.ID, l.version
	if m.listed == nil {
		m.listed = l.changed.PushBack(m)
	}
	l.changed.MoveToBack(m.listed)
}

func (m *Meter) unlist() {
	if m.listed != nil {
		m.ledger.changed.Remove(m.listed)
	}
}

// SegmentLimit is the size at which the log must roll for its quotas of bytes stored. It is zero if there is none, as for a nil meter.
//
// A trim frees only whole segments, so those with the logs' last entries must leave a good part of a quota. Each may take half of what
// the other logs' have left of its first half. A log that is alone thus rolls at a quarter, and none below an equal part of that.
func (m *Meter) SegmentLimit() (least uint64) {
	if m == nil {
		return 0
	}
	for _, a := range m.accounts {
		if half := a.StoredBytes / 2; half > 0 {
			left := half - min(half, a.Stored-a.older-(m.stored-m.older))
			limit := max(left/2, half/2/uint64(a.Logs), 1)
			least = min(cmp.Or(least, limit), limit)
		}
	}
	return least
}

func (m *Meter) learn(size segmentSize) {
	if i := slices.IndexFunc(m.unsealed, func(s segmentSize) bool { return s.ID == size.ID }); i >= 0 {
		m.unsealed[i].Bytes = max(m.unsealed[i].Bytes, size.Bytes)
	} else {
		m.unsealed = append(m.unsealed, size)
	}
	m.recount()
}

// recount counts each segment once. A sequencer's last word stands, even if its node has died, until the chain has the segment's end.
func (m *Meter) recount() {
	open, older := m.log.Chain.Open(), m.log.Chain.Segments.Footprint()
	stored := older
	if last := m.log.Chain.Holding(max(open.Start, 1) - 1); last != nil && last.End != nil {
		older -= last.Footprint(*last.End)
	}
	m.unsealed = slices.DeleteFunc(m.unsealed, func(s segmentSize) bool { return s.Number <= open.Number && s.ID != open.ID })
	for _, s := range m.unsealed {
		stored += s.Bytes
	}
	m.setStored(stored, older)
}

func (m *Meter) setStored(stored, older uint64) {
	for _, a := range m.accounts {
		a.Stored, a.older = a.Stored-m.stored+stored, a.older-m.older+older
	}
	m.stored, m.older = stored, older
}

func (m *Meter) moveTo(accounts []*account) {
	for _, a := range m.accounts {
		a.Logs, a.Stored, a.older = a.Logs-1, a.Stored-m.stored, a.older-m.older
	}
	m.accounts = accounts
	for _, a := range m.accounts {
		a.Logs, a.Stored, a.older = a.Logs+1, a.Stored+m.stored, a.older+m.older
	}
}

// A fading is a sum whose parts decay exponentially.
type fading struct {
	sum float64
	at  time.Time
}

func (f *fading) add(n float64, now time.Time, lifetime time.Duration) float64 {
	if age := now.Sub(f.at); age > 0 {
		f.sum *= math.Exp(-age.Seconds() / lifetime.Seconds())
	}
	f.sum, f.at = f.sum+n, now
	return f.sum
}

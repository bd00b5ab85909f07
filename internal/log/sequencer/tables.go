package sequencer

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
)

const (
	// Any log's table may have leastCeiling bytes, which is room for hundreds of writers, whatever the others hold.
	leastCeiling = 128 << 10
	// It may also keep leastSettled settled answers. One takes about settledBytes, with the room that is spare around it.
	leastSettled, settledBytes = 4096, 32
	// A node goes on reporting tables that it has handed over for this long, by when the next node's report has them.
	reportedFor = 2 * time.Second
)

// A tableCount is what the deduplication tables take. Each table keeps its own part up to date, so nothing visits them all.
type tableCount struct {
	// sequenced has the tables of the roles with an open sequencer, and followed has those of the other roles.
	sequenced, followed tableSize
	// reported is the most that those which it sequences have taken since reportedAt.
	reported   tableSize
	reportedAt time.Time
}

// A tableSize is the bytes of some logs' writers and fingerprints together, and those of the fingerprints alone.
// It also has the number of their settled answers, which other nodes are not told.
type tableSize struct{ logs, bytes, fingerprints, settled int }

func (s *tableSize) add(more tableSize) {
	*s = tableSize{s.logs + more.logs, s.bytes + more.bytes, s.fingerprints + more.fingerprints, s.settled + more.settled}
}

// ReportTables tells the other nodes what the tables of the logs that this one sequences take.
func (h *Host) ReportTables(report *health.Report) {
	if h.TableBytes != 0 {
		size := h.tables.report(h.Now())
		report.TableBytes, report.FingerprintBytes = size.bytes, size.fingerprints
	}
}

// report returns the most that the tables of this node's sequencers have taken lately.
func (c *tableCount) report(now time.Time) tableSize {
	if c.sequenced.bytes >= c.reported.bytes || now.Sub(c.reportedAt).Abs() > reportedFor {
		c.reported, c.reportedAt = c.sequenced, now
	}
	return c.reported
}

// countIn makes the table's present size a part of one total and of no other. With nil it is a part of none.
func (l *dedupState) countIn(total *tableSize) {
	if l.total != nil {
		l.total.add(tableSize{-l.counted.logs, -l.counted.bytes, -l.counted.fingerprints, -l.counted.settled})
	}
	// A table that is put away counts as before. Otherwise tables could outgrow the node while they take turns, and then all wake at once.
	if l.total = total; l.stowed == nil {
		l.counted = tableSize{logs: 1}
	}
	if l.table != nil {
		l.counted.bytes, l.counted.fingerprints = l.table.Bytes()+l.table.FingerprintBytes(), l.table.FingerprintBytes()
		l.counted.settled = l.table.Settled()
	}
	if total != nil {
		total.add(l.counted)
	}
}

// setDedupState replaces the role's deduplication state, in the node's totals too.
func (h *Host) setDedupState(r *role, l *dedupState) {
	total := r.dedupState.total
	r.dedupState.discard(h)
	r.dedupState = l
	l.countIn(total)
}

// ceiling is how large a table may grow, or zero if there is no bound but the log's own, and what it may keep beyond the window.
//
// A table is part of its log, so nothing can free it, and a restart needs it again. As in package
// quota, one may grow while it holds less than is still free, so that the next also finds room.
// Swaps and failovers can bring all the cluster's tables to one node, so those may take only twice what a node's may.
// One tenant's dozen logs would leave the others next to nothing, so the tenants have equal shares of a further eighth.
// A table keeps what it got while its tenant had fewer logs, so all of them stop short of twice that.
//
// Idle names get half of the ceiling, or they would keep every new one out for good. Fingerprints never
// leave, so those of all logs get half of the memory, and each log may have an equal share of that.
// Every client that has gone leaves an unnamed writer, so those never get more than a part of an equal share.
func (h *Host) ceiling(log string, l *dedupState, now time.Time) (int, dedup.Room) {
	if h.TableBytes == 0 {
		return 0, dedup.Room{}
	}
	here, everywhere, own := h.tables.sequenced, h.tables.report(now), l.counted
	here.add(h.tables.followed)
	for _, p := range h.peers.All() {
		if p.Name != h.Name && !p.Absent() {
			everywhere.add(tableSize{p.Load, p.TableBytes, p.FingerprintBytes, 0})
		}
	}
	free := min(h.TableBytes-here.bytes, 2*h.TableBytes-everywhere.bytes) + own.bytes
	forFingerprints := min(h.TableBytes/2-here.fingerprints, h.TableBytes-everywhere.fingerprints) + own.fingerprints
	ceiling, share := max(leastCeiling, free/2), min(h.TableBytes/max(here.logs, 1), 2*h.TableBytes/max(everywhere.logs, 1))
	if margin := h.TableBytes / 8; ceiling < margin && h.equalShare != nil {
		ceiling = max(ceiling, min(int(float64(margin)*h.equalShare(log)), margin+free/2))
	}
	return ceiling, dedup.Room{
		Named: ceiling / 2, Unnamed: max(1, min(ceiling, share)/4),
		Fingerprints: max(leastCeiling, forFingerprints, share/2),
		Settled:      h.roomForSettled(here, own),
	}
}

// roomForSettled is how many settled answers a table may keep. Those of a node's tables get half as
// much memory as the tables, on top of that. One may have half of what the others leave. A table
// sheds only as it is appended to, so one that finds nothing left has half of an equal share.
func (h *Host) roomForSettled(here, own tableSize) int {
	all := h.TableBytes / 2 / settledBytes
	return max(leastSettled, (all-here.settled+own.settled)/2, all/max(here.logs, 1)/2)
}

package health

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
)

// A Report is what a node says of itself.
type Report struct {
	Incarnation, Disk uint64
	Free, Used        uint64
	// Memory is how many bytes its process may use, if it knows.
	Memory int `cbor:",omitempty"`
	// Load is how many logs it sequences.
	Load int
	// Duty is the percentage of the last second or so for which its loop has had work.
	Duty int `cbor:",omitempty"`
	// Steal is the percentage of its machine's processor time that the host has lately withheld.
	// Contended is set while that is high, and most nodes' is not.
	Steal     int  `cbor:",omitempty"`
	Contended bool `cbor:",omitempty"`
	// TableBytes is what their deduplication tables take, and FingerprintBytes the part of it that never leaves.
	TableBytes, FingerprintBytes int `cbor:",omitempty"`
	// Degraded says why its disk should get no new segments, and DiskState what else follows from that.
	Degraded  string
	DiskState DiskState
	// FailedFor is how long its disk has been slow or failed, and Fsync the disk's recent latency.
	FailedFor, Fsync time.Duration
	// MemberSync is how long its embedded etcd members wait for the disk just now, or zero if it runs none.
	MemberSync time.Duration `cbor:",omitempty"`
	// AppendP99 is the latency of its clients' appends in the last second, or zero if there were none.
	AppendP99 time.Duration `cbor:",omitempty"`
	// Crowded says why its member of a protocol that keeps its own copies should take no more entries.
	Crowded string `cbor:",omitempty"`
	// MemberRoom is how many bytes of entries it can take before that. The last MemberMargin of them are for logs that store little.
	MemberRoom, MemberMargin uint64 `cbor:",omitempty"`
	// Swamped is set while that member holds too many entries in memory.
	Swamped bool `cbor:",omitempty"`
	// Damaged has the IDs of those of its embedded etcd members whose databases fail their checksums.
	Damaged []uint64 `cbor:",omitempty"`
	// MemberWaits says what an operator must do before its member of the metadata store can run, in words that any caller may see.
	MemberWaits string `cbor:",omitempty"`
	// AwaitsVouch is set if that is only to vouch for a disk that has restarted where it was.
	AwaitsVouch bool `cbor:",omitempty"`
	// Draining is set once it has been told to stop, and while it is drained for maintenance.
	Draining bool
	// Supports is the highest cluster version that its build supports.
	Supports version.Version `cbor:",omitempty"`
	// StrongDigests is always set. An older node takes a peer without it for one of 0.1.0.
	StrongDigests bool `cbor:",omitempty"`
	// Clock is what its wall clock shows, in nanoseconds since 1970.
	Clock int64
}

// A DiskState is a node's verdict on its own disk.
type DiskState uint8

// The states. A disk that stays slow or failed is replaced like a machine that stays down.
const (
	// DiskWorking is also the state of a disk on which the odd write has failed.
	DiskWorking DiskState = iota
	// DiskSlow works, but far more slowly than those of other nodes.
	DiskSlow
	// DiskFull keeps what it has, and takes no more.
	DiskFull
	// DiskFailed is hung or dead, so its copies and its vote are missing.
	DiskFailed
)

// urgent is the part of a report that other nodes must learn of at once.
type urgent struct {
	degraded  string
	crowded   string
	swamped   bool
	damaged   int
	diskState DiskState
	draining  bool
	contended bool
}

func (r *Report) urgent() urgent {
	return urgent{r.Degraded, r.Crowded, r.Swamped, len(r.Damaged), r.DiskState, r.Draining, r.Contended}
}

// DiskFailedFor is how long a node that answers has had a disk that is slow, hung or dead.
func (t *Table) DiskFailedFor(name string) time.Duration {
	if p := t.Get(name); p.Up && (p.DiskState == DiskSlow || p.DiskState == DiskFailed) {
		return p.FailedFor + t.endpoint.Since(p.Asked)
	}
	return 0
}

// Refresh takes up a change in this node's own report at once.
func (t *Table) Refresh() { t.ping(t.self) }

func (t *Table) ownReport() *Report {
	report := t.report()
	report.Clock, report.Contended = t.endpoint.Now().UnixNano(), t.contended(&report)
	if report.urgent() != t.announced {
		t.announced = report.urgent()
		t.endpoint.Soon(t.Announce)
	}
	return &report
}

// Announce tells every node to ask for a new report. They otherwise ask twice a second,
// and a gateway would go on sending appends to a full disk until its reserve was gone.
func (t *Table) Announce() {
	t.Refresh()
	t.broadcast(true)
}

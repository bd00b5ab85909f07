package metrics

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/switchyard-log/switchyard/loop"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/serve/admission"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A metric is read off the node's state when Prometheus asks, so that it costs nothing in between.
type metric struct {
	desc *prometheus.Desc
	kind prometheus.ValueType
}

func counter(name, help string, labels ...string) metric {
	return metric{prometheus.NewDesc("switchyard_"+name, help, labels, nil), prometheus.CounterValue}
}

func gauge(name, help string, labels ...string) metric {
	return metric{prometheus.NewDesc("switchyard_"+name, help, labels, nil), prometheus.GaugeValue}
}

var (
	appends       = counter("appends_total", "Appends that this node's gateway answered. Each is a batch, into which a client may have joined many.", "outcome")
	appendEntries = counter("append_entries_total", "Entries in acknowledged appends.")
	appendBytes   = counter("append_bytes_total", "Bytes in acknowledged appends.")
	appendWait    = prometheus.NewDesc("switchyard_append_latency_seconds", "How long the gateway held an append, handovers included.", nil, nil)
	refusals      = counter("refusals_total", "Appends and reads turned away because the node was overloaded.")
	calls         = counter("calls_total", "Calls at the admission gate. Those of the class refusal were turned away there, for any reason.", "class", "outcome")
	evictions     = counter("evictions_total", "Connections of clients that were closed for the memory that they held.")
	tailChecks    = counter("tail_checks_total", "Tail checks asked of this node's gateway.")
	readEntries   = counter("read_entries_total", "Entries given to readers.")
	readBytes     = counter("read_bytes_total", "Bytes given to readers.")
	peerSent      = counter("peer_sent_bytes_total", "Bytes sent to other nodes, but for the embedded etcd's.")
	peerReceived  = counter("peer_received_bytes_total", "Bytes received from other nodes, but for the embedded etcd's.")
	loopSeconds   = counter("loop_seconds_total", "Time for which the node's loop has had work. Its rate is how full the loop is, and appends queue as that nears 1.")
	connections   = gauge("connections", "Open connections of clients, by gRPC or by the direct transport.")
	readers       = gauge("readers", "Reads in progress.")

	stuck            = gauge("stuck", "Problems of the whole cluster, as status and /healthz list them.")
	warnings         = gauge("warnings", "Warnings of the whole cluster, as status lists them.")
	stoppedLogs      = gauge("stopped_logs", "Logs that some clients get no service from.")
	metadataLeader   = gauge("metadata_leader", "1 if this node's member leads the metadata store.")
	metadataBytes    = gauge("metadata_size_bytes", "Size of the database of this node's member of the metadata store, if it has one.")
	metadataQuota    = gauge("metadata_quota_bytes", "Size beyond which that member refuses writes.")
	scrubbedBytes    = counter("scrub_bytes_total", "Bytes of this node's copies that the scrub has read.")
	scrubbedCopies   = counter("scrub_copies_total", "Copies that the scrub has read to the end.")
	oldestCheck      = gauge("scrub_oldest_check_seconds", "How long ago the copy that is next in turn was last due for the scrub. It is about --scrub-every while the scrub keeps up.")
	damage           = counter("disk_damage_total", "Times that the scrub, a read or a restart has found damage in a copy.")
	peerCount        = gauge("peers", "Nodes, this one included, as this one sees them.", "state")
	metadataMembers  = gauge("metadata_members", "Nodes that embed the metadata store, as this one sees them.", "state")
	metadataRequests = counter("metadata_requests_total", "Requests of this node to the metadata store.")
	diskUsed         = gauge("disk_used_bytes", "Size of this node's copies of segments.")
	diskFree         = gauge("disk_free_bytes", "Space left for more.")
	diskDegraded     = gauge("disk_degraded", "1 if the disk is full, hung or dead, or far slower than those of other nodes.")
	ringBytes        = gauge("ring_bytes", "Bytes of fourth copies that this node holds until the witnesses cover them.")
	ringRefusals     = counter("ring_refusals_total", "Batches for which the ring had no room, and which therefore waited for the witnesses.")
	underReplicated  = gauge("under_replicated_segments", "Segments of all logs that lack a copy, as this node sees them.")
	repairBytes      = gauge("under_replicated_bytes", "Size of those that are sealed: what is left to repair.")
	moving           = gauge("moving_segments", "Segments of all logs that are being copied to a new place.")
	copied           = counter("copied_bytes_total", "Bytes that this node has copied, to repair, retire, migrate or archive.")

	// A node whose readers have stalled stops hearing of the tail, so it cannot tell their lag itself.
	readerPosition = gauge("log_reader_position", "Where this node's slowest reader is. Its lag is switchyard_log_tail less this.", "log")
)

func newPauses() *prometheus.HistogramVec {
	pauses := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "switchyard_handover_pause_seconds",
		Help:    "How long appends paused in each handover that this node won.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	}, []string{"reason"})
	for _, kind := range chain.Kinds {
		pauses.WithLabelValues(string(kind)) // or increase() would miss the first of each
	}
	return pauses
}

func newFsyncs() *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "switchyard_fsync_seconds",
		Help:    "Latency of synced writes: those of segments, and the small ones for the node's count, by which it judges its disk.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 17),
	}, []string{"of"})
}

type sample []prometheus.Metric

func add[N ~int | ~uint64 | ~float64](s *sample, m metric, value N, labels ...string) {
	*s = append(*s, prometheus.MustNewConstMetric(m.desc, m.kind, float64(value), labels...))
}

// Describe implements [prometheus.Collector]. It promises nothing, since a hung node reports little.
func (sample) Describe(chan<- *prometheus.Desc) {}

// Collect implements [prometheus.Collector].
func (s sample) Collect(out chan<- prometheus.Metric) {
	for _, metric := range s {
		out <- metric
	}
}

// A loopSample is the metrics that only the loop can read.
type loopSample struct {
	node sample
	logs logFamilies
}

// Gather implements [prometheus.Gatherer].
func (m *Monitor) Gather() ([]*dto.MetricFamily, error) {
	var s sample
	add(&s, connections, m.server.Connections.Count())
	add(&s, evictions, m.server.Connections.Evictions())
	add(&s, refusals, m.server.Refusals())
	for class, counts := range m.server.Gate.Counts() {
		name := admission.Limits[class].Name
		add(&s, calls, counts.Admitted, name, "admitted")
		add(&s, calls, counts.Delayed, name, "delayed")
	}
	add(&s, metadataRequests, m.metadata.Requests())
	var fromLoop loopSample
	report, err := m.status()
	if err == nil {
		fromLoop, err = look(m, "metrics", func(t *loop.Task) loopSample {
			return loopSample{slices.Concat(sampleStatus(report), m.sampleGateway(), m.sampleNodes(), m.sampleSegments(t)), append(m.sampleQuotas(t), m.sampleLogs(t, report)...)}
		})
	}
	if err != nil {
		add(&s, stuck, 1)
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(m.pauses, m.fsyncs, s, fromLoop.node)
	families, err := registry.Gather()
	return append(families, fromLoop.logs...), err
}

func sampleStatus(report *engine.ClusterStatus) (s sample) {
	stopped := 0
	for _, l := range report.Logs {
		if l.Stopped {
			stopped++
		}
	}
	add(&s, stuck, len(report.Problems))
	add(&s, warnings, len(report.Warnings))
	add(&s, stoppedLogs, stopped)
	add(&s, underReplicated, report.Repair.Segments)
	add(&s, repairBytes, report.Repair.Bytes)
	return s
}

func (m *Monitor) sampleGateway() (s sample) {
	g := m.server.Engine.Gateway
	t := g.Traffic()
	add(&s, appends, t.Acknowledged, "acknowledged")
	add(&s, appends, t.Rejected, "rejected")
	add(&s, appends, t.Unknown, "unknown")
	add(&s, appendEntries, t.Entries)
	add(&s, appendBytes, t.Bytes)
	add(&s, tailChecks, t.TailChecks)
	add(&s, readEntries, t.ReadEntries)
	add(&s, readBytes, t.ReadBytes)
	add(&s, loopSeconds, m.server.Loop.Worked().Seconds())
	add(&s, peerSent, m.server.Engine.Sent)
	add(&s, peerReceived, m.server.Engine.Received)

	buckets, count := map[float64]uint64{}, uint64(0)
	for i, n := range t.Waits {
		count += n
		if i%gateway.BoundsPerDoubling == 0 {
			buckets[gateway.WaitBounds[i].Seconds()] = count
		}
	}
	s = append(s, prometheus.MustNewConstHistogram(appendWait, count, t.WaitSeconds, buckets))

	slowest, reading := map[string]batch.Position{}, 0
	for r := range g.Readers() {
		if p, ok := slowest[r.Log.Name()]; !ok || r.Position < p {
			slowest[r.Log.Name()] = r.Position
		}
		reading++
	}
	add(&s, readers, reading)
	for log, p := range slowest {
		add(&s, readerPosition, p, log)
	}
	return s
}

func (m *Monitor) sampleNodes() (s sample) {
	e := m.server.Engine
	all, members := map[bool]int{}, map[bool]int{}
	for _, n := range e.Store.Nodes() {
		down := e.Peers.Get(n.Name).Down
		all[down]++
		if n.Metadata {
			members[down]++
		}
	}
	for state, down := range map[string]bool{"up": false, "down": true} {
		add(&s, peerCount, all[down], state)
		add(&s, metadataMembers, members[down], state)
	}
	self := e.Peers.Get(e.Name)
	add(&s, diskUsed, self.Used)
	add(&s, diskFree, self.Free)
	add(&s, diskDegraded, min(len(self.Degraded), 1))
	held := e.Rebuilder.Ring.Usage()
	add(&s, ringBytes, uint64(held.Live))
	add(&s, ringRefusals, held.Refused)
	meter := e.DiskMeter()
	add(&s, scrubbedBytes, meter.ScrubbedBytes)
	add(&s, scrubbedCopies, meter.ScrubbedCopies)
	add(&s, oldestCheck, e.Repairer.OldestCheck().Seconds())
	add(&s, damage, meter.Damaged)

	usage, leads := m.metadata.Usage(), 0
	if usage.Leads {
		leads = 1
	}
	add(&s, metadataLeader, leads)
	add(&s, metadataBytes, usage.Bytes)
	add(&s, metadataQuota, usage.Quota)
	return s
}

func (m *Monitor) sampleSegments(t *loop.Task) (s sample) {
	k := m.server.Engine.Repairer
	onTheMove := 0
	for _, cohort := range k.Doubtful(t) {
		if cohort.Sample.Moving != nil {
			onTheMove++
		}
	}
	add(&s, moving, onTheMove)
	add(&s, copied, k.Copied)
	return s
}

package monitor

import (
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/switchyard-log/switchyard/loop"

	"github.com/switchyard-log/switchyard/internal/batch"
	"github.com/switchyard-log/switchyard/internal/chain"
	"github.com/switchyard-log/switchyard/internal/gateway"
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
	appendWait    = prometheus.NewDesc("switchyard_append_wait_seconds", "How long the gateway held an append, handovers included.", nil, nil)
	refusals      = counter("refusals_total", "Requests turned away because the node was overloaded.")
	tailChecks    = counter("tail_checks_total", "Tail checks asked of this node's gateway.")
	readEntries   = counter("read_entries_total", "Entries given to readers.")
	readBytes     = counter("read_bytes_total", "Bytes given to readers.")
	connections   = gauge("connections", "Open connections of clients, by gRPC or by line.")
	readers       = gauge("readers", "Reads in progress.")

	stuck            = gauge("stuck", "Things that make no progress, as /healthz lists them.")
	peerCount        = gauge("peers", "Nodes, this one included, as this one sees them.", "state")
	metadataMembers  = gauge("metadata_members", "Nodes that embed the metadata store, as this one sees them.", "state")
	metadataRequests = counter("metadata_requests_total", "Requests of this node to the metadata store.")
	diskUsed         = gauge("disk_used_bytes", "Size of this node's copies of segments.")
	diskFree         = gauge("disk_free_bytes", "Space left for more.")
	diskSick         = gauge("disk_sick", "1 if the disk is full, has failed or has stalled.")
	underReplicated  = gauge("under_replicated_segments", "Segments of all logs that lack a copy, as this node sees them.")
	repairBytes      = gauge("under_replicated_bytes", "Size of those that are sealed: what is left to repair.")
	moving           = gauge("moving_segments", "Segments of all logs that are being copied to a new place.")
	copied           = counter("copied_bytes_total", "Bytes that this node has copied, to repair, retire, migrate or archive.")

	// Only a log's sequencer reports these, so a log costs a few series in the whole cluster.
	logTail     = gauge("log_tail", "The first unwritten position.", "log", "protocol")
	logBytes    = gauge("log_bytes", "Size of one copy of the log's segments.", "log")
	logSegments = gauge("log_segments", "Length of the log's chain.", "log")
	cursorLag   = gauge("log_cursor_lag_entries", "How far the log's slowest cursor is behind its tail.", "log")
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

type sample []prometheus.Metric

func add[N ~int | ~uint64](s *sample, m metric, value N, labels ...string) {
	*s = append(*s, prometheus.MustNewConstMetric(m.desc, m.kind, float64(value), labels...))
}

// Describe implements [prometheus.Collector]. It promises nothing, since a hung node reports little.
func (m *Monitor) Describe(chan<- *prometheus.Desc) {}

// Collect implements [prometheus.Collector].
func (m *Monitor) Collect(out chan<- prometheus.Metric) {
	m.pauses.Collect(out)
	var s sample
	add(&s, connections, m.server.Connections())
	add(&s, refusals, m.server.Refusals())
	add(&s, metadataRequests, m.metadataRequests())
	fromLoop, err := look(m, "metrics", func(t *loop.Task) sample {
		return slices.Concat(m.sampleGateway(), m.sampleNodes(), m.sampleSegments(t), m.sampleLogs())
	})
	if err != nil {
		add(&s, stuck, 1)
	}
	for _, metric := range append(s, fromLoop...) {
		out <- metric
	}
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

	buckets, count := map[float64]uint64{}, uint64(0)
	for i, n := range t.Waits {
		if count += n; i%gateway.BoundsPerDoubling == 0 {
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
	add(&s, diskSick, min(len(self.Sick), 1))
	add(&s, stuck, len(m.stuck()))
	return s
}

func (m *Monitor) sampleSegments(t *loop.Task) (s sample) {
	k := m.server.Engine.Keeper
	var lacking, lackingBytes, onTheMove uint64
	for _, segment := range k.Segments(t) {
		if k.UnderReplicated(segment) {
			if lacking++; segment.End != nil {
				lackingBytes += segment.End.Bytes
			}
		}
		if segment.Moving != nil {
			onTheMove++
		}
	}
	add(&s, underReplicated, lacking)
	add(&s, repairBytes, lackingBytes)
	add(&s, moving, onTheMove)
	add(&s, copied, k.Copied)
	return s
}

func (m *Monitor) sampleLogs() (s sample) {
	e := m.server.Engine
	for _, c := range e.Store.Chains() {
		own := e.Sequencers.Sequencer(e.Logs.Get(c.Name))
		if own == nil {
			continue
		}
		tail := own.Mark().Position
		add(&s, logTail, tail, c.Name, c.Open().Placement.Protocol)
		add(&s, logBytes, c.Segments.Bytes()+own.Mark().Bytes, c.Name)
		add(&s, logSegments, c.Segments.Len(), c.Name)
		if len(c.Cursors) > 0 {
			add(&s, cursorLag, tail-min(tail, slices.Min(slices.Collect(maps.Values(c.Cursors)))), c.Name)
		}
	}
	return s
}

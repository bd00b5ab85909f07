package metrics

import (
	"cmp"

	dto "github.com/prometheus/client_model/go"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/loop"
)

// Only a log's sequencer reports its series, so a log costs a few in the whole cluster. A node may still have
// tens of thousands. They are made in their final form, since a registry would take ten times as long to check and sort them.

// logFamilies are gauges with a series for each log.
type logFamilies []*dto.MetricFamily

// gauge returns the function that adds a series to a new family.
func (all *logFamilies) gauge(name, help string) func(value float64, labels []*dto.LabelPair) {
	family := &dto.MetricFamily{Name: new("switchyard_" + name), Help: &help, Type: dto.MetricType_GAUGE.Enum()}
	return func(value float64, labels []*dto.LabelPair) {
		series := &struct { // One variable is one allocation.
			metric dto.Metric
			gauge  dto.Gauge
			value  float64
		}{value: value}
		series.metric.Label, series.metric.Gauge, series.gauge.Value = labels, &series.gauge, &series.value
		if family.Metric = append(family.Metric, &series.metric); len(family.Metric) == 1 {
			*all = append(*all, family)
		}
	}
}

func (m *Monitor) sampleLogs(t *loop.Task, report *engine.ClusterStatus) (all logFamilies) {
	var (
		logTail     = all.gauge("log_tail", "The first unwritten position.")
		logBytes    = all.gauge("log_bytes", "Size of one copy of the log's segments.")
		logSegments = all.gauge("log_segments", "Length of the log's chain.")
		logRate     = all.gauge("log_entries_per_second", "Entries acknowledged by all gateways, over the last few seconds.")
		logLatency  = all.gauge("log_latency_p99_seconds", "How long all gateways held appends, over the last few seconds.")
		logBacklog  = all.gauge("log_backlog_entries", "Entries that wait at all gateways for an answer.")
		logCopies   = all.gauge("log_copies", "The fewest copies that any segment has within reach.")
		logRatio    = all.gauge("log_compression_ratio", "The plain size of a compressed log's recent batches, over their stored size.")
		cursorLag   = all.gauge("log_cursor_lag_entries", "How far the log's slowest cursor is behind its tail.")
		standbyLag  = all.gauge("log_standby_lag_entries", "How far a standby is behind the last tail of its source that a copier has reported.")
		standbyAge  = all.gauge("log_standby_lag_seconds", "The age of the oldest append to its source that a standby may lack. It grows while no copier runs.")
	)
	e, logLabel, protocolLabel, idle := m.server.Engine, new("log"), new("protocol"), new(engine.LogStatus)
	for i, log := range e.Sequencers.Sequenced() {
		t.Breathe(i)
		own := e.Sequencers.Sequencer(log)
		if own == nil {
			continue
		}
		c, tail, l := log.Chain, own.CommitPoint().Position, cmp.Or(report.Logs[log.Name()], idle)
		labels := []*dto.LabelPair{{Name: logLabel, Value: &c.Name}, {Name: protocolLabel, Value: &c.Open().Placement.Protocol}}
		logTail(float64(tail), labels)
		labels = labels[:1]
		logBytes(float64(c.Segments.Bytes()+own.CommitPoint().Bytes), labels)
		logSegments(float64(c.Segments.Len()), labels)
		logRate(l.Rate, labels)
		logLatency(l.Latency(0.99).Seconds(), labels)
		logBacklog(float64(l.Backlog), labels)
		if copies := e.Repairer.Copies(log); copies != nil {
			logCopies(float64(*copies), labels)
		}
		if ratio := own.CompressionRatio(); ratio > 0 {
			logRatio(ratio, labels)
		}
		if copied := own.Copy(); copied != nil && !copied.Promoted {
			standbyLag(float64(max(copied.Source.Tail, tail)-tail), labels)
			standbyAge(max(t.Since(max(copied.Source.Complete, own.CommitPoint().Time).UTC()).Seconds(), 0), labels)
		}
		if slowest, held := e.Store.Cursors.Slowest(c.ID); held {
			cursorLag(float64(tail-min(tail, slowest)), labels)
		}
	}
	return all
}

package metrics

import (
	dto "github.com/prometheus/client_model/go"

	"github.com/switchyard-log/switchyard/loop"
)

// sampleQuotas reports this node's accounts. Each node's gauges are of the whole cluster.
func (m *Monitor) sampleQuotas(t *loop.Task) (all logFamilies) {
	var (
		rate        = all.gauge("quota_rate_bytes_per_second", "What the quota's logs have appended over the last few seconds.")
		rateLimit   = all.gauge("quota_rate_limit_bytes_per_second", "The quota's limit on that, if it has one.")
		stored      = all.gauge("quota_stored_bytes", "The space that one copy of the quota's logs takes.")
		storedLimit = all.gauge("quota_stored_limit_bytes", "The quota's limit on that, if it has one.")
	)
	refusals := &dto.MetricFamily{
		Name: new("switchyard_quota_refusals_total"), Help: new("Appends that this node's sequencers refused for the quota."), Type: dto.MetricType_COUNTER.Enum(),
	}
	ledger, label := m.server.Engine.Sequencers.Quotas, new("quota")
	for i, pattern := range ledger.Patterns() {
		t.Breathe(i)
		use, labels := ledger.Use(pattern), []*dto.LabelPair{{Name: label, Value: &pattern}}
		rate(float64(use.Rate), labels)
		stored(float64(use.Stored), labels)
		if use.BytesPerSecond > 0 {
			rateLimit(float64(use.BytesPerSecond), labels)
		}
		if use.StoredBytes > 0 {
			storedLimit(float64(use.StoredBytes), labels)
		}
		refusals.Metric = append(refusals.Metric, &dto.Metric{Label: labels, Counter: &dto.Counter{Value: new(float64(use.Refusals))}})
	}
	if len(refusals.Metric) > 0 {
		all = append(all, refusals)
	}
	return all
}

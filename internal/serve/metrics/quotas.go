package metrics

import (
	dto "github.com/prometheus/client_model/go"

	"github.com/switchyard-log/switchyard/loop"
)

var quotaRefusals = counter("quota_refusals_total", "Appends that this node's sequencers refused for the quota.", "quota")

// sampleQuotas reports this node's accounts. Each node's gauges are of the whole cluster.
func (m *Monitor) sampleQuotas(t *loop.Task) (refused sample, all logFamilies) {
	var (
		rate        = all.gauge("quota_rate_bytes_per_second", "What the quota's logs have appended over the last few seconds.")
		rateLimit   = all.gauge("quota_rate_limit_bytes_per_second", "The quota's limit on that, if it has one.")
		stored      = all.gauge("quota_stored_bytes", "The space that one copy of the quota's logs takes.")
		storedLimit = all.gauge("quota_stored_limit_bytes", "The quota's limit on that, if it has one.")
	)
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
		if use.Refusals > 0 {
			add(&refused, quotaRefusals, use.Refusals, pattern)
		}
	}
	return refused, all
}

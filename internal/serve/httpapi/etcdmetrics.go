package httpapi

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// The embedded etcd keeps its metrics in Prometheus's default registry, one set for the whole
// process. A node may embed a member of the metadata store and one of the etcd protocol, so only
// those are shown that still mean something when the two are added up.
var etcdMetrics = []string{
	"etcd_disk_wal_fsync_duration_seconds",
	"etcd_disk_backend_commit_duration_seconds",
	"etcd_server_leader_changes_seen_total",
	"etcd_server_proposals_failed_total",
	"etcd_server_heartbeat_send_failures_total",
	"etcd_server_slow_apply_total",
	"etcd_server_slow_read_indexes_total",
}

func gatherEtcd() ([]*dto.MetricFamily, error) {
	all, err := prometheus.DefaultGatherer.Gather()
	return slices.DeleteFunc(all, func(f *dto.MetricFamily) bool { return !slices.Contains(etcdMetrics, f.GetName()) }), err
}

package embedded

import "github.com/switchyard-log/switchyard/internal/meta/etcd"

// ShrinkDataQuota lowers the quota of the members that start from now on. No other test may be running.
func ShrinkDataQuota(bytes int64) (restore func()) {
	was := tunings[etcd.Data].quota
	tunings[etcd.Data].quota = bytes
	return func() { tunings[etcd.Data].quota = was }
}

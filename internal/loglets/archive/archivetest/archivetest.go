// Package archivetest stands in for the cluster around an archive's store.
package archivetest

import (
	"cmp"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// A Cluster has no logs, and has inherited none. Its version is the newest unless one is given.
type Cluster struct {
	Version      version.Version
	RestoredFrom []string
}

func (c Cluster) ClusterVersion() version.Version               { return cmp.Or(c.Version, version.Newest) }
func (c Cluster) Ancestors() []string                           { return c.RestoredFrom }
func (Cluster) Chains() []*chain.Chain                          { return nil }
func (Cluster) MayHaveInherited(uint64, func(string) bool) bool { return false }

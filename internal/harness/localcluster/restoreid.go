package localcluster

import (
	"math/rand/v2"

	"github.com/switchyard-log/switchyard/internal/meta/lineage"
)

// NewRestoreID stands in for 'switchyard metadata restore-id'.
func NewRestoreID() string { return lineage.ID(rand.Uint64() | 1) }

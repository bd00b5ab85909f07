package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestACopyOfWhichNoSegmentIsFoundKeepsItsSource(t *testing.T) {
	tell(t, func(s *scenario) {
		source := &chain.Source{Cluster: "other", Log: "orders", ID: 7, Follows: true}
		s.manifest.Logs[0].Source = source
		s.restore()
		s.Sleep(settle)
		require.Equal(t, source, s.engine.Store.Chain("log").Open().Source)
	})
}

package engine

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

func recode[T any](t *testing.T, sent any) (received T) {
	encoded, err := cbor.Marshal(sent)
	require.NoError(t, err)
	require.NoError(t, cbor.Unmarshal(encoded, &received))
	return received
}

// A finding that one build missed in the other's report would let a rolling upgrade go on too soon.
func TestFindingsCrossBetweenThisBuildAndOneWithoutCodes(t *testing.T) {
	type releasedReport struct {
		Found    [3][]string
		Warnings []string
	}
	recode[rpc.Nothing](t, reportRequest{Coded: true})

	sent := []finding.Finding{finding.LinkDown.With("n1", "n2"), finding.DiskFull.With("n1"), finding.NodeJoining.With("n1"), finding.TwoZones.With()}
	lines, report := finding.Lines(sent), nodeReport{Findings: sent}
	require.Equal(t, sent, recode[*nodeReport](t, report).findings())

	report.dropCodes()
	released := recode[releasedReport](t, report)
	require.Equal(t, releasedReport{[3][]string{lines[:1], lines[1:2], lines[2:3]}, lines[3:]}, released)

	received := recode[*nodeReport](t, released).findings()
	require.Equal(t, lines, finding.Lines(received))
	for i, f := range received {
		require.Equal(t, sent[i].Depth, f.Depth)
		require.EqualValues(t, "UNCODED", f.Code)
	}
}

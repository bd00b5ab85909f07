package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

func TestStatusNamesEachOfAGroupsLogsIfAskedForAll(t *testing.T) {
	printed := func(all bool) string {
		var out strings.Builder
		printFindings(&out, &api.StatusResponse{
			Warnings: []string{"about a", "4 more"},
			Findings: []*api.Finding{{Code: "SOME", Subjects: []string{"a"}}, {Code: "SOME", Subjects: []string{"b", "c", "d", "e"}}},
		}, all)
		return out.String()
	}
	require.Contains(t, printed(true), "Warning: about a [SOME]\nWarning: 4 more [SOME]\n    All of them: b, c, d, e\n")
	require.NotContains(t, printed(false), "All of them")
}

package sizing_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/harness/sizing"
)

// run starts a process for each machine, all on this one, and returns their reports.
// Each runs the given command, or without one that of its role.
func run(t *testing.T, command string, servers, writers, readers int, flags ...string) []*sizing.Report {
	t.Helper()
	port := localtest.Ports(t)
	flags = append(flags, "--rate=2000", "--warmup=200ms", "--duration=2s", "--timeout=2m")
	var machines [][]string
	for role, count := range map[string]int{"server": servers, "writer": writers, "reader": readers} {
		for range count {
			address := fmt.Sprint("127.0.0.1:", port+10*len(machines))
			flags = append(flags, "--"+role+"s", address)
			args := []string{"sizing", command, "--me", address}
			if command == "" {
				if args[1] = role; role == "server" {
					args = append(args, "--dir", t.TempDir())
				}
			}
			machines = append(machines, args)
		}
	}
	var (
		processes        []*exec.Cmd
		outputs, stderrs = make([]bytes.Buffer, len(machines)), make([]bytes.Buffer, len(machines))
	)
	for i, args := range machines {
		cmd := exec.CommandContext(t.Context(), localtest.Binary(t), slices.Concat(args, flags)...)
		cmd.Stdout, cmd.Stderr = &outputs[i], &stderrs[i]
		require.NoError(t, cmd.Start())
		processes = append(processes, cmd)
	}
	reports := make([]*sizing.Report, len(machines))
	for i, cmd := range processes {
		require.NoError(t, cmd.Wait(), "%v: %s", machines[i], &stderrs[i])
		require.NoError(t, json.Unmarshal(outputs[i].Bytes(), &reports[i]))
	}
	return reports
}

func merge(t *testing.T, reports []*sizing.Report) *sizing.Result {
	t.Helper()
	result, err := sizing.Merge(reports)
	require.NoError(t, err)
	return result
}

func first(reports []*sizing.Report, role sizing.Role) int {
	return slices.IndexFunc(reports, func(r *sizing.Report) bool { return r.Machine.Role == role })
}

func TestReadersOnOtherMachinesFindWhatWasAcknowledged(t *testing.T) {
	t.Parallel()
	reports := run(t, "", 3, 2, 1, "--readers-each=2", "--swap-every=2s")
	result := merge(t, reports)
	require.Empty(t, result.Problems)
	require.InDelta(t, 4400, result.Checked, 2)
	require.Positive(t, result.ReaderLag.Max)
	require.Equal(t, "swap", result.Events[0].Kind)

	problems := func() string { return strings.Join(merge(t, reports).Problems, "; ") }
	reader := first(reports, sizing.Reader)
	found := &reports[reader].Counts[1].Found
	found.Digest++
	require.Contains(t, problems(), "at their acknowledged positions")
	found.Entries--
	require.Contains(t, problems(), "were acknowledged")
	reports[reader].Run++
	_, err := sizing.Merge(reports)
	require.ErrorContains(t, err, "different runs")
	reports = slices.Delete(reports, reader, reader+1)
	require.Contains(t, problems(), "no report of reader")
}

func TestWritersReadTheLogBackAfterAServerIsKilled(t *testing.T) {
	t.Parallel()
	result := merge(t, run(t, "", 4, 2, 0, "--kill=n4", "--kill-at=1s", "--freeze", "--nodes=n4,n1,n2"))
	require.Empty(t, result.Problems)
	require.InDelta(t, 4400, result.Checked, 2)
	require.Equal(t, "kill", result.Events[0].Kind)
}

func TestTheBareRelayAnswersEveryFrame(t *testing.T) {
	t.Parallel()
	for _, shape := range []string{"star", "chain", "dealt"} {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			result := merge(t, run(t, "relay", 7, 2, 1, "--shape", shape, "--readers-each=3"))
			require.Zero(t, result.Unacknowledged)
			require.Positive(t, result.Latency.Max)
		})
	}
}

func TestTheProbeMeasuresEveryMachine(t *testing.T) {
	t.Parallel()
	for _, m := range merge(t, run(t, "probe", 3, 2, 0, "--connections=2")).Machines {
		require.Positive(t, min(m.Link.One, m.Link.Several, m.Link.BothWays), m.Machine)
	}
}

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// asCommand is set in the environment when the test's binary is to be the command instead.
const asCommand = "SIZING_AS_COMMAND"

func TestMain(m *testing.M) {
	if os.Getenv(asCommand) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// run starts a process for each machine, all on this one, and returns their reports.
func run(t *testing.T, servers, writers, readers int, flags ...string) []*Report {
	t.Helper()
	port := localtest.Ports(t)
	flags = append(flags, "--rate=2000", "--warmup=200ms", "--duration=2s", "--timeout=2m")
	var machines [][]string
	for role, count := range map[string]int{"server": servers, "writer": writers, "reader": readers} {
		for range count {
			address := fmt.Sprint("127.0.0.1:", port+10*len(machines))
			flags = append(flags, "--"+role+"s", address)
			machines = append(machines, []string{role, "--me", address, "--dir", t.TempDir(), "--binary", localtest.Binary(t)})
		}
	}
	var (
		processes        []*exec.Cmd
		outputs, stderrs = make([]bytes.Buffer, len(machines)), make([]bytes.Buffer, len(machines))
	)
	for i, args := range machines {
		cmd := exec.CommandContext(t.Context(), os.Args[0], slices.Concat(args, flags)...)
		cmd.Env = append(os.Environ(), asCommand+"=1")
		cmd.Stdout, cmd.Stderr = &outputs[i], &stderrs[i]
		require.NoError(t, cmd.Start())
		processes = append(processes, cmd)
	}
	reports := make([]*Report, len(machines))
	for i, cmd := range processes {
		require.NoError(t, cmd.Wait(), "%v: %s", machines[i], &stderrs[i])
		require.NoError(t, json.Unmarshal(outputs[i].Bytes(), &reports[i]))
	}
	return reports
}

func merge(t *testing.T, reports []*Report) *Result {
	t.Helper()
	result, err := Merge(reports)
	require.NoError(t, err)
	return result
}

func first(reports []*Report, role Role) int {
	return slices.IndexFunc(reports, func(r *Report) bool { return r.Machine.Role == role })
}

func TestReadersOnOtherMachinesFindWhatWasAcknowledged(t *testing.T) {
	t.Parallel()
	reports := run(t, 3, 2, 1, "--readers-each=2", "--swap-every=2s")
	result := merge(t, reports)
	require.Empty(t, result.Problems)
	require.InDelta(t, 4400, result.Checked, 2)
	require.Positive(t, result.ReaderLag.Max)
	require.Equal(t, "swap", result.Events[0].Kind)

	problems := func() string { return strings.Join(merge(t, reports).Problems, "; ") }
	reader := first(reports, Reader)
	found := &reports[reader].Counts[1].Found
	found.Digest++
	require.Contains(t, problems(), "at their acknowledged positions")
	found.Entries--
	require.Contains(t, problems(), "were acknowledged")
	reports[reader].Run++
	_, err := Merge(reports)
	require.ErrorContains(t, err, "different runs")
	reports = slices.Delete(reports, reader, reader+1)
	require.Contains(t, problems(), "no report of reader")
}

func TestWritersReadTheLogBackAfterAServerIsKilled(t *testing.T) {
	t.Parallel()
	result := merge(t, run(t, 4, 2, 0, "--kill=n4", "--kill-at=1s", "--freeze", "--nodes=n4,n1,n2"))
	require.Empty(t, result.Problems)
	require.InDelta(t, 4400, result.Checked, 2)
	require.Equal(t, "kill", result.Events[0].Kind)
}

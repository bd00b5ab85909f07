package e2e

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// appendShipments appends batches that shrink well, after the entries that the log has. The last is too large to share a disk's frame.
func appendShipments(t *testing.T, log *client.Log, have []string) []string {
	t.Helper()
	for _, count := range []int{20, 1, 20, 6000} {
		var entries [][]byte
		for range count {
			have = append(have, fmt.Sprintf(`{"shipment":%d,"state":"in transit","carrier":"Kestrel Freight","depot":%d}`, len(have), len(have)*7919%1000))
			entries = append(entries, []byte(have[len(have)-1]))
		}
		require.EqualValues(t, len(have)-count, must(log.Append(bounded(t), entries...))(t))
	}
	return have
}

// requireEveryRead reads a log whole, by single entries, and as a client does that knows nothing of compression.
func (c *cluster) requireEveryRead(t *testing.T, name string, want []string) {
	t.Helper()
	c.requireAgreement(t, name, want)
	for _, at := range []int{0, 5, 20, 21, 3000, len(want) - 1} {
		var got []string
		for entry, err := range c.client.Log(name).Read(bounded(t), client.From(uint64(at)), client.Limit(1)) {
			require.NoError(t, err)
			got = append(got, string(entry.Data))
		}
		require.Equal(t, want[at:at+1], got)
	}
	var got []string
	stream := must(api.NewLogClient(dialBare(t, c.Node("n2"))).Read(bounded(t), &api.ReadRequest{Log: name}))(t)
	for response, err := stream.Recv(); err != io.EOF; response, err = stream.Recv() {
		require.NoError(t, err)
		for _, entry := range response.Entries {
			got = append(got, string(entry))
		}
	}
	requireEntries(t, want, got, "an older client")
}

func TestACompressedLogIsSwappedArchivedCopiedAndRestored(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	run, backup, metadata := c.command(t), "file://"+t.TempDir(), filepath.Join(t.TempDir(), "metadata")
	require.Contains(t, run.fails("log", "create", "odd", "--compress", "gzip"), "zstd or none")
	run.ok("log", "create", "shipments", "--compress", "zstd")
	log := c.client.Log("shipments")
	want := appendShipments(t, log, nil)
	described := run.json("log", "describe", "shipments")
	require.Less(t, described["bytes"], float64(len(strings.Join(want, "")))/4)
	require.Greater(t, described["compression_ratio"], 4.0)
	c.requireEveryRead(t, "shipments", want)
	run.ok("metadata", "backup", metadata)

	swap(t, log, "striped")
	require.Regexp(t, `compression: +zstd`, run.ok("log", "describe", "shipments"))
	want = appendShipments(t, log, want)
	run.ok("swap", "shipments", "--to", "quorum", "--compress", "none")
	require.Regexp(t, `compression: +none`, run.ok("log", "describe", "shipments"))
	want = appendShipments(t, log, want)
	run.ok("swap", "shipments", "--compress", "zstd")
	want = appendShipments(t, log, want)
	c.requireEveryRead(t, "shipments", want)

	_, progress, exitCode := run.run([]string{"archive", "shipments", "--before", fmt.Sprint(len(want) / 2), "--to", blobtest.Directory(t), "--yes"})
	require.Zero(t, exitCode, progress)
	c.requireEveryRead(t, "shipments", want)

	run.ok("log", "copy", "shipments", "fork")
	run.ok("log", "copy", "shipments", "plain", "--compress", "none")
	run.ok("log", "backup", "shipments", "--to", backup)
	run.ok("log", "restore", "restored", "--from", backup)
	for name, codec := range map[string]string{"fork": "zstd", "plain": "none", "restored": "zstd"} {
		require.Regexp(t, `compression: +`+codec, run.ok("log", "describe", name), name)
		c.requireEveryRead(t, name, want)
	}

	for _, args := range [][]string{{metadata}, nil} {
		c.restore(t, c.Nodes(), args...)
		run.ok("metadata", "take-archives", "--yes", "--timeout", testTimeout.String())
		c.requireEveryRead(t, "shipments", want)
		require.Regexp(t, `compression: +zstd`, run.ok("log", "describe", "shipments"))
		want = appendShipments(t, log, want)
	}
	c.Kill()
	require.NotContains(t, command{t: t}.ok("inspect", c.Node("n1").Dir), "damaged")
}

// Without -upgrade-from, this build stands in for the earlier one, at cluster version 4.
func TestALogIsCompressedOnlyOnceTheUpgradeIsConfirmed(t *testing.T) {
	t.Parallel()
	config := tolerantCluster(3)
	if config.Binary = *upgradeFrom; *upgradeFrom == "" {
		config.NodeArgs = append(config.NodeArgs, "--initial-cluster-version", "4")
	}
	c := start(t, config)
	c.rollToPrevious(t, func() {})
	run, log := c.command(t).of(localtest.Binary(t)), c.createLog(t, "shipments", nil)
	want := appendShipments(t, log, nil)
	for _, p := range c.Nodes() {
		require.Contains(t, run.fails("swap", "shipments", "--compress", "zstd"), "upgrade confirm")
		p.Stop()
		p.Command[0] = localtest.Binary(t)
		c.restart(t, p)
		c.awaitAllHealthy(t)
	}
	require.Contains(t, run.fails("log", "create", "early", "--compress", "zstd"), "upgrade confirm")
	c.confirmUpgrade(t, versionBeforeUpgrade())
	run.ok("swap", "shipments", "--compress", "zstd")
	want = appendShipments(t, log, want)
	require.Greater(t, run.json("log", "describe", "shipments")["compression_ratio"], 4.0)
	c.requireEveryRead(t, "shipments", want)
	if *upgradeFrom != "" {
		require.Equal(t, strings.Join(want, "\n")+"\n", run.of(*upgradeFrom).ok("read", "shipments"))
	}
}

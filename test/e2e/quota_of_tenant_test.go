package e2e

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

// awaitQuotaEverywhere waits until every node has heard of the quotas. To list them brings a node up to date.
func (c *cluster) awaitQuotaEverywhere(t *testing.T, count int) {
	t.Helper()
	for _, node := range c.Nodes() {
		admin := api.NewAdminClient(dialBare(t, node))
		await(t, "the node has the quotas", func() bool {
			list, _ := admin.ListQuotas(bounded(t), &api.ListQuotasRequest{})
			return len(list.GetQuotas()) == count
		})
	}
}

func TestAQuotaOfBytesStoredHoldsThroughAFailoverAndARestore(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	run, log, other := c.command(t), c.createLog(t, "acme-a", nil), c.createLog(t, "other", nil)
	require.Contains(t, run.fails("quota", "set", "a*b", "--stored-bytes", "1MiB"), "PREFIX*")
	require.Contains(t, run.fails("quota", "set", "acme-*", "--stored-bytes", "1KiB"), "at least")
	require.Contains(t, run.fails("quota", "set", "acme-*"), "--stored-bytes")
	run.ok("quota", "set", "acme-*", "--stored-bytes", "1MiB")
	require.EqualValues(t, 1<<20, run.json("quota", "set", "acme-*", "--bytes-per-second", "1GiB")["stored_bytes"], "the other limit stays")
	c.awaitQuotaEverywhere(t, 1)

	const entryBytes, reason = 100 << 10, `the quota "acme-*" of bytes stored`
	sequencer := c.Node(openSegment(t, log).Sequencer)
	gateway := c.Nodes()[0]
	if gateway == sequencer {
		gateway = c.Nodes()[1]
	}
	// appendOnce has one append decided. It sends it again only after a failure that is not the quota's.
	appendOnce := func(sequence uint64) (position uint64, refusal error) {
		t.Helper()
		bare := api.NewLogClient(dialBare(t, gateway))
		await(t, "the append is decided", func() bool {
			response, err := bare.Append(bounded(t), &api.AppendRequest{
				Log: "acme-a", Writer: &api.Writer{Name: "w"}, Batch: &api.Batch{Sequence: sequence, Entries: [][]byte{make([]byte, entryBytes)}},
			})
			position, refusal = response.GetPosition(), err
			return err == nil || api.AsError(err).Code == api.Error_REFUSED && strings.Contains(err.Error(), reason)
		})
		return position, refusal
	}
	var tail uint64
	for ; ; tail++ {
		if _, refusal := appendOnce(tail); refusal != nil {
			break
		}
		require.Less(t, tail*entryBytes, uint64(1<<20), "an append landed though the log was full")
	}
	require.Greater(t, tail*entryBytes, uint64(800<<10))
	requireFull := func(othersTail int) {
		t.Helper()
		_, refusal := appendOnce(tail)
		require.ErrorContains(t, refusal, reason)
		require.Equal(t, tail-1, must(appendOnce(tail-1))(t), "a retry gets its position")
		require.Len(t, readOne(t, c.client.Log("acme-a"), 0).Data, entryBytes)
		requireAppend(t, other, "served", othersTail)
	}
	requireFull(0)
	require.EqualValues(t, 1<<20, metric(t, gateway, `switchyard_quota_stored_limit_bytes{quota="acme-*"}`))
	require.Regexp(t, `acme-\* +1 .* 1\.\d MiB +1\.0 MiB`, run.ok("quota", "list"))

	sequencer.Kill()
	requireFull(1)
	c.restart(t, sequencer)

	waiting := run.lasting().start("append", "acme-a")
	waiting.send("patient")
	must(log.Trim(bounded(t), tail))(t)
	require.Equal(t, fmt.Sprint(tail), waiting.next())
	require.Equal(t, "patient", string(readOne(t, log, tail).Data))

	backup := filepath.Join(t.TempDir(), "backup")
	run.ok("metadata", "backup", backup)
	c.restore(t, c.Nodes(), backup)
	quotas := must(c.client.Quotas(bounded(t)))(t)
	require.Len(t, quotas, 1)
	require.Equal(t, []uint64{1 << 30, 1 << 20}, []uint64{quotas[0].BytesPerSecond, quotas[0].StoredBytes})
	run.ok("quota", "delete", "acme-*")
	require.Empty(t, run.json("quota", "list")["quotas"])
}

func TestWritersAndCopiesThatMeetARateLoseNothing(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	const rate, entryBytes, entries = 256 << 10, 1 << 10, 1800
	must(c.client.SetQuota(bounded(t), "acme-*", client.BytesPerSecond(rate)))(t)
	must(c.client.SetQuota(bounded(t), "copy", client.StoredBytes(64<<10)))(t)
	c.awaitQuotaEverywhere(t, 2)
	entry := func(i int) []byte { return fmt.Appendf(nil, "%0*d", entryBytes, i) }

	began := time.Now()
	var writers sync.WaitGroup
	for _, node := range c.Nodes()[:2] {
		log := c.createLog(t, "acme-"+node.Name, &api.Layout{Nodes: []string{node.Name}})
		writers.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 4*testTimeout)
			defer cancel()
			w := log.NewWriter()
			defer w.Close()
			for i := range entries {
				assert.NoError(t, w.Send(ctx, client.Batch{Entries: [][]byte{entry(i)}}, func(position uint64, err error) {
					assert.NoError(t, err)
					assert.EqualValues(t, i, position)
				}))
			}
			assert.NoError(t, w.Flush(ctx))
		})
	}
	writers.Wait()
	took := time.Since(began)
	t.Logf("%.1f seconds' worth took %v", 2.0*entries*entryBytes/rate, took)
	require.Greater(t, took, 8*time.Second, "each log had the whole rate") // A busy machine only adds to the time.

	run := c.command(t)
	copier := run.lasting().start("log", "copy", "acme-n1", "copy")
	await(t, "the copy has been refused", func() bool {
		refusals := 0.0
		for _, node := range c.Nodes() {
			refusals = max(refusals, metric(t, node, `switchyard_quota_refusals_total{quota="copy"}`))
		}
		return refusals > 0
	})
	require.Less(t, must(c.client.Log("copy").Tail(bounded(t)))(t), uint64(entries))
	must(c.client.SetQuota(bounded(t), "copy", client.StoredBytes(0), client.BytesPerSecond(rate)))(t)
	require.Zero(t, copier.wait(), copier.stderr.String())
	requireSameRead(t, run, "acme-n1", run, "copy")
}

func TestATenantSeesOnlyItsOwnQuotasAndLiftsNone(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	for _, logs := range []string{"*", "acme*", "acme-*", "acme-a", "other"} {
		must(c.client.SetQuota(bounded(t), logs, client.StoredBytes(1<<30)))(t)
	}
	token := c.issue(t, "acme", "admin:acme-*")
	tenant := c.as(t, token.option())
	var seen []string
	for _, quota := range must(tenant.Quotas(bounded(t)))(t) {
		seen = append(seen, quota.Logs)
	}
	require.Equal(t, []string{"acme-*", "acme-a"}, seen)
	_, err := tenant.SetQuota(bounded(t), "acme-a", client.StoredBytes(0))
	requireError(t, api.Error_FORBIDDEN, err)
	requireError(t, api.Error_FORBIDDEN, tenant.DeleteQuota(bounded(t), "acme-a"))
	code, _ := c.fetch(t, c.Node("n1"), token, "DELETE /v1/quotas/acme-a", "")
	require.Equal(t, http.StatusForbidden, code)
}

func TestOnlyOneAppendOfABurstCrossesAQuota(t *testing.T) {
	t.Parallel()
	const limit, entry = 64 << 10, 1000
	c := start(t, small)
	run := c.command(t)
	run.ok("quota", "set", "orders", "--stored-bytes", "64KiB")
	log := c.createLog(t, "orders", nil)
	run.with(strings.Repeat(strings.Repeat("x", entry)+"\n", 1000)).run([]string{"append", "orders", "--timeout", "2s"})
	require.LessOrEqual(t, len(readAll(t, log)), limit/entry+1)
}

func TestOnlyOneAppendOfAResentBatchCrossesAQuota(t *testing.T) {
	t.Parallel()
	fillWithResentBatches(t, 2<<20)
}

func TestOnlyOneAppendOfAResentBatchCrossesATinyQuota(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "burst-passes-quota", "is not less than or equal to") {
		return
	}
	fillWithResentBatches(t, 64<<10)
}

// A client that sends a joined batch again, after an attempt that had no answer, cannot call it divisible.
func fillWithResentBatches(t *testing.T, limit int) {
	const entry = 1000
	c := start(t, small)
	c.command(t).ok("quota", "set", "orders", "--stored-bytes", fmt.Sprint(limit, "B"))
	log, logs := c.createLog(t, "orders", nil), api.NewLogClient(dialBare(t, c.Node("n1")))
	joined := &api.Batch{Entries: slices.Repeat([][]byte{make([]byte, entry)}, 250), EntriesEach: 1}
	var err error
	for ctx := bounded(t); err == nil; {
		_, err = logs.Append(ctx, &api.AppendRequest{Log: "orders", Batch: joined})
	}
	require.ErrorContains(t, err, "bytes stored")
	require.LessOrEqual(t, len(readAll(t, log)), limit/entry+1)
}

package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

var gigabytes = flag.Float64("gigabytes", 1, "the size of the state in BenchmarkRestart, which needs about three times that of free disk")

const valueBytes = 1000

func rowKey(n int) string { return fmt.Sprintf("row/%012d", n) }

// preload writes rows that do not compress straight into a store, as an import would.
func preload(b *testing.B, dir string, rows int) {
	s, err := openStore(dir)
	require.NoError(b, err)
	random, value, batch := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes), s.db.NewBatch()
	for n := range rows {
		key := []byte("/" + rowKey(n))
		random.Read(value)
		s.digest += hashOf(key, value)
		if batch.Set(key, value, nil); batch.Len() > 1<<20 {
			require.NoError(b, batch.Commit(pebble.NoSync))
			batch.Reset()
		}
	}
	batch.Set(digestKey, binary.LittleEndian.AppendUint64(nil, s.digest), nil)
	require.NoError(b, batch.Commit(pebble.Sync))
	require.NoError(b, s.Close())
}

// peakMiB is the most memory that the process has had resident, on Linux.
func (p *process) peakMiB() float64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.cmd.Process.Pid))
	var kB float64
	if found := regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status); found != nil {
		kB, _ = strconv.ParseFloat(string(found[1]), 64)
	}
	return kB / 1024
}

// BenchmarkRestart measures one replica with a large state, while 64 clients overwrite rows at random. It is
// killed ten times, and a restart lasts until a linearizable read succeeds. It then writes a snapshot, and a
// replica with no state restores that. The memory is the peak over all of it.
//
//	go test -run '^$' -bench Restart -timeout 1h -gigabytes 20
func BenchmarkRestart(b *testing.B) {
	ctx, cluster, snapshots, rows := b.Context(), switchyardtest.Start(b), b.TempDir(), int(*gigabytes*1e9/valueBytes)
	require.NoError(b, cluster.Client().CreateLog(ctx, "kv", nil))
	p := &process{dir: b.TempDir(), address: fmt.Sprint("127.0.0.1:", localtest.Ports(b)), args: []string{
		"-endpoints", strings.Join(cluster.Endpoints(), ","), "-snapshots", "file://" + snapshots, "-single",
	}}
	lap := time.Now()
	report := func(unit string) {
		b.ReportMetric(time.Since(lap).Seconds(), unit)
		fmt.Printf("%.1f %s\n", time.Since(lap).Seconds(), unit)
	}
	preload(b, p.dir, rows)
	report("s/preload")
	start := func() {
		lap = time.Now()
		p.start(b)
		require.Eventually(b, func() bool { _, ok := p.call(ctx, http.MethodGet, rowKey(rand.N(rows)), ""); return ok }, time.Hour, time.Millisecond)
	}
	peak := 0.0
	kill := func() {
		peak = max(peak, p.peakMiB())
		p.kill(b)
	}
	start()

	load, stop := context.WithCancel(ctx)
	var (
		clients sync.WaitGroup
		puts    atomic.Int64
	)
	defer clients.Wait()
	defer stop()
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = 100
	for id := range 64 {
		clients.Go(func() {
			for random, value := rand.NewChaCha8([32]byte{1, byte(id)}), make([]byte, valueBytes); load.Err() == nil; {
				random.Read(value)
				if _, ok := p.call(load, http.MethodPut, rowKey(rand.N(rows)), string(value)); ok {
					puts.Add(1)
				} else {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	var restarts []float64
	began := time.Now()
	for n := range 10 {
		time.Sleep(time.Second + rand.N(3*time.Second))
		_, err := cluster.Client().Log("kv").Swap(ctx, &api.Layout{Protocol: []string{"striped", "quorum"}[n%2]})
		require.NoError(b, err)
		kill()
		start()
		restarts = append(restarts, time.Since(lap).Seconds())
	}
	slices.Sort(restarts)
	b.ReportMetric(restarts[len(restarts)/2], "s/restart-median")
	b.ReportMetric(restarts[len(restarts)-1], "s/restart-worst")
	b.ReportMetric(float64(puts.Load())/time.Since(began).Seconds(), "puts/s")
	fmt.Printf("restarts: %.2f s; peak %.0f MiB\n", restarts, peak)

	// A snapshot is due at once, from the commands so far.
	kill()
	args := p.args
	p.args = append(slices.Clip(args), "-snapshot-every", fmt.Sprint(puts.Load()*valueBytes))
	start()
	require.Eventually(b, func() bool { found, _ := filepath.Glob(filepath.Join(snapshots, "snapshot-*")); return len(found) > 0 }, time.Hour, 10*time.Millisecond)
	report("s/snapshot")
	stop()
	kill()
	p.args = args
	require.NoError(b, os.RemoveAll(p.dir))
	start()
	report("s/restore")
	kill()
	b.ReportMetric(peak, "MiB-peak")
}

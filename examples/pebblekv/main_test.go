package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// testTimeout only keeps a failed test from hanging.
const testTimeout = time.Minute

var kills = flag.Int("kills", 9, "how many times to kill a replica")

// TestMain lets the test binary stand in for the program, so that replicas can be killed for real.
func TestMain(m *testing.M) {
	if os.Getenv("PEBBLEKV_REPLICA") != "" {
		main()
	}
	m.Run()
}

type process struct {
	dir, address string
	args         []string
	cmd          *exec.Cmd
	output       bytes.Buffer
}

func (p *process) start(t testing.TB) {
	p.cmd = exec.CommandContext(t.Context(), os.Args[0], append(p.args, "-dir", p.dir, "-listen", p.address)...)
	p.cmd.Env, p.cmd.Stderr = append(os.Environ(), "PEBBLEKV_REPLICA=1"), &p.output
	require.NoError(t, p.cmd.Start())
}

func (p *process) kill(t testing.TB) {
	p.cmd.Process.Kill()
	p.cmd.Wait()
	require.False(t, p.cmd.ProcessState.Exited(), "a replica ended by itself:\n%s", &p.output)
}

func (p *process) call(ctx context.Context, method, key, value string) (string, bool) {
	req, _ := http.NewRequestWithContext(ctx, method, "http://"+p.address+"/"+key, strings.NewReader(value))
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return "", false
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return string(body), err == nil && resp.StatusCode == http.StatusOK
}

// Clients write through any replica and read through any other, while the log swaps
// protocol and is trimmed, and replicas are killed at random, some of them losing their disks.
func TestReplicasAgreeThroughKillsAndSwaps(t *testing.T) {
	ctx, cluster := t.Context(), switchyardtest.Start(t)
	require.NoError(t, cluster.Client().CreateLog(ctx, "kv", nil))
	log, snapshots, port := cluster.Client().Log("kv"), t.TempDir(), localtest.Ports(t)
	var replicas []*process
	for i := range 3 {
		p := &process{dir: t.TempDir(), address: fmt.Sprint("127.0.0.1:", port+i), args: []string{
			"-endpoints", strings.Join(cluster.Endpoints(), ","), "-snapshots", "file://" + snapshots, "-snapshot-every", "4000000", "-check-every", "200ms",
		}}
		p.start(t)
		t.Cleanup(func() { p.cmd.Wait() })
		replicas = append(replicas, p)
	}

	load, stop := context.WithCancel(ctx)
	var (
		clients      sync.WaitGroup
		acknowledged sync.Map
		answers      atomic.Int64
	)
	defer clients.Wait()
	defer stop()
	for id := range 8 {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(id)))
			for n := 0; load.Err() == nil; n++ {
				key, value := fmt.Sprint(id, "/", n), strings.Repeat(strconv.Itoa(random.Int()), 500)
				old, ok := replicas[random.IntN(3)].call(load, http.MethodPut, key, value)
				if !ok {
					time.Sleep(5 * time.Millisecond)
					continue
				}
				assert.Empty(t, old, "%s was put twice", key)
				if n%5 == 0 {
					if old, ok := replicas[random.IntN(3)].call(load, http.MethodDelete, key, ""); ok {
						assert.Equal(t, value, old)
					}
					continue
				}
				acknowledged.Store(key, value)
				if read, ok := replicas[random.IntN(3)].call(load, http.MethodGet, key, ""); ok || strings.HasPrefix(read, "404") {
					assert.True(t, read == value, "a read of %s missed its write", key)
				}
				answers.Add(1)
			}
		})
	}
	progress := func(n int64) {
		target := answers.Load() + n
		require.Eventually(t, func() bool { return answers.Load() >= target }, testTimeout, time.Millisecond)
	}
	random := rand.New(rand.NewPCG(2, 0))
	for kill := range *kills {
		progress(random.Int64N(200))
		victim := replicas[random.IntN(3)]
		victim.kill(t)
		if kill%3 == 2 {
			require.NoError(t, os.RemoveAll(victim.dir))
		}
		_, err := log.Swap(ctx, &api.Layout{Protocol: []string{"striped", "quorum"}[kill%2]})
		require.NoError(t, err)
		victim.start(t)
		if kill%3 == 0 { // Otherwise the next kill may find it still catching up.
			require.Eventually(t, func() bool { _, ok := victim.call(ctx, http.MethodPut, "ping", ""); return ok }, testTimeout, 10*time.Millisecond)
		}
	}
	require.Eventually(t, func() bool {
		bounds, _ := log.Bounds(ctx)
		return bounds.GetTrimPoint() > 0
	}, testTimeout, 10*time.Millisecond)
	stop()
	clients.Wait()

	// A new replica joins the comparison. Each store is read in full, not judged by its digest.
	dirs := []string{t.TempDir()}
	for _, p := range replicas {
		p.kill(t)
		require.NotContains(t, p.output.String(), "differs")
		dirs = append(dirs, p.dir)
	}
	var stores []*store
	var running []*replica.Replica[[]byte]
	for _, dir := range dirs {
		s, err := openStore(dir)
		require.NoError(t, err)
		defer s.Close()
		r, err := replica.Start(ctx, s, replica.Config{Log: log, Name: filepath.Base(dir), Snapshots: blob.Directory(snapshots)})
		require.NoError(t, err)
		defer r.Close()
		stores, running = append(stores, s), append(running, r)
	}
	require.Equal(t, 1, running[0].Status().Restores)
	var first map[string]string
	for i, s := range stores {
		require.NoError(t, running[i].Read(ctx, func() {
			rows := s.rows(t)
			if first == nil {
				first = rows
			}
			require.True(t, assert.ObjectsAreEqual(first, rows), "replica %d has other rows", i)
		}))
	}
	for key, value := range acknowledged.Range {
		require.True(t, first["/"+key.(string)] == value, "%s was acknowledged, and is gone", key)
	}
	t.Logf("%d rows", len(first))
}

// rows also checks the digest against them.
func (s *store) rows(t *testing.T) map[string]string {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte("/"), UpperBound: []byte("0")})
	require.NoError(t, err)
	defer it.Close()
	rows, digest := map[string]string{}, uint64(0)
	for it.First(); it.Valid(); it.Next() {
		rows[string(it.Key())] = string(it.Value())
		digest += hashOf(it.Key(), append([]byte{}, it.Value()...))
	}
	require.Equal(t, digest, s.digest)
	return rows
}

// counted counts the commands that a store is given.
type counted struct {
	*store
	commands int
}

func (c *counted) Apply(batch *replica.Batch[[]byte]) error {
	for range batch.Commands() {
		c.commands++
	}
	return c.store.Apply(batch)
}

func TestARestartRestoresNothingAndAppliesNothingTwice(t *testing.T) {
	ctx, cluster, dir := t.Context(), switchyardtest.Start(t).Client(), t.TempDir()
	require.NoError(t, cluster.CreateLog(ctx, "kv", nil))
	config := replica.Config{Log: cluster.Log("kv"), Snapshots: blob.Directory(t.TempDir()), Trim: true, SingleReplica: true}
	for life := range 3 {
		s, err := openStore(dir)
		require.NoError(t, err)
		machine := &counted{store: s}
		r, err := replica.Start(ctx, machine, config)
		require.NoError(t, err)
		require.Zero(t, r.Status().Restores)
		old, err := r.Propose(ctx, encode(opPut, []byte("/life"), make([]byte, life+1)))
		require.NoError(t, err)
		require.Len(t, old, life)
		_, err = r.Snapshot(ctx)
		require.NoError(t, err)
		r.Close()
		require.Equal(t, 1, machine.commands)
		require.NoError(t, s.Close())
	}
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

const (
	fullDataBytes = 16_000_000_000
	bulkPuts      = 100
	// rewritten is the share of the keys that are written again, which lets the heap reach its full size.
	rewritten = 0.4
)

// A capacity is one run that fills a single replica, and measures its memory and what
// writing a snapshot does to the latency of puts.
type capacity struct {
	*site
	keys, rate int
	snapshots  string
	replica    *localcluster.Process
	conn       *grpc.ClientConn
	rows       []string
}

func newCapacityCommand(ctx context.Context, s *settings) *cobra.Command {
	c := new(capacity)
	cmd := &cobra.Command{
		Use:   "capacity",
		Short: "Fill one replica with --scale of 16 GB, and measure its memory and its puts during a snapshot",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) (err error) {
			if c.site, err = newSite(*s, "capacity"); err != nil {
				return err
			}
			defer c.close()
			return c.run(ctx)
		},
	}
	cmd.Flags().IntVar(&c.rate, "rate", 10_000, "puts a second while latency is measured")
	cmd.Flags().StringVar(&c.snapshots, "snapshots", "", "the directory in which to keep the snapshot during the run (default: on the disk of the nodes)")
	return cmd
}

func (c *capacity) run(ctx context.Context) (err error) {
	if c.snapshots, err = os.MkdirTemp(cmp.Or(c.snapshots, c.dir), "snapshots"); err != nil {
		return err
	}
	defer os.RemoveAll(c.snapshots)
	pairBytes := len(keyOf(0)) + valueBytes
	requests := c.scaled(fullDataBytes/pairBytes/bulkPuts, 10)
	again := int(float64(requests) * rewritten)
	c.keys = requests * bulkPuts

	// The snapshot falls due when the steady load has run for three phases. An entry is a request and a header.
	const headerBytes = 17
	due := (requests+again)*(proto.Size(bulkRequest(0, make([]byte, valueBytes)))+headerBytes) + int(3*c.phase.Seconds()*float64(c.rate*pairBytes))
	err = c.startSwitchyard(ctx, "quorum", 1, "--single-replica", "--quota", "24GiB", "--snapshots", "file://"+c.snapshots, "--snapshot-every", fmt.Sprint(due, "B"))
	if err != nil {
		return err
	}
	c.replica = c.servers[0]
	if err := start(ctx, c.replica); err != nil {
		return err
	}
	if c.conn, err = dial(c.replica.Endpoint); err != nil {
		return err
	}
	defer c.conn.Close()
	if err := errors.Join(c.fill(ctx, "fill", requests), c.fill(ctx, "write again", again)); err != nil {
		return err
	}
	calm, snapshotting, err := c.measure(ctx)
	if err != nil {
		return err
	}
	_, most := localcluster.Memory(localcluster.PIDs(c.servers))
	err = c.restart(ctx)

	text := fmt.Sprintf("# Capacity\n\nOn %d cores. Latencies are p50 / p99 / max in milliseconds.\n\n%s\n", runtime.NumCPU(),
		table(append([]string{"Step\tSeconds\tPuts/s\tPut latency\tMost memory so far"}, c.rows...)...))
	text += fmt.Sprintf("- %d keys and their values are %.1f GB, and the replica took at most %.1f GB\n", c.keys, float64(c.keys*pairBytes)/1e9, float64(most)/1e9)
	text += fmt.Sprintf("- During the snapshot, p99 was %.2f times that before and after\n", snapshotting.at(99)/calm.at(99))
	fmt.Print("\n", text)
	return errors.Join(err, os.WriteFile(filepath.Join(c.out, "capacity.md"), []byte(text), 0o644))
}

func bulkRequest(n int, value []byte) *pb.TxnRequest {
	req := new(pb.TxnRequest)
	for i := range bulkPuts {
		put := &pb.PutRequest{Key: keyOf(n*bulkPuts + i), Value: value}
		req.Success = append(req.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	return req
}

func (c *capacity) note(step string, began time.Time, puts int64, latency any) {
	_, most := localcluster.Memory(localcluster.PIDs(c.servers))
	seconds := time.Since(began).Seconds()
	c.rows = append(c.rows, fmt.Sprintf("%s\t%.1f\t%.0f\t%v\t%.1f GB", step, seconds, float64(puts)/seconds, latency, float64(most)/1e9))
	log.Print(c.rows[len(c.rows)-1])
}

// fill writes the first so many bulk requests. It trims the log behind them, which the
// replica would not do before its second snapshot, so that the nodes' three copies fit one disk.
func (c *capacity) fill(ctx context.Context, step string, requests int) error {
	began, value, next := time.Now(), randomValue(), new(atomic.Int64)
	writers, writing := errgroup.WithContext(ctx)
	for range 16 {
		writers.Go(func() (err error) {
			for n := int(next.Add(1)) - 1; n < requests && err == nil; n = int(next.Add(1)) - 1 {
				_, err = pb.NewKVClient(c.conn).Txn(writing, bulkRequest(n, value))
				if err == nil && n%2000 == 0 {
					err = c.trim(writing)
				}
			}
			return err
		})
	}
	err := errors.Join(writers.Wait(), c.trim(ctx))
	c.note(step, began, int64(requests*bulkPuts), "")
	return err
}

func (c *capacity) trim(ctx context.Context) error {
	status, err := pb.NewMaintenanceClient(c.conn).Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	if err := c.client.Log(logName).SetCursor(ctx, "snapshots", status.RaftAppliedIndex); err != nil {
		return err
	}
	_, err = c.client.Log(logName).Trim(ctx, status.RaftAppliedIndex)
	return err
}

// measure keeps up a steady load until a snapshot has come and gone.
func (c *capacity) measure(ctx context.Context) (calm, snapshotting Latencies, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*stepTimeout)
	defer cancel()
	writer, err := hire(ctx, 1, Job{Endpoints: localcluster.Endpoints(c.servers), Keys: min(c.keys, fullKeys), Batch: 1})
	if err != nil {
		return calm, snapshotting, err
	}
	defer writer.dismiss()
	// A replica that sees its log trimmed past its snapshots writes one at once. The fill has trimmed past those too.
	bounds, err := c.client.Log(logName).Bounds(ctx)
	if err != nil {
		return calm, snapshotting, err
	}
	passed := func(path string) bool {
		position, err := strconv.ParseUint(strings.TrimPrefix(filepath.Base(path), "snapshot-"), 10, 64)
		return err == nil && position < bounds.TrimPoint
	}
	appears := func(patterns ...string) func() error {
		return func() error {
			for {
				for _, pattern := range patterns {
					if found, _ := filepath.Glob(filepath.Join(c.snapshots, pattern)); len(slices.DeleteFunc(found, passed)) > 0 {
						return nil
					}
				}
				if err := pause(ctx, 5*time.Millisecond); err != nil {
					return err
				}
			}
		}
	}
	hold := func() error { return pause(ctx, c.phase) }
	if err := writer.set(Load{PutRate: float64(c.rate)}); err != nil {
		return calm, snapshotting, err
	}
	for _, step := range []struct {
		title string
		until func() error
		into  *Latencies
	}{
		{"warm up", hold, new(Latencies)},
		{"before the snapshot", appears(".unfinished/*", "snapshot-*"), &calm},
		{"during the snapshot", appears("snapshot-*"), &snapshotting},
		{"after the snapshot", hold, &calm},
	} {
		began := time.Now()
		waitErr := step.until()
		sample, err := writer.take()
		if err := errors.Join(waitErr, err); err != nil {
			return calm, snapshotting, fmt.Errorf("%s: %w", step.title, err)
		}
		step.into.add(sample.Puts)
		c.note(step.title, began, sample.Puts.count(), sample.Puts)
	}
	return calm, snapshotting, writer.drain()
}

// restart checks that the snapshot and the log after it bring back the same keys.
func (c *capacity) restart(ctx context.Context) error {
	before, err := checksumOf(ctx, c.replica.Endpoint)
	if err != nil {
		return err
	}
	c.replica.Kill()
	began := time.Now()
	if err := start(ctx, c.replica); err != nil {
		return err
	}
	c.note("restart", began, 0, "")
	after, err := checksumOf(ctx, c.replica.Endpoint)
	if err == nil && after != before {
		err = fmt.Errorf("the checksum was %s, and after the restart is %s", before, after)
	}
	return err
}

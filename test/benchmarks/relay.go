package main

import (
	"context"
	encoding "encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// The bare relay is the yardstick for readers on shaped links. It moves the same bytes by the same way as a log
// does, with no disk, no checks and no bound on its queues. Each stage is this program, run in a node's namespace.
//
//	writer ── n1 ── n2 ── n3 ── deals the batches to n4 … n7 ── each sends its batches to every reader
const (
	// relayMark is set in a stage's environment to "deal" or "copy", and the addresses that it sends to.
	relayMark = "SWITCHYARD_BENCHMARKS_RELAY"
	relayPort = ":9100"
	// A batch is a millisecond's entries. It begins with its number, and all of a run's batches have one size.
	relayEvery = time.Millisecond
)

// serveRelay runs a stage until its input ends.
func serveRelay(orders string) error {
	var (
		how   string
		bytes int
		to    string
	)
	_, err := fmt.Sscan(orders, &how, &bytes, &to)
	listener, err2 := net.Listen("tcp", relayPort)
	if err := errors.Join(err, err2); err != nil {
		return err
	}
	var (
		queues  []chan []byte
		senders errgroup.Group
	)
	for address := range strings.SplitSeq(to, ",") {
		out, err := dialRelay(address)
		if err != nil {
			return err
		}
		queue := make(chan []byte, time.Minute/relayEvery)
		queues = append(queues, queue)
		senders.Go(func() (err error) {
			for batch := range queue {
				if err == nil {
					_, err = out.Write(batch)
				}
			}
			return errors.Join(err, out.Close())
		})
	}
	in, err := listener.Accept()
	for turn := 0; err == nil; turn++ {
		batch := make([]byte, bytes)
		_, err = io.ReadFull(in, batch)
		for i, queue := range queues {
			if err == nil && (how == "copy" || i == turn%len(queues)) {
				queue <- batch
			}
		}
	}
	for _, queue := range queues {
		close(queue)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return errors.Join(err, senders.Wait())
}

// dialRelay waits for a stage to listen.
func dialRelay(address string) (conn net.Conn, err error) {
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(pollEvery) {
		if conn, err = net.Dial("tcp", address); err == nil {
			break
		}
	}
	return conn, err
}

// relayed measures the bare relay at the usual rate.
func relayed(name string) phase {
	return phase{name, func(r *rig) error {
		lag, err := r.relayLagAt(shapedRate**size, scaled(10*second))
		r.add("lag_p99", lag)
		return err
	}}
}

// relayLagAt is [rig.lagAt] for the bare relay.
func (r *rig) relayLagAt(rate float64, d time.Duration) (float64, error) {
	bytes, batches := int(rate*entryBytes*relayEvery.Seconds()), int(d/relayEvery)
	ctx, cancel := context.WithTimeout(r.ctx, d+time.Minute)
	defer cancel()
	var (
		group     errgroup.Group
		addresses []string
		arrivals  = make([][]time.Time, *readers)
	)
	for i := range arrivals {
		listener, err := net.Listen("tcp", clientAddress+":0")
		if err != nil {
			return 0, err
		}
		context.AfterFunc(ctx, func() { listener.Close() })
		addresses, arrivals[i] = append(addresses, listener.Addr().String()), make([]time.Time, batches)
		for range shapedServers {
			group.Go(func() error { return readRelay(listener, bytes, arrivals[i]) })
		}
	}
	if err := r.startRelay(ctx, &group, bytes, addresses); err != nil {
		return 0, err
	}
	writer, err := dialRelay(subnet(r.nodes[0].Name) + ".2" + relayPort)
	if err != nil {
		return 0, err
	}
	sleep.For(ctx, 500*time.Millisecond) // The later stages are still connecting.
	began, batch := time.Now(), make([]byte, bytes)
	due := func(i int) time.Time { return began.Add(time.Duration(i) * relayEvery) }
	for i := 0; i < batches && err == nil; i++ {
		time.Sleep(time.Until(due(i)))
		encoding.BigEndian.PutUint64(batch, uint64(i))
		_, err = writer.Write(batch)
	}
	if err := errors.Join(err, writer.Close(), group.Wait()); err != nil {
		return 0, err
	}
	var lags []float64
	for _, times := range arrivals {
		var inOrder time.Time // A reader has a batch once it has all those before it too.
		for i, arrived := range times {
			if arrived.After(inOrder) {
				inOrder = arrived
			}
			lags = append(lags, inOrder.Sub(due(i)).Seconds()*1000)
		}
	}
	slices.Sort(lags)
	return lags[len(lags)*99/100], nil
}

func (r *rig) startRelay(ctx context.Context, group *errgroup.Group, bytes int, readers []string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var stages []string
	for _, n := range r.nodes {
		stages = append(stages, subnet(n.Name)+".2"+relayPort)
	}
	dealer := len(r.nodes) - shapedServers - 1
	for i, n := range r.nodes {
		how, to := "copy", readers
		if i < dealer {
			to = stages[i+1 : i+2]
		} else if i == dealer {
			how, to = "deal", stages[i+1:]
		}
		argv := append(enter(r.links.nodes[n.Name].holder.Process.Pid), self)
		stage := exec.CommandContext(ctx, argv[0], argv[1:]...)
		stage.Env, stage.Stderr = append(os.Environ(), fmt.Sprintf("%s=%s %d %s", relayMark, how, bytes, strings.Join(to, ","))), os.Stderr
		group.Go(stage.Run)
	}
	return nil
}

// readRelay notes when each batch comes from one server.
func readRelay(listener net.Listener, bytes int, arrivals []time.Time) error {
	in, err := listener.Accept()
	if err != nil {
		return err
	}
	defer in.Close()
	for batch := make([]byte, bytes); ; arrivals[encoding.BigEndian.Uint64(batch)] = time.Now() {
		if _, err := io.ReadFull(in, batch); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

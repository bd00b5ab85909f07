package sizing

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

// A Link is what one machine could send to the next in the plan's lists. Rates are in MB/s.
type Link struct {
	To        string  `json:"to"`
	RoundTrip float64 `json:"round_trip_ms"`
	// One and Several are the rates over one connection and over the plan's number,
	// while the machine received nothing and the next one sent nothing.
	One     float64 `json:"one_connection"`
	Several float64 `json:"several_connections"`
	// BothWays is the rate over several connections while every machine sent and received.
	BothWays float64 `json:"both_ways"`
}

// What the dialer of a probe's connection asks for, in its first byte.
const (
	probeEcho = iota
	probeDiscard
)

// Probe measures the links in a ring of all the machines. The plan's duration is shared by its steps.
func (r *Run) Probe(ctx context.Context) (*Report, error) {
	return r.conduct(ctx, kindProbe, func(ctx context.Context) error {
		var workers sync.WaitGroup
		defer workers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if err := r.accept(ctx, &workers, serveProbe); err != nil {
			return err
		}
		if _, err := r.meet(ctx, stepCreated); err != nil {
			return err
		}
		all := r.Plan.machines()
		me := slices.Index(all, r.Me)
		next := all[(me+1)%len(all)]
		link := &Link{To: next.Address}
		var err error
		if link.RoundTrip, err = roundTrip(ctx, next); err != nil {
			return err
		}
		if _, err := r.begin(ctx); err != nil {
			return err
		}

		// Neighbours take different turns, and in a ring of an odd size that takes three.
		turns := 2 + len(all)%2
		turn := me % 2
		if me == len(all)-1 {
			turn = turns - 1
		}
		length := r.Plan.Duration / time.Duration(2*turns+1)
		for _, step := range []struct {
			number, connections int
			rate                *float64
		}{{turn, 1, &link.One}, {turns + turn, r.Plan.Connections, &link.Several}, {2 * turns, r.Plan.Connections, &link.BothWays}} {
			r.until(ctx, time.Duration(step.number)*length)
			if *step.rate, err = flood(ctx, next, step.connections, length); err != nil {
				return err
			}
		}
		r.report.Link = link
		_, err = r.meet(ctx, stepDone)
		return err
	})
}

func serveProbe(conn net.Conn) {
	defer conn.Close()
	buffer := make([]byte, 256<<10)
	if _, err := io.ReadFull(conn, buffer[:1]); err != nil {
		return
	}
	for echo := buffer[0] == probeEcho; ; {
		n, err := conn.Read(buffer)
		if err == nil && echo {
			_, err = conn.Write(buffer[:n])
		}
		if err != nil {
			return
		}
	}
}

// roundTrip returns the median, in milliseconds.
func roundTrip(ctx context.Context, to Machine) (float64, error) {
	conn, err := dial(ctx, to)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	times, one := bench.NewLatencies(), []byte{probeEcho}
	_, err = conn.Write(one)
	for i := 0; i < 50 && err == nil; i++ {
		sent := time.Now()
		if _, err = conn.Write(one); err == nil {
			_, err = conn.Read(one)
		}
		times.Record(time.Since(sent))
	}
	return times.Quantiles().P50, err
}

// flood sends for a while, and returns the rate at which the other end read it all.
func flood(ctx context.Context, to Machine, connections int, length time.Duration) (float64, error) {
	var (
		group errgroup.Group
		sent  atomic.Int64
	)
	payload := make([]byte, 256<<10)
	rand.Read(payload)
	payload[0] = probeDiscard
	began := time.Now()
	for range connections {
		group.Go(func() error {
			conn, err := dial(ctx, to)
			if err != nil {
				return err
			}
			defer conn.Close()
			for more := true; more; more = time.Since(began) < length {
				if _, err := conn.Write(payload); err != nil {
					return err
				}
				sent.Add(int64(len(payload)))
			}
			if err := conn.(*net.TCPConn).CloseWrite(); err != nil {
				return err
			}
			_, err = io.Copy(io.Discard, conn)
			return err
		})
	}
	err := group.Wait()
	return float64(sent.Load()) / 1e6 / time.Since(began).Seconds(), err
}

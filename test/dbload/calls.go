package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/client"
)

// runCalls times the calls that a database waits for, from one caller: a put and a get at each server of etcd and of the
// config database, a tail check and an append at each node, and a pipeline with and without conditions. Each takes a tenth of a phase.
func runCalls(ctx context.Context, s settings, etcd string) error {
	s.phase /= 10
	if err := callsOfEtcd(ctx, s, etcd); err != nil {
		return fmt.Errorf("etcd: %w", err)
	}
	site, err := newSite(s, "switchyard")
	if err != nil {
		return err
	}
	defer site.close()
	t := &measurement{ctx: ctx, site: site, system: "switchyard"}
	t.try(func() error { return site.startSwitchyard(ctx, "quorum", 3) })
	t.try(func() error { return start(ctx, site.servers...) })
	t.putsAndGets("")
	t.try(func() error { return site.client.CreateLog(ctx, "plain", nil) })
	t.try(t.tailsAndAppends)
	for _, conditional := range []bool{false, true, false, true} {
		t.try(func() error { return t.pipeline(conditional) })
	}
	return t.err
}

func callsOfEtcd(ctx context.Context, s settings, binary string) error {
	site, err := newSite(s, "etcd")
	if err != nil {
		return err
	}
	defer site.close()
	t := &measurement{ctx: ctx, site: site, system: "etcd", err: site.startEtcd(ctx, binary)}
	for _, leader := range t.leader() {
		t.putsAndGets(leader.Name)
	}
	return t.err
}

func (t *measurement) putsAndGets(leader string) {
	key, value := []byte("key"), make([]byte, valueBytes)
	for _, server := range t.site.servers {
		t.try(func() error {
			conn, err := dial(server.Endpoint)
			if err != nil {
				return err
			}
			defer conn.Close()
			kv, where := pb.NewKVClient(conn), server.Name
			if where == leader {
				where += ", the leader"
			}
			return cmp.Or(
				t.oneAtATime("put at "+where, func() (any, error) { return kv.Put(t.ctx, &pb.PutRequest{Key: key, Value: value}) }),
				t.oneAtATime("get at "+where, func() (any, error) { return kv.Range(t.ctx, &pb.RangeRequest{Key: key}) }))
		})
	}
}

func (t *measurement) tailsAndAppends() error {
	chain, err := t.site.client.Log("plain").Chain(t.ctx)
	if err != nil {
		return err
	}
	entry := make([]byte, valueBytes)
	for _, node := range t.site.cluster.Nodes() {
		c, err := client.Dial([]string{node.Endpoint})
		if err != nil {
			return err
		}
		log, where := c.Log("plain"), node.Name
		if where == chain.Segments[len(chain.Segments)-1].Sequencer {
			where += ", the sequencer"
		}
		err = cmp.Or(
			t.oneAtATime("append at "+where, func() (any, error) { return log.Append(t.ctx, entry) }),
			t.oneAtATime("tail check at "+where, func() (any, error) { return log.Tail(t.ctx) }))
		if c.Close(); err != nil {
			return err
		}
	}
	return nil
}

// oneAtATime repeats a call for a phase, after one that connects, and prints its rate.
func (t *measurement) oneAtATime(title string, call func() (any, error)) error {
	_, err := call()
	var took []time.Duration
	began := time.Now()
	for now := began; err == nil && now.Sub(began) <= t.site.phase; now = time.Now() {
		_, err = call()
		took = append(took, time.Since(now))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", title, err)
	}
	rate := float64(len(took)) / time.Since(began).Seconds()
	slices.Sort(took)
	fmt.Printf("%-32s %7.0f/s p50 %v\n", title, rate, took[len(took)/2].Round(time.Microsecond))
	return nil
}

// pipeline sends entries of 100 bytes as fast as one writer can, each of which may expect the tail that the last one leaves.
func (t *measurement) pipeline(conditional bool) error {
	log := t.site.client.Log("plain")
	first, err := log.Tail(t.ctx)
	w := log.NewWriter(client.BufferBytes(8 << 20))
	defer w.Close()
	batch, next, began := client.Batch{Entries: [][]byte{make([]byte, 100)}}, first, time.Now()
	for ; err == nil && time.Since(began) < t.site.phase; next++ {
		if conditional {
			batch.ExpectTail = new(next)
		}
		err = w.Send(t.ctx, batch, func(uint64, error) {}) // Flush returns any failure.
	}
	if err := cmp.Or(w.Flush(t.ctx), err); err != nil {
		return err
	}
	fmt.Printf("%-32s %7.0f/s\n", fmt.Sprint("pipeline, expect_tail ", conditional), float64(next-first)/time.Since(began).Seconds())
	return nil
}

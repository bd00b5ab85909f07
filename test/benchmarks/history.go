package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/client"
)

// These phases are about what a log has kept. Replays and the long chain use this build's own client.

// fill writes about that many gigabytes to a log of its own, and checks them.
func fill(log string, gigabytes int) phase {
	return phase{"", func(r *rig) error {
		const perSecond = 250_000
		length := scaled(time.Duration(gigabytes) * 1e6 * time.Second / perSecond)
		return r.command(r.ctx, nil, strings.Fields(fmt.Sprintf("bench --log %s --rate %d --clients 2 --duration %s", log, perSecond, length))...)
	}}
}

func (c *cluster) dial() (*client.Client, error) {
	if c.tls == nil {
		return client.Dial(c.manifest.Endpoints)
	}
	return client.Dial(c.manifest.Endpoints, client.WithTLS(c.tls), client.WithAccessToken(c.token))
}

// replay has some readers each read a part of the log "old", and reports the slowest.
func replay(name string, readers uint64) phase {
	return phase{name, func(r *rig) error {
		all := func() error {
			var group errgroup.Group
			speeds := make([]float64, readers)
			for i := range readers {
				group.Go(func() (err error) {
					speeds[i], err = r.replayPart(i, readers)
					return err
				})
			}
			err := group.Wait()
			r.add("replay_mb_s", slices.Min(speeds))
			return err
		}
		if r.fleet == nil {
			return all()
		}
		r.report.mark(name)
		return r.during(all)
	}}
}

// replayPart returns the megabytes a second.
func (r *rig) replayPart(part, parts uint64) (float64, error) {
	c, err := r.dial()
	if err != nil {
		return 0, err
	}
	defer c.Close()
	tail, err := c.Log("old").Tail(r.ctx)
	if err != nil {
		return 0, err
	}
	began, bytes := time.Now(), 0
	for chunk, err := range c.Log("old").ReadChunks(r.ctx, client.From(part*tail/parts), client.To((part+1)*tail/parts), client.Borrow()) {
		if err != nil {
			return 0, err
		}
		for _, entry := range chunk.Entries {
			bytes += len(entry)
		}
	}
	return float64(bytes) / 1e6 / time.Since(began).Seconds(), nil
}

// repair kills and retires a node that holds copies of the log "old", and is not the load's sequencer.
func repair(name string) phase {
	return phase{name, func(r *rig) error {
		holder, err := r.formerHolder("old")
		if err != nil {
			return err
		}
		began := time.Now()
		r.report.mark(name)
		defer func() { r.chain.note(outage{holder, began, time.Now()}) }()
		return r.during(func() error {
			err := errors.Join(down(holder).run(r), r.command(r.ctx, nil, "node", "retire", holder, "--wait"))
			r.add("repair_s", time.Since(began).Seconds())
			return err
		})
	}}
}

// formerHolder names a node that holds a log's first segment, and is not the load's sequencer.
func (r *rig) formerHolder(log string) (string, error) {
	open, err := r.openSegment()
	old, err2 := r.segments(r.ctx, log)
	if err := errors.Join(err, err2); err != nil {
		return "", err
	}
	return old[0].Nodes[slices.IndexFunc(old[0].Nodes, func(n string) bool { return n != open.Sequencer })], nil
}

// lengthenChain fills tiny segments until the log has n.
func lengthenChain(name string, n int) phase {
	return phase{name, func(r *rig) error {
		c, err := r.dial()
		if err != nil {
			return err
		}
		defer c.Close()
		began, open := time.Now(), segment{}
		err = r.command(r.ctx, nil, "log", "create", logName, "--segment-bytes", "4KiB", "--nodes", "n1")
		for appends := 1; err == nil && open.Number < uint64(scaled(n)); appends++ {
			if _, err = c.Log(logName).Append(r.ctx, make([]byte, 4<<10)); err == nil && appends%500 == 0 {
				open, err = r.openSegment()
			}
		}
		r.add("segments", float64(open.Number))
		r.add("seconds", time.Since(began).Seconds())
		return errors.Join(err, r.command(r.ctx, nil, "swap", logName, "--segment-bytes", "512MiB"))
	}}
}

// restart reports the nodes' memory, and how long n1 takes from being killed to being ready.
func restart(name string) phase {
	return phase{name, func(r *rig) error {
		r.add("node_mib", r.peakMemory())
		n, began := r.node("n1"), time.Now()
		err := errors.Join(killed.do(r, n), killed.undo(r, n), r.awaitReady(r.ctx, n))
		r.add("restart_ms", time.Since(began).Seconds()*1000)
		if r.chain != nil {
			r.chain.note(outage{n.Name, began, time.Now().Add(trustAgain)})
		}
		return err
	}}
}

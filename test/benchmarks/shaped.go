package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// On loopback a link costs nothing, so these phases hold what each node sends to a rate. The stripe
// servers' links are the fullest: four of seven nodes send the log to twelve readers between them.
const (
	shapedNodes, shapedServers = 7, 4
	shapedRate                 = peak / 5
	entryBytes                 = 1024
	// In every dipEvery, the next link falls to a tenth for a moment, as when a host withholds the core of a tunnel.
	dipEvery = 500 * time.Millisecond
	// Readers follow a rate for as long as their p99 lag is under followedLag, in milliseconds.
	followedLag = 500
)

var (
	fullness = flag.Float64("full", 0.85, "how full the stripe servers' links are, in the cases that shape them")
	dipLasts = flag.Duration("dip", 100*time.Millisecond, "how long a shaped link dips")
)

func init() {
	shaped := load{rate: shapedRate, clients: 12, readers: true}
	cases = append(cases,
		benchmark{
			name: "shaped", about: "twelve readers on links that are nearly full: steady, with dips, and at the highest rate that they follow",
			needs: cuttableLinks, nodes: shapedNodes, load: shaped, before: []phase{shapeLinks()},
			phases: []phase{calm("steady", 10*second), dipping(calm("dips", 10*second)), highestFollowed("highest", (*rig).lagAt)},
			after:  []phase{relayed("relay-steady"), dipping(relayed("relay-dips")), highestFollowed("relay-highest", (*rig).relayLagAt)},
		},
		benchmark{
			name: "weak-links", about: "twelve readers while one stripe server after another has too little link, and the rest have just enough to make up for it",
			needs: cuttableLinks, nodes: shapedNodes, load: shaped, before: []phase{shapeLinks()},
			phases: []phase{weakByTurns("weak", 4)},
		},
		benchmark{
			name: "escapes", about: "the readers' lag when a stripe server is killed, frozen or slowed, on links with room",
			needs: cuttableLinks, nodes: shapedNodes, load: shaped,
			phases: []phase{
				faults("killed", 2, stripeServer, killed), faults("frozen", 2, stripeServer, frozen), faults("slowed", 2, stripeServer, slowed),
				faults("unreachable", 2, stripeServer, fault{hold: 4 * second, do: unreachable.do, undo: unreachable.undo}),
			},
		},
	)
}

// linkRate is the bytes a second of a link that the usual load fills to -full. A stripe server also forwards its part of the appends.
func linkRate() float64 {
	return shapedRate * *size * entryBytes * (float64(*readers)/shapedServers + 1.0/shapedNodes) / *fullness
}

// limit holds what a node sends to so many bytes a second, with one queue for all of it.
func (l *links) limit(node string, rate float64) error {
	argv := append(enter(l.nodes[node].holder.Process.Pid),
		strings.Fields(fmt.Sprintf("tc qdisc replace dev uplink root tbf rate %.0fbit burst 256kb limit 4mb", 8*rate))...)
	if output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("tc: %w: %s", err, output)
	}
	return nil
}

func shapeLinks() phase {
	return phase{"", func(r *rig) (err error) {
		for _, n := range r.nodes {
			err = errors.Join(err, r.links.limit(n.Name, linkRate()))
		}
		return err
	}}
}

// dipping is a phase during which one link after another dips.
func dipping(p phase) phase {
	return phase{p.name, func(r *rig) error {
		ctx, stop := context.WithCancel(r.ctx)
		var dips errgroup.Group
		dips.Go(func() (err error) {
			for i := 0; err == nil && sleep.For(ctx, dipEvery-*dipLasts); i++ {
				name := r.nodes[i%len(r.nodes)].Name
				err = r.links.limit(name, linkRate()/10)
				sleep.For(ctx, *dipLasts)
				err = errors.Join(err, r.links.limit(name, linkRate()))
			}
			return err
		})
		err := p.run(r)
		stop()
		return errors.Join(err, dips.Wait())
	}}
}

// weakByTurns leaves each of some stripe servers in turn too little link for an equal share. It also reports how many times the nodes sent the log.
func weakByTurns(name string, turns int) phase {
	const weak, turnLasts = 0.6, 10 * second
	return phase{name, func(r *rig) error {
		began, before := time.Now(), r.links.sent()
		err := r.during(func() (err error) {
			for i := 0; i < turns && err == nil; i++ {
				var server string
				if server, err = stripeServer(r, i); err == nil {
					err = r.links.limit(server, linkRate()**fullness*weak)
					r.sleep(scaled(turnLasts))
					err = errors.Join(err, r.links.limit(server, linkRate()))
				}
			}
			return err
		})
		r.add("sent_logs", (r.links.sent()-before)/time.Since(began).Seconds()/r.fleet.rate/entryBytes)
		return err
	}}
}

// sent returns the bytes that all the nodes have sent.
func (l *links) sent() (bytes float64) {
	for _, n := range l.nodes {
		if holder, err := procfs.NewProc(n.holder.Process.Pid); err == nil {
			devices, _ := holder.NetDev() // A namespace that has gone counts for nothing.
			bytes += float64(devices["uplink"].TxBytes)
		}
	}
	return bytes
}

// highestFollowed raises the rate in steps of a twentieth, and reports the last that the readers followed.
func highestFollowed(name string, lagAt func(r *rig, rate float64, d time.Duration) (float64, error)) phase {
	return phase{name, func(r *rig) error {
		for followed, rate := 0.0, shapedRate**size; ; followed, rate = rate, rate+shapedRate**size/20 {
			if lag, err := lagAt(r, rate, scaled(10*second)); err != nil || lag > followedLag || r.ctx.Err() != nil {
				r.add("rate", followed)
				return err
			}
		}
	}}
}

// lagAt offers a rate for a while, and returns the readers' p99 lag.
func (r *rig) lagAt(rate float64, d time.Duration) (float64, error) {
	defer r.fleet.setRate(r.fleet.rate)
	r.fleet.setRate(rate)
	return r.rest(d).Figures().ReaderLag.P99, nil
}

// slowed leaves a stripe server a third of what its readers need.
var slowed = fault{
	hold: 8 * second,
	do:   func(r *rig, n *node) error { return r.links.limit(n.Name, linkRate()**fullness/3) },
	undo: func(r *rig, n *node) error { return r.links.limit(n.Name, 100*linkRate()) },
}

// stripeServer takes the nodes in turn that hold no copy of the open segment.
func stripeServer(r *rig, i int) (string, error) {
	open, err := r.openSegment()
	servers := r.names(func(n *node) bool { return !slices.Contains(open.Nodes, n.Name) })
	return servers[i%len(servers)], err
}

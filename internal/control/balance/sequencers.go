package balance

import (
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// Every node measures its own logs over the same windows of the clock. One that may have too many asks the others for their
// measurements, so all such nodes make the same plan. Each carries out its own part, one handover at a time.

const (
	// A log that is in use at all costs about as much as this many appends a second, in batches, heartbeats and tail checks.
	baseWeight = 100
	// appendBytes is how many bytes cost as much as one more append.
	appendBytes = 4 << 10
	askTimeout  = time.Second
)

var loadsMethod = rpc.Method[rpc.Nothing, []Load]{Name: "balance.loads"}

// A mark is a log's commit point at some time.
type mark struct {
	position batch.Position
	at       time.Time
}

// weigh returns the weight of a log that takes so many entries and bytes a second.
func weigh(entries, bytes float64) uint64 { return baseWeight + uint64(entries+bytes/appendBytes) }

// measure ends a window. A log that has come to this node since the last is measured from when it came.
func (b *Balancer) measure(t *loop.Task) {
	var loads []Load
	marks := map[*virtuallog.Log]mark{}
	for log := range b.Logs.All(t) {
		own, c := b.Sequencers.Sequencer(log), log.Chain
		if own == nil {
			continue
		}
		first, commit := own.Segment, own.CommitPoint()
		now := mark{max(commit.Position, first.Start), t.Now()}
		last, known := b.marks[log]
		if !known {
			last = mark{first.Start, log.Opened}
		}
		if marks[log] = now; now.position <= last.position {
			continue
		}
		bytes := commit.Bytes
		if before := c.Segment(first.Number - 1); before != nil && before.End != nil { // The open segment may be too young to show the entries' size.
			first, bytes = before, bytes+before.End.Bytes
		}
		entries := float64(now.position-last.position) / max(now.at.Sub(last.at), b.options.Window/10).Seconds()
		rate := entries * float64(bytes) / float64(max(1, now.position-first.Start))
		// Each sequencer of a log with one copy would leave a part of it on a disk whose loss destroys that part.
		fixed := c.Layout.Pin != "" || c.Layout.Replicas == 1
		loads = append(loads, Load{Log: c.Name, Node: b.Name, Weight: weigh(entries, rate), BytesPerSecond: uint64(rate), Fixed: fixed})
	}
	b.marks, b.loads = marks, loads
}

// gather returns the loads of all the nodes, or fails if one does not answer.
func (b *Balancer) gather(t *loop.Task, nodes []Node) ([]Load, error) {
	all := make([][]Load, len(nodes))
	err := loop.Each(t, nodes, func(t *loop.Task, i int, n Node) error {
		loads, err := loadsMethod.Call(t, b.Endpoint, n.Name, &rpc.Nothing{}, askTimeout)
		if err == nil {
			all[i] = *loads
		}
		return err
	})
	return slices.Concat(all...), err
}

func (b *Balancer) spreadSequencers(t *loop.Task) {
	window := b.options.Window
	for wasUnfair := false; ; {
		t.Sleep(t.UntilBeat(window))
		b.measure(t)
		began := t.Now()
		plan := b.planOwn(t)
		// A burst that shows in only one window moves nothing.
		if wasUnfair {
			for i, h := range plan {
				// The last handover must leave its log some of the window in which to be measured.
				if t.Since(began) > window*8/10 || b.calmSince.After(began) {
					break
				}
				b.giving = fmt.Sprintf("%s has more than its share of the busy logs, and is handing %d of them to other nodes", b.Name, len(plan)-i)
				b.give(t, h)
			}
		}
		wasUnfair, b.giving = len(plan) > 0, ""
	}
}

// planOwn returns this node's part of the plan. A node with a light load, or only one log in use, asks nobody.
func (b *Balancer) planOwn(t *loop.Task) []Handover {
	var total uint64
	for _, l := range b.loads {
		total += l.Weight
	}
	if len(b.loads) < 2 || total < b.options.MinWeight {
		return nil
	}
	t.Sleep(b.options.Window / 10) // The others have then ended the same window.
	nodes := b.nodes(t)
	loads, err := b.gather(t, nodes)
	if err != nil {
		return nil
	}
	var plan []Handover
	b.aside(t, len(loads), func() { plan = PlanHandovers(nodes, loads, b.options.MinWeight) })
	return slices.DeleteFunc(plan, func(h Handover) bool { return h.From != b.Name })
}

func (b *Balancer) give(t *loop.Task, h Handover) {
	if log := b.Logs.Get(h.Log); log != nil {
		b.Controller.Give(t, log, h.To, b.options.Window/10)
		t.Sleep(b.options.Window / 200)
	}
}

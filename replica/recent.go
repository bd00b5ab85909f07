package replica

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/switchyard-log/switchyard/client"
)

// When a log dies under load, its replicas stop a few entries apart, and their checksums cannot be compared.
// So each keeps its latest commands. One that is behind asks for those, applies them, and then can.

// recent is a replica's latest commands, oldest first. Each is
//
//	the entry | its length | its position | its time | the history before it
//
// with numbers of 8 bytes. They are read from the end, so the front may be cut anywhere.
type recent []byte

const (
	trailerSize = 4 * 8
	// recentBytes is the least that a running replica keeps, and durableBytes is what a [Durable] machine saves with each batch.
	recentBytes  = 8 << 20
	durableBytes = 2 << 10
	// partBytes fits an entry of the log, even in base64.
	partBytes = 512 << 10
)

func (r recent) with(e client.Entry, history uint64) recent {
	if len(r) >= 2*recentBytes {
		r = append(r[:0], r.last(recentBytes)...)
	}
	r = append(r, e.Data...)
	for _, n := range [...]uint64{uint64(len(e.Data)), e.Position, uint64(e.Time.UnixMicro()), history} {
		r = binary.LittleEndian.AppendUint64(r, n)
	}
	return r
}

func (r recent) last(bytes int) recent { return r[max(0, len(r)-bytes):] }

// backward yields the whole commands, newest first, each with the history before it.
func (r recent) backward() iter.Seq2[client.Entry, uint64] {
	return func(yield func(client.Entry, uint64) bool) {
		for rest := r; len(rest) >= trailerSize; {
			front, trailer := rest[:len(rest)-trailerSize], rest.last(trailerSize)
			number := func(i int) uint64 { return binary.LittleEndian.Uint64(trailer[8*i:]) }
			if number(0) > uint64(len(front)) {
				return
			}
			e := client.Entry{Data: front.last(int(number(0))), Position: number(1), Time: time.UnixMicro(int64(number(2))).UTC()}
			if rest = front[:len(front)-len(e.Data)]; !yield(e, number(3)) {
				return
			}
		}
	}
}

// A part is some of the commands that take a replica from a position to a point.
type part struct {
	// Sender tells apart the parts of replicas that answer at once.
	Sender       uint64
	From         uint64
	To           point
	Offset, Size int
	Commands     recent
}

// askers has, by name, the replicas that have asked for commands.
type askers map[string]asker

// An asker has asked so many times from one position, and was last answered at that count.
type asker struct {
	incarnation, position uint64
	asked, answered       int
}

// due counts an ask, and reports whether to answer it. An answer can be megabytes that every replica must read, and a stuck one
// asks in every round. So each replica that is better placed gets a round to answer first, and none repeats itself at once.
func (as askers) due(other report, betterPlaced int) bool {
	a := as[other.Name]
	if a.incarnation != other.Incarnation || a.position != other.Position {
		a = asker{incarnation: other.Incarnation, position: other.Position}
	}
	a.asked++
	due := a.asked > betterPlaced && (a.answered == 0 || a.asked >= a.answered+recoveryRounds/2)
	if due {
		a.answered = a.asked
	}
	as[other.Name] = a
	return due
}

// passOn answers a replica that asks for commands, if this one has all that it lacks. The other asks again if a part is lost.
func (r *Replica[R]) passOn(other stuck, betterPlaced int) {
	if !other.Asks || other.Position >= r.Position || len(r.Plan) > 0 || !r.askers.due(other.report, betterPlaced) {
		return
	}
	size, history := 0, r.History
	for e, before := range r.Recent.backward() {
		if e.Position < other.Position {
			break
		}
		size, history = size+len(e.Data)+trailerSize, before
	}
	if history != other.History {
		return
	}
	for offset, commands := 0, r.Recent.last(size); offset == 0 || offset < size; offset += partBytes {
		r.tell(kindSaved, saved{Part: &part{r.proposals.proposer, other.Position, r.point, offset, size, commands[offset:min(size, offset+partBytes)]}})
	}
}

// hearPart gathers the commands that this replica has asked for.
func (c *crossing[R]) hearPart(p *part) {
	if p.From != c.Position || p.To.Position <= c.Position || len(c.Plan) > 0 {
		return
	}
	if sum := c.parts[p.Sender]; p.Offset == 0 {
		c.parts[p.Sender] = p
	} else if sum != nil && sum.To == p.To && len(sum.Commands) == p.Offset {
		sum.Commands = append(sum.Commands, p.Commands...)
	}
}

// applyPassed applies commands that another replica has passed on, if they are all there and give its history.
func (c *crossing[R]) applyPassed() (moved bool, err error) {
	for sender, p := range c.parts {
		if len(p.Commands) < p.Size {
			continue
		}
		delete(c.parts, sender)
		var entries []client.Entry
		for e := range p.Commands.backward() {
			if k, _ := parseEntry(e.Data); k == kindCommand {
				entries = append(entries, e)
			}
		}
		slices.Reverse(entries)
		history := c.History
		for _, e := range entries {
			history = fold(history, xxhash.Sum64(e.Data))
		}
		if history != p.To.History {
			continue
		}
		c.config.Logger.Info("applying lost commands that another replica has passed on", "from", p.From, "to", p.To.Position)
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, e := range entries {
			c.gather(e, xxhash.Sum64(e.Data), false) // A correction may yet take them back.
		}
		c.point = p.To
		c.proposals.skipTo(c.Position, errCorrected)
		return true, c.applyBatch()
	}
	return false, nil
}

//go:build linux

package main

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"
)

// The pipelined writers' entries have tags, once the cluster's version allows them.

const unusedTag = 1 << 40

// tag is that of one of a batch's entries. Each tag from 0 up is half as common as the one before.
func (a *Append) tag(index uint16) uint64 {
	if !a.Tagged {
		return 0
	}
	return uint64(bits.LeadingZeros64((uint64(a.ID)<<16 | uint64(index)) * 0x9e3779b97f4a7c15))
}

func (r *rig) startShards() {
	if r.outdated != 0 {
		return
	}
	r.follow(Call{Log: mainLog, Kind: Shard, Node: anyNode}, nil, 3, 5, 9)
	r.follow(Call{Log: sideLog, Kind: Shard, Node: anyNode, GRPC: true}, nil, unusedTag)
	r.writers.Go(r.replayShards)
}

// replayShards reads the history of one tag after another, up to the tail.
func (r *rig) replayShards() {
	like := Call{Kind: Shard, Node: anyNode}
	c := r.dial(like)
	defer c.Close()
	for r.rest(time.Second) {
		like.Log = []uint8{mainLog, sideLog}[rand.N(2)]
		read, l := newRead(like), r.logs[like.Log]
		tail := int64(l.tail.Load())
		read.From, read.Tags = tail-rand.N(min(max(tail-int64(l.trimmed.Load()), 0), 20_000)+1), []uint64{rand.N[uint64](14)}
		r.read(r.drain, c, read, nil)
		read.Unfinished = read.GaveUp
		keep(r, &r.rec.Reads, *read)
	}
}

func (c *checker) checkTags() {
	for _, log := range c.Logs {
		for p, e := range log.Entries {
			if e.ID == 0 || int(e.ID) > len(c.Appends) {
				continue
			}
			if a := c.batch(e.ID); !c.holds("H1", e.Tag == a.tag(e.Index)) {
				c.broke("H1", &a.Call, "its entry at %d was sent with the tag %d, and has %d", p, a.tag(e.Index), e.Tag)
			}
		}
	}
}

// checkShard holds a read of some tags against the whole log.
func (c *checker) checkShard(read *Read) {
	entries, rest := c.Logs[read.Log].Entries, read.Positions
	for p := read.First; p < min(read.next(), uint64(len(entries))); p++ {
		got := len(rest) > 0 && rest[0] == p
		if got {
			rest = rest[1:]
		}
		if entries[p] != (Entry{}) && !c.holds("H2", got == slices.Contains(read.Tags, entries[p].Tag)) {
			c.broke("H2", &read.Call, "it reads the tags %v, the entry at %d has %d, and it is %v that it got that", read.Tags, p, entries[p].Tag, got)
			return
		}
	}
	if !c.holds("H2", len(rest) == 0 && read.next() <= uint64(len(entries))) {
		c.broke("H2", &read.Call, "it passed from %d to %d in a log that ends at %d, and got %d entries out of turn", read.First, read.next(), len(entries), len(rest))
	}
	if read.ok() {
		c.checkTail(&read.Call, read.next(), "the end of a read of some tags")
	}
}

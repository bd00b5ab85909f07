package stripe

import (
	"slices"
	"time"
)

const (
	// A server that has kept a reader waiting gets fewer slots for penaltyTime. That doubles, up to maxStrikes times, if it does so again.
	penaltyTime = 2 * time.Second
	maxStrikes  = 4
)

// A penalty limits the slots that a server gets.
type penalty struct {
	// At until, the limit rises to at least resume.
	limit, resume int
	until         time.Duration
	strikes       int
	// guessed is set if the server was not waited for long.
	guessed bool
}

// A dealer gives each slot to a server.
type dealer struct {
	advice Advice
	// home is asked if no server can be, as behind a load balancer. Servers in zone come first, unless it is empty.
	home, zone string
	usable     func(node string) bool
	penalties  map[string]*penalty
}

// servers returns those that the reader would rather use, and the others that it may.
func (d *dealer) servers(among []string) (near, far []string) {
	for i, node := range among {
		switch {
		case node == "" || !d.usable(node):
		case d.zone != "" && i < len(d.advice.Zones) && d.advice.Zones[i] == d.zone:
			near = append(near, node)
		default:
			far = append(far, node)
		}
	}
	switch {
	case len(near) > 0:
		return near, far
	case len(far) > 0:
		return far, nil
	}
	return []string{d.home}, nil
}

func (d *dealer) limit(node string) int {
	if p := d.penalties[node]; p != nil {
		return p.limit
	}
	return Slots
}

// deal returns each slot's server, or false if every server has failed. The near servers take turns, so readers
// agree on every slot but those that a penalty has moved. Each of those goes to the server that has the most room.
func (d *dealer) deal(among []string) (owners [Slots]string, ok bool) {
	near, far := d.servers(among)
	held := map[string]int{}
	for slot := range owners {
		// A server that is limited keeps slots from all through the cycle, so that its work does not come in one burst.
		node, turns := near[slot%len(near)], (Slots+len(near)-1)/len(near)
		if turn, limit := slot/len(near), d.limit(node); (turn+1)*limit/turns > turn*limit/turns {
			owners[slot] = node
			held[node]++
		}
	}
	roomiest := func(nodes []string) (best string) {
		for _, node := range nodes {
			if limit := d.limit(node); limit > 0 && (best == "" || (held[node]+1)*d.limit(best) < (held[best]+1)*limit) {
				best = node
			}
		}
		return best
	}
	for slot, node := range owners {
		if node != "" {
			continue
		}
		if node = roomiest(near); node == "" || held[node] >= d.limit(node) {
			node = roomiest(slices.Concat(near, far))
		}
		if node == "" {
			return owners, false
		}
		owners[slot] = node
		held[node]++
	}
	return owners, true
}

// penalize limits a server to some slots now, and to others once the penalty is over.
func (d *dealer) penalize(node string, limit, resume int, now time.Duration) {
	p := d.penalties[node]
	if p == nil {
		p = new(penalty)
		d.penalties[node] = p
	} else if limit == 0 {
		p.strikes = min(p.strikes+1, maxStrikes)
	}
	p.limit, p.resume, p.until, p.guessed = limit, resume, now+penaltyTime<<p.strikes, false
}

// relent gives more slots to each server whose penalty is over. It reports whether there was one.
func (d *dealer) relent(now time.Duration) (changed bool) {
	for node, p := range d.penalties {
		if p.until > now {
			continue
		}
		changed, p.limit, p.until = true, max(p.resume, p.limit+p.limit/2+1), now+penaltyTime
		if p.limit >= Slots {
			delete(d.penalties, node)
		}
	}
	return changed
}

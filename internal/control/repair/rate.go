package repair

import "time"

// spend returns how long this node must wait to copy or scrub some more bytes, at its rate or as much more slowly
// as the appends need. Idle time earns no credit, because it is the bursts that appends feel.
func (k *Repairer) spend(bytes uint64) time.Duration {
	wait, slowdown := max(0, -k.Since(k.paidUntil)), k.slowdown.Under(k.peers.WorstPressure(), k.Now())
	k.paidUntil = k.Now().Add(wait + time.Duration(float64(bytes)*float64(time.Second)/float64(k.options.Rate)*slowdown))
	return wait
}

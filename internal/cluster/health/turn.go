package health

import "time"

// turnLength is how long each node leaves a shared job to the one before it.
const turnLength = 5 * time.Second

// InTurn is the delay of a job that any one node can do for all. The first node
// that is up normally does it, and the others find nothing left.
func (t *Table) InTurn() time.Duration {
	delay := 100 * time.Millisecond
	for _, p := range t.All() {
		if p.Name < t.endpoint.Name && !p.Down {
			delay += turnLength
		}
	}
	return delay
}

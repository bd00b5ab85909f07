package etcd

import "time"

// A Profile tunes a member, or a client, for what its cluster holds.
type Profile int

const (
	// Metadata is small and rarely written, and every failover waits for it.
	Metadata Profile = iota
	// Data is large and written all the time.
	Data
)

// hedgeDelays has the least that a client waits before it asks another member.
var hedgeDelays = [...]time.Duration{Metadata: 15 * time.Millisecond, Data: 100 * time.Millisecond}

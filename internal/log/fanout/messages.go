package fanout

import (
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
)

var (
	// A subscription is answered when it ends, so a child learns at once that its parent was killed.
	subscribeMethod = rpc.Method[subscription, ending]{Name: "feed.subscribe"}
	pushMethod      = rpc.Method[push, receipt]{Name: "feed.push", Lane: rpc.Spread}
	probeMethod     = rpc.Method[rpc.Nothing, rpc.Nothing]{Name: "feed.probe"}
	complainMethod  = rpc.Method[complaint, excuse]{Name: "feed.complain"}
)

// A subscription asks for the committed batches of one segment, from an offset on.
type subscription struct {
	ID      uint64
	Log     string
	Segment uint64 // its ID
	Number  uint64
	From    loglet.Offset
	// CommitPoints asks the sequencer's node for those alone.
	CommitPoints bool `cbor:",omitempty"`
}

type ending struct {
	// Complete is set if the segment is sealed, and the child has had all that it asked for.
	Complete bool
}

// A push has a commit point, or as its blobs committed batches.
type push struct {
	Subscription uint64
	Log          string
	Segment      uint64
	Commit       *batch.Edge   `cbor:",omitempty"`
	From         loglet.Offset `cbor:",omitempty"`
	rpc.Payload
}

type receipt struct {
	// Cancelled ends the subscription.
	Cancelled bool `cbor:",omitempty"`
	// Losses is that of the child's [trend].
	Losses int `cbor:",omitempty"`
}

// A complaint tells a parent that its child keeps losing ground in a log.
type complaint struct {
	Log string
}

type excuse struct {
	// Excused is set if the child is not at fault.
	Excused bool
}

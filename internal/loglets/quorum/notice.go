package quorum

import (
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
)

// A batch that commits without witnesses is on four disks. If three of those go back and the fourth
// is away, only a node with no copy can know that something is missing. So before a bare
// acknowledgement, a member sends its tail to some of those nodes, its listeners. Nobody waits for
// that notice, and a listener saves it only after a fault (listener.go).
//
// A notice follows the sync, so it never speaks against an intact disk. One from the appender could
// outrun the batch, and the log would then wait after an ordinary power cut. Every member sends one,
// since a seal stops only if two are exposed or absent, and one member's notice may be lost.

// maxListeners bounds a notice's cost in a large cluster.
const maxListeners = 4

var noticeMethod = rpc.Method[noticeRequest, rpc.Nothing]{Name: "quorum.notice"}

// A company names the nodes of a segment's copies. Its first batch brings it to the members.
type company struct {
	Members []string
	Holder  string `cbor:",omitempty"`
}

// A notice says that a copy has synced everything below a tail.
type notice struct {
	_    struct{} `cbor:",toarray"`
	Copy uint64
	Tail loglet.Offset
}

type noticeRequest struct{ Notices []notice }

// notices is a node's part in them as a member.
type notices struct {
	// due are the notices that are yet to be sent, and held the acknowledgements that follow them.
	due  []noticesTo
	held []func()
}

type noticesTo struct {
	node string
	noticeRequest
}

// afterNotice calls acknowledge once the listeners have been sent a copy's tail. The copies that
// sync in one turn of the loop share a frame.
func (r *Replica) afterNotice(id uint64, c *copyState, acknowledge func()) {
	if c.company == nil || r.Peers == nil {
		acknowledge()
		return
	}
	// All members count from the same node, so that they agree on the listeners.
	peers, listeners := r.Peers.All(), 0
	first, _ := slices.BinarySearchFunc(peers, c.company.Members[0], func(p *health.Peer, name string) int { return strings.Compare(p.Name, name) })
	for i := 0; i < len(peers) && listeners < maxListeners; i++ {
		if p := peers[(first+i)%len(peers)]; !p.Absent() && p.Name != c.company.Holder && !slices.Contains(c.company.Members, p.Name) {
			r.notices.add(p.Name, notice{Copy: id, Tail: c.acknowledged})
			listeners++
		}
	}
	if r.notices.held = append(r.notices.held, acknowledge); len(r.notices.held) == 1 {
		r.endpoint.Soon(r.sendNotices)
	}
}

func (n *notices) add(node string, next notice) {
	i := slices.IndexFunc(n.due, func(to noticesTo) bool { return to.node == node })
	if i < 0 {
		i, n.due = len(n.due), append(n.due, noticesTo{node: node})
	}
	to := &n.due[i]
	if last := len(to.Notices) - 1; last >= 0 && to.Notices[last].Copy == next.Copy {
		to.Notices[last] = next
	} else {
		to.Notices = append(to.Notices, next)
	}
}

func (r *Replica) sendNotices() {
	n := &r.notices
	for i := range n.due {
		if to := &n.due[i]; len(to.Notices) > 0 {
			noticeMethod.Send(r.endpoint, to.node, &to.noticeRequest)
			to.Notices = to.Notices[:0]
		}
	}
	for _, acknowledge := range n.held {
		acknowledge()
	}
	clear(n.held)
	n.held = n.held[:0]
}

package embedded

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// Raft notices a lost leader by its heartbeats, and heartbeats quick enough for
// a failover cost an idle member several percent of a core. So they stay slow,
// as a backstop, and it is requests that notice: a member whose request waits
// too long checks on the leader, and if that fails forgets it and stands.
//
// That is safe at any moment, since nothing here reads under a leader's lease.
// Nor does it depose a good leader: the campaign begins with a pre-vote, which
// only members that have also forgotten the leader grant. Clients see to it that
// they all check, by asking one member after another.

// stallFactor is how much longer a leader that can be reached may make no
// progress. An election needs the disks too, so it cures no brief stall of them.
const stallFactor = 8

// attend raises a suspicion of the leader unless done is called soon.
func (m *Member) attend() (done func() bool) {
	return time.AfterFunc(m.pace.Floor/5, m.suspectLeader).Stop
}

func (m *Member) suspectLeader() {
	select {
	case m.suspicions <- struct{}{}:
	default:
	}
}

// settleSuspicions runs until the member closes.
func (m *Member) settleSuspicions() {
	connect := func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		return m.config.Identity.DialNode(ctx, address)
	}
	transport := &http.Transport{DialContext: connect, DialTLSContext: connect}
	defer transport.CloseIdleConnections()
	for {
		select {
		case <-m.suspicions:
		case <-m.stopping.Done():
			return
		}
		for m.leaderIsLost(transport) && m.stopping.Err() == nil {
			m.campaign()
		}
	}
}

// leaderIsLost tries a read, and pings the leader for as long as that takes.
func (m *Member) leaderIsLost(transport http.RoundTripper) bool {
	id := m.server.Leader()
	if self := m.server.Cluster().Member(m.server.MemberID()); self == nil || self.IsLearner || self.ID == id {
		return false
	}
	leader, limit, began := m.server.Cluster().Member(id), m.pace.Limit(), time.Now()
	patient := func() bool {
		if leader == nil {
			return time.Since(began) < limit
		}
		return time.Since(began) < max(m.config.Slowdown.Stretch(stallFactor*limit), etcd.SyncsPerRead*m.log.lag())
	}
	ctx, cancel := context.WithCancel(m.stopping)
	defer cancel()
	answered := make(chan struct{})
	m.users.Go(func() {
		_, _ = m.server.Range(ctx, etcd.ProbeRequest())
		if ctx.Err() == nil {
			close(answered)
		}
	})
	for ctx.Err() == nil && patient() && (leader == nil || m.reaches(transport, leader)) {
		select {
		case <-answered:
			return false
		case <-time.After(m.pace.Floor / 5):
		}
	}
	now := m.server.Leader()
	return now == id || uint64(now) == raft.None
}

// reaches reports whether peer's process answers, which does not involve its disk.
func (m *Member) reaches(transport http.RoundTripper, peer *membership.Member) bool {
	ctx, cancel := context.WithTimeout(m.stopping, m.pace.Limit())
	defer cancel()
	ping, err := http.NewRequestWithContext(ctx, http.MethodGet, m.peerURL(peer)+rafthttp.ProbingPrefix, nil)
	if err != nil {
		return false
	}
	began := time.Now()
	response, err := transport.RoundTrip(ping)
	if err != nil {
		if ctx.Err() != nil {
			m.pace.Relax() // in case the network is merely slow
		}
		return false
	}
	defer response.Body.Close()
	m.pace.Observe(time.Since(began))
	_, _ = io.Copy(io.Discard, response.Body) // lets the connection be used again
	return true
}

// Depose stands for election although the leader answers. It succeeds if a majority does so at about the same time.
func (m *Member) Depose() error {
	return m.use(context.Background(), func(context.Context) error {
		m.campaign()
		return nil
	})
}

// campaign stands for election until there is a leader. Each try undoes the last, and any other member's.
// So they grow apart, and none is made while an election is waiting for its syncs.
func (m *Member) campaign() {
	m.step(raftpb.MsgForgetLeader)
	for pause := m.pace.Floor / 4; ; {
		elected, wait := m.server.LeaderChangedNotify(), m.pace.Floor/4+rand.N(1+m.log.lag())
		if !m.log.electing() {
			m.step(raftpb.MsgHup)
			wait, pause = m.config.Slowdown.Stretch(pause+rand.N(pause)), min(2*pause, m.server.Cfg.ElectionTimeout())
		}
		select {
		case <-time.After(wait):
			if m.server.Lead() != raft.None {
				return
			}
		case <-elected:
			return
		case <-m.stopping.Done():
			return
		}
	}
}

// step does what raft.Node's ForgetLeader and Campaign do. etcd exposes neither,
// but passes on a message that comes from one of Raft's own threads.
func (m *Member) step(kind raftpb.MessageType) {
	_ = m.server.Process(m.stopping, &raftpb.Message{
		Type: kind.Enum(),
		From: new(raft.LocalAppendThread),
		To:   new(uint64(m.server.MemberID())),
	})
}

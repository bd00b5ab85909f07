package embedded

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// MemberConfig describes one member of an embedded cluster.
type MemberConfig struct {
	Name, Dir string
	// Addresses are host:port. Those advertised default to those listened on.
	ListenPeer, ListenClient       string
	AdvertisePeer, AdvertiseClient string
	// Peers gives the advertised peer address of every member, this one included,
	// by name. It matters only while Dir is empty.
	Peers map[string]string
	// Token tells a new cluster from an earlier one at the same addresses.
	Token string
	// Existing joins a running cluster that has already added this member.
	Existing bool
	Profile  etcd.Profile
	// CheckFirst, if set, is a check that the whole database must pass before the member answers: see [Member.Withhold].
	CheckFirst etcd.Check `json:"-"`
	// Synced, if set, is called after each sync of the log and before Raft acts on it. The term or the entry may be zero.
	// The entry of a snapshot may precede the log's last.
	Synced func(synced Position, snapshot bool) `json:"-"`
	// Shut keeps the member from hearing the others until [Member.HoldTo] is called.
	Shut bool
	// Memory is the node's limit, of which the member's entries may take a share. Zero means 1 GiB.
	Memory int
	// Slowdown, if set, lengthens the member's elections.
	Slowdown *etcd.Slowdown `json:"-"`
	// Identity, if set, puts mutual TLS on both ports. All members have one, or none does.
	Identity *certs.Identity
	Logger   *slog.Logger
}

// A Member is an etcd server inside this process.
type Member struct {
	config  MemberConfig
	server  *etcdserver.EtcdServer
	gate    *gate
	log     *timedLog
	backlog *backlog
	peers   *http.Server
	streams streamCalls

	// stopping ends when Close begins. users counts what must leave the server
	// before its files close, and grows only under mu and before stopping ends.
	stopping context.Context
	stop     context.CancelFunc
	mu       sync.Mutex
	users    sync.WaitGroup

	// pace says how long the leader may take to answer a ping.
	pace       etcd.Pace
	suspicions chan struct{}

	errs chan error
	// wedged ends when etcd meets an error that it cannot survive.
	wedged context.Context
	wedge  context.CancelCauseFunc

	// memberships are the last that were listed, and listing is set while the next are.
	memberships atomic.Pointer[[]etcd.Membership]
	listing     atomic.Bool

	// redirects has the last argument of Redirect.
	redirects atomic.Pointer[map[uint64]string]

	footprint     atomic.Pointer[Footprint]
	defragmenting atomic.Bool
	suspect       atomic.Bool
	damage        atomic.Pointer[error] // see [Member.condemn]
	withheld      atomic.Bool
	withholding   sync.Mutex // is held to change that
	closeOnce     sync.Once

	// database is the one that etcd has now. It does not close that while databaseMu is held.
	databaseMu sync.Mutex
	database   checkedBackend

	history history
}

// farewell is how long a leader that is closing waits for a successor.
const farewell = 250 * time.Millisecond

// retryPause is the unit of the short waits in which a member polls or rests.
const retryPause = 5 * time.Millisecond

// StartMember starts a member, and returns without waiting for a quorum.
func StartMember(config MemberConfig) (*Member, error) {
	config.AdvertisePeer = cmp.Or(config.AdvertisePeer, config.ListenPeer)
	config.AdvertiseClient = cmp.Or(config.AdvertiseClient, config.ListenClient)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	m := &Member{
		config:     config,
		pace:       etcd.Pace{Floor: tunings[config.Profile].suspicion, Ceiling: etcd.Silence},
		suspicions: make(chan struct{}, 1),
		errs:       make(chan error, 1),
	}
	m.stopping, m.stop = context.WithCancel(context.Background())
	m.wedged, m.wedge = context.WithCancelCause(context.Background())

	var err error
	if !m.unlessWedged(func() { m.server, m.gate, err = startServer(m.embedConfig(), m) }) {
		return nil, fmt.Errorf("starting etcd in %s: %w", config.Dir, context.Cause(m.wedged))
	} else if err != nil {
		return nil, fmt.Errorf("starting etcd in %s: %w", config.Dir, err)
	}
	m.Withhold(config.CheckFirst != nil)
	if !config.Shut {
		m.HoldTo(Position{})
	}
	m.listMemberships()
	m.footprint.Store(&Footprint{Quota: Quota(m.config.Profile)})
	m.users.Add(1) // This is one, until it has started the others.
	if err = errors.Join(m.checkScheme(), m.delayStop()); err == nil {
		err = m.listen()
	}
	if err != nil {
		m.users.Done()
		m.Close()
		return nil, fmt.Errorf("starting etcd: %w", err)
	}
	defer m.users.Done()
	m.users.Go(m.keepSmall)
	m.users.Go(m.keepCommitting)
	if config.CheckFirst != nil {
		m.users.Go(m.checkFirst)
	}
	if config.Profile == etcd.Data {
		m.users.Go(m.keepMeasuring)
	}
	m.users.Go(m.settleSuspicions)
	m.users.Go(m.followSnapshots)
	m.users.Go(func() {
		select {
		case <-m.wedged.Done():
			m.fail(context.Cause(m.wedged))
		case <-m.stopping.Done():
		}
	})
	return m, nil
}

var errStopped = errors.New("the member has stopped; it may have been removed from its cluster")

// delayStop keeps the server's files open until its users have left. A server that hears of its own
// removal closes its database without being asked, and a read after that is a nil dereference.
func (m *Member) delayStop() error {
	m.server.GoAttach(func() {
		<-m.server.StoppingNotify()
		m.fail(errStopped)
		m.dismissUsers()
	})
	select {
	case <-m.server.StoppingNotify(): // It may have been too late to attach.
		return errStopped
	default:
		return nil
	}
}

// dismissUsers ends every use of the server, and waits for that.
func (m *Member) dismissUsers() {
	m.mu.Lock()
	m.stop()
	m.mu.Unlock()
	m.users.Wait()
}

func (m *Member) embedConfig() *embed.Config {
	scheme := etcd.SchemeOf(m.config.Identity != nil)
	urls := func(address string) []url.URL { return []url.URL{{Scheme: scheme, Host: address}} }
	c := embed.NewConfig()
	c.Name, c.Dir = m.config.Name, m.config.Dir
	c.ListenPeerUrls, c.AdvertisePeerUrls = nil, urls(m.config.AdvertisePeer)
	c.ListenClientUrls, c.AdvertiseClientUrls = nil, urls(m.config.AdvertiseClient)
	c.InitialCluster = m.config.initialCluster()
	c.InitialClusterToken = cmp.Or(m.config.Token, c.InitialClusterToken)
	// etcd's own check refuses most changes for five seconds after any member connects.
	c.StrictReconfigCheck = false
	if m.config.Existing {
		c.ClusterState = embed.ClusterStateFlagExisting
	}
	// etcd gets no files, which may have gone since the node read them: [takeOverCalls] makes its
	// handshakes with the identity. Any call before that fails, since no certificate has this name.
	c.PeerTLSInfo = transport.TLSInfo{ServerName: "nobody.invalid"}
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newLogger(m.stopping, m.config.Logger, m.wedge))
	tune(c, m.config.Profile)
	return c
}

func (c MemberConfig) initialCluster() string {
	var peers []string
	for name, address := range c.Peers {
		peers = append(peers, name+"="+etcd.SchemeOf(c.Identity != nil)+"://"+address)
	}
	return strings.Join(peers, ",")
}

// checkScheme keeps a member that has been given a certificate from going on to call its peers in the clear.
func (m *Member) checkScheme() error {
	for _, member := range m.server.Cluster().Members() {
		if !strings.HasPrefix(member.PeerURLs[0], etcd.SchemeOf(m.config.Identity != nil)+"://") {
			return fmt.Errorf("the cluster has a member at %s: whether it uses --certs is fixed when it is founded", member.PeerURLs[0])
		}
	}
	return nil
}

// unlessWedged runs f, and reports whether it returned. It never does if etcd wedges under it.
func (m *Member) unlessWedged(f func()) bool {
	done := make(chan struct{})
	go func() {
		defer close(done)
		f()
	}()
	select {
	case <-done:
		return true
	case <-m.wedged.Done():
	}
	select {
	case <-done:
		return true
	case <-time.After(wedgeGrace):
		return false
	}
}

func (m *Member) fail(err error) {
	if m.stopping.Err() != nil {
		return
	}
	select {
	case m.errs <- fmt.Errorf("etcd: %w", err):
	default:
	}
}

// Err delivers the reason if the member stops working before it is closed. After
// a failure of its disk it keeps its files locked: see [Reopen].
func (m *Member) Err() <-chan error { return m.errs }

// use runs f unless the member is closing, and keeps its files open meanwhile.
func (m *Member) use(ctx context.Context, f func(context.Context) error) error {
	m.mu.Lock()
	if m.stopping.Err() != nil {
		m.mu.Unlock()
		return errors.New("the local etcd member is closed")
	}
	m.users.Add(1)
	m.mu.Unlock()
	defer m.users.Done()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.stopping, cancel)()
	defer m.attend()()
	return f(ctx)
}

// Leader names the member that this one takes for the leader, or is empty.
func (m *Member) Leader() string {
	for _, s := range m.Memberships() {
		if s.ID == m.server.Lead() {
			return s.Name
		}
	}
	return ""
}

// moveLeader asks again and again: etcd looks at the outcome only once a
// heartbeat, and Raft drops the request while there is no leader.
func (m *Member) moveLeader(ctx context.Context, to uint64) error {
	for m.server.Lead() != to {
		if err := cmp.Or(ctx.Err(), m.stopping.Err()); err != nil {
			return fmt.Errorf("moving etcd's leader: %w", err)
		}
		attempt, cancel := context.WithTimeout(ctx, 2*retryPause)
		_ = m.server.MoveLeader(attempt, m.server.Lead(), to)
		<-attempt.Done()
		cancel()
	}
	return nil
}

// Close hands over the leadership, if this member has it, and stops.
func (m *Member) Close() {
	m.closeOnce.Do(func() {
		m.HandOver()
		stopped := m.unlessWedged(func() {
			m.dismissUsers()
			m.server.HardStop()
		})
		if m.peers != nil {
			m.peers.Close()
		}
		if !stopped {
			m.silence()
		}
	})
}

// TakeLead has the leader hand over to this member.
func (m *Member) TakeLead() error {
	return m.use(context.Background(), func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, farewell)
		defer cancel()
		return m.moveLeader(ctx, m.ID())
	})
}

// HandOver spares the others an election. It offers the lead to each in turn,
// since etcd's own choice waits for seconds on one that is frozen.
func (m *Member) HandOver() { m.unlessWedged(m.handOver) }

func (m *Member) handOver() {
	self := m.server.MemberID()
	for _, member := range m.server.Cluster().Members() {
		if m.server.Leader() == self && member.ID != self && !member.IsLearner {
			ctx, cancel := context.WithTimeout(context.Background(), farewell)
			_ = m.moveLeader(ctx, uint64(member.ID))
			cancel()
		}
	}
}

//go:build ignore

// This file takes the place of cluster.go in etcd's integration framework, through which
// all its client tests get their servers. It compiles only there: see check.sh.
//
// A cluster is a new log at SWITCHYARD_ENDPOINTS, and a member is a replica of the config
// database in this process. The tests stop members and partition them to take a quorum
// away. Replicas need no quorum of one another, so here a member reaches the log only
// while it reaches a majority of the members, as if each shared a machine with a node.
package integration

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/testutil"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/tests/v3/framework/testutils"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/replica"
)

const (
	RequestWaitTimeout = 5 * time.Second
	RequestTimeout     = 20 * time.Second

	// The tests count the time in which a member misses its leader in ticks.
	tick       = 10 * time.Millisecond
	logTimeout = 100 * tick
)

// ClusterConfig has the settings that the tests use.
type ClusterConfig struct {
	Size                                               int
	ClientTLS                                          *transport.TLSInfo
	UseBridge, UseTCP, UseIP                           bool
	QuotaBackendBytes                                  int64
	WatchProgressNotifyInterval, GRPCKeepAliveMinTime  time.Duration
	ClientMaxCallSendMsgSize, ClientMaxCallRecvMsgSize int
	MaxRequestBytes                                    uint

	// These are about Raft and bbolt, and are ignored.
	PeerTLS                               *transport.TLSInfo
	SnapshotCount, SnapshotCatchUpEntries uint64
	MaxLearners                           int
	DisableStrictReconfigCheck            bool
}

type Cluster struct {
	Members []*Member

	config  ClusterConfig
	admin   *client.Client
	log     string
	mu      sync.Mutex
	changed sync.Cond
	// parted has the pairs of members that cannot reach each other, both ways round.
	parted map[[2]*Member]bool
}

type Member struct {
	config.ServerConfig
	GRPCURL string
	Client  *clientv3.Client
	// These three are etcd's server, for tests that are skipped but must compile.
	Server       interface{ MemberID() types.ID }
	ServerClient *clientv3.Client
	LogObserver  *testutils.LogObserver

	cluster  *Cluster
	address  string
	nodes    *client.Client
	db       *configdb.DB
	handler  http.Handler
	server   *grpc.Server
	listener net.Listener
	bridge   Bridge
	stopped  chan struct{}

	// The rest needs the cluster's lock.
	running bool
	// changing lets its replica reach the log while that starts or closes, whatever its quorum.
	changing bool
}

func dialLog(options ...client.Option) (*client.Client, error) {
	return client.Dial(strings.Split(os.Getenv("SWITCHYARD_ENDPOINTS"), ","), options...)
}

func NewCluster(t testutil.TB, settings *ClusterConfig) *Cluster {
	c := &Cluster{config: *settings, log: strings.ToLower(rand.Text()), parted: map[[2]*Member]bool{}}
	c.changed.L = &c.mu
	var err error
	c.admin, err = dialLog()
	require.NoError(t, err)
	require.NoError(t, c.admin.CreateLog(context.Background(), c.log, nil))
	scheme := "unix"
	if settings.ClientTLS != nil {
		scheme = "unixs"
	}
	for i := range settings.Size {
		m := &Member{cluster: c, address: fmt.Sprintf("localhost:%d%d", os.Getpid(), i)}
		m.Name, m.TickMs, m.ElectionTicks = fmt.Sprint("m", i), uint(tick.Milliseconds()), int(logTimeout/tick)
		m.GRPCURL, m.Server = scheme+"://"+m.address, m
		c.Members = append(c.Members, m)
	}
	for _, m := range c.Members {
		require.NoError(t, m.Launch())
		m.Client, err = NewClientV3(m)
		require.NoError(t, err)
	}
	// etcd's own harness waits until the members name one leader. Ours do once each has applied the last one's joining.
	joined := c.Members[len(c.Members)-1].db.Status().Position
	for _, m := range c.Members {
		require.Eventually(t, func() bool { return m.db.Status().Position >= joined }, RequestTimeout, time.Millisecond)
	}
	c.WaitLeader(t)
	return c
}

func (c *Cluster) Terminate(testutil.TB) {
	for _, m := range c.Members {
		if m.Client != nil {
			m.Client.Close()
		}
		m.Terminate(nil)
	}
	c.admin.DeleteLog(context.Background(), c.log)
	c.admin.Close()
}

// update makes a change that may give a member its quorum, or take that away.
func (c *Cluster) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.changed.Broadcast()
}

// hasQuorum needs the cluster's lock.
func (m *Member) hasQuorum() bool {
	reached := 0
	for _, other := range m.cluster.Members {
		if other.running && !m.cluster.parted[[2]*Member{m, other}] {
			reached++
		}
	}
	return m.running && 2*reached > len(m.cluster.Members)
}

// A link is a member's connection to a node. Nothing crosses it while the member has no quorum.
type link struct {
	net.Conn
	member *Member
	closed bool
}

func (l *link) awaitQuorum() {
	c := l.member.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	for !l.closed && !l.member.changing && !l.member.hasQuorum() {
		c.changed.Wait()
	}
}

func (l *link) Read(p []byte) (int, error) {
	defer l.awaitQuorum()
	return l.Conn.Read(p)
}

func (l *link) Write(p []byte) (int, error) {
	l.awaitQuorum()
	return l.Conn.Write(p)
}

func (l *link) Close() error {
	defer l.member.cluster.update(func() { l.closed = true })
	return l.Conn.Close()
}

// Launch starts a new replica. But that would not listen until it had caught up, where
// etcd serves stale reads from its disk, and some tests want such a member. So one that
// is restarted without a quorum gets its old replica back, which has heard nothing meanwhile.
func (m *Member) Launch() (err error) {
	c := m.cluster
	fresh := m.db == nil
	c.update(func() {
		m.running, m.stopped = true, make(chan struct{})
		fresh = fresh || m.hasQuorum()
	})
	if fresh {
		m.closeReplica()
		if err := m.startReplica(); err != nil {
			return err
		}
	}
	var options []grpc.ServerOption
	if least := c.config.GRPCKeepAliveMinTime; least > 0 {
		options = append(options, grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: least}))
	}
	if c.config.ClientTLS != nil {
		secure, err := c.config.ClientTLS.ServerConfig()
		if err != nil {
			return err
		}
		options = append(options, configdb.Creds(credentials.NewTLS(secure)))
	}
	if m.listener, err = m.listen(); err != nil {
		return err
	}
	m.server = m.db.NewServer(options...)
	go m.server.Serve(m.listener)
	return nil
}

func (m *Member) startReplica() (err error) {
	c := m.cluster
	c.update(func() { m.changing = true })
	defer c.update(func() { m.changing = false })
	m.nodes, err = dialLog(client.WithDialOptions(grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &link{Conn: conn, member: m}, err
	})))
	if err != nil {
		return err
	}
	m.db, err = configdb.Start(context.Background(), configdb.Config{
		Replica:          replica.Config{Log: m.nodes.Log(c.log), Name: m.Name, Logger: slog.New(slog.DiscardHandler)},
		QuotaBytes:       cmp.Or(c.config.QuotaBackendBytes, storage.DefaultQuotaBytes),
		MaxRequestBytes:  int(c.config.MaxRequestBytes),
		ProgressInterval: cmp.Or(c.config.WatchProgressNotifyInterval, v3rpc.GetProgressReportInterval()),
		ClientURL:        m.GRPCURL,
		LogTimeout:       logTimeout,
	})
	if err == nil {
		m.handler, err = m.db.NewHandler()
	}
	return err
}

func (m *Member) closeReplica() {
	if m.db != nil {
		m.cluster.update(func() { m.changing = true })
		m.db.Close()
		m.nodes.Close()
		m.db = nil
	}
}

// A dialer is how etcd's bridge reaches the member.
type dialer string

func (address dialer) Dial() (net.Conn, error) { return net.Dial("unix", string(address)) }

// listen puts the bridge, if there is one, between the clients and the listener.
func (m *Member) listen() (net.Listener, error) {
	front, err := transport.NewUnixListener(m.address)
	if err != nil || !m.cluster.config.UseBridge {
		return front, err
	}
	m.bridge = newBridge(dialer(m.address+"0"), front)
	return transport.NewUnixListener(m.address + "0")
}

// Stop returns once those who have lost their quorum have noticed. The tests allow them
// only what etcd needs with its test timeouts, which are too short for a busy machine.
func (m *Member) Stop(t testutil.TB) {
	m.stopServing()
	for _, other := range m.cluster.Members {
		require.Eventually(t, func() bool {
			m.cluster.mu.Lock()
			unaffected := !other.running || other.hasQuorum()
			m.cluster.mu.Unlock()
			return unaffected || !other.ready()
		}, RequestTimeout, tick)
	}
}

func (m *Member) stopServing() {
	var wasRunning bool
	m.cluster.update(func() { wasRunning, m.running = m.running, false })
	if !wasRunning {
		return
	}
	if m.bridge != nil {
		m.bridge.Close()
	}
	m.server.Stop()
	m.listener.Close()
	close(m.stopped)
}

func (m *Member) Terminate(testutil.TB) {
	m.stopServing()
	m.closeReplica()
}

func (m *Member) Restart(testutil.TB) error     { return m.Launch() }
func (m *Member) StopNotify() <-chan struct{}   { return m.stopped }
func (m *Member) Bridge() Bridge                { return m.bridge }
func (m *Member) URL() string                   { return m.GRPCURL }
func (m *Member) MemberID() types.ID            { return m.ID() }
func (m *Member) WaitStarted(testutil.TB)       {}
func (m *Member) WaitOK(t testutil.TB)          { m.cluster.WaitMembersForLeader(t, []*Member{m}) }
func (c *Cluster) WaitLeader(t testutil.TB) int { return c.WaitMembersForLeader(t, c.Members) }

func (m *Member) ID() types.ID {
	status, _ := m.Client.Status(context.Background(), m.GRPCURL)
	return types.ID((*pb.StatusResponse)(status).GetHeader().GetMemberId())
}

func (m *Member) InjectPartition(_ testutil.TB, others ...*Member)  { m.part(others, true) }
func (m *Member) RecoverPartition(_ testutil.TB, others ...*Member) { m.part(others, false) }

func (m *Member) part(others []*Member, parted bool) {
	m.cluster.update(func() {
		for _, other := range others {
			m.cluster.parted[[2]*Member{m, other}], m.cluster.parted[[2]*Member{other, m}] = parted, parted
		}
	})
}

// WaitMembersForLeader waits until the members that have a quorum are all ready. Any of
// them is as much the leader as another, and it names the first.
func (c *Cluster) WaitMembersForLeader(t testutil.TB, members []*Member) (leader int) {
	for deadline := time.Now().Add(RequestTimeout); time.Now().Before(deadline); time.Sleep(tick) {
		c.mu.Lock()
		serving := slices.DeleteFunc(slices.Clone(members), func(m *Member) bool { return !m.hasQuorum() })
		c.mu.Unlock()
		if len(serving) > 0 && !slices.ContainsFunc(serving, func(m *Member) bool { return !m.ready() }) {
			return slices.Index(members, serving[0])
		}
	}
	t.Fatal("the members do not reach the log")
	return -1
}

func (m *Member) ready() bool { return m.get("/readyz").Code == http.StatusOK }

func (m *Member) get(path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	m.handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

// Metric returns the first sample of a metric that has all the labels, or nothing.
func (m *Member) Metric(name string, labels ...string) (string, error) {
	for line := range strings.Lines(m.get("/metrics").Body.String()) {
		if strings.HasPrefix(line, name) && !slices.ContainsFunc(labels, func(label string) bool { return !strings.Contains(line, label) }) {
			return strings.Fields(line)[1], nil
		}
	}
	return "", nil
}

func (c *Cluster) connect(endpoints ...string) (_ *clientv3.Client, err error) {
	settings := clientv3.Config{
		Endpoints: endpoints, DialTimeout: RequestWaitTimeout, Logger: zap.NewNop(),
		MaxCallSendMsgSize: c.config.ClientMaxCallSendMsgSize, MaxCallRecvMsgSize: c.config.ClientMaxCallRecvMsgSize,
	}
	if c.config.ClientTLS != nil {
		if settings.TLS, err = c.config.ClientTLS.ClientConfig(); err != nil {
			return nil, err
		}
	}
	return newClientV3(settings)
}

func NewClientV3(m *Member) (*clientv3.Client, error) { return m.cluster.connect(m.GRPCURL) }

func (c *Cluster) Client(i int) *clientv3.Client { return c.Members[i].Client }
func (c *Cluster) RandClient() *clientv3.Client  { return c.Client(mathrand.N(len(c.Members))) }
func (c *Cluster) TakeClient(i int)              { c.Members[i].Client = nil }

func (c *Cluster) Endpoints() (endpoints []string) {
	for _, m := range c.Members {
		endpoints = append(endpoints, m.GRPCURL)
	}
	return endpoints
}

func (c *Cluster) ClusterClient(t testing.TB) (*clientv3.Client, error) {
	all, err := c.connect(c.Endpoints()...)
	if err == nil {
		t.Cleanup(func() { all.Close() })
	}
	return all, err
}

func MakeSingleNodeClients(t testutil.TB, c *Cluster, made *[]*clientv3.Client) func() *clientv3.Client {
	return clientsOf(t, c.Members[:1], made)
}

func MakeMultiNodeClients(t testutil.TB, c *Cluster, made *[]*clientv3.Client) func() *clientv3.Client {
	return clientsOf(t, c.Members, made)
}

func clientsOf(t testutil.TB, members []*Member, made *[]*clientv3.Client) func() *clientv3.Client {
	var mu sync.Mutex
	return func() *clientv3.Client {
		c, err := NewClientV3(members[mathrand.N(len(members))])
		require.NoError(t, err)
		mu.Lock()
		defer mu.Unlock()
		*made = append(*made, c)
		return c
	}
}

func CloseClients(t testutil.TB, clients []*clientv3.Client) {
	for _, c := range clients {
		require.NoError(t, c.Close())
	}
}

func WaitClientV3(t testutil.TB, kv clientv3.KV) {
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), RequestTimeout)
		defer cancel()
		_, err := kv.Get(ctx, "/")
		return err == nil
	}, RequestTimeout, tick)
}

// GRPCAPI is filled in by etcd's ToGRPC, in this order.
type GRPCAPI struct {
	Cluster     pb.ClusterClient
	KV          pb.KVClient
	Lease       pb.LeaseClient
	Watch       pb.WatchClient
	Maintenance pb.MaintenanceClient
	Auth        pb.AuthClient
	Lock        v3lockpb.LockClient
	Election    v3electionpb.ElectionClient
}

// The rest is Raft's membership, for tests that are skipped but must compile.
var errNoRaft = errors.New("the config database has no Raft members")

func (c *Cluster) GetLearnerMembers() ([]*pb.Member, error) { return nil, errNoRaft }
func (c *Cluster) AddAndLaunchLearnerMember(t testutil.TB)  { t.Fatal(errNoRaft) }
func (m *Member) ReadyNotify() <-chan struct{}              { panic(errNoRaft) }

func (c *Cluster) MustNewMember(t testutil.TB) *Member {
	t.Fatal(errNoRaft)
	return nil
}

func (c *Cluster) InitializeMemberWithResponse(t testutil.TB, _ *Member, _ *clientv3.MemberAddResponse) {
	t.Fatal(errNoRaft)
}

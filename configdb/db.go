// Package configdb is a key-value store that speaks etcd's v3 gRPC API, built on
// package replica. It is Switchyard's reference database.
//
// Each replica holds all the data in memory. Writes go through the log, reads
// cost at most a share in a tail check, and watches are served locally.
package configdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb/internal/mvcc"
	"github.com/switchyard-log/switchyard/internal/transport/ping"
	"github.com/switchyard-log/switchyard/internal/transport/uncompressed"
	"github.com/switchyard-log/switchyard/replica"
)

// The defaults of a [Config].
const (
	DefaultHistoryBytes     = 256 << 20
	DefaultQuotaBytes       = 8 << 30
	DefaultMaxRequestBytes  = 3 << 19
	DefaultProgressInterval = 5 * time.Second
	DefaultLogTimeout       = 3 * time.Second
)

// LargestRequestBytes is the most that [Config.MaxRequestBytes] may be.
const LargestRequestBytes = mvcc.LongestValue

// Config configures one replica of the database.
type Config struct {
	Replica replica.Config
	// HistoryBytes is about how much memory past revisions may take before the
	// replica compacts them. A compaction holds for all replicas, so the smallest
	// setting among them decides.
	HistoryBytes int64
	// HistoryAge keeps revisions for that long even beyond HistoryBytes, unless history
	// outgrows QuotaBytes. It does not hold back a client's own compaction.
	//
	// At 150,000 puts a second, history by size alone lasted about three seconds. This is off because it can double the memory. Set
	// it for watchers that cannot cheaply list again. See journal/configdb.md.
	HistoryAge time.Duration
	// QuotaBytes is about how much memory live keys and leases may take. Beyond it the
	// replica refuses puts and new leases.
	QuotaBytes int64
	// MaxRequestBytes is the size of the largest write that the replica takes.
	MaxRequestBytes int
	// ClientURL, if set, is where clients reach this replica, and puts it on the list of members.
	ClientURL string
	// ProgressInterval is how often a quiet watch hears of progress, if it asks to.
	ProgressInterval time.Duration
	// LogTimeout is how long the replica may fail to reach the log's tail before it
	// counts as cut off, which to etcd's clients is having no leader.
	LogTimeout time.Duration
	// Principal, if set, names whom a call is from. Each has a share of the memory for watches, and of that for unread answers.
	Principal func(call context.Context) string
}

// A DB is one running replica of the database.
type DB struct {
	config              Config
	store               *mvcc.Store
	replica             *replica.Replica[result]
	clusterID, memberID uint64
	contact             atomic.Pointer[contact]
	quota               quota
	watchRoom           room
	answerRoom          room
	requests            requestMetrics
	// building has the bytes of the answers that are being built. See [inTurn].
	building *semaphore.Weighted
	// large holds a value for each large request that is on its way.
	large chan struct{}
	// joining does the same for the keys of callers of Lock and Campaign.
	joining chan struct{}

	stop    context.CancelFunc
	running sync.WaitGroup
}

// Start starts a replica, and returns once it has caught up with the log. The
// context bounds only that wait.
func Start(ctx context.Context, config Config) (*DB, error) {
	config.HistoryBytes = cmp.Or(config.HistoryBytes, DefaultHistoryBytes)
	config.ProgressInterval = cmp.Or(config.ProgressInterval, DefaultProgressInterval)
	config.QuotaBytes = cmp.Or(config.QuotaBytes, DefaultQuotaBytes)
	config.LogTimeout = cmp.Or(config.LogTimeout, DefaultLogTimeout)
	config.Replica.CommandVersion = Version
	config.MaxRequestBytes = cmp.Or(config.MaxRequestBytes, DefaultMaxRequestBytes)
	if config.MaxRequestBytes > LargestRequestBytes {
		return nil, fmt.Errorf("a request can be at most %d MiB", LargestRequestBytes>>20)
	}
	if err := upgradeIfNew(ctx, config.Replica.Log); err != nil {
		return nil, err
	}
	db := &DB{config: config, store: mvcc.New(), clusterID: xxhash.Sum64String(config.Replica.Log.Name()), memberID: rand.Uint64() | 1}
	if config.ClientURL != "" { // so that a replica which restarts takes its own place on the list
		db.memberID = xxhash.Sum64String(config.ClientURL) | 1
	}
	db.quota.limit, db.quota.turn = config.QuotaBytes, make(chan struct{}, 1)
	db.large, db.joining = make(chan struct{}, maxLarge), make(chan struct{}, maxJoining)
	db.watchRoom.quota.Size = int(max(minRoom, config.QuotaBytes/8))
	db.answerRoom.quota.Size = db.watchRoom.quota.Size
	db.building = semaphore.NewWeighted(int64(db.answerRoom.quota.Size))
	db.contact.Store(newContact(true))

	var background context.Context
	background, db.stop = context.WithCancel(context.Background())
	db.running.Go(func() { every(background, upkeepInterval, db.prune) }) // A long replay needs it too.
	var err error
	if db.replica, err = replica.Start(ctx, &machine{store: db.store, writes: db.store.NewRun()}, config.Replica); err != nil {
		db.stop()
		db.running.Wait()
		return nil, err
	}
	db.running.Go(func() { db.compact(background) })
	db.running.Go(func() { db.expire(background) })
	db.running.Go(func() { db.probe(background) })
	db.running.Go(func() { db.keepVersion(background) })
	db.measure()
	db.running.Go(func() { every(background, upkeepInterval, db.measure) })
	db.running.Go(func() { every(background, upkeepInterval, func() { db.followAbandoned(background) }) })
	if config.ClientURL != "" {
		joining, cancel := context.WithTimeout(ctx, config.LogTimeout)
		defer cancel()
		db.join(joining)
		db.running.Go(func() { every(background, config.LogTimeout, func() { db.join(background) }) })
	}
	return db, nil
}

// CheckLog fails if a log seems to be another program's than a config database's. See [replica.CheckOwner].
func CheckLog(ctx context.Context, log *client.Log) error {
	return replica.CheckOwner(ctx, log, new(machine), digestVersion) // Logs hold that type's name, so it must not change.
}

// Close stops the replica. That ends the calls and streams of its servers, which
// can then stop gracefully.
func (db *DB) Close() error {
	db.stop()
	db.running.Wait()
	if db.config.ClientURL != "" {
		db.leave()
	}
	return db.replica.Close()
}

// Done is closed once the replica has stopped, by Close or because it cannot go on.
func (db *DB) Done() <-chan struct{} { return db.replica.Done() }

// Err says why Done is closed.
func (db *DB) Err() error { return db.replica.Err() }

// Status describes the replica underneath.
func (db *DB) Status() replica.Status { return db.replica.Status() }

// NewServer returns a gRPC server for etcd's API. It lets in whoever reaches it:
// TLS and access control go in opts, as [Creds] and interceptors.
func (db *DB) NewServer(opts ...grpc.ServerOption) *grpc.Server {
	db.requests.init()
	server := grpc.NewServer(append([]grpc.ServerOption{
		// A request that is only a little too large gets etcd's error rather than gRPC's.
		grpc.MaxRecvMsgSize(db.config.MaxRequestBytes + 512<<10),
		grpc.MaxSendMsgSize(math.MaxInt32),
		uncompressed.Only(),
		Creds(insecure.NewCredentials()),
		// Without static windows, gRPC pings the client after every request to size them.
		grpc.StaticStreamWindowSize(1 << 20),
		grpc.StaticConnWindowSize(4 << 20),
		// A write waits in its handler, and a worker's stack has already grown.
		grpc.NumStreamWorkers(512),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}),
		grpc.ForceServerCodecV2(answerCodec{encoding.GetCodecV2("proto")}),
		grpc.StatsHandler(connectionLives{}),
		grpc.ChainUnaryInterceptor(db.boundUnary, db.requests.unary, db.requests.grpc.UnaryServerInterceptor()),
		grpc.ChainStreamInterceptor(db.boundStream, db.requests.stream, db.requests.grpc.StreamServerInterceptor()),
	}, opts...)...)
	pb.RegisterKVServer(server, kvServer{db: db})
	pb.RegisterWatchServer(server, watchServer{db: db})
	pb.RegisterLeaseServer(server, leaseServer{db: db})
	pb.RegisterMaintenanceServer(server, maintenanceServer{db: db})
	pb.RegisterClusterServer(server, clusterServer{db: db})
	v3lockpb.RegisterLockServer(server, lockServer{db: db})
	v3electionpb.RegisterElectionServer(server, electionServer{db: db})
	grpc_health_v1.RegisterHealthServer(server, healthServer{db: db})
	db.requests.grpc.InitializeMetrics(server)
	return server
}

// Creds takes the place of [grpc.Creds] for [DB.NewServer]. With the latter a replica cannot
// ask a caller whether it still waits, and an unlock that the network has held up may free a later lock.
func Creds(handshake credentials.TransportCredentials) grpc.ServerOption {
	return grpc.Creds(ping.Credentials(handshake))
}

type response interface{ GetHeader() *pb.ResponseHeader }

// sign completes a response's header. There are no elections, so the term is always 1.
func (db *DB) sign(resp response) {
	if h := resp.GetHeader(); h != nil {
		h.ClusterId, h.MemberId, h.RaftTerm = db.clusterID, db.memberID, 1
	}
}

// sync makes the next look at the store linearizable.
func (db *DB) sync(ctx context.Context) error {
	return db.withLog(ctx, 0, errTryAnother, db.replica.Sync)
}

// etcdError gives a failure of the replica the form that etcd's clients know.
func etcdError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return status.FromContextError(err).Err()
	case errors.Is(err, client.ErrTooLarge):
		return rpctypes.ErrGRPCRequestTooLarge
	case errors.Is(err, replica.ErrStopped):
		return rpctypes.ErrGRPCStopped
	case errors.Is(err, replica.ErrResultLost):
		return rpctypes.ErrGRPCTimeout // which, as in etcd, leaves the outcome open
	}
	return status.Error(codes.Unavailable, err.Error())
}

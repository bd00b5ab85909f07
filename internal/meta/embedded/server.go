package embedded

import (
	"reflect"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// startServer does what [embed.StartEtcd] does for a member without listeners, but puts a gate before its Raft, and checks its records.
func startServer(c *embed.Config, m *Member) (*etcdserver.EtcdServer, *gate, error) {
	if err := c.Validate(); err != nil {
		return nil, nil, err
	}
	if err := checkPages(datadir.ToBackendFileName(c.Dir)); err != nil {
		return nil, nil, err
	}
	var (
		peers  types.URLsMap
		token  string
		joined map[types.ID]*membership.Member
		err    error
	)
	if !wal.Exist(datadir.ToWALDir(c.Dir)) {
		if peers, token, err = c.PeerURLsMapAndToken("etcd"); err != nil {
			return nil, nil, err
		}
		if c.IsNewCluster() {
			err = checkFirstStart(c, m.config.Identity, peers, token)
		} else {
			joined, err = prepareToJoin(c, m.config.Identity, peers)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	gated := make(chan struct{})
	defer close(gated)
	server, err := etcdserver.NewServer(config.ServerConfig{
		Name: c.Name, DataDir: c.Dir, ClientURLs: c.AdvertiseClientUrls, PeerURLs: c.AdvertisePeerUrls, PeerTLSInfo: c.PeerTLSInfo,
		InitialPeerURLsMap: peers, InitialClusterToken: token, NewCluster: c.IsNewCluster(), BootstrapTimeout: noTimeToAsk,
		StrictReconfigCheck: c.StrictReconfigCheck, MaxLearners: c.MaxLearners,

		TickMs: c.TickMs, ElectionTicks: c.ElectionTicks(), InitialElectionTickAdvance: c.InitialElectionTickAdvance, PreVote: c.PreVote,
		SnapshotCount: c.SnapshotCount, SnapshotCatchUpEntries: c.SnapshotCatchUpEntries, MaxSnapFiles: c.MaxSnapFiles, MaxWALFiles: c.MaxWalFiles,

		QuotaBackendBytes: c.QuotaBackendBytes, BackendFreelistType: bolt.FreelistMapType,
		BackendBatchLimit: c.BackendBatchLimit, BackendBatchInterval: c.BackendBatchInterval,
		CompactionBatchLimit: c.CompactionBatchLimit, CompactionSleepInterval: c.CompactionSleepInterval,

		MaxTxnOps: c.MaxTxnOps, MaxRequestBytes: c.MaxRequestBytes, MaxConcurrentStreams: c.MaxConcurrentStreams,
		WarningApplyDuration: c.WarningApplyDuration, WarningUnaryRequestDuration: c.WarningUnaryRequestDuration,
		AuthToken: c.AuthToken, BcryptCost: c.BcryptCost, TokenTTL: c.AuthTokenTTL, CORS: c.CORS, HostWhitelist: c.HostWhitelist,
		CompactHashCheckTime: c.CompactHashCheckTime, DowngradeCheckTime: c.DowngradeCheckTime,
		V2Deprecation: c.V2DeprecationEffective(), ServerFeatureGate: c.ServerFeatureGate, Metrics: c.Metrics,

		Logger: c.GetLogger().WithOptions(zap.WrapCore(func(core zapcore.Core) zapcore.Core { return readerHold{core, gated} })),
	})
	if err != nil {
		return nil, nil, err
	}
	takeOverCalls(server, &m.streams, m.config.Identity)
	if joined != nil {
		introduce(server, joined)
	}
	log := raftField[storage.Storage](server, "storage")
	m.log = &timedLog{Storage: *log, slowdown: m.config.Slowdown, synced: m.config.Synced}
	*log = m.log
	m.log.change, _ = (*raftField[*raft.MemoryStorage](server, "raftStorage")).LastIndex()
	if err := checkRevisions(server, m); err != nil {
		server.Cleanup()
		return nil, nil, err
	}
	node := raftField[raft.Node](server, "Node")
	g := newGate(*node, *raftField[*raft.MemoryStorage](server, "raftStorage"))
	g.slowdown, g.logger = m.config.Slowdown, m.config.Logger
	m.backlog = newBacklog(server, m.config)
	g.deaf = m.backlog.overfull
	*node = g
	checkCommits(server, &rosterKeeper{member: m, gate: g})
	server.Start()
	return server, g, nil
}

// privateField follows fields that etcd does not export, from a pointer. Every test fails if an upgrade moves one or changes its type.
func privateField(of any, path ...string) reflect.Value {
	field := reflect.ValueOf(of)
	for _, name := range path {
		field = reflect.Indirect(field).FieldByName(name)
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

func raftField[T any](server *etcdserver.EtcdServer, name string) *T {
	return privateField(server, "r", name).Addr().Interface().(*T)
}

// A readerHold keeps a new server from fetching its peers' messages before its gate is in place. The server
// starts the readers as it is made, and the line that each logs first is the only point at which they can be held.
type readerHold struct {
	zapcore.Core
	gated <-chan struct{}
}

const readerStarted = "started stream reader with remote peer"

func (h readerHold) Enabled(level zapcore.Level) bool {
	select {
	case <-h.gated:
		return h.Core.Enabled(level)
	default:
		return true
	}
}

func (h readerHold) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Message == readerStarted {
		<-h.gated
	}
	return h.Core.Check(entry, checked)
}

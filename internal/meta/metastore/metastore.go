// Package metastore keeps the chains, the nodes, the cursors and the access tokens in a
// linearizable store, and a mirror of them in this node's memory.
//
// Appends, reads and tail checks use only the mirror, which may be behind but
// never goes back. Only a change to a chain waits for the store. Its keys are
//
//	cluster                    the identity of a cluster whose store is an operator's own
//	restore                    the backup that the store began as, if any
//	probe                      rewritten to learn whether the store takes writes
//	present/NAME               a node's answer to the latest roll call
//	marks/logs/NAME/KIND       rewritten by each change of that kind, and likewise for nodes: see attempts.go
//	live/restore               how far the logs have been rebuilt since
//	live/version               the cluster version, unless it is 1
//	live/nodes/NAME            a node
//	live/drains                the nodes that are in maintenance
//	live/rollcall              rewritten to have every node answer: see rollcall.go
//	live/quotas/PATTERN        a quota
//	live/admitted/NAME         a node that a restored cluster lets in
//	live/fences/HASH           the fences that a restore has found of deleted logs: see fences.go
//	live/etcd                  the founding of the etcd protocol's cluster
//	live/logs/NAME/head        a chain's head, or the tombstone of a deleted log
//	live/logs/NAME/ID/NUMBER   a segment of the log with that ID
//	dead/placements/ID         data that is to be deleted; the ID may name its segment, and ends in the time at which it was condemned
//	dead/nodes/NAME/ID         the part of that which a node holds
//	dead/shared/ID             the part which no node holds
//	dead/logs/ID               a deleted log whose segments are still listed
//	kept/NAME                  a placement that may hold what was given up: see kept.go
//	cursors/ID/                the floor of the log with that ID: see cursors.go
//	cursors/ID/NAME            one of its cursors
//	access/tokens/DIGEST       an access token
//	access/purged              the last revocation whose token has been deleted
//	cursors/version, access/version   written with each of the above: see prefixmirror.go
//
// Every change to a chain writes its head, so the head's revision is the chain's
// version. No deletion under live/ carries news, so a mirror catches up by
// reading only what was written since it last looked.
package metastore

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	livePrefix = "live/"
	nodePrefix = livePrefix + "nodes/"
	logPrefix  = livePrefix + "logs/"

	// format is the version of the values. A node refuses one that it does not know. See also formatAt.
	format = 2

	// timePerKey is about how long etcd takes over each key of a range.
	timePerKey = 5 * time.Microsecond
	// Up to fewSegments, reading all their keys is as quick as asking for the revision and waiting for the watch.
	fewSegments = 200
	// Beyond fewRefreshes at once, the logs share one wait for the watch, in place of a read for each.
	fewRefreshes = 4
	// watchPatience is how long a sound watch may bring nothing on a busy machine.
	watchPatience = 25 * time.Millisecond
)

// A Store is one node's view of the metadata store.
type Store struct {
	// Cursors and Tokens may be used from any goroutine. On the loop, use Tokens through [Store.Aside].
	Cursors      *Cursors
	AccessTokens *AccessTokens
	// MaxSegments is how many segments all the chains together should have. See room.go.
	MaxSegments int
	// InitialVersion is the cluster version at which this node would found a cluster. Zero means the newest. Only tests set it.
	InitialVersion version.Version
	// OnTooOld, if set, is told that the mirror does not load because the cluster is below [version.Oldest].
	OnTooOld func(error)
	// Offload, if set, runs work away from the loop, and then done on it.
	Offload func(work, done func())
	// SaveRevocations, if set, returns once the node's disk has its [Revocations].
	SaveRevocations func(*loop.Task) error
	// Intact reports whether the disk is known to hold all that it has saved together with any of some nodes.
	Intact func(nodes []string) bool
	// OnCutOff, if set, is told away from the loop whether the node may be missing revocations. See hearsay.go.
	OnCutOff func(bool)

	kv       KV
	endpoint *rpc.Endpoint
	logger   *slog.Logger

	chains     map[string]*chain.Chain
	sorted     []*chain.Chain      // the same, in order of name
	versions   map[string]Revision // of chains, and of tombstones
	names      []string            // the keys of versions; only appended to
	tombstones map[string]tombstone
	fences     fenceTable
	staged     map[string][]Pair // segments that no head names yet
	// doubtStaged is set when a head has not fitted with what was staged for it. The next [Store.Sync] reads everything.
	doubtStaged bool
	// unrecorded has the logs whose entry in chains is one handover ahead of the store.
	unrecorded map[string]unrecorded
	admitted   []string
	nodes      map[string]Node
	present    []Node // for [Store.Nodes]
	drains     Drains
	drainsAt   Revision
	quotas     map[string]quotaRecord // by pattern
	// seen is a revision up to which the mirror has everything.
	seen          Revision
	loaded        bool
	onLoaded      loop.Signal
	advanced      loop.Signal // some version has, or seen
	onChain       []func(name string)
	onNodes       []func()
	onQuota       []func(string, Quota)
	onRestoration []func()
	onGarbage     []func(Bin)

	segments int // of all the chains

	tenantCache

	cursorMirror, tokenMirror *prefixMirror
	heardSums                 map[string]uint64      // of the last revocations from each node
	floorQueues               map[uint64]*floorQueue // by log

	lastShared []Garbage // nil until that bin has been listed

	clusterVersion   version.Version
	clusterVersionAt Revision // of its key
	onClusterVersion []func()

	etcdCluster   EtcdCluster
	onEtcdCluster []func()
	restoration   Restoration
	kept          keptMirror
	rollCall      rollCall

	attempts map[*loop.Task]*Attempt
	lastRead Revision

	// See convoy.go. Refreshing counts the calls of [Store.Refresh] that are under way.
	changes, probes, revisions, catchUps convoyLine
	refreshing                           int

	// These are from [Store.Guard].
	marks  Marks
	groups func() [][]string

	writeFailure error // see [Store.WriteFailure]
}

// New starts to mirror kv.
func New(e *rpc.Endpoint, kv KV, logger *slog.Logger) *Store {
	s := &Store{
		kv: kv, endpoint: e, logger: logger, MaxSegments: defaultMaxSegments, tenantCache: tenantCache{nameTallies: map[string]nameTally{}},
		chains: map[string]*chain.Chain{}, versions: map[string]Revision{}, nodes: map[string]Node{}, quotas: map[string]quotaRecord{},
		Cursors: new(Cursors), AccessTokens: new(AccessTokens), tombstones: map[string]tombstone{}, staged: map[string][]Pair{},
		unrecorded: map[string]unrecorded{}, floorQueues: map[uint64]*floorQueue{}, attempts: map[*loop.Task]*Attempt{}, heardSums: map[string]uint64{},
	}
	s.changes = convoyLine{loop: e.Loop, send: func(t *loop.Task, txn Txn) (Revision, error) { return s.kv.Commit(t, txn) }}
	s.probes = convoyLine{loop: e.Loop, send: s.writeProbe}
	s.revisions = convoyLine{loop: e.Loop, send: s.readRevision}
	s.catchUps = convoyLine{loop: e.Loop, send: s.awaitWatch}
	hintMethod.Handle(e, s.takeHint)
	syncMethod.Serve(e, s.serveSync)
	revokedMethod.Serve(e, s.serveRevoked)
	s.tokenMirror = &prefixMirror{store: s, prefix: accessPrefix, apply: s.AccessTokens.apply}
	s.OnAccessTokens(func() { s.tokenChanges++ })
	s.cursorMirror = &prefixMirror{store: s, prefix: cursorPrefix, apply: s.Cursors.apply}
	e.Go(s.mirror)
	e.Go(s.cursorMirror.run)
	e.Go(s.tokenMirror.run)
	return s
}

// OnChain calls f whenever the named log is made, changed or deleted.
func (s *Store) OnChain(f func(name string)) { s.onChain = append(s.onChain, f) }

// Chain returns the newest chain that this node has heard of, or nil.
func (s *Store) Chain(name string) *chain.Chain { return s.chains[name] }

// Chains returns every log's chain, in order of name.
func (s *Store) Chains() []*chain.Chain {
	return slices.Clone(s.sorted)
}

// Loaded reports whether the mirror has had all of the store, at some time.
func (s *Store) Loaded() bool { return s.loaded }

// Changes returns a number that stands still while the mirror's revision does, and no other node tells of a revocation.
func (s *Store) Changes() uint64 { return uint64(s.seen) + s.AccessTokens.Revocations().sum }

// AwaitLoaded waits until the mirror has been filled once.
func (s *Store) AwaitLoaded(t *loop.Task) {
	for !s.loaded {
		s.onLoaded.Wait(t)
	}
}

// Sync brings the whole mirror up to date, in one attempt.
func (s *Store) Sync(t *loop.Task) error {
	if s.loaded && !s.doubtStaged && s.segments > fewSegments {
		if reached, err := s.catchUps.call(t, Txn{}); reached != 0 || err != nil {
			return err
		}
	}
	since, anew := s.seen, s.doubtStaged
	if anew {
		since = 0
	}
	pairs, revision, err := s.kv.Range(t, livePrefix, since)
	if err != nil {
		return unreachable(err)
	}
	if !s.loaded {
		if err := s.refuseTooOld(pairs); err != nil {
			return err
		}
	}
	if anew {
		s.dropStaged(revision)
	}
	if err := s.absorb(pairs); err != nil {
		return err
	}
	s.seen, s.loaded = max(s.seen, revision), true
	s.onLoaded.Broadcast()
	return nil
}

// awaitWatch returns the store's present revision if the watch brings the mirror up to it, and otherwise zero. It does not if the watch is broken,
// or another program wrote last. A watch that is only behind is waited for while it advances: callers who gave up on it
// would each have etcd read every segment's key, which sets the watch back further.
func (s *Store) awaitWatch(t *loop.Task, _ Txn) (Revision, error) {
	revision, err := s.readRevision(t, Txn{})
	if err != nil {
		return 0, err
	}
	patience := watchPatience + time.Duration(s.segments)*timePerKey
	for end := t.Now().Add(patience); s.seen < revision && t.Now().Before(end); {
		seen := s.seen
		if s.advanced.WaitFor(t, end.Sub(t.Now())); s.seen > seen {
			end = t.Now().Add(patience)
		}
	}
	if s.seen < revision {
		return 0, nil
	}
	return revision, nil
}

// Refresh returns a log's chain as the store has it now, or nil, in one attempt.
//
// To find what is new among a log's keys, etcd reads them all. So this reads only the
// head, and gives the watch about as long as the rest would take to bring the news.
func (s *Store) Refresh(t *loop.Task, name string) (*chain.Chain, error) {
	if err := CheckName("log", name); err != nil {
		return nil, err
	}
	s.refreshing++
	defer func() { s.refreshing-- }()
	if s.refreshing > fewRefreshes && s.loaded && !s.doubtStaged {
		if reached, err := s.catchUps.call(t, Txn{}); err != nil {
			return nil, err
		} else if reached != 0 {
			s.lastRead = max(s.lastRead, reached)
			return s.chains[name], nil
		}
	}
	if c := s.chains[name]; c != nil {
		head, revision, err := s.kv.Range(t, headKey(name), s.versions[name])
		if err != nil {
			return nil, unreachable(err)
		}
		s.lastRead = max(s.lastRead, revision)
		behind := func() bool { return len(head) > 0 && s.versions[name] < head[0].Revision }
		for end := t.Now().Add(time.Duration(c.Segments.Len()) * timePerKey); behind() && t.Now().Before(end); {
			s.advanced.WaitFor(t, end.Sub(t.Now()))
		}
		if !behind() {
			return s.chains[name], nil
		}
	}
	pairs, revision, err := s.kv.Range(t, logPrefix+name+"/", s.versions[name])
	if err != nil {
		return nil, unreachable(err)
	}
	s.lastRead = max(s.lastRead, revision)
	err = s.absorb(pairs)
	return s.chains[name], err
}

// ErrUnreachable means that the store did not answer.
var ErrUnreachable = errors.New("the metadata store does not answer")

func unreachable(err error) error {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal
	}
	return fmt.Errorf("%w: %w", ErrUnreachable, err)
}

// Persist repeats an attempt until the store answers it.
func Persist(t *loop.Task, attempt func() error) error {
	backoff := loop.Backoff{Min: 2 * time.Millisecond, Max: 40 * time.Millisecond}
	for {
		if err := attempt(); !errors.Is(err, ErrUnreachable) {
			return err
		}
		backoff.Wait(t)
	}
}

func (s *Store) mirror(t *loop.Task) {
	backoff := loop.Backoff{Min: 10 * time.Millisecond, Max: 250 * time.Millisecond}
	for {
		err := s.Sync(t)
		if err == nil {
			backoff.Reset()
			s.announceGarbage(Unsorted, Shared, NodeBin(s.endpoint.Name)) // Only a watch brings news of it.
			s.kept.doubt()
			s.cursorMirror.interrupted()
			s.tokenMirror.interrupted()
			err = s.kv.Watch(t, s.seen, func(pairs []Pair) error {
				s.cursorMirror.watched(pairs)
				s.tokenMirror.watched(pairs)
				err := s.absorb(pairs)
				if err == nil && len(pairs) > 0 {
					s.seen = max(s.seen, pairs[0].Revision)
					s.advanced.Broadcast()
				}
				return err // Later changes build on this one, so the mirror starts again.
			})
		}
		s.logger.Debug("the mirror of the metadata is behind", "reason", err)
		backoff.Wait(t)
	}
}

// absorb merges pairs into the mirror. For each log that they mention, they must
// hold every key written between the mirror's version and their head's.
func (s *Store) absorb(pairs []Pair) error {
	var errs []error
	byLog := map[string][]Pair{}
	for _, pair := range pairs {
		if rest, ok := strings.CutPrefix(pair.Key, logPrefix); ok && pair.Value != nil {
			name, _, _ := strings.Cut(rest, "/")
			byLog[name] = append(byLog[name], pair)
		} else if strings.HasPrefix(pair.Key, nodePrefix) && pair.Value != nil {
			errs = append(errs, s.absorbNode(pair))
		} else if name, ok := strings.CutPrefix(pair.Key, admittedPrefix); ok && pair.Value != nil {
			s.absorbAdmitted(name)
		} else if pattern, ok := strings.CutPrefix(pair.Key, quotaPrefix); ok && pair.Value != nil {
			errs = append(errs, s.absorbQuota(pattern, pair))
		} else if strings.HasPrefix(pair.Key, fencePrefix) && pair.Value != nil {
			errs = append(errs, s.absorbFences(pair))
		} else if pair.Key == drainsKey && pair.Value != nil {
			errs = append(errs, s.absorbDrains(pair))
		} else if pair.Key == rollCallKey && pair.Value != nil {
			s.absorbRollCall(pair)
		} else if pair.Key == clusterVersionKey && pair.Value != nil {
			errs = append(errs, s.absorbClusterVersion(pair))
		} else if pair.Key == etcdClusterKey && pair.Value != nil {
			errs = append(errs, s.absorbEtcdCluster(pair))
		} else if pair.Key == restorationKey && pair.Value != nil {
			errs = append(errs, s.absorbRestoration(pair))
		} else if strings.HasPrefix(pair.Key, deadPrefix) && pair.Value != nil {
			s.announceGarbage(binOf(pair.Key))
		} else if strings.HasPrefix(pair.Key, keptPrefix) {
			if s.kept.doubt(); pair.Value == nil {
				s.announceGarbage(Shared)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byLog)) {
		staged := len(s.staged[name]) > 0
		if err := s.absorbChain(name, byLog[name]); err != nil {
			errs, s.doubtStaged = append(errs, err), s.doubtStaged || staged
		}
	}
	err := errors.Join(errs...)
	if err != nil {
		s.logger.Error("the metadata store holds something that this version cannot read", "error", err)
	}
	return err
}

func encode(value any) []byte {
	b, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return append([]byte{'0' + format}, b...)
}

func decode(pair Pair, value any) error {
	if len(pair.Value) == 0 || !readable(int(pair.Value[0])-'0') {
		return fmt.Errorf("%s has format %.1q, and this version knows %d", pair.Key, pair.Value, formatAt(version.Newest))
	}
	if err := json.Unmarshal(pair.Value[1:], value); err != nil {
		return fmt.Errorf("%s: %w", pair.Key, err)
	}
	return nil
}

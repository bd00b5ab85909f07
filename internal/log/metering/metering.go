// Package metering counts what logs use of their quotas, and tells their sequencers which appends to refuse.
//
// The logs under one quota may have sequencers on every node, and no append may wait for another node or for the metadata store.
// So every node keeps its own account of each quota. It charges that at once for what its own sequencers admit (meter.go), and
// a moment later for what the other nodes' have (exchange.go). No node leads, so a failover has no account to move.
// With or without quotas, those who store most are refused before the disks are full (disks.go).
package metering

import (
	"container/list"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A Ledger is one node's accounts of all the quotas.
type Ledger struct {
	// OnMeter is called when a log that had no quota gets one.
	OnMeter func(*virtuallog.Log)
	// Disk is this node's.
	Disk *disk.Store

	endpoint    *rpc.Endpoint
	incarnation uint64
	logs        *virtuallog.Logs
	accounts    map[string]*account // by pattern
	meters      map[*virtuallog.Log]*Meter
	health      *health.Table
	disks       disks
	members     members

	// changed has the meters that this node's sequencers have moved, in the order of their versions. The last has this version.
	changed list.List
	version uint64
	peers   map[string]*peer
	polling *loop.Task
}

// Use is a quota, and what its logs use of it in the whole cluster.
type Use struct {
	Pattern string
	metastore.Quota
	Logs         int
	Stored, Rate uint64
	// Refusals counts those of this node's sequencers.
	Refusals uint64
}

// An account is a node's count for one quota.
type account struct {
	Use
	// older is the sum of its meters'.
	older uint64
	// debt is the bytes that had been appended and that the rate had not yet paid for, as of the time paid.
	debt float64
	paid time.Time
	// rateSet is when this node heard of the present limit on the rate.
	rateSet time.Time
	recent  fading
}

// shownOver is about how far back the rate in a [Use] looks.
const shownOver = 3 * time.Second

// New returns a node's ledger.
func New(e *rpc.Endpoint, incarnation uint64, logs *virtuallog.Logs, peers *health.Table) *Ledger {
	l := &Ledger{
		endpoint: e, incarnation: incarnation, logs: logs, health: peers,
		accounts: map[string]*account{}, meters: map[*virtuallog.Log]*Meter{}, peers: map[string]*peer{},
	}
	logs.OnChange(l.logChanged)
	logs.Store.OnQuota(l.quotaChanged)
	readingsMethod.Handle(e, l.serveReadings)
	return l
}

// Meter returns nil for a log that has no quota, while the disks have ample room.
func (l *Ledger) Meter(log *virtuallog.Log) *Meter { return l.meters[log] }

// Patterns lists those of all the quotas, in order.
func (l *Ledger) Patterns() []string { return slices.Sorted(maps.Keys(l.accounts)) }

// Use returns that of the quota with a pattern. It has no limits if there is no such quota.
func (l *Ledger) Use(pattern string) Use {
	a := l.accounts[pattern]
	if a == nil {
		return Use{Pattern: pattern}
	}
	a.Rate = uint64(a.recent.add(0, l.endpoint.Now(), shownOver) / shownOver.Seconds())
	return a.Use
}

func (l *Ledger) quotaChanged(pattern string, q metastore.Quota) {
	a, existed := l.accounts[pattern]
	exists := q != metastore.Quota{}
	if !existed {
		a = &account{Use: Use{Pattern: pattern}}
	}
	if a.BytesPerSecond != q.BytesPerSecond { // A low rate would take hours to pay for one second of a high one.
		a.debt, a.rateSet = 0, l.endpoint.Now()
	}
	if a.Quota, l.accounts[pattern] = q, a; !exists {
		delete(l.accounts, pattern)
	}
	if exists == existed {
		return
	}
	if prefix, open := strings.CutSuffix(pattern, "*"); !open {
		l.bind(l.logs.Get(pattern))
	} else {
		l.bindPrefix(prefix)
	}
	l.startPolling()
}

func (l *Ledger) bindPrefix(prefix string) {
	for _, c := range l.logs.Store.Chains() {
		if strings.HasPrefix(c.Name, prefix) {
			l.bind(l.logs.Get(c.Name))
		}
	}
}

// counts reports whether any log may have a meter.
func (l *Ledger) counts() bool { return len(l.accounts) > 0 || l.disks.account != nil }

func (l *Ledger) startPolling() {
	if l.counts() && !l.polling.Running() {
		l.polling = l.endpoint.Go(l.poll)
	}
}

func (l *Ledger) logChanged(log *virtuallog.Log) {
	if m := l.meters[log]; m != nil && !log.Deleted {
		m.recount()
	} else if l.counts() {
		l.bind(log)
	}
}

// bind makes a log count towards exactly the quotas that cover it.
func (l *Ledger) bind(log *virtuallog.Log) {
	if log == nil {
		return
	}
	switch m, accounts := l.meters[log], l.covering(log); {
	case m != nil:
		if m.moveTo(accounts); len(accounts) == 0 {
			m.unlist()
			delete(l.meters, log)
		}
	case len(accounts) > 0:
		m = &Meter{ledger: l, log: log, made: l.endpoint.Now()}
		l.meters[log] = m
		m.moveTo(accounts)
		m.recount()
		l.OnMeter(log)
	}
}

// covering returns the accounts of a log's quotas, the narrowest first.
func (l *Ledger) covering(log *virtuallog.Log) (accounts []*account) {
	if log.Deleted {
		return nil
	}
	name := log.Name()
	if a := l.accounts[name]; a != nil {
		accounts = append(accounts, a)
	}
	for n := len(name); n >= 0; n-- {
		if a := l.accounts[name[:n]+"*"]; a != nil {
			accounts = append(accounts, a)
		}
	}
	if l.disks.account != nil {
		accounts = append(accounts, l.disks.account)
	}
	return accounts
}

package engine

import (
	"iter"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A Log is the handle through which the servers append to one log, check its tail and read it. It hides
// which parts of the engine do that work, and what they keep in memory for the log.
//
// Any goroutine may keep a Log, and compare it with another: two are equal if they stand for the same log,
// and not only the same name. The zero Log stands for none. The methods must be called on the loop.
type Log struct {
	engine *Engine
	log    *virtuallog.Log
}

// Log returns the log of a name, if this node has heard of one.
func (e *Engine) Log(name string) (_ Log, known bool) {
	if log := e.Logs.Get(name); log != nil {
		return Log{e, log}, true
	}
	return Log{}, false
}

// LatestLog asks the metadata store which log has a name now.
func (e *Engine) LatestLog(t *loop.Task, name string) (Log, error) {
	log, err := e.Logs.Latest(t, name)
	if err != nil {
		return Log{}, err
	}
	return Log{e, log}, nil
}

// Name returns the log's name.
func (l Log) Name() string { return l.log.Name() }

// Chain returns the newest version of the log's chain that this node knows.
func (l Log) Chain() *chain.Chain { return l.log.Chain }

// Deleted reports whether this node has heard that the log was deleted.
func (l Log) Deleted() bool { return l.log.Deleted }

// CheckAppender fails if the log's policy shuts a caller out. That only spares the log a record: this
// node's view may be old, so the sequencer judges the rest. See reserve.go.
func (l Log) CheckAppender(isAdmin bool) error {
	if !isAdmin && l.log.Chain.Policy.AdminsOnly && !l.log.Deleted {
		return api.Errorf(api.Error_FORBIDDEN, "log %q belongs to a database, so to append to it takes admin on the log", l.log.Name())
	}
	return nil
}

// Is fails if the reference is to another log of the same name.
func (l Log) Is(ref Ref) error { return ref.Check(l.log) }

// Append is [gateway.Gateway.Append] for this log.
func (l Log) Append(records []batch.Record, done func([]dedup.Answer, error)) {
	l.engine.Gateway.Append(l.log, records, done)
}

// Submit is [gateway.Gateway.Submit] for this log.
func (l Log) Submit(r *gateway.Request) { l.engine.Gateway.Submit(l.log, r) }

// Ask is [gateway.Gateway.Ask] for this log.
func (l Log) Ask(r *gateway.Request) { l.engine.Gateway.Ask(l.log, r) }

// CheckTail is [gateway.Gateway.CheckTail] for this log.
func (l Log) CheckTail(done func(*sequencer.Tail, error)) { l.engine.Gateway.CheckTail(l.log, done) }

// TailForAppend makes the tail check that an append without a token needs first. If the check fails, so has the append,
// and the gateway's metrics count it.
func (l Log) TailForAppend(t *loop.Task) (*sequencer.Tail, error) {
	tail, err := l.engine.Gateway.Tail(t, l.log)
	if err != nil {
		l.engine.Gateway.CountUnsent(l.log, err)
	}
	return tail, err
}

// Read is [gateway.Gateway.Read] for this log.
func (l Log) Read(t *loop.Task, r gateway.Range) iter.Seq2[gateway.Chunk, error] {
	return l.engine.Gateway.Read(t, l.log, r)
}

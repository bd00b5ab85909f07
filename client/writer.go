package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/window"
	"github.com/switchyard-log/switchyard/internal/process/prefetch"
)

// A Batch is entries that get consecutive positions, all of them or none.
type Batch struct {
	// Entries may be empty, to raise the fence or check a condition.
	Entries [][]byte
	// Tags has one for each entry, or none if all are 0. A reader can ask for the entries of some tags: see [WithTags].
	Tags []uint64
	// ExpectTail, if set, fails the batch with [ErrWrongTail] unless it is the tail.
	ExpectTail *uint64
	// Fence fails the batch with [ErrFenced] if it is below the log's fence, and
	// otherwise raises the log's fence to it.
	// Raising it takes the fence grant, or the batch fails with [ErrForbidden].
	Fence uint64
	// Generation is the one that Fence belongs to, which [Log.Bounds] gives. It is 0
	// until [Log.ResetFence] is called, and a batch of any other fails with [ErrFenced].
	// A batch with neither is of the generation in which its pipelined writer began: see [InGeneration].
	Generation uint64
}

// A Writer appends to one log, in order and at most once, with many appends in
// flight. It holds each until it is answered, through swaps and the loss of
// nodes, for as long as that takes: only Close makes it give up.
//
// Batches land in the order in which their Sends returned, perhaps with other
// writers' between them. A writer is a pipeline, which stops for good at its first failure:
// the batches behind that one fail with [ErrStopped], as does every later Send, and every
// [Writer.Flush] returns the failure. To go on, take another writer from [Writer.Resume].
// (After [ErrExpired], those that had been sent already fail with [ErrUnknown] instead, and a [Named] writer's others with ErrExpired.)
// So batches that each expect the tail which the last one leaves make a write-ahead
// log without holes. See [Independent] for the alternative. Sends with the same fence may have been joined under one token, and then
// fail with the same error. But of those that expect a tail only the first fails a condition, and the rest are stopped.
//
// A pipeline keeps to the log in which it began. Once that is deleted it fails with [ErrNoSuchLog], even if another log has the name.
type Writer struct {
	*writer
	// failure is that of the first batch that failed, and is never cleared. The lock guards it.
	failure error
	// uncompared is set while a batch that got [ErrAlreadyLanded] may not be the one that landed. The lock guards it.
	uncompared error
	// gaveUp is set once a writer with [FailIfRefused] has failed its whole queue. The lock guards it.
	gaveUp error
}

// A writer is what a [Writer] shares with those that resume it.
type writer struct {
	log                *Log
	name               string
	named, independent bool
	failsIfRefused     bool
	epoch              *uint64 // if the caller chose it
	onlyLog            uint64  // likewise
	limit              int

	ctx    context.Context // ends at Close
	cancel context.CancelFunc
	calls  context.Context // ends a while later: see [Writer.Close]
	hangUp context.CancelFunc
	wake   chan struct{} // there may be something to open a stream for
	exited chan struct{}

	// Who the log knows this writer as, and which log that is; nil while it needs an epoch.
	// Only the writer's own goroutine touches these, except that others may read them under the lock.
	identity *api.Writer
	logID    uint64
	// renewedAt is the first sequence number of the identity's epoch.
	renewedAt uint64

	mu sync.Mutex
	// closed is set by Close, and soon after the client is closed. An append looks here and not at ctx, which lies elsewhere in memory.
	closed    bool
	footprint [10]prefetch.Span // of a send: see [appendStream.noteFootprint]
	queue     queue
	stream    *appendStream // the one that is open, if any
	router    *router       // nil until the writer is heavy enough to have its own
	// Sends accepted, and those whose done has returned.
	accepted, finished uint64
	activity           activity
	patience           patience
	receipts           receipts
	replay             replay
	// Closed when either of queue.memory and finished moves; nil if nobody waits.
	progress chan struct{}
	alarm    *time.Timer // see wakeAfter
	alarmSet bool
	// The log remembers the writer for at least window after lastUse.
	lastUse time.Time
	window  time.Duration
	checked time.Time // when the writer last sent something whose answer showed that the log knew it
	// These say whether the nodes can bind a stream, and keep tags. Only the writer's goroutine uses them.
	binds, takesTags bool
	// newest is the last Writer that was made of this one. All the earlier ones have failed.
	newest *Writer
}

// A WriterOption configures a [Writer].
type WriterOption func(*Writer)

// Named gives the writer's Sends the tokens (name, firstSequence), (name,
// firstSequence+1) and so on. A Send that returns an error uses none, and nor does
// one that is stopped by a failed condition, or fails before it has reached the log.
//
// A program that restarts can then send the same batches again: those that landed
// get their old positions, or [ErrAlreadyLanded] if the log no longer keeps those. If it cannot
// tell whether they landed, because one of the writer's conditions has failed since, they get [ErrExpired].
// That holds for the log's deduplication window after the writer's last append. Later, the log may have
// forgotten the name, and a new writer of it then fails with [ErrExpired]. One that is still running goes on, unless the log
// has come to need epochs: see [WithEpoch]. A name starts at sequence 0, and must have one writer at a time.
// Without this option a writer makes its own tokens, which last as long as it does,
// and costs the cluster less.
//
// That is why it is off, by an amount that was not measured alone. Use it when a restarted program must send batches again. See
// journal/deduplication.md.
func Named(name string, firstSequence uint64) WriterOption {
	return func(w *Writer) {
		w.named, w.name, w.queue.confirmed = true, name, firstSequence
		w.queue.join, w.queue.sequence, w.queue.pipelineStart = false, firstSequence, firstSequence
	}
}

// WithEpoch gives a [Named] writer an epoch, which the program took from [Log.Bounds] before
// it first sent any batch that it may send again, and has kept across its restarts. A log that
// can no longer tell new names from old ones takes only writers that have one. Once the log has forgotten
// the writer, every batch fails with [ErrExpired], and the program must read the log and take a new epoch.
//
// It is off because the program must store the epoch. Use it for named writers of a log that has had over a million names, or
// an accepted loss. It gains no speed. See journal/bugs/late-retry-lands-twice.md.
func WithEpoch(epoch uint64) WriterOption {
	return func(w *Writer) { w.epoch = &epoch }
}

// Independent makes each batch land or fail by itself, for a writer that unrelated
// callers share. [Writer.Flush] still fails once any has. Such a writer also goes on to a later log of the same name, with
// the batches that cannot have reached the deleted one. The others fail with [ErrUnknown].
//
// It is off because a failed batch would leave a hole in a write-ahead log. Use it when the batches do not depend on each
// other. No gain in speed was measured. See journal/deduplication.md.
func Independent() WriterOption {
	return func(w *Writer) { w.independent = true }
}

// FailIfRefused makes a node's refusal final, as at a quota: the writer's batches fail with [ErrRefused],
// or with [ErrUnknown] if they may have landed, and are not sent again. The writer then stops, even if it is [Independent].
//
// It is off because the caller must then retry and back off. Use it in a proxy whose own callers retry, and may give
// a batch up while the proxy still holds it. It gains no speed. See journal/bugs/kafka-timeout-repeats-neighbours.md.
func FailIfRefused() WriterOption {
	return func(w *Writer) { w.failsIfRefused = true }
}

// OnlyLog keeps the writer to the log whose ID [Log.Bounds] gave. Once that log is
// deleted, every batch fails with [ErrNoSuchLog], even if another log has its name.
//
// It is off because the caller must first learn the ID. Use it when the batches mean something only in that log, as a
// database's do. It gains no speed. See journal/clients-under-faults.md.
func OnlyLog(id uint64) WriterOption {
	return func(w *Writer) { w.onlyLog = id }
}

// InGeneration gives a generation to the batches that have neither a fence nor a generation. Without it they are of the
// one in which the pipeline began, so this is the only way to insist on generation 0 at fence 0.
func InGeneration(number uint64) WriterOption {
	return func(w *Writer) { w.queue.generation = generation{number, true} }
}

// BufferBytes sets how much the writer holds unanswered before Send blocks, by
// default 64 MiB. It may go over by one batch. An idle writer holds nothing.
func BufferBytes(n int) WriterOption {
	return func(w *Writer) { w.limit = max(n, 1) }
}

// NewWriter returns a new writer, which must be closed. It does not block.
func (l *Log) NewWriter(opts ...WriterOption) *Writer {
	w := &Writer{writer: &writer{
		log: l, onlyLog: l.id, limit: 64 << 20, queue: queue{join: true, window: window.Window{Spacing: requestSpacing, MaxBytes: maxSentBytes}},
		wake: make(chan struct{}, 1), exited: make(chan struct{}),
	}}
	w.newest = w
	for _, opt := range opts {
		opt(w)
	}
	if !w.named {
		w.epoch = nil
	}
	w.queue.chain, w.queue.batches = !w.independent, w.queue.few[:0]
	w.calls, w.hangUp = context.WithCancel(l.client.ctx)
	w.ctx, w.cancel = context.WithCancel(w.calls)
	if !l.client.spawn(w.run) {
		w.closed = true
		close(w.exited)
	}
	return w
}

// Send queues a batch and returns without waiting for its answer. It copies the
// entries, so the caller may reuse them at once. It blocks while the buffer is
// full, and ctx bounds only that wait: a queued batch cannot be taken back.
//
// If Send returns an error, the batch is not appended and done is not called.
// Otherwise done, unless nil, is called exactly once, with the position of the
// first entry or with an error. The calls come one at a time, in order, from
// one of the client's goroutines or from Close, so a slow one delays the rest. They may use TrySend,
// but not the writer's methods that block. In a process with over 500 writers, the first of a writer's
// calls that are slow may delay other writers' too, by up to 10 ms.
func (w *Writer) Send(ctx context.Context, b Batch, done func(position uint64, err error)) error {
	if err := b.checkSize(); err != nil {
		return err
	}
	for ctx.Err() == nil {
		full, err := w.offer(b, done)
		if full == nil {
			return err
		}
		select {
		case <-full:
		case <-ctx.Done():
		}
	}
	return because(api.Errorf(api.Error_REFUSED, "the batch was not sent: %v", ctx.Err()), ctx.Err())
}

// TrySend is [Writer.Send], but fails with [ErrRefused] instead of blocking.
func (w *Writer) TrySend(b Batch, done func(position uint64, err error)) error {
	if err := b.checkSize(); err != nil {
		return err
	}
	full, err := w.offer(b, done)
	if full != nil {
		return errFull
	}
	return err
}

var errFull = api.Errorf(api.Error_REFUSED, "the writer's buffer is full: try again later")

func (b Batch) checkSize() error {
	if len(b.Tags) > 0 && len(b.Tags) != len(b.Entries) {
		return api.Errorf(api.Error_INVALID, "%d entries cannot have %d tags: give one for each, or none", len(b.Entries), len(b.Tags))
	}
	size := 0
	if anyTag(b.Tags) {
		size = api.TagBytes(len(b.Tags))
	}
	for _, entry := range b.Entries {
		size += len(entry)
	}
	if size > api.MaxBatchBytes || len(b.Entries) > api.MaxBatchEntries {
		return api.Errorf(api.Error_TOO_LARGE, "a batch of %d entries and %d bytes is over the limit of %d entries and %d bytes",
			len(b.Entries), size, api.MaxBatchEntries, api.MaxBatchBytes)
	}
	return nil
}

// offer queues the batch, or returns a channel that says when to try again.
func (w *Writer) offer(b Batch, done func(uint64, error)) (full <-chan struct{}, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.queue.quiet {
		prefetch.Of(w.writer).Fetch()
		prefetch.All(w.footprint[:])
	}
	if w.closed {
		return nil, ErrClosed
	}
	if w.failure != nil && !w.independent {
		return nil, w.behind(w.failure)
	}
	if w.gaveUp != nil {
		return nil, w.behind(w.gaveUp)
	}
	if w.queue.memory() >= w.limit {
		return w.nextProgress(), nil
	}
	w.queue.push(b, done)
	w.accepted++
	now := time.Now()
	if w.queue.quiet || w.queue.window.Len() == 0 {
		w.queue.quiet = w.activity.quiet(now, w.accepted)
	}
	w.sendIfReady(now)
	return nil, nil
}

// Append sends a batch and waits for its answer. If ctx ends after the batch is
// queued, it fails with [ErrUnknown], and the writer goes on trying: [Writer.Flush] tells how that ends.
func (w *Writer) Append(ctx context.Context, b Batch) (position uint64, err error) {
	w.mu.Lock()
	r := w.receipts.take()
	w.mu.Unlock()
	if err = w.Send(ctx, b, r.done); err == nil {
		select {
		case err = <-r.failure:
			position = r.position
		case <-ctx.Done(): // The receipt stays with the batch, which is still to be answered.
			return 0, w.log.client.gaveUp(ctx)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.receipts.put(r)
	return position, err
}

// Flush waits until every batch sent before the call has had its done called, and returns nil only if all have landed.
// Once a batch of this writer has failed, every Flush returns that first failure, whoever sent the batch and whoever has
// been told of it. Other batches may have landed, and only their done says which.
//
// [ErrAlreadyLanded] stops nothing, but Flush returns it until the log has compared all the batches that got it with
// those that used their tokens. If some differ, Flush returns [ErrTokenReused]. The log compares them at the last
// of them, and only if the replay began where the name or its latest run did. [Writer.Resume] goes on without that.
func (w *Writer) Flush(ctx context.Context) error {
	w.mu.Lock()
	for target := w.accepted; w.finished < target; w.mu.Lock() {
		progress := w.nextProgress()
		w.mu.Unlock()
		select {
		case <-progress:
		case <-ctx.Done():
			return w.log.client.gaveUp(ctx)
		}
	}
	defer w.mu.Unlock()
	return cmp.Or(w.failure, w.uncompared)
}

func (w *writer) nextProgress() <-chan struct{} {
	if w.progress == nil {
		w.progress = make(chan struct{})
	}
	return w.progress
}

// finish records that the Sends of these batches have had their done called, and recycles the batches. The lock is held.
func (w *writer) finish(batches []*batch) {
	for _, b := range batches {
		w.finished += uint64(len(b.sends))
		b.recycle()
	}
	if w.progress != nil {
		close(w.progress)
		w.progress = nil
	}
}

// run is the writer's goroutine. It runs one stream after another. Every call of a done but
// those of Close is made by it, or for it while it waits in [direct.Stream.Serve].
func (w *writer) run() {
	defer w.makeWay()
	defer w.failAll(unknownOutcome(ErrClosed))
	defer func() {
		w.mu.Lock()
		w.closed = true
		w.mu.Unlock()
		if w.router != nil {
			w.router.close()
		}
	}()
	var retry retrier
	for w.awaitPredecessor(); w.awaitWork(); {
		var to *conn
		earlier := w.identity
		err := w.ensureEpoch()
		if err == nil {
			to, err = w.acquire()
		}
		if err != nil {
			if w.ctx.Err() == nil {
				w.failAll(err)
			}
			continue
		}
		to.awaitStart(w.ctx, &retry)
		s := &appendStream{w: w, conn: to, retry: &retry, renewed: w.identity != earlier}
		retry.await(w.ctx, &w.log.appendRetries, w.afterStream(s, s.run()))
	}
}

// acquire returns the connection for the next stream. A heavy writer does not wait for one of its own, which may be out of reach.
func (w *writer) acquire() (*conn, error) {
	if w.router != nil {
		if own := w.router.current(); own != nil {
			return own, nil
		}
	}
	return w.log.client.router.acquire(w.ctx)
}

// awaitWork reports whether there is something to send, or else the writer is closed.
func (w *writer) awaitWork() bool {
	for w.ctx.Err() == nil {
		w.mu.Lock()
		ready := w.queue.ready(time.Now())
		w.mu.Unlock()
		if ready {
			return true
		}
		select {
		case <-w.wake:
		case <-w.ctx.Done():
		}
	}
	return false
}

// afterStream acts on why a stream ended, and returns how long to wait before the next.
func (w *writer) afterStream(s *appendStream, why error) time.Duration {
	if w.ctx.Err() != nil || errors.Is(why, errMoving) || errors.Is(why, errRestart) {
		return 0
	}
	if errors.Is(why, errSpent) {
		w.dropIdentity()
		s.retry.failures++
		return backoff(s.retry.failures - 1)
	}
	e := final(why)
	if refusal := named(why); w.failsIfRefused && refusal.Code == api.Error_REFUSED {
		e = refusal
	}
	if e == nil {
		return s.retry.failed(s.conn, why)
	}
	// A stream ends with EXPIRED if its node has only a copy of the writer's log.
	if (e.Code == api.Error_NO_SUCH_LOG || e.Code == api.Error_EXPIRED) && w.independent && !w.named {
		w.failUnresolved(e)
		return w.afterStream(s, errSpent)
	}
	w.failAll(e)
	w.dropIdentity() // Its sequence may now have a gap.
	return 0
}

// failAll fails every batch in the queue, which stops a pipeline. No stream is running.
func (w *writer) failAll(err error) {
	w.mu.Lock()
	err = w.uncertainIfNamed(err)
	if w.failsIfRefused { // A Send that raced with this would take the token of a batch that its caller means to retry.
		w.newest.gaveUp = err
	}
	failed := w.queue.abandon(err, err)
	if len(failed) > 0 {
		w.fail(failed[0].err)
	}
	w.mu.Unlock()
	w.report(failed)
}

// failUnresolved fails the batches that may have landed in a log that is now deleted.
// A reader may have seen them there, so they must not land again in the next.
func (w *writer) failUnresolved(err error) {
	w.mu.Lock()
	var failed []*batch
	for w.queue.unresolved() {
		b := w.queue.pop(time.Now())
		b.err = unknownOutcome(err)
		w.fail(b.err)
		failed = append(failed, b)
	}
	w.mu.Unlock()
	w.report(failed)
}

// report gives failed batches, which have left the queue, their answers.
func (w *writer) report(failed []*batch) {
	for _, b := range failed {
		b.finish()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.finish(failed)
}

//! Appending in order and at most once, with many appends in flight.

mod identity;
mod queue;
mod receipt;
mod replay;
mod shortcut;
mod stream;
mod wire;

use std::{
    fmt,
    sync::{Arc, Mutex, MutexGuard},
};

use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

pub use self::receipt::Receipt;
use self::{
    identity::Identity,
    queue::{Pipeline, Queue},
    stream::Attempt,
};
use crate::{Batch, Error, Result, api::error::Code, log::Target};

/// The options of a [`Writer`].
#[derive(Clone, Debug)]
#[must_use]
pub struct WriterOptions {
    name: Option<String>,
    sequence: u64,
    epoch: Option<u64>,
    independent: bool,
    buffer_bytes: usize,
}

impl Default for WriterOptions {
    fn default() -> Self {
        Self { name: None, sequence: 0, epoch: None, independent: false, buffer_bytes: 64 << 20 }
    }
}

impl WriterOptions {
    /// Gives the sends the tokens (`name`, `sequence`), (`name`, `sequence + 1`) and so on.
    ///
    /// A program that restarts can then send the same batches again, and those that landed get their old positions.
    /// A name starts at sequence 0, and must have one writer at a time. Once the log has forgotten a name, a new writer
    /// of that name fails with `Expired`. Without a name, the tokens last as long as the writer does.
    pub fn named(self, name: impl Into<String>, sequence: u64) -> Self {
        Self { name: Some(name.into()), sequence, ..self }
    }

    /// Gives a named writer the epoch that [`Log::bounds`](crate::Log::bounds) gave before any of its tokens was first
    /// sent. A log that can no longer tell new names from forgotten ones takes only writers that have an epoch.
    pub fn epoch(self, epoch: u64) -> Self {
        Self { epoch: Some(epoch), ..self }
    }

    /// Lets each batch land or fail by itself. Without a name, the writer also goes on to a later log of the same name.
    // It is off because a failed batch would leave a hole in a write-ahead log. Turn it on when batches do not depend
    // on each other. No gain in speed was measured. See journal/deduplication.md.
    pub fn independent(self) -> Self {
        Self { independent: true, ..self }
    }

    /// Has sends wait while the writer holds this much unanswered. The default is 64 MiB.
    pub fn buffer_bytes(self, bytes: usize) -> Self {
        Self { buffer_bytes: bytes.max(1), ..self }
    }
}

/// Appends to one log. It holds each batch until that is answered, for as long as it takes.
///
/// Batches land in the order in which their sends returned, perhaps with other writers' between them. A writer is a
/// pipeline, which stops for good at its first failure: the batches behind that one fail with `Stopped`, as does every
/// later send, and every [`flush`](Self::flush) returns the failure. To go on, take another writer from
/// [`resume`](Self::resume). So batches that each expect the tail which the last one leaves make a write-ahead log
/// without holes.
///
/// Dropping a writer stops it at once, so flush it first. What is unanswered fails with `Unknown`.
pub struct Writer {
    shared: Arc<Shared>,
    task: Arc<Task>,
    pipeline: Pipeline,
}

/// Ends the writer's task once a writer and all that resume it have been dropped.
struct Task {
    shared: Arc<Shared>,
}

/// What the callers share with the writer's task.
struct Shared {
    target: Arc<Target>,
    /// The only log that the writer may append to, or zero.
    only_log: u64,
    options: WriterOptions,
    state: Mutex<State>,
    /// Tells the task that the queue is no longer empty.
    queued: Notify,
    /// Tells the callers that batches have left the queue.
    answered: Notify,
}

struct State {
    queue: Queue,
    identity: Identity,
    attempt: Attempt,
    /// A send starts it, and it ends by itself once the writer is idle.
    running: Option<AbortOnDropHandle<()>>,
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Waits until so many batches have been answered that a condition holds.
    async fn until(&self, holds: impl Fn(&Queue) -> bool) -> Result<()> {
        loop {
            let answered = self.answered.notified();
            if holds(&self.lock().queue) {
                return Ok(());
            }
            answered.await;
        }
    }
}

impl Writer {
    pub(crate) fn new(target: Arc<Target>, only_log: u64, options: WriterOptions) -> Self {
        let state = State {
            queue: Queue::new(&options),
            identity: Identity::default(),
            attempt: Attempt::default(),
            running: None,
        };
        let (state, queued, answered) = (Mutex::new(state), Notify::new(), Notify::new());
        let shared = Arc::new(Shared { target, only_log, options, state, queued, answered });
        let pipeline = shared.lock().queue.resume();
        Self { task: Arc::new(Task { shared: shared.clone() }), shared, pipeline }
    }

    /// Whether the writer is at rest, and its log need no longer keep its name.
    pub(crate) fn outlived_window(&self) -> bool {
        let state = self.shared.lock();
        state.queue.is_empty() && state.identity.outlived_window()
    }

    /// Queues a copy of a batch, and returns a receipt for its position. It waits only while the buffer is full.
    ///
    /// If it fails, or its future is dropped, the batch is not appended and uses no token.
    pub async fn send(&self, batch: impl Into<Batch>) -> Result<Receipt> {
        let batch = batch.into();
        let (shared, size) = (&self.shared, batch.checked_size()?);
        let router = &shared.target.router;
        tokio::task::coop::consume_budget().await; // A loop of sends must let the connection run.
        let has_room = |queue: &Queue| queue.memory() < shared.options.buffer_bytes;
        let try_push = || {
            let mut state = shared.lock();
            if let Some(failure) = self.pipeline.get().filter(|_| !shared.options.independent) {
                return Some(Err(state.queue.behind(failure)));
            }
            if !has_room(&state.queue) {
                return None;
            }
            if state.queue.is_empty() {
                shared.queued.notify_one();
            }
            let receipt = state.queue.push(&batch, size);
            state.wake_sender();
            state
                .running
                .get_or_insert_with(|| AbortOnDropHandle::new(router.runtime.spawn(stream::run(shared.clone()))));
            Some(Ok(receipt))
        };
        if let Some(pushed) = try_push() {
            return pushed;
        }
        let waiting = router.in_time(async {
            loop {
                shared.until(has_room).await?;
                if let Some(pushed) = try_push() {
                    return Ok(pushed);
                }
            }
        });
        waiting.await.map_err(|error| {
            Error::new(Code::Refused, format!("the batch was not sent, because the writer's buffer is full: {error}"))
        })?
    }

    /// Sends a batch, and returns the position of its first entry once it is durable.
    ///
    /// If the future is dropped or times out, the batch may still land, whole and at most once.
    pub async fn append(&self, batch: impl Into<Batch>) -> Result<u64> {
        let receipt = self.send(batch).await?;
        self.shared.target.router.in_time(async { Ok(receipt.await) }).await?
    }

    /// Waits until every batch sent so far has its answer, and succeeds only if all have landed. Dropping the future
    /// changes nothing.
    ///
    /// Once a batch of this writer has failed, every flush returns that first failure, whoever sent the batch and
    /// whoever has been told of it. Other batches may have landed, and only their receipts say which.
    ///
    /// `AlreadyLanded` stops nothing, but a flush returns it until the log has compared all the batches that got it
    /// with those that used their tokens. If some differ, it returns `TokenReused`. The log compares them at the last
    /// of them, and only if the replay began where the name or its latest run did. [`Self::resume`] goes on without
    /// that.
    pub async fn flush(&self) -> Result<()> {
        let sends = self.shared.lock().queue.pushed;
        self.shared.target.router.in_time(self.shared.until(|queue| queue.popped >= sends)).await?;
        let state = self.shared.lock();
        self.pipeline.get().or(state.queue.uncompared.as_ref()).cloned().map_or(Ok(()), Err)
    }

    /// Returns a writer that goes on after this one's failure, in the same log and generation, and with the next
    /// unused token. Neither stops until both have been dropped.
    ///
    /// This writer stays failed. So a task that still uses it can neither send past a failure that it has not seen,
    /// nor have a flush succeed because another task has dealt with that failure.
    #[must_use = "this writer stays failed, and only the one that is returned goes on"]
    pub fn resume(&self) -> Self {
        Self { shared: self.shared.clone(), task: self.task.clone(), pipeline: self.shared.lock().queue.resume() }
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        if let Ok(mut state) = self.shared.state.lock() {
            let dropped = Error::unknown("the writer was dropped");
            state.queue.fail_all(&dropped, &dropped);
            state.end_attempt();
            state.running = None;
        }
    }
}

impl fmt::Debug for Writer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Writer").field(&self.shared.target.name).field(&self.shared.options).finish()
    }
}

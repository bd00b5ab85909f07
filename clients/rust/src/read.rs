//! Reading in order and without gaps, from whichever node is up.

use std::{
    fmt,
    future::{pending, poll_fn},
    ops::Range,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll, ready},
    time::SystemTime,
};

use bytes::Bytes;
use tokio::{
    select,
    sync::mpsc,
    time::{Instant, sleep},
};
use tokio_stream::Stream;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Error, Result,
    api::{self, error::Code},
    connection::{Connection, SILENCE, STALLED},
    log::Target,
    pieces,
    retry::Retry,
};

/// One entry of a log.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Entry {
    /// Its place in the log.
    pub position: u64,
    /// Its bytes, which share a buffer with their neighbours. Copy them to keep a few entries out of many.
    pub data: Bytes,
    /// When it was given its position. This never falls along the log.
    pub time: SystemTime,
    /// The fence that it was appended with.
    pub fence: u64,
    /// That fence's generation.
    pub generation: u64,
    /// The positions of its atomic batch, which is one call of `append` or `send`.
    pub batch: Range<u64>,
    /// Tells it from any other entry that a restore may put at its position. See [`Read::after_segment`].
    pub segment_id: u64,
    /// The one that it was appended with, or 0. See [`Read::tags`].
    pub tag: u64,
}

/// How far a read has got. To go on later, give these to [`Read::at`] and [`Read::after_segment`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Progress {
    /// The read has yielded all its entries before this position.
    pub next: u64,
    /// That of the entry before it.
    pub segment_id: u64,
}

/// What [`Reader::step`] yields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// The next entry.
    Entry(Entry),
    /// How far a read with [`tags`](Read::tags) has got.
    Progress(Progress),
}

/// Which entries to read. Unless it is told to [`follow`](Self::follow), a read ends at the tail, having covered every
/// append that was acknowledged before it began.
#[derive(Clone, Debug)]
#[must_use]
pub struct Read(api::ReadRequest, Filtered);

/// Whether a read was given tags, even if it was given an empty list.
type Filtered = bool;

impl Read {
    /// Starts at the trim point.
    pub fn all() -> Self {
        Self(
            api::ReadRequest { after_segment_id: Some(0), knows_tags: true, accepts_zstd: true, ..Default::default() },
            false,
        )
    }

    /// Starts at this position.
    pub fn at(position: u64) -> Self {
        Self(api::ReadRequest { from: Some(position), ..Self::all().0 }, false)
    }

    /// Starts at the first entry of this time or later that is not trimmed.
    pub fn since(time: SystemTime) -> Self {
        Self(api::ReadRequest { since: Some(time.into()), ..Self::all().0 }, false)
    }

    /// Starts so many entries before the tail, or before [`to`](Self::to), but not before the trim point.
    pub fn last(entries: u64) -> Self {
        Self(api::ReadRequest { last: Some(entries), ..Self::all().0 }, false)
    }

    /// Ends before this position.
    pub fn to(self, position: u64) -> Self {
        Self(api::ReadRequest { to: Some(position), ..self.0 }, self.1)
    }

    /// Ends after so many entries.
    pub fn limit(self, entries: u64) -> Self {
        Self(api::ReadRequest { limit: Some(entries), ..self.0 }, self.1)
    }

    /// Reads only the entries that have one of these tags, of which there may be from 1 to 4,096. Then
    /// [`limit`](Self::limit) counts only those, and [`last`](Self::last) can only be 0. See also [`Reader::step`].
    pub fn tags(self, tags: impl IntoIterator<Item = u64>) -> Self {
        Self(api::ReadRequest { tags: tags.into_iter().collect(), ..self.0 }, true)
    }

    /// Waits at the tail for more.
    pub fn follow(self) -> Self {
        Self(api::ReadRequest { follow: true, ..self.0 }, self.1)
    }

    /// Goes on from an earlier read, whose last entry had this [`Entry::segment_id`]. The read fails with `Forked` if
    /// the log has been restored without that entry. Zero checks nothing.
    pub fn after_segment(self, segment_id: u64) -> Self {
        Self(api::ReadRequest { after_segment_id: Some(segment_id), ..self.0 }, self.1)
    }
}

/// Some entries, and how far a read with tags has then got. The last chunk of a read has neither, or is an error.
type Chunk = Result<(Vec<Entry>, Option<Progress>)>;

/// A [`Stream`] of a log's entries, which goes on through the failure of a node and ends after its first error.
///
/// The client's timeout bounds only the time for which the cluster does not answer. Dropping the reader ends the read.
#[must_use = "a reader does nothing until it is polled"]
pub struct Reader {
    entries: std::vec::IntoIter<Entry>,
    progress: Option<Progress>,
    chunks: mpsc::Receiver<Chunk>,
    unstarted: Option<(Fetcher, Read)>,
    task: Option<AbortOnDropHandle<()>>,
}

impl Reader {
    pub(crate) fn new(target: Arc<Target>, log_id: u64, mut read: Read) -> Self {
        read.0.log_id = log_id;
        let (sender, chunks) = mpsc::channel(1);
        let fetcher = Fetcher { target, chunks: sender, waiting_since: Mutex::default() };
        Self { entries: Vec::new().into_iter(), progress: None, chunks, unstarted: Some((fetcher, read)), task: None }
    }

    /// The next entry, or `None` at the end. Dropping the future loses no entry.
    pub async fn next(&mut self) -> Option<Result<Entry>> {
        poll_fn(|cx| Pin::new(&mut *self).poll_next(cx)).await
    }

    /// Like [`next`](Self::next), but a read with [`tags`](Read::tags) also says how far it has got: at its start, unless
    /// it is [`since`](Read::since) a time, and whenever it has moved on. So a shard can wait for a tail, or move a cursor.
    pub async fn step(&mut self) -> Option<Result<Step>> {
        poll_fn(|cx| self.poll_step(cx)).await
    }

    fn poll_step(&mut self, cx: &mut Context<'_>) -> Poll<Option<Result<Step>>> {
        loop {
            if let Some(entry) = self.entries.next() {
                return Poll::Ready(Some(Ok(Step::Entry(entry))));
            }
            if let Some(progress) = self.progress.take() {
                return Poll::Ready(Some(Ok(Step::Progress(progress))));
            }
            if let Some((fetcher, read)) = self.unstarted.take() {
                let runtime = fetcher.target.router.runtime.clone();
                self.task = Some(AbortOnDropHandle::new(runtime.spawn(fetcher.run(read))));
            }
            if self.task.is_none() {
                return Poll::Ready(None);
            }
            let chunk = ready!(self.chunks.poll_recv(cx));
            match chunk.unwrap_or_else(|| Err(Error::unknown("the client's runtime has shut down"))) {
                Ok((entries, progress)) if !entries.is_empty() || progress.is_some() => {
                    (self.entries, self.progress) = (entries.into_iter(), progress);
                }
                last => {
                    self.task = None;
                    return Poll::Ready(last.err().map(Err));
                }
            }
        }
    }
}

impl Stream for Reader {
    type Item = Result<Entry>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        loop {
            match ready!(self.poll_step(cx)).transpose() {
                Ok(Some(Step::Progress(_))) => {}
                Ok(Some(Step::Entry(entry))) => return Poll::Ready(Some(Ok(entry))),
                last => return Poll::Ready(last.err().map(Err)),
            }
        }
    }
}

impl fmt::Debug for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Reader").finish_non_exhaustive()
    }
}

/// A reader's task. It keeps its own time, so a caller that is slow is not taken for a node that is silent.
struct Fetcher {
    target: Arc<Target>,
    chunks: mpsc::Sender<Chunk>,
    /// When the read last made progress. There is none while it waits for the caller.
    waiting_since: Mutex<Option<Instant>>,
}

impl Fetcher {
    async fn run(self, Read(request, filtered): Read) {
        if filtered && request.tags.is_empty() {
            let _ = self.chunks.send(Err(Error::new(Code::Invalid, "a read with tags must name at least one"))).await;
            return;
        }
        self.made_progress();
        let outcome = select! {
            biased;
            outcome = self.fetch(api::ReadRequest { log: self.target.name.clone(), ..request }) => outcome,
            error = self.time_out() => Err(error),
        };
        let _ = self.chunks.send(outcome.map(|()| Default::default())).await; // The reader may be gone.
    }

    fn made_progress(&self) {
        *self.waiting_since.lock().unwrap() = Some(Instant::now());
    }

    async fn time_out(&self) -> Error {
        let Some(limit) = self.target.router.timeout else { return pending().await };
        loop {
            let since = *self.waiting_since.lock().unwrap();
            match since {
                Some(since) if since.elapsed() > limit => return self.target.router.gave_up(since),
                Some(since) => sleep(limit.saturating_sub(since.elapsed())).await,
                None => sleep(limit).await,
            }
        }
    }

    async fn fetch(&self, mut request: api::ReadRequest) -> Result<()> {
        let router = &self.target.router;
        let (_counted, mut retry) = (router.stream()?, Retry::new(&router.nodes, &self.target.read_budget));
        let mut first_failure = Instant::now();
        loop {
            let connection = router.acquire().await?;
            match self.fetch_from(&connection, &mut request, &mut retry).await {
                Err(error) if error.is_retryable() => {
                    if retry.is_fresh() {
                        first_failure = Instant::now();
                    }
                    retry.failed(&connection, error).await;
                }
                outcome => return outcome,
            }
            // Streams that each begin well and then fail are no progress.
            if router.timeout.is_some_and(|limit| first_failure.elapsed() > limit) {
                return Err(router.gave_up(first_failure));
            }
        }
    }

    /// Reads from one node, and keeps `request` such that any other could go on with it.
    async fn fetch_from(&self, node: &Connection, request: &mut api::ReadRequest, retry: &mut Retry<'_>) -> Result<()> {
        let call = async { Ok(node.channel.log().read(request.clone()).await?.into_inner()) };
        let mut responses = node.response(retry.stretched(SILENCE), call).await?;
        let (mut position, mut end, mut idle_since, mut tail) = (request.from, request.to, Instant::now(), 0);
        // Each stream of a read with tags says where it starts, which after a failover only repeats what is known.
        let filtered = !request.tags.is_empty();
        let mut starts = filtered && request.since.is_none();
        let reached = |position: Option<u64>, to: Option<u64>| to.is_some() && position >= to;
        loop {
            let (began, patience) = (Instant::now(), retry.stretched(SILENCE));
            let Some(mut response) = node.response(patience, async { Ok(responses.message().await?) }).await? else {
                // A proxy may end a stream cleanly, so only the position shows that the read is whole.
                let whole = reached(position, end) || request.limit == Some(0);
                return if whole { Ok(()) } else { Err(Error::unknown("the node ended the stream")) };
            };
            if let Some(next) = request.from.filter(|&next| next != response.position) {
                return Err(Error::unknown(format!("the node sent position {} instead of {next}", response.position)));
            }
            if response.next.is_some() != filtered {
                return Err(Error::too_old_for_tags());
            }
            node.hear(response.routing.take());
            pieces::expand(&mut response)?;
            let next = response.next.unwrap_or(response.position + response.entries.len() as u64);
            let (advanced, first) = (next > response.position, std::mem::take(&mut starts));
            (position, end) = (Some(next), response.end.or(end));
            let entries = entries(&mut response)?;
            if request.log_id == 0 {
                request.log_id = response.log_id;
            }
            if advanced || response.segment_id != 0 {
                request.after_segment_id = Some(response.segment_id);
            }
            if advanced || first || request.last.is_some() {
                // This fixes both ends. If each node took the tail anew, a reader slower than the log might never
                // reach it, and a follower of the last entries would miss those that came as it failed over.
                if filtered {
                    request.limit = request.limit.map(|limit| limit.saturating_sub(entries.len() as u64));
                } else {
                    let limited = request.limit.take().map(|limit| response.position.saturating_add(limit));
                    end = end.into_iter().chain(limited).min();
                }
                (request.from, request.to, request.since, request.last) = (position, end, None, None);
            }
            if advanced || first {
                if advanced {
                    retry.succeeded(began.elapsed());
                }
                let progress = filtered.then(|| Progress { next, segment_id: request.after_segment_id() });
                *self.waiting_since.lock().unwrap() = None;
                let over = reached(position, end) || request.limit == Some(0);
                if self.chunks.send(Ok((entries, progress))).await.is_err() || over {
                    return Ok(());
                }
                self.made_progress();
                idle_since = Instant::now();
            } else if idle_since.elapsed() > patience {
                // A node that has fallen behind looks just like an idle log. A tail check tells them apart.
                if !request.follow || Some(tail) > position {
                    return Err(Error::unknown(STALLED));
                }
                tail = self.target.router.bounds(&request.log).await?.tail;
                retry.succeeded(began.elapsed());
                idle_since = Instant::now();
            }
            if request.follow {
                // A follower of an idle log is owed nothing before its next tail check, however short the timeout.
                *self.waiting_since.lock().unwrap() = Some(idle_since + patience + SILENCE);
            }
        }
    }
}

/// Takes a response's entries, and gives each what its span says.
fn entries(response: &mut api::ReadResponse) -> Result<Vec<Entry>> {
    let described: u64 = response.spans.iter().map(|span| u64::from(span.count)).sum();
    let count = response.entries.len();
    let placed = response.positions.len() == if response.next.is_some() { count } else { 0 };
    if described != count as u64 || !placed || ![0, count].contains(&response.tags.len()) {
        return Err(Error::unknown("the spans of a response do not describe its entries"));
    }
    let (mut entries, segment_id) = (Vec::with_capacity(response.entries.len()), response.segment_id);
    let mut rest = response.entries.drain(..).enumerate();
    for &api::Span { count, time, fence, generation, batch_start, batch_size, .. } in &response.spans {
        let time = time.and_then(|time| time.try_into().ok()).unwrap_or(SystemTime::UNIX_EPOCH);
        let mut batch = batch_start..batch_start + u64::from(batch_size);
        for (i, data) in rest.by_ref().take(count as usize) {
            let position = response.positions.get(i).copied().unwrap_or(response.position + i as u64);
            if position >= batch.end {
                let start = position - (position - batch.end).checked_rem(batch_size.into()).unwrap_or(0);
                batch = start..start + u64::from(batch_size);
            }
            let tag = response.tags.get(i).copied().unwrap_or(0);
            entries.push(Entry { position, data, time, fence, generation, batch: batch.clone(), segment_id, tag });
        }
    }
    Ok(entries)
}

//! The handle on a log.

use std::{
    fmt,
    sync::{Arc, Weak},
};

use bytes::Bytes;

use crate::{
    Batch, Channel, Error, Read, Reader, Result, Writer, WriterOptions, api,
    call::{Guard, unique_id},
    handles::Handles,
    retry::Budget,
    router::Router,
    terms::Terms,
};

/// A handle on one log, which is cheap to clone. Positions are dense from 0, and the tail is the first unwritten one.
#[derive(Clone)]
pub struct Log {
    target: Arc<Target>,
    /// The only log that the handle is for, or zero.
    id: u64,
    shared: Arc<Writer>,
}

/// What a log's writers and readers share.
pub(crate) struct Target {
    pub router: Arc<Router>,
    pub name: String,
    // Each log has its own budgets, so that a log that is stuck costs no other its retries.
    pub append_budget: Budget,
    pub read_budget: Budget,
    pub terms: Arc<Terms>,
    pub handles: Weak<Handles>,
}

/// One caller's time as the leader of a log. Give it to each of the leader's batches, with [`Batch::term`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Term {
    /// No other term of the generation has this fence.
    pub fence: u64,
    /// The fence's generation.
    pub generation: u64,
    /// The tail when the term began. Earlier leaders wrote only before it, so read up to it before you write.
    pub start: u64,
}

impl Log {
    /// Whether only the client has the handle, and the log is free to forget its shared writer.
    pub(crate) fn may_go(&self) -> bool {
        Arc::strong_count(&self.shared) == 1 && self.shared.outlived_window()
    }

    pub(crate) fn of(target: Arc<Target>, id: u64) -> Self {
        Self { shared: Arc::new(Writer::new(target.clone(), id, WriterOptions::default().independent())), id, target }
    }

    /// A handle that keeps to the log whose ID [`bounds`](Self::bounds) gave.
    ///
    /// Once that log is deleted, its reads, its appends, and its changes of trims, cursors, fences and policies fail
    /// with `NoSuchLog`, even if another log has the name. Its other calls still go by the name.
    #[must_use]
    pub fn only(&self, log_id: u64) -> Self {
        let make = || Self::of(self.target.clone(), log_id);
        self.target.handles.upgrade().map_or_else(make, |handles| handles.get(self.name(), log_id, make))
    }

    /// The log's name.
    pub fn name(&self) -> &str {
        &self.target.name
    }

    fn router(&self) -> &Router {
        &self.target.router
    }

    /// Appends a batch once, through any failure, and returns the position of its first entry when it is durable.
    ///
    /// All callers share one [independent](WriterOptions::independent) writer, so concurrent appends travel together.
    /// If the future is dropped or times out, the batch may still land, whole and at most once.
    pub async fn append(&self, batch: impl Into<Batch>) -> Result<u64> {
        self.shared.append(batch).await
    }

    /// A new pipelined writer.
    pub fn writer(&self) -> Writer {
        self.writer_with(WriterOptions::default())
    }

    /// A new writer with these options.
    pub fn writer_with(&self, options: WriterOptions) -> Writer {
        Writer::new(self.target.clone(), self.id, options)
    }

    /// Makes the caller the log's leader, and shuts out every earlier one, with no lease and no clock.
    ///
    /// It appends one entry, the announcement, which may be empty but which readers will see. It fails with `Fenced`
    /// if another candidate has won meanwhile. After any error, or if the future is dropped, the announcement may be in
    /// the log and the earlier leader may have been shut out.
    ///
    /// This client's batches of the term are `Fenced` in any later log of the same name.
    pub async fn lead(&self, announcement: impl Into<Bytes>) -> Result<Term> {
        let api::TailResponse { fence, generation, log_id, .. } = self.bounds().await?;
        let log_id = if self.id == 0 { log_id } else { self.id };
        let writer = self.only(log_id).writer(); // The fence means nothing in a later log of the name.
        let fence = fence.max(self.target.terms.least_fence(self.name(), log_id, generation));
        let position = writer.append(Batch::new([announcement]).fence(fence, generation)).await?;
        // A fence lets its equals through, so adding one could make two leaders. No two calls get this sum, since a
        // later announcement has a higher position and no lower fence.
        let fence = fence.checked_add(position + 1);
        let fence = fence.ok_or_else(|| Error::invalid("the log's fence is too high to be raised: reset it"))?;
        let start = writer.append(Batch::default().fence(fence, generation)).await?;
        self.target.terms.won(self.name(), log_id, generation, fence);
        Ok(Term { fence, generation, start })
    }

    /// Streams entries in order, each once and without gaps. The read begins when it is first polled.
    pub fn read(&self, read: Read) -> Reader {
        Reader::new(self.target.clone(), self.id, read)
    }

    /// The first unwritten position. It covers every append that was acknowledged, to anyone, before the call.
    pub async fn tail(&self) -> Result<u64> {
        Ok(self.bounds().await?.tail)
    }

    /// The tail, with the trim point, the fence and its generation, and an epoch for a named writer.
    pub async fn bounds(&self) -> Result<api::TailResponse> {
        self.router().in_time(self.router().bounds(self.name())).await
    }

    /// Discards the entries before a position, and returns the trim point, which a cursor may hold lower.
    pub async fn trim(&self, before: u64) -> Result<u64> {
        self.change_trim(before, false).await
    }

    /// Withdraws what cursors still hold back of all earlier trims, and returns the trim point.
    pub async fn cancel_trim(&self) -> Result<u64> {
        self.change_trim(0, true).await
    }

    async fn change_trim(&self, before: u64, cancel: bool) -> Result<u64> {
        let send = |node: Channel, Guard { attempt, log_id }| async move {
            let log = self.name().into();
            node.log().trim(api::TrimRequest { log, before, cancel, log_id, attempt, ..Default::default() }).await
        };
        Ok(self.router().change(Some((self.name(), self.id)), send).await?.trim_point)
    }

    /// Creates or moves a named cursor, which keeps the entries from `position` on from being trimmed.
    pub async fn set_cursor(&self, name: &str, position: u64) -> Result<()> {
        self.set_cursor_after_segment(name, position, 0).await
    }

    /// Like [`set_cursor`](Self::set_cursor), with the check of [`Read::after_segment`].
    pub async fn set_cursor_after_segment(&self, name: &str, position: u64, segment_id: u64) -> Result<()> {
        let send = |node: Channel, Guard { attempt, log_id }| async move {
            let (log, name, after_segment_id) = (self.name().into(), name.into(), segment_id);
            let request =
                api::SetCursorRequest { log, name, position, after_segment_id, log_id, attempt, ..Default::default() };
            node.log().set_cursor(request).await
        };
        self.router().change(Some((self.name(), self.id)), send).await.map(drop)
    }

    /// Removes a cursor, if it exists.
    pub async fn delete_cursor(&self, name: &str) -> Result<()> {
        let send = |node: Channel, Guard { attempt, log_id }| async move {
            let (log, name) = (self.name().into(), name.into());
            let request = api::DeleteCursorRequest { log, name, log_id, attempt, ..Default::default() };
            node.log().delete_cursor(request).await
        };
        self.router().change(Some((self.name(), self.id)), send).await.map(drop)
    }

    /// Ends a generation of the fence, unless that has ended already, and returns the one that the log is in.
    /// The next generation starts at `fence`, and shuts out every batch of the earlier ones.
    pub async fn reset_fence(&self, generation: u64, fence: u64) -> Result<u64> {
        let send = |node: Channel, Guard { attempt, log_id }| async move {
            let log = self.name().into();
            let request = api::ResetFenceRequest { log, generation, fence, log_id, attempt, ..Default::default() };
            node.log().reset_fence(request).await
        };
        Ok(self.router().change(Some((self.name(), self.id)), send).await?.generation)
    }

    /// Opens a segment with this layout, and returns it once it takes appends.
    /// A protocol that cannot carry the load is `Unconfirmed`, unless it is `confirmed`.
    pub async fn swap(&self, layout: api::Layout, confirmed: bool) -> Result<api::Segment> {
        let request_id = unique_id();
        let send = |node: Channel, Guard { attempt, .. }| {
            let (log, layout) = (self.name().into(), Some(layout.clone()));
            let request = api::SwapRequest { log, layout, request_id, confirmed, attempt, ..Default::default() };
            async move { node.admin().swap(request).await }
        };
        Ok(self.router().change(None, send).await?.segment.unwrap_or_default())
    }

    /// Replaces the log's policy. One that would discard entries at once is `Unconfirmed`, unless it is `confirmed`.
    pub async fn set_policy(&self, policy: api::Policy, confirmed: bool) -> Result<()> {
        let send = |node: Channel, Guard { attempt, log_id }| {
            let (log, policy) = (self.name().into(), Some(policy.clone()));
            let request = api::SetPolicyRequest { log, policy, log_id, confirmed, attempt, ..Default::default() };
            async move { node.admin().set_policy(request).await }
        };
        self.router().change(Some((self.name(), self.id)), send).await.map(drop)
    }

    /// The log's segments, cursors and policy, as the metadata store has them now.
    pub async fn chain(&self) -> Result<api::GetChainResponse> {
        let (mut segments, mut page_token) = (Vec::<api::Segment>::new(), Some(String::new()));
        loop {
            let request = &api::GetChainRequest { log: self.name().into(), page_token, ..Default::default() };
            let ask = |node: Channel| async move { node.admin().get_chain(request.clone()).await };
            let mut page = self.router().call(ask).await?;
            if segments.last().map(|last| last.number + 1) != page.segments.first().map(|first| first.number) {
                segments.clear(); // The log has been trimmed, restored or made anew meanwhile.
            }
            segments.append(&mut page.segments);
            page_token = page.next_page_token.take();
            if page_token.is_none() {
                return Ok(api::GetChainResponse { segments, ..page });
            }
        }
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Log").field(&self.name()).finish()
    }
}

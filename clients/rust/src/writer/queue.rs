//! A writer's unanswered batches, and what to send when.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use tokio::time::Instant;

use super::{
    receipt::{Answer, Receipt},
    replay::Replay,
    wire::{Request, put_entry, take_entries},
};
use crate::{
    Batch, Error, MAX_BATCH_ENTRIES, WriterOptions,
    api::{self, error::Code},
    batch::{Conditions, TAG_BYTES},
    terms::NO_GENERATION,
};

/// How many of a writer's latest answers a log keeps.
const MAX_UNANSWERED: usize = 4096;
/// A request is full at either of these, and a batch that joins sends at the first.
const FULL_BYTES: usize = 256 << 10;
const FULL_BATCHES: usize = 512;
/// A request that is not full waits until fewer than this many are unanswered. What piles up meanwhile shares one
/// request, so batching needs no timer.
const FEW_REQUESTS: usize = 4;
const MAX_SENT_BYTES: usize = 16 << 20;
/// A writer sends a crowded node up to this much at a time. A batch cannot be split later, so a writer whose answer is
/// slow joins the start of its backlog in pieces of that size.
const TURN_BYTES: usize = 8 << 10;
const SLOW_ANSWER: Duration = Duration::from_millis(200);
/// The most that an entry takes in a request beside its data.
const ENTRY_OVERHEAD: usize = 4;
/// What a batch takes in memory beside its entries.
const BATCH_OVERHEAD: usize = 320;

/// Added to `entries_each`, it makes a node refuse a batch whose tags it would drop.
const HAS_TAGS: u32 = 1 << 30;

/// The batches of one `Writer`. It holds their first failure.
pub(super) type Pipeline = Arc<OnceLock<Error>>;

/// One token's worth of sends. Once sent it never changes, for a token must always carry the same bytes.
#[derive(Default)]
pub(super) struct Joined {
    conditions: Conditions,
    /// Its encoded entries are in the first of these until it is sent, and then in the second.
    filling: Vec<u8>,
    sealed: Bytes,
    entries: usize,
    /// One for each entry, or none if all are 0.
    tags: Vec<u64>,
    size: usize,
    /// How many entries each of its sends has, other than those with none.
    each: usize,
    sends: u64,
    answer: Answer,
    /// How many attempts may have landed.
    pub attempts: u32,
    pub first_sent: Option<Instant>,
    pub last_sent: Option<Instant>,
    ends_request: bool,
    /// Its fence was won in another log than the one that these attempts go to.
    foreign_term: bool,
}

impl Joined {
    /// Whether it has several sends with entries, and no attempt that may have landed.
    fn divisible(&self) -> bool {
        self.each < self.entries && self.attempts == 0
    }

    /// Makes a batch of each send that has entries. The last is charged for the sends that have none.
    fn into_pieces(mut self) -> Vec<Self> {
        let Self { each, first_sent, .. } = self;
        let mut pieces = Vec::new();
        for offset in (0..self.entries as u64).step_by(each) {
            let expect_tail = self.conditions.expect_tail.map(|tail| tail.wrapping_add(offset));
            let conditions = Conditions { expect_tail, ..self.conditions };
            let sealed = take_entries(each, &mut self.sealed);
            let (size, sends) = if self.sealed.is_empty() { (self.size, self.sends) } else { (sealed.len(), 1) };
            (self.size, self.sends) = (self.size - size, self.sends - sends);
            pieces.push(Self {
                conditions,
                sealed,
                entries: each,
                tags: self.tags.get(offset as usize..offset as usize + each).unwrap_or_default().to_vec(),
                size,
                each,
                sends,
                first_sent,
                ..Default::default()
            });
        }
        self.answer.divide(pieces.iter().map(|piece| piece.answer.clone()).collect(), each as u64);
        pieces
    }

    /// What its tags would gain with a send. The first tag gives every entry before it one too.
    fn tag_bytes(&self, batch: &Batch) -> usize {
        let tagged = !self.tags.is_empty() || batch.has_tags();
        if tagged { (self.entries + batch.entries.len() - self.tags.len()) * TAG_BYTES } else { 0 }
    }

    /// Whether a send may share this token. If a pipeline's batch finds the tail that it expects, so does a send that
    /// expects the tail which that batch leaves.
    fn can_take(&self, batch: &Batch, size: usize, independent: bool) -> bool {
        let expect_tail = self.conditions.expect_tail.map(|tail| tail.wrapping_add(self.entries as u64));
        self.first_sent.is_none()
            && batch.conditions == Conditions { expect_tail, ..self.conditions }
            && !(independent && expect_tail.is_some())
            && self.size + size + self.tag_bytes(batch) <= FULL_BYTES
            && self.entries + batch.entries.len() <= MAX_BATCH_ENTRIES
            // Readers are told the bounds of each send, which one number can give only if they are of one size.
            && (self.each == 0 || batch.entries.is_empty() || batch.entries.len() == self.each)
    }
}

#[derive(Default)]
pub(super) struct Queue {
    /// The sends of a named writer never share a token.
    named: bool,
    independent: bool,
    batches: VecDeque<Joined>,
    /// The sequence number of the oldest batch.
    pub sequence: u64,
    /// The newest pipeline. All the earlier ones have failed.
    pipeline: Pipeline,
    pipeline_start: u64,
    /// Set while a batch of the newest pipeline that was `AlreadyLanded` may not be the one that landed.
    pub uncompared: Option<Error>,
    replay: Replay,
    /// The generation of the batches that name none, unless any will do.
    pub generation: Option<u64>,
    /// An earlier run of a named writer used the tokens below this. No later batch is sent until those are answered,
    /// so that none lands behind one that turns out to have other bytes.
    pub replay_end: u64,
    /// The number after the last batch that got a position, or else the first.
    pub confirmed: u64,
    /// How many batches may be unanswered. It is one after a refusal, and each answer adds one.
    allowance: usize,
    /// So many of the oldest batches were queued before the writer last asked whether the log knows it.
    pub covered: usize,
    /// Whether the node says that its writers queue for seconds.
    pub crowded: bool,
    /// So many of the oldest batches have gone on the current stream, in so many requests.
    pub sent: usize,
    requests: usize,
    sent_bytes: usize,
    bytes: usize,
    /// How many sends have ever come and gone.
    pub pushed: u64,
    pub popped: u64,
}

impl Queue {
    pub fn new(options: &WriterOptions) -> Self {
        Self {
            named: options.name.is_some(),
            independent: options.independent,
            sequence: options.sequence,
            pipeline_start: options.sequence,
            confirmed: options.sequence,
            allowance: MAX_UNANSWERED,
            ..Default::default()
        }
    }

    pub fn len(&self) -> usize {
        self.batches.len()
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// How many attempts at the oldest batch may have landed.
    pub fn attempts(&self) -> u32 {
        self.batches.front().map_or(0, |oldest| oldest.attempts)
    }

    /// Whether any batch may have landed. None can have, unless the oldest has.
    pub fn unresolved(&self) -> bool {
        self.attempts() > 0
    }

    /// Whether the current stream has been sent tags that it has not answered.
    pub fn sent_tags(&self) -> bool {
        self.batches.iter().take(self.sent).any(|batch| !batch.tags.is_empty())
    }

    pub fn memory(&self) -> usize {
        self.bytes + self.len() * BATCH_OVERHEAD
    }

    pub fn push(&mut self, batch: &Batch, size: usize) -> Receipt {
        let count = batch.entries.len();
        let size = size + count * ENTRY_OVERHEAD;
        let may_join = !self.named && self.len() > self.covered && !self.passes_turn(size);
        if !self.batches.back().is_some_and(|last| may_join && last.can_take(batch, size, self.independent)) {
            // After a batch that has filled up, the next will likely be as large.
            let full = self.batches.back().filter(|last| last.sends > 1 && last.size + size > FULL_BYTES);
            let filling = Vec::with_capacity(full.map_or(size, |last| last.size.max(size)));
            self.batches.push_back(Joined { conditions: batch.conditions, filling, ..Default::default() });
        }
        let last = self.batches.back_mut().expect("the queue has a batch");
        let receipt =
            last.answer.receipt(last.entries as u64, last.sends > 0 && batch.conditions.expect_tail.is_some());
        last.sends += 1;
        batch.entries.iter().for_each(|entry| put_entry(entry, &mut last.filling));
        let tag_bytes = last.tag_bytes(batch);
        if tag_bytes > 0 {
            last.tags.resize(last.entries, 0);
            last.tags.extend(&batch.tags);
            last.tags.resize(last.entries + count, 0);
        }
        let size = size + tag_bytes;
        last.entries += count;
        last.each = last.each.max(count);
        last.size += size;
        self.bytes += size;
        self.pushed += 1;
        receipt
    }

    /// Whether so many more bytes would make the last batch too large for a turn that it may have to take.
    fn passes_turn(&self, size: usize) -> bool {
        let slow = || self.batches[0].first_sent.is_some_and(|sent| sent.elapsed() >= SLOW_ANSWER);
        self.is_light()
            && self.batches.back().is_some_and(|last| last.size + size > TURN_BYTES)
            && (self.crowded || slow())
    }

    /// A heavy writer's batches and requests are always large.
    fn is_light(&self) -> bool {
        self.bytes < FULL_BYTES
    }

    /// How many more batches may be sent before one is answered.
    fn room(&self) -> usize {
        let replays = self.replay_end.saturating_sub(self.sequence).min(self.allowance as u64) as usize;
        (if replays > 0 { replays } else { self.allowance }).saturating_sub(self.sent)
    }

    /// Whether a request should go now.
    pub fn ready(&self) -> bool {
        if self.crowded && self.sent > 0 {
            return false;
        }
        let due = self.len() - self.sent;
        let full = due >= FULL_BATCHES || self.bytes - self.sent_bytes >= FULL_BYTES;
        due > 0 && self.room() > 0 && self.sent_bytes < MAX_SENT_BYTES && (full || self.requests < FEW_REQUESTS)
    }

    /// Whether the next batch is due its first attempt, which only so many of the oldest may have.
    pub fn must_wait(&self, may_begin: usize) -> bool {
        self.sent >= may_begin && self.batches[self.sent].attempts == 0
    }

    /// Fills the next request.
    pub fn take(&mut self, request: &mut Request, may_begin: usize, least_fence: impl Fn(u64) -> u64) {
        request.head.settled = self.sequence;
        request.head.pipeline_start = self.pipeline_start;
        request.head.independent = self.independent;
        let (mut size, now) = (0, Some(Instant::now()));
        let most = if self.crowded && self.is_light() { TURN_BYTES } else { FULL_BYTES };
        for _ in 0..(self.len() - self.sent).min(FULL_BATCHES).min(self.room()) {
            if self.must_wait(may_begin) || size > 0 && size + self.batches[self.sent].size > most {
                break;
            }
            let batch = &mut self.batches[self.sent];
            if batch.first_sent.is_none() {
                batch.sealed = std::mem::take(&mut batch.filling).into();
            }
            if let Conditions { fence: fence @ 1.., generation: Some(generation), .. } = batch.conditions
                && batch.attempts == 0
            {
                batch.foreign_term = fence < least_fence(generation);
            }
            let generation = batch.conditions.generation.or(self.generation);
            let each = if batch.each < batch.entries { batch.each as u32 } else { 0 };
            let rest = api::Batch {
                sequence: self.sequence.wrapping_add(self.sent as u64),
                expect_tail: batch.conditions.expect_tail,
                fence: batch.conditions.fence,
                generation: batch.foreign_term.then_some(NO_GENERATION).or(generation),
                entries_each: if batch.tags.is_empty() { each } else { each + HAS_TAGS },
                tags: batch.tags.clone(),
                divisible: batch.divisible(),
                ..Default::default()
            };
            request.batches.push((batch.sealed.clone(), rest));
            if batch.attempts == 0 {
                batch.first_sent = now;
            }
            (batch.attempts, batch.last_sent, batch.ends_request) = (batch.attempts + 1, now, false);
            size += batch.size;
            self.sent += 1;
        }
        self.batches[self.sent - 1].ends_request = true;
        self.sent_bytes += size;
        self.requests += 1;
    }

    /// Removes the oldest batch.
    pub fn pop(&mut self) -> Option<Joined> {
        let batch = self.batches.pop_front()?;
        if self.sent > 0 {
            self.sent -= 1;
            self.sent_bytes -= batch.size;
            self.requests -= usize::from(batch.ends_request);
        }
        self.sequence = self.sequence.wrapping_add(1);
        self.covered = self.covered.saturating_sub(1);
        self.bytes -= batch.size;
        self.allowance = (self.allowance + 1).min(MAX_UNANSWERED);
        self.popped += batch.sends;
        Some(batch)
    }

    /// Notes that the current stream's attempt at the oldest batch did not land.
    /// Those behind it still count, since one could land as soon as the oldest has, by way of another node.
    pub fn refused(&mut self) {
        self.allowance = 1;
        if self.sent > 0 {
            self.batches[0].attempts -= 1;
        }
    }

    /// Acts on a refusal for a quota of bytes stored, and returns whether the batches now need new tokens.
    ///
    /// Only one send may cross such a quota, so those of the oldest batch go one by one. The batches that were sent
    /// behind it get new tokens in any case, which makes them divisible again.
    pub fn divide(&mut self) -> bool {
        if self.named || self.sent == 0 || self.unresolved() {
            return false;
        }
        if !self.batches[0].divisible() {
            return self.batches.get(1).is_some_and(|next| next.attempts > 0);
        }
        self.rewind();
        let whole = self.batches.pop_front().expect("a batch has been sent");
        whole.into_pieces().into_iter().rev().for_each(|piece| self.batches.push_front(piece));
        true
    }

    /// Notes that nothing has landed of what the current stream was sent and has not answered.
    pub fn turned_away(&mut self) {
        self.batches.range_mut(..self.sent).for_each(|batch| batch.attempts -= 1);
    }

    /// Stops the pipeline because a batch, which has left the queue, has failed. Returns whether the log has too.
    ///
    /// After a failed condition the log itself stops whatever was sent behind it, and leaves those sequence numbers
    /// free. After any other failure, what was sent is unresolved.
    pub fn stop_after(&mut self, cause: &Error) -> bool {
        let failed_in_earlier_run = cause.code() == Code::Stopped;
        let certain = cause.is_failed_condition() || failed_in_earlier_run;
        self.sequence = self.sequence.wrapping_sub(failed_in_earlier_run.into());
        if certain {
            self.batches.iter_mut().for_each(|batch| batch.attempts = 0);
        }
        self.fail_all(&self.behind(cause), cause);
        certain
    }

    /// Fails every batch, which stops a pipeline. Those that cannot have landed get `error`, and leave their tokens to
    /// the next. The outcome of the others is unknown, for this `cause`.
    pub fn fail_all(&mut self, error: &Error, cause: &Error) {
        let mut free = self.sequence;
        while let Some(batch) = self.pop() {
            let mut error = error.clone();
            if batch.attempts > 0 {
                (free, error) = (self.sequence, cause.to_unknown());
            }
            self.answer(batch, Err(error));
        }
        (self.sequence, self.pipeline_start) = (free, free);
    }

    /// Answers a batch that has left the queue, and records its failure.
    pub fn answer(&mut self, batch: Joined, outcome: Result<u64, Error>) {
        let outcome = outcome.map_err(|error| match error.code() {
            // The node speaks only for one attempt, and an earlier run of a named writer may have made others.
            Code::Expired if self.named => Error::new(Code::Expired, error),
            _ => error,
        });
        match &outcome {
            Err(error) if error.code() == Code::AlreadyLanded => self.uncompared = self.replay.add(error),
            Err(error) => _ = self.pipeline.get_or_init(|| error.clone()),
            Ok(_) => {}
        }
        batch.answer.give(outcome);
    }

    /// The error of a batch that is not sent because an earlier one has failed. A log that has forgotten a named
    /// writer has also forgotten whether an earlier run of the program landed this batch.
    pub fn behind(&self, cause: &Error) -> Error {
        if self.named && cause.code() == Code::Expired { cause.clone() } else { cause.to_stopped() }
    }

    /// Returns the newest pipeline, which is a new one if the last has failed.
    pub fn resume(&mut self) -> Pipeline {
        if let Some(error) = self.uncompared.take() {
            self.pipeline.get_or_init(|| error);
        }
        if self.pipeline.get().is_some() {
            self.pipeline = Pipeline::default();
        }
        self.pipeline.clone()
    }

    /// Makes everything due again, for a new stream.
    pub fn rewind(&mut self) {
        (self.sent, self.sent_bytes, self.requests) = (0, 0, 0);
    }

    /// Gives every batch a new token. None may be unresolved under its old one.
    pub fn restart(&mut self) {
        (self.sequence, self.pipeline_start) = (0, 0);
        self.batches.iter_mut().for_each(|batch| batch.attempts = 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_light_writer_takes_turns_at_a_crowded_node() {
        for (crowded, turns) in [(false, 1), (true, 5)] {
            let mut queue = Queue { crowded, ..Queue::new(&WriterOptions::default()) };
            for _ in 0..10 {
                drop(queue.push(&Batch::new([vec![0; 3000]]), 3000));
            }
            for _ in 0..turns {
                assert!(queue.ready());
                let mut request = Request { head: Default::default(), batches: Vec::new() };
                queue.take(&mut request, usize::MAX, |_| 0);
                assert_eq!((request.batches.len(), queue.ready()), (1, false));
                queue.pop();
            }
            assert!(queue.is_empty());
        }
    }
}

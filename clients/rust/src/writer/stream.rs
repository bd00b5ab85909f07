//! A writer's task, which runs one stream after another until the queue is answered.

use std::{
    mem,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use tokio::{
    select,
    time::{Instant, sleep, timeout},
};
use tokio_stream::Stream;

use super::{
    Shared, State,
    identity::question,
    shortcut::Shortcut,
    wire::{Request, append_stream},
};
use crate::{
    Error, ErrorKind, WriterOptions,
    api::{self, error::Code},
    connection::{Connection, SILENCE},
    retry::{Retry, backoff},
};

/// A stream that has been idle for this long is closed, so that a client may write to any number of logs in turn.
const MAX_IDLE: Duration = Duration::from_secs(10);
/// A node that answers a question by itself speaks of this long before.
const ANSWER_AGE: Duration = Duration::from_secs(1);
/// It may do so only for a writer that has been idle for less than this.
const MAX_ASK_IDLE: Duration = Duration::from_secs(60);

/// The state of the current stream.
#[derive(Default)]
pub(super) struct Attempt {
    number: u64,
    /// Wakes the connection, which takes requests from the queue as fast as it can send them.
    sender: Option<Waker>,
    /// What the node has bound the stream with, until a request has named it.
    stream_id: Option<u64>,
    heard: bool,
    /// The log takes nothing more from this identity.
    spent: bool,
    /// The stream is ending so that the writer can renew its epoch, or move to the sequencer's node.
    closing: bool,
    /// When the stream asked whether the log knows the writer, until that is answered.
    asked: Option<Instant>,
}

/// Why a stream has ended.
enum End {
    /// The writer needs a new stream, through no fault of the node.
    Restart,
    /// The writer needs a new identity, and nothing is unresolved under the old one.
    Spent,
    Failed(Error),
}

impl From<Error> for End {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

pub(super) async fn run(shared: Arc<Shared>) {
    let mut retry = Retry::new(&shared.target.router.nodes, &shared.target.append_budget);
    let (mut shortcut, mut identities, mut answered) = (Shortcut::default(), 0, 0);
    loop {
        if timeout(MAX_IDLE, shared.has_work()).await.is_err() {
            let mut state = shared.lock();
            if state.queue.is_empty() {
                state.running = None; // An idle writer keeps no task and no connection.
                return;
            }
        }
        match attempt(&shared, &mut retry, &mut shortcut).await {
            Ok(End::Restart) => {}
            Ok(End::Spent) => {
                shared.lock().identity.writer = None;
                shared.answered.notify_waiters();
                let before = mem::replace(&mut answered, shared.lock().queue.popped);
                identities = if answered == before { identities + 1 } else { 0 };
                sleep(backoff(identities)).await;
            }
            Ok(End::Failed(error)) | Err(error) => {
                let mut state = shared.lock();
                let replaying = state.identity.log_id == 0 || state.queue.sequence < state.queue.replay_end;
                let hides_replay = shared.options.name.is_some() && replaying && error.code() != Code::NoSuchLog;
                let error = if hides_replay { error.unless_by_earlier_run() } else { error };
                state.queue.fail_all(&error, &error);
                state.identity.writer = None;
                shared.answered.notify_waiters();
            }
        }
    }
}

/// Runs one stream, and returns with the queue rewound. A failure that it returns is final.
async fn attempt(shared: &Arc<Shared>, retry: &mut Retry<'_>, shortcut: &mut Shortcut) -> Result<End, Error> {
    let writer = Some(shared.identify().await?);
    let connection = shortcut.acquire(&shared.target.router).await?;
    let _counted = shared.target.router.stream()?;
    let bind = shared.lock().identity.binds;
    let greeting = api::AppendStreamRequest { log: shared.target.name.clone(), writer, bind, ..Default::default() };
    let requests = Requests {
        shared: shared.clone(),
        attempt: shared.lock().attempt.number,
        greeting: Some(greeting),
        binding: false,
    };
    let Err(end) = exchange(shared, &connection, requests, retry, shortcut).await;
    let end = shared.lock().conclude(end, shared.roams());
    match end {
        End::Failed(error) if error.is_retryable() => {
            retry.failed(&connection, error).await;
            Ok(End::Restart)
        }
        end => Ok(end),
    }
}

/// Hands out a stream's answers until it ends.
async fn exchange(
    shared: &Shared,
    connection: &Connection,
    requests: Requests,
    retry: &mut Retry<'_>,
    shortcut: &mut Shortcut,
) -> Result<std::convert::Infallible, End> {
    let (mut began, attempt) = (Instant::now(), requests.attempt);
    let call = append_stream(connection.channel.clone(), requests);
    let mut responses = connection.answer(retry.stretched(SILENCE), call).await?;
    loop {
        let mut next = pin!(async { Ok(responses.message().await?) });
        // The node owes an idle stream nothing.
        let unasked = select! {
            biased;
            () = shared.has_work() => None,
            response = &mut next => Some(response),
            why = connection.left() => Some(Err(why)),
            () = sleep(MAX_IDLE) => return Err(End::Restart),
        };
        if shared.lock().attempt.heard {
            began = Instant::now();
        }
        let response = match unasked {
            Some(response) => response?,
            None => connection.answer(retry.stretched(SILENCE), next).await?,
        };
        let mut state = shared.lock();
        if state.attempt.number != attempt {
            return Err(End::Restart); // The writer has just been dropped.
        }
        let Some(mut response) = response else {
            let closing = state.attempt.closing;
            return Err(if closing { End::Restart } else { Error::unknown("the node ended the stream").into() });
        };
        if response.stream_id != 0 {
            state.attempt.stream_id = Some(response.stream_id);
            state.wake_sender();
            continue;
        }
        (state.attempt.heard, state.queue.crowded) = (true, response.crowded);
        connection.hear(response.routing.take());
        let (outcomes, held) = (mem::take(&mut response.outcomes), state.queue.memory());
        let answers = !outcomes.is_empty();
        let settled = outcomes.into_iter().try_for_each(|outcome| state.settle(outcome, &shared.options));
        // The connection runs beside this task, and must put no batch of the next pipeline on a stream that is over.
        state.attempt.number += u64::from(settled.is_err());
        state.attempt.closing |= shortcut.note(connection, response, held, state.queue.memory());
        state.wake_sender();
        drop(state);
        shared.answered.notify_waiters();
        settled?;
        if answers {
            retry.succeeded(began.elapsed());
        }
    }
}

impl Shared {
    async fn has_work(&self) {
        while self.lock().queue.is_empty() {
            self.queued.notified().await;
        }
    }
}

/// The requests of one stream.
struct Requests {
    shared: Arc<Shared>,
    attempt: u64,
    greeting: Option<api::AppendStreamRequest>,
    /// The greeting has asked for the stream's ID, which has not come yet.
    binding: bool,
}

impl Stream for Requests {
    type Item = Request;

    fn poll_next(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let this = self.get_mut();
        let State { queue, identity, attempt, .. } = &mut *this.shared.lock();
        if attempt.number != this.attempt || attempt.closing {
            return Poll::Ready(None);
        }
        let target = &this.shared.target;
        let least_fence = |generation| target.terms.least_fence(&target.name, identity.log_id, generation);
        // New batches wait for the stream's ID, and name it. A proxy that repeats the stream then lands none by the
        // copy, so a batch that counts as having had one attempt has had no other. Those that may have landed already
        // never count so again, and so they go with the greeting.
        if let Some(head) = this.greeting.take_if(|greeting| greeting.bind) {
            this.binding = true;
            let mut request = Request { head, batches: Vec::new() };
            if queue.unresolved() && queue.ready() {
                queue.take(&mut request, 0, least_fence);
            }
            return Poll::Ready(Some(request));
        } else if let Some(stream_id) = attempt.stream_id.take() {
            (this.greeting, this.binding) = (Some(api::AppendStreamRequest { stream_id, ..Default::default() }), false);
        } else if this.binding {
            attempt.sender = Some(cx.waker().clone());
            return Poll::Pending;
        }
        // Only so many of the oldest batches may have a first attempt. The others would expire with the unresolved.
        let may_begin = if attempt.spent || queue.unresolved() && identity.aged() {
            0
        } else if this.shared.options.name.is_none() && identity.was_away() {
            queue.covered
        } else {
            queue.len()
        };
        if !queue.ready() || attempt.asked.is_some() || queue.must_wait(may_begin) && queue.unresolved() {
            attempt.sender = Some(cx.waker().clone());
            return Poll::Pending;
        }
        // The first request goes in any case, or a round trip of half the window would stop the writer for good.
        if this.greeting.is_none() && !queue.unresolved() && identity.aged() {
            attempt.closing = true;
            return Poll::Ready(None);
        }
        let mut request = Request { head: this.greeting.take().unwrap_or_default(), batches: Vec::new() };
        if queue.must_wait(may_begin) {
            (attempt.asked, queue.covered) = (Some(Instant::now()), queue.len());
            (request.head.batches, request.head.independent) = (vec![question()], true);
            request.head.only_asks = identity.idle().is_some_and(|idle| idle < MAX_ASK_IDLE);
        } else {
            queue.take(&mut request, may_begin, least_fence);
        }
        Poll::Ready(Some(request))
    }
}

impl State {
    pub(super) fn wake_sender(&mut self) {
        if let Some(sender) = self.attempt.sender.take_if(|_| self.queue.ready()) {
            sender.wake();
        }
    }

    /// Gives the oldest batch its answer, if that is final.
    fn settle(&mut self, outcome: api::Outcome, options: &WriterOptions) -> Result<(), End> {
        let Self { queue, identity, attempt, .. } = self;
        let mut outcome = outcome.error.map_or(Ok(outcome.position), |error| Err(Error::from(error)));
        let (failure, named) = (outcome.as_ref().err().map(Error::kind), options.name.is_some());
        if let Err(error) = &outcome
            && error.is_retryable()
        {
            return Err(error.clone().into());
        }
        if attempt.asked.is_some() {
            if let Some(ErrorKind::Expired { .. }) = failure {
                return Err(End::Spent);
            }
            let age = if failure.is_none() { ANSWER_AGE } else { Duration::ZERO };
            identity.checked = attempt.asked.take().and_then(|asked| asked.checked_sub(age));
            return Ok(());
        }
        if queue.sent == 0 {
            return Err(Error::unknown("the node answered a batch that it was not sent").into());
        }
        match (failure, queue.attempts()) {
            // This batch never landed, so none behind it did, and all can take new tokens.
            (Some(ErrorKind::Expired { did_not_land: true }), 1) if !named => return Err(End::Spent),
            // So can they if a restore has set the name's count back while its writer was idle.
            (Some(ErrorKind::OutOfSequence { .. }), 1) if identity.kept_name_at == Some(queue.sequence) => {
                return Err(End::Spent);
            }
            // The node speaks only for the last attempt.
            (Some(ErrorKind::Expired { .. }), 2..) => outcome = outcome.map_err(|e| Error::new(Code::Expired, e)),
            // An earlier attempt lands if the numbers before it are used first.
            (Some(ErrorKind::OutOfSequence { .. }), 2..) => outcome = outcome.map_err(|e| e.to_unknown()),
            _ => {}
        }
        let batch = queue.pop().expect("a batch has been sent");
        identity.used(batch.first_sent.expect("the batch has been sent"));
        if outcome.is_ok() {
            queue.confirmed = queue.sequence;
            identity.checked = batch.last_sent; // A log that has forgotten a writer gives it no position.
        }
        queue.answer(batch, outcome.clone());
        match outcome.err().filter(|error| error.code() != Code::AlreadyLanded) {
            Some(error) if options.independent => {
                attempt.spent |= error.code() == Code::Expired || !(named || error.is_failed_condition());
            }
            Some(error) => {
                let answers_due = queue.sent > 0;
                if !queue.stop_after(&error) {
                    return Err(End::Spent);
                } else if answers_due {
                    return Err(End::Restart);
                }
            }
            None => {}
        }
        if attempt.spent && !queue.unresolved() { Err(End::Spent) } else { Ok(()) }
    }

    /// Notes what the end of a stream says about the batches that it has not answered.
    fn conclude(&mut self, mut end: End, roams: bool) -> End {
        if let End::Failed(error) = &mut end {
            match error.code() {
                // A cluster without tags has answered all that it took. An older node says only that a number is wrong.
                Code::Invalid if !self.identity.takes_tags && self.queue.sent_tags() => {
                    *error = Error::too_old_for_tags();
                    self.queue.turned_away();
                }
                Code::Refused if error.details().no_room_for_oldest => self.queue.refused(),
                Code::NoSuchLog if error.details().none_reached_log => self.queue.turned_away(),
                // A log may be deleted just after it took a batch. Any other error that comes first is a refusal.
                Code::Refused | Code::Unknown | Code::NoSuchLog => {}
                _ if !self.attempt.heard => self.queue.turned_away(),
                _ => {}
            }
            if error.details().at_stored_quota && self.queue.divide() {
                return self.conclude(End::Spent, roams);
            }
            // A stream ends as expired if its node has only a copy of the writer's log.
            if matches!(error.code(), Code::NoSuchLog | Code::Expired) && roams {
                // What may have landed in the deleted log, and been read there, must not land again in the next.
                while self.queue.unresolved() {
                    let batch = self.queue.pop().expect("a batch is unresolved");
                    self.queue.answer(batch, Err(error.to_unknown()));
                }
                end = End::Spent;
            }
        }
        self.end_attempt();
        end
    }

    /// Ends the current stream's requests, and makes every batch due again.
    pub(super) fn end_attempt(&mut self) {
        let next = Attempt { number: self.attempt.number + 1, ..Default::default() };
        let ended = mem::replace(&mut self.attempt, next);
        self.queue.rewind();
        if ended.asked.is_some() {
            self.queue.covered = 0;
        }
        if let Some(sender) = ended.sender {
            sender.wake();
        }
    }
}

//! Who a log knows a writer as, and which log that is.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

use super::{Shared, State};
use crate::{
    Error, Result,
    api::{self, error::Code},
    call::unique_id,
    connection::SILENCE,
    terms::NO_GENERATION,
};

/// An accepted loss makes a log forget its writers. It takes an outage of at least this long.
const LEAST_LOSS_OUTAGE: Duration = Duration::from_secs(2);
const MAX_NAME_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct Identity {
    /// There is none while the writer needs an epoch.
    pub writer: Option<api::Writer>,
    pub log_id: u64,
    /// Whether the nodes can bind a stream.
    pub binds: bool,
    /// Whether they keep tags.
    pub takes_tags: bool,
    /// The first sequence number of the epoch, if the writer has kept a name of its own making.
    pub kept_name_at: Option<u64>,
    /// Half of the time for which the log remembers an idle writer, unless the epoch cannot be renewed.
    renew_after: Option<Duration>,
    /// It is kept by both clocks, since the monotonic one stands still while a machine is suspended.
    last_use: Option<(Instant, SystemTime)>,
    /// When the writer last sent something whose answer showed that the log knew it.
    pub checked: Option<Instant>,
}

impl Identity {
    pub fn used(&mut self, when: Instant) {
        self.last_use = self.last_use.max(Some((when, SystemTime::now() - when.elapsed())));
    }

    /// Whether the writer should take a new epoch before it sends more.
    ///
    /// Suppose that the log has forgotten an idle writer, and its next append is sent twice because of a failover. The
    /// second attempt is expired, and nobody can tell whether the first one landed. So the writer renews its epoch
    /// first, while nothing is unresolved. A wrong clock here can cause that error again, but never a wrong answer.
    pub fn aged(&self) -> bool {
        self.renew_after.zip(self.idle()).is_some_and(|(limit, idle)| idle > limit)
    }

    /// Whether the log need no longer keep the writer's name.
    pub fn outlived_window(&self) -> bool {
        self.writer.is_none() || self.renew_after.zip(self.idle()).is_none_or(|(half, idle)| idle > 2 * half)
    }

    /// The time since the writer's last use.
    pub fn idle(&self) -> Option<Duration> {
        self.last_use.map(|(monotonic, wall)| monotonic.elapsed().max(wall.elapsed().unwrap_or_default()))
    }

    /// Whether a loss may have been accepted since the log last knew the writer, which should then ask first.
    pub fn was_away(&self) -> bool {
        let known = self.checked.max(self.last_use.map(|(when, _)| when));
        known.is_none_or(|when| when.elapsed() > LEAST_LOSS_OUTAGE)
    }
}

/// A batch that is out of sequence, and so asks what the log knows of its writer.
pub(super) fn question() -> api::Batch {
    api::Batch { sequence: u64::MAX, ..Default::default() }
}

impl Shared {
    /// Whether the writer goes on to a later log of the same name.
    pub(super) fn roams(&self) -> bool {
        self.options.independent && self.options.name.is_none() && self.only_log == 0
    }

    /// Returns the writer's identity, which is new if it had none or if the log may have forgotten it.
    pub(super) async fn identify(&self) -> Result<api::Writer> {
        let (options, log, began) = (&self.options, &self.target.name, Instant::now());
        let (former, fresh, log_id, queued, sequence, mut replay_end) = {
            let State { queue, identity, .. } = &*self.lock();
            let fresh = queue.unresolved() || !identity.aged();
            (identity.writer.clone(), fresh, identity.log_id, queue.len(), queue.sequence, queue.replay_end)
        };
        if let Some(writer) = former.as_ref().filter(|_| fresh) {
            self.ask_whether_nodes_bind().await;
            return Ok(writer.clone());
        }
        if options.name.as_ref().map_or(options.epoch.is_some(), |name| !(1..=MAX_NAME_BYTES).contains(&name.len())) {
            return Err(Error::invalid(format!("the writer needs a name of 1 to {MAX_NAME_BYTES} bytes")));
        }
        let bounds = self.target.router.bounds(log).await?;
        if [log_id, self.only_log].iter().any(|&id| id != 0 && id != bounds.log_id) && !self.roams() {
            if bounds.copy.is_some() {
                let message =
                    format!("log {log:?} is a copy, perhaps of the log in which this writer began; use a new writer");
                return Err(api::Error { code: Code::Expired.into(), message, value: 1, ..Default::default() }.into());
            }
            return Err(Error::new(Code::NoSuchLog, format!("log {log:?} has been deleted, and another has its name")));
        }
        let mut writer = api::Writer { epoch: Some(bounds.epoch), log_id: bounds.log_id, ..Default::default() };
        // A writer that only needs a new epoch keeps its name, and so its one place in the log's table.
        let kept = former.filter(|_| options.name.is_none() && log_id == bounds.log_id);
        let kept_name_at = kept.as_ref().map(|_| sequence);
        if let Some(name) = &options.name {
            // An earlier run of the program may have used the next token. An epoch would then be the writer's false
            // word that the token is new, and a log that has forgotten the name would take it again.
            let may_replay = log_id == 0 || sequence < replay_end;
            writer.epoch = options.epoch.or(writer.epoch.filter(|_| !may_replay));
            (writer.name, writer.replays) = (name.clone(), true);
            replay_end = self.next_sequence(&writer).await?;
            self.use_up_expired(&writer, replay_end, sequence).await?;
            // An earlier run may have sent the next token late. Only a log that still knows how far the name went can
            // say that it has not landed.
            if !(1..=sequence).contains(&replay_end) {
                writer.epoch = options.epoch;
            }
        } else {
            writer.name = kept.map_or_else(|| format!("random/{:x}-{:x}", unique_id(), unique_id()), |kept| kept.name);
        }

        let state = &mut *self.lock();
        if options.name.is_none() {
            if kept_name_at.is_none() {
                state.queue.restart();
            }
            state.queue.covered = queued;
        }
        if state.queue.generation.is_none() && !options.independent {
            state.queue.generation = Some(bounds.generation);
        }
        state.queue.replay_end = replay_end;
        let renewable = options.epoch.is_none() && bounds.dedup_window_ms > 0;
        let renew_after = renewable.then(|| Duration::from_millis(bounds.dedup_window_ms) / 2);
        state.identity = Identity {
            writer: Some(writer.clone()),
            log_id: bounds.log_id,
            binds: bounds.binds_streams,
            takes_tags: bounds.takes_tags,
            kept_name_at,
            renew_after,
            ..Default::default()
        };
        state.identity.used(began);
        Ok(writer)
    }

    /// A busy writer makes no other tail check, and would never learn of an upgrade. If this fails, so will the stream.
    async fn ask_whether_nodes_bind(&self) {
        if !self.lock().identity.binds {
            let bounds = self.target.router.bounds(&self.target.name).await;
            self.lock().identity.binds = bounds.is_ok_and(|bounds| bounds.binds_streams);
        }
    }

    /// Uses the tokens of batches that have expired without landing, since the log takes only the next number.
    ///
    /// To give them to later batches would upset a program that counts its own. Each is used by a batch that fails its
    /// condition, which stops any late attempt of the old pipeline from landing behind the hole.
    async fn use_up_expired(&self, writer: &api::Writer, used: u64, next: u64) -> Result<()> {
        if used == 0 || used < self.lock().queue.confirmed {
            return Ok(()); // The gap is not of this writer's making.
        }
        for sequence in used..next {
            let request = || api::AppendRequest {
                log: self.target.name.clone(),
                writer: Some(writer.clone()),
                batch: Some(api::Batch { sequence, generation: Some(NO_GENERATION), ..Default::default() }),
                settled: sequence,
                ..Default::default()
            };
            let call =
                self.target.router.retrying(2 * SILENCE, |node| async move { node.log().append(request()).await });
            match call.await {
                Err(error) if !matches!(error.code(), Code::Fenced | Code::TokenReused) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// Asks the log how many tokens a named writer has used.
    async fn next_sequence(&self, writer: &api::Writer) -> Result<u64> {
        let request = || api::AppendRequest {
            log: self.target.name.clone(),
            writer: Some(writer.clone()),
            batch: Some(question()),
            next_as_position: true,
            ..Default::default()
        };
        match self.target.router.retrying(2 * SILENCE, |node| async move { node.log().append(request()).await }).await {
            Err(error) if error.code() == Code::OutOfSequence => Ok(error.details().value), // This is an older node.
            answer => Ok(answer?.position),
        }
    }
}

//! SQLite, replicated through a Switchyard log.
//!
//! The leader appends the pages that each transaction changes. Every replica, the leader too, writes pages to its file
//! only as it reads them from the log. So no file ever holds what the log does not, and all are the same byte for byte.

mod database;
mod snapshots;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use switchyard_client::{Batch, Entry, ErrorKind, Log, Read, Reader, Term, Writer, api::TailResponse};

use crate::{
    database::{Database, Frame, Rows},
    snapshots::{Mark, Snapshot, Snapshots},
};

/// One copy of the database. Its methods block on SQLite and the disk, so give it a thread of its own.
pub struct Replica {
    log: Log,
    database: Database,
    snapshots: Snapshots,
    /// What the log said of itself when the database was last found to fit it.
    identity: TailResponse,
    /// The position of the promotion at which the database was last found to be forked.
    forked_at: Option<u64>,
    /// There is none once a trim has passed it, until a snapshot has been restored.
    reader: Option<Reader>,
    /// The position of the reader's next entry.
    next: u64,
    /// The end of the last transaction that the file has.
    applied: Mark,
    /// The pages of a transaction whose end has not been read, and the generation and fence of its leader.
    partial: (Vec<Frame>, (u64, u64)),
    leading: Option<(Term, Writer)>,
}

impl Replica {
    /// Starts a follower from the latest snapshot. It replaces whatever database `dir` has.
    pub async fn open(log: Log, dir: &Path, snapshots: &Path) -> Result<Self> {
        let identity = log.bounds().await?;
        let mut replica = Self {
            database: Database::open(dir)?,
            snapshots: Snapshots::new(snapshots)?,
            log: log.only(identity.log_id),
            identity,
            forked_at: None,
            reader: None,
            next: 0,
            applied: Mark::default(),
            partial: Default::default(),
            leading: None,
        };
        replica.restore().await?;
        Ok(replica)
    }

    /// Replaces the database with a snapshot. It changes nothing until its last wait is over, so it is cancel safe.
    async fn restore(&mut self) -> Result<()> {
        let (snapshot, file) = loop {
            let Some(snapshot) = self.choose_snapshot().await? else { break (None, None) };
            if let Some(file) = self.snapshots.open(snapshot)? {
                break (Some(snapshot), Some(file));
            }
        };
        let (mark, log_id) = (snapshot.map(|snapshot| snapshot.mark).unwrap_or_default(), self.identity.log_id);
        self.database.reset(file)?;
        if snapshot.is_some_and(|snapshot| snapshot.log_id != Some(log_id)) {
            self.snapshots.save(&self.database.path, log_id, mark)?; // The other log will delete its own.
        }
        self.reader = Some(self.log.read(Read::at(mark.position).after_segment(mark.segment_id).follow()));
        (self.applied, self.next, self.partial) = (mark, mark.position, Default::default());
        Ok(())
    }

    /// Chooses the log's latest snapshot. A log that has none may start from its source's, if it has the entries in that.
    async fn choose_snapshot(&self) -> Result<Option<Snapshot>> {
        // A snapshot is saved before the trim that relies on it, so the log is asked first.
        let trim_point = self.bounds().await?.trim_point;
        let (own, others): (Vec<_>, Vec<_>) = (self.snapshots.list()?.into_iter())
            .filter(|snapshot| snapshot.mark.position >= trim_point)
            .partition(|snapshot| snapshot.log_id == Some(self.identity.log_id));
        if let Some(&latest) = own.first() {
            ensure!(!self.lacks(latest.mark).await?, "the log has been restored without entries that its snapshot has");
            return Ok(Some(latest));
        }
        for other in others {
            if (self.identity.copy.is_none() && other.log_id.is_some()) || self.lacks(other.mark).await? {
                continue;
            }
            // The log cannot check a mark at its trim point, and another fork's snapshot may be at the same position.
            if other.log_id.is_none() || self.was_copied(other) || other.mark.position > self.bounds().await?.trim_point
            {
                return Ok(Some(other));
            }
        }
        ensure!(trim_point == 0, "the log is trimmed to {trim_point}, which no snapshot of it has reached");
        Ok(None)
    }

    /// Whether a snapshot is of the log's source, from before the two parted.
    fn was_copied(&self, snapshot: Snapshot) -> bool {
        self.identity.copy.as_ref().is_some_and(|copy| {
            copy.source.as_ref().map(|source| source.log_id) == snapshot.log_id
                && copy.promoted_at.is_none_or(|end| snapshot.mark.position <= end)
        })
    }

    /// Asks whether the log ends before a mark, or has other entries there.
    async fn lacks(&self, mark: Mark) -> Result<bool> {
        if self.bounds().await?.tail < mark.position {
            return Ok(true);
        }
        match self.log.read(Read::at(mark.position).after_segment(mark.segment_id).limit(1)).next().await {
            Some(Err(error)) if matches!(error.kind(), ErrorKind::Forked { .. }) => Ok(true),
            Some(Err(error)) if !matches!(error.kind(), ErrorKind::Trimmed { .. }) => Err(error.into()),
            _ => Ok(false), // After a trim, the reader will be told so too, before anything is answered.
        }
    }

    async fn bounds(&self) -> Result<TailResponse> {
        let bounds = self.log.bounds().await?;
        ensure!(bounds.log_id == self.identity.log_id, "the log has been deleted, and another has its name");
        Ok(bounds)
    }

    /// Lets the database go on in a copy of its log, apart from the source. One replica does this for all.
    pub async fn fork(&mut self) -> Result<()> {
        let position = promoted_at(&self.bounds().await?)?.context("the log is not a copy of another")?;
        Ok(self.log.set_cursor(&fork_cursor(position), i64::MAX as u64).await?)
    }

    /// A copy lacks whatever its source took later, so it is served only once someone has chosen it.
    async fn require_fork(&mut self, bounds: &TailResponse) -> Result<()> {
        if let Some(position) = promoted_at(bounds)?
            && self.forked_at != Some(position)
        {
            ensure!(
                self.log.chain().await?.cursors.contains_key(&fork_cursor(position)),
                "the log is a copy, and lacks what its source took from position {position} on: \
                 start the replica on the source, or enter .fork to go on here"
            );
            self.forked_at = Some(position);
        }
        Ok(())
    }

    /// Makes this replica the leader. The log refuses whatever an earlier leader sends from now on.
    pub async fn lead(&mut self) -> Result<()> {
        self.require_fork(&self.bounds().await?).await?;
        self.leading = Some((self.log.lead("").await?, self.log.writer()));
        Ok(())
    }

    /// Runs statements as one transaction, which sees every one that has committed. Only the leader's may write.
    pub async fn execute(&mut self, sql: &str) -> Result<Rows> {
        self.catch_up().await?;
        let (rows, frames) = self.database.rehearse(sql)?;
        if frames.is_empty() {
            return Ok(rows);
        }
        // A transaction that fails or is dropped here may yet commit, and the next would not be built on it. So the
        // term is given up unless this one succeeds. The next term's fence then settles the matter.
        let (term, writer) = self.leading.take().context("this replica is not the leader")?;
        for Frame(page) in frames {
            writer.send(Batch::from(page).term(term)).await.context("the transaction did not commit")?;
        }
        if let Err(error) = writer.flush().await {
            let outcome = if error.may_have_landed() { "may have committed" } else { "did not commit" };
            return Err(error).context(format!("the transaction {outcome}"));
        }
        self.leading = Some((term, writer));
        Ok(rows)
    }

    /// Saves a snapshot, and trims the log up to it.
    pub async fn snapshot(&mut self) -> Result<()> {
        self.catch_up().await?;
        self.snapshots.save(&self.database.path, self.identity.log_id, self.applied)?;
        self.log.trim(self.applied.position).await?;
        Ok(())
    }

    async fn catch_up(&mut self) -> Result<()> {
        let bounds = self.bounds().await?;
        self.require_fork(&bounds).await?;
        ensure!(
            bounds.fence != u64::MAX,
            "the log is stopped, and a copy may have succeeded it: \
             start the replica on that, or run 'switchyard log reset-fence'"
        );
        let tail = bounds.tail;
        // A restore gives the cluster a new ID, and may have taken entries back. The reader would hear of that too late.
        if bounds.cluster_id != self.identity.cluster_id {
            ensure!(
                !self.lacks(self.applied).await?,
                "the log has been restored without entries that this replica has"
            );
            self.identity = bounds;
        }
        while self.next < tail || self.reader.is_none() {
            self.follow().await?;
        }
        Ok(())
    }

    /// Waits for the log's next entry and applies it. It is cancel safe. After an error the replica goes no further.
    pub async fn follow(&mut self) -> Result<()> {
        let Some(reader) = &mut self.reader else { return self.restore().await };
        match reader.next().await.context("the replica has stopped")? {
            Ok(entry) => self.apply(entry),
            Err(error) if matches!(error.kind(), ErrorKind::Trimmed { .. }) => {
                self.reader = None;
                Ok(())
            }
            Err(error) => Err(error.into()),
        }
    }

    fn apply(&mut self, entry: Entry) -> Result<()> {
        ensure!(entry.position == self.next, "the replica has stopped, since it could not apply entry {}", self.next);
        let (frames, term) = &mut self.partial;
        if *term != (entry.generation, entry.fence) {
            *term = (entry.generation, entry.fence);
            frames.clear(); // Their leader was deposed in the middle of a transaction.
        }
        // An empty entry is a candidate's announcement.
        if !entry.data.is_empty() {
            frames.push(Frame::parse(entry.data)?);
        }
        if frames.last().is_some_and(Frame::commits) {
            self.database.apply(&std::mem::take(frames))?;
            self.applied = Mark { position: entry.position + 1, segment_id: entry.segment_id };
        }
        self.next += 1;
        Ok(())
    }
}

/// Where a copy's own entries begin, or nothing if the log is no copy. It fails on a standby.
fn promoted_at(bounds: &TailResponse) -> Result<Option<u64>> {
    let refusal = "the log is a standby, and may be behind its source: \
                   start the replica on the source, or run 'switchyard log promote' and enter .fork";
    bounds.copy.as_ref().map(|copy| copy.promoted_at.context(refusal)).transpose()
}

/// Names the cursor that records a fork. A cursor outlives trims, and no copy takes it along.
fn fork_cursor(promoted_at: u64) -> String {
    format!("forked-at-{promoted_at}")
}

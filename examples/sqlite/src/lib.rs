//! SQLite, replicated through a Switchyard log.
//!
//! The leader appends the pages that each transaction changes. Every replica, the leader too, writes pages to its file
//! only as it reads them from the log. So no file ever holds what the log does not, and all are the same byte for byte.

mod database;
mod snapshots;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use switchyard_client::{Batch, Entry, ErrorKind, Log, Read, Reader, Term, Writer};

use crate::{
    database::{Database, Frame, Rows},
    snapshots::{Mark, Snapshots},
};

/// One copy of the database. Its methods block on SQLite and the disk, so give it a thread of its own.
pub struct Replica {
    log: Log,
    database: Database,
    snapshots: Snapshots,
    reader: Reader,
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
    pub fn open(log: Log, dir: &Path, snapshots: &Path) -> Result<Self> {
        std::fs::create_dir_all(snapshots)?;
        let mut replica = Self {
            database: Database::open(dir)?,
            snapshots: Snapshots(snapshots.into()),
            reader: log.read(Read::all()),
            log,
            next: 0,
            applied: Mark::default(),
            partial: Default::default(),
            leading: None,
        };
        replica.restore(0)?;
        Ok(replica)
    }

    fn restore(&mut self, trim_point: u64) -> Result<()> {
        let (mark, snapshot) = self.snapshots.latest()?;
        ensure!(mark.position >= trim_point, "the log is trimmed to {trim_point}, which no snapshot has reached");
        self.database.reset(snapshot)?;
        self.reader = self.log.read(Read::at(mark.position).after_segment(mark.segment_id).follow());
        (self.applied, self.next, self.partial) = (mark, mark.position, Default::default());
        Ok(())
    }

    /// Makes this replica the leader. The log refuses whatever an earlier leader sends from now on.
    pub async fn lead(&mut self) -> Result<()> {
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
        self.snapshots.save(&self.database.path, self.applied)?;
        self.log.trim(self.applied.position).await?;
        Ok(())
    }

    async fn catch_up(&mut self) -> Result<()> {
        let tail = self.log.tail().await?;
        while self.next < tail {
            self.follow().await?;
        }
        Ok(())
    }

    /// Waits for the log's next entry and applies it. It is cancel safe. After an error the replica goes no further.
    pub async fn follow(&mut self) -> Result<()> {
        match self.reader.next().await.context("the replica has stopped")? {
            Ok(entry) => self.apply(entry),
            Err(error) => match error.kind() {
                ErrorKind::Trimmed { trim_point } => self.restore(trim_point),
                _ => Err(error.into()),
            },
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

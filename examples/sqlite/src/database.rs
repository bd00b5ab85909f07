//! A SQLite file that changes only by the pages that it is given.
//!
//! A transaction runs in SQLite's WAL mode, and so writes its pages to a second file. That file is read and deleted
//! before SQLite can copy them into the database. The transaction has then had no effect, until its pages come back
//! from the log. The database is locked until then, since any other connection would share the second file.

use std::{
    fs::{self, File},
    io::ErrorKind,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rusqlite::{
    Connection,
    config::DbConfig,
    fallible_iterator::FallibleIterator,
    hooks::{AuthAction, AuthContext, Authorization},
    types::Value,
};
use switchyard_client::Bytes;

// These are from https://sqlite.org/fileformat2.html#walformat.
const WAL_HEADER: usize = 32;
const FRAME_HEADER: usize = 24;
const PAGE: usize = 4096;

/// One page of a transaction, as SQLite's WAL has it. Each is an entry of the log.
#[derive(Clone)]
pub struct Frame(pub Bytes);

impl Frame {
    pub fn parse(entry: Bytes) -> Result<Self> {
        let frame = Self(entry);
        ensure!(frame.0.len() == FRAME_HEADER + PAGE && frame.field(0) > 0, "an entry is no page");
        Ok(frame)
    }

    fn field(&self, index: usize) -> u64 {
        u32::from_be_bytes(self.0.as_chunks().0[index]).into()
    }

    /// The last frame of a transaction has the database's new size, where the others have zero.
    pub fn commits(&self) -> bool {
        self.field(1) > 0
    }
}

pub type Rows = Vec<Vec<Value>>;

pub struct Database {
    pub path: PathBuf,
    _lock: File,
}

impl Database {
    pub fn open(dir: &Path) -> Result<Self> {
        fs::create_dir_all(dir)?;
        let lock = File::create(dir.join("replica.lock"))?;
        lock.try_lock().with_context(|| format!("another replica is using {}", dir.display()))?;
        Ok(Self { path: dir.join("replica.db"), _lock: lock })
    }

    /// Replaces the database with a snapshot, or else with an empty one.
    pub fn reset(&self, snapshot: Option<File>) -> Result<()> {
        self.take_wal()?; // A replica may have died in a transaction.
        let mut file = File::create(&self.path)?;
        match snapshot {
            Some(mut snapshot) => drop(std::io::copy(&mut snapshot, &mut file)?),
            None => Connection::open(&self.path)?
                .execute_batch(&format!("PRAGMA page_size = {PAGE}; PRAGMA journal_mode = WAL"))?,
        }
        Ok(())
    }

    /// Runs statements as one transaction. Returns their rows, and the pages that they would change.
    pub fn rehearse(&self, sql: &str) -> Result<(Rows, Vec<Frame>)> {
        ensure!(!sql.contains('\0'), "SQLite would ignore what follows the NUL byte");
        let mut db = self.lock().context("the database cannot be locked: close any other program that has it open")?;
        let (rows, wal) = (Self::run(&mut db, sql), Bytes::from(self.take_wal()?));
        drop(db);
        let (rows, mut frames) = (rows?, Vec::new());
        for frame in wal.get(WAL_HEADER..).unwrap_or_default().chunks_exact(FRAME_HEADER + PAGE) {
            // An entry that is no page would stop every replica for good, so it must not reach the log.
            let frame = Frame::parse(wal.slice_ref(frame)).context("the transaction did not commit")?;
            let commits = frame.commits();
            frames.push(frame);
            if commits {
                return Ok((rows, frames)); // What a savepoint has rolled back may lie beyond the commit.
            }
        }
        Ok((rows, Vec::new()))
    }

    /// Begins a transaction on a connection that shuts all others out until it is dropped.
    fn lock(&self) -> Result<Connection> {
        let db = Connection::open(&self.path)?;
        db.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        db.execute_batch(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = OFF; PRAGMA wal_autocheckpoint = 0; BEGIN IMMEDIATE",
        )?;
        ensure!(fs::metadata(self.wal_path())?.len() == 0, "another program has written to it: restart the replica");
        Ok(db)
    }

    fn run(db: &mut Connection, sql: &str) -> Result<Rows> {
        // These statements could write to the file behind the log's back.
        db.authorizer(Some(|asked: AuthContext| match asked.action {
            AuthAction::Transaction { .. } | AuthAction::Pragma { .. } => Authorization::Deny,
            AuthAction::Attach { .. } | AuthAction::Unknown { .. } => Authorization::Deny,
            _ => Authorization::Allow,
        }))?;
        let (mut statements, mut rows) = (rusqlite::Batch::new(db, sql), Rows::new());
        while let Some(mut statement) = statements.next()? {
            let columns = statement.column_count();
            for row in statement.query_map([], |row| (0..columns).map(|column| row.get(column)).collect())? {
                rows.push(row?);
            }
        }
        db.authorizer(Some(|_: AuthContext| Authorization::Allow))?;
        db.execute_batch("COMMIT")?;
        Ok(rows)
    }

    fn wal_path(&self) -> PathBuf {
        self.path.with_extension("db-wal")
    }

    fn take_wal(&self) -> Result<Vec<u8>> {
        let path = self.wal_path();
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            wal => Ok(fs::remove_file(path).and(wal)?),
        }
    }

    /// Writes a whole transaction. Nothing is synced, since a replica that restarts begins from a snapshot.
    pub fn apply(&self, frames: &[Frame]) -> Result<()> {
        let file = File::options().write(true).open(&self.path)?;
        for frame in frames {
            file.write_all_at(&frame.0[FRAME_HEADER..], (frame.field(0) - 1) * PAGE as u64)?;
            if frame.commits() {
                file.set_len(frame.field(1) * PAGE as u64)?;
            }
        }
        Ok(())
    }
}

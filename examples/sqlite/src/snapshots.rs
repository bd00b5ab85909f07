//! Copies of the database, in a directory that all the replicas share.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Result},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

/// How much of the log a database holds. The segment's ID lets a read notice that the log now has other entries there.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    pub position: u64,
    pub segment_id: u64,
}

/// The name of a snapshot. A copy of a log starts from its source's, so one directory may have those of several logs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Snapshot {
    pub mark: Mark,
    /// Version 0.2.0 of this example did not say.
    pub log_id: Option<u64>,
}

pub struct Snapshots {
    dir: PathBuf,
    /// Which directory had that path at the start. An unmounted volume leaves another there.
    identity: (u64, u64),
}

fn identify(dir: &Path) -> Result<(u64, u64)> {
    fs::metadata(dir).map(|found| (found.dev(), found.ino()))
}

impl Snapshots {
    pub fn new(dir: &Path) -> Result<Self> {
        fs::create_dir_all(dir)?;
        Ok(Self { dir: dir.into(), identity: identify(dir)? })
    }

    fn path(&self, Snapshot { mark, log_id }: Snapshot) -> PathBuf {
        let log = log_id.map(|id| format!("-{id}")).unwrap_or_default();
        self.dir.join(format!("{}-{}{log}.snapshot", mark.position, mark.segment_id))
    }

    /// Lists the snapshots of all logs, the latest first.
    pub fn list(&self) -> Result<Vec<Snapshot>> {
        let parse = |file: fs::DirEntry| {
            let name = file.file_name();
            let mut numbers = name.to_str()?.strip_suffix(".snapshot")?.splitn(3, '-').map(str::parse);
            let mark = Mark { position: numbers.next()?.ok()?, segment_id: numbers.next()?.ok()? };
            Some(Snapshot { mark, log_id: numbers.next().transpose().ok()? })
        };
        let files = fs::read_dir(&self.dir)?.filter_map(|file| file.map(parse).transpose());
        let mut snapshots = files.collect::<Result<Vec<_>>>()?;
        snapshots.sort_by(|a, b| b.cmp(a));
        Ok(snapshots)
    }

    /// Returns nothing if a later snapshot has just replaced this one.
    pub fn open(&self, snapshot: Snapshot) -> Result<Option<File>> {
        match File::open(self.path(snapshot)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            file => file.map(Some),
        }
    }

    /// Saves a database durably, and only then deletes the earlier snapshots of the same log.
    pub fn save(&self, database: &Path, log_id: u64, mark: Mark) -> Result<()> {
        let snapshot = Snapshot { mark, log_id: Some(log_id) };
        let mut copy = tempfile::NamedTempFile::new_in(&self.dir)?;
        io::copy(&mut File::open(database)?, &mut copy)?;
        copy.as_file().sync_all()?;
        copy.persist(self.path(snapshot))?;
        File::open(&self.dir)?.sync_all()?;
        if identify(&self.dir)? != self.identity {
            return Err(io::Error::other("the directory of snapshots has been replaced: mount its volume, or restart"));
        }
        for earlier in self.list()?.into_iter().filter(|&other| other.log_id == snapshot.log_id && other < snapshot) {
            let _ = fs::remove_file(self.path(earlier)); // Another replica may have been quicker.
        }
        Ok(())
    }
}

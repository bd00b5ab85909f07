//! Copies of the database, in a directory that all the replicas share.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Result},
    path::{Path, PathBuf},
};

/// How much of the log a database holds. The segment's ID lets a read notice that the log now has other entries there.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    pub position: u64,
    pub segment_id: u64,
}

pub struct Snapshots(pub PathBuf);

impl Snapshots {
    fn path(&self, mark: Mark) -> PathBuf {
        self.0.join(format!("{}-{}.snapshot", mark.position, mark.segment_id))
    }

    fn list(&self) -> Result<Vec<Mark>> {
        let parse = |file: fs::DirEntry| {
            let name = file.file_name();
            let (position, segment_id) = name.to_str()?.strip_suffix(".snapshot")?.split_once('-')?;
            Some(Mark { position: position.parse().ok()?, segment_id: segment_id.parse().ok()? })
        };
        fs::read_dir(&self.0)?.filter_map(|file| file.map(parse).transpose()).collect()
    }

    /// Opens the latest snapshot. If there is none, the mark is the start of the log.
    pub fn latest(&self) -> Result<(Mark, Option<File>)> {
        while let Some(mark) = self.list()?.into_iter().max() {
            match File::open(self.path(mark)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {} // A later one has just replaced it.
                file => return Ok((mark, Some(file?))),
            }
        }
        Ok((Mark::default(), None))
    }

    /// Saves a database durably, and only then deletes the earlier snapshots.
    pub fn save(&self, database: &Path, mark: Mark) -> Result<()> {
        let mut copy = tempfile::NamedTempFile::new_in(&self.0)?;
        io::copy(&mut File::open(database)?, &mut copy)?;
        copy.as_file().sync_all()?;
        copy.persist(self.path(mark))?;
        File::open(&self.0)?.sync_all()?;
        for earlier in self.list()?.into_iter().filter(|&other| other < mark) {
            let _ = fs::remove_file(self.path(earlier)); // Another replica may have been quicker.
        }
        Ok(())
    }
}

//! What one append carries.

use bytes::Bytes;

use crate::{Error, Result, Term, api::error::Code};

/// How many bytes the entries of one batch may have together.
pub const MAX_BATCH_BYTES: usize = 1 << 20;
/// How many entries one batch may have.
pub const MAX_BATCH_ENTRIES: usize = 8192;
pub(crate) const TAG_BYTES: usize = 8;
/// So many of a batch's tags do not count towards its size.
const FREE_TAGS: usize = 4096;

/// Entries that get consecutive positions, all of them or none, and the conditions on that.
///
/// A string, a `Vec<u8>` or [`Bytes`] converts into a batch of one entry. The default batch has none.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Batch {
    pub(crate) entries: Vec<Bytes>,
    pub(crate) conditions: Conditions,
    pub(crate) tags: Vec<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Conditions {
    pub expect_tail: Option<u64>,
    pub fence: u64,
    pub generation: Option<u64>,
}

impl Batch {
    /// A batch of these entries, with no condition.
    pub fn new(entries: impl IntoIterator<Item: Into<Bytes>>) -> Self {
        Self { entries: entries.into_iter().map(Into::into).collect(), ..Self::default() }
    }

    /// Gives each entry a tag, by which readers can choose it: see [`Read::tags`](crate::Read::tags). Without this, all
    /// are 0. The batch is `Invalid` unless there is one for each entry.
    pub fn tags(mut self, tags: impl IntoIterator<Item = u64>) -> Self {
        self.tags = tags.into_iter().collect();
        self
    }

    pub(crate) fn has_tags(&self) -> bool {
        self.tags.iter().any(|&tag| tag != 0)
    }

    /// Lands the batch at this position or not at all.
    pub fn expect_tail(mut self, tail: u64) -> Self {
        self.conditions.expect_tail = Some(tail);
        self
    }

    /// Lands the batch only while the leader of this term has not been deposed.
    pub fn term(self, term: Term) -> Self {
        self.fence(term.fence, term.generation)
    }

    /// Lands the batch only if the log's fence is in this generation and no higher, and raises the log's fence to it.
    ///
    /// Equal fences both pass, so take a leader's from [`Log::lead`](crate::Log::lead). A batch without a fence has
    /// fence 0, in the generation in which its pipelined writer began.
    pub fn fence(mut self, fence: u64, generation: u64) -> Self {
        self.conditions.fence = fence;
        self.conditions.generation = Some(generation);
        self
    }

    /// Returns how many bytes the entries have, unless the batch is over a limit.
    pub(crate) fn checked_size(&self) -> Result<usize> {
        let (count, size) = (self.entries.len(), self.entries.iter().map(Bytes::len).sum());
        if !self.tags.is_empty() && self.tags.len() != count {
            let message = format!("{count} entries cannot have {} tags: give one for each, or none", self.tags.len());
            return Err(Error::new(Code::Invalid, message));
        }
        let with_tags = size + if self.has_tags() { count.saturating_sub(FREE_TAGS) * TAG_BYTES } else { 0 };
        if with_tags > MAX_BATCH_BYTES || count > MAX_BATCH_ENTRIES {
            let limit = format!("{MAX_BATCH_ENTRIES} entries and {MAX_BATCH_BYTES} bytes");
            let message = format!("a batch of {count} entries and {with_tags} bytes is over the limit of {limit}");
            return Err(Error::new(Code::TooLarge, message));
        }
        Ok(size)
    }
}

impl<T: Into<Bytes>> From<T> for Batch {
    fn from(entry: T) -> Self {
        Self::new([entry])
    }
}

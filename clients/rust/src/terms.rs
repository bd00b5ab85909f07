//! Keeps the terms that a client has won from counting in a later log of the same name.
//!
//! Suppose that a leader's log is deleted and made again. The new log's fence starts at zero, so the leader's next
//! batch would land there, and might depose that log's own leader. A batch names only a fence and a generation, so the
//! client remembers which log those came from. Any other log is sent the batch with `NO_GENERATION`, and fails it in
//! its turn, as it would any deposed leader's.

use std::{collections::HashMap, sync::Mutex};

/// No log reaches this generation.
pub(crate) const NO_GENERATION: u64 = u64::MAX;

/// The highest fence and its log's ID, by generation.
type Highest = HashMap<u64, (u64, u64)>;

/// Those of each log's name.
#[derive(Default)]
pub(crate) struct Terms(Mutex<HashMap<String, Highest>>);

impl Terms {
    pub fn won(&self, log: &str, log_id: u64, generation: u64, fence: u64) {
        let mut terms = self.0.lock().unwrap();
        let highest = terms.entry(log.into()).or_default().entry(generation).or_default();
        if fence > highest.0 {
            *highest = (fence, log_id);
        }
    }

    /// The lowest fence that cannot be that of a term in another log. It is zero if there was no such term.
    pub fn least_fence(&self, log: &str, log_id: u64, generation: u64) -> u64 {
        match self.0.lock().unwrap().get(log).and_then(|terms| terms.get(&generation)) {
            Some(&(fence, won_in)) if won_in != log_id => fence.saturating_add(1),
            _ => 0,
        }
    }
}

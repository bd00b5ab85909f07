//! A client's handles on logs.
//!
//! A log keeps each writer's name for its deduplication window, in a table of bounded size. If a client took a new name
//! after each pause, a fleet that appends now and then would fill that table. So a handle that nobody holds is kept,
//! with the name of its shared writer, at least until the log is free to forget that. No other answer rests on a handle.

use std::{collections::HashMap, sync::Mutex};

use crate::Log;

/// So many handles are kept for good, however seldom they are used.
const FEW: usize = 256;

#[derive(Default)]
pub(crate) struct Handles(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    /// By the log's name, and the ID that [`Log::only`] was given, or zero.
    logs: HashMap<(String, u64), Log>,
    sweep_at: usize,
}

impl Handles {
    /// Returns a handle, and drops those that may go each time that the count has doubled.
    pub fn get(&self, name: &str, id: u64, make: impl FnOnce() -> Log) -> Log {
        let (kept, key) = (&mut *self.0.lock().unwrap(), (name.into(), id));
        if kept.logs.len() >= kept.sweep_at.max(FEW) && !kept.logs.contains_key(&key) {
            kept.logs.retain(|_, log| !log.may_go());
            kept.sweep_at = 2 * kept.logs.len();
        }
        kept.logs.entry(key).or_insert_with(make).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::FEW;
    use crate::Client;

    #[tokio::test]
    async fn only_handles_that_are_held_outlast_many_others() {
        let client = Client::new("127.0.0.1:1").unwrap(); // No call is made.
        let held = client.log("held").only(7);
        for n in 0..10 * FEW {
            client.log(&n.to_string());
        }
        let kept = client.handles.0.lock().unwrap();
        assert!(kept.logs.len() <= FEW);
        assert!(kept.logs.contains_key(&(held.name().into(), 7)));
    }
}

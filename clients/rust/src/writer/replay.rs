//! Whether a named writer's forgotten batches are the ones that landed.

use crate::{
    Error,
    api::{self, error::Code},
};

/// Sums up the batches that were `AlreadyLanded`. The log can compare those only all together.
#[derive(Default)]
pub(super) struct Replay {
    count: u64,
    sum: u64,
}

impl Replay {
    /// Counts such an answer. It returns `None` if all those batches are now known to be the ones that landed.
    pub fn add(&mut self, answer: &Error) -> Option<Error> {
        let (forgotten, value) = (answer.details().forgotten.unwrap_or_default(), answer.details().value);
        (self.count, self.sum) = (self.count + 1, self.sum.wrapping_add(forgotten.part));
        if self.count != forgotten.count {
            return Some(answer.clone());
        }
        (self.sum != forgotten.sum).then(|| {
            let message = format!(
                "some of the {} batches that have no position are not in the log, \
                 since an earlier run used their tokens for others",
                self.count
            );
            api::Error { code: Code::TokenReused.into(), message, value, ..Default::default() }.into()
        })
    }
}

//! When a call that has failed is made again.

use std::{sync::Mutex, time::Duration};

use tokio::time::{Instant, sleep};

use crate::{
    Error,
    api::error::Code,
    connection::{Connection, SILENCE, SILENT, STALLED},
    nodes::Nodes,
};

const LONGEST_BACKOFF: usize = 8;
/// This is enough for the largest entry at 100 kbit/s.
const MAX_STRETCH: u32 = 64;

const MAX_CREDITS: f64 = 100.0;
const CREDITS_PER_SECOND: f64 = 10.0;
const CREDITS_PER_CALL: f64 = 0.1;
const CREDITS_PER_RETRY: f64 = 2.0;

/// Rations retries, so that an overload ends when its cause does.
///
/// A retry after a refusal or a stall takes a credit, and waits while there is none. Credits come with time and with
/// success. A retry that succeeds earns more than it took, so the calls that wait go through ever faster once they can.
pub(crate) struct Budget(Mutex<(f64, Instant)>);

impl Default for Budget {
    fn default() -> Self {
        Self(Mutex::new((MAX_CREDITS, Instant::now())))
    }
}

impl Budget {
    /// Adds or takes credits, and returns false instead if there are too few.
    fn add(&self, change: f64) -> bool {
        let mut balance = self.0.lock().unwrap();
        let credits = (balance.0 + CREDITS_PER_SECOND * balance.1.elapsed().as_secs_f64()).min(MAX_CREDITS) + change;
        if credits >= 0.0 {
            *balance = (credits, Instant::now());
        }
        credits >= 0.0
    }
}

/// Follows the failures of one call since it last made progress.
pub(crate) struct Retry<'a> {
    nodes: &'a Nodes,
    budget: &'a Budget,
    /// Whether the last attempt took a credit.
    paid: bool,
    failures: usize,
    refusals: usize,
    stretch: u32,
}

impl<'a> Retry<'a> {
    pub fn new(nodes: &'a Nodes, budget: &'a Budget) -> Self {
        Self { nodes, budget, paid: false, failures: 0, refusals: 0, stretch: 1 }
    }

    /// Lengthens a wait that has proved too short.
    ///
    /// Only a whole message counts as hearing from a node, and on a slow link a large one is late at every node alike.
    /// So the wait doubles whenever it runs out, and halves whenever an answer comes in half of the time.
    pub fn stretched(&self, wait: Duration) -> Duration {
        wait * self.stretch
    }

    /// Whether no attempt has failed or been refused since the call last made progress.
    pub fn is_fresh(&self) -> bool {
        self.failures + self.refusals == 0
    }

    pub fn succeeded(&mut self, after: Duration) {
        self.budget.add(if self.paid { CREDITS_PER_RETRY } else { CREDITS_PER_CALL });
        (self.paid, self.failures, self.refusals) = (false, 0, 0);
        if after < self.stretched(SILENCE) / 2 {
            self.stretch = self.stretch.div_ceil(2);
        }
    }

    /// Blames the node as far as it deserves, and then waits, unless there is another node to try.
    pub async fn failed(&mut self, connection: &Connection, why: Error) {
        let (silent, stalled) = (why.details().message == SILENT, why.details().message == STALLED);
        self.nodes.note_failure(connection.endpoint(), &why);
        self.paid = stalled || why.code() == Code::Refused;
        if why.code() == Code::Refused {
            // An overloaded node is likely as good as any. If it goes on refusing, it refuses its other clients too.
            self.refusals += 1;
            let spread = if self.refusals > 1 { self.nodes.random_spread() } else { Duration::ZERO };
            sleep(backoff(self.refusals) + spread).await;
        } else if silent || stalled {
            connection.leave(why);
            self.failures += 1;
            self.stretch = (2 * self.stretch).min(MAX_STRETCH);
        } else {
            self.failures += 1;
            let rounds = (self.failures + 1).saturating_sub(self.nodes.endpoints.len());
            if connection.leave(why) && rounds > 0 {
                sleep(backoff(rounds)).await;
            }
        }
        while self.paid && !self.budget.add(-1.0) {
            sleep(backoff(LONGEST_BACKOFF)).await;
        }
    }
}

/// The nth of a series of waits that grows to about half a second.
pub(crate) fn backoff(n: usize) -> Duration {
    jitter(Duration::from_millis(2 << n.min(LONGEST_BACKOFF)))
}

pub(crate) fn jitter(wait: Duration) -> Duration {
    wait.mul_f64(0.5 + fastrand::f64() / 2.0)
}

//! When a client that has no spare makes one, by the rules of the Go client.
//!
//! When a node is lost, thousands of clients need a new spare, and each waits for its turn, which may be seconds away.
//! Suppose that a second node freezes meanwhile. Nobody can tell its clients that have no spare, and a new spare's
//! first response would. So a client whose answer is overdue takes its turn early. That makes no connection which was
//! not due anyway.
//!
//! A slow cluster must not bring all the turns forward, or their handshakes would make it slower still. So an answer
//! is overdue only if it takes far longer than the last did. And the further off a turn is, the longer it must be
//! overdue.

use std::time::Duration;

use tokio::time::Instant;

/// The shortest wait that brings a turn forward.
const OVERDUE_ANSWER: Duration = Duration::from_millis(40);
/// Beyond that, a wait counts so many times towards the turn.
const HURRY_FACTOR: u32 = 32;
/// An answer may take so many times as long as the last.
const SLOW_FACTOR: u32 = 3;
/// That allowance halves for each of these between them.
const SLOW_HALF_LIFE: Duration = Duration::from_secs(2);

pub(crate) struct Turn {
    /// A wait that began before this is the failover's own doing, and does not count.
    opens: Instant,
    due: Instant,
    last_answer: Instant,
    last_wait: Duration,
}

impl Turn {
    pub fn new(opens: Instant, due: Instant) -> Self {
        Self { opens, due, last_answer: opens, last_wait: Duration::ZERO }
    }

    /// When to take the turn if an answer that has been owed since a time has still not come.
    pub fn early(&self, owed: Instant) -> Option<Instant> {
        let halvings = (owed - self.last_answer).div_duration_f64(SLOW_HALF_LIFE).floor();
        let allowance = (SLOW_FACTOR * self.last_wait).mul_f64(0.5_f64.powf(halvings));
        (owed >= self.opens).then(|| owed + OVERDUE_ANSWER.max(allowance) + (self.due - owed) / HURRY_FACTOR)
    }

    /// Notes an answer that had been owed since a time.
    pub fn answered(&mut self, owed: Instant) {
        (self.last_answer, self.last_wait) = (Instant::now(), owed.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_counts_once_the_turn_is_open_and_less_after_a_slow_answer() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut turn = Turn::new(start + ms(800), start + ms(7200));
        assert_eq!(turn.early(start + ms(799)), None);
        assert_eq!(turn.early(start + ms(800)), Some(start + ms(800 + 40 + 200)));

        (turn.last_answer, turn.last_wait) = (start + ms(800), ms(500));
        assert_eq!(turn.early(start + ms(800)), Some(start + ms(800 + 1500 + 200)));
        assert_eq!(turn.early(start + ms(4000)), Some(start + ms(4000 + 750 + 100)));
    }
}

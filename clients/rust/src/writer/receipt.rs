//! How a batch's answer reaches its callers. Sends that share a token share one answer, so a send allocates none.

use std::{
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll, Waker},
};

use crate::Result;

#[derive(Debug, Default)]
struct Slot {
    outcome: Option<Result<u64>>,
    waiting: Vec<Waker>,
    /// If the batch has been divided, the answers to its pieces, which have so many entries each.
    pieces: Vec<Answer>,
    each: u64,
}

/// The answer to one token.
#[derive(Clone, Debug, Default)]
pub(super) struct Answer(Arc<Mutex<Slot>>);

impl Answer {
    pub fn receipt(&self, offset: u64, chained: bool) -> Receipt {
        Receipt { answer: self.clone(), offset, chained, waker: None }
    }

    pub fn give(self, outcome: Result<u64>) {
        self.fill(Slot { outcome: Some(outcome), ..Default::default() });
    }

    /// Has each receipt wait for the piece that its send is now in.
    pub fn divide(self, pieces: Vec<Answer>, each: u64) {
        self.fill(Slot { pieces, each, ..Default::default() });
    }

    fn fill(self, slot: Slot) {
        let before = std::mem::replace(&mut *self.0.lock().unwrap(), slot);
        before.waiting.into_iter().for_each(Waker::wake);
    }
}

/// The future position of a batch's first entry. It has no timeout, and dropping it does not take the batch back.
#[derive(Debug)]
pub struct Receipt {
    answer: Answer,
    /// How many entries of earlier sends share the token.
    offset: u64,
    /// The send expects the tail that an earlier one under this token leaves, so its own condition is never judged.
    chained: bool,
    /// Which of the answer's wakers is this receipt's.
    waker: Option<usize>,
}

impl Future for Receipt {
    type Output = Result<u64>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<u64>> {
        let this = self.get_mut();
        let Self { answer, offset, chained, waker } = this;
        let mut slot = answer.0.lock().unwrap();
        if let Some(last) = slot.pieces.len().checked_sub(1) {
            let index = (*offset / slot.each).min(last as u64);
            let offset = *offset - index * slot.each;
            let moved = slot.pieces[index as usize].receipt(offset, *chained && (index == 0 || offset > 0));
            drop(slot);
            *this = moved;
            return Pin::new(this).poll(cx);
        }
        let Slot { outcome, waiting, .. } = &mut *slot;
        match (outcome, *waker) {
            (Some(Err(error)), _) if *chained && error.is_failed_condition() => Poll::Ready(Err(error.to_stopped())),
            (Some(outcome), _) => Poll::Ready(outcome.clone().map(|position| position + *offset)),
            (None, Some(index)) => {
                waiting[index].clone_from(cx.waker());
                Poll::Pending
            }
            (None, None) => {
                *waker = Some(waiting.len());
                waiting.push(cx.waker().clone());
                Poll::Pending
            }
        }
    }
}

//! The search's messages that the link has turned away, until it takes them or they are of no more use.
//!
//! A batch follows the heaviest messages of its proposal, so a quota or a queue is most likely to be full just then.
//! To drop it would waste all of those, and its trades would rest for twice as long before the next.

use std::collections::VecDeque;

use ledger::Offset;
use rand::CryptoRng;
use stream::{AdmissionError, Submission, Work};

use super::PATIENCE;

/// Any beyond this weight are dropped, and their trades are suggested again.
const MAX_WEIGHT: usize = 8 << 20;

#[derive(Default)]
pub struct Unsent {
    /// Each comes with the offset at which it is given up.
    messages: VecDeque<(Submission, Work, Offset)>,
    weight: usize,
    /// Those that were turned away are offered again from this offset, if no new one comes before.
    offer_at: Offset,
}

impl Unsent {
    pub fn push(&mut self, message: Submission, work: Work, now: Offset) {
        if self.weight < MAX_WEIGHT {
            let until = message.expires_at.min(now.plus(PATIENCE));
            (self.weight, self.offer_at) = (self.weight + message.weight(), now);
            self.messages.push_back((message, work, until));
        }
    }

    pub fn is_due(&self, now: Offset) -> bool {
        !self.messages.is_empty() && self.offer_at <= now
    }

    pub fn offer(
        &mut self,
        now: Offset,
        rng: &mut impl CryptoRng,
        mut send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) {
        if !self.is_due(now) {
            return;
        }
        self.offer_at = Offset::MAX;
        self.messages.retain(|(message, work, until)| {
            let refusal = (now < *until).then(|| send(message.clone(), *work).err()).flatten();
            match refusal {
                Some(it) => self.offer_at = self.offer_at.min(now.plus(it.retry_after(rng))),
                None => self.weight -= message.weight(),
            }
            refusal.is_some()
        });
    }
}

//! The precedence of an instruction that has been overtaken, which is the *gated service* of queueing theory.
//!
//! A party that passes on what it receives always has deliveries whose receipts are still on their way. If those may
//! take whatever is there, the shortfall stays with its largest delivery for ever. So when one that the funds would
//! have covered is left waiting, those that are filed afterwards are *latecomers*, and wait until it has had its turn.
//!
//! **Invariant:** those that were waiting when a precedence began keep their usual order, and no precedence lasts
//! longer than [`MAX_PRECEDENCE`]. So an instruction whose funds never come cannot block an account.
//! No latecomer is held for more than half of its time.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use ledger::{Offset, Priority};

use crate::state::schema::WaitKey;

/// This is longer than a receipt takes in a ledger that is at its capacity.
pub const MAX_PRECEDENCE: Duration = Duration::from_millis(1500);

pub struct Precedence {
    pub since: Offset,
    /// An instruction with a higher priority than this is no latecomer.
    pub priority: Priority,
    /// What the first of the overtaken instructions needs.
    pub need: u128,
    pub latecomers: BTreeSet<WaitKey>,
    /// These cannot wait until the end, but only until that offset. Some may have left.
    pressed: BTreeSet<(Offset, WaitKey)>,
}

impl Precedence {
    pub fn of(overtaken: &WaitKey, since: Offset) -> Self {
        let &WaitKey { priority, need, .. } = overtaken;
        Self { since, priority, need, latecomers: BTreeSet::new(), pressed: BTreeSet::new() }
    }

    pub fn ends_at(&self) -> Offset {
        self.since.plus(MAX_PRECEDENCE)
    }

    pub fn on_join(&mut self, place: &WaitKey, first_half: &Range<Offset>) {
        if self.since < first_half.start && self.priority <= place.priority {
            self.latecomers.insert(place.clone());
            if first_half.end < self.ends_at() {
                self.pressed.insert((first_half.end, place.clone()));
            }
        }
    }

    /// Returns when it next lets a latecomer in.
    pub fn next_change(&self) -> Offset {
        self.pressed.first().map_or(self.ends_at(), |(until, _)| *until)
    }

    /// Removes and returns the latecomers that have waited for half of their time.
    pub fn let_in(&mut self, now: Offset) -> Vec<WaitKey> {
        let mut places = Vec::new();
        while self.next_change() <= now
            && let Some((_, place)) = self.pressed.pop_first()
        {
            places.extend(self.latecomers.take(&place));
        }
        places
    }
}

/// What an account would hold if nothing had left it lately. A waiting instruction that needs no more has been overtaken.
#[derive(Default)]
pub struct GrossSupply {
    amount: u128,
    until: Offset,
}

impl GrossSupply {
    pub fn on_credit(&mut self, amount: u128) {
        self.amount += amount;
    }

    /// It forgets nothing during a precedence, and begins afresh if that runs out.
    pub fn given(&mut self, supply: u128, precedence: Option<&Precedence>, now: Offset) -> u128 {
        if precedence.map_or(self.until, Precedence::ends_at) <= now {
            *self = Self { amount: supply, until: now.plus(MAX_PRECEDENCE) };
        }
        self.amount.max(supply)
    }
}

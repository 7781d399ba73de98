//! When the node next looks at each of its open instructions and coordinations.
//!
//! **Invariant:** the diary decides only *when* something is sent. What is sent is worked out afresh
//! from the store, and counts only if the core accepts it when it comes back from the log. So a
//! diary is not stored, twins each keep their own, and a look too many is harmless.
//!
//! **Why it cannot flood:** it takes [`LOOKS_PER_PERIOD`] at most, each of which sends one thing at
//! most. An instruction that waits for funds or for a counterparty sends nothing until they come.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::{Offset, Party, Term};
use rand::CryptoRng;
use store::{Read, StoreError};
use stream::{Submission, Work};

use crate::desk::Next;
use crate::schema::{COORDINATIONS, Case, INSTRUCTIONS};
use crate::{Context, Desk, DeskError, Topic};

/// Without a settle-by time, an instruction is alleged only if no trade has come of it for this long.
/// Most are matched within milliseconds, and those cost no message.
pub const ALLEGE_AFTER: Duration = Duration::from_secs(2);
/// Of sequencer time. Looks are taken on the thread that votes.
const PERIOD: Duration = Duration::from_millis(100);
const LOOKS_PER_PERIOD: u32 = 64;
/// After a send that was turned away, for a silent node or an overloaded one.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A party that lacks funds for one instruction may be in thousands of other trades a second.
const RECOUNT_AFTER: Duration = Duration::from_millis(100);

struct Appointment {
    due: Offset,
    retries: bool,
}

/// It has an entry for each live row of [`INSTRUCTIONS`] or [`COORDINATIONS`] at most.
#[derive(Default)]
pub struct Diary {
    entries: BTreeMap<Case, Appointment>,
    by_due: BTreeSet<(Offset, Case)>,
    /// Those that lacked funds, each with when it may be looked at again.
    short: BTreeMap<Party, BTreeMap<Case, Offset>>,
    period_ends: Offset,
    looks_left: u32,
}

impl Diary {
    pub fn load(db: &dyn Read, now: Offset) -> Result<Self, StoreError> {
        let mut diary = Self::default();
        for row in INSTRUCTIONS.with_prefix(db, &()) {
            let (case, it) = row?;
            if now < it.term.end() && !case.1.id.is_attempt() {
                diary.enter(case, it.term, it.filed_at);
            }
        }
        for row in COORDINATIONS.with_prefix(db, &()) {
            let (case, it) = row?;
            if now < it.settle_by {
                diary.enter(case, Term::SettleBy(it.settle_by), now);
            }
        }
        Ok(diary)
    }

    pub fn enter(&mut self, case: Case, term: Term, filed_at: Offset) {
        let mut entry = match term {
            Term::Once(_) => Appointment { due: filed_at.plus(ALLEGE_AFTER), retries: false },
            Term::SettleBy(_) => Appointment { due: filed_at, retries: true },
        };
        if let Some(earlier) = self.strike(&case) {
            entry = Appointment {
                due: entry.due.min(earlier.due),
                retries: entry.retries || earlier.retries,
            };
        }
        self.put(case, entry);
    }

    /// Something has happened that may let the case go on, if it is open.
    pub fn wake(&mut self, case: &Case, at: Offset) {
        if let Some(entry) = self.strike(case) {
            self.put(case.clone(), Appointment { due: entry.due.min(at), ..entry });
        }
    }

    pub fn wake_the_short(&mut self, touched: &[Topic]) {
        if self.short.is_empty() {
            return;
        }
        for topic in touched {
            if let Topic::Updates(party) = topic {
                for (case, at) in self.short.remove(party).unwrap_or_default() {
                    self.wake(&case, at);
                }
            }
        }
    }

    /// The trade under the case's own id has been decided.
    pub fn strike_unless_it_retries(&mut self, case: &Case) {
        if self.entries.get(case).is_some_and(|entry| !entry.retries) {
            self.strike(case);
        }
    }

    pub fn is_due(&self, now: Offset) -> bool {
        self.by_due.first().is_some_and(|(due, _)| *due <= now)
            && (self.looks_left > 0 || self.period_ends <= now)
    }

    pub fn follow_up(
        &mut self,
        db: &dyn Read,
        context: &Context,
        rng: &mut impl CryptoRng,
        mut send: impl FnMut(Submission, Work) -> bool,
    ) -> Result<(), StoreError> {
        let desk = match Desk::new(db, context) {
            Ok(desk) => desk,
            Err(DeskError::Problem(_)) => return Ok(()),
            Err(DeskError::Store(error)) => return Err(error),
        };
        let now = desk.offset();
        if self.period_ends <= now {
            (self.period_ends, self.looks_left) = (now.plus(PERIOD), LOOKS_PER_PERIOD);
        }
        while self.is_due(now) {
            self.looks_left -= 1;
            let (_, case) = self.by_due.first().expect("one is due").clone();
            let entry = self.strike(&case).expect("it is in both maps");
            self.short.get_mut(&case.0).map(|cases| cases.remove(&case));
            let due = match desk.next_step(&case, rng) {
                Ok(Next::Nothing) => continue,
                Ok(Next::Wait(until)) => until,
                Ok(Next::WaitForFunds(until)) => {
                    let cases = self.short.entry(case.0.clone()).or_default();
                    cases.insert(case.clone(), now.plus(RECOUNT_AFTER));
                    until
                }
                // Its coming back wakes the case. Only its expiry shows that it was lost.
                Ok(Next::Send(submission, work)) => {
                    let lost_at = submission.expires_at;
                    if send(submission, work) { lost_at } else { now.plus(TRY_AGAIN_AFTER) }
                }
                Err(DeskError::Problem(_)) => now.plus(TRY_AGAIN_AFTER),
                Err(DeskError::Store(error)) => return Err(error),
            };
            self.put(case, Appointment { due: due.max(Offset(now.0 + 1)), ..entry });
        }
        Ok(())
    }

    fn put(&mut self, case: Case, entry: Appointment) {
        self.by_due.insert((entry.due, case.clone()));
        self.entries.insert(case, entry);
    }

    fn strike(&mut self, case: &Case) -> Option<Appointment> {
        let (case, entry) = self.entries.remove_entry(case)?;
        self.by_due.remove(&(entry.due, case));
        Some(entry)
    }
}

//! A first-come, first-served queue for the attempts that overload or a silence has held back.
//!
//! **Invariant:** once an attempt has been turned away in a period, none that needs the same overloaded
//! readers is offered in it, and the next period begins with the oldest again. Those that need other
//! readers pass. So what room there is goes to the instructions that were taken first.

use std::collections::BTreeMap;
use std::ops::Bound;

use ledger::Offset;
use stream::MemberId;

use crate::state::schema::InstructionKey;

/// Any beyond these have only their appointments.
const MAX_IN_LINE: base::Bound = base::Bound::window(4096, 1);
/// To make an attempt is dear, so a period ends after this many have been turned away.
const REFUSALS_PER_PERIOD: usize = 16;

/// What decides an attempt's turn.
#[derive(Clone)]
pub struct Ticket {
    pub filed_at: Offset,
    pub needed_members: Vec<MemberId>,
}

/// For each attempt that was turned away in this period, the readers that may have been why.
#[derive(Clone, Default)]
pub struct Refusals(Vec<Vec<MemberId>>);

impl Refusals {
    pub fn note(&mut self, Ticket { needed_members, .. }: &Ticket, paced: &[MemberId]) {
        let readers =
            Vec::from_iter(needed_members.iter().copied().filter(|it| paced.contains(it)));
        self.0.push(if readers.is_empty() { needed_members.clone() } else { readers });
    }

    pub fn must_wait(&self, needed_members: &[MemberId]) -> bool {
        self.0.iter().any(|readers| readers.iter().all(|it| needed_members.contains(it)))
    }
}

#[derive(Default)]
pub struct Line {
    oldest_first: BTreeMap<(Offset, InstructionKey), Vec<MemberId>>,
    filed_at: BTreeMap<InstructionKey, Offset>,
    /// The last that this period has come to.
    reached: Option<(Offset, InstructionKey)>,
    pub refusals: Refusals,
}

impl Line {
    pub fn begin_period(&mut self) {
        self.reached = None;
        self.refusals.0.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.filed_at.is_empty()
    }

    pub fn join(&mut self, case: &InstructionKey, ticket: Ticket) {
        self.leave(case);
        if self.filed_at.len() < MAX_IN_LINE.get() {
            self.filed_at.insert(case.clone(), ticket.filed_at);
            self.oldest_first.insert((ticket.filed_at, case.clone()), ticket.needed_members);
        }
    }

    pub fn leave(&mut self, case: &InstructionKey) {
        if let Some((case, filed_at)) = self.filed_at.remove_entry(case) {
            self.oldest_first.remove(&(filed_at, case));
        }
    }

    /// The oldest that this period has yet to come to, and that need not wait.
    pub fn next(&mut self) -> Option<InstructionKey> {
        if self.refusals.0.len() >= REFUSALS_PER_PERIOD {
            return None;
        }
        let from = self.reached.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
        let mut rest = self.oldest_first.range((from, Bound::Unbounded));
        let next =
            rest.find(|(_, needed)| !self.refusals.must_wait(needed)).map(|(place, _)| place);
        self.reached = next.or(self.oldest_first.keys().next_back()).cloned();
        next.map(|(_, case)| case.clone())
    }
}

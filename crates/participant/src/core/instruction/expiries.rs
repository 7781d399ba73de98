//! Timers in sequencer time for instructions, allegements and contributions, kept on the disk.
//!
//! A whole day's may end at one moment. A leaky bucket spreads those out, so that no batch takes long.
//! It runs on the log's time and is stored, so every replica still ends each at the same offset.
//!
//! **Invariant:** which timer is next depends on the table alone, and not on what is cached. It is the least,
//! except that a party's offers which end together go oldest first, although their keys sort the newest first.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::Offset;
use store::{Read, StoreError};

use crate::core::Step;
use crate::core::consequence::Consequence;
use crate::state::head::Head;
use crate::state::schema::{EXPIRIES, EXPIRY_CLOCK, Expiry, Serial, Timer};

/// 50,000 a second, after the first thousand.
const SPACING: Duration = Duration::from_micros(20);
const BURST: Duration = Duration::from_millis(20);

pub type Expiries = TimerQueue<512>;

pub struct TimerQueue<const CACHED: usize> {
    head: Head<Expiry, CACHED>,
    /// The offers that are ending together: [the end of their keys](end_of_tie), and all that have a timer left.
    tie: Option<(Expiry, BTreeSet<Serial>)>,
}

impl<const CACHED: usize> TimerQueue<CACHED> {
    pub fn new(least: Option<Expiry>) -> Self {
        Self { head: Head::new(least), tie: None }
    }

    pub fn insert(&mut self, expiry: Expiry) {
        if let Some((tied, serial)) = self.tied_with(&expiry) {
            tied.insert(serial);
        }
        self.head.insert(expiry);
    }

    pub fn remove(&mut self, expiry: &Expiry) {
        if let Some((tied, serial)) = self.tied_with(expiry) {
            tied.remove(&serial);
        }
        self.head.remove(expiry);
    }

    /// No timer is earlier. It reads nothing.
    pub fn lower_bound(&self) -> Option<&Expiry> {
        self.head.lower_bound()
    }

    fn next_due(
        &mut self,
        db: &dyn Read,
        has_passed: impl Fn(Offset) -> bool,
    ) -> Result<Option<Expiry>, StoreError> {
        // Most timers are cleared before their time, and looking for the next would be in vain.
        if !self.lower_bound().is_some_and(|(end, ..)| has_passed(*end)) {
            return Ok(None);
        }
        let scan = |from| EXPIRIES.resume(db, &(), Some(&from)).map(|row| Ok(row?.0));
        let least = self.head.first(scan)?.filter(|(end, ..)| has_passed(*end));
        let Some(least) = least.cloned() else { return Ok(None) };
        let has_more = |end: &Expiry| self.head.second_bound().is_some_and(|next| next <= end);
        let Some(end) = end_of_tie(&least).filter(has_more) else { return Ok(Some(least)) };
        if self.tied_with(&least).is_none() {
            let mut tied = BTreeSet::new();
            for row in EXPIRIES.between(db, &least, &end) {
                tied.extend(serial_of(&row?.0));
            }
            self.tie = Some((end, tied));
        }
        Ok(self.tie.as_ref().and_then(|(_, tied)| with_serial(&least, *tied.last()?)))
    }

    fn tied_with(&mut self, expiry: &Expiry) -> Option<(&mut BTreeSet<Serial>, Serial)> {
        let (end, tied) = self.tie.as_mut()?;
        (end_of_tie(expiry)? == *end).then_some(tied).zip(serial_of(expiry))
    }
}

fn serial_of((.., timer): &Expiry) -> Option<Serial> {
    match timer {
        Timer::Offer(serial) | Timer::AllegedOffer(serial) => Some(*serial),
        _ => None,
    }
}

/// The same timer for another of the party's offers. `None` unless it is an offer's.
fn with_serial((at, case, timer): &Expiry, serial: Serial) -> Option<Expiry> {
    match timer {
        Timer::Offer(_) => Some((*at, case.clone(), Timer::Offer(serial))),
        Timer::AllegedOffer(_) => Some((*at, case.clone(), Timer::AllegedOffer(serial))),
        _ => None,
    }
}

/// The greatest key that differs from this one only in its offer.
fn end_of_tie(expiry: &Expiry) -> Option<Expiry> {
    with_serial(expiry, Serial(0))
}

/// For a store that has read through `position`. Unless the bucket is behind, no earlier timer is
/// left, and the scan is spared the tombstones of all those.
pub fn load(db: &dyn Read, position: Offset) -> Result<Expiries, StoreError> {
    let is_behind = EXPIRY_CLOCK.get(db, &())?.is_some_and(|clock| position < clock.plus(SPACING));
    let from = if is_behind { Offset::ZERO } else { position };
    let least = EXPIRIES.between(db, &from, &Offset::MAX).next().transpose()?;
    Ok(Expiries::new(least.map(|(least, ())| least)))
}

impl Step<'_> {
    pub(crate) fn set_expiry(&mut self, expiry: Expiry) {
        EXPIRIES.insert(&mut self.db, &expiry, &());
        self.in_order(Consequence::SetTimer(expiry));
    }

    pub(crate) fn clear_expiry(&mut self, expiry: &Expiry) {
        EXPIRIES.delete(&mut self.db, expiry);
        self.in_order(Consequence::ClearTimer(expiry.clone()));
    }

    pub(crate) fn expire(&mut self, has_passed: impl Fn(Offset) -> bool) -> Result<(), StoreError> {
        loop {
            let next = self.instructions.expiries.next_due(&self.db, &has_passed)?;
            let retiming = self.instructions.retiming_at.filter(|at| has_passed(*at));
            let mut due = None;
            if let Some(expiry @ (end, ..)) = next {
                let clock = EXPIRY_CLOCK.get(&self.db, &())?.unwrap_or_default();
                let clock = clock.max(end.minus(BURST)).plus(SPACING);
                due = Some((expiry, clock, clock.max(end))).filter(|(.., at)| has_passed(*at));
            }
            let waking = self.context.waking.map(|(at, _)| at).filter(|at| has_passed(*at));
            let paced = retiming.into_iter().chain(waking).min();
            if let Some(first) = paced.filter(|it| due.as_ref().is_none_or(|(.., at)| it <= at)) {
                if paced == retiming {
                    self.retime_some(first)?
                } else {
                    self.wake_some(first)?
                }
                continue;
            }
            let Some((expiry, clock, at)) = due else { return Ok(()) };
            EXPIRY_CLOCK.put(&mut self.db, &(), &clock);
            self.end_timer(expiry, at)?;
        }
    }

    /// Ends all the timers from before `now`, even those that an earlier release has passed over. It bypasses the
    /// bucket and then empties it, so that replicas go on alike however many each had.
    pub(crate) fn end_overdue_timers(&mut self, now: Offset) -> Result<(), StoreError> {
        let least = EXPIRIES.with_prefix(&self.db, &()).next().transpose()?;
        self.instructions.expiries = Expiries::new(least.map(|(least, ())| least));
        while let Some(expiry) = self.instructions.expiries.next_due(&self.db, |end| end < now)? {
            self.end_timer(expiry, now)?;
        }
        EXPIRY_CLOCK.delete(&mut self.db, &());
        Ok(())
    }

    fn end_timer(&mut self, (end, case, timer): Expiry, at: Offset) -> Result<(), StoreError> {
        match timer {
            Timer::InstructionRecord => self.on_time_up(&case, at)?,
            Timer::AllegementFrom(from) => self.expire_allegement(&(case, from), at)?,
            Timer::Contribution => self.expire_contribution(&case, at)?,
            Timer::HeldCoordination => self.forget_held_coordination(&case, end),
            Timer::Maturity => {
                self.clear_expiry(&(end, case, timer));
                self.impose_bar(at)?
            }
            Timer::Retelling => self.retell_some(at)?,
            Timer::Offer(serial) => self.on_offer_timer(&(case.0, serial), at)?,
            Timer::AllegedOffer(serial) => _ = self.remove_alleged_offer(&(case.0, serial), at)?,
        }
        self.review_offers(at)
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Party, TradeKey};
    use proptest::prelude::*;
    use store::{MemoryStore, Store, Transaction};

    use super::*;

    /// A time, a kind and a number, which sort in the order in which timers must end.
    type Model = (u64, u8, u64);

    fn expiry((at, kind, number): Model) -> Expiry {
        let party: Party = "a".parse().unwrap();
        let timer = match kind {
            0 => Timer::AllegementFrom(format!("p{number}").parse().unwrap()),
            1 => Timer::Offer(Serial(number)),
            _ => Timer::AllegedOffer(Serial(number)),
        };
        (
            Offset(at),
            (party.clone(), TradeKey { submitter: party, id: "-".parse().unwrap() }),
            timer,
        )
    }

    fn check<const CACHED: usize>(steps: &[(u8, Model)]) {
        let store = MemoryStore::default();
        let mut db = Transaction::new(store.snapshot());
        let (mut queue, mut all) = (TimerQueue::<CACHED>::new(None), BTreeSet::new());
        for &(action, drawn) in steps {
            if action == 0 {
                let least = EXPIRIES.with_prefix(&db, &()).next();
                queue = TimerQueue::new(least.map(|row| row.unwrap().0));
            }
            let timer = all.first().copied().filter(|_| action < 3).unwrap_or(drawn);
            if all.remove(&timer) {
                EXPIRIES.delete(&mut db, &expiry(timer));
                queue.remove(&expiry(timer));
            } else {
                all.insert(timer);
                EXPIRIES.put(&mut db, &expiry(timer), &());
                queue.insert(expiry(timer));
            }
            assert!(queue.next_due(&db, |_| true).unwrap() == all.first().copied().map(expiry));
        }
    }

    proptest! {
        #[test]
        fn neither_the_size_of_the_cache_nor_a_restart_changes_which_timer_is_next(
            steps in prop::collection::vec((0..10u8, (0..2u64, 0..3u8, 1..10u64)), 0..200),
        ) {
            check::<1>(&steps);
            check::<3>(&steps);
            check::<512>(&steps);
        }
    }
}

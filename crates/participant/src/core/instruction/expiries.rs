//! Timers in sequencer time for instructions, allegements and contributions, kept on the disk.
//!
//! A whole day's may end at one moment. A leaky bucket spreads those out, so that no batch takes long.
//! It runs on the log's time and is stored, so every replica still ends each at the same offset.

use std::time::Duration;

use ledger::Offset;
use store::{Read, StoreError};

use crate::core::Step;
use crate::core::consequence::Consequence;
use crate::state::head::Head;
use crate::state::schema::{EXPIRIES, EXPIRY_CLOCK, Expiry, Timer};

/// 50,000 a second, after the first thousand.
const SPACING: Duration = Duration::from_micros(20);
const BURST: Duration = Duration::from_millis(20);

pub type Expiries = Head<Expiry, 512>;

/// For a store that has read through `position`. Unless the bucket is behind, no earlier timer is
/// left, and the scan is spared the tombstones of all those.
pub fn load(db: &dyn Read, position: Offset) -> Result<Expiries, StoreError> {
    let is_behind = EXPIRY_CLOCK.get(db, &())?.is_some_and(|clock| position < clock.plus(SPACING));
    let from = if is_behind { Offset::ZERO } else { position };
    let least = EXPIRIES.between(db, &from, &Offset::MAX).next().transpose()?;
    Ok(Head::new(least.map(|(least, ())| least)))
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
            let scan = |from| EXPIRIES.resume(&self.db, &(), Some(&from)).map(|row| Ok(row?.0));
            let first = self.expiries.first(scan)?.filter(|(end, ..)| has_passed(*end));
            let Some((end, case, timer)) = first.cloned() else { return Ok(()) };
            let clock = EXPIRY_CLOCK.get(&self.db, &())?.unwrap_or_default();
            let clock = clock.max(end.minus(BURST)).plus(SPACING);
            let at = clock.max(end);
            if !has_passed(at) {
                return Ok(());
            }
            EXPIRY_CLOCK.put(&mut self.db, &(), &clock);
            match timer {
                Timer::InstructionRecord => self.on_time_up(&case, at)?,
                Timer::AllegementFrom(from) => self.expire_allegement(&(case, from), at)?,
                Timer::Contribution => self.expire_contribution(&case, at)?,
                Timer::HeldCoordination => self.forget_held_coordination(&case, end),
                Timer::Offer(serial) => self.on_offer_timer(&(case.0, serial), at)?,
                Timer::AllegedOffer(serial) => {
                    _ = self.remove_alleged_offer(&(case.0, serial), at)?
                }
            }
            self.review_offers(at)?;
        }
    }
}

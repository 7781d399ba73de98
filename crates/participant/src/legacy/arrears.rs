//! The payments that format 7 counted as owed and had no instruction for: those whose cash no leg holds, and those whose
//! last round had failed.
//!
//! Nothing stored says which lines they were. So an issuer's node reads the register of each earlier event that is not paid
//! in full, whenever it starts. A coupon's register is gone once its record time is pruned.
//!
//! **Invariant: no line is paid twice.** The core files a line only under the id that follows its last, and ids are used once.

use std::time::Duration;

use ledger::{Entitlement, EventKey, InstructionState, Offset, PaymentId, TradeId, TradeKey};
use store::{Read, StoreError};
use stream::Submission;

use crate::core::Step;
use crate::core::events::payments::hash;
use crate::event_notice::EventNotice;
use crate::state::schema::{
    EVENT_SUMS, EVENTS, EventRecord, INSTRUCTION_RECORDS, OWN_EVENTS, OwnEvent, REVISED_AT,
    RegisterPlace, TRADES,
};
use crate::{CallError, LedgerSnapshot, events};

/// A page with arrears is read again after this long, in case its notice was lost.
const REPEAT_AFTER: Duration = Duration::from_secs(1);
/// So many events are passed over in one look.
const EVENTS_PER_LOOK: usize = 256;

#[derive(Default)]
pub struct Arrears {
    pub due_at: Offset,
    next: Option<(EventKey, Option<RegisterPlace>)>,
}

impl Arrears {
    pub fn read_page(
        &mut self,
        db: &dyn Read,
        snapshot: &LedgerSnapshot,
    ) -> Result<Option<Submission>, StoreError> {
        let now = snapshot.offset();
        if now < self.due_at {
            return Ok(None);
        }
        let revised_at = REVISED_AT.get(db, &())?;
        let (first, mut place) = self.next.take().map_or((None, None), |it| (Some(it.0), it.1));
        for (count, row) in OWN_EVENTS.resume(db, &(), first.as_ref()).enumerate() {
            let ((key, own), place) = (row?, place.take());
            if count == EVENTS_PER_LOOK {
                self.next = Some((key, None));
                return Ok(None);
            }
            let sums = EVENT_SUMS.get(db, &(key.issuer.clone(), key.clone()))?;
            let is_unpaid = own.filed_at.is_some() && sums.is_some_and(|it| it.unpaid > 0);
            let record = is_unpaid.then(|| EVENTS.get(db, &key)).transpose()?.flatten();
            let Some(record) = record.filter(|it| Some(it.announced_at) < revised_at) else {
                continue;
            };
            let (lines, next) = match snapshot.register_page(&record.event, place.clone()) {
                Ok(page) => page,
                Err(CallError::Problem(_)) => continue,
                Err(CallError::Store(error)) => return Err(error),
            };
            let mut missed = Vec::new();
            for line in lines {
                missed.extend(missing_payment(db, (&record, &own), &line)?.map(|_| line));
            }
            if !missed.is_empty() {
                (self.next, self.due_at) = (Some((key.clone(), place)), now.plus(REPEAT_AFTER));
                let notice = EventNotice::Arrears { key, lines: missed }.into();
                return Ok(snapshot.note_to_self(notice, &("arrears", now), Offset::MAX).ok());
            }
            if next.is_some() {
                self.next = Some((key, next));
                return Ok(None);
            }
        }
        self.due_at = Offset::MAX;
        Ok(None)
    }
}

/// The id and the round of the instruction that the line should have had.
fn missing_payment(
    db: &dyn Read,
    (record, own): (&EventRecord, &OwnEvent),
    line: &Entitlement,
) -> Result<Option<(TradeId, u8)>, StoreError> {
    let issuer = &record.event.key.issuer;
    let key = |id: &TradeId| TradeKey { submitter: issuer.clone(), id: id.clone() };
    let state = |id: &TradeId| {
        INSTRUCTION_RECORDS.get(db, &(issuer.clone(), key(id))).map(|it| it.map(|it| it.state))
    };
    let stem = hash(own, &(line.account(), &line.lot));
    let [first, last] = [1, u8::MAX].map(|round| PaymentId::of(stem, round));
    let (id, round) = match state(&last)? {
        Some(end) if end.is_final() && end != InstructionState::Settled => {
            (PaymentId::of(hash(own, &(&last, u8::MAX)), u8::MAX), u8::MAX)
        }
        _ if record.event.exceeds_a_leg(line) => (first, 1),
        _ => return Ok(None),
    };
    let is_missing = state(&id)?.is_none()
        && TRADES.get(db, &key(&id))?.is_none()
        && events::still_owed(db, record, line)?.is_some();
    Ok(is_missing.then_some((id, round)))
}

impl Step<'_> {
    /// The event's sums have them already.
    pub(crate) fn file_arrears(
        &mut self,
        key: &EventKey,
        lines: &[Entitlement],
        now: Offset,
    ) -> Result<(), StoreError> {
        let known = EVENTS.get(&self.db, key)?.zip(OWN_EVENTS.get(&self.db, key)?);
        let Some((record, own)) = known.filter(|(_, own)| own.filed_at.is_some()) else {
            return Ok(());
        };
        for line in lines {
            if let Some((id, round)) = missing_payment(&self.db, (&record, &own), line)? {
                self.file_payment((&record, &own), line, (id, round, None), now)?;
            }
        }
        Ok(())
    }
}

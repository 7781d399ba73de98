//! How open instructions follow a *bar*: a suspension, a frozen or closed account, or a maturity.
//!
//! Votes go by the bar itself, from its own offset. The core never searches for what it stops. A new bar only wakes the
//! scheduler's rescan, and until that has had an instruction looked at, it merely keeps its funds for longer.
//! One that is found stopped is listed under its bars. A lifted bar *wakes* its own list: one page at once, and the
//! rest by the log's time.
//!
//! **Invariant: no payment passes one of higher priority because that has yet to be woken.** While any list is being
//! woken, what the listed ones need is [kept](crate::state::standing) from the lower ranks of the same account.
//!
//! **Invariant: a step reads a bounded number of rows.** A list's places are numbered, so no page takes a scan.

use std::collections::BTreeSet;
use std::time::Duration;

use base::Bound;
use ledger::{Obstacle, Offset, Priority};
use store::{Read, StoreError};

use crate::Context;
use crate::core::Step;
use crate::matching::Assessment;
use crate::scheduler::News;
use crate::state::bars::{behind, is_stop};
use crate::state::high_needs;
use crate::state::schema::{
    BAR_LISTS, BARRED, Bar, Claim, InstructionKey, InstructionRecord, Numbers, STOPS, Stop, WAKING,
};

/// A page ends with so many instructions. The offsets in the streams depend on this and the next two.
const PAGE: Bound = Bound::allowance(64, 2);
/// Or with so many numbers, since those that have left the list leave gaps.
const NUMBERS_PER_PAGE: Bound = Bound::allowance(1024, 3);
/// Between any two later pages. Lists take turns, so a short one does not wait for a long one.
const SPACING: Duration = Duration::from_millis(10);

/// When the first and the last of the pages in [`WAKING`] are due, for a store that has read through `position`.
pub fn waking(db: &dyn Read, position: Offset) -> Result<Option<(Offset, Offset)>, StoreError> {
    let mut span = None;
    for row in WAKING.between(db, &position, &Offset::MAX) {
        let (at, _) = row?;
        span = Some((span.map_or(at, |(first, _)| first), at));
    }
    Ok(span)
}

impl Step<'_> {
    /// Something may now stop instructions.
    pub(crate) fn impose_bar(&mut self, now: Offset) -> Result<(), StoreError> {
        if !self.context.is_revised() {
            return self.begin_account_review(now);
        }
        self.tell_scheduler(News::ForAll);
        Ok(())
    }

    pub(crate) fn lift_bar(&mut self, bar: Bar, now: Offset) -> Result<(), StoreError> {
        if !self.context.is_revised() {
            return self.begin_account_review(now);
        }
        self.wake_dormant(now)?;
        let Some(listed) = BAR_LISTS.get(&self.db, &bar)?.filter(|it| !it.is_empty()) else {
            return Ok(());
        };
        BAR_LISTS.put(&mut self.db, &bar, &(listed.end..listed.end));
        self.wake_page(bar, listed, now)
    }

    /// For a change to the registry, which has woken the rescan in any case.
    pub(crate) fn lift_suspensions(
        &mut self,
        before: &Context,
        now: Offset,
    ) -> Result<(), StoreError> {
        let standing = BTreeSet::from_iter(self.context.suspension_bars());
        let mut lifted = before.suspension_bars().into_iter().filter(|it| !standing.contains(it));
        lifted.try_for_each(|bar| self.lift_bar(bar, now))
    }

    /// Takes the later page that is due `now`.
    pub(crate) fn wake_some(&mut self, now: Offset) -> Result<(), StoreError> {
        let lost = || StoreError::Damaged("a list that is being woken is gone".into());
        let (bar, numbers) = WAKING.get(&self.db, &now)?.ok_or_else(lost)?;
        WAKING.delete(&mut self.db, &now);
        self.wake_page(bar, numbers, now)?;
        let last = self.context.waking.map(|(_, last)| last).filter(|last| now < *last);
        self.context.waking = last.map(|last| (now.plus(SPACING), last));
        if last.is_none() {
            self.tell_scheduler(News::AllWoken);
        }
        Ok(())
    }

    fn wake_page(&mut self, bar: Bar, mut numbers: Numbers, now: Offset) -> Result<(), StoreError> {
        let mut cases = Vec::new();
        for number in numbers.by_ref().take(NUMBERS_PER_PAGE.get()) {
            cases.extend(BARRED.get(&self.db, &(bar.clone(), number))?);
            if cases.len() == PAGE.get() {
                break;
            }
        }
        if !numbers.is_empty() {
            let at = self.context.waking.map_or(now, |(_, last)| last).plus(SPACING);
            WAKING.put(&mut self.db, &at, &(bar, numbers));
            self.context.waking = Some((self.context.waking.map_or(at, |(first, _)| first), at));
        }
        for case in cases {
            // Otherwise its own needs would be kept from it, and it could stay under a number that has been passed.
            self.set_stop(&case, Vec::new(), None, now)?;
            self.reconsider(&case, now)?;
            self.review_offers(now)?;
        }
        Ok(())
    }

    /// `life` is as it was before it was `found` so. One in flight is in no list, and keeps its funds whatever bars it.
    pub(crate) fn note_bars(
        &mut self,
        case: &InstructionKey,
        life: &InstructionRecord,
        found: &Assessment,
        now: Offset,
    ) -> Result<(), StoreError> {
        if !life.waiting_for.iter().chain(&found.waiting_for).any(is_stop) {
            return Ok(());
        }
        let bars = behind(&self.db, self.context, case, &found.waiting_for)?;
        let may_go_on = !bars.is_empty()
            && !found.waiting_for.iter().any(|it| matches!(it, Obstacle::Matured(_)));
        let is_high = life.controls().priority == Priority::High;
        let priority = if is_high { Priority::High } else { Priority::Normal };
        let claim = found.claim.as_ref().filter(|_| may_go_on).map(|it| (priority, it.clone()));
        self.set_stop(case, bars, claim, now)
    }

    fn set_stop(
        &mut self,
        case: &InstructionKey,
        bars: Vec<Bar>,
        claim: Option<(Priority, Claim)>,
        now: Offset,
    ) -> Result<(), StoreError> {
        let before = STOPS.get(&self.db, case)?.unwrap_or_default();
        let mut after = Stop { places: Vec::new(), claim };
        for place in before.places.iter().filter(|(bar, _)| !bars.contains(bar)) {
            BARRED.delete(&mut self.db, place);
        }
        for bar in bars {
            let kept = before.places.iter().find(|(it, _)| *it == bar).cloned();
            after.places.push(kept.map_or_else(|| self.list_under(bar, case), Ok)?);
        }
        if before.claim != after.claim {
            for (claim, sign) in [(&before.claim, -1), (&after.claim, 1)] {
                let Some((priority, (window, needs))) = claim else { continue };
                for (resource, need) in needs {
                    let (sum, need) = ((resource.clone(), *priority), sign * need.cast_signed());
                    high_needs::STOPPED.add(&mut self.db, &sum, *window, need, now)?;
                    self.tell_scheduler(News::Stirred(resource.clone()));
                }
            }
        }
        match after.places.is_empty() {
            _ if before == after => {}
            true => STOPS.delete(&mut self.db, case),
            false => STOPS.put(&mut self.db, case, &after),
        }
        Ok(())
    }

    fn list_under(&mut self, bar: Bar, case: &InstructionKey) -> Result<(Bar, u64), StoreError> {
        let listed = BAR_LISTS.get(&self.db, &bar)?.unwrap_or_default();
        BAR_LISTS.put(&mut self.db, &bar, &(listed.start..listed.end + 1));
        let place = (bar, listed.end);
        BARRED.insert(&mut self.db, &place, case);
        Ok(place)
    }
}

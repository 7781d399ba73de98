//! How open instructions follow a *bar*: a suspension, a frozen or closed account, or a maturity.
//!
//! Votes go by the bar itself, from its own offset. The core never searches for what it stops. A new bar only wakes the
//! scheduler's rescan, and until that has had an instruction looked at, it merely keeps its funds for longer.
//! One that is found stopped is listed under its bars. A lifted bar *wakes* its own list: one page at once, and the
//! rest by the log's time.
//!
//! **Invariant: no payment passes another because that has yet to be woken.** While a list is being woken, what those
//! in it need is [kept](crate::state::standing) from the same account's others, of their own rank or a lower one.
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
    BAR_LISTS, BARRED, Bar, Claim, InstructionKey, InstructionRecord, Numbers, STOPPED_GROUPS,
    STOPS, Stop, WAKING, WAKING_BARS,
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
        self.wake_unlisted(now)?;
        let Some(listed) = BAR_LISTS.get(&self.db, &bar)?.filter(|it| !it.is_empty()) else {
            return Ok(());
        };
        BAR_LISTS.put(&mut self.db, &bar, &(listed.end..listed.end));
        self.count_waking(&bar, 1)?;
        self.wake_page(bar, listed, now).map(drop)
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
        let is_woken = self.wake_page(bar, numbers, now)?;
        let last = self.context.waking.map(|(_, last)| last).filter(|last| now < *last);
        self.context.waking = last.map(|last| (now.plus(SPACING), last));
        if is_woken {
            self.tell_scheduler(News::ListWoken);
        }
        Ok(())
    }

    fn count_waking(&mut self, bar: &Bar, change: i128) -> Result<(), StoreError> {
        match high_needs::changed(WAKING_BARS.get(&self.db, bar)?.unwrap_or(0), change)? {
            0 => WAKING_BARS.delete(&mut self.db, bar),
            lists => WAKING_BARS.put(&mut self.db, bar, &lists),
        }
        Ok(())
    }

    /// Returns whether it was the last.
    fn wake_page(
        &mut self,
        bar: Bar,
        mut numbers: Numbers,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let mut cases = Vec::new();
        for number in numbers.by_ref().take(NUMBERS_PER_PAGE.get()) {
            cases.extend(BARRED.get(&self.db, &(bar.clone(), number))?);
            if cases.len() == PAGE.get() {
                break;
            }
        }
        let is_last = numbers.is_empty();
        if !is_last {
            let at = self.context.waking.map_or(now, |(_, last)| last).plus(SPACING);
            WAKING.put(&mut self.db, &at, &(bar.clone(), numbers));
            self.context.waking = Some((self.context.waking.map_or(at, |(first, _)| first), at));
        }
        for case in cases {
            // Otherwise its own needs would be kept from it, and it could stay under a number that has been passed.
            self.set_stop(&case, Vec::new(), None, now)?;
            self.reconsider(&case, now)?;
            self.review_offers(now)?;
        }
        if is_last {
            self.count_waking(&bar, -1)?;
        }
        Ok(is_last)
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
        let priority = life.controls().priority;
        let priority = if priority.is_normal() { Priority::Normal } else { priority };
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
        if before == after {
            return Ok(());
        }
        self.count_stop(&before, -1, now)?;
        self.count_stop(&after, 1, now)?;
        match after.places.is_empty() {
            true => STOPS.delete(&mut self.db, case),
            false => STOPS.put(&mut self.db, case, &after),
        }
        Ok(())
    }

    /// Adds its claim to the sums of each of its bars, or takes it away if the `sign` is negative.
    fn count_stop(&mut self, stop: &Stop, sign: i128, now: Offset) -> Result<(), StoreError> {
        let Some((priority, (window, needs))) = &stop.claim else { return Ok(()) };
        for (resource, need) in needs {
            let mut groups = STOPPED_GROUPS.get(&self.db, resource)?.unwrap_or_default();
            for (bar, _) in &stop.places {
                let group = (bar.clone(), *priority);
                let claims = groups.entry(group.clone()).or_default();
                *claims = high_needs::changed(*claims, sign)?;
                let (sum, need) = ((resource.clone(), group), sign * need.cast_signed());
                high_needs::STOPPED.add(&mut self.db, &sum, *window, need, now)?;
            }
            groups.retain(|_, claims| *claims > 0);
            match groups.is_empty() {
                true => STOPPED_GROUPS.delete(&mut self.db, resource),
                false => STOPPED_GROUPS.put(&mut self.db, resource, &groups),
            }
            self.tell_scheduler(News::Stirred(resource.clone()));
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

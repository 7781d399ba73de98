//! How open instructions follow a *bar*: a suspension, a frozen or closed account, or a maturity.
//!
//! Votes go by the bar itself, from its own offset. The core never searches for what it stops. A new bar only wakes the
//! scheduler's rescan, and until that has had an instruction looked at, it merely keeps its funds for longer.
//! One that is found stopped is listed under its bars. A lifted bar *wakes* its own list: one page at once, and the
//! rest by the log's time.
//!
//! **Invariant: no payment passes another because that has yet to be woken.** A stopped claim is summed with those that
//! the same bars stop, and [counts](crate::standing) from the offset at which the last of them is lifted.
//!
//! **Invariant: a step reads a bounded number of rows.** A list's places are numbered, so no page takes a scan.

use std::collections::BTreeSet;
use std::time::Duration;

use base::Bound;
use ledger::{Obstacle, Offset, Priority};
use store::{Read, StoreError};

use crate::Context;
use crate::bars::{behind, is_stop, stands};
use crate::core::Step;
use crate::matching::Assessment;
use crate::scheduler::News;
use crate::state::high_needs;
use crate::state::schema::{
    BAR_LISTS, BARRED, Bar, BarList, Claim, InstructionKey, InstructionRecord, Numbers,
    STOPPED_GROUPS, STOPS, Stop, StoppedGroup, WAKING,
};

/// A page ends with so many instructions. The offsets in the streams depend on this and the next two.
const PAGE: Bound = Bound::allowance(64, 2);
/// Or with so many numbers, since those that have left the list leave gaps.
const NUMBERS_PER_PAGE: Bound = Bound::allowance(1024, 3);
/// Between any two later pages. Lists take turns, so a short one does not wait for a long one.
const SPACING: Duration = Duration::from_millis(10);
/// A resource's further claims share a group without bars, which counts while any list is being woken.
const MAX_GROUPS: usize = 64;
/// A claim with more is taken to go on once these have been lifted.
const MAX_BARS_OF_GROUP: usize = 4;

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
        self.note_lifting();
        for has_claims in [true, false] {
            let list = BarList { bar: bar.clone(), has_claims };
            if let Some(listed) = BAR_LISTS.get(&self.db, &list)?.filter(|it| !it.is_empty()) {
                BAR_LISTS.put(&mut self.db, &list, &(listed.end..listed.end));
                self.wake_page(list, listed, now)?;
            }
        }
        Ok(())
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
        let (list, numbers) = WAKING.get(&self.db, &now)?.ok_or_else(lost)?;
        WAKING.delete(&mut self.db, &now);
        let is_woken = self.wake_page(list, numbers, now)?;
        let last = self.context.waking.map(|(_, last)| last).filter(|last| now < *last);
        self.context.waking = last.map(|last| (now.plus(SPACING), last));
        if is_woken {
            self.tell_scheduler(News::ListWoken);
        }
        Ok(())
    }

    /// Returns whether it was the last.
    fn wake_page(
        &mut self,
        list: BarList,
        mut numbers: Numbers,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let mut cases = Vec::new();
        for number in numbers.by_ref().take(NUMBERS_PER_PAGE.get()) {
            cases.extend(BARRED.get(&self.db, &(list.clone(), number))?);
            if cases.len() == PAGE.get() {
                break;
            }
        }
        let is_last = numbers.is_empty();
        if !is_last {
            let at = self.context.waking.map_or(now, |(_, last)| last).plus(SPACING);
            WAKING.put(&mut self.db, &at, &(list, numbers));
            self.context.waking = Some((self.context.waking.map_or(at, |(first, _)| first), at));
        }
        // Those of this page count too, so that all for which the funds are contested await their turns.
        let later = self.context.waking;
        self.context.waking.get_or_insert((now, now));
        for case in cases {
            self.reconsider(&case, now)?;
            self.review_offers(now)?;
        }
        self.context.waking = later;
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
        let has_event = bars.iter().any(|it| matches!(it, Bar::ResumedEvent(_)));
        let outlasts_bars = |it: &Obstacle| {
            matches!(it, Obstacle::Matured(_)) || *it == Obstacle::Frozen && !has_event
        };
        let may_go_on = !bars.is_empty() && !found.waiting_for.iter().any(outlasts_bars);
        let before = STOPS.get(&self.db, case)?.unwrap_or_default();
        let mut after = Stop::default();
        if let Some(claim) = found.claim.clone().filter(|_| may_go_on) {
            after.claim = Some((self.group_of(&bars, life.controls().priority, &claim)?, claim));
        }
        for bar in bars {
            let list = BarList { bar, has_claims: after.claim.is_some() };
            after.places.push(self.list_under(list, case, &before)?);
        }
        for place in before.places.iter().filter(|it| !after.places.contains(it)) {
            BARRED.delete(&mut self.db, place);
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

    fn group_of(
        &self,
        bars: &[Bar],
        priority: Priority,
        (_, needs): &Claim,
    ) -> Result<StoppedGroup, StoreError> {
        let priority = if priority.is_normal() { Priority::Normal } else { priority };
        let mut group = StoppedGroup { bars: Vec::new(), priority };
        for bar in bars {
            group.bars.extend(stands(&self.db, self.context, bar)?.then(|| bar.clone()));
        }
        group.bars.truncate(MAX_BARS_OF_GROUP);
        for (resource, _) in needs {
            let groups = STOPPED_GROUPS.get(&self.db, resource)?.unwrap_or_default();
            if groups.len() >= MAX_GROUPS && !groups.contains_key(&group) {
                return Ok(StoppedGroup { bars: Vec::new(), priority });
            }
        }
        Ok(group)
    }

    /// Adds its claim to the sums of its group, or takes it away if the `sign` is negative.
    fn count_stop(&mut self, stop: &Stop, sign: i128, now: Offset) -> Result<(), StoreError> {
        let Some((group, (window, needs))) = &stop.claim else { return Ok(()) };
        for (resource, need) in needs {
            let mut groups = STOPPED_GROUPS.get(&self.db, resource)?.unwrap_or_default();
            let claims = groups.entry(group.clone()).or_default();
            *claims = high_needs::changed(*claims, sign)?;
            groups.retain(|_, claims| *claims > 0);
            match groups.is_empty() {
                true => STOPPED_GROUPS.delete(&mut self.db, resource),
                false => STOPPED_GROUPS.put(&mut self.db, resource, &groups),
            }
            let (sum, need) = ((resource.clone(), group.clone()), sign * need.cast_signed());
            high_needs::STOPPED.add(&mut self.db, &sum, *window, need, now)?;
            self.tell_scheduler(News::Stirred(resource.clone()));
        }
        Ok(())
    }

    /// It keeps a number that it had `before`, unless the bar has been lifted since that was given out.
    fn list_under(
        &mut self,
        list: BarList,
        case: &InstructionKey,
        before: &Stop,
    ) -> Result<(BarList, u64), StoreError> {
        let listed = BAR_LISTS.get(&self.db, &list)?.unwrap_or_default();
        if let Some(kept) = before.places.iter().find(|it| it.0 == list && listed.contains(&it.1)) {
            return Ok(kept.clone());
        }
        BAR_LISTS.put(&mut self.db, &list, &(listed.start..listed.end + 1));
        let place = (list, listed.end);
        BARRED.insert(&mut self.db, &place, case);
        Ok(place)
    }
}

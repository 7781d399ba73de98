//! How the standings of open instructions followed a suspension until format 8.
//!
//! The step that brought it reviewed one page of the book, and the rest [followed](crate::core::calendar) a few at a
//! time. High ones that it had stopped were listed in [`DORMANT`], and reviewed at once. Low ones gave way until all had been.

use base::Bound;
use ledger::{InstructionState, Obstacle, Offset, Priority};
use store::StoreError;

use crate::core::Step;
use crate::matching::{Assessment, MatchState};
use crate::scheduler::News;
use crate::state::schema::{
    DORMANT, EXPIRIES, INSTRUCTION_RECORDS, InstructionKey, InstructionRecord, RETIMING, Rank,
    Timer, UNLISTED, Unlisted,
};

/// Of the timers, of which each open instruction has one.
const FIRST_PAGE: Bound = Bound::allowance(1024, 4);

impl Step<'_> {
    /// A suspension has begun or ended.
    pub(crate) fn review_standings(&mut self, now: Offset) -> Result<(), StoreError> {
        if !self.context.is_live() {
            return self.for_each_open(|step, case, _| step.review_standing(case, now));
        }
        let dormant = DORMANT.with_prefix(&self.db, &()).collect::<Result<Vec<_>, _>>()?;
        dormant.iter().try_for_each(|(case, ())| self.reconsider(case, now))?;
        let (page, rest) = EXPIRIES.page(&self.db, EXPIRIES.encode(&now), FIRST_PAGE.get())?;
        for (_, case, _) in page.iter().filter(|(.., timer)| *timer == Timer::InstructionRecord) {
            self.review_standing(case, now)?;
        }
        rest.map_or(Ok(()), |_| self.begin_retiming((Offset::MAX, true), now))
    }

    /// For the offset of the upgrade to format 8, which lists nothing under its bars. A review that is under way
    /// may be that of a lifting.
    pub(crate) fn note_unlisted(&mut self) -> Result<(), StoreError> {
        let may_go_on = self.end_account_review()? || self.is_reviewing_standings()?;
        self.set_unlisted(Some(if may_go_on { Unlisted::MayGoOn } else { Unlisted::Stopped }));
        Ok(())
    }

    pub(crate) fn note_lifting(&mut self) {
        if self.context.unlisted == Some(Unlisted::Stopped) {
            self.set_unlisted(Some(Unlisted::MayGoOn));
        }
    }

    /// The node has found none in its whole book.
    pub(crate) fn on_all_listed(&mut self) {
        if self.context.unlisted.is_some() {
            self.set_unlisted(None);
            self.tell_scheduler(News::ListWoken);
        }
    }

    fn set_unlisted(&mut self, unlisted: Option<Unlisted>) {
        self.context.unlisted = unlisted;
        match unlisted {
            Some(it) => UNLISTED.put(&mut self.db, &(), &it),
            None => UNLISTED.delete(&mut self.db, &()),
        }
    }

    pub(crate) fn review_standing(
        &mut self,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        let life = INSTRUCTION_RECORDS.get(&self.db, case)?;
        let Some(life) = life.filter(|it| it.term.retries()) else { return Ok(()) };
        let was_suspended = life.waiting_for.iter().any(Obstacle::is_suspension);
        let is_concerned = life.controls().priority == Priority::High
            || self.context.is_live()
                && life.alleged_at.is_some()
                && was_suspended
                    != MatchState::own_part(&self.db, case, life)?.is_suspended(self.context);
        if is_concerned { self.reconsider(case, now) } else { Ok(()) }
    }

    pub(crate) fn is_reviewing_standings(&self) -> Result<bool, StoreError> {
        Ok(RETIMING.get(&self.db, &())?.is_some_and(|it| it.reviews_standings))
    }

    /// `life` is as it was before it was `found` so.
    pub(crate) fn note_dormancy(
        &mut self,
        case: &InstructionKey,
        life: &InstructionRecord,
        found: &Assessment,
    ) {
        let Some(control) = life.control.as_ref().filter(|_| self.context.is_live()) else {
            return;
        };
        if !self.context.is_revised()
            && is_dormant(found.standing.rank, found.state, &found.waiting_for)
        {
            DORMANT.put(&mut self.db, case, &());
        } else if is_dormant(control.rank, life.state, &life.waiting_for) {
            DORMANT.delete(&mut self.db, case);
        }
    }
}

fn is_dormant(rank: Rank, state: InstructionState, waiting_for: &[Obstacle]) -> bool {
    rank.priority == Priority::High
        && !rank.blocks
        && (state == InstructionState::InFlight || waiting_for.iter().any(Obstacle::is_suspension))
}

//! In format 7, each change to an account's state had all open instructions looked at, a page at a time. One round
//! served all the changes that came before it.

use base::Bound;
use ledger::{Obstacle, Offset};
use store::StoreError;

use crate::core::Step;
use crate::matching::{MatchState, bars};
use crate::state::schema::{
    ACCOUNT_REVIEW, AccountReview, EXPIRIES, INSTRUCTION_RECORDS, InstructionKey, Timer,
};

/// Of the timers, of which each open instruction has one. The offsets in the streams depend on it.
const PAGE: Bound = Bound::allowance(1024, 2);

impl Step<'_> {
    /// For the offset of the upgrade to format 8. Returns whether one was under way.
    pub(crate) fn end_account_review(&mut self) -> Result<bool, StoreError> {
        let review = ACCOUNT_REVIEW.get(&self.db, &())?;
        Ok(review.inspect(|_| ACCOUNT_REVIEW.delete(&mut self.db, &())).is_some())
    }

    pub(crate) fn begin_account_review(&mut self, now: Offset) -> Result<(), StoreError> {
        let Some(review) = ACCOUNT_REVIEW.get(&self.db, &())? else {
            return self.review_page(self.first_page(now), now);
        };
        ACCOUNT_REVIEW.put(
            &mut self.db,
            &(),
            &AccountReview { needs_another_round: true, ..review },
        );
        Ok(())
    }

    fn first_page(&self, now: Offset) -> AccountReview {
        AccountReview { from: EXPIRIES.encode(&now), paged_at: now, needs_another_round: false }
    }

    pub(crate) fn review_accounts(&mut self, now: Offset) -> Result<(), StoreError> {
        let Some(review) = ACCOUNT_REVIEW.get(&self.db, &())? else { return Ok(()) };
        ACCOUNT_REVIEW.delete(&mut self.db, &());
        self.review_page(review, now)
    }

    fn review_page(&mut self, review: AccountReview, now: Offset) -> Result<(), StoreError> {
        let (timers, next) = EXPIRIES.page(&self.db, review.from, PAGE.get())?;
        let needs_another_round = review.needs_another_round;
        let rest = next.map(|from| AccountReview { from, paged_at: now, needs_another_round });
        if let Some(rest) = rest.or_else(|| needs_another_round.then(|| self.first_page(now))) {
            ACCOUNT_REVIEW.put(&mut self.db, &(), &rest);
            self.instructions.reminders.wake();
        }
        for (_, case, timer) in timers {
            if timer == Timer::InstructionRecord && self.has_other_bars(&case, now)? {
                self.reconsider(&case, now)?;
            }
        }
        Ok(())
    }

    /// Whether a waiting instruction is barred by other accounts or maturities than its record says, or its event has been thawed.
    fn has_other_bars(&self, case: &InstructionKey, now: Offset) -> Result<bool, StoreError> {
        let life = INSTRUCTION_RECORDS.get(&self.db, case)?.filter(|it| it.is_waiting(now));
        let Some(life) = life else { return Ok(false) };
        let own = MatchState::own_part(&self.db, case, life)?;
        let is_bar = |it: &&Obstacle| matches!(it, Obstacle::Account(_) | Obstacle::Matured(_));
        let (shown, bars) =
            (&own.life.waiting_for, bars(&self.db, self.context, &case.0, own.legs(), now)?);
        Ok(shown.iter().filter(is_bar).ne(&bars)
            || shown.contains(&Obstacle::Frozen)
                && !crate::freeze::has_instruction(&self.db, self.context, case, &own.life)?)
    }
}

//! The rules of formats 4 to 6. Nothing trades under them: they serve to replay an earlier log, and to bring
//! what it left open across the upgrade.
//!
//! **Invariant:** such a log leaves the very votes and rows that the build of its format made of it. So a rule
//! here never changes. One that format 7 has kept stays in the core, and serves both.

mod account_reviews;
mod allegements;
pub(crate) mod arrears;
pub(crate) mod census;
mod changes;
pub(crate) mod dates;
mod held_coordinations;
pub(crate) mod missed;
mod priorities;
mod repetitions;
pub(crate) mod restatements;
pub(crate) mod roll_call;
pub(crate) mod second_roles;
mod suspensions;

use base::version::{Feature, Protocol};
use ledger::Offset;
use store::StoreError;
use stream::Delivery;

use crate::Notice;
use crate::core::Step;
use crate::state::schema::{ERAS, UPGRADED_AT};

impl Step<'_> {
    /// Gets each notice from before format 7, ahead of the live rules. Returns whether it has dealt with it.
    pub(crate) fn replay_notice(
        &mut self,
        notice: &Notice,
        delivery: &Delivery,
    ) -> Result<bool, StoreError> {
        let now = delivery.timestamp;
        let speaks_for = |party| self.context.directory.is_hosted_by(party, delivery.sender);
        let is_own = |party| speaks_for(party) && self.context.hosts(party);
        match notice {
            Notice::Amendment { party, key, amendment, .. }
                if is_own(party) && !self.context.protocol().allows(Feature::Controls) =>
            {
                self.defer(&(party.clone(), key.clone()), amendment)?;
            }
            Notice::Account { .. }
            | Notice::LostChange { .. }
            | Notice::CancelledEarlier { .. }
            | Notice::CancelledInTime { .. }
            | Notice::OfferCancelledInTime { .. } => self.on_repetition(notice, delivery)?,
            Notice::Amendment { party, key, amendment, barrier } if is_own(party) => {
                self.on_amendment_notice(&(party.clone(), key.clone()), amendment, *barrier, now)?;
                barrier.map_or(Ok(()), |it| self.pass_barrier(it))?;
            }
            Notice::Offer(notice) if delivery.sender == self.context.me() => {
                return self.replay_offer_change(notice, now);
            }
            Notice::Closure { .. } => {}
            Notice::CoordinationHeld { key, until } if is_own(&key.submitter) => {
                self.on_coordination_held(key, *until, now)?;
            }
            Notice::CoordinationDropped { key, held } if is_own(&key.submitter) => {
                self.on_coordination_dropped(key, *held)?;
            }
            _ => return self.replay_word_of_side(notice, delivery),
        }
        Ok(true)
    }

    /// For the offset of each change to the registry, once it is in force. `before` is the protocol until then.
    pub(crate) fn carry_over(&mut self, before: Protocol, now: Offset) -> Result<(), StoreError> {
        let protocol = self.context.protocol();
        let begins = |feature| protocol.allows(feature) && !before.allows(feature);
        // The founding begins the first era.
        if begins(Feature::LiveRules)
            && ERAS.with_prefix(&self.db, &()).next().transpose()?.is_some_and(|(at, _)| at < now)
        {
            UPGRADED_AT.put(&mut self.db, &(), &now);
        }
        if begins(Feature::StableOffers) {
            self.take_census(now)?;
            if before.allows(Feature::Offers) && self.context.is_live() {
                self.begin_roll_call()?;
            }
        }
        // So nothing that was approved under one format commits under another.
        if protocol > before && self.context.is_live() {
            self.abort_undecided(now)?;
        }
        if begins(Feature::RevisedRules)
            && self.context.unaccounted_loss(&self.db)? > Offset::ZERO
            && self.context.ticket().is_none()
        {
            self.begin_showing_freeze(now)?;
        }
        if begins(Feature::LiveRules) {
            self.make_deferred_amendments(now)?;
            // Earlier formats did not list the high priorities that a suspension has stopped.
            if self.context.has_suspensions() {
                self.review_standings(now)?;
            }
        }
        Ok(())
    }
}

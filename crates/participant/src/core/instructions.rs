//! Files the instructions and coordinations of this node's own parties, and their cancellations.
//!
//! Whatever has lapsed counts as absent, so that it makes no difference whether it has been pruned.
//! A cancellation stops every request that is sequenced after it, and none that came before.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Coordination, Instruction, Offset, Outcome, Party, Term, TradeKey};
use store::StoreError;
use stream::Delivery;

use super::{Step, Topic};
use crate::attempts::Attempts;
use crate::notice::SharedLegs;
use crate::schema::{COORDINATIONS, Case, Coordinated, INSTRUCTIONS, Instructed};
use crate::table::Table;

impl Step<'_> {
    /// The first instruction stands until it expires, here and at the coordinator's node alike.
    pub(super) fn file_instruction(
        &mut self,
        instruction: &Instruction,
        term: Term,
        now: Offset,
    ) -> Result<(), StoreError> {
        let case = (instruction.party.clone(), instruction.key.clone());
        let is_release = case.1.id.is_attempt();
        if is_release && (term.retries() || !self.may_release(instruction, term, now)?) {
            return Ok(());
        }
        let earlier = INSTRUCTIONS.get(&self.db, &case)?;
        // One without a settle-by time that came after the party's claim stands in nobody's way.
        let stands =
            |it: &Instructed| now <= it.term.end() && (it.term.retries() || !term.retries());
        if earlier.as_ref().is_some_and(stands)
            || term.retries() && !self.claim_until(&case, term.end(), now)?
        {
            return Ok(());
        }
        let write = if earlier.is_none() { Table::insert } else { Table::put };
        write(&INSTRUCTIONS, &mut self.db, &case, &Instructed::new(instruction.clone(), term, now));
        self.effects.touched.push(Topic::Trade(case.1.clone()));
        match is_release {
            true => self.diary.wake(&(case.0, case.1.instruction()), now),
            false => self.diary.enter(case, term, now),
        }
        Ok(())
    }

    /// The desk has looked already, but at a state that a cancellation may since have overtaken.
    fn may_release(
        &self,
        release: &Instruction,
        term: Term,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let (party, key) = (&release.party, release.key.instruction());
        let allows = |it: Instructed| {
            it.term.retries()
                && it.cancelled_at.is_none()
                && term.end() <= it.term.end()
                && it.instruction.has_terms_of(release)
        };
        Ok(self.live_instruction(&(party.clone(), key.clone()), now)?.is_some_and(allows)
            && (Attempts::read(&self.db, party, &key)?.next)
                .is_some_and(|next| key.attempt(next) == release.key))
    }

    pub(super) fn file_coordination(
        &mut self,
        Coordination { key, sides }: &Coordination,
        settle_by: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        let case = (key.submitter.clone(), key.clone());
        if !key.id.is_attempt()
            && self.live_coordination(&case, now)?.is_none()
            && self.claim_until(&case, settle_by, now)?
        {
            let coordinated = Coordinated { sides: sides.clone(), settle_by };
            COORDINATIONS.put(&mut self.db, &case, &coordinated);
            self.effects.touched.push(Topic::Trade(key.clone()));
            self.diary.enter(case, Term::SettleBy(settle_by), now);
        }
        Ok(())
    }

    pub(super) fn on_allegement(
        &mut self,
        from: &Party,
        key: &TradeKey,
        term: Term,
        to: &BTreeMap<Party, SharedLegs>,
        delivery: &Delivery,
    ) -> Result<(), StoreError> {
        let (case, now) = ((from.clone(), key.clone()), delivery.timestamp);
        if let Some(own) = self.live_instruction(&case, now)?.filter(|it| it.term == term) {
            INSTRUCTIONS.put(&mut self.db, &case, &Instructed { alleged_at: Some(now), ..own });
            self.diary.wake(&case, now);
        }
        for (party, shared) in to {
            self.file_allegement(&(party.clone(), key.clone()), from, term, shared, delivery)?;
        }
        Ok(())
    }

    pub(super) fn on_cancellation(
        &mut self,
        from: &Party,
        key: &TradeKey,
        term: Term,
        to: &BTreeSet<Party>,
        delivery: &Delivery,
    ) -> Result<(), StoreError> {
        let (case, now) = ((from.clone(), key.clone()), delivery.timestamp);
        if self.context.hosts(from) && !key.id.is_attempt() {
            self.claim_as_cancelled(&case, term, now)?;
            self.cancel_instruction(&case, now)?;
            if let Some(next) = Attempts::read(&self.db, from, key)?.next {
                self.cancel_instruction(&(from.clone(), key.attempt(next)), now)?;
            }
            self.diary.wake(&case, now);
            self.effects.touched.push(Topic::Trade(key.clone()));
        }
        for party in to {
            self.file_withdrawal(&(party.clone(), key.clone()), from, term, delivery)?;
        }
        Ok(())
    }

    fn cancel_instruction(&mut self, case: &Case, now: Offset) -> Result<(), StoreError> {
        if let Some(mut instructed) = self.live_instruction(case, now)? {
            instructed.cancelled_at.get_or_insert(now);
            INSTRUCTIONS.put(&mut self.db, case, &instructed);
        }
        Ok(())
    }

    /// For most instructed trades this is a look-up or two in small maps, and no more.
    pub(super) fn on_instructed_outcome(
        &mut self,
        trade: &TradeKey,
        parties: &BTreeSet<Party>,
        outcome: Outcome,
        now: Offset,
    ) -> Result<(), StoreError> {
        let is_attempt = trade.id.is_attempt();
        for party in parties {
            let case = (party.clone(), trade.instruction());
            if !is_attempt || outcome == Outcome::Committed {
                self.forget_allegements(&case, is_attempt)?;
            }
            match is_attempt {
                true => self.diary.wake(&case, now),
                false => self.diary.strike_unless_it_retries(&case),
            }
        }
        if is_attempt {
            self.effects.touched.push(Topic::Trade(trade.instruction()));
        }
        Ok(())
    }

    pub(super) fn live_instruction(
        &self,
        case: &Case,
        now: Offset,
    ) -> Result<Option<Instructed>, StoreError> {
        Ok(INSTRUCTIONS.get(&self.db, case)?.filter(|it| now <= it.term.end()))
    }

    pub(super) fn live_coordination(
        &self,
        case: &Case,
        now: Offset,
    ) -> Result<Option<Coordinated>, StoreError> {
        Ok(COORDINATIONS.get(&self.db, case)?.filter(|it| now <= it.settle_by))
    }
}

//! Priorities in the core: keeping each instruction's [`Standing`] true, and voting by it.
//!
//! **Invariant:** a node approves no request that would take what is [kept](Collected::kept_from) from its
//! instructions. A release that is already out does not change that, so it trusts no coordinator.
//!
//! **Invariant:** a standing changes at the offset of its cause, but for what is said of [bars](crate::core::bars).

use base::version::Feature;
use ledger::{InstructionState, Offset, Party, Priority};
use store::StoreError;

use crate::bars::{going_on, is_stop};
use crate::core::Step;
use crate::core::instruction::contest::{Share, Sum};
use crate::matching::{Assessment, needs_under, offer_link};
use crate::scheduler::News;
use crate::standing::{Collected, Standing};
use crate::state::high_needs;
use crate::state::schema::{
    Claim, EXPIRIES, INSTRUCTION_RECORDS, InstructionKey, InstructionRecord, Lane, LocalTrade,
    NORMAL_CLAIMS, RANKED_WAITLISTS, Resource, STOPS, Shortfall, Timer, WAITLISTS,
};

impl Step<'_> {
    pub(crate) fn has_standings(&self) -> bool {
        self.context.protocol().allows(Feature::Standing)
    }

    /// Whether an attempt that is sequenced `now` would take funds out of the party's order.
    pub(super) fn must_give_way(
        &mut self,
        case: &InstructionKey,
        life: &InstructionRecord,
        trade: &LocalTrade,
        now: Offset,
    ) -> Result<bool, StoreError> {
        if life.term.retries() && self.may_keep_from(life) {
            let mut standing = Standing::in_request(life);
            if self.context.is_waking() {
                standing = standing.with_claim(&self.db, case)?;
            }
            for (resource, need) in needs_under(life.controls(), &case.0, trade.legs()) {
                if self.would_starve(&resource, need, &[&standing], now)? {
                    return Ok(true);
                }
            }
        }
        self.is_out_of_turn(case, life, trade, now)
    }

    pub(super) fn may_keep_from(&self, life: &InstructionRecord) -> bool {
        self.context.may_have_high_needs
            || self.context.is_waking()
            || life.controls().priority == Priority::Low
    }

    /// The `spenders` would take `need` together.
    pub(super) fn would_starve(
        &mut self,
        resource: &Resource,
        need: u128,
        spenders: &[&Standing],
        now: Offset,
    ) -> Result<bool, StoreError> {
        if !spenders.iter().any(|it| it.may_have_to_give_way(self.context)) {
            return Ok(false);
        }
        high_needs::HIGH.catch_up(&mut self.db, resource, now)?;
        let has_low = spenders.iter().any(|it| it.is_low()) && self.context.is_live();
        if has_low && self.is_reviewing_standings()? {
            return Ok(true);
        }
        let unwoken = going_on(&self.db, self.context, resource)?;
        if has_low || !unwoken.is_empty() {
            self.count_earlier_claims(resource, now)?;
            high_needs::NORMAL.catch_up(&mut self.db, resource, now)?;
        }
        for group in unwoken {
            high_needs::STOPPED.catch_up(&mut self.db, &(resource.clone(), group), now)?;
        }
        let supply = self.funds.books.supply(&self.db, resource)?;
        let collected = Collected::of(&self.db, self.context, resource, now)?;
        let taken = self.funds.books.queue(resource).granted() + need;
        let is_spare = |kept| {
            Ok(kept == 0
                || kept + taken <= supply && !self.funds.books.queue(resource).has_waiters())
        };
        if collected.lets_spend(spenders, is_spare)? {
            return Ok(false);
        }
        Ok(!self.has_standings()
            || supply < need + self.spoken_for(resource, spenders, supply, now)?)
    }

    /// What is kept from the `spenders` or reserved. One that is in flight does both, and counts once. It stops
    /// adding beyond the `supply`.
    pub(super) fn spoken_for(
        &self,
        resource: &Resource,
        spenders: &[&Standing],
        supply: u128,
        now: Offset,
    ) -> Result<u128, StoreError> {
        let party = &resource.account().expect("nothing is kept of a label").owner;
        let collected = Collected::of(&self.db, self.context, resource, now)?;
        let mut sum = collected.kept_from(spenders)?;
        if sum == 0 {
            return Ok(self.funds.books.queue(resource).granted());
        }
        for (requested_at, reserved) in self.funds.books.queue(resource).needs() {
            if supply < sum {
                break;
            }
            let keepers = self.standings_in(requested_at, party)?;
            let kept = keepers.iter().map(|it| collected.kept_by(it, spenders)).sum();
            sum += reserved.saturating_sub(kept);
        }
        Ok(sum)
    }

    fn standings_in(&self, request: Offset, party: &Party) -> Result<Vec<Standing>, StoreError> {
        let mut standings = Vec::new();
        for trade in
            self.funds.pending_requests.get(request).into_iter().flat_map(|it| it.shown().0)
        {
            let case = (party.clone(), trade.key.clone());
            if let Some(life) = INSTRUCTION_RECORDS.get(&self.db, &case)? {
                standings.push(Standing::stored(&life).with_claim(&self.db, &case)?);
            }
        }
        Ok(standings)
    }

    /// One of normal rank claims what it needs from when it is matched. In flight it does so whatever bars it, since
    /// the attempt may abort after that has been lifted.
    pub(super) fn note_claim(
        &mut self,
        case: &InstructionKey,
        life: &InstructionRecord,
        found: &Assessment,
        now: Offset,
    ) -> Result<(), StoreError> {
        let controls = life.controls();
        let may_claim = controls.priority.is_normal() && !controls.is_held;
        let claim = match found.state {
            _ if !may_claim || found.waiting_for.iter().any(is_stop) => None,
            InstructionState::InFlight => {
                let stop = life.waiting_for.iter().any(is_stop).then(|| STOPS.get(&self.db, case));
                let Some((_, claim)) = stop.transpose()?.flatten().and_then(|it| it.claim) else {
                    return Ok(());
                };
                Some(claim)
            }
            _ => found.claim.clone(),
        };
        // That is the state of one that has just been filed.
        if claim.is_none() && life.state == InstructionState::Alleged {
            return Ok(());
        }
        self.set_claim(case, claim, now)
    }

    pub(crate) fn set_claim(
        &mut self,
        case: &InstructionKey,
        after: Option<Claim>,
        now: Offset,
    ) -> Result<(), StoreError> {
        let before = NORMAL_CLAIMS.get(&self.db, case)?;
        if before == after {
            return Ok(());
        }
        for (claim, sign) in [(&before, -1), (&after, 1)] {
            let Some((window, needs)) = claim else { continue };
            for (resource, need) in needs {
                let need = sign * need.cast_signed();
                let sum = Sum::Claims(*window, now);
                self.add_share(Share { resource: resource.clone(), need, sum })?;
                self.tell_scheduler(News::Stirred(resource.clone()));
            }
        }
        match after {
            Some(claim) if before.is_none() => NORMAL_CLAIMS.insert(&mut self.db, case, &claim),
            Some(claim) => NORMAL_CLAIMS.put(&mut self.db, case, &claim),
            None => NORMAL_CLAIMS.delete(&mut self.db, case),
        }
        Ok(())
    }

    /// Gives an instruction its standing, and its place in the waitlists if it has one.
    pub(crate) fn move_in_waitlists(
        &mut self,
        (_, key): &InstructionKey,
        life: &mut InstructionRecord,
        lack: Option<Shortfall>,
        standing: Standing,
        halfway: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        if let Some((resource, place)) = life.place(key) {
            self.tell_scheduler(News::Left(resource.clone(), place.clone(), now));
            match place.lane() == Lane::default() {
                true => WAITLISTS.delete(&mut self.db, &(resource, (place.need, place.key))),
                false => RANKED_WAITLISTS.delete(&mut self.db, &(resource, place)),
            }
        }
        life.lack = lack;
        let before = Standing::stored(life);
        if let Some(control) = life.control.as_mut().filter(|_| before != standing) {
            for (it, sign) in [(&before, -1), (&standing, 1)] {
                it.count(&mut self.db, self.context, sign, now)?;
                self.context.may_have_high_needs |= !it.collects.is_empty();
                it.collects
                    .iter()
                    .for_each(|(it, _)| self.tell_scheduler(News::Stirred(it.clone())));
            }
            control.first_filed_at = Some(standing.since).filter(|it| *it != life.filed_at);
            (control.rank, control.high_needs) = (standing.rank, standing.collects);
        }
        if let Some((resource, place)) = life.place(key) {
            let first_half = life.since()..halfway;
            self.tell_scheduler(News::Joined(resource.clone(), place.clone(), first_half));
            match place.lane() == Lane::default() {
                true => WAITLISTS.insert(&mut self.db, &(resource, (place.need, place.key)), &()),
                false => RANKED_WAITLISTS.insert(&mut self.db, &(resource, place), &()),
            }
        }
        Ok(())
    }

    /// For the offset of the upgrade, before anything else changes an instruction.
    pub(crate) fn rank_earlier_collectors(&mut self) -> Result<(), StoreError> {
        self.for_each_open(|step, _, life| {
            Standing::stored(life).count_by_seniority(&mut step.db, step.context, 1)
        })
    }

    /// For the same offset, once the registry has changed.
    pub(crate) fn adopt_standings(&mut self, now: Offset) -> Result<(), StoreError> {
        self.for_each_open(|step, case, life| {
            step.pass_on_cancellation(case, life, &life.waiting_for, now)?;
            let is_concerned = life.alleged_at.is_some()
                || life.controls().priority == Priority::High
                || offer_link(&step.db, case)?.is_some();
            if is_concerned { step.reconsider(case, now) } else { Ok(()) }
        })
    }

    pub(crate) fn for_each_open(
        &mut self,
        visit: impl Fn(&mut Self, &InstructionKey, &InstructionRecord) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut cases = Vec::new();
        for row in EXPIRIES.with_prefix(&self.db, &()) {
            let ((_, case, timer), ()) = row?;
            cases.extend((timer == Timer::InstructionRecord).then_some(case));
        }
        for case in cases {
            let life = INSTRUCTION_RECORDS.get(&self.db, &case)?.filter(|it| it.term.retries());
            life.map_or(Ok(()), |life| visit(self, &case, &life))?;
        }
        Ok(())
    }
}

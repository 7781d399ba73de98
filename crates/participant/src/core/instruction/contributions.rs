//! What the sides of a trade have given its coordinator's node, kept within an allowance for each member.
//!
//! **Invariant:** of one member's contributions that no coordination here has asked for, the node keeps
//! those that lapse within [`BRIEF`], and [`ALLOWANCE_BYTES`] of the rest. They go by the log's time and
//! never by a sweep, so every replica has room for the same ones. One that finds no room is not lost
//! for good: a coordination that lacks it recalls it from its side.
//!
//! **Invariant:** none is kept that has not passed [`Contribution::check`], and filing one reads no parcel
//! but those that came with it.

use std::collections::BTreeMap;
use std::time::Duration;

use base::Bound;
use bytes::Bytes;
use commit::codec::encode;
use ledger::{Offset, Party, TradeKey};
use seal::Contribution;
use store::StoreError;
use stream::MemberId;

use crate::core::Step;
use crate::state::openings;
use crate::state::schema::{
    ALLEGEMENTS, CONTRIBUTION_CHARGES, CONTRIBUTIONS, CONTRIBUTORS, DROPPED_UNTIL,
    INSTRUCTION_RECORDS, InstructionKey, InstructionRecord, Kept, PARCELS, PUT_OFF_CLOSES, TRADES,
    Timer, TradeRecord,
};

/// For some 15,000 contributions of one leg.
const ALLOWANCE_BYTES: Bound = Bound::allowance(16 << 20, 1 << 10);
/// What a contribution's keys, its timer and its index count for.
const ROW_BYTES: u32 = 512;
/// Twice the default expiry, so that a trade which is to fail at once costs no bookkeeping.
const BRIEF: Duration = Duration::from_secs(60);

type Contributors = BTreeMap<Party, Kept>;

impl Step<'_> {
    /// The first stands, unless it has lapsed or the side has made a later release.
    pub(crate) fn file_contribution(
        &mut self,
        side: &Contribution,
        sender: MemberId,
        now: Offset,
    ) -> Result<(), StoreError> {
        let as_of = |side: &Contribution| side.release.map(|it| it.as_of);
        let is_late = |it: TradeRecord| it.is_taken() || as_of(side) < Some(it.requested_at);
        if side.expires_at < now || TRADES.get(&self.db, &side.key)?.is_some_and(is_late) {
            return Ok(());
        }
        let (case, row) =
            ((side.party.clone(), side.key.clone()), (side.key.clone(), side.party.clone()));
        let mut all = self.contributors(&side.key)?;
        if let Some(earlier) = all.get(&side.party) {
            let is_older = |it: Contribution| as_of(&it) < as_of(side);
            if now <= earlier.until && !CONTRIBUTIONS.get(&self.db, &row)?.is_some_and(is_older) {
                return Ok(());
            }
            self.forget_contribution(&case)?;
            all.remove(&side.party);
        }
        let coordinator = (side.key.submitter.clone(), side.key.clone());
        let life = INSTRUCTION_RECORDS.get(&self.db, &coordinator)?.filter(|it| {
            (it.is_waiting(now) || it.batch().is_some())
                && it.coordinates.is_some()
                && it.term.retries() == side.release.is_some()
        });
        let mut kept = Kept { until: side.expires_at, charge: 0 };
        match life.as_ref().filter(|it| it.coordinates.iter().flatten().any(|it| *it == case.0)) {
            Some(life) => kept.until = kept.until.min(life.term.end()),
            None if sender == self.context.me() || kept.until <= now.plus(BRIEF) => {}
            None => kept.charge = ROW_BYTES + encode(side).len() as u32,
        }
        if !self.has_room(
            &CONTRIBUTION_CHARGES,
            (sender, kept.charge),
            ALLOWANCE_BYTES.get() as u64,
        )? {
            return self.note_dropped(sender, kept.until);
        }
        let mut outline = side.clone();
        outline.parcels.values_mut().for_each(|parcel| *parcel = Bytes::new());
        CONTRIBUTIONS.insert(&mut self.db, &row, &outline);
        PARCELS.insert(&mut self.db, &row, &side.parcels);
        self.set_terms_among(all, &case, Some(kept))?;
        let life = life.filter(|it| it.is_waiting(now));
        life.map_or(Ok(()), |life| self.carry_on(&coordinator, life, now))
    }

    pub(crate) fn note_dropped(
        &mut self,
        sender: MemberId,
        until: Offset,
    ) -> Result<(), StoreError> {
        let earlier = DROPPED_UNTIL.get(&self.db, &sender)?.unwrap_or_default();
        DROPPED_UNTIL.put(&mut self.db, &sender, &earlier.max(until));
        Ok(())
    }

    /// A coordination has asked for these, so they use no allowance, and last no longer than it does.
    pub(crate) fn adopt_contributions(
        &mut self,
        trade: &TradeKey,
        life: &InstructionRecord,
    ) -> Result<(), StoreError> {
        for (side, kept) in self.contributors(trade)? {
            if kept.charge > 0 && life.coordinates.iter().any(|sides| sides.contains(&side)) {
                let kept = Kept { until: kept.until.min(life.term.end()), charge: 0 };
                self.set_terms(&(side, trade.clone()), Some(kept))?;
            }
        }
        Ok(())
    }

    /// The coordination now stands `until` a later time, and so may what its sides have given.
    pub(crate) fn extend_contributions(
        &mut self,
        trade: &TradeKey,
        sides: &[Party],
        until: Offset,
    ) -> Result<(), StoreError> {
        for side in sides {
            if let Some(given) = CONTRIBUTIONS.get(&self.db, &(trade.clone(), side.clone()))? {
                let kept = Kept { until: until.min(given.expires_at), charge: 0 };
                self.set_terms(&(side.clone(), trade.clone()), Some(kept))?;
            }
        }
        Ok(())
    }

    pub(crate) fn forget_contributions(&mut self, trade: &TradeKey) -> Result<(), StoreError> {
        let all = self.contributors(trade)?;
        if !all.is_empty() {
            CONTRIBUTORS.delete(&mut self.db, trade);
        }
        all.into_iter().try_for_each(|(side, kept)| {
            let case = (side, trade.clone());
            self.delete_contribution(&case);
            self.change_keeping(&case, Some(kept), None)
        })
    }

    /// A coordination that outlasts it no longer has that side.
    pub(crate) fn expire_contribution(
        &mut self,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        let coordinator = (case.1.submitter.clone(), case.1.clone());
        // An overloaded node has many of these, from the trades whose coordinations it has refused.
        if INSTRUCTION_RECORDS.get(&self.db, &coordinator)?.is_none_or(|it| it.state.is_final()) {
            return self.forget_contribution(case);
        }
        let given = CONTRIBUTIONS.get(&self.db, &(case.1.clone(), case.0.clone()))?;
        self.forget_contribution(case)?;
        // One that was recalled may end before its instruction does, whose allegement then still stands.
        // So does one from before an extension, or the withdrawal that has replaced that allegement.
        let alleged = ALLEGEMENTS.get(&self.db, &(coordinator.clone(), case.0.clone()))?;
        let is_alleged = alleged.is_some();
        // The side answers a recall with its present deadline, or with its expiry.
        if !is_alleged && given.as_ref().map_or(Ok(false), |it| self.may_be_extended(it, now))? {
            return self.amend(&coordinator, now, |life| {
                life.must_recall |= life.coordinates.iter().any(|it| it.contains(&case.0))
            });
        }
        let is_revised = alleged.is_some_and(|it| {
            it.timing.is_some()
                || self.has_agreeing_ends() && it.is_withdrawn && now < it.term.end()
        });
        let is_over =
            |it: &Contribution| (it.release.is_some() || !is_alleged) && it.expires_at <= now;
        // The coordinator's own may be left from an instruction that its coordination overtook.
        // If its close has been put off, only the allegement says how far the side has followed.
        if *case != coordinator
            && !is_revised
            && let Some(given) = given.filter(is_over)
            && !openings::is_put_off(&self.db, self.context.calendar(), given.expires_at)?
        {
            self.note_lapse(&(coordinator.clone(), case.0.clone()), now)?;
            if !is_alleged {
                self.note_told_deadline(&coordinator, &case.0, given.expires_at, now)?;
            }
            self.note_expiry_of(&case.0, &coordinator, now)?;
        }
        let life =
            INSTRUCTION_RECORDS.get(&self.db, &coordinator)?.filter(|it| it.fate(now).is_none());
        life.map_or(Ok(()), |life| self.carry_on(&coordinator, life, now))
    }

    /// Whether the side may now have a later deadline than it gave this with. A release does not say if that was a date.
    fn may_be_extended(&self, given: &Contribution, now: Offset) -> Result<bool, StoreError> {
        Ok(given.release.is_some()
            && (PUT_OFF_CLOSES.get(&self.db, &given.expires_at)?.is_some()
                || self.may_have_missed_changes(now)?)
            || self.may_have_missed_extension(given)?)
    }

    /// The side has expired. A later coordination must miss it, or would never ask and be told so.
    pub(super) fn forget_release(
        &mut self,
        side: &Party,
        trade: &TradeKey,
    ) -> Result<(), StoreError> {
        let given = CONTRIBUTIONS.get(&self.db, &(trade.clone(), side.clone()))?;
        if given.is_some_and(|it| it.release.is_some()) {
            self.forget_contribution(&(side.clone(), trade.clone()))?;
        }
        Ok(())
    }

    fn forget_contribution(&mut self, case: &InstructionKey) -> Result<(), StoreError> {
        self.delete_contribution(case);
        self.set_terms(case, None)
    }

    fn delete_contribution(&mut self, (side, trade): &InstructionKey) {
        let row = (trade.clone(), side.clone());
        CONTRIBUTIONS.delete(&mut self.db, &row);
        PARCELS.delete(&mut self.db, &row);
    }

    fn contributors(&self, trade: &TradeKey) -> Result<Contributors, StoreError> {
        Ok(CONTRIBUTORS.get(&self.db, trade)?.unwrap_or_default())
    }

    /// Keeps the index, the timer and the charge of a contribution in step.
    fn set_terms(&mut self, case: &InstructionKey, terms: Option<Kept>) -> Result<(), StoreError> {
        self.set_terms_among(self.contributors(&case.1)?, case, terms)
    }

    fn set_terms_among(
        &mut self,
        mut all: Contributors,
        case @ (side, trade): &InstructionKey,
        terms: Option<Kept>,
    ) -> Result<(), StoreError> {
        let (is_first, earlier) = (all.is_empty(), all.remove(side));
        all.extend(terms.map(|kept| (side.clone(), kept)));
        match (is_first, all.is_empty()) {
            (_, true) => CONTRIBUTORS.delete(&mut self.db, trade),
            (true, _) => CONTRIBUTORS.insert(&mut self.db, trade, &all),
            _ => CONTRIBUTORS.put(&mut self.db, trade, &all),
        }
        self.change_keeping(case, earlier, terms)
    }

    /// It moves the timer and the charge, and leaves the index to the caller.
    fn change_keeping(
        &mut self,
        case: &InstructionKey,
        earlier: Option<Kept>,
        terms: Option<Kept>,
    ) -> Result<(), StoreError> {
        let mut change = 0;
        if let Some(earlier) = earlier {
            self.clear_expiry(&(earlier.until, case.clone(), Timer::Contribution));
            change -= i64::from(earlier.charge);
        }
        if let Some(kept) = terms {
            self.set_expiry((kept.until, case.clone(), Timer::Contribution));
            change += i64::from(kept.charge);
        }
        let host = self.context.directory.host(&case.0);
        host.map_or(Ok(()), |host| self.add(&CONTRIBUTION_CHARGES, &host, change))
    }
}

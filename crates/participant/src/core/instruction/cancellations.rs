//! A cancellation, as its own node and the others read it.
//!
//! **Invariant: every party that the case names when it is cancelled comes to know.** The call picks the recipients from
//! its snapshot, so the core owes the cancellation to those that a second role may have added on its way.

use std::collections::BTreeSet;

use ledger::{Offset, Party, Term, TradeKey};
use store::StoreError;
use stream::{Delivery, MemberId, ONCE_WINDOW};

use crate::core::Step;
use crate::state::schema::{DEADLINES, INSTRUCTION_RECORDS, INSTRUCTIONS, InstructionKey, Role};

impl Step<'_> {
    /// For one that has gone to this node alone.
    pub(crate) fn cancel_alone(
        &mut self,
        case: &InstructionKey,
        term: Term,
        to: &BTreeSet<Party>,
        delivery: &Delivery,
    ) -> Result<(), StoreError> {
        let to = to | &self.added_by_second_role(case, delivery.timestamp)?;
        self.on_cancellation(&case.0, &case.1, term, &to, delivery)?;
        self.owe_cancellation(case, term, &to);
        Ok(())
    }

    pub(crate) fn on_cancellation(
        &mut self,
        from: &Party,
        key: &TradeKey,
        term: Term,
        to: &BTreeSet<Party>,
        delivery: &Delivery,
    ) -> Result<(), StoreError> {
        let case = (from.clone(), key.clone());
        self.note_cancellation(&case, delivery.timestamp)?;
        self.withdraw_from(&case, term, to, (delivery.sender, delivery.timestamp))
    }

    /// For one that has gone to all whom its call knew of.
    pub(super) fn on_cancelled_record(
        &mut self,
        case: &InstructionKey,
        term: Term,
        sent @ (_, now): (MemberId, Offset),
    ) -> Result<(), StoreError> {
        let untold = self.added_by_second_role(case, now)?;
        self.note_cancellation(case, now)?;
        self.owe_cancellation(case, term, &untold);
        self.withdraw_from(case, term, &untold, sent)
    }

    fn note_cancellation(&mut self, case: &InstructionKey, now: Offset) -> Result<(), StoreError> {
        self.amend(case, now, |life| life.is_cancelling |= now <= life.term.end())
    }

    /// It does nothing for a party of another node.
    fn withdraw_from(
        &mut self,
        (from, key): &InstructionKey,
        term: Term,
        to: &BTreeSet<Party>,
        sent: (MemberId, Offset),
    ) -> Result<(), StoreError> {
        to.iter().try_for_each(|party| {
            let row = ((party.clone(), key.clone()), from.clone());
            self.withdraw_side(&row, (term, Offset::ZERO), sent, false)
        })
    }

    /// Those that only the later of the party's roles names, if a message that is sequenced `now` may be older than that.
    fn added_by_second_role(
        &self,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<BTreeSet<Party>, StoreError> {
        let life = INSTRUCTION_RECORDS.get(&self.db, case)?;
        let life = life.filter(|it| self.context.is_revised() && now <= it.term.end());
        let Some(sides) = life.and_then(|it| it.coordinates) else { return Ok(BTreeSet::new()) };
        let given_at = |role| {
            DEADLINES.get(&self.db, &(case.clone(), role)).map(|it| it.map(|it| it.given_at))
        };
        let (instructed_at, coordinated_at) = (given_at(Role::Side)?, given_at(Role::Submitter)?);
        let is_recent = instructed_at != coordinated_at
            && instructed_at.max(coordinated_at) >= Some(now.minus(ONCE_WINDOW));
        let side = is_recent.then(|| INSTRUCTIONS.get(&self.db, case)).transpose()?;
        let Some(side) = side.flatten().flatten() else { return Ok(BTreeSet::new()) };
        let further = side.sides.iter().flat_map(|it| &it.parties);
        let of_side = BTreeSet::from_iter(side.counterparties().into_iter().chain(further));
        let of_coordination = BTreeSet::from_iter(&sides);
        let added = match instructed_at < coordinated_at {
            true => &of_coordination - &of_side,
            false => &of_side - &of_coordination,
        };
        Ok(added.into_iter().filter(|it| **it != case.0).cloned().collect())
    }
}

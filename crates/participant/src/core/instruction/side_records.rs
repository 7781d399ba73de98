//! What a node makes of a side's [record](SideRecord).
//!
//! **Invariant: no record is dropped.** Until its time is over, each party here has one row of a fixed size for each
//! other that has told it anything under an id, and the highest revision wins. So two nodes that have read the
//! same log agree about a side, and neither has to ask. The sender's quota bounds these rows.
//!
//! **Invariant:** no rule reads the legs that are kept beside a row, which are only shown. Of those that no party here
//! has asked for, one member can store [`ALLOWANCE_BYTES`].

use std::collections::BTreeSet;

use base::Bound;
use ledger::{Leg, MAX_LEGS, Obstacle, Offset, Party, Term, TradeKey};
use store::StoreError;
use stream::{Delivery, MemberId};

use crate::core::Step;
use crate::core::instruction::allegements::Key;
use crate::core::instruction::controls::note_allegement;
use crate::state::schema::{
    ALLEGED_LEGS, ALLEGEMENTS, Alleged, InstructionKey, InstructionRecord, Recorded, ShownLegs,
    Side, TRADES, Timing,
};
use crate::{OpenSide, SideRecord, SideState};

/// For the legs of some 4,000 allegements that no party here has answered.
pub(crate) const ALLOWANCE_BYTES: Bound = Bound::allowance(4 << 20, 1 << 10);
/// What a row and a leg count for, memos aside: more than either takes, on disk or in memory.
pub(crate) const ROW_BYTES: u32 = 512;
const LEG_BYTES: u32 = 256;

pub(crate) fn bytes_of(legs: &[Leg]) -> u32 {
    ROW_BYTES + legs.iter().map(|leg| LEG_BYTES + leg.memo.as_str().len() as u32).sum::<u32>()
}

impl Step<'_> {
    pub(crate) fn on_side_record(
        &mut self,
        record @ SideRecord { from, key, term, to, .. }: &SideRecord,
        delivery: &Delivery,
    ) -> Result<(), StoreError> {
        let sent @ (_, now) = (delivery.sender, delivery.timestamp);
        let (sender, case_of) =
            ((from.clone(), key.clone()), |to: &Party| (to.clone(), key.clone()));
        match record.state {
            SideState::Open(open) => self.on_open_side(record, open, sent),
            SideState::Cancelled => {
                self.on_cancelled_record(&sender, *term, sent)?;
                let end = (*term, record.released_until);
                to.keys().try_for_each(|to| {
                    let row = (case_of(to), from.clone());
                    self.withdraw_side(&row, end, sent, false)?;
                    self.date_withdrawal(&row, record.until, now)
                })
            }
            SideState::SideCancelled if *from == key.submitter => {
                self.on_side_cancelled(key, *term, &to.keys().cloned().collect(), sent)
            }
            SideState::SideCancelled => Ok(()),
            SideState::Expired { deadline } => to.keys().try_for_each(|to| {
                deadline
                    .map_or(Ok(()), |it| self.note_told_deadline(&case_of(to), from, it, now))?;
                self.on_expiry_notice(from, key, to, now)
            }),
        }
    }

    fn on_open_side(
        &mut self,
        SideRecord { from, key, term, released_until, to, .. }: &SideRecord,
        mut open: OpenSide,
        sent @ (_, now): (MemberId, Offset),
    ) -> Result<(), StoreError> {
        open.timing.as_of = open.timing.as_of.min(now);
        let (sender, term) = ((from.clone(), key.clone()), *term);
        self.amend(&sender, now, |life| note_allegement(life, term, open.timing, now))?;
        self.correct_allegement(&sender, term.end(), now)?;
        for (party, legs) in to {
            let row = ((party.clone(), key.clone()), from.clone());
            self.keep_open_side(&row, (term, *released_until), open, legs, sent)?;
            // It may have crossed a calendar.
            if open.timing.settle_on.or(open.timing.until.date()).is_some() {
                self.retime_allegement(&row, now)?;
            }
            self.answer_latecomer(&row.0, from, term.end(), now)?;
        }
        Ok(())
    }

    fn keep_open_side(
        &mut self,
        row @ (case @ (to, key), from): &Key,
        end: (Term, Offset),
        OpenSide { timing, names_sides, allows_netting }: OpenSide,
        legs: &[Leg],
        sent @ (_, now): (MemberId, Offset),
    ) -> Result<(), StoreError> {
        let Some((mut new, mut recorded)) = self.blank_row(row, end, sent) else { return Ok(()) };
        (new.timing, new.names_sides) = (Some(timing), names_sides);
        let earlier = ALLEGEMENTS.get(&self.db, row)?;
        if !self.are_between(legs, from, to)
            || earlier.as_ref().is_some_and(|it| new.revision() < it.revision())
        {
            return Ok(());
        }
        earlier.iter().try_for_each(|it| self.discard(row, it))?;
        if TRADES.get(&self.db, key)?.is_some_and(|it| it.is_conclusive()) {
            return Ok(());
        }
        (recorded.legs, recorded.allows_netting) = (Side::of(legs, None).legs, allows_netting);
        if !legs.is_empty() {
            let charge = self.charge(case, from, bytes_of(legs), sent)?;
            recorded.shown_legs = ShownLegs::Omitted;
            if self.has_room_for_allegement(charge)? {
                (new.charge, recorded.shown_legs) = (charge, ShownLegs::Kept);
                let mut legs = legs.to_vec();
                legs.sort();
                ALLEGED_LEGS.insert(&mut self.db, row, &legs);
            }
        }
        // A party that has neither legs with the sender nor its coordination is told only as an issuer.
        (new.is_shown, new.recorded) = (!legs.is_empty() || *to == key.submitter, Some(recorded));
        match earlier {
            None => self.repeat_time_limit(case)?,
            Some(earlier) if earlier.shows_as(&new) => new.at = earlier.at,
            Some(_) => {}
        }
        self.keep(row, &new, now)
    }

    pub(crate) fn are_between(&self, legs: &[Leg], from: &Party, to: &Party) -> bool {
        let is_between = |leg: &Leg| {
            leg.has_side(from) && leg.has_side(to) && self.context.directory.confirmers(leg).is_ok()
        };
        legs.len() <= MAX_LEGS && legs.iter().all(is_between)
    }

    /// It stays until its time is over, whatever is decided meanwhile, as the coordinator's parcels do.
    pub(crate) fn withdraw_side(
        &mut self,
        row: &Key,
        end @ (term, _): (Term, Offset),
        sent @ (_, now): (MemberId, Offset),
        is_passed_on: bool,
    ) -> Result<(), StoreError> {
        if !self.context.is_live() {
            return self.replay_withdrawal(row, term, sent, is_passed_on);
        }
        let Some((mut new, mut recorded)) = self.blank_row(row, end, sent) else { return Ok(()) };
        (new.is_withdrawn, new.names_sides) = (true, is_passed_on);
        if let Some(earlier) = ALLEGEMENTS.get(&self.db, row)? {
            if earlier.is_cancelled() {
                return Ok(());
            }
            self.discard(row, &earlier)?;
            recorded.released_until = recorded.released_until.max(earlier.released_until());
            new.is_shown = earlier.is_shown;
        }
        self.keep(row, &Alleged { recorded: Some(recorded), ..new }, now)
    }

    /// A row that says only when the side ends. It is `None` if that is no concern of this node, or no longer.
    fn blank_row(
        &self,
        (case, from): &Key,
        (term, released_until): (Term, Offset),
        (sender, now): (MemberId, Offset),
    ) -> Option<(Alleged, Recorded)> {
        let last = Term::SettleBy(term.end().max(released_until));
        let row = Alleged {
            at: now,
            legs: Vec::new(),
            term: if term.end() < now { Term::SettleBy(now) } else { term },
            names_sides: false,
            asks: false,
            is_withdrawn: false,
            is_shown: false,
            charge: (sender, 0),
            timing: Some(Timing::default()),
            recorded: None,
        };
        (self.is_addressed_here(case, last, now) && *from != case.0)
            .then(|| (row, Recorded { released_until, ..Recorded::default() }))
    }

    /// The side's time is over, and its row has gone. A release with a later expiry must still count for nothing.
    pub(super) fn outlast_release(
        &mut self,
        row @ ((to, key), from): &Key,
        ended: Alleged,
        now: Offset,
    ) -> Result<(), StoreError> {
        if ended.released_until() <= now {
            return Ok(());
        }
        if *to == key.submitter {
            self.forget_release(from, key)?;
        }
        // A party that the side names ends with it, and then approves nothing.
        if ended.is_shown {
            return Ok(());
        }
        let end = (Term::SettleBy(ended.released_until()), Offset::ZERO);
        let Some((blank, recorded)) = self.blank_row(row, end, (ended.charge.0, now)) else {
            return Ok(());
        };
        let timing = ended.timing.map(|it| Timing { as_of: it.as_of, ..Timing::default() });
        let recorded = Some(Recorded { has_run_out: !ended.is_cancelled(), ..recorded });
        self.keep(row, &Alleged { is_withdrawn: true, timing, recorded, ..blank }, now)
    }

    pub(super) fn passes_on_cancellations(&self, life: &InstructionRecord) -> bool {
        self.has_standings() && life.coordinates.as_ref().is_some_and(|it| it.len() > 2)
    }

    /// A side that cancels tells only the parties that it names. So a coordinator that has this among its
    /// `obstacles` withdraws the trade from the other sides, without saying whose cancellation it was.
    pub(crate) fn pass_on_cancellation(
        &mut self,
        case @ (coordinator, key): &InstructionKey,
        life: &InstructionRecord,
        obstacles: &[Obstacle],
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(sides) = life.coordinates.as_ref().filter(|_| self.passes_on_cancellations(life))
        else {
            return Ok(());
        };
        let has_cancelled = |side: &Party| obstacles.contains(&Obstacle::CancelledBy(side.clone()));
        if !sides.iter().any(has_cancelled) {
            return Ok(());
        }
        let rest =
            sides.iter().filter(|it| *it != coordinator && !has_cancelled(it)).cloned().collect();
        self.owe_cancellation(case, life.term, &rest);
        // The outbox serves other nodes only.
        self.on_side_cancelled(key, life.term, &rest, (self.context.me(), now))
    }

    pub(crate) fn on_side_cancelled(
        &mut self,
        key: &TradeKey,
        term: Term,
        to: &BTreeSet<Party>,
        sent: (MemberId, Offset),
    ) -> Result<(), StoreError> {
        to.iter().try_for_each(|side| {
            let row = ((side.clone(), key.clone()), key.submitter.clone());
            self.withdraw_side(&row, (term, Offset::ZERO), sent, true)
        })
    }
}

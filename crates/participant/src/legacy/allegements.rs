//! What a node kept of others' instructions until format 7.
//!
//! An allegement, its revisions, an opt-in, a withdrawal and an expiry each had a notice of their own. A row had its
//! legs in it, and was dropped whole if its sender's allowance had no room. It was then fetched again case by case.

use std::collections::{BTreeMap, BTreeSet};

use base::version::Feature;
use ledger::{MAX_ATTEMPTS, Offset, Party, Term, TradeKey};
use seal::Contribution;
use store::StoreError;
use stream::{Delivery, MemberId};

use crate::core::Step;
use crate::core::instruction::allegements::Key;
use crate::core::instruction::controls::note_allegement;
use crate::core::instruction::shared_expiry::SOON;
use crate::core::instruction::side_records::{ALLOWANCE_BYTES, ROW_BYTES, bytes_of};
use crate::matching::MatchState;
use crate::notice::SharedLegs;
use crate::state::cut_deadlines::{self, Subject};
use crate::state::openings;
use crate::state::schema::{
    ALLEGEMENTS, ALLEGERS, ANSWERED_SIDES, Alleged, CHARGES, DROPPED_UNTIL, INSTRUCTION_RECORDS,
    InstructionKey, TRADES, Timing, UPGRADED_AT, WITHDRAWAL_CHARGES,
};
use crate::{CoordinatorSignal, Notice};

/// What an allegement says of its sender's times.
#[derive(Clone, Copy)]
struct AllegedTimes {
    term: Term,
    timing: Option<Timing>,
    /// The deadline that the sender gave, if an earlier close has taken its place.
    given: Option<Offset>,
}

impl Step<'_> {
    /// Returns whether the notice is of a kind that a side's record has replaced, and from the party's host.
    pub(super) fn replay_word_of_side(
        &mut self,
        notice: &Notice,
        delivery: &Delivery,
    ) -> Result<bool, StoreError> {
        let now = delivery.timestamp;
        let speaks_for = |party| self.context.directory.is_hosted_by(party, delivery.sender);
        match notice {
            Notice::Allegement { from, key, term, to } if speaks_for(from) => {
                let times = AllegedTimes { term: *term, timing: None, given: None };
                self.on_allegement(from, key, times, to, delivery)?;
            }
            Notice::RevisedAllegement { from, key, settle_by, timing, to }
            | Notice::CutAllegement { from, key, settle_by, timing, to, .. }
                if speaks_for(from) && self.context.protocol().allows(Feature::Controls) =>
            {
                let timing = Some(Timing { as_of: timing.as_of.min(now), ..*timing });
                let given = match notice {
                    Notice::CutAllegement { given, .. } => Some(*given),
                    _ => None,
                };
                let times = AllegedTimes { term: Term::SettleBy(*settle_by), timing, given };
                self.on_allegement(from, key, times, to, delivery)?;
            }
            Notice::OptIn { from, key } if speaks_for(from) => self.on_opt_in(from, key, now)?,
            Notice::Cancellation { from, key, term, to } if speaks_for(from) => {
                self.on_cancellation(from, key, *term, to, delivery)?;
            }
            Notice::SideCancelled { key, term, to } if speaks_for(&key.submitter) => {
                self.on_side_cancelled(key, *term, to, (delivery.sender, now))?;
            }
            Notice::Expiry { from, key, to } if speaks_for(from) && self.shares_expiry() => {
                self.on_expiry_notice(from, key, to, now)?;
            }
            Notice::DatedExpiry { from, key, to, deadline } if speaks_for(from) => {
                self.note_told_deadline(&(to.clone(), key.clone()), from, *deadline, now)?;
                self.on_expiry_notice(from, key, to, now)?;
            }
            Notice::ToSides { key, to, word: CoordinatorSignal::Recall }
                if speaks_for(&key.submitter) && self.has_agreeing_ends() =>
            {
                self.allege_on_recall(key, to, now)?;
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// The coordinator's node may have had no room for the allegement either.
    fn allege_on_recall(
        &mut self,
        key: &TradeKey,
        to: &BTreeSet<Party>,
        now: Offset,
    ) -> Result<(), StoreError> {
        for party in to.iter().take(ledger::MAX_SIDES + 1) {
            let case = (party.clone(), key.clone());
            self.answer_latecomer(&case, &key.submitter, Offset::MAX, now)?;
            self.amend(&case, now, |life| {
                if *party == key.submitter {
                    life.must_recall = false;
                } else if life.recalls < MAX_ATTEMPTS {
                    let alleges = life.term.retries() && life.alleged_at.is_some();
                    if alleges {
                        life.control.get_or_insert_default().owes_allegement = true;
                    }
                    life.recalls += u8::from(life.released.take().is_some() || alleges);
                }
            })?;
        }
        Ok(())
    }

    fn on_allegement(
        &mut self,
        from: &Party,
        key: &TradeKey,
        AllegedTimes { mut term, mut timing, given }: AllegedTimes,
        to: &BTreeMap<Party, SharedLegs>,
        delivery: &Delivery,
    ) -> Result<(), StoreError> {
        let now = delivery.timestamp;
        if let Some(timing) = &mut timing {
            timing.settle_from = self.present_date(timing.settle_from)?;
        }
        let sender = (from.clone(), key.clone());
        self.change_consent(&sender, |it| _ = it.opted_in.remove(from))?;
        self.amend(&sender, now, |life| {
            note_allegement(life, term, timing.unwrap_or_default(), now)
        })?;
        // It may have crossed another calendar.
        if let Some(given) = given {
            let end =
                openings::present_deadline(&self.db, self.context.calendar(), term.end(), given)?;
            term = Term::SettleBy(end);
        }
        self.correct_allegement(&sender, term.end(), now)?;
        for (party, shared) in to {
            let case = (party.clone(), key.clone());
            self.file_allegement(
                &case,
                from,
                AllegedTimes { term, timing, given },
                shared,
                delivery,
            )?;
            self.answer_latecomer(&case, from, term.end(), now)?;
        }
        Ok(())
    }

    /// The first stands, unless a later one has a `timing`. One that finds no room is sent again if its
    /// party here instructs, and asks.
    fn file_allegement(
        &mut self,
        case @ (to, key): &InstructionKey,
        from: &Party,
        AllegedTimes { mut term, mut timing, mut given }: AllegedTimes,
        SharedLegs { legs, names_sides, asks }: &SharedLegs,
        delivery: &Delivery,
    ) -> Result<(), StoreError> {
        let has_earlier = ALLEGERS.get(&self.db, case)?.is_some_and(|it| it.contains(from));
        if !self.is_addressed_here(case, term, delivery.timestamp)
            || from == to
            || has_earlier && timing.is_none()
            || !self.are_between(legs, from, to)
            || (legs.is_empty() && *to != key.submitter)
        {
            return Ok(());
        }
        let charge =
            self.charge(case, from, bytes_of(legs), (delivery.sender, delivery.timestamp))?;
        let (row, mut asks) = ((case.clone(), from.clone()), *asks);
        if has_earlier {
            let earlier = self.indexed(&row)?;
            let as_of = |timing: Option<Timing>| timing.map(|it| it.as_of);
            let is_older = as_of(timing) < as_of(earlier.timing);
            // What nobody here has asked for is always replaced, so that no large row is read in vain.
            if earlier.is_withdrawn || charge.1 == 0 && is_older {
                return Ok(());
            }
            if is_older {
                (term, timing) = (earlier.term, earlier.timing);
                given = cut_deadlines::take(&mut self.db, &Subject::Allegement(&row))?;
            }
            // A question is answered once, however often the allegement is revised.
            let answered_at = INSTRUCTION_RECORDS.get(&self.db, case)?.and_then(|it| it.alleged_at);
            asks = earlier.asks && answered_at < Some(earlier.at);
            self.discard(&row, &earlier)?;
        }
        if TRADES.get(&self.db, key)?.is_some_and(|it| it.is_conclusive()) {
            return Ok(());
        }
        if !self.has_room_for_allegement(charge)? {
            if self.has_agreeing_ends() && timing.is_some() && *to == key.submitter {
                self.note_dropped(delivery.sender, term.end())?;
            }
            return Ok(());
        }
        if let Some(given) = given.filter(|it| term.end() < *it) {
            cut_deadlines::put(&mut self.db, &Subject::Allegement(&row), given);
        }
        let (at, mut legs) = (delivery.timestamp, legs.clone());
        legs.sort();
        let (names_sides, is_withdrawn, is_shown) = (*names_sides, false, true);
        let alleged = Alleged {
            at,
            legs,
            term,
            names_sides,
            asks,
            is_withdrawn,
            is_shown,
            charge,
            timing,
            recorded: None,
        };
        if !has_earlier {
            self.repeat_time_limit(case)?;
        }
        self.keep(&row, &alleged, at)
    }

    /// Withdrawals may take a second allowance, and those that replace an allegement a third.
    pub(crate) fn replay_withdrawal(
        &mut self,
        (case, from): &Key,
        term: Term,
        (sender, now): (MemberId, Offset),
        is_passed_on: bool,
    ) -> Result<(), StoreError> {
        if !self.is_addressed_here(case, term, now) || *from == case.0 {
            return Ok(());
        }
        let key = (case.clone(), from.clone());
        let charge = self.charge(case, from, ROW_BYTES, (sender, now))?;
        let replaces = self.has_agreeing_ends()
            && ALLEGERS.get(&self.db, case)?.is_some_and(|it| it.contains(from));
        let allowances = if replaces { 3 } else { 2 };
        let has_room =
            self.has_room(&CHARGES, charge, allowances * ALLOWANCE_BYTES.get() as u64)?;
        if !has_room && !replaces {
            return Ok(());
        }
        // An allegement may be large, so it is read only when it is sure to be replaced.
        let earlier = ALLEGEMENTS.get(&self.db, &key)?;
        if earlier.as_ref().is_some_and(|it| it.is_withdrawn && !it.is_passed_on()) {
            return Ok(());
        }
        earlier.iter().try_for_each(|earlier| self.discard(&key, earlier))?;
        if !has_room {
            return self.reconsider(case, now);
        }
        let (at, legs) = (now, Vec::new());
        let is_shown = earlier.is_some_and(|it| it.is_shown || !it.is_withdrawn);
        let (names_sides, asks, is_withdrawn) = (is_passed_on, false, true);
        let alleged = Alleged {
            at,
            legs,
            term,
            names_sides,
            asks,
            is_withdrawn,
            is_shown,
            charge,
            timing: None,
            recorded: None,
        };
        self.keep(&key, &alleged, now)
    }

    /// The withdrawals of these formats are charged too, but take none of that room.
    pub(crate) fn has_room_for_allegement(
        &self,
        charge: (MemberId, u32),
    ) -> Result<bool, StoreError> {
        if self.has_room(&CHARGES, charge, ALLOWANCE_BYTES.get() as u64)? {
            return Ok(true);
        }
        let withdrawn = WITHDRAWAL_CHARGES.get(&self.db, &charge.0)?.unwrap_or_default();
        self.has_room(&CHARGES, charge, ALLOWANCE_BYTES.get() as u64 + withdrawn)
    }

    /// For the offset of the upgrade to format 6.
    pub(crate) fn count_withdrawals(&mut self) -> Result<(), StoreError> {
        let mut charges = Vec::new();
        for row in ALLEGEMENTS.with_prefix(&self.db, &()) {
            let (_, alleged) = row?;
            charges.extend(alleged.is_withdrawn.then_some(alleged.charge));
        }
        charges
            .into_iter()
            .try_for_each(|(member, bytes)| self.add(&WITHDRAWAL_CHARGES, &member, bytes.into()))
    }

    /// The side's own node notes that it has said so. The coordinator's keeps that as long as the allegement.
    fn on_opt_in(&mut self, from: &Party, key: &TradeKey, now: Offset) -> Result<(), StoreError> {
        for party in [from, &key.submitter] {
            let case = (party.clone(), key.clone());
            let is_kept = match party == from {
                true => self.is_open_to_netting(&case)?,
                false => ALLEGERS.get(&self.db, &case)?.is_some_and(|it| it.contains(from)),
            };
            if is_kept {
                self.change_consent(&case, |it| _ = it.opted_in.insert(from.clone()))?;
                self.reconsider(&case, now)?;
            }
        }
        Ok(())
    }

    /// A coordinator whose own instruction has ended before it named the sides takes any party for one that alleges to it.
    pub(crate) fn answer_unnamed_side(
        &mut self,
        case: &InstructionKey,
        other: &Party,
        until: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        let row = (case.1.clone(), other.clone());
        if self.has_agreeing_ends()
            && case.0 == case.1.submitter
            && now.plus(SOON) < until
            && INSTRUCTION_RECORDS.get(&self.db, case)?.is_some_and(|it| it.coordinates.is_none())
            && ANSWERED_SIDES.get(&self.db, &row)?.is_none()
        {
            ANSWERED_SIDES.insert(&mut self.db, &row, &());
            self.owe_expiry(case, other, until, now);
        }
        Ok(())
    }

    /// The coordinator's own instruction is expiring before it has named the sides.
    pub(crate) fn answer_unnamed_sides(
        &mut self,
        MatchState { case, life, heard, .. }: &MatchState,
        now: Offset,
    ) -> Result<(), StoreError> {
        if case.0 == case.1.submitter && life.coordinates.is_none() {
            let allegers = ALLEGERS.get(&self.db, case)?.unwrap_or_default();
            for other in allegers.iter().filter(|it| !heard.contains_key(it)) {
                let alleged = ALLEGEMENTS.get(&self.db, &(case.clone(), other.clone()))?;
                self.answer_unnamed_side(
                    case,
                    other,
                    alleged.map_or(now, |it| it.term.end()),
                    now,
                )?;
            }
        }
        Ok(())
    }

    /// Whether the release is of these formats, and there was no room for an allegement that may have extended it.
    pub(crate) fn may_have_missed_extension(
        &self,
        given: &Contribution,
    ) -> Result<bool, StoreError> {
        let (Ok(host), Some(release)) = (self.context.directory.host(&given.party), given.release)
        else {
            return Ok(false);
        };
        Ok(self.has_agreeing_ends()
            && Some(given.expires_at) < DROPPED_UNTIL.get(&self.db, &host)?
            && (!self.context.is_live() || Some(release.as_of) < UPGRADED_AT.get(&self.db, &())?))
    }

    /// For a row of these formats that comes, or goes.
    pub(crate) fn count_earlier_row(
        &mut self,
        (case @ (to, trade), from): &Key,
        alleged: &Alleged,
        sign: i64,
    ) -> Result<(), StoreError> {
        if sign < 0 && *to == trade.submitter {
            self.change_consent(case, |it| _ = it.opted_in.remove(from))?;
        }
        let (member, bytes) = alleged.charge;
        match alleged.is_withdrawn && self.has_agreeing_ends() {
            true => self.add(&WITHDRAWAL_CHARGES, &member, sign * i64::from(bytes)),
            false => Ok(()),
        }
    }
}

//! The state machine of an offer, which settles through one ordinary instruction after another.
//!
//! **Invariant: an offer has at most one open instruction, and that is for what is left of its quantity.**
//! The next is filed only once the last has a final state, which stays. So the node's votes let an offer
//! settle once, on its own terms and under its own controls, whatever the counterparty sends.
//!
//! A request to cancel is a hold with a flag. Where it lies in the log decides what follows: before the
//! match binds it cancels the offer, and afterwards it does so only together with the counterparty's request.
//! An offer whose counterparty has withdrawn is unmatched again, and its next trade has a new id.

use std::collections::BTreeSet;
use std::time::Duration;

use base::version::Feature;
use ledger::{
    Code, Coordination, InstructionState, Obstacle, Offer, OfferNote, OfferTerms, Offset, Party,
    SettleFrom, Term, TradeKey, Until,
};
use seal::Release;
use store::{Read, StoreError};
use stream::Delivery;

use crate::core::Step;
use crate::core::consequence::Consequence;
use crate::offer_notice::{OfferChange, OfferNotice, asks};
use crate::state::book::{Book, BookEntry};
use crate::state::change_log::Changeable;
use crate::state::cut_deadlines::{self, Subject};
use crate::state::dates::Times;
use crate::state::schema::{
    Advice, Bond, CLOSED_REFERENCES, EARLY_DEADLINES, Expiry, INSTRUCTION_RECORDS, InstructionKey,
    InstructionRecord, LATE_DEADLINES, MATCH_TIMES, OFFER_LINKS, OFFER_NOTES, OFFERS, OPEN_OFFERS,
    OfferId, OfferKey, OfferLink, OfferName, OfferProgress, OfferRecord, PUT_OFF_CHANGES, Pairing,
    REFERENCES, Stance, Timer, UNTOLD_OFFERS,
};
use crate::{Rider, Topic};

/// An offer to receive is alleged only if it is still unmatched after this long, unless it asks after a dropped one.
const ALLEGE_AFTER: Duration = Duration::from_millis(500);
/// A hostile counterparty could otherwise make an offer use up ids and quota without end. Only those count
/// that are beyond its member's allowance for the day.
const MAX_RESTARTS: u8 = 100;

impl Step<'_> {
    pub(crate) fn on_offer_notice(
        &mut self,
        notice: &OfferNotice,
        delivery: &Delivery,
    ) -> Result<(), StoreError> {
        let now = delivery.timestamp;
        let speaks_for = |party| self.context.directory.is_hosted_by(party, delivery.sender);
        let is_own = |party| speaks_for(party) && self.context.hosts(party);
        match notice {
            _ if !self.context.protocol().allows(Feature::Offers) => Ok(()),
            OfferNotice::Made { offer, id, release } if is_own(&offer.terms.party) => {
                self.file_offer(offer, &OfferNote::default(), *id, *release, now)
            }
            OfferNotice::MadeWithNote { offer, id, release, note }
                if is_own(&offer.terms.party) && self.context.is_live() =>
            {
                self.file_offer(offer, note, *id, *release, now)
            }
            OfferNotice::Advised { key, told } if is_own(&key.0) => {
                self.update_offer(key, now, |step, record| step.note_advice(record, *told, now))
            }
            OfferNotice::Advice { advice, asks } if speaks_for(&advice.terms.party) => {
                let given = Times { from: advice.settle_from, until: Until::Offset, deadline: now };
                let from = given.resolved(self.context, now).from;
                let settle_from = SettleFrom { at: self.present_date(from.at)?, ..from };
                self.on_advice(&Advice { settle_from, ..Advice::clone(advice) }, *asks, now)
            }
            OfferNotice::Part { from, key, quantity, release } if speaks_for(from) => {
                self.on_part(from, key, *quantity, *release, now)
            }
            _ if !self.context.protocol().allows(Feature::StableOffers) => Ok(()),
            OfferNotice::ChangedByName { name, change, told, barrier, pairing }
                if is_own(&name.0) =>
            {
                let Some(key) = offer_key(&self.db, name)? else { return Ok(()) };
                self.update_offer(&key, now, |step, record| {
                    told.iter().try_for_each(|told| step.note_advice(record, *told, now))?;
                    if !overtakes_extension(record, change, *pairing) {
                        return step.change_offer(record, change, *barrier, now);
                    }
                    PUT_OFF_CHANGES.put(&mut step.db, &key, &now);
                    step.effects.touched.push(Topic::Offer(name.0.clone(), name.1.clone()));
                    Ok(())
                })?;
                // It may have crossed a calendar.
                change.controls.until.date().map_or(Ok(()), |_| self.retime_offer(&key, now))
            }
            OfferNotice::Closure(name) if is_own(&name.0) => {
                CLOSED_REFERENCES.put(&mut self.db, name, &());
                self.effects.touched.push(Topic::Offer(name.0.clone(), name.1.clone()));
                Ok(())
            }
            OfferNotice::AdvisedByName { name, told } if is_own(&name.0) => {
                let Some(key) = offer_key(&self.db, name)? else { return Ok(()) };
                self.on_offer_notice(&OfferNotice::Advised { key, told: *told }, delivery)
            }
            OfferNotice::Census(_)
            | OfferNotice::Restated(_)
            | OfferNotice::Present { .. }
            | OfferNotice::Missed(_)
                if delivery.sender == self.context.me() =>
            {
                self.on_word_of_twin(notice, now)
            }
            _ => Ok(()),
        }
    }

    /// The first under a reference stands.
    fn file_offer(
        &mut self,
        offer: &Offer,
        note: &OfferNote,
        id: OfferId,
        release: Option<Release>,
        now: Offset,
    ) -> Result<(), StoreError> {
        let name = (offer.terms.party.clone(), offer.reference.clone());
        if offer.settle_by < now
            || offer.check().is_err()
            || !self.knows_names(&offer.terms)
            || REFERENCES.get(&self.db, &name)?.is_some()
        {
            return Ok(());
        }
        let key = self.next_offer_key(&name.0)?;
        REFERENCES.insert(&mut self.db, &name, &key.1);
        if !note.as_str().is_empty() {
            OFFER_NOTES.insert(&mut self.db, &name, note);
        }
        let mut record = OfferRecord::new(offer.clone(), id, now);
        record.offer.controls.settle_from = self.present_date(offer.controls.settle_from)?;
        let advice = record.advice();
        let lost = Changeable::offer(&name.0, &name.1).lost_changes(&self.db)?;
        record.offer.controls = lost.resume(record.offer.controls);
        if offer.terms.delivers() {
            self.note_advice(&mut record, advice.disclosure, now)?;
            self.instruct_remainder(&key, &record, release, now)?;
        } else if !asks(&self.db, self.context, &record, now)? {
            record.allege_at = Some(now.plus(ALLEGE_AFTER));
        }
        self.carry_offer_on(&key, None, record, now)?;
        if offer.terms.delivers() {
            self.on_advice(&advice, false, now)?;
        }
        // It may have crossed a calendar.
        let times = Times::of(offer.controls, offer.settle_by);
        if times.resolved(self.context, now) == times {
            Ok(())
        } else {
            self.retime_offer(&key, now)
        }
    }

    /// It applies only to the revision from which it was made.
    pub(crate) fn change_offer(
        &mut self,
        record: &mut OfferRecord,
        change: &OfferChange,
        nonce: Option<u64>,
        now: Offset,
    ) -> Result<(), StoreError> {
        let is_next =
            record.offer.controls.revision.checked_add(1) == Some(change.controls.revision);
        if !is_next || record.state.is_final() || record.offer.settle_by < now {
            return Ok(());
        }
        let sets_deadline = change.settle_by != OfferChange::SAME_DEADLINE;
        if sets_deadline {
            cut_deadlines::take(&mut self.db, &Subject::Offer(&record.offer))?;
        }
        let mut change = *change;
        if change.settle_by == OfferChange::SAME_DEADLINE
            && self.context.protocol().allows(Feature::OrderedChanges)
        {
            (change.settle_by, change.controls.until) =
                (record.offer.settle_by, record.offer.controls.until);
        }
        self.record_offer_change(record, change, sets_deadline, nonce, now)?;
        OfferChange { settle_by: change.settle_by.max(now), ..change }.apply_to(record);
        match case_of(record) {
            Some(case) => self.on_controls_amended(&case, &change.amendment(), now),
            None => Ok(()),
        }
    }

    pub(crate) fn on_offer_timer(&mut self, key: &OfferKey, now: Offset) -> Result<(), StoreError> {
        self.update_offer(key, now, |_, record| {
            record.allege_at.take_if(|at| *at <= now);
            if record.pairing.is_none() && record.offer.settle_by <= now {
                record.state = InstructionState::Expired;
            }
            Ok(())
        })
    }

    /// Brings the offers and events up to date whose instructions have changed. It follows each delivery and each timer.
    pub(crate) fn review_offers(&mut self, now: Offset) -> Result<(), StoreError> {
        while let Some(case) = self.changed_instructions.pop_first() {
            if let Some(link) = OFFER_LINKS.get(&self.db, &case)? {
                self.update_offer(&(case.0, link.serial), now, |_, _| Ok(()))?;
            } else {
                self.end_payment(&case, now)?;
            }
        }
        Ok(())
    }

    pub(crate) fn update_offer(
        &mut self,
        key: &OfferKey,
        now: Offset,
        change: impl FnOnce(&mut Self, &mut OfferRecord) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let Some(before) = OFFERS.get(&self.db, key)? else { return Ok(()) };
        let mut record = before.clone();
        if let Some(lapsed) = crate::freeze::lapse_requests(&self.db, self.context, &mut record)? {
            crate::freeze::note_given(&mut self.db, lapsed, now);
        }
        change(self, &mut record)?;
        self.carry_offer_on(key, Some(&before), record, now)
    }

    fn carry_offer_on(
        &mut self,
        key: &OfferKey,
        before: Option<&OfferRecord>,
        mut record: OfferRecord,
        now: Offset,
    ) -> Result<(), StoreError> {
        while !record.state.is_final() && self.advance_offer(key, &mut record, now)? {}
        let was_open = before.is_some_and(|it| !it.state.is_final());
        if was_open && record.state == InstructionState::Expired && record.pairing.is_none() {
            record.state = crate::overload::end_of_offer(&self.db, self.context, &record, now)?;
        }
        let answer = before.filter(|it| it.may_be_an_answer() && record.is_bound());
        self.save_offer(key, before, record, now)?;
        match answer.filter(|_| self.has_agreeing_ends()) {
            Some(answer) => self.pass_questions_on(&answer.offer, now),
            None => Ok(()),
        }
    }

    /// Takes one step, and returns whether another may follow.
    fn advance_offer(
        &mut self,
        key: &OfferKey,
        record: &mut OfferRecord,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let Some(case) = case_of(record) else {
            record.show_freeze(crate::freeze::has_offer(&self.db, self.context, record)?);
            return Ok(!ends_unmatched(record, now)
                && record.seeks_match()
                && self.pair_with_closest(key, record, now)?);
        };
        let life = match OFFER_LINKS.get(&self.db, &case)? {
            Some(link) if link.serial == key.1 => {
                // The offer follows it now, and needs no review unless it changes again.
                self.changed_instructions.remove(&case);
                INSTRUCTION_RECORDS.get(&self.db, &case)?
            }
            _ => None,
        };
        let state = match &life {
            Some(life) => life.state,
            None if record.offer.settle_by < now => InstructionState::Expired,
            None => InstructionState::Failed(Code::IdConflict),
        };
        if let Some(life) = &life {
            self.tighten_bond(&case, record, life, now)?;
        }
        let pairing = record.pairing.as_ref().expect("it has an instruction");
        let (bond, (_, their_stance)) = (pairing.bond, pairing.their_stance);
        let was_attempted = life.as_ref().is_some_and(|it| !it.attempts.is_empty());
        let is_unanswered = record.offer.terms.delivers()
            && record.delivered() == 0
            && life.as_ref().is_some_and(|it| it.alleged_at.is_none() && !was_attempted);
        let came_late = self.was_attempted_too_late(&case, life.as_ref())?;
        let Some(life) = life.filter(|it| !it.state.is_final()) else {
            match state {
                InstructionState::Settled => self.count_settlement(key, record, now)?,
                // The receiver has never shown the match, so there was none.
                InstructionState::Expired | InstructionState::OVERLOADED
                    if is_unanswered && bond == Bond::Confirmed && self.has_agreeing_ends() =>
                {
                    MATCH_TIMES.delete(&mut self.db, &case);
                    record.pairing.iter_mut().for_each(|it| it.bond = Bond::Loose);
                    self.restart_offer(key, record, state, now)?
                }
                _ if bond == Bond::Confirmed => {
                    // Only this node knows that the id has gone to something else.
                    if state == InstructionState::Failed(Code::IdConflict)
                        && self.has_agreeing_ends()
                    {
                        self.announce_withdrawal(record, now)?;
                    }
                    record.state = state;
                }
                InstructionState::Expired | InstructionState::OVERLOADED if came_late => {
                    MATCH_TIMES.delete(&mut self.db, &case);
                    self.restart_offer(key, record, state, now)?
                }
                // An attempt has bound both offers, though neither is alleged while that is in flight.
                InstructionState::Expired | InstructionState::OVERLOADED
                    if was_attempted
                        && self.has_agreeing_ends()
                        && (record.is_matched() || their_stance == Stance::Firm) =>
                {
                    record.state = state
                }
                _ => self.restart_offer(key, record, state, now)?,
            }
            return Ok(true);
        };

        let has_withdrawn =
            life.waiting_for.iter().any(|it| matches!(it, Obstacle::CancelledBy(_)))
                || their_stance == Stance::Withdrawn
                || their_stance == Stance::AsksToCancel && bond == Bond::Loose;
        let is_matched =
            if self.has_agreeing_ends() { record.is_matched() } else { record.is_bound() };
        let is_cancelled =
            record.is_cancel_requested && (!is_matched || their_stance != Stance::Firm);
        // What is left after a part can match nothing else, so it waits until it is cancelled or expires.
        let is_free = has_withdrawn && (record.is_cancel_requested || record.delivered() == 0);
        if !life.is_waiting(now) || !(is_free || is_cancelled) {
            record.follow(life.state, life.waiting_for, self.context.protocol());
            self.consider_split(&case, record, now)?;
            return Ok(false);
        }
        self.amend(&case, now, |life| life.is_cancelling = true)?;
        if record.is_cancel_requested {
            record.state = InstructionState::Cancelled;
            self.announce_withdrawal(record, now)?;
        } else {
            self.restart_offer(key, record, InstructionState::Cancelled, now)?;
        }
        Ok(true)
    }

    /// Whether a receiver's instruction has ended at the deliverer's deadline, and its first attempt came only after that.
    fn was_attempted_too_late(
        &self,
        case: &InstructionKey,
        life: Option<&InstructionRecord>,
    ) -> Result<bool, StoreError> {
        let has_run_out = |it: &&InstructionRecord| {
            matches!(it.state, InstructionState::Expired | InstructionState::OVERLOADED)
        };
        let first = life.filter(has_run_out).and_then(|it| it.attempts.first());
        let Some(first) = first.filter(|_| self.context.is_revised() && case.0 == case.1.submitter)
        else {
            return Ok(false);
        };
        let ends = [EARLY_DEADLINES.get(&self.db, case)?, LATE_DEADLINES.get(&self.db, case)?];
        Ok(ends.into_iter().flatten().any(|end| end < first.requested_at))
    }

    fn tighten_bond(
        &mut self,
        case: &InstructionKey,
        record: &mut OfferRecord,
        life: &InstructionRecord,
        now: Offset,
    ) -> Result<(), StoreError> {
        let bond = match life.state {
            InstructionState::Pending | InstructionState::Settled => Bond::Confirmed,
            _ if life.alleged_at.is_some() || !life.attempts.is_empty() => Bond::Bound,
            _ => return Ok(()),
        };
        if !record.is_bound() {
            // Only the assessment of one that waits depends on it.
            if self.change_link(case, |link| link.is_bound = true)? && life.is_waiting(now) {
                self.reconsider(case, now)?;
            }
            self.count_match(&record.offer.terms.counterparty)?;
            // The receiver's node has taken the offer out of its book.
            record.told.unmatched.take_if(|_| record.offer.terms.delivers());
        }
        let was_matched = record.is_matched();
        record.pairing.iter_mut().for_each(|it| it.bond = it.bond.max(bond));
        self.note_match_time(case, record, life, was_matched, now)
    }

    /// The offer's instruction has ended in `state`, and nothing has settled.
    fn restart_offer(
        &mut self,
        key: &OfferKey,
        record: &mut OfferRecord,
        state: InstructionState,
        now: Offset,
    ) -> Result<(), StoreError> {
        let terms = record.offer.terms.clone();
        let is_over = record.offer.settle_by <= now;
        if !(is_over && terms.delivers()) {
            self.announce_withdrawal(record, now)?;
        }
        if is_over {
            let has_run_out = state == InstructionState::OVERLOADED;
            record.state = if has_run_out { state } else { InstructionState::Expired };
            return Ok(());
        }
        let is_allowed = self.has_agreeing_ends() && self.count_fruitless_match(record, now)?;
        let next = record.pairing.take().filter(|_| terms.delivers());
        record.pairing = next.map(|it| Pairing::new(it.id.successor(), &terms));
        (record.restarts, record.allege_at) = (record.restarts + u8::from(!is_allowed), None);
        record.state = InstructionState::Unmatched;
        record.waiting_for = vec![Obstacle::NotInstructed(terms.counterparty)];
        match ends_unmatched(record, now) {
            true => Ok(()),
            false => self.instruct_remainder(key, record, None, now),
        }
    }

    /// Tells the counterparty that the offer's instruction is over.
    fn announce_withdrawal(&mut self, record: &OfferRecord, now: Offset) -> Result<(), StoreError> {
        let Some((case, pairing)) = case_of(record).zip(record.pairing.as_ref()) else {
            return Ok(());
        };
        let until = record.offer.settle_by.max(pairing.their_settle_by);
        self.withdraw(&case, &record.offer.terms, until, now)
    }

    /// An issuer must also reserve nothing more on a deliverer's word, whereas a receiver's parcels never leave its node.
    pub(super) fn withdraw(
        &mut self,
        case: &InstructionKey,
        terms: &OfferTerms,
        until: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        let issuer = self.context.directory.issuer(&terms.instrument).ok();
        let to =
            issuer.filter(|_| terms.delivers()).into_iter().chain([terms.counterparty.clone()]);
        let to = BTreeSet::from_iter(to);
        self.owe_cancellation(case, Term::SettleBy(until), &to);
        // The outbox serves other nodes only. This does nothing unless the counterparty is on this one.
        let theirs = ((terms.counterparty.clone(), case.1.clone()), case.0.clone());
        let end = (Term::SettleBy(until), Offset::ZERO);
        self.withdraw_side(&theirs, end, (self.context.me(), now), false)
    }

    /// Files the instruction for all that is left, and a receiver's coordination with it. If the id is
    /// taken, the offer has no link to it.
    pub(super) fn instruct_remainder(
        &mut self,
        key: &OfferKey,
        record: &OfferRecord,
        release: Option<Release>,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(instruction) = record.instruction(record.remainder()) else { return Ok(()) };
        let Offer { terms, settle_by, controls, .. } = &record.offer;
        let case = (terms.party.clone(), instruction.key.clone());
        // What is left after a part that has settled late expires at once, so that statements list it.
        let is_listed =
            record.delivered() > 0 && self.context.protocol().allows(Feature::BusinessDates);
        if *settle_by < now && !is_listed {
            return self.announce_refusal(&case, &[terms.counterparty.clone()].into(), now);
        }
        if !self.is_unused(&case)? {
            return Ok(());
        }
        let link = OfferLink { serial: key.1, is_bound: record.is_bound(), part: None };
        OFFER_LINKS.insert(&mut self.db, &case, &link);
        let term = Term::SettleBy(now.max(*settle_by));
        let sides = || [terms.party.clone(), terms.counterparty.clone()].into();
        if !terms.delivers()
            && now <= *settle_by
            && controls.until == Until::Offset
            && self.context.is_live()
        {
            let rider = Rider { sides: sides(), netting: controls.netting };
            return self.file_both_roles(
                &instruction,
                &rider,
                *settle_by,
                (*controls, release),
                now,
            );
        }
        self.file_instruction(&instruction, term, *controls, release, now)?;
        if *settle_by < now {
            return self.on_time_up(&case, now);
        }
        if terms.delivers() {
            return Ok(());
        }
        let coordination = Coordination { key: instruction.key, sides: sides() };
        self.file_coordination(&coordination, Term::SettleBy(*settle_by), *controls, now)
    }

    pub(super) fn update_link(
        &mut self,
        case: &InstructionKey,
        now: Offset,
        change: impl FnOnce(&mut OfferLink),
    ) -> Result<(), StoreError> {
        if self.change_link(case, change)? { self.reconsider(case, now) } else { Ok(()) }
    }

    /// Returns whether it is now different.
    fn change_link(
        &mut self,
        case: &InstructionKey,
        change: impl FnOnce(&mut OfferLink),
    ) -> Result<bool, StoreError> {
        let Some(before) = OFFER_LINKS.get(&self.db, case)? else { return Ok(false) };
        let mut link = before.clone();
        change(&mut link);
        if link != before {
            OFFER_LINKS.put(&mut self.db, case, &link);
        }
        Ok(link != before)
    }

    /// Every change that a party can see is written here, with the book, the timer and the outbox that follow from it.
    pub(crate) fn save_offer(
        &mut self,
        key: &OfferKey,
        before: Option<&OfferRecord>,
        mut record: OfferRecord,
        now: Offset,
    ) -> Result<(), StoreError> {
        // The counterparty's node lets an alleged offer expire by itself.
        record.told.unmatched.take_if(|(until, _)| *until <= now && record.state.is_final());
        if before == Some(&record) {
            return Ok(());
        }
        let Offer { terms, tolerance, reference, .. } = &record.offer;
        let entry = BookEntry { cash: terms.cash_amount(), serial: key.1 };
        let date_in_book = |it| is_in_book(it).then_some(it.offer.controls.start().as_given());
        let (old, new) = (before.and_then(date_in_book), date_in_book(&record));
        if let Some(date) = old.filter(|_| old != new) {
            Book::of_own_offers(terms, date).remove(&mut self.db, entry)?;
        }
        if let Some(date) = new.filter(|_| old != new) {
            let tolerance = if terms.delivers() { u64::MAX } else { *tolerance };
            Book::of_own_offers(terms, date).insert(&mut self.db, entry, tolerance)?;
        }
        match (before.is_some_and(|it| !it.state.is_final()), !record.state.is_final()) {
            (false, true) => OPEN_OFFERS.insert(&mut self.db, key, &()),
            (true, false) => OPEN_OFFERS.delete(&mut self.db, key),
            _ => {}
        }
        let (old, new) = (before.and_then(next_timer), next_timer(&record));
        if old != new {
            old.into_iter()
                .for_each(|at| self.clear_expiry(&timer(at, &key.0, Timer::Offer(key.1))));
            new.into_iter().for_each(|at| self.set_expiry(timer(at, &key.0, Timer::Offer(key.1))));
        }
        if record.owes_advice() {
            UNTOLD_OFFERS.put(&mut self.db, key, &());
            self.in_order(Consequence::AdviceOwed(key.clone(), now));
        } else if before.is_some_and(OfferRecord::owes_advice) {
            UNTOLD_OFFERS.delete(&mut self.db, key);
        }
        let progress = OfferProgress::of(&record, key.1, now);
        if before.is_none_or(|it| OfferProgress::of(it, key.1, now) != progress) {
            self.effects.touched.push(Topic::Offer(key.0.clone(), reference.clone()));
            self.publish_progress(progress, &record)?;
        }
        OFFERS.put(&mut self.db, key, &record);
        Ok(())
    }
}

pub(crate) fn offer_key(db: &dyn Read, name: &OfferName) -> Result<Option<OfferKey>, StoreError> {
    Ok(REFERENCES.get(db, name)?.map(|serial| (name.0.clone(), serial)))
}

/// A receiver that has been paired while its extension was on its way may have alleged the old deadline. That
/// extension is then put off, and its call makes it again together with an allegement.
pub(crate) fn overtakes_extension(
    record: &OfferRecord,
    change: &OfferChange,
    made_with: Option<OfferId>,
) -> bool {
    !record.offer.terms.delivers()
        && record.offer.settle_by < change.settle_by
        && record.pairing.as_ref().is_some_and(|it| Some(it.id) != made_with)
}

pub(crate) fn case_of(record: &OfferRecord) -> Option<InstructionKey> {
    record.trade_key().map(|key| (record.offer.terms.party.clone(), key))
}

/// An offer's timer has its serial, so the trade in its key means nothing.
pub(crate) fn timer(at: Offset, party: &Party, timer: Timer) -> Expiry {
    let key = TradeKey { submitter: party.clone(), id: "-".parse().expect("it is well spelt") };
    (at, (party.clone(), key), timer)
}

/// Ends an offer that has no open instruction, unless it can still be matched.
fn ends_unmatched(record: &mut OfferRecord, now: Offset) -> bool {
    if record.is_cancel_requested {
        record.state = InstructionState::Cancelled;
    } else if record.offer.settle_by < now {
        record.state = InstructionState::Expired;
    } else if record.restarts >= MAX_RESTARTS {
        record.state = InstructionState::Failed(Code::InstructionMismatch);
    }
    record.state.is_final()
}

/// An offer to deliver leaves its book until it has been alleged again, so that each question finds another twin.
fn is_in_book(record: &OfferRecord) -> bool {
    record.seeks_match() && (record.allege_at.is_some() || !record.offer.terms.delivers())
}

pub(crate) fn next_timer(record: &OfferRecord) -> Option<Offset> {
    let own = record.pairing.as_ref().map_or(Some(record.offer.settle_by), |it| it.split_at);
    let times = own.into_iter().chain(record.allege_at.filter(|_| record.seeks_match()));
    times.min().filter(|_| !record.state.is_final())
}

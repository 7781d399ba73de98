//! Where a party's offers stand, and what others have alleged against it.

use std::mem::discriminant;

use ledger::{
    Code, InstructionState, NearMiss, Offer, OfferFilter, OfferStatus, OfferTerms, Offset, Party,
    Problem, Reference, SettleFrom,
};
use store::ScanLimits;

use crate::matching::{MatchState, window};
use crate::snapshot::queries::instructions::IsSilent;
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::alleged_books;
use crate::state::book::{Book, BookEntry, MatchingField};
use crate::state::dates::Times;
use crate::state::schema::{
    ALLEGED_OFFERS, Advice, OFFER_COUNTS, OFFER_NOTES, OFFERS, OPEN_OFFERS, OfferKey, OfferRecord,
    REFERENCES, Serial,
};

/// A page ends after so many rows, however few of them it shows.
const PAGE_LIMITS: ScanLimits = ScanLimits { rows: 4096, tombstones: 262_144 };

/// An offer, and the alleged ones [in its group](alleged_books::grouped).
type Unmatched<'a> = (&'a Offer, &'a [(Book, BookEntry)]);

/// One page of a party's offers, newest first.
pub struct OfferQuery {
    pub party: Party,
    pub filter: OfferFilter,
    /// The number of the first offer that may be on it.
    pub first: Option<u64>,
    pub page_size: usize,
}

impl LedgerSnapshot<'_> {
    pub fn offer(
        &self,
        party: &Party,
        reference: &Reference,
        is_silent: IsSilent,
    ) -> Answer<OfferStatus> {
        let (key, record) = self.find_offer(party, reference)?.ok_or_else(|| unknown(party))?;
        self.describe_offer(&key, record, is_silent)
    }

    /// With the number at which the next page begins, if there is one.
    pub fn offers(
        &self,
        query: &OfferQuery,
        is_silent: IsSilent,
    ) -> Answer<(Vec<OfferStatus>, Option<u64>)> {
        self.check_hosts(&query.party)?;
        let ((numbers, next), mut page) = (self.numbers_on_page(query)?, Vec::new());
        for number in numbers {
            if page.len() >= query.page_size {
                return Ok((page, Some(number)));
            }
            let key = (query.party.clone(), Serial(number));
            page.extend(self.offer_that_passes(&key, &query.filter, is_silent)?);
        }
        Ok((page, next.filter(|number| *number > 0)))
    }

    pub(crate) fn find_offer(
        &self,
        party: &Party,
        reference: &Reference,
    ) -> Answer<Option<(OfferKey, OfferRecord)>> {
        self.check_hosts(party)?;
        let serial = REFERENCES.get(self.db, &(party.clone(), reference.clone()))?;
        let Some(key) = serial.map(|it| (party.clone(), it)) else { return Ok(None) };
        let Some(mut record) = OFFERS.get(self.db, &key)? else { return Ok(None) };
        crate::freeze::lapse_requests(self.db, self.context, &mut record)?;
        Ok(Some((key, record)))
    }

    /// To what the core has stored, this adds what has changed with no step of the core: the time, the
    /// party's funds, silent nodes and near misses.
    pub(crate) fn describe_offer(
        &self,
        key: &OfferKey,
        mut record: OfferRecord,
        is_silent: IsSilent,
    ) -> Answer<OfferStatus> {
        record.offer = self.retimed(&record)?;
        if record.state.is_final() {
            return self.with_note(record.status(key.1, self.offset));
        }
        let case = record.trade_key().map(|trade| (key.0.clone(), trade));
        let mut theirs = None;
        match case.map(|it| MatchState::read(self.db, &it)).transpose()?.flatten() {
            Some(found) if found.life.fate(self.offset).is_none() => {
                let (state, waiting_for) = self.obstacles(&found, is_silent)?;
                let alleged = found.heard.get(&record.offer.terms.counterparty);
                theirs = alleged.filter(|it| !it.is_withdrawn).map(|it| it.term.end());
                record.follow(state, waiting_for, self.context.protocol());
            }
            Some(found) => record.state = self.fate(&found.life)?.unwrap_or(record.state),
            None if record.offer.settle_by <= self.offset => {
                if !crate::overload::may_have_stopped_offer(self.db, self.context, &record)? {
                    record.state = InstructionState::Expired
                }
            }
            None => record.show_freeze(crate::freeze::has_offer(self.db, self.context, &record)?),
        }
        let mut status = record.status(key.1, self.offset);
        status.counterparty_settle_by = theirs;
        status.is_failing = !status.state.is_final() && self.is_failing(&record.offer);
        if record.seeks_match() {
            let grouped = alleged_books::grouped(self.db, &record.offer.terms)?;
            for field in MatchingField::ALL {
                status.near_misses.extend(self.near_miss((&record.offer, &grouped), field)?);
            }
        }
        self.with_note(status)
    }

    /// The note has a row of its own, so that no change of the offer repeats it.
    pub(super) fn with_note(&self, status: OfferStatus) -> Answer<OfferStatus> {
        let Some(reference) = status.reference.clone() else { return Ok(status) };
        let note = OFFER_NOTES.get(self.db, &(status.terms.party.clone(), reference))?;
        Ok(OfferStatus { note: note.unwrap_or_default(), ..status })
    }

    fn is_failing(&self, Offer { terms, controls, .. }: &Offer) -> bool {
        let legs = terms.legs(0, terms.quantity.get()).unwrap_or_default();
        let window = window(controls.settle_from, legs.iter(), self.context);
        self.context.calendar().is_failing(window, self.offset)
    }

    fn near_miss(&self, offer: Unmatched, field: MatchingField) -> Answer<Option<NearMiss>> {
        let (own, cash) = (&offer.0.terms, offer.0.terms.cash_amount());
        let book = |from| Book::of_alleged_offers(own, from, field);
        let found = self.closest_miss(offer, field, book, cash)?;
        match field.removed_from(&own.particulars).filter(|rest| *rest != own.particulars) {
            _ if found.is_some() => Ok(found),
            // One that leaves this particular out is among those that agree on all the rest.
            Some(particulars) => {
                let rest = &OfferTerms { particulars, ..own.clone() };
                let book = |from| Book::of_alleged_offers(rest, from, MatchingField::Cash);
                self.closest_miss(offer, field, book, cash)
            }
            // One that is free of payment is in the book with the amount 0.
            None if field == MatchingField::Currency => self.closest_miss(offer, field, book, 0),
            None => Ok(None),
        }
    }

    fn closest_miss(
        &self,
        (offer, grouped): Unmatched,
        field: MatchingField,
        book: impl Fn(SettleFrom) -> Book,
        cash: u64,
    ) -> Answer<Option<NearMiss>> {
        let Offer { terms: own, tolerance, controls, .. } = offer;
        let wanted = (controls.start(), cash);
        let Some(found) = Book::closest_among(self.db, self.context, wanted, book, grouped)? else {
            return Ok(None);
        };
        let Some(alleged) = ALLEGED_OFFERS.get(self.db, &(own.party.clone(), found.serial))? else {
            return Ok(None);
        };
        let Advice { terms, settle_from, .. } = alleged.advice;
        let gap = found.cash.abs_diff(own.cash_amount());
        let (ours, theirs) = (&own.particulars, terms.particulars.mirrored());
        Ok(match field {
            MatchingField::Cash => {
                terms.cash.filter(|_| gap > 0).map(|(_, amount)| NearMiss::CashAmount(amount))
            }
            _ if gap > *tolerance && terms.cash.is_some() && own.cash.is_some() => None,
            MatchingField::Counterparty => {
                (terms.party != own.counterparty).then_some(NearMiss::Counterparty(terms.party))
            }
            MatchingField::Direction => {
                (terms.direction == own.direction).then_some(NearMiss::Direction(terms.direction))
            }
            MatchingField::Instrument => (terms.instrument != own.instrument)
                .then_some(NearMiss::Instrument(terms.instrument)),
            MatchingField::Quantity => {
                (terms.quantity != own.quantity).then_some(NearMiss::Quantity(terms.quantity))
            }
            MatchingField::Currency => (terms.currency() != own.currency())
                .then(|| NearMiss::Currency(terms.currency().cloned())),
            MatchingField::SettleFrom => {
                let same = Book::dates_matching(self.db, self.context, controls.start())?;
                let miss = settle_from
                    .on
                    .map_or(NearMiss::SettleFrom(settle_from.at), NearMiss::SettleDate);
                (!same.contains(&settle_from.as_given())).then_some(miss)
            }
            MatchingField::Account => (theirs.account != ours.account)
                .then(|| NearMiss::Account(terms.counterparty_account())),
            MatchingField::CounterpartyAccount => (theirs.counterparty_account
                != ours.counterparty_account)
                .then(|| NearMiss::CounterpartyAccount(terms.account_name())),
            MatchingField::CommonId => {
                (theirs.common_id != ours.common_id).then_some(NearMiss::CommonId(theirs.common_id))
            }
            MatchingField::TradeDate => (theirs.trade_date != ours.trade_date)
                .then_some(NearMiss::TradeDate(theirs.trade_date)),
        })
    }

    fn numbers_on_page(&self, query: &OfferQuery) -> Answer<(Vec<u64>, Option<u64>)> {
        let OfferQuery { party, filter, first, .. } = query;
        let count = OFFER_COUNTS.get(self.db, party)?.unwrap_or_default().offers;
        let first = first.map_or(count, |first| first.min(count));
        let shows_finished =
            filter.state.map_or(filter.include_finished, InstructionState::is_final);
        if shows_finished {
            let next = first.saturating_sub(PAGE_LIMITS.rows as u64);
            return Ok(((next + 1..=first).rev().collect(), Some(next)));
        }
        let next = first.saturating_sub(PAGE_LIMITS.tombstones as u64);
        let ends = [first, next + 1].map(|number| (party.clone(), Serial(number.max(1))));
        let rows = OPEN_OFFERS.between(self.db, &ends[0], &ends[1]).take(PAGE_LIMITS.rows + 1);
        let mut numbers: Vec<_> = rows.map(|row| Ok(row?.0.1.0)).collect::<Answer<_>>()?;
        let next = if numbers.len() > PAGE_LIMITS.rows { numbers.pop() } else { Some(next) };
        Ok((numbers, next))
    }

    fn offer_that_passes(
        &self,
        key: &OfferKey,
        filter: &OfferFilter,
        is_silent: IsSilent,
    ) -> Answer<Option<OfferStatus>> {
        let passes = |counterparty: &Party, due: Offset| {
            filter.counterparty.as_ref().is_none_or(|it| it == counterparty)
                && filter.due_from.is_none_or(|from| from <= due)
                && filter.due_before.is_none_or(|before| due < before)
        };
        let status = if let Some(record) = OFFERS.get(self.db, key)? {
            let due = self.retimed(&record)?.controls.settle_from.unwrap_or(record.made_at);
            let passes = passes(&record.offer.terms.counterparty, due);
            passes.then(|| self.describe_offer(key, record, is_silent)).transpose()?
        } else {
            let Some(mut it) = ALLEGED_OFFERS.get(self.db, key)? else { return Ok(None) };
            let times = Times::of_alleged_offer(self.db, &it)?;
            it.advice.settle_from = times.resolved(self.context, self.offset).from;
            let due = it.advice.settle_from.at.unwrap_or(it.alleged_at);
            let passes = self.offset < it.advice.settle_by() && passes(&it.advice.terms.party, due);
            passes.then(|| it.advice.status(key.1, self.offset, false))
        };
        let state = filter.state.as_ref().map(discriminant);
        Ok(status.filter(|it| {
            let is_shown = filter.include_finished || !it.state.is_final();
            state.map_or(is_shown, |state| state == discriminant(&it.state))
        }))
    }
}

/// The reference is not echoed, since an error may be logged.
pub(crate) fn unknown(party: &Party) -> Problem {
    Problem::new(Code::UnknownOffer, format!("{party} has no offer with that reference"))
}

//! The messages that make an offer, change it, tell its counterparty of it and release a part of it.

use ledger::{Code, Offer, Offset, Party, Problem, Reference, Term};
use rand::CryptoRng;
use stream::{DedupKey, MemberId, Submission};

use crate::Notice;
use crate::matching::{MatchState, deliverable, may_release_at_once};
use crate::offer_notice::{OfferChange, OfferNotice, asks};
use crate::snapshot::{Answer, LedgerSnapshot, Withdrawal};
use crate::state::schema::{OFFERS, OfferId, OfferKey, OfferRecord, Timing};

impl LedgerSnapshot<'_> {
    pub(crate) fn check_offer(&self, offer: &Offer) -> Answer<()> {
        self.check_hosts(&offer.terms.party)?;
        offer.check()?;
        let legs = offer.terms.legs(0, offer.terms.quantity.get());
        legs.iter()
            .flatten()
            .try_for_each(|leg| self.context.directory.confirmers(leg).map(drop))?;
        self.check_accounts(&offer.terms.party, legs.iter().flatten())
    }

    /// One submission carries a deliverer's offer, its advice and, if it is due and funded, its release.
    pub(crate) fn offer_notice(
        &self,
        offer: &Offer,
        note: &ledger::OfferNote,
        rng: &mut impl CryptoRng,
    ) -> Answer<Submission> {
        let (party, me) = (&offer.terms.party, self.context.me());
        let id = OfferId(self.dedup_key(&("offer id", party, &offer.reference)).0);
        let record = OfferRecord::new(offer.clone(), id, self.offset);
        let (mut others, mut release) = (Vec::new(), None);
        if let Some(side) = record.instruction(record.remainder()) {
            others.extend(Some(self.advice(&record)?).filter(|(host, _)| *host != me));
            let term = Term::SettleBy(offer.settle_by);
            if may_release_at_once(
                self.db,
                self.context,
                &side,
                (term, offer.controls),
                self.offset,
            )? {
                release = Some(self.release());
                others.push(self.contribute(&side, (term, offer.controls), rng)?);
            }
        }
        let made =
            OfferNotice::MadeWithNote { offer: offer.clone(), id, release, note: note.clone() };
        let made = (me, made.into());
        let subject = offer_subject(party, &offer.reference);
        Ok(self.notices([made].into_iter().chain(others), &subject, offer.settle_by)?)
    }

    pub(crate) fn offer_tag(&self, party: &Party, reference: &Reference) -> DedupKey {
        self.dedup_key(&offer_subject(party, reference))
    }

    /// The advice goes with the change, so that both nodes see a request to cancel, and its end, at the
    /// same offset. The sequencer takes one change of each revision, and one more after each that is put off.
    pub(crate) fn offer_change(
        &self,
        key: &OfferKey,
        record: &OfferRecord,
        mut change: OfferChange,
        names_deadline: bool,
        stops: bool,
        barrier: Option<u64>,
    ) -> Answer<Withdrawal> {
        let revision = record.offer.controls.revision.checked_add(1);
        let worn_out = || Problem::new(Code::TooLarge, "The offer has had too many amendments");
        change.controls.revision = revision.ok_or_else(worn_out)?;
        let mut changed = record.clone();
        change.apply_to(&mut changed);
        if !names_deadline {
            change.settle_by = OfferChange::SAME_DEADLINE;
        }
        let name = (key.0.clone(), record.offer.reference.clone());
        let pairing = record.pairing.as_ref().map(|it| it.id);
        let notice = |told| {
            OfferNotice::ChangedByName { name: name.clone(), change, told, barrier, pairing }.into()
        };
        // The last advice in the log may be one that the counterparty has passed over for a later revision.
        let has_new_stance =
            change.is_cancel_requested != record.is_cancel_requested && record.is_bound();
        let told = (changed.owes_advice() || has_new_stance).then(|| changed.disclosure());
        let mut others = Vec::from_iter(told.map(|_| self.advice(&changed)).transpose()?);
        if record.offer.settle_by != changed.offer.settle_by {
            others.extend(self.allegement_of(&changed)?);
        }
        let whole = self.notices(
            [(self.context.me(), notice(told))].into_iter().chain(others),
            &("offer change", &name, revision, self.put_off_at(key)?),
            record.offer.settle_by,
        )?;
        // A hold on what is held already must get through as well.
        match change.retraction(record).is_some() || stops {
            true => self.withdrawal(whole, notice(None)),
            false => Ok(Withdrawal { whole, alone: None }),
        }
    }

    fn allegement_of(&self, record: &OfferRecord) -> Answer<Vec<(MemberId, Notice)>> {
        let Offer { terms, controls, settle_by, .. } = &record.offer;
        // A receiver alleges as soon as it has paired, so the old deadline may be on its way.
        let may_have_alleged = record.is_bound() || !terms.delivers();
        let case =
            record.trade_key().filter(|_| may_have_alleged).map(|it| (terms.party.clone(), it));
        let found = case.map(|it| MatchState::read(self.db, &it)).transpose()?.flatten();
        let Some(found @ MatchState { side: Some(side), .. }) = &found else {
            return Ok(Vec::new());
        };
        let timing = Timing::of(*controls, Offset::MAX);
        self.open_record(side, found, Term::SettleBy(*settle_by), timing)
    }

    pub(crate) fn owed_advice(&self, key: &OfferKey) -> Answer<Option<Submission>> {
        let Some(mut record) = OFFERS.get(self.db, key)?.filter(OfferRecord::owes_advice) else {
            return Ok(None);
        };
        // The core has yet to look at it since a resumption, and may then owe something else.
        if crate::freeze::lapse_requests(self.db, self.context, &mut record)?.is_some() {
            return Ok(None);
        }
        let told = record.disclosure();
        let name = (record.offer.terms.party.clone(), record.offer.reference.clone());
        let own =
            (self.context.me(), OfferNotice::AdvisedByName { name: name.clone(), told }.into());
        let subject = ("advice", name, record.told_at, told);
        Ok(Some(self.notices([own, self.advice(&record)?], &subject, Offset::MAX)?))
    }

    fn advice(&self, record: &OfferRecord) -> Answer<(MemberId, Notice)> {
        let host = self.context.directory.host(&record.offer.terms.counterparty)?;
        let asks = asks(self.db, self.context, record, self.offset)?;
        Ok((host, OfferNotice::Advice { advice: record.advice(), asks }.into()))
    }

    /// The notices that release as much as a deliverer has. `None` unless it may deliver a part.
    pub(crate) fn release_of_part(
        &self,
        MatchState { case, life, offer, .. }: &MatchState,
        rng: &mut impl CryptoRng,
    ) -> Answer<Option<Vec<(MemberId, Notice)>>> {
        let Some(link) = offer.as_ref().filter(|it| it.part.is_some()) else { return Ok(None) };
        let Some(record) = OFFERS.get(self.db, &(case.0.clone(), link.serial))? else {
            return Ok(None);
        };
        let quantity = deliverable(self.db, self.context, &record, self.offset)?;
        let release = self.release();
        let Some(side) = record.instruction(quantity) else { return Ok(None) };
        let mut notices = self.to_hosts([&case.1.submitter], |_| {
            OfferNotice::Part { from: case.0.clone(), key: case.1.clone(), quantity, release }
                .into()
        })?;
        notices.push(self.contribute(&side, (life.term, life.controls()), rng)?);
        Ok(Some(notices))
    }
}

/// Rival offers of one party and reference have one subject, so that only one is sequenced.
fn offer_subject(party: &Party, reference: &Reference) -> impl serde::Serialize {
    ("offer", party, reference)
}

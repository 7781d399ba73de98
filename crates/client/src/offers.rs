//! Making, changing and listing offers.

use std::time::Duration;

use api::v1::exchange_request::Call;
use api::{try_convert_all, v1};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use ledger::{
    Amendment, Code, Controls, Offer, OfferFilter, OfferStatus, Offset, Party, Problem, Reference,
    Until,
};

use crate::client::rpc;
use crate::doubt::Doubt;
use crate::{AsOf, ChangeSpan, Client, Wait, new_change_id};

impl Client {
    /// Answers once the offer is in the log, or with [`Wait::ForOutcome`] once it has ended. It is safe to
    /// repeat, so store the offer before you make it.
    pub async fn make_offer(&self, offer: &Offer, wait: Wait) -> Result<OfferStatus, Problem> {
        let doubt = Doubt::default();
        self.accept_offer(self.hand_in(make_offer_call(offer, wait), &doubt).await, &doubt)
    }

    /// The same, with a settle-by time that is `span` from now. A repeat keeps the time of the first call.
    pub async fn make_offer_within(
        &self,
        offer: &Offer,
        span: Duration,
        wait: Wait,
    ) -> Result<OfferStatus, Problem> {
        let controls = Controls { until: Until::Span(span), ..offer.controls };
        let settle_by = self.now().await?.plus(span);
        self.make_offer(&Offer { settle_by, controls, ..offer.clone() }, wait).await
    }

    pub async fn offer(
        &self,
        party: &Party,
        reference: &Reference,
    ) -> Result<OfferStatus, Problem> {
        self.read_offer(party, reference, false).await?.try_into()
    }

    /// The offer's making, or else the hold with which it was last given again after a resumption. The token must act for the party.
    pub async fn giving_of_offer(
        &self,
        party: &Party,
        reference: &Reference,
    ) -> Result<Option<ChangeSpan>, Problem> {
        Ok(ChangeSpan::of(&self.read_offer(party, reference, true).await?))
    }

    async fn read_offer(
        &self,
        party: &Party,
        reference: &Reference,
        before_ordinary_change: bool,
    ) -> Result<v1::Offer, Problem> {
        let request = v1::GetOfferRequest {
            party: party.to_string(),
            reference: reference.to_string(),
            min_offset: self.floor().unwrap_or_default().0,
            before_change: self.is_before_change,
            before_ordinary_change,
        };
        let offer = self.call(request, rpc!(get_offer)).await?;
        self.observe(offer.offset);
        Ok(offer)
    }

    /// Every page, newest first. Each status has its own offset, and the answer's is the last of those.
    pub async fn offers(
        &self,
        party: &Party,
        filter: &OfferFilter,
    ) -> Result<AsOf<Vec<OfferStatus>>, Problem> {
        let all = AsOf { offset: Offset::ZERO, value: Vec::new() };
        let join = |mut all: AsOf<Vec<_>>, page: AsOf<Vec<_>>| async move {
            all.value.extend(page.value);
            Ok(AsOf { offset: page.offset, ..all })
        };
        self.offer_pages(party, filter).try_fold(all, join).await
    }

    /// The same in pages, each fetched when it is wanted.
    pub fn offer_pages(
        &self,
        party: &Party,
        filter: &OfferFilter,
    ) -> BoxStream<'static, Result<AsOf<Vec<OfferStatus>>, Problem>> {
        let first =
            v1::ListOffersRequest { party: party.to_string(), page_size: 1000, ..filter.into() };
        let pages = stream::try_unfold(Some((self.clone(), first)), |next| async move {
            let Some((client, mut request)) = next else { return Ok(None) };
            request.min_offset = client.floor().unwrap_or_default().0;
            let page = client.call(request.clone(), rpc!(list_offers)).await?;
            let offers =
                AsOf { offset: client.observe(page.offset), value: try_convert_all(page.offers)? };
            request.page_token = page.next_page_token;
            Ok(Some((offers, (!request.page_token.is_empty()).then_some((client, request)))))
        });
        pages.boxed()
    }

    /// Cancels an offer that is unmatched. One that has matched is put on hold, and is cancelled once the
    /// counterparty asks too. It is safe to repeat.
    pub async fn cancel_offer(
        &self,
        party: &Party,
        reference: &Reference,
    ) -> Result<OfferStatus, Problem> {
        self.cancel_offer_as(&new_change_id(), party, reference).await
    }

    /// The same under an id that you have stored. All calls with that id take effect once.
    pub async fn cancel_offer_as(
        &self,
        change_id: &str,
        party: &Party,
        reference: &Reference,
    ) -> Result<OfferStatus, Problem> {
        Ok(self.cancel_offer_with_span(change_id, party, reference).await?.0)
    }

    /// The same, and it tells which change of the offer this was, if it was any.
    pub async fn cancel_offer_with_span(
        &self,
        change_id: &str,
        party: &Party,
        reference: &Reference,
    ) -> Result<(OfferStatus, Option<ChangeSpan>), Problem> {
        let request = v1::CancelOfferRequest {
            change_id: change_id.into(),
            party: party.to_string(),
            reference: reference.to_string(),
            min_offset: self.floor().unwrap_or_default().0,
        };
        self.change_offer(Call::CancelOffer(request)).await
    }

    /// Lifting the hold also withdraws the party's request to cancel.
    pub async fn amend_offer(
        &self,
        party: &Party,
        reference: &Reference,
        amendment: Amendment,
    ) -> Result<OfferStatus, Problem> {
        self.amend_offer_as(&new_change_id(), party, reference, amendment).await
    }

    /// The same under an id that you have stored, with the revision on which you decided. All such calls take effect once.
    pub async fn amend_offer_as(
        &self,
        change_id: &str,
        party: &Party,
        reference: &Reference,
        amendment: Amendment,
    ) -> Result<OfferStatus, Problem> {
        self.amend_offer_withdrawing_if(false, change_id, party, reference, amendment).await
    }

    /// The same, and it may withdraw a request to cancel without lifting any other hold.
    pub async fn amend_offer_withdrawing_if(
        &self,
        withdraw_cancellation: bool,
        change_id: &str,
        party: &Party,
        reference: &Reference,
        amendment: Amendment,
    ) -> Result<OfferStatus, Problem> {
        let change = |as_of| {
            let change = (change_id, as_of);
            self.amend_offer_as_of(withdraw_cancellation, change, party, reference, amendment)
        };
        Ok(self.amend(amendment, change).await?.0)
    }

    /// The same as of an offset that you have seen. It fails if the offer has been changed since, and tells which
    /// change of the offer it was, if it was any.
    pub async fn amend_offer_as_of(
        &self,
        withdraw_cancellation: bool,
        (change_id, as_of): (&str, Offset),
        party: &Party,
        reference: &Reference,
        amendment: Amendment,
    ) -> Result<(OfferStatus, Option<ChangeSpan>), Problem> {
        let deadline = api::DeadlineFields::of_amendment(&amendment);
        let request = v1::AmendOfferRequest {
            withdraw_cancellation,
            party: party.to_string(),
            reference: reference.to_string(),
            min_offset: self.floor().unwrap_or_default().0,
            hold: v1::Hold::from(amendment.hold).into(),
            priority: v1::Priority::from(amendment.priority.unwrap_or_default()).into(),
            settle_by: deadline.settle_by,
            settle_by_date: deadline.settle_by_date,
            if_revision: amendment.if_revision,
            change_id: change_id.into(),
            as_of: as_of.0,
        };
        self.change_offer(Call::AmendOffer(request)).await
    }

    async fn change_offer(&self, call: Call) -> Result<(OfferStatus, Option<ChangeSpan>), Problem> {
        let doubt = Doubt::default();
        let answer = self.hand_in(call, &doubt).await;
        let span = answer.as_ref().ok().and_then(ChangeSpan::of);
        Ok((self.accept_offer(answer, &doubt)?, span))
    }

    pub(crate) fn accept_offer(
        &self,
        answer: Result<v1::Offer, Problem>,
        doubt: &Doubt,
    ) -> Result<OfferStatus, Problem> {
        let offer = answer.map_err(|last| explain(last, doubt))?;
        self.observe(offer.offset);
        offer.try_into()
    }
}

pub(crate) fn make_offer_call(offer: &Offer, wait: Wait) -> Call {
    Call::MakeOffer(v1::MakeOfferRequest { wait: wait != Wait::No, ..offer.into() }.into())
}

/// The error to report for an offer that met `earlier`, was made again, and met `last`. If the first call may have
/// taken effect, it does not say that the offer is refused.
pub fn explain_repeated_offer(earlier: &Problem, last: Problem) -> Problem {
    let doubt = Doubt::default();
    doubt.note(earlier);
    if last.code == Code::Unavailable { last } else { explain(last, &doubt) }
}

pub(crate) fn explain(last: Problem, doubt: &Doubt) -> Problem {
    doubt.explain(last, "Make the same call again, or read the offer, to find out where it stands.")
}

//! The calls that make, change and list offers.

use std::sync::Arc;

use api::{ReadAt, convert_all, v1};
use ledger::{Code, Offer, OfferStatus, Offset, Party, Problem, Reference, Term};
use participant::{ChangeOffer, LedgerSnapshot, MakeOffer, OfferQuery, Tie, Topic, admission};

use crate::deferred_calls::{Admitted, Subject};
use crate::places::Purpose;
use crate::service::changes::{parse_tie, reach_for, reach_present};
use crate::service::paging::{Listing, PageSizes};
use crate::service::{Caller, dates, reach};
use crate::shared::Shared;

const PAGE_SIZES: PageSizes = PageSizes { default: 100, most: 1000 };

/// A call that makes an offer, once it has been parsed.
pub struct OfferOrder {
    offer: Offer,
    waits: bool,
}

impl OfferOrder {
    pub fn parse(
        shared: &Shared,
        caller: &Caller,
        body: v1::MakeOfferRequest,
    ) -> Result<Self, Problem> {
        caller.acting_for(&body.party)?;
        let (waits, timeline) = (body.wait, shared.timeline()?);
        let offer = body.parse(shared.now())?;
        timeline.deadline("`settle_by`", offer.settle_by)?;
        offer.controls.settle_from.map(|it| timeline.date("`settle_from`", it)).transpose()?;
        Ok(Self { offer, waits })
    }

    pub fn topic(&self) -> Topic {
        subject(&self.offer.terms.party, &self.offer.reference).1
    }

    pub async fn admit(
        &mut self,
        shared: &Arc<Shared>,
        caller: &Caller,
    ) -> Result<Admitted, Problem> {
        let offer = &mut self.offer;
        let (term, controls) =
            dates::resolve(shared, caller, Term::SettleBy(offer.settle_by), offer.controls).await?;
        (offer.settle_by, offer.controls) = (term.end(), controls);
        let subject = || Some(subject(&offer.terms.party, &offer.reference));
        shared.glance(caller.terms(), subject, |context| admission::of_offer(offer, context)).await
    }

    pub fn command(self) -> MakeOffer {
        MakeOffer::new(self.offer, self.waits)
    }
}

pub async fn make_offer(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::MakeOfferRequest,
) -> Result<OfferStatus, Problem> {
    let mut order = OfferOrder::parse(shared, &caller, body)?;
    let _admitted = order.admit(shared, &caller).await?;
    Ok(caller.without_progress(shared.run(&caller, order.command()).await?))
}

pub async fn get_offer(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::GetOfferRequest,
) -> Result<OfferStatus, Problem> {
    let (party, reference) = (caller.reading(&body.party)?, body.reference.parse()?);
    reach(shared, &caller, body.min_offset).await?;
    shared.ask(|it| it.offer(&party, &reference, &|it| shared.is_silent(it)))
}

/// A token that may not read the party gets the revision alone.
pub async fn get_before_change(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::GetOfferRequest,
) -> Result<v1::Offer, Problem> {
    let (party, reference) = (caller.acting_for(&body.party)?, body.reference.parse()?);
    reach_present(shared, &caller, body.min_offset).await?;
    let status = shared.ask(|it| it.offer(&party, &reference, &|it| shared.is_silent(it)))?;
    // A token that has run out meanwhile must not pass for one that may not read.
    caller.claims.check_live()?;
    if caller.claims.read.contains(&party) {
        let change =
            shown_span(&caller, &party, shared.ask(|it| it.span_of_giving(&party, &reference))?);
        return Ok(v1::Offer { change, ..status.into() });
    }
    Ok(v1::Offer {
        revision: status.controls.revision,
        offset: status.offset.0,
        ..Default::default()
    })
}

pub async fn list_offers(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::ListOffersRequest,
) -> Result<v1::ListOffersResponse, Problem> {
    let party = caller.reading(&body.party)?;
    let listing = Listing::new("offers", &party);
    let (first, listed_at) = listing.start(&body.page_token)?;
    let query = OfferQuery {
        party,
        filter: (&body).try_into()?,
        first,
        page_size: PAGE_SIZES.choose(body.page_size),
    };
    shared.timeline()?.lower_bound("`due_from`", query.filter.due_from.unwrap_or_default())?;
    let node = shared.clone();
    let list =
        move |snapshot: &LedgerSnapshot, _| snapshot.offers(&query, &|it| node.is_silent(it));
    reach(shared, &caller, body.min_offset.max(listed_at)).await?;
    let (offset, (page, next)) =
        caller.while_live(shared.read(&caller.account, ReadAt::Latest, list)).await?;
    Ok(v1::ListOffersResponse {
        offset: offset.0,
        offers: convert_all(page),
        next_page_token: listing.token(next, offset),
    })
}

pub async fn cancel_offer(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::CancelOfferRequest,
) -> Result<v1::Offer, Problem> {
    let (party, reference) = (caller.acting_for(&body.party)?, body.reference.parse()?);
    let_in(shared, &party, &reference).await;
    reach_for(Purpose::Retraction, shared, &caller, body.min_offset).await?;
    let tie = Tie { id: body.change_id, as_of: None };
    let command = || ChangeOffer::cancel(party.clone(), reference.clone()).tied(tie.clone());
    change_offer(shared, &caller, command).await
}

pub async fn amend_offer(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::AmendOfferRequest,
) -> Result<v1::Offer, Problem> {
    let (party, timeline) = (caller.acting_for(&body.party)?, shared.timeline()?);
    let hold = match (body.withdraw_cancellation, body.hold) {
        (false, hold) => hold,
        (true, 0) => v1::Hold::Off.into(),
        (true, _) => {
            let rule = "Give `hold` or `withdraw_cancellation`, not both";
            return Err(Problem::new(Code::InvalidRequest, rule));
        }
    };
    let amendment = api::parse_amendment(
        hold,
        body.priority,
        (body.settle_by, &body.settle_by_date),
        body.if_revision,
        timeline,
    )?;
    let reference = body.reference.parse()?;
    let tie = parse_tie(shared, &caller, &amendment, (body.change_id.clone(), body.as_of)).await?;
    let_in(shared, &party, &reference).await;
    reach_for(
        Purpose::of_amendment(body.hold(), body.settle_by, &body.settle_by_date),
        shared,
        &caller,
        body.min_offset,
    )
    .await?;
    let command = || {
        ChangeOffer::amend(party.clone(), reference.clone(), amendment)
            .keeping_own_hold_if(body.withdraw_cancellation)
            .tied(tie.clone())
    };
    change_offer(shared, &caller, command).await
}

async fn change_offer(
    shared: &Arc<Shared>,
    caller: &Caller,
    command: impl Fn() -> ChangeOffer,
) -> Result<v1::Offer, Problem> {
    let status = shared.run(caller, command()).await?;
    let asked = shared.ask(|it| Ok((command().is_sole_change(it)?, command().span(it)?)));
    // The change has been made, so no other code would be true.
    let (sole_change, span) = asked.map_err(|it| Problem::new(Code::Unavailable, it.message))?;
    let change = shown_span(caller, &status.terms.party, span);
    Ok(v1::Offer { sole_change, change, ..caller.shown_offer(status).into() })
}

fn shown_span(
    caller: &Caller,
    party: &Party,
    span: Option<(Offset, Offset)>,
) -> Option<v1::ChangeSpan> {
    let (after, offset) = span.filter(|_| caller.claims.read.contains(party))?;
    Some(v1::ChangeSpan { after: after.0, offset: offset.0 })
}

fn subject(party: &Party, reference: &Reference) -> Subject {
    (party.clone(), Topic::Offer(party.clone(), reference.clone()))
}

/// Waits for the offer, if a deferred call has yet to make it.
async fn let_in(shared: &Shared, party: &Party, reference: &Reference) {
    let is_known = || shared.ask(|it| it.offer(party, reference, &|_| false)).is_ok();
    shared.deferred_calls.let_in(&subject(party, reference), is_known).await;
}

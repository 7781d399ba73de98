//! The calls that announce, cancel and list coupons and redemptions.

use std::sync::Arc;

use api::{ReadAt, convert_all, given_offset, optional, v1};
use ledger::{Code, EventKey, EventStatus, NewEvent, Offset, Problem};
use participant::{ChangeEvent, EventChange, LedgerSnapshot};

use crate::service::paging::{Listing, PageSizes};
use crate::service::{Caller, reach};
use crate::shared::Shared;

const PAGE_SIZES: PageSizes = PageSizes { default: 1000, most: 10_000 };

pub async fn announce_event(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::AnnounceEventRequest,
) -> Result<EventStatus, Problem> {
    caller.acting_for(&body.party)?;
    let (new, timeline) = (NewEvent::try_from(&body)?, shared.timeline()?);
    if let Some(coupon) = &new.coupon {
        timeline.moment("`record_at`", coupon.record_at)?;
        timeline.moment("`pay_from`", coupon.pay_from)?;
    }
    // A replica that lags would miss a maturity, an account or a cancellation.
    shared.catch_up().await?;
    change(shared, &caller, EventChange::Announce(new)).await
}

pub async fn cancel_event(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::CancelEventRequest,
) -> Result<EventStatus, Problem> {
    let key = EventKey { issuer: caller.acting_for(&body.party)?, id: body.event_id.parse()? };
    change(shared, &caller, EventChange::Cancel(key)).await
}

async fn change(
    shared: &Arc<Shared>,
    caller: &Caller,
    change: EventChange,
) -> Result<EventStatus, Problem> {
    Ok(caller.shown_event(shared.run(caller, ChangeEvent::new(change, shared.history)).await?))
}

pub async fn list_events(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::ListEventsRequest,
) -> Result<v1::ListEventsResponse, Problem> {
    let party = caller.reading(&body.party)?;
    let only = match (optional(&body.event_id)?, optional(&body.issuer)?) {
        (Some(id), issuer) => Some(EventKey { issuer: issuer.unwrap_or(party.clone()), id }),
        (None, None) => None,
        (None, Some(_)) => {
            return Err(Problem::new(Code::InvalidRequest, "`issuer` goes with `event_id`"));
        }
    };
    let after = shared.timeline()?.lower_bound("`changed_after`", Offset(body.changed_after))?.0;
    let listing = Listing::new("events", (&party, after));
    let (first, earlier) = listing.start(&body.page_token)?;
    reach(shared, &caller, body.min_offset.max(earlier).max(after)).await?;
    let page_size = PAGE_SIZES.choose(body.page_size);
    let list = move |it: &LedgerSnapshot, _| match only {
        Some(key) => Ok((vec![it.event(&party, &key)?], None)),
        None => it.events(&party, given_offset(after), first.as_ref(), page_size),
    };
    let (offset, (events, next)) = shared.read(&caller.account, ReadAt::Latest, list).await?;
    Ok(v1::ListEventsResponse {
        offset: offset.0,
        events: convert_all(events),
        next_page_token: listing.token(next, offset),
    })
}

//! Announcing, cancelling and listing coupons and redemptions.

use api::{try_convert_all, v1};
use futures::stream::{self, BoxStream, StreamExt};
use ledger::{EventKey, EventStatus, NewEvent, Offset, Party, Problem};

use crate::client::rpc;
use crate::doubt::Doubt;
use crate::{AsOf, Client};

impl Client {
    /// From its `pay_from` on, the nodes pay every holder by themselves. It is safe to repeat.
    pub async fn announce_event(&self, event: &NewEvent) -> Result<EventStatus, Problem> {
        let (request, doubt) = (v1::AnnounceEventRequest::from(event), Doubt::default());
        let answer = self.change(request, &doubt, rpc!(announce_event)).await;
        self.changed_event(
            answer.map_err(|it| doubt.explain(it, "Announce the event again to be sure."))?,
        )
    }

    /// Succeeds once the event can never pay, and fails with [`TooLate`](ledger::Code::TooLate) from its `pay_from` on,
    /// unless the issuer's keys have been rotated since it was announced.
    pub async fn cancel_event(&self, key: &EventKey) -> Result<EventStatus, Problem> {
        let (party, event_id) = (key.issuer.to_string(), key.id.to_string());
        let (request, doubt) = (v1::CancelEventRequest { party, event_id }, Doubt::default());
        let answer = self.change(request, &doubt, rpc!(cancel_event)).await;
        self.changed_event(
            answer.map_err(|it| doubt.explain(it, "Cancel the event again to be sure."))?,
        )
    }

    fn changed_event(&self, event: v1::Event) -> Result<EventStatus, Problem> {
        self.observe(event.offset);
        event.try_into()
    }

    /// One event, with what it pays the party, or what the party pays as its issuer.
    pub async fn event(&self, party: &Party, key: &EventKey) -> Result<EventStatus, Problem> {
        let (issuer, event_id) = (key.issuer.to_string(), key.id.to_string());
        let request = v1::ListEventsRequest { issuer, event_id, ..self.events_request(party) };
        let mut answer = self.call(request, rpc!(list_events)).await?;
        self.changed_event(answer.events.pop().unwrap_or_default())
    }

    /// Every issuer's events that were announced or cancelled after that offset, so all of them for [`Offset::ZERO`].
    /// Each page is fetched when it is wanted, and the last one's offset is the next to ask after.
    pub fn events(
        &self,
        party: &Party,
        changed_after: Offset,
    ) -> BoxStream<'static, Result<AsOf<Vec<EventStatus>>, Problem>> {
        let first =
            v1::ListEventsRequest { changed_after: changed_after.0, ..self.events_request(party) };
        let pages = stream::try_unfold(Some((self.clone(), first)), |next| async move {
            let Some((client, request)) = next else { return Ok(None) };
            let answer = client.call(request.clone(), rpc!(list_events)).await?;
            let (offset, value) = (client.observe(answer.offset), try_convert_all(answer.events)?);
            let token = Some(answer.next_page_token).filter(|it| !it.is_empty());
            let next =
                token.map(|page_token| (client, v1::ListEventsRequest { page_token, ..request }));
            Ok(Some((AsOf { offset, value }, next)))
        });
        pages.boxed()
    }

    fn events_request(&self, party: &Party) -> v1::ListEventsRequest {
        let (party, min_offset) = (party.to_string(), self.floor().unwrap_or_default().0);
        v1::ListEventsRequest { party, min_offset, ..Default::default() }
    }
}

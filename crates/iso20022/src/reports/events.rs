//! Reports coupons, dividends and redemptions. Their announcements and cancellations are not in the stream, so each
//! stretch of it asks for those of the same offsets.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use client::{Accounts, Holdings, ReadAt};
use futures::TryStreamExt;
use ledger::{
    Code, Event, EventId, EventKey, EventStatus, Offset, Party, PaymentId, Problem, Update,
};

use super::News;
use crate::GatewayError;
use crate::branch::Branch;
use crate::session::Session;
use crate::write::events::CorporateAction;
use crate::write::statements::Posting;
use crate::write::{Document, Outgoing};

/// Every party is told of each event. About so many such messages go into one transaction.
const MESSAGES_AT_ONCE: usize = 8192;

/// An announcement or a cancellation.
pub(super) struct EventChange<'a> {
    pub at: Offset,
    is_cancellation: bool,
    event: &'a Event,
}

/// In the order of their offsets.
pub(super) fn event_changes(events: &[EventStatus]) -> Vec<EventChange<'_>> {
    let mut changes = Vec::new();
    for EventStatus { event, announced_at, cancelled_at, .. } in events {
        changes.push(EventChange { at: *announced_at, is_cancellation: false, event });
        changes.extend(cancelled_at.map(|at| EventChange { at, is_cancellation: true, event }));
    }
    changes.sort_by_key(|it| it.at);
    changes
}

/// Divides the changes into those of one transaction each. None ends within an offset.
pub(super) fn stretches<'a, 'e>(
    mut changes: &'a [EventChange<'e>],
    parties: usize,
) -> Vec<&'a [EventChange<'e>]> {
    let (most, mut stretches) = (MESSAGES_AT_ONCE.div_ceil(parties.max(1)), Vec::new());
    while let Some(last) = changes.get(most - 1).or(changes.last()) {
        let (stretch, rest) = changes.split_at(changes.partition_point(|it| it.at <= last.at));
        stretches.push(stretch);
        changes = rest;
    }
    stretches
}

/// Who was the first to announce an event under each id, and when.
#[derive(Default)]
pub struct FirstIssuers {
    by_id: HashMap<EventId, (Offset, Party)>,
    listed_through: Offset,
}

impl Session {
    /// The events that were announced or cancelled since. The answer is no older than what the stream has shown.
    pub(super) async fn changed_events(&self, after: Offset) -> Result<Vec<EventStatus>, Problem> {
        let Some(party) = self.any_party().await? else { return Ok(Vec::new()) };
        let pages: Vec<_> =
            self.persist(|| self.client.events(&party, after).try_collect()).await?;
        let latest = pages.into_iter().flat_map(|it| it.value).map(|it| (it.event.key.clone(), it));
        Ok(BTreeMap::from_iter(latest).into_values().collect())
    }

    pub(super) async fn gather_events<'a, 'e: 'a>(
        &self,
        news: &mut News,
        parties: &[Party],
        changes: impl IntoIterator<Item = &'a EventChange<'e>>,
    ) -> Result<(), Problem> {
        for &EventChange { at, is_cancellation, event } in changes {
            let (it, EventKey { issuer, id }) = (self.with_names(event.clone()).await?, &event.key);
            for party in parties {
                let document = if is_cancellation { it.cancellation() } else { it.announcement() };
                let (subject, to) =
                    (format!("event {party} {issuer} {id}"), self.holder(party).await?);
                let place = u32::from(is_cancellation);
                news.notifications.push(self.about_event(
                    (at, &subject, place),
                    &to,
                    &it,
                    document,
                ));
            }
        }
        Ok(())
    }

    /// A gateway of format 6 moved its offset past events without a word, and no state says how far. So one that
    /// began before the ledger's upgrade tells all events behind its offset once more, as possible duplicates.
    pub(super) async fn report_passed_events(&self) -> Result<(), GatewayError> {
        let place = self.state.place();
        if place.events_checked == Offset::MAX {
            return Ok(());
        }
        if place.begins_after == Offset::ZERO
            && self.persist(|| self.client.upgraded_at()).await? != Offset::ZERO
        {
            let (events, parties) =
                (self.changed_events(place.events_checked).await?, self.parties().await?);
            let mut changes = event_changes(&events);
            changes.retain(|it| place.events_checked < it.at && it.at <= place.offset);
            for changes in stretches(&changes, parties.len()) {
                let (mut news, reached) = (News::default(), changes[changes.len() - 1].at);
                self.gather_events(&mut news, &parties, changes).await?;
                news.notifications.iter_mut().for_each(|it| it.is_possible_duplicate = true);
                let report = self.state.change(move |tables| {
                    tables.place.events_checked = reached;
                    tables.report_news(news)
                });
                report.await?;
            }
        }
        let finish = self.state.change(|tables| {
            tables.place.events_checked = Offset::MAX;
            Ok(())
        });
        finish.await
    }

    /// A seev.036 for each payment to the party among its postings.
    pub(super) async fn gather_payments(
        &self,
        news: &mut News,
        postings: &[Posting],
    ) -> Result<(), Problem> {
        for payment in postings.chunk_by(|one, next| one.trade == next.trade) {
            let Posting { owner, at, trade, event, .. } = &payment[0];
            let Some(event) = event.as_ref().filter(|_| owner.party != trade.submitter) else {
                continue;
            };
            let [cash, taken] =
                [true, false].map(|it| payment.iter().find(|posting| posting.is_credit == it));
            let position = match taken {
                Some(taken) => taken.units,
                None => self.position_paid(&event.event, &payment[0]).await?,
            };
            let subject = format!("payment {} {} {}", owner.party, trade.submitter, trade.id);
            let document = event.confirmation(cash, taken, position);
            news.notifications
                .extend(document.map(|it| self.about_event((*at, &subject, 0), owner, event, it)));
        }
        Ok(())
    }

    fn about_event(
        &self,
        (at, subject, place): (Offset, &str, u32),
        to: &crate::directory::Holder,
        event: &CorporateAction,
        document: Document,
    ) -> Outgoing {
        let branch = Branch::at(&self.keys, at);
        let id = branch.id(at, format_args!("{subject} {}", branch.count()), place);
        let mut message = Outgoing::new(id, Some(to), &event.id, document);
        message.is_possible_duplicate = at <= self.state.place().doubted_through;
        message
    }

    /// Under a rate of one or more, the cash says it. Otherwise history does, and without that it is the least that earns the cash.
    async fn position_paid(
        &self,
        Event { instrument, payout, .. }: &Event,
        cash: &Posting,
    ) -> Result<u64, Problem> {
        let [numerator, denominator] =
            [payout.rate.numerator, payout.rate.denominator].map(u128::from);
        let least = (u128::from(cash.units) * denominator).div_ceil(numerator);
        let least = u64::try_from(least).unwrap_or(u64::MAX);
        if numerator >= denominator {
            return Ok(least);
        }
        let account =
            Holdings::of(&cash.owner.party).in_accounts(Accounts::Only(cash.owner.name()));
        let (holdings, at) = (account.only(instrument), payout.record_at);
        let read = async || {
            // That takes a read barrier, which is too much for every payment.
            if self.keys.abandoned.iter().any(|it| it.contains(at) || it.doubts(at)) {
                return Ok(self.client.balances_at(holdings.clone(), at).await?.values().sum());
            }
            let balances = self.client.balances(&holdings.clone().at(ReadAt::Exactly(at))).await?;
            Ok(balances
                .value
                .iter()
                .map(|it| u128::from(it.amount) + u128::from(it.amount_in_lots))
                .sum::<u128>())
        };
        match self.persist(read).await {
            Ok(position) => Ok(u64::try_from(position).unwrap_or(u64::MAX).max(least)),
            Err(problem) if crate::is_own_trouble(&problem) => Err(problem),
            Err(_) => Ok(least),
        }
    }

    /// The event that a trade pays, if any.
    pub async fn event_paid(
        &self,
        party: &Party,
        update: &Update,
    ) -> Result<Option<Arc<CorporateAction>>, Problem> {
        let Some(id) = PaymentId::event(&update.trade_id, &update.legs) else { return Ok(None) };
        let key = EventKey { issuer: update.submitter.clone(), id };
        let look_up =
            async { self.persist(|| self.client.event(party, &key)).await.map(|it| it.event) };
        match self.events.get_or_insert_async(&key, look_up).await {
            Ok(event) => Ok(Some(self.with_names(event).await?.into())),
            Err(Problem { code: Code::UnknownEvent, .. }) => Ok(None),
            Err(problem) => Err(problem),
        }
    }

    /// ISO wants the id alone to tell events apart. So of the issuers that choose one id, all but the first add their name.
    async fn iso_id(&self, EventKey { issuer, id }: &EventKey) -> Result<String, Problem> {
        let mut known = self.first_issuers.lock().await;
        if !known.by_id.contains_key(id) {
            for it in self.changed_events(known.listed_through).await? {
                let (EventKey { issuer, id }, at) = (it.event.key, it.announced_at);
                let first = known.by_id.entry(id).or_insert_with(|| (at, issuer.clone()));
                *first = (at, issuer).min(first.clone());
                known.listed_through = known.listed_through.max(at);
            }
        }
        let is_first = known.by_id.get(id).is_none_or(|it| it.1 == *issuer);
        Ok(if is_first { id.to_string() } else { format!("{issuer}/{id}") })
    }

    async fn with_names(&self, event: Event) -> Result<CorporateAction, Problem> {
        Ok(CorporateAction {
            id: self.iso_id(&event.key).await?,
            issuer: self.holder(&event.key.issuer).await?,
            security: self.asset(&event.instrument).await?,
            currency: self.asset(&event.payout.currency).await?,
            event,
        })
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Amount, EventKind, Payout, Rate};

    use super::*;

    #[test]
    fn events_are_told_in_bounded_stretches_that_end_with_an_offset() {
        let (one, name) = (Amount::new(1).unwrap(), || "X".parse().unwrap());
        let rate = Rate { numerator: one, denominator: one };
        let event = Event {
            key: EventKey { issuer: "registrar".parse().unwrap(), id: "C1".parse().unwrap() },
            kind: EventKind::Coupon,
            instrument: name(),
            payout: Payout { currency: name(), rate, record_at: Offset(1), pay_from: Offset(1) },
        };
        let change = |at| EventChange { at: Offset(at), is_cancellation: false, event: &event };
        let changes = [1, 2, 2, 3, 4, 5].map(change);
        let lengths =
            |parties| Vec::from_iter(stretches(&changes, parties).iter().map(|it| it.len()));
        assert_eq!(lengths(1), [6]);
        assert_eq!(lengths(MESSAGES_AT_ONCE / 2), [3, 2, 1]);
        assert_eq!(lengths(MESSAGES_AT_ONCE * 2), [1, 2, 1, 1, 1]);
    }
}

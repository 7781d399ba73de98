//! Reports coupons, dividends and redemptions. Their announcements and cancellations are not in the stream, so each
//! stretch of it asks for those of the same offsets.

use std::collections::BTreeMap;
use std::sync::Arc;

use client::{Accounts, Holdings, ReadAt};
use futures::TryStreamExt;
use ledger::{Code, Event, EventKey, EventStatus, Offset, Party, PaymentId, Problem, Update};

use super::News;
use crate::branch::Branch;
use crate::session::Session;
use crate::write::events::CorporateAction;
use crate::write::statements::Posting;
use crate::write::{Document, Outgoing};

impl Session {
    /// The events that were announced or cancelled since. The answer is no older than what the stream has shown.
    pub(super) async fn changed_events(&self, after: Offset) -> Result<Vec<EventStatus>, Problem> {
        let Some(party) = self.any_party().await? else { return Ok(Vec::new()) };
        let pages: Vec<_> =
            self.persist(|| self.client.events(&party, after).try_collect()).await?;
        let latest = pages.into_iter().flat_map(|it| it.value).map(|it| (it.event.key.clone(), it));
        Ok(BTreeMap::from_iter(latest).into_values().collect())
    }

    pub(super) async fn gather_events(
        &self,
        news: &mut News,
        parties: &[Party],
        events: &[EventStatus],
        (after, through): (Offset, Offset),
    ) -> Result<(), Problem> {
        for EventStatus { event, announced_at, cancelled_at, .. } in events {
            let changes = [(0, Some(*announced_at)), (1, *cancelled_at)];
            for (place, at) in changes {
                let Some(at) = at.filter(|it| after < *it && *it <= through) else { continue };
                let (it, EventKey { issuer, id }) =
                    (self.with_names(event.clone()).await?, &event.key);
                for party in parties {
                    let document = if place == 0 { it.announcement() } else { it.cancellation() };
                    let subject = format!("event {party} {issuer} {id}");
                    let to = self.holder(party).await?;
                    news.notifications.push(self.about_event(
                        (at, &subject, place),
                        &to,
                        &it,
                        document,
                    ));
                }
            }
        }
        Ok(())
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
        let mut message = Outgoing::new(id, Some(to), event.id(), document);
        message.is_possible_duplicate = at <= self.state.place().doubted_through;
        message
    }

    /// Under a rate of one or more, the cash says it. Otherwise history does, and once that is pruned it is the least that earns the cash.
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
        let holdings = account.only(instrument).at(ReadAt::Exactly(payout.record_at));
        match self.persist(|| self.client.balances(&holdings)).await {
            Ok(balances) => Ok(balances.value.iter().map(|it| it.amount + it.amount_in_lots).sum()),
            Err(Problem { code: Code::HistoryPruned, .. }) => Ok(least),
            Err(problem) => Err(problem),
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

    async fn with_names(&self, event: Event) -> Result<CorporateAction, Problem> {
        Ok(CorporateAction {
            issuer: self.holder(&event.key.issuer).await?,
            security: self.asset(&event.instrument).await?,
            currency: self.asset(&event.payout.currency).await?,
            event,
        })
    }
}

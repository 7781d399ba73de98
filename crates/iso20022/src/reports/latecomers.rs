//! Reports what a party has missed while the token of a gateway of several parties lacked it.
//!
//! **Invariant: the gateway's offset moves only once the state says where each party that the token lacks has stayed.**

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Code, Offset, Party, Problem};

use super::events::event_changes;
use super::gaps::Gap;
use super::{News, take_through};
use crate::GatewayError;
use crate::session::Session;
use crate::state::Tables;

const PARTIES_AT_ONCE: usize = 16;

impl Tables<'_> {
    /// Returns those of the `readable` parties that are behind the gateway's offset, each with its own.
    fn serve_only(
        &mut self,
        readable: &BTreeSet<Party>,
    ) -> Result<Vec<(Party, Offset)>, GatewayError> {
        let (known, offset) = (self.all_parties()?, self.place.offset);
        for (party, _) in known.iter().filter(|it| it.1.is_none() && !readable.contains(it.0)) {
            self.parties.put(party.as_str(), &Some(offset))?;
        }
        if known.is_empty() {
            // A gateway of format 5 did not list its parties, so any that comes later may have been among them.
            self.place.stated_after.get_or_insert(self.place.doubted_through);
            self.place.doubted_through = self.place.doubted_through.max(offset);
        }
        let mut behind = Vec::new();
        for party in readable {
            match known.get(party) {
                None if known.is_empty() => self.parties.put(party.as_str(), &None)?,
                None => behind.push((party.clone(), Offset::ZERO)),
                Some(reached) => behind.extend(reached.map(|it| (party.clone(), it))),
            }
        }
        Ok(behind)
    }
}

impl Session {
    pub(super) async fn take_on_parties(&self) -> Result<(), GatewayError> {
        let readable = BTreeSet::from_iter(self.parties().await?);
        let behind = self.state.change(move |tables| tables.serve_only(&readable)).await?;
        let each = stream::iter(behind).map(|(party, after)| self.report_missed(party, after));
        each.buffer_unordered(PARTIES_AT_ONCE).try_collect().await
    }

    async fn report_missed(&self, party: Party, mut after: Offset) -> Result<(), GatewayError> {
        let (end, was_served) = (self.state.place().offset, after != Offset::ZERO);
        let mut stated_after = self.persist(|| self.client.founded_at()).await?;
        let (begins_after, mut news) = (self.state.place().begins_after, News::default());
        if after < begins_after {
            let gap = Gap::BeforeUpgrade(begins_after);
            news.notifications = self.notices_of_gap(std::slice::from_ref(&party), gap).await?;
            after = begins_after;
        }
        let (calendar, mut batches) =
            (self.calendar().await?, self.client.follow_offers(&party, after));
        let events = self.changed_events(after).await?;
        let events = event_changes(&events);
        while after < end {
            let reached = match batches.next().await.expect("the stream ends only with a problem") {
                Ok(mut batch) => {
                    let reached = batch.offset.min(end);
                    self.gather(&mut news, &party, take_through(&mut batch, end), &calendar)
                        .await?;
                    reached
                }
                Err(Problem {
                    code: Code::HistoryPruned, earliest_offset: Some(earliest), ..
                }) => {
                    let (party_alone, gap) = (std::slice::from_ref(&party), Gap::Pruned(earliest));
                    news.notifications.extend(self.notices_of_gap(party_alone, gap).await?);
                    batches = self.client.follow_offers(&party, earliest);
                    if !was_served {
                        stated_after = earliest;
                    }
                    earliest.min(end)
                }
                Err(problem) => return Err(problem.into()),
            };
            let due = events.iter().filter(|it| after < it.at && it.at <= reached);
            self.gather_events(&mut news, std::slice::from_ref(&party), due).await?;
            for date in calendar.dates_closing(after.max(stated_after), reached) {
                news.add_close(&calendar, date, vec![party.clone()])?;
            }
            let (party, news) = (party.clone(), std::mem::take(&mut news));
            let report = self.state.change(move |tables| {
                tables.report_news(news)?;
                tables.parties.put(party.as_str(), &Some(reached))
            });
            report.await?;
            after = reached;
        }
        let finish = self.state.change(move |tables| {
            tables.report_news(news)?;
            tables.parties.put(party.as_str(), &None)
        });
        finish.await
    }
}

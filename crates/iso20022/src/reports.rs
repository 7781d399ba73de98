//! Reports what happens on the ledger: statuses, confirmations, allegements and movements of cash.
//!
//! **Invariant: each change in the stream is reported once.** Its messages are queued in the transaction that
//! moves the gateway's offset past it. A confirmation comes only from the stream, for the quantity that has committed.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use client::{AllUpdatesBatch, Subscription};
use futures::{StreamExt, TryStreamExt};
use jiff::civil::Date;
use ledger::{Code, InstructionState, OfferFilter, Offset, Party, Problem};

use crate::GatewayError;
use crate::requests::cancellation_verdict;
use crate::session::Session;
use crate::state::{StatementOrder, Tables, digest};
use crate::write::answers::{Verdict, cancellation_status, receipt, retraction};
use crate::write::offers::Described;
use crate::write::xml::time;
use crate::write::{Document, MessageId, Outgoing};

/// The most batches of the stream that go into one transaction.
const BATCHES_AT_ONCE: usize = 256;
const REVIEW_EVERY: Duration = Duration::from_secs(2);

/// Messages about one change sort in this order.
#[derive(Clone, Copy)]
enum Report {
    Allegement,
    Removal,
    Confirmation,
    Status,
    Cancellation,
}

impl Tables<'_> {
    /// `detail` tells apart the reports of one kind that an offer can have at one offset.
    fn report(
        &mut self,
        about: &Described,
        (kind, detail): (Report, usize),
        document: Document,
    ) -> Result<(), GatewayError> {
        let (offer, retractions, kind) = (&about.offer, self.place.retractions, kind as u32);
        let subject = format_args!("offer {} {} {retractions}", about.own.party, offer.number);
        let id = MessageId::new(offer.offset, subject, kind * 10_000 + detail as u32);
        let mut message = Outgoing::new(id, Some(&about.own), &about.reference(), document);
        message.is_possible_duplicate = offer.offset <= self.place.doubted_through;
        self.send(&message)
    }

    fn report_change(
        &mut self,
        mut about: Described,
        is_superseded: bool,
    ) -> Result<(), GatewayError> {
        let Some(reference) = about.offer.reference.clone() else {
            return match about.offer.is_withdrawn {
                true => self.report(&about, (Report::Removal, 0), about.removal()),
                false => self.report(&about, (Report::Allegement, 0), about.allegement()),
            };
        };
        let party = about.own.party.clone();
        let key = (party.as_str(), reference.as_str());
        let mut note = self.notes.get(key)?.unwrap_or_default();
        about.particulars = note.particulars.clone();
        let (offer, statuses) = (&about.offer, digest(&about.statuses().text));

        let (_, quantity, cash) = note.confirmed.last().copied().unwrap_or_default();
        if quantity < offer.settled_quantity {
            self.report(
                &about,
                (Report::Confirmation, offer.settlements.len()),
                about.confirmation(quantity, cash),
            )?;
            note.confirmed.push((offer.offset, offer.settled_quantity, offer.settled_cash));
        }
        let says_something = match offer.state {
            InstructionState::Settled => false,
            InstructionState::InFlight => note.sent == 0,
            _ => true,
        };
        if says_something && !is_superseded {
            if ![note.streamed, note.sent].contains(&statuses) {
                self.report(&about, (Report::Status, 0), about.status_advice())?;
                note.sent = statuses;
            }
            note.streamed = statuses;
        }
        let verdict = cancellation_verdict(offer);
        let is_decided = |it: &mut (_, Offset)| verdict != Verdict::Pending && it.1 <= offer.offset;
        for (place, (request, _)) in note.cancellations.extract_if(.., is_decided).enumerate() {
            let document = cancellation_status(&request, reference.as_str(), &verdict);
            self.report(&about, (Report::Cancellation, place), document)?;
        }
        note.changed_at = offer.offset;
        self.notes.put(key, &note)
    }

    fn report_review(&mut self, about: &Described) -> Result<(), GatewayError> {
        let (reference, statuses) = (about.reference(), digest(&about.statuses().text));
        let key = (about.own.party.as_str(), reference.as_str());
        match self.notes.get(key)? {
            Some(mut note) if note.changed_at <= about.offer.offset && note.sent != statuses => {
                note.sent = statuses;
                self.report(
                    about,
                    (Report::Status, 1 + (statuses % 9_999) as usize),
                    about.status_advice(),
                )?;
                self.notes.put(key, &note)
            }
            _ => Ok(()),
        }
    }
}

impl Session {
    pub async fn keep_reporting(&self) -> Result<Infallible, GatewayError> {
        let Err(error) = self.follow().await;
        let GatewayError::Node(Problem { code, earliest_offset: Some(earliest), .. }) = error
        else {
            return Err(error);
        };
        let is_new = self.state.place().offset == Offset::ZERO;
        match code {
            Code::HistoryPruned if is_new || self.gateway.accepts_gaps => {
                self.skip_to(earliest).await?
            }
            Code::OffsetAbandoned if self.gateway.accepts_gaps => {
                self.retract_after(earliest).await?
            }
            _ => return Err(error),
        }
        Err(GatewayError::Moved(earliest))
    }

    async fn follow(&self) -> Result<Infallible, GatewayError> {
        let after = self.state.place().offset;
        let batches = match self.gateway.party.clone() {
            Some(party) => (self.client.follow_offers(&party, after))
                .map_ok(move |it| AllUpdatesBatch {
                    offset: it.offset,
                    parties: vec![(party.clone(), it)],
                })
                .boxed(),
            None => {
                self.client.follow_all(after, Subscription { offers: true, ..Default::default() })
            }
        };
        let mut chunks = batches.ready_chunks(BATCHES_AT_ONCE);
        loop {
            let mut sound = Vec::new();
            let chunk = chunks.next().await.expect("the stream ends only with a problem");
            let ending = chunk.into_iter().try_for_each(|it| it.map(|batch| sound.push(batch)));
            self.report_batches(sound).await?;
            ending?;
        }
    }

    async fn report_batches(&self, batches: Vec<AllUpdatesBatch>) -> Result<(), GatewayError> {
        let place = self.state.place();
        let Some(through) = batches.last().map(|it| it.offset).filter(|it| place.offset < *it)
        else {
            return Ok(());
        };
        self.directory.renew();
        let (calendar, mut changes, mut notifications) =
            (self.calendar().await?, Vec::new(), Vec::new());
        for (party, batch) in batches.into_iter().flat_map(|it| it.parties) {
            let owner = self.holder(&party).await?;
            let postings = self.postings(&party, &batch, &calendar).await?;
            for it in postings.iter().filter(|it| it.asset.is_currency()) {
                let subject = format_args!(
                    "cash {party} {} {} {}",
                    it.trade.submitter, it.trade.id, place.retractions
                );
                let id = MessageId::new(it.at, subject, it.place);
                let document = it.notification(&id, &owner);
                let mut message = Outgoing::new(id, Some(&owner), it.trade.id.as_str(), document);
                message.is_possible_duplicate = it.at <= place.doubted_through;
                notifications.push(message);
            }
            self.active.lock().extend((!batch.offers.is_empty()).then_some(party));
            // Only the last status that an offer has at an offset is reported.
            let mut last_of = std::collections::HashMap::new();
            last_of.extend(
                batch.offers.iter().enumerate().map(|(index, it)| ((it.number, it.offset), index)),
            );
            for (index, offer) in batch.offers.into_iter().enumerate() {
                let is_superseded = last_of[&(offer.number, offer.offset)] != index;
                changes.push((self.describe(offer, &calendar).await?, is_superseded));
            }
        }
        // Governance may move a close to an offset that the stream has passed, so this goes by dates.
        let (mut statements, mut closed_date) = (Vec::new(), place.closed_date);
        let number = |it: &Date| {
            i32::from(it.year()) * 10_000 + i32::from(it.month()) * 100 + i32::from(it.day())
        };
        let dates = calendar.dates_closing(place.doubted_through, through);
        for date in dates.iter().filter(|it| place.closed_date < number(it)) {
            closed_date = number(date);
            let task = |party| StatementOrder { party, date: date.to_string(), asked_at: through };
            statements.extend(self.parties().await?.into_iter().map(task));
        }
        let report = self.state.change(move |tables| {
            changes
                .into_iter()
                .try_for_each(|(it, is_superseded)| tables.report_change(it, is_superseded))?;
            notifications.iter().try_for_each(|it| tables.send(it))?;
            statements.iter().try_for_each(|it| tables.order(it))?;
            (tables.place.offset, tables.place.closed_date) = (through, closed_date);
            Ok(())
        });
        report.await
    }

    /// An admi.007 to each party, about the gateway's own place in the ledger's history.
    async fn notices(&self, status: &str, what: &str) -> Result<Vec<Outgoing>, Problem> {
        tracing::warn!("{what}");
        let mut notices = Vec::new();
        for party in self.parties().await? {
            let id = MessageId::new(self.now().await?, format_args!("{status} {party}"), 0);
            let document = receipt(&id, "NONREF", status, what);
            notices.push(Outgoing::new(id, Some(&self.holder(&party).await?), "NONREF", document));
        }
        Ok(notices)
    }

    async fn skip_to(&self, earliest: Offset) -> Result<(), GatewayError> {
        let what = format!(
            "The node has pruned its history up to {}, so some of that is not reported",
            time(earliest)
        );
        let notices = self.notices("GAPS", &what).await?;
        let skip = self.state.change(move |tables| {
            tables.place.offset = earliest;
            notices.iter().try_for_each(|it| tables.send(it))
        });
        skip.await
    }

    async fn retract_after(&self, shared: Offset) -> Result<(), GatewayError> {
        let what = format!(
            "The ledger has given up its history after {}. What was reported of that is void",
            time(shared)
        );
        let (notices, now) = (self.notices("VOID", &what).await?, self.now().await?);
        let retract = self.state.change(move |tables| {
            notices.iter().try_for_each(|it| tables.send(it))?;
            for (party, reference, mut note) in tables.notes_changed_after(shared)? {
                note.confirmed.retain(|it| it.0 <= shared);
                note.cancellations.retain(|it| it.1 <= shared);
                (note.changed_at, note.streamed, note.sent) = (shared, 0, 0);
                // The offer itself may be void, and a repeat must then make it again.
                note.instruction = None;
                tables.notes.put((party.as_str(), reference.as_str()), &note)?;
                let id = MessageId::new(now, format_args!("void {party} {reference}"), 0);
                let mut message =
                    Outgoing::new(id, None, "NONREF", retraction(reference.as_str(), shared));
                message.to = Some(party);
                tables.send(&message)?;
            }
            tables.place.offset = shared.min(tables.place.offset);
            tables.place.retractions += 1;
            Ok(())
        });
        retract.await
    }

    /// The stream is silent about near misses, cut-offs and dates that come. So the open offers are listed now
    /// and then, in at most a twentieth of the time.
    pub async fn keep_reviewing(&self) -> Result<Infallible, GatewayError> {
        let parties = self.parties().await?;
        self.active.lock().extend(parties);
        loop {
            tokio::time::sleep(REVIEW_EVERY).await;
            let active = std::mem::take(&mut *self.active.lock());
            for party in active {
                self.review(&party).await?;
            }
        }
    }

    async fn review(&self, party: &Party) -> Result<(), GatewayError> {
        let mut pages = self.client.offer_pages(party, &OfferFilter::default());
        loop {
            let asked_at = Instant::now();
            let page = match pages.try_next().await {
                Ok(Some(page)) => page,
                Err(problem) if !problem.retryable() => return Err(problem.into()),
                _ => return Ok(()),
            };
            let (pause, mut offers) = (asked_at.elapsed() * 19, page.value);
            self.active.lock().extend((!offers.is_empty()).then(|| party.clone()));
            offers.retain(|it| {
                matches!(it.state, InstructionState::Unmatched | InstructionState::Pending)
            });
            if !offers.is_empty() {
                let (calendar, mut described) = (self.calendar().await?, Vec::new());
                for offer in offers {
                    described.push(self.describe(offer, &calendar).await?);
                }
                self.state.wait_until(|it| page.offset <= it.offset).await?;
                self.state
                    .change(move |tables| {
                        described.iter().try_for_each(|it| tables.report_review(it))
                    })
                    .await?;
            }
            tokio::time::sleep(pause.min(REVIEW_EVERY)).await;
        }
    }
}

//! Reports what happens on the ledger: statuses, confirmations, allegements and movements of cash.
//!
//! **Invariant: each change in the stream is reported once.** Its messages are queued in the transaction that
//! moves the gateway's offset past it. A confirmation comes only from the stream, for the quantity that has committed.

mod events;
mod gaps;
mod latecomers;

use std::cmp::Ordering;
use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use client::{AllUpdatesBatch, ChangeSpan, Subscription, UpdateBatch};
use futures::{StreamExt, TryStreamExt};
use jiff::civil::Date;
use ledger::{
    Calendar, InstructionState, Instrument, InstrumentKind, OfferFilter, Offset, Outcome, Party,
    Problem, Reference, TradeKey,
};

pub use self::events::FirstIssuers;
use self::events::{EventChange, event_changes, stretches};
use crate::GatewayError;
use crate::branch::Branch;
use crate::requests::cancellation_verdict;
use crate::session::Session;
use crate::state::{Place, StatementOrder, Tables, digest};
use crate::write::answers::{Verdict, cancellation_status};
use crate::write::offers::Described;
use crate::write::{Document, Outgoing};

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

/// One change of an offer in the stream.
struct Change {
    about: Described,
    /// Only the last status that an offer has at an offset is reported.
    is_superseded: bool,
    /// The quantity and the cash of the offer's last part, if the stream has just shown its trade.
    moved: Option<(u64, u64)>,
}

/// All that is to be reported of a stretch of the stream.
#[derive(Default)]
struct News {
    changes: Vec<Change>,
    /// The moves between own accounts, each with its offset.
    moves: Vec<(Party, Reference, Offset)>,
    notifications: Vec<Outgoing>,
    statements: Vec<StatementOrder>,
}

impl News {
    /// These are the same whenever they are ordered, so that a repeat has the same ids.
    fn add_close(
        &mut self,
        calendar: &Calendar,
        date: Date,
        parties: Vec<Party>,
    ) -> Result<(), Problem> {
        let (_, closing, _) = calendar.statement_period(date, Offset::ZERO, Offset::MAX)?;
        let order = |party| StatementOrder {
            party,
            date: date.to_string(),
            asked_at: Some(Offset(closing.0 + 1)),
        };
        self.statements.extend(parties.into_iter().map(order));
        Ok(())
    }
}

/// Takes from a batch all that the gateway reports of it up to that offset.
fn take_through(batch: &mut UpdateBatch, offset: Offset) -> UpdateBatch {
    UpdateBatch {
        updates: batch.updates.extract_if(.., |it| it.offset <= offset).collect(),
        offers: batch.offers.extract_if(.., |it| it.offset <= offset).collect(),
        allegements: Vec::new(),
        instructions: Vec::new(),
        account_changes: Vec::new(),
        offset: offset.min(batch.offset),
    }
}

fn number_of(date: Date) -> i32 {
    i32::from(date.year()) * 10_000 + i32::from(date.month()) * 100 + i32::from(date.day())
}

/// The dates that have closed since the last one whose statements were begun, each with its close. Governance may move
/// a close to an offset that the stream has passed, and the same date or an earlier one may follow a rehearsal.
fn closes_to_state(
    place: &Place,
    calendar: &Calendar,
    through: Offset,
) -> Result<Vec<(Date, Offset)>, Problem> {
    let after = place.closed_at.or(place.stated_after).unwrap_or(place.doubted_through);
    let mut closes = Vec::new();
    for date in calendar.dates_closing(after, through) {
        let close = calendar.span_of(date)?.end;
        let is_new = match number_of(date).cmp(&place.closed_date) {
            Ordering::Less => place.closed_at.is_some() || place.offset < close,
            Ordering::Equal => !closes.is_empty() || place.closed_at.is_some_and(|it| it < close),
            Ordering::Greater => true,
        };
        closes.extend(is_new.then_some((date, close)));
    }
    Ok(closes)
}

impl Tables<'_> {
    fn report_news(&mut self, news: News) -> Result<(), GatewayError> {
        news.changes.into_iter().try_for_each(|it| self.report_change(it))?;
        for (party, reference, at) in &news.moves {
            self.note_move((party, reference), |it| it.changed_at = *at)?;
        }
        news.notifications.iter().try_for_each(|it| self.send(it))?;
        news.statements.iter().try_for_each(|it| self.order(it))
    }

    /// `detail` tells apart the reports of one kind that an offer can have at one offset.
    fn report(
        &mut self,
        about: &Described,
        (kind, detail): (Report, usize),
        document: Document,
    ) -> Result<(), GatewayError> {
        let (offer, branch, kind) = (&about.offer, about.branch.count(), kind as u32);
        let subject = format_args!("offer {} {} {branch}", about.own.party, offer.number);
        let id = about.branch.id(offer.offset, subject, kind * 10_000 + detail as u32);
        let mut message = Outgoing::new(id, Some(&about.own), &about.reference(), document);
        message.is_possible_duplicate = offer.offset <= self.place.doubted_through;
        self.send(&message)
    }

    fn report_change(
        &mut self,
        Change { mut about, is_superseded, moved }: Change,
    ) -> Result<(), GatewayError> {
        let Some(reference) = about.offer.reference.clone() else {
            return match about.offer.is_withdrawn {
                true => self.report(&about, (Report::Removal, 0), about.removal()),
                false => self.report(&about, (Report::Allegement, 0), about.allegement()),
            };
        };
        let party = about.own.party.clone();
        let key = (party.as_str(), reference.as_str());
        let mut note = self.notes.get(key)?.filter(|it| !it.is_move).unwrap_or_default();
        about.particulars = about.particulars.or_else(|| note.particulars.clone());
        let (offer, statuses) = (&about.offer, digest(&about.statuses().text));

        let (_, confirmed, _) = note.confirmed.last().copied().unwrap_or_default();
        if let Some((quantity, cash)) = moved.filter(|_| confirmed < offer.settled_quantity) {
            let document = about.confirmation(
                offer.settled_quantity.saturating_sub(quantity),
                offer.settled_cash.saturating_sub(cash),
            );
            self.report(&about, (Report::Confirmation, offer.settlements.len()), document)?;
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
        let is_decided = |it: &mut (_, Offset)| {
            offer.state.is_final() || verdict != Verdict::Pending && it.1 <= offer.offset
        };
        for (place, (request, _)) in note.cancellations.extract_if(.., is_decided).enumerate() {
            let document = cancellation_status(&request, reference.as_str(), &verdict);
            self.report(&about, (Report::Cancellation, place), document)?;
            note.decided.push((request, offer.offset));
        }
        if note.made_by.is_some() && note.changed_at == Offset::ZERO && offer.controls.revision == 0
        {
            note.own_changes.add(ChangeSpan { after: Offset::ZERO, offset: offer.offset }, None);
        }
        (note.changed_at, note.is_void) = (offer.offset, false);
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
    /// Returns the problem with which the stream ends. No other says anything about the gateway's place in it.
    pub async fn keep_reporting(&self) -> Result<Problem, GatewayError> {
        self.skip_earlier_formats().await?;
        self.take_on_parties().await?;
        self.report_passed_events().await?;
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
            if let Err(problem) = ending {
                return Ok(problem);
            }
        }
    }

    async fn report_batches(&self, batches: Vec<AllUpdatesBatch>) -> Result<(), GatewayError> {
        let place = self.state.place();
        let Some(through) = batches.last().map(|it| it.offset).filter(|it| place.offset < *it)
        else {
            return Ok(());
        };
        self.check_branches(through).await?;
        self.renew_names();
        let mut batches = Vec::from_iter(batches.into_iter().flat_map(|it| it.parties));
        let events = self.changed_events(place.offset).await?;
        let mut events = event_changes(&events);
        events.retain(|it| place.offset < it.at && it.at <= through);
        let told = if events.is_empty() { Vec::new() } else { self.parties().await? };
        let mut stretches = stretches(&events, told.len());
        let last = stretches.pop().unwrap_or_default();
        for events in stretches {
            let end = events[events.len() - 1].at;
            let earlier =
                batches.iter_mut().map(|(party, it)| (party.clone(), take_through(it, end)));
            self.report_stretch(earlier.collect(), (&told, events), end).await?;
        }
        self.report_stretch(batches, (&told, last), through).await
    }

    /// Moves the gateway's offset in one transaction. The events are `told` to these parties.
    async fn report_stretch(
        &self,
        batches: Vec<(Party, UpdateBatch)>,
        (told, events): (&[Party], &[EventChange<'_>]),
        through: Offset,
    ) -> Result<(), GatewayError> {
        let (place, calendar) = (self.state.place(), self.calendar().await?);
        let (mut news, mut parties) = (News::default(), Vec::new());
        self.gather_events(&mut news, told, events).await?;
        for (party, batch) in batches {
            self.gather(&mut news, &party, batch, &calendar).await?;
            parties.push(party);
        }
        let closes = closes_to_state(&place, &calendar, through)?;
        for (date, _) in &closes {
            let readable = self.parties().await?;
            parties.extend(readable.iter().cloned());
            news.add_close(&calendar, *date, readable)?;
        }
        let report = self.state.change(move |tables| {
            tables.report_news(news)?;
            // The stream includes a party as soon as governance has added it.
            parties.iter().try_for_each(|it| tables.parties.put(it.as_str(), &None))?;
            tables.place.offset = through;
            if let Some((date, close)) = closes.last() {
                (tables.place.closed_date, tables.place.closed_at) =
                    (number_of(*date), Some(*close));
            }
            Ok(())
        });
        report.await
    }

    async fn gather(
        &self,
        news: &mut News,
        party: &Party,
        batch: UpdateBatch,
        calendar: &Arc<Calendar>,
    ) -> Result<(), Problem> {
        let postings = self.postings(party, &batch, calendar).await?;
        self.gather_payments(news, &postings).await?;
        for it in &postings {
            let is_cash = it.asset.kind == InstrumentKind::Cash;
            // An offer's securities are confirmed with its change.
            if !is_cash && it.is_of_offer {
                continue;
            }
            if let Some(reference) =
                it.reference.clone().filter(|_| it.is_credit && !it.is_of_offer)
            {
                news.moves.push((party.clone(), reference, it.at));
            }
            let (branch, TradeKey { submitter, id }) = (Branch::at(&self.keys, it.at), &it.trade);
            let kind = if is_cash { "cash" } else { "securities" };
            let subject = format_args!("{kind} {party} {submitter} {id} {}", branch.count());
            let id = branch.id(it.at, subject, it.place);
            let document = if is_cash { it.notification(&id) } else { it.confirmation() };
            let mut message = Outgoing::new(id, Some(&it.owner), it.trade.id.as_str(), document);
            message.is_possible_duplicate = it.at <= self.state.place().doubted_through;
            news.notifications.push(message);
        }
        self.active.lock().extend((!batch.offers.is_empty()).then(|| party.clone()));
        let commits = batch.updates.iter().filter(|it| it.outcome == Outcome::Committed);
        let commits =
            HashMap::<_, _>::from_iter(commits.map(|it| ((&it.submitter, &it.trade_id), &it.legs)));
        let places =
            batch.offers.iter().enumerate().map(|(index, it)| ((it.number, it.offset), index));
        let last_of = HashMap::<_, _>::from_iter(places);
        for (index, offer) in batch.offers.into_iter().enumerate() {
            let is_superseded = last_of[&(offer.number, offer.offset)] != index;
            let legs = offer
                .settlements
                .last()
                .and_then(|it| commits.get(&(&it.submitter, &it.id)).copied());
            let moved = legs.map(|legs| {
                let sum = |of: Option<&Instrument>| {
                    legs.iter()
                        .filter(|it| Some(&it.instrument) == of)
                        .map(|it| it.amount.get())
                        .sum::<u64>()
                };
                (sum(Some(&offer.terms.instrument)), sum(offer.terms.currency()))
            });
            let about = self.describe(offer, calendar).await?;
            news.changes.push(Change { about, is_superseded, moved });
        }
        Ok(())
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
                Err(_) => {
                    self.active.lock().insert(party.clone());
                    return Ok(());
                }
                Ok(None) => return Ok(()),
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

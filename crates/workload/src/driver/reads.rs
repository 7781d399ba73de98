//! Reads of balances and contracts, each noted with the offset that it claims to reflect.

use std::time::{Duration, Instant};

use client::{Holdings, PageToken, ReadAt};
use futures::future::join_all;
use futures::{StreamExt, stream};
use ledger::{Offset, Problem};
use parking_lot::Mutex;
use rand::{RngExt, seq::IndexedRandom, seq::IteratorRandom};
use rustc_hash::FxHashMap;
use tokio::time::{MissedTickBehavior, interval, sleep, sleep_until, timeout};

use super::context::{Context, Line};
use super::names::{self, Stranger};
use super::play::Recent;
use super::scribe::Note;
use crate::check::{Found, Read};
use crate::trace::{Fault, InstrumentId, PartyId, Target};

const READ_INTERVAL: Duration = Duration::from_millis(25);
const READS_AT_ONCE: usize = 128;
/// A read of a node that is down is no news, and must not keep others from being read.
const READ_PATIENCE: Duration = Duration::from_secs(3);
const FURTHEST_BACK_US: u64 = 2_000_000;
const PAGE_CONTRACTS: u32 = 50;
const MAX_PAGES: usize = 3;
/// In a wide market, a currency's register is longer than this. Reading that several times a second would cost
/// the nodes more than the trades do, so such a listing is repeated only after a rest for each of its balances.
const LONG_LISTING: usize = 5_000;
const REST_PER_BALANCE: Duration = Duration::from_micros(100);

#[derive(Clone, Copy)]
pub struct Query {
    pub party: PartyId,
    pub as_issuer: bool,
    pub instrument: Option<InstrumentId>,
    pub at: ReadAt,
}

/// Never returns.
pub async fn throughout(context: &Context, recent: &Recent) {
    let mut ticks = interval(READ_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let ticks = stream::poll_fn(|task| ticks.poll_tick(task).map(Some));
    let rests = &Mutex::new(FxHashMap::default());
    let read = |_| async move {
        let Some((query, line)) = draw(context, recent) else { return };
        let listing = (query.party, query.as_issuer, query.instrument);
        let is_resting = rests.lock().get(&listing).is_some_and(|until| Instant::now() < *until);
        // Availability is not among the guarantees, so a read that fails is just left out.
        let read = timeout(READ_PATIENCE, async {
            if is_resting || (query.instrument.is_some() && rand::random_bool(0.3)) {
                return contracts(context, line, query).await;
            }
            let read = balances(context, line, query).await?;
            if let Found::Balances(found) = &read.found
                && found.len() > LONG_LISTING
            {
                rests
                    .lock()
                    .insert(listing, Instant::now() + REST_PER_BALANCE * found.len() as u32);
            }
            context.scribe.note(Note::Read(read.into()));
            Ok(())
        });
        if let Ok(Err(problem)) = read.await {
            context.note_error(&problem);
        }
    };
    ticks.for_each_concurrent(READS_AT_ONCE, read).await;
}

/// Asks each participant that a fault has killed for a current read, from when it is due to start
/// again until it has given one. The ordinary reads come too seldom to time that.
pub async fn after_restarts(context: &Context, start: Instant) {
    let world = &context.trace.world;
    let watch = async |fault: &Fault| {
        let participant = fault.target.participant().filter(|_| fault.action.kills())?;
        let party = context.own_parties().find(|&party| world[party].participant == participant)?;
        let replica = if let Target::Replica(_, replica) = fault.target { replica } else { 0 };
        let line = context.host(party).replicas.get(usize::from(replica))?;
        let instrument = world.instrument_ids().next();
        let restart = start + Duration::from_secs_f64((fault.at_ms + fault.for_ms) / 1e3);
        sleep_until(restart.into()).await;
        loop {
            sleep(READ_INTERVAL).await;
            let at = ReadAt::AtLeast(context.head());
            match balances(context, line, Query { party, as_issuer: false, instrument, at }).await {
                Ok(read) => {
                    context.scribe.note(Note::Read(read.into()));
                    return Some(());
                }
                Err(problem) => context.note_error(&problem),
            }
        }
    };
    join_all(context.trace.faults.iter().map(watch)).await;
}

/// Each process draws as often as one alone would, and makes only the reads that fall to it.
fn draw<'a>(context: &'a Context, recent: &Recent) -> Option<(Query, &'a Line)> {
    let (trace, rng) = (&context.trace, &mut rand::rng());
    let due = recent.lock().iter().choose(rng)?.clone();
    let leg = due.trade.legs.choose(rng)?;
    let role = rng.random_range(0..3);
    let (party, as_issuer) = (leg.stakeholders(&trace.world)[role], role == 2);
    if !context.acts_for(party) {
        return None;
    }
    // The head is whatever some node last reported, and most often not this one.
    let head = context.head();
    let at = match rng.random_range(0..4) {
        0 => ReadAt::Latest,
        1 => ReadAt::AtLeast(head),
        2 => ReadAt::Exactly(head),
        _ => ReadAt::Exactly(
            Offset(head.0.saturating_sub(rng.random_range(0..FURTHEST_BACK_US)))
                .max(*context.first_head.get()?),
        ),
    };
    let instrument = (as_issuer || rng.random_bool(0.95)).then_some(leg.instrument);
    Some((Query { party, as_issuer, instrument, at }, context.host(party).replicas.choose(rng)?))
}

pub async fn balances(context: &Context, line: &Line, query: Query) -> Result<Read, Problem> {
    let began = Instant::now();
    let answer = line.client.balances(&query.holdings(context)).await?;
    let balances = names::each(answer.value, |balance| context.ids().balance(balance));
    Ok(query.read(context, line, began, answer.offset, balances.map(Found::Balances)))
}

/// Notes a few pages as one read. A page that is not at the first one's offset is a read apart,
/// of which the checker will see that it did not get the offset that it asked for.
async fn contracts(context: &Context, line: &Line, query: Query) -> Result<(), Problem> {
    let (began, holdings) = (Instant::now(), query.holdings(context));
    let fetch =
        |token: Option<PageToken>| line.client.contract_page(&holdings, PAGE_CONTRACTS, token);
    let note = |query: Query, page: client::ContractPage, whole| {
        let contracts = names::each(page.contracts, |contract| context.ids().contract(contract));
        let found = contracts.map(|contracts| Found::Contracts { contracts, whole });
        context
            .scribe
            .note(Note::Read(query.read(context, line, began, page.offset, found).into()));
    };
    let mut listing = fetch(None).await?;
    for _ in 1..MAX_PAGES {
        let Some(token) = listing.next.clone() else { break };
        let page = fetch(Some(token)).await?;
        if page.offset != listing.offset {
            note(Query { at: ReadAt::Exactly(listing.offset), ..query }, page, false);
            break;
        }
        listing.contracts.extend(page.contracts);
        listing.next = page.next;
    }
    let whole = listing.next.is_none();
    note(query, listing, whole);
    Ok(())
}

impl Query {
    fn holdings(self, context: &Context) -> Holdings {
        let Self { party, as_issuer, instrument, at } = self;
        let instrument = instrument.map(|instrument| context.names.instrument(instrument));
        Holdings { instrument, as_issuer, at, ..Holdings::of(&context.names.party(party)) }
    }

    fn read(
        self,
        context: &Context,
        line: &Line,
        began: Instant,
        offset: Offset,
        found: Result<Found, Stranger>,
    ) -> Read {
        let Self { party, as_issuer, instrument, at } = self;
        let (at_least, exactly) = match at {
            ReadAt::Latest => (0, false),
            ReadAt::AtLeast(offset) => (offset.0, false),
            ReadAt::Exactly(offset) => (offset.0, true),
        };
        let found = found.unwrap_or_else(|stranger| {
            context.note_stranger(party, &stranger);
            Found::Offset
        });
        let call = context.call(line, began, Some(offset));
        Read { party, as_issuer, instrument, at_least, exactly, call, found }
    }
}

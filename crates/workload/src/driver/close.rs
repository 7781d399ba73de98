//! After the last trade and the last fault: learns every fate, and reads the closing balances.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use client::{ReadAt, TradeQuery};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::Offset;

use super::context::{Context, persist};
use super::follow::Followers;
use super::play::Start;
use super::reads::{self, Query};
use super::testbed::Testbed;
use super::{progress, send};
use crate::check::{Read, Request};
use crate::trace::TradeIndex;

const CALLS_AT_ONCE: usize = 64;

/// With every fault over, a ledger that cannot be closed has broken a promise. So this goes on past
/// whatever fails, to give the checker all that there is.
#[derive(Default)]
pub struct Closing {
    pub balances: Vec<Read>,
    pub failures: Vec<String>,
}

pub async fn run(
    context: &Context,
    testbed: &Testbed,
    followers: &Followers,
    start: Start,
    unknown: &BTreeSet<TradeIndex>,
) -> Closing {
    let _spinner = progress::spinner("closing");
    // A trade is sequenced by its expiry or never, and then decided within the timeout.
    let timeout = Duration::from_millis(testbed.cluster.decision_timeout_ms.into());
    let decided_by = unknown.iter().map(|&trade| start.expiry(context, trade).plus(timeout)).max();
    let offset = decided_by.unwrap_or_default().max(context.head());

    let mut closing = Closing::default();
    if let Err(failure) = testbed.all_catch_up(offset.0).await {
        closing.failures.push(failure);
        return closing;
    }
    let asking = stream::iter(unknown).map(Ok);
    let asked =
        asking.try_for_each_concurrent(CALLS_AT_ONCE, |&it| ask(context, start, it, offset));
    closing.failures.extend(asked.await.err());

    let mut reads = stream::iter(balances(context, offset)).buffered(CALLS_AT_ONCE);
    while let Some(read) = reads.next().await {
        match read {
            Ok(read) => closing.balances.push(read),
            Err(failure) => {
                closing.failures.push(failure);
                break;
            }
        }
    }
    closing.failures.extend(followers.reach(offset).await.err());
    closing
}

async fn ask(
    context: &Context,
    start: Start,
    index: TradeIndex,
    offset: Offset,
) -> Result<(), String> {
    let trade = &context.trace.trades[index.index()];
    let key = context.names.key(trade);
    let query = TradeQuery {
        expires_at: Some(start.expiry(context, index)),
        min_offset: Some(offset),
        ..TradeQuery::new(&key.submitter, &key)
    };
    let (began, client) = (Instant::now(), &context.host(trade.submitter).any.client);
    let answer = persist(|| client.trade(&query)).await;
    send::note(context, index, trade.submitter, Request::GetTrade, began, &answer);
    let status = answer.map_err(|problem| format!("Cannot ask after {}: {problem}", trade.id))?;
    status.state.problem().into_iter().for_each(|problem| context.note_reason(index, problem.code));
    Ok(())
}

/// Every owner's and every issuer's, from each replica of its node, all at one offset.
fn balances(
    context: &Context,
    offset: Offset,
) -> impl Iterator<Item = impl Future<Output = Result<Read, String>>> {
    let world = &context.trace.world;
    let issuers: BTreeSet<_> = world.instruments().iter().map(|it| it.issuer).collect();
    let owners = world.party_ids().map(|party| (party, false));
    owners.chain(issuers.into_iter().map(|party| (party, true))).flat_map(
        move |(party, as_issuer)| {
            let query = Query { party, as_issuer, instrument: None, at: ReadAt::Exactly(offset) };
            context.host(party).replicas.iter().map(move |line| async move {
                persist(|| reads::balances(context, line, query)).await.map_err(|problem| {
                    format!("Cannot read {}'s closing balances: {problem}", world[party].name)
                })
            })
        },
    )
}

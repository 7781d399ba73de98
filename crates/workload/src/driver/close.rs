//! After the last trade and the last fault: learns every fate, and reads the closing balances.

use std::collections::BTreeSet;
use std::time::Instant;

use client::{ReadAt, TradeQuery};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Code, Offset, Problem};

use super::context::{Context, persist};
use super::follow::Followers;
use super::play::Unknown;
use super::reads::{self, Query};
use super::scribe::Note;
use super::told::Told;
use super::{names, send};
use crate::check::{Read, Request};
use crate::spill::Table;

const CALLS_AT_ONCE: usize = 64;

/// With every fault over, a ledger that cannot be closed has broken a promise. So this goes on past
/// whatever fails, to give the checker all that there is, and returns the failures.
pub async fn run(
    context: &Context,
    followers: &Followers,
    unknown: Table<Unknown>,
    offset: Offset,
) -> Vec<String> {
    // These come first, since the nodes may prune that offset while the questions below are answered.
    let reads = stream::iter(balances(context, offset)).buffered(CALLS_AT_ONCE);
    let note = async |read: Read| {
        context.scribe.note(Note::ClosingRead(read.into()));
        Ok(())
    };
    let read = reads.try_for_each(&note).await;
    let asking = stream::iter(unknown.into_items()).map(Ok);
    let asked = asking.try_for_each_concurrent(CALLS_AT_ONCE, |it| ask(context, it, offset)).await;
    [asked, read, followers.reach(offset).await].into_iter().filter_map(Result::err).collect()
}

async fn ask(context: &Context, unknown: Unknown, offset: Offset) -> Result<(), String> {
    let Unknown { index, submitter, key, expires_at, is_offered } = unknown;
    let (began, client) = (Instant::now(), &context.host(submitter).any.client);
    let answer = if is_offered {
        let reference = names::reference(key.id.as_str());
        match persist(|| client.offer(&key.submitter, &reference)).await {
            // Every replica has read past its deadline.
            Err(Problem { code: Code::UnknownOffer, .. }) => Ok(Told::EXPIRED),
            answer => answer.map(Told::from),
        }
    } else {
        let query = TradeQuery {
            expires_at: Some(expires_at),
            min_offset: Some(offset),
            ..TradeQuery::new(&key.submitter, &key)
        };
        persist(|| client.trade(&query)).await.map(Told::from)
    };
    send::note(
        context,
        index,
        submitter,
        (Request::GetTrade, expires_at),
        (began, Instant::now()),
        &answer,
    );
    let told = answer.map_err(|problem| format!("Cannot ask after {}: {problem}", key.id))?;
    told.failure.into_iter().for_each(|code| context.note_reason(index, code));
    Ok(())
}

/// Each of this process's owners' and issuers', from each replica of its node, all at one offset.
fn balances(
    context: &Context,
    offset: Offset,
) -> impl Iterator<Item = impl Future<Output = Result<Read, String>>> {
    let world = &context.trace.world;
    let issuers: BTreeSet<_> = world.instruments().iter().map(|it| it.issuer).collect();
    let owners = world.party_ids().map(|party| (party, false));
    let readers = owners.chain(issuers.into_iter().map(|party| (party, true)));
    readers.filter(|&(party, _)| context.acts_for(party)).flat_map(move |(party, as_issuer)| {
        let query = Query { party, as_issuer, instrument: None, at: ReadAt::Exactly(offset) };
        context.host(party).replicas.iter().map(move |line| async move {
            persist(|| reads::balances(context, line, query)).await.map_err(|problem| {
                format!("Cannot read {}'s closing balances: {problem}", world[party].name)
            })
        })
    })
}

//! Grants the mandates and issues the opening holdings, through the ordinary API.

use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Amount, Code, Mandate, MandateTerms, Offset};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::context::{Context, persist};
use super::opening::{self, Grant, Issue};
use super::send::{Sending, Sent};
use super::share::index_of_other;
use super::{ReplayError, progress};
use crate::trace::Trade;

const CALLS_AT_ONCE: usize = 64;
/// Issues queue at their nodes, and one that queues past the decision timeout aborts. Those
/// that commit together are in a node's memory together.
const CONTRACTS_AT_ONCE: usize = 400_000;
const MANDATES_AT_ONCE: usize = 100_000;
const ISSUE_LIFETIME: Duration = Duration::from_secs(15);
/// Long enough to be told that an issue has expired.
const ISSUE_PATIENCE: Duration = Duration::from_secs(90);
const ISSUE_ATTEMPTS: u32 = 10;
/// Beyond the trace's end, so that no set-up is too slow for its own mandates.
const MANDATE_MARGIN: Duration = Duration::from_secs(24 * 60 * 60);

/// `others` are the record's trades beyond the trace's own, and gain every issue that is sent.
pub async fn run(context: &Context, others: &mut Vec<Trade>) -> Result<(), ReplayError> {
    let issues = opening::issues(&context.trace.world);
    let grants = opening::grants(&context.trace, &issues);

    let pairs = grants.iter().map(|grant| grant.pairs.len() as u64).sum();
    let bar = progress::bar("mandates", pairs, "granted");
    let weight = |grant: &Grant| grant.pairs.len() as u64;
    each(&grants, MANDATES_AT_ONCE, weight, &bar, |grant| self::grant(context, grant)).await?;
    drop((bar, grants));

    let bar = progress::bar("issuing", issues.iter().map(Issue::contracts).sum(), "contracts");
    let others = Mutex::new(others);
    each(&issues, CONTRACTS_AT_ONCE, Issue::contracts, &bar, |it| issue(context, it, &others)).await
}

/// Does all the jobs, as many at once as `capacity` has room for by their weights.
async fn each<'a, T, F>(
    jobs: &'a [T],
    capacity: usize,
    weight: impl Fn(&T) -> u64,
    bar: &indicatif::ProgressBar,
    work: impl Fn(&'a T) -> F,
) -> Result<(), ReplayError>
where
    F: Future<Output = Result<(), ReplayError>>,
{
    let room = Semaphore::new(capacity);
    let admit = async |job: &'a T| {
        let _room = room.acquire_many(weight(job) as u32).await;
        work(job).await.map(|()| bar.inc(weight(job)))
    };
    stream::iter(jobs).map(Ok).try_for_each_concurrent(CALLS_AT_ONCE, &admit).await
}

async fn grant(context: &Context, Grant { grantor, pairs }: &Grant) -> Result<(), ReplayError> {
    let (client, grantor) = (&context.host(*grantor).any.client, context.names.party(*grantor));
    let failed = |problem| ReplayError::call(&format!("grant {grantor}'s mandates"), &problem);
    let lifetime = Duration::from_secs_f64(context.trace.length_ms / 1e3) + MANDATE_MARGIN;
    let expires_at = persist(|| client.now()).await.map_err(failed)?.plus(lifetime);
    let mandates: Vec<_> = (pairs.chunk_by(|a, b| (a.0, a.2) == (b.0, b.2)))
        .map(|pairs| Mandate {
            grantee: context.names.party(pairs[0].0),
            instruments: pairs.iter().map(|pair| context.names.instrument(pair.1)).collect(),
            terms: MandateTerms::new(pairs[0].2, Amount::MAX, expires_at),
        })
        .collect();
    context
        .observe(persist(|| client.set_mandates(&grantor, &mandates, &[])).await.map_err(failed)?);
    Ok(())
}

/// Takes a new id only once the last is known to have moved nothing, so nothing is issued twice.
async fn issue(
    context: &Context,
    issue: &Issue,
    others: &Mutex<&mut Vec<Trade>>,
) -> Result<(), ReplayError> {
    let client = &context.host(issue.issuer).any.client;
    let issuer = &context.trace.world[issue.issuer].name;
    let failed = |problem| ReplayError::call(&format!("issue {issuer}'s instruments"), &problem);
    let mut attempt = 1;
    loop {
        let expires_at: Offset = persist(|| client.now()).await.map_err(failed)?;
        let expires_at = expires_at.plus(ISSUE_LIFETIME);
        let (trade, key) = {
            let mut others = others.lock();
            let index = index_of_other(&context.trace, others.len());
            let trade = Trade {
                id: context.part.tagged_id(index),
                at_ms: 0.0,
                submitter: issue.issuer,
                blind: false,
                settle_by_ms: None,
                controls: Default::default(),
                optimal: None,
                legs: issue.legs.iter().map(|(leg, _)| leg.clone()).collect(),
            };
            let key = context.names.key(&trade);
            context.add_other(others.len(), trade.submitter, trade.id.clone());
            others.push(trade);
            (index, key)
        };
        let legs = issue.legs.iter().map(|(leg, count)| context.names.leg(leg, *count)).collect();
        let sending = Sending {
            context,
            trade,
            expires_at,
            until: Instant::now() + ISSUE_PATIENCE,
            deadline: None,
        };
        match sending.sealed(issue.issuer, ledger::Trade { key, legs }).await {
            Sent::Committed => return Ok(()),
            Sent::Failed(problem)
                if attempt < ISSUE_ATTEMPTS
                    && matches!(
                        problem.code,
                        Code::TimedOut
                            | Code::Expired
                            | Code::OverloadedUntilDeadline
                            | Code::Contended
                    ) =>
            {
                attempt += 1;
            }
            Sent::Failed(problem) => return Err(failed(problem)),
            Sent::Unknown => return Err(failed(Code::Unavailable.into())),
        }
    }
}

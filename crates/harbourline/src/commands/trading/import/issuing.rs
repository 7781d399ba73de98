//! Issues positions to their holders, as many in each trade as it has room for.
//!
//! **Invariant:** no run issues a position that an earlier one has. A trade's id is a keyed hash of its batch of the
//! file, and the ledger gives an id one outcome. A batch takes its next id only once the last has aborted.
//! If the file has been edited, the batches differ, so an account that has ever been used is never issued to.
//! An account shows only what has committed, so no run begins while another has a trade in flight.

use std::collections::BTreeMap;

use client::{Client, Holdings, Order, TradeQuery};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Code, Leg, LegKind, MAX_LEGS, Outcome, Party, Problem, Trade, TradeKey, TradeState};

use super::positions::{Position, Positions};
use super::{ASK_AGAIN, CALLS_AT_ONCE, consent, cut_short, progress};
use crate::failure::Failure;

/// How often one run tries a batch that fails only for want of time.
const ATTEMPTS: usize = 5;
const ID_PREFIX: &str = "import-";

#[derive(Clone, Copy, PartialEq)]
enum Account {
    Unused,
    HoldsTheAmount,
    HoldsAnother,
}

struct Batch<'a> {
    /// The place of its first row among all.
    first: usize,
    rows: &'a [Position],
    hash: blake3::Hash,
    /// How many of its ids have aborted.
    attempt: u32,
}

/// Returns how many positions had yet to be issued.
pub async fn issue(
    positions: &Positions,
    client: &Client,
    only_checks: bool,
    skips_existing: bool,
) -> Result<usize, Failure> {
    let keys = issuers(&positions.rows).map(|it| Ok((it, client.key_for_ids(it)?)));
    let keys = keys.collect::<Result<_, Problem>>()?;
    // The accounts are read last, so that they show what an earlier run still had in flight.
    let open = stream::iter(batches(&positions.rows, &keys)).map(|it| it.unless_committed(client));
    let open: Vec<_> = open.buffered(CALLS_AT_ONCE).try_collect().await?;
    check_no_other_run(&positions.rows, client).await?;
    let accounts = accounts(&positions.rows, client).await?;
    let in_state = |state| {
        let rows = open.iter().flatten().flat_map(|it| it.rows.iter().zip(&accounts[it.first..]));
        rows.filter(move |(_, account)| **account == state).map(|(position, _)| position)
    };
    if let Some(it) =
        in_state(Account::HoldsAnother).min_by_key(|it| it.line).filter(|_| !skips_existing)
    {
        let why = format!(
            "{} has had {} before, and now holds another amount. Take the row out, or give --skip-existing",
            it.owner, it.instrument
        );
        return Err(positions.error(it, why));
    }
    let due = Vec::from_iter(in_state(Account::Unused));
    consent::check(positions, &due, client).await?;
    let count = due.len();
    if only_checks {
        return Ok(count);
    }
    let (client, bar) = (&client.with_brief_answers(), progress("importing", count));
    let send = async |batch: Batch<'_>| {
        let rows = batch.rows.iter().zip(&accounts[batch.first..]);
        let legs =
            Vec::from_iter(rows.filter(|it| *it.1 == Account::Unused).map(|(it, _)| leg_of(it)));
        let (count, line) = (legs.len() as u64, batch.rows[0].line);
        if count > 0 {
            let failed =
                |it| cut_short(it, format!("The trade with the position of line {line} failed"));
            batch.settle(legs, client).await.map_err(failed)?;
        }
        bar.inc(count);
        Ok::<_, Failure>(())
    };
    stream::iter(open.into_iter().flatten())
        .map(Ok)
        .try_for_each_concurrent(CALLS_AT_ONCE, &send)
        .await?;
    Ok(count)
}

/// It fails if a trade of another import by one of these issuers is undecided.
async fn check_no_other_run(rows: &[Position], client: &Client) -> Result<(), Failure> {
    client.catch_up().await?;
    let begun = client.offset().await?;
    for issuer in issuers(rows) {
        let is_import =
            |key: &TradeKey| key.submitter == *issuer && key.id.as_str().starts_with(ID_PREFIX);
        // The node lists only the oldest, so those of other business are waited out.
        loop {
            let undecided = client.trades_in_flight(issuer).await?;
            if undecided.value.iter().any(|(key, _)| is_import(key)) {
                let why = format!(
                    "Another import by {issuer} has a trade in flight. Nothing has been changed. Run the command again once that has ended."
                );
                return Err(Failure::new(Code::Contended.as_str(), why).retryable(true));
            }
            if begun <= undecided.offset && undecided.value.iter().all(|(_, at)| begun < *at) {
                break;
            }
            tokio::time::sleep(ASK_AGAIN).await;
        }
    }
    Ok(())
}

fn issuers(rows: &[Position]) -> impl Iterator<Item = &Party> {
    rows.chunk_by(|a, b| a.issuer == b.issuer).map(|it| &it[0].issuer)
}

fn leg_of(Position { issuer, owner, instrument, amount, .. }: &Position) -> Leg {
    let transfer = Leg::transfer(issuer.clone(), owner.clone(), instrument.clone(), *amount);
    Leg { kind: LegKind::Issue { contracts: 1 }, ..transfer }
}

/// Every holder in a trade sees its id. The key keeps each from testing a guess at the others' positions.
fn batches<'a>(
    all: &'a [Position],
    keys: &'a BTreeMap<&Party, [u8; 32]>,
) -> impl Iterator<Item = Batch<'a>> {
    let chunks = all.chunk_by(|a, b| a.issuer == b.issuer).flat_map(|it| it.chunks(MAX_LEGS));
    chunks.scan(0, |next, rows| {
        let mut hasher = blake3::Hasher::new_keyed(&keys[&rows[0].issuer]);
        for Position { owner, instrument, amount, .. } in rows {
            hasher.update(format!("{owner} {instrument} {}\n", amount.get()).as_bytes());
        }
        let first = std::mem::replace(next, *next + rows.len());
        Some(Batch { first, rows, hash: hasher.finalize(), attempt: 0 })
    })
}

/// The state of each position's account, as its issuer's node has it.
async fn accounts(rows: &[Position], client: &Client) -> Result<Vec<Account>, Problem> {
    let mut accounts = vec![Account::Unused; rows.len()];
    for issuer in issuers(rows) {
        let mut pages = client.accounts_ever_used(&Holdings::issued_by(issuer));
        while let Some(page) = pages.try_next().await? {
            for held in page.value {
                let key = (issuer, &held.owner, &held.instrument);
                if let Ok(place) = rows.binary_search_by(|it| it.key().cmp(&key)) {
                    let is_same = (held.amount, held.lots) == (rows[place].amount.get(), 0);
                    accounts[place] =
                        if is_same { Account::HoldsTheAmount } else { Account::HoldsAnother };
                }
            }
        }
    }
    Ok(accounts)
}

impl Batch<'_> {
    fn key(&self) -> TradeKey {
        let id = format!("{ID_PREFIX}{:.32}-{}", self.hash.to_hex(), self.attempt);
        TradeKey {
            submitter: self.rows[0].issuer.clone(),
            id: id.parse().expect("it is short and plain"),
        }
    }

    /// Moves on to its first id that has not aborted. `None` if that one has committed.
    async fn unless_committed(mut self, client: &Client) -> Result<Option<Self>, Problem> {
        loop {
            let key = self.key();
            match client.trade(&TradeQuery::new(&key.submitter, &key)).await?.state {
                TradeState::Decided(it) if it.outcome == Outcome::Committed => return Ok(None),
                TradeState::Decided(_) => self.attempt += 1,
                TradeState::Pending => tokio::time::sleep(ASK_AGAIN).await,
                _ => return Ok(Some(self)),
            }
        }
    }

    async fn settle(mut self, legs: Vec<Leg>, client: &Client) -> Result<(), Problem> {
        let mut tries = 1..ATTEMPTS;
        loop {
            let trade = Trade { key: self.key(), legs: legs.clone() };
            let state = client.settle(Order::Plain(trade)).await?.state;
            let Some(Problem { code, .. }) = state.problem() else { return Ok(()) };
            let lacked_time = matches!(
                code,
                Code::TimedOut | Code::Expired | Code::OverloadedUntilDeadline | Code::Contended
            );
            if !lacked_time || tries.next().is_none() {
                return Err(Problem { message: format!("It ended with {code}."), ..code.into() });
            }
            // An id that never reached the log is used again, since a later run could not tell that it was given up.
            self.attempt += u32::from(matches!(state, TradeState::Decided(_)));
        }
    }
}

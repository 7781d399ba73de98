//! Issues positions to their holders, as many in each trade as it has room for.
//!
//! **Invariant:** no run issues a position that another has. A run never issues to an account that had been used
//! when it read the accounts, and the account's [`Series`] stops it if another run has issued anything since.

use std::collections::BTreeMap;

use client::{Client, Holdings};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Leg, LegKind, MAX_LEGS, Party, Posting, Problem};

use super::positions::{Position, Positions};
use super::series::Series;
use super::{CALLS_AT_ONCE, consent, cut_short, once_there_is_room, progress};
use crate::failure::Failure;

#[derive(Clone, Copy, PartialEq)]
enum Account {
    Unused,
    /// It holds the amount, or an earlier run has issued just that to it.
    Done,
    HoldsAnother,
}

/// Returns how many positions had yet to be issued.
pub async fn issue(
    positions: &Positions,
    client: &Client,
    only_checks: bool,
    skips_existing: bool,
) -> Result<usize, Failure> {
    let rows = &positions.rows;
    once_there_is_room(async || client.catch_up().await).await?;
    let all_series =
        find_series(rows, client).await.map_err(|it| cut_short(it, "Nothing has been changed"))?;
    // The accounts are read only now, so that they show every trade before the series' next ids.
    let mut accounts = accounts(rows, client).await?;
    recognise_earlier_runs(rows, &all_series, &mut accounts, client).await?;
    let in_state =
        |state| rows.iter().zip(&accounts).filter(move |it| *it.1 == state).map(|it| it.0);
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
    let send = async |(mut series, mut places): (Series<'_>, Vec<usize>)| {
        places.retain(|&it| accounts[it] == Account::Unused);
        for batch in places.chunks(MAX_LEGS) {
            let line = rows[batch[0]].line;
            let failed =
                |it| cut_short(it, format!("The trade with the position of line {line} failed"));
            let legs = batch.iter().map(|&it| leg_of(&rows[it])).collect();
            series.settle(legs, client).await.map_err(failed)?;
            bar.inc(batch.len() as u64);
        }
        Ok::<_, Failure>(())
    };
    stream::iter(all_series).map(Ok).try_for_each_concurrent(CALLS_AT_ONCE, &send).await?;
    Ok(count)
}

/// Each series that has any of the rows, with their places.
async fn find_series<'a>(
    rows: &'a [Position],
    client: &Client,
) -> Result<Vec<(Series<'a>, Vec<usize>)>, Problem> {
    let mut places = BTreeMap::<_, Vec<_>>::new();
    for (place, row) in rows.iter().enumerate() {
        places.entry((&row.issuer, Series::number_of(row))).or_default().push(place);
    }
    let find = async |((issuer, number), places)| {
        Ok((Series::find(issuer, number, client).await?, places))
    };
    stream::iter(places).map(&find).buffer_unordered(CALLS_AT_ONCE).try_collect().await
}

/// A holder may have traded since its position was imported. Only the import's own trades then show that it is done.
async fn recognise_earlier_runs(
    rows: &[Position],
    all_series: &[(Series<'_>, Vec<usize>)],
    accounts: &mut [Account],
    client: &Client,
) -> Result<(), Problem> {
    let is_in_doubt = |place: &usize| accounts[*place] == Account::HoldsAnother;
    let in_doubt = Vec::from_iter(all_series.iter().filter(|it| it.1.iter().any(is_in_doubt)));
    let mut issued =
        stream::iter(in_doubt).map(|it| it.0.issued(client)).buffer_unordered(CALLS_AT_ONCE / 8);
    while let Some(legs) = issued.try_next().await? {
        for leg in legs {
            let key = (&leg.sender, &leg.account_name(Posting::Credit), &leg.instrument);
            if let Ok(place) = rows.binary_search_by(|it| it.key().cmp(&key))
                && leg == leg_of(&rows[place])
            {
                accounts[place] = Account::Done;
            }
        }
    }
    Ok(())
}

fn issuers(rows: &[Position]) -> impl Iterator<Item = &Party> {
    rows.chunk_by(|a, b| a.issuer == b.issuer).map(|it| &it[0].issuer)
}

fn leg_of(Position { issuer, owner, instrument, amount, .. }: &Position) -> Leg {
    let transfer = Leg::between(issuer.clone().into(), owner.clone(), instrument.clone(), *amount);
    Leg { kind: LegKind::Issue { contracts: 1 }, ..transfer }
}

/// The state of each position's account, as its issuer's node has it.
async fn accounts(rows: &[Position], client: &Client) -> Result<Vec<Account>, Problem> {
    let mut accounts = vec![Account::Unused; rows.len()];
    for issuer in issuers(rows) {
        let mut pages = client.accounts_ever_used(&Holdings::issued_by(issuer));
        while let Some(page) = once_there_is_room(async || pages.try_next().await).await? {
            for held in page.value {
                let key = (issuer, &held.owner, &held.instrument);
                if let Ok(place) = rows.binary_search_by(|it| it.key().cmp(&key)) {
                    let is_same = (held.amount, held.lots) == (rows[place].amount.get(), 0);
                    accounts[place] = if is_same { Account::Done } else { Account::HoldsAnother };
                }
            }
        }
    }
    Ok(accounts)
}

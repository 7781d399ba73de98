//! Opens the holders' sub-accounts that the file names, and that have never been opened.

use std::collections::BTreeMap;

use client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{AccountName, AccountSetting, AccountState, Offset, Party, Problem};

use super::positions::{Position, Positions};
use super::{CALLS_AT_ONCE, cut_short, once_there_is_room, progress};
use crate::failure::Failure;

/// The earliest position in each sub-account.
type Named<'a> = BTreeMap<&'a AccountName, &'a Position>;

/// It fails with the first line whose account is closed. One that is frozen can be credited.
pub async fn unopened<'a>(
    positions: &'a Positions,
    client: &Client,
) -> Result<Vec<&'a AccountName>, Failure> {
    let mut by_party = BTreeMap::<_, Named>::new();
    for row in positions.rows.iter().filter(|it| it.owner.sub_account.is_some()) {
        let first = by_party.entry(&row.owner.party).or_default().entry(&row.owner).or_insert(row);
        *first = std::cmp::min_by_key(*first, row, |it| it.line);
    }
    let of_party = async |(party, named): (&Party, Named<'a>)| {
        let list = async || client.accounts(party).map_ok(|it| it.value).try_concat().await;
        let listed = once_there_is_room(list).await?.into_iter().map(|it| (it.account, it.state));
        let states = BTreeMap::from_iter(listed);
        let found = named.into_values().map(|it| (it, states.get(&it.owner).copied()));
        Ok::<_, Problem>(Vec::from_iter(found))
    };
    let found = stream::iter(by_party).map(&of_party).buffered(CALLS_AT_ONCE).try_concat().await?;
    let closed = found.iter().filter(|it| it.1 == Some(AccountState::Closed)).map(|it| it.0);
    if let Some(first) = closed.min_by_key(|it| it.line) {
        return Err(positions.error(first, format!("{} is closed. Open it first", first.owner)));
    }
    Ok(found.into_iter().filter(|it| it.1.is_none()).map(|it| &it.0.owner).collect())
}

/// It lifts no freeze that has come since the listing.
pub async fn open(accounts: &[&AccountName], client: &Client) -> Result<(), Failure> {
    let bar = progress("opening accounts for", accounts.len());
    let open = async |name: &&AccountName| {
        let setting = AccountSetting::of_own((*name).clone(), AccountState::Open);
        let call = async || client.set_account_as_of(Offset::ZERO, &setting).await;
        let opened = once_there_is_room(call).await;
        bar.inc(1);
        opened.map(drop).map_err(|it| cut_short(it, format!("{name} could not be opened")))
    };
    stream::iter(accounts).map(Ok).try_for_each_concurrent(4 * CALLS_AT_ONCE, &open).await
}

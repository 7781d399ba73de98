//! The holders' consent: a mandate to receive each position from its issuer, and no more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use client::{Accounts, AsOf, Client, Holdings};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{
    AccountName, Amount, Code, MAX_MANDATE_CHANGES, Mandate, MandateStatus, MandateTerms, Offset,
    Party, Problem, Right,
};

use super::positions::{Position, Positions};
use super::{CALLS_AT_ONCE, accounts, cut_short, once_there_is_room, progress};
use crate::failure::Failure;

const LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

/// What one mandate must cover: all that a party is to get of one instrument, in any of its accounts.
struct Need<'a> {
    /// Of those positions, it has the earliest line.
    first: &'a Position,
    positions: usize,
    amount: Amount,
}

impl Need<'_> {
    fn owner(&self) -> &Party {
        &self.first.owner.party
    }

    fn issuer(&self) -> &Party {
        &self.first.issuer
    }
}

/// In the order of issuer, party and instrument.
fn needs<'a>(rows: impl IntoIterator<Item = &'a Position>) -> Vec<Need<'a>> {
    let mut needs = BTreeMap::<_, Need>::new();
    for row in rows {
        let add = |it: &mut Need<'a>| {
            it.first = std::cmp::min_by_key(it.first, row, |it| it.line);
            it.amount = Amount::new(it.amount.get() + row.amount.get()).unwrap_or(Amount::MAX);
            it.positions += 1;
        };
        let need = needs.entry((&row.issuer, &row.owner.party, &row.instrument)).and_modify(add);
        need.or_insert(Need { first: row, positions: 1, amount: row.amount });
    }
    needs.into_values().collect()
}

fn count(uncovered: &[Uncovered]) -> usize {
    uncovered.iter().map(|it| it.need.positions).sum()
}

/// Returns how many positions needed a mandate. It never replaces one, since that may allow more than this would.
pub async fn give(
    positions: &Positions,
    client: &Client,
    only_checks: bool,
) -> Result<usize, Failure> {
    let all = needs(&positions.rows);
    let list = async |it: &Need| client.mandates(it.owner(), Some(it.issuer())).await;
    let (standing, mut due): (Vec<_>, Vec<_>) =
        uncovered(&all, list).await?.into_iter().partition(|it| it.has_mandate);
    // A mandate under which some positions have been issued needs room only for the others.
    let rest = needs(unused(positions, &standing, client).await?);
    if let Some(it) =
        uncovered(&rest, list).await?.iter().map(|it| it.need.first).min_by_key(|it| it.line)
    {
        let Position { owner: AccountName { party: owner, .. }, issuer, instrument, .. } = it;
        let why = format!(
            "{owner} has given {issuer} a mandate for {instrument} that does not cover this. Widen or revoke it"
        );
        return Err(positions.error(it, why));
    }
    let unopened = accounts::unopened(positions, client).await?;
    if only_checks {
        return Ok(count(&due));
    }
    accounts::open(&unopened, client).await?;
    let (expires_at, bar) = (
        once_there_is_room(async || client.now().await).await?.plus(LIFETIME),
        progress("consenting", count(&due)),
    );
    let grant = async |rows: &[Uncovered]| {
        let mandates =
            Vec::from_iter(rows.iter().map(|Uncovered { need: it, .. }| {
                Mandate {
                    grantee: it.issuer().clone(),
                    instruments: vec![it.first.instrument.clone()],
                    terms: MandateTerms::new(Right::Receive, it.amount, expires_at)
                        .with_total_limit(it.amount),
                }
            }));
        let owner = rows[0].need.owner();
        let as_of = rows.iter().map(|it| it.as_of).min();
        let granted = once_there_is_room(async || {
            client.set_mandates_as_of(as_of, owner, &mandates, &[]).await
        })
        .await
        .map(drop);
        bar.inc(count(rows) as u64);
        granted.map_err(|it| not_given(it, owner))
    };
    // Each change of a grantor's mandates names the one before, so its calls take turns.
    let grant_all = async |rows: &[Uncovered]| {
        stream::iter(rows.chunks(MAX_MANDATE_CHANGES / 10)).map(Ok).try_for_each(&grant).await
    };
    due.sort_by_key(|it| it.need.owner());
    let owners = stream::iter(due.chunk_by(|a, b| a.need.owner() == b.need.owner()));
    owners.map(Ok).try_for_each_concurrent(4 * CALLS_AT_ONCE, &grant_all).await?;
    Ok(count(&due))
}

/// The positions of these needs whose accounts have never held their instrument. No import issues any other.
async fn unused<'a>(
    positions: &'a Positions,
    needs: &[Uncovered<'_>],
    client: &Client,
) -> Result<Vec<&'a Position>, Problem> {
    let wanted =
        BTreeSet::from_iter(needs.iter().map(|it| (it.need.owner(), &it.need.first.instrument)));
    let mut used = BTreeSet::new();
    for owner in BTreeSet::from_iter(wanted.iter().map(|it| it.0)) {
        let mut pages = client.accounts_ever_used(&Holdings::of(owner).in_accounts(Accounts::All));
        while let Some(page) = once_there_is_room(async || pages.try_next().await).await? {
            used.extend(page.value.into_iter().map(|it| (it.owner, it.instrument)));
        }
    }
    let rows =
        positions.rows.iter().filter(|it| wanted.contains(&(&it.owner.party, &it.instrument)));
    Ok(rows.filter(|it| !used.contains(&(it.owner.clone(), it.instrument.clone()))).collect())
}

/// A conflict's own message speaks of one call, and the command may have made many.
fn not_given(mut problem: Problem, owner: &Party) -> Failure {
    if problem.code == Code::IdConflict {
        problem.message =
            "One of its mandates may have been changed or revoked meanwhile. What this \
            command has granted so far stands. Check that you still mean to give the others."
                .into();
    }
    cut_short(problem, format!("{owner} could not consent"))
}

/// As their issuers. It fails with the first line to which the holder has not consented.
pub async fn check(
    positions: &Positions,
    due: &[&Position],
    client: &Client,
) -> Result<(), Failure> {
    let list = async |it: &Need| client.mandates_to_issuer(it.owner(), it.issuer()).await;
    let needs = needs(due.iter().copied());
    let uncovered = uncovered(&needs, list).await?;
    let Some(first) = uncovered.iter().map(|it| it.need.first).min_by_key(|it| it.line) else {
        return Ok(());
    };
    let why = format!(
        "{} has not consented to this position. Positions without consent: {}. Have their holders run `harbourline import --consent`",
        first.owner,
        count(&uncovered)
    );
    Err(positions.error(first, why).with_code(Code::NoMandate.as_str()))
}

/// A need that no mandate covers.
struct Uncovered<'a> {
    need: &'a Need<'a>,
    has_mandate: bool,
    /// The offset of the listing that showed it.
    as_of: Offset,
}

async fn uncovered<'a>(
    rows: &'a [Need<'a>],
    list: impl AsyncFn(&Need) -> Result<AsOf<Vec<MandateStatus>>, Problem>,
) -> Result<Vec<Uncovered<'a>>, Problem> {
    let bar = progress("checking consent", rows.iter().map(|it| it.positions).sum());
    let of_relation = async |rows: &'a [Need<'a>]| {
        let AsOf { offset: as_of, value: listed } =
            once_there_is_room(async || list(&rows[0]).await).await?;
        let each =
            listed.iter().flat_map(|it| it.mandate.instruments.iter().map(move |name| (name, it)));
        let mandates = BTreeMap::from_iter(each);
        bar.inc(rows.iter().map(|it| it.positions as u64).sum());
        let found = rows.iter().map(|it| (it, mandates.get(&it.first.instrument)));
        let lacking =
            found.filter(|(it, mandate)| !mandate.is_some_and(|mandate| covers(mandate, it)));
        Ok(Vec::from_iter(lacking.map(|(need, mandate)| Uncovered {
            need,
            has_mandate: mandate.is_some(),
            as_of,
        })))
    };
    let relations = rows.chunk_by(|a, b| (a.issuer(), a.owner()) == (b.issuer(), b.owner()));
    let relations = relations.filter(|it| it[0].owner() != it[0].issuer());
    stream::iter(relations).map(&of_relation).buffered(CALLS_AT_ONCE).try_concat().await
}

/// Only the holder is shown how much of a mandate has been used.
fn covers(MandateStatus { mandate, used, is_frozen }: &MandateStatus, need: &Need) -> bool {
    let MandateTerms { rights, limit, total_limit, .. } = mandate.terms;
    let total = u128::from(need.amount.get()) + used.map_or(0, |it| u128::from(it.received));
    !is_frozen
        && rights.include(Right::Receive)
        && need.amount <= limit
        && total_limit.is_none_or(|it| total <= it.into())
}

//! A read at a reported offset reflects every commit up to that offset, and no other.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    Balance, Contract, Findings, Found, Read,
    books::{Books, Key, Position},
    findings::report,
    lanes::LastCommits,
};
use crate::trace::{InstrumentId, PartyId, World};

/// `books` must stand at the offset that the read reported.
pub(super) fn check(world: &World, books: &mut Books, read: &Read, findings: &mut Findings) {
    let name = &world[read.party].name;
    let Some(offset) = read.call.offset else {
        report!(findings, IncompleteRecord, "a read of {name} has no offset");
        return;
    };
    if offset < read.at_least || (read.exactly && offset != read.at_least) {
        report!(findings, OffsetWentBack, "{name} asked for {}, and got {offset}", read.at_least);
    }

    let in_scope = |(owner, instrument): Key| {
        let reader = if read.as_issuer { world[instrument].issuer } else { owner };
        reader == read.party && read.instrument.is_none_or(|only| only == instrument)
    };
    let (stray, difference) = match &read.found {
        Found::Offset => (None, None),
        Found::Balances(balances) => (
            balances.iter().map(|it| (it.owner, it.instrument)).find(|&key| !in_scope(key)),
            compare_balances(world, books, read, balances),
        ),
        Found::Contracts { contracts, whole } => (
            contracts.iter().map(|it| (it.owner, it.instrument)).find(|&key| !in_scope(key)),
            compare_contracts(books, read, contracts, *whole),
        ),
    };
    if let Some(key) = stray {
        report!(findings, WrongView, "a read by {name} showed {}", world.describe(key));
    } else if let Some(difference) = difference {
        report!(findings, StaleRead, "{name} read at {offset}: {difference}");
    }
}

/// Amount, contracts, amount in lots, lots.
fn figures(position: &Position) -> [i128; 4] {
    [position.amount, position.contracts, position.amount_in_lots, position.lots]
}

fn compare_balances(
    world: &World,
    books: &Books,
    read: &Read,
    balances: &[Balance],
) -> Option<String> {
    let mut keys = Vec::with_capacity(balances.len());
    for balance in balances {
        let key = (balance.owner, balance.instrument);
        let shown = [balance.amount, balance.contracts, balance.amount_in_lots, balance.lots];
        let expected = books.position(key).map(figures).unwrap_or_default();
        if shown.map(i128::from) != expected {
            return Some(format!(
                "{} has {shown:?} as amount, contracts, amount in lots and lots, but the commits \
                 give {expected:?}",
                world.describe(key)
            ));
        }
        keys.push(key);
    }
    keys.sort_unstable();
    if let Some(pair) = keys.windows(2).find(|pair| pair[0] == pair[1]) {
        return Some(format!("{} is listed twice", world.describe(pair[0])));
    }
    let mut held = books.covered_by(read).filter(|(_, position)| figures(position) != [0; 4]);
    let (missing, _) = held.find(|(key, _)| keys.binary_search(key).is_err())?;
    Some(format!("{} is missing", world.describe(missing)))
}

fn compare_contracts(
    books: &mut Books,
    read: &Read,
    contracts: &[Contract],
    whole: bool,
) -> Option<String> {
    let mut ids = BTreeSet::new();
    for contract in contracts {
        if !books.holds(contract) {
            return Some(format!("no contract {} of {} is live", contract.id, contract.amount));
        }
        if !ids.insert(contract.id) {
            return Some(format!("{} is listed twice", contract.id));
        }
    }
    if !whole {
        return None;
    }
    let shown = (contracts.len() as i128, contracts.iter().map(|it| i128::from(it.amount)).sum());
    let expected = books.covered_by(read).fold((0, 0), |(count, amount), (_, held)| {
        (count + held.contracts + held.lots, amount + held.amount + held.amount_in_lots)
    });
    (shown != expected).then(|| {
        format!("the count and sum of contracts are {shown:?}, but the commits give {expected:?}")
    })
}

/// What a closing read of balances covered, and at which offset.
#[derive(Serialize, Deserialize)]
pub(super) struct Closing((PartyId, bool, Option<InstrumentId>), Option<u64>);

impl Closing {
    pub fn of(read: &Read) -> Option<Self> {
        let scope = (read.party, read.as_issuer, read.instrument);
        matches!(read.found, Found::Balances(_)).then_some(Self(scope, read.call.offset))
    }
}

/// Each closing read is held against the books like any other. This checks that there are enough
/// of them, late enough: then owner and issuer both show what the committed legs add up to.
pub(super) fn check_closing(
    world: &World,
    closings: &[Closing],
    last_commits: &LastCommits,
) -> Findings {
    let is_late =
        |Closing((party, ..), offset): &&Closing| offset.as_ref() >= last_commits.get(party);
    let closed: BTreeSet<_> = closings.iter().filter(is_late).map(|closing| closing.0).collect();

    let mut findings = Findings::default();
    for party in world.party_ids().filter(|&party| !closed.contains(&(party, false, None))) {
        report!(findings, IncompleteRecord, "no closing balances of {}", world[party].name);
    }
    for (id, instrument) in world.instrument_ids().zip(world.instruments()) {
        if ![None, Some(id)].iter().any(|&only| closed.contains(&(instrument.issuer, true, only))) {
            let name = &instrument.name;
            report!(findings, IncompleteRecord, "no closing balances of {name} from its issuer");
        }
    }
    findings
}

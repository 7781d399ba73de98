//! A read at a reported offset reflects every commit up to that offset, and no other.

use std::collections::BTreeSet;

use super::{
    Balance, Contract, Findings, Found, Read, Record,
    books::{Books, Key, Position},
    findings::report,
    streams::History,
};

/// `books` must stand at the offset that the read reported.
pub(super) fn check(record: &Record, books: &Books, read: &Read) -> Findings {
    let mut findings = Findings::default();
    let name = record.name(read.party);
    let Some(offset) = read.call.offset else {
        report!(findings, IncompleteRecord, "a read of {name} has no offset");
        return findings;
    };
    if offset < read.at_least || (read.exactly && offset != read.at_least) {
        report!(findings, OffsetWentBack, "{name} asked for {}, and got {offset}", read.at_least);
    }

    let in_scope = |(owner, instrument): Key| {
        let reader = if read.as_issuer { record.world[instrument].issuer } else { owner };
        reader == read.party && read.instrument.is_none_or(|only| only == instrument)
    };
    let (stray, difference) = match &read.found {
        Found::Offset => (None, None),
        Found::Balances(balances) => (
            balances.iter().map(|it| (it.owner, it.instrument)).find(|&key| !in_scope(key)),
            compare_balances(record, books, read, balances),
        ),
        Found::Contracts { contracts, whole } => (
            contracts.iter().map(|it| (it.owner, it.instrument)).find(|&key| !in_scope(key)),
            compare_contracts(books, read, contracts, *whole),
        ),
    };
    if let Some(key) = stray {
        report!(findings, WrongView, "a read by {name} showed {}", record.position(key));
    } else if let Some(difference) = difference {
        report!(findings, StaleRead, "{name} read at {offset}: {difference}");
    }
    findings
}

/// Amount, contracts, amount in lots, lots.
fn figures(position: &Position) -> [i128; 4] {
    [position.amount, position.contracts, position.amount_in_lots, position.lots]
}

fn compare_balances(
    record: &Record,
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
                record.position(key)
            ));
        }
        keys.push(key);
    }
    keys.sort_unstable();
    if let Some(pair) = keys.windows(2).find(|pair| pair[0] == pair[1]) {
        return Some(format!("{} is listed twice", record.position(pair[0])));
    }
    let mut held = books.covered_by(read).filter(|(_, position)| figures(position) != [0; 4]);
    let (missing, _) = held.find(|(key, _)| keys.binary_search(key).is_err())?;
    Some(format!("{} is missing", record.position(missing)))
}

fn compare_contracts(
    books: &Books,
    read: &Read,
    contracts: &[Contract],
    whole: bool,
) -> Option<String> {
    let mut ids = BTreeSet::new();
    for contract in contracts {
        let position = books.position((contract.owner, contract.instrument));
        if !position.is_some_and(|position| position.live.holds(contract)) {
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

/// Each closing read is held against the books like any other. This checks that there are enough
/// of them, late enough: then owner and issuer both show what the committed legs add up to.
pub(super) fn check_closing(record: &Record, histories: &[History]) -> Findings {
    let mut closed = BTreeSet::new();
    for read in &record.closing {
        let last_commit = histories[read.party.index()].commits().next_back();
        if matches!(read.found, Found::Balances(_))
            && read.call.offset >= last_commit.map(|commit| commit.offset)
        {
            closed.insert((read.party, read.as_issuer, read.instrument));
        }
    }

    let mut findings = Findings::default();
    for party in record.world.party_ids().filter(|&party| !closed.contains(&(party, false, None))) {
        report!(findings, IncompleteRecord, "no closing balances of {}", record.name(party));
    }
    for (id, instrument) in record.world.instrument_ids().zip(record.world.instruments()) {
        if ![None, Some(id)].iter().any(|&only| closed.contains(&(instrument.issuer, true, only))) {
            let name = &instrument.name;
            report!(findings, IncompleteRecord, "no closing balances of {name} from its issuer");
        }
    }
    findings
}

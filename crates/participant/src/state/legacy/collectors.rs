//! Formats 6 and 7 have a row for each seniority, so a sum takes a scan.
//!
//! The upgrade converts none. They move into the [tree](crate::state::collectors) once they are due, a few with each change.

use base::Bound;
use ledger::{Hours, Offset};
use store::{Read, StoreError, Transaction};

use crate::state::collectors::Collectors;
use crate::state::high_needs::changed;
use crate::state::schema::{COLLECTORS, Resource, Seniority};

const MOVED_AT_ONCE: Bound = Bound::allowance(256, 1);

pub fn add(
    db: &mut Transaction,
    resource: &Resource,
    (hours, seniority): (Hours, Seniority),
    need: i128,
) -> Result<(), StoreError> {
    let row = (resource.clone(), hours, seniority);
    match changed(COLLECTORS.get(db, &row)?.unwrap_or_default(), need)? {
        0 => COLLECTORS.delete(db, &row),
        sum => COLLECTORS.put(db, &row, &sum),
    }
    Ok(())
}

/// Moves the row of this place, if there is one.
pub fn move_one(
    db: &mut Transaction,
    resource: &Resource,
    place @ (hours, seniority): (Hours, Seniority),
) -> Result<(), StoreError> {
    let row = (resource.clone(), hours, seniority);
    let Some(sum) = COLLECTORS.get(db, &row)? else { return Ok(()) };
    COLLECTORS.delete(db, &row);
    Collectors(resource).add(db, place, sum.cast_signed())
}

pub fn move_some(db: &mut Transaction, resource: &Resource) -> Result<(), StoreError> {
    let rows = COLLECTORS.with_prefix(db, resource).take(MOVED_AT_ONCE.get());
    let rows = rows.collect::<Result<Vec<_>, _>>()?;
    rows.into_iter().try_for_each(|((_, hours, it), _)| move_one(db, resource, (hours, it)))
}

/// Of the rows that are `open` and come before `due`, which have so much `in_all`. It adds up those ahead of the
/// `split` and the rest in step, and stops with the shorter list.
pub fn ahead_of(
    db: &dyn Read,
    resource: &Resource,
    open: impl Iterator<Item = Hours> + Clone,
    (split, due): (Seniority, Seniority),
    in_all: u128,
) -> Result<u128, StoreError> {
    let needs = |first: Seniority, end: Seniority| {
        open.clone().filter(move |_| first < end).flat_map(move |hours| {
            let [first, end] = [first, end].map(|it| (resource.clone(), hours, it));
            COLLECTORS.scan(db, COLLECTORS.keys_before(&first, &end)).map(|row| row.map(|it| it.1))
        })
    };
    let (mut ahead, mut rest) = (needs((Offset::ZERO, Offset::ZERO), split), needs(split, due));
    let (mut of_ahead, mut of_rest) = (0, 0);
    while let Some(need) = ahead.next().transpose()? {
        let Some(other) = rest.next().transpose()? else {
            return Ok(in_all.saturating_sub(of_rest));
        };
        (of_ahead, of_rest) = (of_ahead + need, of_rest + other);
    }
    Ok(of_ahead)
}

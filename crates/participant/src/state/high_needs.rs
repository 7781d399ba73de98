//! What a party's instructions of high priority keep from its others, summed for each resource.
//!
//! **Invariant:** the sum at an offset is that of the instructions which [block](Rank::blocks) others
//! and which their dates and the calendar allow then. It is a function of the log, so a vote may rest on it.
//!
//! A date that comes writes nothing. Its row is added to the resource's own whenever the core next looks.

use ledger::{Hours, Offset, Window};
use store::{Read, StoreError, Transaction};

use crate::state::context::Context;
#[cfg(doc)]
use crate::state::schema::Rank;
use crate::state::schema::{HIGH_NEEDS, HighNeeds, LATER_HIGH_NEEDS, Resource};

pub fn sum(
    db: &dyn Read,
    context: &Context,
    resource: &Resource,
    now: Offset,
) -> Result<u128, StoreError> {
    if !context.may_have_high_needs {
        return Ok(0);
    }
    let (row, _) = read(db, resource, now)?;
    let open = Hours::ALL.into_iter().filter(|it| context.calendar().is_open(*it, now));
    Ok(open.map(|it| row.due[it as usize]).sum())
}

/// Adds an instruction's need, or takes it away if it is negative.
pub fn add(
    db: &mut Transaction,
    resource: &Resource,
    Window { from, hours }: Window,
    need: i128,
    now: Offset,
) -> Result<(), StoreError> {
    let (mut row, come) = read(db, resource, now)?;
    come.into_iter().for_each(|date| LATER_HIGH_NEEDS.delete(db, &(resource.clone(), date)));
    let key = (resource.clone(), from);
    let is_later = row.through < from;
    let mut sums =
        if is_later { LATER_HIGH_NEEDS.get(db, &key)?.unwrap_or_default() } else { row.due };
    sums[hours as usize] = changed(sums[hours as usize], need)?;
    match (is_later, sums) {
        (false, _) => row.due = sums,
        (true, [0, 0, 0]) => LATER_HIGH_NEEDS.delete(db, &key),
        (true, _) => {
            row.next = Some(row.next.map_or(from, |next| next.min(from)));
            LATER_HIGH_NEEDS.put(db, &key, &sums);
        }
    }
    match (row.due, row.next) {
        ([0, 0, 0], None) => HIGH_NEEDS.delete(db, resource),
        _ => HIGH_NEEDS.put(db, resource, &row),
    }
    Ok(())
}

/// Each need is taken away exactly as its own row says that it was added, so only damage leaves too little.
pub fn changed(sum: u128, need: i128) -> Result<u128, StoreError> {
    sum.checked_add_signed(need)
        .ok_or_else(|| StoreError::Damaged("a need was never counted".into()))
}

/// Moves the dates that have come into the resource's own row, so that no later reader passes them again.
pub fn catch_up(db: &mut Transaction, resource: &Resource, now: Offset) -> Result<(), StoreError> {
    match HIGH_NEEDS.get(db, resource)?.and_then(|it| it.next) {
        Some(next) if next <= now => add(db, resource, Window::default(), 0, now),
        _ => Ok(()),
    }
}

/// The resource's row as of `now`, and the dates that have come since it was written.
fn read(
    db: &dyn Read,
    resource: &Resource,
    now: Offset,
) -> Result<(HighNeeds, Vec<Offset>), StoreError> {
    let (mut row, mut come) = (HIGH_NEEDS.get(db, resource)?.unwrap_or_default(), Vec::new());
    row.through = row.through.max(now);
    if let Some(next) = row.next.take_if(|next| *next <= now) {
        for later in LATER_HIGH_NEEDS.resume(db, resource, Some(&(resource.clone(), next))) {
            let ((_, date), sums) = later?;
            if now < date {
                row.next = Some(date);
                break;
            }
            row.due.iter_mut().zip(sums).for_each(|(due, sum)| *due += sum);
            come.push(date);
        }
    }
    Ok((row, come))
}

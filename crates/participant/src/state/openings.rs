//! The offsets that have stood for each date. Clients give a date as its opening, which governance may move.
//!
//! **Invariant:** an offset stands for at most one date, which is the last that has opened at it.

use ledger::{Calendar, Offset};
use store::{Read, StoreError, Transaction};

use crate::state::schema::{OPENING_DATES, OPENINGS};

/// Notes both openings of each date that either calendar lists.
pub fn note(db: &mut Transaction, old: &Calendar, new: &Calendar) -> Result<(), StoreError> {
    for (date, opening) in old.openings_beside(new).chain(new.openings_beside(old)) {
        let earlier = OPENING_DATES.get(db, &opening)?;
        if earlier == Some(date) {
            continue;
        }
        for changed in earlier.into_iter().chain([date]) {
            let mut openings = OPENINGS.get(db, &changed)?.unwrap_or_default();
            openings.retain(|it| *it != opening);
            openings.extend((changed == date).then_some(opening));
            OPENINGS.put(db, &changed, &openings);
        }
        OPENING_DATES.put(db, &opening, &date);
    }
    Ok(())
}

/// The values of `settle_from` that mean the same as this one, which is among them.
pub fn equivalents(
    db: &dyn Read,
    settle_from: Option<Offset>,
) -> Result<Vec<Option<Offset>>, StoreError> {
    match settle_from.map(|it| OPENING_DATES.get(db, &it)).transpose()?.flatten() {
        Some(date) => Ok(OPENINGS.get(db, &date)?.into_iter().flatten().map(Some).collect()),
        None => Ok(vec![settle_from]),
    }
}

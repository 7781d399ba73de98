//! The offsets that have stood for each date. Clients give a date as its opening or its close, which governance may move.
//!
//! **Invariant:** an offset stands for at most one date, which is the last that has opened at it.
//! A date is named by its midnight in UTC.

use std::collections::BTreeMap;

use ledger::{Calendar, Offset};
use store::{Read, StoreError, Transaction};

use crate::state::schema::{CLOSING_DATES, OPENING_DATES, OPENINGS};

/// Notes both openings of each date that either calendar lists. Returns the offsets that now stand for
/// another date, with the one that they stood for.
pub fn note(
    db: &mut Transaction,
    old: &Calendar,
    new: &Calendar,
) -> Result<BTreeMap<Offset, Offset>, StoreError> {
    let mut taken_over = BTreeMap::new();
    for (date, hours) in old.hours_beside(new) {
        note_opening(db, date, hours.start)?;
    }
    for (date, hours) in new.hours_beside(old) {
        taken_over.extend(note_opening(db, date, hours.start)?.map(|it| (hours.start, it)));
    }
    Ok(taken_over)
}

/// Returns any other date for which the offset has stood until now.
pub fn note_opening(
    db: &mut Transaction,
    date: Offset,
    opening: Offset,
) -> Result<Option<Offset>, StoreError> {
    let earlier = OPENING_DATES.get(db, &opening)?;
    if earlier == Some(date) {
        return Ok(None);
    }
    for changed in earlier.into_iter().chain([date]) {
        let mut openings = OPENINGS.get(db, &changed)?.unwrap_or_default();
        openings.retain(|it| *it != opening);
        openings.extend((changed == date).then_some(opening));
        OPENINGS.put(db, &changed, &openings);
    }
    OPENING_DATES.put(db, &opening, &date);
    Ok(earlier)
}

/// Notes both closes of each date whose close moves. Returns its new close by each that it has had,
/// unless another date was to close there.
pub fn note_closes(
    db: &mut Transaction,
    old: &Calendar,
    new: &Calendar,
) -> Result<BTreeMap<Offset, Offset>, StoreError> {
    let (before, mut moved) = (BTreeMap::from_iter(old.hours_beside(new)), BTreeMap::new());
    for (date, hours) in new.hours_beside(old) {
        if let Some(earlier) = before.get(&date).filter(|it| it.end != hours.end) {
            CLOSING_DATES.put(db, &(earlier.end, date), &());
            CLOSING_DATES.put(db, &(hours.end, date), &());
            moved.insert(date, hours.end);
        }
    }
    let known = CLOSING_DATES.with_prefix(db, &()).map(|row| Ok(row?.0));
    let mut dates = known.collect::<Result<BTreeMap<_, _>, StoreError>>()?;
    dates.extend(before.into_iter().map(|(date, hours)| (hours.end, date)));
    Ok(dates.into_iter().filter_map(|(close, date)| Some((close, *moved.get(&date)?))).collect())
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

/// Whether the two are the same time, or one date has closed at each.
pub fn is_same_deadline(db: &dyn Read, one: Offset, other: Offset) -> Result<bool, StoreError> {
    for row in CLOSING_DATES.with_prefix(db, &one) {
        let ((_, date), ()) = row?;
        if CLOSING_DATES.get(db, &(other, date))?.is_some() {
            return Ok(true);
        }
    }
    Ok(one == other)
}

/// The opening that this `settle_from` stands for under the calendar. A time stands for itself. So does a date
/// that is no longer listed, since it may be listed again, unless the next business day opens sooner.
pub fn present(db: &dyn Read, calendar: &Calendar, from: Offset) -> Result<Offset, StoreError> {
    let Some(date) = OPENING_DATES.get(db, &from)? else { return Ok(from) };
    Ok(calendar.opening_of(date).unwrap_or_else(|gap| from.min(gap.end)))
}

/// The first offset at which a [present] `settle_from` lets a trade settle. That is never on an earlier date.
pub fn earliest(db: &dyn Read, calendar: &Calendar, from: Offset) -> Result<Offset, StoreError> {
    let gap = OPENING_DATES.get(db, &from)?.and_then(|date| calendar.opening_of(date).err());
    Ok(gap.map_or(from, |gap| from.max(gap.start)))
}

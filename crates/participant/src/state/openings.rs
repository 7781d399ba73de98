//! The offsets that stood for each date until format 7, when clients gave a date as its opening or its close.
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

/// Notes both closes of each date whose close moves, and the last of each that is dropped. Returns the new close of
/// a date that has moved or is back by each that it has had, unless another date was to close there.
pub fn note_closes(
    db: &mut Transaction,
    old: &Calendar,
    new: &Calendar,
) -> Result<BTreeMap<Offset, Offset>, StoreError> {
    let [before, after] = [old.hours_beside(new), new.hours_beside(old)]
        .map(|days| BTreeMap::from_iter(days.into_iter().map(|(date, hours)| (date, hours.end))));
    for (date, close) in before.iter().filter(|(date, close)| after.get(date) != Some(close)) {
        CLOSING_DATES.put(db, &(*close, *date), &());
    }
    let known = CLOSING_DATES.with_prefix(db, &()).map(|row| Ok(row?.0));
    let known = known.collect::<Result<Vec<_>, StoreError>>()?;
    let closing = BTreeMap::from_iter(before.iter().map(|(date, close)| (*close, *date)));
    let mut moved = BTreeMap::new();
    for (former, date) in known {
        if let Some(close) = after.get(&date).filter(|it| before.get(&date) != Some(it)) {
            CLOSING_DATES.put(db, &(*close, date), &());
            if closing.get(&former).is_none_or(|it| *it == date) {
                moved.insert(former, *close);
            }
        }
    }
    Ok(moved)
}

/// The dates that have closed at that offset, if their closes have moved.
fn dates_closing_at(db: &dyn Read, close: Offset) -> Result<Vec<Offset>, StoreError> {
    CLOSING_DATES.with_prefix(db, &close).map(|row| Ok(row?.0.1)).collect()
}

/// A date that has closed at each of the two.
fn common_date(db: &dyn Read, one: Offset, other: Offset) -> Result<Option<Offset>, StoreError> {
    let others = dates_closing_at(db, other)?;
    Ok(dates_closing_at(db, one)?.into_iter().rfind(|it| others.contains(it)))
}

/// What the calendar makes of a deadline that was `given`, and that it or an earlier one has `cut`.
pub fn present_deadline(
    db: &dyn Read,
    calendar: &Calendar,
    cut: Offset,
    given: Offset,
) -> Result<Offset, StoreError> {
    let close = common_date(db, cut, given)?.and_then(|date| calendar.close_of(date));
    Ok(close.map_or(cut, |close| close.min(given)))
}

/// Whether a date that was to close at that offset now closes later.
pub fn is_put_off(db: &dyn Read, calendar: &Calendar, close: Offset) -> Result<bool, StoreError> {
    Ok(dates_closing_at(db, close)?.into_iter().any(|date| Some(close) < calendar.close_of(date)))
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

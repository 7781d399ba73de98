//! How the sides of an instruction stood at an earlier offset, for the claims on a coupon.
//!
//! A trade may fail for longer than the party's stream is kept, and that names no side's own date. An offer's
//! instruction has only two sides, and says for itself when it matched.
//!
//! **Invariant:** from [`UNNOTED`] after its filing, every change of an instruction's disagreements is here. So one that
//! is matched promptly and has two sides writes nothing, however long it then waits.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::{Obligation, Obstacle, Offset, Party};
use serde::{Deserialize, Serialize};
use store::{Read, StoreError, Transaction};

use crate::state::schema::{
    Alleged, InstructionKey, InstructionRecord, OfferLink, REVISED_AT, SIDE_HISTORIES,
};

const UNNOTED: Duration = Duration::from_secs(10);
/// Of each kind. Beyond it, the oldest disagreements go, and no more dates are added.
const MAX_ENTRIES: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SideHistory {
    /// The end of the last entry that has gone.
    dropped_until: Offset,
    /// Each with the offset at which it ended. The instruction's record has the present ones.
    disagreements: Vec<(Offset, Vec<Obstacle>)>,
    /// As in [`Obligation::side_dates`].
    dates: Vec<(Offset, Party, Offset)>,
}

fn is_kept((_, key): &InstructionKey, life: &InstructionRecord) -> bool {
    life.term.retries()
        && life.side.is_some()
        && !key.id.as_bytes().starts_with(OfferLink::ID_PREFIX.as_bytes())
        && !ledger::PaymentId::is(&key.id)
}

fn disagreements(obstacles: &[Obstacle]) -> impl Iterator<Item = &Obstacle> {
    obstacles.iter().filter(|it| it.is_disagreement())
}

/// `life` is about to be `waiting_for` these.
pub fn note_obstacles(
    db: &mut Transaction,
    (case, life): (&InstructionKey, &InstructionRecord),
    waiting_for: &[Obstacle],
    now: Offset,
) -> Result<(), StoreError> {
    if now <= life.filed_at.plus(UNNOTED)
        || !is_kept(case, life)
        || disagreements(&life.waiting_for).eq(disagreements(waiting_for))
    {
        return Ok(());
    }
    let mut history = SIDE_HISTORIES.get(db, case)?.unwrap_or_default();
    if history.disagreements.len() == MAX_ENTRIES {
        history.dropped_until = history.disagreements.remove(0).0;
    }
    history.disagreements.push((now, disagreements(&life.waiting_for).cloned().collect()));
    SIDE_HISTORIES.put(db, case, &history);
    Ok(())
}

/// For a trade that has a date. With only one other side, that is the date of every leg.
pub fn note_dates(
    db: &mut Transaction,
    (case, life): (&InstructionKey, &InstructionRecord),
    heard: &BTreeMap<Party, Alleged>,
    now: Offset,
) -> Result<(), StoreError> {
    if heard.len() < 2 || !is_kept(case, life) {
        return Ok(());
    }
    let mut history = SIDE_HISTORIES.get(db, case)?.unwrap_or_default();
    let noted = history.dates.len();
    let others = heard.iter().filter_map(|(side, it)| Some((side, it.timing?.settle_from)));
    for (side, date) in others.chain([(&case.0, life.controls().settle_from)]) {
        let (date, last) =
            (date.unwrap_or_default(), history.dates.iter().rfind(|it| it.1 == *side));
        if last.map(|it| it.2) != Some(date) && history.dates.len() < MAX_ENTRIES {
            history.dates.push((now, side.clone(), date));
        }
    }
    if history.dates.len() > noted {
        SIDE_HISTORIES.put(db, case, &history);
    }
    Ok(())
}

pub fn describe(
    db: &dyn Read,
    (case, life): (&InstructionKey, &InstructionRecord),
    obligation: &mut Obligation,
) -> Result<(), StoreError> {
    let revised_at = is_kept(case, life).then(|| REVISED_AT.get(db, &())).transpose()?;
    let Some(revised_at) = revised_at.flatten() else { return Ok(()) };
    let history = SIDE_HISTORIES.get(db, case)?.unwrap_or_default();
    let mut since = life.filed_at.plus(UNNOTED).max(revised_at).max(history.dropped_until);
    let present = (Offset::MAX, disagreements(&life.waiting_for).cloned().collect());
    for (until, obstacles) in history.disagreements.into_iter().chain([present]) {
        if since < until {
            obligation.disagreements.push((std::mem::replace(&mut since, until), obstacles));
        }
    }
    obligation.side_dates = history.dates;
    Ok(())
}

//! A young trade behaves exactly as one that has grown up.
//!
//! Each stream is replayed by a core that keeps nothing young. That halts if it would not have approved a commit.
//! Its store must then have the same rows, and its parties must have been told the same states at the same offsets.

use std::collections::BTreeMap;

use ledger::{InstructionState, Offset, Party, TradeKey};
use participant::Participant;
use participant::state::schema::{
    CHANGE_COUNTS, CHANGES, EXPIRY_CLOCK, INSTRUCTION_RECORDS, YOUNG,
};
use store::{Read, Row};
use stream::MemberId;

use super::stores::replay_after;
use crate::environment::{Checked, Environment, require};

/// `usual` has read the same stream with youth.
pub fn check(env: &Environment, member: MemberId, usual: &Participant) -> Checked {
    let young = usual.state().snapshot();
    // A young contribution is charged to its allowance only later, and a page of timers has others on it. Under
    // tiny allowances, both show. And the rows of a case that is still young have yet to be written.
    if env.scenario.scale.allowances.is_some()
        || YOUNG.with_prefix(&*young, &()).next().is_some()
        || INSTRUCTION_RECORDS.with_prefix(&*young, &()).next().is_none()
    {
        return Ok(());
    }
    let grown = replay_after(env, member, usual.position(), Participant::forgo_youth)?;
    let grown = grown.state().snapshot();
    let [told, due] = [&young, &grown].map(|db| states(&**db));
    let differs = told.keys().chain(due.keys()).find(|it| told.get(it) != due.get(it));
    if let Some(case) = differs {
        let (told, due) = (told.get(case), due.get(case));
        require!(told == due, "{case:?} was told {told:?}, and without youth {due:?}");
    }
    let [held, due] = [&young, &grown].map(|db| rows(&**db));
    let only_in = |one: &[Row], other: &[Row]| one.iter().find(|row| !other.contains(row)).cloned();
    require!(
        held == due,
        "youth has left {member} with {:?}, and without {:?}",
        only_in(&held, &due),
        only_in(&due, &held)
    );
    Ok(())
}

/// A young case is told of its funds only when it grows up, so this has each change of state, without its obstacles.
fn states(db: &dyn Read) -> BTreeMap<(Party, TradeKey), Vec<(InstructionState, Offset)>> {
    let mut all = BTreeMap::<_, Vec<(InstructionState, Offset)>>::new();
    for row in CHANGES.with_prefix(db, &()) {
        let ((party, _), change) = row.expect("memory does not fail");
        let states = all.entry((party, change.key)).or_default();
        if states.last().is_none_or(|(last, _)| *last != change.state) {
            states.push((change.state, change.offset));
        }
    }
    all
}

fn rows(db: &dyn Read) -> Vec<Row> {
    let rows = db.scan(vec![]..vec![backup::OWN_ROWS]).map(|it| it.expect("memory does not fail"));
    let apart = [CHANGES.tag(), CHANGE_COUNTS.tag(), EXPIRY_CLOCK.tag()];
    rows.filter(|(key, _)| !apart.contains(&key[0])).collect()
}

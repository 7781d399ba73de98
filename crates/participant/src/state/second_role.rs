//! The revision of a second role that has changed none of the terms in force.
//!
//! An amendment that names an earlier revision must not undo that role, so it counts as one. But a revision is stored among
//! the controls, and an open row with controls settles by a longer way. So it is written only when the row is amended or ends.

use ledger::Offset;
use store::{Read, StoreError};

use crate::state::change_log::Changeable;
use crate::state::schema::{DEADLINES, InstructionKey, InstructionRecord, REVISED_AT, Role};

/// Adds that revision to a `life` as it is stored. Returns when the role was given, if there was one to add.
pub fn count_revision(
    db: &dyn Read,
    case: &InstructionKey,
    life: &mut InstructionRecord,
) -> Result<Option<Offset>, StoreError> {
    if !life.has_both_roles() || !life.term.retries() {
        return Ok(None);
    }
    let given_at =
        |role| DEADLINES.get(db, &(case.clone(), role)).map(|it| it.map(|it| it.given_at));
    let Some(as_side) = given_at(Role::Side)? else { return Ok(None) };
    let Some(second) = given_at(Role::Submitter)?.filter(|it| *it != as_side) else {
        return Ok(None);
    };
    let second = second.max(as_side);
    let last_change = Changeable::instruction(&case.0, &case.1).last_change(db)?;
    if last_change.is_some_and(|(at, _)| second <= at)
        || REVISED_AT.get(db, &())?.is_none_or(|at| second <= at)
    {
        return Ok(None);
    }
    let controls = &mut life.control.get_or_insert_default().controls;
    controls.revision = controls.revision.saturating_add(1);
    Ok(Some(second))
}

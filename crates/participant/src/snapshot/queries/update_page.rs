//! One batch of a party's stream: its updates, its allegements and its instructions' changes, all
//! complete through one offset.

use ledger::{Allegement, InstructionChange, Offset, Party, Update};
use store::StoreError;

use crate::snapshot::queries::instructions::{BATCH_BYTES, allegement, rough_bytes};
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::pool::first_where;
use crate::state::schema::{
    ALLEGED_AT, ALLEGEMENTS, CHANGE_COUNTS, CHANGES, CHANGES_PRUNED, LAST_ALLEGED_AT,
};

/// A batch ends with the offset at which it has this many changes.
const BATCH_CHANGES: usize = 2048;

/// What a client wants to be told beside its updates.
#[derive(Clone, Copy)]
pub struct Subscription {
    pub allegements: bool,
    pub instructions: bool,
}

pub struct UpdatePage {
    pub updates: Vec<Update>,
    pub allegements: Vec<Allegement>,
    pub instructions: Vec<InstructionChange>,
    pub through: Offset,
}

impl LedgerSnapshot<'_> {
    pub fn news(&self, party: &Party, after: Offset, wanted: Subscription) -> Answer<UpdatePage> {
        let (mut updates, mut through) = self.updates(party, after)?;
        let (mut allegements, mut instructions) = (Vec::new(), Vec::new());
        if wanted.instructions {
            (instructions, through) = self.changes(party, after, through)?;
        }
        if wanted.allegements {
            (allegements, through) = self.allegements(party, after, through)?;
        }
        updates.retain(|it| it.offset <= through);
        instructions.retain(|it| it.offset <= through);
        Ok(UpdatePage { updates, allegements, instructions, through })
    }

    /// Those after `after`, and the offset, `through` at most, up to which they are complete. It
    /// searches from the newest, so a client that keeps up costs a few point reads.
    fn changes(
        &self,
        party: &Party,
        after: Offset,
        through: Offset,
    ) -> Answer<(Vec<InstructionChange>, Offset)> {
        let (pruned, earliest) = CHANGES_PRUNED.get(self.db, party)?.unwrap_or_default();
        if after < earliest {
            return Err(self.context.history_pruned(earliest.max(self.own_horizon)).into());
        }
        let read = |number| {
            let change = CHANGES.get(self.db, &(party.clone(), number))?;
            change.ok_or_else(|| StoreError::Damaged("an instruction's change is gone".into()))
        };
        let end = CHANGE_COUNTS.get(self.db, party)?.unwrap_or_default();
        let mut found = Vec::<InstructionChange>::new();
        for number in first_where(pruned..end, |it| Ok(read(it)?.offset > after))?..end {
            let change = read(number)?;
            if change.offset <= self.own_horizon {
                return Err(self.context.history_pruned(self.own_horizon).into());
            }
            match found.last().map(|last| last.offset) {
                _ if through < change.offset => break,
                Some(reached) if found.len() >= BATCH_CHANGES && reached < change.offset => {
                    return Ok((found, reached));
                }
                _ => found.push(change),
            }
        }
        Ok((found, through))
    }

    /// Those that arrived or were withdrawn after `after`, and the offset, `through` at most, up to
    /// which they are complete.
    pub fn allegements(
        &self,
        party: &Party,
        after: Offset,
        through: Offset,
    ) -> Answer<(Vec<Allegement>, Offset)> {
        let (mut found, mut bytes) = (Vec::new(), 0);
        if LAST_ALLEGED_AT.get(self.db, party)?.is_none_or(|last| last <= after) || through <= after
        {
            return Ok((found, through));
        }
        let (first, last) = ((party.clone(), Offset(after.0 + 1)), (party.clone(), through));
        let mut reached = after;
        for row in ALLEGED_AT.between(self.db, &first, &last) {
            let (((_, at), key, from), ()) = row?;
            if bytes >= BATCH_BYTES && reached < at {
                return Ok((found, reached));
            }
            let alleged =
                ALLEGEMENTS.get(self.db, &((party.clone(), key.clone()), from.clone()))?;
            let alleged = alleged.ok_or(StoreError::Damaged("an allegement is gone".into()))?;
            (reached, bytes) = (at, bytes + rough_bytes(&alleged.legs));
            found.push(allegement(key, from, alleged));
        }
        Ok((found, through))
    }
}

//! The one row of a *young* case, which stands for all the rows that the case would otherwise have.
//!
//! Most instructions settle within milliseconds, and need no waitlist, allegement or deadline meanwhile. So the core
//! only [collects](crate::core::instruction::youth) what the log says of a plain one, until it settles or grows up.
//!
//! **Invariant: no reader can tell.** A case has either this row or rows of the [`CaseTable`]s, and each of those
//! answers from this one.

use std::collections::BTreeMap;
use std::ops::Deref;

use ledger::{Deadline, Instruction, Offset, Party, Term, TradeKey};
use seal::Contribution;
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};

use crate::state::schema::{InstructionKey, InstructionRecord, Kept, OfferLink, Role, YOUNG};
use crate::state::table::{Key, Row, Table};

#[derive(Clone, Serialize, Deserialize)]
pub struct Young {
    /// At the latest.
    pub grows_up_at: Offset,
    /// If the party is the id's submitter: the sides' contributions, each with when it came.
    pub given: Vec<(Contribution, Offset)>,
    /// What the party has given, in the one notice that it has sent. The record must stay last in the row.
    pub own: Option<(Option<Instruction>, InstructionRecord)>,
}

/// Whether something with this id and this end may be young `now`.
pub fn suits(key: &TradeKey, end: Offset, now: Offset) -> bool {
    now < end && !key.id.as_str().starts_with(OfferLink::ID_PREFIX)
}

/// The case of the id's submitter, which has the contributions.
pub fn coordinators(key: &TradeKey) -> InstructionKey {
    (key.submitter.clone(), key.clone())
}

/// Whether a contribution has yet to lapse, and is for that kind of term.
pub fn serves(given: &Contribution, term: Term, now: Offset) -> bool {
    now < given.expires_at && given.release.is_some() == term.retries()
}

/// A table whose rows a young case has in its own. Its writes and scans are those of the `stored` rows.
pub struct CaseTable<K, V> {
    pub stored: Table<K, V>,
    of_young: fn(&dyn Read, &K) -> Result<Option<V>, StoreError>,
}

impl<K: Key, V: Row> CaseTable<K, V> {
    pub const fn of(
        stored: Table<K, V>,
        of_young: fn(&dyn Read, &K) -> Result<Option<V>, StoreError>,
    ) -> Self {
        Self { stored, of_young }
    }

    pub const fn tag(&self) -> u8 {
        self.stored.tag()
    }

    pub fn get(&self, db: &dyn Read, key: &K) -> Result<Option<V>, StoreError> {
        self.stored.get(db, key)?.map_or_else(|| (self.of_young)(db, key), |row| Ok(Some(row)))
    }
}

impl<K, V> Deref for CaseTable<K, V> {
    type Target = Table<K, V>;

    fn deref(&self) -> &Table<K, V> {
        &self.stored
    }
}

pub(super) fn life(
    db: &dyn Read,
    case: &InstructionKey,
) -> Result<Option<InstructionRecord>, StoreError> {
    Ok(YOUNG.get(db, case)?.and_then(|it| it.own).map(|(_, life)| life))
}

pub(super) fn side(
    db: &dyn Read,
    case: &InstructionKey,
) -> Result<Option<Option<Instruction>>, StoreError> {
    Ok(YOUNG.get(db, case)?.and_then(|it| it.own).map(|(side, _)| side))
}

/// Both roles came in one notice.
pub(super) fn deadline(
    db: &dyn Read,
    (case, _): &(InstructionKey, Role),
) -> Result<Option<Deadline>, StoreError> {
    let life = life(db, case)?.filter(InstructionRecord::has_both_roles);
    Ok(life.map(|it| Deadline { at: it.term.end(), given_at: it.filed_at }))
}

/// It has its parcels.
pub(crate) fn contribution(
    db: &dyn Read,
    (key, side): &(TradeKey, Party),
) -> Result<Option<Contribution>, StoreError> {
    let mut all = YOUNG.get(db, &coordinators(key))?.into_iter().flat_map(|it| it.given);
    Ok(all.find(|(it, _)| it.party == *side).map(|(it, _)| it))
}

pub(super) fn contributors(
    db: &dyn Read,
    key: &TradeKey,
) -> Result<Option<BTreeMap<Party, Kept>>, StoreError> {
    let all = YOUNG.get(db, &coordinators(key))?.map(|it| it.given).filter(|it| !it.is_empty());
    let kept = |(it, _): (Contribution, _)| (it.party, Kept { until: it.expires_at, charge: 0 });
    Ok(all.map(|all| all.into_iter().map(kept).collect()))
}

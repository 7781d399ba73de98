//! Pruning: a sweep finds the history that is older than its *horizon*, a little at a time, and the
//! core removes it together with a later batch.
//!
//! Updates are most of it, and are not even read. The core only moves each party's mark, and the store
//! then [discards](store::LsmStore::discard) the files that hold what is [behind it](pruned_keys).
//!
//! **Invariant:** pruning changes no vote and no commit, so replicas may prune at different moments,
//! or not at all. It holds because the core reads none of what goes: updates, proofs, undo rows, contracts
//! behind the front of their queue, changes, and the legs of instructions that have ended.
//!
//! **Why a sweep may look at an old snapshot:** history up to the horizon never changes.
//!
//! **Why no answer is silently incomplete:** each write that removes something also moves the mark
//! before which the desk refuses to read. A trade's record and outcome are never removed, and nor is
//! the state of an instruction.

use std::num::NonZero;
use std::ops::Range;
use std::time::Duration;

use ledger::{InstructionChange, InstructionState, Offset, Party};
use store::{Read, StoreError, Transaction};

use crate::pool;
use crate::schema::{
    Account, CHANGES, CHANGES_PRUNED, CONTRACTS, DIRECTORY, HOLDINGS, HORIZON, INSTRUCTIONS,
    LATEST_UPDATES, POSITION, PRUNED_THROUGH, UNDO, UPDATES,
};

/// About what a row that is deleted takes of a disk.
const SMALL_ROW_BYTES: u64 = 32;

/// One pass over a store.
pub struct Sweep {
    horizon: Offset,
    parties: Vec<Party>,
    stage: Stage,
}

/// Each with where it carries on.
enum Stage {
    Updates {
        party: usize,
    },
    /// With a place up to which that account's contracts have been dealt with.
    Contracts(Option<(Account, u64)>),
    Undo(Option<(Account, Offset)>),
    Changes {
        party: usize,
        number: u64,
    },
    Done,
}

/// What one step found. The core must be given a sweep's in order, and may be spared only those
/// that remove nothing.
#[derive(Default)]
pub struct Pruning {
    horizon: Offset,
    /// The offset of the last of a party's updates that is to go.
    updates: Option<(Party, Offset)>,
    contracts: Vec<(Account, u64)>,
    undo: Vec<(Account, Offset)>,
    /// Of one party, oldest first.
    changes: Vec<((Party, u64), InstructionChange)>,
}

impl Sweep {
    /// Keeps the last `history` before what the store has read, or before `now` if that is earlier.
    /// So it takes two wrong clocks, the sequencer's and the node's, to prune too much.
    pub fn begin(db: &dyn Read, now: Offset, history: Duration) -> Result<Self, StoreError> {
        let mut sweep = Self { horizon: Offset::ZERO, parties: Vec::new(), stage: Stage::Done };
        let Some((me, position)) = POSITION.get(db, &())? else { return Ok(sweep) };
        let history_us = u64::try_from(history.as_micros()).unwrap_or(u64::MAX);
        let horizon = Offset(position.offset.min(now).0.saturating_sub(history_us));
        sweep.horizon = horizon.max(HORIZON.get(db, &())?.unwrap_or_default());
        let directory = DIRECTORY.get(db, &())?.unwrap_or_default();
        let hosted = directory.parties.iter().filter(|(_, host)| **host == me);
        sweep.parties.extend(hosted.map(|(party, _)| party.clone()));
        sweep.stage = Stage::Updates { party: 0 };
        Ok(sweep)
    }

    /// Looks at about `rows` rows of a snapshot that is no older than the last. `None` at the end.
    pub fn step(
        &mut self,
        db: &dyn Read,
        rows: NonZero<usize>,
    ) -> Result<Option<Pruning>, StoreError> {
        let (horizon, rows) = (self.horizon, rows.get());
        let mut found = Pruning { horizon, ..Pruning::default() };
        self.stage = match &self.stage {
            &Stage::Updates { party } => match self.parties.get(party) {
                None => Stage::Contracts(None),
                Some(name) => {
                    found.find_updates(db, name)?;
                    Stage::Updates { party: party + 1 }
                }
            },
            Stage::Contracts(from) => match found.find_contracts(db, from.as_ref(), rows)? {
                None => Stage::Undo(None),
                next => Stage::Contracts(next),
            },
            Stage::Undo(from) => {
                let scan = UNDO.resume(db, &(), from.as_ref());
                match sift(scan, rows, &mut found.undo, |(_, at), _| *at <= horizon)? {
                    None => Stage::Changes { party: 0, number: 0 },
                    next => Stage::Undo(next),
                }
            }
            &Stage::Changes { party, number } => match self.parties.get(party) {
                None => Stage::Done,
                Some(name) => match found.find_changes(db, name, number, rows)? {
                    Some(number) => Stage::Changes { party, number },
                    None => Stage::Changes { party: party + 1, number: 0 },
                },
            },
            Stage::Done => return Ok(None),
        };
        Ok(Some(found))
    }
}

/// The keys that nobody reads any more, though their rows have not been deleted. They ascend.
pub fn pruned_keys(db: &dyn Read) -> Result<Vec<Range<Vec<u8>>>, StoreError> {
    let keys = |(party, through): (Party, Offset)| UPDATES.keys(&party, &(party.clone(), through));
    PRUNED_THROUGH.with_prefix(db, &()).map(|row| row.map(keys)).collect()
}

/// Collects the keys of the stale among the first `rows`, and returns the key that comes next.
fn sift<K, V>(
    scan: impl Iterator<Item = Result<(K, V), StoreError>>,
    rows: usize,
    stale: &mut Vec<K>,
    is_stale: impl Fn(&K, &V) -> bool,
) -> Result<Option<K>, StoreError> {
    for (seen, row) in scan.enumerate() {
        let (key, value) = row?;
        if seen == rows {
            return Ok(Some(key));
        }
        if is_stale(&key, &value) {
            stale.push(key);
        }
    }
    Ok(None)
}

impl Pruning {
    pub fn is_empty(&self) -> bool {
        self.updates.is_none() && self.deleted_bytes() == 0
    }

    /// About how much it deletes row by row.
    pub fn deleted_bytes(&self) -> u64 {
        let rows = self.contracts.len() + self.undo.len() + self.changes.len();
        SMALL_ROW_BYTES * rows as u64
    }

    /// Steps back from the first update after the horizon, so that none before it is read.
    fn find_updates(&mut self, db: &dyn Read, party: &Party) -> Result<(), StoreError> {
        let after = (party.clone(), Offset(self.horizon.0.saturating_add(1)));
        let mut last = match UPDATES.between(db, &after, party).next().transpose()? {
            Some(((_, place), _)) => Some(place),
            None => LATEST_UPDATES.get(db, party)?,
        };
        while let Some(place) = last.filter(|it| it.offset > self.horizon) {
            let entry = UPDATES.get(db, &(party.clone(), place))?;
            let lost = || StoreError::Damaged("an update after the horizon is gone".into());
            last = entry.ok_or_else(lost)?.previous(place);
        }
        let pruned = PRUNED_THROUGH.get(db, party)?;
        self.updates =
            last.filter(|it| pruned < Some(it.offset)).map(|it| (party.clone(), it.offset));
        Ok(())
    }

    /// Returns the number from which there may be more.
    fn find_changes(
        &mut self,
        db: &dyn Read,
        party: &Party,
        from: u64,
        rows: usize,
    ) -> Result<Option<u64>, StoreError> {
        let from = from.max(CHANGES_PRUNED.get(db, party)?.map_or(0, |(count, _)| count));
        for row in CHANGES.between(db, &(party.clone(), from), party).take(rows) {
            let (key, change) = row?;
            if self.horizon < change.offset {
                break;
            }
            self.changes.push((key, change));
        }
        Ok((self.changes.len() == rows).then(|| from + rows as u64))
    }

    /// An account's contracts go oldest first, so those that are left are always one range.
    fn find_contracts(
        &mut self,
        db: &dyn Read,
        from: Option<&(Account, u64)>,
        rows: usize,
    ) -> Result<Option<(Account, u64)>, StoreError> {
        let mut left = rows;
        for row in HOLDINGS.resume(db, &(), from.map(|(account, _)| account)) {
            let (account, holding) = row?;
            let done = from.filter(|(it, _)| *it == account).map_or(0, |(_, place)| *place);
            let front = pool::holding_at(db, &account, holding, self.horizon)?.front;
            // A span stays until the last of its contracts can go.
            let end = pool::find(db, &account, front)?.map_or(front, |(start, _)| start);
            let is_stored = |place| Ok(pool::find(db, &account, place)?.is_some());
            let mut place = pool::first_where(done..end, is_stored)?;
            if place < end {
                let (first, last) = ((account.clone(), place), (account.clone(), end - 1));
                let scan = CONTRACTS.between(db, &first, &last);
                let before = self.contracts.len();
                place =
                    sift(scan, left, &mut self.contracts, |_, _| true)?.map_or(end, |key| key.1);
                left -= self.contracts.len() - before;
            }
            if place < end || left == 0 {
                return Ok(Some((account, place)));
            }
            left -= 1;
        }
        Ok(None)
    }

    /// For the one writer, whose state may be far ahead of the snapshot that the sweep saw.
    pub fn carry_out(self, db: &mut Transaction) -> Result<(), StoreError> {
        if HORIZON.get(db, &())?.unwrap_or_default() < self.horizon {
            HORIZON.put(db, &(), &self.horizon);
        }
        if let Some((party, through)) = &self.updates
            && PRUNED_THROUGH.get(db, party)? < Some(*through)
        {
            PRUNED_THROUGH.put(db, party, through);
        }
        self.undo.iter().for_each(|key| UNDO.delete(db, key));
        self.contracts.iter().for_each(|key| CONTRACTS.delete(db, key));
        if let Some(((party, number), last)) = self.changes.last() {
            let mark =
                CHANGES_PRUNED.get(db, party)?.unwrap_or_default().max((number + 1, last.offset));
            CHANGES_PRUNED.put(db, party, &mark);
        }
        for (key, change) in self.changes {
            CHANGES.delete(db, &key);
            if change.state.is_final() && change.state != InstructionState::Settled {
                INSTRUCTIONS.delete(db, &(key.0, change.key));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Amount, ContractId, TradeKey};
    use store::{MemoryStore, Store};
    use stream::{MemberId, Position};

    use super::*;
    use crate::schema::Holding;

    /// All the steps of a sweep to that horizon, none of which has been carried out.
    fn find(db: &mut Transaction, horizon: Offset, rows: usize) -> Vec<Pruning> {
        let position = Position { offset: horizon, ..Position::default() };
        POSITION.put(db, &(), &(MemberId::FIRST_PARTICIPANT, position));
        let mut sweep = Sweep::begin(db, Offset(u64::MAX), Duration::ZERO).unwrap();
        std::iter::from_fn(|| sweep.step(db, NonZero::new(rows).unwrap()).unwrap()).collect()
    }

    #[test]
    fn an_instructions_legs_go_with_the_change_that_ended_it_and_no_sooner() {
        let (store, party) = (MemoryStore::default(), "a".parse::<Party>().unwrap());
        let mut db = Transaction::new(store.snapshot());
        let (pending, expired) = (InstructionState::Pending, InstructionState::Expired);
        let changes = [("open", pending, 98), ("old", expired, 100), ("recent", expired, 101)];
        for (number, (id, state, at)) in (0..).zip(changes) {
            let key = TradeKey { submitter: party.clone(), id: id.parse().unwrap() };
            INSTRUCTIONS.put(&mut db, &(party.clone(), key.clone()), &None);
            let change =
                InstructionChange { offset: Offset(at), key, state, waiting_for: Vec::new() };
            CHANGES.put(&mut db, &(party.clone(), number), &change);
        }
        let parties = [(party.clone(), MemberId::FIRST_PARTICIPANT)].into_iter().collect();
        DIRECTORY.put(&mut db, &(), &seal::Directory { parties, ..Default::default() });
        find(&mut db, Offset(100), 1).into_iter().for_each(|it| it.carry_out(&mut db).unwrap());
        let left = INSTRUCTIONS.with_prefix(&db, &()).map(|row| row.unwrap().0.1.id.to_string());
        assert_eq!(Vec::from_iter(left), ["open", "recent"]);
        assert_eq!(CHANGES_PRUNED.get(&db, &party), Ok(Some((2, Offset(100)))));
    }

    #[test]
    fn consumed_contracts_go_in_bounded_steps_and_those_live_at_the_horizon_stay() {
        let store = MemoryStore::default();
        let mut db = Transaction::new(store.snapshot());
        let account: Account = ("a".parse().unwrap(), "EUR".parse().unwrap());
        let mut holding = Holding::default();
        for (at, paid, received) in [(10, 0, 1_000), (100, 700, 1), (101, 200, 1)] {
            let (offset, front) = (Offset(at), holding.front);
            if paid > 0 {
                pool::consume(|place| pool::row(&db, &account, place), &mut holding, paid).unwrap();
            }
            let ids = (0..received).map(|serial| ContractId { offset, leg: 1, serial });
            for id in ids {
                pool::append(
                    &mut db,
                    &account,
                    &mut holding,
                    front,
                    id,
                    Amount::new(1).unwrap(),
                    1,
                );
            }
            holding.changed_at = offset;
        }
        HOLDINGS.put(&mut db, &account, &holding);

        for pruning in find(&mut db, Offset(100), 64) {
            assert!(pruning.deleted_bytes() <= 64 * SMALL_ROW_BYTES);
            pruning.carry_out(&mut db).unwrap();
        }
        let left = CONTRACTS.with_prefix(&db, &()).map(|row| row.unwrap().0.1);
        assert!(left.eq(700..1_002));
        let then = pool::holding_at(&db, &account, holding, Offset(100)).unwrap();
        assert_eq!((then.pooled.amount, then.pooled.contracts), (301, 301));
    }
}

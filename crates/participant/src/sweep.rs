//! Pruning by low-water marks: a sweep finds how much history is older than its *horizon*, and the core
//! moves the marks together with a later batch. The store then [discards](store::LsmStore::discard)
//! the files that hold what is [behind them](pruned_keys).
//!
//! So history leaves no tombstones, and no id or live contract is merged again because it has gone.
//!
//! **Invariant:** pruning changes no vote and no commit, so replicas may prune at different moments,
//! or not at all. It holds because the core reads none of what goes: updates, proofs, undo rows, contracts
//! behind the front of their queue, changes, and the legs of instructions that have ended.
//!
//! **Why a sweep may look at an old snapshot:** history up to the horizon never changes.
//!
//! **Why no answer is silently incomplete:** each write that removes something also moves the mark
//! before which the ledger snapshot refuses to read. A trade's record and outcome are never removed, and nor is
//! the state of an instruction.

use std::num::NonZero;
use std::ops::Range;
use std::time::Duration;

use ledger::{Account, EventKind, InstructionChange, InstructionState, Offset, Party};
use store::progress::Periods;
use store::{Read, StoreError, Transaction};

use crate::state::changes::{Change, ChangeKey};
use crate::state::pool;
use crate::state::schema::{
    CHANGES, CONTRACTS, EARLIER_OFFER_CHANGES, EVENTS, EventRecord, HOLDINGS, HORIZON, Holding,
    INSTRUCTIONS, LATEST_UPDATES, OFFER_CHANGES, OWN_EVENTS, PERIODS, POSITION, PRUNED_THROUGH,
    StoredOfferChange, UNDO, UPDATES, hosted_parties,
};
use crate::state::table::{Row, Table};

/// One pass over a store.
pub struct Sweep {
    horizon: Offset,
    parties: Vec<Party>,
    stage: Stage,
}

/// Each with where it carries on.
enum Stage {
    Updates { party: usize },
    Changes { party: usize, number: u64 },
    OfferChanges { party: usize, number: u64 },
    Done,
}

/// What one step found. The core must be given a sweep's in order, and may be spared only those
/// that remove nothing.
#[derive(Default)]
pub struct Pruning {
    horizon: Offset,
    /// The offset of the last of a party's updates that is to go.
    updates: Option<(Party, Offset)>,
    /// Of one party, oldest first.
    changes: OldChanges<InstructionChange>,
    offer_changes: OldChanges<StoredOfferChange>,
    periods: Option<Periods>,
}

type OldChanges<C> = Vec<(ChangeKey, C)>;

impl Sweep {
    /// Keeps the last `history` before what the store has read, or before `now` if that is earlier.
    /// So it takes two wrong clocks, the sequencer's and the node's, to prune too much.
    pub fn begin(db: &dyn Read, now: Offset, history: Duration) -> Result<Self, StoreError> {
        let mut sweep = Self { horizon: Offset::ZERO, parties: Vec::new(), stage: Stage::Done };
        let Some((me, position)) = POSITION.get(db, &())? else { return Ok(sweep) };
        let history_us = u64::try_from(history.as_micros()).unwrap_or(u64::MAX);
        let horizon = Offset(position.offset.min(now).0.saturating_sub(history_us));
        let horizon = spare_registers(db, horizon)?;
        sweep.horizon = horizon.max(HORIZON.get(db, &())?.unwrap_or_default());
        sweep.parties = hosted_parties(db, me)?;
        sweep.stage = Stage::Updates { party: 0 };
        Ok(sweep)
    }

    pub fn horizon(&self) -> Offset {
        self.horizon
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
                None => Stage::Changes { party: 0, number: 0 },
                Some(name) => {
                    found.find_updates(db, name)?;
                    Stage::Updates { party: party + 1 }
                }
            },
            &Stage::Changes { party, number } => match self.parties.get(party) {
                None => Stage::OfferChanges { party: 0, number: 0 },
                Some(name) => {
                    match self.find_changes(db, (name, number), rows, &mut found.changes)? {
                        Some(number) => Stage::Changes { party, number },
                        None => Stage::Changes { party: party + 1, number: 0 },
                    }
                }
            },
            &Stage::OfferChanges { party, number } => match self.parties.get(party) {
                None => Stage::Done,
                Some(name) => {
                    match self.find_changes(db, (name, number), rows, &mut found.offer_changes)? {
                        Some(number) => Stage::OfferChanges { party, number },
                        None => Stage::OfferChanges { party: party + 1, number: 0 },
                    }
                }
            },
            Stage::Done => return Ok(None),
        };
        Ok(Some(found))
    }

    /// Returns the number from which there may be more.
    fn find_changes<C: Change>(
        &self,
        db: &dyn Read,
        (party, from): (&Party, u64),
        rows: usize,
        found: &mut OldChanges<C>,
    ) -> Result<Option<u64>, StoreError> {
        let from = from.max(C::PRUNED.get(db, party)?.map_or(0, |(count, _)| count));
        let first = (party.clone(), from);
        if C::get(db, &first)?.is_none() {
            return Ok(None);
        }
        for row in C::scan(db, &first).take(rows) {
            let (key, change) = row?;
            if self.horizon < change.offset() {
                break;
            }
            found.push((key, change));
        }
        Ok((found.len() == rows).then(|| from + rows as u64))
    }
}

/// Holds the `horizon` at the `record_at` of any coupon whose register may yet be read. A rewind can undo a last page too.
fn spare_registers(db: &dyn Read, horizon: Offset) -> Result<Offset, StoreError> {
    let mut spared = horizon;
    for row in OWN_EVENTS.with_prefix(db, &()) {
        let (key, own) = row?;
        if own.filed_at.is_none_or(|at| horizon < at)
            && let Some(EventRecord { event, cancelled_at, .. }) = EVENTS.get(db, &key)?
            && event.kind == EventKind::Coupon
            && cancelled_at.is_none_or(|at| horizon < at)
        {
            spared = spared.min(event.payout.record_at);
        }
    }
    Ok(spared)
}

fn pruned_changes<C: Change, R: Row>(
    db: &dyn Read,
    rows: Table<ChangeKey, R>,
) -> impl Iterator<Item = Result<Range<Vec<u8>>, StoreError>> {
    C::PRUNED.with_prefix(db, &()).map(move |row| {
        row.map(|(party, (count, _))| rows.keys_before(&party, &(party.clone(), count)))
    })
}

fn mark_pruned<C: Change>(db: &mut Transaction, changes: &OldChanges<C>) -> Result<(), StoreError> {
    if let Some(((party, number), last)) = changes.last() {
        let mark = C::PRUNED.get(db, party)?.unwrap_or_default().max((number + 1, last.offset()));
        C::PRUNED.put(db, party, &mark);
    }
    Ok(())
}

/// The keys that nobody reads any more, though some of their rows may be left. They ascend.
pub fn pruned_keys(db: &dyn Read) -> impl Iterator<Item = Result<Range<Vec<u8>>, StoreError>> {
    let accounts = move || {
        HORIZON.with_prefix(db, &()).flat_map(move |horizon| {
            HOLDINGS
                .with_prefix(db, &())
                .map(move |row| Ok::<_, StoreError>((row?, horizon.clone()?.1)))
        })
    };
    let undo = accounts().map(|row| {
        row.map(|((account, _), horizon)| UNDO.keys(&account, &(account.clone(), horizon)))
    });
    let contracts = accounts().filter_map(|row| {
        let keys = |((account, now), horizon)| consumed_keys(db, account, now, horizon);
        row.and_then(keys).transpose()
    });
    let changes = pruned_changes::<InstructionChange, _>(db, CHANGES);
    let updates = PRUNED_THROUGH
        .with_prefix(db, &())
        .map(|row| row.map(|(party, through)| UPDATES.keys(&party, &(party.clone(), through))));
    let pages = HORIZON
        .with_prefix(db, &())
        .map(|row| row.map(|it| crate::state::rewind::keys_before(it.1)));
    let earlier = pruned_changes::<StoredOfferChange, _>(db, EARLIER_OFFER_CHANGES);
    let of_offers = pruned_changes::<StoredOfferChange, _>(db, OFFER_CHANGES);
    earlier.chain(undo).chain(contracts).chain(changes).chain(updates).chain(of_offers).chain(pages)
}

/// Of the contracts that the account had consumed by `horizon`, if it had any.
fn consumed_keys(
    db: &dyn Read,
    account: Account,
    now: Holding,
    horizon: Offset,
) -> Result<Option<Range<Vec<u8>>>, StoreError> {
    if now.front == 0 {
        return Ok(None);
    }
    let front = pool::holding_at(db, &account, now, horizon)?.front;
    // A span stays until the last of its contracts can go.
    let end = pool::find(db, &account, front)?.map_or(front, |(start, _)| start);
    Ok(Some(CONTRACTS.keys_before(&account, &(account.clone(), end))))
}

impl Pruning {
    /// A step that removes nothing, and records how much history the member's replicas keep.
    pub fn of_periods(periods: Periods) -> Self {
        Self { periods: Some(periods), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.updates.is_none()
            && self.changes.is_empty()
            && self.offer_changes.is_empty()
            && self.periods.is_none()
    }

    /// About how many rows it writes.
    pub fn rows(&self) -> usize {
        usize::from(self.updates.is_some()) + self.changes.len()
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

    /// For the one writer, whose state may be far ahead of the snapshot that the sweep saw.
    pub fn carry_out(self, db: &mut Transaction) -> Result<(), StoreError> {
        if let Some(periods) = &self.periods {
            PERIODS.put(db, &(), periods);
        }
        if HORIZON.get(db, &())?.unwrap_or_default() < self.horizon {
            HORIZON.put(db, &(), &self.horizon);
        }
        if let Some((party, through)) = &self.updates
            && PRUNED_THROUGH.get(db, party)? < Some(*through)
        {
            PRUNED_THROUGH.put(db, party, through);
        }
        mark_pruned(db, &self.changes)?;
        mark_pruned(db, &self.offer_changes)?;
        for ((party, _), change) in self.changes {
            if change.state.is_final() && change.state != InstructionState::Settled {
                INSTRUCTIONS.delete(db, &(party, change.key));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ledger::{Amount, ContractId, TradeKey};
    use store::{LsmStore, MemoryDisk, MemoryStore, StagedStore, Store, lsm};
    use stream::{MemberId, Position};

    use super::*;
    use crate::state::schema::{CHANGES_PRUNED, TRADES, TradeRecord};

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
        crate::state::schema::HOSTED.put(&mut db, &party, &());
        find(&mut db, Offset(100), 1).into_iter().for_each(|it| it.carry_out(&mut db).unwrap());
        let left = INSTRUCTIONS.with_prefix(&db, &()).map(|row| row.unwrap().0.1.id.to_string());
        assert_eq!(Vec::from_iter(left), ["open", "recent"]);
        assert_eq!(CHANGES_PRUNED.get(&db, &party), Ok(Some((2, Offset(100)))));
    }

    #[test]
    fn consumed_contracts_go_without_a_merge_of_ids_and_those_live_at_the_horizon_stay() {
        let limits = lsm::Limits { table_bytes: 1 << 10, block_bytes: 128, ..Default::default() };
        let disk = Arc::new(LsmStore::open(Arc::new(MemoryDisk::default()), limits, None).unwrap());
        let store = StagedStore::new(disk.clone());
        let settle = |db: Transaction| {
            store.stage(db.into_changes());
            store.flush(|_, _| {}).and_then(|()| disk.sync()).unwrap();
        };
        let add_ids = |db: &mut Transaction, first| {
            for id in (first..200).step_by(2).map(|it: u32| it.to_string().parse().unwrap()) {
                let (requested_at, parties) = (Offset(1), Vec::new());
                let record = TradeRecord {
                    requested_at,
                    decided: None,
                    parties,
                    terms: None,
                    attempts: 1,
                    sides: None,
                };
                TRADES.put(db, &TradeKey { submitter: "a".parse().unwrap(), id }, &record);
            }
        };
        let mut db = Transaction::new(store.snapshot());
        add_ids(&mut db, 0);
        let account = Account::new("a".parse().unwrap(), "EUR".parse().unwrap());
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
        settle(db);

        let mut db = Transaction::new(store.snapshot());
        add_ids(&mut db, 1);
        find(&mut db, Offset(100), 64).into_iter().for_each(|it| it.carry_out(&mut db).unwrap());
        settle(db);
        let needless = pruned_keys(&disk.synced()).collect::<Result<Vec<_>, _>>().unwrap();
        assert!(needless.is_sorted_by(|a, b| a.end <= b.start));
        disk.discard(&needless).for_each(Result::unwrap);
        assert!(!disk.maintain().unwrap() && disk.synced().runs().len() == 2, "ids were merged");

        let db = disk.synced();
        let left = Vec::from_iter(CONTRACTS.with_prefix(&db, &()).map(|row| row.unwrap().0.1));
        assert!(left.len() < 320 && left.ends_with(&Vec::from_iter(700..1_002)), "{left:?}");
        let then = pool::holding_at(&db, &account, holding, Offset(100)).unwrap();
        assert_eq!((then.pooled.amount, then.pooled.contracts), (301, 301));
    }
}

//! What a party's instructions of one rank keep from those below it, summed for each resource.
//!
//! **Invariant:** the sum at an offset is that of the instructions which have been added, and which their dates
//! and the calendar allow then. It is a function of the log, so a vote may rest on it.
//!
//! A date that comes writes nothing. Its row is added to the resource's own whenever the core next looks.

use ledger::{Hours, Offset, Window};
use store::{Read, StoreError, Transaction};

use crate::state::context::Context;
use crate::state::schema::{
    HIGH_NEEDS, HighNeeds, LATER_HIGH_NEEDS, LATER_NORMAL_NEEDS, LATER_STOPPED_NEEDS, NORMAL_NEEDS,
    Resource, STOPPED_NEEDS, StoppedGroup, SumsByHours,
};
use crate::state::table::{Key, Table};

pub struct Sums<K = Resource> {
    due: Table<K, HighNeeds>,
    later: Table<(K, Offset), SumsByHours>,
}

pub const HIGH: Sums = Sums { due: HIGH_NEEDS, later: LATER_HIGH_NEEDS };
/// These keep funds from low priorities alone.
pub const NORMAL: Sums = Sums { due: NORMAL_NEEDS, later: LATER_NORMAL_NEEDS };
/// What those that a [bar](crate::core::bars) has stopped would keep, by their bars and rank.
pub const STOPPED: Sums<(Resource, StoppedGroup)> =
    Sums { due: STOPPED_NEEDS, later: LATER_STOPPED_NEEDS };

impl<K: Key + Clone> Sums<K> {
    pub fn sum(
        &self,
        db: &dyn Read,
        context: &Context,
        resource: &K,
        now: Offset,
    ) -> Result<u128, StoreError> {
        let (row, _) = self.read(db, resource, now)?;
        let open = Hours::ALL.into_iter().filter(|it| context.calendar().is_open(*it, now));
        Ok(open.map(|it| row.due[it as usize]).sum())
    }

    /// Adds an instruction's need, or takes it away if it is negative.
    pub fn add(
        &self,
        db: &mut Transaction,
        resource: &K,
        Window { from, hours }: Window,
        need: i128,
        now: Offset,
    ) -> Result<(), StoreError> {
        let (mut row, come) = self.read(db, resource, now)?;
        come.into_iter().for_each(|date| self.later.delete(db, &(resource.clone(), date)));
        let key = (resource.clone(), from);
        let is_later = row.through < from;
        let mut sums =
            if is_later { self.later.get(db, &key)?.unwrap_or_default() } else { row.due };
        sums[hours as usize] = changed(sums[hours as usize], need)?;
        match (is_later, sums) {
            (false, _) => row.due = sums,
            (true, [0, 0, 0]) => self.later.delete(db, &key),
            (true, _) => {
                row.next = Some(row.next.map_or(from, |next| next.min(from)));
                self.later.put(db, &key, &sums);
            }
        }
        match (row.due, row.next) {
            ([0, 0, 0], None) => self.due.delete(db, resource),
            _ => self.due.put(db, resource, &row),
        }
        Ok(())
    }

    /// Moves the dates that have come into the resource's own row, so that no later reader passes them again.
    pub fn catch_up(
        &self,
        db: &mut Transaction,
        resource: &K,
        now: Offset,
    ) -> Result<(), StoreError> {
        match self.due.get(db, resource)?.and_then(|it| it.next) {
            Some(next) if next <= now => self.add(db, resource, Window::default(), 0, now),
            _ => Ok(()),
        }
    }

    /// The resource's row as of `now`, and the dates that have come since it was written.
    fn read(
        &self,
        db: &dyn Read,
        resource: &K,
        now: Offset,
    ) -> Result<(HighNeeds, Vec<Offset>), StoreError> {
        let (mut row, mut come) = (self.due.get(db, resource)?.unwrap_or_default(), Vec::new());
        row.through = row.through.max(now);
        if let Some(next) = row.next.take_if(|next| *next <= now) {
            for later in self.later.resume(db, resource, Some(&(resource.clone(), next))) {
                let ((_, date), sums) = later?;
                if now < date {
                    row.next = Some(date);
                    break;
                }
                row.due.iter_mut().zip(sums).for_each(|(due, sum)| *due += sum);
                come.push(date);
            }
        }
        Ok((row, come))
    }
}

/// Each need is taken away exactly as its own row says that it was added, so only damage leaves too little.
pub fn changed(sum: u128, need: i128) -> Result<u128, StoreError> {
    sum.checked_add_signed(need)
        .ok_or_else(|| StoreError::Damaged("a need was never counted".into()))
}

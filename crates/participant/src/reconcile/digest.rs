//! The digest of an account as of an offset: the sum of the hashes of its totals, of each *range* of
//! its queue, and of its lots.
//!
//! **It is incremental:** a live contract's row never changes, so a range's hash is remembered, and a
//! round reads only the ranges that commits have touched since the last.
//!
//! **It also scrubs:** a remembered hash would hide a row that was altered on the disk afterwards. So
//! each round forgets a share of them, and every live row is read again in [`ROUNDS_PER_SCRUB`].

use std::collections::BTreeMap;

use commit::codec::encode;
use ledger::{Account, Offset};
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};

use crate::state::pool;
use crate::state::schema::{HOLDINGS, Holding, LOTS};

pub const ROUNDS_PER_SCRUB: u8 = 8;
/// Ranges begin at multiples of this, so that a payment changes only the first and the last.
const RANGE_CONTRACTS: u64 = 1024;
/// Finding a row costs about as much as reading this many in order.
const SEEK_ROWS: usize = 16;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest([u8; 16]);

impl Digest {
    fn of(value: &impl Serialize) -> Self {
        Self(*blake3::hash(&encode(value)).as_bytes().first_chunk().expect("it has 32 bytes"))
    }

    fn plus(self, other: Self) -> Self {
        Self(u128::from_le_bytes(self.0).wrapping_add(u128::from_le_bytes(other.0)).to_le_bytes())
    }
}

#[derive(Default)]
pub struct Digests {
    /// By a hash of what was read.
    remembered: BTreeMap<Digest, Digest>,
    turn: u8,
}

impl Digests {
    pub fn forget_some(&mut self) {
        self.turn = (self.turn + 1) % ROUNDS_PER_SCRUB;
        self.remembered.retain(|name, _| name.0[0] % ROUNDS_PER_SCRUB != self.turn);
    }
}

/// One account's digest, in the making.
pub struct Reading {
    pub account: Account,
    at: Offset,
    holding: Holding,
    next_place: u64,
    sum: Digest,
}

impl Reading {
    /// `None` if the account had not yet had any contract.
    pub fn begin(
        db: &dyn Read,
        account: Account,
        at: Offset,
        rows: &mut usize,
    ) -> Result<Option<Self>, StoreError> {
        *rows += SEEK_ROWS;
        let now = HOLDINGS.get(db, &account)?.unwrap_or_default();
        let holding = pool::holding_at(db, &account, now, at)?;
        let Holding { pooled, lots, front, spent, .. } = holding;
        let sum = Digest::of(&(pooled, lots, front, spent));
        let is_open = holding.end() > 0 || lots.contracts > 0 || pooled.amount + lots.amount > 0;
        Ok(is_open.then_some(Self { account, at, holding, next_place: front, sum }))
    }

    /// Adds the next range, or else the lots, with which the digest is complete.
    pub fn advance(
        &mut self,
        db: &dyn Read,
        digests: &mut Digests,
        may_remember: bool,
        rows: &mut usize,
    ) -> Result<Option<Digest>, StoreError> {
        let (first, end) = (self.next_place, self.holding.end());
        self.next_place = end.min((first + 1).next_multiple_of(RANGE_CONTRACTS));
        let range = (first < end).then(|| (first, self.next_place - 1));
        let name = Digest::of(&(&self.account, range.ok_or(self.holding.changed_at)));
        *rows += 1;
        let hash = match (digests.remembered.get(&name), range) {
            (Some(hash), _) => *hash,
            (None, Some((first, last))) => self.hash_range(db, first, last, rows)?,
            (None, None) => self.hash_lots(db, rows)?,
        };
        if may_remember {
            digests.remembered.insert(name, hash);
        }
        self.sum = self.sum.plus(hash);
        // A range without any row ends it too, or an altered count could have it go on for ever.
        Ok((range.is_none() || hash == Digest::default()).then_some(self.sum))
    }

    fn hash_range(
        &self,
        db: &dyn Read,
        first: u64,
        last: u64,
        rows: &mut usize,
    ) -> Result<Digest, StoreError> {
        let found =
            pool::rows(db, &self.account, first..last + 1)?.collect::<Result<Vec<_>, _>>()?;
        *rows += SEEK_ROWS + found.len();
        Ok(if found.is_empty() { Digest::default() } else { Digest::of(&found) })
    }

    /// Lots come and go in any order, so all must be read from one snapshot.
    fn hash_lots(&self, db: &dyn Read, rows: &mut usize) -> Result<Digest, StoreError> {
        let mut sum = Digest::default();
        *rows += 2 * SEEK_ROWS;
        let live = LOTS.with_prefix(db, &self.account);
        let live = live.map(|row| row.map(|((_, name), lot)| vec![(name, lot)]));
        let consumed = pool::undone_after(db, &self.account, self.at);
        for lots in live.chain(consumed.map(|row| row.map(|(_, undo)| undo.consumed_lots))) {
            *rows += 1;
            for named in lots?.iter().filter(|(_, lot)| lot.id.offset <= self.at) {
                sum = sum.plus(Digest::of(named));
            }
        }
        Ok(sum)
    }
}

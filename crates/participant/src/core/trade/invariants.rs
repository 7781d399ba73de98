//! Assertions on every commit. A node whose own books would be wrong stops before it writes them.
//!
//! No member's input can trip one: each follows from what this node itself checked before it approved.
//! What stolen keys have approved without cover is counted apart, as it is applied.

use ledger::{Instrument, LegKind};

use crate::Context;
use crate::state::schema::{Holding, LocalTrade};
use crate::state::small_map::SmallMap;

/// By how much one commit has changed all that this node stores of each instrument.
#[derive(Default)]
pub struct NetChange(SmallMap<Instrument, i128>);

impl NetChange {
    pub fn add(&mut self, instrument: &Instrument, before: &Holding, after: &Holding) {
        let held = |it: &Holding| (it.pooled.amount + it.lots.amount).cast_signed();
        *self.0.or_default(instrument.clone()) += held(after) - held(before);
    }

    /// `surplus` is what the account was not debited though the legs say so, less what it lost beside them.
    pub fn excuse(&mut self, instrument: &Instrument, surplus: i128) {
        *self.0.or_default(instrument.clone()) -= surplus;
    }

    /// An issuer's node stores every account, so there the change must be what was issued less what
    /// was redeemed. Elsewhere it also counts transfers to and from other nodes' parties.
    pub fn assert_conserves(mut self, trades: &[LocalTrade], context: &Context) {
        for leg in trades.iter().flat_map(LocalTrade::legs) {
            let stored = |owner| i128::from(context.stores(owner, &leg.instrument));
            let sign = match leg.kind {
                LegKind::Transfer => stored(&leg.receiver) - stored(&leg.sender),
                LegKind::Issue { .. } => stored(&leg.receiver),
                LegKind::Redeem => -stored(&leg.sender),
            };
            *self.0.or_default(leg.instrument.clone()) -= sign * i128::from(leg.amount.get());
        }
        assert!(self.0.iter().all(|(_, rest)| *rest == 0), "a commit conserves every instrument");
    }
}

pub fn assert_sound(before: &Holding, after: &Holding) {
    assert!(before.changed_at <= after.changed_at, "commits are applied in the log's order");
    for total in [after.pooled, after.lots] {
        let is_possible = u128::from(total.contracts) <= total.amount
            && (total.contracts > 0 || total.amount == 0);
        assert!(is_possible, "a holding is the sum of its contracts, and none of those is empty");
    }
}

//! For how long an account in gridlock *saves* new funds, by giving no turn to the payments that are of no use to its others.
//!
//! Those payments would drain it within a second, and a batch takes longer than that to find. They can
//! still settle in batches meanwhile, as they do if their receivers need them.

use std::time::Duration;

use ledger::Offset;

/// An account saves for this long after it has been funded, and after each settlement that shows the gridlock to be clearing.
const SAVING: Duration = Duration::from_secs(3);
/// But it stops this long after it has been funded.
const MAX_SAVING: Duration = Duration::from_secs(45);
/// The greatest balance is forgotten after this long, so that the next day's funding counts too.
const MEMORY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Saving {
    supply: u128,
    greatest_supply: u128,
    funded_at: Offset,
    /// This is when it was last funded, or had such a settlement.
    active_at: Offset,
}

pub enum Inflow {
    None,
    Credit,
    /// The balance has jumped to more than twice its greatest.
    Funding,
}

impl Saving {
    pub fn on_supply(&mut self, supply: u128, now: Offset) -> Inflow {
        let before = std::mem::replace(&mut self.supply, supply);
        let greatest =
            if now < self.funded_at.plus(MEMORY) { self.greatest_supply } else { before };
        self.greatest_supply = greatest.max(supply);
        if supply > 2 * greatest {
            (self.funded_at, self.active_at) = (now, now);
            return Inflow::Funding;
        }
        if supply > before { Inflow::Credit } else { Inflow::None }
    }

    /// Any settlement prolongs a saving, and a useful payment also resumes one.
    pub fn on_settlement(&mut self, is_useful_payment: bool, now: Offset) {
        if is_useful_payment || now < self.ends_at() {
            self.active_at = now;
        }
    }

    pub fn ends_at(&self) -> Offset {
        self.active_at.plus(SAVING).min(self.funded_at.plus(MAX_SAVING))
    }
}

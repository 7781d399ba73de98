//! All that a party's node tells the others about its side of a trade.

use std::collections::BTreeMap;

use ledger::{Leg, Offset, Party, Term, TradeKey, Until};
use serde::{Deserialize, Serialize};

use crate::state::schema::Timing;

/// About what a row takes on the disk.
const BALLAST_BYTES: usize = 256;

/// It goes from the party's host to itself, and to the hosts of those whom it concerns. Each takes the place of the
/// one before, so none depends on another having arrived.
#[derive(Clone, Serialize, Deserialize)]
pub struct SideRecord {
    pub from: Party,
    pub key: TradeKey,
    pub term: Term,
    /// The date that the term of a cancelled side follows. An open one has that in its timing.
    pub until: Until,
    /// A release may be out that lasts until then, if the party has since given an earlier deadline.
    pub released_until: Offset,
    pub state: SideState,
    /// Each has the legs between the two. A mere coordinator has none, and nor has an issuer or an ended side.
    pub to: BTreeMap<Party, Vec<Leg>>,
    /// Each of those gets a row. So each but the first costs some bytes, and the sender's quota bounds them all.
    pub ballast: Vec<u8>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum SideState {
    Open(OpenSide),
    /// The issuers hear of it too, and reserve nothing on the party's word any more.
    Cancelled,
    /// The party coordinates, and one of its sides has cancelled. It does not say which.
    SideCancelled,
    /// Its id is closed. `deadline` is the one that ended it, its own or another party's, unless none did.
    Expired {
        deadline: Option<Offset>,
    },
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct OpenSide {
    /// Its `as_of` is the record's revision.
    pub timing: Timing,
    /// The instruction names the sides of the whole trade.
    pub names_sides: bool,
    /// Only the coordinator's node is told.
    pub allows_netting: bool,
}

impl SideRecord {
    pub fn new(
        (from, key): (Party, TradeKey),
        term: Term,
        state: SideState,
        to: BTreeMap<Party, Vec<Leg>>,
    ) -> Self {
        let ballast = vec![0; BALLAST_BYTES * to.len().saturating_sub(1)];
        Self {
            from,
            key,
            term,
            until: Until::Offset,
            released_until: Offset::ZERO,
            state,
            to,
            ballast,
        }
    }

    pub(crate) fn pays_for_its_rows(&self) -> bool {
        self.to.len() <= 1 + self.ballast.len() / BALLAST_BYTES
    }

    /// For a state in which no legs are told.
    pub fn ended(
        case: (Party, TradeKey),
        term: Term,
        state: SideState,
        to: impl IntoIterator<Item = Party>,
    ) -> Self {
        Self::new(case, term, state, to.into_iter().map(|party| (party, Vec::new())).collect())
    }
}

impl From<SideRecord> for super::Notice {
    fn from(record: SideRecord) -> Self {
        Self::Side(record.into())
    }
}

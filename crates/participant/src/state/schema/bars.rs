//! The rows that list what each [bar](crate::core::bars) has stopped.

use std::ops::Range;

use ledger::{Account, AccountName, EventKey, Instrument, Party, Priority, Window};
use serde::{Deserialize, Serialize};
use stream::MemberId;

use crate::state::schema::Shortfall;
use crate::state::table::Key;

/// Something that stops instructions until it is lifted.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bar {
    SuspendedParty(Party),
    SuspendedInstrument(Instrument),
    SuspendedNode(MemberId),
    /// Its owner has frozen or closed it.
    Account(AccountName),
    /// Its issuer has frozen it.
    Holding(Account),
    /// A resumption has frozen all of this party's accounts and instruments. The next two are its doing too.
    ResumedParty(Party),
    ResumedInstrument(Instrument),
    ResumedEvent(EventKey),
}

impl Key for Bar {
    fn write(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&commit::codec::encode(self));
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let bar;
        (bar, *bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(bar)
    }
}

/// Some of the numbers in a bar's list.
pub type Numbers = Range<u64>;

/// Those of one rank in one bar's list.
pub type StoppedGroup = (Bar, Priority);

/// What an instruction needs, and when it is due.
pub type Claim = (Window, Vec<Shortfall>);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    /// Its number in the list of each of its bars.
    pub places: Vec<(Bar, u64)>,
    /// What it would need, but for those. No priority counts as normal.
    pub claim: Option<(Priority, Claim)>,
}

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
    /// Its owner has frozen it.
    Account(AccountName),
    /// This alone stops credits too.
    Closed(AccountName),
    /// Its issuer has frozen it.
    Holding(Account),
    /// A resumption has frozen all of this party's accounts and instruments. The next two are its doing too.
    ResumedParty(Party),
    ResumedInstrument(Instrument),
    ResumedEvent(EventKey),
}

/// The claims on one resource that the same bars stop.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoppedGroup {
    /// They go on once none of these stands.
    pub bars: Vec<Bar>,
    /// No priority counts as normal.
    pub priority: Priority,
}

macro_rules! encoded_keys {
    ($($name:ty),*) => {$(
        impl Key for $name {
            fn write(&self, bytes: &mut Vec<u8>) {
                bytes.extend_from_slice(&commit::codec::encode(self));
            }

            fn read(bytes: &mut &[u8]) -> Option<Self> {
                let key;
                (key, *bytes) = postcard::take_from_bytes(bytes).ok()?;
                Some(key)
            }
        }
    )*};
}

encoded_keys!(BarList, StoppedGroup);

/// A bar has two, so that those which others wait for are not woken behind all the rest.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BarList {
    pub bar: Bar,
    pub has_claims: bool,
}

/// Some of the numbers in a list.
pub type Numbers = Range<u64>;

/// What an instruction needs, and when it is due.
pub type Claim = (Window, Vec<Shortfall>);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    /// Its number in a list of each of its bars.
    pub places: Vec<(BarList, u64)>,
    /// What it would need, but for those.
    pub claim: Option<(StoppedGroup, Claim)>,
}

/// The upgrade may have left stopped instructions in no list.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unlisted {
    Stopped,
    /// A bar has been lifted, so any of them may be ahead of any payment.
    MayGoOn,
}

//! What only a simulator can check, because it sees inside every process at once.

mod ballots;
pub mod batches;
mod canaries;
mod clocks;
mod log;
pub mod mandates;
pub mod offers;
mod quotas;
mod reader;
pub mod stores;
mod suspensions;

use std::collections::{BTreeMap, BTreeSet};

use participant::Retraction;
use stream::MemberId;

pub use self::ballots::Ballots;
pub use self::canaries::search_for_canaries;
pub use self::log::TrueLog;
pub use self::quotas::check_quota;
pub use self::reader::Reader;

pub struct Witness {
    pub log: TrueLog,
    pub ballots: Ballots,
    pub batches: batches::Batches,
    pub promises: stores::Promises,
    pub suspensions: suspensions::Suspensions,
    /// Each member's retractions, in place of the journal that its shell keeps. Only runs with offers repeat them.
    pub retractions: BTreeMap<MemberId, BTreeSet<Retraction>>,
    /// When the calendar is known to have been closed for cash.
    pub closures: Vec<std::ops::Range<ledger::Offset>>,
}

//! What only a simulator can check, because it sees inside every process at once.

mod ballots;
mod canaries;
mod clocks;
mod log;
pub mod mandates;
mod quotas;
mod reader;
pub mod stores;
mod suspensions;

pub use self::ballots::Ballots;
pub use self::canaries::search_for_canaries;
pub use self::log::TrueLog;
pub use self::quotas::check_quota;
pub use self::reader::Reader;

pub struct Witness {
    pub log: TrueLog,
    pub ballots: Ballots,
    pub promises: stores::Promises,
    pub suspensions: suspensions::Suspensions,
    /// When the calendar is known to have been closed for cash.
    pub closures: Vec<std::ops::Range<ledger::Offset>>,
}

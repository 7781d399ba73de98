//! What only a simulator can check, because it sees inside every process at once.

pub mod accounts;
pub mod agreement;
mod ballots;
pub mod batches;
mod calendars;
mod canaries;
mod clocks;
pub mod events;
mod log;
pub mod mandates;
pub mod offers;
pub mod priorities;
mod quotas;
mod reader;
pub mod stores;
mod suspensions;
pub mod wake_ups;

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
    /// The hostile coordinator's requests that have a whole trade, and a leg that concerns no honest node.
    pub harmless_requests: Vec<(ledger::TradeKey, stream::Submission)>,
    pub calendars: calendars::Calendars,
    /// How many changes are under way that no client waits for.
    pub late_copies: usize,
    /// All that fronts and leaders have said to each other.
    pub in_trunks: Vec<u8>,
}

impl Witness {
    /// Whether the hours of that settlement date have come, or are near enough for a run to wait for them.
    pub fn comes_within_the_run(&self, date: Option<ledger::SettleFrom>, has_cash: bool) -> bool {
        let now = self.log.head().offset;
        date.is_none()
            || self.days_at(now).allow(date, has_cash, now.plus(crate::dice::millis(10_000)))
    }

    pub fn days_at(&self, offset: ledger::Offset) -> calendars::Days {
        self.calendars.at(offset, &self.log)
    }
}

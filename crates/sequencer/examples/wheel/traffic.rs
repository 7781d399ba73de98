//! When each trade is due, whom it needs, what is sent for it, and how long it took.
//!
//! The counterparty and a bank each log a notice. The counterparty then sends the request, three or four confirmers vote, and the
//! mediator sends the verdict. The sizes are those counted in `bench --counterparty --counterparty-cash`.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use stream::{Class, DedupKey, Delivery, MemberId, Submission, Timestamp};

use crate::Options;

pub const COUNTERPARTY: MemberId = MemberId(2);
pub const CASH_ISSUER: MemberId = MemberId(3);
const FIRST_BANK: u16 = 4;
/// The busiest banks also issue the securities.
const ISSUERS: u16 = 37;
pub const MOST_VOTES: usize = 64;

pub fn participants(banks: u16) -> impl Iterator<Item = MemberId> {
    (COUNTERPARTY.0..FIRST_BANK + banks).map(MemberId)
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Notice,
    Request,
    Votes,
    Verdict,
}

const KINDS: [Kind; 4] = [Kind::Notice, Kind::Request, Kind::Votes, Kind::Verdict];

/// The kind of a delivery, and the trades that it names.
pub fn open(delivery: &Delivery) -> Option<(Kind, impl Iterator<Item = u32>)> {
    let is_traffic = ![MemberId::GOVERNANCE, MemberId::SEQUENCER].contains(&delivery.sender);
    let ([kind, count], mut trades) = delivery.common.split_first_chunk().filter(|_| is_traffic)?;
    Some((*KINDS.get(usize::from(*kind))?, (0..*count).map(move |_| trades.get_u32())))
}

#[derive(Default)]
struct Progress {
    /// By kind, when the last was read, in units of ten microseconds.
    read_at: [AtomicU32; 4],
    /// How many confirmers have read the verdict.
    told: AtomicU32,
}

pub struct Traffic {
    began: OnceLock<Instant>,
    pub warm_up: Duration,
    rate: f64,
    /// Zipf's law, as a table.
    banks: Vec<MemberId>,
    trades: Vec<Progress>,
    pub verdicts_sent: AtomicU64,
    /// Submissions that an outbox had no room for. Their trades never end.
    pub turned_away: AtomicU64,
}

impl Traffic {
    pub fn new(options: &Options) -> Self {
        let sum: f64 = (1..=options.members).map(|rank| 1.0 / f64::from(rank)).sum();
        let places = |rank: u16| (65_536.0 / sum / f64::from(rank + 1)).ceil() as usize;
        let banks = (0..options.members).map(|it| vec![MemberId(FIRST_BANK + it); places(it)]);
        let count =
            u64::from(options.rate) * u64::from(4 * options.seconds + 3 * options.warm_up) / 4;
        Self {
            began: OnceLock::new(),
            warm_up: Duration::from_secs(options.warm_up.into()),
            rate: options.rate.into(),
            banks: banks.flatten().collect(),
            trades: (0..count).map(|_| Progress::default()).collect(),
            verdicts_sent: AtomicU64::default(),
            turned_away: AtomicU64::default(),
        }
    }

    pub fn begin_at(&self, time: Instant) {
        self.began.set(time).unwrap();
    }

    pub fn has_beginning(&self) -> bool {
        self.began.get().is_some()
    }

    pub fn began(&self) -> Instant {
        *self.began.wait()
    }

    pub fn count(&self) -> u32 {
        self.trades.len() as u32
    }

    /// Since it began.
    pub fn due(&self, trade: u32) -> Duration {
        let (s, ramp_s) = (f64::from(trade) / self.rate, self.warm_up.as_secs_f64() / 2.0);
        let s = if s < ramp_s / 2.0 { (2.0 * ramp_s * s).sqrt() } else { s + ramp_s / 2.0 };
        Duration::from_secs_f64(s)
    }

    fn draw(&self, number: u64) -> MemberId {
        let hash = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = (hash ^ hash >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        self.banks[(hash >> 32) as usize % self.banks.len()]
    }

    pub fn bank(&self, trade: u32) -> MemberId {
        self.draw(trade.into())
    }

    pub fn confirmers(&self, trade: u32) -> Vec<MemberId> {
        let issuer = MemberId(FIRST_BANK + self.draw(u64::from(trade) | 1 << 40).0 % ISSUERS);
        let mut all = vec![COUNTERPARTY, CASH_ISSUER, self.bank(trade), issuer];
        all.sort_unstable();
        all.dedup();
        all
    }

    pub fn notice(&self, trade: u32, sender: MemberId) -> Submission {
        match sender {
            COUNTERPARTY => message(Kind::Notice, &[trade], 9, &[COUNTERPARTY], 470),
            bank => message(Kind::Notice, &[trade], 9, &[COUNTERPARTY, bank], 235),
        }
    }

    pub fn request(&self, trade: u32) -> Submission {
        let recipients = [&[MemberId::MEDIATOR][..], &self.confirmers(trade)].concat();
        message(Kind::Request, &[trade], 81, &recipients, 215)
    }

    pub fn votes(&self, trades: &[u32]) -> Submission {
        message(Kind::Votes, trades, 20 + 53 * trades.len(), &[MemberId::MEDIATOR], 0)
    }

    pub fn verdict(&self, trade: u32) -> Submission {
        message(Kind::Verdict, &[trade], 187, &self.confirmers(trade), 0)
    }

    pub fn note_read(&self, kind: Kind, trade: u32, at: Instant) {
        let at = at - self.began();
        let progress = &self.trades[trade as usize];
        progress.read_at[kind as usize].fetch_max((at.as_micros() / 10) as u32, Relaxed);
        progress.told.fetch_add(u32::from(kind == Kind::Verdict), Relaxed);
    }

    /// Waits count from when a trade was due. One whose verdict some confirmer never read has waited for ever.
    pub fn print_waits(&self) {
        let counted = Vec::from_iter((0..self.count()).filter(|it| self.due(*it) >= self.warm_up));
        let is_final = |trade: u32| {
            self.trades[trade as usize].told.load(Relaxed) as usize == self.confirmers(trade).len()
        };
        let wait_ms = |trade: u32, kind: Kind| {
            let read_ms =
                f64::from(self.trades[trade as usize].read_at[kind as usize].load(Relaxed));
            let wait_ms = read_ms / 100.0 - self.due(trade).as_secs_f64() * 1e3;
            if is_final(trade) { wait_ms } else { f64::INFINITY }
        };
        let percentiles = |trades: &[u32], kind| {
            let mut waits = Vec::from_iter(trades.iter().map(|it| wait_ms(*it, kind)));
            waits.sort_by(f64::total_cmp);
            [0.5, 0.99, 1.0].map(|share| waits[((waits.len() - 1) as f64 * share) as usize])
        };
        let seconds = counted.chunk_by(|a, b| self.due(*a).as_secs() == self.due(*b).as_secs());
        let seconds = seconds.map(|trades| percentiles(trades, Kind::Verdict));
        let seconds = seconds.map(|[median, p99, _]| format!(" {median:.0}/{p99:.0}"));
        println!("p50/p99 of each second:{}", String::from_iter(seconds));
        let stages = [Kind::Notice, Kind::Request, Kind::Verdict];
        for (kind, name) in stages.into_iter().zip(["notices", "the request", "the verdict"]) {
            let [median, p99, longest] = percentiles(&counted, kind);
            println!(
                "until all have read {name}: p50 {median:.0}, p99 {p99:.0}, max {longest:.0} ms"
            );
        }
        println!(
            "{} of {} trades are final, {} submissions were turned away, and {:.2} verdicts were sent for each",
            (0..self.count()).filter(|it| is_final(*it)).count(),
            self.count(),
            self.turned_away.load(Relaxed),
            self.verdicts_sent.load(Relaxed) as f64 / f64::from(self.count()),
        );
    }
}

fn message(kind: Kind, trades: &[u32], bytes: usize, to: &[MemberId], part: usize) -> Submission {
    static NOISE: [u8; 512] = [7; 512];
    let mut common = Vec::with_capacity(bytes);
    common.extend([kind as u8, trades.len() as u8]);
    trades.iter().for_each(|trade| common.put_u32(*trade));
    common.resize(bytes, 0);
    let tag = DedupKey(((kind as u128) << 32 | u128::from(trades[0])).to_le_bytes());
    let is_new_work = matches!(kind, Kind::Notice | Kind::Request);
    Submission {
        class: if is_new_work { Class::NewWork } else { Class::Completion },
        expires_at: Timestamp::MAX,
        once: (kind != Kind::Votes).then_some(tag),
        common: common.into(),
        parts: to.iter().map(|member| (*member, Bytes::from_static(&NOISE[..part]))).collect(),
    }
}

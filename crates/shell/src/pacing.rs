//! Leaky buckets for the time that callers without credentials take of a thread.
//!
//! The sources that have lately cost something share a quarter of the thread equally, so a flood
//! delays its own address. Connections that have cost more than it takes to show a token count as
//! another source, so they do not hold up the newcomers from their address. Each new source may begin
//! at once. So there is also one bucket for all, and while that is full no connection is accepted.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use tokio::time::Instant;

/// Each moment of work takes this many to leak away: from a lone source's bucket, and from that for all.
const SLOWDOWN: u32 = 4;
const SLOWDOWN_OF_ALL: u32 = 2;
/// Nobody waits while a bucket would be empty within this.
const BURST: Duration = Duration::from_secs(2);
const BURST_OF_ALL: Duration = Duration::from_secs(4);
/// A connection that would have to wait for longer is closed.
const MAX_WAIT: Duration = Duration::from_secs(4);
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Source {
    pub(crate) network: IpAddr,
    pub(crate) is_newcomer: bool,
}

/// What was put into the buckets, so that it can be taken out again.
#[derive(Clone, Copy, Default)]
pub(crate) struct Charge {
    own: Duration,
    of_all: Duration,
}

/// Each bucket is the moment at which it will be empty.
pub(crate) struct Pacer {
    sources: BTreeMap<Source, Instant>,
    all: Instant,
    swept: Instant,
}

/// One machine may have a whole IPv6 network to itself.
pub fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl Pacer {
    pub(crate) fn new(now: Instant) -> Self {
        Self { sources: BTreeMap::new(), all: now, swept: now }
    }

    /// Returns when the work may go on. `None`, and nothing is counted, if that is too far off.
    pub(crate) fn spend(
        &mut self,
        now: Instant,
        source: Source,
        work: Duration,
        charge: &mut Charge,
    ) -> Option<Instant> {
        if now >= self.swept + SWEEP_INTERVAL {
            self.sources.retain(|_, empty_at| *empty_at > now);
            self.swept = now;
        }
        let level = self.sources.entry(source).or_insert(now).saturating_duration_since(now);
        let wait = Some(level.saturating_sub(BURST)).filter(|wait| *wait <= MAX_WAIT)?;
        let own = work * SLOWDOWN * self.sources.len() as u32;
        self.sources.insert(source, now + level + own);
        self.spend_of_all(now, work);
        (charge.own, charge.of_all) = (charge.own + own, charge.of_all + work * SLOWDOWN_OF_ALL);
        Some(now + wait)
    }

    /// Returns how long to wait before the next connection is accepted.
    pub(crate) fn spend_of_all(&mut self, now: Instant, work: Duration) -> Duration {
        self.all = self.all.max(now) + work * SLOWDOWN_OF_ALL;
        (self.all - now).saturating_sub(BURST_OF_ALL)
    }

    /// For a caller that has turned out to have credentials. Only its last moments are forgiven, since
    /// what is older has leaked away.
    pub(crate) fn refund(&mut self, source: Source, charge: Charge) {
        let lower = |empty_at: &mut Instant, by: Duration| {
            *empty_at = empty_at.checked_sub(by.min(BURST)).unwrap_or(*empty_at);
        };
        lower(&mut self.all, charge.of_all);
        if let Some(empty_at) = self.sources.get_mut(&source) {
            lower(empty_at, charge.own);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORK: Duration = Duration::from_millis(1);
    const FLOOD: Duration = Duration::from_secs(100);

    fn source(number: u32) -> Source {
        Source { network: std::net::Ipv4Addr::from_bits(number).into(), is_newcomer: true }
    }

    #[test]
    fn a_flood_from_a_hundred_addresses_gets_a_quarter_of_the_thread_and_delays_nobody_else() {
        let (start, charge) = (Instant::now(), &mut Charge::default());
        let (mut pacer, mut next, mut worked) = (Pacer::new(start), [start; 100], Duration::ZERO);
        let mut now = start;
        while now < start + FLOOD {
            let (number, turn) = (0..).zip(&mut next).min_by_key(|(_, turn)| **turn).unwrap();
            now = (*turn).max(now) + WORK;
            *turn = pacer.spend(now, source(number), WORK, charge).unwrap();
            worked += WORK;
        }
        assert!(worked < FLOOD * 3 / 10, "{worked:?}");
        assert_eq!(pacer.spend(now, source(1000), WORK, charge), Some(now));
        assert_eq!(pacer.spend_of_all(now, WORK), Duration::ZERO);
    }

    #[test]
    fn ever_new_addresses_get_half_of_the_thread() {
        let start = Instant::now();
        let (mut pacer, mut now, mut arrivals) = (Pacer::new(start), start, 0);
        while now < start + FLOOD {
            pacer.spend(now, source(arrivals), WORK, &mut Charge::default()).unwrap();
            now += WORK + pacer.spend_of_all(now, Duration::ZERO);
            arrivals += 1;
        }
        assert!(WORK * arrivals < FLOOD * 6 / 10, "{arrivals}");
    }

    #[test]
    fn callers_that_show_credentials_never_wait() {
        let now = Instant::now();
        let mut pacer = Pacer::new(now);
        for _ in 0..100_000 {
            let mut charge = Charge::default();
            assert_eq!(pacer.spend(now, source(1), WORK, &mut charge), Some(now));
            pacer.refund(source(1), charge);
        }
        assert_eq!(pacer.spend_of_all(now, WORK), Duration::ZERO);
    }
}

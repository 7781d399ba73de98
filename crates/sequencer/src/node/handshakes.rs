//! The bound on callers who have yet to show a certificate.
//!
//! Anybody who can reach the port can be one. So the oldest makes way for the newest: if the newest
//! waited instead, a few thousand idle sockets would keep every member and replica out. It is the oldest from the
//! address that has most, so that a flood from a few addresses displaces only itself.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::{IpAddr, Ipv6Addr};

use tokio::sync::oneshot;

pub struct Handshakes {
    capacity: usize,
    /// Oldest first, each with its source. Dropping one ends its handshake.
    latest: VecDeque<(IpAddr, oneshot::Sender<()>)>,
}

/// It lasts until the capacity is full, and it is the oldest of the source that has most.
pub struct Turn(oneshot::Receiver<()>);

impl Handshakes {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, latest: VecDeque::new() }
    }

    pub fn begin(&mut self, from: IpAddr) -> Turn {
        if self.latest.len() == self.capacity {
            self.latest.retain(|(_, turn)| !turn.is_closed());
        }
        if self.latest.len() == self.capacity {
            let mut sources = BTreeMap::<_, (usize, usize)>::new();
            for (place, (source, _)) in self.latest.iter().enumerate() {
                sources.entry(*source).or_insert((0, place)).0 += 1;
            }
            let busiest =
                sources.into_values().max_by_key(|(count, oldest)| (*count, Reverse(*oldest)));
            self.latest.remove(busiest.map_or(0, |(_, oldest)| oldest));
        }
        // One machine may have a whole IPv6 network to itself.
        let source = match from.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let (kept, turn) = oneshot::channel();
        self.latest.push_back((source, kept));
        Turn(turn)
    }
}

impl Turn {
    pub async fn run<T>(self, handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        tokio::select! {
            biased;
            done = handshake => done,
            _ = self.0 => Err(io::Error::other("later callers have taken its place")),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test]
    async fn idle_callers_make_way_oldest_first() {
        let mut handshakes = Handshakes::new(2);
        let [oldest, mut idle, member] = [(); 3].map(|()| handshakes.begin([10, 0, 0, 1].into()));
        assert!(member.run(ready(Ok(()))).await.is_ok());
        assert!(oldest.run(pending::<io::Result<()>>()).await.is_err());
        assert_eq!(idle.0.try_recv(), Err(oneshot::error::TryRecvError::Empty));
    }

    fn survives_a_flood(source: impl Fn(u8) -> IpAddr) -> bool {
        let mut handshakes = Handshakes::new(8);
        let mut member = handshakes.begin([10, 0, 0, 1].into());
        let _flood = Vec::from_iter((0..100).map(|number| handshakes.begin(source(number))));
        member.0.try_recv() == Err(oneshot::error::TryRecvError::Empty)
    }

    /// Bug 417.
    #[test]
    fn a_flood_from_a_few_addresses_or_one_network_displaces_only_itself() {
        assert!(survives_a_flood(|number| [10, 9, 9, number % 4].into()));
        assert!(survives_a_flood(|number| [0x2001, 0xdb8, 0, 0, 0, 0, 0, number.into()].into()));
    }

    #[test]
    #[should_panic(expected = "known issue 417")]
    fn so_does_a_flood_from_as_many_addresses_as_there_are_places() {
        assert!(survives_a_flood(|number| [10, 9, 9, number].into()), "known issue 417");
    }
}

//! The bound on callers who have yet to show a certificate.
//!
//! Anybody who can reach the port can be one. So the oldest makes way for the newest: if the newest
//! waited instead, a few thousand idle sockets would keep every member and replica out. It is the oldest from the
//! address that has most, so that a flood from a few addresses displaces only itself.
//!
//! A caller whose first message has a node's knock moves to a second set of places, which are shared
//! out by certificate. No stranger reaches those, from however many addresses.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};

use base::Fingerprint;
use shell::Identity;
use shell::tls::{Connection, Tls};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

pub struct Handshakes {
    strangers: Places<IpAddr>,
    nodes: Arc<Mutex<Places<Fingerprint>>>,
}

struct Places<Source> {
    capacity: usize,
    /// Oldest first, each with its source. Dropping one ends its handshake.
    latest: VecDeque<(Source, oneshot::Sender<()>)>,
}

/// It lasts until the capacity is full, and it is the oldest of the source that has most.
struct Turn(oneshot::Receiver<()>);

impl Handshakes {
    pub fn new(capacity: usize) -> Self {
        Self { strangers: Places::new(capacity), nodes: Arc::new(Places::new(capacity).into()) }
    }

    pub fn accept(
        &mut self,
        tls: Tls,
        socket: TcpStream,
        from: IpAddr,
    ) -> impl Future<Output = io::Result<(Identity, Connection)>> + use<> {
        let (mut turn, nodes) = (self.begin(from), self.nodes.clone());
        async move {
            let hello = turn.run(tls.hear(socket)).await?;
            if let Some(certificate) = hello.knock {
                turn = nodes.lock().expect("nothing panics under the lock").begin(certificate);
            } else if turn.0.try_recv() == Err(oneshot::error::TryRecvError::Closed) {
                // The answer is the dear half, and would hold up those who still have places.
                return Err(displaced());
            }
            turn.run(tls.answer(hello)).await
        }
    }

    fn begin(&mut self, from: IpAddr) -> Turn {
        self.strangers.begin(shell::network_of(from))
    }
}

impl<Source: Copy + Ord> Places<Source> {
    fn new(capacity: usize) -> Self {
        Self { capacity, latest: VecDeque::new() }
    }

    fn begin(&mut self, source: Source) -> Turn {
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
        let (kept, turn) = oneshot::channel();
        self.latest.push_back((source, kept));
        Turn(turn)
    }
}

impl Turn {
    async fn run<T>(&mut self, handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        tokio::select! {
            biased;
            done = handshake => done,
            _ = &mut self.0 => Err(displaced()),
        }
    }
}

fn displaced() -> io::Error {
    io::Error::other("later callers have taken its place")
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test]
    async fn idle_callers_make_way_oldest_first() {
        let mut handshakes = Handshakes::new(2);
        let [mut oldest, mut idle, mut member] =
            [(); 3].map(|()| handshakes.begin([10, 0, 0, 1].into()));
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

    /// Bug 417. The flood comes while the replica's answer is on its way to the member.
    #[tokio::test]
    async fn so_does_a_flood_from_as_many_addresses_as_there_are_places_or_from_the_members_own() {
        let (mut authority, replica) =
            (shell::Authority::generate().unwrap(), Identity::Sequencer(0));
        let [server, client] = [replica, Identity::Member(7)].map(|identity| {
            let folder = tempfile::tempdir().unwrap();
            let files = authority.issue_files(identity, folder.path()).unwrap();
            if identity == replica {
                authority.pin_sequencer(&std::fs::read_to_string(&files.certificate).unwrap());
            }
            Tls::load(&files).unwrap()
        });
        let [port, relay] = [(); 2].map(|()| shell::listen("127.0.0.1:0").unwrap());
        let address = relay.local_addr().unwrap().to_string();
        let dialled = tokio::spawn(async move { client.connect(&address, replica).await });
        let (mut near, _) = relay.accept().await.unwrap();
        let mut far = TcpStream::connect(port.local_addr().unwrap()).await.unwrap();
        let mut handshakes = Handshakes::new(8);
        let socket = port.accept().await.unwrap().0;
        let accepted = tokio::spawn(handshakes.accept(server, socket, [10, 0, 0, 1].into()));

        let ((mut from_member, mut to_member), (mut from_replica, mut to_replica)) =
            (near.split(), far.split());
        let flood_and_answer = async {
            from_replica.peek(&mut [0]).await.unwrap();
            let sources = (0..100).map(|number| [10, 9, 9, number]).chain([[10, 0, 0, 1]; 100]);
            let _flood = Vec::from_iter(sources.map(|it| handshakes.begin(it.into())));
            tokio::io::copy(&mut from_replica, &mut to_member).await
        };
        let relay = async {
            let _ =
                tokio::join!(tokio::io::copy(&mut from_member, &mut to_replica), flood_and_answer);
            pending().await
        };
        let accepted =
            tokio::select! { accepted = accepted => accepted.unwrap(), never = relay => never };
        assert_eq!(accepted.unwrap().0, Identity::Member(7));
        dialled.await.unwrap().unwrap();
    }
}

//! The bound on callers who have yet to show a certificate.
//!
//! Anybody who can reach the port can be one. So the oldest makes way for the newest: if the newest
//! waited instead, a few thousand idle sockets would keep every member and replica out. It is the oldest from the
//! address that has most, so that a flood from a few addresses displaces only itself.
//!
//! A caller that is displaced, and whose first message has a node's knock, moves to a second set of places, which are shared
//! out by certificate. No stranger reaches those, from however many addresses.
//!
//! After a restart every member calls at once, and none can be served until the replicas have met. So replicas
//! wait for their answers in a queue of their own, which takes a tag from their shared key, and nobody is answered who has hung up meanwhile.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use base::Fingerprint;
use shell::Identity;
use shell::tls::{Connection, Hello, Tls};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, oneshot};

/// From each queue. The other threads of the pool stay free for the archive and the replicas' connections.
const ANSWERS_AT_ONCE: usize = 2;

pub struct Handshakes {
    /// The members' queue, and the replicas'.
    queues: Arc<[Semaphore; 2]>,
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
        let queues = Arc::new([ANSWERS_AT_ONCE; 2].map(Semaphore::new));
        Self {
            queues,
            strangers: Places::new(capacity),
            nodes: Arc::new(Places::new(capacity).into()),
        }
    }

    pub fn accept(
        &mut self,
        tls: Tls,
        socket: TcpStream,
        from: IpAddr,
    ) -> impl Future<Output = io::Result<(Identity, Connection)>> + use<> {
        let (mut turn, nodes, queues) = (self.begin(from), self.nodes.clone(), self.queues.clone());
        async move {
            let hello = turn.run(tls.hear(socket)).await.ok_or_else(displaced)??;
            let (knock, queue) =
                (hello.knock(), &queues[usize::from(tls.has_replicas_tag(&hello))]);
            let mut answer = pin!(answer_in_turn(&tls, hello, queue));
            // The answer is the dear half, and would hold up those who still have places.
            if turn.0.try_recv() == Err(oneshot::error::TryRecvError::Empty)
                && let Some(answered) = turn.run(&mut answer).await
            {
                return answered;
            }
            let certificate = tls.check_knock(&knock).ok_or_else(displaced)?;
            turn = nodes.lock().expect("nothing panics under the lock").begin(certificate);
            turn.run(answer).await.ok_or_else(displaced)?
        }
    }

    fn begin(&mut self, from: IpAddr) -> Turn {
        self.strangers.begin(shell::network_of(from))
    }
}

async fn answer_in_turn(
    tls: &Tls,
    hello: Hello,
    queue: &Semaphore,
) -> io::Result<(Identity, Connection)> {
    let permit = queue.acquire().await;
    if hello.has_hung_up() {
        return Err(io::ErrorKind::ConnectionAborted.into());
    }
    // The first poll does the work. The permit must not wait for the caller's reply, which may never come.
    let mut answer = pin!(tls.answer(hello));
    if let Poll::Ready(answered) = futures::poll!(&mut answer) {
        return answered;
    }
    // Whatever else waits for this thread comes before the next answer.
    tokio::task::yield_now().await;
    drop(permit);
    answer.await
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
    async fn run<T>(&mut self, handshake: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            done = handshake => Some(done),
            _ = &mut self.0 => None,
        }
    }
}

fn displaced() -> io::Error {
    io::Error::other("later callers have taken its place")
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn idle_callers_make_way_oldest_first() {
        let mut handshakes = Handshakes::new(2);
        let [mut oldest, mut idle, mut member] =
            [(); 3].map(|()| handshakes.begin([10, 0, 0, 1].into()));
        assert!(member.run(ready(())).await.is_some());
        assert!(oldest.run(pending::<()>()).await.is_none());
        assert_eq!(idle.0.try_recv(), Err(oneshot::error::TryRecvError::Empty));
    }

    #[tokio::test]
    async fn a_replica_overtakes_the_members_that_wait_and_none_is_answered_that_has_hung_up() {
        assert!(replica_overtakes_most_of(None).await);
    }

    #[tokio::test]
    async fn it_also_overtakes_strangers_that_claim_to_be_replicas() {
        let (other, folder) = (shell::Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let stranger =
            Tls::load(&other.issue_files(Identity::Sequencer(2), folder.path()).unwrap());
        assert!(
            replica_overtakes_most_of(Some(stranger.unwrap().with_replicas_tag([2; 32]))).await
        );
    }

    /// The crowd are members, unless they are `strangers`. One thread does all, as at a replica that is short of processors.
    async fn replica_overtakes_most_of(strangers: Option<Tls>) -> bool {
        const MEMBERS: usize = 200;
        let (authority, own) = (shell::Authority::generate().unwrap(), Identity::Sequencer(0));
        let [server, member, peer] = [own, Identity::Member(7), Identity::Sequencer(1)].map(|it| {
            Tls::load(&authority.issue_files(it, tempfile::tempdir().unwrap().path()).unwrap())
                .unwrap()
        });
        let [server, peer] = [server, peer].map(|it| it.with_replicas_tag([1; 32]));
        let port = shell::listen("127.0.0.1:0").unwrap();
        let address = port.local_addr().unwrap().to_string();
        let first_message = async |tls: &Tls| {
            let read = async {
                let (mut socket, mut message) = (port.accept().await.unwrap().0, vec![0; 5]);
                socket.read_exact(&mut message).await.unwrap();
                message.resize(5 + usize::from(u16::from_be_bytes([message[3], message[4]])), 0);
                socket.read_exact(&mut message[5..]).await.unwrap();
                message
            };
            tokio::join!(read, tls.connect(&address, own)).0
        };
        let messages =
            [first_message(&strangers.unwrap_or(member)).await, first_message(&peer).await];

        // The first caller hangs up, and the last is the replica.
        let (mut handshakes, mut callers, mut waiting) = (Handshakes::new(256), vec![], vec![]);
        for number in 0..=MEMBERS {
            let mut caller = TcpStream::connect(&address).await.unwrap();
            caller.write_all(&messages[number / MEMBERS]).await.unwrap();
            if number == 0 {
                caller.shutdown().await.unwrap();
            }
            let (socket, from) = port.accept().await.unwrap();
            socket.readable().await.unwrap();
            waiting.push(handshakes.accept(server.clone(), socket, from.ip()));
            callers.push(caller);
        }
        let _tasks = tokio::task::JoinSet::from_iter(waiting);
        assert_eq!(callers[MEMBERS].peek(&mut [0]).await.unwrap(), 1);
        let answered = callers.iter().filter(|it| it.try_read(&mut [0]).is_ok()).count();
        assert_eq!(callers[0].peek(&mut [0]).await.unwrap(), 0);
        answered < MEMBERS / 2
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

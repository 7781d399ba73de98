//! A follower's connection to the leader, which carries the outboxes of the members in its site.
//!
//! A machine's network gives out by packets long before it does by bytes, and a vote is a packet. On
//! a trunk a millisecond's votes share one. Each end is only a pipe: the leader's core bounds a relayed
//! connection as it does any other, and when a trunk ends, all that it carried end with it.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shell::tls::Connection;
use shell::{Fingerprint, frame};
use stream::MemberId;
use stream::wire::{MAX_REPLY_BYTES, Reply, Request};
use tokio::io::AsyncRead;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::members::{FromMember, ToMember, tell};
use super::peers::{DEAD_AFTER, Dialler, Purpose};
use crate::ConnectionId;

/// Between writes. The first after a quiet spell waits for nothing.
const GATHER: Duration = Duration::from_micros(500);
/// Members wait their turn when it is full.
const QUEUE_CAPACITY: usize = 1024;
const WRITE_BYTES: usize = 256 << 10;
const REQUESTS_PER_INPUT: usize = 256;

/// Both ways, a connection goes by the number that the follower gave it.
#[derive(Serialize, Deserialize)]
enum Up {
    Connected(MemberId, Fingerprint),
    Request(Request),
    Flushed(usize),
    Disconnected,
}

#[derive(Serialize, Deserialize)]
enum Down {
    Reply(Reply, usize),
    Close,
}

/// The follower's end. Dropping it sends its members back to this replica.
pub struct Trunk {
    pub inputs: mpsc::Sender<FromMember>,
    _open: oneshot::Sender<()>,
}

type Members = std::sync::Mutex<HashMap<ConnectionId, ToMember>>;

impl Trunk {
    pub fn dial(own: u8, leader: u8, dialler: Dialler) -> Self {
        let ((inputs, queue), (_open, recalled)) =
            (mpsc::channel(QUEUE_CAPACITY), oneshot::channel());
        tokio::spawn(async move {
            let members = Members::default();
            let relay = async {
                let socket = dialler.connect(leader, Purpose::Trunk).await?;
                carry(socket, queue, &members).await
            };
            tokio::select! {
                ended = relay => tracing::debug!(leader, ?ended, "a trunk ended"),
                _ = recalled => {
                    lock(&members).values().for_each(|it| it.send(Reply::Redirect(own), 0));
                }
            }
        });
        Self { inputs, _open }
    }
}

fn lock(members: &Members) -> std::sync::MutexGuard<'_, HashMap<ConnectionId, ToMember>> {
    members.lock().expect("a table does not panic")
}

async fn carry(
    socket: Connection,
    mut queue: mpsc::Receiver<FromMember>,
    members: &Members,
) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(socket);
    let put = |buffer: &mut Vec<u8>, input| match input {
        FromMember::Connected { connection, member, certificate, replies } => {
            lock(members).insert(connection, replies);
            frame::put(buffer, &(connection, Up::Connected(member, certificate)));
        }
        FromMember::Requests(requests) => {
            for (connection, request) in requests {
                frame::put(buffer, &(connection, Up::Request(request)));
            }
        }
        FromMember::Flushed { connection, weight } => {
            frame::put(buffer, &(connection, Up::Flushed(weight)));
        }
        FromMember::Disconnected(connection) => {
            lock(members).remove(&connection);
            frame::put(buffer, &(connection, Up::Disconnected));
        }
    };
    let write = async {
        let mut buffer = Vec::new();
        while let Some(input) = queue.recv().await {
            put(&mut buffer, input);
            while buffer.len() < WRITE_BYTES
                && let Ok(input) = queue.try_recv()
            {
                put(&mut buffer, input);
            }
            let is_full = buffer.len() >= WRITE_BYTES;
            frame::flush(&mut writer, &mut buffer).await?;
            if !is_full {
                sleep(GATHER).await;
            }
        }
        Ok(())
    };
    let read = async {
        let mut words = frame::Reader::new(reader, MAX_REPLY_BYTES);
        loop {
            match next(&mut words).await? {
                (connection, Down::Close) => _ = lock(members).remove(&connection),
                (connection, Down::Reply(reply, weight)) => {
                    if let Some(member) = lock(members).get(&connection) {
                        member.send(reply, weight);
                    }
                }
            }
        }
    };
    tokio::select! {
        ended = write => ended,
        ended = read => ended,
    }
}

/// Members report and the leader answers many times a second, so a quiet trunk is dead or unused.
async fn next<T: DeserializeOwned>(
    reader: &mut frame::Reader<impl AsyncRead + Unpin>,
) -> io::Result<(ConnectionId, T)> {
    loop {
        if let Some(word) = reader.buffered()? {
            return Ok(word);
        }
        timeout(DEAD_AFTER, reader.fill()).await??;
    }
}

/// The leader's way to one relayed member. Dropping it closes that member's connection.
pub struct Strand {
    relayed: ConnectionId,
    /// Bounded by the core, as a member's own is.
    words: mpsc::UnboundedSender<(ConnectionId, Down)>,
}

impl Strand {
    pub fn send(&self, reply: Reply, weight: usize) {
        let _ = self.words.send((self.relayed, Down::Reply(reply, weight)));
    }
}

impl Drop for Strand {
    fn drop(&mut self) {
        let _ = self.words.send((self.relayed, Down::Close));
    }
}

/// The leader's end.
pub async fn listen(
    socket: Connection,
    new_connection: impl Fn() -> ConnectionId,
    inputs: mpsc::Sender<FromMember>,
) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(socket);
    let (words, mut to_write) = mpsc::unbounded_channel();
    // By the follower's number for each, this replica's.
    let mut connections = HashMap::new();
    let read = async {
        let (mut arrivals, mut requests) =
            (frame::Reader::new(reader, MAX_REPLY_BYTES), Vec::new());
        loop {
            let mut arrived = Some(next(&mut arrivals).await?);
            let mut input = None;
            while let Some((relayed, word)) = arrived {
                match (word, connections.get(&relayed).copied()) {
                    (Up::Request(request), Some(connection)) => {
                        requests.push((connection, request))
                    }
                    (Up::Flushed(weight), Some(connection)) => {
                        input = Some(FromMember::Flushed { connection, weight });
                    }
                    (Up::Disconnected, Some(connection)) => {
                        input = Some(FromMember::Disconnected(connection));
                        connections.remove(&relayed);
                    }
                    (Up::Connected(member, certificate), None) => {
                        let connection = *connections.entry(relayed).or_insert(new_connection());
                        let replies = ToMember::Relayed(Strand { relayed, words: words.clone() });
                        input = Some(FromMember::Connected {
                            connection,
                            member,
                            certificate,
                            replies,
                        });
                    }
                    _ => return Err(io::ErrorKind::InvalidData.into()),
                }
                let has_room = input.is_none() && requests.len() < REQUESTS_PER_INPUT;
                arrived = if has_room { arrivals.buffered()? } else { None };
            }
            let requests = (!requests.is_empty()).then(|| std::mem::take(&mut requests));
            for input in requests.map(FromMember::Requests).into_iter().chain(input) {
                tell(&inputs, input).await?;
            }
        }
    };
    let write = async {
        let (mut waiting, mut buffer) = (Vec::new(), Vec::new());
        while to_write.recv_many(&mut waiting, QUEUE_CAPACITY).await > 0 {
            waiting.drain(..).for_each(|word| frame::put(&mut buffer, &word));
            if frame::flush(&mut writer, &mut buffer).await.is_err() {
                break;
            }
            sleep(GATHER).await;
        }
        // Reading ends too, and must not be cut short between taking a word and passing it on.
        to_write.close();
        std::future::pending().await
    };
    let ended = tokio::select! {
        ended = read => ended,
        ended = write => ended,
    };
    for connection in connections.into_values() {
        tell(&inputs, FromMember::Disconnected(connection)).await?;
    }
    ended
}

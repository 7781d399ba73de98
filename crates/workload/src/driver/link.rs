//! Remote procedure calls over TCP, from the driver that leads a replay to one that assists it.
//!
//! A message is its length and then its postcard encoding. The leader asks one thing at a time.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledger::Offset;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};

use super::ReplayError;
use super::share::{Opening, Part};
use crate::check::LentRecord;
use crate::report::LentRemarks;
use crate::spill::{Extent, Volume};
use crate::trace::{Digest, Trace, Trades, digest};

/// A link is silent for as long as the trace plays, so only this notices a machine that has gone.
const KEEPALIVE: Duration = Duration::from_secs(10);
const MAX_MESSAGE_BYTES: u32 = 1 << 30;

/// In the order in which they are given. Each is answered with a `Result` of what its comment names.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// The [`fingerprint`] of the assistant's trace.
    Identify,
    /// Its clock, in microseconds.
    Time,
    /// Nothing, once it has set its clock back by `ahead_us` and is ready to play.
    Open {
        part: Part,
        opening: Opening,
        ahead_us: i64,
    },
    /// [`Played`](super::share::Played).
    Play {
        start_us: u64,
        offset: Offset,
    },
    /// [`Closed`].
    Close(Option<Offset>),
    /// The next three are those of a [`Volume`], for as long as the leader judges.
    Write(Bytes),
    Read(Extent),
    Free(Extent),
    /// Nothing, and the assistant ends.
    End,
}

#[derive(Serialize, Deserialize)]
pub struct Closed {
    pub record: LentRecord,
    pub remarks: LentRemarks,
    pub failures: Vec<String>,
    pub rss_kib_max: u64,
}

/// Tells traces apart that were made with different seeds or options.
pub fn fingerprint(trace: &Trace) -> Digest {
    let last = trace.block_count().checked_sub(1).map(|last| trace.block(last));
    let sizes = (trace.world.parties().len(), trace.world.holdings.len(), trace.faults.len());
    let traits = postcard::to_stdvec(&(sizes, trace.trade_count, last));
    digest(&traits.expect("a trade is plain data"))
}

#[derive(Clone)]
pub struct Link {
    socket: Arc<TcpStream>,
    /// Held from a question until its answer.
    turn: Arc<Mutex<()>>,
    peer: Arc<str>,
}

impl Link {
    pub fn new(socket: TcpStream) -> io::Result<Self> {
        socket.set_nonblocking(false)?;
        socket.set_nodelay(true)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
        SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        let peer = socket.peer_addr()?.to_string().into();
        Ok(Self { socket: Arc::new(socket), turn: Arc::default(), peer })
    }

    pub fn ask<T: DeserializeOwned>(&self, order: &Order) -> Result<T, ReplayError> {
        let _turn = self.turn.lock();
        self.send(order)?;
        self.receive::<Result<T, ReplayError>>()?.map_err(|error| ReplayError {
            message: format!("the driver at {}: {}", self.peer, error.message),
            ..error
        })
    }

    /// Tells the leader of a failure too, and then returns it.
    pub fn answer<T: Serialize>(&self, answer: Result<T, ReplayError>) -> Result<(), ReplayError> {
        self.send(&answer).and(answer.map(drop))
    }

    pub fn receive<T: DeserializeOwned>(&self) -> Result<T, ReplayError> {
        let receive = || {
            let (mut socket, mut length, mut bytes) = (&*self.socket, [0; 4], Vec::new());
            socket.read_exact(&mut length)?;
            socket
                .take(u32::from_le_bytes(length).min(MAX_MESSAGE_BYTES).into())
                .read_to_end(&mut bytes)?;
            postcard::from_bytes(&bytes).map_err(io::Error::other)
        };
        receive().map_err(|error| self.lost(&error))
    }

    /// Returns once the other end has gone, or has sent something.
    pub fn until_heard(&self) -> ReplayError {
        let heard = self.socket.peek(&mut [0]);
        self.lost(&heard.err().unwrap_or(io::ErrorKind::UnexpectedEof.into()))
    }

    /// Runs something that blocks on the link, without holding up the runtime.
    pub async fn apart<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let link = self.clone();
        tokio::task::spawn_blocking(move || work(&link)).await.expect("a link does not panic")
    }

    fn send(&self, message: &impl Serialize) -> Result<(), ReplayError> {
        let mut bytes = postcard::to_extend(message, vec![0; 4]).expect("it is plain data");
        let length = bytes.len() as u32 - 4;
        bytes[..4].copy_from_slice(&length.to_le_bytes());
        (&*self.socket).write_all(&bytes).map_err(|error| self.lost(&error))
    }

    fn lost(&self, error: &io::Error) -> ReplayError {
        let peer = &self.peer;
        let message =
            format!("lost the driver at {peer}: {error}. See what it printed, and run all again.");
        ReplayError { retryable: true, ..ReplayError::new("DRIVER_LOST", message) }
    }
}

impl Volume for Link {
    fn write(&self, bytes: &[u8]) -> io::Result<u64> {
        self.ask(&Order::Write(Bytes::copy_from_slice(bytes))).map_err(io::Error::other)
    }

    fn read(&self, extent: Extent) -> io::Result<Vec<u8>> {
        self.ask::<Bytes>(&Order::Read(extent)).map(Vec::from).map_err(io::Error::other)
    }

    fn free(&self, extent: Extent) {
        let _ = self.ask::<()>(&Order::Free(extent));
    }
}

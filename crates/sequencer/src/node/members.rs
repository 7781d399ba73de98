//! One member's connection.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use base::Fingerprint;
use shell::frame;
use shell::tls::Connection;
use stream::MemberId;
use stream::wire::{MAX_REQUEST_BYTES, Reply, Request};
use tokio::sync::{mpsc, oneshot};

use super::io_threads::IoThreads;
use super::pool::{Offloader, run_on, run_while};
use super::trunks::ToTrunk;
use crate::{ConnectionId, Trunk, TrunkEvent};

/// Well inside the core's window, and rare enough to cost it nothing.
const REPORT_FLUSHED_WEIGHT: usize = 128 << 10;
/// What one read brought goes to the core together, up to this many.
pub const REQUESTS_PER_INPUT: usize = 32;
const REPORT_RECEIVING_EVERY: Duration = Duration::from_millis(500);
/// How long a closed connection has to write its last word.
const LAST_WORD: Duration = Duration::from_millis(200);

pub enum FromMember {
    Connected {
        connection: ConnectionId,
        member: MemberId,
        certificate: Fingerprint,
        replies: ToMember,
    },
    Requests(ConnectionId, Vec<Request>),
    Receiving(ConnectionId),
    Flushed {
        connection: ConnectionId,
        weight: usize,
    },
    Disconnected(ConnectionId),
    TrunkOpened(Trunk, ToTrunk),
    Trunk(Trunk, TrunkEvent),
}

impl FromMember {
    /// Whether more of the connection's requests are probably waiting.
    pub fn is_full(&self) -> bool {
        matches!(self, Self::Requests(_, requests) if requests.len() == REQUESTS_PER_INPUT)
    }
}

/// Dropping it closes the connection.
pub struct ToMember {
    /// Each with its weight. Bounded by the core, which sends no more until it hears that these were flushed.
    replies: mpsc::UnboundedSender<(Reply, usize)>,
    _open: oneshot::Sender<()>,
}

impl ToMember {
    /// If the connection has ended, the core is about to be told.
    pub fn send(&self, reply: Reply, weight: usize) {
        let _ = self.replies.send((reply, weight));
    }
}

/// A connection begins on an intake thread, and moves to a delivery thread if it turns out to be a reader's.
/// The mediator's begins on the loop, since previews and their verdicts must not wait for a bundle.
pub async fn serve(
    connection: ConnectionId,
    member: MemberId,
    mut socket: Connection,
    to_loop: mpsc::Sender<FromMember>,
    threads: &IoThreads,
    offloader: Offloader,
) -> io::Result<()> {
    let (is_mediator, is_reader) = (member == MemberId::MEDIATOR, Arc::<AtomicBool>::default());
    if !is_mediator {
        let _there = threads.intake.enter();
        socket.move_here()?;
    }
    let inputs = if is_mediator { to_loop } else { threads.inputs.clone() };
    let mut talk = Box::pin(converse(connection, member, socket, inputs, is_reader.clone()));
    let beginning = async move {
        (run_while(|| !is_reader.load(Ordering::Relaxed), talk.as_mut()).await, talk)
    };
    let begun = match is_mediator {
        false => run_on(&threads.intake, beginning).await,
        true => offloader.by_load(beginning).await,
    };
    match begun {
        (Some(ended), _) => ended,
        (None, talk) => run_on(threads.delivery(connection), talk).await,
    }
}

async fn converse(
    connection: ConnectionId,
    member: MemberId,
    socket: Connection,
    inputs: mpsc::Sender<FromMember>,
    is_reader: Arc<AtomicBool>,
) -> io::Result<()> {
    let tell = async |input| inputs.send(input).await.map_err(|_| io::Error::other("stopping"));
    let ((replies, mut to_write), (_open, closed)) =
        (mpsc::unbounded_channel(), oneshot::channel());
    let (certificate, replies) = (socket.pin(), ToMember { replies, _open });
    tell(FromMember::Connected { connection, member, certificate, replies }).await?;

    let (reader, mut writer) = tokio::io::split(socket);
    let read = async {
        let mut requests = frame::Reader::new(reader, MAX_REQUEST_BYTES);
        let mut heard_at = Instant::now();
        loop {
            let Some(first) = requests.buffered()? else {
                requests.fill().await?;
                if heard_at.elapsed() >= REPORT_RECEIVING_EVERY {
                    heard_at = Instant::now();
                    tell(FromMember::Receiving(connection)).await?;
                }
                continue;
            };
            let mut arrived = vec![first];
            while arrived.len() < REQUESTS_PER_INPUT
                && let Some(request) = requests.buffered()?
            {
                arrived.push(request);
            }
            if arrived.iter().any(|it| matches!(it, Request::Subscribe { .. })) {
                is_reader.store(true, Ordering::Relaxed);
            }
            tell(FromMember::Requests(connection, arrived)).await?;
        }
    };
    let write = async {
        let (mut waiting, mut buffer, mut unreported) = (Vec::new(), Vec::new(), 0);
        while to_write.recv_many(&mut waiting, 64).await > 0 {
            for (reply, weight) in waiting.drain(..) {
                frame::put(&mut buffer, &reply);
                unreported += weight;
            }
            frame::flush(&mut writer, &mut buffer).await?;
            if unreported >= REPORT_FLUSHED_WEIGHT {
                let weight = std::mem::take(&mut unreported);
                tell(FromMember::Flushed { connection, weight }).await?;
            }
        }
        Ok(())
    };
    let give_up = async {
        let _ = closed.await;
        tokio::time::sleep(LAST_WORD).await;
    };
    let ended = tokio::select! {
        biased;
        ended = write => ended,
        ended = read => ended,
        () = give_up => Ok(()),
    };
    tell(FromMember::Disconnected(connection)).await?;
    ended
}

//! One member's connection.

use std::io;
use std::time::Duration;

use shell::tls::{Connection, pin_of};
use shell::{Fingerprint, frame};
use stream::MemberId;
use stream::wire::{MAX_REQUEST_BYTES, Reply, Request};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::sync::{mpsc, oneshot};

use super::trunk::Strand;
use crate::ConnectionId;

/// Well inside the core's window, and rare enough to cost it nothing.
const REPORT_FLUSHED_WEIGHT: usize = 128 << 10;
/// What one read brought goes to the core together, up to this many.
const REQUESTS_PER_INPUT: usize = 32;
/// How long a closed connection has to write its last word.
const LAST_WORD: Duration = Duration::from_millis(200);

/// For the core, or for the trunk to the leader's.
pub enum FromMember {
    Connected {
        connection: ConnectionId,
        member: MemberId,
        certificate: Fingerprint,
        replies: ToMember,
    },
    Requests(Vec<(ConnectionId, Request)>),
    Flushed {
        connection: ConnectionId,
        weight: usize,
    },
    Disconnected(ConnectionId),
}

pub async fn tell(inputs: &mpsc::Sender<FromMember>, input: FromMember) -> io::Result<()> {
    inputs.send(input).await.map_err(|_| io::Error::other("stopping"))
}

/// Dropping it closes the connection.
pub enum ToMember {
    Direct {
        /// Bounded by the core, which sends no more until it hears that these were flushed.
        words: mpsc::UnboundedSender<Word>,
        _open: oneshot::Sender<()>,
    },
    Relayed(Strand),
}

pub enum Word {
    Reply(Reply, usize),
    Relay(Relay),
}

pub struct Relay {
    pub trunk: mpsc::Sender<FromMember>,
    pub opening: Vec<Request>,
}

impl ToMember {
    /// If the connection has ended, the core is about to be told.
    pub fn send(&self, reply: Reply, weight: usize) {
        match self {
            Self::Direct { words, .. } => _ = words.send(Word::Reply(reply, weight)),
            Self::Relayed(strand) => strand.send(reply, weight),
        }
    }

    /// One that came by a relay is closed instead.
    pub fn relay(self, relay: Relay) {
        if let Self::Direct { words, .. } = self {
            let _ = words.send(Word::Relay(relay));
        }
    }
}

pub async fn serve(
    connection: ConnectionId,
    member: MemberId,
    socket: Connection,
    inputs: mpsc::Sender<FromMember>,
) -> io::Result<()> {
    let certificate = pin_of(&socket);
    let (reader, writer) = tokio::io::split(socket);
    let requests = frame::Reader::new(reader, MAX_REQUEST_BYTES);
    let mut caller = Caller { connection, member, certificate, requests, writer };
    if let Some(Relay { trunk, opening }) = caller.talk_to(&inputs, Vec::new()).await? {
        caller.talk_to(&trunk, opening).await?;
    }
    Ok(())
}

struct Caller {
    connection: ConnectionId,
    member: MemberId,
    certificate: Fingerprint,
    requests: frame::Reader<ReadHalf<Connection>>,
    writer: WriteHalf<Connection>,
}

impl Caller {
    /// Until the connection ends, or is to be relayed.
    async fn talk_to(
        &mut self,
        inputs: &mpsc::Sender<FromMember>,
        opening: Vec<Request>,
    ) -> io::Result<Option<Relay>> {
        let Self { connection, member, certificate, ref mut requests, ref mut writer } = *self;
        let ((words, mut to_write), (_open, closed)) =
            (mpsc::unbounded_channel(), oneshot::channel());
        let replies = ToMember::Direct { words, _open };
        tell(inputs, FromMember::Connected { connection, member, certificate, replies }).await?;
        for request in opening {
            tell(inputs, FromMember::Requests(vec![(connection, request)])).await?;
        }

        let read = async {
            loop {
                let mut arrived = vec![(connection, requests.next().await?)];
                while arrived.len() < REQUESTS_PER_INPUT
                    && let Some(request) = requests.buffered()?
                {
                    arrived.push((connection, request));
                }
                tell(inputs, FromMember::Requests(arrived)).await?;
            }
        };
        let write = async {
            let (mut waiting, mut buffer, mut unreported) = (Vec::new(), Vec::new(), 0);
            while to_write.recv_many(&mut waiting, 64).await > 0 {
                for word in waiting.drain(..) {
                    match word {
                        Word::Reply(reply, weight) => {
                            frame::put(&mut buffer, &reply);
                            unreported += weight;
                        }
                        Word::Relay(relay) => return Ok(Some(relay)),
                    }
                }
                frame::flush(writer, &mut buffer).await?;
                if unreported >= REPORT_FLUSHED_WEIGHT {
                    let weight = std::mem::take(&mut unreported);
                    tell(inputs, FromMember::Flushed { connection, weight }).await?;
                }
            }
            Ok(None)
        };
        let give_up = async {
            let _ = closed.await;
            tokio::time::sleep(LAST_WORD).await;
        };
        let ended = tokio::select! {
            biased;
            ended = write => ended,
            ended = read => ended,
            () = give_up => Ok(None),
        };
        tell(inputs, FromMember::Disconnected(connection)).await?;
        ended
    }
}

//! Both ends of a front's connection to the leader. What arrives goes into the members' queue, and never into Raft's.

use std::io;
use std::time::{Duration, Instant};

use shell::frame;
use shell::tls::Connection;
use tokio::sync::{mpsc, oneshot};

use super::io_threads::IoThreads;
use super::members::{FromMember, REQUESTS_PER_INPUT};
use super::peers::{Dialler, MAX_MESSAGE_BYTES, Opening};
use super::pool::{Offloader, run_on};
use crate::{Bundle, Trunk, TrunkEvent};

const REPORT_RECEIVING_EVERY: Duration = Duration::from_millis(100);

/// Dropping it closes the connection.
pub struct ToTrunk {
    /// Bounded by the cores' windows.
    bundles: mpsc::UnboundedSender<Bundle>,
    _open: oneshot::Sender<()>,
}

impl ToTrunk {
    fn new() -> (Self, mpsc::UnboundedReceiver<Bundle>, oneshot::Receiver<()>) {
        let ((bundles, to_write), (_open, closed)) =
            (mpsc::unbounded_channel(), oneshot::channel());
        (Self { bundles, _open }, to_write, closed)
    }

    /// If the connection has ended, the core is about to be told.
    pub fn send(&self, bundle: Bundle) {
        let _ = self.bundles.send(bundle);
    }
}

/// A front's end runs on its loop, since a bundle has waited long enough for the intake thread.
pub fn dial(
    trunk: Trunk,
    dialler: Dialler,
    offloader: Offloader,
    inputs: mpsc::Sender<FromMember>,
) -> ToTrunk {
    let (to_trunk, to_write, closed) = ToTrunk::new();
    tokio::spawn(offloader.by_load(async move {
        let talk = async {
            let mut socket = dialler.addresses.dial(&dialler.tls, trunk.leader).await?;
            let mut opening = Vec::new();
            frame::put(&mut opening, &Opening::Trunk(trunk.number));
            frame::flush(&mut socket, &mut opening).await?;
            converse(trunk, socket, to_write, &inputs).await
        };
        let ended = until_closed(trunk, talk, closed, &inputs).await;
        tracing::debug!(trunk.leader, ?ended, "no trunk to the leader");
    }));
    to_trunk
}

/// The leader's end is read with the members' own connections.
pub async fn serve(trunk: Trunk, mut socket: Connection, threads: &IoThreads) -> io::Result<()> {
    {
        let _there = threads.intake.enter();
        socket.move_here()?;
    }
    let ((to_trunk, to_write, closed), inputs) = (ToTrunk::new(), threads.inputs.clone());
    let serving = async move {
        tell(&inputs, FromMember::TrunkOpened(trunk, to_trunk)).await?;
        until_closed(trunk, converse(trunk, socket, to_write, &inputs), closed, &inputs).await
    };
    run_on(&threads.intake, serving).await
}

async fn tell(inputs: &mpsc::Sender<FromMember>, input: FromMember) -> io::Result<()> {
    inputs.send(input).await.map_err(|_| io::Error::other("stopping"))
}

async fn until_closed(
    trunk: Trunk,
    talk: impl Future<Output = io::Result<()>>,
    closed: oneshot::Receiver<()>,
    inputs: &mpsc::Sender<FromMember>,
) -> io::Result<()> {
    let ended = tokio::select! {
        biased;
        ended = talk => ended,
        _ = closed => Ok(()),
    };
    tell(inputs, FromMember::Trunk(trunk, TrunkEvent::Closed)).await?;
    ended
}

async fn converse(
    trunk: Trunk,
    socket: Connection,
    mut to_write: mpsc::UnboundedReceiver<Bundle>,
    inputs: &mpsc::Sender<FromMember>,
) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(socket);
    let read = async {
        let (mut bundles, mut heard_at) =
            (frame::Reader::new(reader, MAX_MESSAGE_BYTES), Instant::now());
        loop {
            bundles.fill().await?;
            if heard_at.elapsed() >= REPORT_RECEIVING_EVERY {
                heard_at = Instant::now();
                tell(inputs, FromMember::Trunk(trunk, TrunkEvent::Receiving)).await?;
            }
            while let Some(bundle) = bundles.buffered::<Bundle>()? {
                // So that no turn of the loop is longer than members could make it.
                for piece in bundle.pieces(REQUESTS_PER_INPUT) {
                    tell(inputs, FromMember::Trunk(trunk, TrunkEvent::Bundle(piece))).await?;
                }
            }
        }
    };
    let write = async {
        let (mut waiting, mut buffer) = (Vec::new(), Vec::new());
        while to_write.recv_many(&mut waiting, 64).await > 0 {
            waiting.drain(..).for_each(|bundle| frame::put(&mut buffer, &bundle));
            frame::flush(&mut writer, &mut buffer).await?;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = write => ended,
        ended = read => ended,
    }
}

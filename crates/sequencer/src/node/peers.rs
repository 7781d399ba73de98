//! Connections between replicas. Each dials each other twice, for bulk and for the rest, and sends
//! only on what it dialled. What cannot be sent is dropped, since Raft repeats itself.
//!
//! A connection begins with the dialler's own address, if it has moved. Of any two replicas, the one
//! that moved last knows where the other is, so they meet whatever their files and disks say.
//!
//! The process that a replica has left behind may announce an address too, and only the core knows which
//! of the two counts. So they are answered in turns, until the one that does not has been told so, and ends.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shell::tls::{Connection, Tls};
use shell::{Addresses, frame};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::pool::Offloader;
use crate::consensus::MAX_APPENDS_IN_FLIGHT;
use crate::{Input, PeerMessage, Seat};

/// A snapshot's first frame holds a window of tags.
pub const MAX_MESSAGE_BYTES: usize = 1 << 30;
const QUEUE_CAPACITY: usize = 256;
/// On a slow link, probes would fill the queue. An append that is dropped wastes all that follow it.
const KEPT_FOR_ENTRIES: usize = 2 * MAX_APPENDS_IN_FLIGHT;
const WRITE_BYTES: usize = 256 << 10;
const REDIAL: Duration = Duration::from_millis(50);
/// After a partition TCP may back off for minutes, so a connection must keep proving itself.
const PULSE: Duration = Duration::from_millis(250);
const DEAD_AFTER: Duration = Duration::from_secs(2);
/// How long each of two processes that speak for one replica is answered, before the other is.
const TURN: Duration = Duration::from_secs(1);
/// The pulse passes even where large packets do not, and TCP would go on trying for a quarter of an hour.
#[cfg(target_os = "linux")]
const STUCK_AFTER: Duration = Duration::from_secs(15);

/// What a replica says first on a connection to another.
#[derive(Serialize, Deserialize)]
pub enum Opening {
    Peer,
    /// The same, from one that has moved to this address.
    Moved(String),
    /// With [`Trunk::number`](crate::Trunk::number).
    Trunk(u64),
}

pub struct Peers {
    /// By replica, and then by whether the message is bulk.
    queues: Vec<Option<[mpsc::Sender<PeerMessage>; 2]>>,
}

#[derive(Clone)]
pub struct Dialler {
    pub tls: Tls,
    pub addresses: Addresses,
    pub moved_to: Option<String>,
}

impl Peers {
    pub fn dial(
        seat: Seat,
        dialler: &Dialler,
        offloader: &Offloader,
        tasks: &mut JoinSet<()>,
    ) -> Self {
        let mut lane = |peer| {
            let (queue, messages) = mpsc::channel(QUEUE_CAPACITY);
            tasks.spawn(offloader.clone().by_load(keep_sending(peer, dialler.clone(), messages)));
            queue
        };
        let queues = (0..seat.replica_count)
            .map(|peer| (peer != seat.replica).then(|| [lane(peer), lane(peer)]));
        Self { queues: queues.collect() }
    }

    pub fn send(&self, to: u8, message: PeerMessage) {
        if let Some(Some(lanes)) = self.queues.get(usize::from(to)) {
            let lane = &lanes[usize::from(message.is_bulk())];
            if !message.is_expendable() || lane.capacity() > KEPT_FOR_ENTRIES {
                let _ = lane.try_send(message);
            }
        }
    }
}

async fn keep_sending(peer: u8, dialler: Dialler, mut queue: mpsc::Receiver<PeerMessage>) {
    loop {
        let ended = send(peer, &dialler, &mut queue).await;
        tracing::debug!(peer, ?ended, "no connection to a replica");
        sleep(REDIAL).await;
        while queue.try_recv().is_ok() {}
    }
}

async fn send(
    peer: u8,
    dialler: &Dialler,
    queue: &mut mpsc::Receiver<PeerMessage>,
) -> io::Result<()> {
    let address = dialler.addresses.latest(peer);
    let mut socket = timeout(DEAD_AFTER, dialler.addresses.dial(&dialler.tls, peer)).await??;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&*socket.socket()).set_tcp_user_timeout(Some(STUCK_AFTER))?;
    let (mut reader, mut writer) = tokio::io::split(socket);
    let write = async {
        let mut buffer = Vec::new();
        frame::put(&mut buffer, &dialler.moved_to.clone().map_or(Opening::Peer, Opening::Moved));
        frame::flush(&mut writer, &mut buffer).await?;
        while let Some(message) = queue.recv().await {
            put(&mut writer, &mut buffer, message).await?;
            while buffer.len() < WRITE_BYTES
                && let Ok(message) = queue.try_recv()
            {
                put(&mut writer, &mut buffer, message).await?;
            }
            frame::flush(&mut writer, &mut buffer).await?;
        }
        Ok(())
    };
    let feel_pulse = async {
        // After a move, it may be the old machine that answers here.
        while dialler.addresses.latest(peer) == address {
            timeout(DEAD_AFTER, reader.read_u8()).await??;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = write => ended,
        ended = feel_pulse => ended,
    }
}

pub async fn listen(
    from: u8,
    moved_to: Option<String>,
    socket: Connection,
    addresses: Addresses,
    inputs: mpsc::Sender<Input>,
) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(socket);
    let read = async {
        let mut messages = frame::Reader::new(reader, MAX_MESSAGE_BYTES);
        let mut displaced_at = None;
        moved_to.iter().for_each(|it| addresses.learn(from, it));
        while inputs.send(Input::Peer { from, message: next(&mut messages).await? }).await.is_ok() {
            match moved_to.as_ref().filter(|it| addresses.latest(from) != **it) {
                Some(own) if displaced_at.get_or_insert_with(Instant::now).elapsed() >= TURN => {
                    addresses.learn(from, own);
                    displaced_at = None;
                }
                Some(_) => {}
                None => displaced_at = None,
            }
        }
        Ok(())
    };
    let pulse = async {
        loop {
            writer.write_u8(0).await?;
            writer.flush().await?;
            sleep(PULSE).await;
        }
    };
    let ended = tokio::select! {
        biased;
        ended = read => ended,
        ended = pulse => ended,
    };
    let _ = inputs.send(Input::PeerDisconnected(from)).await;
    ended
}

/// Each of a snapshot's changes to the registry follows it in a frame of its own, and so does each of
/// its excerpts, so that no number of either makes a frame too long.
async fn put(
    writer: &mut (impl AsyncWrite + Unpin),
    buffer: &mut Vec<u8>,
    mut message: PeerMessage,
) -> io::Result<()> {
    let registry = message.snapshot_mut().map(|base| std::mem::take(&mut base.registry));
    frame::put(buffer, &message);
    if let Some((base, registry)) = message.snapshot_mut().zip(registry) {
        put_each(writer, buffer, &registry).await?;
        frame::put(buffer, &base.spare.len());
        put_each(writer, buffer, &base.spare).await?;
    }
    Ok(())
}

/// They may come to hundreds of megabytes, and the core may share this thread. So they leave a piece at a time.
async fn put_each(
    writer: &mut (impl AsyncWrite + Unpin),
    buffer: &mut Vec<u8>,
    items: &[impl Serialize],
) -> io::Result<()> {
    for item in items {
        frame::put(buffer, item);
        if buffer.len() >= WRITE_BYTES {
            frame::flush(writer, buffer).await?;
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}

async fn next(frames: &mut frame::Reader<impl AsyncRead + Unpin>) -> io::Result<PeerMessage> {
    let mut message: PeerMessage = frames.next().await?;
    if let Some(base) = message.snapshot_mut() {
        for _ in 0..base.checkpoint.stamp.registry_count {
            base.registry.push(frames.next().await?);
        }
        for _ in 0..frames.next::<usize>().await? {
            base.spare.push(frames.next().await?);
        }
    }
    Ok(message)
}

#[cfg(test)]
mod tests {
    use shell::{Authority, Identity};
    use stream::{Class, Position, Submission, Timestamp};

    use super::*;
    use crate::entry::{Base, RegistryChange};
    use crate::hinted_handoff::Excerpt;

    fn two_replicas(folder: &std::path::Path) -> [Tls; 2] {
        let authority = Authority::generate().unwrap();
        [0, 1].map(|replica| {
            let home = folder.join(replica.to_string());
            Tls::load(&authority.issue_files(Identity::Sequencer(replica), &home).unwrap()).unwrap()
        })
    }

    /// Bug 723. The peer reads nothing, which holds the sender up as the loss of all large packets does.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_connection_that_pulses_but_delivers_nothing_is_given_up() {
        let folder = tempfile::tempdir().unwrap();
        let [tls, peers_tls] = two_replicas(folder.path());
        let listener = shell::listen("127.0.0.1:0").unwrap();
        let addresses = Addresses::new(vec![listener.local_addr().unwrap().to_string(); 2]);
        tokio::spawn(async move {
            loop {
                let Ok((_, mut socket)) =
                    peers_tls.accept(listener.accept().await.unwrap().0).await
                else {
                    continue;
                };
                while socket.write_u8(0).await.is_ok() && socket.flush().await.is_ok() {
                    sleep(PULSE).await;
                }
            }
        });
        let (dialler, (lane, mut queue)) =
            (Dialler { tls, addresses, moved_to: None }, mpsc::channel(1));
        let excerpt = Excerpt { position: Position::default(), data: vec![7; 1 << 20].into() };
        let base = Base { spare: vec![excerpt; 32], ..Base::default() };
        lane.send(PeerMessage::of_snapshot(base)).await.unwrap();
        assert!(timeout(6 * STUCK_AFTER, send(1, &dialler, &mut queue)).await.unwrap().is_err());
    }

    /// Bug 2109.
    #[tokio::test]
    async fn a_process_that_goes_on_speaking_is_answered_though_another_has_announced_itself_since()
    {
        let folder = tempfile::tempdir().unwrap();
        let [tls, peers_tls] = two_replicas(folder.path());
        let listener = shell::listen("127.0.0.1:0").unwrap();
        let own = listener.local_addr().unwrap().to_string();
        let (accepted, dialled) = tokio::join!(
            async { tls.accept(listener.accept().await.unwrap().0).await },
            peers_tls.connect(&own, Identity::Sequencer(0))
        );
        let (addresses, (inputs, mut heard)) = (Addresses::new(vec![own; 2]), mpsc::channel(1));
        tokio::spawn(listen(
            1,
            Some("127.0.0.3:1".to_owned()),
            accepted.unwrap().1,
            addresses.clone(),
            inputs,
        ));
        let (mut socket, mut buffer) = (dialled.unwrap(), Vec::new());
        let speaking = async {
            for _ in 0..2 {
                addresses.learn(1, "127.0.0.2:1");
                while addresses.latest(1) != "127.0.0.3:1" {
                    put(&mut socket, &mut buffer, PeerMessage::of_snapshot(Base::default()))
                        .await
                        .unwrap();
                    frame::flush(&mut socket, &mut buffer).await.unwrap();
                    heard.recv().await.unwrap();
                }
            }
        };
        timeout(Duration::from_secs(30), speaking).await.unwrap();
    }

    #[tokio::test]
    async fn a_snapshot_arrives_whose_registry_is_longer_than_any_frame() {
        const FRAME_BYTES: usize = 1_000;
        let submission = Submission {
            class: Class::Registry,
            expires_at: Timestamp::MAX,
            once: None,
            common: vec![7; FRAME_BYTES / 2].into(),
            parts: Vec::new(),
        };
        let registry = vec![RegistryChange { position: Position::default(), submission }; 100];
        let excerpt =
            Excerpt { position: Position::default(), data: vec![7; FRAME_BYTES / 2].into() };
        let mut base = Base { registry, spare: vec![excerpt; 100], ..Base::default() };
        base.checkpoint.stamp.registry_count = 100;
        let (message, mut bytes) = (PeerMessage::of_snapshot(base), Vec::new());
        put(&mut tokio::io::sink(), &mut bytes, message.clone()).await.unwrap();
        let mut frames = frame::Reader::new(bytes.as_slice(), FRAME_BYTES);
        assert_eq!(next(&mut frames).await.unwrap(), message);
    }

    #[tokio::test]
    async fn a_large_snapshot_gives_the_thread_back_after_each_piece() {
        let excerpt = Excerpt { position: Position::default(), data: vec![7; 1 << 20].into() };
        let base = Base { spare: vec![excerpt; 32], ..Base::default() };
        let (mut sink, mut buffer, mut turns) = (tokio::io::sink(), Vec::new(), 0);
        let mut sending = Box::pin(put(&mut sink, &mut buffer, PeerMessage::of_snapshot(base)));
        let counting = std::future::poll_fn(|context| {
            turns += 1;
            sending.as_mut().poll(context)
        });
        counting.await.unwrap();
        assert!(turns >= 32, "{turns}");
    }
}

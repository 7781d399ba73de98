//! What a sequencer replica reads and says: frames on its sockets, its files and its archive.

use std::time::Duration;

use futures::executor::block_on;
use sequencer::{ConnectionId, Input, Log, Replica};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shell::frame;
use stream::wire::{MAX_REQUEST_BYTES, Request};
use stream::{Class, Timestamp};

use crate::trio::{Files, MEMBER, RETENTION, Trio, seat, submission};

/// Up to the first that is bad, as a connection would.
fn unframe<T: DeserializeOwned>(input: &[u8]) -> Vec<T> {
    let mut reader = frame::Reader::new(input, MAX_REQUEST_BYTES);
    std::iter::from_fn(|| block_on(reader.next()).ok()).take(32).collect()
}

fn framed<'a, T: Serialize + 'a>(messages: impl IntoIterator<Item = &'a T>) -> Vec<u8> {
    let mut bytes = Vec::new();
    messages.into_iter().for_each(|message| frame::put(&mut bytes, message));
    bytes
}

/// Gives each record the checksum of whatever it now holds: a length, a CRC-32, then the bytes.
/// In a segment's file, the first record's checksum is the salt of the others'.
fn with_checksums(input: &[u8], is_salted: bool) -> Vec<u8> {
    let (mut bytes, mut salt) = (input.to_vec(), None);
    let mut rest = &mut bytes[..];
    while let Some((header, tail)) = rest.split_first_chunk_mut::<8>()
        && let length = [header[0], header[1], header[2], header[3]]
        && let Some((record, tail)) = tail.split_at_mut_checked(u32::from_le_bytes(length) as usize)
    {
        let mut hasher = crc32fast::Hasher::new_with_initial(salt.unwrap_or(0));
        hasher.update(&[&length, &*record].concat());
        let checksum = hasher.finalize();
        header[4..].copy_from_slice(&checksum.to_le_bytes());
        salt = salt.or(is_salted.then_some(checksum));
        rest = tail;
    }
    bytes
}

/// One connection from a member to the leader. Afterwards another must still be served.
pub mod requests {
    use super::*;

    pub fn run(input: &[u8]) -> bool {
        let requests = unframe::<Request>(input);
        if requests.is_empty() {
            return false;
        }
        let mut trio = Trio::founded();
        requests.into_iter().for_each(|request| trio.ask(0, request));
        trio.ask(1, Request::OpenOutbox { outbox: 1 });
        assert!(trio.replies.iter().any(|(to, _)| *to == ConnectionId(1)));
        true
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let submit = |number, class| Request::Submit { number, submission: submission(class, 1) };
        let writing = [
            Request::OpenOutbox { outbox: u64::MAX },
            submit(1, Class::NewWork),
            submit(u64::MAX, Class::Completion),
            Request::BackedUp(Timestamp::MAX.into()),
            Request::HasRead(Timestamp::MAX),
        ];
        let reading = |recent| Request::Subscribe {
            after: Default::default(),
            epochs: Default::default(),
            recent,
        };
        vec![
            framed(&writing),
            framed(&[reading(None), Request::Quiet(true)]),
            framed(&[reading(Some(Duration::MAX))]),
        ]
    }
}

/// What a replica says to a member, on either of its connections.
pub mod replies {
    use stream::wire::Reply;
    use stream::{Outbox, Route, Start, Subscription};

    use super::*;

    pub fn run(input: &[u8]) -> bool {
        let mut outbox = Outbox::new(Route::new(3, 0), 1);
        let mut subscription =
            Subscription::new(Route::new(3, 0), Start::After(Default::default()));
        let replies = unframe::<Reply>(input);
        for (turn, reply) in (0..).zip(&replies) {
            let now = Duration::from_millis(100) * turn;
            let _ = outbox.send(submission(Class::NewWork, 1));
            let _ = (outbox.dial(now), subscription.dial(now));
            while outbox.next_request().is_some() {}
            outbox.receive(now, reply.clone());
            subscription.receive(now, reply.clone());
        }
        !replies.is_empty()
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let said = Trio::busy().replies;
        let on = |connection| said.iter().filter(move |(to, _)| to.0 == connection).map(|it| &it.1);
        vec![framed(on(0).take(4)), framed(on(1).take(4)), framed(&[Reply::Redirect(2)])]
    }
}

/// Heard by a replica that has just started. Replicas are trusted to follow Raft, so a message that
/// is well formed, has the current pass and lies is no case for this target.
pub mod peer_messages {
    use sequencer::PeerMessage;

    use super::*;

    pub fn run(input: &[u8]) -> bool {
        let (messages, trio) = (unframe::<PeerMessage>(input), Trio::founded());
        let (_, log) = trio.replicas.into_iter().next().expect("there are three");
        let (_, recovered) = Log::open(log.into_disk(), seat(0)).expect("it is its own");
        let mut replica = Replica::new(recovered, RETENTION, u64::MAX);
        for (from, message) in [1, 2, 0, u8::MAX].into_iter().cycle().zip(messages.clone()) {
            replica.handle(trio.now, Input::Peer { from, message });
            replica.poll(trio.now).expect("it goes on");
        }
        !messages.is_empty()
    }

    pub fn samples() -> Vec<Vec<u8>> {
        Trio::busy().messages.chunks(4).take(16).map(framed).collect()
    }
}

/// One file of a data directory, chosen by the first byte. What recovery keeps, it keeps again.
pub mod log_files {
    use super::*;

    thread_local! {
        static DISK: Files = Trio::busy().replicas.remove(0).1.into_disk();
    }

    pub fn run(input: &[u8]) -> bool {
        let Some((choice, bytes)) = input.split_first() else { return false };
        let mut disk = DISK.with(Files::clone);
        let count = disk.0.len();
        let (name, file) = disk.0.iter_mut().nth(usize::from(*choice) % count).expect("in range");
        *file = with_checksums(bytes, name.ends_with(".log"));
        let Ok((log, recovered)) = Log::open(disk, seat(0)) else { return false };
        let (_, again) = Log::open(log.into_disk(), seat(0)).expect("it opened before");
        assert_eq!(recovered.entries(), again.entries());
        recovered.entries().iter().for_each(|entry| drop(entry.records()));
        let has_entries = !recovered.entries().is_empty();
        let _ = Replica::new(recovered, RETENTION, 0).poll(Trio::founded().now);
        has_entries
    }

    pub fn samples() -> Vec<Vec<u8>> {
        DISK.with(|disk| {
            (0..).zip(disk.0.values()).map(|(n, it)| [&[n], &it[..]].concat()).collect()
        })
    }
}

/// An archived segment, and the same bytes as a marker of what was pruned or lost.
pub mod archive_objects {
    use object_store::ObjectStoreExt;
    use sequencer::archive::{Job, Outcome, Pruning, Session, Stretch, Task};

    use super::*;
    use crate::trio::{ARCHIVE_KEY, LEDGER, empty_archive};

    const FIRST: &str = "segments/00000000000000000000";

    pub fn run(input: &[u8]) -> bool {
        let member = MEMBER;
        let read = Task::Read { connection: ConnectionId(0), member, from: Timestamp::ZERO };
        let pruning = Pruning {
            archived_through: Timestamp::MAX,
            replacement: None,
            backups: [(member, Timestamp::MAX)].into(),
            older_than: Timestamp::MAX,
            overdue_before: Timestamp::MAX,
            anchors: Default::default(),
            apart_before: Timestamp::MAX,
        };
        let prune = Task::Review { serial: Some(0), pruning: Some(pruning) };
        let [read, prune] = [read, prune].map(|task| Job { local: Default::default(), task });
        let names = [FIRST, "pruned/00000000000000000001", "gaps/00000000000000000001"];
        let [as_segment, ..] = names.map(|name| {
            let store = empty_archive();
            block_on(store.put(&name.into(), with_checksums(input, false).into()))
                .expect("it is memory");
            let session = Session::new(LEDGER, 0, ARCHIVE_KEY);
            [&read, &prune, &read].map(|job| block_on(session.perform(&store, job)))
        });
        matches!(as_segment[0], Outcome::Read(_, Ok(Stretch::Batches(_))))
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let archive = Trio::busy().archive;
        let first = block_on(async { archive.get(&FIRST.into()).await?.bytes().await });
        vec![first.expect("a segment was archived").to_vec()]
    }
}

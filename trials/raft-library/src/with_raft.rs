//! A replica on `raft`: one task owns the node, and the disk thread persists behind it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use protobuf::Message as _;
use raft::prelude::{Config, Entry, Message, RawNode};
use raft::{StateRole, storage::MemStorage};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use crate::disk::{Disk, Record};
use crate::load::Load;
use crate::wire;

enum Event {
    Received(Message),
    Synced { ready_number: u64, replies: Vec<Message> },
}

pub async fn run(
    id: u64,
    ports: Vec<u16>,
    disk: Disk,
    load: Arc<Load>,
    batches: mpsc::Receiver<Bytes>,
) -> Result<()> {
    let (events, inbox) = mpsc::unbounded_channel();
    let listener = wire::listen(ports[id as usize - 1]).await?;
    tokio::spawn(receive(listener, events.clone()));
    let peers = ports.into_iter().map(spawn_sender).collect();
    // Ticks of 10 ms: a heartbeat every 50 ms, a lease of 300 ms, and a campaign after 450 to
    // 600 ms of silence, which is what `openraft` makes of its 150 to 300 ms.
    let config = Config {
        id,
        heartbeat_tick: 5,
        election_tick: 30,
        min_election_tick: 45,
        max_election_tick: 60,
        pre_vote: true,
        check_quorum: true,
        max_size_per_msg: 1 << 20,
        ..Config::default()
    };
    let storage = MemStorage::new_with_conf_state((vec![1, 2, 3], vec![]));
    let node = RawNode::new(&config, storage, &slog::Logger::root(slog::Discard, slog::o!()))?;
    tokio::spawn(Replica { node, peers, disk, load, events }.drive(inbox, batches)).await?
}

struct Replica {
    node: RawNode<MemStorage>,
    peers: Vec<UnboundedSender<Message>>,
    disk: Disk,
    load: Arc<Load>,
    events: UnboundedSender<Event>,
}

impl Replica {
    async fn drive(
        mut self,
        mut inbox: UnboundedReceiver<Event>,
        mut batches: mpsc::Receiver<Bytes>,
    ) -> Result<()> {
        let mut ticks = tokio::time::interval(Duration::from_millis(10));
        loop {
            tokio::select! {
                _ = ticks.tick() => drop(self.node.tick()),
                Some(event) = inbox.recv() => self.handle(event),
                Some(batch) = batches.recv() => self.node.propose(vec![], batch.into())?,
            }
            while let Ok(event) = inbox.try_recv() {
                self.handle(event);
            }
            if self.node.has_ready() {
                self.act()?;
            }
            if self.node.raft.state == StateRole::Leader {
                self.load.became_leader();
            }
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Received(message) => drop(self.node.step(message)),
            Event::Synced { ready_number, replies } => {
                self.node.on_persist_ready(ready_number);
                self.send(replies);
            }
        }
    }

    fn act(&mut self) -> Result<()> {
        let mut ready = self.node.ready();
        self.send(ready.take_messages());
        for entry in ready.take_committed_entries() {
            self.load.applied(&entry.data);
        }
        self.node.store().wl().append(ready.entries())?;
        let record = |entry: &Entry| Record {
            term: entry.term,
            index: entry.index,
            data: entry.data.clone(),
        };
        let mut records: Vec<Record> = ready.entries().iter().map(record).collect();
        if let Some(state) = ready.hs() {
            // A change of the commit index alone is not written, as with `openraft`.
            let mut storage = self.node.store().wl();
            if (state.term, state.vote) != (storage.hard_state().term, storage.hard_state().vote) {
                let data = state.write_to_bytes()?.into();
                records.push(Record { term: state.term, index: 0, data });
            }
            storage.set_hardstate(state.clone());
        }
        let (ready_number, replies) = (ready.number(), ready.take_persisted_messages());
        if !records.is_empty() || !replies.is_empty() {
            let events = self.events.clone();
            let synced = Event::Synced { ready_number, replies };
            self.disk.append(records, move || drop(events.send(synced)));
        }
        self.node.advance_append_async(ready);
        self.node.advance_apply();
        Ok(())
    }

    fn send(&self, messages: Vec<Message>) {
        for message in messages {
            let _ = self.peers[message.to as usize - 1].send(message);
        }
    }
}

async fn receive(listener: tokio::net::TcpListener, events: UnboundedSender<Event>) {
    while let Ok(mut connection) = wire::accept(&listener).await {
        let events = events.clone();
        tokio::spawn(async move {
            while let Some(Ok(frame)) = connection.next().await {
                let message = Message::parse_from_carllerche_bytes(&frame.freeze());
                let _ = events.send(Event::Received(message.expect("a peer sent it")));
            }
        });
    }
}

fn spawn_sender(port: u16) -> UnboundedSender<Message> {
    let (sender, mut outbox) = mpsc::unbounded_channel::<Message>();
    tokio::spawn(async move {
        while let Some(first) = outbox.recv().await {
            let Ok(mut connection) = wire::dial(port).await else { continue };
            let mut messages = futures::stream::iter([first])
                .chain(futures::stream::poll_fn(|context| outbox.poll_recv(context)))
                .map(|message| Ok(Bytes::from(message.write_to_bytes()?)));
            let _ = connection.send_all(&mut messages).await;
        }
    });
    sender
}

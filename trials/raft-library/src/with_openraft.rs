//! A replica on `openraft`, with pipelined replication (`stream_append`) and pre-vote.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Debug};
use std::io;
use std::ops::RangeBounds;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{SinkExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, VoteRequest,
    VoteResponse,
};
use openraft::storage::{EntryResponder, IOFlushed, RaftLogStorage, RaftStateMachine};
use openraft::type_config::alias::{
    EntryOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf,
};
use openraft::{
    AnyError, Config, EmptyNode, EntryPayload, LogState, RaftLogReader, RaftNetworkFactory,
    RaftNetworkV2, RaftSnapshotBuilder, SnapshotPolicy,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::sync::{mpsc, oneshot};

use crate::disk::{Disk, Record};
use crate::load::Load;
use crate::wire::{self, Connection};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch(Bytes);

impl fmt::Display for Batch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes", self.0.len())
    }
}

openraft::declare_raft_types!(pub Types: D = Batch, R = (), Node = EmptyNode);
type Raft = openraft::Raft<Types, Machine>;

pub async fn run(
    id: u64,
    ports: Vec<u16>,
    disk: Disk,
    load: Arc<Load>,
    mut batches: mpsc::Receiver<Bytes>,
    eager: bool,
) -> Result<()> {
    // A follower campaigns after the lease (the maximum) plus a timeout: 450 to 600 ms of silence.
    let config = Config {
        heartbeat_interval: 50,
        election_timeout_min: 150,
        election_timeout_max: 300,
        enable_pre_vote: Some(true),
        snapshot_policy: SnapshotPolicy::Never,
        broadcast_submitted_on_append: Some(eager),
        ..Config::default()
    };
    let listener = wire::listen(ports[id as usize - 1]).await?;
    let log = Log { disk, memory: Arc::default() };
    let machine = Machine(load.clone());
    let raft = Raft::new(id, Arc::new(config.validate()?), Ports(ports), log, machine).await?;
    let server = raft.clone();
    tokio::spawn(async move {
        while let Ok(connection) = wire::accept(&listener).await {
            tokio::spawn(serve(server.clone(), connection));
        }
    });
    if id == 1 {
        raft.initialize(BTreeSet::from([1, 2, 3])).await?;
    }
    tokio::spawn(async move {
        while !raft.is_leader() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        load.became_leader();
        let batches = futures::stream::poll_fn(|context| batches.poll_recv(context));
        batches.for_each_concurrent(None, |batch| write(&raft, batch)).await;
    })
    .await?;
    Ok(())
}

/// A leader refuses writes while no quorum has acknowledged it lately, as just after its election.
async fn write(raft: &Raft, batch: Bytes) {
    while raft.client_write(Batch(batch.clone())).await.is_err() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// The first frame of a connection.
#[derive(Serialize, Deserialize)]
enum Call {
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    Appends,
}

type Reply = Result<Option<LogIdOf<Types>>, Refusal>;

#[derive(Serialize, Deserialize)]
enum Refusal {
    Conflict(LogIdOf<Types>),
    HigherVote(VoteOf<Types>),
}

fn encode(value: &impl Serialize) -> Bytes {
    let size = postcard::experimental::serialized_size(value).expect("plain data");
    let mut bytes = vec![0; size];
    postcard::to_slice(value, &mut bytes).expect("the buffer fits");
    bytes.into()
}

fn decode<T: DeserializeOwned>(frame: io::Result<bytes::BytesMut>) -> Result<T> {
    Ok(postcard::from_bytes(&frame?)?)
}

async fn serve(raft: Raft, mut connection: Connection) -> Result<()> {
    match decode(connection.next().await.context("closed")?)? {
        Call::Vote(request) => connection.send(encode(&raft.vote(request).await?)).await?,
        Call::PreVote(request) => connection.send(encode(&raft.pre_vote(request).await?)).await?,
        Call::Appends => {
            let (replies, frames) = connection.split();
            let requests = frames.scan((), |(), frame| std::future::ready(decode(frame).ok()));
            let results = raft.stream_append(requests);
            let encoded = results.map(|result| {
                let reply: Reply =
                    result.map_err(io::Error::other)?.map_err(|error| match error.into() {
                        StreamAppendError::Conflict(log_id) => Refusal::Conflict(log_id),
                        StreamAppendError::HigherVote(vote) => Refusal::HigherVote(vote),
                    });
                Ok(encode(&reply))
            });
            encoded.forward(replies).await?;
        }
    }
    Ok(())
}

struct Ports(Vec<u16>);
struct Peer(u16);

impl RaftNetworkFactory<Types> for Ports {
    type Network = Peer;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> Peer {
        Peer(self.0[target as usize - 1])
    }
}

fn unreachable(error: impl ToString) -> RPCError<Types> {
    RPCError::Unreachable(Unreachable::new(&AnyError::error(error)))
}

impl Peer {
    async fn open(&self, call: Call) -> Result<Connection, RPCError<Types>> {
        let mut connection = wire::dial(self.0).await.map_err(unreachable)?;
        connection.send(encode(&call)).await.map_err(unreachable)?;
        Ok(connection)
    }

    async fn ask(&self, call: Call) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let frame = self.open(call).await?.next().await.ok_or_else(|| unreachable("closed"))?;
        decode(frame).map_err(unreachable)
    }
}

type Appended = Result<AppendResult<Types>, RPCError<Types>>;

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> Appended {
        let mut replies = self.stream_append(futures::stream::iter([request]), option).await?;
        replies.next().await.ok_or_else(|| unreachable("closed"))?
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Appended>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        Box::pin(async move {
            let (sink, frames) = self.open(Call::Appends).await?.split();
            // Dropping the set, with the replies, stops the writer.
            let mut writer = tokio::task::JoinSet::new();
            writer.spawn(requests.map(|request| Ok(encode(&request))).forward(sink));
            let replies = frames.map(move |frame| {
                let _keep = &writer;
                let reply: Reply = decode(frame).map_err(unreachable)?;
                Ok(reply.map_err(|refusal| match refusal {
                    Refusal::Conflict(log_id) => StreamAppendError::Conflict(log_id).into(),
                    Refusal::HigherVote(vote) => StreamAppendError::HigherVote(vote).into(),
                }))
            });
            Ok(replies.boxed())
        })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask(Call::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask(Call::PreVote(request)).await
    }

    async fn full_snapshot(
        &mut self,
        _: VoteOf<Types>,
        _: SnapshotOf<Types, ()>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        unreachable!("snapshots are off")
    }
}

#[derive(Clone)]
struct Log {
    disk: Disk,
    memory: Arc<Mutex<Memory>>,
}

#[derive(Default)]
struct Memory {
    vote: Option<VoteOf<Types>>,
    entries: BTreeMap<u64, EntryOf<Types>>,
}

impl Log {
    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("no panics")
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        Ok(self.memory().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    /// At most 1 MiB a message, as with `raft`.
    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        let mut bytes = 0;
        let memory = self.memory();
        let entries = memory.entries.range(start..end).take_while(|(index, entry)| {
            bytes += data_of(entry).len();
            **index == start || bytes <= 1 << 20
        });
        Ok(entries.map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(self.memory().vote)
    }
}

fn data_of(entry: &EntryOf<Types>) -> Bytes {
    match &entry.payload {
        EntryPayload::Normal(batch) => batch.0.clone(),
        _ => Bytes::new(),
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_log_id = self.memory().entries.values().next_back().map(|entry| entry.log_id);
        Ok(LogState { last_purged_log_id: None, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        let (sender, synced) = oneshot::channel();
        let record = Record { term: vote.leader_id.term, index: 0, data: encode(vote) };
        self.disk.append(vec![record], move || sender.send(()).unwrap_or(()));
        synced.await.map_err(io::Error::other)?;
        self.memory().vote = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + Send,
    {
        let mut memory = self.memory();
        let mut records = Vec::new();
        for entry in entries {
            let (term, index) = (entry.log_id.leader_id.term, entry.log_id.index);
            records.push(Record { term, index, data: data_of(&entry) });
            memory.entries.insert(index, entry);
        }
        drop(memory);
        self.disk.append(records, move || flushed.io_completed(Ok(())));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<Types>>) -> io::Result<()> {
        self.memory().entries.split_off(&last.map_or(0, |last| last.index + 1));
        Ok(())
    }

    async fn purge(&mut self, _: LogIdOf<Types>) -> io::Result<()> {
        unreachable!("snapshots are off")
    }
}

#[derive(Clone)]
struct Machine(Arc<Load>);

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        Ok(Default::default())
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.next().await.transpose()? {
            self.0.applied(&data_of(&entry));
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, (): ()) -> io::Result<()> {
        unreachable!("snapshots are off")
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, ()>>> {
        Ok(None)
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, ()>> {
        unreachable!("snapshots are off")
    }
}

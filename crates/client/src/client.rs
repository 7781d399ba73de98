//! One call: to the current replica, and to the next if that one cannot answer.
//!
//! Sending a request twice is always safe, because each one that changes anything either names a
//! trade id and a fixed expiry, or sets a value.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use api::v1;
use api::v1::exchange_request::Call;
use api::v1::ledger_client::LedgerClient;
use bytes::BytesMut;
use ledger::{Code, Offset, Problem, Ticket};
use prost::Message;
use seal::{Channels, Registry, SealingKey};
use tokio::sync::watch;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::Channel;
use tonic::{Request, Response, Status};

use crate::cached::Cached;
use crate::clock::Reading;
use crate::doubt::Doubt;
use crate::exchange::{Answered, Encoded};
use crate::replica::{Connection, MAX_CONNECTIONS, Replica};
use crate::retry::Backoff;
use crate::selection::Selection;
use crate::{Profile, problems};

/// Longer than a trade with the default expiry can stay undecided.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
/// A node holds a patient call for up to 20 s, so only a call with a longer timeout is marked so.
const PATIENT_FROM: Duration = Duration::from_secs(25);
/// How long a node may stay silent, if there is another to turn to.
const PATIENCE_WITH_A_STANDBY: Duration = Duration::from_secs(1);
/// And if there is none, in which case giving up early would gain nothing.
const PATIENCE_ALONE: Duration = Duration::from_secs(5);

/// An instruction of two legs fits.
pub(crate) const USUAL_CALL_BYTES: usize = 320;

/// Names a method of the generated client, for [`Client::call`].
macro_rules! rpc {
    ($method:ident) => {
        |mut stub, request| async move { stub.$method(request).await }
    };
}
pub(crate) use rpc;

/// A handle on one participant. Clones are cheap, and any number of calls may run at once.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    timeout: Duration,
    connections: usize,
    brief: bool,
    closes_ids: bool,
    waits_for_quota: bool,
    ticket: Option<Ticket>,
    pub(crate) is_before_change: bool,
}

pub(crate) struct Shared {
    pub replicas: Vec<Replica>,
    /// Counts the moves from one replica to the next, and so says which is current.
    turn: AtomicUsize,
    /// The turn that began when a replica was last left for being slow. Streams leave it too.
    quick_from_turn: watch::Sender<usize>,
    pub selection: Selection,
    authorization: AsciiMetadataValue,
    highest_offset: AtomicU64,
    /// Whether that may be an offset which another node reported.
    has_resumed: AtomicBool,
    pub patience: Duration,
    pub sealing_key: Option<SealingKey>,
    /// The profile names no party, so each submitter's key derives from that one.
    pub is_participants: bool,
    pub channels: Channels,
    /// The periods of the channels count from here.
    pub created_at: Instant,
    pub clock: Cached<Reading>,
    pub registry: Cached<Arc<parking_lot::RwLock<crate::registry::KnownNames>>>,
    pub whole_registry: Cached<(Arc<Registry>, Instant)>,
}

/// Where and until when a call is tried.
pub(crate) struct Try {
    pub turn: usize,
    /// Which of each replica's connections it takes.
    pub slot: usize,
    pub deadline: Instant,
    /// How it went, if it has been made together with other calls.
    pub miss: Option<Miss>,
}

/// How one replica failed to answer.
#[derive(Clone)]
pub(crate) enum Miss {
    /// The connection broke. It may have been dead since before the call.
    Broken(Problem),
    /// Another replica might do better.
    CannotServe(Problem),
    /// It does not know the call. Its twin may be of a later release.
    Outdated(Problem),
    /// This is the call's result.
    Final(Problem),
}

impl Client {
    /// Checks the profile. It dials at the first call, and again whenever a connection breaks, so
    /// the node need not be up yet.
    pub async fn connect(profile: &Profile) -> Result<Self, Problem> {
        let authority =
            input::read_text(&profile.authority).map(String::into_bytes).map_err(|error| {
                problems::bad_profile(format!("{}: {error}", profile.authority.display()))
            })?;
        let patience = match profile.endpoints.len() {
            0 => return Err(problems::bad_profile("it names no endpoint")),
            1 => PATIENCE_ALONE,
            _ => PATIENCE_WITH_A_STANDBY,
        };
        let name = profile.server_name()?;
        let replicas =
            profile.endpoints.iter().map(|at| Replica::new(at, &authority, &name, patience));
        let shared = Shared {
            replicas: replicas.collect::<Result<_, _>>()?,
            turn: AtomicUsize::new(0),
            quick_from_turn: watch::Sender::new(0),
            selection: Selection::default(),
            authorization: authorization(&profile.token)?,
            highest_offset: AtomicU64::new(0),
            has_resumed: AtomicBool::new(false),
            patience,
            sealing_key: profile.sealing_key.clone(),
            is_participants: profile.party.is_none(),
            channels: Channels::default(),
            created_at: Instant::now(),
            clock: Cached::default(),
            registry: Cached::default(),
            whole_registry: Cached::default(),
        };
        let client = Self::from_shared(Arc::new(shared)).with_ticket(profile.ticket);
        if client.has_twins() {
            client.begin_selecting();
        }
        Ok(client)
    }

    pub(crate) fn from_shared(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            timeout: DEFAULT_TIMEOUT,
            connections: 1,
            brief: false,
            closes_ids: false,
            waits_for_quota: false,
            ticket: None,
            is_before_change: false,
        }
    }

    /// A handle on the same connections, whose calls give up after `timeout` rather than 60 s.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// A handle that spreads its trades over up to 8 connections to each replica, by their ids. One thread at each end
    /// serves a connection, and it has room for 32,768 waiting calls. Take one for each 10,000 calls a second.
    pub fn with_connections(&self, count: usize) -> Self {
        Self { connections: count.clamp(1, MAX_CONNECTIONS), ..self.clone() }
    }

    /// A handle on the same connections, for an application that [follows](Self::follow) its
    /// updates anyway. When it hands in a trade, the answer has no legs and no contracts.
    pub fn with_brief_answers(&self) -> Self {
        Self { brief: true, ..self.clone() }
    }

    /// A handle on the same connections, for reading the calendar, names or an offer before a hold, a new deadline or a
    /// cancellation. Its reads count with those against the quotas, so other work cannot keep them out.
    pub fn before_change(&self) -> Self {
        Self { is_before_change: true, ..self.clone() }
    }

    /// A handle on the same connections, whose changes name this ticket. Once the log has been resumed, any that
    /// does not name its ticket fails with [`Code::LogResumed`]. Take it from the operator, and use it only for
    /// what has been decided since the loss was known. The library never fills it in.
    pub fn with_ticket(&self, ticket: Option<Ticket>) -> Self {
        Self { ticket, ..self.clone() }
    }

    /// A handle on the same connections, for a job of many reads. Each waits for the token's quota, for up to its timeout.
    pub fn waiting_for_quota(&self) -> Self {
        Self { waits_for_quota: true, ..self.clone() }
    }

    pub(crate) fn closing_ids(&self) -> Self {
        Self { closes_ids: true, ..self.clone() }
    }

    /// Carries on from an offset that an earlier process was given. No answer is then from before
    /// it, even if the participant's other replica gives it.
    pub fn resume_from(&self, offset: Offset) {
        self.observe(offset.0);
        self.shared.has_resumed.store(true, Relaxed);
    }

    /// For a call that changes nothing.
    pub(crate) async fn call<Q: Message + Clone, A, F>(
        &self,
        message: Q,
        method: impl Fn(LedgerClient<Channel>, Request<Q>) -> F,
    ) -> Result<A, Problem>
    where
        F: Future<Output = Result<Response<A>, Status>>,
    {
        let (began, mut backoff) = (Instant::now(), Backoff::default());
        while self.waits_for_quota && began.elapsed() < self.timeout {
            match Box::pin(self.change(message.clone(), &Doubt::default(), &method)).await {
                Err(it) if it.code == Code::QuotaExceeded => backoff.wait(it.retry_after).await,
                answer => return answer,
            }
        }
        self.change(message, &Doubt::default(), method).await
    }

    /// For a call that changes something. Its error must pass through `doubt` on its way to the caller.
    pub(crate) async fn change<Q: Message + Clone, A, F>(
        &self,
        message: Q,
        doubt: &Doubt,
        method: impl Fn(LedgerClient<Channel>, Request<Q>) -> F,
    ) -> Result<A, Problem>
    where
        F: Future<Output = Result<Response<A>, Status>>,
    {
        if message.encoded_len() > api::MAX_REQUEST_BYTES {
            return Err(api::request_too_large());
        }
        let mut first = self.first_try(0);
        if self.must_look() {
            _ = tokio::time::timeout_at(first.deadline.into(), Box::pin(self.look())).await;
            first.turn = self.turn();
        }
        self.within_bounds(first, doubt, move |connection| {
            let mut request = self.authorized(message.clone());
            if let Some(ticket) = self.ticket {
                let value = ticket.to_string().parse().expect("it is hexadecimal");
                request.metadata_mut().insert(api::TICKET_HEADER, value);
            }
            if self.floor().is_none() {
                request.metadata_mut().insert(api::SEEN_HEADER, self.highest_offset().0.into());
            }
            let answer = method(connection.stub(), request);
            async { Ok(answer.await?.into_inner()) }
        })
        .await
    }

    /// As [`Self::change`], on the stream that the connection keeps for trades.
    pub(crate) async fn hand_in<A: Answered>(
        &self,
        call: Call,
        doubt: &Doubt,
    ) -> Result<A, Problem> {
        let call = self.encode(call, &mut BytesMut::with_capacity(USUAL_CALL_BYTES))?;
        let (first, floor) = (self.first_try(self.slot_of(&call)), self.highest_offset());
        self.hand_in_from(first, floor, &call, doubt).await
    }

    pub(crate) fn encode(&self, mut call: Call, buffer: &mut BytesMut) -> Result<Encoded, Problem> {
        if let Call::Submit(v1::SubmitRequest { close_if_refused, .. })
        | Call::SubmitSealed(v1::SubmitSealedRequest { close_if_refused, .. })
        | Call::Instruct(v1::InstructRequest { close_if_refused, .. })
        | Call::Coordinate(v1::CoordinateRequest { close_if_refused, .. }) = &mut call
        {
            *close_if_refused = self.closes_ids;
        }
        let request = v1::ExchangeRequest {
            number: 0,
            call: Some(call),
            brief: self.brief,
            sent_us: 0,
            patient: self.timeout >= PATIENT_FROM,
            ticket: self.ticket.map(String::from).unwrap_or_default(),
        };
        let encoded = Encoded::new(&request, self.highest_offset(), buffer);
        if encoded.request_bytes() > api::MAX_REQUEST_BYTES {
            return Err(api::request_too_large());
        }
        Ok(encoded)
    }

    pub(crate) fn slot_of(&self, call: &Encoded) -> usize {
        (call.id_hash >> 32) as usize % self.connections
    }

    pub(crate) fn first_try(&self, slot: usize) -> Try {
        self.shared.selection.note_use();
        // No clock overflows within that time.
        let deadline = Instant::now() + self.timeout.min(Duration::from_secs(u32::MAX.into()));
        Try { turn: self.turn(), slot, deadline, miss: None }
    }

    /// `floor` is what the client had seen when the call began.
    pub(crate) async fn hand_in_from<A: Answered>(
        &self,
        mut next: Try,
        floor: Offset,
        call: &Encoded,
        doubt: &Doubt,
    ) -> Result<A, Problem> {
        let send = |it: &Connection| it.exchange(call.lane, || self.authorized(())).call(call);
        loop {
            let answer = self.within_bounds(next, doubt, &send).await?;
            if !is_behind(&answer, floor) {
                return Ok(answer);
            }
            next = Box::pin(self.try_after_catching_up(call, doubt)).await?;
        }
    }

    /// For a call whose answer [is behind](is_behind). Returns its next try.
    pub(crate) async fn try_after_catching_up(
        &self,
        call: &Encoded,
        doubt: &Doubt,
    ) -> Result<Try, Problem> {
        doubt.raise();
        self.offset().await.map(|_| self.first_try(self.slot_of(call)))
    }

    /// Repeats a read that takes no minimum offset, until its answer is not from before the [floor](Self::floor).
    pub(crate) async fn not_behind<A, F: Future<Output = Result<A, Problem>>>(
        &self,
        read: impl Fn() -> F,
        offset_of: fn(&A) -> u64,
    ) -> Result<A, Problem> {
        let (floor, began, mut backoff) = (self.floor(), Instant::now(), Backoff::default());
        loop {
            let (turn, answer) = (self.turn(), read().await?);
            if floor <= Some(Offset(offset_of(&answer))) {
                return Ok(answer);
            }
            if began.elapsed() >= self.timeout {
                return Err(problems::unreachable("it is behind what this client has seen"));
            }
            self.move_over(turn);
            backoff.wait(None).await;
        }
    }

    pub(crate) fn authorized<Q>(&self, message: Q) -> Request<Q> {
        let mut request = Request::new(message);
        request.metadata_mut().insert("authorization", self.shared.authorization.clone());
        request
    }

    async fn within_bounds<A, F: Future<Output = Result<A, Miss>>>(
        &self,
        first: Try,
        doubt: &Doubt,
        send: impl Fn(&Connection) -> F,
    ) -> Result<A, Problem> {
        let Try { turn, deadline, .. } = first;
        // Boxed, so that callers' futures stay small.
        let answer = Box::pin(self.try_each_replica(first, doubt, send));
        let answer = tokio::time::timeout_at(deadline.into(), answer).await;
        answer.unwrap_or_else(|_| Err(self.time_out(turn, doubt)))
    }

    pub(crate) fn time_out(&self, turn: usize, doubt: &Doubt) -> Problem {
        self.move_over(turn);
        doubt.raise();
        problems::unreachable(format!("{:?} have passed", self.timeout))
    }

    /// Fails with the problem of the last try at a replica that may know the call.
    async fn try_each_replica<A, F: Future<Output = Result<A, Miss>>>(
        &self,
        Try { mut turn, slot, miss: mut made, .. }: Try,
        doubt: &Doubt,
        send: impl Fn(&Connection) -> F,
    ) -> Result<A, Problem> {
        let (mut tries_left, mut has_broken) = (self.shared.replicas.len(), false);
        let mut earlier = None;
        loop {
            let miss = match made.take() {
                Some(miss) => miss,
                None => match self.replica_in(turn).connection(slot).await {
                    Err(problem) => Miss::CannotServe(problem),
                    Ok(connection) => match send(&connection).await {
                        Ok(answer) => return Ok(answer),
                        Err(miss) => self.note_miss(miss, (turn, &connection), doubt),
                    },
                },
            };
            let problem = match miss {
                Miss::Final(problem) => return Err(problem),
                // The first break is free, so that a node which has restarted is dialled afresh.
                Miss::Broken(problem) if !has_broken => {
                    has_broken = true;
                    problem
                }
                Miss::Broken(problem) | Miss::CannotServe(problem) => {
                    tries_left -= 1;
                    problem
                }
                Miss::Outdated(problem) => {
                    tries_left -= 1;
                    earlier.filter(|_| self.has_twins()).unwrap_or(problem)
                }
            };
            // An overload is usually the member's. If it moved all calls, they would come to a twin that lags.
            if problem.code != Code::Overloaded {
                self.move_over(turn);
            }
            turn += 1;
            if tries_left == 0 {
                return Err(problem);
            }
            earlier = Some(problem);
        }
    }

    /// For a try that has gone out on that connection, in that turn.
    pub(crate) fn note_miss(
        &self,
        miss: Miss,
        (turn, connection): (usize, &Arc<Connection>),
        doubt: &Doubt,
    ) -> Miss {
        let (Miss::Broken(problem)
        | Miss::CannotServe(problem)
        | Miss::Outdated(problem)
        | Miss::Final(problem)) = &miss;
        doubt.note(problem);
        if matches!(miss, Miss::Broken(_)) {
            self.replica_in(turn).discard(connection);
        }
        miss
    }

    pub(crate) fn replica_in(&self, turn: usize) -> &Replica {
        &self.shared.replicas[turn % self.shared.replicas.len()]
    }

    pub(crate) fn has_twins(&self) -> bool {
        self.shared.replicas.len() > 1
    }

    pub(crate) fn turn(&self) -> usize {
        self.shared.turn.load(Relaxed)
    }

    /// Of all the calls that fail in one turn, only the first moves the client on.
    pub(crate) fn move_over(&self, failed_turn: usize) {
        self.shared.turn.fetch_max(failed_turn + 1, Relaxed);
    }

    /// For a replica that probes have shown to be better than that of `turn`.
    pub(crate) fn move_to(&self, replica: usize, turn: usize) {
        let count = self.shared.replicas.len();
        let next = turn + (replica + count - turn % count) % count;
        if next > turn {
            tracing::info!(replica = turn % count, "leaving a replica that is slow");
            self.shared.turn.fetch_max(next, Relaxed);
            self.shared.quick_from_turn.send_replace(next);
        }
    }

    /// Returns once the client has found, since `turn`, that another replica is quicker than that turn's.
    pub(crate) async fn finds_quicker(&self, turn: usize) {
        let count = self.shared.replicas.len();
        let is_left = |quick: &usize| turn < *quick && turn % count != *quick % count;
        let _ = self.shared.quick_from_turn.subscribe().wait_for(is_left).await;
    }

    /// Notes an offset that a node has reported.
    pub(crate) fn observe(&self, offset: u64) -> Offset {
        self.shared.highest_offset.fetch_max(offset, Relaxed);
        Offset(offset)
    }

    pub(crate) fn highest_offset(&self) -> Offset {
        Offset(self.shared.highest_offset.load(Relaxed))
    }

    /// The offset below which no answer may be. One node never goes back by itself, but after a
    /// move, its twin may be behind what this client has seen.
    pub(crate) fn floor(&self) -> Option<Offset> {
        let may_be_behind = self.shared.replicas.len() > 1 || self.shared.has_resumed.load(Relaxed);
        may_be_behind.then(|| self.highest_offset())
    }
}

/// A replica answers a repeat from what it has read, which may be less than the client had seen. Even one address
/// may lead to several.
pub(crate) fn is_behind(answer: &impl Answered, floor: Offset) -> bool {
    answer.open_as_of().is_some_and(|offset| offset < floor)
}

/// The node's own answer.
impl From<Problem> for Miss {
    fn from(problem: Problem) -> Self {
        // A twin would say the same of a silent node or a stale registry, and is no way round a quota.
        if problem.retryable()
            && !matches!(problem.code, Code::NodeSilent | Code::QuotaExceeded | Code::StaleRegistry)
        {
            Self::CannotServe(problem)
        } else if problem.code == Code::InvalidRequest
            && problem.message.contains(api::UNKNOWN_CALL)
        {
            Self::Outdated(problem)
        } else {
            Self::Final(problem)
        }
    }
}

impl From<Status> for Miss {
    fn from(status: Status) -> Self {
        match api::to_problem(&status) {
            Some(problem) => problem.into(),
            None => match problems::of_transport(&status) {
                problem if problem.retryable() => Self::Broken(problem),
                problem => Self::Final(problem),
            },
        }
    }
}

pub(crate) fn authorization(token: &str) -> Result<AsciiMetadataValue, Problem> {
    let header = AsciiMetadataValue::try_from(format!("Bearer {}", token.trim())).ok();
    let mut header = header
        .filter(|_| token.len() <= api::MAX_TOKEN_BYTES)
        .ok_or_else(|| problems::bad_profile("a token is one line of at most 256 KiB"))?;
    header.set_sensitive(true);
    Ok(header)
}

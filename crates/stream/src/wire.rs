//! What a member and a replica say to each other. A connection's first request decides whether it
//! reads or submits. No message names the member: its certificate does.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Abandoned, Approval, Attestation, AttestedChange, Batch, Class, EpochHistory, Liveness,
    MAX_SUBMISSION_BYTES, MemberId, Order, Position, Premise, Preview, Quota, QuotaUsage,
    RotationSecret, Submission, Timestamp, WantedChange,
};

/// Room for the largest submission and its recipients.
pub const MAX_REQUEST_BYTES: usize = MAX_SUBMISSION_BYTES + (64 << 10);
/// Replicas pass all of the lost changes on in one message.
pub const MAX_REPLAY_WEIGHT: usize = 256 << 20;

/// Room for a full batch that ends in the largest entry.
pub const MAX_REPLY_BYTES: usize = 2 * MAX_SUBMISSION_BYTES;

/// The least [window](Lane::window_weight) of any lane.
pub const WINDOW_WEIGHT: usize = 4 << 20;

/// A member tells the leader how far it has read after this many deliveries, or a tenth of a second.
pub const REPORT_READ_EVERY: usize = 64;

/// The leader tells a member what has been settled after this much new work, or at the next heartbeat.
pub const REPORT_SETTLED_EVERY: usize = 16;

/// A shorter line that is slow to move is one expensive envelope or a slow machine, and no overload.
pub const SHORT_LINE: usize = 64;

/// Submissions keep their order within a lane, except that new work may pass what waits for [`Credit`].
/// No lane waits for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Completion = 0,
    NewWork = 1,
    Urgent = 2,
}

impl Lane {
    /// A connection may submit while less than this weight is unsettled. For new work it is an eighth of a second of the
    /// member's quota, within bounds. The largest lasts a counterparty of 40,000 trades a second for 0.4 s.
    pub fn window_weight(self, quota: Option<Quota>) -> usize {
        let bytes =
            quota.filter(|_| self == Self::NewWork).map_or(0, |it| it.bytes_per_s.get() / 8);
        bytes.clamp(WINDOW_WEIGHT as u64, 8 * WINDOW_WEIGHT as u64) as usize
    }
}

impl From<Class> for Lane {
    fn from(class: Class) -> Self {
        match class {
            Class::NewWork => Self::NewWork,
            Class::Urgent => Self::Urgent,
            Class::Completion | Class::Registry => Self::Completion,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Read from `after`. With `recent`, skip all but the registry until that long before the head.
    Subscribe { after: Position, epochs: EpochHistory, recent: Option<Duration> },
    /// Answered by the leader with a [`Status`], after which the member may submit.
    OpenOutbox {
        /// The same on each of one outbox's connections, and on nobody else's.
        outbox: u64,
    },
    /// Numbers ascend within a [`Lane`], and a resent submission keeps its own.
    Submit { number: u64, submission: Submission },
    /// It replaces any earlier promise.
    BackedUp(Promise),
    /// The member has dealt with its stream up to here, and has room for more.
    HasRead(Timestamp),
    /// Before all else, from a member that has rotated its keys, or is about to.
    Show(Vec<RotationSecret>),
    /// Read what has been sent to the mediator in this member's name since then, by whoever it was.
    ReadSent { after: Timestamp },
    /// Before an outbox opens: how far the member has read. The leader takes nothing from a member
    /// that has read a history which the log does not have, since its votes rest on that history.
    BasedOn(Position, EpochHistory),
    /// From governance, to a replica that has halted for lost entries. Without `lost_after` it asks
    /// what would be lost. With the offset that it was told, it orders the log to go on.
    Resume { lost_after: Option<Timestamp> },
    /// From governance: the others shall do without this replica, or count on it again.
    Retire { replica: u8, is_retired: bool },
    /// The member's own disk has everything up to here, so it could do without the object store.
    Synced(Timestamp),
    /// How much this node's own link or machine delays it, for [`Status::typical_delay`].
    Delay(Duration),
    /// Before `Resume`, `Retire` or `Vouch`: the governors' signatures on that [`Order`].
    Approve(Approval),
    /// As `Submit`, for a submission that rests on a [`Preview`].
    SubmitIf { premise: Premise, number: u64, submission: Submission },
    /// From a reader, after its head: whether nothing of its own waits for the log's time to pass. A
    /// quiet reader gets its envelopes as soon as any other, but empty batches half as often.
    Quiet(bool),
    /// Calls are queueing in front of the member's API, or it is turning them away for overload. It is
    /// repeated while that lasts, for the leader's [`OverloadMark`](crate::OverloadMark). It also
    /// comes before an outbox opens, since the replica that is dialled may be the next to lead.
    Saturated,
    /// Before `Resume`: signed changes to the registry that were lost, oldest first. Those that still
    /// count are the first that the resumed log orders. Several such requests add up, to [`MAX_REPLAY_WEIGHT`].
    Replay(Vec<Submission>),
    /// As a connection begins, after any `Show`, and to the leader every second: the member's wall clock.
    /// It bears witness to a long outage or suspension, and never sets the log's time.
    Clock(Timestamp),
    /// Forget the new work from this connection that has yet to be taken. The member sends no more of
    /// that until [`Reply::Recalled`]. Only in answer to [`Status::is_blocked`].
    Recall,
    /// It comes with each report, for as long as any new work is queueing.
    Queueing(OwnWaits),
    /// To the leader, from format 6 on. It is answered with [`Reply::LogEnds`].
    LogEnds,
    /// In answer to [`Reply::WantsChanges`]: the first of them that the member has.
    HandIn(Option<AttestedChange>),
    /// As `HasRead`, on a connection of its own to the [`SecondFront`](crate::SecondFront). It counts only against silence.
    SecondReport(Timestamp),
    /// From governance: an [`Order::VouchForLog`], or else the question whether one is wanted.
    Vouch(Option<Order>),
    /// To the leader: how far has the log come? A [`Status::present`] with this number answers it.
    Present(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// Everything that was committed before the subscription arrived is at or before this.
    Head(Timestamp),
    /// `after` repeats where the previous batch ended, so that the reader can see a gap.
    Batch {
        after: Position,
        batch: Batch,
    },
    /// Nothing yet, but this replica is still worth waiting for.
    Alive,
    Status(Status),
    /// The last word: ask this replica, which leads or is about to know who does.
    Redirect(u8),
    /// The last word: the member broke the protocol.
    Refused(Refusal),
    /// The last word: no replica can serve this subscription.
    Broken(StreamError),
    /// From the leader, whenever it changes.
    Liveness(Liveness),
    /// Just before a head, if any history has ever been abandoned: all of it.
    Abandoned(Vec<Abandoned>),
    /// The last word, in answer to [`Request::Resume`].
    Resumption(Resumption),
    /// The last word, in answer to [`Request::Retire`]: which replica is retired now, on disk too.
    Retired(Option<u8>),
    /// The last word, in answer to an order that a quorum of the governors has not signed.
    NotApproved {
        /// `None` from a replica that has none of the log, and so knows no governors.
        threshold: Option<usize>,
        /// What an order to retire or reinstate a replica must now name.
        serial: u64,
    },
    /// From the leader to the mediator's outbox, as soon as it has stamped the votes.
    Preview(Preview),
    /// From a busy leader, before a head or later: read from this replica instead, if it answers.
    Prefer(u8),
    /// The last word, in answer to [`Request::Retire`]: ask again, as the replica waits for this.
    Pending(String),
    /// In answer to [`Request::Recall`]: how many were forgotten, which are the last that were sent.
    Recalled(u64),
    /// It follows the head, and comes again ahead of the first batch of each new epoch.
    Epochs(EpochHistory),
    /// The last word: the member's keys have just changed, so it must dial again and show the new pass.
    KeysChanged,
    /// By replica, an offset that its disk has reached. It is zero if this leader knows of none.
    LogEnds(Vec<Timestamp>),
    /// From format 7 on, just before a batch that ends in a change to the registry, unless that is of the founding.
    Attestation(Attestation),
    /// In place of a head, from a halted replica that is about to resume the log.
    WantsChanges(Vec<WantedChange>),
    /// From a replica that passes an outbox on to the leader, before the first status and whenever it changes.
    SecondFront(u8),
    /// From such a front: its way to the leader has ended. Begin again, as on a new connection to the same replica.
    Reopen,
    /// To a reader whose outbox is elsewhere: this replica would take that too.
    Invitation,
    /// To a reader, after the head and whenever it changes: another replica in this one's site, if the ledger has several sites.
    Neighbour(u8),
    /// The last word, in answer to [`Request::Vouch`].
    Vouching(Vouching),
}

/// Whether a replica wants the governors to vouch for its log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vouching {
    /// The log is moving.
    Running,
    /// It has halted for lost commits, which no order to vouch overrides.
    Lost,
    /// Not yet, or not from this replica, which is waiting for this.
    Waiting(String),
    /// The fields of the order, and the participants of which some node has shown no position.
    Wanted { through: Timestamp, hearing: u64, unheard: Vec<MemberId> },
    /// It has that very order, and goes on unless a witness objects.
    Taken,
}

/// How far an operator's order to resume the log has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resumption {
    /// This replica knows of no loss.
    NotHalted,
    /// Ask again: the replica is waiting for this.
    Waiting(String),
    /// Nothing has been given up yet. The log would go on from this replica's, or from the archive.
    /// No commit up to `lost_after` is lost. The log keeps all that it has up to `kept_through`, which may be later.
    Proposed { lost_after: Timestamp, kept_through: Timestamp, from_archive: bool },
    /// The log goes on at this offset, once the other replicas have been supplied.
    Begun { at: Timestamp, kept_through: Timestamp },
    /// In place of `NotHalted`, if its log was not last resumed after the offset that the order names.
    NotResumed,
}

/// How far a member can restore itself without the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    /// From its newest backup.
    pub through: Timestamp,
    /// From one within [`Status::archived_through`], which still counts if the log has to go on from there.
    pub anchor: Timestamp,
}

/// For a backup that is its own anchor.
impl From<Timestamp> for Promise {
    fn from(through: Timestamp) -> Self {
        Self { through, anchor: through }
    }
}

/// The leader's report on one connection's submissions. It stops coming when commits stop.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// By [`Lane`], how many need never be sent again: committed, expired, addressed to somebody
    /// who is no member, on a false [`Premise`], or beaten by a committed submission with the same tag.
    /// So too is one that was passed over because a recipient had no room for it.
    pub settled: [u64; 3],
    /// How many submissions of new work have been passed over before they expired, whose tags the log did not have.
    pub passed_over: u64,
    /// A committed timestamp.
    pub time: Timestamp,
    /// That time is of an entry which this leader made after it got this [`Request::Present`].
    pub present: Option<u64>,
    /// That of the [`Position`]s which this leader stamps.
    pub epoch: [u8; 8],
    pub role: Role,
    /// New work from this member would only wait.
    pub shedding: bool,
    /// Some of this member's new work is waiting for its turn, or for a reader.
    pub is_holding: bool,
    /// The readers that have enough to do, so that this member should keep back work that can wait.
    pub paused: Vec<MemberId>,
    /// For the members that are overloaded, and last for the ledger as a whole.
    pub levels: Vec<Level>,
    /// For the readers that cannot keep up, in ascending order.
    pub paces: Vec<RateLimit>,
    /// For the readers that lag and for which this connection's new work has had to wait.
    pub credits: Vec<Credit>,
    /// Some of it waits for one of those now, and all the rest behind it.
    pub is_blocked: bool,
    /// Without what is still waiting. `None` for a member that has no quota.
    pub usage: Option<QuotaUsage>,
    /// How far behind the head this connection's last [`Request::HasRead`] was when it arrived.
    pub lag: Duration,
    /// The median of the members' [`Request::Delay`]s, once any have come.
    pub typical_delay: Option<Duration>,
    /// If the sequencers lost their disks, the log could go on from here, or from later.
    pub archived_through: Timestamp,
    /// The archive has pruned this member's envelopes at least up to here.
    pub pruned_through: Timestamp,
}

/// What the leader asks of one of a member's replicas. All of them vote, and take calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It sends what the member sends by itself.
    #[default]
    Primary,
    /// It sends only what the primary has failed to.
    Standby,
    /// It is a standby that lags so far that its queues do not count as its member's.
    Behind,
}

/// How long a member's new work waits before it reaches the leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnWaits {
    /// This is spent in its scheduler and its outbox, and in front of its API while that is saturated.
    pub at_node: Duration,
    /// Its clients say that they have spent this. It counts only towards the median of all members, so
    /// that no client can have its node's other work refused.
    pub at_clients: Duration,
}

/// How far the trades that need one member must give way. Every node is told the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Level {
    /// [`MemberId::SEQUENCER`] stands for the ledger as a whole.
    pub member: MemberId,
    /// How many first tries in 256 are refused. While there is a level, all retries are.
    pub shed: u8,
}

impl Level {
    pub fn is_for_all(&self) -> bool {
        [MemberId::SEQUENCER, MemberId::MEDIATOR].contains(&self.member)
    }
}

/// How much new work any one sender should give a reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateLimit {
    pub reader: MemberId,
    pub per_s: u32,
    /// It is so far behind, and not for a stall, that even what could wait in the log should keep to this.
    pub is_swamped: bool,
}

/// What is left of one sender's window at a reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    pub reader: MemberId,
    pub envelopes: u16,
    /// As [`Submission::window_bytes`] counts them.
    pub bytes: u32,
}

/// A mistake of the member's, which no retry can mend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("SUBMISSION_TOO_LARGE: send fewer bytes, or to fewer recipients")]
    TooLarge,
    #[error(
        "BAD_RECIPIENTS: name at least one recipient, each once, in ascending order, and copy their parts truly"
    )]
    BadRecipients,
    #[error(
        "NOT_GOVERNANCE: only a quorum of governors may change the registry, or give the replicas orders"
    )]
    NotGovernance,
    #[error("WINDOW_EXCEEDED: wait for earlier submissions to settle before sending more")]
    WindowExceeded,
    #[error("OUT_OF_TURN: subscribe once, or open an outbox and wait for its first status")]
    OutOfTurn,
}

/// Why a stream cannot go on from where the reader stands. Reconnecting does not help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StreamError {
    #[error(
        "LOG_FORKED: the sequencer's log does not contain this node's position {at}; \
         if the sequencers report LOG_LOST, start this node again once the log has been resumed; \
         if not, check that this data directory and these sequencers belong to the same ledger"
    )]
    Fork { at: Timestamp },
    #[error(
        "LOG_PRUNED: this member's envelopes up to {through} have been deleted; \
         restore from a backup that covers them"
    )]
    Pruned { through: Timestamp },
    #[error(
        "MISSING_KEY: governance has rotated this member's keys, and this node does not have the \
         new ones; give it the seed file to which they were added"
    )]
    KeysRetired,
    #[error(
        "LOG_ABANDONED: this node has read a history after {} that an operator has given up; \
         go back to a state at or before that offset",
        .0.after
    )]
    Abandoned(Abandoned),
    #[error(
        "CERTIFICATE_NOT_PINNED: the registry pins other certificates for this member; \
         give this node the keys with which it applied"
    )]
    NotPinned,
}

impl From<StreamError> for base::NodeError {
    fn from(error: StreamError) -> Self {
        let text = error.to_string();
        Self::permanent(error.code(), text.split_once(": ").map_or(&*text, |(_code, rest)| rest))
    }
}

impl StreamError {
    pub fn code(&self) -> &'static str {
        match self {
            Self::Fork { .. } => "LOG_FORKED",
            Self::Pruned { .. } => "LOG_PRUNED",
            Self::KeysRetired => "MISSING_KEY",
            Self::NotPinned => "CERTIFICATE_NOT_PINNED",
            Self::Abandoned(_) => "LOG_ABANDONED",
        }
    }
}

//! What participants tell each other, and themselves, outside a trade. Whatever changes a vote goes
//! through the log first, so that every replica and every replay sees it at the same moment.

mod side_record;
mod wire;

use std::collections::{BTreeMap, BTreeSet};

use commit::codec::encode;
use ledger::{
    Amendment, Controls, Coordination, Deadline, Instruction, Leg, Mandate, Offset, Party,
    Reference, Revocation, Term, TradeKey,
};
use seal::{Contribution, Excerpt, Release};
use serde::{Deserialize, Serialize};
use stream::{DedupKey, MemberId};

pub use self::side_record::{OpenSide, SideRecord, SideState};
pub(crate) use self::wire::Shape;
use crate::Statement;
use crate::state::change_log::Changeable;
use crate::state::schema::{MadeChange, Role, TimeLimit, Timing};

#[derive(Clone, Serialize, Deserialize)]
pub enum Notice {
    /// From the grantor's host to an issuer's, and only [with copies](Submission::with_copies_for).
    /// Revocations apply first. `tag` lets the host recognise its own change when it comes back.
    Mandates {
        grantor: Party,
        revoke: Vec<Revocation>,
        grant: Vec<Mandate>,
        tag: DedupKey,
    },
    /// From a party's host to itself. It has a release unless it waits and cannot be paid for yet.
    Instruction {
        instruction: Instruction,
        term: Term,
        release: Option<Release>,
    },
    /// From a party's host to itself, when an instruction that waits has had its turn. Without a
    /// release, it only has the node look at the party's funds again.
    Turn {
        party: Party,
        key: TradeKey,
        release: Option<Release>,
    },
    /// From a party's host to the coordinator's, with an instruction or with its release.
    Contribution(Contribution),
    /// From the coordinator's host to itself.
    Coordination {
        coordination: Coordination,
        settle_by: Offset,
    },
    /// From the coordinator's host to itself, and to the hosts of these sides.
    ToSides {
        key: TradeKey,
        to: BTreeSet<Party>,
        word: CoordinatorSignal,
    },
    /// From a node to itself, each second while it meets overload. It may wait long for a leader, so it says when that was.
    Overload {
        reports: crate::overload::Reports,
        seen_at: Offset,
    },
    /// Until format 7, which has [`Self::Side`].
    Allegement {
        from: Party,
        key: TradeKey,
        term: Term,
        to: BTreeMap<Party, SharedLegs>,
    },
    /// The same.
    Cancellation {
        from: Party,
        key: TradeKey,
        term: Term,
        to: BTreeSet<Party>,
    },
    /// From an owner's host to an issuer's, or the other way round.
    Statement(Statement),
    /// From a node to itself, perhaps for a call about a trade. A replica that has read it has read all that
    /// was sequenced before the call sent it.
    Barrier {
        nonce: u64,
        key: Option<TradeKey>,
    },
    /// From a node that was not sent all of its legs of a commit, to every other participant.
    LegsWanted(CommitOffsets),
    /// The answer of a node that has some of them.
    Legs(Box<Excerpt>),
    /// From a party's host to itself, in place of a cancellation for which some other node had no room.
    /// `to` has the parties on every node.
    CancelledAlone {
        from: Party,
        key: TradeKey,
        term: Term,
        to: BTreeSet<Party>,
    },
    /// The same for a change of mandates that only revokes.
    RevokedAlone {
        grantor: Party,
        revoke: Vec<Revocation>,
        tag: DedupKey,
    },
    /// From a party's host to itself, with the cancellation that it owed to `member`.
    Told {
        member: MemberId,
        from: Party,
        key: TradeKey,
    },
    /// From a node whose missing legs governance has waived, to every participant and to itself: of which
    /// of these commits do they have legs for it?
    LegsSurvey(Vec<CommitOffsets>),
    /// Every node's answer, with a bit for each commit of that survey. A bit is
    /// clear only if the node is sure to have none.
    HasLegs {
        survey: SurveyId,
        bits: Vec<u8>,
    },
    /// From that node to itself: it waits no longer for waived legs of the commits up to `through`.
    /// `defaulters` are suspended, and have not answered or not given their legs in time.
    LegsGivenUp {
        through: Offset,
        defaulters: BTreeSet<MemberId>,
    },
    /// From a node to itself, about the abandoned histories with these ends: the log again has all that this
    /// `replica` saw taken back there. Without one, every mandate and instruction has been withdrawn.
    Account {
        ends: Vec<Offset>,
        replica: Option<u8>,
        has_withdrawn: bool,
    },
    /// From a party's host to itself: no replica is to send anything in this role under the id any more.
    /// It has the tag of what it rules out, so the sequencer takes only one of the two.
    /// `named` has the other parties that the refused call named.
    Refusal {
        party: Party,
        key: TradeKey,
        role: Role,
        is_overloaded: bool,
        named: BTreeSet<Party>,
    },
    /// Until format 7, which has [`Self::Side`].
    Expiry {
        from: Party,
        key: TradeKey,
        to: Party,
    },
    /// Until format 7: a replica holds a coordination without a settle-by time in its memory.
    CoordinationHeld {
        key: TradeKey,
        until: Offset,
    },
    /// In place of an instruction that has controls.
    ControlledInstruction {
        instruction: Instruction,
        term: Term,
        controls: Controls,
        release: Option<Release>,
    },
    /// From a party's host to itself. `barrier` is its nonce.
    Amendment {
        party: Party,
        key: TradeKey,
        amendment: Amendment,
        barrier: Option<u64>,
    },
    /// Until format 7, in place of an allegement, if the instruction is dated, held or amended.
    RevisedAllegement {
        from: Party,
        key: TradeKey,
        settle_by: Offset,
        timing: Timing,
        to: BTreeMap<Party, SharedLegs>,
    },
    /// Each kind says who sends it to whom.
    Offer(Box<crate::OfferNotice>),
    /// In place of a coordination that allows netting.
    NettingCoordination {
        coordination: Coordination,
        settle_by: Offset,
    },
    /// Between a participant and the netting agent. It changes nothing that is stored.
    Netting(crate::NettingNotice),
    /// This takes the place of [`Self::Legs`] if the commit was a netting batch.
    BatchLegs(Vec<(Excerpt, seal::BatchPlace)>),
    /// This stands for a coordinator's own instruction, followed by its coordination.
    CoordinatedInstruction {
        instruction: Instruction,
        settle_by: Offset,
        controls: Controls,
        release: Option<Release>,
        rider: Rider,
    },
    /// In format 6, this takes back a [`Self::CoordinationHeld`].
    CoordinationDropped {
        key: TradeKey,
        held: Deadline,
    },
    /// In format 6, it follows the allegement of a side that allows netting.
    OptIn {
        from: Party,
        key: TradeKey,
    },
    /// In format 6, in place of a revised allegement, if an earlier close has cut the deadline that was `given`.
    CutAllegement {
        from: Party,
        key: TradeKey,
        settle_by: Offset,
        given: Offset,
        timing: Timing,
        to: BTreeMap<Party, SharedLegs>,
    },
    /// From format 6, from a party's host to itself: an abandoned history had this change.
    LostChange {
        party: Party,
        subject: Changeable,
        change: MadeChange,
    },
    /// In format 6, in place of [`Self::Expiry`]. It names the earliest deadline that the party knew of.
    DatedExpiry {
        from: Party,
        key: TradeKey,
        to: Party,
        deadline: Offset,
    },
    /// From format 6, from a node to itself: a history that was given up had this cancellation, `at` that offset.
    CancelledEarlier {
        subject: Changeable,
        at: Offset,
    },
    /// From format 6, from a party's host to itself.
    Announcement(Party, Box<crate::Announcement>),
    /// From format 6, from a node to itself: the change with this nonce has succeeded without taking a revision.
    MetChange {
        subject: Changeable,
        nonce: u64,
    },
    /// In format 6, in place of the cancellation of a coordinator that only passes a side's on.
    SideCancelled {
        key: TradeKey,
        term: Term,
        to: BTreeSet<Party>,
    },
    /// From format 6, from a party's host to itself: an abandoned history cancelled this before it expired.
    CancelledInTime {
        party: Party,
        key: TradeKey,
        at: Offset,
    },
    /// The same for an offer.
    OfferCancelledInTime {
        party: Party,
        reference: Reference,
        at: Offset,
    },
    /// From a party's host to itself, in place of the instruction that it has cancelled.
    Closure {
        party: Party,
        key: TradeKey,
    },
    /// From the coordinator's host to itself: one that is to fail at once must wait for a side.
    BriefCoordination {
        coordination: Coordination,
        expires_at: Offset,
    },
    Side(Box<SideRecord>),
    /// From a party's host to itself: a suspension has begun or ended since the core last looked at the instruction.
    /// It is no turn, so the instruction keeps its place in any waitlist.
    Recheck {
        party: Party,
        key: TradeKey,
    },
    /// From a party's host to itself: the party gives again what a resumed log has frozen, perhaps with a hold.
    Thaw {
        party: Party,
        thawed: Thawed,
        holds: bool,
    },
    /// From a node to itself, until the core has looked at all that a resumed log has frozen.
    ShowFreeze,
    /// In place of a coordination whose deadline was given as a date or a span.
    CoordinationUntil {
        coordination: Coordination,
        term: Term,
        controls: Controls,
    },
    /// Each kind says who sends it to whom.
    Accounts(Box<crate::AccountNotice>),
    /// The same.
    Events(Box<crate::EventNotice>),
    /// In place of a [`Recheck`](Self::Recheck) for each, up to [`MAX_RECHECKS`].
    Rechecks(Vec<(Party, TradeKey)>),
    /// A node tells itself that all which an earlier format had found stopped is listed under its bars.
    AllListed,
    /// From a grantor's host to an issuer's that has given up keys. It is copied, as [`Mandates`](Self::Mandates) is.
    MandatesAgain {
        grantor: Party,
        mandates: Vec<crate::state::schema::MandateCopy>,
    },
}

/// The core looks at these in one step.
pub const MAX_RECHECKS: usize = 64;

/// What a party gives again after a resumption. A mandate is simply granted again.
#[derive(Clone, Serialize, Deserialize)]
pub enum Thawed {
    Instruction(TradeKey),
    Offer(Reference),
}

/// What a coordination adds to its coordinator's own instruction, which has the same id and settle-by time.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rider {
    pub sides: BTreeSet<Party>,
    pub netting: bool,
}

/// A hash of a survey's commits. An answer to another list, which a thief may have sent, must not count for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SurveyId([u8; 32]);

impl SurveyId {
    pub fn of(list: &[CommitOffsets]) -> Self {
        Self(blake3::hash(&encode(&list)).into())
    }
}

/// Names a commit, even for a node that does not know its trade's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitOffsets {
    pub requested_at: Offset,
    pub committed_at: Offset,
}

/// What a coordinator's node has to tell the sides.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum CoordinatorSignal {
    /// It may have had no room for their contributions, and wants them again.
    Recall,
    /// All are ready, overload holds the attempt back, and the settle-by time is near.
    HeldBack,
    /// No pause is to outlast this.
    TimeLimit(TimeLimit),
    /// Every party allows netting, so the agent may hear of the trade.
    AllOptedIn,
}

/// What an allegement said to one party, until format 7.
#[derive(Clone, Serialize, Deserialize)]
pub struct SharedLegs {
    /// Those between the two.
    pub legs: Vec<Leg>,
    /// The instruction names the sides of the whole trade.
    pub names_sides: bool,
    /// The sender has not heard from that party, perhaps because it had no room at the time.
    pub asks: bool,
}

/// Names `recipient`'s share of the change of mandates that has this `tag`.
pub(crate) fn tag_of_share(tag: DedupKey, recipient: MemberId) -> DedupKey {
    DedupKey((u128::from_be_bytes(tag.0) ^ (u128::from(recipient.0) + 1)).to_be_bytes())
}

/// The pairs of grantee and instrument in a change of mandates.
pub(crate) fn count_changes(revoke: &[Revocation], grant: &[Mandate]) -> usize {
    let revoked = revoke.iter().map(|revocation| revocation.instruments.len().max(1));
    revoked.chain(grant.iter().map(|mandate| mandate.instruments.len().max(1))).sum()
}

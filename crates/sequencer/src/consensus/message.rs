//! What replicas say to each other. Raft's messages are spelt out here and built field by field on
//! arrival, so that its protobuf code never parses a byte and its local commands cannot be sent.

use bytes::Bytes;
use raft::CAMPAIGN_TRANSFER;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};
use stream::Timestamp;

use super::entries::{from_raft, to_raft};
use super::fail_slow::Probe;
use super::lease::{Grant, LeaseRequest};
use super::referrals::Referral;
use crate::consensus::rollback::contact::{Digest, Stretch};
use crate::consensus::rollback::doubt::Assurance;
use crate::consensus::rollback::marks::Marks;
use crate::consensus::rollback::quorum::{ClockLeads, Corroboration, CrashVector};
use crate::consensus::rollback::restart::Claim;
use crate::consensus::rollback::retirement::{Consultation, Retirement};
use crate::consensus::rollback::survey::{Loss, Report};
use crate::consensus::rollback::tails::Tail;
use crate::entry::{Base, Entry, LogId};
use crate::hinted_handoff::Synced;

/// It may be lost, delayed, repeated or overtaken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerMessage {
    /// Which process has sent it.
    pub(super) run: u64,
    /// How many replicas the sender lists. Those that list different counts disagree on what a majority is.
    pub(super) replica_count: u8,
    /// The last pass that the sender had from the receiver.
    pub(super) shown: u64,
    /// The pass that the receiver must show from now on.
    pub(super) issued: u64,
    pub(super) vector: Box<CrashVector>,
    pub(super) retirement: Retirement,
    pub(super) assurance: Assurance,
    /// See [`crate::consensus::rollback::contact`].
    pub(super) lapse: Option<u64>,
    pub(super) stretch: Stretch,
    /// Where the sender's log ends, in the messages that come before an election. A replica that has lost
    /// time cannot know where its log once ended, and leaves this out of a pre-vote.
    pub(super) end: Option<(LogId, Digest)>,
    pub(crate) wall_clock: Timestamp,
    /// Members' backups cover the log up to here, as far as the sender knows. The replica fills it in.
    pub(crate) covered_through: Timestamp,
    /// From a leader, the name of its last note in the object store, for its successor, and otherwise zero. The replica fills it in.
    pub(crate) latest_note: Timestamp,
    /// Whether the sender may lack a commit that the receiver has forgotten. The replica fills it in.
    pub(crate) is_out_of_touch: bool,
    pub(super) body: Body,
}

impl PeerMessage {
    /// Bulk has a connection of its own, so that no heartbeat queues behind it. Probes go there
    /// to measure that queue.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self.body,
            Body::Probe(_)
                | Body::Tail(_)
                | Body::Fanned { .. }
                | Body::Relayed { .. }
                | Body::Raft { call: Call::Append { .. } | Call::Snapshot(_), .. }
        )
    }

    #[cfg(test)]
    pub(crate) fn is_probe(&self) -> bool {
        matches!(self.body, Body::Probe(_))
    }

    /// Whether it is bulk that carries no entries, so that the next of its kind can stand in for it.
    pub(crate) fn is_expendable(&self) -> bool {
        match &self.body {
            Body::Raft { call: Call::Append { entries, .. }, .. } => entries.is_empty(),
            body => matches!(body, Body::Probe(_)),
        }
    }

    pub(crate) fn members_synced(&self) -> Option<&Synced> {
        match &self.body {
            Body::MembersSynced(synced) => Some(synced),
            _ => None,
        }
    }

    pub(crate) fn consultation(&self) -> Option<&Consultation> {
        match &self.body {
            Body::Consultation(consultation) => Some(consultation),
            _ => None,
        }
    }

    pub(crate) fn grants_pre_vote(&self) -> bool {
        matches!(
            self.body,
            Body::Raft { call: Call::Vote { pre_vote: true, granted: true, .. }, .. }
        )
    }

    /// For a pre-vote. See [`super::Consensus::note_lost_time`].
    pub(crate) fn has_voter_lost_time(&self) -> bool {
        self.end.is_none()
    }

    pub(crate) fn asks_to_upload(&self) -> bool {
        self.body == Body::Upload
    }

    /// Adds the log's time to an answer that vouches. Any other sender may have stood still, or be a copy.
    pub(crate) fn vouch_for_time(&mut self, time: impl Fn() -> Timestamp, usual_leads: ClockLeads) {
        if let Body::Answer { report, .. } = &mut self.body {
            (report.time, report.usual_leads) = (report.vouches_as.map(|_| time()), usual_leads);
        }
    }

    pub(crate) fn vouches(&self) -> bool {
        matches!(&self.body, Body::Answer { report, .. } if report.vouches_as.is_some())
    }

    pub(crate) fn corroborate(&mut self, corroboration: Corroboration) {
        if let Body::Answer { report, .. } = &mut self.body {
            report.corroboration = corroboration;
        }
    }

    pub(crate) fn snapshot_mut(&mut self) -> Option<&mut Base> {
        match &mut self.body {
            Body::Raft { call: Call::Snapshot(base), .. } => Some(base),
            _ => None,
        }
    }

    #[cfg(test)]
    pub(crate) fn of_snapshot(base: Base) -> Self {
        let body = Body::Raft { term: 1, call: Call::Snapshot(base.into()) };
        Self {
            run: 0,
            replica_count: 3,
            shown: 0,
            issued: 0,
            vector: Box::default(),
            retirement: Retirement::default(),
            assurance: Assurance::None,
            lapse: None,
            stretch: Stretch::default(),
            end: None,
            wall_clock: Timestamp::ZERO,
            covered_through: Timestamp::ZERO,
            latest_note: Timestamp::ZERO,
            is_out_of_touch: false,
            body,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Body {
    /// Carries nothing but a pass.
    Greeting,
    Question {
        nonce: u64,
        /// One of the first round asks for the sender's run to be heard.
        claim: Claim,
        /// Whether the asker's last round found that entries may have been lost.
        is_halted: bool,
        /// Whether it is sure enough of that to raise an alarm.
        is_halt_confirmed: bool,
        /// The proof of that, if it has any.
        loss: Option<Loss>,
        /// When the asker's own log was last resumed.
        resumed_at: Timestamp,
        /// See [`super::Consensus::call_to_cold_start`].
        cold_start: Option<u64>,
    },
    Answer {
        nonce: u64,
        report: Box<Report>,
    },
    Raft {
        term: u64,
        call: Call,
    },
    /// The sender has synced this entry in its own term: see [`super::shortcut`].
    Synced(LogId, Digest),
    /// An append for the receiver, and one for its neighbour without the entries, which are the same. See [`super::relay`].
    Fanned {
        own: Box<PeerMessage>,
        neighbour: u8,
        onward: Box<PeerMessage>,
    },
    /// What the sender passes on for that leader.
    Relayed {
        leader: u8,
        message: Box<PeerMessage>,
    },
    Probe(Box<Probe>),
    Marks(Box<Marks>),
    /// For the replica, and not for consensus.
    MembersSynced(Synced),
    /// For the replica too: the leader leaves the archive to it for a while.
    Upload,
    /// The sender hears another run of the receiver than the one whose pass this shows.
    Unheard,
    /// For the replica, which knows the governors.
    Consultation(Box<Consultation>),
    /// From the leader: the lapse with this nonce is over.
    Readmitted(u64),
    /// An append for another follower, which the receiver should fill from its own log.
    Referred(Box<Referral>),
    /// A request or an answer, after a cold start that has elected nobody.
    Tail(Box<Tail>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Call {
    Append {
        after: LogId,
        /// Of the log up to there.
        digest: Option<Digest>,
        commit: u64,
        entries: Vec<Entry>,
    },
    Appended {
        index: u64,
        /// A leader that was put back may have made another entry at that index since.
        digest: Digest,
    },
    Rejected {
        index: u64,
        hint: LogId,
    },
    Snapshot(Box<Base>),
    Heartbeat {
        commit: u64,
        /// The leader's entry at that index, which the follower has acknowledged.
        acknowledged: Option<(LogId, Digest)>,
        context: Bytes,
        request: LeaseRequest,
        /// The last commit, whether or not the follower has it.
        committed: LogId,
    },
    HeartbeatHeard {
        context: Bytes,
        /// The last that the follower has granted in this term.
        request: Option<LeaseRequest>,
        /// Where its log ends.
        last: (LogId, Digest),
    },
    /// A candidate that the leader invited is heard even while that leader is still believed.
    Canvass {
        pre_vote: bool,
        is_invited: bool,
        last: LogId,
    },
    Vote {
        pre_vote: bool,
        granted: bool,
        /// What the voter's earlier leaders may stamp: see [`super::lease`].
        lease: Grant,
    },
    AskHead {
        context: Bytes,
    },
    Head {
        index: u64,
        context: Bytes,
    },
    /// From the leader, to its successor: campaign once you have synced this `last` entry.
    TakeOver {
        /// The leader will use no lease that ends here or before.
        released: Timestamp,
        last: LogId,
    },
}

impl Call {
    /// Whether it promises something that the disk must know first.
    pub fn waits_for_disk(&self) -> bool {
        matches!(
            self,
            Self::Appended { .. }
                | Self::Rejected { .. }
                | Self::Canvass { pre_vote: false, .. }
                | Self::Vote { pre_vote: false, .. }
        )
    }

    pub fn from_raft(mut message: eraftpb::Message, base: impl FnOnce() -> Base) -> Self {
        use MessageType::*;
        let (index, commit, kind) = (message.index, message.commit, message.msg_type);
        let id = LogId { term: message.log_term, index };
        let mut entries = message.take_entries().into_iter().map(from_raft);
        let mut head_context = || entries.next().map(|entry| entry.data).unwrap_or_default();
        match kind {
            MsgAppend => {
                Self::Append { after: id, digest: None, commit, entries: entries.collect() }
            }
            MsgAppendResponse if message.reject => {
                Self::Rejected { index, hint: LogId { index: message.reject_hint, ..id } }
            }
            MsgAppendResponse => Self::Appended { index, digest: Digest::default() },
            MsgSnapshot => Self::Snapshot(Box::new(base())),
            MsgHeartbeat => Self::Heartbeat {
                commit,
                acknowledged: None,
                context: message.context,
                request: LeaseRequest::default(),
                committed: LogId::default(),
            },
            MsgHeartbeatResponse => Self::HeartbeatHeard {
                context: message.context,
                request: None,
                last: Default::default(),
            },
            MsgRequestVote | MsgRequestPreVote => {
                let is_invited = message.context == CAMPAIGN_TRANSFER;
                Self::Canvass { pre_vote: kind == MsgRequestPreVote, is_invited, last: id }
            }
            MsgRequestVoteResponse | MsgRequestPreVoteResponse => Self::Vote {
                pre_vote: kind == MsgRequestPreVoteResponse,
                granted: !message.reject,
                lease: Grant::default(),
            },
            MsgReadIndex => Self::AskHead { context: head_context() },
            MsgReadIndexResp => Self::Head { index, context: head_context() },
            _ => unreachable!("we forward no proposals, and send `TakeOver` ourselves: {kind:?}"),
        }
    }

    /// `None` if it is malformed, or not for Raft. The caller fills in the sender and receiver.
    pub fn to_raft(&self, term: u64, voters: &eraftpb::ConfState) -> Option<eraftpb::Message> {
        use MessageType::*;
        let mut message = eraftpb::Message { term, ..Default::default() };
        let carrying = |data: &Bytes| eraftpb::Entry { data: data.clone(), ..Default::default() };
        message.msg_type = match self {
            Self::AskHead { context } => {
                (message.term, message.entries) = (0, vec![carrying(context)].into());
                MsgReadIndex
            }
            // To Raft, a message without a term is a command from the node itself.
            _ if term == 0 => return None,
            Self::Append { after, commit, entries, .. } => {
                let mut ids = std::iter::once(after).chain(entries.iter().map(|entry| &entry.id));
                let in_order = |a: &&LogId, b: &&LogId| {
                    a.index.checked_add(1) == Some(b.index) && a.term <= b.term
                };
                if !ids.clone().is_sorted_by(in_order) || ids.any(|id| id.term > term) {
                    return None;
                }
                (message.log_term, message.index) = (after.term, after.index);
                (message.commit, message.entries) =
                    (*commit, entries.iter().map(to_raft).collect());
                MsgAppend
            }
            Self::Appended { index, .. } => {
                message.index = *index;
                MsgAppendResponse
            }
            Self::Rejected { index, hint } => {
                (message.reject, message.index) = (true, *index);
                (message.log_term, message.reject_hint) = (hint.term, hint.index);
                MsgAppendResponse
            }
            Self::Snapshot(base) => {
                let metadata = message.mut_snapshot().mut_metadata();
                LogId { term: metadata.term, index: metadata.index } = base.checkpoint.id;
                metadata.set_conf_state(voters.clone());
                MsgSnapshot
            }
            Self::Heartbeat { acknowledged, context, .. } => {
                let commit = acknowledged.map_or(0, |(id, _)| id.index);
                (message.commit, message.context) = (commit, context.clone());
                MsgHeartbeat
            }
            Self::HeartbeatHeard { context, .. } => {
                message.context = context.clone();
                MsgHeartbeatResponse
            }
            Self::Canvass { pre_vote, is_invited, last } => {
                if *is_invited {
                    message.context = CAMPAIGN_TRANSFER.into();
                }
                (message.log_term, message.index) = (last.term, last.index);
                if *pre_vote { MsgRequestPreVote } else { MsgRequestVote }
            }
            Self::Vote { pre_vote, granted, .. } => {
                message.reject = !granted;
                if *pre_vote { MsgRequestPreVoteResponse } else { MsgRequestVoteResponse }
            }
            Self::Head { .. } => return None,
            Self::TakeOver { .. } => MsgTimeoutNow,
        };
        Some(message)
    }
}

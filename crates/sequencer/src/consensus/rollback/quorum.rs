//! The quorum rule, by which a replica goes through [the restart rule](super::restart) while others are away.
//! It is diskless crash recovery with crash vectors, after Michael, Ports, Sharma and Szekeres.
//!
//! A replica *vouches* while it runs, has reached its floor under a leader that has no doubt, and has lost no time since.
//! **A round needs no more answers once those that do not vouch are fewer than a majority.** The asker is one of those.
//!
//! **Invariant.** Whatever a majority has decided on the asker's forgotten word shows in some answer. That majority includes a
//! replica which vouches. If that one gave its word before it answered, the answer shows it. Otherwise its word names the
//! asker's new *incarnation*, and whoever hears of that stops counting the old one before it counts anything else.
//!
//! A replica takes its incarnation between its two rounds, above any that the first has shown. The numbers are kept in memory
//! alone. Each replica that starts learns them from the answers, and once most have forgotten them, all must answer.
//!
//! In a *bare* quorum, a single replica may be all that vouches for a decision, and its machine may have run on from a snapshot.
//! That takes [`LAPSES_AFTER`] at least, so its process seems to have stalled for as long, or else its clock has fallen behind.
//! **A bare quorum counts only while no clock in the round shows either, since each replica last had every commit.**
//!
//! No clock shows the old process of a replica that was replaced. Its successor may have joined on the word of the asker and of
//! those that are absent, if the vouchers lost them all at once. The asker's disk may be a copy that has forgotten this, however whole
//! it seems. **So a bare quorum of an even count must also have seen the log go on without the absent ones, or have a [`Witness`].**
//! Two such quorums cannot each have been the last to leave the other behind.

use std::time::Duration;

use raft::StateRole;
use serde::{Deserialize, Serialize};
use stream::{Order, Timestamp};

use crate::config::MAX_REPLICAS;
use crate::consensus::message::Body;
use crate::consensus::rollback::contact::{LAPSES_AFTER, LEFT_BEHIND_AFTER};
use crate::consensus::rollback::survey::{Report, Survey};
use crate::consensus::{Consensus, PeerMessage, raft_id};

/// The latest incarnation that is known of each replica, in their order.
pub type Incarnations = [u64; MAX_REPLICAS];

/// By how much each replica's wall clock is ahead of this one's, in their order, unless it has never been heard.
pub type ClockLeads = [Option<Duration>; MAX_REPLICAS];

/// The replicas that one has heard, and has not seen the log go on without since, in their order.
pub type Company = [bool; MAX_REPLICAS];

/// Who has said how far the log was committed, since the asker started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Witness {
    #[default]
    Nobody,
    /// It may have missed the last commits, so it is enough only if nothing shows that the quorum could have missed them too.
    Store,
    /// Every node of every one.
    Participants,
    /// By [an order](crate::replica::disaster::vouching), for the participants that are absent.
    Governors,
}

/// What a voucher has [heard from the witnesses](crate::replica::disaster::corroboration).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Corroboration {
    pub by: Witness,
    /// The latest offset that any of them has shown to be committed.
    pub witnessed: Timestamp,
}

/// What every message says of incarnations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrashVector {
    /// The sender's, when it made the message.
    pub own: u64,
    /// What the sender knew when the message left, which may be after a wait for the disk.
    pub known: Incarnations,
    /// The sender joined without the receiver's answer, so the receiver may still hear an earlier run.
    pub has_skipped_receiver: bool,
}

impl Survey {
    /// Whether the asker may do without the absent replicas. Any sign of a disaster needs the answers of all.
    pub fn has_quorum(&self, asker: u8, known: &Incarnations) -> bool {
        self.are_enough(self.vouchers(known).count())
            && self.objection_to_bare_quorum(asker, known).is_none()
            && !self.must_halt()
            && !self.has_chosen()
    }

    fn vouchers(&self, known: &Incarnations) -> impl Iterator<Item = (usize, &Report)> {
        self.0.iter().enumerate().filter(|(replica, it)| it.vouches_as == Some(known[*replica]))
    }

    fn are_enough(&self, vouchers: usize) -> bool {
        2 * vouchers >= self.0.len()
    }

    /// Why a bare quorum does not count, in words for an operator.
    pub fn objection_to_bare_quorum(&self, asker: u8, known: &Incarnations) -> Option<String> {
        let count = self.vouchers(known).count();
        if !self.are_enough(count) || self.are_enough(count - 1) {
            return None;
        }
        let sign_of_snapshot = self.vouchers(known).find_map(|(voucher, report)| {
            if report.has_stalled {
                return Some(format!("sequencer-{voucher} was paused, as after a snapshot"));
            }
            let has_gained = |(other, usual): (&Report, Option<Duration>)| {
                let lead = other.clock_origin.since(report.clock_origin);
                !other.is_absent && usual.is_some_and(|it| lead.saturating_sub(it) >= LAPSES_AFTER)
            };
            let other = self.0.iter().zip(report.usual_leads).position(has_gained)?;
            Some(format!(
                "the clock of sequencer-{other} has jumped ahead of sequencer-{voucher}'s, \
                 so set it if it is wrong"
            ))
        });
        sign_of_snapshot.or_else(|| self.want_of_a_witness(asker, known))
    }

    /// Whose word is lacking that the absent replicas have committed nothing with an earlier run of the asker.
    fn want_of_a_witness(&self, asker: u8, known: &Incarnations) -> Option<String> {
        let is_missed = |(other, is_company): (&Report, bool)| other.is_absent && is_company;
        let vouchers = || self.vouchers(known).map(|(_, report)| report);
        let missed = vouchers().find_map(|it| self.0.iter().zip(it.company).position(is_missed));
        let missed = missed.filter(|_| self.0.len().is_multiple_of(2))?;
        // The others need no witness to replace one voucher once they have left the rest behind. They count
        // that from their own logs' ends, which may have been an entry or two ahead.
        let end = vouchers().map(|it| it.end.offset).max()?;
        let was_left_behind = |it: &Report| end.since(it.end.offset) > LEFT_BEHIND_AFTER / 2;
        let (needed, demand) =
            match self.0[usize::from(asker)].is_suspect || vouchers().any(was_left_behind) {
                true => (Witness::Participants, "every participant's nodes must vouch"),
                false => (
                    Witness::Store,
                    "the object store or every participant's nodes must vouch, and the store \
                     cannot if it was away for the log's last 3 s",
                ),
            };
        if vouchers().any(|it| it.corroboration.witnessed > self.end()) {
            return Some("a witness knows of a commit that no replica within reach has".to_owned());
        }
        vouchers()
            .all(|it| it.corroboration.by < needed)
            .then(|| {
                let order = Order::VOUCHING_COMMAND;
                format!("there was no commit without sequencer-{missed}, so {demand}. Governance can vouch instead, with {order}")
            })
    }
}

impl Consensus {
    /// The incarnation in which this replica vouches, if it does.
    pub(crate) fn vouches_as(&self) -> Option<u64> {
        let has_caught_up = self.doubt.is_confirmed() && self.restart.is_electable(self.synced);
        let is_sound = !self.is_suspect && !self.may_be_a_copy() && !self.doubt.is_raised();
        (has_caught_up && is_sound).then(|| self.restart.incarnation())
    }

    /// The log's time, if `message` tells it to a replica that is rejoining. An answer to an earlier round may be of any age.
    pub(crate) fn time_in(&self, message: &PeerMessage) -> Option<Timestamp> {
        let Body::Answer { nonce, report } = &message.body else { return None };
        report.time.filter(|_| self.restart.is_waiting_for_round(*nonce))
    }

    /// Must come before anything in `message` is counted.
    pub(crate) fn learn_incarnations(&mut self, message: &PeerMessage) {
        for (replica, incarnation) in (0..self.seat.replica_count).zip(message.vector.known) {
            if !self.restart.learn(replica, incarnation) {
                continue;
            }
            match replica == self.seat.replica {
                true => self.step_down(),
                false => self.forget_word_of(replica),
            }
        }
    }

    /// Nothing counts any more that `peer` has said so far.
    pub(crate) fn forget_word_of(&mut self, peer: u8) {
        self.forget_progress(peer);
        self.contact.forget_agreement(peer);
        self.prefix_rule.forget(peer);
        let (raft, id) = (&mut self.node.raft, raft_id(peer));
        raft.read_only.pending_read_index.values_mut().for_each(|read| _ = read.acks.remove(&id));
        if raft.state == StateRole::Candidate && raft.prs().votes().contains_key(&id) {
            self.step_down();
        }
    }
}

//! Marking lost replicas out, so that three or five go on after the loss of a site and one more fault. It is dynamic voting
//! with a majority that keeps its size.
//!
//! When a bare majority is left, its leader proposes a [`Roster`] at an entry of the log. Each member *binds* itself, on its disk,
//! to exchange nothing of Raft's with the others. A member that has heard all members say so is *sealed*.
//!
//! **Invariant.** If every member says that it is bound, and one is sealed and vouches, then the members have every decision. So a restart or
//! an election among them needs nobody else. It holds because no member is released until all have written that they are leaving.
//! They would all have to be put back together to hide that, and they are a majority.
//!
//! The price is that a replica which is out cannot stand in for a member that dies. So only one whose address refuses connections
//! is marked out. Its process has then ended, and the restart rule would have it wait for that member anyway. One that is only silent may still run.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::config::MAX_REPLICAS;
use crate::consensus::rollback::survey::Survey;
use crate::consensus::{Consensus, PeerMessage};
use crate::entry::LogId;
use crate::{Seat, Write};

/// An ordinary restart takes less.
const ENDED_FOR: Duration = Duration::from_secs(2);
/// A message that comes this soon after a refusal may be a late one from the process that has ended.
const REFUSAL_LASTS: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum RosterStage {
    Bound,
    /// It still shuns the others, but no longer says that it is bound.
    Leaving,
    /// Either all members were leaving, or one has never bound itself.
    Released,
}

/// The latest roster that a replica knows of, and how far it has got with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Roster {
    /// The end of the leader's log at the proposal.
    since: LogId,
    /// One bit for each replica that is in.
    members: u8,
    stage: RosterStage,
}

impl Roster {
    fn has(self, replica: u8) -> bool {
        self.members >> replica & 1 == 1
    }

    fn is_bound(self) -> bool {
        self.stage == RosterStage::Bound
    }
}

#[derive(Clone, Copy, Default)]
struct Absence {
    since: Option<Duration>,
    /// When its address last refused a connection, if it has since then.
    refused_at: Option<Duration>,
}

#[derive(Default)]
pub struct Bond {
    /// What it acts on.
    roster: Option<Roster>,
    /// What its disk has, which is all that it may tell the others.
    pub synced: Option<Roster>,
    /// By replica, the stage that its present incarnation has reached.
    stages: [Option<RosterStage>; MAX_REPLICAS],
    is_sealed: bool,
    absences: [Absence; MAX_REPLICAS],
}

impl Bond {
    /// A ledger that has gained replicas has had them all start, and its old members are no majority.
    pub fn new(seat: Seat, stored: Option<Roster>) -> Self {
        let roster = stored.filter(|it| seat.is_majority(it.members.count_ones() as usize));
        Self { roster, synced: roster, ..Self::default() }
    }

    pub fn forget(&mut self, peer: u8) {
        self.stages[usize::from(peer)] = None;
    }
}

impl Survey {
    /// Whether that replica has said that a roster binds it.
    pub fn is_bound(&self, replica: u8) -> bool {
        self.0[usize::from(replica)].roster.is_some_and(Roster::is_bound)
    }

    /// Whether that replica vouches alone, and all its fellows have said that they are bound too.
    pub fn is_lone_voucher(&self, replica: usize) -> bool {
        let is_whole = |roster: Roster| {
            (0..).zip(&self.0).all(|(seat, it)| !roster.has(seat) || it.roster == Some(roster))
        };
        self.0[replica].vouches_alone && self.0[replica].roster.is_some_and(is_whole)
    }

    pub fn has_lone_voucher(&self) -> bool {
        (0..self.0.len()).any(|it| self.is_lone_voucher(it))
    }
}

impl Consensus {
    fn binding(&self) -> Option<Roster> {
        self.bond.roster.filter(|it| it.stage < RosterStage::Released)
    }

    /// What its messages say. Until it has rejoined, its disk may be an old one, and must bind nobody.
    pub(crate) fn announced_roster(&self) -> Option<Roster> {
        self.bond.synced.filter(|_| self.restart.waiting_for().is_none())
    }

    pub(crate) fn is_out(&self, peer: u8) -> bool {
        self.binding().is_some_and(|roster| !roster.has(peer))
    }

    pub(crate) fn marked_out(&self) -> Vec<u8> {
        self.seat.others().filter(|peer| self.is_out(*peer)).collect()
    }

    pub(crate) fn vouches_alone(&self) -> bool {
        self.bond.is_sealed && self.vouches_as().is_some() && !self.contact.has_stalled
    }

    /// Whether the roster makes a witness needless, given all the `voters` and those of their pre-votes that have had to wait.
    pub fn does_roster_vouch<'a>(
        &self,
        voters: impl Iterator<Item = u8>,
        mut pre_votes: impl Iterator<Item = &'a PeerMessage> + Clone,
    ) -> bool {
        let Some(roster) = self.bond.roster.filter(|it| it.is_bound()) else { return false };
        self.seat.is_majority(1 + voters.filter(|it| roster.has(*it)).count())
            && pre_votes.clone().all(|it| it.vector.roster == Some(roster))
            && (self.vouches_alone() || pre_votes.any(|it| it.vector.vouches_alone))
    }

    /// Nothing listens at that peer's address.
    pub fn note_refusal(&mut self, now: Duration, peer: u8) {
        let absence = self.bond.absences.get_mut(usize::from(peer));
        absence.into_iter().for_each(|it| it.refused_at = Some(now));
    }

    /// For a message that is on this side of every line, while Raft runs.
    pub(crate) fn hear_roster(&mut self, now: Duration, from: u8, theirs: Roster) {
        if self.is_new(theirs) {
            // In a later term it may have given its word to one that is out.
            let is_too_late = theirs.has(self.seat.replica) && self.term() > theirs.since.term;
            if is_too_late || theirs.stage == RosterStage::Released {
                self.take_roster(now, theirs, RosterStage::Released);
            } else if theirs.has(self.seat.replica)
                && (self.synced >= theirs.since || !theirs.is_bound())
            {
                self.take_roster(now, theirs, theirs.stage);
            }
        }
        let Some(own) = self.bond.roster.filter(|own| own.since == theirs.since) else { return };
        let known = &mut self.bond.stages[usize::from(from)];
        *known = Some(theirs.stage).max(*known);
        if theirs.stage > own.stage {
            self.take_roster(now, own, theirs.stage);
        }
    }

    fn is_new(&self, roster: Roster) -> bool {
        self.bond.roster.is_none_or(|own| own.since < roster.since)
    }

    /// For a replica that has been through the restart rule. Another disk may have been bound in its seat, or have left, or
    /// have never known of the roster. So it stays bound only if a fellow vouches for that.
    pub(crate) fn inherit_roster(&mut self, now: Duration) {
        let Some(survey) = self.restart.survey().filter(|it| !it.has_lone_voucher()) else {
            return;
        };
        let rosters = survey.0.iter().filter_map(|report| report.roster).chain(self.bond.roster);
        let Some(latest) = rosters.filter(|it| it.has(self.seat.replica)).max() else { return };
        if latest.is_bound() || Some(latest) > self.bond.roster {
            self.take_roster(now, latest, latest.stage.max(RosterStage::Leaving));
        }
    }

    fn take_roster(&mut self, now: Duration, roster: Roster, stage: RosterStage) {
        let (is_new, roster) = (self.is_new(roster), Some(Roster { stage, ..roster }));
        (self.bond.roster, self.bond.is_sealed) = (roster, false);
        self.submit(now, Write { roster, ..Write::default() });
        if is_new {
            self.bond.stages = Default::default();
            self.marked_out().into_iter().for_each(|peer| self.forget_word_of(peer));
        }
    }

    pub(crate) fn review_roster(&mut self, now: Duration) {
        for peer in self.seat.others() {
            let absence = &mut self.bond.absences[usize::from(peer)];
            match self.contact.hears(now, peer) {
                true if absence.refused_at.is_some_and(|at| now < at + REFUSAL_LASTS) => {}
                true => *absence = Absence::default(),
                false => _ = absence.since.get_or_insert(now),
            }
        }
        let Some(roster) = self.binding().filter(|it| self.bond.synced == Some(*it)) else {
            return;
        };
        let fellows = || self.seat.others().filter(|it| roster.has(*it));
        let stage_of = |fellow: u8| self.bond.stages[usize::from(fellow)];
        let is_retired = |fellow| self.retired() == Some(fellow);
        // A fellow that is restarting needs the roster, unless enough are back for the restart rule.
        let runs = |fellow| self.detector.fitness(now).any(|(it, _)| it == fellow);
        let is_back = |peer| !roster.has(peer) && self.contact.hears(now, peer);
        if !roster.is_bound() {
            if fellows().all(|it| is_retired(it) || stage_of(it) > Some(RosterStage::Bound)) {
                self.take_roster(now, roster, RosterStage::Released);
            }
        } else if fellows().any(is_retired)
            || (self.seat.others().any(is_back) && fellows().all(runs))
        {
            self.take_roster(now, roster, RosterStage::Leaving);
        } else if fellows().all(|it| stage_of(it).is_some()) {
            self.bond.is_sealed = true;
        }
    }

    /// For a leader that stamps. It does nothing unless a bare majority is left.
    pub fn propose_roster(&mut self, now: Duration) {
        let absence = |replica: u8| self.bond.absences[usize::from(replica)];
        let is_lost = |replica: u8| {
            let Absence { since, refused_at } = absence(replica);
            refused_at.and(since).is_some_and(|since| now >= since + ENDED_FOR)
                && !self.contact.hears(now, replica)
        };
        let left = || (0..self.seat.replica_count).filter(|it| !is_lost(*it));
        if 2 * left().count() != usize::from(self.seat.replica_count) + 1
            || self.binding().is_some()
            || left().any(|it| absence(it).since.is_some())
        {
            return;
        }
        let (since, members) = (self.stamped_at(u64::MAX).0, left().map(|it| 1 << it).sum());
        let roster = Roster { since, members, stage: RosterStage::Bound };
        if self.leading() == Some(since.term) && self.is_new(roster) {
            self.take_roster(now, roster, roster.stage);
        }
    }
}

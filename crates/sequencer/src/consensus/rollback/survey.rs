//! Quorum-loss detection: what one round of answers says about whether the log may go on.
//!
//! **Invariant.** Every committed entry was synced by a majority. So while fewer than a majority of the
//! disks are suspect, an intact one has it, and the greatest log of the round includes it. Otherwise
//! nothing is known, and nobody votes or acknowledges until a disk is put back or an operator resumes
//! the log. An old disk passes for intact unless a peer remembers its [mark](crate::consensus::rollback::marks), so a [`Loss`]
//! that is proved in another way halts it too.
//!
//! A resumption outranks only what came before it. Disks that had no part in it may have gone on
//! instead, and Raft, which goes by terms, must never be left to choose between the two: see [`Split`].

use serde::{Deserialize, Serialize};
use stream::{Position, Timestamp};

use crate::config::MAX_REPLICAS;
use crate::consensus::lease::Grant;
use crate::consensus::rollback::cold_start::Ballot;
use crate::consensus::rollback::marks::Marks;
use crate::consensus::rollback::quorum::{ClockLeads, Company, Corroboration};
use crate::entry::{LogId, Resumed};
use crate::lineage;
use crate::replica::MAX_ENTRIES_IN_FLIGHT;

/// The knowledge that the log lacks committed entries. It is kept on disk and spreads to every
/// replica, and it stands until the log is resumed at a time later than `through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    /// The lost history reached at least this far.
    pub through: Timestamp,
    /// Where it left the log. `None` if nothing is proved, but an operator has begun to resume the log.
    pub after: Option<Timestamp>,
    /// A position in it, if that was the proof. A disk that is put back may have it after all.
    pub proof: Option<Position>,
}

impl Loss {
    pub fn proved_by(position: Position, after: Timestamp) -> Self {
        Self { through: position.offset, after: Some(after), proof: Some(position) }
    }

    /// For an order to resume a log that ends at `end`.
    pub fn ordered(end: Timestamp) -> Self {
        Self { through: end, after: None, proof: None }
    }
}

/// The last entries of a log, which no majority had when most replicas started. The election that follows
/// commits them. But if the disks were old, the true log may have had another leader, and gone on without them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Unproven {
    pub last: LogId,
    pub count: u64,
}

/// A run of each replica, in their order. See [`crate::consensus::rollback::restart`].
pub type Runs = [Option<u64>; MAX_REPLICAS];

/// What a replica answers about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Its own, and those that it hears.
    pub runs: Runs,
    pub term: u64,
    pub synced_term: u64,
    pub ballot: Option<Ballot>,
    pub synced: LogId,
    /// The last entry of that log that has a stamp, and its position. Raft's own entries have none, and
    /// say nothing of a log's age, since old disks can hold an election too.
    pub stamped: LogId,
    pub end: Position,
    /// Of its synced log.
    pub resumed: Resumed,
    /// The first resumption in its log that is later than the asker's last.
    pub missed: Resumed,
    /// Its disk was found new, damaged or old, and has not reached a floor since.
    pub is_suspect: bool,
    /// See [`crate::consensus::rollback::doubt`].
    pub is_confirmed: bool,
    /// The incarnation in which it [vouches](crate::consensus::rollback::quorum), if it does.
    pub vouches_as: Option<u64>,
    /// The log's time as it counts it, if it vouches. The replica fills it in.
    pub time: Option<Timestamp>,
    /// Its process has stood still for long enough to be put back, since it last had every commit.
    pub has_stalled: bool,
    /// Without one that is retired.
    pub company: Company,
    /// The replica fills it in.
    pub corroboration: Corroboration,
    /// How the clocks stood when it last had every commit. The replica fills it in.
    pub usual_leads: ClockLeads,
    /// Its wall clock, less the asker's monotonic clock when the answer came. The asker fills it in.
    pub clock_origin: Timestamp,
    pub marks: Marks,
    pub loss: Option<Loss>,
    /// The latest [lease](crate::consensus::lease) that it knows of.
    pub lease: Grant,
    /// Names the present spell in which it ignores Raft, if it does.
    pub stop: Option<u64>,
    /// It has nothing left to sync.
    pub is_settled: bool,
    /// An operator has chosen its log to go on from, and it has yet to campaign.
    pub is_chosen: bool,
    /// It is retired, or has not answered. It counts as an empty disk, and as stopped.
    pub is_absent: bool,
}

impl Report {
    /// Whether an order to resume the log has held it, or would.
    fn is_held(&self) -> bool {
        self.loss.is_some_and(|loss| loss.through >= self.resumed.at)
    }
}

/// The latest resumption is in some logs, and another has gone on without it. That one is kept.
struct Split<'a> {
    /// The greatest of the logs with the resumption.
    resumed: &'a Report,
    rival: &'a Report,
}

impl Split<'_> {
    /// Whether nothing has been ordered after the resumption, so that nothing is lost with it.
    fn is_stray(&self) -> bool {
        self.resumed.end.offset == self.resumed.resumed.at
    }

    fn loss(&self) -> Option<Loss> {
        let (through, after) = (self.rival.end.offset, Some(self.resumed.resumed.lost_after));
        (!self.is_stray()).then_some(Loss { through, after, proof: Some(self.resumed.end) })
    }
}

/// A report from every replica, in their order.
#[derive(Clone, Debug)]
pub struct Survey(pub Vec<Report>);

impl Survey {
    fn greatest<T: Ord + Default>(&self, of: impl Fn(&Report) -> T) -> T {
        self.0.iter().map(of).max().unwrap_or_default()
    }

    pub(super) fn present(&self) -> impl Iterator<Item = &Report> {
        self.0.iter().filter(|it| !it.is_absent)
    }

    pub(super) fn is_majority(&self, count: usize) -> bool {
        2 * count > self.0.len()
    }

    /// A log with the latest stamp.
    pub(super) fn latest(&self) -> &Report {
        self.0.iter().max_by_key(|it| it.stamped).expect("the asker's own report is there")
    }

    pub fn latest_stamp(&self) -> LogId {
        self.latest().stamped
    }

    /// The log that the replicas go on from: by stamps in a cold start, and otherwise as Raft chooses.
    fn leading_log(&self) -> &Report {
        let greatest = self.0.iter().max_by_key(|it| it.synced);
        greatest.filter(|_| !self.is_doubtful()).unwrap_or(self.latest())
    }

    pub fn term(&self) -> u64 {
        self.greatest(|report| report.term)
    }

    pub fn floor(&self) -> LogId {
        self.greatest(|report| report.synced)
    }

    pub fn last_index(&self) -> u64 {
        self.greatest(|report| report.synced.index)
    }

    /// The first resumption that the asker's log lacks, of the log that was resumed last.
    pub fn missed(&self) -> Resumed {
        self.0.iter().max_by_key(|it| it.resumed.at).map(|it| it.missed).unwrap_or_default()
    }

    pub fn resumed_at(&self) -> Timestamp {
        self.greatest(|report| report.resumed.at)
    }

    pub fn latest_loss(&self) -> Option<Loss> {
        self.greatest(|report| report.loss)
    }

    /// One that no operator has dealt with.
    pub fn loss(&self) -> Option<Loss> {
        let known = self.latest_loss().filter(|loss| loss.through >= self.resumed_at());
        known.or_else(|| self.split()?.loss())
    }

    fn split(&self) -> Option<Split<'_>> {
        let resumed = self.0.iter().max_by_key(|it| (it.resumed.at, it.stamped))?;
        let Resumed { at, kept_through, .. } = resumed.resumed;
        let lacking = self.0.iter().filter(|it| it.resumed.at < at);
        let rival = lacking.clone().max_by_key(|it| it.end.offset)?;
        let split = Split { resumed, rival };
        // This needs no clocks: most disks are back, and have commits that the order would give up.
        let backers = lacking.filter(|it| {
            !it.is_held() && it.end.offset > kept_through && it.stamped.term == rival.stamped.term
        });
        let is_outvoted = split.is_stray() && self.is_majority(backers.count());
        (rival.end.offset > resumed.end.offset || is_outvoted).then_some(split)
    }

    /// A resumption that never took effect. The disks that have it must go.
    pub fn stray(&self) -> Option<Resumed> {
        self.split().filter(Split::is_stray).map(|split| split.resumed.resumed)
    }

    pub fn end(&self) -> Timestamp {
        self.greatest(|report| report.end.offset)
    }

    /// The first of the replicas with the latest stamped entry. A leader stamps only once all before
    /// is committed, so that log has every commit that any of the others has.
    pub fn best(&self) -> u8 {
        let kept = self.split().map(|split| split.rival.resumed);
        let rank = |it: &Report| (!it.is_absent, kept == Some(it.resumed), it.stamped);
        let best = self.greatest(rank);
        self.0.iter().position(|it| rank(it) == best).unwrap_or_default() as u8
    }

    /// Whether a majority has had this entry of the best log's last term, counting its author.
    pub fn has_majority_for(&self, entry: LogId, author: u8) -> bool {
        let holds = |it: &Report| it.stamped.term == entry.term && it.stamped >= entry;
        let holders = (0..).zip(&self.0).filter(|(replica, it)| *replica == author || holds(it));
        self.is_majority(holders.count())
    }

    /// Of the log that the replicas go on from.
    pub(crate) fn unproven(&self) -> Option<Unproven> {
        let Report { stamped: last, end, .. } = *self.leading_log();
        let latest = (1..=last.index).rev().take(MAX_ENTRIES_IN_FLIGHT);
        let lacks_majority = |index: &u64| {
            !self.has_majority_for(LogId { index: *index, ..last }, lineage::author(end))
        };
        let count = latest.take_while(lacks_majority).count() as u64;
        (count > 0).then_some(Unproven { last, count })
    }

    /// The loss, if the log that the replicas go on from lacks an entry that was `committed` before the round.
    pub fn loss_of(&self, committed: LogId) -> Option<Loss> {
        let log = self.leading_log();
        let loss = Loss { through: self.end(), after: Some(log.end.offset), proof: None };
        (log.stamped < committed).then_some(loss)
    }

    pub fn suspects(&self) -> Vec<u8> {
        (0..)
            .zip(&self.0)
            .filter(|(_, it)| it.is_suspect || it.is_absent)
            .map(|(it, _)| it)
            .collect()
    }

    /// The run in which each replica has answered.
    pub fn runs(&self) -> Runs {
        std::array::from_fn(|replica| self.0.get(replica)?.runs[replica])
    }

    /// Whether no replica hears another run of a peer than the one that has answered.
    pub fn agrees_on_runs(&self) -> bool {
        self.0.iter().enumerate().filter(|(_, own)| !own.is_absent).all(|(replica, own)| {
            self.0
                .iter()
                .all(|it| it.runs[replica].is_none_or(|run| Some(run) == own.runs[replica]))
        })
    }

    /// Whether some replica answered before it had learned that its disk is old.
    pub fn is_outdated(&self, marks: Marks) -> bool {
        let mut reports = (0..).zip(&self.0);
        reports.any(|(replica, it)| {
            it.stop.is_some() && !it.is_suspect && it.stamped < marks.of(replica)
        })
    }

    /// Whether a majority has started since the log was last known to be whole.
    pub fn is_doubtful(&self) -> bool {
        self.is_majority(self.0.iter().filter(|it| !it.is_confirmed).count())
    }

    pub fn has_chosen(&self) -> bool {
        self.0.iter().any(|it| it.is_chosen)
    }

    fn is_majority_suspect(&self) -> bool {
        self.is_majority(self.suspects().len())
    }

    pub fn must_halt(&self) -> bool {
        self.loss().is_some()
            || self.stray().is_some()
            || (self.is_majority_suspect() && !self.has_chosen())
    }

    /// Whether every replica is held by a loss, so that no log can change until one is resumed.
    pub fn is_frozen(&self) -> bool {
        let is_held = |loss: Loss| loss.through >= self.resumed_at();
        self.0.iter().all(|it| {
            it.is_absent || (it.stop.is_some() && it.is_settled && it.loss.is_some_and(is_held))
        })
    }

    /// Why it must halt, for an operator.
    pub fn cause(&self) -> String {
        match self.loss() {
            Some(Loss { after: Some(after), proof: None, .. }) => {
                format!("most disks have gone back to {after}, and one remembers later commits")
            }
            Some(Loss { through, after: Some(after), .. }) => format!(
                "the log once reached {through}, but no replica has what followed {after} in it"
            ),
            Some(Loss { after: None, .. }) => "an order to resume the log is unfinished".to_owned(),
            None if self.stray().is_some() => {
                "a disk has a resumption that never took effect, and must be emptied".to_owned()
            }
            None => format!(
                "the disks of {} are old, empty or damaged{}, and may have held commits that no other has",
                names(&self.suspects()),
                if self.0.iter().any(|it| it.is_absent) { " or retired" } else { "" }
            ),
        }
    }
}

pub fn names(replicas: &[u8]) -> String {
    Vec::from_iter(replicas.iter().map(|replica| format!("sequencer-{replica}"))).join(" and ")
}

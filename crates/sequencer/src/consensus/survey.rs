//! Quorum-loss detection: what one round of answers says about whether the log may go on.
//!
//! **Invariant.** Every committed entry was synced by a majority. So while fewer than a majority of the
//! disks are suspect, an intact one has it, and the greatest log of the round includes it. Otherwise
//! nothing is known, and nobody votes or acknowledges until a disk is put back or an operator resumes
//! the log. An old disk passes for intact unless a peer remembers its [mark](super::marks), so a [`Loss`]
//! that is proved in another way halts it too.

use serde::{Deserialize, Serialize};
use stream::Timestamp;

use super::marks::Marks;
use crate::entry::{LogId, Resumed};

/// The knowledge that the log lacks committed entries. It is kept on disk and spreads to every
/// replica, and it stands until the log is resumed at a time later than `through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    /// The lost history reached at least this far.
    pub through: Timestamp,
    /// Where it left the log. `None` if nothing is proved, but an operator has begun to resume the log.
    pub after: Option<Timestamp>,
}

/// What a replica answers about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub term: u64,
    pub synced: LogId,
    /// Of its synced log.
    pub resumed: Resumed,
    /// Its disk was found new, damaged or old, and has not reached a floor since.
    pub is_suspect: bool,
    /// See [`super::doubt`].
    pub is_confirmed: bool,
    pub marks: Marks,
    pub loss: Option<Loss>,
    /// It ignores Raft.
    pub is_restarting: bool,
    /// It has nothing left to sync.
    pub is_settled: bool,
    /// An operator has chosen its log to go on from, and it has yet to campaign.
    pub is_chosen: bool,
    /// It was not asked. It counts as an empty disk, and as stopped.
    pub is_retired: bool,
}

/// A report from every replica, in their order.
#[derive(Clone, Debug)]
pub struct Survey(pub Vec<Report>);

impl Survey {
    fn greatest<T: Ord + Default>(&self, of: impl Fn(&Report) -> T) -> T {
        self.0.iter().map(of).max().unwrap_or_default()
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

    pub fn resumed(&self) -> Resumed {
        self.0.iter().map(|report| report.resumed).max_by_key(|it| it.at).unwrap_or_default()
    }

    pub fn resumed_at(&self) -> Timestamp {
        self.resumed().at
    }

    pub fn latest_loss(&self) -> Option<Loss> {
        self.greatest(|report| report.loss)
    }

    /// One that no operator has dealt with.
    pub fn loss(&self) -> Option<Loss> {
        self.latest_loss().filter(|loss| loss.through >= self.resumed_at())
    }

    /// The first of the replicas with the greatest log.
    pub fn best(&self) -> u8 {
        let floor = self.floor();
        self.0.iter().position(|it| it.synced == floor && !it.is_retired).unwrap_or_default() as u8
    }

    pub fn suspects(&self) -> Vec<u8> {
        (0..)
            .zip(&self.0)
            .filter(|(_, it)| it.is_suspect || it.is_retired)
            .map(|(it, _)| it)
            .collect()
    }

    /// Whether some replica answered before it had learned that its disk is old.
    pub fn is_outdated(&self, marks: Marks) -> bool {
        let mut reports = (0..).zip(&self.0);
        reports.any(|(replica, it)| {
            it.is_restarting && !it.is_suspect && it.synced < marks.of(replica)
        })
    }

    /// Whether a majority has started since the log was last known to be whole.
    pub fn is_doubtful(&self) -> bool {
        2 * self.0.iter().filter(|it| !it.is_confirmed).count() > self.0.len()
    }

    pub fn has_chosen(&self) -> bool {
        self.0.iter().any(|it| it.is_chosen)
    }

    pub fn must_halt(&self) -> bool {
        let is_majority_suspect = 2 * self.suspects().len() > self.0.len();
        self.loss().is_some() || (is_majority_suspect && !self.has_chosen())
    }

    /// Whether every replica is held by a loss, so that no log can change until one is resumed.
    pub fn is_frozen(&self) -> bool {
        let is_held = |loss: Loss| loss.through >= self.resumed_at();
        self.0.iter().all(|it| {
            it.is_retired || (it.is_restarting && it.is_settled && it.loss.is_some_and(is_held))
        })
    }

    /// Why it must halt, for an operator.
    pub fn cause(&self) -> String {
        match self.loss() {
            Some(Loss { through, after: Some(after) }) => format!(
                "the log once reached {through}, but no replica has what followed {after} in it"
            ),
            Some(Loss { after: None, .. }) => "an order to resume the log is unfinished".to_owned(),
            None => format!(
                "the disks of {} are old, empty or damaged{}, and may have held commits that no other has",
                names(&self.suspects()),
                if self.0.iter().any(|it| it.is_retired) { " or retired" } else { "" }
            ),
        }
    }
}

pub fn names(replicas: &[u8]) -> String {
    Vec::from_iter(replicas.iter().map(|replica| format!("sequencer-{replica}"))).join(" and ")
}

//! The [epoch histories](EpochHistory) that witnesses keep, and what they say of a history that the log lacks.
//!
//! **Invariant.** Whatever an authentic epoch history says is true of a history that has been committed, whoever
//! shows it, and with whichever position. It holds because only a replica can make one, from its committed log,
//! and because an epoch has a random id and only one predecessor.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use stream::{EpochHistory, Run, Timestamp};

use crate::entry::Stamp;
use crate::lineage::Epoch;

/// An epoch history has this many of the latest epochs, and as many of the latest runs.
const MAX_LISTED: usize = 100;
const MAX_BRANCHES: usize = 32;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Began {
    id: [u8; 8],
    after: Timestamp,
}

/// What an [`EpochHistory`] holds. Both lists begin with the oldest.
#[derive(Clone, Serialize, Deserialize)]
struct Branch {
    epochs: Vec<Began>,
    /// Each has the [`Run::first_epoch`] and the [`Run::after`] of its positions.
    runs: Vec<Began>,
}

/// The epoch history of the committed log that is made of `epochs` and ends at `head`.
pub fn describe(epochs: &[Epoch], head: &Stamp) -> EpochHistory {
    let runs = epochs.iter().filter(|it| it.begins_run);
    let branch = Branch {
        epochs: latest(epochs.iter().map(|it| Began { id: it.id, after: it.after })),
        runs: latest(runs.map(|it| Began { id: it.id, after: it.proven_through })),
    };
    let mut bytes = postcard::to_stdvec(&branch).expect("it serialises");
    bytes.extend(mac(head, &bytes).as_bytes());
    EpochHistory(bytes.into())
}

fn latest(all: impl DoubleEndedIterator<Item = Began>) -> Vec<Began> {
    let mut latest = Vec::from_iter(all.rev().take(MAX_LISTED));
    latest.reverse();
    latest
}

fn has(epochs: &[Epoch], id: [u8; 8]) -> bool {
    epochs.iter().rev().any(|epoch| epoch.id == id)
}

fn mac(head: &Stamp, bytes: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(&blake3::derive_key("harbourline epoch history", &head.key), bytes)
}

impl Branch {
    /// `None` unless a replica of the ledger of `head` made it. An empty log has no key, and believes none.
    fn open(history: &EpochHistory, head: &Stamp) -> Option<Self> {
        let (bytes, shown) = history.0.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        let is_authentic = head.epoch_count > 0 && mac(head, bytes) == *shown;
        is_authentic.then(|| postcard::from_bytes(bytes).ok())?
    }

    fn last_shared_run(&self, epochs: &[Epoch], run: Run) -> Option<([u8; 8], Timestamp)> {
        let runs = &self.runs[..=self.runs.iter().position(|it| it.id == run.first_epoch)?];
        let pair = runs.windows(2).rfind(|pair| has(epochs, pair[0].id))?;
        Some((pair[0].id, pair[1].after))
    }

    fn superseded_after(&self, epochs: &[Epoch]) -> Option<Timestamp> {
        let last_run = &epochs[epochs.iter().rposition(|it| it.begins_run)?..];
        let shared = self.epochs.iter().rposition(|it| has(last_run, it.id))?;
        let successor = self.epochs.get(shared + 1)?;
        self.runs.iter().all(|run| run.id != successor.id).then_some(successor.after)
    }
}

/// The latest branches that witnesses have shown.
#[derive(Clone, Default)]
pub struct Branches(VecDeque<(Branch, EpochHistory)>);

impl Branches {
    /// Keeps `history` if it is authentic, and the log that is made of `epochs` lacks some of it.
    pub fn hear(&mut self, history: EpochHistory, epochs: &[Epoch], head: &Stamp) {
        if self.0.iter().any(|(_, known)| *known == history) {
            return;
        }
        let Some(branch) = Branch::open(&history, head) else { return };
        if branch.epochs.last().is_some_and(|last| !has(epochs, last.id)) {
            self.0.truncate(MAX_BRANCHES - 1);
            self.0.push_front((branch, history));
        }
    }

    /// Of the runs that came before `run` in its own history, the last that the log of `epochs` has too.
    /// It comes with the offset after which that history began its next.
    pub fn last_shared_run(&self, epochs: &[Epoch], run: Run) -> Option<([u8; 8], Timestamp)> {
        self.0.iter().find_map(|(branch, _)| branch.last_shared_run(epochs, run))
    }

    /// The offset of that log after which an ordinary election has put another leader's entries. An election
    /// keeps every commit, so all up to there was committed, and nothing that follows was.
    pub fn superseded_after(&self, epochs: &[Epoch]) -> Option<Timestamp> {
        self.0.iter().filter_map(|(branch, _)| branch.superseded_after(epochs)).max()
    }

    pub fn histories(&self) -> Vec<EpochHistory> {
        self.0.iter().map(|(_, history)| history.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::Draft;
    use crate::lineage;

    #[test]
    fn an_epoch_history_stays_within_its_bound_however_old_the_log() {
        let (mut epochs, mut head) = (Vec::new(), Stamp::default());
        for id in 1..1000 {
            let time = Timestamp(u64::MAX - 1000 + id);
            let next = Draft::new(head.in_new_run(id, time, false), time).finish(false).0;
            lineage::extend(&mut epochs, &std::mem::replace(&mut head, next), &next);
        }
        let history = describe(&epochs, &head);
        assert!(history.0.len() <= EpochHistory::MAX_BYTES);
        assert!(Branch::open(&history, &head).is_some());
        assert!(Branch::open(&history, &Stamp { key: [1; 16], ..head }).is_none());
    }
}

//! A voucher asks the witnesses on behalf of a replica that starts while half are away. That one's disk may be
//! empty, so it knows neither the log nor who the members are. [The quorum rule](crate::consensus::rollback::quorum) says whose word it needs.
//!
//! **Invariant.** An answer names a witness only if that was heard after the asker's run was first heard. No earlier
//! run of the asker can have had a part in a commit since.

use std::time::Duration;

use crate::consensus::Consensus;
use crate::consensus::rollback::quorum::{Corroboration, Witness};
use crate::consensus::rollback::survey::Runs;
use crate::replica::Replica;
use crate::replica::disaster::audit::{Shown, WAIT_FOR_MEMBERS};
use crate::replica::disaster::vouching::Word;

/// It lasts until the next commit, or until another replica starts.
pub struct Appeal {
    runs: Runs,
    began: Duration,
    pub shown: Shown,
    governors: Word,
}

impl Appeal {
    /// If it still stands, and the witnesses have had their time: who has been heard, and what the governors have said.
    pub fn unvouched(
        &mut self,
        now: Duration,
        consensus: &Consensus,
    ) -> Option<(&Shown, &mut Word)> {
        let stands = consensus.is_leaderless() && self.runs == consensus.runs();
        (stands && now >= self.began + 2 * WAIT_FOR_MEMBERS)
            .then_some((&self.shown, &mut self.governors))
    }
}

impl Replica {
    /// For an answer that vouches. While there is a leader, the log is about to go on without the absent replicas.
    pub(crate) fn corroborate(&mut self, now: Duration) -> Corroboration {
        if !self.consensus.is_leaderless() || !self.consensus.seat().is_count_even() {
            return Corroboration::default();
        }
        let runs = self.consensus.runs();
        let appeal = self.appeal.take().filter(|it| it.runs == runs).unwrap_or_else(|| {
            self.audit.look_afresh(now);
            Appeal { runs, began: now, shown: Shown::default(), governors: Word::default() }
        });
        // Each kind of witness is given a moment to object to the other.
        let has_waited = now >= appeal.began + WAIT_FOR_MEMBERS;
        let has_looked = has_waited || self.audit.archive_end().is_some();
        let by = if appeal.governors.is_given() && matches!(self.audit.archive_end(), Some(Ok(_))) {
            Witness::Governors
        } else if has_looked && appeal.shown.has_all(&self.latest_policy()) {
            Witness::Participants
        } else if has_waited && self.store_vouches() {
            Witness::Store
        } else {
            Witness::Nobody
        };
        self.appeal = Some(appeal);
        self.heed_the_store();
        Corroboration { by, witnessed: self.candidacy.witnessed() }
    }

    /// Whether an election or another replica's start waits for what they say.
    pub(crate) fn is_asking_witnesses(&self) -> bool {
        self.candidacy.is_waiting() || self.appeal.is_some()
    }
}

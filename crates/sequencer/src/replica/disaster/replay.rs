//! The changes to the registry that a resumed log had lost, until it has them again.
//!
//! They come [from their readers](super::salvage), and from the copies of the governor who gives the order.
//! Whichever replica leads must order them before it welcomes any outbox. They are in no log yet, so each
//! replica that has them keeps them on its disk, and keeps telling the others,
//! for as long as its committed log would take one of them.

use std::time::Duration;

use stream::wire::{Reply, Resumption};
use stream::{Amendment, Approval, Order, Submission, Timestamp};

use crate::Now;
use crate::consensus::Consultation;
use crate::entry::LostChanges;
use crate::replica::Replica;
use crate::replica::history::History;

/// Less than an election takes. A long list is sent less often, so that it takes 1 MB a second at most.
const SHARE_EVERY: Duration = Duration::from_millis(50);

pub struct Replay {
    /// The offset at which the log was resumed.
    at: Timestamp,
    changes: Vec<Submission>,
    share_at: Duration,
}

impl Replay {
    pub fn new(LostChanges { at, changes }: LostChanges) -> Self {
        Self { at, changes, share_at: Duration::ZERO }
    }

    /// What a leader of this history must begin with.
    pub fn due(&self, history: &History) -> &[Submission] {
        if self.at == history.head.resumed.at { &self.changes } else { &[] }
    }

    fn is_over(&self, history: &History) -> bool {
        let is_next = |it| history.policy.charter.admits_whole(it, history.offset());
        self.at <= history.head.resumed.at && !self.due(history).iter().any(is_next)
    }
}

impl Replica {
    /// A replica that has begun says so to any governor, so the changes need their own check of the approval.
    pub(crate) fn resume_with(
        &mut self,
        now: Now,
        lost_after: Option<Timestamp>,
        approval: &Approval,
        mut copies: Vec<Submission>,
    ) -> Reply {
        if let (Some(salvage), Some(_)) = (&mut self.salvage, lost_after) {
            salvage.note_order(now.monotonic);
        }
        let order = lost_after.map(|lost_after| Order::ResumeLog { lost_after });
        let is_approved = order.is_some_and(|it| self.authorise(now, it, approval).is_ok());
        let reply = self.resume(now, lost_after, approval);
        if is_approved && let Reply::Resumption(Resumption::Begun { at, .. }) = reply {
            // The order renews only what a log is known to have had, or one governor could revive a proposal that has lapsed.
            copies.retain(|it| {
                Amendment::decode(&it.common).is_none_or(|it| at <= it.approval.valid_until)
            });
            let changes = match self.salvage.take() {
                Some(salvage) => salvage.merged_with(copies),
                None => copies,
            };
            if !changes.is_empty() {
                self.on_replay(now, at, changes);
            }
        }
        reply
    }

    pub(crate) fn on_replay(&mut self, now: Now, at: Timestamp, changes: Vec<Submission>) {
        if at > self.replay.at {
            let lost = LostChanges { at, changes };
            self.consensus.keep(now.monotonic, lost.clone());
            self.replay = Replay::new(lost);
            if let Some(leader) = &mut self.leader {
                leader.stamping.begin_with(self.replay.due(&self.history));
            }
        }
    }

    pub(crate) fn share_replay(&mut self, now: Now) {
        if self.replay.changes.is_empty() || now.monotonic < self.replay.share_at {
            return;
        }
        if self.replay.is_over(&self.history) {
            return self.replay.changes.clear();
        }
        let weight: usize = self.replay.changes.iter().map(Submission::weight).sum();
        self.replay.share_at =
            now.monotonic + SHARE_EVERY.max(Duration::from_micros(weight as u64));
        for peer in self.consensus.seat().others() {
            let (at, changes) = (self.replay.at, self.replay.changes.clone());
            self.consensus.consult(now, peer, Consultation::Replay { at, changes });
        }
    }
}

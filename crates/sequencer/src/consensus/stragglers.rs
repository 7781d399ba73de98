//! How much may be on its way to a follower that is far behind, such as one whose site has just come back.
//!
//! With a full window it would fill the leader's link, and every new entry would queue behind the old ones. So it begins with a narrow
//! one, which widens until it gains on the log. A log that waits for that follower does not grow, and then it has the full window.

use std::time::Duration;

use super::{Consensus, MAX_APPENDS_IN_FLIGHT, NEARLY_CAUGHT_UP, raft_id};
use crate::config::MAX_REPLICAS;

/// A megabyte, which is 50 MB/s between sites that are 20 ms apart.
const FEWEST_APPENDS: usize = 4;
const JUDGE_EVERY: Duration = Duration::from_millis(200);

/// As of the last judgement.
#[derive(Clone, Copy)]
pub struct Straggler {
    appends: usize,
    at: Duration,
    acknowledged: u64,
    committed: u64,
    /// To which its appends are [referred](super::referrals).
    pub source: Option<u8>,
}

pub type Stragglers = [Option<Straggler>; MAX_REPLICAS];

impl Straggler {
    fn next_window(self, acknowledged: u64, committed: u64) -> usize {
        let gained = acknowledged.saturating_sub(self.acknowledged);
        match committed.saturating_sub(self.committed) {
            0 => MAX_APPENDS_IN_FLIGHT,
            _ if gained == 0 => FEWEST_APPENDS,
            grown if gained <= grown + grown / 4 => MAX_APPENDS_IN_FLIGHT.min(self.appends * 3 / 2),
            _ => self.appends,
        }
    }
}

impl Consensus {
    pub(super) fn size_windows(&mut self, now: Duration) {
        for peer in self.seat.others() {
            let straggler = self.judge_straggler(now, peer);
            self.stragglers[usize::from(peer)] = straggler;
            if let Some(progress) = self.node.raft.mut_prs().get_mut(raft_id(peer)) {
                progress.ins.set_cap(straggler.map_or(MAX_APPENDS_IN_FLIGHT, |it| it.appends));
            }
        }
    }

    fn judge_straggler(&self, now: Duration, peer: u8) -> Option<Straggler> {
        let is_committing = self.leading().is_some() && !self.is_filling_a_majority();
        let progress = self.node.raft.prs().get(raft_id(peer)).filter(|_| is_committing)?;
        let (acknowledged, committed) = (progress.matched, self.node.raft.raft_log.committed);
        let is_near = acknowledged + NEARLY_CAUGHT_UP >= committed;
        let is_far_behind = acknowledged + 2 * NEARLY_CAUGHT_UP < committed;
        let judged =
            |appends, source| Straggler { appends, at: now, acknowledged, committed, source };
        match self.stragglers[usize::from(peer)] {
            _ if is_near && progress.next_idx > self.last_index() => None,
            // It was only late with its first answer to this leader.
            Some(it) if is_near && it.acknowledged == 0 => None,
            None => is_far_behind.then(|| judged(FEWEST_APPENDS, None)),
            Some(it) if now >= it.at + JUDGE_EVERY => {
                let may_refer = is_far_behind && acknowledged > it.acknowledged;
                let source = may_refer.then(|| self.source_for(now, peer)).flatten();
                Some(judged(it.next_window(acknowledged, committed), source))
            }
            unchanged => unchanged,
        }
    }
}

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
        let is_committing = self.leading().is_some() && !self.is_filling_a_majority();
        let (committed, last) = (self.node.raft.raft_log.committed, self.last_index());
        for peer in self.seat.others() {
            let Some(progress) = self.node.raft.mut_prs().get_mut(raft_id(peer)) else { continue };
            let (acknowledged, straggler) =
                (progress.matched, &mut self.stragglers[usize::from(peer)]);
            let is_near = acknowledged + NEARLY_CAUGHT_UP >= committed;
            let judged = |appends| Some(Straggler { appends, at: now, acknowledged, committed });
            *straggler = match *straggler {
                _ if !is_committing || (is_near && progress.next_idx > last) => None,
                // It was only late with its first answer to this leader.
                Some(it) if is_near && it.acknowledged == 0 => None,
                None if acknowledged + 2 * NEARLY_CAUGHT_UP < committed => judged(FEWEST_APPENDS),
                Some(it) if now >= it.at + JUDGE_EVERY => {
                    judged(it.next_window(acknowledged, committed))
                }
                unchanged => unchanged,
            };
            progress.ins.set_cap(straggler.map_or(MAX_APPENDS_IN_FLIGHT, |it| it.appends));
        }
    }
}

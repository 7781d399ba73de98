//! The members that have let a batch be cut off for want of their votes, as the mediator has told the agent.
//!
//! A batch has one verdict, so such a member would abort the trades of others again. For a while its own are
//! therefore proposed only with each other. The while grows faster than the rest that each abort costs those others.
//!
//! That is for a member that is in touch and does not vote. One that falls silent has lost its link, and is left out
//! for just as long as that lasts.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::Offset;
use stream::{Congestion, MemberId};

/// The first, and the longest. A member that has kept voting for as long as the second starts afresh.
const LEFT_OUT_FOR: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(256));
const GROWTH: u32 = 4;

/// Each with since when it has been left out, and for how long.
#[derive(Default)]
pub struct Defaulters(BTreeMap<MemberId, (Offset, Duration)>);

impl Defaulters {
    /// Batches that were in flight together count as one.
    pub fn note(&mut self, member: MemberId, now: Offset) {
        let span = match self.0.get(&member).map(|(since, span)| (since.plus(*span), *span)) {
            Some((until, _)) if now < until => return,
            Some((until, span)) if now < until.plus(LEFT_OUT_FOR.1) => {
                LEFT_OUT_FOR.1.min(GROWTH * span)
            }
            _ => LEFT_OUT_FOR.0,
        };
        self.0.insert(member, (now, span));
    }

    pub fn excuse_the_silent(&mut self, congestion: &Congestion) {
        self.0.retain(|member, _| !congestion.is_silent(*member));
    }

    pub fn at(&self, now: Offset) -> Vec<MemberId> {
        let left_out = self.0.iter().filter(|(_, (since, span))| now < since.plus(*span));
        left_out.map(|(member, _)| *member).collect()
    }
}

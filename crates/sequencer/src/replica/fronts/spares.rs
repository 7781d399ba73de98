//! A trunk to each replica that might lead next, so that no handshake comes between an election and the members' submissions.

use std::collections::BTreeMap;
use std::time::Duration;

use super::trunk::{Bundle, DEAD_AFTER, Trunk, TrunkAction};
use crate::Output;
use crate::consensus::Consensus;

/// An empty bundle keeps each open.
const TEND_EVERY: Duration = DEAD_AFTER.checked_div(4).expect("that is not zero");

#[derive(Default)]
pub struct Spares {
    /// By the replica that each leads to.
    trunks: BTreeMap<u8, Trunk>,
    tend_at: Duration,
}

impl Spares {
    /// There is none to the replica whose trunk is `in_use`.
    pub fn tend(
        &mut self,
        now: Duration,
        in_use: Option<u8>,
        consensus: &mut Consensus,
        outputs: &mut Vec<Output>,
    ) {
        if now < self.tend_at {
            return;
        }
        self.tend_at = now + TEND_EVERY;
        let is_wanted = |peer: &u8| consensus.spans_sites() && Some(*peer) != in_use;
        let wanted = Vec::from_iter(consensus.heard_lately(now).filter(is_wanted));
        let unwanted = self.trunks.extract_if(.., |peer, _| !wanted.contains(peer));
        outputs.extend(unwanted.map(|(_, trunk)| Output::Trunk(trunk, TrunkAction::Close)));
        for peer in wanted {
            let trunk = self.take(peer, consensus, outputs);
            outputs.push(Output::Trunk(trunk, TrunkAction::Send(Bundle::default())));
            self.trunks.insert(peer, trunk);
        }
    }

    /// If it has none to that replica, it dials one.
    pub fn take(
        &mut self,
        leader: u8,
        consensus: &mut Consensus,
        outputs: &mut Vec<Output>,
    ) -> Trunk {
        self.trunks.remove(&leader).unwrap_or_else(|| {
            let trunk =
                Trunk { front: consensus.seat().replica, leader, number: consensus.fresh() };
            outputs.push(Output::Trunk(trunk, TrunkAction::Dial));
            trunk
        })
    }

    /// The far end has closed it.
    pub fn forget(&mut self, trunk: Trunk, outputs: &mut Vec<Output>) {
        if self.trunks.get(&trunk.leader) == Some(&trunk) {
            self.trunks.remove(&trunk.leader);
            outputs.push(Output::Trunk(trunk, TrunkAction::Close));
        }
    }
}

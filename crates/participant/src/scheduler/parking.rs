//! Wait queues for the attempts that need a silent member, one for each such member.
//!
//! An attempt that is parked costs nothing until its member is back, and takes no room from those that
//! wait for another. Any beyond [`MAX_PARKED`] are left to a rescan.

use std::collections::BTreeMap;

use base::Bound;
use stream::MemberId;

use crate::scheduler::line::Ticket;
use crate::state::schema::InstructionKey;

/// For each member.
const MAX_PARKED: Bound = Bound::window(1024, 1);

#[derive(Default)]
pub struct Parking(BTreeMap<MemberId, Parked>);

#[derive(Default)]
pub struct Parked {
    /// Some may have ended since.
    pub cases: BTreeMap<InstructionKey, Ticket>,
    pub has_overflowed: bool,
}

impl Parking {
    pub fn park(&mut self, member: MemberId, case: &InstructionKey, ticket: Ticket) {
        let parked = self.0.entry(member).or_default();
        if parked.cases.len() < MAX_PARKED.get() {
            parked.cases.insert(case.clone(), ticket);
        } else {
            parked.has_overflowed = true;
        }
    }

    pub fn release(&mut self, is_back: impl Fn(MemberId) -> bool) -> Vec<Parked> {
        self.0.extract_if(.., |member, _| is_back(*member)).map(|(_, parked)| parked).collect()
    }
}

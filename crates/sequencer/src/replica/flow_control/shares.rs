//! Dynamic thresholds, as in a switch's shared buffer: how much of the archive's backlog one member may fill.
//!
//! **Invariant.** While the object store is working and merely slow, a participant's new work is taken only
//! if its part of the backlog stays under [a multiple](TIMES_THE_ROOM) of the room that is left. So whoever
//! writes most is held to what the store accepts, and room remains for those who write less.

use stream::{Class, MemberId};

/// For new work, and for the rest, which has a quarter more room. One member's new work alone stops at three
/// quarters of the backlog, and it can then still vote, cancel and revoke.
const TIMES_THE_ROOM: (u128, u128) = (3, 2);

/// The weight of what each member has put into the log, since some point that is the same for all.
#[derive(Clone, Default)]
pub struct Written(Vec<u64>);

impl Written {
    pub fn add(&mut self, sender: MemberId, weight: usize) {
        let index = usize::from(sender.0);
        if sender != MemberId::SEQUENCER {
            self.0.resize(self.0.len().max(index + 1), 0);
            self.0[index] += weight as u64;
        }
    }

    fn by(&self, sender: MemberId) -> u64 {
        self.0.get(usize::from(sender.0)).copied().unwrap_or_default()
    }
}

/// A backlog that is large enough to be shared out.
pub struct Shares<'a> {
    /// As of the end of what is archived.
    pub archived: &'a Written,
    /// The weight of the closed segments since then.
    pub closed_weight: usize,
    /// So much of that is no backlog.
    pub local_bytes: usize,
    pub backlog_bytes: usize,
}

impl Shares<'_> {
    /// `written` includes the `open_weight` that is in no closed segment yet.
    pub fn allow(
        &self,
        (written, open_weight): (&Written, usize),
        sender: MemberId,
        class: Class,
        weight: usize,
    ) -> bool {
        if sender < MemberId::FIRST_PARTICIPANT {
            return true;
        }
        let unarchived = self.closed_weight + open_weight + weight;
        let backlog = unarchived.saturating_sub(self.local_bytes);
        let own = written.by(sender) - self.archived.by(sender) + weight as u64;
        let part = u128::from(own) * backlog as u128 / unarchived as u128;
        let (times, limit) = match class {
            Class::NewWork => (TIMES_THE_ROOM.0, self.backlog_bytes),
            _ => (TIMES_THE_ROOM.1, self.backlog_bytes.saturating_add(self.backlog_bytes / 4)),
        };
        part <= times * limit.saturating_sub(backlog) as u128
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A leader does not count the changes that it plays again as a log is resumed.
    #[test]
    fn governance_is_never_held_back_whatever_has_been_counted() {
        let mut archived = Written::default();
        archived.add(MemberId::GOVERNANCE, 100);
        let shares =
            Shares { archived: &archived, closed_weight: 900, local_bytes: 0, backlog_bytes: 10 };
        assert!(shares.allow((&Written::default(), 0), MemberId::GOVERNANCE, Class::Registry, 1));
    }
}

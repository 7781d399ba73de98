//! Members' wall clocks, as witnesses of a long outage.
//!
//! To the replicas, clocks that are all far ahead look like an outage, and time can never go back. So
//! before time jumps by more than [`TOLERANCE`], most members must agree that it has got that far.
//!
//! **Invariant.** After an outage, a member's clock can make the log wait, and can never choose its time. So no
//! member, however wrong or hostile, makes an expiry late then. A dispute lasts until one side's clocks are set right.

use std::collections::BTreeMap;
use std::time::Duration;

use base::Fingerprint;
use stream::{MemberId, Policy, Timestamp};

use crate::replica::disaster::audit::witnesses;

/// The ledger does not mind clocks that are an hour out, and two of those may be out either way.
const TOLERANCE: Duration = Duration::from_secs(2 * 3600 + 300);
/// A member says the time every second, and whenever it dials, as it does again and again while the log stands still.
const READING_LASTS: Duration = Duration::from_secs(15);
/// Unless most of all the participants agree, those who are up have this long to be heard.
pub const WAIT_FOR_OTHERS: Duration = Duration::from_secs(3);

/// What the members' clocks say of a time, with those that have not reached it.
pub enum Testimony {
    None,
    Incomplete(Vec<MemberId>),
    Agreed { is_by_most_of_all: bool },
    Disputed(Vec<MemberId>),
}

struct Reading {
    wall: Timestamp,
    at: Duration,
    /// When this node was first heard, if it has been heard regularly since.
    since: Duration,
}

#[derive(Default)]
pub struct ClockWitnesses(BTreeMap<(MemberId, Fingerprint), Reading>);

impl ClockWitnesses {
    /// The mediator is no witness, since it often has its time from the same source as the replicas.
    pub fn hear(&mut self, now: Duration, node: (MemberId, Fingerprint), wall: Timestamp) {
        let is_fresh = |reading: &Reading| now < reading.at + READING_LASTS;
        if node.0 != MemberId::MEDIATOR {
            let since = self.0.get(&node).filter(|it| is_fresh(it)).map(|earlier| earlier.since);
            // Only a newcomer can make it grow.
            if since.is_none() {
                self.0.retain(|_, reading| is_fresh(reading));
            }
            let since = since.unwrap_or(now);
            self.0.insert(node, Reading { wall, at: now, since });
        }
    }

    /// What a log that ends at `last` must wait for before it goes on at `time`, in words.
    pub fn objection(
        &self,
        now: Duration,
        (last, time): (Timestamp, Timestamp),
        policy: &Policy,
    ) -> Option<String> {
        if time.since(last) <= TOLERANCE {
            return None;
        }
        let hours = time.since(last).as_secs() / 3600;
        let claim =
            format!("by the sequencers' clocks {hours} hours have passed since the log's end");
        let dissenters = match self.testimony(now, time, TOLERANCE, policy) {
            Testimony::Agreed { .. } => return None,
            Testimony::None if participants(policy) == 0 => return None,
            Testimony::None => Vec::new(),
            Testimony::Incomplete(dissenters) | Testimony::Disputed(dissenters) => dissenters,
        };
        Some(match crate::replica::list(&dissenters) {
            Some(members) => format!("clocks to be set: {claim}, but not by those of {members}"),
            None => format!("members to confirm the time: {claim}"),
        })
    }

    /// A member agrees if the clock of any of its nodes is short of `time` by no more than `leeway`.
    pub fn testimony(
        &self,
        now: Duration,
        time: Timestamp,
        leeway: Duration,
        policy: &Policy,
    ) -> Testimony {
        let agreement = self.poll(now, |wall| time.since(wall) <= leeway.min(TOLERANCE));
        let dissenters = Vec::from_iter(agreement.iter().filter(|it| !it.1).map(|it| *it.0));
        let backers = agreement.len() - dissenters.len();
        let is_complete = 2 * backers.max(dissenters.len()) > participants(policy)
            || self.fresh(now).any(|(_, reading)| now >= reading.since + WAIT_FOR_OTHERS);
        match (is_complete, backers > dissenters.len()) {
            _ if agreement.is_empty() => Testimony::None,
            (true, true) => {
                Testimony::Agreed { is_by_most_of_all: 2 * backers > participants(policy) }
            }
            (true, false) => Testimony::Disputed(dissenters),
            (false, _) => Testimony::Incomplete(dissenters),
        }
    }

    /// Whether most of all the participants show `time` to within `leeway`, on each of their nodes that is heard.
    /// It is `None` while that depends on those who have yet to be heard.
    pub fn do_most_show(
        &self,
        now: Duration,
        time: Timestamp,
        leeway: Duration,
        policy: &Policy,
    ) -> Option<bool> {
        let differs = self.poll(now, |wall| wall.max(time).since(wall.min(time)) > leeway);
        let all = witnesses(policy);
        let count = |answer| all.iter().filter(|it| differs.get(it) == Some(&answer)).count();
        let do_most_show = 2 * count(false) > all.len();
        (do_most_show || 2 * count(true) >= all.len()).then_some(do_most_show)
    }

    /// By member that has been heard lately, whether the present time at any of its nodes passes `test`.
    fn poll(&self, now: Duration, test: impl Fn(Timestamp) -> bool) -> BTreeMap<MemberId, bool> {
        let mut answers = BTreeMap::new();
        for (member, reading) in self.fresh(now) {
            *answers.entry(member).or_default() |= test(reading.wall.plus(now - reading.at));
        }
        answers
    }

    fn fresh(&self, now: Duration) -> impl Iterator<Item = (MemberId, &Reading)> {
        let fresh = self.0.iter().filter(move |(_, reading)| now < reading.at + READING_LASTS);
        fresh.map(|((member, _), reading)| (*member, reading))
    }
}

fn participants(policy: &Policy) -> usize {
    witnesses(policy).len()
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(24 * 3600);

    /// Of a ledger with five participants, after a day. Each clock is given by its member, and whether it agrees.
    fn goes_on(clocks: &[(u16, bool)], after_s: u64) -> bool {
        let terms = (1..7).map(|id| (MemberId(id), Default::default())).collect();
        let (mut witnesses, time) = (ClockWitnesses::default(), Timestamp::ZERO.plus(DAY));
        for (node, (member, agrees)) in (0..).zip(clocks) {
            let wall = if *agrees { time } else { Timestamp::ZERO };
            witnesses.hear(Duration::ZERO, (MemberId(*member), Fingerprint([node; 32])), wall);
        }
        let (now, policy) = (Duration::from_secs(after_s), Policy { terms, ..Policy::default() });
        witnesses.objection(now, (Timestamp::ZERO, time), &policy).is_none()
    }

    #[test]
    fn a_long_jump_needs_most_of_the_members_that_are_up() {
        assert!(!goes_on(&[], 5));
        assert!(!goes_on(&[(MemberId::MEDIATOR.0, true)], 5));
        assert!(!goes_on(&[(2, true)], 1) && goes_on(&[(2, true)], 5));
        assert!(!goes_on(&[(2, true), (2, true), (3, false)], 5));
        assert!(goes_on(&[(2, true), (3, true), (4, false), (4, false), (4, false)], 5));
        assert!(goes_on(&[(2, true), (3, true), (4, true), (5, false), (6, false)], 0));
    }
}

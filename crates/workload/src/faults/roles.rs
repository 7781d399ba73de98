//! Which nodes a fault's target stands for, at the moment when it falls due.

use std::cell::Cell;
use std::time::Duration;

use cluster::Role;
use futures::future::{join_all, select_ok};
use parking_lot::Mutex;
use shell::Health;

use crate::driver::testbed::{NodeIndex, Testbed};
use crate::trace::{ParticipantId, Target, World};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// While a fault waits for an election to end.
const ELECTION_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// An election that takes longer may be waiting for another fault to end.
const ELECTION_PATIENCE: Duration = Duration::from_secs(1);

/// Every node that the target could turn out to be. For the leader's site, that is only its leader.
pub fn candidates(testbed: &Testbed, world: &World, target: Target) -> Vec<NodeIndex> {
    let belongs = |node: &cluster::Node, id: ParticipantId| {
        node.participant.as_ref() == Some(&world[id].name)
    };
    match target {
        Target::Participant(id) => testbed.select(|node| belongs(node, id)),
        Target::Replica(id, replica) => {
            testbed.select(|node| belongs(node, id) && node.replica == usize::from(replica))
        }
        Target::SequencerLeader
        | Target::SequencerFollower
        | Target::Sequencers
        | Target::LeaderSite => testbed.with_role(Role::Sequencer),
        Target::Mediator | Target::Mediators => testbed.with_role(Role::Mediator),
        Target::Site(site) => testbed.at_site(site),
        Target::All => testbed.select(|_| true),
    }
}

/// Kept up to date in the background, and [confirmed](Self::confirm) just before a fault.
#[derive(Default)]
pub struct Roles(Mutex<Known>);

#[derive(Default)]
struct Known {
    leader: NodeIndex,
    /// The furthest that any leader has got. One that is cut off falls behind it.
    head: u64,
    leader_changes: usize,
    unready: Vec<NodeIndex>,
}

impl Roles {
    pub async fn watch(&self, testbed: &Testbed) {
        let watch = async |node| {
            loop {
                self.hear(node, testbed.health(node).await.unwrap_or_default());
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        join_all(
            testbed
                .select(|node| matches!(node.role, Role::Sequencer | Role::Mediator))
                .into_iter()
                .map(watch),
        )
        .await;
    }

    /// Asks the sequencers who leads, since a whole election fits between two regular polls.
    ///
    /// During an election any follower may be the leader a moment later, so this waits for its end, if
    /// enough replicas are left to end it. A leader that a fault has taken away is still the latest
    /// known, so a fault on the leader does not wait for its successor.
    pub async fn confirm(
        &self,
        target: Target,
        sequencers: &[NodeIndex],
        is_away: impl Fn(NodeIndex) -> bool,
        ask: impl AsyncFn(NodeIndex) -> Option<Health>,
    ) {
        let (leader, confirmed) = (|| self.0.lock().leader, Cell::new(None));
        let present = || sequencers.iter().copied().filter(|&node| !is_away(node));
        let follows = |node| node != leader() && !self.0.lock().unready.contains(&node);
        // Another fault may have struck the leader since it answered.
        let is_clear = || {
            confirmed.get() == Some(leader())
                && !is_away(leader())
                && (target == Target::SequencerLeader || present().any(follows))
        };
        let should_wait = || {
            2 * present().count() > sequencers.len()
                && (target == Target::SequencerFollower || !is_away(leader()))
        };
        let keep_asking = async |node| {
            loop {
                if !is_away(node) {
                    let health = ask(node).await.unwrap_or_default();
                    if health.leader && health.offset >= self.head() {
                        confirmed.set(Some(node));
                    }
                    self.hear(node, health);
                }
                match (is_clear(), should_wait()) {
                    (true, _) => return Ok(()),
                    (false, false) => return Err(()),
                    (false, true) => tokio::time::sleep(ELECTION_POLL_INTERVAL).await,
                }
            }
        };
        if matches!(target, Target::SequencerLeader | Target::SequencerFollower) {
            let asking = select_ok(sequencers.iter().map(|&node| Box::pin(keep_asking(node))));
            let _ = tokio::time::timeout(ELECTION_PATIENCE, asking).await;
        }
    }

    pub fn hear(&self, node: NodeIndex, health: Health) {
        let mut known = self.0.lock();
        if health.leader && health.offset > known.head {
            known.leader_changes += usize::from(known.leader != node);
            (known.leader, known.head) = (node, health.offset);
        }
        known.unready.retain(|&other| other != node);
        known.unready.extend((!health.ready).then_some(node));
    }

    /// Only the difference between two of these means anything.
    pub fn leader_changes(&self) -> usize {
        self.0.lock().leader_changes
    }

    /// How far the log is known to have got.
    pub fn head(&self) -> u64 {
        self.0.lock().head
    }

    /// If no follower or mediator is healthy, the first is struck again.
    pub fn resolve(
        &self,
        target: Target,
        mut candidates: Vec<NodeIndex>,
        is_struck: impl Fn(NodeIndex) -> bool,
    ) -> Vec<NodeIndex> {
        let known = self.0.lock();
        match target {
            Target::SequencerLeader => vec![known.leader],
            Target::SequencerFollower | Target::Mediator => {
                candidates.retain(|&node| node != known.leader);
                candidates.sort_by_key(|node| is_struck(*node) || known.unready.contains(node));
                candidates.truncate(1);
                candidates
            }
            _ => candidates,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use super::*;

    fn health(leader: bool, offset: u64) -> Health {
        Health { ready: true, leader, offset, ..Health::default() }
    }

    #[test]
    fn a_deposed_leader_that_does_not_know_it_is_not_the_leader() {
        let roles = Roles::default();
        roles.hear(1, health(true, 10));
        roles.hear(2, health(true, 20));
        roles.hear(1, health(true, 10));
        assert_eq!(roles.resolve(Target::SequencerLeader, vec![0, 1, 2], |_| false), [2]);
        assert_eq!(roles.leader_changes(), 2);
    }

    #[test]
    fn a_follower_is_the_first_that_is_ready_and_not_struck_already() {
        let roles = Roles::default();
        roles.hear(0, health(true, 10));
        let follower = |struck| {
            roles.resolve(Target::SequencerFollower, vec![0, 1, 2], |node| Some(node) == struck)
        };
        assert_eq!(follower(None), [1]);
        assert_eq!(follower(Some(1)), [2]);
        roles.hear(1, Health::waiting("its peers"));
        assert_eq!(follower(None), [2]);
        assert_eq!(follower(Some(2)), [1]);
    }

    /// The regular polls last saw replica 0 leading, and the others not ready. Replica 1 leads once it has
    /// given so many `answers`, and the last replica never answers. Returns whom a fault strikes, and
    /// whether it had to wait.
    async fn struck(target: Target, away: &[NodeIndex], answers: usize) -> (NodeIndex, bool) {
        let (roles, sequencers, given) = (Roles::default(), [0, 1, 2, 3, 4], Cell::new(0));
        roles.hear(0, health(true, 10));
        (1..5).for_each(|node| roles.hear(node, Health::waiting("an election")));
        let is_away = |node| away.contains(&node);
        let ask = async |node| match node {
            4 => std::future::pending().await,
            1 => Some(health(given.replace(given.get() + 1) >= answers, 20)),
            _ if given.get() > answers => Some(health(false, 20)),
            _ => Some(Health::waiting("an election")),
        };
        let mut confirming = pin!(roles.confirm(target, &sequencers, is_away, ask));
        let waits = futures::poll!(&mut confirming).is_pending();
        if waits {
            confirming.await;
        }
        (roles.resolve(target, sequencers.into(), is_away)[0], waits)
    }

    #[tokio::test]
    async fn an_election_since_the_last_poll_counts_and_a_silent_replica_delays_nothing() {
        assert_eq!(struck(Target::SequencerFollower, &[0], 0).await, (2, false));
        assert_eq!(struck(Target::SequencerLeader, &[0], 0).await, (1, false));
    }

    #[tokio::test]
    async fn a_fault_waits_for_an_election_that_decides_whom_it_means() {
        assert_eq!(struck(Target::SequencerFollower, &[0], 1).await, (2, true));
        assert_eq!(struck(Target::SequencerLeader, &[], 1).await, (1, true));
    }

    #[tokio::test]
    async fn a_fault_waits_for_no_other_election() {
        assert_eq!(struck(Target::SequencerLeader, &[0, 4], 1).await, (0, false));
        assert_eq!(struck(Target::SequencerFollower, &[0, 1, 4], 1).await, (1, false));
    }
}

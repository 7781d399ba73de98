//! Which nodes a fault's target stands for, at the moment when it falls due.

use std::time::Duration;

use cluster::Role;
use futures::future::join_all;
use parking_lot::Mutex;
use shell::Health;

use crate::driver::testbed::{NodeIndex, Testbed};
use crate::trace::{ParticipantId, Target, World};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Every node that the target could turn out to be.
pub fn candidates(testbed: &Testbed, world: &World, target: Target) -> Vec<NodeIndex> {
    let belongs = |node: &cluster::Node, id: ParticipantId| {
        node.participant.as_ref() == Some(&world[id].name)
    };
    match target {
        Target::Participant(id) => testbed.select(|node| belongs(node, id)),
        Target::Replica(id, replica) => {
            testbed.select(|node| belongs(node, id) && node.replica == usize::from(replica))
        }
        Target::SequencerLeader | Target::SequencerFollower | Target::Sequencers => {
            testbed.with_role(Role::Sequencer)
        }
        Target::Mediator | Target::Mediators => testbed.with_role(Role::Mediator),
        Target::All => testbed.select(|_| true),
    }
}

/// Kept up to date in the background, so that a silent node cannot make a fault late.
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
}

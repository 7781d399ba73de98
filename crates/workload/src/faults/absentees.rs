//! The members that are down throughout.
//!
//! They take part in the set-up, and are killed before the clock starts. They come back only once
//! nothing is left to settle, so that their books are checked like everybody else's.

use cluster::Role;
use futures::future::select_ok;

use super::roles;
use crate::driver::ReplayError;
use crate::driver::testbed::{NodeIndex, Testbed};
use crate::trace::{Target, World};

pub(crate) struct Absentees<'a> {
    testbed: &'a Testbed,
    pub(super) nodes: Vec<NodeIndex>,
}

impl<'a> Absentees<'a> {
    pub fn of(testbed: &'a Testbed, world: &World) -> Result<Self, ReplayError> {
        if let (Some(&first), None) = (world.down.first(), testbed.supervisor()) {
            let message = format!(
                "cannot keep {} down: the nodes of a running cluster can only be paused. Leave out \
                 --cluster.",
                world[first].name
            );
            return Err(ReplayError::new("FAULT_NEEDS_OWN_CLUSTER", message));
        }
        let replicas = |&id| roles::candidates(testbed, world, Target::Participant(id));
        Ok(Self { testbed, nodes: world.down.iter().flat_map(replicas).collect() })
    }

    pub async fn kill(&self) -> Result<(), ReplayError> {
        let Some(supervisor) = self.testbed.supervisor() else { return Ok(()) };
        self.testbed.audit_memory(&self.nodes).await;
        for &node in &self.nodes {
            self.testbed.sample_usage(node);
            supervisor.kill(self.testbed.name(node))?;
        }
        Ok(())
    }

    /// Starts them again once the log has passed `offset`. If the log stands still without them, they
    /// are started all the same, and this returns why they had to be.
    pub async fn revive_after(&self, offset: u64) -> Result<Option<String>, ReplayError> {
        let Self { testbed, nodes } = self;
        let Some(supervisor) = testbed.supervisor().filter(|_| !nodes.is_empty()) else {
            return Ok(None);
        };
        let sequencers = testbed.with_role(Role::Sequencer).into_iter();
        let passed =
            select_ok(sequencers.map(|node| Box::pin(testbed.catch_up(node, offset)))).await;
        nodes.iter().try_for_each(|&node| supervisor.start_node(testbed.name(node)))?;
        Ok(passed.err().map(|why| format!("While members were down, {why}")))
    }
}

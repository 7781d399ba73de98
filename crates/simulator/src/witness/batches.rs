//! Holds each netting batch in the true log against the mediator's verdict on it.
//!
//! The checker sees only trades, and so could not tell that a batch had lost one. This reads the mediator's
//! part, and requires that the clients were shown as many commits of the request as it has trees.

use std::collections::BTreeMap;

use commit::codec::decode;
use commit::{Blinded, Decision, Message};
use stream::{MemberId, Submission, Timestamp};

use crate::environment::{Checked, Environment, require};
use crate::nodes::HostileNode;
use crate::tally::Group;

#[derive(Default)]
pub struct Batches {
    doomed: Vec<Submission>,
}

impl Batches {
    /// Notes that this request must not commit, and gives it back.
    pub fn doom(&mut self, request: Submission) -> Submission {
        self.doomed.push(request.clone());
        request
    }
}

/// `commits` tells how many of the clients' trades have committed with the request of that timestamp.
pub fn audit(env: &mut Environment, commits: impl Fn(Timestamp) -> usize) -> Checked {
    let Some(agent) = env.scenario.netting_agent else { return Ok(()) };
    let (mediator, mut undecided) = (env.keyring(MemberId::MEDIATOR), BTreeMap::new());
    for entry in &env.witness.log.submissions {
        match decode(&entry.submission.common) {
            Ok(Message::Request) => {
                let delivery =
                    entry.submission.delivery_to(MemberId::MEDIATOR, entry.sender, entry.timestamp);
                if let Some(Ok(Blinded::Batch(batch))) =
                    delivery.map(|it| Blinded::open(&it, &mediator))
                {
                    undecided.insert(entry.timestamp, (entry, batch));
                }
            }
            Ok(Message::Verdict(verdict)) if entry.sender == MemberId::MEDIATOR => {
                let at = verdict.requested_at;
                let Some((request, batch)) = undecided.remove(&at) else { continue };
                let has_committed =
                    verdict.decision_on(batch.root(), &batch.secret()) == Decision::Commit;
                let (due, shown) = (if has_committed { batch.trees.len() } else { 0 }, commits(at));
                require!(
                    shown == due,
                    "{shown} trades of the batch at {at} committed, and not {due}"
                );
                let is_sound = request.sender == agent
                    && !env.witness.batches.doomed.contains(&request.submission);
                require!(
                    is_sound || !has_committed,
                    "the batch at {at} was unsound, and committed"
                );
                let name = match (has_committed, request.sender) {
                    (false, _) => "batches aborted",
                    (true, HostileNode::MEMBER) => "batches of a hostile agent committed",
                    (true, _) => "batches committed",
                };
                env.tally.count(Group::Checked, name);
            }
            _ => {}
        }
    }
    Ok(())
}

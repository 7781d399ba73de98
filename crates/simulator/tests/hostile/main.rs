//! Each attack of a hostile member, and exactly what every honest node makes of it.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

mod allegements;
mod answers;
mod attempts;
mod batches;
mod contributions;
mod controls;
mod extremes;
mod forgeries;
mod headers;
mod hidden_mandates;
mod holdings;
mod ids;
mod instructions;
mod lagging;
mod missing_legs;
mod net_funding;
mod receivers;
mod sides;
mod tags;
mod thieves;
mod trees;
mod unsolicited;
mod versions;
mod withdrawals;

use std::sync::Arc;

use commit::Ballot;
use harbourline_simulator::hostile::{Aim, Attack};
use harbourline_simulator::stage::{Stage, keys, member, trade};
use ledger::{Amount, Offset, Outcome};
use participant::Participant;
use store::Store;
use stream::{Batch, MemberId, Position, Submission};

const HONEST: [&str; 5] = ["a", "b", "c", "mint", "registrar"];

/// `a` has 100 EUR and is the victim. `b` has 5 BOND, and trusts `a`. Nobody trusts `mallory`.
struct Scene {
    stage: Stage,
    /// What the honest parties showed up to here is not the attack's doing.
    began: Offset,
}

impl Scene {
    fn new() -> Self {
        Self::on(Stage::default())
    }

    fn on(mut stage: Stage) -> Self {
        stage.fund("a", "100 EUR");
        stage.fund("b", "5 BOND");
        stage.trust("b", "a", Amount::MAX);
        stage.hostile();
        Self { began: stage.now(), stage }
    }

    /// So that only the flaw in a request stands between it and a commit.
    fn where_a_trusts_mallory() -> Self {
        let mut scene = Self::new();
        scene.stage.trust("a", "mallory", Amount::MAX);
        scene
    }

    /// Returns the timestamp of the attack's first submission.
    fn attack(&mut self, attack: Attack, name: &str, legs: &str) -> Offset {
        let aim = Aim { trade: trade(name, legs), victim: member("a"), expires_at: Offset::MAX };
        let submissions = self.stage.hostile().attack(attack, &aim);
        Vec::from_iter(submissions.into_iter().map(|it| self.send(it)))[0]
    }

    fn send(&mut self, submission: Submission) -> Offset {
        self.stage.send(member("mallory"), submission).expect("the sequencer takes it")
    }

    fn let_deadlines_pass(&mut self) {
        self.stage.pass_to(self.stage.registry.roster.deadline(self.stage.now()));
    }

    /// Another replica of `a`'s node on this store, and one batch with all that it has yet to read.
    fn replica_of_a(&self, store: Arc<dyn Store>) -> (Participant, Batch) {
        let (me, governance) = (member("a"), keys(MemberId::GOVERNANCE).public());
        let core = Participant::open(me, keys(me), governance, store).unwrap();
        let unread = self.stage.log.iter().filter(|it| it.timestamp > core.position().offset);
        let deliveries =
            unread.filter_map(|it| it.submission.delivery_to(me, it.sender, it.timestamp));
        let through = Position { offset: self.stage.now(), ..Position::default() };
        let batch = Batch { deliveries: deliveries.collect(), through };
        (core, batch)
    }

    /// Every update of every honest party, as in `a: mallory/t1 MALFORMED`.
    fn shown(&self) -> Vec<String> {
        let updates = HONEST.into_iter().flat_map(|party| {
            self.stage.updates(party, self.began).into_iter().map(move |update| {
                let outcome = match update.outcome {
                    Outcome::Committed => "committed",
                    Outcome::Aborted(code) => code.as_str(),
                };
                format!("{party}: {}/{} {outcome}", update.submitter, update.trade_id)
            })
        });
        updates.collect()
    }

    fn ballot(&self, node: &str, requested_at: Offset) -> Ballot {
        match self.stage.ballots(node, requested_at)[..] {
            [only] => only,
            ref ballots => panic!("{node} voted {ballots:?}"),
        }
    }

    /// Nobody has halted, nothing has moved and nothing is locked: `a` can trade all that it had for
    /// all that `b` had. And every node that reads its stream afresh comes to the same history.
    fn assert_unharmed(mut self) {
        self.stage.submit(&trade("a/after", "a pays b 100 EUR, b pays a 5 BOND")).unwrap();
        for party in ["a", "b", "mint", "registrar"] {
            assert_eq!(self.stage.outcome(party, "a/after"), Some(Outcome::Committed), "{party}");
        }
        let shown = self.shown();
        HONEST.into_iter().for_each(|node| self.stage.restart(node, Default::default()));
        assert_eq!(self.shown(), shown);
    }
}

const NOTHING: [&str; 0] = [];

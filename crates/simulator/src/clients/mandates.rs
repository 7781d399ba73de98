//! Parties grant each other mandates at the start, and now and then change one.

use std::collections::BTreeSet;

use ledger::{Amount, Mandate, MandateTerms, Offset, Revocation, Rights};
use participant::MandateChange;
use workload::trace::{PartyId, Trade};

use super::{Event, is_running, pick_node};
use crate::dice::millis;
use crate::environment::{Checked, Environment, require};
use crate::nodes::Nodes;
use crate::nodes::calls::Call;
use crate::tally::Group;

struct Change {
    grantor: PartyId,
    revoke: Vec<Revocation>,
    grant: Vec<Mandate>,
    is_in_force: bool,
}

pub struct Mandates {
    changes: Vec<Change>,
    /// Each with the change that it makes, unless it makes only a part of one.
    calls: Vec<(Option<usize>, Call<MandateChange>)>,
    /// Grantor and grantee. No other pair ever has a mandate.
    trusted: BTreeSet<(PartyId, PartyId)>,
}

fn mandate(env: &Environment, grantee: PartyId, limit: u64) -> Mandate {
    let (world, names) = (&env.consortium.world, &env.consortium.names);
    let limit = Amount::new(limit).expect("it is in range");
    Mandate {
        grantee: names.party(grantee),
        instruments: world.instrument_ids().map(|id| names.instrument(id)).collect(),
        terms: MandateTerms::new(Rights::TRANSFER, limit, Offset::MAX),
    }
}

impl Mandates {
    pub fn new(env: &mut Environment) -> Self {
        let world = &env.consortium.world;
        let mut mandates =
            Self { changes: Vec::new(), calls: Vec::new(), trusted: BTreeSet::new() };
        for grantor in world.party_ids() {
            let mut grant = Vec::new();
            for grantee in world.party_ids().filter(|grantee| *grantee != grantor) {
                let is_issuer = world.instruments().iter().any(|it| it.issuer == grantee);
                if is_issuer || env.dice.chance(95) {
                    mandates.trusted.insert((grantor, grantee));
                    grant.push(mandate(env, grantee, 1_000_000));
                }
            }
            mandates.begin(env, grantor, Vec::new(), grant);
        }
        mandates
    }

    /// Whether the submitter would need a mandate that it was never given.
    pub fn forbid(&self, trade: &Trade) -> bool {
        let distrusts =
            |side| side != trade.submitter && !self.trusted.contains(&(side, trade.submitter));
        !trade.blind && trade.sides().into_iter().any(distrusts)
    }

    pub fn change_one(&mut self, env: &mut Environment) {
        let (grantor, grantee) = env.dice.pick(&Vec::from_iter(self.trusted.iter().copied()));
        if env.dice.chance(50) {
            let grantee = env.consortium.names.party(grantee);
            self.begin(env, grantor, vec![Revocation { grantee, instruments: vec![] }], vec![]);
        } else {
            self.begin(env, grantor, vec![], vec![mandate(env, grantee, 100)]);
        }
    }

    fn begin(
        &mut self,
        env: &mut Environment,
        grantor: PartyId,
        revoke: Vec<Revocation>,
        grant: Vec<Mandate>,
    ) {
        Event::AttemptMandate(self.changes.len()).after(env, millis(1));
        self.changes.push(Change { grantor, revoke, grant, is_in_force: false });
    }

    pub fn attempt(&mut self, env: &mut Environment, nodes: &mut Nodes, index: usize) -> Checked {
        let Change { grantor, revoke, grant, is_in_force: false } = &self.changes[index] else {
            return Ok(());
        };
        let process = pick_node(env, nodes, *grantor);
        let mut patience = millis(40);
        if let Some(node) = nodes.participant(process).filter(|_| is_running(env, process)) {
            let grantor = env.consortium.names.party(*grantor);
            let mut known = grant.clone();
            let prepared = node.ask(|desk| {
                // What governance has yet to add must not hold up the rest.
                let directory = &desk.context().directory;
                for mandate in &mut known {
                    mandate.instruments.retain(|it| directory.issuer(it).is_ok());
                }
                known
                    .retain(|it| directory.host(&it.grantee).is_ok() && !it.instruments.is_empty());
                desk.change_mandates(
                    &grantor,
                    revoke,
                    &known,
                    &format!("{index}-{}", desk.offset()),
                    Offset::MAX,
                )
            })?;
            match prepared {
                Ok(change) => {
                    env.tally.count(Group::Calls, "changes of mandates");
                    let whole = (known == *grant).then_some(index);
                    self.calls.push((whole, Call::new(env, process, change)));
                    self.advance(env, nodes)?;
                    patience = millis(1_000);
                }
                Err(problem) if env.is_too_early(&problem) => {}
                Err(problem) => require!(problem.retryable(), "a mandate was refused: {problem}"),
            }
        }
        Event::AttemptMandate(index).after(env, patience);
        Ok(())
    }

    /// Polls the calls that are waiting for their changes.
    pub fn advance(&mut self, env: &mut Environment, nodes: &mut Nodes) -> Checked {
        for (change, mut call) in std::mem::take(&mut self.calls) {
            let Some(node) = nodes.participant(call.process).filter(|_| call.is_alive(env)) else {
                continue;
            };
            match if is_running(env, call.process) { call.poll(env, node)? } else { Ok(None) } {
                Ok(None) => self.calls.push((change, call)),
                Ok(Some(_)) => {
                    change.into_iter().for_each(|it| self.changes[it].is_in_force = true)
                }
                Err(problem) => require!(problem.retryable(), "a mandate was refused: {problem}"),
            }
        }
        Ok(())
    }

    pub fn is_pending(&self) -> bool {
        self.changes.iter().any(|change| !change.is_in_force)
    }
}

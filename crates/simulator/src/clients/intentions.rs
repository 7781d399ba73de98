//! What each party to an instructed trade means the whole trade to be, and what it says of that.
//!
//! Sides that share no leg name all of the sides, and others sometimes do. A side or the coordinator
//! may slip, and the trade must then never commit. Some trades name the hostile member as their
//! coordinator, which always tampers with them, so those may commit only if that has harmed nobody.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Instruction, Offset, Outcome, Party, Sides, Term, TradeKey};
use participant::SubmitCommand;
use rand::seq::SliceRandom;
use workload::trace::{InstrumentId, Leg, LegKind, PartyId, Trade, TradeIndex};

use super::orders::to_ledger;
use super::{Clients, Event, is_running, pick_node};
use crate::dice::millis;
use crate::environment::{Checked, Environment, narrate};
use crate::nodes::calls::Call;
use crate::nodes::{HostileNode, Nodes};
use crate::tally::Group;

pub struct Intention {
    /// What each side gives as `sides`, if it gives any.
    named: BTreeMap<PartyId, Sides>,
    /// The sides that the coordinator names.
    pub coordinated: BTreeSet<Party>,
    /// Whether the trade that the coordinator asks for is not the one that every side asked for.
    pub has_slip: bool,
}

impl Intention {
    pub fn draw(env: &mut Environment, trade: &Trade, may_go_wrong: bool) -> Self {
        let (names, sides, group) = (&env.consortium.names, trade.sides(), first_group(trade));
        let mut all = Sides::from_iter(sides.iter().map(|side| names.party(*side)));
        let (is_split, varies) = (group.len() < sides.len(), env.scenario.binds_sides);
        if varies && env.dice.chance(50) {
            all.secret = "shared".parse().expect("it is short");
        }
        let is_named = is_split || varies && env.dice.chance(50);
        let named = sides.iter().filter(|_| is_named).map(|side| (*side, all.clone()));
        let mut this = Self { named: named.collect(), coordinated: all.parties, has_slip: false };
        env.tally.add(Group::Instructions, "in groups that share no leg", is_split.into());
        if !(varies && may_go_wrong && is_named && sides.len() > 1 && env.dice.chance(25)) {
            return this;
        }

        let (careless, other) = (env.dice.pick(&sides), any_party(env));
        let own = this.named.get_mut(&careless).expect("every side names the sides");
        let slip = match env.dice.below(6) {
            0 | 1 if is_split => {
                this.coordinated = group.iter().map(|side| names.party(*side)).collect();
                "a coordinator names only one group"
            }
            2 if is_split => {
                this.named.clear();
                "groups that share no leg name no sides"
            }
            3 if own.parties.insert(names.party(other)) => "a side names one side too many",
            4 => {
                own.secret = "mistyped".parse().expect("it is short");
                "a side gives another secret"
            }
            _ => {
                this.named.remove(&careless);
                "only some sides name the sides"
            }
        };
        narrate!(env, "in {}, {slip}", trade.id);
        env.tally.count(Group::Instructions, slip);
        Self { has_slip: true, ..this }
    }

    pub fn named_by(&self, side: PartyId) -> Option<Sides> {
        self.named.get(&side).cloned()
    }

    /// A side that is wrong expects too much, or gives no instruction if it expects nothing.
    pub fn instruction(
        &self,
        env: &Environment,
        trade: &Trade,
        side: PartyId,
        is_wrong: bool,
    ) -> Option<Instruction> {
        let own = trade.legs.iter().filter(|leg| leg.from == side || leg.to == side);
        let (mut legs, names) = (Vec::from_iter(own.cloned()), &env.consortium.names);
        if is_wrong {
            legs.iter_mut().find(|leg| leg.from != side)?.amount += 1;
        }
        Some(Instruction {
            party: names.party(side),
            key: names.key(trade),
            legs: legs.iter().map(|leg| to_ledger(env, leg)).collect(),
            sides: self.named_by(side),
        })
    }
}

/// The sides that the first leg's sender is tied to by legs, itself included.
fn first_group(trade: &Trade) -> BTreeSet<PartyId> {
    let mut group = BTreeSet::from([trade.legs[0].from]);
    while let Some(leg) =
        trade.legs.iter().find(|leg| group.contains(&leg.from) != group.contains(&leg.to))
    {
        group.extend([leg.from, leg.to]);
    }
    group
}

fn any_party(env: &mut Environment) -> PartyId {
    PartyId(env.dice.below(env.scenario.parties) as u32)
}

/// Two payments that share no party name the hostile member as their coordinator.
pub(super) fn trust_the_hostile_coordinator(
    env: &mut Environment,
    number: usize,
) -> (TradeKey, Trade) {
    let (names, mut parties) =
        (&env.consortium.names, Vec::from_iter(env.consortium.world.party_ids()));
    parties.shuffle(&mut env.dice.0);
    parties.truncate(4);
    let payments = Box::<[Leg]>::from_iter(parties.chunks(2).map(|pair| {
        let (kind, from, to) = (LegKind::Transfer, pair[0], pair[pair.len() - 1]);
        let instrument = InstrumentId(env.dice.below(env.scenario.instruments) as u32);
        Leg { kind, from, to, instrument, amount: 1, lot: None, memo: Box::default() }
    }));
    let legs = Vec::from_iter(payments.iter().map(|leg| to_ledger(env, leg)));
    let id = format!("{}{number}", HostileNode::COORDINATED).parse().expect("a valid id");
    let key = TradeKey { submitter: HostileNode::party(), id };
    let end = env.witness.log.head().offset.max(crate::nodes::EPOCH).plus(millis(3_000));
    let term = env.dice.pick(&[Term::Once(end), Term::SettleBy(end)]);
    narrate!(env, "{} is left to the hostile coordinator: {legs:?}", key.id);
    for &side in &parties {
        let party = names.party(side);
        let legs = legs.iter().filter(|leg| leg.has_side(&party)).cloned().collect();
        let sides = Some(parties.iter().map(|side| names.party(*side)).collect());
        let instruction = Instruction { party, key: key.clone(), legs, sides };
        let delay = env.dice.up_to(millis(2));
        Event::InstructOnce(side, instruction.into(), term).after(env, delay);
    }
    let trade = Trade {
        id: key.id.as_str().into(),
        at_ms: 0.0,
        submitter: parties[0],
        blind: true,
        settle_by_ms: None,
        controls: Default::default(),
        optimal: None,
        legs: payments,
    };
    (key, trade)
}

/// The trades that were left to the hostile coordinator. The checker does not know that party, so a side stands in for it.
#[derive(Default)]
pub struct Entrusted {
    pub(super) meant: BTreeMap<TradeKey, Trade>,
    /// Those that may commit, and that the checker must then account for like any other.
    pub(super) adopted: Vec<TradeIndex>,
}

impl Clients {
    pub(super) fn adopt_what_may_commit(&mut self, env: &Environment) {
        for (key, _) in &env.witness.harmless_requests {
            if let Some(trade) = self.entrusted.meant.remove(key) {
                let deal = self.add_deal(key, trade, false);
                self.entrusted.adopted.push(deal);
            }
        }
    }

    /// No honest node hosts their coordinator, so only the sides' streams tell.
    pub(super) fn note_adopted_commits(&mut self, env: &mut Environment) {
        for trade in self.entrusted.adopted.clone() {
            let batches = self.streams.iter().flat_map(|it| &it.batches);
            let commit = batches.flat_map(|it| &it.updates).find(|it| it.trade == trade);
            if let Some(offsets) = commit.map(|it| (Offset(it.requested_at), Offset(it.offset))) {
                env.tally.count(Group::Attacks, "commits with a leg that concerns nobody else");
                self.note_outcome(trade, Outcome::Committed, offsets);
            }
        }
    }
}

/// The client does not wait or try again, since nothing is meant to come of it.
pub(super) fn instruct_once(
    env: &mut Environment,
    nodes: &mut Nodes,
    side: PartyId,
    instruction: Instruction,
    term: Term,
) -> Checked {
    let process = pick_node(env, nodes, side);
    if let Some(node) = nodes.participant(process).filter(|_| is_running(env, process))
        && let Ok(trade_command) = node.ask(|snapshot| snapshot.instruct(instruction, term))?
    {
        let _ =
            Call::new(env, process, SubmitCommand::new(trade_command, false)).poll(env, node)?;
    }
    Ok(())
}

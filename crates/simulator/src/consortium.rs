//! Who takes part in a run, and their keys.

use std::collections::BTreeMap;

use commit::{Keyring, Member, Roster};
use envelope::{SecretKeys, Seed};
use seal::{Directory, Listing, Registry};
use stream::{MemberId, Submission};
use workload::driver::names::Names;
use workload::trace::{self, ParticipantId, PartyId, World};

use crate::dice::Dice;
use crate::nodes::HostileNode;
use crate::scenario::Scenario;

pub struct Consortium {
    /// As the checker knows it.
    pub world: World,
    pub names: Names,
    /// As the nodes know it.
    pub registry: Registry,
    pub governance: SecretKeys,
    pub founding: Vec<Submission>,
    keys: BTreeMap<MemberId, SecretKeys>,
}

pub fn member_of(participant: ParticipantId) -> MemberId {
    MemberId(MemberId::FIRST_PARTICIPANT.0 + participant.0 as u16)
}

impl Consortium {
    pub fn draw(scenario: &Scenario, dice: &mut Dice) -> Self {
        let world = draw_world(scenario, dice);
        let names = Names::of(&world);
        let mut directory = Directory::default();
        for (id, party) in world.party_ids().zip(world.parties()) {
            directory.parties.insert(names.party(id), member_of(party.participant));
        }
        for (id, instrument) in world.instrument_ids().zip(world.instruments()) {
            let (kind, issuer) = (ledger::InstrumentKind::Cash, names.party(instrument.issuer));
            directory.instruments.insert(names.instrument(id), Listing { kind, issuer });
        }

        let hostile = scenario.has_hostile_member().then_some(HostileNode::MEMBER);
        directory.parties.extend(hostile.map(|member| (HostileNode::party(), member)));

        let members =
            world.participant_ids().map(member_of).chain([MemberId::MEDIATOR]).chain(hostile);
        let mut draw_keys = || SecretKeys::derive(&Seed::random(&mut dice.0));
        let keys: BTreeMap<_, _> = members.map(|id| (id, draw_keys())).collect();
        let members = keys
            .iter()
            .map(|(id, keys)| (*id, Member { name: id.to_string(), keys: keys.public() }));
        let roster =
            Roster { decision_timeout: scenario.decision_timeout, members: members.collect() };
        let registry = Registry { roster, directory };
        let governance = draw_keys();
        let founding = registry.publish(&governance, &mut dice.0).expect("the keys are sound");
        Self { world, names, registry, governance, founding, keys }
    }

    pub fn keys(&self, member: MemberId) -> &SecretKeys {
        &self.keys[&member]
    }

    pub fn keyring(&self, member: MemberId) -> Keyring {
        let keyring = Keyring::new(member, self.keys(member).clone());
        keyring.with_roster(self.registry.roster.clone()).expect("it is on the roster")
    }

    pub fn host(&self, party: PartyId) -> ParticipantId {
        self.world[party].participant
    }
}

fn draw_world(scenario: &Scenario, dice: &mut Dice) -> World {
    let mut world = World::default();
    for (index, &replicas) in scenario.twins.iter().enumerate() {
        world.add_participant(trace::Participant { name: format!("p{index}"), replicas });
    }
    let participants = scenario.twins.len();
    for index in 0..scenario.parties {
        let host = if index < participants { index } else { dice.below(participants) };
        let participant = ParticipantId(host as u32);
        world.add_party(trace::Party { name: format!("party-{index}"), participant });
    }
    for index in 0..scenario.instruments {
        let issuer = PartyId(dice.below(scenario.parties) as u32);
        let kind = trace::InstrumentKind::Cash;
        world.add_instrument(trace::Instrument { name: format!("I{index}"), kind, issuer });
    }
    world
}

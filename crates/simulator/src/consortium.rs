//! Who takes part in a run, and their keys.

use std::collections::BTreeMap;

use base::Fingerprint;
use base::version::Protocol;
use commit::{Member, Roster};
use envelope::{Keychain, SecretKeys, Seed};
use seal::{Additions, Change, Directory, Listing, NewInstrument, NewParty, Nominee, Registry};
use stream::{Approval, MemberId, MemberPolicy, Order, Submission, Timestamp};
use workload::driver::names::Names;
use workload::trace::{self, ParticipantId, PartyId, World};

use crate::dice::Dice;
use crate::nodes::{HostileNode, ThiefNode};
use crate::scenario::Scenario;

const LEDGER: Fingerprint = Fingerprint([1; 32]);

pub struct Consortium {
    /// As the checker knows it.
    pub world: World,
    pub names: Names,
    /// As the nodes know it once the `additions` are made, with everybody's first keys.
    pub registry: Registry,
    /// It founds the ledger, and is the governor who reads the log.
    pub governance: SecretKeys,
    /// Those who sign. They are a quorum, both before and after any change of governors.
    pub signers: Vec<SecretKeys>,
    pub founding: Vec<Submission>,
    pub additions: Vec<Change>,
    pub founders: Registry,
    keys: BTreeMap<MemberId, SecretKeys>,
}

pub fn member_of(participant: ParticipantId) -> MemberId {
    MemberId(MemberId::FIRST_PARTICIPANT.0 + participant.0 as u16)
}

pub fn certificate(replica: u8) -> Fingerprint {
    Fingerprint([replica; 32])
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
        crate::clients::Desk::list_in(&mut directory, scenario);
        crate::clients::Keeper::list_in(&mut directory, scenario);

        let members =
            world.participant_ids().map(member_of).chain([MemberId::MEDIATOR]).chain(hostile);
        let mut draw_keys = || SecretKeys::derive(&Seed::random(&mut dice.0));
        let keys: BTreeMap<_, _> = members.map(|id| (id, draw_keys())).collect();
        let members = keys
            .iter()
            .map(|(id, keys)| (*id, Member { name: id.to_string(), keys: keys.public() }));
        let terms = MemberPolicy { quota: scenario.quota, ..MemberPolicy::default() };
        let mut certificates = BTreeMap::new();
        if scenario.lists_twins {
            certificates.extend(keys.keys().map(|member| (*member, vec![certificate(0)])));
            for id in world.participant_ids() {
                certificates
                    .insert(member_of(id), (0..world[id].replicas).map(certificate).collect());
            }
        }
        let roster = Roster {
            terms: keys
                .keys()
                .filter(|_| terms != MemberPolicy::default())
                .map(|id| (*id, terms))
                .collect(),
            decision_timeout: scenario.decision_timeout,
            members: members.collect(),
            certificates,
            netting_agent: scenario.netting_agent,
            ..Roster::default()
        };
        let mut registry = Registry { roster, directory };
        let governance = draw_keys();
        let mut founders = registry.clone();
        let mut additions =
            if scenario.grows { hold_back(&mut founders, dice) } else { Vec::new() };
        // Format 4 has no reference data.
        if scenario.founded_under > Protocol::OLDEST && scenario.grows {
            additions.extend(reference_data(&registry.directory));
        }
        if scenario.has_thieves {
            ThiefNode::list_in(&mut founders.directory);
        }
        registry.directory = as_numbered(&registry.directory, &founders, &additions);
        let (mut signers, mut governors) =
            (vec![governance.clone()], vec![nominee(0, &governance)]);
        if scenario.has_a_council {
            signers =
                Vec::from_iter((0..3).map(|_| SecretKeys::derive(&Seed::random(&mut dice.0))));
            governors.extend([1, 2].map(|number| nominee(number, &signers[number - 1])));
            let (add, remove) = (vec![nominee(3, &signers[2])], vec![governors[2].name.clone()]);
            additions.insert(
                dice.below(additions.len() + 1),
                Change::SetGovernors { add, remove, threshold: 2 },
            );
        }
        founders.roster.charter.protocol = scenario.founded_under;
        let founding =
            founders.found(LEDGER, &governance, &governors, governors.len() / 2 + 1, true);
        let founding = founding.expect("the keys are sound");
        Self { world, names, registry, governance, signers, founding, additions, founders, keys }
    }

    pub fn approve(&self, order: Order) -> Approval {
        let mut approval = Approval::until(Timestamp::MAX);
        self.signers.iter().for_each(|keys| seal::sign(&mut approval, order.digest(LEDGER), keys));
        approval
    }

    pub fn keys(&self, member: MemberId) -> &SecretKeys {
        &self.keys[&member]
    }

    pub fn seed_files(&self) -> BTreeMap<MemberId, Keychain> {
        self.keys.iter().map(|(member, keys)| (*member, keys.clone().into())).collect()
    }

    pub fn is_founder(&self, member: MemberId) -> bool {
        self.founders.roster.members.contains_key(&member)
    }

    pub fn host(&self, party: PartyId) -> ParticipantId {
        self.world[party].participant
    }
}

fn nominee(number: usize, keys: &SecretKeys) -> Nominee {
    Nominee {
        name: format!("governor-{number}"),
        certificate: Default::default(),
        keys: keys.public(),
    }
}

/// The names of `directory`, with the numbers that they have once the `additions` are made.
fn as_numbered(directory: &Directory, founders: &Registry, additions: &[Change]) -> Directory {
    let whole = additions.iter().try_fold(founders.clone(), |so_far, it| it.applied_to(&so_far));
    let whole = whole.expect("the additions are in order").directory;
    let (parties, instruments) = (directory.parties.names(), directory.instruments.names());
    let mut numbered = whole.without_names();
    numbered.hold_from(&whole, &Vec::from_iter(parties), &Vec::from_iter(instruments));
    Directory { details: whole.details, ..numbered }
}

/// Two changes that describe all of these names, and add some that nobody trades.
fn reference_data(directory: &Directory) -> [Change; 2] {
    let parties = directory.parties.iter().map(|(name, host)| NewParty {
        name,
        host: host.to_string(),
        bic: format!("BANKDE{:02}", host.0).parse().ok(),
    });
    let mut instruments = Vec::new();
    for (name, listing) in directory.instruments.iter() {
        let decimals = 2.try_into().ok();
        let share = format!("{name}.SHARE").parse().expect("it is a name");
        let described = NewInstrument { decimals, ..NewInstrument::plain(name, listing) };
        let number = instruments.len();
        let isin = (0..10).find_map(|digit| format!("XS{number:09}{digit}").parse().ok());
        let kind = ledger::InstrumentKind::Equity;
        instruments
            .extend([NewInstrument { name: share, kind, isin, ..described.clone() }, described]);
    }
    let parties = Additions { parties: parties.collect(), ..Additions::default() };
    [parties, Additions { instruments, ..Additions::default() }].map(Change::Add)
}

/// Takes some of a registry away, and returns the changes that put it back, in order.
fn hold_back(Registry { roster, directory }: &mut Registry, dice: &mut Dice) -> Vec<Change> {
    let mut changes = Vec::new();
    let mut parties = BTreeMap::from_iter(directory.parties.iter());
    let mut instruments = BTreeMap::from_iter(directory.instruments.iter());
    // The next id must be the one that it has, so not if the hostile member's comes after it.
    if let Some(last) = roster.members.last_entry().filter(|it| *it.key() != HostileNode::MEMBER) {
        let (id, Member { name, keys }) = last.remove_entry();
        let parties = parties.extract_if(.., |_, host| *host == id);
        let parties = parties.map(|it| it.0).collect();
        changes.push(Change::Admit {
            name,
            keys,
            certificates: roster.certificates.remove(&id).unwrap_or_default(),
            parties,
            quota: roster.terms_of(id).quota,
        });
    }
    let late = parties.extract_if(.., |_, _| dice.chance(20));
    changes.extend(late.map(|(party, host)| Change::AddParty { party, host: host.to_string() }));
    let late =
        instruments.extract_if(.., |_, it| !parties.contains_key(&it.issuer) || dice.chance(20));
    changes.extend(late.map(|(instrument, listing)| Change::AddInstrument { instrument, listing }));
    directory.parties = parties.into_iter().collect();
    directory.instruments = instruments.into_iter().collect();
    changes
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

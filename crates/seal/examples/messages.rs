//! What a trade's messages cost each role, with no store and no network.
//!
//! `cargo run --release -p harbourline-seal --example messages [TRADES_PER_ROUND [instructed]]`
//!
//! One thread plays 150 participants in turn, each with its own keys and directory, so that its
//! caches are about as cold as theirs. A trade has four legs among four parties, in the cash and
//! one other instrument, and so about six recipients. In large rounds the mediator uses more
//! threads, up to `RAYON_NUM_THREADS`, and its time is then the wait and not the processor's.

// A measurement may panic as freely as a test.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use commit::codec::{decode, encode};
use commit::{Ballot, Decision, Keyring, Member, Message, Roster, Vote, Vouched};
use envelope::{SecretKeys, Seed};
use harbourline_seal::{
    Channels, Contribution, Directory, Listing, Opened, Registry, Release, Sealed, assemble,
    check_contributions, open, seal,
};
use ledger::{Amount, Coordination, Instruction, InstrumentKind, Leg, Party, Trade, TradeKey};
use mediator::Mediator;
use rand::RngExt;
use stream::{Batch, Class, Delivery, MemberId, Position, Preview, Submission, Timestamp};

const PARTICIPANTS: u16 = 150;
const PARTIES: u16 = 600;
const INSTRUMENTS: u16 = 2_500;
/// What is sequenced in two milliseconds at the top of the peak.
const TRADES_PER_ROUND: usize = 32;
const ENVELOPES_PER_PREVIEW: usize = 4;
/// The first trades agree on keys, and are not counted.
const TRADES: (usize, usize) = (64_000, 32_000);

struct Node {
    keyring: Keyring,
    directory: Directory,
}

#[derive(Default)]
struct Meter {
    times: BTreeMap<&'static str, Duration>,
    bytes: BTreeMap<&'static str, usize>,
}

impl Meter {
    fn time<T>(&mut self, what: &'static str, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = work();
        *self.times.entry(what).or_default() += began.elapsed();
        result
    }
}

struct World {
    registry: Registry,
    nodes: BTreeMap<MemberId, Node>,
    mediator: Mediator,
    client: (Seed, Channels),
    is_instructed: bool,
    now: Timestamp,
    unread: BTreeMap<MemberId, Vec<Delivery>>,
    meter: Meter,
}

fn party(number: u16) -> Party {
    format!("party-{number:04}").parse().unwrap()
}

fn keys() -> SecretKeys {
    SecretKeys::derive(&Seed::random(&mut rand::rng()))
}

fn leaves(view: &Opened) -> commit::LeafSet {
    view.legs.iter().map(|(index, _)| usize::from(*index)).chain([0]).collect()
}

fn trade(id: usize) -> Trade {
    let mut rng = rand::rng();
    let sides = [(); 4].map(|()| party(rng.random_range(0..PARTIES)));
    let instruments = [0, rng.random_range(1..INSTRUMENTS)];
    let legs = (0..4).map(|leg| {
        let instrument = format!("XS{:06}", instruments[leg % 2]).parse().unwrap();
        let (sender, receiver) = (sides[leg].clone(), sides[(leg + 1) % 4].clone());
        let transfer = Leg::transfer(sender, receiver, instrument, Amount::new(250_000).unwrap());
        Leg { memo: "x".repeat(24).try_into().unwrap(), ..transfer }
    });
    let key = TradeKey { submitter: sides[0].clone(), id: format!("t{id}").parse().unwrap() };
    Trade { key, legs: legs.collect() }
}

impl World {
    fn new() -> Self {
        let secrets = BTreeMap::from_iter((1..PARTICIPANTS + 2).map(|id| (MemberId(id), keys())));
        let members = secrets
            .iter()
            .map(|(id, secret)| (*id, Member { name: id.to_string(), keys: secret.public() }));
        let roster = Roster { members: members.collect(), ..Roster::default() };
        let parties = (0..PARTIES).map(|it| (party(it), MemberId(2 + it % PARTICIPANTS)));
        let instruments = (0..INSTRUMENTS).map(|it| {
            let listing = Listing { kind: InstrumentKind::Bond, issuer: party(it % 20) };
            (format!("XS{it:06}").parse().unwrap(), listing)
        });
        let directory = Directory {
            parties: parties.collect(),
            instruments: instruments.collect(),
            ..Directory::default()
        };
        let nodes = secrets.iter().skip(1).map(|(id, secret)| {
            let keyring = Keyring::new(*id, secret.clone()).with_roster(roster.clone()).unwrap();
            (*id, Node { keyring, directory: directory.clone() })
        });
        let governance = keys();
        let mut world = Self {
            nodes: nodes.collect(),
            mediator: Mediator::new(secrets[&MemberId::MEDIATOR].clone(), governance.public()),
            registry: Registry { roster, directory },
            client: (Seed::random(&mut rand::rng()), Channels::default()),
            is_instructed: std::env::args().nth(2).is_some(),
            now: Timestamp(1_800_000_000_000_000),
            unread: BTreeMap::new(),
            meter: Meter::default(),
        };
        world.mediator.on_head(world.now);
        for change in world.registry.publish(&governance).expect("the keys are sound") {
            world.now.0 += 1;
            let delivery = change.delivery_to(MemberId::MEDIATOR, MemberId::GOVERNANCE, world.now);
            world.unread.entry(MemberId::MEDIATOR).or_default().extend(delivery);
        }
        world.mediate();
        world
    }

    fn sequence(&mut self, what: &'static str, sender: MemberId, submission: Submission) {
        self.now.0 += 1;
        *self.meter.bytes.entry(what).or_default() += encode(&submission).len();
        for (reader, _) in &submission.parts {
            let delivery = submission.delivery_to(*reader, sender, self.now);
            self.unread.entry(*reader).or_default().extend(delivery);
        }
    }

    /// Each side's node contributes, and the submitter's assembles the request.
    fn coordinate(&mut self, Trade { key, legs }: &Trade) -> Sealed {
        let Self { registry, nodes, meter, now, .. } = self;
        let (node, rng) =
            (|party: &Party| &nodes[&registry.directory.host(party).unwrap()], &mut rand::rng());
        let coordination = Coordination {
            key: key.clone(),
            sides: legs.iter().map(|it| it.sender.clone()).collect(),
        };
        let sides = Vec::from_iter(coordination.sides.iter().map(|party| {
            let legs = legs.iter().filter(|it| it.has_side(party)).cloned().collect();
            let side = Instruction { party: party.clone(), key: key.clone(), legs, sides: None };
            let (Node { keyring, directory }, release) =
                (node(party), Some(Release { as_of: *now, edition: 0 }));
            meter.time("sides contribute", || {
                Contribution::new(&side, *now, release, keyring, directory, rng).unwrap()
            })
        }));
        let Node { keyring, directory } = node(&key.submitter);
        meter.time("coordinator checks", || {
            sides.iter().for_each(|it| it.check(keyring, directory).unwrap())
        });
        let draft = meter.time("coordinator assembles", || {
            check_contributions(&sides).unwrap();
            assemble(&coordination, &sides, *now, directory, rng).unwrap()
        });
        meter.time("coordinator encrypts", move || {
            draft.encrypt_as_host(keyring, directory, rng).unwrap()
        })
    }

    fn submit(&mut self, trade: &Trade) {
        let (key, channels) = &self.client;
        let sealed = match self.is_instructed {
            true => self.coordinate(trade),
            false => self.meter.time("client seals", || {
                seal(trade, self.now, &self.registry, key, channels, &mut rand::rng()).unwrap()
            }),
        };
        let host = self.registry.directory.host(&trade.key.submitter).unwrap();
        let Node { keyring, directory } = &self.nodes[&host];
        let (common, parts) = self.meter.time("host vouches", || {
            let root = open(sealed.own_part(host).unwrap(), keyring, directory).unwrap().root;
            let vouch =
                |(to, part): (&_, &bytes::Bytes)| (*to, root.vouch(part, *to, keyring).unwrap());
            (sealed.common(), sealed.parts.iter().map(vouch).collect())
        });
        let (class, expires_at) = (Class::NewWork, Timestamp::MAX);
        self.sequence("request", host, Submission { class, expires_at, once: None, common, parts });
    }

    /// The votes are previewed a few at a time, as they are when a commit takes a round trip between sites.
    fn preview(&mut self, mut after: Timestamp) {
        for deliveries in self.unread[&MemberId::MEDIATOR].clone().chunks(ENVELOPES_PER_PREVIEW) {
            let (through, deliveries) = (deliveries.last().unwrap().timestamp, deliveries.to_vec());
            let preview = Preview { epoch: Default::default(), after, through, deliveries };
            after = through;
            let verdicts = self.meter.time("mediator", || {
                self.mediator.on_preview(&preview);
                self.mediator.early_verdicts()
            });
            verdicts
                .into_iter()
                .for_each(|(_, it)| self.sequence("verdict", MemberId::MEDIATOR, it));
        }
    }

    fn mediate(&mut self) {
        let deliveries = self.unread.remove(&MemberId::MEDIATOR).unwrap_or_default();
        let batch =
            Batch { deliveries, through: Position { offset: self.now, ..Position::default() } };
        for verdict in self.meter.time("mediator", || self.mediator.on_batch(&batch).unwrap()) {
            self.sequence("verdict", MemberId::MEDIATOR, verdict);
        }
    }

    fn confirm(&mut self, member: MemberId, requests: &[Delivery]) -> Vec<Opened> {
        let Node { keyring, directory } = &self.nodes[&member];
        let check = |request: &Delivery| {
            let part = Vouched::of(request).unwrap();
            let view = open(part.sealed, keyring, directory).unwrap();
            part.check(view.root, keyring).unwrap();
            view
        };
        let views =
            self.meter.time("recipients open", || Vec::from_iter(requests.iter().map(check)));
        let votes = requests.iter().zip(&views).map(|(request, view)| {
            let ballot = Ballot::Approve { root: view.root, leaves: leaves(view) };
            (
                Vote { requested_at: request.timestamp, ballot },
                request.timestamp.plus(Duration::from_secs(2)),
            )
        });
        for envelope in
            self.meter.time("recipients vote", || Vote::seal_all(votes, keyring).unwrap())
        {
            self.sequence("votes", member, envelope);
        }
        views
    }

    fn round(&mut self, ids: &[usize]) {
        ids.iter().for_each(|id| self.submit(&trade(*id)));
        self.mediate();
        let (mut flights, read) = (BTreeMap::new(), self.mediator.offset());
        for (member, requests) in std::mem::take(&mut self.unread) {
            let views = self.confirm(member, &requests);
            flights.extend(requests.iter().map(|it| (member, it.timestamp)).zip(views));
        }
        self.preview(read);
        self.mediate();
        for (member, verdicts) in std::mem::take(&mut self.unread) {
            for delivery in verdicts {
                let Ok(Message::Verdict(verdict)) = decode(&delivery.common) else { panic!() };
                let view = flights.remove(&(member, verdict.requested_at)).unwrap();
                let keyring = &self.nodes[&member].keyring;
                self.meter.time("recipients read the verdict", || {
                    verdict.authenticate(&delivery, leaves(&view), keyring).unwrap();
                    assert_eq!(verdict.decision_on(view.root, &view.secret), Decision::Commit);
                });
            }
        }
        assert!(flights.is_empty(), "every recipient has its verdict");
    }
}

fn main() {
    let mut world = World::new();
    let per_round = std::env::args().nth(1).map_or(TRADES_PER_ROUND, |it| it.parse().unwrap());
    let ids = Vec::from_iter(0..TRADES.0 + TRADES.1);
    ids[..TRADES.0].chunks(per_round).for_each(|ids| world.round(ids));
    world.meter = Meter::default();
    ids[TRADES.0..].chunks(per_round).for_each(|ids| world.round(ids));
    let trades = TRADES.1;
    for (what, time) in world.meter.times {
        println!("{what:>28}: {:6.1} µs a trade", time.as_secs_f64() * 1e6 / trades as f64);
    }
    for (what, bytes) in world.meter.bytes {
        println!("{what:>28}: {:6} bytes a trade", bytes / trades);
    }
}

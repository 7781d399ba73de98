//! The consortium's members and instruments, and how popular each one is.

use std::collections::BTreeSet;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rand_distr::{LogNormal, Zipf};

use super::Peak;
use crate::trace::{
    Instrument, InstrumentId, InstrumentKind, Leg, Participant, ParticipantId, Party, PartyId,
    World,
};

const PARTIES_PER_PARTICIPANT: u32 = 4;
/// Enough that a trade of eight parties is no great coincidence.
pub(super) const MIN_PARTIES: u32 = 12;
const CURRENCIES: [(&str, &str); 3] =
    [("EUR", "central-bank"), ("USD", "central-bank-usd"), ("GBP", "central-bank-gbp")];
/// With the three central banks, 40 issuers.
const REGISTRARS: u32 = 37;
/// The usual market has this many securities. In a wider one, only these keep their popularity.
pub(super) const STEADY_SECURITIES: u32 = 2_500;
/// In this time, each member of a tail has had its turn as the tail's most popular.
const TAIL_PERIOD_MS: f64 = 600_000.0;

const NETTING_AGENT: ParticipantId = ParticipantId(1);
pub(super) const CENTRAL_BANK: PartyId = PartyId(0);
pub(super) const MAIN_CURRENCY: InstrumentId = InstrumentId(0);
/// Parties and instruments are numbered by popularity, after the central banks and their cash.
const FIRST_RANKED: u32 = CURRENCIES.len() as u32;
pub(super) const BUSIEST_TRADER: PartyId = PartyId(FIRST_RANKED);
pub(super) const BUSIEST_SECURITY: InstrumentId = InstrumentId(FIRST_RANKED);

pub(super) struct Market {
    pub world: World,
    /// This many participants host the traders. Any further ones come after them in the world.
    pub participants: u32,
    pub counterparty: Option<Counterparty>,
    /// The parties of the members that are down. They hold cash, and never trade.
    pub absentees: Vec<PartyId>,
    traders: Popularity,
    currency_rank: Zipf<f64>,
    securities: Popularity,
}

/// A central counterparty, which buys from every seller and sells to every buyer.
#[derive(Clone, Copy)]
pub(super) struct Counterparty {
    pub party: PartyId,
    /// The party that pays the sellers, and is paid by the buyers.
    pub cash_agent: PartyId,
}

/// Zipf's law, over a head that keeps its order and a tail that rotates through the other ranks.
struct Popularity {
    ranks: Zipf<f64>,
    count: u32,
    head: u32,
}

impl Popularity {
    fn new(count: u32, head: u32) -> Self {
        Self { ranks: zipf(count), count, head }
    }

    /// Draws a place from 0 to below the count.
    fn draw(&self, at_ms: f64, rng: &mut ChaCha8Rng) -> u32 {
        let rank = rng.sample(self.ranks) as u32 - 1;
        let Some(in_tail) = rank.checked_sub(self.head) else { return rank };
        let tail = self.count - self.head;
        let shift = ((at_ms / TAIL_PERIOD_MS).fract() * f64::from(tail)) as u32;
        self.head + (in_tail + shift) % tail
    }
}

impl Market {
    pub fn new(participants: u16, options: &Peak) -> Self {
        let participants = u32::from(participants);
        let parties = options.parties.unwrap_or(usual_parties(participants));
        let registrars = REGISTRARS.min(parties - FIRST_RANKED);
        // Registrars trade too, but they are the least busy traders.
        let first_registrar = parties - registrars;

        let mut world = World::default();
        for number in 1..=participants {
            world.add_participant(Participant { name: format!("p{number:03}"), replicas: 1 });
        }
        let issuers = (0..CURRENCIES.len() as u32).chain(first_registrar..parties);
        let mut twins = BTreeSet::new();
        for host in issuers.chain(0..participants).map(|party| party % participants) {
            if twins.len() < options.twins.into() && twins.insert(host) {
                world.set_replicas(ParticipantId(host), options.replicas);
            }
        }
        for index in 0..parties {
            let name = match CURRENCIES.get(index as usize) {
                Some((_, issuer)) => (*issuer).to_owned(),
                None if index < first_registrar => format!("bank-{:03}", index - FIRST_RANKED + 1),
                None => format!("registrar-{:02}", index - first_registrar + 1),
            };
            world.add_party(Party { name, participant: ParticipantId(index % participants) });
        }
        for (issuer, (name, _)) in (0..).map(PartyId).zip(CURRENCIES) {
            let kind = InstrumentKind::Cash;
            world.add_instrument(Instrument { name: name.into(), kind, issuer });
        }
        // Every fifth security is a fund, and the rest are bonds.
        for rank in 0..options.instruments {
            let (kind, name) = match rank % 5 {
                4 => (InstrumentKind::Fund, format!("FUND{:03}", rank / 5 + 1)),
                _ => (InstrumentKind::Bond, format!("XS{:04}", rank - rank / 5 + 1)),
            };
            let issuer = PartyId(first_registrar + rank % registrars);
            world.add_instrument(Instrument { name, kind, issuer });
        }
        let counterparty = options.counterparty.then(|| {
            let party = add_member(&mut world, "ccp");
            world.set_replicas(world[party].participant, options.replicas);
            let cash_agent = if options.counterparty_cash { party } else { CENTRAL_BANK };
            Counterparty { party, cash_agent }
        });
        let absentees =
            (1..=options.down).map(|it| add_member(&mut world, &format!("down-{it:03}")));
        let absentees = Vec::from_iter(absentees);
        world.down = absentees.iter().map(|&party| world[party].participant).collect();
        world.netting_agent = options.netting.then_some(NETTING_AGENT);
        Self {
            world,
            participants,
            counterparty,
            absentees,
            traders: Popularity::new(
                parties - FIRST_RANKED,
                usual_parties(participants) - FIRST_RANKED,
            ),
            currency_rank: zipf(FIRST_RANKED),
            securities: Popularity::new(options.instruments, STEADY_SECURITIES),
        }
    }

    /// The central banks stay out of the draw, so that the hot holding is debited by the hot trades
    /// and by no others.
    pub fn traders(&self) -> impl ExactSizeIterator<Item = PartyId> + use<> {
        self.world.party_ids().skip(CURRENCIES.len()).take(self.traders.count as usize)
    }

    /// The securities of the moving tail.
    pub fn tail(&self) -> impl Iterator<Item = InstrumentId> + use<> {
        self.world.instrument_ids().skip((FIRST_RANKED + self.securities.head) as usize)
    }

    /// Whether the sender's opening holding is to be sized for this leg. A counterparty owns no
    /// securities, and a wave sees to its own parties.
    pub fn is_prefunded(&self, leg: &Leg) -> bool {
        let is_cash_agent = self.counterparty.is_some_and(|it| it.cash_agent == leg.from);
        leg.from.0 < FIRST_RANKED + self.traders.count
            || (is_cash_agent && leg.instrument == MAIN_CURRENCY)
    }

    pub fn currencies(&self) -> impl Iterator<Item = InstrumentId> + use<> {
        self.world.instrument_ids().take(CURRENCIES.len())
    }

    /// What a trader can sell in even the smallest world. It differs from trader to trader, and is
    /// issued by somebody else, or the largest trades could not find enough parties.
    pub fn first_security(&self, trader: PartyId) -> InstrumentId {
        InstrumentId(FIRST_RANKED + (trader.0 - FIRST_RANKED + 1) % self.securities.count)
    }

    pub fn trader(&self, at_ms: f64, rng: &mut ChaCha8Rng) -> PartyId {
        PartyId(FIRST_RANKED + self.traders.draw(at_ms, rng))
    }

    pub fn currency(&self, rng: &mut ChaCha8Rng) -> InstrumentId {
        InstrumentId(rng.sample(self.currency_rank) as u32 - 1)
    }

    pub fn security(&self, at_ms: f64, rng: &mut ChaCha8Rng) -> InstrumentId {
        InstrumentId(FIRST_RANKED + self.securities.draw(at_ms, rng))
    }
}

/// The usual market has this many parties. In a wider one, only these keep their popularity.
pub(super) fn usual_parties(participants: u32) -> u32 {
    (participants * PARTIES_PER_PARTICIPANT).max(MIN_PARTIES)
}

/// Adds a participant that hosts one party of the same name.
fn add_member(world: &mut World, name: &str) -> PartyId {
    let participant = world.add_participant(Participant { name: name.into(), replicas: 1 });
    world.add_party(Party { name: name.into(), participant })
}

pub(super) fn zipf(count: u32) -> Zipf<f64> {
    Zipf::new(count.into(), 1.0).expect("there is at least one to draw from")
}

pub(super) fn log_normal(median: f64, sigma: f64, rng: &mut ChaCha8Rng) -> f64 {
    rng.sample(LogNormal::new(median.ln(), sigma).expect("sigma is a finite constant"))
}

//! The consortium's members and instruments, and how popular each one is.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rand_distr::{LogNormal, Zipf};

use crate::trace::{
    Instrument, InstrumentId, InstrumentKind, Participant, ParticipantId, Party, PartyId, World,
};

const PARTIES_PER_PARTICIPANT: u32 = 4;
/// Enough that a trade of eight parties is no great coincidence.
const MIN_PARTIES: u32 = 12;
const CURRENCIES: [(&str, &str); 3] =
    [("EUR", "central-bank"), ("USD", "central-bank-usd"), ("GBP", "central-bank-gbp")];
/// With the three central banks, 40 issuers.
const REGISTRARS: u32 = 37;
/// Every fifth is a fund, and the rest are bonds.
const SECURITIES: u32 = 2_500;

pub(super) const CENTRAL_BANK: PartyId = PartyId(0);
pub(super) const MAIN_CURRENCY: InstrumentId = InstrumentId(0);
/// Parties and instruments are numbered by popularity, after the central banks and their cash.
const FIRST_RANKED: u32 = CURRENCIES.len() as u32;
pub(super) const BUSIEST_TRADER: PartyId = PartyId(FIRST_RANKED);
pub(super) const BUSIEST_SECURITY: InstrumentId = InstrumentId(FIRST_RANKED);

pub(super) struct Market {
    pub world: World,
    trader_rank: Zipf<f64>,
    currency_rank: Zipf<f64>,
    security_rank: Zipf<f64>,
}

impl Market {
    pub fn new(participants: u16, cash_issuer_replicas: u8) -> Self {
        let participants = u32::from(participants);
        let parties = (participants * PARTIES_PER_PARTICIPANT).max(MIN_PARTIES);
        let registrars = REGISTRARS.min(parties - FIRST_RANKED);
        // Registrars trade too, but they are the least busy traders.
        let first_registrar = parties - registrars;

        let mut world = World::default();
        for number in 1..=participants {
            let replicas = if number == 1 { cash_issuer_replicas } else { 1 };
            world.add_participant(Participant { name: format!("p{number:03}"), replicas });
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
        for rank in 0..SECURITIES {
            let (kind, name) = match rank % 5 {
                4 => (InstrumentKind::Fund, format!("FUND{:03}", rank / 5 + 1)),
                _ => (InstrumentKind::Bond, format!("XS{:04}", rank - rank / 5 + 1)),
            };
            let issuer = PartyId(first_registrar + rank % registrars);
            world.add_instrument(Instrument { name, kind, issuer });
        }
        Self {
            world,
            trader_rank: zipf(parties - FIRST_RANKED),
            currency_rank: zipf(FIRST_RANKED),
            security_rank: zipf(SECURITIES),
        }
    }

    /// Everybody but the central banks. They stay out of the draw, so that the hot holding is
    /// debited by the hot trades and by no others.
    pub fn traders(&self) -> impl ExactSizeIterator<Item = PartyId> + use<> {
        self.world.party_ids().skip(CURRENCIES.len())
    }

    pub fn currencies(&self) -> impl Iterator<Item = InstrumentId> + use<> {
        self.world.instrument_ids().take(CURRENCIES.len())
    }

    /// What a trader can sell in even the smallest world. It differs from trader to trader, and is
    /// issued by somebody else, or the largest trades could not find enough parties.
    pub fn first_security(&self, trader: PartyId) -> InstrumentId {
        InstrumentId(FIRST_RANKED + (trader.0 - FIRST_RANKED + 1) % SECURITIES)
    }

    pub fn trader(&self, rng: &mut ChaCha8Rng) -> PartyId {
        PartyId(FIRST_RANKED + rng.sample(self.trader_rank) as u32 - 1)
    }

    pub fn currency(&self, rng: &mut ChaCha8Rng) -> InstrumentId {
        InstrumentId(rng.sample(self.currency_rank) as u32 - 1)
    }

    pub fn security(&self, rng: &mut ChaCha8Rng) -> InstrumentId {
        InstrumentId(FIRST_RANKED + rng.sample(self.security_rank) as u32 - 1)
    }
}

pub(super) fn zipf(count: u32) -> Zipf<f64> {
    Zipf::new(count.into(), 1.0).expect("there is at least one to draw from")
}

pub(super) fn log_normal(median: f64, sigma: f64, rng: &mut ChaCha8Rng) -> f64 {
    rng.sample(LogNormal::new(median.ln(), sigma).expect("sigma is a finite constant"))
}

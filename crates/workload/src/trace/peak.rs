//! The workload `peak`: the consortium's busiest hour. docs/develop/measuring.md says what it promises.
//!
//! The trades are drawn first, and the opening holdings are then sized to pay for them. The other
//! way round, a long run would drain its busiest parties, and stop being the load that it claims.
//!
//! No trade is kept. The generator's state is saved at the start of each block, and a block is drawn
//! again from there whenever it is needed.

mod arrivals;
mod checkpoints;
mod faults;
mod holdings;
mod market;
#[cfg(test)]
mod tests;
mod trades;
mod wave;

use std::ops::RangeInclusive;
use std::sync::Arc;

use indicatif::ProgressBar;
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use self::checkpoints::{Checkpoint, Generated, Retries};
use self::{arrivals::Arrivals, holdings::Positions, market::Market, trades::Dealer, wave::Wave};
use super::{BLOCK_TRADES, Trace, TraceCode, TraceError};

const PARTICIPANTS: f64 = 150.0;
const CONTRACTS: f64 = 50_000_000.0;
const TRADES_PER_SECOND: f64 = 4_000.0;
const UNPAYABLE_SHARE: f64 = 0.02;
const RETRIED_SHARE: f64 = 0.01;
/// Some retries meet their trade in flight, and some long after its outcome.
const RETRY_DELAY_MS: (f64, f64) = (1.0, 2_000.0);
/// More than a whole day at the peak. The saved states take a third of a byte a trade.
const MAX_TRADES: f64 = 500_000_000.0;
const MAX_PARTIES: u32 = 1_000_000;
const SECURITIES: RangeInclusive<u32> = 10..=10_000_000;
/// A central counterparty's deliveries must be able to wait, for longer than a burst may take.
const COUNTERPARTY_DEADLINE_MS: f64 = 30_000.0;

/// The options of the workload `peak`.
#[derive(Clone, Debug, PartialEq, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct Peak {
    /// Shrinks participants, parties, contracts and rate together
    #[arg(long, default_value_t = Self::default().scale)]
    pub scale: f64,
    /// Participant nodes, with four parties each [default: 150 times the scale, at least 3]
    #[arg(long)]
    pub participants: Option<u16>,
    /// Parties, dealt out evenly to the participants [default: four for each, at least 12]
    #[arg(long)]
    pub parties: Option<u32>,
    /// Bonds and funds, beside the three currencies
    #[arg(long, default_value_t = Self::default().instruments)]
    pub instruments: u32,
    /// Live contracts when the clock starts [default: 50 million times the scale]
    #[arg(long)]
    pub contracts: Option<u64>,
    /// Trades a second, on average [default: 4,000 times the scale]
    #[arg(long)]
    pub rate: Option<f64>,
    /// The share of trades that debit the main cash issuer's one holding
    #[arg(long, default_value_t = Self::default().hot, value_name = "SHARE")]
    pub hot: f64,
    /// The share of trades that each side instructs at its own node
    #[arg(long, default_value_t = Self::default().blind, value_name = "SHARE")]
    pub blind: f64,
    /// Gives those a deadline, so long after they are due [default: they fail at once, or 30,000 with --counterparty]
    #[arg(long, value_name = "MS")]
    pub settle_within_ms: Option<f64>,
    /// How long trades keep falling due
    #[arg(long, default_value_t = Self::default().seconds)]
    pub seconds: f64,
    /// The same seed and options give the same trace [default: a new one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Replicas of the main cash issuer's participant, p001, and of the counterparty's
    #[arg(long, default_value_t = Self::default().replicas)]
    pub replicas: u8,
    /// How many participants have those replicas, beside the counterparty's: the issuers' first, and then the busiest
    #[arg(long, default_value_t = Self::default().twins, value_name = "COUNT")]
    pub twins: u16,
    /// Adds a fault, such as 20000:pause:p017:10000 or 20000:kill:busiest:60000. May be repeated
    #[arg(long = "fault", value_name = "AT_MS:DO:NODE:FOR_MS")]
    pub faults: Vec<String>,
    /// Adds a fault every few seconds, of every kind and on every role
    #[arg(long)]
    pub random_faults: bool,
    /// Adds trades at one instant, such as 30000:20000, or at a rate, such as 30000:40000/s:10000. May be repeated
    #[arg(long = "burst", value_name = "AT_MS:TRADES|AT_MS:RATE/s:FOR_MS")]
    pub bursts: Vec<String>,
    /// Adds funded trades that are instructed beforehand and all fall due at one instant, such as 60000:200000
    #[arg(long, value_name = "AT_MS:TRADES", conflicts_with = "counterparty")]
    pub due: Option<String>,
    /// Has every trade instructed through a central counterparty that owns nothing
    #[arg(long, conflicts_with_all = ["hot", "blind"])]
    pub counterparty: bool,
    /// Gives the counterparty cash of its own, so that the central bank does not pay for it
    #[arg(long, requires = "counterparty")]
    pub counterparty_cash: bool,
    /// Has each side of the counterparty's trades make an offer, in place of an instruction
    #[arg(long, requires = "counterparty_cash")]
    pub offers: bool,
    /// Has the submitter of a trade with a deadline make its calls so long after the other sides. Waits count from then
    #[arg(long, value_name = "MS")]
    pub apart_ms: Option<f64>,
    /// Adds that many instructions, which wait for scarce cash that comes at AT_MS, such as 50000:200000
    #[arg(long, value_name = "AT_MS:TRADES[:FOR_MS]")]
    pub wave: Option<String>,
    /// Lets the wave's trades be netted, with p002 as the netting agent
    #[arg(long, requires = "wave")]
    pub netting: bool,
    /// Adds that many members that are down throughout
    #[arg(long, default_value_t = 0, value_name = "MEMBERS")]
    pub down: u16,
}

impl Default for Peak {
    fn default() -> Self {
        Self {
            scale: 1.0,
            participants: None,
            parties: None,
            instruments: market::STEADY_SECURITIES,
            contracts: None,
            rate: None,
            hot: 0.3,
            blind: 0.25,
            settle_within_ms: None,
            seconds: 60.0,
            seed: None,
            replicas: 1,
            twins: 1,
            faults: Vec::new(),
            random_faults: false,
            bursts: Vec::new(),
            due: None,
            counterparty: false,
            counterparty_cash: false,
            offers: false,
            apart_ms: None,
            wave: None,
            netting: false,
            down: 0,
        }
    }
}

/// Each part draws from a stream of its own, so that adding faults leaves the trades as they were.
#[derive(Clone, Copy)]
enum Part {
    Arrivals,
    Trades,
    Retries,
    Holdings,
    Faults,
    Wave,
}

impl Peak {
    /// The seed that was given, or else a new one, which is then kept.
    pub fn seed(&mut self) -> u64 {
        // Short enough to type, and exact in any JSON reader.
        *self.seed.get_or_insert_with(|| rand::random::<u32>().into())
    }

    /// `progress` counts trades.
    pub fn generate(&mut self, progress: &ProgressBar) -> Result<Trace, TraceError> {
        let scaled_participants = (PARTICIPANTS * self.scale).round().max(3.0) as u16;
        let participants = self.participants.unwrap_or(scaled_participants);
        let contracts = self.contracts.unwrap_or((CONTRACTS * self.scale).round() as u64);
        let rate = self.rate.unwrap_or(TRADES_PER_SECOND * self.scale);
        self.validate(participants, rate)?;
        let seed = self.seed();
        let rng = |part: Part| {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            rng.set_stream(part as u64);
            rng
        };
        let length_ms = self.seconds * 1000.0;

        let mut market = Market::new(participants, self);
        let (wave, wave_holdings) = Wave::plan(self, &mut market, length_ms, rng(Part::Wave))?;
        let market = Arc::new(market);
        let mut positions = Positions::new(&market, contracts, wave_holdings.len() as u64)?;
        let arrivals = Arrivals::new(rate, length_ms, self, rng(Part::Arrivals))?;
        progress.set_length(arrivals.expected() as u64 + wave.len() as u64);
        let dealer = Dealer::new(market.clone(), self, rng(Part::Trades));
        let retries = Retries::new(length_ms, rng(Part::Retries));
        let mut generated = Generated::new(retries.clone());
        let mut state = Checkpoint { arrivals: arrivals.peekable(), dealer, wave };
        let (mut retries, mut last_ms) = (retries, 0.0);
        loop {
            let number = generated.trade_count;
            let checkpoint = number.is_multiple_of(BLOCK_TRADES).then(|| state.clone());
            if generated.stock.is_none() {
                generated.stock = positions.final_stock().map(|stock| (number, stock));
            }
            let Some((trade, _)) = state.draw(number, generated.stock_for(number)) else { break };
            generated.checkpoints.extend(checkpoint);
            let prefunded = trade.legs.iter().filter(|leg| market.is_prefunded(leg));
            prefunded.for_each(|leg| positions.debit(leg));
            let at_ms = trade.at_ms;
            last_ms = retries.of(at_ms).into_iter().fold(at_ms.max(last_ms), f64::max);
            generated.trade_count += 1;
            progress.inc(1);
        }

        let mut world = market.world.clone();
        world.holdings = positions.into_holdings(&market, rng(Part::Holdings))?;
        world.holdings.extend(wave_holdings);
        generated.supply = vec![0; world.instruments().len()];
        for holding in &world.holdings {
            generated.supply[holding.instrument.index()] += holding.amount;
        }
        Ok(Trace {
            faults: faults::schedule(self, &world, &generated, length_ms, rng(Part::Faults))?,
            world,
            trade_count: generated.trade_count as usize,
            length_ms: last_ms,
            source: Arc::new(generated),
            relabelled: Default::default(),
        })
    }

    fn validate(&self, participants: u16, rate: f64) -> Result<(), TraceError> {
        let rules = [
            (self.scale > 0.0 && self.scale.is_finite(), "give a --scale above 0."),
            ((1..=9_999).contains(&participants), "give from 1 to 9,999 --participants."),
            (
                self.parties.is_none_or(|it| {
                    (market::MIN_PARTIES.max(participants.into())..=MAX_PARTIES).contains(&it)
                }),
                "give from 12 to a million --parties, and at least one for each participant.",
            ),
            (SECURITIES.contains(&self.instruments), "give from 10 to 10 million --instruments."),
            (self.down <= 999, "give at most 999 for --down."),
            (participants > 1 || !self.netting, "give at least 2 --participants for --netting."),
            (rate > 0.0, "give a --rate above 0."),
            ((0.0..=1.0).contains(&self.hot), "give --hot as a share, from 0 to 1."),
            ((0.0..=1.0).contains(&self.blind), "give --blind as a share, from 0 to 1."),
            (
                self.settle_within_ms.is_none_or(|it| it > 0.0 && it <= 86_400_000.0),
                "give --settle-within-ms above 0, up to a day.",
            ),
            (
                self.seconds > 0.0 && self.seconds <= 86_400.0,
                "give --seconds above 0, up to a day.",
            ),
            (
                self.apart_ms.is_none_or(|it| it > 0.0 && it <= 60_000.0),
                "give --apart-ms above 0, up to a minute.",
            ),
            (
                self.apart_ms.is_none() || self.counterparty || self.settle_within_ms.is_some(),
                "give --counterparty or --settle-within-ms with --apart-ms.",
            ),
            (self.replicas > 0, "give at least 1 for --replicas."),
            (rate * self.seconds <= MAX_TRADES, "keep --rate times --seconds within 500 million."),
        ];
        rules.into_iter().find(|rule| !rule.0).map_or(Ok(()), |rule| Err(bad_options(rule.1)))
    }
}

fn bad_options(message: impl Into<String>) -> TraceError {
    TraceError::new(TraceCode::BadOptions, message)
}

fn log_uniform((low, high): (f64, f64), rng: &mut ChaCha8Rng) -> f64 {
    rng.random_range(low.ln()..high.ln()).exp()
}

/// Says yes to a share of each hundred calls, in a shuffled order. Unlike tossing a coin, this
/// gives a short run the same mix as a long one.
#[derive(Clone)]
struct Share {
    share: f64,
    hundreds: f64,
    deck: Vec<bool>,
}

impl Share {
    fn new(share: f64) -> Self {
        Self { share, hundreds: 0.0, deck: Vec::new() }
    }

    fn next(&mut self, rng: &mut ChaCha8Rng) -> bool {
        if self.deck.is_empty() {
            let owed = |hundreds: f64| (hundreds * 100.0 * self.share).round() as u64;
            let yeses = owed(self.hundreds + 1.0) - owed(self.hundreds);
            self.hundreds += 1.0;
            self.deck.extend((0..100).map(|card| card < yeses));
            self.deck.shuffle(rng);
        }
        self.deck.pop() == Some(true)
    }
}

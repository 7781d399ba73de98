//! The opening holdings: enough for every debit, in exactly the number of contracts asked for.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    bad_options,
    market::{BUSIEST_SECURITY, BUSIEST_TRADER, CENTRAL_BANK, MAIN_CURRENCY, Market, log_normal},
    trades::{MEDIAN_PRICE, MEDIAN_QUANTITY},
};
use crate::trace::{Holding, InstrumentId, InstrumentKind, Leg, PartyId, TraceError};

const MAX_CONTRACTS_PER_POSITION: u64 = 100_000;
/// A short run touches few positions, so idle ones are added until the mean is down to this.
const MAX_MEAN_CONTRACTS: u64 = 500;
/// Wide enough that the smallest positions have one contract, and the largest tens of thousands.
const CONTRACT_COUNT_SIGMA: f64 = 2.0;
/// A contract is a few typical legs in size, so a leg consumes nearly as many contracts as it
/// creates, and the number of live contracts changes only slowly.
const MEDIAN_LEGS_PER_CONTRACT: f64 = 4.0;
const CONTRACT_SIZE_SIGMA: f64 = 1.0;

/// The places in `Positions::opened` of the hot holding, and of the one with the most contracts.
const HOT: usize = 0;
const LARGEST: usize = 1;

pub(super) struct Positions {
    contracts: u64,
    /// In the order in which they were opened. So far, each amount is the sum of the debits.
    opened: Vec<Holding>,
    places: FxHashMap<(PartyId, InstrumentId), usize>,
    securities_by_owner: Vec<Vec<InstrumentId>>,
}

/// The securities that each party has a position in.
pub(super) struct Stock {
    positions: FxHashSet<(PartyId, InstrumentId)>,
    by_owner: Vec<Vec<InstrumentId>>,
}

impl Stock {
    /// The security that was drawn if the seller has it, and otherwise any that it has.
    pub fn to_sell(
        &self,
        seller: PartyId,
        drawn: InstrumentId,
        rng: &mut ChaCha8Rng,
    ) -> InstrumentId {
        if self.positions.contains(&(seller, drawn)) {
            return drawn;
        }
        let held = &self.by_owner[seller.index()];
        held[rng.random_range(0..held.len())]
    }
}

impl Positions {
    /// Of all the `contracts`, a wave has taken `in_wave`.
    pub fn new(market: &Market, contracts: u64, in_wave: u64) -> Result<Self, TraceError> {
        let mut positions = Self {
            contracts: contracts.saturating_sub(in_wave),
            opened: Vec::new(),
            places: FxHashMap::default(),
            securities_by_owner: vec![Vec::new(); market.world.parties().len()],
        };
        assert_eq!(positions.open(CENTRAL_BANK, MAIN_CURRENCY), HOT);
        assert_eq!(positions.open(BUSIEST_TRADER, MAIN_CURRENCY), LARGEST);
        for trader in market.traders() {
            for instrument in market.currencies().chain([market.first_security(trader)]) {
                positions.open(trader, instrument);
            }
        }
        for &absentee in &market.absentees {
            positions.open(absentee, MAIN_CURRENCY);
        }
        if let Some(counterparty) = market.counterparty {
            positions.open(counterparty.cash_agent, MAIN_CURRENCY);
        }
        let fewest = positions.opened.len() as u64 + in_wave;
        if contracts < fewest {
            return Err(bad_options(format!(
                "every party needs cash and something to sell. Give at least {fewest} --contracts."
            )));
        }
        Ok(positions)
    }

    fn open(&mut self, owner: PartyId, instrument: InstrumentId) -> usize {
        *self.places.entry((owner, instrument)).or_insert_with(|| {
            if instrument >= BUSIEST_SECURITY {
                self.securities_by_owner[owner.index()].push(instrument);
            }
            self.opened.push(Holding { owner, instrument, amount: 0, contracts: 1 });
            self.opened.len() - 1
        })
    }

    fn is_full(&self) -> bool {
        self.opened.len() as u64 >= self.contracts / 2
    }

    /// Once there are too few contracts for another position, sellers must sell what they have.
    pub fn final_stock(&self) -> Option<Stock> {
        self.is_full().then(|| Stock {
            positions: self.places.keys().copied().collect(),
            by_owner: self.securities_by_owner.clone(),
        })
    }

    /// Counts the legs of unpayable trades too: they may be locked until the trade aborts, and a
    /// fundable trade should not depend on that.
    pub fn debit(&mut self, leg: &Leg) {
        let place = self.open(leg.from, leg.instrument);
        self.opened[place].amount += leg.amount;
    }

    pub fn into_holdings(
        mut self,
        market: &Market,
        mut rng: ChaCha8Rng,
    ) -> Result<Vec<Holding>, TraceError> {
        // Somebody holds each security of a long tail, as far as the contracts go.
        for security in market.tail() {
            if !self.is_full() {
                self.open(market.trader(0.0, &mut rng), security);
            }
        }
        // Drawing by popularity would take very long to find the last unused positions.
        let findable = (market.traders().len() * market.world.instruments().len() / 4) as u64;
        while (self.opened.len() as u64) < findable.min(self.contracts / MAX_MEAN_CONTRACTS) {
            self.open(market.trader(0.0, &mut rng), market.security(0.0, &mut rng));
        }
        let counts = contract_counts(self.opened.len(), self.contracts, &mut rng)?;
        for (holding, contracts) in self.opened.iter_mut().zip(counts) {
            let median_leg = match market.world[holding.instrument].kind {
                InstrumentKind::Cash => MEDIAN_QUANTITY * MEDIAN_PRICE,
                InstrumentKind::Bond | InstrumentKind::Fund | InstrumentKind::Equity => {
                    MEDIAN_QUANTITY
                }
            };
            let median_size = median_leg * MEDIAN_LEGS_PER_CONTRACT;
            let size = log_normal(median_size, CONTRACT_SIZE_SIGMA, &mut rng).ceil() as u64;
            holding.amount += contracts * size;
            holding.contracts = contracts as u32;
        }
        self.opened.sort_unstable_by_key(|holding| (holding.owner, holding.instrument));
        Ok(self.opened)
    }
}

/// Splits exactly `total` contracts over the positions, with a heavy tail.
fn contract_counts(
    positions: usize,
    total: u64,
    rng: &mut ChaCha8Rng,
) -> Result<Vec<u64>, TraceError> {
    let most = 1 + (positions as u64 - 1) * MAX_CONTRACTS_PER_POSITION;
    if total > most {
        return Err(bad_options(format!(
            "a position has at most 100,000 contracts. Give at most {most} --contracts, or more \
             --participants."
        )));
    }
    let largest = (1 + (total - positions as u64) / 2).min(MAX_CONTRACTS_PER_POSITION);
    let weights: Vec<_> =
        (0..positions).map(|_| log_normal(1.0, CONTRACT_COUNT_SIGMA, rng)).collect();
    let counts_at = |factor: f64| {
        weights.iter().enumerate().map(move |(place, weight)| match place {
            HOT => 1,
            LARGEST => largest,
            _ => ((weight * factor) as u64).clamp(1, MAX_CONTRACTS_PER_POSITION),
        })
    };
    // The greatest factor that does not overshoot, by bisection of its logarithm.
    let (mut low, mut high) = (1e-12_f64, 1e12_f64);
    for _ in 0..48 {
        let middle = (low * high).sqrt();
        if counts_at(middle).sum::<u64>() <= total { low = middle } else { high = middle }
    }
    let mut counts: Vec<_> = counts_at(low).collect();
    let mut left = total - counts.iter().sum::<u64>();
    for count in &mut counts[LARGEST..] {
        let added = left.min(MAX_CONTRACTS_PER_POSITION - *count);
        *count += added;
        left -= added;
    }
    Ok(counts)
}

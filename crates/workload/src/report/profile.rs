//! What the report needs to know of a trace as a whole. All of it follows from the trace's content,
//! so a file from elsewhere is judged as a generated trace is.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::spill::Scratch;
use crate::trace::{Funds, Leg, PartyId, Position, Trace, Trade};

pub struct Profile {
    pub funds: Funds,
    pub landmarks: Landmarks,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Landmarks {
    /// The holding that is debited most often.
    pub hot: Option<Position>,
    /// The party that is a side of the most trades outside the wave, if that is over half of them.
    /// Of equals it is the one with the fewest opening holdings.
    pub counterparty: Option<PartyId>,
    /// When the wave could begin to settle. That is when another trade first pays into a holding that
    /// the wave debits, once all of the wave may settle, or else when the last of the wave may.
    pub wave_funded_ms: f64,
}

impl Profile {
    pub fn of(trace: &Trace, scratch: &Scratch) -> Self {
        let (funds, landmarks) = rayon::join(|| Funds::of(trace, scratch), || Landmarks::of(trace));
        Self { funds, landmarks }
    }

    pub fn is_hot(&self, trade: &Trade) -> bool {
        debits(trade).any(|position| Some(position) == self.landmarks.hot)
    }

    /// Whether the trade waits until the central counterparty has received what it is to send.
    pub fn is_delivery(&self, trade: &Trade) -> bool {
        let needs_a_receipt = |party| self.funds.needs_a_receipt(party, trade);
        trade.settle_by_ms.is_some() && self.landmarks.counterparty.is_some_and(needs_a_receipt)
    }
}

impl Landmarks {
    fn of(trace: &Trace) -> Self {
        let world = &trace.world;
        let mut debit_counts = FxHashMap::<Position, u64>::default();
        let (mut side_counts, mut outside_wave) = (vec![0_u64; world.parties().len()], 0);
        let (mut wave_debits, mut wave_due_ms, mut funded_ms) = (FxHashSet::default(), 0.0, None);
        for (_, trade) in trace.trades() {
            if trade.optimal.is_some() {
                wave_debits.extend(debits(&trade));
                (wave_due_ms, funded_ms) = (trade.earliest_ms().max(wave_due_ms), None);
                continue;
            }
            debits(&trade).for_each(|debit| *debit_counts.entry(debit).or_default() += 1);
            trade.sides().iter().for_each(|side| side_counts[side.index()] += 1);
            outside_wave += 1;
            if pooled(&trade).any(|leg| wave_debits.contains(&(leg.to, leg.instrument))) {
                funded_ms.get_or_insert(trade.earliest_ms().max(wave_due_ms));
            }
        }
        let holdings = |party| world.holdings.iter().filter(|it| it.owner == party).count();
        let in_most = world.party_ids().filter(|it| 2 * side_counts[it.index()] > outside_wave);
        let hottest = debit_counts.into_iter().max_by_key(|&(position, count)| (count, position));
        Self {
            hot: hottest.map(|(position, _)| position),
            counterparty: in_most
                .min_by_key(|&party| (outside_wave - side_counts[party.index()], holdings(party))),
            wave_funded_ms: funded_ms.unwrap_or(wave_due_ms),
        }
    }
}

fn pooled(trade: &Trade) -> impl Iterator<Item = &Leg> {
    trade.legs.iter().filter(|leg| leg.lot.is_none())
}

fn debits(trade: &Trade) -> impl Iterator<Item = Position> {
    pooled(trade).map(|leg| (leg.from, leg.instrument))
}

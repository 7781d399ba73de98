//! An opening wave: instructions that pile up among dealers with no cash, until a lender pays in.
//!
//! The wave has parties of its own, so no other trade changes what it can settle. Its deals are kept
//! in memory, at 32 bytes each, and [`gridlock`] says why the best possible value is known.

mod gridlock;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use rand_chacha::ChaCha8Rng;

use self::gridlock::{Deal, Gridlock, Mix};
use super::arrivals::to_microsecond;
use super::market::{MAIN_CURRENCY, Market, usual_parties};
use super::trades::{canary, instructed, submitted, transfer};
use super::{Peak, bad_options};
use crate::trace::{Holding, Leg, ParticipantId, Party, PartyId, TraceError, Trade};

const TRADES: std::ops::RangeInclusive<usize> = 200..=10_000_000;
const DEFAULT_OPEN_MS: u32 = 60_000;
/// The instructions come in this share of the time before the funding. The rest lets them be filed.
const INSTRUCTING_SHARE: f64 = 0.9;

/// Yields the wave's trades in order of time: first the instructions, and then the loans.
#[derive(Clone)]
pub(super) struct Wave {
    plan: Option<Arc<Plan>>,
    yielded: usize,
    rng: ChaCha8Rng,
}

struct Plan {
    funded_ms: f64,
    deadline_ms: f64,
    netting: bool,
    deals: Vec<Deal>,
    lender: PartyId,
    loans: Vec<(PartyId, u64)>,
}

impl Wave {
    /// Adds the wave's parties to the market, and also returns their opening holdings. If the
    /// options ask for no wave, it is an empty one.
    pub fn plan(
        options: &Peak,
        market: &mut Market,
        length_ms: f64,
        mut rng: ChaCha8Rng,
    ) -> Result<(Self, Vec<Holding>), TraceError> {
        let Some(text) = &options.wave else {
            return Ok((Self { plan: None, yielded: 0, rng }, Vec::new()));
        };
        let (funded_ms, trades, open_ms) = parse(text, length_ms)?;
        let participants = market.participants;
        let mut add = |name, place| {
            let participant = ParticipantId(place % participants);
            market.world.add_party(Party { name, participant })
        };
        let lender = add("lender".into(), 0);
        // The busiest dealer is not at the node of the cash issuer, which is in every trade already.
        let dealers =
            (1..=usual_parties(participants)).map(|it| add(format!("dealer-{it:03}"), it));
        let dealers = Vec::from_iter(dealers);
        let Gridlock { deals, cash, mut securities } =
            Gridlock::build(Mix::of(trades), &dealers, market, &mut rng);
        let amount = cash.iter().map(|loan| loan.1).sum();
        securities.push(Holding { owner: lender, instrument: MAIN_CURRENCY, amount, contracts: 1 });

        let (deadline_ms, netting) = (funded_ms + f64::from(open_ms), options.netting);
        let plan = Plan { funded_ms, deadline_ms, netting, deals, lender, loans: cash };
        Ok((Self { plan: Some(Arc::new(plan)), yielded: 0, rng }, securities))
    }

    pub fn len(&self) -> usize {
        self.plan.as_ref().map_or(0, |plan| plan.deals.len() + plan.loans.len())
    }

    /// Returns the wave's next trade, if that is due before `limit_ms`.
    pub fn next_before(&mut self, limit_ms: f64) -> Option<Trade> {
        let (plan, rng) = (self.plan.as_ref()?, &mut self.rng);
        let share = self.yielded as f64 / plan.deals.len() as f64;
        let share = if share < 1.0 { share * INSTRUCTING_SHARE } else { 1.0 };
        let at_ms = Some(to_microsecond(plan.funded_ms * share)).filter(|&it| it < limit_ms)?;
        let leg =
            |from, to, instrument, amount| Leg { amount, ..transfer(from, to, instrument, 0.0) };
        let trade = match plan.deals.get(self.yielded) {
            Some(&Deal { seller, buyer, security, quantity, cost, is_optimal }) => {
                let legs = [
                    leg(seller, buyer, security, quantity),
                    leg(buyer, seller, MAIN_CURRENCY, cost),
                ];
                let mut trade = instructed(at_ms..plan.deadline_ms, buyer, legs, rng);
                (trade.optimal, trade.controls.netting) = (Some(is_optimal), plan.netting);
                trade
            }
            None => {
                let &(dealer, amount) = plan.loans.get(self.yielded - plan.deals.len())?;
                let loan = leg(plan.lender, dealer, MAIN_CURRENCY, amount);
                submitted(at_ms, plan.lender, [Leg { memo: canary(rng), ..loan }].into())
            }
        };
        self.yielded += 1;
        Some(trade)
    }
}

/// Returns when the wave is funded, how many trades it has, and how long they stay open after that.
fn parse(text: &str, length_ms: f64) -> Result<(f64, usize, u32), TraceError> {
    let mut parts = text.splitn(3, ':');
    let mut spelled = || {
        let (at_ms, trades) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        Some((at_ms, trades, parts.next().map_or(Ok(DEFAULT_OPEN_MS), str::parse).ok()?))
    };
    match spelled() {
        None | Some((_, _, 0)) => Err(bad_options(format!(
            "`{text}` is no wave. Write AT_MS:TRADES, such as 50000:200000, and then :FOR_MS if its \
             trades are to expire other than a minute after AT_MS."
        ))),
        Some((at_ms, ..)) if !(0.0..length_ms).contains(&at_ms) => Err(bad_options(format!(
            "the wave `{text}` is funded outside the run. Give an AT_MS from 0 to below {length_ms}."
        ))),
        Some((_, trades, _)) if !TRADES.contains(&trades) => {
            Err(bad_options("give a --wave from 200 to 10 million trades."))
        }
        Some(wave) => Ok(wave),
    }
}

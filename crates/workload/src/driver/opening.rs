//! The issues and mandates that a trace's world takes, packed into as few calls as the API allows.

use std::collections::BTreeMap;

use ledger::{MAX_CONTRACTS_ISSUED, MAX_LEGS, MAX_MANDATE_CHANGES, Right, Rights};
use rayon::prelude::*;

use crate::spill::limit;
use crate::trace::{Holding, InstrumentId, Leg, LegKind, MAX_AMOUNT, PartyId, Trace, World};

/// A list of mandates is rid of its repeats once it is this long, and whenever it has grown by half.
const FIRST_MERGE_AT: usize = limit(4096, 2);

/// One trade of issues, each leg with its number of contracts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Issue {
    pub issuer: PartyId,
    pub legs: Vec<(Leg, u32)>,
}

impl Issue {
    pub fn contracts(&self) -> u64 {
        self.legs.iter().map(|&(_, contracts)| u64::from(contracts)).sum()
    }

    /// A mandate's limit is on a whole trade, so that too must stay below 2^63.
    fn has_room_for(&self, leg: &Leg, contracts: u32) -> bool {
        let amount: u64 = self.legs.iter().map(|(leg, _)| leg.amount).sum();
        self.legs.len() < MAX_LEGS
            && self.contracts() + u64::from(contracts) <= MAX_CONTRACTS_ISSUED
            && amount + leg.amount <= MAX_AMOUNT
    }
}

/// Issuers take turns, so that all of their nodes are at work at once.
pub fn issues(world: &World) -> Vec<Issue> {
    let leg = |to, instrument: InstrumentId, amount, lot| {
        let (kind, from) = (LegKind::Issue, world[instrument].issuer);
        Leg { kind, from, to, instrument, amount, lot, memo: Box::default() }
    };
    let holdings = world.holdings.iter().flat_map(|holding| {
        let Holding { owner, instrument, .. } = *holding;
        parts(holding).map(move |(amount, count)| (leg(owner, instrument, amount, None), count))
    });
    let lots = (world.lots.iter())
        .map(|lot| (leg(lot.owner, lot.instrument, lot.amount, Some(lot.label.clone())), 1));
    let mut legs: Vec<_> = holdings.chain(lots).collect();
    // The fewer nodes a trade has, the cheaper it is.
    legs.sort_by_key(|(leg, _)| (leg.from, world[leg.to].participant, leg.to));

    let mut by_issuer = BTreeMap::<PartyId, Vec<Issue>>::new();
    for (leg, contracts) in legs {
        let issues = by_issuer.entry(leg.from).or_default();
        match issues.last_mut().filter(|issue| issue.has_room_for(&leg, contracts)) {
            Some(issue) => issue.legs.push((leg, contracts)),
            None => issues.push(Issue { issuer: leg.from, legs: vec![(leg, contracts)] }),
        }
    }
    interleave(by_issuer.into_values())
}

/// Amounts and counts for legs that together issue what one leg without a limit would.
fn parts(holding: &Holding) -> impl Iterator<Item = (u64, u32)> + use<> {
    let contracts = u64::from(holding.contracts);
    let (size, one_larger) = (holding.amount / contracts, holding.amount % contracts);
    (0..contracts).step_by(MAX_CONTRACTS_ISSUED as usize).map(move |done| {
        let count = (contracts - done).min(MAX_CONTRACTS_ISSUED);
        (size * count + one_larger.saturating_sub(done).min(count), count as u32)
    })
}

/// Spreads each list evenly over the whole, so that the longest is not left to finish alone.
fn interleave<T>(lists: impl Iterator<Item = Vec<T>>) -> Vec<T> {
    let placed = lists.flat_map(|list| {
        let length = list.len() as f64;
        list.into_iter().enumerate().map(move |(place, item)| (place as f64 / length, item))
    });
    let mut placed: Vec<_> = placed.collect();
    placed.sort_by(|a, b| a.0.total_cmp(&b.0));
    placed.into_iter().map(|(_, item)| item).collect()
}

/// One call's worth of one party's mandates, sorted by grantee and rights.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    pub grantor: PartyId,
    pub pairs: Vec<(PartyId, InstrumentId, Rights)>,
}

/// Exactly what the issues and the trades need. A blind trade needs none.
pub fn grants(trace: &Trace, issues: &[Issue]) -> Vec<Grant> {
    let mut needed = vec![Vec::new(); trace.world.parties().len()];
    let mut need = |submitter: PartyId, leg: &Leg| {
        let of_sender = match leg.kind {
            LegKind::Transfer => Right::Send,
            LegKind::Issue => Right::Issue,
            LegKind::Redeem => Right::Redeem,
        };
        let sides = [(leg.from, of_sender), (leg.to, Right::Receive)];
        for (side, right) in sides.into_iter().filter(|(side, _)| *side != submitter) {
            let pairs = &mut needed[side.index()];
            if pairs.len() == pairs.capacity() && pairs.len() >= FIRST_MERGE_AT {
                merge(pairs);
                pairs.reserve_exact(FIRST_MERGE_AT.max(pairs.len() / 2));
            }
            pairs.push((submitter, leg.instrument, Rights::from(right)));
        }
    };
    issues.iter().flat_map(|issue| &issue.legs).for_each(|(leg, _)| need(leg.from, leg));
    for (_, trade) in trace.trades().filter(|(_, trade)| !trade.blind) {
        trade.legs.iter().for_each(|leg| need(trade.submitter, leg));
    }
    needed.par_iter_mut().with_max_len(1).for_each(|pairs| {
        merge(pairs);
        pairs.par_sort_unstable_by_key(|&(grantee, instrument, rights)| {
            (grantee, rights, instrument)
        });
    });
    interleave(trace.world.party_ids().zip(needed).map(|(grantor, pairs)| {
        let calls = pairs.chunks(MAX_MANDATE_CHANGES);
        calls.map(|pairs| Grant { grantor, pairs: pairs.to_vec() }).collect()
    }))
}

/// Leaves one entry for each grantee and instrument, with all of its rights.
fn merge(pairs: &mut Vec<(PartyId, InstrumentId, Rights)>) {
    // A stable sort is quick on what the last merge has sorted.
    pairs.sort();
    pairs.dedup_by(|next, kept| {
        let is_same = (next.0, next.1) == (kept.0, kept.1);
        kept.2 |= if is_same { next.2 } else { Rights::default() };
        is_same
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trace(rest: &str) -> Trace {
        let world = r#"{"type":"participant","name":"p"}
{"type":"party","name":"mint","participant":"p"}
{"type":"party","name":"a","participant":"p"}
{"type":"party","name":"b","participant":"p"}
{"type":"party","name":"c","participant":"p"}
{"type":"instrument","name":"EUR","kind":"cash","issuer":"mint"}
"#;
        Trace::read(format!("{world}{rest}").as_bytes()).unwrap()
    }

    fn holding(owner: &str, amount: u64, contracts: u32) -> String {
        let terms = format!(r#""owner":"{owner}","amount":{amount},"contracts":{contracts}"#);
        format!("{{\"type\":\"holding\",\"instrument\":\"EUR\",{terms}}}\n")
    }

    fn sizes(issues: &[Issue]) -> Vec<Vec<(u64, u32)>> {
        let sizes = |issue: &Issue| issue.legs.iter().map(|(leg, n)| (leg.amount, *n)).collect();
        issues.iter().map(sizes).collect()
    }

    #[test]
    fn a_holding_too_large_for_one_trade_still_has_contracts_of_near_equal_size() {
        let issues = issues(&trace(&holding("a", 7 * 250_000 + 120_000, 250_000)).world);
        assert_eq!(
            sizes(&issues),
            [[(800_000, 100_000)], [(720_000, 100_000)], [(350_000, 50_000)]]
        );
    }

    #[test]
    fn no_issue_has_more_legs_or_more_money_than_a_trade_may() {
        let many = issues(&trace(&holding("a", 5, 1).repeat(65)).world);
        assert_eq!(many.iter().map(|issue| issue.legs.len()).collect::<Vec<_>>(), [64, 1]);
        let huge = issues(&trace(&(holding("a", MAX_AMOUNT, 1) + &holding("b", 1, 1))).world);
        assert_eq!(sizes(&huge), [[(MAX_AMOUNT, 1)], [(1, 1)]]);
    }

    #[test]
    fn only_the_mandates_that_the_trace_needs_are_granted() {
        let trades = r#"{"type":"trade","at_ms":0,"id":"t1","submitter":"a","legs":[{"from":"a","to":"b","instrument":"EUR","amount":1}]}
{"type":"trade","at_ms":0,"id":"t2","submitter":"b","blind":true,"legs":[{"from":"a","to":"c","instrument":"EUR","amount":1}]}"#;
        let trace = trace(&(holding("a", 5, 1) + &holding("mint", 5, 1) + trades));
        let [mint, a, b] = [0, 1, 2].map(PartyId);
        let grant = |grantor, grantee| Grant {
            grantor,
            pairs: vec![(grantee, InstrumentId(0), Right::Receive.into())],
        };
        assert_eq!(grants(&trace, &issues(&trace.world)), [grant(a, mint), grant(b, a)]);
    }
}

use std::collections::BTreeMap;

use indicatif::ProgressBar;
use rand::SeedableRng;

use super::*;
use crate::trace::{Funding, Position, tests::Whole};

type Balances = BTreeMap<Position, i64>;

fn balances(holdings: &[Holding]) -> Balances {
    holdings.iter().map(|it| ((it.owner, it.instrument), it.amount as i64)).collect()
}

fn book(balances: &mut Balances, from: Position, to: PartyId, amount: i64) {
    *balances.entry(from).or_default() -= amount;
    *balances.entry((to, from.1)).or_default() += amount;
}

fn book_deal(balances: &mut Balances, deal: &Deal, sign: i64) {
    book(balances, (deal.seller, deal.security), deal.buyer, sign * deal.quantity as i64);
    book(balances, (deal.buyer, MAIN_CURRENCY), deal.seller, sign * deal.cost as i64);
}

/// Tries every subset, and returns the greatest value of those that leave no holding negative.
fn brute_force(deals: &[Deal], balances: &mut Balances) -> Option<u64> {
    let Some((deal, rest)) = deals.split_first() else {
        return balances.values().all(|&it| it >= 0).then_some(0);
    };
    book_deal(balances, deal, 1);
    let with = brute_force(rest, balances).map(|value| value + deal.cost);
    book_deal(balances, deal, -1);
    with.max(brute_force(rest, balances))
}

#[test]
fn brute_force_finds_the_planted_value_and_nothing_better() {
    let market = Market::new(3, &Peak { instruments: 10, ..Peak::default() });
    let dealers = Vec::from_iter((0..9).map(PartyId));
    let mut costly_rivals = 0;
    for seed in 0..300 {
        let mix = Mix { optimal: 4 + seed % 5, rivals: 3, total: 13 };
        let rng = &mut ChaCha8Rng::seed_from_u64(seed as u64);
        let Gridlock { deals, cash, securities } = Gridlock::build(mix, &dealers, &market, rng);
        let mut opening = balances(&securities);
        opening.extend(cash.iter().map(|&(it, amount)| ((it, MAIN_CURRENCY), amount as i64)));
        let planted = deals.iter().filter(|it| it.is_optimal).map(|it| it.cost).sum();
        assert_eq!(brute_force(&deals, &mut opening), Some(planted), "seed {seed}");

        let loses_value = |place| {
            let (mut others, mut balances) = (deals.clone(), opening.clone());
            let rival = others.remove(place);
            book_deal(&mut balances, &rival, 1);
            brute_force(&others, &mut balances).is_some_and(|rest| rest + rival.cost < planted)
        };
        let mut wrong_choices = (0..deals.len()).filter(|&place| !deals[place].is_optimal);
        costly_rivals += usize::from(wrong_choices.any(loses_value));
    }
    assert!(costly_rivals > 100, "a wrong choice lost value in only {costly_rivals} cases");
}

fn generate(netting: bool) -> Whole {
    let (wave, seed) = (Some("5000:20000".into()), Some(1));
    let mut options = Peak { scale: 0.1, seconds: 6.0, wave, netting, seed, ..Peak::default() };
    Whole::of(options.generate(&ProgressBar::hidden()).unwrap())
}

/// Returns the balances once the loans are paid, and the wave's trades.
fn funded(trace: &Whole) -> (Balances, Vec<&Trade>) {
    let (mut balances, lender) = (balances(&trace.world.holdings), trace.world.party_id("lender"));
    for loan in trace.trades.iter().filter(|it| Some(it.submitter) == lender) {
        assert_eq!(loan.at_ms, 5_000.0);
        book_trade(&mut balances, loan);
    }
    (balances, trace.trades.iter().filter(|it| it.optimal.is_some()).collect())
}

fn book_trade(balances: &mut Balances, trade: &Trade) {
    trade
        .legs
        .iter()
        .for_each(|it| book(balances, (it.from, it.instrument), it.to, it.amount as i64));
}

#[test]
fn the_optimal_trades_of_a_trace_can_settle_together_on_scarce_cash_and_not_one_by_one() {
    let trace = generate(false);
    assert_eq!(trace.world.holdings.iter().map(|it| it.contracts).sum::<u32>(), 5_000_000);
    let (mut gross, wave) = funded(&trace);
    assert_eq!(wave.len(), 20_000);
    assert!(wave.iter().all(|it| it.at_ms < 5_000.0 && it.settle_by_ms == Some(65_000.0)));
    let due: u64 = wave.iter().map(|it| it.legs[1].amount).sum();
    let cash_share = trace.world.holdings.last().unwrap().amount as f64 / due as f64;
    assert!((0.15..0.25).contains(&cash_share), "{cash_share}");

    let mut optimal = Vec::from_iter(wave.into_iter().filter(|it| it.optimal == Some(true)));
    let mut net = gross.clone();
    optimal.iter().for_each(|trade| book_trade(&mut net, trade));
    assert!(net.values().all(|&balance| balance >= 0));

    let mut before = usize::MAX;
    while optimal.len() < std::mem::replace(&mut before, optimal.len()) {
        optimal.retain(|trade| {
            let is_held =
                |it: &Leg| gross.get(&(it.from, it.instrument)) >= Some(&(it.amount as i64));
            let settles = trade.legs.iter().all(is_held);
            if settles {
                book_trade(&mut gross, trade);
            }
            !settles
        });
    }
    assert!(optimal.len() > 500, "only {} were gridlocked", optimal.len());
}

#[test]
fn a_wave_survives_its_file_and_with_netting_no_optimal_trade_is_unpayable() {
    let trace = generate(true);
    let mut bytes = Vec::new();
    trace.write(&mut bytes, &ProgressBar::hidden()).unwrap();
    assert!(Whole::read(&bytes[..]).unwrap() == trace);
    for (trade, funding) in trace.trades.iter().zip(trace.funding()) {
        assert_ne!((trade.optimal, funding), (Some(true), Funding::Unpayable));
        assert_ne!((trade.optimal, funding), (None, Funding::Contingent));
    }
}

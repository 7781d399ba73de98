use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::LazyLock,
};

use indicatif::ProgressBar;

use super::{
    Peak,
    market::{CENTRAL_BANK, MAIN_CURRENCY},
};
use crate::trace::{Funding, InstrumentKind, Leg, TraceCode, Trade, digest, tests::Whole};

fn generate(mut options: Peak) -> Whole {
    options.seed.get_or_insert(1);
    Whole::of(options.generate(&ProgressBar::hidden()).unwrap())
}

fn small() -> Peak {
    Peak { scale: 0.02, seconds: 10.0, ..Peak::default() }
}

static FULL: LazyLock<Whole> =
    LazyLock::new(|| generate(Peak { seconds: 20.0, ..Peak::default() }));

/// The full scale, and smaller and odder ones under several seeds.
static OTHERS: LazyLock<Vec<Whole>> = LazyLock::new(|| {
    let shapes = [
        Peak { scale: 0.1, seconds: 10.0, ..Peak::default() },
        Peak { scale: 0.005, seconds: 30.0, ..Peak::default() },
        Peak { participants: Some(150), contracts: Some(3_000), rate: Some(400.0), ..small() },
        Peak { participants: Some(1), ..small() },
    ];
    let seeded = |shape: &Peak, seed| generate(Peak { seed: Some(seed), ..shape.clone() });
    shapes.iter().flat_map(|shape| (0..3).map(move |seed| seeded(shape, seed))).collect()
});

fn every_scale<'a>() -> impl Iterator<Item = &'a Whole> {
    OTHERS.iter().chain([&*FULL])
}

fn legs(trace: &Whole) -> impl Iterator<Item = &Leg> {
    trace.trades.iter().flat_map(|trade| &trade.legs)
}

fn is_hot(trade: &Trade) -> bool {
    trade.legs.iter().any(|leg| (leg.from, leg.instrument) == (CENTRAL_BANK, MAIN_CURRENCY))
}

fn contracts(trace: &Whole) -> impl Iterator<Item = u64> {
    trace.world.holdings.iter().map(|holding| holding.contracts.into())
}

/// A share is exact in every whole hundred, so only the last part of one can be off.
#[track_caller]
fn assert_share(trace: &Whole, count: usize, share: f64) {
    let expected = trace.trades.len() as f64 * share;
    assert!((count as f64 - expected).abs() <= 100.0 * share * (1.0 - share), "{count} {expected}");
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!((actual / expected - 1.0).abs() <= tolerance, "{actual} is not near {expected}");
}

#[test]
fn the_full_world_has_the_stated_members_and_instruments() {
    let world = &FULL.world;
    assert_eq!((world.participants().len(), world.parties().len()), (150, 600));
    let count = |kind| world.instruments().iter().filter(|it| it.kind == kind).count();
    let kinds = [InstrumentKind::Cash, InstrumentKind::Bond, InstrumentKind::Fund];
    assert_eq!(kinds.map(count), [3, 2_000, 500]);
    assert_eq!(world.instruments().iter().map(|it| it.issuer).collect::<HashSet<_>>().len(), 40);
    assert_eq!(world.parties().iter().map(|it| it.participant).collect::<HashSet<_>>().len(), 150);
}

#[test]
fn fifty_million_contracts_lie_in_positions_of_one_to_a_hundred_thousand() {
    assert_eq!(contracts(&FULL).sum::<u64>(), 50_000_000);
    assert_eq!((contracts(&FULL).min(), contracts(&FULL).max()), (Some(1), Some(100_000)));
}

#[test]
fn scale_shrinks_members_contracts_and_rate_together() {
    let tenth = generate(Peak { scale: 0.1, ..Peak::default() });
    assert_eq!((tenth.world.participants().len(), tenth.world.parties().len()), (15, 60));
    assert_eq!(contracts(&tenth).sum::<u64>(), 5_000_000);
    assert_near(tenth.trades.len() as f64, 400.0 * 60.0, 0.03);
}

#[test]
fn any_possible_number_of_contracts_is_met_exactly() {
    for wanted in [37, 38, 100, 5_000, 123_457, 560_000_000] {
        let trace = generate(Peak { contracts: Some(wanted), ..small() });
        assert_eq!(contracts(&trace).sum::<u64>(), wanted);
        assert!(contracts(&trace).all(|count| (1..=100_000).contains(&count)));
    }
}

#[test]
fn arrivals_are_poisson_at_a_rate_that_swings_by_half_about_its_mean() {
    assert_near(FULL.trades.len() as f64, 4_000.0 * 20.0, 0.015);
    let mut per_ms = vec![0.0; 20_000];
    FULL.trades.iter().for_each(|trade| per_ms[trade.at_ms as usize] += 1.0);
    let per_second = || per_ms.chunks(1_000).map(|second| second.iter().sum::<f64>());
    assert_near(per_second().fold(f64::MAX, f64::min), 2_000.0, 0.08);
    assert_near(per_second().fold(0.0, f64::max), 6_000.0, 0.05);
    // Poisson counts vary by their mean, so neighbours' squared difference is twice that.
    let scatter: f64 = per_ms.windows(2).map(|pair| (pair[0] - pair[1]).powi(2)).sum();
    assert_near(scatter, 2.0 * FULL.trades.len() as f64, 0.05);

    let odd_length = generate(Peak { rate: Some(4_000.0), seconds: 7.0, ..small() });
    assert_near(odd_length.trades.len() as f64, 28_000.0, 0.025);
}

/// The slope of log count against log rank, over the thirty most popular.
fn zipf_exponent<T: Ord>(draws: impl Iterator<Item = T>) -> f64 {
    let mut counts = BTreeMap::<T, u32>::new();
    draws.for_each(|draw| *counts.entry(draw).or_default() += 1);
    let mut counts: Vec<_> = counts.into_values().collect();
    counts.sort_unstable_by(|a, b| b.cmp(a));
    let points = || (1..=30).zip(&counts).map(|(x, &y)| (f64::from(x).ln(), f64::from(y).ln()));
    let mean_x = points().map(|(x, _)| x).sum::<f64>() / 30.0;
    let covariance: f64 = points().map(|(x, y)| (x - mean_x) * y).sum();
    -covariance / points().map(|(x, _)| (x - mean_x).powi(2)).sum::<f64>()
}

#[test]
fn parties_and_instruments_follow_zipf_with_exponent_one() {
    let sides = FULL.trades.iter().flat_map(Trade::sides).filter(|&side| side != CENTRAL_BANK);
    assert_near(zipf_exponent(sides), 1.0, 0.07);
    let instruments = legs(&FULL).map(|leg| leg.instrument);
    let securities = instruments.filter(|&it| FULL.world[it].kind != InstrumentKind::Cash);
    assert_near(zipf_exponent(securities), 1.0, 0.05);
}

#[test]
fn quantities_and_payments_are_log_normal() {
    let funding = FULL.funding();
    for leg in [0, 1] {
        let fundable = FULL.trades.iter().zip(&funding).filter(|it| *it.1 == Funding::Fundable);
        let logs: Vec<_> = fundable.map(|it| (it.0.legs[leg].amount as f64).ln()).collect();
        let mean = logs.iter().sum::<f64>() / logs.len() as f64;
        let moment = |n| logs.iter().map(|x| (x - mean).powi(n)).sum::<f64>() / logs.len() as f64;
        assert_near(moment(2).sqrt(), 1.5, 0.03);
        assert!((moment(3) / moment(2).powf(1.5)).abs() < 0.05, "skewed");
        assert_near(moment(4) / moment(2).powi(2), 3.0, 0.03);
    }
}

#[test]
fn every_size_of_trade_is_present_and_legs_average_three_and_a_half() {
    let no_hot = generate(Peak { hot: 0.0, participants: Some(150), ..small() });
    for trace in every_scale().chain([&no_hot]) {
        let parties = trace.trades.iter().map(|trade| trade.parties(&trace.world).len());
        assert_eq!(parties.collect::<BTreeSet<_>>(), (3..=8).collect());
        let sizes = trace.trades.iter().map(|trade| trade.legs.len());
        assert_eq!(sizes.collect::<BTreeSet<_>>(), (2..=8).collect());
        assert_near(legs(trace).count() as f64 / trace.trades.len() as f64, 3.5, 0.02);
    }
}

#[test]
fn every_security_is_delivered_against_a_payment() {
    for trace in every_scale() {
        let is_cash = |leg: &Leg| trace.world[leg.instrument].kind == InstrumentKind::Cash;
        for trade in &trace.trades {
            for delivery in trade.legs.iter().filter(|leg| !is_cash(leg)) {
                let pays = |leg: &Leg| (leg.from, leg.to) == (delivery.to, delivery.from);
                assert!(trade.legs.iter().any(|leg| is_cash(leg) && pays(leg)));
            }
            assert!(!trade.legs.iter().all(is_cash));
            assert!(trade.legs.iter().all(|leg| leg.from != leg.to));
        }
    }
}

#[test]
fn the_hot_share_debits_one_contract_of_the_main_cash_issuer() {
    for trace in every_scale() {
        assert_share(trace, trace.trades.iter().filter(|trade| is_hot(trade)).count(), 0.3);
        assert_eq!(trace.world[MAIN_CURRENCY].issuer, CENTRAL_BANK);
        let held = trace.world.holdings.iter().filter(|it| it.owner == CENTRAL_BANK);
        let held: Vec<_> = held.map(|it| (it.instrument, it.contracts)).collect();
        assert_eq!(held, [(MAIN_CURRENCY, 1)]);
    }
    for hot in [0.0, 0.125, 1.0] {
        let trace = generate(Peak { hot, ..small() });
        assert_share(&trace, trace.trades.iter().filter(|trade| is_hot(trade)).count(), hot);
    }
}

#[test]
fn a_quarter_are_blind_and_one_in_a_hundred_is_sent_twice() {
    for trace in every_scale() {
        assert_share(trace, trace.trades.iter().filter(|trade| trade.blind).count(), 0.25);
        assert_share(trace, trace.sends.len() - trace.trades.len(), 0.01);
    }
}

#[test]
fn two_in_a_hundred_are_unpayable_and_all_the_rest_fundable() {
    for trace in every_scale() {
        let funding = trace.funding();
        assert_share(trace, funding.iter().filter(|&&it| it == Funding::Unpayable).count(), 0.02);
        assert!(!funding.contains(&Funding::Contingent));
    }
}

#[test]
fn every_memo_is_a_unique_canary_of_32_characters() {
    assert!(legs(&FULL).all(|leg| leg.memo.len() == 32));
    let distinct: HashSet<_> = legs(&FULL).map(|leg| &leg.memo).collect();
    assert_eq!(distinct.len(), legs(&FULL).count());
}

#[test]
fn a_generated_trace_survives_its_file() {
    // Large enough to be read in several blocks.
    let faulty = Peak { random_faults: true, replicas: 2, rate: Some(4_000.0), ..small() };
    let trace = generate(faulty);
    let mut bytes = Vec::new();
    trace.write(&mut bytes, &ProgressBar::hidden()).unwrap();
    assert!(Whole::read(&bytes[..]).unwrap() == trace);
}

#[test]
fn a_seed_fixes_the_trace_and_each_run_takes_a_new_one() {
    let (mut first, mut second) = (small(), small());
    let trace = Whole::of(first.generate(&ProgressBar::hidden()).unwrap());
    assert!(trace != Whole::of(second.generate(&ProgressBar::hidden()).unwrap()));
    assert!(trace == generate(Peak { seed: first.seed, ..small() }));
    assert!(trace.trades == generate(Peak { random_faults: true, ..first }).trades);
}

/// Figures from different commits can be compared only as long as this holds.
#[test]
fn a_seed_gives_the_trace_that_it_always_has() {
    let bursts = vec!["7000:300".into(), "0:50".into()];
    let odd = Peak { contracts: Some(500), replicas: 2, bursts, ..small() };
    let instructed =
        Peak { blind: 1.0, settle_within_ms: Some(3_000.0), random_faults: true, ..small() };
    let full = Peak { seconds: 2.0, ..Peak::default() };
    let digests = [small(), odd, instructed, full].map(|options| {
        let mut bytes = Vec::new();
        generate(options).write(&mut bytes, &ProgressBar::hidden()).unwrap();
        format!("{:032x}", u128::from_be_bytes(digest(&bytes)))
    });
    assert_eq!(
        digests,
        [
            "ccc159b66fe5a335d3aac612796691c1",
            "acd6a1552bd9801c156dce53a05b3401",
            "f8c72e6982d64a15cf0f976131619c10",
            "460eed0951accbc01a76c76897f38976"
        ]
    );
}

#[test]
fn faults_that_were_asked_for_come_in_order_of_time() {
    let faults = ["900:wipe:p001/1:50", "20:pause:mediators:7.5"].map(String::from).to_vec();
    let trace = generate(Peak { faults, replicas: 2, ..small() });
    let spelled = trace.faults.iter().map(|it| {
        format!(
            "{} {} {} {}",
            it.at_ms,
            it.action.as_str(),
            it.target.name(&trace.world),
            it.for_ms
        )
    });
    assert_eq!(spelled.collect::<Vec<_>>(), ["20 pause mediators 7.5", "900 wipe p001/1 50"]);
}

#[test]
fn a_burst_adds_funded_trades_of_the_same_mix_at_one_instant() {
    let trace = generate(Peak { bursts: vec!["7000:3000".into(), "0:500".into()], ..small() });
    let due_at = |at_ms| trace.trades.iter().filter(|trade| trade.at_ms == at_ms).count();
    assert_eq!((due_at(0.0), due_at(7_000.0)), (500, 3_000));
    assert_eq!(trace.trades.len(), generate(small()).trades.len() + 3_500);

    let funding = trace.funding();
    assert_share(&trace, funding.iter().filter(|&&it| it != Funding::Fundable).count(), 0.02);
    assert_share(&trace, trace.trades.iter().filter(|trade| is_hot(trade)).count(), 0.3);
    assert_share(&trace, trace.trades.iter().filter(|trade| trade.blind).count(), 0.25);
    let mut bytes = Vec::new();
    trace.write(&mut bytes, &ProgressBar::hidden()).unwrap();
    assert!(Whole::read(&bytes[..]).unwrap() == trace);
}

#[test]
fn a_counterparty_owns_nothing_and_each_of_its_deliveries_waits_for_a_receipt() {
    for counterparty_cash in [false, true] {
        let (rate, bursts) = (Some(1_000.0), vec!["2000:3000/s:1000".into(), "7000:1000".into()]);
        let trace =
            generate(Peak { counterparty: true, counterparty_cash, rate, bursts, ..small() });
        let ccp = trace.world.party_id("ccp").unwrap();
        let held = trace.world.holdings.iter().filter(|it| it.owner == ccp).map(|it| it.instrument);
        assert!(held.eq(counterparty_cash.then_some(MAIN_CURRENCY)));
        assert_near(trace.trades.len() as f64, 14_000.0, 0.03);

        let (mut classes, sides) = (BTreeMap::new(), if counterparty_cash { 2 } else { 3 });
        for (trade, funding) in trace.trades.iter().zip(trace.funding()) {
            assert!(trade.blind && trade.settle_by_ms.is_some());
            assert!(trade.sides().contains(&ccp) && trade.sides().len() == sides);
            let is_delivery = trade.legs[0].from == ccp;
            let funded = if is_delivery { Funding::AfterReceipts } else { Funding::Fundable };
            assert!([funded, Funding::Unpayable].contains(&funding));
            *classes.entry((is_delivery, funding == funded)).or_insert(0) += 1;
        }
        assert_eq!(classes[&(true, true)], classes[&(false, true)]);
        assert_near(f64::from(classes[&(true, false)]), 0.01 * trace.trades.len() as f64, 0.02);
    }
}

#[test]
fn a_wide_market_has_a_steady_head_and_a_long_tail_that_moves() {
    let (parties, instruments, rate) = (Some(20_000), 200_000, Some(100.0));
    let trace = generate(Peak { parties, instruments, rate, seconds: 300.0, ..small() });
    let world = &trace.world;
    assert_eq!((world.parties().len(), world.instruments().len()), (20_000, 200_003));
    assert_eq!(contracts(&trace).sum::<u64>(), 1_000_000);
    assert!(world.holdings.iter().map(|it| it.instrument).collect::<HashSet<_>>().len() > 199_000);

    let (early, late) = (&trace.trades[..2_000], &trace.trades[trace.trades.len() - 2_000..]);
    type Place = fn(&Trade) -> u32;
    let tails: [(Place, u32, u32); 2] =
        [(|it| it.legs[0].instrument.0, 2_503, 200_000), (|it| it.submitter.0, 12, 20_000)];
    for (place, head, count) in tails {
        let [early, late] = [early, late].map(|trades| {
            let mut in_tail = Vec::from_iter(trades.iter().map(place).filter(|&it| it >= head));
            in_tail.sort_unstable();
            in_tail
        });
        assert!(early.len() > 500);
        assert_near(late.len() as f64, early.len() as f64, 0.15);
        assert!(late[late.len() / 2] > early[early.len() / 2] + count / 3);
    }
}

#[test]
fn members_that_are_down_hold_cash_and_are_in_no_trade_or_fault() {
    let (faults, participants) = (vec!["0:pause:busiest:1".into()], Some(4));
    let faulty = Peak { faults, participants, random_faults: true, seconds: 300.0, ..small() };
    let trace = generate(Peak { down: 2, rate: Some(5.0), ..faulty });
    let (world, down) = (&trace.world, &trace.world.down);
    assert_eq!((world.participants().len(), down.len()), (6, 2));
    assert!(
        down.is_disjoint(&trace.faults.iter().filter_map(|it| it.target.participant()).collect())
    );
    let holders = world.holdings.iter().map(|it| world[it.owner].participant);
    assert!(down.is_subset(&holders.collect()));
    assert!(down.is_disjoint(&trace.trades.iter().flat_map(|it| it.hosts(world)).collect()));
}

#[test]
fn the_busiest_participant_hosts_no_issuer_or_in_a_small_world_none_of_cash() {
    let busiest = |participants| {
        let (faults, participants) = (vec!["0:pause:busiest:1".into()], Some(participants));
        let trace = generate(Peak { faults, participants, rate: Some(1_000.0), ..small() });
        trace.faults[0].target.name(&trace.world)
    };
    // p001 is in more trades, for its euros. Of 15 participants, every one hosts a registrar.
    assert_eq!([150, 15].map(busiest), ["p004", "p004"]);
}

#[test]
fn random_faults_cover_every_kind_and_role_and_overlap() {
    for seed in (0..5).map(Some) {
        let long = Peak { seconds: 1_800.0, rate: Some(0.1), replicas: 2, seed, ..small() };
        let faults = generate(Peak { random_faults: true, ..long }).faults.clone();
        let pairs = faults.iter().map(|it| (it.action, std::mem::discriminant(&it.target)));
        assert_eq!(pairs.collect::<HashSet<_>>().len(), 7 * 5 + 3 * 3);
        assert!(faults.windows(2).any(|pair| pair[1].at_ms < pair[0].at_ms + pair[0].for_ms));
    }
}

#[test]
fn impossible_options_are_refused() {
    let cases = [
        Peak { scale: 0.0, ..small() },
        Peak { scale: f64::NAN, ..small() },
        Peak { participants: Some(0), ..small() },
        Peak { contracts: Some(36), ..small() },
        Peak { contracts: Some(u64::MAX), ..small() },
        Peak { rate: Some(f64::INFINITY), ..small() },
        Peak { hot: 30.0, ..small() },
        Peak { seconds: 0.0, ..small() },
        Peak { replicas: 0, ..small() },
        Peak { bursts: vec!["5000".into()], ..small() },
        Peak { bursts: vec!["10000:1".into()], ..small() },
        Peak { bursts: vec!["NaN:1".into()], ..small() },
        Peak { bursts: vec!["0:4000000000".into()], ..small() },
        Peak { faults: vec!["0:pause:busiest:1".into()], participants: Some(3), ..small() },
        Peak { bursts: vec!["9000:100/s:1001".into()], ..small() },
        Peak { bursts: vec!["0:100:1000".into()], ..small() },
        Peak { bursts: vec!["0:4000000000/s:9000".into()], ..small() },
        Peak { parties: Some(11), ..small() },
        Peak { parties: Some(20), participants: Some(21), ..small() },
        Peak { parties: Some(u32::MAX), ..small() },
        Peak { instruments: 0, ..small() },
        Peak { instruments: u32::MAX, ..small() },
        Peak { wave: Some("5000".into()), ..small() },
        Peak { wave: Some("10000:500".into()), ..small() },
        Peak { wave: Some("5000:199".into()), ..small() },
        Peak { wave: Some("5000:500:0".into()), ..small() },
        Peak { wave: Some("5000:500".into()), contracts: Some(100), ..small() },
        Peak { down: 1_000, ..small() },
        Peak { faults: vec!["soon:pause:p001".into()], ..small() },
    ];
    for mut options in cases {
        let code = options.generate(&ProgressBar::hidden()).err().map(|error| error.code);
        assert_eq!(code, Some(TraceCode::BadOptions), "{options:?}");
    }
}

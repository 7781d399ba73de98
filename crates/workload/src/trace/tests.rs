mod controls;

use std::io::Write;

use flate2::{Compression, write::GzEncoder};
use indicatif::ProgressBar;
use proptest::prelude::*;

use super::{Funding::*, *};
use crate::spill::Scratch;

const WORLD: &str = r#"{"type":"participant","name":"p001"}
{"type":"participant","name":"p002","replicas":2}
{"type":"instrument","name":"EUR","kind":"cash","issuer":"cb"}
{"type":"instrument","name":"XS1","kind":"bond","issuer":"cb"}
{"type":"party","name":"a","participant":"p001"}
{"type":"party","name":"b","participant":"p002"}
{"type":"party","name":"c","participant":"p002"}
{"type":"party","name":"cb","participant":"p001"}
{"type":"holding","owner":"a","instrument":"EUR","amount":100,"contracts":7}
{"type":"holding","owner":"cb","instrument":"EUR","amount":1000,"contracts":1}
{"type":"lot","label":"L1","owner":"b","instrument":"XS1","amount":5}
"#;
const FIRST_EVENT_LINE: u64 = 12;

/// A short trace with all of its trades in memory.
pub struct Whole {
    trace: Trace,
    pub trades: Vec<Trade>,
    /// Each with its time and its place in `trades`.
    pub sends: Vec<(f64, usize)>,
}

impl Whole {
    pub fn read(bytes: &[u8]) -> Result<Self, TraceError> {
        Trace::read(bytes).map(Self::of)
    }

    pub fn of(trace: Trace) -> Self {
        let (indices, trades): (Vec<_>, Vec<_>) = trace.trades().unzip();
        let send = |due: Due| {
            let place = indices.binary_search(&due.index).unwrap();
            assert_eq!((&due.trade, trace.find(&due.trade.id)), (&trades[place], Some(due.index)));
            (due.at_ms, place)
        };
        let sends: Vec<_> = trace.sends().map(send).collect();
        assert_eq!(trace.trade_count, trades.len());
        assert_eq!(trace.length_ms, sends.last().map_or(0.0, |last| last.0));
        Self { trace, trades, sends }
    }

    pub fn funding(&self) -> Vec<Funding> {
        let funds = Funds::of(self, &Scratch::default());
        self.trace.trades().map(|(index, trade)| funds.funding(index, &trade)).collect()
    }
}

impl std::ops::Deref for Whole {
    type Target = Trace;

    fn deref(&self) -> &Trace {
        &self.trace
    }
}

impl PartialEq for Whole {
    fn eq(&self, other: &Self) -> bool {
        (&self.world, &self.trades, &self.sends, &self.faults)
            == (&other.world, &other.trades, &other.sends, &other.faults)
    }
}

impl std::fmt::Debug for Whole {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (&self.trades, &self.sends, &self.faults).fmt(formatter)
    }
}

fn read(events: &str) -> Result<Whole, TraceError> {
    Whole::read(format!("{WORLD}{events}").as_bytes())
}

/// A leg is written `FROM TO AMOUNT` for euros, or `FROM TO LOT`.
fn trade(id: &str, legs: &str) -> String {
    let legs = legs.split(", ").map(|leg| {
        let [from, to, what] = leg.split(' ').collect::<Vec<_>>()[..] else { panic!("{leg}") };
        match what.parse::<u64>() {
            Ok(_) => {
                format!(r#"{{"from":"{from}","to":"{to}","instrument":"EUR","amount":{what}}}"#)
            }
            Err(_) => format!(r#"{{"from":"{from}","to":"{to}","lot":"{what}"}}"#),
        }
    });
    let legs = legs.collect::<Vec<_>>().join(",");
    format!(r#"{{"type":"trade","at_ms":5,"id":"{id}","submitter":"a","legs":[{legs}]}}"#) + "\n"
}

fn trace_of(trades: &[impl AsRef<str>]) -> Whole {
    let lines = trades.iter().enumerate().map(|(n, legs)| trade(&format!("t{n}"), legs.as_ref()));
    read(&lines.collect::<String>()).unwrap()
}

fn fault(action: &str, node: &str) -> String {
    format!(r#"{{"type":"fault","at_ms":5,"do":"{action}","node":"{node}","for_ms":9}}"#) + "\n"
}

fn written(trace: &Trace) -> Vec<u8> {
    let mut bytes = Vec::new();
    trace.write(&mut bytes, &ProgressBar::hidden()).unwrap();
    bytes
}

#[test]
fn every_kind_of_line_is_understood_and_written_back() {
    let blind = r#"{"type":"trade","at_ms":12.5,"id":"t.2","submitter":"c","blind":true,"later":1,
        "legs":[{"from":"a","to":"b","instrument":"EUR","amount":9,"memo":"say \"é\""}]}"#;
    let first = trade("t1", "a b 98, b a L1");
    let events = [&first, "\r\n", &fault("wipe", "p002/1"), &first, &blind.replace('\n', "")];
    let trace = read(&events.concat()).unwrap();

    let world = &trace.world;
    let [lot_leg, memo_leg] = [&trace.trades[0].legs[1], &trace.trades[1].legs[0]];
    assert_eq!((&*world[lot_leg.instrument].name, lot_leg.amount), ("XS1", 5));
    assert_eq!(&*memo_leg.memo, "say \"é\"");
    assert_eq!((trace.trades[0].blind, trace.trades[1].blind), (false, true));
    assert_eq!(trace.trades[1].parties(world).len(), 4);
    assert_eq!(trace.sends, [(5.0, 0), (5.0, 0), (12.5, 1)]);
    let target = Target::Replica(world.participant_id("p002").unwrap(), 1);
    let severity = Severity::default();
    assert_eq!(
        trace.faults,
        [Fault { at_ms: 5.0, action: Action::Wipe, target, for_ms: 9.0, severity }]
    );
    assert_eq!(Whole::read(&written(&trace)[..]).unwrap(), trace);
}

#[test]
fn the_examples_in_the_documentation_make_a_trace() {
    let page = include_str!("../../../../docs/develop/traces.md");
    let lines: Vec<_> = page.lines().filter(|line| line.starts_with('{')).collect();
    let trace = Whole::read(lines.join("\n").as_bytes()).unwrap();
    assert_eq!((trace.funding(), trace.faults.len()), (vec![Fundable], 1));
}

#[test]
fn a_gzipped_trace_reads_the_same_and_a_truncated_one_is_refused() {
    let trace = trace_of(&["a b 1", "a c 2"]);
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(&written(&trace)).unwrap();
    let gzipped = encoder.finish().unwrap();
    assert_eq!(Whole::read(&gzipped[..]).unwrap(), trace);
    let truncated = Whole::read(&gzipped[..gzipped.len() - 20]);
    assert_eq!(truncated.unwrap_err().code, TraceCode::Unreadable);
}

#[test]
fn a_trace_reads_the_same_however_an_editor_has_saved_it() {
    let trace = trace_of(&["a b 1", "a c 2"]);
    let marked = format!("\u{feff}{}", String::from_utf8(written(&trace)).unwrap());
    let utf16 = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [marked.as_bytes(), &utf16] {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        encoder.write_all(bytes).unwrap();
        assert_eq!(Whole::read(bytes).unwrap(), trace);
        assert_eq!(Whole::read(&encoder.finish().unwrap()).unwrap(), trace);
    }
}

#[test]
fn a_broken_line_is_refused_with_its_code_and_number() {
    use TraceCode::*;
    let good = trade("t1", "a b 1");
    let holding = r#"{"type":"holding","owner":"a","instrument":"EUR","amount":3,"contracts":1}"#;
    let down = r#"{"type":"participant","name":"p003","down":true}"#;
    let long_memo = format!(r#""amount":1,"memo":"{}""#, "m".repeat(MAX_MEMO_BYTES + 1));
    let cases = [
        (Malformed, "{\"type\":\"trade\"".to_owned()),
        (Malformed, r#"{"type":"swap"}"#.into()),
        (Malformed, good.replace(r#""id":"t1","#, "")),
        (Malformed, good.replace(r#""amount":1"#, r#""amount":-1"#)),
        (Malformed, good.replace(r#""amount":1"#, r#""amount":1,"amount":2"#)),
        (Malformed, " ".repeat(3 << 20)),
        (BadName, trade("t 1", "a b 1")),
        (BadName, r#"{"type":"party","name":"Bank","participant":"p001"}"#.into()),
        (DuplicateName, r#"{"type":"party","name":"a","participant":"p002"}"#.into()),
        (DuplicateName, r#"{"type":"participant","name":"mediator"}"#.into()),
        (UnknownName, trade("t1", "a nobody 1")),
        (UnknownName, trade("t1", "b a L2")),
        (UnknownName, holding.replace("EUR", "USD")),
        (BadAmount, trade("t1", "a b 0")),
        (BadAmount, trade("t1", &format!("a b {}", MAX_AMOUNT + 1))),
        (BadAmount, holding.replace(":1}", ":4}")),
        (BadAmount, holding.replace(":3", &format!(":{MAX_AMOUNT}"))),
        (BadLeg, trade("t1", &["a b 1"; MAX_LEGS + 1].join(", "))),
        (BadLeg, good.replace(r#""amount":1"#, r#""amount":1,"lot":"L1""#)),
        (BadLeg, good.replace(r#""amount":1"#, &long_memo)),
        (BadFault, fault("explode", "p001")),
        (BadFault, fault("wipe", "sequencers")),
        (BadFault, fault("kill", "p003")),
        (BadFault, format!("{down}\n{}", fault("kill", "p003"))),
        (BadFault, fault("wipe", "site/0")),
        (BadFault, fault("kill", "p002/2")),
        (BadFault, fault("kill", "p001").replace(":9", ":-9")),
        (OutOfOrder, good.clone() + &fault("kill", "all").replace(":5", ":4")),
        (OutOfOrder, good.clone() + holding),
        (IdReused, good.clone() + &trade("t1", "a b 2")),
    ];
    for (code, events) in cases {
        let error = read(&events).unwrap_err();
        let last_line = FIRST_EVENT_LINE + events.lines().count() as u64 - 1;
        assert_eq!((error.code, error.line), (code, Some(last_line)), "{error}");
    }
    assert_eq!(Whole::read(&b""[..]).unwrap_err().code, Malformed);
    assert_eq!(
        Trace::load("no/such/trace".as_ref(), &Scratch::default()).err().unwrap().code,
        Unreadable
    );
}

#[test]
fn an_id_is_known_again_however_long_ago_it_came() {
    let many: String = (0..500).map(|n| trade(&format!("t{n}"), "a b 1")).collect();
    let later = |legs| trade("t3", legs).replace(":5,", ":9,");
    let trace = read(&(many.clone() + &later("a b 1"))).unwrap();
    assert_eq!((trace.trades.len(), trace.sends.last()), (500, Some(&(9.0, 3))));
    assert_eq!((trace.find("t0"), trace.find("t500")), (Some(TradeIndex(0)), None));
    let error = read(&(many + &later("a b 2"))).unwrap_err();
    assert_eq!((error.code, error.line), (TraceCode::IdReused, Some(FIRST_EVENT_LINE + 500)));
}

#[test]
fn proceeds_fund_a_chain_that_is_longer_than_what_may_wait_in_memory() {
    let growing = (0..30).map(|n| format!("b c {0}, b b {0}", 1 << (n % 9))).rev();
    let trace = trace_of(&Vec::from_iter(growing.chain(["a b 2".to_owned()])));
    assert!(!trace.funding().contains(&Unpayable));
}

#[test]
fn trades_that_together_exceed_a_holding_are_not_fundable() {
    assert_eq!(trace_of(&["a b 60", "a c 40"]).funding(), [Fundable, Fundable]);
    assert_eq!(trace_of(&["a b 60", "a c 41"]).funding(), [Contingent, Contingent]);
}

#[test]
fn an_unpayable_trade_does_not_spoil_the_others_on_its_positions() {
    let trace = trace_of(&["a b 100", "a b 101", "a c 50, c b 7"]);
    assert_eq!(trace.funding(), [Fundable, Unpayable, Unpayable]);
}

#[test]
fn spending_proceeds_depends_on_the_order_even_if_they_come_first() {
    let trace = trace_of(&["c a 20", "a b 100", "b c 80", "c cb 81"]);
    assert_eq!(trace.funding(), [Contingent, Fundable, Contingent, Unpayable]);
}

#[test]
fn money_cannot_be_conjured_by_a_circle_or_within_one_trade() {
    assert_eq!(trace_of(&["b c 5", "c b 5", "a b 9, b c 9"]).funding(), [Unpayable; 3]);
    let going_round = trace_of(&["cb a 1000", "a cb 1000", "cb a 1000", "a b 1101"]);
    assert_eq!(going_round.funding()[3], Unpayable);
}

#[test]
fn a_retry_is_not_a_second_debit() {
    assert_eq!(read(&trade("t1", "a b 100").repeat(2)).unwrap().funding(), [Fundable]);
}

#[test]
fn a_contested_lot_has_no_sure_winner_and_only_one_bid_is_ever_paid() {
    let bid = "b a L1, a b 70";
    assert_eq!(trace_of(&[bid, bid, "a c 30"]).funding(), [Contingent, Contingent, Fundable]);
    let hopeless_rivals = [bid, "b c L1, c b 1", "a c L1", "b a L1, b c L1"];
    assert_eq!(trace_of(&hopeless_rivals).funding(), [Fundable, Unpayable, Unpayable, Unpayable]);
}

/// Tries every ordering, and notes for each trade whether it ever commits and ever aborts.
fn explore(trace: &Whole, left: &[usize], held: ([u64; 4], bool), seen: &mut [[bool; 2]]) {
    for &next in left {
        let (mut euros, mut has_lot) = held;
        let legs = &trace.trades[next].legs;
        let pays = legs.iter().all(|leg| match leg.lot {
            Some(_) => trace.world[leg.from].name == "b" && std::mem::take(&mut has_lot),
            None => {
                let rest = euros[leg.from.index()].checked_sub(leg.amount);
                rest.map(|rest| euros[leg.from.index()] = rest).is_some()
            }
        });
        for leg in legs.iter().filter(|leg| leg.lot.is_none()) {
            euros[leg.to.index()] += leg.amount;
        }
        seen[next][usize::from(pays)] = true;
        let others: Vec<_> = left.iter().copied().filter(|&other| other != next).collect();
        explore(trace, &others, if pays { (euros, has_lot) } else { held }, seen);
    }
}

fn any_trade() -> impl Strategy<Value = String> {
    let leg = "(a|a|a|b|c|cb) (a|b|c|cb) ([1-9]0|1[0-2]0|[5-9]00)|(a|b|b|b) (a|c) L1";
    prop::collection::vec(leg, 1..3).prop_map(|legs| legs.join(", "))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn no_ordering_contradicts_funding(trades in prop::collection::vec(any_trade(), 1..7)) {
        let trace = trace_of(&trades);
        let mut seen = vec![[false; 2]; trades.len()];
        explore(&trace, &Vec::from_iter(0..trades.len()), ([100, 0, 0, 1000], true), &mut seen);
        for (funding, [ever_aborts, ever_commits]) in trace.funding().into_iter().zip(seen) {
            prop_assert!(!(funding == Fundable && ever_aborts));
            prop_assert!(!(funding == Unpayable && ever_commits));
        }
    }

    #[test]
    fn no_damaged_byte_crashes_the_reader(place: prop::sample::Index, byte: u8) {
        let text = [WORLD, &trade("t1", "a b 9, b a L1"), &fault("cut", "p002/1")].concat();
        let mut bytes = text.into_bytes();
        *place.get_mut(&mut bytes) = byte;
        if let Err(error) = Whole::read(&bytes[..]) {
            prop_assert!(error.line.is_some());
        }
    }
}

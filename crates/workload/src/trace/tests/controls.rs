//! Trades that wait, and the controls on them.

use super::*;

/// A blind trade that is due at `at_ms`, and has these further fields.
fn blind(at_ms: u32, legs: &str, fields: &str) -> String {
    trade("ID", legs).replace(":5,\"id", &format!(r#":{at_ms},"blind":true,{fields},"id"#))
}

fn waiting(at_ms: u32, by_ms: u32, legs: &str) -> String {
    blind(at_ms, legs, &format!(r#""settle_by_ms":{by_ms}"#))
}

fn numbered(lines: &[String]) -> Whole {
    let lines = lines.iter().enumerate().map(|(n, line)| line.replace("ID", &format!("t{n}")));
    read(&lines.collect::<String>()).unwrap()
}

fn funding(lines: &[String]) -> Vec<Funding> {
    numbered(lines).funding()
}

const AGENT: &str = "{\"type\":\"participant\",\"name\":\"p003\",\"netting_agent\":true}\n";

#[test]
fn each_control_is_written_back() {
    let controls = [
        ("net_funding", "true"),
        ("settle_from_ms", "7.5"),
        ("priority", "\"low\""),
        ("netting", "true"),
        ("submit_at_ms", "7.5"),
    ];
    let trades = controls.map(|(field, value)| {
        (field, blind(5, "a b 1", &format!(r#""settle_by_ms":9,"{field}":{value}"#)))
    });
    for (_, line) in trades.iter().chain([&("netting_agent", AGENT.to_owned())]) {
        let trace = read(line).unwrap();
        assert_eq!(Whole::read(&written(&trace)).unwrap(), trace);
    }
    for (_, line) in trades {
        assert_eq!(read(&(line + &waiting(5, 9, "a b 1"))).unwrap_err().code, TraceCode::IdReused);
    }
    let unset = blind(5, "a b 1", r#""netting":false,"net_funding":false,"optimal":false"#);
    let trace = read(&(AGENT.replace("netting_agent", "down") + &unset)).unwrap();
    assert_eq!(trace.world.down.len(), 1);
    assert_eq!(Whole::read(&written(&trace)).unwrap(), trace);
}

#[test]
fn only_a_delivery_to_its_submitter_can_be_offered() {
    let offered = |legs| read(&blind(5, legs, r#""settle_by_ms":9,"offers":true"#));
    let trace = offered("b a 1").unwrap();
    assert_eq!(Whole::read(&written(&trace)).unwrap(), trace);
    for legs in ["a b 1", "b a 1, a b 2", "b a 1, a c 2"] {
        assert_eq!(offered(legs).unwrap_err().code, TraceCode::BadLeg, "{legs}");
    }
}

#[test]
fn a_control_that_cannot_be_meant_is_refused() {
    let fields = [
        r#""netting":true"#,
        r#""priority":"high""#,
        r#""settle_from_ms":7"#,
        r#""settle_by_ms":9,"priority":"urgent""#,
        r#""settle_by_ms":9,"settle_from_ms":9"#,
        r#""settle_by_ms":9,"settle_from_ms":-1"#,
        r#""settle_by_ms":9,"submit_at_ms":4"#,
        r#""settle_by_ms":9,"submit_at_ms":9"#,
        r#""offers":true"#,
        r#""net_funding":1"#,
        r#""net_funding":true,"net_funding":false"#,
    ];
    let two_agents = AGENT.to_owned() + &AGENT.replace("p003", "p004");
    for events in fields.map(|fields| blind(5, "a b 1", fields)).iter().chain([&two_agents]) {
        assert_eq!(read(events).unwrap_err().code, TraceCode::Malformed, "{events}");
    }
}

#[test]
fn a_chain_that_waits_is_funded_only_by_receipts_that_come_before_its_deadlines() {
    let chain =
        |by_ms| [waiting(1, 99, "c cb 60"), waiting(2, by_ms, "b c 60"), waiting(8, 99, "a b 60")];
    assert_eq!(funding(&chain(9)), [AfterReceipts, AfterReceipts, Fundable]);
    assert_eq!(funding(&chain(8)), [Contingent, Contingent, Fundable]);
}

#[test]
fn no_delivery_is_sure_of_a_receipt_that_another_wants_too() {
    let rivals = [waiting(1, 99, "a b 60"), waiting(2, 99, "b c 60"), waiting(3, 99, "b cb 1")];
    assert_eq!(funding(&rivals), [Fundable, Contingent, Contingent]);
}

#[test]
fn a_dated_receipt_funds_nothing_before_its_date() {
    let dated = blind(1, "a b 60", r#""settle_from_ms":50,"settle_by_ms":99"#);
    assert_eq!(funding(&[dated.clone(), waiting(2, 50, "b c 60")]), [Fundable, Contingent]);
    assert_eq!(funding(&[dated, waiting(2, 51, "b c 60")]), [Fundable, AfterReceipts]);
}

#[test]
fn net_funding_needs_only_the_difference() {
    let net = |legs| funding(&[blind(5, legs, r#""net_funding":true"#)]);
    assert_eq!(net("a b 9, b c 9"), [Fundable]);
    assert_eq!(net("a b 9, b c 10"), [Unpayable]);
}

#[test]
fn a_netted_ring_is_payable_and_a_netted_chain_from_nothing_is_not() {
    let netted = |legs| blind(5, legs, r#""settle_by_ms":9,"netting":true"#);
    assert_eq!(funding(&["b c 5000", "c b 5000"].map(netted)), [Contingent; 2]);
    let chain = ["b c 500", "c a 500", "a cb 500", "a cb 100"].map(netted);
    assert_eq!(funding(&chain), [Unpayable, Unpayable, Unpayable, Fundable]);
}

#[test]
fn an_unpayable_trade_of_high_priority_holds_up_the_others_on_its_holding() {
    for (priority, other) in [("high", Contingent), ("normal", Fundable)] {
        let first = blind(5, "a b 101", &format!(r#""settle_by_ms":9,"priority":"{priority}""#));
        assert_eq!(funding(&[first, waiting(6, 9, "a c 1")]), [Unpayable, other]);
    }
}

/// Returns the balances after these trades have settled as one, unless that overdraws somebody.
fn after(trades: &[&Trade], mut euros: [i64; 4]) -> Option<[i64; 4]> {
    let legs = || trades.iter().flat_map(|trade| &trade.legs);
    legs().for_each(|leg| euros[leg.from.index()] -= leg.amount as i64);
    let is_covered =
        trades.len() > 1 || trades[0].controls.net_funding || euros.iter().all(|&it| it >= 0);
    legs().for_each(|leg| euros[leg.to.index()] += leg.amount as i64);
    (is_covered && euros.iter().all(|&it| it >= 0)).then_some(euros)
}

/// Tries every order in which open trades could settle, alone or netted, before the clock moves on.
/// `left` has a bit for each trade that has not settled. Returns the trades that are ever left at the
/// end, and those that ever settle.
fn explore_waiting(trades: &[Trade], now_ms: f64, left: u32, euros: [i64; 4]) -> (u32, u32) {
    if now_ms > 8.0 {
        return (left, !left);
    }
    let is_open = |it: &&Trade| it.earliest_ms() <= now_ms && Some(now_ms) < it.settle_by_ms;
    let (mut ends, mut must_go_on) = (Vec::new(), false);
    for set in (1..=left).filter(|set| set & !left == 0) {
        let batch =
            Vec::from_iter((0..trades.len()).filter(|it| set >> it & 1 == 1).map(|it| &trades[it]));
        let is_allowed = batch.len() == 1 || batch.iter().all(|it| it.controls.netting);
        if is_allowed
            && batch.iter().all(is_open)
            && let Some(euros) = after(&batch, euros)
        {
            must_go_on |= batch.len() == 1;
            ends.push(explore_waiting(trades, now_ms, left & !set, euros));
        }
    }
    ends.extend((!must_go_on).then(|| explore_waiting(trades, now_ms + 1.0, left, euros)));
    ends.into_iter().fold((0, 0), |all, end| (all.0 | end.0, all.1 | end.1))
}

fn any_waiting_trade() -> impl Strategy<Value = (u32, String)> {
    let legs = prop::collection::vec("(a|b|b|c|cb) (a|b|b|c) (3|3|6|9)0", 1..3);
    let times = (0..3_u32, 0..2_u32, 1..5_u32);
    (times, legs, any::<[bool; 2]>()).prop_map(|((at, delay, open), legs, [net, netting])| {
        let (from, by) = (at + delay, at + delay + open);
        let fields = format!(
            r#""settle_from_ms":{from},"settle_by_ms":{by},"net_funding":{net},"netting":{netting}"#
        );
        (at, blind(at, &legs.join(", "), &fields))
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn no_order_of_waiting_trades_contradicts_funding(
        mut lines in prop::collection::vec(any_waiting_trade(), 1..6)
    ) {
        lines.sort();
        let trace = numbered(&Vec::from_iter(lines.into_iter().map(|line| line.1)));
        let all = (1 << trace.trades.len()) - 1;
        let (ever_left, ever_settled) = explore_waiting(&trace.trades, 0.0, all, [100, 0, 0, 1000]);
        for (place, funding) in trace.funding().into_iter().enumerate() {
            match funding {
                Fundable | AfterReceipts => prop_assert_eq!(ever_left >> place & 1, 0),
                Unpayable => prop_assert_eq!(ever_settled >> place & 1, 0),
                Contingent => {}
            }
        }
    }
}

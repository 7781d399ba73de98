//! The quotas that a trace's busy members need, by the rule in docs/operate/sizing.md.

use std::collections::BTreeMap;

use cluster::Quota;

use crate::trace::{Leg, Trace, Trade, World};

const BYTES_PER_TRADE: u64 = 4_000;
/// For each of a leg's sender, receiver, issuer and coordinator, beside its memo.
const BYTES_PER_COPY_OF_A_LEG: u64 = 250;
const COPIES_OF_A_LEG: u64 = 4;
const HEADROOM: f64 = 2.0;

/// By name, for the participants for which the default's rate is too low.
pub fn needed_by(trace: &Trace) -> BTreeMap<String, Quota> {
    let world = &trace.world;
    let mut sent = vec![0; world.participants().len()];
    trace.trades().for_each(|(_, trade)| count(&trade, world, &mut sent));
    let span_s = (trace.length_ms / 1e3).max(1.0);
    let quotas = world.participants().iter().zip(sent).filter_map(|(participant, bytes)| {
        Some((participant.name.clone(), quota_for(bytes as f64 / span_s)?))
    });
    quotas.collect()
}

/// The submitter sends the whole trade, and each side that instructs sends its own legs as well.
fn count(trade: &Trade, world: &World, sent: &mut [u64]) {
    let bytes = |is_sent: &dyn Fn(&Leg) -> bool| {
        let legs = trade.legs.iter().filter(|it| is_sent(it));
        let copies: u64 = legs.map(|it| BYTES_PER_COPY_OF_A_LEG + it.memo.len() as u64).sum();
        BYTES_PER_TRADE + COPIES_OF_A_LEG * copies
    };
    sent[world[trade.submitter].participant.index()] += bytes(&|_| true);
    for side in trade.sides().into_iter().filter(|_| trade.blind) {
        sent[world[side].participant.index()] += bytes(&|leg| leg.from == side || leg.to == side);
    }
}

fn quota_for(mean_bytes_per_s: f64) -> Option<Quota> {
    let (usual, bytes_per_s) = (Quota::default(), (HEADROOM * mean_bytes_per_s).ceil() as u64);
    (bytes_per_s > usual.bytes_per_s.get())
        .then(|| Quota::new(bytes_per_s.next_multiple_of(1 << 20), usual.burst_bytes.get()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Trades of one leg over ten seconds, which a party of `busy` submits.
    fn trace(trades: u32) -> Trace {
        let world = r#"{"type":"participant","name":"busy"}
{"type":"participant","name":"quiet"}
{"type":"instrument","name":"EUR","kind":"cash","issuer":"a"}
{"type":"party","name":"a","participant":"busy"}
{"type":"party","name":"b","participant":"quiet"}
"#;
        let lines = (1..=trades).map(|number| {
            let at_ms = f64::from(number) * 1e4 / f64::from(trades);
            let legs = r#"[{"from":"a","to":"b","instrument":"EUR","amount":1}]"#;
            format!(r#"{{"type":"trade","id":"t{number}","at_ms":{at_ms},"submitter":"a","legs":{legs}}}"#)
                + "\n"
        });
        Trace::read((world.to_owned() + &String::from_iter(lines)).as_bytes()).unwrap()
    }

    #[test]
    fn only_a_member_for_which_the_default_is_too_low_gets_a_quota_of_twice_its_mean() {
        assert_eq!(needed_by(&trace(2_000)), BTreeMap::new());
        let needed = [("busy".to_owned(), Quota::new(10 << 20, 16 << 30))];
        assert_eq!(needed_by(&trace(10_000)), needed.into());
    }
}

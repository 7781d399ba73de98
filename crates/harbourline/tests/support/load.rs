//! A steady load for traces with faults.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

/// `mint` issues everything. Each party has a node, `p-NAME`, and `p-twin` has two replicas.
pub const BANKS: [&str; 3] = ["solo", "twin", "other"];

const STEADY_GAP_MS: usize = 20;
/// Around the start of a fault a trade is due every millisecond, so some are at each step.
const BURST_MS: (u64, u64) = (40, 60);

/// A fault on a node whose name starts so brings that node into the trace.
const SLEEPER: &str = "p-sleeper";
/// A sleeper is paid from this long before its fault until this long after it.
const SLEEPER_PAID_MS: (u64, u64) = (100, 1000);

/// A fault as `(at_ms, do, node, for_ms)`.
pub type Fault<'a> = (u64, &'a str, &'a str, u64);

/// Cash against bonds between the banks. All pay out of the same few holdings, every third trade is
/// blind, and each leg has a canary.
pub fn trace(length_ms: u64, faults: &[Fault]) -> Vec<Value> {
    let names = || ["mint"].into_iter().chain(BANKS);
    let mut lines = Vec::from_iter(names().map(|name| {
        let replicas = if name == "twin" { 2 } else { 1 };
        json!({"type": "participant", "name": format!("p-{name}"), "replicas": replicas})
    }));
    lines.extend(
        names().map(|it| json!({"type": "party", "name": it, "participant": format!("p-{it}")})),
    );
    for (name, kind) in [("EUR", "cash"), ("BOND", "bond")] {
        lines.push(json!({"type": "instrument", "name": name, "kind": kind, "issuer": "mint"}));
        lines.extend(BANKS.map(|owner| json!({"type": "holding", "owner": owner, "instrument": name, "amount": 1_000_000, "contracts": 50})));
    }

    let bursts = faults.iter().flat_map(|(at_ms, ..)| at_ms - BURST_MS.0..at_ms + BURST_MS.1);
    let times_ms = (0..length_ms).step_by(STEADY_GAP_MS).chain(bursts);
    let mut rng = StdRng::seed_from_u64(1);
    let mut events = Vec::from_iter(times_ms.enumerate().map(|(number, at_ms)| {
        let buyer = rng.random_range(0..3);
        let (buyer, seller) = (BANKS[buyer], BANKS[(buyer + rng.random_range(1..3)) % 3]);
        let legs = [(buyer, seller, "EUR"), (seller, buyer, "BOND")].map(|(from, to, instrument)| {
            let (amount, memo) = (rng.random_range(1..500), format!("canary-{:032x}", rng.random::<u128>()));
            json!({"from": from, "to": to, "instrument": instrument, "amount": amount, "memo": memo})
        });
        let (id, blind) = (format!("t{number}"), number % 3 == 0);
        json!({"type": "trade", "at_ms": at_ms, "id": id, "submitter": buyer, "blind": blind, "legs": legs})
    }));
    events.extend(faults.iter().map(|(at_ms, action, node, for_ms)| {
        // The last three count only for `slow` and `stutter`.
        json!({"type": "fault", "at_ms": at_ms, "do": action, "node": node, "for_ms": for_ms,
               "delay_ms": 100, "mbit_s": 20, "runs_percent": 30})
    }));
    for (fault_ms, _, node, _) in faults.iter().filter(|(_, _, node, _)| node.starts_with(SLEEPER))
    {
        let name = node.trim_start_matches("p-");
        lines.push(json!({"type": "participant", "name": node}));
        lines.push(json!({"type": "party", "name": name, "participant": node}));
        let times_ms = fault_ms - SLEEPER_PAID_MS.0..fault_ms + SLEEPER_PAID_MS.1;
        events.extend(times_ms.step_by(STEADY_GAP_MS).map(|at_ms| {
            let legs = ["EUR", "BOND"].map(|instrument| {
                let memo = format!("canary-{:032x}", rng.random::<u128>());
                json!({"from": "other", "to": name, "instrument": instrument, "amount": 1, "memo": memo})
            });
            json!({"type": "trade", "at_ms": at_ms, "id": format!("{name}-{at_ms}"), "submitter": "other", "legs": legs})
        }));
    }
    events.sort_by_key(|event| event["at_ms"].as_u64());
    [lines, events].concat()
}

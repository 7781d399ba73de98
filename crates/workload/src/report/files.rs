//! `outcomes.jsonl` and `balances.jsonl`: what was seen, for others to check in their own way.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use serde::Serialize;

use super::Timed;
use super::fates::{Fate, Status};
use crate::check::{Found, Read, Update};
use crate::driver::ReplayError;
use crate::trace::World;

#[derive(Serialize)]
struct OutcomeLine<'a> {
    id: &'a str,
    status: Status,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
    /// A party whose node showed nothing of the trade is left out.
    parties: BTreeMap<&'a str, Shown>,
}

#[derive(Serialize)]
struct Shown {
    status: Status,
    offset: u64,
    seen_ms: f64,
}

#[derive(Serialize)]
struct BalanceLine<'a> {
    node: &'a str,
    owner: &'a str,
    instrument: &'a str,
    amount: u64,
}

pub fn write(
    path: &Path,
    content: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<(), ReplayError> {
    let written = File::create(path).map(|file| BufWriter::with_capacity(1 << 20, file)).and_then(
        |mut file| {
            content(&mut file)?;
            file.flush()
        },
    );
    written.map_err(ReplayError::io("write", path))
}

/// Adds the trade's line.
pub fn outcome(world: &World, timed: &Timed, fate: &Fate, out: &mut Vec<u8>) {
    let parties = fate.sightings.iter().map(|seen| {
        let (Update { outcome, offset, .. }, seen_ms) =
            (&seen.update, timed.trace_time_ms(seen.received_us));
        (
            &*world[seen.stream.party].name,
            Shown { status: (*outcome).into(), offset: *offset, seen_ms },
        )
    });
    let (id, status, reason) =
        (&fate.case.trade.id, fate.status, fate.reason.map(|it| it.as_str()));
    let line = OutcomeLine { id, status, reason, parties: parties.collect() };
    serde_json::to_writer(&mut *out, &line).expect("strings and numbers always encode");
    out.push(b'\n');
}

/// From each participant's first replica. The checker has compared the others'.
pub fn balances(
    world: &World,
    closing: impl Iterator<Item = Read>,
    out: &mut impl Write,
) -> io::Result<()> {
    for read in closing {
        let (Found::Balances(balances), Some(node)) = (&read.found, read.call.node) else {
            continue;
        };
        for balance in balances.iter().filter(|it| node.replica == 0 && it.contracts > 0) {
            let line = BalanceLine {
                node: &world[node.participant].name,
                owner: &world[balance.owner].name,
                instrument: &world[balance.instrument].name,
                amount: balance.amount,
            };
            serde_json::to_writer(&mut *out, &line)?;
            writeln!(out)?;
        }
    }
    Ok(())
}

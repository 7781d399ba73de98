//! `outcomes.jsonl` and `balances.jsonl`: what was seen, for others to check in their own way.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use rayon::prelude::*;
use serde::Serialize;

use super::Run;
use super::fates::{Fates, Status};
use crate::check::Found;
use crate::driver::ReplayError;

/// Lines are made side by side, this many at a time, and written in order.
const LINES_AT_ONCE: usize = 100_000;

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

pub fn outcomes(run: &Run, fates: &Fates, out: &mut impl Write) -> io::Result<()> {
    let line = |trade: usize| {
        let parties = fates.sightings(trade).iter().map(|seen| {
            let (status, seen_ms) = (seen.outcome.into(), run.trace_time_ms(seen.seen_us));
            (&*run.trace.world[seen.party].name, Shown { status, offset: seen.offset, seen_ms })
        });
        let id = run.own_ids.map_or(&run.trace.trades[trade].id, |ids| &ids[trade]);
        let status = fates.status(trade);
        let reason = run.reason(trade, status);
        serde_json::to_string(&OutcomeLine { id, status, reason, parties: parties.collect() })
    };
    let trades = run.trace.trades.len();
    for first in (0..trades).step_by(LINES_AT_ONCE) {
        let lines = (first..trades.min(first + LINES_AT_ONCE)).into_par_iter().map(line);
        for line in lines.collect::<Result<Vec<_>, _>>()? {
            out.write_all(line.as_bytes())?;
            out.write_all(b"\n")?;
        }
    }
    Ok(())
}

/// From each participant's first replica. The checker has compared the others'.
pub fn balances(run: &Run, out: &mut impl Write) -> io::Result<()> {
    let world = &run.trace.world;
    for read in &run.record.closing {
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

//! `harbourline reconciliation`: whether owner's and issuer's nodes hold the same contracts.

use std::collections::BTreeSet;
use std::process::ExitCode;

use client::Registry;
use ledger::{Account, Comparison, ReconciliationReport};
use serde_json::{Value, json};

use crate::calls::Caller;
use crate::failure::Failure;
use crate::output::{Output, table};

#[derive(clap::Args)]
#[command(after_help = "\
It lists all that the party owns or issues, and exits with 1 if anything differs, or has yet to be
compared. That is so of a holding that is new, or whose node has just started.

Example:
  harbourline reconciliation --as central-bank")]
pub struct Arguments {
    /// Exit with 0 although a holding has yet to be compared
    #[arg(long)]
    allow_uncompared: bool,
    /// Exit with 1 in that case, which is the default
    #[arg(long, conflicts_with = "allow_uncompared")]
    require_compared: bool,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    arguments.caller.call(async |connection| {
        let report = connection.client.reconciliation_report(connection.party()?).await?;
        print(&report, &connection.client.look_up_as_read(&Default::default()).await?, output)?;

        let differing = report.comparisons.iter().filter(|it| !it.agrees);
        let differing = BTreeSet::from_iter(differing.map(|it| it.instrument.as_str()));
        if !differing.is_empty() {
            let differing = Vec::from_iter(differing).join(", ");
            let advice = "Find out which disk has changed, and restore that node from a backup.";
            let message = format!("The contracts of {differing} differ. {advice}");
            return Err(Failure::new("BOOKS_DIFFER", message));
        }
        if !arguments.allow_uncompared && !report.uncompared.is_empty() {
            let count = report.uncompared.len();
            let message = format!(
"Holdings not compared yet: {count}. Ask after the next round, or give --allow-uncompared.");
            return Err(Failure::new("BOOKS_UNCOMPARED", message).retryable(true));
        }
        Ok(())
    })
}

fn print(
    report: &ReconciliationReport,
    registry: &Registry,
    output: Output,
) -> Result<(), Failure> {
    let ReconciliationReport { comparisons, uncompared, unshared } = report;
    let peer = |it: &Comparison| {
        registry.roster.members.get(&it.peer).map_or(it.peer.to_string(), |it| it.name.clone())
    };
    let compared = |it: &Comparison, result: &str| {
        let (replica, offset) = (it.peer_replica.to_string(), it.offset.to_string());
        [it.instrument.as_str(), &it.owner.to_string(), &peer(it), &replica, &offset, result]
            .map(String::from)
    };
    let left_out = |it: &Account, why: &str| {
        [it.instrument.as_str(), &it.name().to_string(), "", "", "", why].map(String::from)
    };
    // The worst comes last, where the eye ends up.
    let (agreeing, differing): (Vec<_>, Vec<_>) = comparisons.iter().partition(|it| it.agrees);
    let mut rows = table(["instrument", "owner", "compared with", "replica", "as of", "result"]);
    rows.add_rows(agreeing.iter().map(|it| compared(it, "agrees")))
        .add_rows(unshared.iter().map(|it| left_out(it, "not compared: on this node only")))
        .add_rows(uncompared.iter().map(|it| left_out(it, "not compared yet")))
        .add_rows(differing.iter().map(|it| compared(it, "DIFFERS")));

    let count = |all: &[&Comparison]| {
        BTreeSet::from_iter(all.iter().map(|it| (&it.owner, &it.instrument))).len()
    };
    let comparisons = [&agreeing[..], &differing].concat();
    let text = format!(
        "{rows}\nCompared: {}, of which differing: {}. Not compared yet: {}. On this node only: {}.",
        count(&comparisons),
        count(&differing),
        uncompared.len(),
        unshared.len(),
    );
    let comparisons = comparisons.iter().map(|it| {
        json!({
            "instrument": it.instrument,
            "owner": it.owner,
            "peer": peer(it),
            "peer_replica": it.peer_replica,
            "offset": it.offset,
            "agrees": it.agrees,
        })
    });
    let accounts = |all: &[Account]| {
        Value::from_iter(
            all.iter().map(|it| json!({ "owner": it.name(), "instrument": it.instrument })),
        )
    };
    let json = json!({
        "comparisons": Value::from_iter(comparisons),
        "uncompared": accounts(uncompared),
        "uncompared_count": uncompared.len(),
        "unshared": accounts(unshared),
    });
    output.print(text, json)
}

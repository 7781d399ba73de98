//! `harbourline reconciliation`: whether owner's and issuer's nodes hold the same contracts.

use std::collections::BTreeSet;
use std::process::ExitCode;

use serde_json::json;

use crate::calls::Caller;
use crate::failure::Failure;
use crate::output::{Output, table};

#[derive(clap::Args)]
#[command(after_help = "\
It lists what the party owns or issues, as last compared, and exits with 1 if anything differs. A node
that has just started has compared nothing yet.

Example:
  harbourline reconciliation --as central-bank")]
pub struct Arguments {
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    arguments.caller.call(async |connection| {
        let mut comparisons = connection.client.reconciliation(connection.party()?).await?;
        // Differences last, where the eye ends up.
        comparisons.sort_by_key(|it| !it.agrees);
        let registry = connection.client.registry().await?;
        let mut rows =
            table(["instrument", "owner", "compared with", "replica", "as of", "result"]);
        let mut lines = Vec::new();
        for it in &comparisons {
            let peer = registry.roster.members.get(&it.peer);
            let peer = peer.map_or(it.peer.to_string(), |member| member.name.clone());
            rows.add_row([
                it.instrument.as_str(),
                it.owner.as_str(),
                &peer,
                &it.peer_replica.to_string(),
                &it.offset.to_string(),
                if it.agrees { "agrees" } else { "DIFFERS" },
            ]);
            lines.push(json!({
                "instrument": it.instrument,
                "owner": it.owner,
                "peer": peer,
                "peer_replica": it.peer_replica,
                "offset": it.offset,
                "agrees": it.agrees,
            }));
        }
        let text = if lines.is_empty() {
            "Nothing has been compared yet.".to_owned()
        } else {
            rows.to_string()
        };
        output.print(text, json!({ "comparisons": lines }))?;

        let differing = comparisons.iter().filter(|it| !it.agrees).map(|it| it.instrument.as_str());
        let differing = Vec::from_iter(BTreeSet::from_iter(differing)).join(", ");
        if differing.is_empty() {
            return Ok(());
        }
        let advice = "Find out which disk has changed, and restore that node from a backup.";
        Err(Failure::new("BOOKS_DIFFER", format!("The contracts of {differing} differ. {advice}")))
    })
}

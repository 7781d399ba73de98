//! `harbourline receipt`: proof that a party's legs of a trade committed.

use std::process::ExitCode;

use client::TradeQuery;
use ledger::{Offset, Party, TradeId, TradeKey};

use crate::calls::Caller;
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
It shows the caller's own legs, with their memos, and only hashes of the others. Export it while the
node still has the trade's history. The file itself never expires.

Examples:
  harbourline receipt t1 --as bank-a > t1.json
  harbourline receipt t1 --submitter bank-a --as bank-b > t1.json")]
pub struct Arguments {
    /// The trade's id
    id: TradeId,
    /// Who submitted or coordinated it [default: the caller]
    #[arg(long, value_name = "PARTY")]
    submitter: Option<Party>,
    /// Wait until the node has read at least this far
    #[arg(long, value_name = "OFFSET")]
    min_offset: Option<u64>,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { id, submitter, min_offset, caller } = arguments;
    caller.call(async |connection| {
        let party = connection.party()?;
        let key = TradeKey { submitter: submitter.unwrap_or_else(|| party.clone()), id };
        let query =
            TradeQuery { min_offset: min_offset.map(Offset), ..TradeQuery::new(party, &key) };
        output.print_message(&connection.client.receipt_to_keep(&query).await?)
    })
}

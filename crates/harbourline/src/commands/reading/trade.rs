//! `harbourline trade`: what became of a trade.

use std::process::ExitCode;

use client::TradeQuery;
use ledger::{Offset, Party, TradeId, TradeKey};

use crate::calls::{Caller, order};
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
It shows only the caller's own legs, and exits with 1 if the trade has aborted or was refused.
Of an undecided trade it says when it was sequenced, its deadline, and whom it is waiting for.

Examples:
  harbourline trade t1 --as bank-a
  harbourline trade t1 --submitter bank-a --as registrar --json")]
pub struct Arguments {
    /// The trade's id
    id: TradeId,
    /// Who submitted or coordinated it [default: the caller]
    #[arg(long, value_name = "PARTY")]
    submitter: Option<Party>,
    /// The trade's expiry. With it, the submitter's node can answer that it was refused
    #[arg(long, value_name = "OFFSET")]
    expires_at: Option<u64>,
    /// Wait until the node has read at least this far
    #[arg(long, value_name = "OFFSET")]
    min_offset: Option<u64>,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { id, submitter, expires_at, min_offset, caller } = arguments;
    caller.call(async |connection| {
        let party = connection.party()?.clone();
        let key = TradeKey { submitter: submitter.unwrap_or_else(|| party.clone()), id };
        let (expires_at, min_offset) = (expires_at.map(Offset), min_offset.map(Offset));
        let query = TradeQuery { party, key, expires_at, min_offset };
        order::show(
            &query.key,
            expires_at,
            &connection.client.trade(&query).await?,
            &connection.client,
            output,
        )
        .await
    })
}

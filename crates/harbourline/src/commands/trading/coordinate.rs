//! `harbourline coordinate`: submits a trade whose sides instruct their own nodes.

use std::process::ExitCode;

use ledger::{Controls, Coordination, Party, TradeId, TradeKey};

use crate::calls::Caller;
use crate::calls::order::Instructing;
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
The node submits the trade once every side has run `instruct`, in whatever order.

Example:
  harbourline coordinate --as registrar --id t3 bank-a bank-b")]
pub struct Arguments {
    /// Every party that sends or receives. The coordinator too, if it does
    #[arg(required = true, value_name = "SIDE")]
    sides: Vec<Party>,
    /// The id that the sides' instructions name
    #[arg(long)]
    id: TradeId,
    /// It may settle in one batch with other trades, if every side gives this too
    #[arg(long)]
    netting: bool,
    #[command(flatten)]
    sending: Instructing,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { sides, id, netting, sending, caller } = arguments;
    caller.call(async |connection| {
        let key = TradeKey { submitter: connection.party()?.clone(), id };
        let coordination = Coordination { key, sides: sides.into_iter().collect() };
        let controls = Controls { netting, ..Controls::default() };
        sending.send(coordination.into(), controls, &connection, output).await
    })
}

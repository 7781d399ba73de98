//! `harbourline instruct`: tells a party's own node its own side of a trade.

use std::process::ExitCode;

use ledger::{Instruction, Party, TradeId, TradeKey};

use crate::calls::Caller;
use crate::calls::legs::Legs;
use crate::calls::order::Instructing;
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
Each side gives every leg that it sends or receives, exactly as its counterparty does. Nobody needs
a mandate, and nobody sees the whole trade. It settles once the coordinator has run `coordinate`.
`harbourline instructions` shows where it stands, and cancels it.

Example:
  harbourline instruct --as bank-a --coordinator registrar --id t3 --settle-within 1h '50 EUR from bank-a to bank-b'
  harbourline instruct --as bank-b --coordinator registrar --id t3 --settle-within 1h '50 EUR from bank-a to bank-b'
  harbourline coordinate --as registrar --id t3 --settle-within 1h bank-a bank-b")]
pub struct Arguments {
    #[command(flatten)]
    legs: Legs,
    /// The party that will submit the trade
    #[arg(long, value_name = "PARTY")]
    coordinator: Party,
    /// The id that the coordinator will use
    #[arg(long)]
    id: TradeId,
    #[command(flatten)]
    sending: Instructing,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { legs, coordinator, id, sending, caller } = arguments;
    let (legs, key) = (legs.read()?, TradeKey { submitter: coordinator, id });
    caller.call(async |connection| {
        let instruction = Instruction { party: connection.party()?.clone(), key, legs };
        sending.send(instruction.into(), &connection, output).await
    })
}

//! `harbourline submit`: hands in a whole trade.

use std::process::ExitCode;

use crate::calls::Caller;
use crate::calls::legs::Legs;
use crate::calls::order::WholeTrade;
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
The trade is sealed here, so that no node, not even your own, sees a leg that does not concern it.
Every other sender and receiver must have given you a mandate. Amounts are in the smallest unit.

Examples:
  harbourline submit --as bank-a --id t1 '9950 EUR from bank-a to bank-b' '100 XS0001 from bank-b to bank-a'
  harbourline submit --as bank-a '500 XS0001 from bank-a to bank-b lot L17 memo coupon stripped'
  harbourline submit --as bank-a --id t2 --file legs.json --no-wait --json")]
pub struct Arguments {
    #[command(flatten)]
    legs: Legs,
    /// Let what each sender receives in this trade pay for what it sends
    #[arg(long)]
    net_funding: bool,
    #[command(flatten)]
    trade: WholeTrade,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { legs, net_funding, trade, caller } = arguments;
    let legs = legs.read()?;
    caller.call(async |connection| trade.send(legs, net_funding, &connection, output).await)
}

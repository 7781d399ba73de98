//! `harbourline instruct`: tells a party's own node its own side of a trade.

use std::process::ExitCode;

use ledger::{Controls, Instruction, Party, Sides, SidesSecret, TradeId, TradeKey};

use crate::calls::Caller;
use crate::calls::dates::ControlArgs;
use crate::calls::legs::Legs;
use crate::calls::order::Instructing;
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
Each side gives every leg that it sends or receives, exactly as its counterparty does. Nobody needs
a mandate, and nobody sees the whole trade. It settles once the coordinator has run `coordinate`.
`harbourline instructions` shows where it stands, and amends or cancels it.

If the sides fall into groups that share no leg, as when two banks move the cash and their two
depots the bonds, every side must give the same --sides. Any other trade may do so too.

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
    /// Every party that sends or receives in the whole trade. It then settles only with exactly those
    #[arg(long, value_name = "PARTY,...", value_delimiter = ',')]
    sides: Vec<Party>,
    /// Text that all sides give alike, so that the coordinator cannot confirm a guess at their names
    #[arg(long, value_name = "TEXT", requires = "sides")]
    sides_secret: Option<SidesSecret>,
    /// You need only what you send less what you receive of each instrument in this trade
    #[arg(long)]
    net_funding: bool,
    #[command(flatten)]
    sending: Instructing,
    #[command(flatten)]
    controls: ControlArgs,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments {
        legs,
        coordinator,
        id,
        sides,
        sides_secret,
        net_funding,
        sending,
        controls,
        caller,
    } = arguments;
    let (legs, key) = (legs.read()?, TradeKey { submitter: coordinator, id });
    let secret = sides_secret.unwrap_or_default();
    let sides = (!sides.is_empty()).then(|| Sides { parties: sides.into_iter().collect(), secret });
    caller.call(async |connection| {
        let instruction = Instruction { party: connection.party()?.clone(), key, legs, sides };
        let controls = Controls { net_funding, ..controls.controls() };
        sending.send(instruction.into(), controls, &connection, output).await
    })
}

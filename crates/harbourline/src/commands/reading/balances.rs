//! `harbourline balances`: what a party holds, or what others hold of its instruments.

use std::process::ExitCode;

use client::AsOf;
use serde_json::json;

use crate::calls::{Caller, Selection, render};
use crate::failure::Failure;
use crate::output::{Output, table};

#[derive(clap::Args)]
#[command(after_help = "\
Lots are counted apart, because a leg that names only an amount never pays with one.

Examples:
  harbourline balances --as bank-a
  harbourline balances EUR --as central-bank --as-issuer
  harbourline balances --as bank-a --at 1798880000000000 --json")]
pub struct Arguments {
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    arguments.caller.call(async |connection| {
        let holdings = arguments.selection.of_caller(&connection).await?;
        let AsOf { offset, value: balances } = connection.client.balances(&holdings).await?;
        let mut rows = table(["owner", "instrument", "amount", "contracts", "in lots", "lots"]);
        for balance in &balances {
            rows.add_row([
                balance.owner.to_string(),
                balance.instrument.to_string(),
                balance.amount.to_string(),
                balance.contracts.to_string(),
                balance.amount_in_lots.to_string(),
                balance.lots.to_string(),
            ]);
        }
        let text = format!("{}\nAs of offset {offset}.", render::align_right(rows, 2..6));
        output.print(text, json!({ "offset": offset, "balances": balances }))
    })
}

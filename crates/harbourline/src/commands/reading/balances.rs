//! `harbourline balances`: what a party holds, or what others hold of its instruments.

use std::process::ExitCode;

use futures::TryStreamExt;
use ledger::{Balance, Offset};
use serde_json::json;

use crate::calls::quantities::Quantities;
use crate::calls::{Caller, Selection, render};
use crate::failure::Failure;
use crate::output::{JsonLists, Output, print_part_or_end, table};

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
        let mut pages = connection.client.balance_pages(&holdings);
        let (mut json, mut quantities, mut offset) =
            (JsonLists::new(["balances"]), Quantities::default(), Offset::ZERO);
        // A register may not fit in memory, so each page is printed as it comes.
        while let Some(page) = pages.try_next().await? {
            offset = page.offset;
            print_part_or_end(match output {
                Output::Json => json.add(0, page.value.iter().map(|it| json!(it))),
                Output::Text => {
                    quantities
                        .learn(&connection.client, page.value.iter().map(|it| &it.instrument))
                        .await?;
                    table_of(&page.value, &quantities)
                }
            })?;
        }
        print_part_or_end(match output {
            Output::Json => json.end_with(&json!({ "offset": offset })) + "\n",
            Output::Text => format!("As of offset {offset}.\n"),
        })
    })
}

fn table_of(balances: &[Balance], quantities: &Quantities) -> String {
    let mut rows = table(["owner", "instrument", "amount", "contracts", "in lots", "lots"]);
    for balance in balances {
        rows.add_row([
            balance.owner.to_string(),
            balance.instrument.to_string(),
            quantities.text(balance.amount, &balance.instrument),
            balance.contracts.to_string(),
            quantities.text(balance.amount_in_lots, &balance.instrument),
            balance.lots.to_string(),
        ]);
    }
    format!("{}\n", render::align_right(rows, 2..6))
}

//! `harbourline contracts`: the live contracts behind the balances.

use std::process::ExitCode;

use futures::TryStreamExt;
use ledger::{Contract, Offset};
use serde_json::json;

use crate::calls::quantities::Quantities;
use crate::calls::{Caller, Selection, render};
use crate::failure::Failure;
use crate::output::{JsonLists, Output, print_part_or_end, table};

const LARGEST_PAGE: u32 = 10_000;

#[derive(clap::Args)]
#[command(after_help = "\
However long the listing takes, all of it reflects one offset. It is printed as it comes, so only
an exit code of 0 says that it is whole.

Examples:
  harbourline contracts --as bank-a --limit 20
  harbourline contracts XS0001 --as registrar --as-issuer --json")]
pub struct Arguments {
    #[command(flatten)]
    selection: Selection,
    /// Stop after this many
    #[arg(long, value_name = "COUNT")]
    limit: Option<u32>,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { selection, limit, caller } = arguments;
    caller.call(async |connection| {
        let limit = limit.unwrap_or(u32::MAX);
        // One more than the limit shows whether there are more.
        let page_size = limit.saturating_add(1).min(LARGEST_PAGE);
        let holdings = selection.of_caller(&connection).await?;
        let mut pages = connection.client.contracts(&holdings, page_size);
        let (mut count, mut offset, mut more) = (0, Offset::ZERO, false);
        let (mut json, mut quantities) = (JsonLists::new(["contracts"]), Quantities::default());
        // A register may not fit in memory, so each page is printed as it comes.
        while !more && let Some(mut page) = pages.try_next().await? {
            let room = limit as usize - count;
            (offset, more) = (page.offset, page.contracts.len() > room);
            page.contracts.truncate(room);
            print_part_or_end(match output {
                Output::Json => json.add(0, page.contracts.iter().map(json_of)),
                Output::Text if count > 0 && page.contracts.is_empty() => String::new(),
                Output::Text => {
                    quantities
                        .learn(&connection.client, page.contracts.iter().map(|it| &it.instrument))
                        .await?;
                    table_of(&page.contracts, &quantities)
                }
            })?;
            count += page.contracts.len();
        }
        let rest = if more { " There are more." } else { "" };
        print_part_or_end(match output {
            Output::Text => format!("Contracts: {count}, as of offset {offset}.{rest}\n"),
            Output::Json => json.end_with(&json!({ "more": more, "offset": offset })) + "\n",
        })
    })
}

fn json_of(Contract { id, owner, instrument, amount, lot }: &Contract) -> serde_json::Value {
    let (id, lot) = (id.to_string(), render::lot_text(lot));
    json!({ "id": id, "owner": owner, "instrument": instrument, "amount": amount, "lot": lot })
}

fn table_of(contracts: &[Contract], quantities: &Quantities) -> String {
    let mut rows = table(["id", "owner", "instrument", "amount", "lot"]);
    for Contract { id, owner, instrument, amount, lot } in contracts {
        let (amount, lot) = (quantities.text(amount.get(), instrument), render::lot_text(lot));
        rows.add_row([
            id.to_string(),
            owner.to_string(),
            instrument.to_string(),
            amount,
            lot.unwrap_or_default(),
        ]);
    }
    format!("{}\n", render::align_right(rows, [3]))
}

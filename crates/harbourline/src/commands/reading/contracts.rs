//! `harbourline contracts`: the live contracts behind the balances.

use std::process::ExitCode;

use futures::TryStreamExt;
use ledger::{Contract, Offset};
use serde_json::json;

use crate::calls::{Caller, Selection, render};
use crate::failure::Failure;
use crate::output::{Output, print_part, table};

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
        // A register may not fit in memory, so each page is printed as it comes.
        while !more && let Some(mut page) = pages.try_next().await? {
            let room = limit as usize - count;
            (offset, more) = (page.offset, page.contracts.len() > room);
            page.contracts.truncate(room);
            if !page.contracts.is_empty() && !print_part(part(&page.contracts, count, output))? {
                return Ok(());
            }
            count += page.contracts.len();
        }
        let empty = if count == 0 { part(&[], 0, output) } else { String::new() };
        let rest = if more { " There are more." } else { "" };
        let end = match output {
            Output::Text => format!("Contracts: {count}, as of offset {offset}.{rest}"),
            Output::Json => format!(r#"],"more":{more},"offset":{}}}"#, json!(offset)),
        };
        print_part(format_args!("{empty}{end}\n")).map(drop)
    })
}

/// Returns a table of the contracts that follow the first `printed`, or their part of the one line of JSON.
fn part(contracts: &[Contract], printed: usize, output: Output) -> String {
    let mut rows = table(["id", "owner", "instrument", "amount", "lot"]);
    let mut objects = Vec::new();
    for Contract { id, owner, instrument, amount, lot } in contracts {
        let (id, lot) = (id.to_string(), render::lot_text(lot));
        match output {
            Output::Json => {
                let object = json!({
                    "id": id, "owner": owner, "instrument": instrument, "amount": amount, "lot": lot,
                });
                objects.push(object.to_string());
            }
            Output::Text => {
                let (owner, instrument) = (owner.to_string(), instrument.to_string());
                rows.add_row([id, owner, instrument, amount.to_string(), lot.unwrap_or_default()]);
            }
        }
    }
    match output {
        Output::Text => format!("{}\n", render::align_right(rows, [3])),
        Output::Json if printed == 0 => format!(r#"{{"contracts":[{}"#, objects.join(",")),
        Output::Json => format!(",{}", objects.join(",")),
    }
}

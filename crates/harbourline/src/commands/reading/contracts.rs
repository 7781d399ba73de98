//! `harbourline contracts`: the live contracts behind the balances.

use std::process::ExitCode;

use futures::TryStreamExt;
use ledger::{Contract, Offset};
use serde_json::{Value, json};

use crate::calls::{Caller, Selection, render};
use crate::failure::Failure;
use crate::output::{Output, table};

const LARGEST_PAGE: u32 = 10_000;

#[derive(clap::Args)]
#[command(after_help = "\
However long the listing takes, all of it reflects one offset.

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
        let (mut contracts, mut offset, limit) = (Vec::new(), Offset::ZERO, limit as usize);
        while contracts.len() <= limit
            && let Some(page) = pages.try_next().await?
        {
            contracts.extend(page.contracts);
            offset = page.offset;
        }
        let more = contracts.len() > limit;
        contracts.truncate(limit);
        print(&contracts, offset, more, output)
    })
}

fn print(contracts: &[Contract], at: Offset, more: bool, output: Output) -> Result<(), Failure> {
    let mut rows = table(["id", "owner", "instrument", "amount", "lot"]);
    let mut objects = Vec::new();
    for Contract { id, owner, instrument, amount, lot } in contracts {
        let (id, lot) = (id.to_string(), render::lot_text(lot));
        match output {
            Output::Json => objects.push(json!({
                "id": id, "owner": owner, "instrument": instrument, "amount": amount, "lot": lot,
            })),
            Output::Text => {
                let (owner, instrument) = (owner.to_string(), instrument.to_string());
                rows.add_row([id, owner, instrument, amount.to_string(), lot.unwrap_or_default()]);
            }
        }
    }
    let (count, rest) = (contracts.len(), if more { " There are more." } else { "" });
    let rows = render::align_right(rows, [3]);
    let text = format!("{rows}\nContracts: {count}, as of offset {at}.{rest}");
    output.print(text, json!({ "offset": at, "contracts": Value::Array(objects), "more": more }))
}

//! `harbourline offers`: where a party's offers stand, and amending or cancelling one.

mod book;
mod rows;

use std::process::ExitCode;

use ledger::{InstructionState, OfferFilter, Offset, Party, Reference};
use serde_json::{Value, json};

use crate::calls::dates::{AmendArgs, When};
use crate::calls::offers::{list_text, offer_json, status_text};
use crate::calls::{Caller, Connection};
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
With --json, an offer is printed as the JSON API gives it.

Examples:
  harbourline offers book today.csv --as bank-a
  harbourline offers list --as bank-a --counterparty bank-b --date 2027-03-02
  harbourline offers amend P/77 --hold --as bank-a
  harbourline offers cancel P/77 --as bank-a")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make an offer of each row of a CSV file
    Book {
        #[command(flatten)]
        arguments: book::Arguments,
        #[command(flatten)]
        caller: Caller,
    },
    /// List your open offers, and those of others that await you, newest first
    List {
        #[command(flatten)]
        search: Search,
        #[command(flatten)]
        caller: Caller,
    },
    /// Show one: what it is waiting for, its near misses, and what has settled
    Show(One),
    /// Hold or release one, or change its priority or its deadline
    Amend {
        #[command(flatten)]
        amendment: AmendArgs,
        #[command(flatten)]
        one: One,
    },
    /// Cancel one. If it has matched, it is on hold until the counterparty cancels too
    Cancel(One),
}

#[derive(clap::Args)]
struct Search {
    /// Also those that have settled, failed, expired or been cancelled
    #[arg(long)]
    all: bool,
    /// Only those with this party
    #[arg(long, value_name = "PARTY")]
    counterparty: Option<Party>,
    /// Only those that are alleged, unmatched, pending, settled, failed, cancelled or expired
    #[arg(long, value_parser = state)]
    state: Option<InstructionState>,
    /// Only those that fall due on this date
    #[arg(long, value_parser = day)]
    date: Option<When>,
}

#[derive(clap::Args)]
struct One {
    /// Your own reference
    reference: Reference,
    /// The offset that `offer` printed. Without it, a replica that is behind may not know the offer
    #[arg(long, value_name = "OFFSET")]
    min_offset: Option<u64>,
    #[command(flatten)]
    caller: Caller,
}

fn day(text: &str) -> Result<When, &'static str> {
    text.parse()
        .ok()
        .filter(|it| matches!(it, When::On(_)))
        .ok_or("give a date, such as 2027-03-01")
}

fn state(text: &str) -> Result<InstructionState, &'static str> {
    use InstructionState::*;
    let all =
        [Alleged, Unmatched, Pending, Settled, InstructionState::OVERLOADED, Cancelled, Expired];
    all.into_iter().find(|it| it.as_str() == text).ok_or("see --help for the states")
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let (One { reference, min_offset, caller }, amendment, cancels) = match arguments.action {
        Action::List { search, caller } => {
            return caller.call(async |connection| list(&connection, search, output).await);
        }
        Action::Book { arguments, caller } => return book::run(arguments, caller, output),
        Action::Show(one) => (one, None, false),
        Action::Amend { one, amendment } => (one, Some(amendment), false),
        Action::Cancel(one) => (one, None, true),
    };
    caller.call(async |connection| {
        let (client, party) = (&connection.client, connection.party()?);
        client.resume_from(Offset(min_offset.unwrap_or_default()));
        let status = match amendment {
            Some(it) => client.amend_offer(party, &reference, it.amendment()).await?,
            None if cancels => client.cancel_offer(party, &reference).await?,
            None => client.offer(party, &reference).await?,
        };
        output.print(status_text(&status, &connection.client).await, offer_json(&status))
    })
}

async fn list(connection: &Connection, search: Search, output: Output) -> Result<(), Failure> {
    let (Search { all, counterparty, state, date }, client) = (search, &connection.client);
    let mut filter =
        OfferFilter { include_finished: all, counterparty, state, ..Default::default() };
    if let Some(day) = date {
        let span = day.due_span(client).await?;
        (filter.due_from, filter.due_before) = (Some(span.start), Some(span.end));
    }
    let listed = client.offers(connection.party()?, &filter).await?;
    let footer = format!("Offers: {}, as of offset {}.", listed.value.len(), listed.offset);
    let text = match listed.value.is_empty() {
        true => footer,
        false => format!("{}\n{footer}", list_text(&listed.value, &connection.client).await),
    };
    let offers = Value::from_iter(listed.value.iter().map(offer_json));
    output.print(text, json!({ "offset": listed.offset, "offers": offers }))
}

//! `harbourline mandate`: who may submit trades in which a party sends or receives.

use std::process::ExitCode;
use std::time::Duration;

use client::AsOf;
use ledger::{Amount, Instrument, Mandate, MandateTerms, Party, Revocation};
use serde_json::json;

use crate::calls::{self, Caller, render};
use crate::failure::Failure;
use crate::output::{Output, table};

#[derive(clap::Args)]
#[command(after_help = "\
Within its terms a mandate is full trust: the grantee can move the grantor's holdings at will.

Examples:
  harbourline mandate grant bank-a EUR XS0001 --limit 1_000_000 --for 30d --as bank-b
  harbourline mandate list --as bank-b
  harbourline mandate revoke bank-a --as bank-b")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Let another party submit your trades in some instruments, or replace its terms
    Grant(Grant),
    /// Take a mandate back. Trades that are already sequenced keep it
    Revoke(Revoke),
    /// Show what you have granted
    List(List),
}

#[derive(clap::Args)]
struct Grant {
    /// The party that may submit
    grantee: Party,
    /// What it may move
    #[arg(required = true, value_name = "INSTRUMENT")]
    instruments: Vec<Instrument>,
    /// The most of each instrument that one trade may take from you, or bring to you
    #[arg(long, value_parser = calls::amount, value_name = "AMOUNT")]
    limit: Amount,
    /// How long it lasts
    #[arg(long = "for", default_value = "1d", value_parser = humantime::parse_duration, value_name = "SPAN")]
    lasts: Duration,
    #[command(flatten)]
    caller: Caller,
}

#[derive(clap::Args)]
struct Revoke {
    /// The party that may no longer submit
    grantee: Party,
    /// What it may no longer move [default: everything]
    #[arg(value_name = "INSTRUMENT")]
    instruments: Vec<Instrument>,
    #[command(flatten)]
    caller: Caller,
}

#[derive(clap::Args)]
struct List {
    /// Only this party's
    grantee: Option<Party>,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    match arguments.action {
        Action::Grant(arguments) => grant(arguments, output),
        Action::Revoke(arguments) => revoke(arguments, output),
        Action::List(arguments) => list(arguments, output),
    }
}

fn grant(arguments: Grant, output: Output) -> Result<ExitCode, Failure> {
    let Grant { grantee, instruments, limit, lasts, caller } = arguments;
    caller.call(async |connection| {
        let expires_at = connection.client.now().await?.plus(lasts);
        let mandate = Mandate { grantee, instruments, terms: MandateTerms { limit, expires_at } };
        let offset = connection.client.set_mandates(connection.party()?, &[mandate], &[]).await?;
        let text = format!("Granted, from offset {offset} until {}.", render::date(expires_at));
        output.print(text, json!({ "offset": offset, "expires_at": expires_at }))
    })
}

fn revoke(arguments: Revoke, output: Output) -> Result<ExitCode, Failure> {
    let Revoke { grantee, instruments, caller } = arguments;
    caller.call(async |connection| {
        let revoked = [Revocation { grantee, instruments }];
        let offset = connection.client.set_mandates(connection.party()?, &[], &revoked).await?;
        output.print(format!("Revoked, from offset {offset}."), json!({ "offset": offset }))
    })
}

fn list(List { grantee, caller }: List, output: Output) -> Result<ExitCode, Failure> {
    caller.call(async |connection| {
        let AsOf { offset, value: mandates } =
            connection.client.mandates(connection.party()?, grantee.as_ref()).await?;
        let mut rows = table(["grantee", "instruments", "limit", "expires"]);
        let mut objects = Vec::new();
        for Mandate { grantee, instruments, terms: MandateTerms { limit, expires_at } } in mandates {
            let names = Vec::from_iter(instruments.iter().map(Instrument::as_str)).join(" ");
            rows.add_row([grantee.to_string(), names, limit.to_string(), render::date(expires_at)]);
            objects.push(json!({
                "grantee": grantee, "instruments": instruments, "limit": limit, "expires_at": expires_at,
            }));
        }
        let text = format!("{}\nAs of offset {offset}.", render::align_right(rows, [2]));
        output.print(text, json!({ "offset": offset, "mandates": objects }))
    })
}

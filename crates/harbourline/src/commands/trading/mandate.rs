//! `harbourline mandate`: who may submit trades in which a party sends or receives.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::Duration;

use client::{AsOf, Client};
use ledger::{
    Amount, Instrument, Mandate, MandateStatus, MandateTerms, Offset, Party, Revocation, Right,
};
use serde_json::json;

use crate::calls::quantities::Quantities;
use crate::calls::{self, Caller, render};
use crate::failure::Failure;
use crate::output::{Output, table};

#[derive(clap::Args)]
#[command(after_help = "\
Within its terms, the grantee can act for the grantor at will. So give only the rights that it needs:
  receive  you can be the receiver of a leg. For an issuer, that includes accepting a redemption
  send     your holdings can be transferred to anybody
  issue    your instruments can be issued in your name
  redeem   your holdings can be redeemed

Repeating or amending a total limit keeps its expiry, and what has been used of it. To count from zero again, give --renew.

Examples:
  harbourline mandate grant central-bank EUR --rights receive --total-limit 1_000_000 --as bank-b
  harbourline mandate grant bank-a EUR XS0001 --limit 1_000 --total-limit 50_000 --for 30d --as bank-b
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
    /// Show what you have granted, and how much of each total limit is used
    List(List),
}

#[derive(clap::Args)]
struct Grant {
    /// The party that may submit
    grantee: Party,
    /// What it may move
    #[arg(required = true, value_name = "INSTRUMENT")]
    instruments: Vec<Instrument>,
    /// What it may do: any of receive, send, issue and redeem, with commas between them
    #[arg(long, value_delimiter = ',', default_value = "receive,send", value_name = "RIGHTS")]
    rights: Vec<Right>,
    /// The most of each instrument that one trade may take from you, or bring to you [default: the total limit]
    #[arg(long, value_parser = calls::amount, value_name = "AMOUNT", required_unless_present = "total_limit")]
    limit: Option<Amount>,
    /// The most of each instrument that all trades together may take from you, and the most that they may bring to you
    #[arg(long, value_parser = calls::amount, value_name = "AMOUNT")]
    total_limit: Option<Amount>,
    /// How long it lasts [default: 1d, but a mandate that had a total limit keeps its expiry, and one that gets one is not prolonged]
    #[arg(long = "for", value_parser = humantime::parse_duration, value_name = "SPAN")]
    lasts: Option<Duration>,
    /// The offset at which it expires
    #[arg(long, conflicts_with = "lasts", value_name = "OFFSET")]
    expires_at: Option<u64>,
    /// Replace the mandate by a new one, whose total limit counts from zero
    #[arg(long)]
    renew: bool,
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
    /// Wait until the node has read at least this far
    #[arg(long, value_name = "OFFSET")]
    min_offset: Option<u64>,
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
    let Grant {
        grantee,
        instruments,
        rights,
        limit,
        total_limit,
        lasts,
        expires_at,
        renew,
        caller,
    } = arguments;
    let limit = limit.or(total_limit).expect("the parser requires one of them");
    caller.call(async |connection| {
        let (client, grantor) = (&connection.client, connection.party()?);
        let grant = async |as_of| {
            let chosen = match lasts {
                Some(span) => Some(client.now().await?.plus(span)),
                None => expires_at.map(|it| Offset(it.max(1))),
            };
            let (rights, expires_at) = (rights.iter().copied().collect(), chosen.unwrap_or_default());
            let terms = MandateTerms { rights, limit, total_limit, expires_at };
            let mandate = [Mandate { grantee: grantee.clone(), instruments: instruments.clone(), terms }];
            let revoked = Vec::from_iter(renew.then(|| mandate[0].revocation()));
            let granted = client.set_mandates_as_of(Some(as_of), grantor, &mandate, &revoked).await;
            granted.map(|offset| (offset, chosen, mandate))
        };
        // No read comes before this, or the grant could undo a revocation that came while that one waited.
        let (offset, chosen, [mandate]) = client.as_of_now(false, &grant).await?;

        let filed = on_file(client, grantor, &mandate).await;
        let expiries = BTreeSet::from_iter(filed.iter().map(|it| it.mandate.terms.expires_at));
        let earliest = expiries.first().copied().or(chosen);
        let mut text = format!("Granted, from offset {offset}");
        text.extend(earliest.map(|it| format!(" until {}", render::date(it))));
        text += if expiries.len() > 1 { ", and later for some instruments." } else { "." };
        let counted = filed.iter().filter(|it| it.used.is_some_and(|it| it.sent + it.received > 0));
        let amended = Vec::from_iter(
            counted.flat_map(|it| &it.mandate.instruments).map(Instrument::as_str),
        );
        if !amended.is_empty() {
            text += &format!(
                "\nWhat was used of the total for {} stays used. To count from zero again, give --renew.",
                amended.join(", ")
            );
        }
        output.print(text, json!({ "offset": offset, "expires_at": earliest, "amended": amended }))
    })
}

/// What the node has made of a grant. That has succeeded even if this cannot be read, as by a token that may only act.
async fn on_file(client: &Client, grantor: &Party, granted: &Mandate) -> Vec<MandateStatus> {
    let listed = client.mandates(grantor, Some(&granted.grantee)).await;
    let mut filed = listed.map(|it| it.value).unwrap_or_default();
    let named = BTreeSet::from_iter(&granted.instruments);
    filed.retain_mut(|it| {
        it.mandate.instruments.retain(|it| named.contains(it));
        !it.mandate.instruments.is_empty()
    });
    filed
}

fn revoke(arguments: Revoke, output: Output) -> Result<ExitCode, Failure> {
    let Revoke { grantee, instruments, caller } = arguments;
    caller.call(async |connection| {
        let revoked = [Revocation { grantee, instruments }];
        let offset = connection.client.set_mandates(connection.party()?, &[], &revoked).await?;
        output.print(format!("Revoked, from offset {offset}."), json!({ "offset": offset }))
    })
}

fn list(List { grantee, min_offset, caller }: List, output: Output) -> Result<ExitCode, Failure> {
    caller.call(async |connection| {
        connection.client.resume_from(Offset(min_offset.unwrap_or_default()));
        let AsOf { offset, value: mandates } =
            connection.client.mandates(connection.party()?, grantee.as_ref()).await?;
        let mut rows = table(["grantee", "instruments", "limit", "expires", "rights", "total limit", "sent", "received"]);
        let (mut objects, mut quantities) = (Vec::new(), Quantities::default());
        if output == Output::Text {
            let named = mandates.iter().flat_map(|it| &it.mandate.instruments);
            quantities.learn(&connection.client, named).await?;
        }
        for MandateStatus { mandate: Mandate { grantee, instruments, terms }, used, is_frozen } in mandates {
            let MandateTerms { rights, limit, total_limit, expires_at } = terms;
            let rights = Vec::from_iter(rights.iter().map(Right::as_str));
            let counts = [total_limit.map(Amount::get), used.map(|it| it.sent), used.map(|it| it.received)];
            // Instruments share a row only if they have the same decimals.
            for alike in instruments.chunk_by(|a, b| quantities.text(1, a) == quantities.text(1, b)) {
                let text = |units: u64| quantities.text(units, &alike[0]);
                let names = Vec::from_iter(alike.iter().map(Instrument::as_str)).join(" ");
                let cells = [grantee.to_string(), names, text(limit.get()), render::date(expires_at), if is_frozen { "frozen: grant it again".into() } else { rights.join(",") }];
                rows.add_row(cells.into_iter().chain(counts.map(|it| it.map_or("-".into(), text))));
            }
            let used = used.map(|it| json!({ "sent": it.sent, "received": it.received }));
            objects.push(json!({
                "grantee": grantee, "instruments": instruments, "limit": limit, "expires_at": expires_at,
                "rights": rights, "total_limit": total_limit, "used": used, "frozen": is_frozen,
            }));
        }
        let text = format!("{}\nAs of offset {offset}.", render::align_right(rows, [2, 5, 6, 7]));
        output.print(text, json!({ "offset": offset, "mandates": objects }))
    })
}

//! `harbourline mandate`: who may submit trades in which a party sends or receives.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use client::{AsOf, Client};
use ledger::{
    Amount, Code, Instrument, Mandate, MandateStatus, MandateTerms, Offset, Party, Problem,
    Revocation, Right,
};
use serde_json::json;

use crate::calls::quantities::Quantities;
use crate::calls::{self, Caller, render};
use crate::failure::Failure;
use crate::output::{Output, table};

const DEFAULT_SPAN: Duration = Duration::from_secs(24 * 3600);

#[derive(clap::Args)]
#[command(after_help = "\
Within its terms, the grantee can act for the grantor at will. So give only the rights that it needs:
  receive  you can be the receiver of a leg. For an issuer, that includes accepting a redemption
  send     your holdings can be transferred to anybody
  issue    your instruments can be issued in your name
  redeem   your holdings can be redeemed

Repeating or amending a total limit keeps its expiry, and what has been used of it. To renew it, give --for.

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
    /// How long it lasts. A new expiry starts the count of a total limit at zero [default: 1d, but a mandate that had a total limit keeps its expiry, and one that gets one is not prolonged]
    #[arg(long = "for", value_parser = humantime::parse_duration, value_name = "SPAN")]
    lasts: Option<Duration>,
    /// The offset at which it expires. With that of the mandate that it replaces, what has been used stays used
    #[arg(long, conflicts_with = "lasts", value_name = "OFFSET")]
    expires_at: Option<u64>,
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
    let Grant { grantee, instruments, rights, limit, total_limit, lasts, expires_at, caller } =
        arguments;
    let limit = limit.or(total_limit).expect("the parser requires one of them");
    caller.call(async |connection| {
        let (client, grantor) = (&connection.client, connection.party()?);
        let now = client.now().await?;
        let chosen = expires_at.map(Offset).or(lasts.map(|span| now.plus(span)));
        let (as_of, listed) = match terms_on_file(client, grantor, &grantee, now).await {
            // A token may act without the right to read.
            Err(it) if it.code == Code::PermissionDenied && total_limit.is_none() => {
                Default::default()
            }
            listed => listed.map(|it| (Some(it.offset), it.value))?,
        };
        let mut by_expiry = BTreeMap::<_, Vec<_>>::new();
        let (mut amended, mut refilled) = (Vec::new(), Vec::new());
        for instrument in instruments {
            let replaced = listed.get(&instrument);
            let on_file = replaced
                .filter(|it| it.total_limit.or(total_limit).is_some())
                .map(|it| it.expires_at);
            // A new total does not take over the long life of a mandate that had none.
            let (had_total, default) =
                (replaced.is_some_and(|it| it.total_limit.is_some()), now.plus(DEFAULT_SPAN));
            let expires_at =
                chosen.or(on_file.filter(|it| had_total || *it < default)).unwrap_or(default);
            match on_file {
                Some(kept) if kept == expires_at => amended.push(instrument.to_string()),
                Some(_) => refilled.push(instrument.to_string()),
                None => {}
            }
            by_expiry.entry(expires_at).or_default().push(instrument);
        }
        let rights = rights.into_iter().collect();
        let mandates = Vec::from_iter(by_expiry.into_iter().map(|(expires_at, instruments)| {
            let terms = MandateTerms { rights, limit, total_limit, expires_at };
            Mandate { grantee: grantee.clone(), instruments, terms }
        }));
        let offset =
            client.with_optional_ties().set_mandates_as_of(as_of, grantor, &mandates, &[]).await?;

        let earliest = mandates[0].terms.expires_at;
        let mut text = format!(
            "Granted, from offset {offset} until {}{}.",
            render::date(earliest),
            if mandates.len() > 1 { ", and later for some instruments" } else { "" },
        );
        for (instruments, effect) in [
            (&amended, "keeps its expiry, and what was used stays used. To renew it, give --for"),
            (&refilled, "has a new expiry, so its whole total can be used again"),
        ] {
            if !instruments.is_empty() {
                text += &format!("\nThe mandate for {} {effect}.", instruments.join(", "));
            }
        }
        output.print(text, json!({ "offset": offset, "expires_at": earliest, "amended": amended }))
    })
}

/// Returns the terms of each of the grantee's mandates, however far the replica lags.
async fn terms_on_file(
    client: &Client,
    grantor: &Party,
    grantee: &Party,
    now: Offset,
) -> Result<AsOf<BTreeMap<Instrument, MandateTerms>>, Problem> {
    client.resume_from(now);
    let mut on_file = BTreeMap::new();
    let AsOf { offset, value } = client.mandates(grantor, Some(grantee)).await?;
    for MandateStatus { mandate, .. } in value {
        let Mandate { instruments, terms, .. } = mandate;
        on_file.extend(instruments.into_iter().map(|it| (it, terms)));
    }
    Ok(AsOf { offset, value: on_file })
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
        for MandateStatus { mandate: Mandate { grantee, instruments, terms }, used } in mandates {
            let MandateTerms { rights, limit, total_limit, expires_at } = terms;
            let rights = Vec::from_iter(rights.iter().map(Right::as_str));
            let counts = [total_limit.map(Amount::get), used.map(|it| it.sent), used.map(|it| it.received)];
            // Instruments share a row only if they have the same decimals.
            for alike in instruments.chunk_by(|a, b| quantities.text(1, a) == quantities.text(1, b)) {
                let text = |units: u64| quantities.text(units, &alike[0]);
                let names = Vec::from_iter(alike.iter().map(Instrument::as_str)).join(" ");
                let cells = [grantee.to_string(), names, text(limit.get()), render::date(expires_at), rights.join(",")];
                rows.add_row(cells.into_iter().chain(counts.map(|it| it.map_or("-".into(), text))));
            }
            let used = used.map(|it| json!({ "sent": it.sent, "received": it.received }));
            objects.push(json!({
                "grantee": grantee, "instruments": instruments, "limit": limit, "expires_at": expires_at,
                "rights": rights, "total_limit": total_limit, "used": used,
            }));
        }
        let text = format!("{}\nAs of offset {offset}.", render::align_right(rows, [2, 5, 6, 7]));
        output.print(text, json!({ "offset": offset, "mandates": objects }))
    })
}

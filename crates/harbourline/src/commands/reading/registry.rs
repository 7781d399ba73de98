//! `harbourline registry`: the consortium's parties and instruments.

use std::collections::BTreeMap;
use std::process::ExitCode;

use client::{NameQuery, Registry};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Bic, Code, Instrument, Isin, Party, Problem};
use serde_json::{Value, json};

use crate::calls::Caller;
use crate::failure::Failure;
use crate::output::{JsonLists, Output, print_part_or_end, table};

#[derive(clap::Args)]
#[command(after_help = "\
With --json, it also shows each member's and each governor's public keys.

Examples:
  harbourline registry --as bank-a
  harbourline registry --isin US0378331005 --as bank-a")]
pub struct Arguments {
    /// Show only these parties
    #[arg(id = "parties", long = "party", value_name = "PARTY", value_delimiter = ',')]
    party: Vec<Party>,
    /// Show only these instruments, and their issuers
    #[arg(long, value_delimiter = ',')]
    instrument: Vec<Instrument>,
    /// Show only the instruments with these ISINs, and their issuers
    #[arg(long, value_delimiter = ',')]
    isin: Vec<Isin>,
    /// Show only the parties with these BICs
    #[arg(long, value_delimiter = ',')]
    bic: Vec<Bic>,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { party, instrument, isin, bic, caller } = arguments;
    let query = NameQuery { parties: party, instruments: instrument, isins: isin, bics: bic };
    caller.call(async |connection| {
        let mut pages = match query == NameQuery::default() {
            true => connection.client.registry_pages().boxed_local(),
            false => {
                let found = connection.client.look_up_as_read(&query).await?;
                check_has_all(&found, &query)?;
                stream::iter([Ok(found)]).boxed_local()
            }
        };
        // It holds one page at a time, and all of the parties come before any instrument.
        let mut last = pages.try_next().await?.expect("there is always a first page");
        let mut json_so_far = JsonLists::new(["parties", "instruments"]);
        loop {
            let part = match output {
                Output::Text => tables_of(&last),
                Output::Json => json_so_far.add(0, parties_of(&last)) + &json_so_far.add(1, instruments_of(&last)),
            };
            print_part_or_end(part)?;
            let Some(page) = pages.try_next().await? else { break };
            last = page;
        }
        let Registry { roster, directory } = &last;
        let timeout = roster.decision_timeout;
        let members = roster.members.iter().filter(|(id, _)| roster.is_suspended(**id));
        let mut suspended = Vec::from_iter(members.map(|(_, it)| ("member", it.name.as_str())));
        suspended.extend(directory.suspended_parties.keys().map(|it| ("party", it.as_str())));
        suspended.extend(directory.suspended_instruments.keys().map(|it| ("instrument", it.as_str())));
        let council = roster.charter.council.as_ref();
        let (governors, threshold) =
            (Vec::from_iter(council.into_iter().flat_map(|it| &it.governors)), council.map_or(0, |it| it.threshold));
        let mut text = format!(
            "The decision timeout is {timeout:?}.\nA change takes {threshold} of these governors: {}.",
            Vec::from_iter(governors.iter().map(|(name, _)| name.as_str())).join(", ")
        );
        text.extend(suspended.iter().map(|(kind, name)| format!("\nThe {kind} {name} is suspended.")));
        let agent = roster.netting_agent.and_then(|it| roster.members.get(&it)).map(|it| &it.name);
        text.extend(agent.map(|name| format!("\nThe netting agent is {name}.")));
        let json = json!({
            "governors": Vec::from_iter(governors.iter().map(|(name, seat)| json!({ "name": name, "key": seat.key }))),
            "threshold": threshold,
            "netting_agent": agent,
            "suspended": Vec::from_iter(suspended.iter().map(|(kind, name)| json!({ "kind": kind, "name": name }))),
            "decision_timeout_ms": timeout.as_millis(),
            "members": Vec::from_iter(roster.members.values()),
        });
        let end = match output {
            Output::Text => text,
            Output::Json => json_so_far.end_with(&json),
        };
        print_part_or_end(end + "\n")
    })
}

fn check_has_all(Registry { directory, .. }: &Registry, query: &NameQuery) -> Result<(), Problem> {
    query.parties.iter().try_for_each(|it| directory.host(it).map(drop))?;
    query.instruments.iter().try_for_each(|it| directory.issuer(it).map(drop))?;
    let isins = Vec::from_iter(directory.details.instruments.values().flat_map(|it| &it.isin));
    if let Some(isin) = query.isins.iter().find(|it| !isins.contains(it)) {
        return Err(Problem::new(
            Code::UnknownInstrument,
            format!("No instrument has the ISIN {isin}"),
        ));
    }
    match query.bics.iter().find(|bic| !directory.details.bics.values().any(|it| it == *bic)) {
        Some(bic) => Err(Problem::new(Code::UnknownParty, format!("No party has the BIC {bic}"))),
        None => Ok(()),
    }
}

fn parties_of(Registry { roster, directory }: &Registry) -> Vec<Value> {
    let row = |(party, host)| {
        let host = roster.members.get(&host).map_or(host.to_string(), |host| host.name.clone());
        json!({ "name": party, "host": host, "bic": directory.details.bics.get(&party) })
    };
    BTreeMap::from_iter(directory.parties.iter()).into_iter().map(row).collect()
}

fn instruments_of(Registry { directory, .. }: &Registry) -> Vec<Value> {
    let row = |(name, seal::Listing { kind, issuer })| {
        let details = directory.details.instruments.get(&name).cloned().unwrap_or_default();
        let (decimals, isin) = (details.decimals, details.isin);
        let mut json = json!({ "name": name, "kind": kind, "issuer": issuer, "decimals": decimals, "isin": isin });
        if let Some(ledger::Maturity { at, currency, price }) =
            directory.details.maturities.get(&name)
        {
            json["maturity"] = json!({ "at": at, "currency": currency, "price": price });
            json["matures"] =
                json!(format!("{} for {price} {currency}", crate::calls::render::date(*at)));
        }
        json
    };
    BTreeMap::from_iter(directory.instruments.iter()).into_iter().map(row).collect()
}

fn tables_of(page: &Registry) -> String {
    fn one<const N: usize>(headings: [&str; N], fields: [&str; N], rows: &[Value]) -> String {
        let cell = |value: &Value| match value {
            Value::Number(number) => number.to_string(),
            other => other.as_str().unwrap_or_default().to_owned(),
        };
        let mut table = table(headings);
        table.add_rows(rows.iter().map(|row| fields.map(|field| cell(&row[field]))));
        if rows.is_empty() { String::new() } else { format!("{table}\n") }
    }
    one(["party", "hosted by", "BIC"], ["name", "host", "bic"], &parties_of(page))
        + &one(
            ["instrument", "kind", "issuer", "decimals", "ISIN", "matures"],
            ["name", "kind", "issuer", "decimals", "isin", "matures"],
            &instruments_of(page),
        )
}

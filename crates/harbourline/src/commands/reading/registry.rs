//! `harbourline registry`: the consortium's parties and instruments.

use std::process::ExitCode;

use client::Registry;
use ledger::InstrumentKind;
use serde_json::json;

use crate::calls::Caller;
use crate::failure::Failure;
use crate::output::{Output, table};

#[derive(clap::Args)]
#[command(after_help = "\
With --json, it also shows each member's and each governor's public keys.

Example:
  harbourline registry --as bank-a")]
pub struct Arguments {
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    arguments.caller.call(async |connection| {
        let Registry { roster, directory } = &*connection.client.registry().await?;
        let (mut party_rows, mut parties) = (table(["party", "hosted by"]), Vec::new());
        for (party, host) in std::collections::BTreeMap::from_iter(directory.parties.iter()).iter() {
            let host = roster.members.get(host).map_or(host.to_string(), |host| host.name.clone());
            party_rows.add_row([party.as_str(), &host]);
            parties.push(json!({ "name": party, "host": host }));
        }
        let (mut rows, mut instruments) = (table(["instrument", "kind", "issuer"]), Vec::new());
        for (instrument, listing) in std::collections::BTreeMap::from_iter(directory.instruments.iter()).iter() {
            let kind = match listing.kind {
                InstrumentKind::Cash => "cash",
                InstrumentKind::Bond => "bond",
                InstrumentKind::Fund => "fund",
            };
            rows.add_row([instrument.as_str(), kind, listing.issuer.as_str()]);
            instruments.push(json!({ "name": instrument, "kind": kind, "issuer": listing.issuer }));
        }
        let timeout = roster.decision_timeout;
        let members = roster.members.iter().filter(|(id, _)| roster.is_suspended(**id));
        let mut suspended = Vec::from_iter(members.map(|(_, it)| ("member", it.name.as_str())));
        suspended.extend(directory.suspended_parties.keys().map(|it| ("party", it.as_str())));
        suspended.extend(directory.suspended_instruments.keys().map(|it| ("instrument", it.as_str())));
        let council = roster.charter.council.as_ref();
        let (governors, threshold) =
            (Vec::from_iter(council.into_iter().flat_map(|it| &it.governors)), council.map_or(0, |it| it.threshold));
        let mut text = format!(
            "{party_rows}\n{rows}\nThe decision timeout is {timeout:?}.\nA change takes {threshold} of these governors: {}.",
            Vec::from_iter(governors.iter().map(|(name, _)| name.as_str())).join(", ")
        );
        text.extend(suspended.iter().map(|(kind, name)| format!("\nThe {kind} {name} is suspended.")));
        let json = json!({
            "governors": Vec::from_iter(governors.iter().map(|(name, seat)| json!({ "name": name, "key": seat.key }))),
            "threshold": threshold,
            "suspended": Vec::from_iter(suspended.iter().map(|(kind, name)| json!({ "kind": kind, "name": name }))),
            "decision_timeout_ms": timeout.as_millis(),
            "members": Vec::from_iter(roster.members.values()),
            "parties": parties,
            "instruments": instruments,
        });
        output.print(text, json)
    })
}

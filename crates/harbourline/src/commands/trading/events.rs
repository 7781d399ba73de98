//! `harbourline events`: coupons, dividends and redemptions.

mod claims;

use std::process::ExitCode;

use client::Client;
use futures::TryStreamExt;
use ledger::{
    Event, EventId, EventKey, EventStatus, Instrument, NewEvent, Offset, Party, Payout, Rate,
};
use serde_json::{Value, json};

use crate::calls::Caller;
use crate::calls::dates::offset_or_time;
use crate::calls::quantities::Quantities;
use crate::calls::render::{align_right, date};
use crate::failure::Failure;
use crate::output::{JsonLists, Output, print_part_or_end, table};

#[derive(clap::Args)]
#[command(after_help = "\
A rate is so many of the currency's smallest units for so many of the instrument's, and cash is rounded down.
A redemption pays what `govern set-maturity` has listed.

Examples:
  harbourline events coupon XS0001-2027 XS0001 --currency EUR --rate 25/10 \\
    --record-at 2027-03-12T17:00:00Z --pay-from 2027-03-15T08:00:00Z --as registrar
  harbourline events redemption XS0001-final XS0001 --as registrar
  harbourline events list --as bank-a
  harbourline events claims XS0001-2027 --as bank-a")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// As its issuer, pay a coupon or a cash dividend to every holder of an instrument
    Coupon {
        #[command(flatten)]
        subject: Subject,
        #[arg(long)]
        currency: Instrument,
        #[arg(long, value_name = "N/D")]
        rate: Rate,
        /// The positions as of this offset or time are paid. It is at most an hour old
        #[arg(long, value_name = "WHEN", value_parser = offset_or_time)]
        record_at: Offset,
        /// Nothing is paid before this offset or time, and nothing can be cancelled from then on
        #[arg(long, value_name = "WHEN", value_parser = offset_or_time)]
        pay_from: Offset,
    },
    /// As its issuer, take back every holding of an instrument at its maturity, for its price
    Redemption(Subject),
    /// Cancel an event that has not begun to pay, or what is unpaid of one from before a rotation of keys
    Cancel {
        event: EventId,
        #[command(flatten)]
        caller: Caller,
    },
    /// Show every issuer's events, with what each pays you, or what you pay as its issuer
    List {
        /// Wait until the node has read at least this far
        #[arg(long, value_name = "OFFSET", default_value_t = 0, hide_default_value = true)]
        min_offset: u64,
        #[command(flatten)]
        caller: Caller,
    },
    /// Show your matched trades that were due and unsettled at an event's record time, with the cash that the seller owes
    Claims {
        event: EventId,
        /// It is needed only if several issuers have used that id
        #[arg(long, value_name = "PARTY")]
        issuer: Option<Party>,
        #[command(flatten)]
        caller: Caller,
    },
}

#[derive(clap::Args)]
struct Subject {
    /// Your own id for it. To retry, give the same
    event: EventId,
    instrument: Instrument,
    /// Pay from this sub-account, as PARTY/SUB, in place of the main account
    #[arg(long)]
    account: Option<String>,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    match arguments.action {
        Action::Coupon { subject, currency, rate, record_at, pay_from } => {
            announce(subject, Some(Payout { currency, rate, record_at, pay_from }), output)
        }
        Action::Redemption(subject) => announce(subject, None, output),
        Action::Cancel { event: id, caller } => caller.call(async |connection| {
            let (client, issuer) = (&connection.client, connection.party()?.clone());
            show(client, client.cancel_event(&EventKey { issuer, id }).await?, output).await
        }),
        Action::List { min_offset, caller } => list(caller, Offset(min_offset), output),
        Action::Claims { event, issuer, caller } => {
            caller.call(async |connection| claims::report(&connection, event, issuer, output).await)
        }
    }
}

fn announce(subject: Subject, coupon: Option<Payout>, output: Output) -> Result<ExitCode, Failure> {
    let Subject { event: id, instrument, account, caller } = subject;
    caller.call(async |connection| {
        let (client, issuer) = (&connection.client, connection.party()?.clone());
        let account = api::sub_account("--account", &issuer, &account.unwrap_or_default())?;
        let event = NewEvent { key: EventKey { issuer, id }, instrument, account, coupon };
        show(client, client.announce_event(&event).await?, output).await
    })
}

async fn show(client: &Client, status: EventStatus, output: Output) -> Result<(), Failure> {
    let table = table_of(client, std::slice::from_ref(&status)).await;
    output.print(format!("{table}As of offset {}.", status.offset), status_json(&status))
}

fn list(caller: Caller, min_offset: Offset, output: Output) -> Result<ExitCode, Failure> {
    caller.call(async |connection| {
        let client = &connection.client;
        client.resume_from(min_offset);
        let mut pages = client.events(connection.party()?, Offset::ZERO);
        let (mut json, mut offset) = (JsonLists::new(["events"]), Offset::ZERO);
        while let Some(page) = pages.try_next().await? {
            offset = page.offset;
            print_part_or_end(match output {
                Output::Json => json.add(0, page.value.iter().map(status_json)),
                Output::Text => table_of(client, &page.value).await,
            })?;
        }
        print_part_or_end(match output {
            Output::Json => json.end_with(&json!({ "offset": offset })) + "\n",
            Output::Text => format!("As of offset {offset}.\n"),
        })
    })
}

fn status_json(it: &EventStatus) -> Value {
    let Event { key, kind, instrument, payout } = &it.event;
    json!({
        "offset": it.offset, "issuer": key.issuer, "event_id": key.id, "kind": kind.as_str(), "instrument": instrument,
        "currency": payout.currency, "rate": payout.rate, "record_at": payout.record_at, "pay_from": payout.pay_from,
        "announced_at": it.announced_at, "cancelled_at": it.cancelled_at,
        "due": it.sums.due, "paid": it.sums.paid, "payments": it.sums.payments, "unpaid": it.sums.unpaid,
        "account": it.account, "filed": it.is_filed, "frozen": it.is_frozen,
    })
}

async fn table_of(client: &Client, events: &[EventStatus]) -> String {
    let quantities =
        Quantities::of(client, events.iter().map(|it| &it.event.payout.currency)).await;
    let mut rows = table([
        "issuer",
        "event",
        "kind",
        "instrument",
        "rate",
        "record",
        "pays from",
        "due",
        "paid",
        "state",
    ]);
    for it in events {
        let Event { key, kind, instrument, payout } = &it.event;
        let cash = |sum: u128| quantities.text(sum.cast_signed(), &payout.currency);
        rows.add_row([
            key.issuer.to_string(),
            key.id.to_string(),
            kind.as_str().into(),
            instrument.to_string(),
            format!("{} {}", payout.rate, payout.currency),
            date(payout.record_at),
            date(payout.pay_from),
            cash(it.sums.due),
            cash(it.sums.paid),
            state(it),
        ]);
    }
    format!("{}\n", align_right(rows, [7, 8]))
}

fn state(it: &EventStatus) -> String {
    let ledger::EventSums { payments, unpaid, .. } = it.sums;
    match it.cancelled_at {
        Some(_) => "cancelled".into(),
        None if it.is_frozen => "frozen: announce it again".into(),
        None if it.offset < it.event.payout.pay_from => "announced".into(),
        None if it.account.is_some() && !it.is_filed => "reading the register".into(),
        None => format!("{} of {payments} paid", payments - unpaid),
    }
}

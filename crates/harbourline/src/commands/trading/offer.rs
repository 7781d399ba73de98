//! `harbourline offer`: offers to deliver or to receive securities, under the party's own reference.

use std::process::ExitCode;
use std::time::Duration;

use client::Wait;
use ledger::{
    AccountName, Amount, Code, CommonId, Controls, Date, InstructionState, Instrument, Offer,
    OfferDirection, OfferTerms, Particulars, Problem, Reference,
};

use crate::calls::dates::{ControlArgs, When};
use crate::calls::offers::{offer_json, status_text};
use crate::calls::{Caller, amount};
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
Two offers match if they name each other and agree on the instrument, the quantity, the currency, both accounts,
--settle-from, --common-id and --trade-date, and on the cash within the receiver's --tolerance. The nodes then settle the trade.
The same command is safe to repeat. `harbourline offers` shows, amends and cancels an offer.

Examples:
  harbourline offer deliver 100 XS0001 --to bank-a --for '9950 EUR' --reference S-1 --settle-within 1h --as bank-b
  harbourline offer receive 100 XS0001 --from bank-b --for '9950 EUR' --reference P/77 \\
      --settle-from 2027-03-02 --settle-by 2027-03-05 --as bank-a")]
pub struct Arguments {
    #[command(subcommand)]
    direction: Direction,
}

#[derive(clap::Subcommand)]
enum Direction {
    /// Deliver securities, and receive any cash
    Deliver {
        /// The party that receives them, or PARTY/SUB for one of its sub-accounts
        #[arg(long, value_name = "ACCOUNT")]
        to: AccountName,
        #[command(flatten)]
        details: Details,
    },
    /// Receive securities, and pay any cash
    Receive {
        /// The party that delivers them, or PARTY/SUB for one of its sub-accounts
        #[arg(long, value_name = "ACCOUNT")]
        from: AccountName,
        #[command(flatten)]
        details: Details,
    },
}

#[derive(clap::Args)]
struct Details {
    /// How much, in the instrument's smallest unit
    #[arg(value_parser = amount)]
    quantity: Amount,
    /// The securities
    instrument: Instrument,
    /// The price of the whole, such as '9950 EUR' [default: free of payment]
    #[arg(long = "for", value_parser = cash, value_name = "CASH")]
    cash: Option<(Instrument, Amount)>,
    /// Your own name for the offer, which no other member learns. Each can be used once
    #[arg(long)]
    reference: Reference,
    /// Your account for the securities, as PARTY/SUB. The cash moves in your main account [default: that too]
    #[arg(long)]
    account: Option<String>,
    /// What both parties call the deal. It matches only an offer that gives the same
    #[arg(long, value_name = "TEXT")]
    common_id: Option<CommonId>,
    /// When the deal was struck. It matches only an offer that gives the same
    #[arg(long, value_parser = trade_date, value_name = "DATE")]
    trade_date: Option<Date>,
    /// Up to 256 bytes for your own later use, which no other member learns
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    note: ledger::OfferNote,
    /// By how much the deliverer's cash may differ from yours. The deliverer's is paid
    #[arg(long, default_value_t = 0, value_name = "AMOUNT")]
    tolerance: u64,
    /// Let it settle in parts of at least this quantity, if the counterparty allows parts too
    #[arg(long, value_parser = amount, value_name = "QUANTITY")]
    min_partial: Option<Amount>,
    /// It expires at this time, with its zone, or at the close of this date
    #[arg(long, value_name = "WHEN", required_unless_present = "settle_within")]
    settle_by: Option<When>,
    /// It expires after this long
    #[arg(long, value_parser = humantime::parse_duration, value_name = "SPAN")]
    #[arg(conflicts_with = "settle_by")]
    settle_within: Option<Duration>,
    #[command(flatten)]
    controls: ControlArgs,
    /// Answer only once it has ended, and fail unless it has settled
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    caller: Caller,
}

fn cash(text: &str) -> Result<(Instrument, Amount), Problem> {
    let unfit = || Problem::new(Code::InvalidRequest, "Cash reads 'AMOUNT CURRENCY', in quotes");
    let (units, currency) = text.split_once(' ').ok_or_else(unfit)?;
    Ok((currency.parse()?, amount(units)?))
}

fn trade_date(text: &str) -> Result<Date, Problem> {
    ledger::parse_date("It", text)
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let (direction, theirs, details) = match arguments.direction {
        Direction::Deliver { to, details } => (OfferDirection::Deliver, to, details),
        Direction::Receive { from, details } => (OfferDirection::Receive, from, details),
    };
    let Details { quantity, instrument, cash, reference, tolerance, min_partial, note, .. } =
        details;
    let wait = if details.wait { Wait::ForOutcome } else { Wait::No };
    details.caller.call(async |connection| {
        let (client, party) = (&connection.client, connection.party()?.clone());
        let particulars = Particulars {
            account: api::sub_account("--account", &party, &details.account.unwrap_or_default())?,
            counterparty_account: theirs.sub_account,
            common_id: details.common_id,
            trade_date: details.trade_date,
        };
        let counterparty = theirs.party;
        let terms =
            OfferTerms { party, direction, counterparty, instrument, quantity, cash, particulars };
        let (settle_by, until) = details.settle_by.map(When::deadline).unwrap_or_default();
        let controls = Controls { until, ..details.controls.controls() };
        let offer = Offer { reference, terms, tolerance, min_partial, settle_by, controls, note };
        let status = match details.settle_within {
            Some(span) => client.make_offer_within(&offer, span, wait).await?,
            None => client.make_offer(&offer, wait).await?,
        };
        output.print(status_text(&status, &connection.client).await, offer_json(&status))?;
        let code = match status.state {
            InstructionState::Failed(code) => code,
            InstructionState::Expired => Code::Expired,
            InstructionState::Cancelled => Code::Cancelled,
            _ => return Ok(()),
        };
        let message = "The offer has ended. To settle what is left of it, take a new reference.";
        Err(Problem { message: message.into(), ..code.into() }.into())
    })
}

//! `harbourline issue`: creates cash, bonds or fund units.

use std::process::ExitCode;

use ledger::{AccountName, Amount, Instrument, Leg, LegKind, LotLabel, LotName, Memo};

use crate::calls::order::WholeTrade;
use crate::calls::{self, Caller};
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
Issuing is a trade like any other, so the receiver must have given the issuer the right `receive`.

Examples:
  harbourline mandate grant central-bank EUR --rights receive --limit 1_000_000 --as bank-a
  harbourline issue 1_000_000 EUR --to bank-a --as central-bank
  harbourline issue 1_000_000 EUR --to bank-a --contracts 5000 --as central-bank
  harbourline issue 500 XS0001 --to bank-b --lot L17 --lot L18 --as registrar")]
pub struct Arguments {
    /// In the instrument's smallest unit. With --lot, the size of each lot
    #[arg(value_parser = calls::amount)]
    amount: Amount,
    /// One that the caller issues
    instrument: Instrument,
    /// Who receives it: a party, or PARTY/SUB [default: the issuer]
    #[arg(long, value_name = "ACCOUNT")]
    to: Option<AccountName>,
    /// Split the amount into this many contracts of near-equal size
    #[arg(long, default_value_t = 1, value_name = "COUNT", conflicts_with = "lot")]
    contracts: u32,
    /// Issue a named lot, which moves only as a whole. Repeat it for several
    #[arg(long, value_name = "LABEL")]
    lot: Vec<LotLabel>,
    /// Text for the issuer and the receiver alone
    #[arg(long, value_parser = calls::memo, value_name = "TEXT")]
    memo: Option<Memo>,
    #[command(flatten)]
    trade: WholeTrade,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { amount, instrument, to, contracts, lot: labels, memo, trade, caller } =
        arguments;
    caller.call(async |connection| {
        let issuer = connection.party()?;
        let receiver = to.unwrap_or_else(|| issuer.clone().into());
        let leg = Leg {
            kind: LegKind::Issue { contracts },
            memo: memo.unwrap_or_default(),
            ..Leg::between(issuer.clone().into(), receiver, instrument, amount)
        };
        let lot = |label| Leg { lot: Some(LotName { label, transfers: 0 }), ..leg.clone() };
        let legs =
            if labels.is_empty() { vec![leg] } else { labels.into_iter().map(lot).collect() };
        trade.send(legs, false, &connection, output).await
    })
}

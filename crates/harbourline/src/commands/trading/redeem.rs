//! `harbourline redeem`: hands holdings back to their issuer, which destroys them.

use std::process::ExitCode;

use ledger::{AccountName, Amount, Instrument, Leg, LegKind, LotName, Memo};

use crate::calls::order::WholeTrade;
use crate::calls::{self, Caller};
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
The issuer may submit a redemption if the holder has given it the right `redeem`. The holder may if
the issuer has given it the right `receive`.

Examples:
  harbourline mandate grant central-bank EUR --rights redeem --total-limit 100 --as bank-a
  harbourline redeem 100 EUR --from bank-a --as central-bank
  harbourline redeem 500 XS0001 --lot L17@1 --as bank-b")]
pub struct Arguments {
    /// In the instrument's smallest unit. With --lot, the lot's size
    #[arg(value_parser = calls::amount)]
    amount: Amount,
    /// What to redeem
    instrument: Instrument,
    /// Who holds it: a party, or PARTY/SUB [default: the caller]
    #[arg(long, value_name = "ACCOUNT")]
    from: Option<AccountName>,
    /// Redeem this one lot
    #[arg(long, value_name = "NAME")]
    lot: Option<LotName>,
    /// Text for the holder and the issuer alone
    #[arg(long, value_parser = calls::memo, value_name = "TEXT")]
    memo: Option<Memo>,
    #[command(flatten)]
    trade: WholeTrade,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { amount, instrument, from, lot, memo, trade, caller } = arguments;
    caller.call(async |connection| {
        let sender = from.unwrap_or(connection.party()?.clone().into());
        let receiver = connection.client.issuer_of(&instrument).await?;
        let (kind, memo) = (LegKind::Redeem, memo.unwrap_or_default());
        let leg =
            Leg { kind, lot, memo, ..Leg::between(sender, receiver.into(), instrument, amount) };
        trade.send(vec![leg], false, &connection, output).await
    })
}

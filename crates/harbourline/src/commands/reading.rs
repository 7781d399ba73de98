//! Reading what a party's own node holds, and proving it to others.

mod balances;
mod calendar;
mod contracts;
mod env;
mod feed;
mod public_keys;
mod receipt;
mod reconciliation;
mod registry;
mod statement;
mod trade;
mod updates;
mod verify;

use std::process::ExitCode;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show what became of a trade, or whom it is waiting for
    Trade(trade::Arguments),
    /// Show the outcomes of a party's trades, in order
    Updates(updates::Arguments),
    /// Keep a party's trades, instructions, balances and receipts in PostgreSQL
    Feed(feed::Arguments),
    /// Show what a party holds
    Balances(balances::Arguments),
    /// List the live contracts behind the balances
    Contracts(contracts::Arguments),
    /// Show a business date's opening balances, movements, closing balances and fails
    Statement(statement::Arguments),
    /// Show the consortium's parties and instruments
    Registry(registry::Arguments),
    /// Show the business days, with their cut-offs
    Calendar(calendar::Arguments),
    /// Export proof that a party's legs of a trade committed
    Receipt(receipt::Arguments),
    /// Export the consortium's public keys, for `verify`
    PublicKeys(public_keys::Arguments),
    /// Check a receipt, offline
    Verify(verify::Arguments),
    /// Show whether owner's and issuer's nodes hold the same contracts
    Reconciliation(reconciliation::Arguments),
    /// Print a party's address, certificate authority and token, for curl or Python
    Env(env::Arguments),
}

impl Command {
    pub fn run(self, output: Output) -> Result<ExitCode, Failure> {
        match self {
            Self::Trade(arguments) => trade::run(arguments, output),
            Self::Updates(arguments) => updates::run(arguments, output),
            Self::Feed(arguments) => feed::run(arguments),
            Self::Balances(arguments) => balances::run(arguments, output),
            Self::Contracts(arguments) => contracts::run(arguments, output),
            Self::Statement(arguments) => statement::run(arguments, output),
            Self::Registry(arguments) => registry::run(arguments, output),
            Self::Calendar(arguments) => calendar::run(arguments, output),
            Self::Receipt(arguments) => receipt::run(arguments, output),
            Self::PublicKeys(arguments) => public_keys::run(arguments, output),
            Self::Verify(arguments) => verify::run(arguments, output),
            Self::Reconciliation(arguments) => reconciliation::run(arguments, output),
            Self::Env(arguments) => env::run(arguments, output),
        }
    }
}

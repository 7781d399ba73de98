//! Handing orders to a party's own node.

mod accounts;
mod coordinate;
mod events;
mod import;
mod instruct;
mod instructions;
mod iso20022;
mod issue;
mod mandate;
mod offer;
mod offers;
mod redeem;
mod sheets;
mod submit;

use std::process::ExitCode;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Offer to deliver or receive securities, under your own reference
    Offer(offer::Arguments),
    /// Book offers from a file, list, show, amend or cancel them, and see those that await you
    Offers(offers::Arguments),
    /// Run a gateway that takes and sends ISO 20022 messages
    Iso20022(iso20022::Arguments),
    /// Hand in a whole trade
    Submit(submit::Arguments),
    /// Create cash, bonds or fund units
    Issue(issue::Arguments),
    /// Load opening positions from a CSV file, with their holders' consent
    Import(import::Arguments),
    /// Hand holdings back to their issuer
    Redeem(redeem::Arguments),
    /// Tell your node your own side of a trade that nobody sees whole
    Instruct(instruct::Arguments),
    /// Submit a trade once all of its sides have instructed
    Coordinate(coordinate::Arguments),
    /// List, show or cancel instructions, and see what each is waiting for
    Instructions(instructions::Arguments),
    /// Grant, revoke or list another party's right to submit your trades
    Mandate(mandate::Arguments),
    /// Open, freeze, close or list accounts
    Accounts(accounts::Arguments),
    /// Announce, cancel or list coupons, dividends and redemptions
    Events(events::Arguments),
}

impl Command {
    pub fn run(self, output: Output) -> Result<ExitCode, Failure> {
        match self {
            Self::Offer(arguments) => offer::run(arguments, output),
            Self::Offers(arguments) => offers::run(arguments, output),
            Self::Iso20022(arguments) => iso20022::run(arguments),
            Self::Submit(arguments) => submit::run(arguments, output),
            Self::Issue(arguments) => issue::run(arguments, output),
            Self::Import(arguments) => import::run(arguments, output),
            Self::Redeem(arguments) => redeem::run(arguments, output),
            Self::Instruct(arguments) => instruct::run(arguments, output),
            Self::Coordinate(arguments) => coordinate::run(arguments, output),
            Self::Instructions(arguments) => instructions::run(arguments, output),
            Self::Accounts(arguments) => accounts::run(arguments, output),
            Self::Events(arguments) => events::run(arguments, output),
            Self::Mandate(arguments) => mandate::run(arguments, output),
        }
    }
}

//! `harbourline public-keys`: all that it takes to verify receipts.

use std::process::ExitCode;

use api::v1;

use crate::calls::Caller;
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
It lists every signing key that each member has had, each party's host and each instrument's issuer.
A verifier must have it from somebody it trusts, and not from whoever shows it a receipt.

Example:
  harbourline public-keys --as central-bank > keys.json")]
pub struct Arguments {
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    arguments.caller.call(async |connection| {
        output.print_message(&v1::PublicKeys::from(connection.client.public_keys().await?))
    })
}

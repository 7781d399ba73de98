//! `harbourline new-governor`: a governor's half of its appointment, on its own machine.

use std::path::PathBuf;
use std::process::ExitCode;

use cluster::Candidate;

use super::wrap_keys::Hardware;
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
It makes the governor's secrets, and prints a file that holds none, for `init --governor` or
`govern set-governors --add`. Either answers with a folder governors/NAME/, to be copied over DIR.
With --module, the signing key is made in that token, and never leaves it.

Example:
  harbourline new-governor alice --dir alice > alice.governor")]
pub struct Arguments {
    name: String,
    /// A new folder, for the secrets
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    hardware: Hardware,
}

pub fn run(
    Arguments { name, dir, hardware }: Arguments,
    output: Output,
) -> Result<ExitCode, Failure> {
    let candidate = Candidate::make(&name, &dir, hardware.token().as_ref())?;
    super::print_file(output, &candidate.to_toml()?, &candidate.fingerprint())
}

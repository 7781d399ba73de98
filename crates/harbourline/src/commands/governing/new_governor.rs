//! `harbourline new-governor`: a governor's half of its appointment, on its own machine.

use std::path::PathBuf;
use std::process::ExitCode;

use cluster::Candidate;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
It makes the governor's secrets, and prints a file that holds none, for `init --governor` or
`govern set-governors --add`. Either answers with a folder governors/NAME/, to be copied over DIR.

Example:
  harbourline new-governor alice --dir alice > alice.governor")]
pub struct Arguments {
    name: String,
    /// A new folder, for the secrets
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(Arguments { name, dir }: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let candidate = Candidate::make(&name, &dir)?;
    super::print_file(output, &candidate.to_toml()?, &candidate.fingerprint())
}

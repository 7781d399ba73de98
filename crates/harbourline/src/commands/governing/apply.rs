//! `harbourline apply`: a newcomer's half of its admission, on its own machine.

use std::path::PathBuf;
use std::process::ExitCode;

use cluster::Application;
use serde_json::json;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
It makes the participant's secrets and its clients' profiles, and prints an application that holds
no secret. Governance answers with a bundle for each machine, to be copied over DIR/machines/.

Example:
  harbourline apply bank-d.toml --dir bank-d > bank-d.application")]
pub struct Arguments {
    /// One [[participant]] and each [[machine]] that it runs on, as in the consortium's file
    file: PathBuf,
    /// A new folder, for the secrets
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(Arguments { file, dir }: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let text = Application::make(&file, &dir)?.to_toml()?;
    output.print(text.trim_end(), json!({ "file": text }))?;
    Ok(ExitCode::SUCCESS)
}

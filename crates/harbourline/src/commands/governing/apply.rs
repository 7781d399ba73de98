//! `harbourline apply`: a founder's half of `init`, or a newcomer's of its admission, on its own machine.

use std::path::PathBuf;
use std::process::ExitCode;

use cluster::{Application, Consortium, FoundersKeys};
use serde_json::json;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
It makes the participant's secrets and its clients' profiles, and prints an application that holds
no secret. Governance answers with a bundle for each machine, to be copied over DIR/machines/.

Examples:
  harbourline apply bank-d.toml --dir bank-d > bank-d.application
  harbourline apply consortium.toml --for bank-a,sequencer-0 --dir bank-a > bank-a.application")]
pub struct Arguments {
    /// One [[participant]] and each [[machine]] that it runs on, as in the consortium's file. With --for, that file, which needs no instruments or others' parties
    file: PathBuf,
    /// A new folder, for the secrets
    #[arg(long)]
    dir: PathBuf,
    /// As a founder, for `init --application`: its participants, its sequencers, and `mediator` if it runs that
    #[arg(long = "for", value_name = "NAME", value_delimiter = ',')]
    names: Vec<String>,
    /// Certify the API here, so that its clients need not trust the consortium's authority
    #[arg(long)]
    own_authority: bool,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { file, dir, names, own_authority } = arguments;
    if names.is_empty() {
        let application = Application::make(&file, &dir, own_authority)?;
        return super::print_file(output, &application.to_toml()?, &application.fingerprint());
    }
    let text =
        FoundersKeys::make(&Consortium::load(&file)?, &names, &dir, own_authority)?.to_toml()?;
    output.print(text.trim_end(), json!({ "file": text }))?;
    Ok(ExitCode::SUCCESS)
}

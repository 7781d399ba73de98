//! Changing the consortium while trades flow: governance's half of a change, and a member's.

mod apply;
mod calendar_file;
mod govern;
mod new_governor;
mod new_keys;
mod rekey_archive;
mod report;
mod update_bundle;
mod wrap_keys;

use std::process::ExitCode;

use serde_json::json;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Change the consortium: its members, parties, instruments, keys, limits and governors
    Govern(govern::Arguments),
    /// Make a founder's or a newcomer's secrets on its own machine, for `init` or for its admission
    Apply(apply::Arguments),
    /// Make a member's next keys on its own machine, for governance to announce
    NewKeys(new_keys::Arguments),
    /// Make a governor's keys on its own machine
    NewGovernor(new_governor::Arguments),
    /// Replace the key that authenticates the sequencers' archive, while all of them are stopped
    RekeyArchive(rekey_archive::Arguments),
    /// Tell a machine's nodes of the sequencers that governance has added
    UpdateBundle(update_bundle::Arguments),
    /// Put a node's secrets under the key of a PKCS#11 token
    WrapKeys(wrap_keys::Wrap),
    /// Turn wrapped secrets back into plain files
    UnwrapKeys(wrap_keys::Unwrap),
}

impl Command {
    pub fn run(self, output: Output) -> Result<ExitCode, Failure> {
        match self {
            Self::Govern(arguments) => govern::run(arguments, output),
            Self::Apply(arguments) => apply::run(arguments, output),
            Self::NewKeys(arguments) => new_keys::run(arguments, output),
            Self::NewGovernor(arguments) => new_governor::run(arguments, output),
            Self::RekeyArchive(arguments) => rekey_archive::run(arguments, output),
            Self::UpdateBundle(arguments) => update_bundle::run(arguments, output),
            Self::WrapKeys(arguments) => wrap_keys::wrap(arguments, output),
            Self::UnwrapKeys(arguments) => wrap_keys::unwrap(arguments, output),
        }
    }
}

/// Prints a file of public keys, headed by the fingerprint that governors will be shown for them.
fn print_file(output: Output, file: &str, fingerprint: &str) -> Result<ExitCode, Failure> {
    let file = format!("# Fingerprint: {fingerprint}\n{file}");
    output.print(file.trim_end(), json!({ "file": file, "fingerprint": fingerprint }))?;
    Ok(ExitCode::SUCCESS)
}

//! `harbourline new-keys`: a member's half of a rotation, on its own machine.

use std::path::PathBuf;
use std::process::ExitCode;

use serde_json::json;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
It adds a line to the node's seed file, and prints the public keys for governance. Nothing changes
until governance announces them. Before it does, copy the seed file to the member's other replica,
and to the safe: a replica without it stops, and later backups cannot be read.

Name the file beside the node's disk, and it also vouches for the last backup that the disk names.

For a sequencer replica it makes a key for `govern rekey-sequencer`.

Example:
  harbourline new-keys /var/lib/harbourline/nodes/bank-a/node.toml > bank-a.keys")]
pub struct Arguments {
    /// The configuration of a participant or a mediator, and of its other replica if that is here too. Or of one sequencer
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    if let [file] = &arguments.files[..]
        && let Some(key) = cluster::SequencerKey::make(file)?
    {
        let text = format!("# Fingerprint: {}\n{}", key.fingerprint(), key.to_toml()?);
        output.print(text.trim_end(), json!({ "file": text, "keys": key }))?;
        return Ok(ExitCode::SUCCESS);
    }
    let keys = cluster::new_keys(&arguments.files)?;
    let text = format!("# Fingerprint: {}\n{}", keys.fingerprint(), keys.to_toml()?);
    let (server_name, authority) = keys.api.clone().unzip();
    let for_clients = keys.api.as_ref().map_or_else(String::new, |(name, file)| {
        let file = file.file_name().unwrap_or_default().display();
        format!(
            "\n# For the member itself: copy {file} from beside the seed file to your clients, and give their profiles\n\
             #   authority = \"{file}\"\n#   server_name = \"{name}\"\n"
        )
    });
    let text = text + &for_clients;
    let fields =
        json!({ "file": text, "keys": keys, "server_name": server_name, "authority": authority });
    output.print(text.trim_end(), fields)?;
    Ok(ExitCode::SUCCESS)
}

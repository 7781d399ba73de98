//! `harbourline rekey-archive`: the remedy for a stolen `archive.key`.

use std::path::PathBuf;
use std::process::ExitCode;

use serde_json::json;

use crate::failure::Failure;
use crate::output::Output;
use crate::process::block_on;

#[derive(clap::Args)]
#[command(after_help = "\
Stop every sequencer first. It authenticates each record of the archive under a new key, and replaces
this sequencer's keys/archive.key. Copy that file to each of the others, and start them all. If it is
cut short, repeat it on the same machine.

A sequencer does not use an archive that has records under another key than its own. Give it the
latest key. If an older copy of the store has been put back, name the key that it was under with --from.
Whoever has that key may have forged such records, so delete any that you cannot account for.

Example:
  harbourline rekey-archive /var/lib/harbourline/nodes/sequencer-0/node.toml")]
pub struct Arguments {
    /// The configuration of one sequencer
    file: PathBuf,
    /// Make no new key, but take over what is still under this retired one
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
}

pub fn run(Arguments { file, from }: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let (key, rekeyed) =
        block_on(async { Ok(cluster::rekey_archive(&file, from.as_deref()).await?) })?;
    let damaged = rekeyed.damaged.iter().map(|it| format!("{it} was damaged, and still is.\n"));
    let text = format!(
        "{}The archive's {} objects are under the key in {}. Give every sequencer that file, and start them.",
        String::from_iter(damaged),
        rekeyed.objects,
        key.display()
    );
    let fields = json!({ "key": key, "objects": rekeyed.objects, "damaged": rekeyed.damaged });
    output.print(&text, fields)?;
    Ok(ExitCode::SUCCESS)
}

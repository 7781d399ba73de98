//! `harbourline init`: keys and configuration for every node of a consortium.

use std::path::PathBuf;
use std::process::ExitCode;

use cluster::Consortium;
use serde_json::json;

use super::ClusterDir;
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file that describes the consortium, such as examples/consortium.toml
    consortium: PathBuf,

    #[command(flatten)]
    cluster: ClusterDir,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let consortium = Consortium::load(&arguments.consortium)?;
    let cluster = cluster::init(&consortium, &arguments.cluster.dir)?;
    let (dir, nodes) = (arguments.cluster.dir.display(), cluster.nodes.len());
    let text = format!(
        "Made {nodes} nodes in {dir}.\n\n  \
         nodes/NAME/         all that one node needs: copy it to that node's machine\n  \
         clients/PARTY.toml  a party's token and sealing key: give it to that party alone\n  \
         governance/         the consortium's own keys: keep them away from every node\n  \
         objects/            backups and archived log\n\n\
         To run them all on this machine: harbourline up --dir {dir}"
    );
    output.print(
        text,
        json!({ "dir": cluster.dir().display().to_string(), "nodes": cluster.nodes }),
    )?;
    Ok(ExitCode::SUCCESS)
}

//! `harbourline init`: keys and configuration for every node of a consortium.

use std::path::PathBuf;
use std::process::ExitCode;

use cluster::Consortium;
use serde_json::json;

use crate::cluster_dir::ClusterDir;
use crate::failure::Failure;
use crate::output::Output;

const OTHER_SECRETS: &str = "  \
    clients/PARTY.toml  a party's token and sealing key: give it to that party alone\n  \
    governance/         the consortium's own keys: keep them away from every node";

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
    let text = match cluster.machines.len() {
        0 => format!(
            "Made {nodes} nodes in {dir}.\n\n  \
             nodes/NAME/         all that one node needs: copy it to that node's machine\n\
             {OTHER_SECRETS}\n  \
             objects/            backups and archived log\n\n\
             To run them all on this machine: harbourline up --dir {dir}"
        ),
        machines => format!(
            "Made {nodes} nodes for {machines} machines in {dir}.\n\n  \
             machines/NAME/      that machine's bundle: copy it there, and nowhere else\n  \
             founding/           the first entries of the log: needed once, then delete it\n\
             {OTHER_SECRETS}\n\n\
             On each machine, once:  harbourline found BUNDLE --data DIR --from founding\n\
             and at every start:     harbourline run BUNDLE --data DIR"
        ),
    };
    output.print(
        text,
        json!({ "dir": cluster.dir().display().to_string(), "nodes": cluster.nodes }),
    )?;
    Ok(ExitCode::SUCCESS)
}

//! `harbourline init`: keys and configuration for every node of a consortium.

use std::path::PathBuf;
use std::process::ExitCode;

use cluster::{Candidate, Consortium, Founders, FoundersKeys};
use serde_json::json;

use crate::cluster_dir::ClusterDir;
use crate::failure::Failure;
use crate::output::Output;

const OTHER_SECRETS: &str = "  \
    clients/PARTY.toml  a party's token and sealing key: give it to that party alone\n  \
    governance/         the consortium's own keys: keep them away from every node";

#[derive(clap::Args)]
pub struct Arguments {
    /// The file that describes the consortium, such as examples/consortium.toml. It lists four or six sequencers, unless it begins with `for_tests = true`
    consortium: PathBuf,

    /// What a founder's `harbourline apply --for` printed. Give it once for each [default: make all keys here]
    #[arg(long = "application", value_name = "FILE", num_args = 1..)]
    applications: Vec<PathBuf>,

    /// What `harbourline new-governor` printed. Give it once for each [default: make one governor here]
    #[arg(long = "governor", value_name = "FILE", num_args = 1..)]
    governors: Vec<PathBuf>,

    /// How many of the governors must sign a change [default: a majority]
    #[arg(long, value_name = "COUNT", requires = "governors")]
    threshold: Option<usize>,

    #[command(flatten)]
    cluster: ClusterDir,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let consortium = Consortium::load(&arguments.consortium)?;
    let keys: Vec<_> =
        arguments.applications.iter().map(|it| FoundersKeys::load(it)).collect::<Result<_, _>>()?;
    let governors =
        arguments.governors.iter().map(|it| Candidate::load(it)).collect::<Result<_, _>>()?;
    let applied = Vec::from_iter(keys.iter().flat_map(FoundersKeys::names).map(str::to_owned));
    let founders = Founders { keys, governors, threshold: arguments.threshold };
    let cluster = cluster::init_with(&consortium, founders, &arguments.cluster.dir)?;
    let (dir, nodes) = (arguments.cluster.dir.display(), cluster.nodes.len());
    let mut text = match cluster.machines.len() {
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
             founding/           the first entries of the log: for the sequencers alone, then delete it\n\
             {OTHER_SECRETS}\n\n\
             On each machine, once:  harbourline found BUNDLE --data DIR --from founding\n\
             and at every start:     harbourline run BUNDLE --data DIR"
        ),
    };
    let mut made_here = cluster::holders(&cluster);
    made_here.retain(|name| !applied.contains(name));
    if !applied.is_empty() {
        text +=
            "\n\nEach founder first copies its share of this over the folder in which it applied.";
        text += &match made_here.is_empty() {
            true => "\nNo node's keys were made here.".to_owned(),
            false => format!(
                "\nThese did not apply, so their keys were made here: {}.",
                made_here.join(", ")
            ),
        };
    }
    if !arguments.governors.is_empty() {
        text +=
            "\n\nEach governor copies governors/NAME/ over the folder in which it made its keys.";
    }
    let dir = cluster.dir().display().to_string();
    output
        .print(text, json!({ "dir": dir, "nodes": cluster.nodes, "keys_made_here": made_here }))?;
    Ok(ExitCode::SUCCESS)
}

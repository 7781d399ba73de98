//! `harbourline token`: a bearer token for one participant's API.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use cluster::{Claims, Parties};
use ledger::Party;
use serde_json::json;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The participant's configuration, such as harbourline-data/nodes/bank-a/node.toml
    file: PathBuf,

    #[command(flatten)]
    scope: Scope,

    /// How long it holds. It cannot be revoked, except by replacing the node's token key
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u32).range(1..))]
    hours: u32,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct Scope {
    /// Parties that it may read
    #[arg(long, value_name = "PARTY", value_delimiter = ',')]
    read: Vec<Party>,

    /// Parties that it may read and act for
    #[arg(long, value_name = "PARTY", value_delimiter = ',')]
    act: Vec<Party>,

    /// Let it read and act for every party that the node hosts
    #[arg(long, conflicts_with_all = ["read", "act"])]
    all: bool,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let (read, act) = match arguments.scope {
        Scope { all: true, .. } => (Parties::All, Parties::All),
        Scope { read, act, .. } => {
            (read.into_iter().chain(act.clone()).collect(), act.into_iter().collect())
        }
    };
    let claims = Claims::new(read, act, Duration::from_secs(u64::from(arguments.hours) * 3600));
    let token = cluster::issue_token(&arguments.file, &claims)?;
    output.print(&token, json!({ "token": token, "claims": claims }))?;
    Ok(ExitCode::SUCCESS)
}

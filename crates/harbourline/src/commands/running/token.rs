//! `harbourline token`: a bearer token for one participant's API.

use std::path::{Path, PathBuf};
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

    /// How long it holds, unless it is revoked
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

    /// Issue none, but revoke this one within a second. Repeat it on the machine of the other replica
    #[arg(long, value_name = "TOKEN", conflicts_with_all = ["read", "act", "all", "hours"])]
    revoke: Option<String>,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let (read, act) = match arguments.scope {
        Scope { revoke: Some(token), .. } => return revoke(&arguments.file, &token, output),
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

fn revoke(file: &Path, token: &str, output: Output) -> Result<ExitCode, Failure> {
    let lists = cluster::revoke_token(file, token.trim())?;
    let paths = Vec::from_iter(lists.iter().map(|it| it.display().to_string())).join(" and ");
    let text = format!(
        "Revoked in {paths}. If the participant has a replica on another machine, do the same there."
    );
    output.print(&text, json!({ "lists": lists }))?;
    Ok(ExitCode::SUCCESS)
}

//! `harbourline token`: a bearer token for one participant's API.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use client::{Client, NameQuery, Profile};
use cluster::{Claims, Cluster, NodeFile, Parties, RoleConfig};
use ledger::{Code, Party};
use serde_json::json;

use crate::failure::Failure;
use crate::output::Output;
use crate::process::block_on;

const NODE_PATIENCE: Duration = Duration::from_secs(10);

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
            let named = [read, act.clone()].concat();
            check_are_hosted(&named, &arguments.file)?;
            (named.into_iter().collect(), act.into_iter().collect())
        }
    };
    let claims = Claims::new(read, act, Duration::from_secs(u64::from(arguments.hours) * 3600));
    let token = cluster::issue_token(&arguments.file, &claims)?;
    output.print(&token, json!({ "token": token, "claims": claims }))?;
    Ok(ExitCode::SUCCESS)
}

/// A token for a misspelt name would be useless today, and good for whoever gets that name later.
fn check_are_hosted(parties: &[Party], file: &Path) -> Result<(), Failure> {
    let NodeFile { name, role: RoleConfig::Participant(config), .. } = NodeFile::load(file)? else {
        return Ok(());
    };
    let stranger_to =
        |hosted: Vec<String>| parties.iter().find(|it| !hosted.contains(&it.to_string()));
    let by_file = hosted_as_listed(file, &name).map(stranger_to);
    if by_file == Some(None) {
        return Ok(());
    }
    // The file may be older than a party, so the node has the last word.
    let by_node = block_on(async {
        Ok(hosted_as_registered(&Vec::from_iter(parties.iter()), file, &config).await)
    })?
    .map(stranger_to);
    let unchecked = || parties.iter().find(|it| it.as_str() == "all");
    let Some(party) = by_node.or(by_file).unwrap_or_else(unchecked) else { return Ok(()) };
    let advice = match (party.as_str(), by_node) {
        ("all", _) => "For every party of the node, give --all.",
        (_, Some(_)) => "Check the name against the registry.",
        (_, None) => {
            "Check the name. If the party is newer than cluster.toml, start the node first."
        }
    };
    Err(Failure::new(
        Code::UnknownParty.as_str(),
        format!("{name} hosts no party {party}. {advice}"),
    ))
}

fn hosted_as_listed(file: &Path, node: &str) -> Option<Vec<String>> {
    let cluster = Cluster::load(file.canonicalize().ok()?.ancestors().nth(3)?).ok()?;
    let host = cluster.node(node).ok()?.participant.clone()?;
    Some(cluster.participants.into_iter().find(|it| it.name == host)?.parties)
}

/// It trusts the certificate that the node's seed gives, since the usual one may be from any authority.
async fn hosted_as_registered(
    parties: &[&Party],
    file: &Path,
    config: &participant_node::Config,
) -> Option<Vec<String>> {
    let keys = link::read_keys(&file.with_file_name("").join(&config.seed)).ok()?;
    let (server_name, authority) = participant_node::api_authority(keys.iter().next()?).ok()?;
    let trusted = tempfile::NamedTempFile::new().ok()?;
    std::fs::write(&trusted, authority.certificate()).ok()?;
    let powerless = Claims::new(Parties::NONE, Parties::NONE, 2 * NODE_PATIENCE);
    let profile = Profile {
        endpoints: vec![config.api.listen.clone()],
        authority: trusted.path().into(),
        participant: None,
        server_name: Some(server_name),
        token: cluster::issue_token(file, &powerless).ok()?,
        sealing_key: None,
        party: None,
        ticket: None,
    };
    let client = Client::connect(&profile).await.ok()?.with_timeout(NODE_PATIENCE);
    let mut hosted = Vec::new();
    for parties in parties.chunks(NameQuery::MAX_NAMES) {
        let query = NameQuery::of_parties(parties.iter().map(|&it| it.clone()));
        let directory = client.look_up_as_read(&query).await.ok()?.directory;
        let found = directory.parties.iter().filter(|(_, host)| *host == config.member);
        hosted.extend(found.map(|(party, _)| party.to_string()));
    }
    Some(hosted)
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

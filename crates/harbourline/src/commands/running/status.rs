//! `harbourline status`: every node's health, and then what is wrong, worst first.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use cluster::{Cluster, NodeStatus, Role};
use ledger::Code;
use serde::Serialize;
use serde_json::json;
use shell::Health;
use shell::{Alarm, Validity};

use crate::calls::render::align_right;
use crate::calls::{TOKEN_EXPIRING, token_warning};
use crate::cluster_dir::ClusterDir;
use crate::failure::Failure;
use crate::output::{Output, table};
use crate::process::block_on;

/// From here on, the leader counts a member as silent.
const FAR_BEHIND_MS: u64 = 1000;

#[derive(clap::Args)]
#[command(after_help = "\
It asks each node's health port, so it needs only cluster.toml, and no key or token.
Each finding has a code, which docs/operate/runbook.md explains.

Exit codes:
  0  all is well
  1  something needs an operator, but trades settle
  3  no trade can settle, as far as can be seen from here")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterDir,
}

#[derive(Serialize)]
struct Finding {
    code: String,
    /// A node, or a participant with all of its replicas.
    subject: Option<String>,
    message: String,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let cluster = arguments.cluster.load()?;
    let statuses = block_on(async { Ok(cluster::status(&cluster).await?) })?;

    let mut findings = halts(&statuses);
    let is_halted = !findings.is_empty();
    if !is_halted {
        findings.extend(silent_members(&cluster, &statuses));
    }
    findings.extend(statuses.iter().flat_map(troubles));
    findings.extend(expiring_credentials(&cluster));
    findings.extend(statuses.iter().filter_map(|it| other_count(&cluster, it)));
    let (verdict, sentence, exit_code) = match findings.len() {
        _ if is_halted => ("halted", "No trade can settle.", 3),
        0 => ("well", "All is well.", 0),
        _ => ("degraded", "Trades settle, but something needs an operator.", 1),
    };

    let (ready, all) = (statuses.iter().filter(|it| is_ready(it)).count(), statuses.len());
    let protocol_version =
        statuses.iter().filter_map(|it| it.health.as_ref()?.protocol_version).max();
    let mut text = rows(&statuses).to_string();
    text.extend(protocol_version.map(|it| format!("\n{}", format_in_force(it, &statuses))));
    text += &format!("\n{ready} of {all} nodes are ready. {sentence}");
    // A cause that all nodes share is said once.
    let mut left = Vec::from_iter(&findings);
    while let Some(&Finding { code, message, .. }) = left.first() {
        let alike = left.extract_if(.., |it| (&it.code, &it.message) == (code, message));
        let subjects = Vec::from_iter(alike.filter_map(|it| it.subject.as_deref()));
        let subjects = match subjects.len() {
            0 => String::new(),
            1..=4 => format!("{}: ", subjects.join(", ")),
            count => format!("{} and {} more: ", subjects[..3].join(", "), count - 3),
        };
        text += &format!("\n  {code:16}  {subjects}{message}");
    }
    let advice = Vec::from_iter(odd_count(&cluster));
    text.extend(advice.iter().map(|it| format!("\nAdvice: {}", it.message)));
    let nodes = statuses.iter().map(|NodeStatus { node, pid, health, .. }| {
        json!({
            "name": node.name, "role": node.role, "machine": node.machine,
            "address": node.address, "pid": pid, "health": health,
        })
    });
    let nodes = Vec::from_iter(nodes);
    let json = json!({
        "verdict": verdict, "ready": ready == all, "protocol_version": protocol_version,
        "findings": findings, "advice": advice, "nodes": nodes,
    });
    output.print(text, json)?;
    Ok(ExitCode::from(exit_code))
}

fn builds_newer_than(version: u32, statuses: &[NodeStatus]) -> usize {
    statuses.iter().flat_map(|it| &it.health).filter(|it| it.format_version > version).count()
}

fn format_in_force(version: u32, statuses: &[NodeStatus]) -> String {
    match builds_newer_than(version, statuses) {
        0 => format!("Format version {version} is in force."),
        newer => format!(
            "Format version {version} is in force until `harbourline govern upgrade`, and {newer} of {} \
             nodes run a newer build.",
            statuses.len()
        ),
    }
}

/// It is advice, since nothing has failed. So it changes neither the verdict nor the exit code.
fn odd_count(cluster: &Cluster) -> Option<Finding> {
    let count = cluster.nodes_with(Role::Sequencer).count();
    (!count.is_multiple_of(2) && !cluster.for_tests).then(|| Finding {
        code: "ODD_SEQUENCER_COUNT".to_owned(),
        subject: None,
        message: format!(
            "{count} sequencers can lose a commit if one's machine is put back to a snapshot of its \
             memory, and {} cannot. Add a sequencer with `harbourline govern add-sequencers`.",
            count + 1
        ),
    })
}

/// A member that has missed the ledger's growth works until a new replica leads, and is then cut off.
fn other_count(cluster: &Cluster, status: &NodeStatus) -> Option<Finding> {
    let count = cluster.nodes_with(Role::Sequencer).count();
    let listed = status.health.as_ref()?.sequencer_count.filter(|listed| *listed != count)?;
    Some(Finding {
        code: "SEQUENCERS_DIFFER".to_owned(),
        subject: Some(status.node.name.clone()),
        message: format!(
            "started with a list of {listed} sequencers, and cluster.toml has {count}"
        ),
    })
}

fn is_ready(status: &NodeStatus) -> bool {
    status.health.as_ref().is_some_and(|health| health.ready)
}

fn far_behind(status: &NodeStatus) -> Option<Duration> {
    let lag_ms = status.health.as_ref()?.lag_ms?;
    (lag_ms >= FAR_BEHIND_MS).then(|| Duration::from_secs(lag_ms / 1000))
}

fn keeps_up(status: &NodeStatus) -> bool {
    is_ready(status) && far_behind(status).is_none()
}

fn awaits_upgrade(health: &Health) -> bool {
    health.leader && health.protocol_version.is_some_and(|it| it < health.format_version)
}

fn halts(statuses: &[NodeStatus]) -> Vec<Finding> {
    let halt = |code: &str, message: &str| {
        vec![Finding { code: code.to_owned(), subject: None, message: message.to_owned() }]
    };
    let (lost, healths) = (Alarm::LogLost.code(), statuses.iter().flat_map(|it| &it.health));
    if healths.clone().any(|it| it.alarms.contains_key(lost)) {
        halt(lost, "the log may lack commits: put the disks back, or see `govern resume-log`")
    } else if !healths.clone().any(|it| it.leader && it.ready) {
        let what = "no sequencer replica leads and is ready, so no new trade is ordered";
        let command = cluster::Order::VOUCHING_COMMAND;
        match healths.flat_map(|it| &it.waiting_for).any(|it| it.contains(command)) {
            true => halt(
                "NO_LEADER",
                &format!("{what}: start the witnesses that they wait for, or see {command}"),
            ),
            false => halt("NO_LEADER", what),
        }
    } else if healths.clone().any(awaits_upgrade) {
        let what =
            "the sequencers run a newer build than the format in force, so run `govern upgrade`";
        halt(Code::UpgradePending.as_str(), what)
    } else if !statuses.iter().any(|it| it.node.role == Role::Mediator && keeps_up(it)) {
        halt("NO_MEDIATOR", "no mediator is keeping up, so no trade is decided")
    } else {
        Vec::new()
    }
}

/// The participants of which no replica keeps up. One that only we cannot reach is not among them.
fn silent_members(cluster: &Cluster, statuses: &[NodeStatus]) -> Vec<Finding> {
    let is_struck_off = |name| {
        statuses.iter().flat_map(|it| &it.health).any(|it| it.ready && it.silent.contains(name))
    };
    let silent = cluster.participants.iter().filter(|member| {
        let is_replica = |it: &&NodeStatus| it.node.participant.as_ref() == Some(&member.name);
        is_struck_off(&member.name) && !statuses.iter().filter(is_replica).any(keeps_up)
    });
    Vec::from_iter(silent.map(|member| Finding {
        code: "MEMBER_SILENT".to_owned(),
        subject: Some(member.name.clone()),
        message: "new trades that need it are turned away, and those in flight time out".to_owned(),
    }))
}

/// It looks at those of the profiles in the cluster's folder that the caller may read.
fn expiring_credentials(cluster: &Cluster) -> Vec<Finding> {
    let profiles = cluster.participants.iter().flat_map(|host| {
        let parties = host.parties.iter().map(|party| cluster.party_profile(party));
        parties.chain([cluster.participant_profile(&host.name)])
    });
    let (mut findings, mut authorities) = (Vec::new(), BTreeMap::new());
    let mut note = |code: &str, file: &Path, message: Option<String>| {
        let subject = Some(file.strip_prefix(cluster.dir()).unwrap_or(file).display().to_string());
        findings.extend(message.map(|message| Finding { code: code.to_owned(), subject, message }));
    };
    for file in profiles {
        let Ok(profile) = client::Profile::load(&file) else { continue };
        note(TOKEN_EXPIRING, &file, token_warning(&profile));
        authorities.entry(profile.authority.canonicalize().ok()).or_insert(profile.authority);
    }
    for file in authorities.into_values() {
        let validity = input::read_text(&file).ok().and_then(|it| Validity::of_authorities(&it));
        let warning = validity.and_then(|it| it.warning(SystemTime::now()));
        let message = warning.map(|it| format!("the authority's certificate {it}"));
        note(Alarm::CertificateExpiring.code(), &file, message);
    }
    findings
}

fn troubles(status: &NodeStatus) -> Vec<Finding> {
    let finding = |code: &str, message: String| Finding {
        code: code.to_owned(),
        subject: Some(status.node.name.clone()),
        message,
    };
    let own = match &status.health {
        None => Some(finding("NODE_DOWN", state(status))),
        Some(health) if !health.ready => Some(finding("NODE_NOT_READY", state(status))),
        Some(_) => far_behind(status).map(|_| finding("NODE_BEHIND", state(status))),
    };
    let alarms = status.health.iter().flat_map(|health| &health.alarms);
    own.into_iter().chain(alarms.map(|(code, what)| finding(code, what.clone()))).collect()
}

fn state(status @ NodeStatus { node, pid, is_hidden, health }: &NodeStatus) -> String {
    match (health, pid.is_some() || *is_hidden) {
        (Some(health), _) if health.ready && health.leader => "ready, leader".to_owned(),
        (Some(health), _) if health.ready => {
            far_behind(status).map_or("ready".to_owned(), |lag| format!("{lag:?} behind the log"))
        }
        (Some(health), _) => health
            .waiting_for
            .as_ref()
            .map_or("waiting".to_owned(), |it| format!("waiting for {it}")),
        (None, true) => "running, but does not answer".to_owned(),
        (None, false) if node.machine.is_some() => "no answer".to_owned(),
        (None, false) => "down".to_owned(),
    }
}

fn rows(statuses: &[NodeStatus]) -> comfy_table::Table {
    let mut rows = table([
        "node",
        "state",
        "lag ms",
        "in flight",
        "backup age s",
        "free GiB",
        "cpu s",
        "MiB",
        "format",
        "pid",
        "address",
    ]);
    for status @ NodeStatus { node, pid, health, .. } in statuses {
        let (health, number) = (health.clone().unwrap_or_default(), |it: Option<u64>| {
            it.map(|it| it.to_string()).unwrap_or_default()
        });
        rows.add_row([
            match &node.machine {
                Some(machine) => format!("{} on {machine}", node.name),
                None => node.name.clone(),
            },
            state(status),
            // A node that hears nothing has no lag to speak of.
            number(health.lag_ms.filter(|lag_ms| health.ready || *lag_ms > 0)),
            number(health.in_flight),
            number(health.backup_age_ms.map(|age_ms| age_ms / 1000)),
            number(health.disk.map(|it| it.free_bytes >> 30)),
            number(health.usage.map(|it| it.cpu_ms / 1000)),
            number(health.usage.map(|it| it.rss_kib.div_ceil(1024))),
            number(status.health.as_ref().map(|it| it.format_version.into())),
            number(pid.or(health.usage.map(|it| it.pid)).map(u64::from)),
            node.address.clone().unwrap_or_default(),
        ]);
    }
    align_right(rows, 2..=9)
}

//! The canary audit finds no leak under load and faults, and would find one in each of its sources.

mod support;

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use cluster::{Cluster, Consortium, NodeFile, Retention, RoleConfig};
use commit::codec::encode;
use commit::{Keyring, Message, Roster};
use ledger::Code;
use serde_json::{Value, json};
use stream::{Class, Event, MemberId, Position, Start, Submission, Timestamp};
use support::load::{self};
use support::replay::{Results, replay, write_trace};
use support::{TestCluster, eventually, harbourline, scratch};

fn count(report: &Value, source: &str, what: &str) -> u64 {
    report["audit"][source][what].as_u64().unwrap_or(0)
}

fn failed(output: Output) -> Value {
    assert_eq!(output.status.code(), Some(1), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).expect("a report")
}

fn legs(trace: &mut [Value]) -> impl Iterator<Item = &mut Value> {
    trace.iter_mut().filter_map(|line| line.get_mut("legs")?.as_array_mut()).flatten()
}

const ISSUER: &str = "secret-issuer-4711";
const BOND: &str = "SECRET-BOND-0815";

/// The usual names are so short that the audit skips them.
fn with_telling_names(trace: &[Value]) -> Vec<Value> {
    let renamed = [("mint", ISSUER), ("BOND", BOND)]
        .iter()
        .fold(json!(trace).to_string(), |text, (old, new)| {
            text.replace(&format!("{old:?}"), &format!("{new:?}"))
        });
    serde_json::from_str(&renamed).expect("it is still JSON")
}

#[test]
fn under_load_and_faults_canaries_are_at_their_stakeholders_and_nowhere_else() {
    let dir = scratch();
    let faults = [
        (2000, "wipe", "p-solo", 2500),
        (3000, "kill", "sequencer-leader", 1000),
        (5000, "cut", "p-twin/0", 2500),
        (6000, "kill", "mediator", 1000),
        (8000, "rollback", "sequencer-follower", 1000),
        (10_000, "pause", "p-other", 2500),
        (13_000, "kill", "all", 500),
    ];
    let trace = write_trace(dir.path(), &with_telling_names(&load::trace(16_000, &faults)));
    let report = Results::of(replay(&trace, dir.path()).arg("--audit"), dir.path()).report;

    assert_eq!(report["trades"]["unknown"], 0);
    let sources = report["audit"].as_object().unwrap();
    assert_eq!(sources.len(), 12, "{sources:?}");
    for source in sources.keys() {
        assert!(count(&report, source, "bytes") > 0, "{source}");
    }
    for source in ["stores", "memory", "backups"] {
        assert!(count(&report, source, "at_stakeholders") > 0, "{source}");
    }
}

/// Ends a replay that a failed test would leave running.
struct Running(Option<Child>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|child| drop(child.kill()));
    }
}

#[tokio::test]
async fn a_canary_in_traffic_a_health_check_or_an_error_fails_the_audit() {
    let dir = scratch();
    let faults = [(1000, "cut", "sequencer-follower", 4000), (1000, "kill", "p-other", 4000)];
    let mut trace = with_telling_names(&load::trace(10_000, &faults));
    // Nothing makes a node quote a memo, so these two memos quote what a node will say.
    let (in_health, in_error) = ("a majority of replicas to", Code::Unavailable.advice());
    let (in_clear, encrypted) = ("canary-sent-in-the-clear", "canary-encrypted-for-the-mediator");
    for (leg, memo) in legs(&mut trace).zip([in_health, in_error, in_clear, encrypted]) {
        leg["memo"] = memo.into();
    }
    let mut command = replay(&write_trace(dir.path(), &trace), dir.path());
    let command = command.args(["--audit", "--json"]).stdout(Stdio::piped());
    let mut running = Running(Some(command.spawn().unwrap()));

    let cluster = eventually("p-solo has started", async || {
        Cluster::load(dir.path()).ok().filter(|cluster| cluster.log_file("p-solo").exists())
    });
    leak_as(&cluster.await, "p-solo", in_clear, encrypted).await;

    let report = failed(running.0.take().unwrap().wait_with_output().unwrap());
    let wire = ["to_sequencers", "to_mediators", "to_participants", "opened_by_mediators"];
    for source in ["health", "errors", "files", "memory"].into_iter().chain(wire) {
        assert!(count(&report, source, "leaks") > 0, "{source}: {}", report["audit"]);
    }
}

/// With a member's keys, sends one text bare and another inside a vote, until both are sequenced.
async fn leak_as(cluster: &Cluster, node: &str, in_clear: &'static str, encrypted: &str) {
    let folder = cluster.node_dir(node);
    let file = NodeFile::load(&cluster.node_file(node)).expect("the node's file");
    let RoleConfig::Participant(mut config) = file.role else { panic!("not a participant") };
    for path in [&mut config.tls.authority, &mut config.tls.certificate, &mut config.tls.key] {
        *path = folder.join(&path);
    }
    let keys = link::read_keys(&folder.join(config.seed)).expect("the node's seed");
    let keyring = Keyring::new(config.member, keys);
    let start = Start::After(Position::default());
    let (sender, mut events) =
        link::connect(config.sequencers, &config.tls, start).expect("a link");

    while let Some(event) = events.recv().await {
        let Event::Batch(batch) = event else { continue };
        for delivery in batch.deliveries {
            if delivery.part == in_clear {
                return;
            }
            let Ok(Some(founding)) = Roster::default().amended(&delivery, &config.governance)
            else {
                continue;
            };
            if founding.roster.members.is_empty() {
                continue;
            }
            let keyring = keyring.with_roster(founding.roster).expect("our keys");
            let vote =
                keyring.encrypt_for(MemberId::MEDIATOR, "harbourline vote", encrypted.as_bytes());
            let to_mediator = (MemberId::MEDIATOR, vote.expect("a mediator").into());
            let bare = [MemberId::MEDIATOR, config.member].map(|member| (member, in_clear.into()));
            for parts in [vec![to_mediator], bare.to_vec()] {
                let (class, common) = (Class::Completion, encode(&Message::Vote).into());
                let submission =
                    Submission { class, expires_at: Timestamp::MAX, once: None, common, parts };
                eventually("it is taken", async || sender.send(submission.clone()).ok()).await;
            }
        }
    }
    panic!("the link has stopped");
}

/// A cluster that backs up and archives all the time, and has had `trace` replayed against it.
async fn used_cluster(trace: &Path, results: &Path) -> TestCluster {
    let file = trace.with_extension("toml");
    let output = harbourline().arg("consortium").arg(trace).output().expect("the binary runs");
    fs::write(&file, output.stdout).expect("the file is written");
    let consortium = Consortium {
        backup_interval_ms: 100.try_into().expect("not zero"),
        retention: Retention { segment_bytes: 16 << 10, ..Retention::default() },
        ..Consortium::load(&file).expect("a consortium")
    };
    let running = TestCluster::start_with(&consortium).await;
    Results::of(replay(trace, results).arg("--cluster").arg(running.dir()), results);
    running
}

#[tokio::test]
async fn the_audit_of_one_machine_passes_and_finds_a_canary_planted_anywhere() {
    let dir = scratch();
    let mut lines = with_telling_names(&load::trace(3000, &[]));
    let running = used_cluster(&write_trace(dir.path(), &lines), dir.path()).await;
    let audit = |lines: &[Value]| -> Command {
        let mut command = harbourline();
        command.arg("audit").arg(write_trace(dir.path(), lines)).arg("--dir").arg(running.dir());
        command.arg("--outcomes").arg(dir.path().join("outcomes.jsonl"));
        command
    };
    let leaky = |lines: &[Value]| {
        let report = failed(audit(lines).arg("--json").output().unwrap());
        let sources = report["audit"].as_object().unwrap().keys().cloned();
        sources.filter(|source| count(&report, source, "leaks") > 0).collect::<Vec<_>>()
    };
    eventually("a backup has a canary", async || {
        (count(&support::success(&mut audit(&lines)), "backups", "at_stakeholders") > 0)
            .then_some(())
    })
    .await;

    // If the memos had been other than they were, a search that is blind would not notice.
    let mut other_memos = lines.clone();
    legs(&mut other_memos)
        .for_each(|leg| leg["memo"] = json!(format!("{:032x}", rand::random::<u128>())));
    let report = failed(audit(&other_memos).arg("--json").output().unwrap());
    assert_eq!(
        Vec::from_iter(report["violation_counts"].as_object().unwrap().keys()),
        ["canary_not_found"]
    );

    // If `solo` had been hosted elsewhere, all that its node holds would have leaked.
    let mut rehosted = lines.clone();
    rehosted.iter_mut().find(|line| line["name"] == "solo").unwrap()["participant"] =
        json!("p-other");
    assert_eq!(leaky(&rehosted), ["backups", "files", "memory", "stores"]);

    for (folder, name) in [
        ("machines/m1", ISSUER),
        ("updates/1/sequencer-0", BOND),
        ("nodes/mediator-0", ISSUER),
        ("objects/archive", BOND),
    ] {
        let folder = running.dir().join(folder);
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join("planted"), name).unwrap();
        let report = failed(audit(&lines).arg("--json").output().unwrap());
        assert!(report.to_string().contains(&format!("planted has the name {name}")), "{report}");
        fs::remove_file(folder.join("planted")).unwrap();
    }

    let canary = legs(&mut lines).next().unwrap()["memo"].as_str().unwrap().to_owned();
    let RoleConfig::Sequencer(sequencer) =
        NodeFile::load(&running.cluster().node_file("sequencer-0")).unwrap().role
    else {
        panic!("not a sequencer")
    };
    let cluster::ObjectStoreConfig::Directory { path } = sequencer.archive else { panic!("S3") };
    let archive = running.cluster().node_dir("sequencer-0").join(path);
    eventually("a segment is archived", async || fs::read_dir(&archive).ok()?.next().map(drop))
        .await;
    fs::write(archive.join("stray"), &canary).unwrap();
    assert_eq!(leaky(&lines), ["objects"]);
    fs::write(running.cluster().log_file("mediator-0"), &canary).unwrap();
    assert_eq!(leaky(&lines), ["files", "objects"]);
}

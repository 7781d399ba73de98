//! Replays a load with faults, and holds the result against all that any such run must show.
//!
//! What the driver says it did is not taken on trust: the nodes' own logs and health checks must
//! bear it out.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use cluster::Cluster;
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

use crate::stalls::Stalls;
use crate::support::load::{self, Fault};
use crate::support::replay::{Results, replay, write_trace};
use crate::support::scratch;

const MOST_RUNS: usize = 4;
/// How long the load goes on after the last fault's end.
const TAIL_MS: u64 = 4000;
/// Nothing shorter is sure to be noticed by a node that is cut off.
const NOTICED_MS: f64 = 3000.0;
/// Of the 30 or more in a stutter. A starved driver misses some.
const LEAST_FREEZES: usize = 10;
/// A replica is held against the worst quarter of its peers' rounds.
const PEERS_AS_SLOW_FROM: f64 = 0.25;

#[derive(Debug, Deserialize)]
pub struct Struck {
    #[serde(rename = "do")]
    action: String,
    node: String,
    pub nodes: Vec<String>,
    pub began_ms: f64,
    began_at: String,
    pub for_ms: f64,
    pub ready_after_ms: Option<f64>,
    trades_in_flight: usize,
    lost_bytes: u64,
    freezes_seen: Option<usize>,
    health: Probes,
}

#[derive(Debug, Deserialize)]
struct Probes {
    silent: Vec<String>,
    waiting_for: BTreeMap<String, Vec<String>>,
}

pub struct Run {
    pub faults: Vec<Struck>,
    trace: Vec<Value>,
    results: Results,
    /// By node.
    logs: BTreeMap<String, String>,
    stalls: Stalls,
    dir: TempDir,
}

/// No guarantee broke, every trade has an outcome, and the faults were not for show.
///
/// A driver that the machine holds up can strike between two trades. That run is judged all the same, and another follows.
pub fn survive(sequencers: usize, faults: &[Fault]) -> Run {
    let mut runs = (0..MOST_RUNS).map(|_| survive_once(sequencers, faults));
    let run = runs.find(|run| run.faults.iter().all(|fault| fault.trades_in_flight > 0));
    run.expect("in some run, each fault meets a trade in flight")
}

fn survive_once(sequencers: usize, faults: &[Fault]) -> Run {
    let run = Run::replay(sequencers, faults);
    assert_eq!(run.results.report["trades"]["unknown"], 0);
    assert_eq!(run.faults.len(), faults.len());
    for fault in &run.faults {
        assert!(fault.ready_after_ms.is_some(), "it never came back: {fault:?}");
        run.check_target(fault);
        run.check_effect(fault);
    }
    run.check_starts();

    let first_ms = run.faults[0].began_ms;
    let last_ms = run.faults.iter().map(|it| it.began_ms + it.for_ms).fold(0.0, f64::max);
    for party in load::BANKS {
        let commits = run.commits_of(party);
        assert!(commits.iter().any(|(_, seen_ms)| *seen_ms < first_ms), "none of {party}'s before");
        assert!(commits.iter().any(|(due_ms, _)| *due_ms > last_ms), "none of {party}'s after");
    }
    run
}

impl Run {
    fn replay(sequencers: usize, faults: &[Fault]) -> Self {
        let end_ms = faults.iter().map(|(at_ms, .., for_ms)| at_ms + for_ms).max();
        let trace = load::trace(end_ms.expect("a fault") + TAIL_MS, faults);
        let mut dir = scratch();
        dir.disable_cleanup(true);
        eprintln!("If this fails, the nodes' logs and the report stay in {}", dir.path().display());
        let mut command = replay(&write_trace(dir.path(), &trace), dir.path());
        command.arg(format!("--sequencers={sequencers}"));
        let mut run = || Results::of(&mut command, dir.path());
        let limps = |(_, action, node, _): &Fault| {
            ["slow", "stutter"].contains(action) && node.starts_with("sequencer")
        };
        let (results, stalls) = match faults.iter().any(limps) {
            true => Stalls::during(dir.path(), run),
            false => (run(), Stalls::default()),
        };

        let nodes = fs::read_dir(dir.path().join("nodes")).expect("the nodes' folders");
        let logs = nodes.flatten().map(|node| {
            let log = fs::read_to_string(node.path().join("node.log")).expect("the node's log");
            (node.file_name().to_string_lossy().into_owned(), log)
        });
        let faults = Vec::deserialize(&results.report["faults"]).expect("the report's faults");
        let run = Self { faults, trace, results, logs: logs.collect(), stalls, dir };
        assert_eq!(run.named("sequencer-").len(), sequencers);
        run
    }

    pub fn named(&self, prefix: &str) -> Vec<String> {
        self.logs.keys().filter(|name| name.starts_with(prefix)).cloned().collect()
    }

    /// The lines that a node logged before a fault, and those since. Each starts with its time.
    fn log(&self, node: &str, fault: &Struck) -> (Vec<&str>, Vec<&str>) {
        self.logs[node].lines().partition(|line| *line < fault.began_at.as_str())
    }

    fn check_target(&self, fault: &Struck) {
        let claim = |node: &String| {
            let last_word = self.log(node, fault).0.into_iter().rfind(|it| it.contains("leader="));
            last_word.filter(|line| line.contains("leader=true"))
        };
        let (mut leaders, mut followers) = (self.named("sequencer-"), self.named("sequencer-"));
        leaders.retain(|node| claim(node).is_some());
        // A leader that was held up, and has been replaced meanwhile, has yet to say so.
        let latest = leaders.iter().max_by_key(|node| claim(node));
        followers.retain(|node| Some(node) != latest);
        let one_of = |nodes: Vec<String>| fault.nodes.len() == 1 && nodes.contains(&fault.nodes[0]);
        let all_of = |prefix| {
            let nodes = self.named(prefix);
            nodes.len() == fault.nodes.len() && nodes.iter().all(|it| fault.nodes.contains(it))
        };
        let is_meant = match fault.node.as_str() {
            "sequencer-leader" => one_of(leaders),
            "sequencer-follower" => one_of(followers),
            "mediator" => one_of(self.named("mediator-")),
            "p-twin/0" => fault.nodes == ["p-twin"],
            "mediators" => all_of("mediator-"),
            "sequencers" => all_of("sequencer-"),
            "all" => all_of(""),
            participant => all_of(participant),
        };
        assert!(is_meant, "it struck another node: {fault:?}");
    }

    fn check_effect(&self, fault: &Struck) {
        assert!(fault.for_ms >= NOTICED_MS);
        for node in &fault.nodes {
            let logged = |words| self.log(node, fault).1.iter().any(|line| line.contains(words));
            match (fault.action.as_str(), node.split('-').next()) {
                ("cut", Some("sequencer")) => self.check_waited(node, "a majority of replicas"),
                ("cut", _) => self.check_waited(node, "a sequencer"),
                ("slow", Some("sequencer")) => self.check_alarm(node, fault),
                ("slow", _) => {}
                ("stutter", role) => {
                    assert!(fault.freezes_seen >= Some(LEAST_FREEZES), "it ran on: {fault:?}");
                    if role == Some("sequencer") {
                        self.check_alarm(node, fault);
                    }
                }
                _ => assert!(fault.health.silent.contains(node), "{node} answered: {fault:?}"),
            }
            match (fault.action.as_str(), node.split('-').next()) {
                ("pause" | "kill" | "cut" | "slow" | "stutter", _) => {}
                // It keeps only its position, in a file that is written in place.
                (action, Some("mediator")) => {
                    let expected = u64::from(action == "wipe")..=16 << 10;
                    assert!(expected.contains(&fault.lost_bytes), "{fault:?}");
                }
                ("corrupt", _) => assert!(logged("cutting off a torn or damaged tail")),
                ("wipe", Some("p")) => assert!(fault.lost_bytes > 0 && logged(" backup")),
                _ => assert!(fault.lost_bytes > 0, "it lost nothing: {fault:?}"),
            }
        }
    }

    /// A sequencer that limps says so, unless its peers were seen to stall as well.
    fn check_alarm(&self, node: &str, fault: &Struck) {
        let has_alarm = self.log(node, fault).1.iter().any(|line| line.contains("SEQUENCER_SLOW"));
        let began = humantime::parse_rfc3339(&fault.began_at).expect("a time");
        let lasted = Duration::from_secs_f64(fault.for_ms / 1e3);
        let share = self.stalls.share_beside(node, began, lasted);
        println!("{node}'s alarm: {has_alarm}. Its peers stalled in {share:.2} of the rounds");
        assert!(has_alarm || share >= PEERS_AS_SLOW_FROM, "{node} raised no SEQUENCER_SLOW");
    }

    /// Each node was started once for each time that it was killed, and never else. A rollback
    /// also restarts nodes before the clock starts, to copy their disks.
    fn check_starts(&self) {
        for node in self.logs.keys() {
            let since = self.log(node, &self.faults[0]).1;
            let starts = since.iter().filter(|line| line.contains(" starting ")).count();
            let kills = self.faults.iter().filter(|fault| {
                !["pause", "cut", "slow", "stutter"].contains(&&*fault.action)
                    && fault.nodes.contains(node)
            });
            assert_eq!(starts, kills.count(), "{node}'s starts");
        }
    }

    /// During some fault, the node's health check named this as what it was waiting for.
    pub fn check_waited(&self, node: &str, cause: &str) {
        let said = self.faults.iter().filter_map(|fault| fault.health.waiting_for.get(node));
        let said = Vec::from_iter(said.flatten());
        assert!(said.iter().any(|it| it.contains(cause)), "{node} waited for {said:?}");
    }

    /// When each of a party's committed trades was due, and when its node showed it.
    fn commits_of(&self, party: &str) -> Vec<(f64, f64)> {
        let commit = |line: &Value| {
            let shown = &self.results.outcomes[line["id"].as_str()?]["parties"][party];
            let times = line["at_ms"].as_f64().zip(shown["seen_ms"].as_f64());
            times.filter(|_| shown["status"] == "committed")
        };
        self.trace.iter().filter_map(commit).collect()
    }

    /// How many trades were sequenced before the fault began, and decided after. Only those that timed
    /// out count, as only their outcome tells when they were sequenced: a timeout earlier.
    pub fn trades_undecided_in_log(&self, fault: &Struck) -> usize {
        let cluster = Cluster::load(self.dir.path()).expect("the cluster's description");
        let timeout = Duration::from_millis(cluster.decision_timeout_ms.into());
        let began_at = humantime::parse_rfc3339(&fault.began_at).expect("a time");
        let spans_the_start = |shown: &Value| {
            let offset = shown["offset"].as_u64().expect("an offset");
            let decided_at = UNIX_EPOCH + Duration::from_micros(offset);
            decided_at - timeout < began_at && began_at < decided_at
        };
        let timed_out = self.results.outcomes.values().filter(|it| it["reason"] == "TIMED_OUT");
        let parties = timed_out.filter_map(|outcome| outcome["parties"].as_object());
        parties.filter(|parties| parties.values().any(spans_the_start)).count()
    }

    /// Whether any of the party's trades both fell due and committed while the first fault lasted.
    pub fn traded_meanwhile(&self, party: &str) -> bool {
        let Struck { began_ms, for_ms, .. } = self.faults[0];
        // A verdict that was on its way as the signals went out may still arrive.
        let during_ms = began_ms + 500.0..began_ms + for_ms;
        let commits = self.commits_of(party);
        commits
            .iter()
            .any(|(due_ms, seen_ms)| during_ms.contains(due_ms) && during_ms.contains(seen_ms))
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.dir.disable_cleanup(std::thread::panicking());
    }
}

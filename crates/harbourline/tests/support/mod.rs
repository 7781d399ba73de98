//! A small cluster of real processes, for tests. Declare it with `mod support;`.
//!
//! | participant    | parties                  | issues                           |
//! | -------------- | ------------------------ | -------------------------------- |
//! | `central-bank` | `central-bank`           | `EUR` (cash)                     |
//! | `registrar`    | `registrar`              | `XS0001` (bond), `LU0001` (fund) |
//! | `bank-a`       | `bank-a`                 |                                  |
//! | `custodian`    | `bank-b`, `pension-fund` |                                  |
//! | `bank-c`       | `bank-c`                 |                                  |

// Each test program compiles its own copy, and uses only part of it.
#![allow(dead_code)]

pub mod calendar;
pub mod demo;
pub mod disaster;
pub mod links;
pub mod load;
pub mod replay;
pub mod trace;
pub mod trading;

use std::num::NonZero;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use client::{Client, Profile};
use cluster::{
    Cluster, Consortium, InstrumentKind, InstrumentPlan, LocalParticipant, Retention, Supervisor,
};
use tempfile::TempDir;

/// How long a test waits for something that must happen. It says nothing about speed.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub fn binary() -> &'static Path {
    Path::new(env!("CARGO_BIN_EXE_harbourline"))
}

/// The binary, with none of the settings of whoever runs the tests.
pub fn harbourline() -> Command {
    let mut command = Command::new(binary());
    for (name, _) in std::env::vars_os() {
        if name.to_string_lossy().starts_with("HARBOURLINE_") {
            command.env_remove(name);
        }
    }
    command
}

/// These programs damage, fill, lose or measure disks, so theirs are real.
const ON_DISK: [&str; 6] = ["faults", "machines", "recovery", "replay", "restart", "upgrade"];

/// It is in memory if `scripts/test` has found room there.
pub fn scratch() -> TempDir {
    let in_memory = std::env::var("SCRATCH_IN_MEMORY").ok();
    let parent = in_memory.filter(|_| !ON_DISK.contains(&env!("CARGO_CRATE_NAME")));
    tempfile::tempdir_in(parent.as_deref().unwrap_or(env!("CARGO_TARGET_TMPDIR")))
        .expect("a temporary folder")
}

pub fn participants() -> Vec<LocalParticipant> {
    vec![
        LocalParticipant::new("central-bank", &["central-bank"]),
        LocalParticipant::new("registrar", &["registrar"]),
        LocalParticipant::new("bank-a", &["bank-a"]),
        LocalParticipant::new("custodian", &["bank-b", "pension-fund"]),
        LocalParticipant::new("bank-c", &["bank-c"]),
    ]
}

pub fn instruments() -> Vec<InstrumentPlan> {
    vec![
        InstrumentPlan::new("EUR", InstrumentKind::Cash, "central-bank"),
        InstrumentPlan::new("XS0001", InstrumentKind::Bond, "registrar"),
        InstrumentPlan::new("LU0001", InstrumentKind::Fund, "registrar"),
    ]
}

/// So that a slow machine does not save to the archive a commit that a test means to lose.
const SEGMENT_MS: u64 = 3_600_000;

/// The consortium of the table above. Its decision timeout is long, so that a busy machine does not
/// abort a trade that a test expects to commit. A test of timeouts sets its own.
pub fn consortium(sequencers: usize) -> Consortium {
    let local = Consortium::local(sequencers, participants(), instruments());
    let retention = Retention { segment_ms: SEGMENT_MS, ..Retention::default() };
    Consortium { decision_timeout_ms: 20_000, retention, ..local.expect("a valid consortium") }
}

/// Backs up and prunes the log within a test's time, and has the same long decision timeout.
pub fn eager(consortium: Consortium) -> Consortium {
    let retention = Retention {
        segment_bytes: 16 << 10,
        segment_ms: SEGMENT_MS,
        local_bytes: 32 << 10,
        spare_bytes: 0,
        archive_ms: 500,
        ..Retention::default()
    };
    let backup_interval_ms = NonZero::new(100).expect("it is not zero");
    Consortium { decision_timeout_ms: 20_000, retention, backup_interval_ms, ..consortium }
}

/// Dropping it kills the nodes and deletes their files. After a failure it first prints their logs.
pub struct TestCluster {
    /// Pauses, kills and starts single nodes.
    pub nodes: Supervisor,
    dir: TempDir,
}

impl TestCluster {
    /// The usual consortium with three sequencers, all ready.
    pub async fn start() -> Self {
        Self::start_with(&consortium(3)).await
    }

    pub async fn start_with(consortium: &Consortium) -> Self {
        let this = Self::init(consortium);
        this.nodes.start_all().await.expect("the cluster starts");
        this
    }

    /// Makes the files, and starts nothing.
    pub fn init(consortium: &Consortium) -> Self {
        let dir = scratch();
        let cluster = cluster::init(consortium, dir.path()).expect("init succeeds");
        Self { nodes: Supervisor::new(binary(), cluster), dir }
    }

    /// Takes over the files of a cluster, and starts nothing.
    pub fn open(dir: TempDir) -> Self {
        let cluster = Cluster::load(dir.path()).expect("the folder has a cluster");
        Self { nodes: Supervisor::new(binary(), cluster), dir }
    }

    pub fn cluster(&self) -> &Cluster {
        self.nodes.cluster()
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// Starts a node that is down, and waits until it is ready.
    pub async fn bring_up(&self, node: &str) {
        self.nodes.start_node(node).expect("the node starts");
        self.nodes.wait_ready(node, PATIENCE).await.expect("the node gets ready");
    }

    /// Makes the command that adds up to three sequencers, at addresses of their own.
    pub fn adding_sequencers(&self, count: usize) -> impl Fn() -> Command {
        let tables = consortium(3).sequencers.into_iter().take(count).map(|plan| {
            let (address, health) = (plan.address.advertised, plan.health.advertised);
            format!("[[sequencer]]\naddress = '{address}'\nhealth = '{health}'\n")
        });
        let file = self.dir().join(format!("{count}-more.toml"));
        std::fs::write(&file, String::from_iter(tables)).expect("room for a file");
        move || {
            let mut command = harbourline();
            command.args(["govern", "add-sequencers"]).arg(&file).arg("--dir").arg(self.dir());
            command
        }
    }

    /// All that a node has logged, in all of its runs.
    pub fn log(&self, node: &str) -> String {
        std::fs::read_to_string(self.cluster().log_file(node)).expect("the node has run")
    }

    /// Kills a sequencer as soon as it reports `offset`, which is then on its disk.
    pub async fn kill_once_it_has(&self, sequencer: &str, offset: ledger::Offset) {
        let address = &self.cluster().node(sequencer).expect("it is a node").health;
        eventually("the sequencer has the offset", async || {
            shell::health::probe(address).await.ok().filter(|it| it.offset >= offset.0)
        })
        .await;
        self.nodes.kill(sequencer).expect("it is running");
    }

    pub fn profile(&self, party: &str) -> Profile {
        Profile::load(self.cluster().party_profile(party)).expect("init wrote a profile")
    }

    /// A client that reads and acts for this party alone.
    pub async fn client(&self, party: &str) -> Client {
        connect(self.cluster(), party).await
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        for node in &self.cluster().nodes {
            let log = std::fs::read_to_string(self.cluster().log_file(&node.name));
            let log = log.unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(15)..].join("\n");
            eprintln!("---- {}\n{tail}", node.name);
        }
    }
}

pub async fn connect(cluster: &Cluster, party: &str) -> Client {
    let profile = Profile::load(cluster.party_profile(party)).expect("init wrote a profile");
    Client::connect(&profile).await.expect("the profile is usable")
}

/// What a command that failed says under `--json`: its code and its message.
pub fn failure(command: &mut Command) -> (String, String) {
    let output = command.arg("--json").output().expect("the binary runs");
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{stderr}");
    let report: serde_json::Value =
        serde_json::from_str(stderr.lines().last().unwrap_or_default()).expect("a JSON error");
    let field = |name: &str| report["error"][name].as_str().expect("a string").to_owned();
    (field("code"), field("message"))
}

/// What a command that succeeded prints under `--json`.
pub fn success(command: &mut Command) -> serde_json::Value {
    let output = command.arg("--json").output().expect("the binary runs");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).expect("one line of JSON")
}

/// Polls until `attempt` gives a value, and fails the test after [`PATIENCE`].
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(value) = attempt().await {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// The store of a participant that is not running.
pub fn open_store(folder: &std::path::Path) -> store::LsmStore {
    let folder = std::sync::Arc::new(store::Folder::create(folder).expect("the folder opens"));
    store::LsmStore::open(folder, store::lsm::Limits::default(), None).expect("the store opens")
}

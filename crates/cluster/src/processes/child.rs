//! One node's process, as its parent sees it.

use std::collections::BTreeMap;
use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc;

use nix::sys::signal::Signal;
use serde::Deserialize;

use super::send;
use crate::{Cluster, ClusterError, FinalEnding};

/// How much of a failed node's log is searched for its last words.
const LOG_TAIL_BYTES: u64 = 16 << 10;

/// Whether a node ends with the process that started it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lifetime {
    Owned,
    Detached,
}

type Order = (Command, mpsc::SyncSender<io::Result<Child>>);

/// Starts nodes from a thread of its own. Linux signals an owned node when the *thread* that
/// started it ends, and a caller's thread may be a pool's, which ends when idle.
pub(crate) struct Launcher {
    binary: PathBuf,
    lifetime: Lifetime,
    pub(crate) environment: BTreeMap<String, String>,
    orders: mpsc::SyncSender<Order>,
}

impl Launcher {
    pub(crate) fn new(binary: &Path, lifetime: Lifetime) -> Self {
        let (orders, queue) = mpsc::sync_channel::<Order>(0);
        std::thread::spawn(move || {
            for (mut command, reply) in queue {
                // The caller is blocked on this reply, so it cannot have gone.
                let _ = reply.send(command.spawn());
            }
        });
        Self { binary: binary.to_owned(), lifetime, environment: BTreeMap::new(), orders }
    }

    pub(crate) fn launch(&self, cluster: &Cluster, node: &str) -> Result<Process, ClusterError> {
        let log_file = cluster.log_file(node);
        let no_log = ClusterError::io("append to", &log_file);
        let log = OpenOptions::new().create(true).append(true).open(&log_file).map_err(no_log)?;
        let log_start = log.metadata().map_err(no_log)?.len();

        let mut command = Command::new(&self.binary);
        command.args(["--json", "node"]).arg(cluster.node_file(node)).envs(&self.environment);
        // A node keeps this path. It is relative to the node's folder, so that the cluster's may move.
        command.env(participant_node::BOARDS_VARIABLE, "../../told-boards");
        if self.lifetime == Lifetime::Owned {
            command.arg("--owner").arg(std::process::id().to_string());
        }
        // Its own process group keeps a terminal's Ctrl-C from reaching it behind our back.
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).process_group(0);

        let (reply, spawned) = mpsc::sync_channel(1);
        self.orders.send((command, reply)).expect("the launcher's thread lives as long as it does");
        let child = spawned.recv().expect("the launcher's thread answers every order");
        let child = child.map_err(ClusterError::io("run", &self.binary))?;
        Ok(Process { node: node.to_owned(), child, log_file, log_start })
    }
}

pub(crate) struct Process {
    node: String,
    child: Child,
    log_file: PathBuf,
    /// Where this run's lines begin, so that an earlier run's error is not taken for its own.
    log_start: u64,
}

impl Process {
    /// `None` once it has ended. Until we have seen it end, nobody else can be given its pid.
    pub(crate) fn pid(&mut self) -> Option<u32> {
        self.exit_status().is_none().then(|| self.child.id())
    }

    pub(crate) fn signal(&mut self, signal: Signal) {
        if let Some(pid) = self.pid() {
            send(pid, signal);
        }
    }

    /// Blocks until it has gone, and with it its ports and locks.
    pub(crate) fn kill(mut self) {
        self.signal(Signal::SIGKILL);
        let _ = self.child.wait();
    }

    /// Why it has ended, if it has.
    pub(crate) fn failure(&mut self) -> Option<ClusterError> {
        let status = self.exit_status()?;
        let (node, log_file) = (&self.node, self.log_file.display());
        let tail = self.log_tail().unwrap_or_default();
        let mut lines = tail.lines().rev();
        let reported = lines.clone().find_map(|line| serde_json::from_str::<Report>(line).ok());
        Some(match reported {
            Some(Report { error }) => {
                ClusterError { message: format!("{node}: {}", error.message), ..error }
            }
            None => {
                let last = lines.next().unwrap_or("nothing");
                let message =
                    format!("{node} ended ({status}), having last said: {last}. Read {log_file}.");
                match FinalEnding::with_status(status) {
                    Some(ending) => ClusterError::new(ending.code, message),
                    None => ClusterError::new("NODE_ENDED", message).retryable(),
                }
            }
        })
    }

    fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().expect("a parent can always wait for its own child")
    }

    fn log_tail(&self) -> io::Result<String> {
        let mut log = File::open(&self.log_file)?;
        let start = log.metadata()?.len().saturating_sub(LOG_TAIL_BYTES).max(self.log_start);
        log.seek(SeekFrom::Start(start))?;
        let mut tail = Vec::new();
        log.read_to_end(&mut tail)?;
        Ok(String::from_utf8_lossy(&tail).into_owned())
    }
}

/// How the binary reports a failure under `--json`.
#[derive(Deserialize)]
struct Report {
    error: ClusterError,
}

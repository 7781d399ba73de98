//! A whole cluster as child processes of this one, for the demo, the benchmark and tests.
//!
//! No node outlives its [`Supervisor`]. Dropping it kills them, and if this process is killed
//! first, each node has asked the kernel to be killed with it (see `node::die_with`).

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use base::version::Mismatch;
use nix::sys::signal::Signal;
use shell::health;

use super::child::{Launcher, Lifetime, Process};
use super::{POLL_INTERVAL, START_PATIENCE, STOP_PATIENCE, pid_file};
use crate::{Cluster, ClusterError, Node, Role};

/// How long a pause may take to reach every thread. One that waits for its disk stops afterwards.
const PAUSE_PATIENCE: Duration = Duration::from_secs(2);

/// Every method takes `&self`, so that faults can overlap. Nodes go by their [`Node::name`].
pub struct Supervisor {
    cluster: Cluster,
    launcher: Launcher,
    /// Whether a retired sequencer is as good as ready.
    pub(crate) skips_retired: bool,
    /// A node that we stopped is absent. One that is here and has ended has failed.
    processes: Mutex<BTreeMap<String, Process>>,
}

impl Supervisor {
    /// Starts every node with `binary`, and waits until all are ready.
    pub async fn start(binary: &Path, cluster: Cluster) -> Result<Self, ClusterError> {
        let supervisor = Self::new(binary, cluster);
        supervisor.start_all().await?;
        Ok(supervisor)
    }

    /// Starts nothing yet.
    pub fn new(binary: &Path, cluster: Cluster) -> Self {
        Self::with_lifetime(binary, cluster, Lifetime::Owned)
    }

    pub(crate) fn with_lifetime(binary: &Path, cluster: Cluster, lifetime: Lifetime) -> Self {
        Self {
            cluster,
            launcher: Launcher::new(binary, lifetime),
            skips_retired: false,
            processes: Mutex::default(),
        }
    }

    /// For the nodes that are started from now on, such as an object store's credentials.
    pub fn set_environment<'a>(&mut self, variables: impl IntoIterator<Item = (&'a str, &'a str)>) {
        let owned = |(name, value): (&str, &str)| (name.to_owned(), value.to_owned());
        self.launcher.environment = variables.into_iter().map(owned).collect();
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Starts the nodes that are not running, and waits until all are ready.
    pub async fn start_all(&self) -> Result<(), ClusterError> {
        self.start_in_order(self.cluster.nodes.iter().collect(), START_PATIENCE).await
    }

    /// Sequencers go first. Members do not wait until those are ready, since sequencers that have all
    /// just started want to hear how far the members had read.
    pub(crate) async fn start_in_order(
        &self,
        mut nodes: Vec<&Node>,
        patience: Duration,
    ) -> Result<(), ClusterError> {
        let deadline = Instant::now() + patience;
        nodes.sort_by_key(|node| node.role != Role::Sequencer);
        // One that cannot be started keeps no other down.
        let starts = Vec::from_iter(nodes.iter().map(|node| self.start_node(&node.name)));
        starts.into_iter().collect::<Result<(), _>>()?;
        for node in nodes {
            self.wait_until(node, deadline).await?;
        }
        Ok(())
    }

    /// Does not wait for it to be ready, and does nothing if it is running.
    pub fn start_node(&self, node: &str) -> Result<(), ClusterError> {
        self.cluster.node(node)?;
        let mut processes = self.processes();
        if processes.get_mut(node).and_then(Process::pid).is_none() {
            processes.insert(node.to_owned(), self.launcher.launch(&self.cluster, node)?);
        }
        Ok(())
    }

    /// Fails as soon as any node has [failed](Self::check), since this one may be waiting for it.
    pub async fn wait_ready(&self, node: &str, patience: Duration) -> Result<(), ClusterError> {
        self.wait_until(self.cluster.node(node)?, Instant::now() + patience).await
    }

    pub(crate) async fn wait_until(
        &self,
        node: &Node,
        deadline: Instant,
    ) -> Result<(), ClusterError> {
        while let Some(waiting_for) = self.obstacle(node).await? {
            self.check()?;
            if Instant::now() >= deadline {
                let (name, log) = (&node.name, self.cluster.log_file(&node.name));
                let message = format!(
                    "{name} is not ready: it is waiting for {waiting_for}. Read {}.",
                    log.display()
                );
                return Err(ClusterError::new("NOT_READY", message).retryable());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// What keeps a node from being ready.
    async fn obstacle(&self, node: &Node) -> Result<Option<String>, ClusterError> {
        let pid_file = self.cluster.pid_file(&node.name);
        let own = self.processes().get_mut(&node.name).map(Process::pid);
        let pid = own.map_or_else(|| pid_file::holder(&pid_file), Ok)?;
        // Until then, an answer could come from a stranger that has taken the port.
        if !pid.is_some_and(|pid| pid_file::has_announced(&pid_file, pid)) {
            return Ok(Some("its process to start".to_owned()));
        }
        Ok(match health::probe(&node.health).await {
            Ok(health) if health.ready || (self.skips_retired && health.is_retired()) => None,
            Ok(health) => {
                if let Some(message) = health.fatal_mismatch() {
                    let message = format!("{}: {message}", node.name);
                    return Err(ClusterError::new(Mismatch::CODE, message));
                }
                Some(health.waiting_for.unwrap_or_else(|| "an unnamed cause".to_owned()))
            }
            Err(error) => Some(format!("{} to answer ({error})", node.health)),
        })
    }

    /// The error of a node that has ended without being told to, if there is one.
    pub fn check(&self) -> Result<(), ClusterError> {
        self.processes().values_mut().find_map(Process::failure).map_or(Ok(()), Err)
    }

    /// As [`Self::check`], for one node.
    pub(crate) fn failure(&self, node: &str) -> Option<ClusterError> {
        self.processes().get_mut(node)?.failure()
    }

    /// `None` unless it is running or paused.
    pub fn pid(&self, node: &str) -> Option<u32> {
        self.processes().get_mut(node).and_then(Process::pid)
    }

    /// Freezes it with SIGSTOP. Like the other faults, it does nothing to a node that is down.
    pub fn pause(&self, node: &str) -> Result<(), ClusterError> {
        self.signal(node, Signal::SIGSTOP)?;
        // The signal goes to one thread, and the others run on until that one has been scheduled.
        let give_up_at = Instant::now() + PAUSE_PATIENCE;
        while self.pid(node).is_some_and(has_running_thread) && Instant::now() < give_up_at {
            std::thread::sleep(Duration::from_micros(200));
        }
        Ok(())
    }

    pub fn resume(&self, node: &str) -> Result<(), ClusterError> {
        self.signal(node, Signal::SIGCONT)
    }

    /// SIGKILL. Returns once it has gone, so that it can be started again at once.
    pub fn kill(&self, node: &str) -> Result<(), ClusterError> {
        self.cluster.node(node)?;
        let process = self.processes().remove(node);
        process.into_iter().for_each(Process::kill);
        Ok(())
    }

    /// Signals all before it waits for any, so that none sees another die.
    pub fn kill_all(&self) {
        let mut processes = std::mem::take(&mut *self.processes());
        processes.values_mut().for_each(|process| process.signal(Signal::SIGKILL));
        processes.into_values().for_each(Process::kill);
    }

    /// Asks it to stop, even if it is paused, and returns once it has.
    pub async fn stop(&self, node: &str) -> Result<(), ClusterError> {
        self.stop_together(vec![self.cluster.node(node)?]).await;
        Ok(())
    }

    pub async fn stop_all(&self) {
        for group in super::in_stopping_order(&self.cluster) {
            self.stop_together(group).await;
        }
    }

    async fn stop_together(&self, nodes: Vec<&Node>) {
        let mut stopping: Vec<_> =
            nodes.iter().filter_map(|node| self.processes().remove(&node.name)).collect();
        for process in &mut stopping {
            process.signal(Signal::SIGTERM);
            process.signal(Signal::SIGCONT);
        }
        let deadline = Instant::now() + STOP_PATIENCE;
        for mut process in stopping {
            while process.pid().is_some() && Instant::now() < deadline {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            process.kill();
        }
    }

    /// Leaves detached nodes running.
    pub(crate) fn release(self) {
        self.processes().clear();
    }

    fn signal(&self, node: &str, signal: Signal) -> Result<(), ClusterError> {
        self.cluster.node(node)?;
        if let Some(process) = self.processes().get_mut(node) {
            process.signal(signal);
        }
        Ok(())
    }

    /// The children must be killed after a panic too, so a poisoned lock is no obstacle.
    fn processes(&self) -> MutexGuard<'_, BTreeMap<String, Process>> {
        self.processes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.kill_all();
    }
}

/// Whether Linux shows any thread of the process as neither stopped nor dead.
pub fn has_running_thread(pid: u32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut stats = threads.filter_map(|it| std::fs::read_to_string(it.path().join("stat")).ok());
    stats.any(|stat| {
        stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with(['R', 'S', 'D']))
    })
}

//! Nodes as processes on this machine, seen from outside. Each of them is [`crate::run_node`].
//!
//! A [`Supervisor`] has them as its children. On it stand [`run_machine`], which starts again any
//! that ends, and [`up`], which leaves them running.

mod changeover;
mod child;
mod detached;
pub(crate) mod pid_file;
mod service;
mod supervisor;

use std::time::Duration;

use nix::sys::signal::{self, Signal};
use nix::unistd::Pid;

pub use self::changeover::earlier_build;
pub use self::detached::{NodeStatus, down, pid, restart, status, up};
pub use self::service::{run_machine, run_machine_after};
pub use self::supervisor::{Supervisor, has_running_thread};
use crate::{Cluster, Node, Role};

/// Enough for a thousand nodes that start at once on a busy machine.
pub const START_PATIENCE: Duration = Duration::from_secs(180);
/// After this, a node that was asked to stop is killed, which loses nothing.
const STOP_PATIENCE: Duration = Duration::from_secs(15);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Each group goes before those that it uses. Members then fill no log with failed connections, and the object store
/// has the sequencers' last note, with which it vouches for their next start.
fn in_stopping_order(cluster: &Cluster) -> [Vec<&Node>; 3] {
    let groups: [&[Role]; 3] =
        [&[Role::Participant, Role::Mediator], &[Role::Sequencer], &[Role::Objects]];
    groups.map(|roles| cluster.nodes.iter().filter(|it| roles.contains(&it.role)).collect())
}

/// A process that has just ended needs no signal, and callers wait for the effect in any case.
pub(crate) fn send(pid: u32, signal: Signal) {
    if let Ok(pid) = i32::try_from(pid) {
        let _ = signal::kill(Pid::from_raw(pid), signal);
    }
}

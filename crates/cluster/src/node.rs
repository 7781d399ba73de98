//! What surrounds a role in its process: signals, limits, the runtime and the health check.

use std::num::NonZero;
use std::path::Path;
use std::time::{Duration, SystemTime};

use base::version::{Mismatch, Version};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use shell::metrics::{self, Gauge};
use shell::{Health, health};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::node_file::{NodeFile, RoleConfig};
use crate::processes::pid_file::PidFile;
use crate::{ClusterError, files};

/// Started only when needed. Tokio's own bound, 512, is too many for a thousand nodes on a machine.
const MAX_BLOCKING_THREADS: usize = 32;
/// Nothing depends on a clean stop, so a role that dawdles is not waited for.
const STOP_GRACE: Duration = Duration::from_secs(10);

/// Makes this process the node that `file` describes, until SIGTERM or SIGINT. With an `owner`, the
/// pid of its parent, it does not outlive that process.
pub fn run_node(file: &Path, owner: Option<u32>) -> Result<(), ClusterError> {
    crash_on_panic();
    owner.map(die_with).transpose()?;
    raise_open_files_limit();

    let file = files::absolute(file)?;
    let node = NodeFile::load(&file)?;
    // Every relative path in the file is relative to the file.
    let folder = file.parent().unwrap_or(&file);
    std::env::set_current_dir(folder).map_err(ClusterError::io("enter", folder))?;
    let pid_file = node.pid_file.as_ref().map(|path| PidFile::lock(&folder.join(path)));
    // Never dropped: `down` takes the lock's release to mean that the process has gone.
    let pid_file = pid_file.transpose()?.map(|locked| Box::leak(Box::new(locked)));

    let threads = match node.role {
        RoleConfig::Sequencer(_) => NonZero::<usize>::MIN,
        _ => node.threads,
    };
    let runtime = runtime(threads).map_err(out_of_resources)?;
    let ended = runtime.block_on(serve(node, pid_file));
    runtime.shutdown_timeout(Duration::from_secs(1));
    ended
}

/// A single thread is the calling one. A pool of one would stand beside it, and have to wake it.
fn runtime(threads: NonZero<usize>) -> std::io::Result<Runtime> {
    let cores = std::thread::available_parallelism().unwrap_or(NonZero::<usize>::MIN);
    let threads = threads.min(cores).get();
    let mut builder =
        if threads == 1 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    // Tasks that other threads have woken take turns with this thread's own. By default they get one turn in 31,
    // so under a flood of new calls every answer would wait for seconds.
    builder.global_queue_interval(2);
    builder.worker_threads(threads).max_blocking_threads(MAX_BLOCKING_THREADS).enable_all().build()
}

async fn serve(mut node: NodeFile, pid_file: Option<&mut PidFile>) -> Result<(), ClusterError> {
    let stop_signal = stop_signal()?;
    // With a handler, a limit on the size of files fails a write as a full disk does, and kills nobody.
    let _file_too_large =
        signal(SignalKind::from_raw(nix::libc::SIGXFSZ)).map_err(out_of_resources)?;
    let (report, reports) = watch::channel(Health::waiting("its keys and its data"));
    let (data_dir, seed_file) = (node.role.data_dir(), node.role.member().map(|(_, seed)| seed));
    let sequencer_count = node.role.sequencers().map(|listed| listed.len());
    let listener = shell::listen(&node.health)?;
    tokio::spawn(health::serve(listener, reports, data_dir, seed_file, sequencer_count));
    pid_file.map(PidFile::announce).transpose()?;
    let (name, pid, version) = (node.name, std::process::id(), env!("CARGO_PKG_VERSION"));
    tracing::info!(name, pid, version, format_version = Version::newest().0, "starting");
    let started = metrics::Labelled::<Gauge>::new("start_seconds", "When it started", "version");
    started.of(version).set(SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs() as i64));

    let stop = CancellationToken::new();
    let role = async {
        let last_report = report.clone();
        let ended = match node.role {
            RoleConfig::Sequencer(config) => sequencer::run(config, report, stop.clone()).await,
            RoleConfig::Mediator(config) => mediator::run(config, report, stop.clone()).await,
            RoleConfig::Participant(config) => {
                participant_node::run(config, report, stop.clone()).await
            }
            RoleConfig::Objects(config) => objects::run(config, report, stop.clone()).await,
        };
        match ended {
            // No restart can help, and a node that had ended could not say why in `status`.
            Err(error) if error.code == Mismatch::CODE => {
                tracing::error!(code = error.code, what = error.message, "cannot go on");
                last_report.send_replace(Health::stopped_at_mismatch(&error));
                stop.cancelled().await;
                Ok(())
            }
            ended => ended,
        }
    };
    let told_to_stop = async {
        stop_signal.await;
        tracing::info!("stopping");
        stop.cancel();
        tokio::time::sleep(STOP_GRACE).await;
        tracing::warn!("work is still in hand, and will be taken up at the next start");
    };
    tokio::select! {
        ended = role => Ok(ended?),
        () = told_to_stop => Ok(()),
    }
}

/// Catches SIGTERM and SIGINT from now on, and not only once it is awaited.
pub fn stop_signal() -> Result<impl Future<Output = ()>, ClusterError> {
    let mut terminate = signal(SignalKind::terminate()).map_err(out_of_resources)?;
    let mut interrupt = signal(SignalKind::interrupt()).map_err(out_of_resources)?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// A node with one thread dead would go on answering health checks and never vote again. The
/// release profile aborts by itself, but tests and the demo are built to unwind.
fn crash_on_panic() {
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print(panic);
        std::process::abort();
    }));
}

/// The kernel does the killing, so that it works on a node that is paused too.
#[cfg(target_os = "linux")]
fn die_with(owner: u32) -> Result<(), ClusterError> {
    nix::sys::prctl::set_pdeathsig(nix::sys::signal::Signal::SIGKILL)
        .map_err(|errno| out_of_resources(errno.into()))?;
    // It may have died before we asked.
    if std::os::unix::process::parent_id() != owner {
        let message = format!("process {owner} is not this one's parent. Leave out --owner.");
        return Err(ClusterError::new("OWNER_GONE", message));
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn die_with(owner: u32) -> Result<(), ClusterError> {
    std::thread::spawn(move || {
        while std::os::unix::process::parent_id() == owner {
            std::thread::sleep(Duration::from_millis(200));
        }
        crate::processes::send(std::process::id(), nix::sys::signal::Signal::SIGKILL);
    });
    Ok(())
}

/// The usual soft limit, 1,024, is too few for a sequencer with a thousand members, or for a client
/// of a hundred nodes.
pub fn raise_open_files_limit() {
    let raised = getrlimit(Resource::RLIMIT_NOFILE)
        .and_then(|(_, hard)| setrlimit(Resource::RLIMIT_NOFILE, hard, hard));
    if let Err(error) = raised {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

fn out_of_resources(error: std::io::Error) -> ClusterError {
    let message = format!("cannot start: {error}. Raise the limits on threads and open files.");
    ClusterError::new("OUT_OF_RESOURCES", message).retryable()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    /// Bug 5003.
    #[test]
    fn what_other_threads_wake_does_not_wait_for_a_flood_of_the_threads_own_tasks() {
        let (runtime, flood) =
            (runtime(NonZero::<usize>::MIN).unwrap(), Arc::new(AtomicUsize::new(0)));
        let count = |step| {
            let flood = flood.clone();
            async move { flood.fetch_add(step, Relaxed) }
        };
        let last_of_others = (0..100).map(|_| runtime.spawn(count(0))).reduce(|_, it| it).unwrap();
        let ran_before = runtime.block_on(async {
            (0..10_000).for_each(|_| drop(tokio::spawn(count(1))));
            last_of_others.await.unwrap()
        });
        assert!(ran_before <= 100, "{ran_before}");
    }
}

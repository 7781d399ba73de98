//! What a process has cost its machine, as Linux accounts for it.

use std::fs;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The unit of `/proc/PID/stat`, which Linux fixes whatever its own timer does.
const TICK_MS: u64 = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub pid: u32,
    /// User and system time, since the process started.
    pub cpu_ms: u64,
    pub rss_kib: u64,
    pub rss_kib_max: u64,
    /// Sent to a disk since the process started, in whole pages. A file in memory counts for nothing.
    #[serde(default)]
    pub written_bytes: u64,
}

impl Usage {
    /// `None` if the process has gone, or the system has no `/proc`.
    pub fn of(pid: u32) -> Option<Self> {
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
        let (cpu_ms, status) = (cpu_ms(&read("stat")?)?, read("status")?);
        let kib = |field| number(&status, field).unwrap_or(0);
        let written_bytes = read("io").and_then(|io| number(&io, "write_bytes:")).unwrap_or(0);
        Some(Self {
            pid,
            cpu_ms,
            rss_kib: kib("VmRSS:"),
            rss_kib_max: kib("VmHWM:"),
            written_bytes,
        })
    }
}

/// How long the main thread has been ready to run without a processor. Only Linux says.
pub fn run_queue_wait() -> Option<Duration> {
    let figures = fs::read_to_string("/proc/self/schedstat").ok()?;
    figures.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

/// A thread is starved if it waits for a processor for a quarter of its time.
pub fn is_starved(waited: Duration, within: Duration) -> bool {
    waited >= within / 4
}

/// The file system that holds a node's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disk {
    /// Without what is kept back for the superuser.
    pub free_bytes: u64,
    pub size_bytes: u64,
}

impl Disk {
    pub fn under(path: &Path) -> Option<Self> {
        let found = rustix::fs::statvfs(path).ok()?;
        let bytes = |blocks: u64| blocks.saturating_mul(found.f_frsize);
        Some(Self { free_bytes: bytes(found.f_bavail), size_bytes: bytes(found.f_blocks) })
    }
}

/// The fields are counted from the end of the name, which may hold anything.
fn cpu_ms(stat: &str) -> Option<u64> {
    let mut fields = stat.rsplit_once(") ")?.1.split(' ').skip(11);
    let mut ticks = || fields.next()?.parse::<u64>().ok();
    Some((ticks()? + ticks()?) * TICK_MS)
}

fn number(text: &str, field: &str) -> Option<u64> {
    let line = text.lines().find_map(|line| line.strip_prefix(field))?;
    line.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn user_and_system_time_are_found_whatever_the_process_is_called() {
        let stat = "7 (a) b) S 1 7 7 0 -1 4194304 90 0 0 0 31 12 5 5 20 0 1 0 100";
        assert_eq!(cpu_ms(stat), Some(430));
        assert_eq!(number("VmPeak:\t 9 kB\nVmHWM:\t  2048 kB\n", "VmHWM:"), Some(2048));
    }
}

//! What a node's processes have cost the machine, as Linux accounts for it.

use std::fs;

/// The unit of `/proc/PID/stat`, which Linux fixes whatever its own timer does.
const TICK_MS: u64 = 10;

/// Of one node, over all the processes that it has been.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pid: u32,
    earlier_cpu_ms: u64,
    current_cpu_ms: u64,
    pub rss_kib_max: u64,
    /// At the last sample, and 0 if that found no process.
    pub rss_kib: u64,
}

impl Usage {
    /// What a process spends after its last sample is lost, so take one before killing it.
    pub fn sample(&mut self, pid: u32) {
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
        let status = read("status");
        self.rss_kib = size_kib(&status, "VmRSS:").unwrap_or(0);
        if let Some(cpu_ms) = cpu_ms(&read("stat")) {
            self.note(pid, cpu_ms, size_kib(&status, "VmHWM:").unwrap_or(0));
        }
    }

    fn note(&mut self, pid: u32, cpu_ms: u64, rss_kib: u64) {
        if pid != self.pid {
            self.earlier_cpu_ms += self.current_cpu_ms;
            self.pid = pid;
        }
        self.current_cpu_ms = cpu_ms;
        self.rss_kib_max = self.rss_kib_max.max(rss_kib);
    }

    /// `None` for a node that never ran on this machine.
    pub fn cpu_ms(&self) -> Option<u64> {
        (self.pid != 0).then_some(self.earlier_cpu_ms + self.current_cpu_ms)
    }
}

/// User and system time. The fields are counted from the end of the name, which may hold anything.
fn cpu_ms(stat: &str) -> Option<u64> {
    let mut fields = stat.rsplit_once(") ")?.1.split(' ').skip(11);
    let mut ticks = || fields.next()?.parse::<u64>().ok();
    Some((ticks()? + ticks()?) * TICK_MS)
}

fn size_kib(status: &str, field: &str) -> Option<u64> {
    let line = status.lines().find_map(|line| line.strip_prefix(field))?;
    line.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn user_and_system_time_are_found_whatever_the_process_is_called() {
        let stat = "7 (a) b) S 1 7 7 0 -1 4194304 90 0 0 0 31 12 5 5 20 0 1 0 100";
        assert_eq!(cpu_ms(stat), Some(430));
        assert_eq!(size_kib("VmPeak:\t 9 kB\nVmHWM:\t  2048 kB\n", "VmHWM:"), Some(2048));
    }

    #[test]
    fn a_restart_forgets_nothing_that_the_node_had_spent() {
        let mut usage = Usage::default();
        usage.note(7, 100, 900);
        usage.note(7, 150, 900);
        usage.note(8, 20, 300);
        assert_eq!((usage.cpu_ms(), usage.rss_kib_max), (Some(170), 900));
    }
}

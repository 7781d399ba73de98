//! What a node's processes have cost the machine.

/// Of one node, over all the processes that it has been.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pid: u32,
    /// By the processes before this one, and by this one.
    earlier: Counters,
    current: Counters,
    pub rss_kib_max: u64,
    /// At the last sample, and 0 if that found no process.
    pub rss_kib: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Counters {
    cpu_ms: u64,
    written_bytes: u64,
}

impl Usage {
    /// What a process spends after its last sample is lost, so take one before killing it.
    pub fn sample(&mut self, pid: u32) {
        self.rss_kib = 0;
        shell::Usage::of(pid).into_iter().for_each(|usage| self.note(usage));
    }

    /// After a reboot a node may get its old pid again, and then its time has gone back.
    pub fn note(&mut self, usage: shell::Usage) {
        let shell::Usage { pid, cpu_ms, rss_kib, rss_kib_max, written_bytes } = usage;
        if pid != self.pid || cpu_ms < self.current.cpu_ms {
            self.earlier.cpu_ms += self.current.cpu_ms;
            self.earlier.written_bytes += self.current.written_bytes;
            self.pid = pid;
        }
        (self.current, self.rss_kib) = (Counters { cpu_ms, written_bytes }, rss_kib);
        self.rss_kib_max = self.rss_kib_max.max(rss_kib_max);
    }

    /// `None` for a node that was never sampled.
    pub fn cpu_ms(&self) -> Option<u64> {
        (self.pid != 0).then_some(self.earlier.cpu_ms + self.current.cpu_ms)
    }

    pub fn written_bytes(&self) -> Option<u64> {
        (self.pid != 0).then_some(self.earlier.written_bytes + self.current.written_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_forgets_nothing_that_the_node_had_spent() {
        let mut usage = Usage::default();
        for (pid, cpu_ms, rss_kib_max) in [(7, 100, 900), (7, 150, 900), (8, 20, 300), (8, 5, 9)] {
            let written_bytes = cpu_ms * 10;
            usage.note(shell::Usage { pid, cpu_ms, rss_kib: 0, rss_kib_max, written_bytes });
        }
        assert_eq!((usage.cpu_ms(), usage.rss_kib_max), (Some(175), 900));
        assert_eq!(usage.written_bytes(), Some(1750));
    }
}

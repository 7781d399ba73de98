//! What each process has used of the processors and the network, as Linux and `ss` count it.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

const SOCKET_FIELDS: [&str; 4] = ["bytes_sent:", "bytes_received:", "segs_out:", "segs_in:"];

/// Each has two counts of nanoseconds: of running, and of waiting for a processor.
type Threads = BTreeMap<String, [u64; 2]>;
/// By their two ends.
type Sockets = BTreeMap<String, [u64; SOCKET_FIELDS.len()]>;

pub struct Usage {
    at: Instant,
    processes: Vec<(String, Threads, Sockets, u64)>,
}

impl Usage {
    pub fn of(processes: &[(String, u32)]) -> Self {
        let (at, threads) =
            (Instant::now(), Vec::from_iter(processes.iter().map(|it| threads(it.1))));
        let listing = Command::new("ss").arg("-tinpHO").output().map(|it| it.stdout);
        let listing = String::from_utf8(listing.unwrap_or_default()).unwrap_or_default();
        let processes = processes.iter().zip(threads);
        let processes = processes.map(|((name, pid), it)| {
            (name.clone(), it, sockets(&listing, *pid), page_faults(*pid).unwrap_or(0))
        });
        Self { at, processes: processes.collect() }
    }

    pub fn print_since(&self, before: &Self) {
        let seconds = (self.at - before.at).as_secs_f64();
        let rate =
            |now: u64, then: Option<u64>| now.saturating_sub(then.unwrap_or(0)) as f64 / seconds;
        for ((name, threads, sockets, faults), (_, old_threads, old_sockets, old_faults)) in
            self.processes.iter().zip(&before.processes)
        {
            let (mut cores, mut busiest) = (0.0, String::new());
            for (thread, times) in threads {
                let [runs, waits] = [0, 1]
                    .map(|it| rate(times[it], old_threads.get(thread).map(|old| old[it])) / 1e7);
                cores += runs / 100.0;
                if runs >= 1.0 {
                    busiest += &format!(" {thread} {runs:.0}% (+{waits:.0})");
                }
            }
            let [sent, received, packets_out, packets_in] = std::array::from_fn(|field| {
                let old = |ends| old_sockets.get(ends).map(|old| old[field]);
                sockets.iter().map(|(ends, it)| rate(it[field], old(ends))).sum::<f64>()
            });
            let (out, into) = (sent / 1e6, received / 1e6);
            println!(
                "{name}: {cores:.2} cores |{busiest} | {:.0} faults/s | {} sockets, out {out:.0} MB/s in {packets_out:.0} packets, in {into:.0} MB/s in {packets_in:.0}",
                rate(*faults, Some(*old_faults)),
                sockets.len()
            );
        }
    }
}

/// Threads of one name are added up.
fn threads(pid: u32) -> Threads {
    let mut threads = Threads::new();
    for task in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
        let read = |name| fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let is_first = task.file_name().to_string_lossy() == pid.to_string();
        let name = if is_first { "loop".to_owned() } else { read("comm").trim().to_owned() };
        for (sum, time) in
            threads.entry(name).or_default().iter_mut().zip(read("schedstat").split(' '))
        {
            *sum += time.parse().unwrap_or(0);
        }
    }
    threads
}

fn page_faults(pid: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.split(' ').nth(7)?.parse().ok()
}

fn sockets(listing: &str, pid: u32) -> Sockets {
    let owner = format!("pid={pid},");
    let counts = |line: &str| {
        let ends = String::from_iter(line.split_whitespace().skip(3).take(2));
        let count = |field| line.split(' ').find_map(|it| it.strip_prefix(field)?.parse().ok());
        (ends, SOCKET_FIELDS.map(|field| count(field).unwrap_or(0)))
    };
    listing.lines().filter(|line| line.contains(&owner)).map(counts).collect()
}

pub fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|it| bytes_in(&it.path())).sum(),
        Err(_) => path.metadata().map_or(0, |it| it.len()),
    }
}

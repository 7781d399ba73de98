//! Times the log alone: real sequencers in three sites, with their disks and archive, under the traffic of a central
//! counterparty. The members use the real link, and do no other work.
//!
//! `cargo run --profile quick -p harbourline-sequencer --example wheel -- FOLDER --rate 40000 --members 500`

// It is a tool for measuring, and whatever goes wrong ends the run.
#![allow(clippy::unwrap_used)]

mod faults;
mod mediating;
mod members;
mod sites;
mod traffic;
mod usage;

use std::path::PathBuf;
use std::process::Child;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use faults::Fault;
use shell::Authority;
use sites::Sites;
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;
use traffic::Traffic;
use usage::Usage;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Once all members have reached the leader. The replicas learn each other's distances meanwhile.
const SETTLE_IN: Duration = Duration::from_secs(2);
/// A trade that is not final this long after the last was due never is.
const DRAIN: Duration = Duration::from_millis(1500);

#[derive(Clone, Parser)]
struct Options {
    /// It must not exist yet, and is deleted at the end.
    folder: PathBuf,
    /// Trades a second.
    #[arg(long, default_value_t = 20_000)]
    rate: u32,
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u16).range(40..=4000))]
    members: u16,
    /// After the warm-up.
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(1..=3600))]
    seconds: u16,
    /// In seconds, during the first half of which the rate rises. Memory and files grow until the log is 10 s and `archive_ms` long.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=600))]
    warm_up: u16,
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u8).range(3..=6))]
    sequencers: u8,
    #[arg(long, default_value_t = 20)]
    round_trip_ms: u16,
    /// As `retention.archive_ms`.
    #[arg(long, default_value_t = 60_000)]
    archive_ms: u64,
    /// As `retention.archive_bytes`.
    #[arg(long)]
    archive_bytes: Option<std::num::NonZero<u64>>,
    /// This many of the least busy members never report a backup.
    #[arg(long, default_value_t = 0)]
    without_backups: u16,
    /// As `SECOND:KIND:TURN:MS`, one after another. So long after the warm-up, the replica that is so many places after the leader
    /// suffers a `stop`, `freeze` or `stutter`, or its `site` is lost, for so long. Of six, the third is the leader's neighbour.
    #[arg(long = "fault")]
    faults: Vec<Fault>,
    /// For the processes that it starts: a replica's number, or the count of replicas for the relays.
    #[arg(long, hide = true)]
    process: Option<u8>,
    #[arg(long, hide = true)]
    host: Option<std::net::Ipv4Addr>,
}

fn runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}

fn main() {
    let options = Options::parse();
    let sites = Sites::new(&options);
    if let Some(process) = options.process {
        let stop = CancellationToken::new();
        let stopping = stop.clone();
        // Its parent holds the other end, so none outlives that. A line asks it to stop.
        std::thread::spawn(move || {
            std::io::stdin().lines().for_each(|_| stopping.cancel());
            std::process::exit(0)
        });
        return match process == options.sequencers {
            true => sites.relay(),
            false => sites.run_replica(process, &options, stop),
        };
    }
    std::fs::create_dir(&options.folder).unwrap();
    let authority = Authority::generate().unwrap();
    sites.found(&authority, &options);
    let mut processes =
        Vec::from_iter((0..=options.sequencers).map(|it| faults::start(it, &sites)));
    let traffic = Arc::new(Traffic::new(&options));
    let senders = members::start(&traffic, &sites, &authority, &options);
    while senders.iter().any(|it| it.liveness().is_none()) {
        std::thread::sleep(stream::TICK);
    }
    traffic.begin_at(Instant::now() + SETTLE_IN);
    let pids = Vec::from_iter(processes.iter().map(Child::id));
    std::thread::scope(|threads| {
        threads.spawn(|| measure(&traffic, &pids, &options));
        for fault in &options.faults {
            sleep_until(traffic.began() + traffic.warm_up + fault.at);
            fault.strike(&mut processes[..options.sequencers.into()], &sites);
        }
    });
    processes.iter_mut().for_each(|it| _ = it.kill().and_then(|()| it.wait()));
    std::fs::remove_dir_all(&options.folder).unwrap();
}

fn sleep_until(at: Instant) {
    std::thread::sleep(at.saturating_duration_since(Instant::now()));
}

fn measure(traffic: &Traffic, pids: &[u32], options: &Options) {
    let names = (0..options.sequencers).map(|it| format!("sequencer-{it}"));
    let names = names.chain(["relays", "members"].map(str::to_owned));
    let pids = pids.iter().copied().chain([std::process::id()]);
    let named = Vec::from_iter(names.zip(pids));
    let end = traffic.began() + traffic.warm_up + Duration::from_secs(options.seconds.into());
    sleep_until(traffic.began() + traffic.warm_up);
    println!("measuring {named:?}");
    let before = Usage::of(&named);
    while let next = Instant::now() + Duration::from_secs(10)
        && next < end
    {
        sleep_until(next);
        println!("the archive has {} MB", usage::bytes_in(&options.folder.join("archive")) >> 20);
    }
    sleep_until(end);
    Usage::of(&named).print_since(&before);
    sleep_until(end + DRAIN);
    traffic.print_waits();
}

//! Times the sequencer alone, under traffic shaped like trades: a request of 2.5 KB to five members
//! and the mediator, five votes, and a verdict from each of two mediators.
//!
//! `cargo run --release -p harbourline-sequencer --example rounds -- TRADES_PER_S MEMBERS SECONDS`

use std::collections::HashMap;
use std::error::Error;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use harbourline_sequencer::archive::Key;
use harbourline_sequencer::{Config, Retention, found, run};
use link::{Receiver, Sender};
use shell::{Authority, Health, Identity, ObjectStoreConfig};
use stream::{Class, DedupKey, Event, MemberId, Position, Start, Submission, Timestamp};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, watch};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const CONFIRMERS: usize = 5;
const WARM_UP: Duration = Duration::from_secs(1);

fn runtime(threads: usize) -> std::io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(threads).enable_all().build()
}

/// The common part is the trade's number, padded to `bytes`.
fn message(class: Class, trade: u64, bytes: usize, to: &[MemberId], part: usize) -> Submission {
    let mut common = trade.to_be_bytes().to_vec();
    common.resize(bytes, 0);
    let part = Bytes::from(vec![0; part]);
    let parts = to.iter().map(|member| (*member, part.clone())).collect();
    Submission { class, expires_at: Timestamp::MAX, once: None, common: common.into(), parts }
}

async fn participant(
    sender: Sender,
    mut events: Receiver,
    seen: mpsc::UnboundedSender<(u64, Instant)>,
) {
    while let Some(event) = events.recv().await {
        let Event::Batch(batch) = event else { continue };
        sender.has_read(&batch);
        sender.backed_up(Timestamp(batch.through.offset.0 / 1_000_000 * 1_000_000));
        for mut delivery in batch.deliveries {
            let trade = delivery.common.get_u64();
            if delivery.sender == MemberId::MEDIATOR {
                let _ = seen.send((trade, Instant::now()));
            } else {
                let _ =
                    sender.send(message(Class::Completion, trade, 8, &[MemberId::MEDIATOR], 100));
            }
        }
    }
}

async fn mediator(sender: Sender, mut events: Receiver) {
    let mut open = HashMap::new();
    while let Some(event) = events.recv().await {
        let Event::Batch(batch) = event else { continue };
        sender.has_read(&batch);
        for mut delivery in batch.deliveries {
            let trade = delivery.common.get_u64();
            let (recipients, heard) = open.entry(trade).or_insert((delivery.recipients, 0));
            *heard += 1;
            if *heard > CONFIRMERS {
                let verdict = message(Class::Completion, trade, 150, &recipients[1..], 0);
                let once = Some(DedupKey(u128::from(trade).to_le_bytes()));
                let _ = sender.send(Submission { once, ..verdict });
                open.remove(&trade);
            }
        }
    }
}

fn start_replicas(home: &Path, authority: &Authority) -> Result<Vec<String>, Box<dyn Error>> {
    let unused = || Ok(std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string());
    let replicas = (0..3).map(|_| unused()).collect::<std::io::Result<Vec<_>>>()?;
    std::fs::create_dir_all(home.join("backups"))?;
    let archive_key = home.join("archive.key");
    std::fs::write(&archive_key, Key::new(rand::random()).to_file("rounds"))?;
    let mut healths = Vec::new();
    for (replica, listen) in (0..).zip(replicas.clone()) {
        let keys = home.join(format!("sequencer-{replica}"));
        let config = Config {
            replica,
            listen,
            replicas: replicas.clone(),
            moved_to: None,
            tls: authority.issue_files(Identity::Sequencer(replica), &keys)?,
            data_dir: keys.join("data"),
            ledger: "rounds".to_owned(),
            archive: ObjectStoreConfig::Directory { path: home.join("archive") },
            archive_key: archive_key.clone(),
            retention: Retention::default(),
        };
        found(&config.data_dir, replica, 3, &[], Timestamp(1))?;
        let (runtime, (report, health)) = (runtime(4)?, watch::channel(Health::default()));
        std::thread::spawn(move || runtime.block_on(run(config, report, Default::default())));
        healths.push(health);
    }
    for mut health in healths {
        futures::executor::block_on(health.wait_for(|health| health.ready))?;
    }
    Ok(replicas)
}

fn main() -> Result<(), Box<dyn Error>> {
    let numbers = std::env::args().skip(1).map(|argument| argument.parse());
    let [rate, members, seconds] = numbers.collect::<Result<Vec<u32>, _>>()?[..] else {
        return Err("give trades per second, members and seconds".into());
    };
    let (home, authority) = (tempfile::tempdir()?, Authority::generate()?);
    let replicas = start_replicas(home.path(), &authority)?;

    let runtime = runtime(8)?;
    let _entered = runtime.enter();
    let ((seen, mut sightings), mut senders) = (mpsc::unbounded_channel(), Vec::new());
    for id in [1, 1].into_iter().chain((2..).take(members as usize)) {
        let tls = authority.issue_files(Identity::Member(id), &home.path().join("member"))?;
        let (sender, events) =
            link::connect(replicas.clone(), &tls, Start::After(Position::default()))?;
        if MemberId(id) == MemberId::MEDIATOR {
            tokio::spawn(mediator(sender, events));
        } else {
            senders.push(sender.clone());
            tokio::spawn(participant(sender, events, seen.clone()));
        }
    }

    // Open loop: a trade's wait counts from when it was due, and a refused one waits for ever.
    let started = Instant::now();
    let due = |trade: u64| started + Duration::from_secs(trade) / rate;
    let trades = u64::from(rate * seconds);
    for trade in 0..trades {
        std::thread::sleep(due(trade).saturating_duration_since(Instant::now()));
        let chosen = rand::seq::index::sample(&mut rand::rng(), senders.len(), CONFIRMERS);
        let mut to: Vec<_> = chosen.iter().map(|index| MemberId(index as u16 + 2)).collect();
        to.push(MemberId::MEDIATOR);
        to.sort();
        let _ = senders[chosen.index(0)].send(message(Class::NewWork, trade, 400, &to, 350));
    }
    std::thread::sleep(Duration::from_secs(1));

    let mut waits = vec![(0, f64::INFINITY); trades as usize];
    while let Ok((trade, at)) = sightings.try_recv() {
        let (count, wait_ms) = &mut waits[trade as usize];
        *count += 1;
        if *count == CONFIRMERS {
            *wait_ms = (at - due(trade)).as_secs_f64() * 1e3;
        }
    }
    let counted = (0..).zip(waits).filter(|(trade, _)| due(*trade) >= started + WARM_UP);
    let mut waits_ms: Vec<_> = counted.map(|(_, (_, wait_ms))| wait_ms).collect();
    waits_ms.sort_by(f64::total_cmp);
    let at = |share: f64| waits_ms[((waits_ms.len() - 1) as f64 * share) as usize];
    let (p50, p90, p99, max) = (at(0.5), at(0.9), at(0.99), at(1.0));
    println!("three rounds: p50 {p50:.1} ms, p90 {p90:.1} ms, p99 {p99:.1} ms, max {max:.1} ms");
    Ok(())
}

//! A soak test of the driver's memory, at lengths for which real nodes would need a cluster.
//!
//! A child process plays the honest ledger of the checker's tests, and pipes its record here. This
//! process does all else that a driver does but make the calls, and prints its peak after each step.
//!
//! `SOAK_SECONDS=1800 cargo test --release -p harbourline-workload soak -- --ignored --nocapture`

use std::io::{BufReader, Read as _, Write};
use std::process::{Command, Stdio};
use std::time::{Instant, SystemTime};

use indicatif::ProgressBar;
use rayon::prelude::*;

use super::share::AllTrades;
use super::{opening, own_usage};
use crate::check::tests::honest::{Honest, STEP, opening_trades};
use crate::check::{
    Answer, Batch, Canaries, Owed, Place, Read, Record, Recorder, Search, StreamId, StreamRecorder,
};
use crate::report::{Costs, Gathered, Remarks, Run, Timed};
use crate::spill::{self, Scratch};
use crate::trace::{Peak, Trace, TradeIndex, Trades};

/// That of the real driver.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const AS_LEDGER: &str = "HARBOURLINE_SOAK_AS_LEDGER";

/// Each party's batches, the answers, and the closing reads.
type Part = (Vec<Vec<Batch>>, Vec<Answer>, Vec<Read>);

/// The full world, at the rate at which the honest ledger's clock runs.
fn trace() -> Trace {
    let seconds = std::env::var("SOAK_SECONDS").map_or(60.0, |text| text.parse().unwrap());
    let mut peak =
        Peak { rate: Some(1e6 / STEP as f64), seconds, seed: Some(1), ..Peak::default() };
    peak.generate(&ProgressBar::hidden()).unwrap()
}

fn play_ledger() {
    let (trace, mut pipe) = (trace(), std::io::stderr().lock());
    let (others, mut ledger) = (opening_trades(&trace.world), Honest::new(&trace.world, []));
    let holdings = trace.world.holdings.iter();
    ledger.issued_as = holdings.map(|it| ((it.owner, it.instrument), it.contracts)).collect();
    let mut send = |mut record: Record, indices: &[TradeIndex]| {
        let batches = record.streams.iter_mut().flat_map(|stream| &mut stream.batches);
        let updates = batches.flat_map(|batch| &mut batch.updates).map(|update| &mut update.trade);
        let named = updates.chain(record.answers.iter_mut().map(|answer| &mut answer.trade));
        named.for_each(|trade| *trade = indices[trade.index()]);
        let batches = record.streams.into_iter().map(|stream| stream.batches).collect();
        let bytes =
            postcard::to_stdvec::<Part>(&(batches, record.answers, record.closing)).unwrap();
        pipe.write_all(&bytes.len().to_le_bytes()).and_then(|()| pipe.write_all(&bytes)).unwrap();
    };
    let all = AllTrades { trace: &trace, others: &others };
    let opening_first = (trace.block_count()..all.block_count()).chain(0..trace.block_count());
    for block in spill::map_in_order(opening_first, |number| all.block(number)) {
        let (indices, trades): (Vec<_>, Vec<_>) = block.into_iter().unzip();
        send(ledger.settle_apart(&trades), &indices);
    }
    send(ledger.close(), &[]);
}

fn record(trace: &Trace, scratch: &Scratch) -> Recorder {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(std::env::args().skip(1)).env(AS_LEDGER, "");
    let mut ledger = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut pipe, mut length) = (BufReader::new(ledger.stderr.take().unwrap()), [0; 8]);
    let mut recorder = Recorder::new(scratch);
    let stream = |party| StreamRecorder::new(StreamId { party, number: 0 });
    let mut streams = Vec::from_iter(trace.world.party_ids().map(stream));
    while pipe.read_exact(&mut length).is_ok() {
        let mut bytes = vec![0; usize::from_le_bytes(length)];
        pipe.read_exact(&mut bytes).unwrap();
        let (batches, answers, closing): Part = postcard::from_bytes(&bytes).unwrap();
        for (stream, batches) in streams.iter_mut().zip(batches) {
            batches.into_iter().for_each(|batch| recorder.batch(stream.pack(&trace.world, batch)));
        }
        answers.into_iter().for_each(|answer| recorder.answer(answer));
        closing.into_iter().for_each(|read| recorder.closing_read(read));
    }
    streams.into_iter().for_each(|stream| recorder.end_stream(stream));
    assert!(ledger.wait().unwrap().success());
    recorder
}

#[test]
#[ignore = "it is a measurement, and takes minutes"]
fn soak() {
    if std::env::var_os(AS_LEDGER).is_some() {
        return play_ledger();
    }
    spill::on_few_threads(drive);
}

fn drive() {
    let (dir, began) = (tempfile::tempdir().unwrap(), Instant::now());
    let scratch = &Scratch::in_folder(dir.path());
    let step = |done: &str| {
        let (usage, disk_mib) = (own_usage(), scratch.on_disk_bytes_max() >> 20);
        let (peak_mib, cpu_s) = (usage.rss_kib_max >> 10, usage.cpu_ms().unwrap() / 1000);
        let elapsed_s = began.elapsed().as_secs();
        println!("{done}: {peak_mib} MiB, {disk_mib} MiB on disk, {elapsed_s} s, {cpu_s} s of CPU");
        assert!(peak_mib <= 2048);
        // This resets the peak.
        std::fs::write("/proc/self/clear_refs", "5").unwrap();
    };
    let trace = &trace();
    step(&format!("{} trades on {} holdings", trace.trade_count, trace.world.holdings.len()));
    let grants = opening::grants(trace, &opening::issues(&trace.world));
    step(&format!("{} mandates", grants.into_iter().map(|it| it.pairs.len()).sum::<usize>()));
    let recording = (record(trace, scratch), Remarks::new(scratch));
    step("recorded");

    let others = &opening_trades(&trace.world);
    let timed = &Timed {
        setup_s: 0.0,
        start_us: others.len() as u64 * STEP,
        ended_at: Instant::now(),
        started_at: SystemTime::now(),
        driver_cpu_ms: None,
        assistants: Vec::new(),
        costs: Costs::default(),
        faults: Vec::new(),
    };
    let (all, nowhere) = (AllTrades { trace, others }, "/dev/null".as_ref());
    let (gathered, findings) =
        Gathered::from(recording, trace, &all, timed, nowhere, scratch).unwrap();
    assert!(findings.is_clean(), "{findings}");
    step("checked");

    // Each memo is in its sender's store.
    let canaries = Canaries::new(&trace.world, trace, scratch);
    let search = Search::new(&canaries);
    (0..trace.block_count()).into_par_iter().for_each(|number| {
        let mut stores = vec![String::new(); trace.world.participants().len()];
        for leg in trace.block(number).into_iter().flat_map(|(_, trade)| trade.legs) {
            stores[trace.world[leg.from].participant.index()].extend([&*leg.memo, " "]);
        }
        for (host, store) in trace.world.participants().iter().zip(stores) {
            let place = Place { kind: (), node: &host.name, name: "a store" };
            search.examine(place, store.as_bytes()).unwrap();
        }
    });
    let hosts = &Vec::from_iter(trace.world.participant_ids());
    let (leaks, counts) = search.finish(Some(Owed { kind: (), hosts, is_committed: &|_| false }));
    let canaries_searched = canaries.searched();
    assert!(leaks.is_clean() && counts[&()].at_stakeholders == canaries_searched as u64);
    drop(canaries);
    step("searched");

    let (failures, audit) = Default::default();
    let run = Run {
        seed: None,
        trace,
        scratch,
        timed,
        gathered,
        findings,
        failures,
        canaries_searched,
        audit,
    };
    run.write(dir.path()).unwrap();
    step("reported");
}

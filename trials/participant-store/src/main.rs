//! Times `rocksdb`, `redb` and `fjall` on a participant's access pattern. Loading, settling and
//! reopening are separate processes. Usage: `participant-store-trial DATA_DIR RUN_NUMBER`.

mod pattern;
mod stores;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

const CANDIDATES: [&str; 3] = ["rocksdb", "redb", "fjall"];
const TRADES: usize = 300_000;
/// A second of the peak.
const TRADES_PER_SYNC: usize = 4_000;
/// The variant without a cursor gets slower with each trade, so it is stopped early.
const TRADES_WITHOUT_CURSOR: usize = 20_000;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["load", candidate, dir] => load(candidate, Path::new(dir)),
        ["settle", candidate, dir] => settle(candidate, Path::new(dir)),
        ["reopen", candidate, dir, written] => reopen(candidate, Path::new(dir), written.parse()?),
        [dir, run] => {
            let mut candidates = CANDIDATES.to_vec();
            candidates.rotate_left(run.parse::<usize>()? % CANDIDATES.len());
            candidates.push("rocksdb-no-cursor");
            candidates.into_iter().try_for_each(|candidate| trial(candidate, Path::new(dir)))
        }
        _ => bail!("usage: participant-store-trial DATA_DIR RUN_NUMBER"),
    }
}

fn trial(candidate: &str, parent: &Path) -> Result<()> {
    let dir = tempfile::tempdir_in(parent)?;
    let program = std::env::current_exe()?;
    let phase = |name: &str| {
        let mut command = Command::new(&program);
        command.args([name, candidate]).arg(dir.path());
        command
    };
    println!("{candidate}");
    ensure!(phase("load").status()?.success(), "the load failed");
    let mut child = phase("settle").stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(child.stdout.take().context("no stdout")?).lines();
    println!("{}", lines.next().context("settling failed")??);
    let mut written =
        lines.nth(rand::random_range(0..TRADES_PER_SYNC)).context("no progress")??;
    child.kill()?;
    child.wait()?;
    written = lines.last().transpose()?.unwrap_or(written);
    ensure!(phase("reopen").arg(written).status()?.success(), "reopening failed");
    Ok(())
}

fn load(candidate: &str, dir: &Path) -> Result<()> {
    let start = Instant::now();
    let store = stores::open(candidate, dir)?;
    pattern::load(&*store)?;
    println!("  load {:.1} s, {}", start.elapsed().as_secs_f64(), usage(dir)?);
    Ok(())
}

/// Reports, and then goes on settling, and naming each trade it has written, until it is killed.
fn settle(candidate: &str, dir: &Path) -> Result<()> {
    let store = stores::open(candidate, dir)?;
    let use_cursor = !candidate.ends_with("no-cursor");
    let trades = if use_cursor { TRADES } else { TRADES_WITHOUT_CURSOR };
    let (mut times, mut slowest_sync) = (Vec::new(), Duration::ZERO);
    let start = Instant::now();
    for number in 1.. {
        let before = Instant::now();
        pattern::settle(&*store, number as u64, use_cursor)?;
        times.push(before.elapsed());
        if number % TRADES_PER_SYNC == 0 {
            let before = Instant::now();
            store.sync()?;
            slowest_sync = slowest_sync.max(before.elapsed());
        }
        if number == trades {
            let rate = trades as f64 / start.elapsed().as_secs_f64();
            times.sort();
            let [p50, p99, max] = [trades / 2, trades * 99 / 100, trades - 1].map(|at| times[at]);
            println!(
                "  settle {rate:.0}/s, p50 {} p99 {} us, max {} ms, sync {} ms, {}",
                p50.as_micros(),
                p99.as_micros(),
                max.as_millis(),
                slowest_sync.as_millis(),
                usage(dir)?
            );
        } else if number > trades {
            println!("{number}");
        }
    }
    Ok(())
}

fn reopen(candidate: &str, dir: &Path, written: u64) -> Result<()> {
    let start = Instant::now();
    let store = stores::open(candidate, dir)?;
    let lost = written.saturating_sub(pattern::trades_settled(&*store)?);
    let (elapsed_ms, usage) = (start.elapsed().as_millis(), usage(dir)?);
    pattern::audit(&*store)?;
    println!("  reopen {elapsed_ms} ms, {lost} batches lost, audit passed, {usage}");
    Ok(())
}

fn usage(dir: &Path) -> Result<String> {
    let field = |file: &str, name: &str| -> Result<u64> {
        let text = std::fs::read_to_string(file)?;
        let line = text.lines().find(|line| line.starts_with(name)).context("no such field")?;
        Ok(line.split_whitespace().nth(1).context("no value")?.parse()?)
    };
    let peak_mib = field("/proc/self/status", "VmHWM")? >> 10;
    let written_mib = field("/proc/self/io", "write_bytes")? >> 20;
    let size = String::from_utf8(Command::new("du").arg("-sm").arg(dir).output()?.stdout)?;
    let size_mib = size.split_whitespace().next().context("no size")?;
    Ok(format!("rss {peak_mib} wrote {written_mib} size {size_mib} MiB"))
}

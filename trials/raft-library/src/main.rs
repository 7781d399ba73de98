//! Times `raft` against `openraft`: three replica processes on loopback, with the same disk
//! thread, framing, batching and load. Usage: `raft-library-trial DATA_DIR RUN_NUMBER`.

mod disk;
mod load;
mod wire;
mod with_openraft;
mod with_raft;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CANDIDATES: [&str; 3] = ["raft", "openraft", "openraft-eager"];
const FAILOVERS_PER_RUN: usize = 5;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["replica", candidate, mode, id, ports, dir] => replica(candidate, mode, id, ports, dir),
        [dir, run] => compare(Path::new(dir), run.parse()?),
        _ => anyhow::bail!("usage: raft-library-trial DATA_DIR RUN_NUMBER"),
    }
}

#[tokio::main(worker_threads = 4)]
async fn replica(candidate: &str, mode: &str, id: &str, ports: &str, dir: &str) -> Result<()> {
    let id: u64 = id.parse()?;
    let ports = ports.split(',').map(str::parse).collect::<Result<Vec<u16>, _>>()?;
    let disk = disk::Disk::create(&Path::new(dir).join(format!("log-{id}")))?;
    let (load, batches) = load::Load::start(id, mode)?;
    match candidate {
        "raft" => with_raft::run(id, ports, disk, load, batches).await,
        _ => with_openraft::run(id, ports, disk, load, batches, candidate != "openraft").await,
    }
}

fn compare(dir: &Path, run: usize) -> Result<()> {
    // Each candidate takes its turn at going first.
    let mut candidates = CANDIDATES;
    candidates.rotate_left(run % CANDIDATES.len());
    // Whoever saturates first also pays for memory that the machine has not touched lately.
    for mode in ["warm-up", "saturate", "paced-2", "paced-64"] {
        for candidate in candidates.into_iter().take(if mode == "warm-up" { 1 } else { 3 }) {
            let cluster = Cluster::start(dir, candidate, mode)?;
            cluster.next_line()?;
            let (_, report) = cluster.next_line()?;
            println!("{mode} {candidate}: {report} cpu {:.1}s", cluster.cpu_seconds()?);
        }
    }
    for candidate in &CANDIDATES[..2] {
        let times_ms = (0..FAILOVERS_PER_RUN).map(|_| failover_ms(dir, candidate));
        println!("failover {candidate}: {:?} ms", times_ms.collect::<Result<Vec<_>>>()?);
    }
    Ok(())
}

/// From killing a loaded leader until a successor has committed a proposal of its own.
fn failover_ms(dir: &Path, candidate: &str) -> Result<u128> {
    let mut cluster = Cluster::start(dir, candidate, "paced-64")?;
    let (leader, _) = cluster.next_line()?;
    std::thread::sleep(Duration::from_millis(rand::random_range(500..600)));
    let killed = Instant::now();
    cluster.replicas[leader].kill()?;
    let (successor, line) = cluster.next_line()?;
    ensure!(successor != leader && line == "serving", "unexpected line: {line}");
    Ok(killed.elapsed().as_millis())
}

struct Cluster {
    replicas: Vec<Child>,
    lines: mpsc::Receiver<(usize, String)>,
    _dir: tempfile::TempDir,
}

impl Cluster {
    fn start(parent: &Path, candidate: &str, mode: &str) -> Result<Self> {
        let dir = tempfile::tempdir_in(parent)?;
        let ports = [(); 3]
            .map(|()| std::net::TcpListener::bind("127.0.0.1:0"))
            .into_iter()
            .map(|listener| Ok(listener?.local_addr()?.port().to_string()))
            .collect::<Result<Vec<_>>>()?
            .join(",");
        let (sender, lines) = mpsc::channel();
        let mut replicas = Vec::new();
        for index in 0..3 {
            let mut child = Command::new(std::env::current_exe()?)
                .args(["replica", candidate, mode, &(index + 1).to_string(), &ports])
                .arg(dir.path())
                .stdout(Stdio::piped())
                .spawn()?;
            let output = BufReader::new(child.stdout.take().context("no stdout")?);
            let sender = sender.clone();
            std::thread::spawn(move || {
                output.lines().map_while(Result::ok).try_for_each(|line| sender.send((index, line)))
            });
            replicas.push(child);
        }
        Ok(Self { replicas, lines, _dir: dir })
    }

    fn next_line(&self) -> Result<(usize, String)> {
        self.lines.recv_timeout(Duration::from_secs(90)).context("the replicas fell silent")
    }

    fn cpu_seconds(&self) -> Result<f64> {
        let mut ticks = 0.0;
        for replica in &self.replicas {
            let stat = std::fs::read_to_string(format!("/proc/{}/stat", replica.id()))?;
            for field in stat.split(' ').skip(13).take(2) {
                ticks += field.parse::<f64>()?;
            }
        }
        Ok(ticks / 100.0)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for replica in &mut self.replicas {
            let _ = replica.kill();
        }
        for replica in &mut self.replicas {
            let _ = replica.wait();
        }
    }
}

//! The load, which starts in whichever replica becomes leader. A proposal waits from the moment it
//! is due until the leader applies it. All waiting proposals go into one Raft entry, as soon as
//! the window of uncommitted entries has room.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::{Buf, BufMut, Bytes};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use tokio::sync::{Semaphore, mpsc};

/// One trade: a request, five votes and a verdict.
const TRADE_BYTES: [usize; 7] = [2500, 150, 150, 150, 150, 150, 200];
const PACED_PER_SECOND: usize = 28_000;
const PACED_SECONDS: usize = 6;
const SATURATING_PROPOSALS: usize = 600_000;
const SATURATING_WINDOW: usize = 32;
const ENTRY_BYTES: usize = 250_000;
const HEADER_BYTES: usize = 12;

pub struct Load {
    id: u64,
    paced: bool,
    epoch: Instant,
    leading: AtomicBool,
    window: Semaphore,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    entries: usize,
    waits: Vec<Duration>,
}

impl Load {
    /// `mode` is `paced-N` for a window of N entries; any other saturates.
    pub fn start(id: u64, mode: &str) -> Result<(Arc<Self>, mpsc::Receiver<Bytes>)> {
        let paced_window = mode.strip_prefix("paced-").map(str::parse).transpose()?;
        let load = Arc::new(Self {
            id,
            paced: paced_window.is_some(),
            epoch: Instant::now(),
            leading: AtomicBool::new(false),
            window: Semaphore::new(paced_window.unwrap_or(SATURATING_WINDOW)),
            tally: Mutex::default(),
        });
        let (proposals, waiting) = mpsc::unbounded_channel();
        let (entries, batches) = mpsc::channel(1);
        let generator = load.clone();
        std::thread::spawn(move || generator.generate(&proposals));
        tokio::spawn(load.clone().batch(waiting, entries));
        Ok((load, batches))
    }

    pub fn became_leader(&self) {
        self.leading.store(true, Ordering::Relaxed);
    }

    fn total(&self) -> usize {
        if self.paced { PACED_PER_SECOND * PACED_SECONDS } else { SATURATING_PROPOSALS }
    }

    fn generate(&self, proposals: &mpsc::UnboundedSender<(Duration, usize)>) {
        while !self.leading.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(1));
        }
        let mut random = SmallRng::seed_from_u64(1);
        let mut due = self.epoch.elapsed();
        for number in 0..self.total() {
            let mut size = TRADE_BYTES[0];
            if self.paced {
                let gap = -(1.0 - random.random::<f64>()).ln() / PACED_PER_SECOND as f64;
                due += Duration::from_secs_f64(gap);
                std::thread::sleep(due.saturating_sub(self.epoch.elapsed()));
                size = TRADE_BYTES[number % TRADE_BYTES.len()];
            }
            let _ = proposals.send((due, size));
        }
    }

    async fn batch(
        self: Arc<Self>,
        mut waiting: mpsc::UnboundedReceiver<(Duration, usize)>,
        entries: mpsc::Sender<Bytes>,
    ) -> Result<()> {
        let mut ciphertext = [0; TRADE_BYTES[0]];
        SmallRng::seed_from_u64(2).fill_bytes(&mut ciphertext);
        while let Some(first) = waiting.recv().await {
            self.window.acquire().await?.forget();
            let mut bytes = first.1;
            let mut proposals = vec![first];
            while bytes < ENTRY_BYTES
                && let Ok(next) = waiting.try_recv()
            {
                bytes += next.1;
                proposals.push(next);
            }
            let mut entry = Vec::with_capacity(8 + bytes);
            entry.put_u64(self.id);
            for (due, size) in proposals {
                entry.put_u64(due.as_nanos() as u64);
                entry.put_u32(size as u32);
                entry.put_slice(&ciphertext[HEADER_BYTES..size]);
            }
            entries.send(entry.into()).await?;
        }
        Ok(())
    }

    pub fn applied(&self, mut entry: &[u8]) {
        if entry.is_empty() || entry.get_u64() != self.id {
            return;
        }
        let now = self.epoch.elapsed();
        self.window.add_permits(1);
        let mut tally = self.tally.lock().expect("no panics");
        if tally.entries == 0 {
            println!("serving");
        }
        tally.entries += 1;
        while !entry.is_empty() {
            tally.waits.push(now - Duration::from_nanos(entry.get_u64()));
            let size = entry.get_u32() as usize;
            entry.advance(size - HEADER_BYTES);
        }
        if tally.waits.len() == self.total() {
            self.report(&mut tally);
        }
    }

    fn report(&self, tally: &mut Tally) {
        if self.paced {
            // The first second is warm-up.
            let waits = &mut tally.waits[PACED_PER_SECOND..];
            waits.sort();
            let ms =
                |share: f64| waits[((waits.len() - 1) as f64 * share) as usize].as_secs_f64() * 1e3;
            let (p50, p99, max) = (ms(0.5), ms(0.99), ms(1.0));
            println!("p50 {p50:.2} p99 {p99:.2} max {max:.0} ms, {} entries", tally.entries);
        } else {
            // All were due at once, so the last one's wait is the length of the run.
            let seconds = tally.waits[self.total() - 1].as_secs_f64();
            println!("{:.0}/s", self.total() as f64 / seconds);
        }
    }
}

//! A watchdog thread, which tells a stall of the core's own thread from a pause of the whole process. Only
//! the second can be a machine that was put back to a snapshot, and it makes the next election need more witnesses.
//!
//! **Invariant.** The time that it shows never crosses a pause until the core has seen that pause.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use base::NodeError;

use super::cannot_start_thread;
use crate::consensus::rollback::contact::LAPSES_AFTER;

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// When either thread last ran, in microseconds since the start.
pub struct Watchdog(Arc<AtomicU64>);

impl Watchdog {
    /// Its thread ends once this has been dropped.
    pub fn start(started: Instant) -> Result<Self, NodeError> {
        let ran_at = Arc::new(AtomicU64::new(0));
        let shared = Arc::downgrade(&ran_at);
        let watch = move || {
            while let Some(()) = shared.upgrade().map(|it| extend(&it, started.elapsed())) {
                std::thread::sleep(LOOK_EVERY);
            }
        };
        let thread = std::thread::Builder::new().name("watchdog".to_owned());
        thread.spawn(watch).map_err(cannot_start_thread)?;
        Ok(Self(ran_at))
    }

    /// For each turn of the core. Returns until when the process has run without a pause since the last one.
    pub fn begin_turn(&self, now: Duration) -> Duration {
        Duration::from_micros(self.0.fetch_max(now.as_micros() as u64, Relaxed)).min(now)
    }
}

fn extend(ran_at: &AtomicU64, now: Duration) {
    let known = Duration::from_micros(ran_at.load(Relaxed));
    if now < known + LAPSES_AFTER {
        ran_at.fetch_max(now.as_micros() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_covers_a_stall_of_the_core_but_never_a_pause_of_both_threads() {
        let (watchdog, ms) = (Watchdog(Arc::default()), Duration::from_millis);
        let look_at = |times: &[u64]| times.iter().for_each(|at| extend(&watchdog.0, ms(*at)));
        look_at(&[500, 1000, 1500]);
        assert_eq!(watchdog.begin_turn(ms(2000)), ms(1500));
        look_at(&[2500, 3500, 3550]);
        assert_eq!(watchdog.begin_turn(ms(3600)), ms(2500));
        look_at(&[3650]);
        assert_eq!(watchdog.begin_turn(ms(3640)), ms(3640));
    }
}

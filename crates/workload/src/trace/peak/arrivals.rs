//! When trades fall due: a Poisson process whose rate swings about its mean.

use std::f64::consts::TAU;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

const SWING: f64 = 0.5;
/// Long enough that a ledger cannot hide a crest in its queues.
const PERIOD_MS: f64 = 20_000.0;

/// In order, within `0..length_ms`.
pub(super) fn draw(mean_per_second: f64, length_ms: f64, mut rng: ChaCha8Rng) -> Vec<f64> {
    // A whole number of periods, so that the mean over the run is the rate that was asked for.
    let period_ms = length_ms / (length_ms / PERIOD_MS).round().max(1.0);
    let crest_per_ms = mean_per_second * (1.0 + SWING) / 1000.0;
    let mut times_ms = Vec::new();
    let mut now_ms = 0.0;
    // Draw at the crest's rate, and thin that to the rate of the moment.
    loop {
        now_ms += rng.sample::<f64, _>(Exp1) / crest_per_ms;
        if now_ms >= length_ms {
            return times_ms;
        }
        if rng.random_range(0.0..1.0 + SWING) < 1.0 + SWING * (TAU * now_ms / period_ms).sin() {
            times_ms.push(to_microsecond(now_ms));
        }
    }
}

/// Keeps the file short, and lets every JSON reader get the very same number back.
pub(super) fn to_microsecond(time_ms: f64) -> f64 {
    (time_ms * 1000.0).floor() / 1000.0
}

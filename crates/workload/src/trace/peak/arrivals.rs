//! When trades fall due: a Poisson process whose rate swings about its mean, and bursts.

use std::f64::consts::TAU;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use super::{MAX_TRADES, bad_options};
use crate::trace::TraceError;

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

/// `burst` is `AT_MS:TRADES`. The times stay in order.
pub(super) fn add_burst(
    times_ms: &mut Vec<f64>,
    burst: &str,
    length_ms: f64,
) -> Result<(), TraceError> {
    let parse = |(at_ms, trades): (&str, &str)| at_ms.parse().ok().zip(trades.parse::<u32>().ok());
    let Some((at_ms, trades)) = burst.split_once(':').and_then(parse) else {
        return Err(bad_options(format!(
            "`{burst}` is no burst. Write AT_MS:TRADES, such as 30000:20000."
        )));
    };
    if !(0.0..length_ms).contains(&at_ms) {
        return Err(bad_options(format!(
            "the burst `{burst}` is outside the run. Give an AT_MS from 0 to below {length_ms}."
        )));
    }
    if times_ms.len() as f64 + f64::from(trades) > MAX_TRADES {
        return Err(bad_options("keep all trades, bursts included, within 200 million."));
    }
    let at_ms = to_microsecond(at_ms);
    let place = times_ms.partition_point(|&time_ms| time_ms <= at_ms);
    times_ms.splice(place..place, std::iter::repeat_n(at_ms, trades as usize));
    Ok(())
}

/// Keeps the file short, and lets every JSON reader get the very same number back.
pub(super) fn to_microsecond(time_ms: f64) -> f64 {
    (time_ms * 1000.0).floor() / 1000.0
}

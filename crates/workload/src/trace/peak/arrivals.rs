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

/// Yields the times in order, within `0..length_ms`.
#[derive(Clone)]
pub(super) struct Arrivals {
    mean_per_second: f64,
    length_ms: f64,
    rng: ChaCha8Rng,
    /// Of the last arrival that was drawn. It has not been yielded yet.
    now_ms: f64,
    /// Each with the trades that it has left, the latest first.
    bursts: Vec<(f64, u32)>,
}

impl Arrivals {
    pub fn new(
        mean_per_second: f64,
        length_ms: f64,
        bursts: &[String],
        rng: ChaCha8Rng,
    ) -> Result<Self, TraceError> {
        let bursts = bursts.iter().map(|burst| parse_burst(burst, length_ms));
        let mut bursts = bursts.collect::<Result<Vec<_>, _>>()?;
        bursts.retain(|&(_, trades)| trades > 0);
        bursts.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut arrivals = Self { mean_per_second, length_ms, rng, now_ms: 0.0, bursts };
        if arrivals.expected() > MAX_TRADES {
            return Err(bad_options("keep all trades, bursts included, within 500 million."));
        }
        arrivals.draw();
        Ok(arrivals)
    }

    /// About how many there are in all. Ask before the first is taken.
    pub fn expected(&self) -> f64 {
        let in_bursts: f64 = self.bursts.iter().map(|burst| f64::from(burst.1)).sum();
        self.mean_per_second * self.length_ms / 1000.0 + in_bursts
    }

    fn draw(&mut self) {
        // A whole number of periods, so that the mean over the run is the rate that was asked for.
        let period_ms = self.length_ms / (self.length_ms / PERIOD_MS).round().max(1.0);
        let crest_per_ms = self.mean_per_second * (1.0 + SWING) / 1000.0;
        // Draw at the crest's rate, and thin that to the rate of the moment.
        loop {
            self.now_ms += self.rng.sample::<f64, _>(Exp1) / crest_per_ms;
            let rate = 1.0 + SWING * (TAU * self.now_ms / period_ms).sin();
            if self.now_ms >= self.length_ms || self.rng.random_range(0.0..1.0 + SWING) < rate {
                return;
            }
        }
    }
}

impl Iterator for Arrivals {
    type Item = f64;

    fn next(&mut self) -> Option<f64> {
        let drawn_ms = (self.now_ms < self.length_ms).then(|| to_microsecond(self.now_ms));
        if let Some((at_ms, left)) = self.bursts.pop_if(|it| drawn_ms.is_none_or(|at| it.0 < at)) {
            self.bursts.extend((left > 1).then_some((at_ms, left - 1)));
            return Some(at_ms);
        }
        drawn_ms.inspect(|_| self.draw())
    }
}

/// `burst` is `AT_MS:TRADES`.
fn parse_burst(burst: &str, length_ms: f64) -> Result<(f64, u32), TraceError> {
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
    Ok((to_microsecond(at_ms), trades))
}

/// Keeps the file short, and lets every JSON reader get the very same number back.
pub(super) fn to_microsecond(time_ms: f64) -> f64 {
    (time_ms * 1000.0).floor() / 1000.0
}

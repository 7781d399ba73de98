//! When trades fall due: a Poisson process whose rate swings about its mean, and bursts.

use std::f64::consts::TAU;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use super::{MAX_TRADES, Peak, bad_options};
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
    bursts: Vec<Burst>,
}

/// Further trades, which are spread evenly over a time that may be nothing.
#[derive(Clone)]
struct Burst {
    at_ms: f64,
    for_ms: f64,
    trades: u32,
    yielded: u32,
    settle_from_ms: Option<f64>,
}

#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub at_ms: f64,
    pub settle_from_ms: Option<f64>,
}

impl Arrivals {
    pub fn new(
        mean_per_second: f64,
        length_ms: f64,
        options: &Peak,
        rng: ChaCha8Rng,
    ) -> Result<Self, TraceError> {
        let bursts = options.bursts.iter().map(|burst| Burst::parse(burst, length_ms));
        let dated = options.due.iter().map(|due| Burst::parse_dated(due, length_ms));
        let bursts = bursts.chain(dated).collect::<Result<Vec<_>, _>>()?;
        let mut arrivals = Self { mean_per_second, length_ms, rng, now_ms: 0.0, bursts };
        if arrivals.expected() > MAX_TRADES {
            return Err(bad_options("keep all trades, bursts included, within 500 million."));
        }
        arrivals.draw();
        Ok(arrivals)
    }

    /// About how many there are in all. Ask before the first is taken.
    pub fn expected(&self) -> f64 {
        let in_bursts: f64 = self.bursts.iter().map(|burst| f64::from(burst.trades)).sum();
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
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        let drawn_ms = (self.now_ms < self.length_ms).then(|| to_microsecond(self.now_ms));
        let bursts = self.bursts.iter_mut().filter_map(|burst| Some((burst.next_ms()?, burst)));
        if let Some((at_ms, burst)) = bursts.min_by(|a, b| a.0.total_cmp(&b.0))
            && drawn_ms.is_none_or(|drawn_ms| at_ms < drawn_ms)
        {
            burst.yielded += 1;
            return Some(Arrival { at_ms, settle_from_ms: burst.settle_from_ms });
        }
        drawn_ms.inspect(|_| self.draw()).map(|at_ms| Arrival { at_ms, settle_from_ms: None })
    }
}

impl Burst {
    fn parse(text: &str, length_ms: f64) -> Result<Self, TraceError> {
        let Some(burst) = Self::spelled(text) else {
            return Err(bad_options(format!(
                "`{text}` is no burst. Write AT_MS:TRADES, such as 30000:20000, or \
                 AT_MS:RATE/s:FOR_MS, such as 30000:40000/s:10000."
            )));
        };
        if !(0.0..length_ms).contains(&burst.at_ms) || burst.at_ms + burst.for_ms > length_ms {
            return Err(bad_options(format!(
                "the burst `{text}` is outside the run. Keep it from 0 to below {length_ms} ms."
            )));
        }
        Ok(burst)
    }

    /// Its trades are instructed evenly in the first nine tenths of the time before their date.
    fn parse_dated(text: &str, length_ms: f64) -> Result<Self, TraceError> {
        let is_sound = |it: &Self| it.for_ms == 0.0 && 0.0 < it.at_ms && it.at_ms < length_ms;
        let Some(due) = Self::spelled(text).filter(is_sound) else {
            return Err(bad_options(format!(
                "give --due as AT_MS:TRADES, such as 60000:200000, with an AT_MS above 0 and below {length_ms}."
            )));
        };
        let settle_from_ms = Some(to_microsecond(due.at_ms));
        Ok(Self { at_ms: 0.0, for_ms: 0.9 * due.at_ms, settle_from_ms, ..due })
    }

    fn spelled(text: &str) -> Option<Self> {
        let (at_ms, size) = text.split_once(':')?;
        let (trades, for_ms) = match size.split_once("/s:") {
            None => (size.parse().ok()?, 0.0),
            Some((rate, for_ms)) => {
                let (rate, for_ms) = (rate.parse::<u32>().ok()?, for_ms.parse::<u32>().ok()?);
                ((u64::from(rate) * u64::from(for_ms) / 1000).try_into().ok()?, for_ms.into())
            }
        };
        Some(Self { at_ms: at_ms.parse().ok()?, for_ms, trades, yielded: 0, settle_from_ms: None })
    }

    fn next_ms(&self) -> Option<f64> {
        (self.yielded < self.trades).then(|| {
            let share = f64::from(self.yielded) / f64::from(self.trades);
            to_microsecond(self.at_ms + self.for_ms * share)
        })
    }
}

/// Keeps the file short, and lets every JSON reader get the very same number back.
pub(super) fn to_microsecond(time_ms: f64) -> f64 {
    (time_ms * 1000.0).floor() / 1000.0
}

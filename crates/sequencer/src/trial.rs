//! Rival ways of batching, chosen by the environment, so that one build can compare them.

use std::sync::LazyLock;
use std::time::Duration;

pub struct Trial {
    /// Between entries, while another is in flight.
    pub spacing: Duration,
    /// Whether an entry waits for the leader's disk to be idle, rather than for earlier commits.
    pub follows_disk: bool,
    /// Between two turns of the event loop.
    pub doze: Duration,
}

pub static TRIAL: LazyLock<Trial> = LazyLock::new(|| {
    let text = std::env::var("HARBOURLINE_TRIAL").unwrap_or_else(|_| "1000,0,0".to_owned());
    let numbers = Vec::from_iter(text.split(',').map(|it| it.parse().expect("three numbers")));
    let [spacing, doze] = [numbers[0], numbers[2]].map(Duration::from_micros);
    Trial { spacing, follows_disk: numbers[1] == 1, doze }
});

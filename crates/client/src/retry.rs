//! How long to wait before trying again.

use std::time::Duration;

use rand::RngExt;

const FIRST_DELAY: Duration = Duration::from_millis(10);
/// Short, because it adds to every trade's wait once a node is back.
const LONGEST_DELAY: Duration = Duration::from_millis(250);

pub(crate) struct Backoff {
    next: Duration,
}

impl Default for Backoff {
    fn default() -> Self {
        Self { next: FIRST_DELAY }
    }
}

impl Backoff {
    /// At least as long as the node `asked`, and spread out, so that the calls that one fault has
    /// failed do not all come back together.
    pub async fn wait(&mut self, asked: Option<Duration>) {
        let spread = self.next.mul_f64(rand::rng().random_range(0.5..1.0));
        self.next = (self.next * 2).min(LONGEST_DELAY);
        tokio::time::sleep(asked.unwrap_or_default() + spread).await;
    }
}

//! The bound on callers who have yet to show a certificate.
//!
//! Anybody who can reach the port can be one. So the oldest makes way for the newest: if the newest
//! waited instead, a few thousand idle sockets would keep every member and replica out.

use std::collections::VecDeque;
use std::io;

use tokio::sync::oneshot;

pub struct Handshakes {
    capacity: usize,
    /// Of the latest callers, finished or not. Dropping one ends its handshake.
    latest: VecDeque<oneshot::Sender<()>>,
}

/// It lasts until a whole capacity of others have begun after it.
pub struct Turn(oneshot::Receiver<()>);

impl Handshakes {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, latest: VecDeque::new() }
    }

    pub fn begin(&mut self) -> Turn {
        if self.latest.len() == self.capacity {
            self.latest.pop_front();
        }
        let (kept, turn) = oneshot::channel();
        self.latest.push_back(kept);
        Turn(turn)
    }
}

impl Turn {
    pub async fn run<T>(self, handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        tokio::select! {
            biased;
            done = handshake => done,
            _ = self.0 => Err(io::Error::other("later callers have taken its place")),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test]
    async fn idle_callers_make_way_oldest_first() {
        let mut handshakes = Handshakes::new(2);
        let [oldest, mut idle, member] = [(); 3].map(|()| handshakes.begin());
        assert!(member.run(ready(Ok(()))).await.is_ok());
        assert!(oldest.run(pending::<io::Result<()>>()).await.is_err());
        assert_eq!(idle.0.try_recv(), Err(oneshot::error::TryRecvError::Empty));
    }
}

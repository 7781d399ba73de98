//! Learning where the log really ends. A replica's own idea may be old without its knowing, so it
//! asks the leader, which answers only once a majority has confirmed that it still leads.
//!
//! Questions are numbered. One that was asked after a reader arrived serves that reader, so a
//! thousand that reconnect together cost one.

use std::collections::VecDeque;
use std::time::Duration;

const REPEAT: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Heads {
    wanted: u64,
    asked: u64,
    repeat_at: Duration,
    /// Questions with the index that answered each, until that index has been applied.
    answers: VecDeque<(u64, u64)>,
    reached: u64,
}

impl Heads {
    /// The first question whose answer is sure to cover all that is committed by now.
    pub fn want(&mut self) -> u64 {
        self.wanted = self.asked + 1;
        self.wanted
    }

    fn answered(&self) -> u64 {
        self.answers.back().map_or(self.reached, |(question, _)| *question)
    }

    pub fn next_question(&mut self, now: Duration) -> Option<u64> {
        let is_due = self.wanted > self.asked || now >= self.repeat_at;
        (is_due && self.wanted > self.answered()).then(|| {
            (self.asked, self.repeat_at) = (self.asked + 1, now + REPEAT);
            self.asked
        })
    }

    pub fn answer(&mut self, question: u64, index: u64) {
        if question > self.answered() {
            // A replica that is stuck far behind need remember only the first and the latest.
            self.answers.truncate(63);
            self.answers.push_back((question, index));
        }
    }

    pub fn applied(&mut self, index: u64) {
        while let Some(&(question, _)) = self.answers.front().filter(|answer| answer.1 <= index) {
            self.reached = question;
            self.answers.pop_front();
        }
    }

    /// The last question whose answer this replica has caught up with.
    pub fn reached(&self) -> u64 {
        self.reached
    }
}

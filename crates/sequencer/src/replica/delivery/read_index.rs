//! Learning where the log really ends. A replica's own idea may be old without its knowing, so it
//! asks the leader, which answers only once a majority has confirmed that it still leads.
//!
//! Questions are numbered. One that was asked after a reader arrived serves that reader, so a
//! thousand that reconnect together cost one.

use std::collections::VecDeque;
use std::time::Duration;

use crate::consensus::Head;

const REPEAT: Duration = Duration::from_millis(30);
/// A replica that takes longer to reach an answer is still behind when it does.
const PROMPTLY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ReadIndex {
    wanted: u64,
    asked: u64,
    repeat_at: Duration,
    /// Each is kept until its index has been applied, or its term is over.
    answers: VecDeque<Head>,
    reached: u64,
    /// The question that will show that it has caught up after a snapshot, and when that was wanted.
    behind: Option<(u64, Duration)>,
}

impl ReadIndex {
    /// The first question whose answer is sure to cover all that is committed by now.
    pub fn want(&mut self) -> u64 {
        self.wanted = self.asked + 1;
        self.wanted
    }

    /// It has taken a snapshot, which may end far short of the head.
    pub fn fall_behind(&mut self, now: Duration) {
        self.behind = Some((self.want(), now));
    }

    pub fn is_behind(&self) -> bool {
        self.behind.is_some()
    }

    fn answered(&self) -> u64 {
        self.answers.back().map_or(self.reached, |answer| answer.question)
    }

    pub fn next_question(&mut self, now: Duration) -> Option<u64> {
        let reached = self.behind.take_if(|(question, _)| *question <= self.reached);
        if reached.is_some_and(|(_, since)| now > since + PROMPTLY) {
            self.fall_behind(now);
        }
        let is_due = self.wanted > self.asked || now >= self.repeat_at;
        (is_due && self.wanted > self.answered()).then(|| {
            (self.asked, self.repeat_at) = (self.asked + 1, now + REPEAT);
            self.asked
        })
    }

    pub fn answer(&mut self, answer: Head) {
        if answer.question > self.answered() {
            // A replica that is stuck far behind need remember only the first and the latest.
            self.answers.truncate(63);
            self.answers.push_back(answer);
        }
    }

    /// The log may never reach the index that another term's leader named, so such an answer is
    /// forgotten, and the question is asked again.
    pub fn applied(&mut self, index: u64, term: u64) {
        while let Some(answer) = self.answers.front().filter(|answer| answer.index <= index) {
            self.reached = answer.question;
            self.answers.pop_front();
        }
        self.answers.retain(|answer| answer.term == term);
    }

    /// The last question whose answer this replica has caught up with.
    pub fn reached(&self) -> u64 {
        self.reached
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_question_is_asked_again_if_its_answer_was_never_committed() {
        let mut heads = ReadIndex::default();
        let wanted = heads.want();
        let question = heads.next_question(Duration::ZERO).unwrap();
        heads.answer(Head { question, index: 9, term: 1 });
        heads.applied(5, 1);
        assert_eq!(heads.next_question(REPEAT), None);

        heads.applied(6, 2);
        let question = heads.next_question(REPEAT).expect("the new leader is asked");
        heads.answer(Head { question, index: 6, term: 2 });
        heads.applied(6, 2);
        assert!(heads.reached() >= wanted);
    }
}

//! Asks the leader how far the log has come, and writes nothing to it.
//!
//! **Invariant: an answer is no earlier than anything that was committed before its question was asked.** The leader
//! answers only once it has committed an entry that it made after the question came, so no other had led by then.

use crate::Timestamp;

/// One question is out at a time, and all who ask meanwhile share the next.
#[derive(Default)]
pub(super) struct Questions {
    wanted: u64,
    sent: u64,
    /// On this connection.
    is_out: bool,
    answered: (u64, Timestamp),
}

impl Questions {
    pub fn ask(&mut self) -> u64 {
        self.wanted = self.sent + 1;
        self.wanted
    }

    pub fn answer_to(&self, question: u64) -> Option<Timestamp> {
        (question <= self.answered.0).then_some(self.answered.1)
    }

    pub fn is_due(&self) -> bool {
        !self.is_out && self.answered.0 < self.wanted
    }

    pub fn send(&mut self) -> u64 {
        (self.sent, self.is_out) = (self.wanted, true);
        self.sent
    }

    pub fn note_answer(&mut self, question: u64, time: Timestamp) {
        if question == self.sent {
            (self.answered, self.is_out) = ((question, time), false);
        }
    }

    pub fn note_new_connection(&mut self) {
        self.is_out = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_gets_the_answer_to_a_question_that_was_sent_before_it_asked() {
        let mut questions = Questions::default();
        let (first, sent) = (questions.ask(), questions.send());
        let second = questions.ask();
        assert!(!questions.is_due());
        questions.note_answer(sent, Timestamp(7));
        assert_eq!([first, second].map(|it| questions.answer_to(it)), [Some(Timestamp(7)), None]);

        questions.send();
        questions.note_new_connection();
        assert!(questions.is_due());
        let again = questions.send();
        questions.note_answer(again, Timestamp(9));
        assert_eq!((questions.answer_to(second), questions.is_due()), (Some(Timestamp(9)), false));
    }
}

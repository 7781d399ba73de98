//! The parts of the restart rule whose absence takes too rare a run of luck to show in a storm.

use std::time::Duration;

use stream::Timestamp;

use super::*;

const NOW: Now = Now { monotonic: Duration::ZERO, wall: Timestamp::ZERO };
const LAST: LogId = LogId { term: 1, index: 1 };

/// Replica 0 of three, with the other two played by the test.
struct Subject {
    consensus: Consensus,
    passes: [u64; 3],
    nonce: u64,
}

impl Subject {
    fn started() -> Self {
        let seat = Seat { replica: 0, replica_count: 3 };
        Self { consensus: Consensus::new(seat, 1, LAST, Vec::new(), 0), passes: [0; 3], nonce: 0 }
    }

    fn rejoined(term: u64) -> Self {
        let mut subject = Self::started();
        (0..2).for_each(|_| subject.answer_round(term, LAST));
        subject
    }

    /// The Raft messages that it sends, once its disk has caught up.
    fn settle(&mut self) -> Vec<Call> {
        self.consensus.tick(NOW);
        self.consensus.turn(NOW, Base::default);
        self.consensus.written(NOW, u64::MAX);
        let mut calls = Vec::new();
        for output in self.consensus.take_outputs() {
            let Output::Peer { to, message } = output else { continue };
            self.passes[usize::from(to)] = message.issued;
            match message.body {
                Body::Question { nonce } => self.nonce = nonce,
                Body::Raft { call, .. } => calls.push(call),
                _ => {}
            }
        }
        calls
    }

    fn hear(&mut self, from: u8, shown: u64, body: Body) -> Vec<Call> {
        let message = PeerMessage { shown, issued: 0, wall_clock: NOW.wall, body };
        self.consensus.receive(NOW, from, message, true);
        self.settle()
    }

    fn answer_round(&mut self, term: u64, synced: LogId) {
        self.settle();
        let nonce = self.nonce;
        (1..3).for_each(|peer| _ = self.hear(peer, 0, Body::Answer { nonce, term, synced }));
    }

    fn votes_for(&mut self, shown: u64, term: u64, last: LogId) -> bool {
        let call = Call::Canvass { pre_vote: false, last };
        self.hear(1, shown, Body::Raft { term, call })
            == [Call::Vote { pre_vote: false, granted: true }]
    }
}

#[test]
fn a_replica_counts_itself_as_having_voted_in_the_term_it_adopts() {
    for term in [1, 5] {
        let mut subject = Subject::rejoined(term);
        assert!(!subject.votes_for(subject.passes[1], term, LAST));
        assert!(subject.votes_for(subject.passes[1], term + 1, LAST));
    }
}

#[test]
fn the_floor_comes_from_the_second_round() {
    let (mut subject, floor) = (Subject::started(), LogId { term: 1, index: 2 });
    subject.answer_round(1, LAST);
    assert!(!subject.votes_for(subject.passes[1], 2, floor));
    subject.answer_round(1, floor);
    assert!(!subject.votes_for(subject.passes[1], 2, LAST));
    assert!(subject.votes_for(subject.passes[1], 2, floor));
}

#[test]
fn nothing_counts_that_was_made_before_its_questions_were_answered() {
    let mut subject = Subject::started();
    subject.answer_round(1, LAST);
    let early = subject.passes[1];
    subject.answer_round(1, LAST);
    assert!(!subject.votes_for(early, 2, LAST));
    assert!(subject.votes_for(subject.passes[1], 2, LAST));
}

#[test]
fn nothing_counts_from_a_peers_earlier_run_even_after_a_late_question_of_that_run() {
    let mut subject = Subject::rejoined(1);
    let (earlier_run, later_run) = (Body::Question { nonce: 7 }, Body::Question { nonce: 8 });
    subject.hear(1, 0, earlier_run.clone());
    let earlier_pass = subject.passes[1];
    for question in [later_run, earlier_run] {
        subject.hear(1, 0, question);
        assert!(!subject.votes_for(earlier_pass, 2, LAST));
    }
    assert!(subject.votes_for(subject.passes[1], 2, LAST));
}

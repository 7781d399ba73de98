//! The parts of the restart rule whose absence takes too rare a run of luck to show in a storm.

use std::ops::Range;
use std::time::Duration;

use stream::Timestamp;

use super::*;
use crate::consensus::rollback::survey::Report;
use crate::entry::{Draft, Stamp};

const NOW: Now = Now { monotonic: Duration::ZERO, wall: Timestamp::ZERO };
const LAST: LogId = LogId { term: 1, index: 1 };

fn question(nonce: u64) -> Body {
    Body::Question {
        nonce,
        claim: crate::consensus::rollback::restart::Claim::Never,
        is_halted: false,
        is_halt_confirmed: false,
        loss: None,
        resumed_at: Timestamp::ZERO,
        cold_start: None,
    }
}

/// Replica 0, with the others played by the test.
struct Subject {
    consensus: Consensus,
    passes: [u64; 4],
    nonce: u64,
    /// The last entry that it has handed over as committed.
    committed: LogId,
    is_disk_stuck: bool,
    /// While this is set, messages arrive within one turn.
    is_busy: bool,
    /// Where its peers say that their logs end.
    peers_end: Option<(LogId, rollback::contact::Digest)>,
}

impl Subject {
    fn started() -> Self {
        Self::started_among(3)
    }

    fn started_among(replica_count: u8) -> Self {
        let (seat, mut base) = (Seat { replica: 0, replica_count }, Base::default());
        base.checkpoint.id = LAST;
        let recovered = Recovered {
            seat,
            term: 1,
            base,
            entries: Vec::new(),
            is_intact: true,
            marks: Marks::default(),
            loss: None,
            lost_changes: Default::default(),
            retirement: Retirement::default(),
        };
        let consensus = Consensus::new(recovered, 0);
        Self {
            consensus,
            passes: [0; 4],
            nonce: 0,
            committed: LAST,
            is_disk_stuck: false,
            is_busy: false,
            peers_end: None,
        }
    }

    fn rejoined(term: u64) -> Self {
        let mut subject = Self::started();
        (0..2).for_each(|_| subject.answer_round(term, LAST));
        subject
    }

    /// A peer has synced this entry of the same log.
    fn word_of(&self, synced: LogId) -> Body {
        Body::Synced(synced, self.consensus.digest_at(synced.index))
    }

    fn one_of_four() -> Self {
        let mut subject = Self::started_among(4);
        (0..2).for_each(|_| subject.answer_round(1, LAST));
        subject.is_readmitted();
        subject.consensus.doubt.assure();
        subject
    }

    /// Replica 1 leads `term`, and sends these of the entries of its `branch`.
    fn is_sent_part(&mut self, term: u64, branch: &[Entry], part: Range<usize>, commit: u64) {
        let before = branch[..part.start].last();
        let after = before.map_or(LAST, |entry| entry.id);
        let digest = before.and_then(Entry::stamp).map(rollback::contact::Digest::of);
        let call = Call::Append { after, digest, commit, entries: branch[part].to_vec() };
        self.hear(1, self.passes[1], Body::Raft { term, call });
    }

    /// The Raft messages that it sends, once its disk has caught up.
    fn settle(&mut self) -> Vec<Call> {
        self.consensus.tick(NOW);
        let progress = self.consensus.turn(NOW, Base::default);
        self.committed = progress.committed.last().map_or(self.committed, |entry| entry.id);
        if !self.is_disk_stuck {
            self.consensus.written(NOW, u64::MAX);
        }
        let mut calls = Vec::new();
        for output in self.consensus.take_outputs(Duration::ZERO) {
            let Output::Peer { to, message } = output else { continue };
            self.passes[usize::from(to)] = message.issued;
            match message.body {
                Body::Question { nonce, .. } => self.nonce = nonce,
                Body::Raft { call, .. } => calls.push(call),
                _ => {}
            }
        }
        calls
    }

    fn hear(&mut self, from: u8, shown: u64, body: Body) -> Vec<Call> {
        self.consensus.receive(NOW, from, self.message(from, shown, body), true);
        if self.is_busy { Vec::new() } else { self.settle() }
    }

    fn message(&self, from: u8, shown: u64, body: Body) -> PeerMessage {
        PeerMessage {
            run: from.into(),
            replica_count: self.consensus.seat.replica_count,
            assurance: Assurance::None,
            lapse: None,
            stretch: Default::default(),
            end: self.peers_end,
            is_out_of_touch: false,
            shown,
            issued: 0,
            vector: self.consensus.restart.vector_for(from).into(),
            retirement: Retirement::default(),
            wall_clock: NOW.wall,
            covered_through: NOW.wall,
            latest_note: NOW.wall,
            body,
        }
    }

    fn answer_round(&mut self, term: u64, synced: LogId) {
        self.settle();
        let (nonce, report) =
            (self.nonce, Report { term, synced, is_confirmed: true, ..Report::default() });
        let mut report = Box::new(report);
        report.runs[1..4].copy_from_slice(&[Some(1), Some(2), Some(3)]);
        for peer in self.consensus.seat.others() {
            self.hear(peer, 0, Body::Answer { nonce, report: report.clone() });
        }
        // As after a cold start, so that it needs no witness to vote.
        self.consensus.doubt.raise(term);
    }

    /// Until then it heeds no leader.
    fn is_readmitted(&mut self) {
        if let Some(nonce) = self.consensus.contact.lapse {
            self.hear(1, self.passes[1], Body::Readmitted(nonce));
        }
    }

    /// From replica 1, as the leader of `term`.
    fn is_sent(&mut self, term: u64, id: LogId) {
        self.is_readmitted();
        let entries = vec![Entry { id, data: Default::default() }];
        let call =
            Call::Append { after: LAST, digest: Default::default(), commit: LAST.index, entries };
        self.hear(1, self.passes[1], Body::Raft { term, call });
    }

    fn committed_once_synced(&mut self) -> LogId {
        self.is_disk_stuck = false;
        (0..2).for_each(|_| _ = self.settle());
        self.committed
    }

    fn votes_for(&mut self, shown: u64, term: u64, last: LogId) -> bool {
        let call = Call::Canvass { pre_vote: false, is_invited: false, last };
        let said = self.hear(1, shown, Body::Raft { term, call });
        matches!(said[..], [Call::Vote { pre_vote: false, granted: true, .. }])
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
fn a_term_that_only_the_first_round_reports_is_adopted_too() {
    let mut subject = Subject::started();
    subject.answer_round(5, LAST);
    subject.answer_round(1, LAST);
    assert!(!subject.votes_for(subject.passes[1], 5, LAST));
    assert!(subject.votes_for(subject.passes[1], 6, LAST));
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
    let (earlier_run, later_run) = (question(7), question(8));
    subject.hear(1, 0, earlier_run.clone());
    let earlier_pass = subject.passes[1];
    for question in [later_run, earlier_run] {
        subject.hear(1, 0, question);
        assert!(!subject.votes_for(earlier_pass, 2, LAST));
    }
    assert!(subject.votes_for(subject.passes[1], 2, LAST));
}

const NEXT: LogId = LogId { term: 2, index: 2 };

#[test]
fn a_follower_commits_an_entry_once_it_and_its_leader_have_both_synced_it() {
    let mut subject = Subject::rejoined(1);
    subject.is_sent(2, NEXT);
    assert_eq!(subject.committed_once_synced(), LAST);
    subject.hear(1, subject.passes[1], subject.word_of(NEXT));
    assert_eq!(subject.committed, NEXT);
}

#[test]
fn a_follower_of_four_needs_the_word_of_its_leader_and_of_another_with_the_same_entry() {
    let other = rollback::contact::Digest::of(Stamp { chain: [9; 16], ..Stamp::default() });
    for (agreeing, differing, committed) in [
        (&[1, 2][..], None, NEXT),
        (&[1], None, LAST),
        (&[2, 3], None, LAST),
        (&[1], Some(2), LAST),
    ] {
        let mut subject = Subject::one_of_four();
        subject.is_sent(2, NEXT);
        subject.committed_once_synced();
        let words = Vec::from_iter(agreeing.iter().map(|peer| (*peer, subject.word_of(NEXT))));
        for (peer, word) in
            words.into_iter().chain(differing.map(|it| (it, Body::Synced(NEXT, other))))
        {
            subject.hear(peer, subject.passes[usize::from(peer)], word);
        }
        assert_eq!(subject.committed, committed, "{agreeing:?}");
    }
}

#[test]
fn a_run_that_knows_of_its_successor_ends_no_replica() {
    for (own, known, is_replaced) in [(3, 4, false), (4, 4, true), (0, 4, true)] {
        let mut subject = Subject::rejoined(1);
        let mut refusal = subject.message(1, subject.passes[1], Body::Unheard);
        (refusal.vector.own, refusal.vector.known[1]) = (own, known);
        for monotonic in (0..2000).step_by(100).map(Duration::from_millis) {
            subject.consensus.receive(Now { monotonic, ..NOW }, 1, refusal.clone(), true);
        }
        assert_eq!(subject.consensus.is_replaced, is_replaced, "incarnation {own} of {known}");
    }
}

#[test]
fn a_leaders_word_is_void_once_it_has_asked_for_a_floor() {
    for (has_restarted, committed) in [(false, NEXT), (true, LAST)] {
        let mut subject = Subject::rejoined(1);
        subject.is_disk_stuck = true;
        subject.is_sent(2, NEXT);
        let pass = subject.passes[1];
        subject.hear(1, pass, subject.word_of(NEXT));
        assert_eq!(subject.committed, LAST);
        if has_restarted {
            subject.hear(1, 0, question(7));
            subject.hear(1, pass, subject.word_of(NEXT));
        }
        assert_eq!(subject.committed_once_synced(), committed);
    }
}

#[test]
fn a_leaders_word_commits_nothing_of_another_term() {
    // The entry is an earlier leader's, or has come from a later one.
    for (term, synced) in [(3, LogId { term: 3, index: 3 }), (4, NEXT)] {
        let mut subject = Subject::rejoined(1);
        subject.is_readmitted();
        subject.hear(1, subject.passes[1], subject.word_of(synced));
        subject.is_sent(term, NEXT);
        assert_eq!(subject.committed_once_synced(), LAST);
    }
}

#[test]
fn an_answer_about_the_head_commits_nothing() {
    let mut subject = Subject::rejoined(1);
    subject.is_disk_stuck = true;
    subject.is_sent(2, NEXT);
    let context = [subject.consensus.restart.run(), 1].map(u64::to_le_bytes).concat().into();
    let call = Call::Head { index: NEXT.index, context };
    subject.hear(1, subject.passes[1], Body::Raft { term: 2, call });
    assert_eq!(subject.committed_once_synced(), LAST);
}

/// It has an entry that replica 1 made at `at` and never committed. Returns the stamp of one made at `again_at`.
fn holds_an_entry_that_was_made_twice(at: u64, again_at: u64) -> (Subject, Stamp) {
    let previous = Stamp::default().in_new_epoch(lineage::epoch_id(0, 1));
    let [(_, data), (again, _)] =
        [at, again_at].map(|at| Draft::new(previous, Timestamp(at)).finish(false));
    let mut subject = Subject::rejoined(1);
    subject.is_readmitted();
    subject.consensus.doubt.assure();
    let entries = vec![Entry { id: NEXT, data: data.into() }];
    let call = Call::Append { after: LAST, digest: None, commit: LAST.index, entries };
    subject.hear(1, subject.passes[1], Body::Raft { term: 2, call });
    (subject, again)
}

/// Bug 137.
#[test]
fn a_snapshot_takes_the_place_of_another_entry_with_its_id() {
    let (mut subject, stamp) = holds_an_entry_that_was_made_twice(20, 10);
    let base = Base { checkpoint: Checkpoint { id: NEXT, stamp }, ..Base::default() };
    let (context, request) = Default::default();
    let heartbeat =
        Call::Heartbeat { commit: 0, acknowledged: None, context, request, committed: NEXT };
    for call in [heartbeat, Call::Snapshot(base.into())] {
        subject.hear(2, subject.passes[2], Body::Raft { term: 3, call });
    }
    assert_eq!(subject.consensus.last_stamp().position, stamp.position);
}

/// Bug 137.
#[test]
fn a_follower_whose_last_entry_a_witness_refutes_neither_ends_nor_campaigns() {
    let (mut subject, stamp) = holds_an_entry_that_was_made_twice(20, 10);
    assert!(subject.consensus.may_campaign());
    subject.consensus.hold_against(stamp.position);
    assert!(subject.consensus.check_may_run().is_ok() && !subject.consensus.may_campaign());
}

#[test]
fn one_of_four_does_not_vote_twice_in_a_term_even_for_the_same_candidate() {
    let mut subject = Subject::started_among(4);
    (0..2).for_each(|_| subject.answer_round(1, LAST));
    assert!(subject.votes_for(subject.passes[1], 2, LAST));
    assert!(!subject.votes_for(subject.passes[1], 2, LAST));
    assert!(subject.votes_for(subject.passes[1], 3, LAST));
}

/// It has been put back to before it took the later leader's entry at that index.
#[test]
fn a_heartbeat_commits_no_other_entry_than_the_one_that_was_acknowledged() {
    let (mut subject, _) = holds_an_entry_that_was_made_twice(20, 10);
    let acknowledged = Some((LogId { term: 3, ..NEXT }, subject.consensus.digest_at(LAST.index)));
    let (context, request) = Default::default();
    let call =
        Call::Heartbeat { commit: NEXT.index, acknowledged, context, request, committed: LAST };
    subject.hear(2, subject.passes[2], Body::Raft { term: 3, call });
    assert_eq!(subject.committed_once_synced(), LAST);
    assert!(subject.consensus.unanswered().is_some(), "it goes through the restart rule");
}

/// Replica 1 has made these two entries after `LAST`, in term 2, beginning at this time.
fn branch(at: u64) -> [Entry; 2] {
    let mut previous = Stamp::default().in_new_epoch(lineage::epoch_id(0, 1));
    [2, 3].map(|index| {
        let (stamp, data) = Draft::new(previous, Timestamp(at)).finish(false);
        previous = stamp;
        Entry { id: LogId { term: 2, index }, data: data.into() }
    })
}

#[test]
fn appends_of_two_branches_that_arrive_in_one_turn_are_not_joined() {
    for part in [0..2, 1..2] {
        let mut subject = Subject { is_busy: true, ..Subject::one_of_four() };
        subject.is_sent_part(2, &branch(10), 0..1, LAST.index);
        subject.is_sent_part(2, &branch(20), part, LAST.index);
        subject.settle();
        assert!(subject.consensus.entries_after(0).eq(&branch(10)[..1]));
    }
}

#[test]
fn an_entry_that_was_overwritten_in_this_turn_is_no_evidence_of_a_fork() {
    let mut subject = Subject::one_of_four();
    subject.is_sent_part(2, &branch(10), 0..1, LAST.index);
    subject.is_sent_part(3, &branch(20), 0..0, LAST.index);
    subject.is_busy = true;
    subject.is_sent_part(3, &branch(20), 0..1, NEXT.index);
    subject.is_sent_part(3, &branch(20), 1..2, NEXT.index);
    subject.settle();
    assert!(subject.consensus.check_may_run().is_ok());
    assert!(subject.consensus.entries_after(0).eq(&branch(20)));
}

#[test]
fn a_replica_that_the_prefix_rule_would_not_elect_begins_no_new_term() {
    let mut subject = Subject::one_of_four();
    subject.is_sent_part(2, &branch(10), 0..2, LAST.index);
    subject.consensus.node.campaign().unwrap();
    for (voter, at, term) in [(1, 20, 2), (2, 20, 2), (3, 10, 3)] {
        subject.peers_end =
            branch(at)[0].stamp().map(|it| (NEXT, rollback::contact::Digest::of(it)));
        let call = Call::Vote { pre_vote: true, granted: true, lease: Default::default() };
        subject.hear(voter, subject.passes[usize::from(voter)], Body::Raft { term: 3, call });
        assert_eq!(subject.consensus.term(), term);
    }
}

//! A mediator gives the same verdicts whether it reads votes early, late, or many at a time.

use std::ops::Range;

use harbourline_simulator::stage::{Stage, keys, trade};
use mediator::Mediator;
use stream::{Batch, Delivery, MemberId, Position, Premise, Preview, Submission, Timestamp};

const OLD: [u8; 8] = [1; 8];
const NEW: [u8; 8] = [2; 8];

fn deliveries(stage: &Stage, entries: Range<usize>) -> Vec<Delivery> {
    let sequenced = stage.log[entries].iter();
    let delivered = sequenced
        .filter_map(|it| it.submission.delivery_to(MemberId::MEDIATOR, it.sender, it.timestamp));
    delivered.collect()
}

fn batch(stage: &Stage, epoch: [u8; 8], entries: Range<usize>) -> Batch {
    let offset = stage.log[entries.end - 1].timestamp;
    let through = Position { offset, epoch, ..Position::default() };
    Batch { deliveries: deliveries(stage, entries), through }
}

fn preview(stage: &Stage, epoch: [u8; 8], entry: usize) -> Preview {
    let [after, through] = [entry - 1, entry].map(|it| stage.log[it].timestamp);
    Preview { epoch, after, through, deliveries: deliveries(stage, entry..entry + 1) }
}

fn mediator(stage: &Stage) -> Mediator {
    let keychain = stage.keyring(MemberId::MEDIATOR).keychain().clone();
    let mut mediator = Mediator::new(keychain, keys(MemberId::GOVERNANCE).public());
    mediator.on_head(Timestamp::ZERO);
    mediator
}

/// A log that ends in a request, its votes and its verdict.
struct Trade {
    stage: Stage,
    request: usize,
    votes: Range<usize>,
    verdict: Submission,
}

impl Trade {
    fn new() -> Self {
        let mut stage = Stage::default();
        stage.fund("a", "100 EUR");
        let request = stage.log.len();
        stage.submit(&trade("a/t1", "a pays a 1 EUR")).expect("the node takes it");
        let (votes, verdict) =
            (request + 1..stage.log.len() - 1, stage.log.last().expect("it has a verdict"));
        assert!(votes.len() >= 2 && verdict.sender == MemberId::MEDIATOR);
        Self { request, votes, verdict: verdict.submission.clone(), stage }
    }

    /// It has read everything before the request.
    fn mediator(&self) -> Mediator {
        let mut mediator = mediator(&self.stage);
        mediator.on_batch(&batch(&self.stage, OLD, 0..self.request)).expect("it has its keys");
        mediator
    }

    fn show_votes(&self, mediator: &mut Mediator) {
        self.votes.clone().for_each(|vote| mediator.on_preview(&preview(&self.stage, OLD, vote)));
    }

    fn show_request(&self, mediator: &mut Mediator) {
        mediator
            .on_batch(&batch(&self.stage, OLD, self.request..self.votes.start))
            .expect("it has its keys");
    }
}

#[test]
fn an_early_verdict_waits_for_its_request_and_is_made_again_only_under_another_leader() {
    let trade = Trade::new();
    let timestamp = trade.stage.log[trade.votes.end - 1].timestamp;
    for (epoch, again) in [(OLD, vec![]), (NEW, vec![trade.verdict.clone()])] {
        let mut mediator = trade.mediator();
        trade.show_votes(&mut mediator);
        assert_eq!(mediator.early_verdicts(), []);
        trade.show_request(&mut mediator);
        let premise = Premise { epoch: OLD, timestamp };
        assert_eq!(mediator.early_verdicts(), [(premise, trade.verdict.clone())]);
        assert_eq!(mediator.early_verdicts(), []);
        assert_eq!(mediator.on_batch(&batch(&trade.stage, epoch, trade.votes.clone())), Ok(again));
    }
}

#[test]
fn previews_that_may_have_missed_a_vote_or_are_of_another_leader_decide_nothing() {
    let trade = Trade::new();
    let gap = |preview: &mut Preview| preview.after.0 += 1;
    let other_leader = |preview: &mut Preview| preview.epoch = NEW;
    for spoil in [gap, other_leader] {
        for spoilt in trade.votes.clone() {
            let mut mediator = trade.mediator();
            trade.show_request(&mut mediator);
            for vote in trade.votes.clone() {
                let mut preview = preview(&trade.stage, OLD, vote);
                (vote == spoilt).then(|| spoil(&mut preview));
                mediator.on_preview(&preview);
            }
            assert_eq!(mediator.early_verdicts(), []);
            let late = mediator.on_batch(&batch(&trade.stage, OLD, trade.votes.clone()));
            assert_eq!(late, Ok(vec![trade.verdict.clone()]));
        }
    }
}

#[test]
fn a_vote_that_no_preview_would_hold_does_not_count() {
    let trade = Trade::new();
    let mut mediator = trade.mediator();
    trade.show_request(&mut mediator);
    let mut votes = batch(&trade.stage, OLD, trade.votes.clone());
    votes.deliveries.iter_mut().for_each(|it| it.recipients.push(MemberId::FIRST_PARTICIPANT));
    assert_eq!(mediator.on_batch(&votes), Ok(vec![]));
}

#[test]
fn a_batch_that_is_split_over_threads_gives_the_same_verdicts_across_a_rotation() {
    let mut stage = Stage::default();
    stage.fund("a", "250 EUR");
    for number in 0..300 {
        if number == 150 {
            stage.rotate_keys("mediator");
        }
        stage.submit(&trade(&format!("a/t{number}"), "a pays a 1 EUR")).unwrap();
    }
    let whole = batch(&stage, OLD, 0..stage.log.len());
    let sequenced = stage.log.iter().filter(|it| it.sender == MemberId::MEDIATOR);
    let one_by_one = Vec::from_iter(sequenced.map(|it| it.submission.clone()));
    assert!(one_by_one.len() > 300);
    assert_eq!(mediator(&stage).on_batch(&whole), Ok(one_by_one));
}

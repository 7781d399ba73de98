//! A mediator that knows how far the log has come decides only what can still be sequenced.

use harbourline_simulator::stage::{Stage, keys, trade};
use mediator::Mediator;
use stream::{Batch, MemberId, Position, Timestamp};

#[test]
fn a_lagging_mediator_passes_over_exactly_the_requests_that_have_timed_out() {
    let mut stage = Stage::default();
    stage.fund("a", "100 EUR");
    let began = stage.now();
    stage.submit(&trade("a/t1", "a pays a 1 EUR")).unwrap();
    let deadline = stage.registry.roster.deadline(Timestamp(began.0 + 1));
    let deliveries = (stage.log.iter())
        .filter_map(|it| it.submission.delivery_to(MemberId::MEDIATOR, it.sender, it.timestamp));
    let through = Position { offset: stage.now(), ..Position::default() };
    let batch = Batch { deliveries: deliveries.collect(), through };

    let verdicts = [Timestamp(deadline.0 - 1), deadline].map(|log_time| {
        let mut mediator =
            Mediator::new(keys(MemberId::MEDIATOR), keys(MemberId::GOVERNANCE).public());
        mediator.on_head(Timestamp::ZERO);
        mediator.on_log_time(log_time);
        mediator.on_batch(&batch).unwrap()
    });
    assert_eq!(verdicts, [vec![stage.log.last().unwrap().submission.clone()], vec![]]);
}

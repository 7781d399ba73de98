//! No backup holds the log back for a mediator, so it must do without what has been pruned.

use crate::business::{Business, Objects, consortium};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mediator_that_the_log_has_left_behind_starts_afresh_and_decides() {
    let business = Business::open(Objects::Directory, consortium()).await;
    let nodes = &business.test.nodes;
    nodes.pause("mediator-0").unwrap();
    // Or its share of the log would simply wait in its socket.
    for sequencer in ["sequencer-0", "sequencer-1", "sequencer-2"] {
        nodes.kill(sequencer).unwrap();
        business.test.bring_up(sequencer).await;
    }
    business.outrun_the_sequencers_memory().await;
    let missed = business.more_commits(10).await;
    business.pruned_past(missed).await;

    nodes.resume("mediator-0").unwrap();
    let has_caught_up = |health: &shell::Health| health.ready && health.offset > missed.0;
    business.health_when("mediator-0", "it has caught up", has_caught_up).await;
    assert_eq!(business.times_logged("mediator-0", "starting afresh"), 1);
    nodes.kill("mediator-1").unwrap();
    business.close().await;
}

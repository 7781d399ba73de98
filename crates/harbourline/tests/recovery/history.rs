//! Old history goes, and gives its space back. Outcomes, holdings and backups stay right.

use std::num::NonZero;
use std::time::Duration;

use client::{Client, Holdings, Order, ReadAt};
use cluster::Consortium;
use futures::{StreamExt, TryStreamExt};
use ledger::{
    Code, Contract, Coordination, Instruction, Leg, MAX_LEGS, MAX_MEMO_BYTES, Offset, Outcome,
    Problem, TradeState, Update,
};
use rand::distr::{Alphanumeric, SampleString};
use tokio::time::timeout;

use crate::business::consortium;
use crate::disks::{bytes_in, wipe};
use crate::support::trading::{balance, commit, fund, leg, party, trade, trust};
use crate::support::{PATIENCE, TestCluster, eventually};

async fn forgetful_market(history_seconds: u32) -> TestCluster {
    let history_seconds = NonZero::new(history_seconds).unwrap();
    let test = TestCluster::start_with(&Consortium { history_seconds, ..consortium() }).await;
    fund(test.cluster(), "bank-a", "EUR", 1_000_000).await;
    trust(test.cluster(), "bank-c", "bank-a", &["EUR"]).await;
    test
}

async fn decide(client: &Client, order: impl Into<Order>) -> Result<Update, Code> {
    let status = timeout(PATIENCE, client.settle(order)).await.unwrap();
    match status.map_err(|problem| problem.code)?.state {
        TradeState::Decided(update) => Ok(update),
        state => panic!("not decided: {state:?}"),
    }
}

/// Waits until the party's node has pruned an update at `offset` or later, and says how far it has.
async fn pruned(client: &Client, name: &str, offset: Offset) -> Offset {
    eventually("the updates are pruned", async || {
        let problem = client.follow(&party(name), Offset(offset.0 - 1)).next().await?.err()?;
        assert_eq!(problem.code, Code::HistoryPruned);
        problem.earliest_offset
    })
    .await
}

async fn contracts(client: &Client, name: &str, at: ReadAt) -> Result<Vec<Contract>, Problem> {
    let pages = client.contracts(&Holdings::of(&party(name)).at(at), 100);
    pages.map_ok(|page| page.contracts).try_concat().await
}

fn bare(update: &Update) -> Update {
    let (legs, consumed, created) = Default::default();
    Update { legs, consumed, created, is_pruned: true, ..update.clone() }
}

#[tokio::test]
async fn pruned_history_is_refused_by_name_and_outcomes_and_holdings_outlive_it_and_the_disk() {
    let test = forgetful_market(1).await;
    let client = test.client("bank-a").await;
    let pay = |id: &str, amount| trade("bank-a", id, vec![leg("bank-a", "bank-c", "EUR", amount)]);
    let paid = decide(&client, pay("paid", 100)).await.unwrap();
    let unpaid = decide(&client, pay("unpaid", 1 << 60)).await.unwrap();
    assert_eq!(paid.outcome, Outcome::Committed);
    assert_eq!(unpaid.outcome, Outcome::Aborted(Code::InsufficientFunds));
    let held = contracts(&client, "bank-a", ReadAt::Latest).await.unwrap();
    assert_eq!(pruned(&client, "bank-a", unpaid.offset).await, unpaid.offset);

    for loses_its_disk in [false, true] {
        if loses_its_disk {
            let node = test.cluster().node("bank-a").unwrap();
            let now = client.offset().await.unwrap();
            trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
            let backed_up = async || shell::health::probe(&node.health).await.ok();
            eventually("a backup", async || backed_up().await.filter(|it| it.backed_up > now.0))
                .await;
            test.nodes.kill("bank-a").unwrap();
            wipe(&test.cluster().data_dir("bank-a"));
            test.bring_up("bank-a").await;
        }
        let client = test.client("bank-a").await;
        assert_eq!(decide(&client, pay("paid", 100)).await, Ok(bare(&paid)));
        assert_eq!(decide(&client, pay("unpaid", 1 << 60)).await, Ok(bare(&unpaid)));
        assert_eq!(decide(&client, pay("paid", 101)).await, Err(Code::IdConflict));

        let too_old = contracts(&client, "bank-a", ReadAt::Exactly(paid.offset)).await.unwrap_err();
        assert_eq!(too_old.code, Code::HistoryPruned);
        assert!(too_old.earliest_offset >= Some(unpaid.offset));
        assert_eq!(contracts(&client, "bank-a", ReadAt::Latest).await.unwrap(), held);
        let mut stream = client.follow(&party("bank-a"), unpaid.offset);
        assert_eq!(stream.next().await.unwrap().unwrap().updates, []);
    }

    let rest = commit(test.cluster(), pay("rest", 999_900)).await;
    assert_eq!(balance(test.cluster(), "bank-c", "EUR", rest.offset).await, 1_000_000);
}

#[tokio::test]
async fn a_pruned_instruction_is_still_told_from_other_legs_under_its_id() {
    let test = forgetful_market(1).await;
    let (payer, payee) = (test.client("bank-a").await, test.client("bank-c").await);
    let side = |name: &str, id: &str, amount| {
        let order = trade("bank-a", id, vec![leg("bank-a", "bank-c", "EUR", amount)]);
        Instruction { party: party(name), key: order.key, legs: order.legs, sides: None }
    };
    let mut outcomes = Vec::new();
    for (id, amount) in [("paid", 100), ("unpaid", 1 << 60)] {
        let sides = [party("bank-a"), party("bank-c")].into();
        let coordination = Coordination { key: side("bank-a", id, amount).key, sides };
        let expires_at = payer.offset().await.unwrap().plus(Duration::from_secs(10));
        let orders: [(_, Order); 3] = [
            (&payee, side("bank-c", id, amount).into()),
            (&payer, side("bank-a", id, amount).into()),
            (&payer, coordination.into()),
        ];
        let calls =
            orders.iter().map(|(client, order)| client.settle_with_expiry(order, expires_at));
        futures::future::try_join_all(calls).await.unwrap();
        let update = decide(&payee, side("bank-c", id, amount)).await;
        outcomes.push((id, amount, update.unwrap()));
    }
    assert!(
        outcomes[0].2.outcome == Outcome::Committed && outcomes[1].2.outcome != Outcome::Committed
    );
    pruned(&payee, "bank-c", outcomes[1].2.offset).await;
    let disk = test.cluster().data_dir("bank-c");
    eventually("the instruction has lapsed and is gone", async || {
        let mut is_filed = false;
        let store = participant_node::inspect(&disk).ok()?;
        store.for_each_row(|(key, _)| is_filed |= key[0] == b'i').ok()?;
        (!is_filed).then_some(())
    })
    .await;

    for (id, amount, update) in outcomes {
        assert_eq!(decide(&payee, side("bank-c", id, amount)).await, Ok(bare(&update)));
        assert_eq!(decide(&payee, side("bank-c", id, amount + 1)).await, Err(Code::IdConflict));
    }
}

#[tokio::test]
async fn an_instruction_that_can_no_longer_be_compared_is_not_advised_to_take_a_new_id() {
    let test = forgetful_market(1).await;
    let paid = trade("bank-a", "paid", vec![leg("bank-a", "bank-c", "EUR", 100)]);
    let client = test.client("bank-c").await;
    pruned(&client, "bank-c", commit(test.cluster(), paid.clone()).await.offset).await;
    let side = Instruction { party: party("bank-c"), key: paid.key, legs: paid.legs, sides: None };
    assert_eq!(decide(&client, side.clone()).await.unwrap().outcome, ledger::Outcome::Committed);
    let other = Instruction { legs: vec![leg("bank-a", "bank-c", "EUR", 101)], ..side };
    let problem = client.settle(other).await.unwrap_err();
    assert_eq!(problem.code, Code::IdConflict);
    assert!(problem.message.contains("Ask for its outcome"), "{problem}");
}

#[tokio::test]
async fn the_disk_and_the_backups_shrink_once_history_has_gone() {
    const TRADES: usize = 160;
    const WRITTEN_BYTES: u64 = (TRADES * MAX_LEGS * MAX_MEMO_BYTES) as u64;
    let test = forgetful_market(4).await;
    let mut last = Offset::ZERO;
    for number in 0..TRADES {
        let legs = (0..MAX_LEGS).map(|_| {
            let memo = Alphanumeric.sample_string(&mut rand::rng(), MAX_MEMO_BYTES);
            Leg { memo: memo.try_into().unwrap(), ..leg("bank-a", "bank-c", "EUR", 1) }
        });
        let payment = trade("bank-a", &format!("wordy-{number}"), legs.collect());
        last = commit(test.cluster(), payment).await.offset;
    }
    pruned(&test.client("bank-c").await, "bank-c", last).await;

    // Three nodes were sent every memo, and each has backed it up.
    let disk = test.cluster().data_dir("bank-c");
    let backups = test.cluster().objects_dir().join("backups");
    let has_shrunk = |folder, most_bytes| (bytes_in(folder) < most_bytes).then_some(());
    eventually("the disk shrinks", async || has_shrunk(&disk, WRITTEN_BYTES / 2)).await;
    eventually("three nodes' backups shrink", async || has_shrunk(&backups, WRITTEN_BYTES)).await;
    let bought = (TRADES * MAX_LEGS) as u64;
    assert_eq!(balance(test.cluster(), "bank-c", "EUR", last).await, bought);
}

/// Its node comes back with more than its history to catch up on, and the client is not the first to know.
#[tokio::test]
async fn a_node_that_was_away_keeps_what_its_clients_have_had_no_chance_to_read() {
    let test = forgetful_market(2).await;
    let client = test.client("bank-a").await;
    let paid =
        commit(test.cluster(), trade("bank-a", "paid", vec![leg("bank-a", "bank-c", "EUR", 1)]));
    let paid = paid.await;
    test.nodes.kill("bank-a").unwrap();
    let other = test.client("bank-c").await;
    let after_s = |offset: Offset, seconds| offset.plus(Duration::from_secs(seconds));
    let much_later = async || other.offset().await.ok().filter(|it| *it > after_s(paid.offset, 4));
    eventually("the history has passed", much_later).await;
    test.bring_up("bank-a").await;
    // Bug 495. It has caught up on its disk, and goes away again.
    let has_caught_up =
        async || client.offset().await.ok().filter(|it| *it > after_s(paid.offset, 4));
    eventually("it has caught up", has_caught_up).await;
    test.nodes.stop("bank-a").await.unwrap();
    test.bring_up("bank-a").await;
    // By then it has swept at least once.
    let back_at = other.offset().await.unwrap();
    eventually("a second has passed", async || {
        other.offset().await.ok().filter(|it| *it > after_s(back_at, 1))
    })
    .await;
    let mut stream = client.follow(&party("bank-a"), Offset(paid.offset.0 - 1));
    assert_eq!(stream.next().await.unwrap().unwrap().updates[0].offset, paid.offset);
    drop(stream);
    pruned(&client, "bank-a", paid.offset).await;
}

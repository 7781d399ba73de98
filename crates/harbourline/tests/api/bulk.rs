//! Calls that the library sends together are answered as if each had been made alone.

use std::time::Duration;

use client::{Client, Prepared, Standing, Wait};
use cluster::{ClusterError, Supervisor};
use futures::StreamExt;
use ledger::{Controls, Coordination, Instruction, Problem, Term, TradeStatus};

use crate::helpers::*;

fn side(of: &str, id: &str, term: Term) -> Prepared {
    let legs = vec![leg("bank-a", "bank-b", "EUR", 1)];
    let side = Instruction { party: party(of), key: key("bank-a", id), legs, sides: None };
    Prepared::instruction(&side, term, Controls::default(), Wait::No).unwrap()
}

fn coordination(id: &str, term: Term) -> Prepared {
    let sides = [party("bank-a"), party("bank-b")].into();
    let coordination = Coordination { key: key("bank-a", id), sides };
    Prepared::coordination(&coordination, term, Controls::default(), Wait::ForOutcome)
}

/// In the order of the calls, each of which must have just one.
async fn answers(client: &Client, calls: Vec<Prepared>) -> Vec<Result<TradeStatus, Problem>> {
    let count = calls.len();
    let mut answers = in_time(client.send_all(calls).concat()).await;
    answers.sort_by_key(|(place, _)| *place);
    assert!(answers.iter().map(|(place, _)| *place).eq(0..count));
    let status = |it| if let Standing::Trade(status) = it { status } else { panic!("{it:?}") };
    answers.into_iter().map(|(_, answer)| answer.map(status)).collect()
}

/// Repeats the list while any of it can be helped by that.
async fn final_answers(client: &Client, calls: &[Prepared]) -> Vec<Result<TradeStatus, Problem>> {
    let is_final = |it: &Result<_, Problem>| !it.as_ref().is_err_and(Problem::retryable);
    let send =
        async || Some(answers(client, calls.to_vec()).await).filter(|it| it.iter().all(is_final));
    eventually("all are answered", send).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_call_of_a_long_list_gets_its_own_answer_on_any_number_of_connections() {
    let test = market().await;
    let (payer, payee) = (test.client("bank-a").await, test.client("bank-b").await);
    let term = Term::SettleBy(payer.now().await.unwrap().plus(10 * PATIENCE));
    let ids = Vec::from_iter((0..1100).map(|number| format!("t{number}")));
    let theirs = Vec::from_iter(ids.iter().map(|id| side("bank-b", id, term)));
    assert!(final_answers(&payee, &theirs).await.iter().all(Result::is_ok));

    let own = ids.iter().flat_map(|id| [side("bank-a", id, term), coordination(id, term)]);
    let calls = Vec::from_iter(own.chain([side("bank-b", "not-its-own", term)]));
    let mut answers = final_answers(&payer.with_connections(3), &calls).await;
    assert!(!answers.pop().unwrap().unwrap_err().retryable());
    let updates = Vec::from_iter(answers.into_iter().skip(1).step_by(2).map(committed));
    assert!(updates.iter().map(|it| it.trade_id.as_str()).eq(&ids));
    let last = updates.iter().map(|it| it.offset).max().unwrap();
    assert_eq!(balance(test.cluster(), "bank-b", "EUR", last).await, 1100);
}

#[tokio::test]
async fn a_call_that_waits_holds_up_no_other_and_its_timeout_leaves_it_open() {
    let test = market().await;
    let client = test.client("bank-a").await;
    let term = Term::SettleBy(client.now().await.unwrap().plus(10 * PATIENCE));
    let calls = [coordination("endless", term), side("bank-a", "other", term)];
    eventually("the other is answered first", async || {
        let first = client.send_all(calls.clone()).next().await?;
        matches!(first[..], [(1, Ok(_))]).then_some(())
    })
    .await;
    let impatient = client.with_timeout(Duration::from_millis(300));
    let problem = answers(&impatient, calls.to_vec()).await.remove(0).unwrap_err();
    assert!(problem.code == Code::Unavailable && problem.message.contains("endless"), "{problem}");
}

#[tokio::test]
async fn a_list_moves_over_from_a_replica_that_is_dead_or_frozen() {
    type Fault = fn(&Supervisor, &str) -> Result<(), ClusterError>;
    for fault in [Supervisor::kill as Fault, Supervisor::pause] {
        let test = market_with_a_twin().await;
        let (client, twin) = (test.client("bank-a").await, only_replica(&test, 1));
        let term = Term::SettleBy(client.now().await.unwrap().plus(10 * PATIENCE));
        let list = |ids: [&str; 2]| Vec::from(ids.map(|id| side("bank-a", id, term)));
        final_answers(&client, &list(["a", "b"])).await;
        final_answers(&Client::connect(&twin).await.unwrap(), &list(["a", "b"])).await;
        fault(&test.nodes, "bank-a").unwrap();
        for answer in answers(&client, list(["a", "b"])).await {
            assert_eq!(answer.unwrap().state, TradeState::Pending);
        }
    }
}

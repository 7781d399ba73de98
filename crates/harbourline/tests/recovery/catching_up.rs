//! A node that is behind answers nobody, however early it is asked.

use client::Holdings;
use ledger::{Leg, LegKind};
use tokio::time::timeout;

use crate::disks::{copy, wipe};
use crate::support::trading::{commit, fund, leg, party, trade};
use crate::support::{PATIENCE, TestCluster};

const NODE: &str = "bank-a";
/// With these memos they are 4 MiB of log, which takes many batches to read again.
const TRADES: u64 = 64;
const LEGS: u64 = 16;
const AMOUNT: u64 = 50;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_answer_from_an_old_disk_shows_all_that_had_committed() {
    let test = TestCluster::start().await;
    let (disk, old) = (test.cluster().data_dir(NODE), test.dir().join("old-disk"));
    let mut last = fund(test.cluster(), NODE, "EUR", 1).await;
    test.nodes.kill(NODE).unwrap();
    copy(&disk, &old);
    test.bring_up(NODE).await;

    let bulky = Leg {
        kind: LegKind::Issue { contracts: AMOUNT as u32 },
        memo: "x".repeat(4096).try_into().unwrap(),
        ..leg("central-bank", NODE, "EUR", AMOUNT)
    };
    for number in 0..TRADES {
        let legs = vec![bulky.clone(); LEGS as usize];
        last = commit(test.cluster(), trade("central-bank", &format!("t{number}"), legs)).await;
    }
    test.nodes.kill(NODE).unwrap();
    wipe(&disk);
    copy(&old, &disk);

    // It names no offset, and asks without a pause, so that the node alone decides when to answer.
    let (client, holdings) = (test.client(NODE).await, Holdings::of(&party(NODE)));
    test.nodes.start_node(NODE).unwrap();
    let first_answer = async {
        loop {
            match client.balances(&holdings).await {
                Ok(answer) => return answer,
                Err(problem) => assert!(problem.retryable(), "{problem}"),
            }
        }
    };
    let answer = timeout(PATIENCE, first_answer).await.unwrap();
    assert!(
        answer.offset >= last.offset,
        "it answered at {}, before {}",
        answer.offset,
        last.offset
    );
    assert_eq!(answer.value[0].amount, 1 + TRADES * LEGS * AMOUNT);
}

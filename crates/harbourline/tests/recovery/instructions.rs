//! Instructions that no client attends to settle by themselves, once each, whatever befalls their nodes.

use std::time::Duration;

use client::{Show, Wait};
use cluster::Consortium;
use ledger::{
    Coordination, Instruction, InstructionState, InstructionStatus, Leg, LegKind, Obstacle, Term,
};

use crate::business::{Business, Objects};
use crate::disks::wipe;
use crate::support::trading::{balance, commit, fund, leg, party, trade};
use crate::support::{self, eventually};

const COUNT: u64 = 40;
const PRICE: u64 = 10;

/// Through a connection of its own each time, so that no client is there in between.
async fn until(business: &Business, of: &str, is_so: impl Fn(&[InstructionStatus]) -> bool) {
    let look = async || {
        let listed =
            business.test.client(of).await.instructions(&party(of), Show::All).await.ok()?;
        (listed.value.len() == COUNT as usize && is_so(&listed.value)).then_some(())
    };
    eventually(&format!("the instructions of {of} get there"), look).await;
}

fn settled(instructions: &[InstructionStatus]) -> u64 {
    instructions.iter().filter(|it| it.state == InstructionState::Settled).count() as u64
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn instructions_settle_once_each_across_wipes_and_twins_when_funds_and_nodes_arrive() {
    let mut participants = support::participants();
    participants.iter_mut().find(|it| it.name == "bank-c").unwrap().replicas = 2;
    let consortium =
        support::eager(Consortium::local(3, participants, support::instruments()).unwrap());
    let business = Business::open(Objects::Directory, consortium).await;
    let (test, cluster) = (&business.test, business.cluster());
    let twins = Vec::from_iter(cluster.replicas_of("bank-c").map(|node| node.name.as_str()));

    let coordinator = test.client("registrar").await;
    let term = Term::SettleBy(coordinator.now().await.unwrap().plus(Duration::from_secs(3600)));
    let sides = ["bank-c", "pension-fund"];
    let clients = [test.client(sides[0]).await, test.client(sides[1]).await];
    for number in 0..COUNT {
        let legs = vec![leg("bank-c", "pension-fund", "EUR", PRICE)];
        let order = trade("registrar", &format!("t{number}"), legs);
        for (side, client) in sides.into_iter().zip(&clients) {
            let (key, legs) = (order.key.clone(), order.legs.clone());
            let side = Instruction { party: party(side), key, legs, sides: None };
            client.instruct(&side, term, Wait::No).await.unwrap();
        }
        let coordination = Coordination { key: order.key, sides: sides.map(party).into() };
        coordinator.coordinate(&coordination, term, Wait::No).await.unwrap();
    }
    drop((coordinator, clients));

    // From here on, only backups remember the instructions of a node that is wiped.
    business.pruned_past(business.more_commits(20).await).await;
    for node in twins.iter().chain(&["custodian"]) {
        test.nodes.kill(node).unwrap();
        wipe(&cluster.data_dir(node));
    }
    for node in twins.iter().chain(&["custodian"]) {
        business.test.bring_up(node).await;
    }

    // All of them are released for funds that cover a quarter, so most attempts abort.
    fund(cluster, "bank-c", "EUR", PRICE * COUNT / 4).await;
    let short = [Obstacle::Funds("EUR".parse().unwrap())];
    until(&business, "bank-c", |all| {
        let waiting = all.iter().filter(|it| it.waiting_for == short).count() as u64;
        (settled(all), waiting) == (COUNT / 4, COUNT - COUNT / 4)
    })
    .await;

    test.nodes.kill("registrar").unwrap();
    wipe(&cluster.data_dir("registrar"));
    let plenty = leg("central-bank", "bank-c", "EUR", 100 * PRICE * COUNT);
    let plenty = Leg { kind: LegKind::Issue { contracts: 1 }, ..plenty };
    commit(cluster, trade("central-bank", "plenty", vec![plenty])).await;
    let away = [Obstacle::Node(Some(party("registrar")))];
    until(&business, "bank-c", |all| {
        all.iter().all(|it| it.state.is_final() || it.waiting_for == away)
    })
    .await;
    test.nodes.kill(twins[0]).unwrap();
    business.test.bring_up("registrar").await;
    business.test.bring_up(twins[0]).await;

    for name in ["bank-c", "pension-fund", "registrar"] {
        until(&business, name, |all| settled(all) == COUNT).await;
    }
    let at = business.more_commits(50).await;
    assert_eq!(balance(cluster, "pension-fund", "EUR", at).await, PRICE * COUNT);
    business.close().await;
}

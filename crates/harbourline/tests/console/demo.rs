//! The demo's console, and the powers that it alone has.

use cluster::Cluster;
use nix::sys::signal::kill;
use serde_json::Value;

use crate::browser::Browser;
use crate::support::demo::{Demo, pids};
use crate::support::eventually;

pub fn address(demo: &mut Demo) -> String {
    let first = demo.line();
    first.strip_prefix("Console: ").expect("the address comes first").trim().to_owned()
}

/// The number of the newest trade of the traffic that the chosen party has committed.
async fn newest_commit(browser: &Browser) -> u64 {
    let script = "return [...document.querySelectorAll('.outcomes tr:has(.good) a')].map((it) => it.innerText)";
    let ids: Value = browser.run(script).await;
    let ids = ids.as_array().unwrap().iter().filter_map(|id| id.as_str()?.strip_prefix('T'));
    ids.filter_map(|number| number.parse().ok()).max().unwrap_or(0)
}

async fn trades_go_on(browser: &Browser) {
    browser.press("Trades").await;
    browser.sees("Decided", &["Committed"]).await;
    // Further on than any trade that was under way when the node stopped.
    let enough = newest_commit(browser).await + 30;
    eventually("trades go on", async || (newest_commit(browser).await > enough).then_some(()))
        .await;
    browser.press("Consortium").await;
}

#[tokio::test]
async fn its_address_is_signed_in_and_shows_a_trade_as_each_node_holds_it() {
    let folder = tempfile::tempdir().unwrap();
    let mut demo = Demo::start(folder.path(), &[]);
    let address = address(&mut demo);
    let browser = Browser::open(&address).await;
    browser.sees("Latest outcomes", &["Committed"]).await;
    assert!(!browser.client.current_url().await.unwrap().as_str().contains("token"));

    browser.press("Side by side").await;
    let (cash, bonds) = ("invoice 4711", "for the green fund");
    browser.sees("bank-b", &["9,950 EUR", cash, "100 XS0001", bonds, "2 of 2"]).await;
    assert!(
        !browser.sees("central-bank", &[cash, "Not on this disk", "1 of 2"]).await.contains(bonds)
    );
    assert!(
        !browser.sees("registrar", &[bonds, "Not on this disk", "1 of 2"]).await.contains(cash)
    );
    browser.sees("bank-c", &["Not on this disk Not on this disk", "0 of 2"]).await;
    browser.sees("Sequencer", &["To mediator", "To p004", "0 of 2"]).await;
    let blind = browser.sees("Mediator", &["needs p001, p002, p003", "0 of 2"]).await;

    // The hash in the registrar's tree is the very one that the mediator holds.
    browser.fill("[name=party]", "registrar").await;
    browser.press("Its timeline").await;
    let hidden = browser.sees(".tree .hidden .hash", &["…"]).await;
    assert!(blind.contains(&format!("Leg 1 {hidden}")), "{hidden} is not in {blind}");

    // Its offer is there to be matched, and that trade too can be seen side by side.
    browser.fill("[name=party]", "bank-a").await;
    browser.go("#/instruct/bank-b/offer").await;
    browser.press("Confirm and send").await;
    browser.press("See it side by side").await;
    browser.sees("central-bank", &["49,750 EUR", "Not on this disk", "1 of 2"]).await;

    let (site, _) = address.split_once('#').unwrap();
    browser.client.goto(&format!("{site}#token=guessed")).await.unwrap();
    browser.sees("[role=alert]", &["not the running demo's token"]).await;
    demo.ctrl_c();
}

#[tokio::test]
async fn the_rest_carry_on_when_it_pauses_or_kills_a_node_and_ctrl_c_leaves_none() {
    let folder = tempfile::tempdir().unwrap();
    let mut demo = Demo::start(folder.path(), &[]);
    let browser = Browser::open(&address(&mut demo)).await;
    browser.press("Consortium").await;
    let cluster = Cluster::load(&folder.path().join("harbourline-data")).unwrap();
    let status_of = async |name: &str| {
        let mut statuses = cluster::status(&cluster).await.unwrap().into_iter();
        statuses.find(|it| it.node.name == name).unwrap()
    };

    browser.press("Pause p002").await;
    browser.sees("[data-node=p002]", &["Paused"]).await;
    let paused = status_of("p002").await;
    assert!(paused.pid.is_some() && paused.health.is_none());
    browser.sees("Traffic", &["Node silent"]).await;
    trades_go_on(&browser).await;
    browser.press("Resume p002").await;
    browser.sees("[data-node=p002]", &["Running"]).await;
    browser.sees("Traffic", &["bank-a bank-b central-bank registrar Committed"]).await;

    let leader = browser.sees("Sequencers", &[" leader"]).await;
    let leader = leader.split(" leader").next().and_then(|it| it.rsplit(' ').next()).unwrap();
    for node in [leader, "mediator-0", "p003"] {
        browser.press(&format!("Kill {node}")).await;
        browser.sees(&format!("[data-node={node}]"), &["Killed"]).await;
        assert_eq!(status_of(node).await.pid, None);
    }
    trades_go_on(&browser).await;
    browser.press("Start p003").await;
    browser.sees("[data-node=p003]", &["Running"]).await;

    browser.press("Pause p005").await;
    browser.sees("[data-node=p005]", &["Paused"]).await;
    let nodes = pids(folder.path()).await;
    assert_eq!(nodes.len(), 9);
    demo.ctrl_c();
    assert!(nodes.iter().all(|node| kill(*node, None).is_err()));
    browser.sees("main", &["Not up to date"]).await;
}

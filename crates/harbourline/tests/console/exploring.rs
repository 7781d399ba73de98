//! The demo, with trades and habits that its own story does not have.

use crate::browser::Browser;
use crate::demo::address;
use crate::support::demo::Demo;
use crate::support::{eventually, harbourline};

#[tokio::test]
async fn side_by_side_shows_equal_legs_and_takes_no_shared_memo_for_a_leak() {
    let folder = tempfile::tempdir().unwrap();
    let mut demo = Demo::start(folder.path(), &[]);
    let browser = Browser::open(&address(&mut demo)).await;
    browser.sees("Latest outcomes", &["Committed"]).await;

    // The central bank has the bond's memo from the demo's first trade, where it is that of the cash.
    let cash = "7 EUR from bank-a to bank-b memo one of two halves";
    let legs = ["1 XS0001 from bank-b to bank-a memo invoice 4711", cash, cash];
    // The demo's decision timeout is short, so a busy machine may need several tries.
    let id = eventually("the trade commits", async || {
        let id = format!("twins-{}", rand::random::<u32>());
        let mut submit = harbourline();
        submit.args(["submit", "--as", "bank-a", "--id", &id]).args(legs).current_dir(&folder);
        submit.output().unwrap().status.success().then_some(id)
    })
    .await;

    browser.go(&format!("#/side-by-side/bank-a/{id}")).await;
    let half = "7 EUR bank-a → bank-b one of two halves";
    browser.sees("bank-a", &[&format!("invoice 4711 {half} {half}"), "3 of 3"]).await;
    let issuer = [&format!("Not on this disk {half} {half}"), "2 of 2", "Cannot tell for 1 memo"];
    browser.sees("central-bank", &issuer).await;
    browser.sees("registrar", &["4711 Not on this disk Not on this disk", "1 of 3"]).await;
    demo.ctrl_c();
}

#[tokio::test]
async fn more_tabs_than_a_browser_has_connections_all_stay_live() {
    let folder = tempfile::tempdir().unwrap();
    let mut demo = Demo::start(folder.path(), &[]);
    let address = address(&mut demo);
    let browser = Browser::open(&address).await;
    // Windows, unlike tabs, can all be seen at once.
    for _ in 0..6 {
        browser.sees("Latest outcomes", &["Committed"]).await;
        let window = browser.client.new_window(false).await.unwrap();
        browser.client.switch_to_window(window.handle).await.unwrap();
        browser.client.goto(&address).await.unwrap();
    }
    let newest = "document.querySelector('.outcomes a')?.innerText";
    for window in browser.client.windows().await.unwrap() {
        browser.client.switch_to_window(window).await.unwrap();
        browser.until(&format!("window.first = {newest}")).await;
        browser.until(&format!("{newest} !== first")).await;
        browser.sees(".connection", &["Live"]).await;
    }
    demo.ctrl_c();
}

#[tokio::test]
async fn a_second_click_on_start_does_not_kill_the_node_again() {
    let folder = tempfile::tempdir().unwrap();
    let mut demo = Demo::start(folder.path(), &[]);
    let browser = Browser::open(&address(&mut demo)).await;
    browser.press("Consortium").await;
    browser.press("Kill p005").await;
    // A trade that its submitter gave up on is not known to have failed.
    browser.sees("Traffic", &["No answer"]).await;
    browser.press("Start p005").await;
    browser.click_again_on("Kill p005").await;
    browser.press("No").await;
    browser.sees("[data-node=p005]", &["Running"]).await;
    demo.ctrl_c();
}

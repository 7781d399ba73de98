//! The pages claim nothing that they cannot know.

use serde_json::json;

use crate::browser::Browser;
use crate::doors::Caller;
use crate::entering::{command, instruct};
use crate::participant::{fill_leg, signed_in};
use crate::support::TestCluster;
use crate::support::trading::{commit, fund, leg, trade, trust};

const PAYMENT: &str = "5 EUR from bank-a to bank-b";

async fn find(browser: &Browser, id: &str) {
    browser.press("Trades").await;
    browser.fill("[name=trade]", id).await;
    browser.press("Find").await;
}

/// Each call to this path reaches the node, but its answer is lost until `isMended` is set.
async fn lose_answers(browser: &Browser, path: &str) {
    let fault = format!(
        "const real = fetch;
        window.fetch = async (url, options) => {{
            const answer = await real(url, options);
            if (url.endsWith('/{path}') && !window.isMended) throw new Error();
            return answer;
        }}"
    );
    browser.run(&fault).await;
}

#[tokio::test]
async fn an_id_alone_finds_every_trade_that_the_party_has_under_it() {
    let test = TestCluster::start().await;
    let pay = async |payer| {
        fund(test.cluster(), payer, "EUR", 5).await;
        trust(test.cluster(), "bank-b", payer, &["EUR"]).await;
        commit(test.cluster(), trade(payer, "t1", vec![leg(payer, "bank-b", "EUR", 5)])).await;
    };
    pay("bank-a").await;
    let browser = signed_in(&test, "bank-b").await;
    find(&browser, "t1").await;
    browser.sees("main", &["Submitted by bank-a", "Committed"]).await;

    pay("bank-c").await;
    instruct(&test, "bank-b", "registrar", &[PAYMENT]);
    find(&browser, "t1").await;
    let all = ["by bank-a Committed", "by bank-c Committed", "by registrar Unmatched"];
    browser.sees("Under the id t1", &all).await;
    find(&browser, "t2").await;
    browser.sees("main", &["bank-b has no such trade"]).await;

    // The pension fund is on the same node.
    let neighbour = Caller::of(&test, "pension-fund");
    let ask = async |party| {
        neighbour.post("/v1/trades-by-id", json!({ "party": party, "trade_id": "t1" })).await.1
    };
    assert_eq!(ask("pension-fund").await["trades"], json!([]));
    assert_eq!(ask("bank-b").await["error"]["code"], "PERMISSION_DENIED");
}

#[tokio::test]
async fn an_issuer_sees_the_trade_of_an_instruction_and_no_gain_in_a_redemption() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-a", "EUR", 5).await;
    for side in ["bank-a", "bank-b"] {
        instruct(&test, side, "bank-a", &[PAYMENT]);
    }
    command(&test, "bank-a", "coordinate --id t1 --settle-within 1h bank-a bank-b", &[]);
    let browser = signed_in(&test, "central-bank").await;
    browser.go("#/instructions/bank-a/t1").await;
    browser.sees("Timeline", &["Committed"]).await;

    // What it redeems is destroyed, and is no gain of its own.
    command(&test, "bank-b", "mandate grant central-bank EUR --rights redeem --limit 5", &[]);
    command(&test, "central-bank", "redeem 5 EUR --from bank-b --id t2", &[]);
    browser.press("Trades").await;
    browser.sees("Decided", &["central-bank 5 EUR redeemed from bank-b"]).await;
}

#[tokio::test]
async fn a_cancellation_whose_answer_is_lost_is_not_called_a_failure() {
    let test = TestCluster::start().await;
    instruct(&test, "bank-a", "registrar", &[PAYMENT]);
    let browser = signed_in(&test, "bank-a").await;
    lose_answers(&browser, "cancel-instruction").await;
    let count = "const real = fetch;
        window.fetch = (url, options) =>
            real(url, options).finally(() => (window.isLost ||= url.endsWith('/cancel-instruction')))";
    browser.run(count).await;
    browser.press("t1").await;
    browser.press("Cancel instruction").await;
    browser.press("Yes, cancel it for good").await;
    browser.until("window.isLost").await;
    let shown = browser.sees("main", &["Cancelled"]).await;
    assert!(!shown.contains("Not cancelled") && !shown.contains("Not confirmed"), "{shown}");
}

#[tokio::test]
async fn a_revocation_whose_answer_is_lost_is_confirmed_later_and_takes_effect_once() {
    let test = TestCluster::start().await;
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    let browser = signed_in(&test, "bank-a").await;
    lose_answers(&browser, "set-mandates").await;
    browser.press("Mandates").await;
    browser.press("Revoke EUR from bank-c").await;
    browser.press("Yes").await;
    browser.sees("Granted by bank-a", &["No mandates", "Not confirmed"]).await;

    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    browser.run("window.isMended = true").await;
    browser.until("!document.querySelector('[role=alert]')").await;
    assert_eq!(command(&test, "bank-a", "mandate list", &[])["mandates"][0]["grantee"], "bank-c");
}

#[tokio::test]
async fn a_proxys_error_is_taken_neither_for_an_answer_nor_for_a_refusal() {
    let test = TestCluster::start().await;
    let browser = signed_in(&test, "bank-a").await;
    let proxy = "const real = fetch;
        window.fetch = async (url, options) => url.endsWith('/submit')
            ? Response.json(window.failure, { status: 504 })
            : real(url, options)";
    browser.run(proxy).await;
    for failure in ["{ message: 'Timeout' }", "{ error: 'Timeout' }"] {
        browser.run(&format!("window.failure = {failure}")).await;
        browser.press("Holdings").await;
        browser.sees("h1", &["Holdings"]).await;
        browser.press("New trade").await;
        browser.press("Remove leg 2").await;
        fill_leg(&browser, 1, ["5", "EUR", "bank-c", ""]).await;
        browser.press("Under mandates").await;
        browser.press("Review").await;
        browser.press("Confirm and send").await;
        browser.sees("[role=alert]", &["Not confirmed", "UNAVAILABLE"]).await;
    }
}

#[tokio::test]
async fn no_figure_is_shown_as_current_while_the_log_stands_still() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-a", "EUR", 1234).await;
    let browser = signed_in(&test, "bank-a").await;
    let has_rate = r"/\d/.test(document.querySelector('[aria-label=Rate] strong')?.innerText)";
    browser.until(has_rate).await;

    let sequencers = Vec::from_iter(test.cluster().nodes_with(cluster::Role::Sequencer).skip(1));
    sequencers.iter().for_each(|it| test.nodes.pause(&it.name).unwrap());
    browser.sees("Rate", &["– commits a second"]).await;
    browser.sees("Wait", &["– sequenced to decided"]).await;
    browser.press("Holdings").await;
    browser.sees("main", &["Not up to date", "1,234"]).await;
    find(&browser, "t1").await;
    browser.sees("main", &["Not known yet"]).await;

    sequencers.iter().for_each(|it| test.nodes.resume(&it.name).unwrap());
    browser.press("Overview").await;
    browser.until(&format!("{has_rate} && !document.querySelector('.stale')")).await;
}

#[tokio::test]
async fn a_node_is_not_called_live_while_its_answer_is_overdue() {
    let test = TestCluster::start().await;
    let browser = signed_in(&test, "bank-a").await;
    browser.sees(".connection", &["Live"]).await;
    browser.run("window.fetch = () => new Promise(() => {})").await;
    browser.sees(".connection", &["behind"]).await;
    browser.sees("main", &["Not up to date"]).await;
}

#[tokio::test]
async fn an_instruction_is_due_at_the_earliest_time_of_its_sides_which_may_be_never() {
    let test = TestCluster::start().await;
    let instruct = async |party: &str, settle_by: u64| {
        let legs =
            [json!({ "sender": "bank-a", "receiver": "bank-b", "instrument": "EUR", "amount": 5 })];
        let side = json!({
            "party": party, "coordinator": "registrar", "trade_id": "t1", "legs": legs,
            "settle_by": settle_by.to_string(),
        });
        let (status, answer) = Caller::of(&test, party).post("/v1/instruct", side).await;
        assert!(status.is_success(), "{answer}");
    };
    instruct("bank-a", i64::MAX.unsigned_abs()).await;
    let browser = signed_in(&test, "bank-a").await;
    browser.sees("Open instructions", &["t1", "Never"]).await;
    instruct("bank-b", 4_102_444_800_000_000).await;
    browser.sees("Open instructions", &["2100-01-01"]).await;
}

#[tokio::test]
async fn a_review_shows_the_outcome_of_a_send_whose_answer_was_lost() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-a", "EUR", 100).await;
    trust(test.cluster(), "bank-c", "bank-a", &["EUR"]).await;
    let browser = signed_in(&test, "bank-a").await;
    lose_answers(&browser, "submit").await;
    browser.press("New trade").await;
    browser.press("Remove leg 2").await;
    fill_leg(&browser, 1, ["10", "EUR", "bank-c", ""]).await;
    for button in ["Under mandates", "Review", "Confirm and send"] {
        browser.press(button).await;
    }
    browser.sees(".review", &["now has an outcome", "Committed"]).await;
}

#[tokio::test]
async fn a_coordinator_is_not_said_to_wait_for_the_coordinator() {
    let test = TestCluster::start().await;
    let browser = signed_in(&test, "bank-a").await;
    let script = "const { obstacles } = await import('./console/pages/instructions.js');
        const waiting_for = [{ kind: 'KIND_OTHERS', text: 'the coordinator or another side' }];
        return ['a', 'b'].map((party) => obstacles({ party, coordinator: 'a', waiting_for }))";
    assert_eq!(
        browser.run(script).await,
        json!(["another side", "the coordinator or another side"])
    );
}

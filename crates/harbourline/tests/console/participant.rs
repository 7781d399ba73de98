//! A participant's own console.

use std::time::Duration;

use client::Wait;
use cluster::{Claims, Consortium, Parties};
use fantoccini::Locator;
use fantoccini::key::Key;

use crate::browser::Browser;
use crate::support::trading::{commit, fund, leg, party, trade, trust};
use crate::support::{PATIENCE, TestCluster, consortium, eventually, harbourline, success};

/// 2^53 + 1, the first whole number that JavaScript cannot hold.
const LARGE: u64 = 9_007_199_254_740_993;
const MARKUP: &str = "<img src=x onerror=\"document.title='taken'\"><b>bold</b>";

async fn at_node_of(test: &TestCluster, party: &str) -> Browser {
    Browser::open(&format!("https://{}/", test.profile(party).endpoints[0])).await
}

/// By the keyboard alone.
async fn sign_in(browser: &Browser, token: &str) {
    browser.fill("[name=token]", &format!("{token}{}", Key::Enter)).await;
}

pub async fn signed_in(test: &TestCluster, party: &str) -> Browser {
    let browser = at_node_of(test, party).await;
    sign_in(&browser, &test.profile(party).token).await;
    browser.sees("h1", &["Overview"]).await;
    browser
}

pub async fn fill_leg(
    browser: &Browser,
    number: usize,
    [amount, instrument, other, memo]: [&str; 4],
) {
    let fields = [("amount", amount), ("instrument", instrument), ("counterparty", other)];
    for (name, value) in fields.into_iter().chain([("memo", memo)]) {
        browser.fill(&format!(".leg-fields:nth-of-type({number}) [name={name}]"), value).await;
    }
}

#[tokio::test]
async fn a_wrong_token_is_refused_and_a_right_one_shows_its_own_party_alone() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "pension-fund", "EUR", 777_777).await;
    let browser = at_node_of(&test, "bank-b").await;

    sign_in(&browser, &test.profile("bank-a").token).await;
    browser.sees("[role=alert]", &["not signed with this node's key", "UNAUTHENTICATED"]).await;
    assert_eq!(browser.run("return sessionStorage.length").await, 0);

    // The pension fund is on the same node.
    let token = test.profile("bank-b").token;
    sign_in(&browser, &token).await;
    assert_eq!(browser.sees("[name=party]", &["bank-b"]).await.trim(), "bank-b");
    browser.go("#/trades/central-bank/issue-pension-fund-EUR").await;
    assert!(!browser.sees("main", &["bank-b has no such trade"]).await.contains("777"));
    let addresses = "return location.href + performance.getEntries().map((it) => it.name)";
    let addresses = browser.run(addresses).await.to_string();
    assert!(addresses.contains("/v1/trade") && !addresses.contains(&token), "{addresses}");

    browser.press("Sign out").await;
    let read_only =
        Claims::new(Parties::from_iter([party("pension-fund")]), Parties::NONE, 5 * PATIENCE);
    let read_only = cluster::issue_token(&test.cluster().node_file("custodian"), &read_only);
    sign_in(&browser, &read_only.unwrap()).await;
    browser.sees("Timeline", &["Committed"]).await;
    browser.press("New trade").await;
    browser.sees("main", &["Your token is read-only"]).await;

    // Nothing stays on the screen once a token has run out.
    let brief = Claims::new(Parties::All, Parties::NONE, Duration::from_secs(5));
    let brief = cluster::issue_token(&test.cluster().node_file("custodian"), &brief).unwrap();
    browser.go(&format!("#token={brief}")).await;
    browser.sees(".welcome [role=alert]", &["The token has expired"]).await;
}

#[tokio::test]
async fn it_says_when_there_is_nothing_when_it_is_loading_and_when_the_node_fails() {
    let test = TestCluster::start().await;
    let browser = signed_in(&test, "bank-a").await;
    browser.sees("Latest outcomes", &["No recent trades"]).await;
    browser.press("Holdings").await;
    browser.sees("Held by bank-a", &["No holdings"]).await;
    browser.press("Instructions").await;
    browser.sees("Open", &["No open instructions"]).await;

    test.nodes.pause("bank-a").unwrap();
    browser.press("Holdings").await;
    browser.sees("Held by bank-a", &["Loading holdings"]).await;
    browser.sees("Held by bank-a", &["Cannot load holdings", "UNAVAILABLE"]).await;
    browser.sees(".connection", &["No answer"]).await;

    test.nodes.resume("bank-a").unwrap();
    fund(test.cluster(), "bank-a", "EUR", 1234).await;
    browser.sees("Held by bank-a", &["EUR Cash central-bank 1,234"]).await;

    // What it knew stays, but is not passed off as current.
    test.nodes.kill("bank-a").unwrap();
    browser.sees("Held by bank-a", &["Not up to date", "1,234"]).await;
    test.nodes.start_all().await.unwrap();
    browser.press("Overview").await;
    browser.sees(".connection", &["Live"]).await;
    fund(test.cluster(), "bank-a", "XS0001", 5).await;
    browser.sees("Latest outcomes", &["+5 XS0001", "+1,234 EUR"]).await;
    for chart in ["Rate", "Wait", "Lag"] {
        let script = format!(
            "return !!document.querySelector('[aria-label={chart}] path.accent').getAttribute('d')"
        );
        let is_drawn = async || (browser.run(&script).await == true).then_some(());
        eventually(&format!("the chart of {chart} shows something"), is_drawn).await;
    }
}

#[tokio::test]
async fn a_trade_is_instructed_at_one_console_and_matched_at_another() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-a", "EUR", LARGE).await;
    fund(test.cluster(), "bank-b", "XS0001", 100).await;

    let buyer = signed_in(&test, "bank-a").await;
    buyer.press("New trade").await;
    // A decimal comma is not taken for a thousands separator.
    fill_leg(&buyer, 1, ["99,50", "EUR", "bank-b", MARKUP]).await;
    fill_leg(&buyer, 2, ["100", "XS0001", "bank-b", "the bonds"]).await;
    buyer.fill("[name=id]", "t1").await;
    buyer.press("Review").await;
    assert_eq!(buyer.run("return document.querySelector('input:invalid').name").await, "amount");
    buyer.fill("[name=amount]", &LARGE.to_string()).await;
    buyer.press("Review").await;
    buyer.press("Confirm and send").await;
    buyer.sees("main", &["Unmatched", "Waiting for bank-b to instruct"]).await;

    let seller = signed_in(&test, "bank-b").await;
    seller.sees("Open instructions", &["t1", "Awaits you"]).await;
    seller.press("Review and match").await;
    seller.sees("Review trade t1", &["Receive 9,007,199,254,740,993 EUR", MARKUP]).await;
    assert!(seller.client.find(Locator::Css("main img, main b")).await.is_err());
    seller.press("Confirm and send").await;
    for side in [&seller, &buyer] {
        side.sees("main", &["Settled", "Committed", MARKUP, "the bonds"]).await;
    }
    seller.press("Holdings").await;
    seller.sees("Held by bank-b", &["9,007,199,254,740,993"]).await;

    // Neither that amount nor that memo makes a telephone scroll sideways.
    buyer.client.set_window_size(360, 800).await.unwrap();
    for (page, shows) in [("instructions/bank-a/t1", MARKUP), ("trades", "t1"), ("", "t1")] {
        buyer.go(&format!("#/{page}")).await;
        buyer.sees("main", &[shows]).await;
        let fits = "return innerWidth < 600 && document.body.scrollWidth <= innerWidth";
        assert_eq!(buyer.run(fits).await, true, "{page}");
    }
    drop((buyer, seller));

    let registrar = signed_in(&test, "registrar").await;
    registrar.press("t1").await;
    let tree = registrar.sees("Tree", &["100 XS0001", "Does not concern registrar"]).await;
    assert!(!tree.contains("EUR") && !tree.contains("bold"), "{tree}");
    registrar.press("Save receipt").await;
    let receipt = registrar.downloaded("receipt-bank-a-t1.json").await;
    let keys = test.dir().join("keys.json");
    let published =
        success(harbourline().args(["public-keys", "--as", "bank-c", "--dir"]).arg(test.dir()));
    std::fs::write(&keys, published.to_string()).unwrap();
    let verified = success(harbourline().arg("verify").arg(receipt).arg("--keys").arg(keys));
    assert_eq!(verified["hidden_legs"], 1);
}

#[tokio::test]
async fn the_pages_of_instructions_follow_what_is_pushed() {
    let test = TestCluster::start().await;
    let browser = signed_in(&test, "bank-b").await;
    // From now on no timer of a second or more fires, so a page that polls stands still.
    let no_polling =
        "const wait = setTimeout; setTimeout = (then, ms) => ms < 1000 && wait(then, ms)";
    browser.run(no_polling).await;
    browser.press("All instructions").await;
    browser.sees("main", &["No open instructions"]).await;

    let run = |command: &str, party: &str, last: &[&str]| {
        let terms = ["--id", "t1", "--settle-within", "1h", "--as", party, "--dir"];
        success(harbourline().arg(command).args(terms).arg(test.dir()).args(last));
    };
    let side = ["--coordinator", "bank-a", "5 EUR from bank-a to bank-b"];
    run("instruct", "bank-a", &side);
    browser.sees("main", &["t1", "Awaits you"]).await;
    browser.press("t1").await;
    browser.sees("Timeline", &["bank-a instructed its side"]).await;
    run("instruct", "bank-b", &side);
    run("coordinate", "bank-a", &["bank-a", "bank-b"]);
    browser.sees("Timeline", &["Waiting for the coordinator or another side"]).await;
    fund(test.cluster(), "bank-a", "EUR", 5).await;
    browser.sees("main", &["Settled", "Committed"]).await;
}

#[tokio::test]
async fn a_counterparty_that_matches_an_instruction_names_the_sides_too() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-a", "EUR", 5).await;
    let payer = signed_in(&test, "bank-a").await;
    payer.press("New trade").await;
    payer.press("Remove leg 2").await;
    fill_leg(&payer, 1, ["5", "EUR", "bank-b", ""]).await;
    payer.press("Name every side").await;
    let payee = signed_in(&test, "bank-b").await;
    for (side, is_matching) in [(&payer, false), (&payee, true)] {
        if is_matching {
            side.press("Review and match").await;
        }
        side.fill("[name=secret]", "shared").await;
        side.press("Review").await;
        side.sees("main", &["only if its sides are exactly bank-a and bank-b"]).await;
        side.press("Confirm and send").await;
    }
    payer.sees("main", &["Settled"]).await;
}

#[tokio::test]
async fn an_abort_says_why_and_an_instruction_can_be_cancelled() {
    let test = TestCluster::start().await;
    let browser = signed_in(&test, "bank-a").await;
    let send = async |way: &str, id: &str, amount: &str| {
        browser.press("New trade").await;
        browser.press("Remove leg 2").await;
        fill_leg(&browser, 1, [amount, "EUR", "bank-c", ""]).await;
        browser.press(way).await;
        browser.fill("[name=id]", id).await;
        browser.press("Review").await;
        browser.press("Confirm and send").await;
    };

    trust(test.cluster(), "bank-c", "bank-a", &["EUR"]).await;
    send("Under mandates", "t1", "1,000").await;
    browser.sees("Timeline", &["Aborted", "INSUFFICIENT_FUNDS"]).await;

    send("Matching instructions", "t2", "1,000").await;
    browser.press("Cancel instruction").await;
    browser.press("Yes, cancel it for good").await;
    browser.sees("Timeline", &["Cancelled"]).await;

    send("Under mandates", "t1", "999").await;
    browser.sees("[role=alert]", &["Not accepted", "ID_CONFLICT"]).await;
}

#[tokio::test]
async fn a_send_that_is_turned_away_does_not_hide_an_earlier_one_that_went_out() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-a", "EUR", 100).await;
    trust(test.cluster(), "bank-c", "bank-a", &["EUR"]).await;
    let browser = signed_in(&test, "bank-a").await;
    // The first answer is lost, and the second send has a token that is no good.
    let faults = "const real = fetch;
        let sends = 0;
        window.fetch = async (url, options) => {
            const send = url.endsWith('/submit') ? ++sends : 0;
            if (send === 2) options.headers.authorization = 'Bearer spent';
            const answer = await real(url, options);
            if (send === 1) throw new Error();
            return answer;
        }";
    browser.run(faults).await;
    browser.press("New trade").await;
    browser.press("Remove leg 2").await;
    fill_leg(&browser, 1, ["10", "EUR", "bank-c", ""]).await;
    browser.press("Under mandates").await;
    for (code, next) in [("UNAVAILABLE", "Edit"), ("UNAUTHENTICATED", "Send again")] {
        browser.press("Review").await;
        browser.press("Confirm and send").await;
        let shown = browser.sees("[role=alert]", &[code]).await;
        assert!(shown.starts_with("Not confirmed"), "{shown}");
        browser.press(next).await;
    }
    browser.sees("Timeline", &["Committed"]).await;
}

/// Bug 702. The first send has committed. The second has other terms, or another coordinator.
#[tokio::test]
async fn another_trade_under_its_id_does_not_settle_a_send_that_was_not_confirmed() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-a", "EUR", 100).await;
    trust(test.cluster(), "bank-c", "bank-a", &["EUR"]).await;
    let browser = signed_in(&test, "bank-a").await;
    let faults = "const real = fetch;
        let sends = 0;
        window.fetch = async (url, options) => {
            const answer = await real(url, options);
            if (url.endsWith('/submit') && ++sends === 1) throw new Error();
            return answer;
        }";
    browser.run(faults).await;
    browser.press("New trade").await;
    browser.press("Remove leg 2").await;
    browser.press("Under mandates").await;
    browser.fill("[name=id]", "unanswered").await;
    for (amount, code) in [("10", "UNAVAILABLE"), ("11", "ID_CONFLICT")] {
        fill_leg(&browser, 1, [amount, "EUR", "bank-c", ""]).await;
        browser.press("Review").await;
        browser.press("Confirm and send").await;
        let shown = browser.sees("[role=alert]", &[code]).await;
        assert!(shown.starts_with("Not confirmed"), "{shown}");
        browser.press("Edit").await;
    }
    browser.press("Matching instructions").await;
    browser.fill("[name=coordinator]", "bank-c").await;
    browser.press("Review").await;
    browser.press("It will not settle twice").await;
    browser.press("Confirm and send").await;
    browser.sees("Timeline", &["Waiting"]).await;

    browser.press("New trade").await;
    browser.sees("Ended since", &["unanswered Committed"]).await;
    browser.press("unanswered").await;
    browser.sees("Timeline", &["Committed"]).await;
}

/// Bug 283.
#[tokio::test]
async fn the_id_of_a_send_that_was_not_confirmed_outlasts_its_token_and_the_page() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-a", "EUR", 100).await;
    trust(test.cluster(), "bank-c", "bank-a", &["EUR"]).await;
    let browser = signed_in(&test, "bank-a").await;
    let pay = async |id, amount| {
        browser.press("Remove leg 2").await;
        fill_leg(&browser, 1, [amount, "EUR", "bank-c", ""]).await;
        browser.press("Under mandates").await;
        browser.fill("[name=id]", id).await;
        browser.press("Review").await;
        browser.press("Confirm and send").await;
    };
    browser.press("New trade").await;
    pay("answered", "10").await;
    browser.sees("Timeline", &["Committed"]).await;
    // The next answer is lost, and from then on the token is no good.
    let faults = "const real = fetch;
        let isSpent = false;
        window.fetch = async (url, options) => {
            if (isSpent) options.headers.authorization = 'Bearer spent';
            const answer = await real(url, options);
            if (!url.endsWith('/submit')) return answer;
            isSpent = true;
            throw new Error();
        }";
    browser.run(faults).await;
    browser.press("New trade").await;
    pay("unanswered", "11").await;
    browser.sees(".welcome [role=alert]", &["UNAUTHENTICATED"]).await;

    browser.client.refresh().await.unwrap();
    sign_in(&browser, &test.profile("bank-a").token).await;
    let shown = browser.sees("Ended since", &["unanswered Committed"]).await;
    assert!(!shown.contains(" answered"), "{shown}");
    browser.press("unanswered").await;
    browser.sees("Timeline", &["Committed"]).await;
    browser.press("New trade").await;
    browser.press("Forget unanswered").await;
    let is_gone = "return !document.querySelector('[aria-label=\"Ended since\"], [aria-label=\"Not confirmed\"]')";
    eventually("it is forgotten", async || (browser.run(is_gone).await == true).then_some(()))
        .await;
}

#[tokio::test]
async fn a_mandate_is_revoked_at_a_node_that_has_not_read_up_to_the_present() {
    let test = TestCluster::start().await;
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    let browser = signed_in(&test, "bank-a").await;
    let lag = "const real = fetch;
        window.fetch = async (url, options) => {
            const answer = await real(url, options);
            if (!url.endsWith('/offset')) return answer;
            const times = await answer.json();
            return new Response(JSON.stringify({ ...times, offset: String(times.offset - 11e6) }));
        }";
    browser.run(lag).await;
    browser.press("Mandates").await;
    browser.press("Revoke EUR from bank-c").await;
    browser.press("Yes").await;
    browser.sees("Granted by bank-a", &["No mandates"]).await;
}

#[tokio::test]
async fn a_mandate_is_granted_shown_as_it_is_used_and_revoked() {
    let test = TestCluster::start().await;
    let browser = signed_in(&test, "bank-a").await;
    browser.press("Mandates").await;
    let fields = [
        ("grantee", "central-bank"),
        ("instrument", "EUR"),
        ("limit", "600"),
        ("total_limit", "1,000"),
    ];
    for (name, value) in fields {
        browser.fill(&format!("[name={name}]"), value).await;
    }
    browser.press("Grant").await;
    browser.sees("[role=alert]", &["Choose at least one right"]).await;
    browser.press("Receive").await;
    browser.press("Grant").await;
    browser.press("Yes").await;
    browser.sees("Granted by bank-a", &["central-bank", "Receive", "0 of 1,000"]).await;
    crate::support::trading::issue_one(test.cluster(), "bank-a", "EUR", 600).await;
    let listed = browser.sees("Granted by bank-a", &["600 of 1,000"]).await;
    assert!(!listed.contains("Send"), "{listed}");
    browser.press("Revoke EUR from central-bank").await;
    browser.press("Yes").await;
    browser.sees("Granted by bank-a", &["No mandates"]).await;
}

#[tokio::test]
async fn a_trade_in_flight_names_the_node_that_it_waits_for() {
    let test =
        TestCluster::start_with(&Consortium { decision_timeout_ms: 60_000, ..consortium(3) }).await;
    fund(test.cluster(), "bank-b", "EUR", 1000).await;
    trust(test.cluster(), "bank-c", "bank-b", &["EUR"]).await;
    let browser = signed_in(&test, "bank-b").await;

    // The trade must go out between the pause and the moment that the others notice it.
    let (payer, payment) = (
        test.client("bank-b").await,
        trade("bank-b", "slow", vec![leg("bank-b", "bank-c", "EUR", 5)]),
    );
    let expires_at = payer.now().await.unwrap().plus(PATIENCE);
    eventually("a trade is sent to a paused node", async || {
        test.nodes.pause("bank-c").unwrap();
        let Err(problem) = payer.submit_sealed(&payment, expires_at, Wait::No).await else {
            return Some(());
        };
        assert!(problem.retryable(), "{problem}");
        test.nodes.resume("bank-c").unwrap();
        let id = format!("awake-{}", rand::random::<u32>());
        commit(test.cluster(), trade("bank-b", &id, payment.legs.clone())).await;
        None
    })
    .await;

    browser.sees("In flight", &["slow", "−5 EUR", "bank-c, which is not answering"]).await;
    let neighbour = crate::doors::Caller::of(&test, "pension-fund");
    assert_eq!(
        neighbour.read("trades-in-flight", "pension-fund").await["trades"],
        serde_json::json!([])
    );
    browser.press("slow").await;
    browser.sees("Timeline", &["Sequenced", "Waiting for bank-c"]).await;
    test.nodes.resume("bank-c").unwrap();
    browser.sees("Timeline", &["Committed"]).await;
}

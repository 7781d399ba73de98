//! The form for mandates sends nothing that its user did not change or mean.

use ledger::{Code, Outcome, TradeState};

use crate::browser::Browser;
use crate::entering::command;
use crate::participant::signed_in;
use crate::support::TestCluster;
use crate::support::trading::{commit, fund, leg, trade};

/// `bank-c` has taken 600 of a total of 1,000, and `bank-a` has chosen that mandate in the form.
async fn amending() -> (TestCluster, Browser) {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-a", "EUR", 5000).await;
    let grant = "mandate grant bank-c EUR --rights send --limit 700 --total-limit 1000";
    command(&test, "bank-a", grant, &[]);
    commit(test.cluster(), trade("bank-c", "t1", vec![leg("bank-a", "bank-c", "EUR", 600)])).await;
    let browser = signed_in(&test, "bank-a").await;
    browser.press("Mandates").await;
    browser.sees("Granted by bank-a", &["600 of 1,000"]).await;
    choose(&browser).await;
    (test, browser)
}

async fn choose(browser: &Browser) {
    browser.fill("[name=grantee]", "bank-c").await;
    browser.fill("[name=instrument]", "EUR").await;
}

#[tokio::test]
async fn lowering_a_total_keeps_what_is_used_and_every_other_term() {
    let (test, browser) = amending().await;
    let on_file = || command(&test, "bank-a", "mandate list bank-c", &[])["mandates"][0].take();
    let mut expected = on_file();
    browser.fill("[name=total_limit]", "800").await;
    browser.press("Grant").await;
    browser.sees("dialog", &["Let bank-c send EUR", "700 in each trade and 800 in all"]).await;
    browser.press("Yes").await;
    browser.sees("Granted by bank-a", &["600 of 800"]).await;
    expected["total_limit"] = 800.into();
    assert_eq!(on_file(), expected);

    let more = trade("bank-c", "t2", vec![leg("bank-a", "bank-c", "EUR", 700)]);
    let state = test.client("bank-c").await.settle(more).await.unwrap().state;
    let refusal = Outcome::Aborted(Code::NoMandate);
    assert!(matches!(&state, TradeState::Decided(it) if it.outcome == refusal), "{state:?}");
}

#[tokio::test]
async fn a_grant_that_refills_a_total_asks_first() {
    let (_test, browser) = amending().await;
    browser.fill("[name=seconds]", "30 days").await;
    browser.press("Renew it").await;
    browser.press("Grant").await;
    browser.sees("dialog", &["bank-c can move the whole total again"]).await;
    browser.sees("Granted by bank-a", &["600 of 1,000"]).await;
    browser.press("Yes").await;
    browser.sees("Granted by bank-a", &["700 0 of 1,000"]).await;
}

#[tokio::test]
async fn an_amendment_does_not_bring_back_a_mandate_that_was_revoked_meanwhile() {
    let (test, browser) = amending().await;
    let frozen_list = "const real = fetch;
        window.fetch = async (url, options) => {
            if (!url.endsWith('/mandates') || options.body.includes('grantee')) return real(url, options);
            window.list ??= await (await real(url, options)).text();
            return new Response(list);
        }";
    browser.run(frozen_list).await;
    browser.until("window.list").await;
    command(&test, "bank-a", "mandate revoke bank-c", &[]);
    browser.fill("[name=limit]", "100").await;
    browser.press("Receive").await;
    browser.press("Grant").await;
    browser.press("Yes").await;
    browser.sees("[role=alert]", &["Not accepted", "has changed meanwhile"]).await;
    assert_eq!(command(&test, "bank-a", "mandate list bank-c", &[])["mandates"].get(0), None);
}

#[tokio::test]
async fn a_revocation_is_made_anew_if_an_outage_outlasts_its_request() {
    let (test, browser) = amending().await;
    let outage = "const real = fetch;
        window.fetch = async (url, options) => {
            if (url.endsWith('set-mandates')) {
                window.firstExpiry ??= Number(JSON.parse(options.body).expires_at);
                const clock = await real(url.replace('set-mandates', 'offset'), { ...options, body: '{}' });
                if (!(Number((await clock.json()).offset) > firstExpiry)) throw new Error('away');
            }
            return real(url, options);
        }";
    browser.run(outage).await;
    browser.press("Revoke").await;
    browser.press("Yes").await;
    browser.until("window.firstExpiry").await;
    browser.press("Holdings").await;
    let listed = || command(&test, "bank-a", "mandate list bank-c", &[])["mandates"][0].clone();
    crate::support::eventually("it is revoked", async || listed().is_null().then_some(())).await;
}

#[tokio::test]
async fn a_revocation_does_not_wait_for_the_quota_to_let_it_read_the_clock() {
    let (test, browser) = amending().await;
    let used_up = "const real = fetch;
        const error = { code: 'QUOTA_EXCEEDED', message: '', retryable: true };
        window.fetch = async (url, options) =>
            url.endsWith('/offset') ? Response.json({ error }, { status: 429 }) : real(url, options)";
    browser.run(used_up).await;
    browser.press("Revoke").await;
    browser.press("Yes").await;
    let listed = || command(&test, "bank-a", "mandate list bank-c", &[])["mandates"][0].clone();
    crate::support::eventually("it is revoked", async || listed().is_null().then_some(())).await;
}

/// Bug 5113.
#[tokio::test]
async fn revoke_stays_on_the_screen_beside_the_longest_totals() {
    let test = TestCluster::start().await;
    let most = ledger::Amount::MAX;
    let grant =
        format!("mandate grant bank-c EUR --rights send --limit {most} --total-limit {most}");
    command(&test, "bank-a", &grant, &[]);
    let browser = signed_in(&test, "bank-a").await;
    browser.press("Mandates").await;
    browser.until("window.button = document.querySelector('td button')").await;
    let fits =
        "return button.getBoundingClientRect().right <= document.documentElement.clientWidth";
    assert_eq!(browser.run(fits).await, true);
}

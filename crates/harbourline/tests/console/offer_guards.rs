//! An offer is entered once and as it was typed, and is shown as it has settled.

use serde_json::Value;

use crate::browser::Browser;
use crate::entering::{BONDS, CASH, command, instruct, is_held_back, market, review_purchase};
use crate::offers::fill;
use crate::participant::{fill_leg, signed_in};
use crate::support::trading::trust;
use crate::support::{TestCluster, eventually, harbourline, success};

pub fn offer(test: &TestCluster, party: &str, terms: &str, price: &str) {
    command(test, party, &format!("offer {terms} --settle-within 1h --for"), &[price]);
}

fn shown(test: &TestCluster, reference: &str) -> Value {
    command(test, "bank-a", "offers show", &[reference])
}

/// Enters bank-a's purchase of ten bonds for 995, short of the review.
pub async fn enter(browser: &Browser, reference: &str) {
    browser.go("#/offers").await;
    browser.sees("h1", &["Offers"]).await;
    browser.press("New offer").await;
    fill(browser, &[("direction", "Receives"), ("quantity", "10"), ("instrument", "XS0001")]).await;
    fill(browser, &[("counterparty", "bank-b"), ("currency", "EUR"), ("cash_amount", "995")]).await;
    fill(browser, &[("reference", reference)]).await;
}

async fn review_match(browser: &Browser, reference: &str) {
    browser.press("Offers").await;
    browser.press("Review and match").await;
    browser.sees("main", &["Terms that must match"]).await;
    fill(browser, &[("reference", reference)]).await;
    browser.press("Review").await;
}

#[tokio::test]
async fn a_deal_that_both_banks_offered_at_different_prices_is_not_matched_without_a_warning() {
    let test = market().await;
    offer(&test, "bank-b", "deliver 10 XS0001 --to bank-a --reference S", "995 EUR");
    offer(&test, "bank-a", "receive 10 XS0001 --from bank-b --reference price", "996 EUR");
    offer(&test, "bank-a", "receive 11 XS0001 --from bank-b --reference size", "995 EUR");
    let buyer = signed_in(&test, "bank-a").await;
    review_match(&buyer, "again").await;
    is_held_back(&buyer, &["settle twice", "Offer price", "Offer size"]).await;
    buyer.press("It will not settle twice").await;
    buyer.press("Make offer").await;
    buyer.sees("Progress", &["10 of 10 XS0001 settled"]).await;
}

#[tokio::test]
async fn an_allegement_that_a_colleague_has_answered_and_a_used_reference_are_not_offered_again() {
    let test = market().await;
    offer(&test, "bank-b", "deliver 10 XS0001 --to bank-a --reference S", "995 EUR");
    let buyer = signed_in(&test, "bank-a").await;
    review_match(&buyer, "mine").await;
    offer(&test, "bank-a", "receive 10 XS0001 --from bank-b --reference P", "995 EUR");
    is_held_back(&buyer, &["no longer alleged"]).await;

    enter(&buyer, "P ").await;
    buyer.press("Review").await;
    is_held_back(&buyer, &["This reference has been used", "Offer P"]).await;
}

#[tokio::test]
async fn an_offer_and_an_instruction_for_one_deal_each_warn_of_the_other() {
    let test = market().await;
    instruct(&test, "bank-a", "bank-a", &[CASH, BONDS]);
    let buyer = signed_in(&test, "bank-a").await;
    enter(&buyer, "P").await;
    buyer.press("Review").await;
    is_held_back(&buyer, &["settle twice", "t1"]).await;

    offer(&test, "bank-a", "receive 10 XS0001 --from bank-b --reference P", "996 EUR");
    review_purchase(&buyer, "t2", "").await;
    is_held_back(&buyer, &["settle twice", "Offer P"]).await;
}

#[tokio::test]
async fn an_amount_is_not_sent_by_decimals_that_were_corrected_during_its_review() {
    let test = market().await;
    let (offering, trading) = (signed_in(&test, "bank-a").await, signed_in(&test, "bank-a").await);
    enter(&offering, "P").await;
    offering.press("Review").await;
    review_purchase(&trading, "t1", "").await;
    let file = test.dir().join("listed.csv");
    std::fs::write(&file, "name,kind,issuer,decimals\nEUR,cash,central-bank,2\n").unwrap();
    success(
        harbourline().args(["govern", "add-instruments"]).arg(file).arg("--dir").arg(test.dir()),
    );
    for (browser, button) in [(&trading, "Confirm and send"), (&offering, "Make offer")] {
        browser.press(button).await;
        browser.sees(".review", &["The decimals of EUR have changed"]).await;
    }
    for button in ["Back", "Review", "Make offer"] {
        offering.press(button).await;
    }
    offering.sees("Terms", &["995.00 EUR"]).await;
    assert_eq!(shown(&test, "P")["cash_amount"], "99500");
}

#[tokio::test]
async fn an_offer_without_a_last_day_can_be_sent_again_after_a_lost_answer_and_a_reload() {
    let test = market().await;
    let buyer = signed_in(&test, "bank-a").await;
    let lose_answers = "const real = fetch;
        window.fetch = async (url, options) => {
            const answer = await real(url, options);
            if (!url.endsWith('make-offer')) return answer;
            window.isMade ||= answer.ok;
            throw new Error('lost');
        }";
    buyer.run(lose_answers).await;
    enter(&buyer, "P").await;
    buyer.press("Review").await;
    buyer.press("Make offer").await;
    buyer.until("window.isMade").await;
    let deadline = shown(&test, "P")["settle_by"].clone();

    buyer.client.refresh().await.unwrap();
    buyer.sees("Not confirmed", &["P"]).await;
    enter(&buyer, "P").await;
    buyer.press("Review").await;
    buyer.press("Make offer").await;
    buyer.sees("Progress", &["0 of 10 XS0001 settled"]).await;
    assert_eq!(shown(&test, "P")["settle_by"], deadline);
}

#[tokio::test]
async fn the_list_shows_what_has_moved_and_what_is_left() {
    let test = market().await;
    offer(
        &test,
        "bank-b",
        "deliver 50 XS0001 --to bank-a --reference S --min-partial 1",
        "500 EUR",
    );
    let purchase = "receive 50 XS0001 --from bank-b --reference P --min-partial 1";
    offer(&test, "bank-a", purchase, "500 EUR");
    let buyer = signed_in(&test, "bank-a").await;
    buyer.press("Offers").await;
    buyer.sees("Newest first", &["+20 XS0001", "−200 EUR", "30 XS0001 have not"]).await;
}

#[tokio::test]
async fn a_hold_is_repeated_and_a_cancellation_stays_listed_after_their_page_is_left() {
    let test = market().await;
    offer(&test, "bank-a", "receive 10 XS0001 --from bank-b --reference P", "995 EUR");
    let buyer = signed_in(&test, "bank-a").await;
    let press_in_vain = async |buttons: &[&str], listed: &str| {
        buyer.go("#/offers/P").await;
        buyer.sees("Progress", &["0 of 10"]).await;
        test.nodes.kill("bank-a").unwrap();
        for button in buttons {
            buyer.press(button).await;
        }
        buyer.sees("main", &["Not confirmed"]).await;
        buyer.press("Holdings").await;
        buyer.sees("Still to be confirmed", &[listed]).await;
    };
    press_in_vain(&["Put on hold"], "The hold of offer P").await;
    test.nodes.start_all().await.unwrap();
    eventually("it is held", async || (shown(&test, "P")["hold"] == true).then_some(())).await;
    buyer.until("!document.body.innerText.includes('The hold of offer P')").await;

    // A reload ends the repeats, so none must get through before it.
    press_in_vain(&["Cancel offer", "Yes, cancel it"], "The cancellation of offer P").await;
    buyer.run("window.fetch = () => Promise.reject(new Error('away'))").await;
    test.nodes.start_all().await.unwrap();
    buyer.client.refresh().await.unwrap();
    buyer.sees("Still to be confirmed", &["The cancellation of offer P"]).await;
}

#[tokio::test]
async fn an_offers_dates_are_shown_as_they_were_given() {
    let test = market().await;
    let dated = "offer receive 5 XS0001 --from bank-b --reference P --settle-from 2099-03-02 --settle-by 2099-03-05";
    command(&test, "bank-a", dated, &[]);
    let buyer = signed_in(&test, "bank-a").await;
    buyer.go("#/offers/P").await;
    buyer.sees("Terms", &["Settles from 2099-03-02", "Settles by 2099-03-05"]).await;
    let near = "offer deliver 5 XS0001 --to bank-a --reference S --settle-from 2099-03-03 --settle-by 2099-03-05";
    command(&test, "bank-b", near, &[]);
    buyer.sees("Near misses", &["2099-03-03, which opens at"]).await;
}

#[tokio::test]
async fn an_offer_is_still_on_hold_after_its_request_to_cancel_is_withdrawn() {
    let test = market().await;
    offer(&test, "bank-b", "deliver 10 XS0001 --to bank-a --reference S", "995 EUR");
    offer(&test, "bank-a", "receive 10 XS0001 --from bank-b --reference P --hold", "995 EUR");
    let buyer = signed_in(&test, "bank-a").await;
    buyer.go("#/offers/P").await;
    buyer.sees("main", &["Pending"]).await;
    for button in ["Cancel offer", "Yes, cancel it", "Withdraw the request", "Yes"] {
        buyer.press(button).await;
    }
    let withdrawn = async || Some(shown(&test, "P")).filter(|it| it["cancel_requested"] == false);
    assert_eq!(eventually("the request is withdrawn", withdrawn).await["hold"], true);
}

#[tokio::test]
async fn a_slip_in_the_quantity_is_still_warned_of_once_the_other_bank_has_matched_it() {
    let test = market().await;
    offer(&test, "bank-b", "deliver 10 XS0001 --to bank-a --reference S", "995 EUR");
    offer(&test, "bank-a", "receive 1 XS0001 --from bank-b --reference slip", "995 EUR");
    offer(&test, "bank-b", "deliver 1 XS0001 --to bank-a --reference matched", "995 EUR");
    let settled = async || (shown(&test, "slip")["state"] == "STATE_SETTLED").then_some(());
    eventually("the slip has settled", settled).await;
    let buyer = signed_in(&test, "bank-a").await;
    review_match(&buyer, "again").await;
    is_held_back(&buyer, &["settle twice", "Offer slip"]).await;
}

/// Lists 2090-01-01 alone, and returns its close.
fn close_at(test: &TestCluster, hour: u64) -> String {
    let [opens_at, closes_at] = [6, hour].map(|it| (3_786_912_000 + it * 3600) * 1_000_000);
    let day = serde_json::json!({
        "date": "2090-01-01", "opens_at": opens_at, "cash_cut_off": closes_at, "closes_at": closes_at,
    });
    let file = test.dir().join("calendar.json");
    std::fs::write(&file, serde_json::json!({ "days": [day] }).to_string()).unwrap();
    success(harbourline().args(["govern", "set-calendar"]).arg(file).arg("--dir").arg(test.dir()));
    closes_at.to_string()
}

#[tokio::test]
async fn a_last_day_has_the_close_that_stands_when_it_is_sent() {
    let test = market().await;
    close_at(&test, 16);
    let buyer = signed_in(&test, "bank-a").await;
    let give_last_day = "const input = document.querySelector('[name=last_day]');
        input.value = '2090-01-01';
        input.dispatchEvent(new Event('input'))";
    enter(&buyer, "P").await;
    buyer.run(give_last_day).await;
    buyer.press("Review").await;
    buyer.sees("Review", &["2090-01-01"]).await;
    let close = close_at(&test, 17);
    buyer.press("Make offer").await;
    buyer.sees("Controls", &["New last day"]).await;
    assert_eq!(shown(&test, "P")["settle_by"], close);

    command(&test, "bank-a", "offers amend P --settle-by 2090-01-01T10:00:00Z", &[]);
    buyer.sees("Terms", &["10:00"]).await;
    buyer.run(give_last_day).await;
    let close = close_at(&test, 18);
    buyer.press("Amend").await;
    buyer.press("Yes").await;
    let amended = async || Some(shown(&test, "P")).filter(|it| it["revision"] == 2);
    assert_eq!(eventually("it is amended", amended).await["settle_by"], close);
}

#[tokio::test]
async fn a_matched_offer_shows_the_counterpartys_earlier_deadline() {
    let test = market().await;
    let sale = "offer deliver 5 XS0001 --to bank-a --reference S --hold --settle-by 2099-03-03";
    let purchase = "offer receive 5 XS0001 --from bank-b --reference P --settle-by 2099-03-09";
    command(&test, "bank-b", sale, &[]);
    command(&test, "bank-a", purchase, &[]);
    let buyer = signed_in(&test, "bank-a").await;
    buyer.go("#/offers/P").await;
    buyer.sees("Progress", &["It can settle only until", "unless bank-b extends"]).await;
}

#[tokio::test]
async fn a_user_whose_send_crosses_a_programs_is_warned() {
    let delay_sends = "const real = fetch, gate = new Promise((open) => (window.letPass = open));
        window.fetch = async (url, options) => {
            if (/(make-offer|instruct)$/.test(url)) await ((window.isSending = true), gate);
            return real(url, options);
        }";
    for button in ["Confirm and send", "Make offer"] {
        let test = market().await;
        let browser = signed_in(&test, "bank-a").await;
        if button == "Make offer" {
            enter(&browser, "P").await;
            browser.press("Review").await;
        } else {
            review_purchase(&browser, "t1", "").await;
        }
        browser.run(delay_sends).await;
        browser.press(button).await;
        browser.until("window.isSending").await;
        offer(&test, "bank-a", "receive 10 XS0001 --from bank-b --reference other", "995 EUR");
        browser.run("letPass()").await;
        browser.sees(".review", &["at the same moment", "Offer other"]).await;
    }
}

#[tokio::test]
async fn of_two_users_who_send_one_deal_at_once_only_the_first_enters_it() {
    let test = market().await;
    let (trading, offering) = (signed_in(&test, "bank-a").await, signed_in(&test, "bank-a").await);
    review_purchase(&trading, "t1", "").await;
    enter(&offering, "P").await;
    offering.press("Review").await;
    // The send outlasts the page's patience, as a request that is on its way does.
    let delay_send = "const real = fetch, gate = new Promise((open) => (window.letPass = open));
        window.fetch = async (url, options) => {
            if (!/instruct$/.test(url)) return real(url, options);
            await ((window.isSending = true), gate);
            return real(url, { ...options, signal: undefined });
        }";
    trading.run(delay_send).await;
    trading.press("Confirm and send").await;
    trading.until("window.isSending").await;

    offering.press("Make offer").await;
    is_held_back(&offering, &["would then settle twice", "t1"]).await;
    trading.run("letPass()").await;
    is_held_back(&offering, &["would then settle twice", "t1", "nmatched"]).await;
    let (client, party) = (test.client("bank-a").await, "bank-a".parse().unwrap());
    let unknown = client.offer(&party, &"P".parse().unwrap()).await.unwrap_err();
    assert_eq!(unknown.code, ledger::Code::UnknownOffer);

    offering.press("It will not settle twice").await;
    offering.press("Make offer").await;
    offering.sees("Progress", &["0 of 10 XS0001"]).await;
}

#[tokio::test]
async fn an_entry_that_was_announced_and_never_arrived_is_not_called_in_flight() {
    let test = market().await;
    let (first, second) = (signed_in(&test, "bank-a").await, signed_in(&test, "bank-a").await);
    let lose_send = "const real = fetch;
        window.fetch = (url, options) =>
            /instruct$/.test(url) ? Promise.reject(new TypeError('lost')) : real(url, options)";
    review_purchase(&first, "t1", "").await;
    first.run(lose_send).await;
    first.press("Confirm and send").await;
    first.sees(".review", &["Not confirmed"]).await;

    review_purchase(&second, "t2", "").await;
    second.press("Confirm and send").await;
    is_held_back(&second, &["has not received it", "t1 by bank-a Announced, not received"]).await;
    let shown = second.sees(".review", &[]).await;
    assert!(!shown.contains("In flight") && !shown.contains("any other cancelled"), "{shown}");
}

#[tokio::test]
async fn a_deal_that_both_banks_could_submit_is_led_to_an_offer() {
    let test = market().await;
    for (grantor, grantee) in [("bank-a", "bank-b"), ("bank-b", "bank-a")] {
        trust(test.cluster(), grantor, grantee, &["EUR", "XS0001"]).await;
    }
    let buyer = signed_in(&test, "bank-a").await;
    review_purchase(&buyer, "ours", "").await;
    buyer.press("Edit").await;
    buyer.press("Under mandates").await;
    buyer.press("Review").await;
    is_held_back(&buyer, &["bank-b may submit this deal too"]).await;

    command(&test, "bank-b", "submit --id theirs", &[CASH, BONDS]);
    is_held_back(&buyer, &["theirs by bank-b Committed", "What has settled is final"]).await;
    let shown = buyer.sees(".review", &[]).await;
    assert!(!shown.contains("any other cancelled"), "{shown}");
    buyer.press("Enter it as an offer").await;
    buyer.sees("h1", &["New offer"]).await;
}

#[tokio::test]
async fn a_bank_that_answers_an_allegement_sees_its_own_offers_with_that_counterparty() {
    let test = market().await;
    offer(&test, "bank-b", "deliver 10 XS0001 --to bank-a --reference S", "995 EUR");
    offer(&test, "bank-a", "receive 9 XS0001 --from bank-b --reference slip", "900 EUR");
    offer(&test, "bank-b", "deliver 9 XS0001 --to bank-a --reference matched", "900 EUR");
    let settled = async || (shown(&test, "slip")["state"] == "STATE_SETTLED").then_some(());
    eventually("the slip has settled", settled).await;
    let buyer = signed_in(&test, "bank-a").await;
    review_match(&buyer, "again").await;
    is_held_back(&buyer, &["settle twice", "Offer slip"]).await;
    buyer.sees("Your open and recent offers with bank-b", &["slip", "900", "Settled"]).await;
}

#[tokio::test]
async fn of_two_banks_that_could_both_submit_a_deal_only_one_can_waive_the_warning() {
    let test = market().await;
    for (grantor, grantee) in [("bank-a", "bank-b"), ("bank-b", "bank-a")] {
        trust(test.cluster(), grantor, grantee, &["EUR", "XS0001"]).await;
    }
    let seller = signed_in(&test, "bank-b").await;
    seller.press("New trade").await;
    fill_leg(&seller, 1, ["10", "XS0001", "bank-a", ""]).await;
    fill_leg(&seller, 2, ["995", "EUR", "bank-a", ""]).await;
    seller.press("Under mandates").await;
    seller.press("Review").await;
    is_held_back(&seller, &["only bank-a can submit it here"]).await;
    assert_eq!(seller.run("return document.querySelector('.review input')").await, Value::Null);
}

#[tokio::test]
async fn a_warning_lists_a_deal_from_another_account_once_and_none_in_the_other_direction() {
    let test = market().await;
    command(&test, "bank-a", "accounts open bank-a/c1", &[]);
    let terms = "receive 10 XS0001 --from bank-b --account bank-a/c1 --reference other";
    offer(&test, "bank-a", terms, "995 EUR");
    offer(&test, "bank-a", "deliver 3 XS0001 --to bank-b --reference sale", "300 EUR");
    let buyer = signed_in(&test, "bank-a").await;
    enter(&buyer, "P").await;
    buyer.press("Review").await;
    is_held_back(&buyer, &["settle twice", "Offer other"]).await;

    offer(&test, "bank-b", "deliver 2 XS0001 --to bank-a --reference S", "200 EUR");
    offer(&test, "bank-a", "receive 2 XS0001 --from bank-b --reference done", "200 EUR");
    let settled = async || (shown(&test, "done")["state"] == "STATE_SETTLED").then_some(());
    eventually("it has settled", settled).await;
    offer(&test, "bank-b", "deliver 2 XS0001 --to bank-a --reference S2", "200 EUR");
    review_match(&buyer, "again").await;
    let listed = buyer.sees(".references", &["Offer done"]).await;
    assert!(!listed.contains("sale") && !listed.contains("offer-"), "{listed}");
}

//! Coupons, dividends and maturity, as docs/integrate/events.md has them.

use std::fs;
use std::time::{Duration, Instant};

use ledger::{EventKey, EventStatus, Offset};
use serde_json::{Value, json};

use crate::accounts::{columns, run, run_commands_of};
use crate::curl::Curl;
use crate::helpers::*;
use crate::importing::command;
use crate::support::{TestCluster, failure};

const PAGE: &str = include_str!("../../../../docs/integrate/events.md");

async fn once(
    test: &TestCluster,
    (viewer, id): (&str, &str),
    is_so: impl Fn(&EventStatus) -> bool,
) -> EventStatus {
    let key = EventKey { issuer: party("registrar"), id: id.parse().unwrap() };
    let client = test.client(viewer).await;
    let attempt = async || client.event(&party(viewer), &key).await.ok().filter(&is_so);
    eventually("the event has got that far", attempt).await
}

fn holdings(test: &TestCluster, owner: &str) -> Value {
    let held = &run(test, &format!("balances --all-accounts --as {owner}"))["balances"];
    columns(held, &["owner", "instrument", "amount"])
}

#[tokio::test(flavor = "multi_thread")]
async fn the_manuals_commands_pay_a_coupon_report_a_claim_and_redeem_the_bond() {
    let test = TestCluster::start().await;
    let (coupons, rest) = PAGE.split_once("## Claims").unwrap();
    let (claims, maturity) = rest.split_once("## Maturity").unwrap();
    let printed = run_commands_of(&test, coupons).await;
    assert!(printed.contains("cancelled"), "{printed}");
    once(&test, ("bank-b", "XS0001-C1"), |it| it.sums.paid == 750 + 502).await;
    let (code, _) = failure(&mut command(&test, "events cancel XS0001-C1 --as registrar"));
    assert_eq!(code, "TOO_LATE");

    assert!(run_commands_of(&test, claims).await.contains("Claims: 1."));
    for side in ["bank-a", "bank-b"] {
        let claims = &run(&test, &format!("events claims XS0001-C1 --as {side}"))["claims"];
        let line = columns(claims, &["seller", "buyer", "quantity", "cash"]);
        assert_eq!(line, json!([["bank-b", "bank-a", 40, 100]]));
    }

    run_commands_of(&test, maturity).await;
    once(&test, ("bank-b", "XS0001-final"), |it| it.sums.paid == 50_100).await;
    assert_eq!(
        holdings(&test, "bank-b"),
        json!([["bank-b", "EUR", 30_750], ["bank-b/client-7", "EUR", 20_602]])
    );
    let offer = run(&test, "offers show P-1 --as bank-a").to_string();
    assert!(offer.contains("MATURED"), "{offer}");
    let (code, _) = failure(&mut command(&test, "issue 1 XS0001 --to registrar --as registrar"));
    assert_eq!(code, "MATURED");

    let today = jiff::Timestamp::now().strftime("%F");
    let statement = run(&test, &format!("statement {today} --account bank-b/client-7 --as bank-b"));
    assert_eq!(
        columns(&statement["movements"], &["amount", "event_id"]),
        json!([[201, null], [502, "XS0001-C1"], [-201, "XS0001-final"], [20_100, "XS0001-final"]])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn json_announces_cancels_and_lists_and_bad_input_is_told_what_is_wrong() {
    let test = market().await;
    fund(test.cluster(), "registrar", "EUR", 1_000).await;
    let (issuer, holder) = (Curl::of(&test, "registrar"), Curl::of(&test, "bank-b"));
    let now = test.client("registrar").await.now().await.unwrap();
    let after = |seconds| now.plus(Duration::from_secs(seconds)).0;
    let coupon = |changes: Value| {
        let mut call = json!({
            "party": "registrar", "event_id": "C1", "kind": "KIND_COUPON", "instrument": "XS0001", "currency": "EUR",
            "rate": { "numerator": 1, "denominator": 3 }, "record_at": now.0, "pay_from": now.0,
        });
        call.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        call
    };
    let redemption = json!({ "party": "registrar", "event_id": "R", "kind": "KIND_REDEMPTION", "instrument": "XS0001" });
    for (call, code, words) in [
        (coupon(json!({ "kind": "KIND_UNSPECIFIED" })), "INVALID_REQUEST", "`kind`"),
        (coupon(json!({ "currency": "" })), "INVALID_REQUEST", "needs `currency`"),
        (coupon(json!({ "rate": { "numerator": 1 } })), "INVALID_REQUEST", "denominator"),
        (coupon(json!({ "record_at": after(5) })), "INVALID_REQUEST", "is after `pay_from`"),
        (coupon(json!({ "record_at": 1 })), "INVALID_TIME", "founded"),
        (coupon(json!({ "currency": "LU0001" })), "INVALID_REQUEST", "cash"),
        (coupon(json!({ "instrument": "XS9" })), "UNKNOWN_INSTRUMENT", "XS9"),
        (coupon(json!({ "instrument": "EUR" })), "NOT_ISSUER", "EUR"),
        (coupon(json!({ "account": "registrar/none" })), "UNKNOWN_ACCOUNT", "never opened"),
        (coupon(json!({ "kind": "KIND_REDEMPTION" })), "INVALID_REQUEST", "takes no `currency`"),
        (redemption, "INVALID_REQUEST", "set-maturity"),
    ] {
        let error = &issuer.post("/v1/announce-event", &call).await.body["error"];
        let is_clear = error["message"].as_str().is_some_and(|it| it.contains(words));
        assert!(error["code"] == code && is_clear, "{call}: {error}");
    }

    let later = coupon(json!({ "event_id": "C2", "pay_from": after(600) }));
    for call in [&coupon(json!({})), &coupon(json!({})), &later] {
        issuer.post("/v1/announce-event", call).await.ok();
    }
    let other = issuer.post("/v1/announce-event", &coupon(json!({ "pay_from": after(1) }))).await;
    assert_eq!(other.body["error"]["code"], "ID_CONFLICT");
    let cancel = |id: &str| json!({ "party": "registrar", "event_id": id });
    assert_ne!(issuer.post("/v1/cancel-event", &cancel("C2")).await.ok()["cancelled_at"], "0");
    for (id, code) in [("C1", "TOO_LATE"), ("C3", "UNKNOWN_EVENT")] {
        assert_eq!(issuer.post("/v1/cancel-event", &cancel(id)).await.body["error"]["code"], code);
    }

    once(&test, ("bank-b", "C1"), |it| it.sums.paid > 0).await;
    once(&test, ("bank-b", "C2"), |it| it.cancelled_at.is_some()).await;
    let listed = holder.get("/v1/events?party=bank-b").await.ok();
    assert_eq!(
        columns(&listed["events"], &["event_id", "kind", "instrument", "due", "paid"]),
        json!([
            ["C1", "KIND_COUPON", "XS0001", "333", "333"],
            ["C2", "KIND_COUPON", "XS0001", "0", "0"]
        ])
    );
    let taken =
        settle(&test.client("bank-a").await, purchase(&format!("event-{:024}", 7), 1)).await;
    assert!(taken.is_err_and(|it| it.message.contains("event")));
}

/// `HOLDERS=100000` runs it at full size, and `FAULTS=no` leaves the issuer its disk. It prints how long that took.
#[tokio::test(flavor = "multi_thread")]
async fn a_coupon_reaches_each_account_once_though_a_holder_is_down_and_the_issuer_loses_its_disk()
{
    let count = std::env::var("HOLDERS").map_or(3_000, |it| it.parse::<u64>().unwrap());
    let test = market().await;
    let owners = ["bank-a", "bank-b", "pension-fund"];
    let owner = |n: u64| if n % 100 == 99 { "bank-c" } else { owners[n as usize % 3] };
    let rows = (0..count).map(|n| format!("{}/c{n},LU0001,{}\n", owner(n), 1 + n % 7));
    fs::write(
        test.dir().join("p.csv"),
        format!("owner,instrument,units\n{}", String::from_iter(rows)),
    )
    .unwrap();
    for holder in owners.into_iter().chain(["bank-c"]) {
        run(&test, &format!("import p.csv --consent --as {holder}"));
    }
    run(&test, "import p.csv --as registrar");
    let due = u128::from((0..count).map(|n| 3 * (1 + n % 7)).sum::<u64>());
    // Cash for a second payment is at hand, so that only the rule prevents one.
    fund(test.cluster(), "registrar", "EUR", 2 * due as u64).await;
    test.nodes.kill("bank-c").unwrap();

    let Offset(now) = test.client("registrar").await.now().await.unwrap();
    let terms = format!("--currency EUR --rate 3/1 --record-at {now} --pay-from {now}");
    let began = Instant::now();
    run(&test, &format!("events coupon D1 LU0001 {terms} --as registrar"));
    let away = count / 100;
    let pay = async {
        if std::env::var_os("FAULTS").is_none() {
            once(&test, ("registrar", "D1"), |it| it.sums.payments - it.sums.unpaid >= count / 5)
                .await;
            test.nodes.kill("registrar").unwrap();
            fs::remove_dir_all(test.cluster().data_dir("registrar")).unwrap();
            let lost = began.elapsed();
            test.bring_up("registrar").await;
            println!(
                "The issuer lost its disk after {lost:?}, and was back after {:?}.",
                began.elapsed()
            );
        }
        once(&test, ("registrar", "D1"), |it| it.is_filed && it.sums.unpaid == away).await
    };
    let (buyer, mut waits) = (test.client("bank-a").await, Vec::new());
    let trade_meanwhile = async {
        for n in 0.. {
            let (at, cash) = (Instant::now(), vec![leg("bank-a", "bank-b", "EUR", 1)]);
            committed(settle(&buyer, trade("bank-a", &format!("t{n}"), cash)).await);
            waits.push(at.elapsed());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let status = tokio::select! { status = pay => status, () = trade_meanwhile => unreachable!() };
    waits.sort();
    let [p50, p99] = [50, 99].map(|it| waits.get(waits.len() * it / 100));
    println!(
        "{count} accounts took {:?}. Other trades: p50 {p50:?}, p99 {p99:?}.",
        began.elapsed()
    );
    assert_eq!((status.sums.due, status.sums.payments), (due, count));

    test.bring_up("bank-c").await;
    let status = once(&test, ("registrar", "D1"), |it| it.sums.unpaid == 0).await;
    assert_eq!(balance(test.cluster(), "registrar", "EUR", status.offset).await, due as u64);
    let mut paid = 0;
    for holder in owners.into_iter().chain(["bank-c"]) {
        once(&test, (holder, "D1"), |it| it.offset >= status.offset).await;
        for row in holdings(&test, holder).as_array().unwrap().iter().filter(|it| it[1] == "EUR") {
            if let Some((_, n)) = row[0].as_str().unwrap().split_once("/c") {
                assert_eq!(row[2], 3 * (1 + n.parse::<u64>().unwrap() % 7), "{row}");
                paid += 1;
            }
        }
    }
    assert_eq!(paid, count);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_may_only_act_learns_nothing_of_the_register_or_the_paying_account() {
    use api::token::{Claims, Parties};

    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-b", "XS0001", 70).await;
    let claims = Claims::new(Parties::Only([].into()), Parties::All, Duration::from_secs(3600));
    let token = cluster::issue_token(&test.cluster().node_file("registrar"), &claims).unwrap();
    let actor = Curl::of(&test, "registrar").with_token(token);
    let now = test.client("registrar").await.now().await.unwrap();
    let coupon = |id: &str, pay_from: Offset| {
        json!({
            "party": "registrar", "event_id": id, "kind": "KIND_COUPON", "instrument": "XS0001", "currency": "EUR",
            "rate": { "numerator": 1, "denominator": 1 }, "record_at": now, "pay_from": pay_from,
        })
    };
    let later = now.plus(Duration::from_secs(600));
    for body in [coupon("C1", now), coupon("C2", later)] {
        actor.post("/v1/announce-event", &body).await.ok();
    }
    once(&test, ("registrar", "C1"), |it| it.sums.due >= 70).await;
    let cancellation = json!({ "party": "registrar", "event_id": "C2" });
    for (call, body) in [("announce-event", coupon("C1", now)), ("cancel-event", cancellation)] {
        let seen = actor.post(&format!("/v1/{call}"), &body).await.ok();
        let shown = ["due", "payments", "unpaid", "account"].map(|it| seen[it].as_str().unwrap());
        assert_eq!(shown, ["0", "0", "0", ""], "{seen}");
    }
}

/// bank-b sells bank-a 40 in a trade that waits for a third side, and then the coupon `C1` pays 2 for each.
async fn pay_a_coupon_during_a_sale(test: TestCluster) -> TestCluster {
    pay_a_coupon_during(test, false).await
}

/// The third side has yet to instruct, unless it `has_later_date`.
async fn pay_a_coupon_during(test: TestCluster, has_later_date: bool) -> TestCluster {
    let sale =
        json!({ "sender": "bank-b", "receiver": "bank-a", "instrument": "XS0001", "amount": 40 });
    let fee =
        json!({ "sender": "bank-b", "receiver": "registrar", "instrument": "EUR", "amount": 5 });
    let registrar = test.client("registrar").await;
    let settle_by = registrar.now().await.unwrap().plus(Duration::from_secs(3600));
    for (side, legs) in [("bank-a", json!([sale])), ("bank-b", json!([sale, fee]))] {
        let body = json!({
            "party": side, "coordinator": "bank-b", "trade_id": "t1", "legs": legs, "settle_by": settle_by,
        });
        Curl::of(&test, side).post("/v1/instruct", &body).await.ok();
    }
    let key = ledger::TradeKey { submitter: party("bank-b"), id: "t1".parse().unwrap() };
    let (mut heard_at, mut pairs) =
        (Offset::ZERO, vec![("bank-a", "bank-b"), ("bank-b", "bank-a")]);
    if has_later_date {
        let body = json!({
            "party": "registrar", "coordinator": "bank-b", "trade_id": "t1", "legs": [fee], "settle_by": settle_by,
            "settle_from": settle_by.minus(Duration::from_secs(60)),
        });
        Curl::of(&test, "registrar").post("/v1/instruct", &body).await.ok();
        pairs.push(("bank-b", "registrar"));
    }
    for (side, other) in pairs {
        let (client, unheard) =
            (test.client(side).await, ledger::Obstacle::NotInstructed(party(other)));
        let heard = async || {
            let status = client.instruction(&party(side), &key).await.ok()?;
            (!status.waiting_for.contains(&unheard)).then_some(status.offset)
        };
        heard_at = heard_at.max(eventually("it has heard of the other end", heard).await);
    }
    let terms = format!("--currency EUR --rate 2/1 --record-at {heard_at} --pay-from {heard_at}");
    run(&test, &format!("events coupon C1 XS0001 {terms} --as registrar"));
    for side in ["bank-a", "bank-b"] {
        once(&test, (side, "C1"), |it| heard_at <= it.offset).await;
    }
    test
}

fn assert_both_ends_claim(test: &TestCluster) {
    for side in ["bank-a", "bank-b"] {
        let claims = &run(test, &format!("events claims C1 --as {side}"))["claims"];
        let line = columns(claims, &["seller", "buyer", "quantity", "cash"]);
        assert_eq!(line, json!([["bank-b", "bank-a", 40, 80]]), "{side}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn both_ends_claim_for_an_undated_sale_whose_third_side_has_yet_to_instruct() {
    assert_both_ends_claim(&pay_a_coupon_during_a_sale(TestCluster::start().await).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn both_ends_claim_although_a_third_side_that_only_one_hears_of_has_a_later_date() {
    assert_both_ends_claim(&pay_a_coupon_during(TestCluster::start().await, true).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_on_a_seller_that_was_paid_outlasts_the_events_cancellation() {
    let test = TestCluster::start().await;
    // The issuer has cash only for the seller.
    fund(test.cluster(), "bank-b", "XS0001", 40).await;
    fund(test.cluster(), "bank-a", "XS0001", 1000).await;
    fund(test.cluster(), "registrar", "EUR", 80).await;
    let test = pay_a_coupon_during_a_sale(test).await;
    once(&test, ("bank-b", "C1"), |it| it.sums.paid == 80).await;
    let mut rotation = crate::support::harbourline();
    rotation.args(["govern", "rotate-keys", "registrar", "--dir"]).arg(test.dir());
    let rotated = rotation.output().unwrap();
    assert!(rotated.status.success(), "{rotated:?}");
    let cancel = async || {
        let ended = command(&test, "events cancel C1 --as registrar").output().unwrap();
        ended.status.success().then_some(())
    };
    eventually("the issuer's node is back under its new keys", cancel).await;
    for side in ["bank-a", "bank-b"] {
        once(&test, (side, "C1"), |it| it.cancelled_at.is_some()).await;
    }
    assert_both_ends_claim(&test);
}

//! Dates, the calendar, holds and priorities, through JSON and the command line.

use std::fs;
use std::time::Duration;

use ledger::Offset;
use serde_json::{Value, json};

use crate::command_line::command;
use crate::curl::Curl;
use crate::helpers::*;
use crate::support::calendar::{close_soon, list_days};
use crate::support::{failure, success};

const HOUR: u64 = 3_600_000_000;
const PAYMENT: &[&str] = &["50 EUR from bank-a to bank-b"];

fn day(date: &str, [opens_at, cash_cut_off, closes_at]: [u64; 3]) -> Value {
    json!({ "date": date, "opens_at": opens_at, "cash_cut_off": cash_cut_off, "closes_at": closes_at })
}

fn set_calendar(test: &TestCluster, text: impl ToString) -> std::process::Command {
    let file = test.dir().join("calendar.json");
    fs::write(&file, text.to_string()).unwrap();
    command(test, "govern set-calendar", &[file.to_str().unwrap()])
}

#[tokio::test]
async fn a_trade_for_a_real_date_fails_at_the_cut_off_and_settles_when_governance_extends_the_day()
{
    let test = market().await;
    let now = test.client("bank-a").await.offset().await.unwrap().0;
    let calendar = |cut_off| {
        let monday = day("2031-03-17", [20, 21, 22].map(|hours| now + hours * HOUR));
        json!({ "days": [day("2031-03-14", [now - HOUR, cut_off, now + HOUR]), monday] })
    };
    success(&mut set_calendar(&test, calendar(now)));
    let run = |words: &str, legs| success(&mut command(&test, words, legs));
    let shown = run("calendar --as bank-a", &[])["days"].take();
    assert_eq!(shown[1], calendar(now)["days"][1]);
    // No date begins before its list is in force.
    let opening = shown[0]["opens_at"].as_u64().unwrap();
    assert!(now < opening);

    let terms = "--coordinator bank-a --id t1 --settle-by 2031-03-17";
    let saturday = format!("instruct --as bank-a {terms} --settle-from 2031-03-15");
    let (_, message) = failure(&mut command(&test, &saturday, PAYMENT));
    assert!(message.contains("The next is 2031-03-17"), "{message}");
    let taken =
        run(&format!("instruct --as bank-a {terms} --settle-from 2031-03-14 --hold"), PAYMENT);
    assert_eq!([&taken["settle_from"], &taken["settle_by"]], [opening, now + 22 * HOUR]);
    run(&format!("instruct --as bank-b {terms}"), PAYMENT);
    run("coordinate --as bank-a --id t1 --settle-by 2031-03-17 bank-a bank-b", &[]);
    let amended = run("instructions amend t1 --as bank-a --release --priority high", &[]);
    let shown = ["failing", "hold", "priority", "revision"].map(|field| amended[field].clone());
    // The second role has taken the first revision.
    assert_eq!(json!(shown), json!([true, false, "high", 2]));
    assert!(amended["waiting_for"].as_array().unwrap().iter().any(|it| it["kind"] == "closed"));

    success(&mut set_calendar(&test, calendar(now + HOUR)));
    let has_settled =
        async || (run("instructions show t1 --as bank-a", &[])["state"] == "settled").then_some(());
    eventually("the trade settles", has_settled).await;

    let curl = Curl::of(&test, "bank-b");
    let answered = curl.post("/v1/calendar", &json!({})).await.ok();
    success(&mut set_calendar(&test, format!("\u{feff}{answered:#}")));
    let in_seconds =
        json!({ "days": [day("2031-03-14", [0, 1, 2].map(|it| now / 1_000_000 + it))] });
    assert_eq!(failure(&mut set_calendar(&test, in_seconds)).0, "INVALID_TIME");
    for bad in
        ["", "{}", r#"{"days": [{"date": "2031-03-14"}]}"#, r#"{"days": [], "zones": "UTC"}"#]
    {
        assert_eq!(failure(&mut set_calendar(&test, bad)).0, "INVALID_REQUEST", "{bad}");
    }
    assert_eq!(curl.get("/v1/calendar").await.ok(), answered);
}

#[tokio::test]
async fn json_holds_amends_and_releases_an_instruction_and_refuses_what_cannot_be_meant() {
    let test = market().await;
    let (curl, now) =
        (Curl::of(&test, "bank-a"), test.client("bank-a").await.offset().await.unwrap().0);
    let post = async |call: &str, mut body: Value| {
        for (field, value) in [("party", "bank-a"), ("coordinator", "bank-a"), ("trade_id", "t1")] {
            body.as_object_mut().unwrap().entry(field).or_insert(value.into());
        }
        curl.post(&format!("/v1/{call}"), &body).await
    };
    let legs =
        json!([{ "sender": "bank-a", "receiver": "bank-b", "instrument": "EUR", "amount": 50 }]);
    let (amend, end) = ("amend-instruction", now + HOUR);
    for (call, body, code) in [
        (amend, json!({ "hold": "HOLD_ON" }), "UNKNOWN_INSTRUCTION"),
        ("instruct", json!({ "legs": legs, "hold": true }), "INVALID_REQUEST"),
        (
            "instruct",
            json!({ "legs": legs, "settle_from": end, "settle_by": end }),
            "INVALID_REQUEST",
        ),
        (
            "instruct",
            json!({ "legs": legs, "settle_from": end / 1_000, "settle_by": end }),
            "INVALID_TIME",
        ),
        ("instruct", json!({ "legs": legs, "priority": 9, "settle_by": end }), "INVALID_REQUEST"),
    ] {
        assert_eq!(post(call, body.clone()).await.error().1, code, "{body}");
    }
    let held = json!({ "legs": legs, "settle_by": end, "hold": true, "priority": "PRIORITY_LOW" });
    post("instruct", held.clone()).await.ok();
    success(&mut command(
        &test,
        "instruct --as bank-b --coordinator bank-a --id t1 --settle-within 1h",
        PAYMENT,
    ));
    success(&mut command(
        &test,
        "coordinate --as bank-a --id t1 --settle-within 1h bank-a bank-b",
        &[],
    ));
    for (call, body, code) in [
        ("instruct", json!({ "legs": legs, "settle_by": end }), "ID_CONFLICT"),
        (amend, json!({}), "INVALID_REQUEST"),
        (amend, json!({ "settle_by": now }), "INVALID_REQUEST"),
        (amend, json!({ "hold": "HOLD_OFF", "if_revision": 2 }), "ID_CONFLICT"),
        // Its caller has not seen the second role, which has a deadline of its own.
        (amend, json!({ "settle_by": end + HOUR, "if_revision": 0 }), "ID_CONFLICT"),
        (amend, json!({ "hold": "HOLD_ON", "party": "bank-b" }), "PERMISSION_DENIED"),
    ] {
        assert_eq!(post(call, body.clone()).await.error().1, code, "{body}");
    }
    let extended = post(amend, json!({ "settle_by": end + HOUR, "if_revision": 1 })).await.ok();
    assert_eq!(
        (&extended["settle_by"], &extended["hold"]),
        (&json!((end + HOUR).to_string()), &json!(true))
    );
    assert!(extended["waiting_for"].as_array().unwrap().iter().any(|it| it["kind"] == "KIND_HOLD"));

    post(amend, json!({ "hold": "HOLD_OFF", "if_revision": extended["revision"] })).await.ok();
    let mut retry = held;
    retry["wait"] = true.into();
    assert_eq!(post("instruct", retry).await.ok()["status"], "STATUS_COMMITTED");
    assert_eq!(post(amend, json!({ "hold": "HOLD_ON" })).await.error().1, "TOO_LATE");
}

#[tokio::test]
async fn a_token_that_may_only_act_ties_its_release_and_learns_nothing_else() {
    use api::token::{Claims, Parties};

    let test = market().await;
    let instruct = "instruct --as bank-b --coordinator bank-a --id t1 --settle-within 1h --hold";
    success(&mut command(&test, instruct, PAYMENT));
    let curl_with = |read, act| {
        let claims = Claims::new(read, act, std::time::Duration::from_secs(3600));
        let token = cluster::issue_token(&test.cluster().node_file("custodian"), &claims).unwrap();
        Curl::of(&test, "bank-b").with_token(token)
    };
    let actor = curl_with(Parties::Only([].into()), Parties::All);
    let post = async |curl: &Curl, call: &str, mut body: Value| {
        for (field, value) in [("party", "bank-b"), ("coordinator", "bank-a"), ("trade_id", "t1")] {
            body[field] = value.into();
        }
        curl.post(&format!("/v1/{call}"), &body).await
    };
    let (hold, before) = (json!({ "hold": "HOLD_ON" }), json!({ "before_change": true }));
    post(&actor, "amend-instruction", hold.clone()).await.ok();
    let seen = post(&actor, "instruction", before.clone()).await.ok();
    assert!(seen["revision"] == 1 && !seen.to_string().contains("EUR"), "{seen}");
    let stranger = curl_with(Parties::Only([].into()), Parties::Only([].into()));
    assert_eq!(post(&stranger, "instruction", before.clone()).await.error().1, "PERMISSION_DENIED");
    assert_eq!(stranger.post("/v1/offset", &before).await.error().1, "PERMISSION_DENIED");
    let as_of = actor.post("/v1/offset", &before).await.ok()["offset"].clone();
    let bare = post(&actor, "amend-instruction", json!({ "hold": "HOLD_OFF" })).await;
    assert_eq!(bare.error().1, "INVALID_REQUEST");

    let release = json!({ "hold": "HOLD_OFF", "if_revision": 1, "change_id": "once" });
    assert_eq!(post(&actor, "amend-instruction", release.clone()).await.ok()["hold"], false);
    post(&actor, "amend-instruction", hold).await.ok();
    assert_eq!(post(&actor, "amend-instruction", release).await.ok()["hold"], true);
    let late = json!({ "hold": "HOLD_OFF", "as_of": as_of });
    assert_eq!(post(&actor, "amend-instruction", late).await.error().1, "ID_CONFLICT");
}

/// A market in which today has closed. Returns the days after it, by their distance.
async fn market_after_the_close() -> (TestCluster, impl Fn(u64) -> Value) {
    let test = market().await;
    let now = test.client("bank-a").await.offset().await.unwrap().0 + 1;
    let later = move |days: u64| {
        let opens = now + days * 24 * HOUR;
        let date = ledger::Calendar::default().date_at(Offset(opens));
        day(&date.to_string(), [opens - HOUR, opens + HOUR, opens + HOUR])
    };
    let mut today = later(0);
    (today["cash_cut_off"], today["closes_at"]) = (now.into(), now.into());
    success(&mut set_calendar(&test, json!({ "days": [today, later(1)] })));
    (test, later)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_closed_day_stays_booked_and_closed_whatever_is_listed_after_it() {
    let (test, later) = market_after_the_close().await;
    let statement = |days| {
        let words = format!("statement {} --as bank-a", later(days)["date"].as_str().unwrap());
        success(&mut command(&test, &words, &[]))
    };
    let closed = statement(0);
    for days in [json!([later(1)]), json!([]), json!([]), json!([later(1)])] {
        let listed = json!({ "days": days });
        success(&mut set_calendar(&test, &listed));
        let (_, why) = failure(&mut set_calendar(&test, json!({ "days": [later(0)] })));
        assert!(why.contains("has closed"), "{why}");
        assert_eq!(statement(0), closed, "{days}");
        assert_eq!(statement(1)["opening_offset"], closed["closing_offset"], "{days}");
        let shown = success(&mut command(&test, "calendar --as bank-a", &[]));
        assert_eq!(shown == listed, days == json!([]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_closed_day_is_taken_again_only_with_its_own_hours_however_many_lists_have_followed() {
    let test = market().await;
    let opens = Offset(test.client("bank-a").await.now().await.unwrap().0 - HOUR);
    let first = close_soon(&test, |it| vec![("2090-01-02", opens, it)]).await;
    let second = close_soon(&test, |it| vec![("2090-01-03", first, it)]).await;
    let third = ("2090-01-04", second, Offset(second.0 + HOUR));
    list_days(&test, &[third]).await.unwrap();
    let closed = [("2090-01-02", opens, first), ("2090-01-03", first, second)];
    for (date, opens, close) in closed {
        let shortened = [(date, opens, Offset(close.0 - 1)), third];
        let refusal = list_days(&test, &shortened).await.unwrap_err();
        assert!(refusal.message.contains(&format!("{date} has closed")), "{refusal:?}");
    }
    list_days(&test, &[closed[0], closed[1], third]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_calendar_shows_no_more_days_than_can_be_listed() {
    let (test, later) = market_after_the_close().await;
    let listed = json!({ "days": Vec::from_iter((1..=4096).map(&later)) });
    success(&mut set_calendar(&test, &listed));
    assert!(success(&mut command(&test, "calendar --as bank-a", &[])) == listed);
    let answered = Curl::of(&test, "bank-a").get("/v1/calendar").await.ok();
    assert_eq!(answered["days"].as_array().unwrap().len(), 4096);
    assert_eq!(answered["earlier_days"][0]["date"], later(0)["date"]);
    success(&mut set_calendar(&test, answered));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_may_name_a_date_that_has_become_a_holiday_and_a_new_call_may_not() {
    let (test, later) = market_after_the_close().await;
    success(&mut set_calendar(&test, json!({ "days": [later(1), later(2), later(3)] })));
    let date = later(2)["date"].as_str().unwrap().to_owned();
    let calls = |id: &str| {
        let terms = format!("{id} --settle-from {date} --settle-by {date} --as bank-a");
        [
            command(&test, &format!("offer deliver 5 EUR --to bank-b --reference {terms}"), &[]),
            command(&test, &format!("instruct --coordinator bank-b --id {terms}"), PAYMENT),
        ]
    };
    let times = || calls("first").map(|mut it| success(&mut it)["settle_by_date"].clone());
    let first = times();
    success(&mut set_calendar(&test, json!({ "days": [later(1), later(3)] })));
    assert_eq!([times(), first], [[&date; 2]; 2].map(|it| it.map(|it| json!(it))));
    assert_eq!(calls("second").map(|mut it| failure(&mut it).0), ["INVALID_REQUEST"; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offer_that_falls_due_at_night_is_listed_under_the_next_date() {
    let (test, later) = market_after_the_close().await;
    let run = |words: &str| success(&mut command(&test, words, &[]));
    run("offer deliver 5 EUR --to bank-b --reference night --settle-within 9d --as bank-a");
    let counts = [0, 1].map(|days| {
        let date = later(days)["date"].as_str().unwrap().to_owned();
        run(&format!("offers list --date {date} --as bank-a"))["offers"].as_array().unwrap().len()
    });
    assert_eq!(counts, [0, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_ledger_for_tests_closes_a_future_date_and_none_closes_a_day_in_the_past() {
    let test = TestCluster::start_with(&crate::support::consortium(4)).await;
    let now = test.client("bank-a").await.now().await.unwrap();
    let date = ledger::Calendar::default().date_at(Offset(now.0 + 2 * HOUR)).to_string();
    let closing = |date, close| json!({ "days": [day(date, [now.0 - HOUR, close, close])] });
    let (_, why) = failure(&mut set_calendar(&test, closing("2090-01-01", now.0 + HOUR)));
    assert!(why.contains("for_tests"), "{why}");
    success(&mut set_calendar(&test, closing(&date, now.0 + HOUR)));
    let (_, why) = failure(&mut set_calendar(&test, closing(&date, now.0)));
    assert!(why.contains("has passed"), "{why}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_extension_that_crosses_the_close_is_refused() {
    let test = TestCluster::start().await;
    let folder = test.dir().join("governance");
    let mut governance = cluster::Governance::open(test.cluster().clone(), &folder).await.unwrap();
    let (now, wait) = (test.client("bank-a").await.now().await.unwrap(), Duration::from_secs(8));
    let closing = |governance: &cluster::Governance, close| {
        let days = json!([day("2090-01-01", [now.0, close, close])]);
        governance.set_calendar(&serde_json::from_value(days).unwrap()).unwrap()
    };
    governance.enact(closing(&governance, now.plus(wait).0)).await.unwrap();
    let extended = closing(&governance, now.0 + HOUR);
    let sequencers = ["sequencer-0", "sequencer-1", "sequencer-2"];
    sequencers.iter().for_each(|it| test.nodes.pause(it).unwrap());
    let resume = async {
        tokio::time::sleep(wait).await;
        sequencers.iter().for_each(|it| test.nodes.resume(it).unwrap());
    };
    let refusal = tokio::join!(governance.enact(extended), resume).0.unwrap_err();
    assert!(refusal.message.contains("has closed"), "{refusal:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_may_not_read_repeats_a_date_that_has_become_a_holiday_and_a_bare_span() {
    use api::token::{Claims, Parties};

    let (test, later) = market_after_the_close().await;
    success(&mut set_calendar(&test, json!({ "days": [later(1), later(2), later(3)] })));
    let claims = Claims::new(Parties::Only([].into()), Parties::All, Duration::from_secs(3600));
    let token = cluster::issue_token(&test.cluster().node_file("custodian"), &claims).unwrap();
    let actor = Curl::of(&test, "bank-b").with_token(token);
    let make = async |reference: &str, micros: u64| {
        let offer = json!({
            "party": "bank-b", "reference": reference, "direction": "DIRECTION_DELIVER", "counterparty": "bank-a",
            "instrument": "EUR", "quantity": 5, "settle_date": later(2)["date"], "settle_within_us": micros,
        });
        actor.post("/v1/make-offer", &offer).await
    };
    let first = make("first", 99 * HOUR).await.ok();
    assert_eq!(first["settle_date"], later(2)["date"]);
    success(&mut set_calendar(&test, json!({ "days": [later(1), later(3)] })));
    assert_eq!(make("first", 99 * HOUR).await.ok()["settle_by"], first["settle_by"]);
    assert_eq!(make("first", 99 * HOUR + 1).await.error().1, "ID_CONFLICT");
    assert_eq!(make("second", 99 * HOUR).await.error().1, "INVALID_REQUEST");
}

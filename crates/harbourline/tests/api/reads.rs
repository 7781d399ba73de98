//! A read at an offset reflects every commit up to there, and none after.

use std::num::NonZero;
use std::time::Duration;

use client::{Holdings, ReadAt};
use cluster::Consortium;
use futures::TryStreamExt;
use serde_json::json;

use crate::curl::Curl;
use crate::helpers::*;
use crate::support::{consortium, failure, harbourline, success};

#[tokio::test]
async fn the_pages_of_one_listing_keep_their_offset_while_trades_consume_what_they_list() {
    let test = market().await;
    let dust = vec![issue("central-bank", "bank-a", "EUR", 2_000, 200)];
    let offset = commit(test.cluster(), trade("central-bank", "dust", dust)).await.offset;
    let own = Holdings::of(&party("bank-a"));
    let expected = contracts(&test, own.clone(), offset).await;
    assert_eq!(expected.len(), 201);

    for (reader, holdings) in
        [("bank-a", own), ("central-bank", Holdings::issued_by(&party("central-bank")))]
    {
        let client = test.client(reader).await;
        let mut pages = client.contracts(&holdings.at(ReadAt::Exactly(offset)), 30);
        let mut listed = Vec::new();
        while let Some(page) = pages.try_next().await.unwrap() {
            assert!(page.offset == offset && page.contracts.len() <= 30);
            listed.extend(page.contracts);
            let id = format!("{reader}-{}", listed.len());
            commit(test.cluster(), purchase(&id, 845)).await;
        }
        assert_eq!(listed, expected);
    }
}

#[tokio::test]
async fn balances_at_each_offset_are_the_same_at_owner_and_issuer() {
    let test = market().await;
    let (owner, issuer) = (test.client("bank-a").await, test.client("central-bank").await);
    let (mut left, mut moments) = (10_000, Vec::new());
    for price in [1, 20, 300] {
        let offset = commit(test.cluster(), purchase(&format!("t{price}"), price)).await.offset;
        moments.push((Offset(offset.0 - 1), left));
        left -= price;
        moments.push((offset, left));
    }
    // A read of the future waits for it.
    moments.push((owner.offset().await.unwrap().plus(Duration::from_millis(500)), left));

    for (offset, left) in moments {
        let at = ReadAt::Exactly(offset);
        let own = Holdings::of(&party("bank-a")).only(&"EUR".parse().unwrap()).at(at);
        let own = owner.balances(&own).await.unwrap();
        let all =
            issuer.balances(&Holdings::issued_by(&party("central-bank")).at(at)).await.unwrap();
        assert_eq!((own.offset, all.offset, own.value[0].amount), (offset, offset, left));
        assert!(all.value.contains(&own.value[0]));
        assert_eq!(all.value.iter().map(|balance| balance.amount).sum::<u64>(), 10_000);
    }
}

#[tokio::test]
async fn a_party_that_cannot_know_who_holds_an_instrument_is_told_so() {
    let test = market().await;
    for name in ["bank-a", "registrar"] {
        let register = Holdings::issued_by(&party(name)).only(&"EUR".parse().unwrap());
        let client = test.client(name).await;
        assert_eq!(failed(client.balances(&register).await), Code::NotIssuer);
        assert_eq!(failed(client.contract_page(&register, 10, None).await), Code::NotIssuer);
    }
    for what in ["balances", "contracts"] {
        let words = [what, "--as-issuer", "--as", "bank-a", "--dir"];
        assert_eq!(failure(harbourline().args(words).arg(test.dir())).0, "NOT_ISSUER");
    }
    let unheld = Holdings::issued_by(&party("registrar")).only(&"LU0001".parse().unwrap());
    assert_eq!(test.client("registrar").await.balances(&unheld).await.unwrap().value, []);
}

#[tokio::test]
async fn a_page_token_of_another_listing_is_refused_and_never_passes_for_its_end() {
    let test = market().await;
    let bonds = vec![issue("registrar", "bank-b", "XS0001", 30, 3)];
    let offset = commit(test.cluster(), trade("registrar", "bonds", bonds)).await.offset;
    pass(&test.client("bank-b").await, offset).await;
    for (first, asker, second) in [
        (
            "contracts?party=bank-b&instrument=XS0001",
            "bank-b",
            "contracts?party=bank-b&instrument=EUR",
        ),
        ("contracts?party=bank-b", "bank-a", "contracts?party=bank-a"),
        ("updates?party=bank-b", "bank-a", "updates?party=bank-a"),
    ] {
        let page = Curl::of(&test, "bank-b").get(&format!("/v1/{first}&page_size=1")).await.ok();
        let next = format!("/v1/{second}&page_token={}", page["next_page_token"].as_str().unwrap());
        assert_eq!(Curl::of(&test, asker).get(&next).await.error(), (400, "INVALID_REQUEST"));
    }
}

#[tokio::test]
async fn a_listing_of_updates_tells_a_pruned_history_from_an_empty_one() {
    let history_seconds = NonZero::new(1).unwrap();
    let test = TestCluster::start_with(&Consortium { history_seconds, ..consortium(3) }).await;
    let cash = vec![issue("central-bank", "central-bank", "EUR", 5, 1)];
    let issued = committed(
        settle(&test.client("central-bank").await, trade("central-bank", "t", cash)).await,
    );
    let curl = Curl::of(&test, "central-bank");
    let page = eventually("the update is pruned", async || {
        let page = curl.get("/v1/updates?party=central-bank").await.body;
        page["updates"].as_array()?.is_empty().then_some(page)
    });
    let pruned_through = page.await["pruned_through"].as_str().unwrap().parse().unwrap();
    assert!(Offset(pruned_through) >= issued.offset);
    let quiet = Curl::of(&test, "bank-c").get("/v1/updates?party=bank-c").await.ok();
    assert_eq!(quiet["pruned_through"], "0");
}

#[tokio::test]
async fn the_command_line_prints_a_long_listing_page_by_page_as_one_result() {
    let test = market().await;
    let dust = vec![issue("registrar", "registrar", "LU0001", 5_001, 5_001); 2];
    let offset = commit(test.cluster(), trade("registrar", "dust", dust)).await.offset;
    let list = |more: &[&str]| {
        let words = format!("contracts LU0001 --as registrar --at {offset}");
        crate::command_line::command(&test, &words, more)
    };
    for (limit, count) in [("0", 0), ("10000", 10_000), ("10001", 10_001), ("20000", 10_002)] {
        let listed = success(&mut list(&["--limit", limit]));
        assert_eq!(listed["contracts"].as_array().unwrap().len(), count);
        assert_eq!((&listed["more"], &listed["offset"]), (&json!(count < 10_002), &json!(offset)));
    }
    let text = String::from_utf8(list(&[]).output().unwrap().stdout).unwrap();
    assert_eq!((text.matches("owner").count(), text.matches("LU0001").count()), (2, 10_002));
    assert!(text.ends_with(&format!("Contracts: 10002, as of offset {offset}.\n")));
}

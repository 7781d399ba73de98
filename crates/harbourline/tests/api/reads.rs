//! A read at an offset reflects every commit up to there, and none after.

use std::time::Duration;

use client::{Holdings, ReadAt};
use futures::TryStreamExt;

use crate::helpers::*;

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

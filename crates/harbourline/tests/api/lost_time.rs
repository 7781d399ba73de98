//! A stream through time that the ledger has given up.

use std::time::Duration;

use client::Wait;
use futures::{StreamExt, stream};
use ledger::{Amount, Offer, OfferDirection, OfferTerms};

use crate::helpers::*;
use crate::support::disaster::{has_the_resumed_log, resume_from_the_last_replica};

#[tokio::test(flavor = "multi_thread")]
async fn no_batch_ends_in_lost_time_however_much_expires_there() {
    const OFFERS: u64 = 2100;
    let test = TestCluster::start().await;
    let (client, owner) = (test.client("bank-b").await, party("bank-b"));
    let first_deadline = client.now().await.unwrap().plus(Duration::from_secs(50));
    let make = async |number: u64| {
        let terms = OfferTerms {
            particulars: Default::default(),
            party: owner.clone(),
            direction: OfferDirection::Deliver,
            counterparty: party("bank-c"),
            instrument: "XS0001".parse().unwrap(),
            quantity: Amount::new(1 + number).unwrap(),
            cash: None,
        };
        let settle_by = Offset(first_deadline.0 + number);
        let offer = Offer::new(number.to_string().parse().unwrap(), terms, settle_by);
        eventually("it is made", async || client.make_offer(&offer, Wait::No).await.ok()).await;
    };
    stream::iter(0..OFFERS).for_each_concurrent(256, make).await;
    let kept = fund(test.cluster(), "bank-a", "EUR", 1).await.offset;
    test.kill_once_it_has("sequencer-2", kept).await;
    let expired = async || client.offset().await.ok().filter(|it| first_deadline.0 + OFFERS < it.0);
    eventually("all have expired", expired).await;
    resume_from_the_last_replica(&test).await;
    has_the_resumed_log(&test, "bank-b").await;

    let (client, mut after, mut changes) = (test.client("bank-b").await, kept, 0);
    while changes < OFFERS {
        let batch = client.follow_offers(&owner, after).next().await.unwrap().unwrap();
        (after, changes) = (batch.offset, changes + batch.offers.len() as u64);
    }
}

//! A mandate holds for its instruments, up to its limit, until it expires or is revoked.

use std::time::Duration;

use client::Client;
use ledger::{Amount, Mandate, MandateStatus, MandateTerms, Revocation, Rights};

use crate::helpers::*;

fn mandate(limit: u64, expires_at: Offset) -> Mandate {
    let terms = MandateTerms::new(Rights::TRANSFER, Amount::new(limit).unwrap(), expires_at);
    Mandate { grantee: party("bank-c"), instruments: vec!["EUR".parse().unwrap()], terms }
}

async fn grant(grantor: &Client, mandate: Mandate) {
    grantor.set_mandates(&party("bank-a"), &[mandate], &[]).await.unwrap();
}

/// `bank-c` helps itself to `bank-a`'s cash, with a leg for each amount.
async fn collect(grantee: &Client, id: &str, amounts: &[u64]) -> Outcome {
    let legs = amounts.iter().map(|amount| leg("bank-a", "bank-c", "EUR", *amount)).collect();
    decided(settle(grantee, trade("bank-c", id, legs)).await).outcome
}

const DENIED: Outcome = Outcome::Aborted(Code::NoMandate);

#[tokio::test]
async fn a_mandate_covers_only_its_instruments_and_its_limit_for_each_trade() {
    let test = market().await;
    let (grantor, grantee) = (test.client("bank-a").await, test.client("bank-c").await);
    // Without authority, nothing is said about funds.
    assert_eq!(collect(&grantee, "covered", &[1]).await, DENIED);
    assert_eq!(collect(&grantee, "not-covered", &[1_000_000]).await, DENIED);

    grant(&grantor, mandate(100, Offset::MAX)).await;
    assert_eq!(collect(&grantee, "over", &[101]).await, DENIED);
    assert_eq!(collect(&grantee, "split", &[60, 41]).await, DENIED);
    assert_eq!(collect(&grantee, "exact", &[60, 40]).await, Outcome::Committed);
    assert_eq!(collect(&grantee, "again", &[100]).await, Outcome::Committed);

    fund(test.cluster(), "bank-c", "XS0001", 5).await;
    let gift = trade("bank-c", "gift", vec![leg("bank-c", "bank-a", "XS0001", 5)]);
    let update = decided(settle(&grantee, gift).await);
    assert_eq!(update.outcome, DENIED);
    assert_eq!(balance(test.cluster(), "bank-a", "EUR", update.offset).await, 9_800);
}

#[tokio::test]
async fn many_trades_at_once_take_exactly_a_mandates_total() {
    let test = market().await;
    let (grantor, grantee) = (test.client("bank-a").await, test.client("bank-c").await);
    let mut capped = mandate(100, Offset::MAX);
    capped.terms.total_limit = Amount::new(70).ok();
    grant(&grantor, capped.clone()).await;
    let take = async |taker: usize| {
        for attempt in 0.. {
            match collect(&grantee, &format!("t{taker}-{attempt}"), &[10]).await {
                Outcome::Aborted(Code::Contended | Code::TimedOut) => {}
                outcome => return outcome,
            }
        }
        unreachable!()
    };
    let mut outcomes = futures::future::join_all((0..30).map(take)).await;
    outcomes.retain(|outcome| *outcome != DENIED);
    assert_eq!(outcomes, [Outcome::Committed; 7]);
    pass(&grantor, grantee.offset().await.unwrap()).await;
    let listed = grantor.mandates(&party("bank-a"), Some(&party("bank-c"))).await.unwrap().value;
    let used = Some(ledger::MandateUsage { sent: 70, received: 0 });
    assert_eq!(listed, [MandateStatus { mandate: capped, used, is_frozen: false }]);
}

#[tokio::test]
async fn changes_that_one_grantor_makes_at_once_each_take_effect_once() {
    let test = market().await;
    let (client, grantor) = (test.client("bank-a").await, party("bank-a"));
    let change = async |limit| {
        // Each conflict is with another of the twenty, which has taken effect.
        for _ in 0..20 {
            match client.set_mandates(&grantor, &[mandate(limit, Offset::MAX)], &[]).await {
                Err(problem) if problem.code == Code::IdConflict => {}
                offset => return (offset.unwrap(), limit),
            }
        }
        panic!("it has met more conflicts than there are changes");
    };
    let changes = std::collections::BTreeMap::from_iter(
        futures::future::join_all((1..=20).map(change)).await,
    );
    assert_eq!(changes.len(), 20);
    let listed = client.mandates(&grantor, Some(&party("bank-c"))).await.unwrap().value;
    assert_eq!(listed[0].mandate, mandate(*changes.last_key_value().unwrap().1, Offset::MAX));
}

#[tokio::test]
async fn a_mandate_ends_when_it_is_revoked_or_expires() {
    let test = market().await;
    let (grantor, grantee) = (test.client("bank-a").await, test.client("bank-c").await);
    let on_file =
        async || grantor.mandates(&party("bank-a"), Some(&party("bank-c"))).await.unwrap().value;

    for (id, instruments) in [("named", vec!["EUR".parse().unwrap()]), ("all", Vec::new())] {
        grant(&grantor, mandate(100, Offset::MAX)).await;
        let listed =
            MandateStatus { mandate: mandate(100, Offset::MAX), used: None, is_frozen: false };
        assert_eq!(on_file().await, [listed]);
        assert_eq!(collect(&grantee, &format!("before-{id}"), &[1]).await, Outcome::Committed);
        let revocation = Revocation { grantee: party("bank-c"), instruments };
        grantor.set_mandates(&party("bank-a"), &[], &[revocation]).await.unwrap();
        assert_eq!(collect(&grantee, &format!("after-{id}"), &[1]).await, DENIED);
        assert_eq!(on_file().await, []);
    }

    // The short mandate replaces a long one, so it is surely the expiry that ends it.
    grant(&grantor, mandate(100, Offset::MAX)).await;
    let expires_at = eventually("a short mandate is granted before it expires", async || {
        let soon = grantor.offset().await.unwrap().plus(Duration::from_secs(1));
        let granted = grantor.set_mandates(&party("bank-a"), &[mandate(100, soon)], &[]).await;
        granted.is_ok().then_some(soon)
    });
    pass(&grantor, expires_at.await).await;
    assert_eq!(collect(&grantee, "expired", &[1]).await, DENIED);
    assert_eq!(on_file().await, []);
}

#[tokio::test]
async fn a_late_copy_of_a_grant_cannot_undo_its_revocation() {
    let test = market().await;
    let (grantor, grantee) = (test.client("bank-a").await, test.client("bank-c").await);
    let raw = Raw::connect(test.profile("bank-a")).await;
    let send = async |change_id: &str, as_of: u64, expires_at: Offset| {
        let request = api::v1::SetMandatesRequest {
            grantor: "bank-a".into(),
            grant: vec![mandate(100, Offset::MAX).into()],
            revoke: Vec::new(),
            change_id: change_id.into(),
            expires_at: expires_at.0,
            as_of,
            renew: false,
        };
        raw.stub().set_mandates(raw.request(request)).await
    };
    let granted_at = send("first", 0, Offset::MAX).await.unwrap().into_inner().offset;
    assert_eq!(collect(&grantee, "granted", &[1]).await, Outcome::Committed);
    let all = Revocation { grantee: party("bank-c"), instruments: Vec::new() };
    let revoked_at = grantor.set_mandates(&party("bank-a"), &[], &[all]).await.unwrap();

    // Long enough for the sequencer to have forgotten the first copy.
    pass(&grantor, Offset(granted_at).plus(stream::ONCE_WINDOW)).await;
    assert_eq!(send("first", 0, Offset::MAX).await.unwrap().into_inner().offset, granted_at);
    for (as_of, expires_at, code) in [
        (revoked_at.0, revoked_at, Code::Expired),
        (granted_at, Offset::MAX, Code::IdConflict),
        (0, Offset::MAX, Code::IdConflict),
        (u64::MAX, Offset::MAX, Code::InvalidRequest),
    ] {
        assert_eq!(trailer(send("held-up", as_of, expires_at).await).code, code);
    }
    assert_eq!(collect(&grantee, "revoked", &[1]).await, DENIED);
}

#[tokio::test]
async fn a_late_copy_of_a_revocation_of_everything_cannot_undo_a_later_grant() {
    let test = market().await;
    let (grantor, grantee) = (test.client("bank-a").await, test.client("bank-c").await);
    let raw = Raw::connect(test.profile("bank-a")).await;
    let request = api::v1::SetMandatesRequest {
        grantor: "bank-a".into(),
        revoke: vec![Revocation { grantee: party("bank-c"), instruments: Vec::new() }.into()],
        change_id: "all".into(),
        ..Default::default()
    };
    raw.stub().set_mandates(raw.request(request.clone())).await.unwrap();
    grant(&grantor, mandate(100, Offset::MAX)).await;
    raw.stub().set_mandates(raw.request(request)).await.unwrap();
    assert_eq!(collect(&grantee, "granted", &[1]).await, Outcome::Committed);
}

#[tokio::test]
async fn the_command_line_refills_a_total_only_if_it_is_told_to_renew() {
    let test = market().await;
    let grantee = test.client("bank-c").await;
    let grant = |terms: &str| {
        let words = format!("mandate grant bank-c {terms} --as bank-a");
        crate::support::success(&mut crate::command_line::command(&test, &words, &[]))
    };
    let first = grant("EUR --total-limit 100");
    assert_eq!(collect(&grantee, "first", &[60]).await, Outcome::Committed);

    assert_eq!(grant("EUR XS0001 --total-limit 80")["expires_at"], first["expires_at"]);
    assert_eq!(collect(&grantee, "too-much", &[21]).await, DENIED);
    assert_eq!(collect(&grantee, "the-rest", &[20]).await, Outcome::Committed);

    assert_eq!(grant("EUR --total-limit 80")["amended"], serde_json::json!(["EUR"]));
    assert_eq!(collect(&grantee, "repeated", &[1]).await, DENIED);

    for terms in ["EUR --limit 50", "EUR --limit 50", "EUR --limit 4", "EUR --total-limit 80"] {
        assert_eq!(grant(terms)["expires_at"], first["expires_at"], "{terms}");
    }
    assert_eq!(collect(&grantee, "put-back", &[1]).await, DENIED);

    assert!(
        grant("EUR --total-limit 80 --for 2d")["expires_at"].as_u64()
            > first["expires_at"].as_u64()
    );
    assert_eq!(collect(&grantee, "prolonged", &[1]).await, DENIED);

    assert_eq!(grant("EUR --total-limit 80 --renew")["amended"], serde_json::json!([]));
    assert_eq!(collect(&grantee, "renewed", &[80]).await, Outcome::Committed);

    let uncounted = grant("LU0001 --limit 5 --for 1h")["expires_at"].as_u64();
    assert!(uncounted < grant("LU0001 --limit 5")["expires_at"].as_u64());
    let long = grant("LU0001 --limit 5 --for 365d")["expires_at"].as_u64();
    assert!(grant("LU0001 --total-limit 80")["expires_at"].as_u64() < long);
}

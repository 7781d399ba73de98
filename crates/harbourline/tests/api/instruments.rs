//! Issuing, redeeming, lots, and trades of the largest size.

use client::Holdings;
use futures::{StreamExt, stream};
use ledger::{LegKind, MAX_CONTRACTS_ISSUED, MAX_LEGS, MAX_MEMO_BYTES};

use crate::helpers::*;

fn lot(leg: Leg, name: &str) -> Leg {
    Leg { lot: Some(name.parse().unwrap()), ..leg }
}

#[tokio::test]
async fn sixty_four_legs_settle_together_or_not_at_all() {
    let test = market().await;
    let client = test.client("bank-a").await;
    let memo = "m".repeat(MAX_MEMO_BYTES);
    let pairs = (0..MAX_LEGS / 2).flat_map(|_| purchase("pair", 100).legs);
    let legs: Vec<_> = pairs.map(|leg| noted(leg, &memo)).collect();

    let mut last_too_large = legs.clone();
    last_too_large[MAX_LEGS - 1] = leg("bank-b", "bank-a", "XS0001", 691);
    let status = settle(&client, trade("bank-a", "t1", last_too_large)).await;
    assert_eq!(aborted(status), Code::InsufficientFunds);

    let update = committed(settle(&client, trade("bank-a", "t2", legs.clone())).await);
    assert_eq!(update.legs, legs);
    assert_eq!(balance(test.cluster(), "bank-b", "EUR", update.offset).await, 3_200);
    assert_eq!(balance(test.cluster(), "bank-a", "XS0001", update.offset).await, 320);
}

#[tokio::test]
async fn a_bulk_issue_is_the_same_contracts_at_owner_and_issuer_and_can_be_spent_at_once() {
    let test = market().await;
    trust(test.cluster(), "bank-c", "central-bank", &["EUR"]).await;
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    let count = u32::try_from(MAX_CONTRACTS_ISSUED).unwrap();
    let bulk = issue("central-bank", "bank-c", "EUR", 1_000_003, count);
    let offset = commit(test.cluster(), trade("central-bank", "bulk", vec![bulk])).await.offset;

    let owned = contracts(&test, Holdings::of(&party("bank-c")), offset).await;
    assert_eq!(owned.len(), count as usize);
    assert_eq!(owned.iter().map(|contract| contract.amount.get()).sum::<u64>(), 1_000_003);
    let mut issued = contracts(&test, Holdings::issued_by(&party("central-bank")), offset).await;
    issued.retain(|contract| contract.owner == party("bank-c"));
    assert!(issued == owned);

    let sweep = trade("bank-c", "sweep", vec![leg("bank-c", "bank-a", "EUR", 1_000_003)]);
    let update = commit(test.cluster(), sweep).await;
    assert_eq!(update.consumed.iter().map(|run| run.count).sum::<u64>(), u64::from(count));
    assert_eq!(contracts(&test, Holdings::of(&party("bank-c")), update.offset).await, []);
}

#[tokio::test]
async fn a_hundred_thousand_contracts_that_came_leg_by_leg_are_spent_as_one_run() {
    const TRADES: u64 = 1_600;
    let test = market().await;
    trust(test.cluster(), "bank-c", "central-bank", &["EUR"]).await;
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    let issuer = test.client("central-bank").await;
    let payments = (0..TRADES).map(|number| {
        let size = |place| 1 + (number * 31 + place * 17) % 97;
        let legs =
            (0..MAX_LEGS as u64).map(|it| issue("central-bank", "bank-c", "EUR", size(it), 1));
        settle(&issuer, trade("central-bank", &format!("dust-{number}"), legs.collect()))
    });
    let offsets = stream::iter(payments).buffer_unordered(8).map(|it| committed(it).offset);
    let funded = offsets.fold(Offset::ZERO, async |a, b| a.max(b)).await;
    let dust = contracts(&test, Holdings::of(&party("bank-c")), funded).await;
    let (swept, left) = dust.split_at(100_000);

    let amount = swept.iter().map(|contract| contract.amount.get()).sum();
    let sweep = trade("bank-c", "sweep", vec![leg("bank-c", "bank-a", "EUR", amount)]);
    let update = commit(test.cluster(), sweep).await;
    let runs = update.consumed.iter().map(|run| (run.first, run.last, run.count, run.amount));
    assert_eq!(Vec::from_iter(runs), [(swept[0].id, swept[99_999].id, 100_000, amount)]);
    let at_issuer = state_at(&test, "central-bank", &key("bank-c", "sweep"), update.offset).await;
    assert!(matches!(at_issuer, TradeState::Decided(it) if it.consumed == update.consumed));
    assert!(contracts(&test, Holdings::of(&party("bank-c")), update.offset).await == left);
}

#[tokio::test]
async fn a_lot_moves_whole_and_each_of_its_names_is_spent_once() {
    let test = market().await;
    let (registrar, client) = (test.client("registrar").await, test.client("bank-a").await);
    let issued = vec![lot(issue("registrar", "bank-b", "XS0001", 5_000, 1), "L17")];
    committed(settle(&registrar, trade("registrar", "i1", issued.clone())).await);
    let again = settle(&registrar, trade("registrar", "i2", issued)).await;
    assert_eq!(aborted(again), Code::LotLabelTaken);

    let take = |id: &str, leg| settle(&client, trade("bank-a", id, vec![leg]));
    let bonds = |amount| leg("bank-b", "bank-a", "XS0001", amount);
    assert_eq!(aborted(take("by-amount", bonds(5_000)).await), Code::InsufficientFunds);
    assert_eq!(aborted(take("in-part", lot(bonds(4_999), "L17")).await), Code::UnknownLot);

    let rivals = (0..8).map(|number| take(&format!("rival-{number}"), lot(bonds(5_000), "L17")));
    let updates = futures::future::join_all(rivals).await.into_iter().map(decided);
    let winners = Vec::from_iter(updates.filter(|update| update.outcome == Outcome::Committed));
    assert!(winners.len() <= 1, "{winners:?}");
    let offset = match winners.first() {
        Some(winner) => winner.offset,
        None => committed(take("alone", lot(bonds(5_000), "L17")).await).offset,
    };
    assert_eq!(aborted(take("late", lot(bonds(5_000), "L17")).await), Code::UnknownLot);

    let holdings = Holdings::of(&party("bank-a")).only(&"XS0001".parse().unwrap());
    let held = contracts(&test, holdings, offset).await;
    let held = Vec::from_iter(held.iter().map(|it| (it.lot.clone(), it.amount.get())));
    assert_eq!(held, [(Some("L17@1".parse().unwrap()), 5_000)]);
}

#[tokio::test]
async fn a_redemption_destroys_the_amount_and_only_the_issuer_can_create_one() {
    let test = market().await;
    let (bank, holder) = (test.client("central-bank").await, test.client("bank-a").await);
    let redeem = |amount| {
        vec![Leg { kind: LegKind::Redeem, ..leg("bank-a", "central-bank", "EUR", amount) }]
    };
    let unasked = decided(settle(&bank, trade("central-bank", "r0", redeem(1))).await);
    assert_eq!(unasked.outcome, Outcome::Aborted(Code::NoMandate));
    let terms = ledger::MandateTerms::new(ledger::Right::Redeem, ledger::Amount::MAX, Offset::MAX);
    let (grantee, instruments) = (party("central-bank"), vec!["EUR".parse().unwrap()]);
    let mandate = ledger::Mandate { grantee, instruments, terms };
    holder.set_mandates(&party("bank-a"), &[mandate], &[]).await.unwrap();
    let too_much = settle(&bank, trade("central-bank", "r1", redeem(10_001))).await;
    assert_eq!(aborted(too_much), Code::InsufficientFunds);
    committed(settle(&bank, trade("central-bank", "r2", redeem(4_000))).await);

    let own_money = vec![issue("bank-a", "bank-a", "EUR", 1, 1)];
    let status = settle(&holder, trade("bank-a", "f1", own_money)).await;
    assert_eq!(failed(status), Code::InvalidRequest);
    let in_its_name = vec![issue("central-bank", "bank-a", "EUR", 1, 1)];
    let update = decided(settle(&holder, trade("bank-a", "f2", in_its_name)).await);
    assert_eq!(update.outcome, Outcome::Aborted(Code::NoMandate));

    let all = contracts(&test, Holdings::issued_by(&party("central-bank")), update.offset).await;
    assert_eq!(all.iter().map(|contract| contract.amount.get()).sum::<u64>(), 6_000);
}

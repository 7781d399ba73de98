//! Offers that name accounts, a common id or a trade date.

use ledger::{NearMiss, Offer};

use super::*;

fn with(mut offer: Offer, common_id: &str, trade_date: &str) -> Offer {
    let particulars = &mut offer.terms.particulars;
    (particulars.common_id, particulars.trade_date) =
        (common_id.parse().ok(), trade_date.parse().ok());
    offer
}

#[test]
fn the_securities_move_in_the_named_accounts_and_the_cash_in_the_main_ones() {
    let mut stage = custodians();
    stage.fund("b", "90 EUR");
    let offers = ["a/c1 delivers b/d1 10 BOND for 90 EUR", "b/d1 receives a/c1 10 BOND for 90 EUR"];
    stage.make_offers(offers.map(|it| with(offer("o", it), "deal 7", "2031-03-14")));
    pass(&mut stage);
    assert_eq!((bonds(&stage, "b/d1"), stage.balance("a", "EUR", "mint")), (10, 90));
}

#[test]
fn each_particular_must_be_equal_or_absent_from_both_and_has_a_near_miss() {
    let date = |text: &str| NearMiss::TradeDate(text.parse().ok());
    let id = |text: &str| NearMiss::CommonId(text.parse().ok());
    let full = ("a/c1", "b/d1", "X", "2031-03-14");
    let plain = ("a", "b", "", "");
    for (sale, purchase, at_seller, at_buyer) in [
        (
            full,
            ("a/c2", "b/d1", "X", "2031-03-14"),
            NearMiss::Account(account("a/c2")),
            NearMiss::CounterpartyAccount(account("a/c1")),
        ),
        (
            full,
            ("a/c1", "b", "X", "2031-03-14"),
            NearMiss::CounterpartyAccount(account("b")),
            NearMiss::Account(account("b/d1")),
        ),
        (full, ("a/c1", "b/d1", "Y", "2031-03-14"), id("Y"), id("X")),
        (full, ("a/c1", "b/d1", "X", "2031-03-13"), date("2031-03-13"), date("2031-03-14")),
        (
            plain,
            ("a/c1", "b", "", ""),
            NearMiss::Account(account("a/c1")),
            NearMiss::CounterpartyAccount(account("a")),
        ),
        (plain, ("a", "b", "Y", ""), id("Y"), id("")),
        (plain, ("a", "b", "", "2031-03-13"), date("2031-03-13"), date("")),
    ] {
        let mut stage = custodians();
        let deliver = offer("o", &format!("{} delivers {} 10 BOND", sale.0, sale.1));
        let receive = offer("o", &format!("{} receives {} 10 BOND", purchase.1, purchase.0));
        stage.make_offers([with(deliver, sale.2, sale.3), with(receive, purchase.2, purchase.3)]);
        pass(&mut stage);
        let shown = ["a", "b"].map(|it| stage.offer(it, "o")).map(|it| (it.state, it.near_misses));
        assert_eq!(shown, [(Unmatched, vec![at_seller]), (Unmatched, vec![at_buyer])]);
    }
}

#[test]
fn two_clients_deals_on_the_same_terms_each_meet_their_own() {
    let mut stage = custodians();
    stage.fund("a/c2", "10 BOND");
    stage.make_offers(["c1", "c2"].map(|it| offer(it, &format!("a/{it} delivers b 10 BOND"))));
    stage.make_offer(offer("o", "b receives a/c2 10 BOND")).unwrap();
    pass(&mut stage);
    assert_eq!(["c1", "c2"].map(|it| stage.offer("a", it).state), [Unmatched, Settled]);
}

#[test]
fn a_part_is_what_the_named_account_has_and_a_frozen_one_releases_none() {
    for [freeze, open] in FREEZES {
        let mut stage = custodians();
        stage.fund("a", "100 BOND");
        set(&mut stage, freeze);
        let in_parts = |text| Offer { min_partial: Amount::new(1).ok(), ..offer("o", text) };
        stage.make_offers(["a/c1 delivers b 25 BOND", "b receives a/c1 25 BOND"].map(in_parts));
        (0..3).for_each(|_| pass(&mut stage));
        let frozen = stage.offer("a", "o");
        assert!(
            frozen.settled_quantity == 0 && frozen.waiting_for.contains(&barred("a/c1", "BOND"))
        );
        set(&mut stage, open);
        (0..3).for_each(|_| pass(&mut stage));
        assert_eq!((stage.offer("a", "o").settled_quantity, bonds(&stage, "a")), (10, 100));
    }
}

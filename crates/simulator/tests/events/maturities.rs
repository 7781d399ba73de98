use ledger::{Maturity, Priority};
use stream::{Approval, MemberId};

use super::*;

const MATURED: Outcome = Outcome::Aborted(Code::Matured);

/// `GILT` matures in two seconds.
fn maturing(price: &str) -> (Stage, Offset) {
    let mut stage = funded();
    let at = stage.now().plus(2 * SECOND);
    stage.set_maturity("GILT", at, price).unwrap();
    (stage, at)
}

#[test]
fn a_maturity_is_set_once_for_a_time_ahead_and_in_cash() {
    let (mut stage, at) = maturing("2");
    stage.list_bond("NOTE", "registrar");
    stage.set_maturity("GILT", at, "2").unwrap();
    for (instrument, at, price) in
        [("GILT", at, "3"), ("NOTE", stage.now(), "1"), ("BOND", at, "1")]
    {
        assert_eq!(
            stage.set_maturity(instrument, at, price).unwrap_err().code,
            Code::InvalidRequest
        );
    }
    assert_eq!(stage.set_maturity("NONE", at, "1").unwrap_err().code, Code::UnknownInstrument);
}

#[test]
fn from_its_maturity_an_instrument_can_only_be_redeemed() {
    let (mut stage, at) = maturing("2");
    stage.pass_to(Offset(at.0 - 2));
    assert_eq!(submit(&mut stage, "a", "a pays b 1 GILT"), Outcome::Committed);
    let mut stage = stage.fork();
    assert_eq!(submit(&mut stage, "a", "a pays b 1 GILT"), MATURED);
    assert_eq!(submit(&mut stage, "registrar", "registrar issues registrar 1 GILT"), MATURED);
    assert_eq!(
        submit(&mut stage, "registrar", "registrar surrenders registrar 70 GILT"),
        Outcome::Committed
    );
}

#[test]
fn a_purchase_that_waits_is_shown_the_maturity_and_collects_no_more_cash() {
    let (mut stage, _) = maturing("2");
    stage.fund("b", "30 EUR");
    stage.fund("c", "1 EUR");
    let (term, sides) = (Term::SettleBy(Offset(3_600_000_000)), ["a", "b"].map(party).into());
    let instruct = |stage: &mut Stage, side, name, text, priority| {
        let instruction =
            Instruction { party: party(side), key: key(name), legs: legs(text), sides: None };
        stage
            .instruct_with(instruction, term, Controls { priority, ..Controls::default() })
            .unwrap();
    };
    for side in ["a", "b"] {
        instruct(&mut stage, side, "b/buy", "a pays b 5 GILT, b pays a 50 EUR", Priority::High);
    }
    stage.coordinate_with(Coordination { key: key("b/buy"), sides }, term, false).unwrap();
    (0..7).for_each(|_| stage.pass_to(stage.now().plus(SECOND / 10)));
    for side in ["b", "c"] {
        instruct(&mut stage, side, "b/pay", "b pays c 30 EUR", Priority::Unspecified);
    }
    stage
        .coordinate_with(
            Coordination { key: key("b/pay"), sides: ["b", "c"].map(party).into() },
            term,
            false,
        )
        .unwrap();
    (0..7).for_each(|_| stage.pass_to(stage.now().plus(SECOND / 10)));
    assert_eq!(stage.outcome("b", "b/pay"), None);
    pass(&mut stage);
    assert_eq!(stage.outcome("b", "b/pay"), Some(Outcome::Committed));
    for side in ["a", "b"] {
        let told = stage.changes(side).into_iter().rfind(|it| it.key == key("b/buy")).unwrap();
        assert!(told.waiting_for.contains(&Obstacle::Matured("GILT".parse().unwrap())), "{told:?}");
    }
    assert!(stage.cancel("a", "b/buy").unwrap());
}

#[test]
fn a_redemption_takes_each_holding_and_each_lot_for_its_price_and_none_for_no_cash() {
    for (price, cash, left, payments) in
        [("3/2", [150, 37 + 21, 75], [0; 3], 4), ("1/20", [5, 1, 2], [0, 14, 0], 3)]
    {
        for windows in [None, Some(1)] {
            base::Scale { windows, ..base::Scale::USUAL }.during(|| {
                let (mut stage, _) = maturing(price);
                stage.announce(&redemption("registrar/r1", "GILT")).unwrap();
                let second = stage.announce(&redemption("registrar/r2", "GILT"));
                assert_eq!(
                    (second.unwrap_err().code, held(&stage, "GILT")),
                    (Code::IdConflict, [100, 39, 50])
                );
                pass(&mut stage);
                assert_eq!([held(&stage, "GILT"), held(&stage, "EUR")], [left, cash]);
                assert_eq!(
                    stage.event("registrar", "registrar/r1").unwrap().sums.payments,
                    payments
                );
                assert_eq!(stage.balance("registrar", "GILT", "registrar"), 70);
            });
        }
    }
}

#[test]
fn a_redemption_that_was_cancelled_makes_way_for_another() {
    let (mut stage, _) = maturing("1");
    stage.announce(&redemption("registrar/r1", "GILT")).unwrap();
    stage.cancel_event("registrar/r1").unwrap();
    pass(&mut stage);
    assert_eq!(held(&stage, "GILT"), [100, 39, 50]);
    stage.announce(&redemption("registrar/r2", "GILT")).unwrap();
    assert_eq!(stage.cancel_event("registrar/r2").unwrap_err().code, Code::TooLate);
    pass(&mut stage);
    assert_eq!(held(&stage, "EUR"), [100, 39, 50]);
}

#[test]
fn a_redemption_waits_for_the_trades_from_before_the_maturity() {
    let (mut stage, at) = maturing("1");
    stage.announce(&redemption("registrar/r1", "GILT")).unwrap();
    stage.pass_to(at.minus(SECOND / 10));
    stage.pause("b");
    stage.submit(&trade("a/last", "a pays b 60 GILT")).unwrap();
    (0..5).for_each(|_| stage.pass_to(stage.now().plus(SECOND / 10)));
    stage.wake("b");
    pass(&mut stage);
    assert_eq!([held(&stage, "GILT"), held(&stage, "EUR")], [[0; 3], [40, 39, 110]]);
}

#[test]
fn a_frozen_holding_is_redeemed_once_it_is_opened() {
    let (mut stage, _) = maturing("1");
    stage.announce(&redemption("registrar/r1", "GILT")).unwrap();
    set(&mut stage, "a freezes a/c1");
    set(&mut stage, "registrar freezes b in GILT");
    pass(&mut stage);
    assert_eq!([held(&stage, "GILT"), held(&stage, "EUR")], [[0, 39, 50], [100, 0, 0]]);
    set(&mut stage, "a opens a/c1");
    set(&mut stage, "registrar opens b in GILT");
    pass(&mut stage);
    assert_eq!([held(&stage, "GILT"), held(&stage, "EUR")], [[0; 3], [100, 39, 50]]);
}

#[test]
fn every_node_puts_off_a_maturity_that_gives_too_little_notice() {
    let mut stage = Stage::founded_for_value();
    stage.list_bond("GILT", "registrar");
    stage.fund("a", "100 GILT");
    stage.fund("registrar", "100 EUR");
    let at = stage.now().plus(Maturity::NOTICE);
    assert_eq!(stage.set_maturity("GILT", at, "1").unwrap_err().code, Code::InvalidRequest);

    // A governor drafts it in time, and keeps it back until the last moment.
    let (at, currency, price) = (at.plus(SECOND), "EUR".parse().unwrap(), "1".parse().unwrap());
    let (instrument, maturity) = ("GILT".parse().unwrap(), Maturity { at, currency, price });
    let change = seal::Change::SetMaturity { instrument, maturity };
    let draft = stage.governor().draft(&change).unwrap().unwrap();
    let mut approval = Approval::until(Offset::MAX);
    let governor = harbourline_simulator::stage::keys(MemberId::GOVERNANCE);
    seal::sign(&mut approval, draft.digest(), &governor);
    stage.pass_to(at.minus(SECOND));
    let listed_at = stage.send(MemberId::GOVERNANCE, draft.submission(approval, Offset::MAX));
    let at = listed_at.unwrap().plus(Maturity::NOTICE);
    stage.announce(&redemption("registrar/r1", "GILT")).unwrap();
    pass(&mut stage);
    assert_eq!(held(&stage, "GILT"), [100, 0, 0]);
    assert_eq!(submit(&mut stage, "a", "a pays a 1 GILT"), Outcome::Committed);
    stage.pass_to(at);
    pass(&mut stage);
    assert_eq!(stage.event("a", "registrar/r1").unwrap().event.payout.pay_from, at);
    assert_eq!([held(&stage, "GILT"), held(&stage, "EUR")], [[0; 3], [100, 0, 0]]);
}

#[test]
fn what_is_left_of_a_holding_that_is_redeemed_apart_is_paid_for() {
    for (windows, restarts) in [(None, false), (Some(1), false), (Some(1), true)] {
        base::Scale { windows, ..base::Scale::USUAL }.during(|| {
            let mut stage = holders();
            stage.set_maturity("GILT", stage.now().plus(SECOND), "2").unwrap();
            stage.announce(&redemption("registrar/r1", "GILT")).unwrap();
            pass(&mut stage);
            for (owner, what) in [("a", "1 GILT"), ("a/c1", "14 GILT as L1"), ("b", "50 GILT")] {
                let (text, owner) = (format!("{owner} surrenders registrar {what}"), &owner[..1]);
                stage.trust("registrar", owner, Amount::MAX);
                assert_eq!(submit(&mut stage, owner, &text), Outcome::Committed);
            }
            if restarts {
                stage = stage.fork();
            }
            pass(&mut stage);
            let askers = ["registrar", "a", "b"];
            let shown = askers.map(|it| sums(&stage, it, "registrar/r1"));
            assert_eq!(shown, [(248, 0, 2), (248, 0, 2), (0, 0, 0)]);
            stage.fund("registrar", "1000 EUR");
            pass(&mut stage);
            assert_eq!([held(&stage, "GILT"), held(&stage, "EUR")], [[0; 3], [198, 50, 0]]);
            assert!(askers.iter().all(|it| open(&stage, it).is_empty()));
        });
    }
}

#[test]
fn a_lot_whose_price_no_account_holds_is_kept_and_shown_as_owed() {
    let mut stage = Stage::default();
    stage.list_bond("GILT", "registrar");
    stage.fund("a", "3 GILT as L1");
    stage.fund("registrar", &format!("{} EUR", Amount::MAX));
    stage.set_maturity("GILT", stage.now().plus(SECOND), &(1u64 << 62).to_string()).unwrap();
    stage.announce(&redemption("registrar/r1", "GILT")).unwrap();
    pass(&mut stage);
    for asker in ["registrar", "a"] {
        assert_eq!(
            (sums(&stage, asker, "registrar/r1"), open(&stage, asker).len()),
            ((3 << 62, 0, 1), 1)
        );
    }
    assert_eq!(held(&stage, "GILT"), [3, 0, 0]);
}

#[test]
fn a_frozen_lot_looks_like_one_that_its_seller_lacks() {
    let mut stage = holders();
    let lacking = submit(&mut stage, "a", "a/c1 pays b 14 GILT as L2");
    set(&mut stage, "a freezes a/c1");
    assert_eq!(submit(&mut stage, "a", "a/c1 pays b 14 GILT as L1"), lacking);
    assert_eq!(lacking, Outcome::Aborted(Code::UnknownLot));
}

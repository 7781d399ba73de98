//! An issuer's node can send a holder's any payment. `mallory` issues `TRASH`, of which `a` holds 100.

use ledger::{Entitlement, Event, EventKind, PaymentId, Payout, TradeKey};
use participant::{EventNotice, Notice, SideRecord, SideState};

use super::*;

fn stage() -> (Stage, Offset) {
    let mut stage = holders();
    stage.list_bond("TRASH", "mallory");
    stage.fund("a", "100 TRASH");
    let at = stage.now().plus(SECOND);
    stage.set_maturity("TRASH", at, "2").unwrap();
    (stage, at)
}

fn event(name: &str, kind: EventKind, instrument: &str, payout: (&str, &str, Offset)) -> Event {
    let (currency, rate, at) = (payout.0.parse().unwrap(), payout.1.parse().unwrap(), payout.2);
    let NewEvent { key, instrument, .. } = redemption(name, instrument);
    Event { key, kind, instrument, payout: Payout { currency, rate, record_at: at, pay_from: at } }
}

fn tell(stage: &mut Stage, to: &str, notice: EventNotice) {
    send(stage, to, notice.into());
}

fn send(stage: &mut Stage, to: &str, notice: Notice) {
    let once = stream::DedupKey((stage.log.len() as u128).to_be_bytes());
    let keyring = stage.keyring(member("mallory"));
    let sent = Notice::submission([(member(to), notice)], once, Offset::MAX, &keyring);
    stage.send(member("mallory"), sent.unwrap()).unwrap();
}

/// Whether the holder's node has filed its side.
fn is_accepted(stage: &mut Stage, event: Event, holder: &str) -> bool {
    let id = PaymentId::of([stage.log.len() as u8; 12], 1);
    let key = TradeKey { submitter: event.key.issuer.clone(), id };
    let line = Entitlement { holder: party(holder), sub_account: None, quantity: 100, lot: None };
    tell(stage, holder, EventNotice::Payment { event, key: key.clone(), payer: None, line });
    open(stage, holder).iter().any(|it| it.key == key)
}

#[test]
fn a_holder_gives_up_nothing_before_the_maturity_or_for_other_terms_than_are_listed() {
    let (mut stage, at) = stage();
    let redeem = |name, payout| event(name, EventKind::Redemption, "TRASH", payout);
    let early = stage.now();
    assert!(!is_accepted(&mut stage, redeem("mallory/r1", ("EUR", "2", at)), "a"));
    assert!(!is_accepted(&mut stage, redeem("mallory/r2", ("EUR", "2", early)), "a"));
    pass(&mut stage);
    assert!(!is_accepted(&mut stage, redeem("mallory/r3", ("EUR", "1/1000", at)), "a"));
    assert!(!is_accepted(&mut stage, redeem("mallory/r4", ("JUNK", "2", at)), "a"));
    assert!(is_accepted(&mut stage, redeem("mallory/r5", ("EUR", "2", at)), "a"));
}

#[test]
fn a_holder_gives_up_nothing_for_a_price_that_comes_to_no_cash() {
    let mut stage = holders();
    stage.list_bond("TRASH", "mallory");
    stage.fund("a", "100 TRASH");
    let at = stage.now().plus(SECOND);
    stage.set_maturity("TRASH", at, "1/101").unwrap();
    pass(&mut stage);
    let event = event("mallory/r1", EventKind::Redemption, "TRASH", ("EUR", "1/101", at));
    assert!(!is_accepted(&mut stage, event, "a"));
}

/// Here the holder's node is the hostile one, and ends each payment as soon as it hears of it.
#[test]
fn a_payment_goes_on_after_its_last_round_but_only_after_a_pause() {
    let mut stage = Stage::default();
    stage.list_bond("GILT", "registrar");
    stage.fund("mallory", "100 GILT");
    stage.announce(&tenth(&stage)).unwrap();
    pass(&mut stage);
    for _ in 0..255 {
        let key = open(&stage, "registrar")[0].key.clone();
        let (term, state) = (Term::SettleBy(Offset::MAX), SideState::Expired { deadline: None });
        let record = SideRecord::ended((party("mallory"), key), term, state, [party("registrar")]);
        send(&mut stage, "registrar", record.into());
        stage.pass_to(stage.now().plus(SECOND / 10));
    }
    stage.fund("registrar", "10 EUR");
    pass(&mut stage);
    let [next] = &open(&stage, "registrar")[..] else { panic!("one payment is open") };
    assert!(stage.instruction("mallory", &name_of(next)).is_err());
    stage.pass_to(stage.now().plus(600 * SECOND));
    pass(&mut stage);
    assert_eq!(sums(&stage, "registrar", "registrar/c1"), (10, 10, 0));
    assert_eq!(stage.balance("mallory", "EUR", "mint"), 10);
}

#[test]
fn a_coupon_is_taken_only_from_the_issuer_of_what_the_account_has_held_and_only_credits_it() {
    let (mut stage, _) = stage();
    let now = stage.now();
    let pay = |name, instrument, currency| {
        event(name, EventKind::Coupon, instrument, (currency, "1", now))
    };
    assert!(!is_accepted(&mut stage, pay("mallory/c1", "TRASH", "JUNK"), "b"));
    assert!(!is_accepted(&mut stage, pay("mallory/c2", "GILT", "JUNK"), "a"));
    assert!(!is_accepted(&mut stage, pay("registrar/c3", "GILT", "JUNK"), "a"));
    assert!(!is_accepted(&mut stage, pay("mallory/c4", "TRASH", "TRASH"), "a"));
    assert!(is_accepted(&mut stage, pay("mallory/c5", "TRASH", "JUNK"), "a"));
    assert!(open(&stage, "a")[0].legs.iter().all(|it| it.receiver == party("a")));
}

#[test]
fn only_an_issuers_node_announces_or_cancels_its_events() {
    let (mut stage, now) = stage();
    stage.announce(&tenth(&stage)).unwrap();
    let own = stage.event("a", "registrar/c1").unwrap().event;
    let other = event("mallory/c2", EventKind::Coupon, "GILT", ("EUR", "1", now));
    tell(&mut stage, "a", EventNotice::Announced(vec![(own, true), (other, false)]));
    assert_eq!(stage.event("a", "registrar/c1").unwrap().cancelled_at, None);
    assert_eq!(stage.event("a", "mallory/c2").unwrap_err().code, Code::UnknownEvent);
}

/// As a twin that lags would send it.
#[test]
fn a_page_is_filed_only_under_the_next_number() {
    let (mut stage, at) = stage();
    stage.fund("mallory", "1000 EUR");
    let event = coupon("mallory/c1", "TRASH", "1/10", [stage.now(), at]);
    stage.announce(&event).unwrap();
    stage.pass_to(Offset(at.0 - 1));
    let lines =
        vec![Entitlement { holder: party("a"), sub_account: None, quantity: 70, lot: None }];
    tell(&mut stage, "mallory", EventNotice::Page { key: event.key, number: 1, lines, next: None });
    pass(&mut stage);
    assert_eq!(sums(&stage, "mallory", "mallory/c1"), (10, 10, 0));
}

use std::num::NonZero;

use participant::Sweep;
use participant::state::schema::{EVENT_SUMS, OWN_EVENTS, OwnEvent, REVISED_AT, UNFILED_EVENTS};

use super::*;

#[test]
fn a_coupon_pays_each_position_of_its_record_time_once_and_not_before_its_date() {
    let mut stage = funded();
    let event = tenth(&stage);
    stage.announce(&event).unwrap();
    assert_eq!(submit(&mut stage, "a", "a pays b 100 GILT"), Outcome::Committed);
    stage.pass_to(Offset(event.coupon.as_ref().unwrap().pay_from.0 - 1));
    assert!(open(&stage, "registrar").is_empty());
    for _ in 0..2 {
        pass(&mut stage);
        assert_eq!(held(&stage, "EUR"), [10, 3, 5]);
        assert!(stage.announce(&event).unwrap().is_filed);
        stage = stage.fork();
    }
    let shown = ["registrar", "a", "b", "c"].map(|it| sums(&stage, it, "registrar/c1"));
    assert_eq!(shown, [(18, 18, 0), (13, 13, 0), (5, 5, 0), (0, 0, 0)]);
}

#[test]
fn a_register_of_many_pages_is_paid_whole_by_an_issuer_that_keeps_losing_its_disk() {
    base::Scale { windows: Some(1), ..base::Scale::USUAL }.during(|| {
        let mut stage = funded();
        stage.announce(&tenth(&stage)).unwrap();
        for _ in 0..40 {
            stage.pass_to(stage.now().plus(SECOND / 20));
            stage.restart("registrar", Default::default());
        }
        assert_eq!(held(&stage, "EUR"), [10, 3, 5]);
        assert_eq!(sums(&stage, "registrar", "registrar/c1"), (18, 18, 0));
    });
}

#[test]
fn an_event_pays_from_its_own_account_whose_name_only_those_who_are_paid_learn() {
    let mut stage = funded();
    set(&mut stage, "registrar opens registrar/paying-agent");
    let event =
        NewEvent { account: account("registrar/paying-agent").sub_account, ..tenth(&stage) };
    stage.announce(&event).unwrap();
    pass(&mut stage);
    let short = Obstacle::Funds("EUR".parse().unwrap());
    assert_eq!(
        open(&stage, "registrar").iter().filter(|it| it.waiting_for.contains(&short)).count(),
        3
    );
    assert_eq!(open(&stage, "b")[0].waiting_for, [Obstacle::Others]);
    stage.fund("registrar/paying-agent", "18 EUR");
    pass(&mut stage);
    assert_eq!(
        (held(&stage, "EUR"), stage.balance("registrar", "EUR", "mint")),
        ([10, 3, 5], 1000)
    );
    assert_eq!(stage.event("b", "registrar/c1").unwrap().account, None);
    let knows = |node, name: &str| {
        use store::Store;
        let disk = stage.disk(node);
        let rows = Vec::from_iter(disk.snapshot().scan(vec![]..vec![0xff]).map(Result::unwrap));
        rows.iter()
            .any(|(key, value)| String::from_utf8_lossy(&[&key[..], value].concat()).contains(name))
    };
    assert_eq!(["b", "c"].map(|it| knows(it, "paying-agent")), [true, false]);
}

/// The smallest payments have the first turns, and those are `a`'s.
#[test]
fn the_turns_of_a_silent_or_suspended_holders_many_payments_hold_up_no_others() {
    for is_silent in [true, false] {
        let mut stage = holders();
        for number in 0..300 {
            stage.set_account(&format!("a opens a/s{number}")).unwrap();
            stage.fund(&format!("a/s{number}"), "10 GILT");
        }
        if is_silent {
            stage.silence("a", true);
            stage.pause("a");
        } else {
            let subject = seal::Subject::Party(party("a"));
            stage.govern(&seal::Change::Suspend { subject, is_suspended: true }).unwrap();
        }
        stage.announce(&tenth(&stage)).unwrap();
        pass(&mut stage);
        stage.fund("registrar", "1000 EUR");
        (0..5).for_each(|_| stage.pass_to(stage.now().plus(SECOND / 10)));
        assert_eq!(stage.balance("b", "EUR", "mint"), 5, "{is_silent}");
    }
}

#[test]
fn no_holders_silence_freeze_or_closure_delays_anothers_payment() {
    let mut stage = funded();
    stage.fund("c", "20 GILT");
    stage.announce(&tenth(&stage)).unwrap();
    for leg in ["a/c1 pays a 25 GILT", "a/c1 pays a 14 GILT as L1"] {
        assert_eq!(submit(&mut stage, "a", leg), Outcome::Committed);
    }
    set(&mut stage, "a closes a/c1");
    set(&mut stage, "b freezes b");
    stage.pause("c");
    pass(&mut stage);
    assert_eq!(held(&stage, "EUR"), [10, 0, 5]);
    assert_eq!(sums(&stage, "registrar", "registrar/c1"), (20, 15, 2));
    set(&mut stage, "a opens a/c1");
    stage.wake("c");
    pass(&mut stage);
    assert_eq!(sums(&stage, "registrar", "registrar/c1"), (20, 20, 0));
}

#[test]
fn a_payment_keeps_to_business_hours() {
    let mut stage = funded();
    let day = [5, 60, 70].map(|it| stage.now().plus(it * SECOND));
    stage.set_calendar(&[day]).unwrap();
    stage.announce(&tenth(&stage)).unwrap();
    pass(&mut stage);
    assert_eq!(sums(&stage, "registrar", "registrar/c1"), (18, 0, 3));
    pass(&mut stage);
    assert_eq!(held(&stage, "EUR"), [10, 3, 5]);
}

#[test]
fn a_payment_that_has_used_up_its_attempts_goes_on_under_the_next_id() {
    let mut stage = Stage::default();
    stage.list_bond("GILT", "registrar");
    stage.fund("a", "100 GILT");
    stage.fund("registrar", "10 EUR");
    stage.announce(&tenth(&stage)).unwrap();
    // The stage's nodes do not know that it is silent, so each attempt times out.
    stage.pause("mint");
    pass(&mut stage);
    let first = name_of(&open(&stage, "a")[0]);
    while name_of(&open(&stage, "registrar")[0]) == first {
        stage.pass_to(stage.now().plus(15 * SECOND));
    }
    stage.wake("mint");
    (0..5).for_each(|_| pass(&mut stage));
    let states = [first.clone(), first + ".2"].map(|it| stage.instruction("a", &it).unwrap().state);
    assert_eq!(states, [InstructionState::Expired, InstructionState::Settled]);
    assert_eq!(["a", "registrar"].map(|it| sums(&stage, it, "registrar/c1")), [(10, 10, 0); 2]);
}

#[test]
fn a_cancellation_holds_until_the_first_moment_of_payment_and_reaches_a_member_without_room() {
    let mut stage = funded();
    stage.have_no_room_for(&["c"]);
    let event = coupon("registrar/c1", "GILT", "1/10", [stage.now(), stage.now().plus(2 * SECOND)]);
    stage.announce(&event).unwrap();
    let cancelled_at = stage.cancel_event("registrar/c1").unwrap().cancelled_at;
    pass(&mut stage);
    assert_eq!(stage.cancel_event("registrar/c1").unwrap().cancelled_at, cancelled_at);
    assert_eq!(stage.announce(&event).unwrap_err().code, Code::Cancelled);
    assert_eq!(stage.event("c", "registrar/c1").unwrap_err().code, Code::UnknownEvent);
    stage.have_no_room_for(&[]);
    pass(&mut stage);
    assert!(
        ["a", "c"].iter().all(|it| stage.event(it, "registrar/c1").unwrap().cancelled_at.is_some())
    );
    assert_eq!(held(&stage, "EUR"), [0; 3]);

    let pay_from = stage.now().plus(SECOND);
    stage.announce(&coupon("registrar/c2", "GILT", "1/10", [pay_from; 2])).unwrap();
    // The call is made in time, and sequenced at that very moment.
    stage.pass_to(Offset(pay_from.0 - 1));
    assert_eq!(stage.cancel_event("registrar/c2").unwrap_err().code, Code::TooLate);
    pass(&mut stage);
    assert_eq!(held(&stage, "EUR"), [10, 3, 5]);
}

#[test]
fn a_cancellation_that_comes_first_closes_its_id() {
    let mut stage = funded();
    assert_eq!(stage.cancel_event("registrar/c1").unwrap_err().code, Code::UnknownEvent);
    assert_eq!(stage.announce(&tenth(&stage)).unwrap_err().code, Code::Cancelled);
}

#[test]
fn bad_announcements_are_refused_and_change_nothing() {
    let mut stage = funded();
    stage.pass_to(stage.now().plus(3601 * SECOND));
    let (good, now) = (tenth(&stage), stage.now());
    let paid_in = |currency: &str| {
        let mut event = good.clone();
        event.coupon.as_mut().unwrap().currency = currency.parse().unwrap();
        event
    };
    for (event, code) in [
        (coupon("a/c1", "GILT", "1", [now; 2]), Code::NotIssuer),
        (coupon("registrar/c1", "NOTE", "1", [now; 2]), Code::UnknownInstrument),
        (coupon("registrar/c1", "GILT", "1", [now.plus(SECOND), now]), Code::InvalidRequest),
        (
            coupon("registrar/c1", "GILT", "1", [now.minus(3601 * SECOND), now]),
            Code::InvalidRequest,
        ),
        (paid_in("USD"), Code::UnknownInstrument),
        (paid_in("GILT"), Code::InvalidRequest),
        (
            NewEvent { account: account("registrar/x").sub_account, ..good.clone() },
            Code::UnknownAccount,
        ),
        (redemption("registrar/c1", "GILT"), Code::InvalidRequest),
    ] {
        assert_eq!(stage.announce(&event).unwrap_err().code, code, "{event:?}");
    }
    stage.announce(&good).unwrap();
    assert_eq!(stage.announce(&paid_in("BOND")).unwrap_err().code, Code::IdConflict);
    assert_eq!(
        stage.announce(&redemption("registrar/c1", "GILT")).unwrap_err().code,
        Code::IdConflict
    );
}

#[test]
fn no_call_amends_cancels_or_takes_a_payments_id() {
    let mut stage = holders();
    stage.announce(&tenth(&stage)).unwrap();
    pass(&mut stage);
    let payment = &open(&stage, "b")[0];
    let (name, hold) =
        (name_of(payment), ledger::Amendment { hold: Some(true), ..Default::default() });
    for party in ["b", "registrar"] {
        assert_eq!(stage.cancel(party, &name).unwrap_err().code, Code::InvalidRequest);
        assert_eq!(stage.amend(party, &name, hold).unwrap_err().code, Code::InvalidRequest);
    }
    let next = trade(&format!("{name}.2"), "registrar pays b 5 EUR");
    assert_eq!(stage.submit(&next).unwrap_err().code, Code::InvalidRequest);
    assert_eq!(stage.instruct("b", next).unwrap_err().code, Code::InvalidRequest);
    stage.fund("registrar", "18 EUR");
    pass(&mut stage);
    assert_eq!(held(&stage, "EUR"), [10, 3, 5]);
}

#[test]
fn the_issuer_keeps_the_history_of_a_register_until_it_has_been_read() {
    let mut stage = funded();
    let [record_at, pay_from] = [stage.now(), stage.now().plus(60 * SECOND)];
    stage.announce(&coupon("registrar/c1", "GILT", "1/10", [record_at, pay_from])).unwrap();
    let horizon = |stage: &Stage, node| {
        Sweep::begin(&*stage.core(node).state().snapshot(), Offset::MAX, SECOND).unwrap().horizon()
    };
    pass(&mut stage);
    assert_eq!(submit(&mut stage, "a", "a pays b 100 GILT"), Outcome::Committed);
    pass(&mut stage);
    assert_eq!(
        [horizon(&stage, "registrar"), horizon(&stage, "a")],
        [record_at, stage.now().minus(SECOND)]
    );
    stage.pass_to(pay_from);
    pass(&mut stage);
    assert_eq!(
        (held(&stage, "EUR"), horizon(&stage, "registrar")),
        ([10, 3, 5], stage.now().minus(SECOND))
    );

    let disk = stage.altered_disk("registrar", |db| {
        let mut sweep = Sweep::begin(db, Offset::MAX, SECOND).unwrap();
        while let Some(found) = sweep.step(db, NonZero::new(100).unwrap()).unwrap() {
            found.carry_out(db).unwrap();
        }
    });
    stage.restart("registrar", disk);
    let late = coupon("registrar/c2", "GILT", "1/10", [record_at, stage.now()]);
    assert_eq!(stage.announce(&late).unwrap_err().code, Code::HistoryPruned);
}

#[test]
fn cash_that_no_leg_holds_is_shown_as_owed_and_paid_in_instalments() {
    let (mut stage, rate) = (Stage::default(), 1u64 << 60);
    stage.list_bond("GILT", "registrar");
    stage.fund("a", "9 GILT");
    stage.announce(&coupon("registrar/c1", "GILT", &rate.to_string(), [stage.now(); 2])).unwrap();
    let cash = |units: u64| u128::from(units) * u128::from(rate);
    for (paid_for, next) in [(0, 3), (3, 6)] {
        pass(&mut stage);
        let shown = ["registrar", "a"].map(|it| sums(&stage, it, "registrar/c1"));
        assert_eq!(shown, [(cash(9), cash(paid_for), 1); 2]);
        stage.fund("registrar", &format!("{} EUR", cash(next)));
    }
    // The account has no room for both.
    stage.trust("mint", "a", Amount::MAX);
    let spent = submit(&mut stage, "a", &format!("a surrenders mint {} EUR", cash(3)));
    assert_eq!(spent, Outcome::Committed);
    pass(&mut stage);
    let shown = ["registrar", "a"].map(|it| sums(&stage, it, "registrar/c1"));
    assert_eq!(shown, [(cash(9), cash(9), 0); 2]);
}

/// The issuer's rows are made as format 7 left them: the register is filed, and its one line is counted and has no instruction.
#[test]
fn a_line_that_format_7_passed_over_is_filed_after_the_upgrade_and_only_once() {
    let (mut stage, rate) = (Stage::default(), 1u64 << 60);
    stage.list_bond("GILT", "registrar");
    stage.fund("a", "9 GILT");
    let pay_from = stage.now().plus(SECOND);
    let event = coupon("registrar/c1", "GILT", &rate.to_string(), [stage.now(), pay_from]);
    stage.announce(&event).unwrap();
    stage.pause("registrar");
    pass(&mut stage);
    let (key, due) = (event.key, 9 * u128::from(rate));
    let disk = stage.altered_disk("registrar", |db| {
        let own = OWN_EVENTS.get(db, &key).unwrap().unwrap();
        OWN_EVENTS.put(db, &key, &OwnEvent { pages: 1, filed_at: Some(pay_from), ..own });
        UNFILED_EVENTS.delete(db, &(pay_from, key.clone()));
        let sums = EventSums { due, paid: 0, payments: 1, unpaid: 1 };
        EVENT_SUMS.put(db, &(party("registrar"), key.clone()), &sums);
        REVISED_AT.put(db, &(), &pay_from);
    });
    stage.restart("registrar", disk);
    stage.wake("registrar");
    stage.fund("registrar", &format!("{} EUR", 3 * rate));
    for _ in 0..2 {
        pass(&mut stage);
        let shown = ["registrar", "a"].map(|it| sums(&stage, it, "registrar/c1"));
        assert_eq!(shown, [(due, due / 3, 1); 2]);
        assert_eq!(open(&stage, "registrar").len(), 1);
        stage.restart("registrar", stage.disk("registrar"));
    }
}

/// The claims on a coupon ask this once the stream has been pruned.
#[test]
fn a_status_says_whether_an_old_sale_was_matched_at_any_earlier_offset() {
    let (mut stage, sale) = (Stage::default(), || trade("b/sale", "a pays b 40 BOND"));
    let later = |stage: &mut Stage| {
        (0..4).for_each(|_| pass(stage));
        stage.now()
    };
    let (start, hour) = (stage.now(), Some(3600 * SECOND));
    stage.instruct_within(hour, "a", sale()).unwrap();
    let unmatched = later(&mut stage);
    stage.instruct_within(hour, "b", sale()).unwrap();
    let matched = later(&mut stage);
    stage.cancel("b", "b/sale").unwrap();
    let cancelled = later(&mut stage);
    let [of_a, of_b] = ["a", "b"].map(|it| stage.instruction(it, "b/sale").unwrap().obligation);
    let [unheard, withdrawn] =
        [Obstacle::NotInstructed, Obstacle::CancelledBy].map(|it| [it(party("b"))]);
    assert_eq!(
        [start, unmatched, matched, cancelled].map(|it| of_a.disagreements_at(it)),
        [None, Some(&unheard[..]), Some(&[]), Some(&withdrawn)]
    );
    assert_eq!(of_b.disagreements_at(matched), Some(&[][..]));
}

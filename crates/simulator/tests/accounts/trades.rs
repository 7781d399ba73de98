//! What may debit and credit an account.

use super::*;

#[test]
fn an_account_is_funded_by_no_other_of_its_party() {
    let mut stage = custodians();
    stage.fund("a", "100 BOND");
    assert_eq!(submit(&mut stage, "a", "a/c2 pays b 1 BOND"), SHORT);
    assert_eq!(submit(&mut stage, "a", "a/c1 pays b 11 BOND"), SHORT);
    assert_eq!(submit(&mut stage, "a", "a/c1 pays a/c2 4 BOND, a/c1 pays b/d1 5 BOND"), COMMITTED);
    assert_eq!(["a", "a/c1", "a/c2", "b", "b/d1"].map(|it| bonds(&stage, it)), [100, 1, 4, 0, 5]);
    let update = stage.updates("b", Offset::ZERO).pop().unwrap();
    assert_eq!(
        (update.legs, &update.created[0].owner),
        (legs("a/c1 pays b/d1 5 BOND"), &account("b/d1"))
    );
}

#[test]
fn a_credit_funds_a_debit_net_only_in_the_same_account() {
    let net = Controls { net_funding: true, ..Controls::default() };
    for (credited, end) in [("a/c2", Settled), ("a", Pending)] {
        let mut stage = custodians();
        stage.fund("b", "5 BOND");
        agree(&mut stage, "b/t", &format!("b pays {credited} 5 BOND, a/c2 pays c 5 BOND"), net);
        assert_eq!(state(&stage, "b/t"), end, "{credited}");
    }
}

#[test]
fn a_lot_moves_between_accounts_and_only_from_the_one_that_has_it() {
    let mut stage = custodians();
    stage.fund("a/c1", "5 BOND as L");
    assert_eq!(
        submit(&mut stage, "a", "a pays b 5 BOND as L"),
        Some(Outcome::Aborted(Code::UnknownLot))
    );
    assert_eq!(submit(&mut stage, "a", "a/c1 pays a/c2 5 BOND as L"), COMMITTED);
    assert_eq!(submit(&mut stage, "a", "a/c2 pays b/d1 5 BOND as L@1"), COMMITTED);
}

#[test]
fn no_mandate_debits_a_sub_account_even_if_the_owners_node_approves() {
    let mut stage = custodians();
    stage.trust("a", "b", Amount::MAX);
    assert_eq!(submit(&mut stage, "b", "a/c1 pays b 1 BOND"), NO_CONSENT);
    stage.steal_keys("a");
    assert_eq!(submit(&mut stage, "b", "a/c1 pays b 1 BOND"), NO_CONSENT);
}

#[test]
fn an_account_that_is_not_open_looks_like_missing_consent_to_others() {
    let mut stage = custodians();
    assert_eq!(submit(&mut stage, "a", "a/c1 pays c 1 BOND"), NO_CONSENT);
    assert_eq!(submit(&mut stage, "a", "a/c1 pays b/never 1 BOND"), NO_CONSENT);
    set(&mut stage, "b closes b/d1");
    assert_eq!(submit(&mut stage, "a", "a/c1 pays b/d1 1 BOND"), NO_CONSENT);
}

#[test]
fn a_party_that_names_an_unopened_account_of_its_own_is_told_so() {
    let mut stage = custodians();
    let mistyped = || trade("a/t", "a/c1 pays a/c9 1 BOND");
    assert_eq!(stage.submit(&mistyped()).unwrap_err().code, Code::UnknownAccount);
    assert_eq!(stage.instruct("a", mistyped()).unwrap_err().code, Code::UnknownAccount);
    assert_eq!(
        stage.make_offer(offer("o", "a/c9 receives b 1 BOND")).unwrap_err().code,
        Code::UnknownAccount
    );
}

#[test]
fn a_freeze_stops_every_debit_like_a_shortage_and_no_credit() {
    for [freeze, open] in FREEZES {
        let mut stage = custodians();
        stage.fund("a/c1", "1 EUR");
        stage.trust("registrar", "a", Amount::MAX);
        set(&mut stage, freeze);
        for debit in
            ["a/c1 pays b 1 BOND", "a/c1 pays a/c2 1 BOND", "a/c1 surrenders registrar 1 BOND"]
        {
            assert_eq!(submit(&mut stage, "a", debit), SHORT, "{freeze}: {debit}");
        }
        let cash = if freeze.contains("BOND") { COMMITTED } else { SHORT };
        assert_eq!(submit(&mut stage, "a", "a/c1 pays b 1 EUR"), cash);
        stage.fund("a/c1", "5 BOND");
        set(&mut stage, open);
        assert_eq!(submit(&mut stage, "a", "a/c1 pays b 15 BOND"), COMMITTED);
    }
}

#[test]
fn a_main_account_is_frozen_apart_from_its_sub_accounts_and_stays_so_after_a_restart() {
    for freeze in ["a freezes a", "registrar freezes a in BOND"] {
        let mut stage = custodians();
        stage.fund("a", "10 BOND");
        set(&mut stage, freeze);
        let mut stage = stage.fork();
        assert_eq!(submit(&mut stage, "a", "a pays b 1 BOND"), SHORT);
        assert_eq!(submit(&mut stage, "a", "a/c1 pays b 1 BOND"), COMMITTED);
    }
}

#[test]
fn an_issuers_freeze_holds_although_the_owners_node_has_no_room_and_approves_anything() {
    let mut stage = custodians();
    stage.have_no_room_for(&["a"]);
    set(&mut stage, FREEZES[1][0]);
    assert_eq!(stage.account_status("a/c1").unwrap().frozen_instruments, []);
    stage.delay("registrar");
    stage.have_no_room_for(&[]);
    stage.steal_keys("a");
    stage.submit(&trade("a/t", "a/c1 pays b 1 BOND")).unwrap();
    stage.let_through("registrar");
    pass(&mut stage);
    assert_eq!(stage.outcome("a", "a/t"), SHORT);
    assert_eq!(stage.account_status("a/c1").unwrap().frozen_instruments, ["BOND".parse().unwrap()]);
}

#[test]
fn a_frozen_instruction_makes_no_attempt_and_tells_only_its_own_party_why() {
    for [freeze, open] in FREEZES {
        let mut stage = custodians();
        set(&mut stage, freeze);
        agree(&mut stage, "b/t", "a/c1 pays b/d1 10 BOND", Controls::default());
        let [own, theirs] = ["a", "b"].map(|it| stage.instruction(it, "b/t").unwrap());
        assert_eq!((own.state, own.waiting_for), (Pending, vec![barred("a/c1", "BOND")]));
        assert_eq!((theirs.waiting_for, theirs.attempts), (vec![Obstacle::Others], Vec::new()));
        set(&mut stage, open);
        assert_eq!(state(&stage, "b/t"), Settled, "{open}");
    }
}

#[test]
fn a_release_from_before_a_freeze_is_postponed() {
    let mut stage = custodians();
    let side = |name| Instruction {
        party: party(name),
        key: key("b/t"),
        legs: legs("a/c1 pays b 10 BOND"),
        sides: None,
    };
    stage.instruct_until(side("a"), DEADLINE).unwrap();
    stage.instruct_until(side("b"), DEADLINE).unwrap();
    set(&mut stage, "a freezes a/c1");
    stage.coordinate_under(DEADLINE, "b/t", &["a", "b"], Controls::default()).unwrap();
    pass(&mut stage);
    let attempts = stage.instruction("b", "b/t").unwrap().attempts;
    assert_eq!(
        Vec::from_iter(attempts.iter().map(|it| it.outcome.unwrap().0)),
        [Outcome::Aborted(Code::Postponed)]
    );
}

#[test]
fn a_debit_that_its_own_credit_covers_is_stopped_too() {
    let mut stage = custodians();
    stage.fund("b", "5 BOND");
    set(&mut stage, "a freezes a/c2");
    let net = Controls { net_funding: true, ..Controls::default() };
    agree(&mut stage, "b/t", "b pays a/c2 5 BOND, a/c2 pays c 5 BOND", net);
    assert_eq!(state(&stage, "b/t"), Pending);
}

#[test]
fn an_instruction_that_is_frozen_while_it_waits_collects_nothing_in_its_other_accounts() {
    for [freeze, _] in FREEZES {
        let mut stage = custodians();
        stage.fund("a", "10 EUR");
        let high = Controls { priority: Priority::High, ..Controls::default() };
        agree(&mut stage, "b/high", "a/c1 pays b 11 BOND, a pays b 10 EUR", high);
        agree(&mut stage, "b/next", "a pays b 10 EUR", Controls::default());
        assert_eq!(state(&stage, "b/next"), Pending);
        set(&mut stage, freeze);
        pass(&mut stage);
        assert_eq!(state(&stage, "b/next"), Settled, "{freeze}");
        let told = stage.changes("a").into_iter().rfind(|it| it.key == key("b/high")).unwrap();
        assert!(told.waiting_for.contains(&barred("a/c1", "BOND")));
    }
}

#[test]
fn a_credit_to_a_closed_account_waits_until_that_is_opened_again() {
    let mut stage = custodians();
    set(&mut stage, "b closes b/d1");
    agree(&mut stage, "a/t", "a/c1 pays b/d1 10 BOND", Controls::default());
    assert_eq!(stage.instruction("b", "a/t").unwrap().waiting_for, [barred("b/d1", "BOND")]);
    set(&mut stage, "b opens b/d1");
    assert_eq!(bonds(&stage, "b/d1"), 10);
}

#[test]
fn a_ring_nets_by_account_and_not_while_one_is_frozen() {
    let ring = |last: &str, freeze: Option<&str>| {
        let mut stage = custodians();
        stage.govern(&seal::Change::SetNettingAgent { name: "mint".into() }).unwrap();
        freeze.into_iter().for_each(|it| set(&mut stage, it));
        let netting = Controls { netting: true, ..Controls::default() };
        agree(&mut stage, "a/1", "a/c1 pays b/d1 100 BOND", netting);
        agree(&mut stage, "b/2", "b/d1 pays c 100 BOND", netting);
        agree(&mut stage, "c/3", &format!("c pays {last} 100 BOND"), netting);
        (0..4).for_each(|_| pass(&mut stage));
        stage
    };
    assert_eq!(state(&ring("a/c1", None), "a/1"), Settled);
    assert_eq!(state(&ring("a/c2", None), "a/1"), Pending);
    for [freeze, open] in FREEZES {
        let mut stage = ring("a/c1", Some(freeze));
        assert_eq!(state(&stage, "a/1"), Pending);
        set(&mut stage, open);
        (0..20).for_each(|_| pass(&mut stage));
        assert_eq!(state(&stage, "a/1"), Settled, "{open}");
    }
}

#[test]
fn a_large_book_follows_changes_that_come_while_it_is_being_reviewed() {
    const COUNT: usize = 1100;
    let mut stage = custodians();
    set(&mut stage, "a freezes a/c1");
    let before = stage.now();
    stage.make_offers((0..COUNT).map(|it| offer(&format!("o{it}"), "a/c2 delivers b 1 BOND")));
    // This one has the earliest deadline, and so is on the first page.
    let first =
        |text| ledger::Offer { settle_by: stage.now().plus(100 * SECOND), ..offer("first", text) };
    stage.make_offers([first("a/c1 delivers b 10 BOND"), first("b receives a/c1 10 BOND")]);
    pass(&mut stage);
    stage.set_account("a freezes a/c2").unwrap();
    stage.set_account("a opens a/c1").unwrap();
    pass(&mut stage);
    assert_eq!(stage.offer("a", "first").state, Settled);
    let (mut after, mut frozen) = (before, 0);
    while let changes @ [.., last] = &stage.offer_changes("a", after).unwrap()[..] {
        frozen +=
            changes.iter().filter(|it| it.waiting_for.contains(&barred("a/c2", "BOND"))).count();
        after = last.offset;
    }
    assert_eq!(frozen, COUNT);
}

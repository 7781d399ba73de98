//! Who may create and take money under a mandate, and how much in all.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use commit::{Announcement, Ballot, Reason};
use harbourline_simulator::stage::{Stage, keys, member, party, trade};
use ledger::{
    Amount, Code, MAX_MANDATE_CHANGES, Mandate, MandateTerms, Offset, Outcome, Revocation, Right,
    Rights,
};
use seal::Change;
use stream::MemberId;

const DENIED: Option<Outcome> = Some(Outcome::Aborted(Code::NoMandate));
const COMMITTED: Option<Outcome> = Some(Outcome::Committed);

fn unlimited(rights: impl Into<Rights>) -> MandateTerms {
    MandateTerms::new(rights, Amount::MAX, Offset::MAX)
}

fn in_all(total: u64) -> MandateTerms {
    unlimited(Rights::TRANSFER).with_total_limit(Amount::new(total).unwrap())
}

fn settle(stage: &mut Stage, submitter: &str, legs: &str) -> Option<Outcome> {
    let name = format!("{submitter}/t{}", stage.log.len());
    stage.submit(&trade(&name, legs)).unwrap();
    stage.outcome(submitter, &name)
}

/// `a` has 1,000 EUR, and lets `b` move 100 of them in all.
fn with_a_total() -> Stage {
    let mut stage = Stage::default();
    stage.fund("a", "1000 EUR");
    stage.grant("a", "b", in_all(100));
    stage
}

/// What `a` is shown to have sent and received in EUR under its mandate for `b`.
fn used(stage: &Stage) -> (u64, u64) {
    let listed =
        stage.ask(&party("a"), |snapshot| snapshot.mandates(&party("a"), Some(&party("b"))));
    let mut listed = listed.unwrap().into_iter();
    let euros = listed.find(|it| it.mandate.instruments.contains(&"EUR".parse().unwrap()));
    euros.and_then(|it| it.used).map(|it| (it.sent, it.received)).unwrap()
}

/// Sends a payment of `a`'s while the mediator is paused, and returns why `a` and the issuer reject it.
fn objections(stage: &mut Stage, id: &str, amount: u64) -> [Option<Reason>; 2] {
    let request = stage.log.len();
    stage.submit(&trade(&format!("b/{id}"), &format!("a pays b {amount} EUR"))).unwrap();
    ["a", "mint"].map(|node| match stage.ballots(node, stage.log[request].timestamp)[..] {
        [Ballot::Approve { .. }] => None,
        [Ballot::Reject(reason)] => Some(reason),
        ref ballots => panic!("{node} voted {ballots:?}"),
    })
}

#[test]
fn each_part_in_a_leg_needs_its_own_right_and_no_other_will_do() {
    use Right::{Issue, Receive, Redeem, Send};
    let cases: [(&str, &str, &str, Rights); 16] = [
        ("a", "b", "a pays b 1 EUR", Send.into()),
        ("a", "b", "a pays b 5 EUR as L1", Send.into()),
        ("a", "b", "b pays a 1 EUR", Receive.into()),
        ("a", "b", "a pays a 1 EUR", Send | Receive),
        ("a", "b", "a surrenders mint 1 EUR", Redeem.into()),
        ("a", "mint", "mint issues a 1 EUR", Receive.into()),
        ("a", "mint", "a pays mint 1 EUR", Send.into()),
        ("a", "mint", "a surrenders mint 1 EUR", Redeem.into()),
        ("a", "mint", "a surrenders mint 5 EUR as L1", Redeem.into()),
        ("a", "mint", "a pays mint 1 EUR, a surrenders mint 1 EUR", Send | Redeem),
        ("mint", "a", "a surrenders mint 1 EUR", Receive.into()),
        ("mint", "a", "mint issues a 1 EUR", Issue.into()),
        ("mint", "a", "mint issues a 1 EUR as L2", Issue.into()),
        ("mint", "a", "mint pays a 1 EUR", Send.into()),
        ("mint", "a", "mint issues mint 1 EUR", Issue | Receive),
        ("mint", "a", "mint surrenders mint 1 EUR", Redeem | Receive),
    ];
    for (grantor, submitter, legs, needed) in cases {
        let mut stage = Stage::default();
        ["a", "b", "mint"].into_iter().for_each(|owner| stage.fund(owner, "10 EUR"));
        stage.fund("a", "5 EUR as L1");
        stage.grant("mint", "b", unlimited(Receive));
        for withheld in needed.iter() {
            let others: Rights = Right::ALL.into_iter().filter(|it| *it != withheld).collect();
            stage.grant(grantor, submitter, unlimited(others));
            assert_eq!(settle(&mut stage, submitter, legs), DENIED, "{legs}, without {withheld:?}");
        }
        stage.grant(grantor, submitter, unlimited(needed));
        assert_eq!(settle(&mut stage, submitter, legs), COMMITTED, "{legs}");
    }
}

#[test]
fn a_total_is_used_by_commits_alone_and_in_each_direction_by_itself() {
    let mut stage = with_a_total();
    assert_eq!(settle(&mut stage, "b", "a pays b 60 EUR"), COMMITTED);
    let unfunded = settle(&mut stage, "b", "a pays b 40 EUR, b pays b 1 BOND");
    assert_eq!(unfunded, Some(Outcome::Aborted(Code::InsufficientFunds)));
    assert_eq!(settle(&mut stage, "b", "a pays b 40 EUR, a pays b 1 EUR"), DENIED);
    assert_eq!(settle(&mut stage, "b", "a pays b 40 EUR, b pays a 7 EUR"), COMMITTED);
    assert_eq!(used(&stage), (100, 7));
    assert_eq!(settle(&mut stage, "b", "a pays b 1 EUR"), DENIED);
    assert_eq!(settle(&mut stage, "b", "b pays a 93 EUR"), COMMITTED);
    stage.fund("b", "1 EUR");
    assert_eq!(settle(&mut stage, "b", "b pays a 1 EUR"), DENIED);
}

#[test]
fn trades_in_flight_share_a_total_through_a_restart_and_give_it_back_when_they_time_out() {
    let mut stage = with_a_total();
    stage.pause("mediator");
    assert_eq!(objections(&mut stage, "t1", 60), [None; 2]);
    stage.restart("a", stage.disk("a"));
    stage.restart("mint", Default::default());
    assert_eq!(objections(&mut stage, "t2", 41), [Some(Reason::Contended); 2]);
    assert_eq!(objections(&mut stage, "t3", 101), [Some(Reason::NoMandate); 2]);
    assert_eq!(objections(&mut stage, "t4", 40), [None; 2]);
    stage.pass_to(stage.registry.roster.deadline(stage.now()));
    assert_eq!(objections(&mut stage, "t5", 100), [None; 2]);
    stage.wake("mediator");
    assert_eq!(used(&stage), (100, 0));
    assert_eq!(stage.balance("a", "EUR", "mint"), 900);
}

#[test]
fn a_grantee_can_neither_freeze_nor_measure_more_than_its_total() {
    let mut stage = with_a_total();
    stage.pause("mediator");
    for (id, probe) in [("low", 1_000), ("high", 1_001)] {
        assert_eq!(objections(&mut stage, id, probe), [Some(Reason::NoMandate); 2]);
    }
    (0..10).for_each(|id| _ = objections(&mut stage, &format!("t{id}"), 100));
    let request = stage.log.len();
    stage.submit(&trade("a/own", "a pays a 900 EUR")).unwrap();
    for node in ["a", "mint"] {
        let ballots = stage.ballots(node, stage.log[request].timestamp);
        assert!(matches!(ballots[..], [Ballot::Approve { .. }]), "{node} voted {ballots:?}");
    }
}

#[test]
fn repeating_or_amending_a_grant_keeps_what_is_used_and_in_flight() {
    let mut stage = with_a_total();
    assert_eq!(settle(&mut stage, "b", "a pays b 30 EUR"), COMMITTED);
    stage.pause("mediator");
    assert_eq!(objections(&mut stage, "t1", 70), [None; 2]);
    stage.grant("a", "b", in_all(100));
    assert_eq!(objections(&mut stage, "t2", 1), [Some(Reason::Contended); 2]);
    stage.grant("a", "b", in_all(20));
    stage.wake("mediator");
    assert_eq!(stage.outcome("a", "b/t1"), COMMITTED);
    assert_eq!(settle(&mut stage, "b", "a pays b 1 EUR"), DENIED);
    stage.grant("a", "b", in_all(105));
    assert_eq!(settle(&mut stage, "b", "a pays b 6 EUR"), DENIED);
    assert_eq!(settle(&mut stage, "b", "a pays b 5 EUR"), COMMITTED);
    assert_eq!(used(&stage), (105, 0));
}

#[test]
fn a_renewal_or_a_revocation_starts_a_total_that_earlier_trades_do_not_use() {
    let renewals: [fn(&mut Stage); 2] = [
        |stage| {
            let instruments = vec!["EUR".parse().unwrap()];
            let new = Mandate { grantee: party("b"), instruments, terms: in_all(100) };
            stage.change_mandates("a", vec![new.revocation()], vec![new])
        },
        |stage| {
            stage.revoke("a", "b");
            stage.grant("a", "b", in_all(100));
        },
    ];
    for renew in renewals {
        let mut stage = with_a_total();
        stage.pause("mediator");
        assert_eq!(objections(&mut stage, "t1", 100), [None; 2]);
        renew(&mut stage);
        assert_eq!(objections(&mut stage, "t2", 99), [None; 2]);
        stage.wake("mediator");
        assert_eq!(used(&stage), (99, 0));
        assert_eq!(stage.balance("b", "EUR", "mint"), 199);
    }
}

#[test]
fn a_change_that_a_replica_would_refuse_as_lapsed_cannot_still_be_sequenced() {
    let mut stage = Stage::default();
    let expires_at = stage.now().plus(std::time::Duration::from_secs(1));
    stage.delay("a");
    stage.grant("a", "b", MandateTerms { expires_at, ..unlimited(Right::Receive) });
    stage.pass_to(Offset(expires_at.0 + 1));
    let sequenced = stage.log.len();
    stage.let_through("a");
    assert_eq!(stage.log.len(), sequenced);
}

#[test]
fn all_mandates_can_be_revoked_however_many_there_are() {
    let mut stage = with_a_total();
    let listing = stage.registry.directory.instruments.get(&"EUR".parse().unwrap()).unwrap();
    let names = Vec::from_iter((0..25_000).map(|n| format!("A{n:05}").parse().unwrap()));
    stage
        .registry
        .directory
        .instruments
        .extend(names.iter().cloned().map(|it| (it, listing.clone())));
    stage.publish_registry();
    let (a, b) = (party("a"), party("b"));
    for instruments in names.chunks(MAX_MANDATE_CHANGES).map(Vec::from) {
        let mandate = Mandate { grantee: b.clone(), instruments, terms: unlimited(Right::Send) };
        let change = stage.mandate_change("a", Vec::new(), vec![mandate]);
        let grant = stage.ask(&a, |snapshot| snapshot.change_mandates(&change)).unwrap();
        stage.send(member("a"), grant).unwrap();
    }
    let listed = |stage: &Stage| -> usize {
        let listed = stage.ask(&a, |snapshot| snapshot.mandates(&a, Some(&b))).unwrap();
        listed.iter().map(|it| it.mandate.instruments.len()).sum()
    };
    assert_eq!(listed(&stage), 25_003);

    stage.revoke("a", "b");
    assert_eq!(listed(&stage), 0);
    assert_eq!(objections(&mut stage, "late", 1), [Some(Reason::NoMandate); 2]);
}

/// Retired keys outlast whatever is on its way, but keys that are given up as lost do not.
#[test]
fn a_revocation_that_crosses_the_loss_of_an_issuers_keys_is_made_again() {
    let mut stage = with_a_total();
    let [wrong, right] = [98, 99].map(|number| keys(MemberId(number)));
    let rotation = |to, lost| {
        let (name, to) = ("mint".into(), Announcement::from(to));
        Change::RotateKeys { name, to, overlap: Duration::ZERO, lost }
    };
    stage.pause("mint");
    stage.govern(&rotation(&wrong, Vec::new())).unwrap();
    stage.delay("a");
    stage.revoke("a", "b");
    stage.govern(&rotation(&right, vec![wrong.public()])).unwrap();
    stage.let_through("a");
    let listed =
        stage.ask(&party("a"), |snapshot| snapshot.mandates(&party("a"), Some(&party("b"))));
    assert_eq!(listed.unwrap(), [], "the call has ended");
}

/// Bug 260. The call fails after its first send, and is repeated under its id once the total is spent.
#[test]
fn a_change_that_is_made_again_for_one_issuer_starts_no_total_afresh_at_another() {
    let mut stage = with_a_total();
    let [wrong, right] = [98, 99].map(|number| keys(MemberId(number)));
    let rotation = |to, lost| {
        let (name, to) = ("registrar".into(), Announcement::from(to));
        Change::RotateKeys { name, to, overlap: Duration::ZERO, lost }
    };
    stage.pause("registrar");
    stage.govern(&rotation(&wrong, Vec::new())).unwrap();
    let instruments = ["EUR", "BOND"].map(|it| it.parse().unwrap()).into();
    let all = Revocation { grantee: party("b"), instruments: Vec::new() };
    let anew = Mandate { grantee: party("b"), instruments, terms: in_all(50) };
    let change = stage.mandate_change("a", vec![all], vec![anew]);
    let make = |stage: &Stage| stage.ask(&party("a"), |it| it.change_mandates(&change)).unwrap();
    let is_made = |stage: &Stage| {
        stage.ask(&party("a"), |snapshot| snapshot.mandates_changed_at(&change)).unwrap().is_some()
    };

    let first = make(&stage);
    stage.govern(&rotation(&right, vec![wrong.public()])).unwrap();
    stage.send(member("a"), first).unwrap();
    assert!(!is_made(&stage));
    assert_eq!(settle(&mut stage, "b", "a pays b 50 EUR"), COMMITTED);
    stage.send(member("a"), make(&stage)).unwrap();
    assert!(is_made(&stage));
    assert_eq!(settle(&mut stage, "b", "a pays b 1 EUR"), DENIED);
    assert_eq!(used(&stage), (50, 0));

    let listed =
        stage.ask(&party("a"), |snapshot| snapshot.mandates(&party("a"), Some(&party("b"))));
    let terms =
        listed.unwrap().into_iter().map(|it| (it.mandate.instruments.len(), it.mandate.terms));
    assert_eq!(Vec::from_iter(terms), [(1, in_all(50)); 2]);
}

#[test]
fn revocations_that_an_issuer_has_yet_to_hear_do_not_count_against_a_calls_limit() {
    let mut stage = with_a_total();
    let listed = &mut stage.registry.directory.instruments;
    let listing = listed.get(&"EUR".parse().unwrap()).unwrap();
    let instruments = Vec::from_iter((0..6000).map(|n| format!("A{n:05}").parse().unwrap()));
    listed.extend(instruments.iter().cloned().map(|it| (it, listing.clone())));
    stage.publish_registry();
    let (a, b) = (party("a"), party("b"));
    let mandate = Mandate { grantee: b.clone(), instruments, terms: unlimited(Right::Send) };
    let grant = |stage: &mut Stage| {
        let change = stage.mandate_change("a", Vec::new(), vec![mandate.clone()]);
        let next = stage.ask(&a, |snapshot| snapshot.change_mandates(&change)).unwrap();
        stage.have_no_room_for(&[]);
        stage.send(member("a"), next).unwrap();
        stage.ask(&a, |snapshot| snapshot.mandates_changed_at(&change)).unwrap().is_some()
    };
    assert!(grant(&mut stage));
    stage.have_no_room_for(&["mint"]);
    stage.revoke("a", "b");
    assert!(!grant(&mut stage), "the issuer must hear of the revocations first");
    assert!(grant(&mut stage));
}

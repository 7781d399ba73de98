//! The largest and smallest of everything that a member chooses. Overflow is a crash in production
//! too, so one unchecked sum would be a crash loop for every node that read it.

use commit::{Ballot, Reason};
use harbourline_simulator::hostile::Attack;
use harbourline_simulator::stage::{member, party, trade};
use ledger::{
    Amount, Code, LegKind, MAX_LEGS, MAX_MANDATE_CHANGES, MAX_MEMO_BYTES, Mandate, MandateTerms,
    Memo, Offset, Outcome, Right, Rights,
};
use participant::Holdings;
use seal::{Contents, Draft};

use crate::{NOTHING, Scene};

const MAX: u64 = (1 << 63) - 1;

/// A sound request that `a` would approve, tampered with and signed again.
fn send_tampered(scene: &mut Scene, legs: &str, tamper: impl FnOnce(&mut Draft)) -> Offset {
    let mut draft = scene.stage.hostile().draft(&trade("mallory/t1", legs), Offset::MAX);
    tamper(&mut draft);
    let request = scene.stage.hostile().request(&draft);
    scene.send(request)
}

#[test]
fn sixty_four_legs_of_the_largest_amount_add_up_without_overflow() {
    let mut scene = Scene::where_a_trusts_mallory();
    for (id, leg) in [format!("a pays mallory {MAX} EUR"), format!("mallory issues a {MAX} JUNK")]
        .into_iter()
        .enumerate()
    {
        let at = scene.attack(Attack::AsItIs, &format!("mallory/t{id}"), &vec![leg; 64].join(", "));
        assert_eq!(scene.ballot("a", at), Ballot::Reject(Reason::NoMandate));
    }
    scene.assert_unharmed();
}

#[test]
fn a_balance_cannot_be_pushed_past_the_largest_amount_even_by_trades_in_flight_together() {
    let mut scene = Scene::where_a_trusts_mallory();
    scene.stage.pause("mediator");
    for id in 0..3 {
        scene.attack(
            Attack::AsItIs,
            &format!("mallory/t{id}"),
            &format!("mallory issues a {MAX} JUNK"),
        );
    }
    scene.stage.wake("mediator");
    scene.let_deadlines_pass();
    assert_eq!(scene.stage.balance("a", "JUNK", "a"), MAX);
    scene.assert_unharmed();
}

/// Only the owner's node reserves room for trades that are in flight together, and this one does not.
#[test]
fn an_issuer_survives_a_holder_that_accepts_more_than_any_balance() {
    let mut scene = Scene::new();
    scene.stage.grant("mint", "mallory", MandateTerms::new(Right::Issue, Amount::MAX, Offset::MAX));
    scene.stage.pause("mediator");
    for id in 0..3 {
        scene.attack(
            Attack::AsItIs,
            &format!("mallory/i{id}"),
            &format!("mint issues mallory {MAX} EUR"),
        );
    }
    scene.stage.wake("mediator");
    let to_itself = vec![format!("mallory pays mallory {MAX} EUR"); 3].join(", ");
    scene.began = scene.stage.now();
    scene.attack(Attack::AsItIs, "mallory/t1", &to_itself);
    assert_eq!(scene.shown(), ["mint: mallory/t1 committed"]);
    let all = Holdings { party: party("mint"), instrument: None, as_issuer: true, account: None };
    let balances =
        scene.stage.ask(&all.party, |snapshot| snapshot.balances(&all, snapshot.offset()));
    assert_eq!(balances.unwrap_err().code, Code::BalanceOverflow);
    let page = scene
        .stage
        .ask(&all.party, |snapshot| snapshot.contracts(&all, snapshot.offset(), None, 9));
    let held = page.unwrap().contracts.into_iter().filter(|it| it.owner == party("mallory"));
    assert_eq!(Vec::from_iter(held.map(|it| it.amount.get())), [MAX; 3]);
    scene.assert_unharmed();
}

#[test]
fn a_lot_at_the_end_of_its_numbering_can_still_be_received_and_passed_on() {
    let mut scene = Scene::where_a_trusts_mallory();
    let last = format!("1 JUNK as L1@{}", u64::MAX);
    scene.attack(Attack::AsItIs, "mallory/t1", &format!("mallory pays a {last}"));
    scene.attack(Attack::AsItIs, "mallory/t2", &format!("a pays a {last}"));
    scene.attack(Attack::AsItIs, "mallory/t3", &format!("a pays mallory {last}"));
    let shown = ["a: mallory/t1 committed", "a: mallory/t2 UNKNOWN_LOT", "a: mallory/t3 committed"];
    assert_eq!(scene.shown(), shown);
    scene.assert_unharmed();
}

#[test]
fn an_issue_of_no_contracts_or_of_four_billion_is_malformed() {
    for contracts in [0, 100_001, u32::MAX] {
        let mut scene = Scene::where_a_trusts_mallory();
        let at = send_tampered(&mut scene, "mallory issues a 1 JUNK", |draft| {
            let view = draft.views.get_mut(&member("a")).unwrap();
            let Contents::Legs(legs) = &mut view.contents else { panic!("it is under mandates") };
            let leg = &mut legs[0].1;
            (leg.value.kind, leg.value.amount) = (LegKind::Issue { contracts }, Amount::MAX);
            draft.tree.leaves[1] = leg.blind(draft.tree.leaves[1].confirmers.clone());
        });
        assert_eq!(scene.ballot("a", at), Ballot::Reject(Reason::Malformed));
        assert_eq!(scene.shown(), NOTHING);
        scene.assert_unharmed();
    }
}

#[test]
fn a_leg_in_the_headers_place_or_beyond_the_tree_is_malformed() {
    for index in [0, 2, 65, 128, u8::MAX] {
        let mut scene = Scene::where_a_trusts_mallory();
        let at = send_tampered(&mut scene, "mallory issues a 1 JUNK", |draft| {
            let view = draft.views.get_mut(&member("a")).unwrap();
            let Contents::Legs(legs) = &mut view.contents else { panic!("it is under mandates") };
            legs[0].0 = index;
        });
        assert_eq!(scene.ballot("a", at), Ballot::Reject(Reason::Malformed));
        scene.assert_unharmed();
    }
}

#[test]
fn a_true_tree_with_too_many_leaves_is_malformed_to_everybody() {
    for leaves in [66, 255] {
        let mut scene = Scene::where_a_trusts_mallory();
        let at = send_tampered(&mut scene, "mallory issues a 1 JUNK", |draft| {
            draft.tree.leaves.resize(leaves, draft.tree.leaves[1].clone());
            let (view, last) = (draft.views.get_mut(&member("a")).unwrap(), leaves - 1);
            let Contents::Legs(legs) = &mut view.contents else { panic!("it is under mandates") };
            legs[0].0 = last as u8;
            view.blinding = tree::Blinding::new(&draft.tree.hashes(), |it| it == 0 || it == last);
        });
        assert_eq!(scene.ballot("a", at), Ballot::Reject(Reason::Malformed));
        scene.assert_unharmed();
    }
}

#[test]
fn a_request_that_expired_at_the_dawn_of_time_is_no_trade() {
    let mut scene = Scene::where_a_trusts_mallory();
    let draft =
        scene.stage.hostile().draft(&trade("mallory/t1", "a pays mallory 1 EUR"), Offset::ZERO);
    let request = scene.stage.hostile().request(&draft);
    let at = scene.send(request);
    assert_eq!(scene.ballot("a", at), Ballot::Reject(Reason::Expired));
    assert_eq!(scene.shown(), NOTHING);
    scene.assert_unharmed();
}

#[test]
fn votes_on_the_first_and_last_of_all_times_are_passed_over() {
    let mut scene = Scene::new();
    for requested_at in [Offset::ZERO, Offset::MAX] {
        let vote = scene.stage.hostile().vote(requested_at, Ballot::Reject(Reason::Duplicate));
        scene.send(vote);
    }
    assert_eq!(scene.shown(), NOTHING);
    scene.assert_unharmed();
}

/// A reader gives up on a message that has more values than any honest one. These have the most.
#[test]
fn the_largest_honest_messages_are_still_read() {
    let mut stage = Scene::new().stage;
    stage.fund("a", "28 EUR");
    let mandate = |grantee| Mandate {
        grantee: party(grantee),
        instruments: vec!["EUR".parse().unwrap()],
        terms: MandateTerms::new(Rights::TRANSFER, Amount::MAX, Offset::MAX)
            .with_total_limit(Amount::MAX),
    };
    let grant = vec![mandate("c"); MAX_MANDATE_CHANGES];
    let change = stage.mandate_change("a", Vec::new(), grant);
    let submission = stage.ask(&party("a"), |snapshot| snapshot.change_mandates(&change));
    stage.send(member("a"), submission.unwrap()).unwrap();
    stage.trust("b", "c", Amount::MAX);

    let mut largest = trade("c/t1", &["a pays b 1 EUR"; MAX_LEGS].join(", "));
    let memo = Memo::try_from("x".repeat(MAX_MEMO_BYTES)).unwrap();
    largest.legs.iter_mut().for_each(|leg| leg.memo = memo.clone());
    stage.submit(&largest).unwrap();
    largest.key.id = "t2".parse().unwrap();
    for side in ["a", "b"] {
        stage.instruct(side, largest.clone()).unwrap();
    }
    stage.coordinate("c/t2", &["a", "b"]).unwrap();
    for name in ["c/t1", "c/t2"] {
        assert_eq!(stage.outcome("mint", name), Some(Outcome::Committed), "{name}");
    }
}

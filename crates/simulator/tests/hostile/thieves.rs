//! Somebody approves with an honest node's keys what that node rejected, or has yet to vote on.

use std::collections::BTreeSet;

use commit::{Ballot, Reason};
use harbourline_simulator::hostile::Attack;
use harbourline_simulator::stage::{Stage, member, own_votes, party, trade};
use ledger::{Amount, Code, MandateTerms, Offset, Outcome, Right, TradeState, Update};
use participant::VotesUnread;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use store::{Row, Store};

use crate::{HONEST, Scene};

const OWNERS: [&str; 3] = ["a", "b", "c"];
const ISSUERS: [(&str, &str); 2] = [("EUR", "mint"), ("BOND", "registrar")];

fn rows(stage: &Stage, node: &str) -> Vec<Row> {
    stage.disk(node).snapshot().scan(vec![]..vec![backup::OWN_ROWS]).map(Result::unwrap).collect()
}

fn history(stage: &Stage, party: &str) -> Vec<Update> {
    let mut all: Vec<Update> = Vec::new();
    loop {
        let more = stage.updates(party, all.last().map_or(Offset::ZERO, |it| it.offset));
        if more.is_empty() {
            return all;
        }
        all.extend(more);
    }
}

/// Nobody has halted, owner and issuer show the same commits of the same contracts, none of those
/// is consumed twice, and a node that reads its stream afresh comes to the very same rows.
pub fn assert_in_agreement(stage: &mut Stage) {
    HONEST.into_iter().for_each(|node| assert_eq!(stage.halted(node), None, "{node}"));
    for (owner, (instrument, issuer)) in
        OWNERS.into_iter().flat_map(|it| ISSUERS.map(|of| (it, of)))
    {
        let [own, issuers] = [owner, issuer].map(|witness| {
            let moves = history(stage, witness).into_iter().map(|update| {
                let [consumed, created] = [update.consumed, update.created].map(|mut runs| {
                    runs.retain(|it| {
                        it.owner == party(owner) && it.instrument.as_str() == instrument
                    });
                    runs
                });
                (update.offset, consumed, created)
            });
            Vec::from_iter(moves.filter(|it| !it.1.is_empty() || !it.2.is_empty()))
        });
        assert_eq!(own, issuers, "{owner} and {issuer}");
        let (mut live, mut balance) = (BTreeSet::new(), 0);
        for (_, consumed, created) in own {
            for run in created {
                assert!(live.insert(run.first));
                balance += run.amount;
            }
            for run in consumed {
                let ends = BTreeSet::from([run.first, run.last]);
                assert!(ends.iter().all(|id| live.remove(id)), "{run:?} is not live");
                balance -= run.amount;
            }
        }
        for witness in [owner, issuer] {
            assert_eq!(stage.balance(owner, instrument, witness), balance);
        }
    }
    for node in HONEST {
        let before = rows(stage, node);
        stage.restart(node, Default::default());
        assert!(rows(stage, node) == before, "{node} is no function of its stream");
    }
}

pub fn assert_committed(stage: &Stage, name: &str, parties: &[&str]) {
    for party in parties {
        assert_eq!(stage.outcome(party, name), Some(Outcome::Committed), "{name} at {party}");
    }
}

pub fn alarmed(stage: &Stage) -> Vec<&'static str> {
    HONEST.into_iter().filter(|node| stage.is_alarmed(node)).collect()
}

#[test]
fn a_commit_without_authority_is_shown_and_raises_the_alarm_until_the_keys_are_rotated() {
    let Scene { mut stage, .. } = Scene::new();
    stage.steal_keys("c");
    stage.submit(&trade("a/t1", "a pays c 30 EUR")).unwrap();
    assert_committed(&stage, "a/t1", &["a", "c", "mint"]);
    assert_in_agreement(&mut stage);
    assert_eq!((stage.balance("c", "EUR", "c"), alarmed(&stage)), (30, vec!["c"]));

    stage.shut_out_thieves();
    stage.rotate_keys("b");
    assert_eq!(alarmed(&stage), ["c"]);
    stage.rotate_keys("c");
    stage.rotate_keys("mediator");
    stage.pass_to(stage.now().plus(std::time::Duration::from_secs(3600)));
    stage.submit(&trade("c/t2", "c pays c 30 EUR")).unwrap();
    assert_committed(&stage, "c/t2", &["c", "mint"]);
    assert_in_agreement(&mut stage);
    assert!(alarmed(&stage).is_empty());
}

#[test]
fn a_thief_who_approves_only_what_the_node_does_raises_no_alarm() {
    let Scene { mut stage, .. } = Scene::new();
    stage.steal_keys("b");
    stage.submit(&trade("a/t1", "a pays b 30 EUR")).unwrap();
    assert_committed(&stage, "a/t1", &["a", "b", "mint"]);
    assert!(alarmed(&stage).is_empty());
}

#[test]
fn an_honest_issuer_still_stops_what_the_owner_cannot_pay_or_did_not_allow() {
    let mut scene = Scene::new();
    scene.stage.steal_keys("a");
    scene.stage.submit(&trade("a/t1", "a pays b 101 EUR")).unwrap();
    scene.attack(Attack::AsItIs, "mallory/t2", "a pays mallory 1 EUR");
    let outcomes = ["a/t1", "mallory/t2"].map(|name| scene.stage.outcome("a", name));
    assert_eq!(
        outcomes,
        [Code::InsufficientFunds, Code::NoMandate].map(|it| Some(Outcome::Aborted(it)))
    );
    scene.assert_unharmed();
}

#[test]
fn with_the_issuers_keys_too_a_payment_takes_what_there_is_and_no_contract_twice() {
    let Scene { mut stage, .. } = Scene::new();
    ["a", "mint"].into_iter().for_each(|name| stage.steal_keys(name));
    for name in ["a/t1", "a/t2"] {
        stage.submit(&trade(name, "a pays b 130 EUR")).unwrap();
        assert_committed(&stage, name, &["a", "b", "mint"]);
    }
    assert_in_agreement(&mut stage);
    assert_eq!(["a", "b"].map(|it| stage.balance(it, "EUR", it)), [0, 260]);
    assert_eq!(alarmed(&stage), ["a", "mint"]);
}

#[test]
fn a_queued_trade_that_commits_first_leaves_the_approved_one_what_is_left() {
    let Scene { mut stage, .. } = Scene::new();
    stage.trust("c", "a", Amount::MAX);
    stage.pause("c");
    stage.submit(&trade("a/approved", "a pays c 80 EUR")).unwrap();
    ["a", "mint"].into_iter().for_each(|name| stage.steal_keys(name));
    stage.submit(&trade("a/queued", "a pays b 70 EUR")).unwrap();
    assert_committed(&stage, "a/queued", &["a", "b", "mint"]);

    // What is left is still spoken for, also after a restart.
    stage.shut_out_thieves();
    stage.restart("a", stage.disk("a"));
    assert_eq!(stage.submit(&trade("a/late", "a pays b 30 EUR")), Ok(TradeState::Pending));
    assert_eq!(stage.outcome("a", "a/late"), None);
    stage.wake("c");
    assert_committed(&stage, "a/approved", &["a", "c", "mint"]);
    assert_eq!(stage.outcome("a", "a/late"), Some(Outcome::Aborted(Code::InsufficientFunds)));
    assert_in_agreement(&mut stage);
}

#[test]
fn an_issuer_survives_a_lot_that_it_had_reserved_being_replaced_by_a_trade_that_it_approved() {
    let Scene { mut stage, .. } = Scene::new();
    stage.trust("c", "b", Amount::MAX);
    stage.fund("a", "1 BOND as L1");
    stage.submit(&trade("a/first", "a pays b 1 BOND as L1")).unwrap();
    stage.steal_keys("registrar");
    stage.fund("a", "2 BOND as L1");

    stage.pause("c");
    stage.submit(&trade("b/onward", "b pays c 1 BOND as L1@1")).unwrap();
    stage.steal_keys("b");
    stage.submit(&trade("a/second", "a pays b 2 BOND as L1")).unwrap();
    assert_committed(&stage, "a/second", &["a", "b", "registrar"]);
    stage.wake("c");
    assert_in_agreement(&mut stage);
    assert_committed(&stage, "b/onward", &["b", "c", "registrar"]);
}

#[test]
fn a_commit_that_a_thief_approved_uses_a_mandates_total_like_any_other() {
    let Scene { mut stage, .. } = Scene::new();
    let total = Amount::new(50).unwrap();
    let terms = MandateTerms::new(Right::Issue, Amount::MAX, Offset::MAX).with_total_limit(total);
    stage.grant("mint", "a", terms);
    stage.steal_keys("mint");
    stage.submit(&trade("a/forced", "mint issues a 60 EUR")).unwrap();
    assert_committed(&stage, "a/forced", &["a", "mint"]);
    stage.shut_out_thieves();

    let listed =
        stage.ask(&party("mint"), |snapshot| snapshot.mandates(&party("mint"), None)).unwrap();
    assert_eq!(listed.iter().filter_map(|it| it.used).map(|it| it.sent).sum::<u64>(), 60);
    stage.submit(&trade("a/more", "mint issues a 50 EUR")).unwrap();
    assert_eq!(stage.outcome("a", "a/more"), Some(Outcome::Aborted(Code::NoMandate)));
    assert_in_agreement(&mut stage);
}

#[test]
fn an_id_that_was_taken_shows_its_first_commit() {
    let mut scene = Scene::new();
    scene.attack(Attack::AsItIs, "mallory/t1", "mallory issues a 1 JUNK");
    assert_eq!(scene.stage.outcome("a", "mallory/t1"), Some(Outcome::Aborted(Code::NoMandate)));
    scene.stage.steal_keys("a");
    let first = scene.attack(Attack::AsItIs, "mallory/t1", "mallory issues a 2 JUNK");
    scene.attack(Attack::AsItIs, "mallory/t1", "mallory issues a 4 JUNK");
    assert_eq!(scene.stage.ballots("a", first).len(), 2);
    assert_eq!(scene.stage.ballots("a", first)[1], Ballot::Reject(Reason::Duplicate));

    let Ok(TradeState::Decided(shown)) = scene.stage.state("a", "mallory/t1") else { panic!() };
    assert_eq!((shown.outcome, shown.requested_at), (Outcome::Committed, first));
    assert_eq!(scene.stage.balance("a", "JUNK", "a"), 6);
    assert_in_agreement(&mut scene.stage);
}

#[test]
fn the_abort_of_a_rival_under_the_same_id_does_not_hide_the_commit() {
    let mut scene = Scene::where_a_trusts_mallory();
    scene.stage.pause("mint");
    scene.attack(Attack::AsItIs, "mallory/t1", "a pays mallory 1 EUR");
    scene.stage.steal_keys("a");
    scene.attack(Attack::AsItIs, "mallory/t1", "mallory issues a 2 JUNK");
    scene.let_deadlines_pass();
    assert_eq!(scene.shown(), ["a: mallory/t1 committed"]);
    assert_committed(&scene.stage, "mallory/t1", &["a"]);
}

/// Each seed draws whose keys are stolen and when, and trades, lots, pauses and restarts at random.
#[test]
fn nodes_agree_whatever_thieves_approve() {
    let mut alarms = 0;
    for seed in 0..150 {
        let (Scene { mut stage, .. }, mut dice) = (Scene::new(), ChaCha8Rng::seed_from_u64(seed));
        for (grantor, grantee) in OWNERS.into_iter().flat_map(|it| OWNERS.map(|to| (it, to))) {
            if grantor != grantee && dice.random_bool(0.7) {
                stage.trust(grantor, grantee, Amount::MAX);
            }
        }
        for number in 0..60 {
            let node = *HONEST.choose(&mut dice).unwrap();
            match dice.random_range(0..20) {
                0..3 => stage.steal_keys(node),
                3 => stage.shut_out_thieves(),
                4..6 => stage.pause(if dice.random() { node } else { "mediator" }),
                6..9 => [node, "mediator"].into_iter().for_each(|it| stage.wake(it)),
                9 => stage.restart(node, stage.disk(node)),
                10 => stage.pass_to(stage.now().plus(stage.registry.roster.decision_timeout / 3)),
                _ => {
                    let legs = Vec::from_iter((0..dice.random_range(1..3)).map(|_| leg(&mut dice)));
                    let _ = stage.submit(&trade(&format!("{node}/t{number}"), &legs.join(", ")));
                }
            }
        }
        HONEST.into_iter().chain(["mediator"]).for_each(|node| stage.wake(node));
        stage.pass_to(stage.registry.roster.deadline(stage.now()));
        println!("seed {seed}");
        assert_in_agreement(&mut stage);
        alarms += alarmed(&stage).len();
    }
    assert!(alarms > 150, "only {alarms} nodes were overruled");
}

fn leg(dice: &mut ChaCha8Rng) -> String {
    let [sender, receiver] = [(); 2].map(|()| OWNERS.choose(dice).unwrap());
    let (size, lot) = (dice.random_range(1..3), dice.random_range(1..3));
    match dice.random_range(0..6) {
        0 => format!("registrar issues {receiver} {size} BOND as L{lot}"),
        1 => format!("{sender} pays {receiver} {size} BOND as L{lot}"),
        _ => format!("{sender} pays {receiver} {} EUR", dice.random_range(1..80)),
    }
}

/// The node then needs a backup that reaches the offset which it names, and a quiet node's last backup
/// reaches only its last envelope.
#[test]
fn a_node_whose_votes_have_been_pruned_asks_for_no_later_backup_than_the_stolen_commit() {
    let mut scene = Scene::new();
    let old_disk = scene.stage.disk("a");
    scene.stage.steal_keys("a");
    scene.attack(Attack::AsItIs, "mallory/t1", "mallory issues a 1 JUNK");
    let committed_at = history(&scene.stage, "a").last().unwrap().offset;
    scene.let_deadlines_pass();

    let (mut core, batch) = scene.replica_of_a(std::sync::Arc::new(old_disk));
    let fault = core.on_batch(&batch, &|_, through| Err(VotesUnread::Pruned(through))).err();
    assert_eq!(fault, Some(VotesUnread::Pruned(committed_at).into()));
}

/// Bug 384. The archive has lost the mediator's share of a later segment, and no backup has the commit.
#[test]
fn a_node_needs_none_of_its_votes_from_after_the_stolen_commit() {
    let mut scene = Scene::new();
    let old_disk = scene.stage.disk("a");
    scene.stage.steal_keys("a");
    scene.attack(Attack::AsItIs, "mallory/t1", "mallory issues a 1 JUNK");
    let committed_at = history(&scene.stage, "a").last().unwrap().offset;
    scene.let_deadlines_pass();

    let (mut core, batch) = scene.replica_of_a(std::sync::Arc::new(old_disk));
    let whole = own_votes(&scene.stage.log, member("a"));
    let damaged = |after, through| match through <= committed_at {
        true => whole(after, through),
        false => Err(VotesUnread::Pruned(through)),
    };
    assert_eq!(core.on_batch(&batch, &damaged).map(|it| it.thefts.len()), Ok(1));
}

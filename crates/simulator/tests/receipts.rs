//! What a receipt proves, even if the node that signs it is hostile.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use commit::codec::decode;
use commit::{BlindLeaf, BlindTree, Decision, Message, Verdict};
use envelope::Signature;
use harbourline_simulator::stage::{Stage, key, keys, legs, member, party, trade};
use ledger::{Amount, Code, Offset, Problem};
use seal::{Authority, ConsortiumKeys, Era, Excerpt, Finality, Header, Receipt, Salted};
use stream::{Abandoned, MemberId};
use tree::Blinding;

const LEGS: &str = "a pays b 70 EUR, b pays a 5 BOND, b pays c 9 EUR";

fn market() -> Stage {
    let mut stage = Stage::default();
    stage.fund("a", "100 EUR");
    stage.fund("b", "10 BOND");
    stage.fund("b", "10 EUR");
    stage.trust("b", "a", Amount::MAX);
    stage.trust("c", "a", Amount::MAX);
    stage
}

fn export(stage: &Stage, asker: &str, name: &str) -> Result<Receipt, Problem> {
    stage.ask(&party(asker), |snapshot| snapshot.receipt(&party(asker), &key(name)))
}

fn public_keys(stage: &Stage) -> ConsortiumKeys {
    stage.ask(&party("c"), |snapshot| snapshot.public_keys()).unwrap()
}

#[track_caller]
fn assert_fails(receipt: &Receipt, keys: &ConsortiumKeys, why: &str) {
    let problem = receipt.verify(keys).unwrap_err();
    assert!(problem.code == Code::InvalidReceipt && problem.message.contains(why), "{problem}");
}

#[test]
fn each_party_proves_its_own_legs_of_one_root_by_either_way_in() {
    let mut stage = market();
    stage.submit(&trade("a/t1", LEGS)).unwrap();
    for side in ["a", "b"] {
        stage.instruct(side, trade("c/t2", "a pays b 1 EUR")).unwrap();
    }
    stage.coordinate("c/t2", &["a", "b"]).unwrap();

    let root = export(&stage, "a", "a/t1").unwrap().finality.root;
    for (asker, name, shown) in [
        ("a", "a/t1", legs("a pays b 70 EUR, b pays a 5 BOND")),
        ("c", "a/t1", legs("b pays c 9 EUR")),
        ("mint", "a/t1", legs("a pays b 70 EUR, b pays c 9 EUR")),
        ("b", "c/t2", legs("a pays b 1 EUR")),
        ("c", "c/t2", Vec::new()),
    ] {
        let receipt = export(&stage, asker, name).unwrap();
        receipt.verify(&public_keys(&stage)).unwrap();
        let Finality { trade, root: its_root, .. } = receipt.finality;
        assert_eq!(Vec::from_iter(trade.legs.into_iter().map(|(_, leg)| leg.value)), shown);
        assert_eq!(its_root == root, name == "a/t1");
    }
}

/// Bug 626.
#[test]
fn keys_alone_prove_no_commit_at_an_offset_that_two_branches_may_have_used() {
    let mut stage = market();
    let [before, doubted, after] = ["a/t1", "a/t2", "a/t3"].map(|name| {
        stage.submit(&trade(name, "a pays b 1 EUR")).unwrap();
        export(&stage, "a", name).unwrap()
    });
    let (forked_after, doubted_through) =
        (before.finality.committed_at, doubted.finality.committed_at);
    let range = Abandoned::between(forked_after, forked_after.plus(Duration::from_micros(1)));
    let abandoned = vec![Abandoned { doubted_through, ..range }];
    let keys = ConsortiumKeys { abandoned, ..public_keys(&stage) };

    assert_fails(&doubted, &keys, "keys alone cannot prove");
    assert!(before.verify(&keys).is_ok() && after.verify(&keys).is_ok());
}

#[test]
fn a_node_cannot_sign_for_other_terms_or_another_time() {
    let mut stage = market();
    stage.submit(&trade("a/t1", LEGS)).unwrap();
    let (genuine, public) = (export(&stage, "a", "a/t1").unwrap().finality, public_keys(&stage));
    let forge = |change: &dyn Fn(&mut Finality)| {
        let mut forged = genuine.clone();
        change(&mut forged);
        forged.root = forged.trade.root(&public.directory).unwrap();
        forged.sign(&keys(member("a")))
    };
    let deadline = forge(&|_| {}).verify(&public).unwrap();
    assert_eq!(deadline, genuine.requested_at.plus(stage.registry.roster.decision_timeout));

    let more = forge(&|it| it.trade.legs[1].1.value.amount = Amount::MAX);
    assert_fails(&more, &public, "mediator");
    assert_fails(&forge(&|it| it.trade.header.value.key = key("a/t2")), &public, "mediator");
    assert_fails(&forge(&|it| it.requested_at.0 -= 1), &public, "mediator");
    assert_fails(&forge(&|it| it.committed_at = it.requested_at), &public, "time");
    assert_fails(&forge(&|it| it.committed_at = Offset(deadline.0 + 1)), &public, "time");
    assert_fails(&forge(&|it| it.party = party("mallory")), &public, "not those of its party");
    assert_fails(&forge(&|it| it.party = party("b")), &public, "node has not signed");
}

/// As `mallory` would present a tree of one leg, given the mediator's signature on `decision`.
fn mallorys(stage: &mut Stage, confirmers: &[&str], decision: Decision) -> Receipt {
    let (expires_at, authority) = (Offset::MAX, Authority::Mandates);
    let header = Header { key: key("mallory/t1"), expires_at, authority };
    let header = Salted::new(header, &mut stage.rng);
    let leg = Salted::new(legs("a pays mallory 100 EUR").remove(0), &mut stage.rng);
    let leaves: Vec<BlindLeaf> = vec![
        header.blind([member("mallory")].into()),
        leg.blind(confirmers.iter().map(|name| member(name)).collect()),
    ];
    let tree = BlindTree { leaves, sides: Vec::new() };
    let (root, requested_at, secret) = (tree.root(), stage.now(), tree.secret());
    let verdict = Verdict { requested_at, root, decision };
    let blinding = Blinding::new(&tree.hashes(), |_| true);
    let finality = Finality {
        party: party("mallory"),
        trade: Excerpt { batch: None, header, legs: vec![(1, leg)], blinding, sides: None, secret },
        root,
        requested_at,
        committed_at: Offset(requested_at.0 + 1),
        mediator_signature: verdict.seal(Some(&secret), &keys(MemberId::MEDIATOR)).signature,
    };
    finality.sign(&keys(member("mallory")))
}

#[test]
fn neither_an_abort_nor_a_commit_that_only_the_forger_confirmed_makes_a_receipt() {
    let mut stage = market();
    let (public, all) = (public_keys(&stage), ["a", "mint", "mallory"]);
    mallorys(&mut stage, &all, Decision::Commit).verify(&public).unwrap();

    let abort = Decision::Abort(commit::Reason::NoMandate);
    assert_fails(&mallorys(&mut stage, &all, abort), &public, "mediator");
    // The mediator cannot know who ought to confirm a leg, so it does commit such a tree.
    assert_fails(&mallorys(&mut stage, &["mallory"], Decision::Commit), &public, "root");
}

#[test]
fn a_commit_that_was_signed_and_never_sequenced_reaches_no_member() {
    let mut stage = market();
    let before = stage.log.len();
    stage.delay("mediator");
    stage.submit(&trade("a/t1", LEGS)).unwrap();
    assert_eq!(export(&stage, "a", "a/t1").err().unwrap().code, Code::NotCommitted);
    stage.pass_to(stage.now().plus(Duration::from_secs(3)));
    stage.let_through("mediator");

    let signature = |common: &[u8]| -> Option<Signature> {
        let Ok(Message::Verdict(verdict)) = decode(common) else { return None };
        Some(verdict.signature)
    };
    assert!(stage.log[before..].iter().all(|it| signature(&it.submission.common).is_none()));
    for asker in ["a", "b", "c", "mint", "registrar"] {
        assert_eq!(export(&stage, asker, "a/t1").err().unwrap().code, Code::NotCommitted);
    }
}

#[test]
fn receipts_from_before_during_and_after_a_rotation_verify() {
    let mut stage = market();
    stage.submit(&trade("a/before", "a pays b 1 EUR")).unwrap();
    let early = export(&stage, "a", "a/before").unwrap();
    let old_keys = public_keys(&stage);
    stage.delay("mediator");
    stage.submit(&trade("a/during", "a pays b 1 EUR")).unwrap();
    stage.rotate_keys("mediator");
    stage.rotate_keys("a");
    stage.let_through("mediator");
    stage.submit(&trade("a/after", "a pays b 1 EUR")).unwrap();

    early.verify(&public_keys(&stage)).unwrap();
    for name in ["a/before", "a/during", "a/after"] {
        export(&stage, "a", name).unwrap().verify(&public_keys(&stage)).unwrap();
    }
    assert_fails(&export(&stage, "b", "a/after").unwrap(), &old_keys, "mediator");
}

#[test]
fn a_key_counts_for_the_trades_of_its_own_time() {
    let mut stage = market();
    stage.submit(&trade("a/t1", LEGS)).unwrap();
    let receipt = export(&stage, "a", "a/t1").unwrap();
    let rotated = |who, at| {
        let mut public = public_keys(&stage);
        let signing_keys = [(member(who), keys(MemberId(99)).public().signing)].into();
        let decision_timeout = stage.registry.roster.decision_timeout;
        public.eras.insert(at, Era { decision_timeout, signing_keys });
        public
    };
    let Finality { requested_at, committed_at, .. } = receipt.finality;
    let (before, after) = (Offset(requested_at.0 - 1), Offset(committed_at.0 + 1));
    receipt.verify(&rotated("mediator", after)).unwrap();
    receipt.verify(&rotated("a", after)).unwrap();
    assert_fails(&receipt, &rotated("mediator", before), "mediator");
    assert_fails(&receipt, &rotated("a", before), "node has not signed");

    let renewed = receipt.finality.clone().sign(&keys(MemberId(99)));
    renewed.verify(&rotated("a", after)).unwrap();
}

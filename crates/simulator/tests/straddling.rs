//! Trades and notices that were sealed with another registry: one of format 4, or one whose numbers have changed their meaning.

#![allow(clippy::unwrap_used)]

use harbourline_simulator::stage::{Stage, member, party, trade};
use ledger::{Amount, Code, Offset, Outcome, Problem};
use seal::{Change, Registry, Sealed};

const LEGS: &str = "a pays b 60 EUR, b pays a 5 BOND";

fn funded() -> Stage {
    let mut stage = Stage::default();
    stage.fund("a", "100 EUR");
    stage.fund("b", "5 BOND");
    stage.trust("b", "a", Amount::MAX);
    stage
}

fn assert_settled(stage: &Stage, name: &str, case: &str) {
    for node in ["a", "b", "mint", "registrar"] {
        assert_eq!(stage.outcome(node, name), Some(Outcome::Committed), "at {node}, {case}");
    }
    assert_eq!([stage.balance("b", "EUR", "b"), stage.balance("a", "BOND", "a")], [60, 5]);
}

/// Hands `a`'s node what a client with that registry seals, as the bytes that the client would send.
fn submit_with(stage: &mut Stage, registry: &Registry, legs: &str) -> Result<(), Problem> {
    let (key, rng) = (seal::SealingKey::random(&mut stage.rng), &mut stage.rng.clone());
    let sealed =
        seal::seal(&trade("a/t1", legs), Offset::MAX, registry, &key, &Default::default(), rng);
    let sealed = Sealed::decode(&sealed?.encode())?;
    let progress = stage.ask(&party("a"), |snapshot| {
        snapshot.advance(&mut snapshot.submit_sealed(&party("a"), sealed)?, rng)
    })?;
    stage.send(member("a"), progress.send.unwrap().0);
    Ok(())
}

#[test]
fn a_client_of_format_4_goes_on_sealing_after_the_upgrade() {
    let mut stage = Stage::after(include_bytes!("formats/stages/funded-4.bin"));
    let old = stage.registry.clone();
    stage.upgrade();
    submit_with(&mut stage, &old, LEGS).unwrap();
    assert_settled(&stage, "a/t1", "from an old client");
}

/// Returns a resumed log and the history that it has abandoned. They have added `x` and `y` in opposite orders.
fn renumbered() -> [Stage; 2] {
    [["x", "y"], ["y", "x"]].map(|names| {
        let mut stage = funded();
        for name in names {
            stage.govern(&Change::AddParty { party: party(name), host: "b".into() }).unwrap();
            stage.trust(name, "a", Amount::MAX);
        }
        stage
    })
}

#[test]
fn a_trade_that_was_sealed_in_an_abandoned_history_pays_no_other_party() {
    let [mut resumed, abandoned] = renumbered();
    let answer = submit_with(&mut resumed, &abandoned.registry, "a pays x 1 EUR");
    assert_eq!(answer.unwrap_err().code, Code::StaleRegistry);
    resumed.submit(&trade("a/t1", "a pays x 1 EUR")).unwrap();
    assert_eq!(["x", "y"].map(|it| resumed.balance(it, "EUR", "mint")), [1, 0]);
}

#[test]
fn a_notice_from_an_abandoned_history_instructs_for_no_other_party() {
    let [mut resumed, mut abandoned] = renumbered();
    abandoned.instruct("x", trade("c/t1", "a pays x 1 EUR")).unwrap();
    resumed.send(member("b"), abandoned.log.pop().unwrap().submission).unwrap();
    assert!(abandoned.instruction("x", "c/t1").is_ok());
    assert!(resumed.instruction("y", "c/t1").is_err());
}

#[test]
fn no_party_is_shown_a_leg_of_another_after_a_resumption_has_itself_been_lost() {
    let mut stages = renumbered();
    for (stage, seconds) in stages.iter_mut().zip([2, 1]) {
        let (after, at) = (stage.now(), stage.now().plus(std::time::Duration::from_secs(seconds)));
        stage.resume_log(at);
        stage.abandon(stream::Abandoned::between(after, at));
    }
    let [mut resumed, abandoned] = stages;
    let (key, rng) = (seal::SealingKey::random(&mut resumed.rng), &mut resumed.rng.clone());
    // The submitter's node is not shown this leg, and so cannot check its names.
    let (hidden, channels) = (trade("a/t1", "c pays x 1 EUR"), Default::default());
    let sealed =
        seal::seal(&hidden, Offset::MAX, &abandoned.registry, &key, &channels, rng).unwrap();
    let sealed = Sealed { resumptions: Some(abandoned.core("a").context().numbering()), ..sealed };
    let progress = resumed.ask(&party("a"), |snapshot| {
        snapshot.advance(&mut snapshot.submit_sealed(&party("a"), sealed)?, rng)
    });
    let refusal = progress.map(|it| resumed.send(member("a"), it.send.unwrap().0)).err();
    assert_eq!(resumed.updates("y", Offset::ZERO), []);
    assert_eq!(refusal.map(|it| it.code), Some(Code::StaleRegistry));
}

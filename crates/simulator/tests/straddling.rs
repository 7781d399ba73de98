//! Business that begins in the forms of format 4 and ends in the compact ones, and numbers that change their meaning.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use base::version::Protocol;
use harbourline_simulator::stage::{Stage, member, party, trade};
use ledger::{Amount, Code, Offset, Outcome, Problem};
use seal::{Change, Registry, Sealed};

const LEGS: &str = "a pays b 60 EUR, b pays a 5 BOND";

fn funded(protocol: Protocol) -> Stage {
    let mut stage = Stage::founded_under(protocol);
    stage.fund("a", "100 EUR");
    stage.fund("b", "5 BOND");
    stage.trust("b", "a", Amount::MAX);
    stage
}

fn upgrade(stage: &mut Stage) {
    stage.govern(&Change::Upgrade(Protocol::default())).unwrap();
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
    stage.send(member("a"), progress.send.unwrap());
    Ok(())
}

/// What the slow node has written before the upgrade is sequenced after it.
#[test]
fn an_instructed_trade_settles_wherever_the_upgrade_falls_in_it() {
    let (old, hour) = (funded(Protocol::OLDEST), Duration::from_secs(3600));
    for slow in ["mallory", "a", "b", "c", "mint", "mediator"] {
        for (span, calls_before) in
            [None, Some(hour)].into_iter().flat_map(|it| [(it, 1), (it, 2), (it, 3)])
        {
            let mut stage = old.fork();
            stage.delay(slow);
            for call in 1..=3 {
                match call {
                    1 => stage.instruct_within(span, "a", trade("c/t1", LEGS)).unwrap(),
                    2 => stage.instruct_within(span, "b", trade("c/t1", LEGS)).unwrap(),
                    _ => stage.coordinate_within(span, "c/t1", &["a", "b"]).unwrap(),
                };
                if call == calls_before {
                    upgrade(&mut stage);
                    stage.let_through(slow);
                }
            }
            assert_settled(&stage, "c/t1", &format!("{slow} is slow, {span:?}, {calls_before}"));
        }
    }
}

#[test]
fn a_trade_that_was_sealed_before_the_upgrade_settles_after_it() {
    for slow in ["a", "b", "mediator"] {
        let mut stage = funded(Protocol::OLDEST);
        stage.delay(slow);
        stage.submit(&trade("a/t1", LEGS)).unwrap();
        upgrade(&mut stage);
        stage.let_through(slow);
        assert_settled(&stage, "a/t1", slow);
    }
}

#[test]
fn a_client_of_format_4_goes_on_sealing_after_the_upgrade() {
    let mut stage = funded(Protocol::OLDEST);
    let old = stage.registry.clone();
    upgrade(&mut stage);
    submit_with(&mut stage, &old, LEGS).unwrap();
    assert_settled(&stage, "a/t1", "from an old client");
}

#[test]
fn a_node_that_has_yet_to_read_the_upgrade_has_a_compact_trade_sent_again() {
    let (mut stage, mut ahead) = (funded(Protocol::OLDEST), funded(Protocol::OLDEST));
    upgrade(&mut ahead);
    assert_eq!(
        submit_with(&mut stage, &ahead.registry, LEGS).unwrap_err().code,
        Code::StaleRegistry
    );
    upgrade(&mut stage);
    submit_with(&mut stage, &ahead.registry, LEGS).unwrap();
    assert_settled(&stage, "a/t1", "at the second try");
}

/// Returns a resumed log and the history that it has abandoned. They have added `x` and `y` in opposite orders.
fn renumbered() -> [Stage; 2] {
    [["x", "y"], ["y", "x"]].map(|names| {
        let mut stage = funded(Protocol::default());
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

//! No message's length tells the sequencer which party, instrument or id it is about (bug 600).

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, party, trade};
use ledger::{Amount, InstrumentKind, Outcome};
use participant::Reconciler;
use seal::{Change, Listing};
use store::Store;
use stream::{MemberId, Submission};

const PARTIES: [&str; 2] = ["x", "a-party-with-a-much-longer-name"];
const INSTRUMENTS: [&str; 2] = ["X", "AN-INSTRUMENT-WITH-A-LONGER-NAME"];

/// `a` hosts both parties, and `mint` issues both instruments. One of each does every kind of business.
fn lengths(owner: &str, what: &str, id: &str) -> Vec<Vec<(MemberId, usize)>> {
    let mut stage = Stage::default();
    for (name, instrument) in PARTIES.into_iter().zip(INSTRUMENTS) {
        stage.govern(&Change::AddParty { party: party(name), host: "a".into() }).unwrap();
        let listing = Listing { kind: InstrumentKind::Bond, issuer: party("mint") };
        let instrument = instrument.parse().unwrap();
        stage.govern(&Change::AddInstrument { instrument, listing }).unwrap();
    }
    let began = stage.log.len();
    stage.fund(owner, &format!("9 {what}"));
    stage.fund(owner, &format!("5 {what} as {id}"));
    stage.trust("b", owner, Amount::MAX);
    let (legs, minute) = (format!("{owner} pays b 1 {what}"), Some(Duration::from_secs(60)));
    stage.submit(&trade(&format!("{owner}/{id}-sealed"), &legs)).unwrap();
    stage.revoke("b", owner);

    let instructed = format!("{owner}/{id}-instructed");
    stage.instruct_within(minute, owner, trade(&instructed, &legs)).unwrap();
    stage.pass_to(stage.now().plus(Duration::from_secs(1)));
    stage.instruct_within(minute, "b", trade(&instructed, &legs)).unwrap();
    stage.coordinate_within(minute, &instructed, &[owner, "b"]).unwrap();
    assert_eq!(stage.outcome("b", &instructed), Some(Outcome::Committed));
    stage.instruct_within(minute, owner, trade("c/cancelled", &legs)).unwrap();
    stage.cancel(owner, "c/cancelled").unwrap();

    let disk = stage.disk("a");
    let (db, context) = (disk.snapshot(), stage.context("a"));
    let mut reconciler = Reconciler::new(0);
    reconciler.begin_round(&*db, &context).unwrap();
    let steps = std::iter::from_fn(|| reconciler.step(&*db, &context, 100).unwrap());
    let statements = Vec::from_iter(steps.filter_map(|step| Some(step.send?.1)));
    assert!(!statements.is_empty());

    let of_parts = |it: &Submission| {
        let parts = it.parts.iter().map(|(to, part)| (*to, part.len()));
        parts.chain([(MemberId::SEQUENCER, it.common.len())]).collect()
    };
    stage.log[began..].iter().map(|it| &it.submission).chain(&statements).map(of_parts).collect()
}

#[test]
fn no_length_tells_apart_two_parties_of_one_node_or_two_instruments_of_one_issuer() {
    let shortest = lengths(PARTIES[0], INSTRUMENTS[0], "1");
    assert_eq!(lengths(PARTIES[1], INSTRUMENTS[0], "1"), shortest);
    assert_eq!(lengths(PARTIES[0], INSTRUMENTS[1], "1"), shortest);
    assert_eq!(lengths(PARTIES[0], INSTRUMENTS[0], "a-much-longer-id"), shortest);
}

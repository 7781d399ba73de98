//! No message's length tells the sequencer which party, instrument or id it is about (bug 600),
//! nor whether it takes consent back (bug 891).

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, member, offer, party, trade};
use ledger::{Amendment, Amount, InstrumentKind, Outcome, Priority};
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

/// The recipients and lengths of the first thing that `a` sends for a change, and the part that all get.
fn shape(mut stage: Stage, change: impl FnOnce(&mut Stage)) -> (Vec<(MemberId, usize)>, Vec<u8>) {
    let began = stage.log.len();
    change(&mut stage);
    let sent = &stage.log[began..].iter().find(|it| it.sender == member("a")).unwrap().submission;
    (sent.parts.iter().map(|(to, part)| (*to, part.len())).collect(), sent.common.to_vec())
}

const HOLD: Amendment = Amendment {
    hold: Some(true),
    priority: None,
    settle_by: None,
    until: ledger::Until::Offset,
    if_revision: None,
};

#[test]
fn a_revocation_has_the_shape_of_a_grant() {
    let mut stage = Stage::default();
    stage.trust("a", "b", Amount::MAX);
    let revoked = shape(stage.fork(), |it| it.revoke("a", "b"));
    for limit in [Amount::new(1).unwrap(), Amount::MAX] {
        assert_eq!(shape(stage.fork(), |it| it.trust("a", "c", limit)), revoked);
    }
}

#[test]
fn a_cancellation_has_the_shape_of_a_later_deadline_and_a_hold_that_of_a_new_priority() {
    let many_legs = vec!["a pays b 1 EUR"; 20].join(", ");
    for legs in ["a pays b 1 EUR", "b pays a 1 EUR, a pays c 1 BOND", &many_legs] {
        let mut stage = Stage::default();
        stage.instruct_within(Some(Duration::from_secs(600)), "a", trade("c/t", legs)).unwrap();
        let amended = |to| shape(stage.fork(), |it| _ = it.amend("a", "c/t", to).unwrap());
        let [earlier, later] = [300, 900].map(|seconds| {
            let settle_by = Some(stage.now().plus(Duration::from_secs(seconds)));
            amended(Amendment { settle_by, ..Amendment::default() })
        });
        let cancelled = shape(stage.fork(), |it| _ = it.cancel("a", "c/t").unwrap());
        assert_eq!([cancelled, earlier], [later.clone(), later], "{legs}");

        let raised = amended(Amendment { priority: Some(Priority::High), ..Amendment::default() });
        let closed = shape(stage.fork(), |it| _ = it.cancel("a", "c/never-given"));
        assert_eq!([amended(HOLD), closed], [raised.clone(), raised], "{legs}");
    }
}

#[test]
fn a_hold_of_an_offer_and_its_cancellation_have_the_shape_of_its_release() {
    for terms in ["a delivers b 10 BOND for 95 EUR", "a receives b 10 BOND"] {
        let mut stage = Stage::default();
        stage.make_offer(offer("o", terms)).unwrap();
        let held = shape(stage.fork(), |it| _ = it.amend_offer("a", "o", HOLD).unwrap());
        let cancelled = shape(stage.fork(), |it| _ = it.cancel_offer("a", "o").unwrap());
        stage.amend_offer("a", "o", HOLD).unwrap();
        let release = Amendment { hold: Some(false), ..HOLD };
        let released = shape(stage, |it| _ = it.amend_offer("a", "o", release).unwrap());
        assert_eq!([held, cancelled], [released.clone(), released], "{terms}");
    }
}

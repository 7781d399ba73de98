//! A hostile coordinator, which holds the sides' parcels, and a hostile side.

use commit::{Ballot, Reason};
use harbourline_simulator::hostile::Attack;
use harbourline_simulator::stage::{key, member, party, trade};
use ledger::{Coordination, Offset, Outcome};
use participant::Notice;
use seal::Contribution;

use crate::{NOTHING, Scene};

const PAYMENT: &str = "a pays mallory 10 EUR";
const MALFORMED: Ballot = Ballot::Reject(Reason::Malformed);
const PAID: [&str; 2] = ["a: mallory/t1 committed", "mint: mallory/t1 committed"];

/// Both sides instruct `mallory/t1`. Returns what `mallory`, as coordinator, gets of that.
fn instructed() -> (Scene, Vec<Contribution>) {
    let mut scene = Scene::new();
    for side in ["a", "mallory"] {
        scene.stage.instruct(side, trade("mallory/t1", PAYMENT)).unwrap();
    }
    let sides = contributions(&scene, "mallory/t1");
    (scene, sides)
}

pub fn contributions(scene: &Scene, name: &str) -> Vec<Contribution> {
    let (mallory, log) = (scene.stage.keyring(member("mallory")), scene.stage.log.iter());
    let deliveries =
        log.filter_map(|it| it.submission.delivery_to(mallory.me(), it.sender, it.timestamp));
    let notices = deliveries.flat_map(|it| {
        Notice::open(&it, &mallory, &scene.stage.registry.directory).unwrap_or_default()
    });
    let sides = notices.filter_map(|notice| match notice {
        Notice::Contribution(side) if side.key == key(name) => Some(side),
        _ => None,
    });
    sides.collect()
}

/// The request itself never expires.
pub fn assemble(scene: &mut Scene, name: &str, sides: &[Contribution]) -> Offset {
    let stage = &mut scene.stage;
    let coordination = Coordination { key: key(name), sides: Default::default() };
    let directory = &stage.registry.directory;
    let draft = seal::assemble(&coordination, sides, Offset::MAX, directory, &mut stage.rng);
    let request = stage.hostile().request(&draft.unwrap());
    scene.send(request)
}

pub fn ballots(scene: &Scene, at: Offset) -> [Ballot; 2] {
    ["a", "mint"].map(|node| scene.ballot(node, at))
}

#[test]
fn an_instruction_is_paid_once_under_its_own_id() {
    let (mut scene, sides) = instructed();
    scene.stage.pause("mediator");
    assemble(&mut scene, "mallory/t1", &sides);
    let in_flight = assemble(&mut scene, "mallory/t1", &sides);
    scene.stage.wake("mediator");
    let afterwards = assemble(&mut scene, "mallory/t1", &sides);
    for at in [in_flight, afterwards] {
        assert_eq!(ballots(&scene, at), [Ballot::Reject(Reason::Duplicate); 2]);
    }
    assert_eq!(scene.shown(), PAID);
    assert_eq!(scene.stage.balance("a", "EUR", "mint"), 90);
}

#[test]
fn an_instruction_is_not_paid_under_another_id() {
    let (mut scene, sides) = instructed();
    let at = assemble(&mut scene, "mallory/t2", &sides);
    assert_eq!(ballots(&scene, at), [MALFORMED; 2]);
    assert_eq!(scene.shown(), NOTHING);
    scene.assert_unharmed();
}

#[test]
fn an_instruction_is_not_paid_twice_within_one_trade() {
    let (mut scene, sides) = instructed();
    let at = assemble(&mut scene, "mallory/t1", &[sides.clone(), sides.clone()].concat());
    assert_eq!(ballots(&scene, at), [MALFORMED; 2]);
    assert_eq!(scene.shown(), NOTHING);
    assemble(&mut scene, "mallory/t1", &sides);
    assert_eq!(scene.shown(), PAID);
}

#[test]
fn a_parcel_proves_nothing_once_its_instruction_has_lapsed() {
    let (mut scene, sides) = instructed();
    scene.stage.pass_to(sides[0].expires_at);
    let at = assemble(&mut scene, "mallory/t1", &sides);
    assert_eq!(ballots(&scene, at), [Ballot::Reject(Reason::Expired); 2]);
    assert_eq!(scene.shown(), NOTHING);
    scene.assert_unharmed();
}

#[test]
fn a_coordinator_cannot_leave_out_what_a_side_expects_in_return() {
    let (mut scene, _) = instructed();
    let both = "a pays mallory 10 EUR, mallory issues a 1 JUNK";
    scene.stage.instruct("a", trade("mallory/t2", both)).unwrap();
    let mallory = scene.stage.keyring(member("mallory"));
    let last = scene.stage.log.last().unwrap();
    let delivery = last.submission.delivery_to(mallory.me(), last.sender, last.timestamp).unwrap();
    let Notice::Contribution(side) =
        Notice::open(&delivery, &mallory, &scene.stage.registry.directory).unwrap().remove(0)
    else {
        panic!("the coordinator is sent a contribution");
    };
    assemble(&mut scene, "mallory/t2", &[side]);
    let shown = ["a: mallory/t2 INSTRUCTION_MISMATCH", "mint: mallory/t2 INSTRUCTION_MISMATCH"];
    assert_eq!(scene.shown(), shown);
    scene.assert_unharmed();
}

/// The issuer's node has no instruction to look up, and relies on the parcel alone.
#[test]
fn forged_instructions_and_parcels_neither_freeze_nor_probe() {
    let mut scene = Scene::new();
    for (id, amount) in (0..8).zip([100, 101].into_iter().cycle()) {
        let (name, legs) = (format!("mallory/t{id}"), format!("a pays mallory {amount} EUR"));
        scene.attack(Attack::ForgedInstructions, &name, &legs);
        let at = scene.attack(Attack::ForgedParcels, &name, &legs);
        assert_eq!(ballots(&scene, at), [MALFORMED; 2]);
    }
    assert_eq!(scene.shown(), NOTHING);
    scene.assert_unharmed();
}

/// Believed, the forgeries would stand in the way of the true ones, since the first stands.
#[test]
fn forged_instructions_do_not_displace_an_honest_trades() {
    let mut scene = Scene::new();
    scene.attack(Attack::ForgedInstructions, "c/t1", "a pays b 1 EUR");
    scene.stage.coordinate("c/t1", &["a", "b"]).unwrap();
    let status = scene.stage.instruction("c", "c/t1").unwrap();
    assert_eq!(status.waiting_for, ["a", "b"].map(|it| ledger::Obstacle::NotInstructed(party(it))));
    for side in ["a", "b"] {
        scene.stage.instruct(side, trade("c/t1", "a pays b 60 EUR")).unwrap();
    }
    assert_eq!(scene.stage.outcome("c", "c/t1"), Some(Outcome::Committed));
    assert_eq!(scene.stage.balance("b", "EUR", "b"), 60);
}

/// A side that does not name the sides can insist only on those with which it shares a leg.
#[test]
fn a_coordinator_can_leave_out_a_group_of_sides_only_if_no_leg_ties_it_to_the_rest() {
    for (a, c, paid) in [("", "", 10), (", a pays c 1 EUR", ", a pays c 1 EUR", 0)] {
        let mut scene = Scene::new();
        scene.stage.fund("c", "1 BOND");
        for (side, legs) in [
            ("a", format!("a pays b 10 EUR{a}")),
            ("b", "a pays b 10 EUR".into()),
            ("c", format!("c pays c 1 BOND{c}")),
        ] {
            scene.stage.instruct(side, trade("mallory/t1", &legs)).unwrap();
        }
        let mut sides = contributions(&scene, "mallory/t1");
        sides.truncate(2);
        sides[1].receives = sides[0].leaves.len() as u8;
        assemble(&mut scene, "mallory/t1", &sides);
        assert_eq!(scene.stage.balance("a", "EUR", "mint"), 100 - paid);
    }
}

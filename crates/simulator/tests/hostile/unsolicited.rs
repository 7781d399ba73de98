//! A stranger sends trades that a node can only reject, in order to fill its disk.

use std::time::Duration;

use harbourline_simulator::hostile::Aim;
use harbourline_simulator::hostile::Attack;
use harbourline_simulator::stage::{Stage, member, trade};
use ledger::{Amount, Offset, Trade};
use store::Store;

use crate::Scene;

/// It has 256 kB of memos.
fn bulky(name: &str, leg: &str) -> Trade {
    let mut trade = trade(name, &[leg; 64].join(", "));
    trade.legs.iter_mut().for_each(|leg| leg.memo = "x".repeat(4000).try_into().unwrap());
    trade
}

fn send(scene: &mut Scene, name: &str, leg: &str) {
    let aim = Aim { trade: bulky(name, leg), victim: member("a"), expires_at: Offset::MAX };
    let submissions = scene.stage.hostile().attack(Attack::AsItIs, &aim);
    submissions.into_iter().for_each(|it| _ = scene.send(it));
}

fn stored_bytes(stage: &Stage, node: &str) -> usize {
    let disk = stage.disk(node);
    let snapshot = disk.snapshot();
    snapshot.scan(vec![]..vec![backup::OWN_ROWS]).map(|row| row.unwrap().1.len()).sum()
}

fn legs_shown(stage: &Stage, party: &str, name: &str) -> usize {
    match stage.state(party, name).unwrap() {
        ledger::TradeState::Decided(update) => update.legs.len(),
        other => panic!("{other:?}"),
    }
}

/// In the last two the verdict has another reason than the victim's own: a shortage, and a timeout.
#[test]
fn a_strangers_rejected_trades_take_a_bounded_room_at_a_side_and_at_an_issuer() {
    for (victim, leg, paused) in [
        ("a", "mallory issues a 1 JUNK", "c"),
        ("mint", "a pays mallory 1 EUR", "c"),
        ("mint", "mallory pays mallory 1 EUR", "c"),
        ("a", "mallory issues a 1 JUNK", "mediator"),
    ] {
        let mut scene = Scene::new();
        scene.stage.pause(paused);
        (0..12).for_each(|number| send(&mut scene, &format!("mallory/t{number}"), leg));
        scene.let_deadlines_pass();
        scene.stage.wake(paused);
        let bytes = stored_bytes(&scene.stage, victim);
        assert!(bytes < 1_200_000, "{victim} keeps {bytes} bytes of `{leg}`");
        let shown = ["mallory/t0", "mallory/t11"].map(|it| legs_shown(&scene.stage, victim, it));
        assert_eq!(shown, [64, 0]);

        scene.stage.pass_to(scene.stage.now().plus(Duration::from_secs(86_400)));
        send(&mut scene, "mallory/next-day", leg);
        assert_eq!(legs_shown(&scene.stage, victim, "mallory/next-day"), 64);
        scene.assert_unharmed();
    }
}

#[test]
fn an_abort_keeps_its_legs_for_its_submitter_and_wherever_the_parties_had_agreed() {
    let mut stage = Scene::new().stage;
    stage.trust("a", "c", Amount::MAX);
    for number in 0..6 {
        stage.submit(&bulky(&format!("c/short-{number}"), "a pays c 100 EUR")).unwrap();
        stage.submit(&bulky(&format!("b/unasked-{number}"), "a pays b 1 EUR")).unwrap();
    }
    assert_eq!(["a", "c", "mint"].map(|it| legs_shown(&stage, it, "c/short-5")), [64; 3]);
    assert_eq!(["b", "a"].map(|it| legs_shown(&stage, it, "b/unasked-5")), [64, 0]);
}

//! A hostile side of a trade that `a` coordinates.

use std::time::Duration;

use commit::Message;
use commit::codec::decode;
use harbourline_simulator::stage::{member, party, trade};
use ledger::{Instruction, MAX_LEGS, MAX_MEMO_BYTES, Offset, Outcome, Trade};
use participant::Notice;
use seal::{Contribution, Release};
use stream::{DedupKey, MemberId};

use crate::Scene;

const DAY: Option<Duration> = Some(Duration::from_secs(86_400));
const LEGS: &str = "mallory issues a 1 JUNK, mallory pays a 1 EUR";

/// How many attempts `a`'s node makes of `mallory`'s contribution. The parcels are sealed with `inner`,
/// which is given what the contribution itself says.
fn attempts(inner: fn(Offset) -> (Offset, Option<Offset>), spoil: fn(&mut Contribution)) -> usize {
    let mut scene = Scene::new();
    let stage = &mut scene.stage;
    stage.coordinate_within(DAY, "a/t1", &["a", "mallory"]).unwrap();
    stage.instruct_within(DAY, "a", trade("a/t1", LEGS)).unwrap();

    let (Trade { key, legs }, as_of) = (trade("a/t1", LEGS), stage.now());
    let side = Instruction { party: party("mallory"), key, legs, sides: None };
    let (keyring, edition) = (stage.keyring(member("mallory")), stage.registry.roster.edition);
    let (expires_at, released) = inner(as_of);
    let (release, directory) =
        (released.map(|as_of| Release { as_of, edition }), &stage.registry.directory);
    let sealed = Contribution::new(&side, expires_at, release, &keyring, directory, &mut stage.rng);
    let release = Some(Release { as_of, edition });
    let mut sent = Contribution { expires_at: Offset::MAX, release, ..sealed.unwrap() };
    spoil(&mut sent);
    let notices = [(member("a"), Notice::Contribution(sent))];
    scene.send(Notice::submission(notices, DedupKey([1; 16]), Offset::MAX, &keyring).unwrap());

    let sent = scene.stage.log.iter().filter(|it| it.sender == member("a"));
    let attempts = sent.filter(|it| matches!(decode(&it.submission.common), Ok(Message::Request)));
    let attempts = attempts.filter(|it| it.timestamp > as_of).count();
    // One that was dropped leaves the side's place free.
    if attempts == 0 {
        scene.stage.fund("mallory", "1 EUR");
        scene.stage.instruct_within(DAY, "mallory", trade("a/t1", LEGS)).unwrap();
        assert_eq!(scene.stage.outcome("a", "a/t1"), Some(Outcome::Committed));
    }
    attempts
}

fn truthful(as_of: Offset) -> (Offset, Option<Offset>) {
    (Offset::MAX, Some(as_of))
}

#[test]
fn a_contribution_whose_parcel_says_something_else_is_dropped() {
    assert_eq!(attempts(truthful, |_| {}), 1);
    assert_eq!(attempts(|as_of| (Offset(1), Some(as_of)), |_| {}), 0);
    assert_eq!(attempts(|_| (Offset::MAX, Some(Offset::ZERO)), |_| {}), 0);
    assert_eq!(attempts(|_| (Offset::MAX, None), |_| {}), 0);
    assert_eq!(attempts(truthful, |it| it.leaves[0].content = Default::default()), 0);
    assert_eq!(attempts(truthful, |it| _ = it.parcels.insert(member("a"), vec![0; 99].into())), 0);
    assert_eq!(attempts(truthful, |it| _ = it.parcels.remove(&member("a"))), 0);
}

#[test]
fn a_contribution_with_a_parcel_that_its_legs_do_not_account_for_is_dropped() {
    let padded = |it: &mut Contribution| {
        it.parcels.insert(member("mint"), vec![0; 2 * MAX_MEMO_BYTES].into());
    };
    let for_a_stranger = |it: &mut Contribution| {
        it.parcels.insert(member("c"), vec![0; 99].into());
    };
    let for_nobody = |it: &mut Contribution| {
        it.leaves[0].confirmers.insert(MemberId(999));
        it.parcels.insert(MemberId(999), vec![0; 99].into());
    };
    for spoil in [padded, for_a_stranger, for_nobody] {
        assert_eq!(attempts(truthful, spoil), 0);
    }
}

#[test]
fn the_largest_honest_contributions_pass() {
    for count in [1, MAX_LEGS] {
        let (mut scene, long) = (Scene::new(), "x".repeat(64));
        let mut largest = trade(&format!("a/{long}"), &format!("b pays a 1 BOND as {long}"));
        largest.legs[0].memo = "x".repeat(MAX_MEMO_BYTES).try_into().unwrap();
        let Trade { key, legs } = largest;
        let side =
            Instruction { party: party("b"), key, legs: vec![legs[0].clone(); count], sides: None };
        let [host, coordinator] = ["b", "a"].map(|it| scene.stage.keyring(member(it)));
        let (directory, rng) = (&scene.stage.registry.directory, &mut scene.stage.rng);
        let release = Some(Release { as_of: Offset::MAX, edition: 0 });
        let sent = Contribution::new(&side, Offset::MAX, release, &host, directory, rng).unwrap();
        assert!(sent.check(&coordinator, directory).is_ok());
        // This scene's parties and instruments have short names, and each may have 64 bytes.
        let room = 512 + count * (MAX_MEMO_BYTES + 512) - (2 + 3 * count) * 64;
        assert!(sent.parcels.values().all(|it| it.len() <= room));
    }
}

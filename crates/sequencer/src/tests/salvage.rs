//! Members hand back the changes to the registry that a resumed log would lose (bug 2001).

use std::collections::BTreeMap;
use std::time::Duration;

use base::Fingerprint;
use base::version::Version;
use signing::Signer;
use stream::wire::{Reply, Request, Resumption};
use stream::{
    Amendment, Approval, AttestedChange, Council, Delivery, KeptChanges, MemberId, MemberPolicy,
    Order, Policy, Submission, Timestamp,
};

use super::lost_disks::{running, stays_halted};
use super::old_disks::{copy_disks, roll_back};
use super::world::World;
use crate::Retention;

const LEDGER: Fingerprint = Fingerprint([7; 32]);
/// Members 2 and 3, as the world numbers them.
const HONEST: usize = 0;
const OTHER: usize = 1;

fn signed(subject: Fingerprint, valid_until: Timestamp) -> Approval {
    signed_by(1, subject, valid_until)
}

fn signed_by(seed: u8, subject: Fingerprint, valid_until: Timestamp) -> Approval {
    let (governor, mut approval) = (Signer::new(&[seed; 32]), Approval::until(valid_until));
    let signature = governor.sign(Approval::PURPOSE, &approval.statement(subject));
    approval.signatures.insert(Fingerprint(governor.public()), signature);
    approval
}

/// It has a part for each member and for the replicas, and its signature lapses within a second.
fn change(world: &World, previous: Fingerprint, name: &'static str) -> Submission {
    // The change of this name hands the ledger to a second governor.
    let next = Signer::new(&[if name == "succession" { 2 } else { 1 }; 32]);
    let terms = [2, 3].map(|member| (MemberId(member), MemberPolicy::default())).into();
    let policy = postcard::to_stdvec(&Policy { terms, ..Policy::default() }).unwrap();
    let parts = vec![
        (MemberId(2), "a key".into()),
        (MemberId(3), "another".into()),
        (MemberId::SEQUENCER, policy.into()),
    ];
    let mut change = Amendment {
        previous,
        council: Some(Council::of_founder(next.public())),
        parts: Amendment::digest_of_parts(&parts),
        body: Version::CURRENT.marked(name.as_bytes()).into(),
        approval: Approval::default(),
    };
    change.approval = signed(change.digest(), world.true_time().plus(Duration::from_secs(1)));
    change.submission(parts, Timestamp::MAX)
}

fn digest(change: &Submission) -> Fingerprint {
    Amendment::decode(&change.common).unwrap().digest()
}

fn name(delivery: &Delivery) -> Option<String> {
    Amendment::decode(&delivery.common)
        .map(|it| String::from_utf8_lossy(it.split_body().1).into_owned())
}

fn make(world: &mut World, previous: Fingerprint, text: &'static str) -> Fingerprint {
    let governance = world.join_from_the_beginning(MemberId::GOVERNANCE.0, 0);
    world.run_ms(500);
    let submission = change(world, previous, text);
    world.send(governance, submission.clone());
    world.until("it is ordered", |it| {
        it.members[governance].read.iter().any(|it| it.common == submission.common)
    });
    world.run_ms(200);
    world.members[governance].is_frozen = true;
    digest(&submission)
}

/// Returns the digest of the last change that the third replica and the archive will have.
fn governed() -> (World, Fingerprint) {
    let (mut world, _) = running(3, Retention::default());
    world.join_from_the_beginning(3, 1);
    let kept = make(&mut world, LEDGER, "kept");
    world.run_ms(3000);
    (world, kept)
}

/// Two changes follow `kept`, and are then lost with all disks but the third's, which was down.
fn lose_two_changes(world: &mut World, kept: Fingerprint) {
    world.store_is_away = true;
    world.lose_power(2);
    let first = make(world, kept, "rotation");
    make(world, first, "suspension");
    lose_the_other_disks(world);
}

fn lose_the_other_disks(world: &mut World) {
    (0..2).for_each(|replica| world.lose_power(replica));
    (0..2).for_each(|replica| world.machines[replica].disk = Default::default());
    world.store_is_away = false;
    (0..3).for_each(|replica| world.start(replica));
    stays_halted(world);
}

/// Returns how long the order took, and the changes that the log has before it takes anybody's words.
fn resume(world: &mut World) -> (Duration, Vec<String>) {
    resume_as(world, 1, BTreeMap::new())
}

/// By the governor with that `seed`, who has those attested `copies`.
fn resume_as(
    world: &mut World,
    seed: u8,
    copies: BTreeMap<Fingerprint, AttestedChange>,
) -> (Duration, Vec<String>) {
    let governor = world.join_from_the_beginning(MemberId::GOVERNANCE.0, 0);
    world.members[governor].changes = copies;
    let Resumption::Proposed { lost_after, .. } = world.answer_to_resume(2, None) else { panic!() };
    world.approval =
        signed_by(seed, Order::ResumeLog { lost_after }.digest(LEDGER), Timestamp::MAX);
    let began = world.now;
    let answer = world.answer_to_resume(2, Some(lost_after));
    assert!(matches!(answer, Resumption::Begun { .. }), "{answer:?}");
    let took = world.now - began;
    world.members.iter_mut().for_each(|it| it.is_frozen = true);
    world.replay.clear();
    let thief = world.join_from_the_beginning(2, 2);
    let words = format!("thief {thief}");
    world.say(thief, &words);
    let earlier = world.members[thief].read.iter().take_while(|it| it.common != words);
    (took, earlier.filter_map(name).collect())
}

#[test]
fn changes_that_a_running_member_has_read_come_back_first_though_their_signatures_have_lapsed() {
    let (mut world, kept) = governed();
    lose_two_changes(&mut world, kept);
    world.members[OTHER].changes.clear();
    let (took, changes) = resume(&mut world);
    assert_eq!(changes, ["kept", "rotation", "suspension"]);
    assert!(took < Duration::from_secs(5), "it waited {took:?}, though all had answered");
}

#[test]
fn the_governors_that_a_lost_change_has_appointed_resume_the_log_and_the_removed_one_cannot() {
    let (mut world, kept) = governed();
    world.store_is_away = true;
    world.lose_power(2);
    let first = make(&mut world, kept, "rotation");
    make(&mut world, first, "succession");
    lose_the_other_disks(&mut world);
    let Resumption::Proposed { lost_after, .. } = world.answer_to_resume(2, None) else { panic!() };
    world.approval = signed(Order::ResumeLog { lost_after }.digest(LEDGER), Timestamp::MAX);
    world.until("the removed governor is refused", |world| {
        world.order(2, Request::Resume { lost_after: Some(lost_after) });
        assert!(!matches!(world.told_operator, Some(Resumption::Begun { .. })));
        matches!(world.told_of_retirement, Some(Reply::NotApproved { .. }))
    });
    // Their signatures have lapsed, so this shows that the new governor's order renews them.
    assert_eq!(resume_as(&mut world, 2, BTreeMap::new()).1, ["kept", "rotation", "succession"]);
}

#[test]
fn they_also_resume_a_log_that_nobody_vouches_for() {
    let (mut world, kept) = governed();
    world.store_is_away = true;
    world.run_ms(4000);
    let disks = copy_disks(&world);
    make(&mut world, kept, "succession");
    world.members.iter_mut().for_each(|it| it.is_frozen = true);
    roll_back(&mut world, &disks, 0..3);
    world.store_is_away = false;
    world.run_ms(10_000);
    let proposal = (0..3).find_map(|at| match world.answer_to_resume(at, None) {
        Resumption::Proposed { lost_after, .. } => Some((at, lost_after)),
        _ => None,
    });
    let (leader, lost_after) = proposal.unwrap();
    let governor = world.join_from_the_beginning(MemberId::GOVERNANCE.0, leader);
    world.members[governor].changes = world.members[HONEST].changes.clone();
    let subject = Order::ResumeLog { lost_after }.digest(LEDGER);
    world.approval = signed_by(2, subject, Timestamp::MAX);
    assert_eq!(world.resume_log(), lost_after);
}

#[test]
fn changes_whose_readers_are_all_away_are_given_up_after_a_bounded_wait() {
    let (mut world, kept) = governed();
    lose_two_changes(&mut world, kept);
    world.members.iter_mut().for_each(|it| it.is_frozen = true);
    let (took, changes) = resume(&mut world);
    assert_eq!(changes, ["kept"]);
    assert!(took < Duration::from_secs(7), "{took:?}");
}

#[test]
fn a_hostile_member_can_neither_slip_a_change_in_nor_spoil_one_nor_hold_the_order_up() {
    type Trick = fn(&World, Fingerprint, AttestedChange) -> AttestedChange;
    let tricks: [Trick; 4] = [
        |world, kept, it| AttestedChange { submission: change(world, kept, "never sent"), ..it },
        |_, _, it| AttestedChange { offset: it.offset.plus(Duration::from_secs(1)), ..it },
        |_, _, mut it| {
            it.submission.parts.remove(0);
            it
        },
        // The second change, which is genuine, in the place of the first.
        |world, _, it| world.members[OTHER].changes[&digest(&it.submission)].clone(),
    ];
    for (trick, is_alone) in tricks.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut world, kept) = governed();
        lose_two_changes(&mut world, kept);
        let forged = trick(&world, kept, world.members[OTHER].changes[&kept].clone());
        world.members[OTHER].changes.save(kept, forged);
        world.members[HONEST].is_frozen = is_alone;
        let (took, changes) = resume(&mut world);
        assert_eq!(changes, ["kept", "rotation", "suspension"][..if is_alone { 1 } else { 3 }]);
        assert!(took < Duration::from_secs(9), "{took:?}");
    }
}

#[test]
fn a_change_that_an_earlier_order_gave_up_stays_given_up() {
    let (mut world, kept) = governed();
    lose_two_changes(&mut world, kept);
    world.members.iter_mut().for_each(|it| it.is_frozen = true);
    resume(&mut world);
    world.run_ms(70_000);
    let hoarder = world.join_from_the_beginning(3, 0);
    world.members[hoarder].changes = world.members[OTHER].changes.clone();
    (0..2).for_each(|replica| world.restart(replica, |disk, _| *disk = Default::default()));
    world.restart(2, |_, _| {});
    stays_halted(&mut world);
    assert_eq!(resume(&mut world).1, ["kept"]);
}

#[test]
fn no_governor_can_revive_a_lapsed_change_though_the_order_renews_what_was_lost() {
    let (mut world, kept) = governed();
    lose_two_changes(&mut world, kept);
    let first = digest(&world.members[OTHER].changes[&kept].submission);
    let last = digest(&world.members[OTHER].changes[&first].submission);
    let lapsed = change(&world, last, "lapsed");
    world.run_ms(2000);
    world.replay = vec![lapsed.clone()];
    assert_eq!(resume(&mut world).1, ["kept", "rotation", "suspension"]);
    for expires_at in [Timestamp::ZERO, Timestamp::MAX] {
        let governance = world.join_from_the_beginning(MemberId::GOVERNANCE.0, 0);
        world.send(governance, Submission { expires_at, ..lapsed.clone() });
        world.run_ms(1000);
        let last_read = world.members[governance].read.iter().filter_map(name).next_back();
        assert_eq!(last_read.unwrap(), "suspension");
        world.members[governance].is_frozen = true;
    }
}

/// Bug 8205.
#[test]
fn a_members_old_change_does_not_displace_a_governors_newer_one_after_two_lost_logs() {
    let (mut world, kept) = governed();
    lose_two_changes(&mut world, kept);
    world.members.iter_mut().for_each(|it| it.is_frozen = true);
    assert_eq!(resume(&mut world).1, ["kept"]);
    world.run_ms(3000);

    world.store_is_away = true;
    world.lose_power(2);
    make(&mut world, kept, "newer");
    let governors = world.members.last().unwrap().changes.clone();
    world.members.iter_mut().for_each(|it| it.is_frozen = true);
    lose_the_other_disks(&mut world);
    let hoarder = world.join_from_the_beginning(3, 0);
    world.members[hoarder].changes = world.members[OTHER].changes.clone();
    assert_eq!(resume_as(&mut world, 1, governors).1, ["kept", "newer"]);
}

/// Bug 8202.
#[test]
fn a_governors_lapsed_copy_does_not_displace_a_change_that_a_member_hands_back() {
    let (mut world, kept) = governed();
    let lapsed = change(&world, kept, "lapsed");
    world.run_ms(2000);
    lose_two_changes(&mut world, kept);
    world.replay = vec![lapsed];
    assert_eq!(resume(&mut world).1, ["kept", "rotation", "suspension"]);
}

//! Who may retire a replica, and when the operator is told that it is done.

use base::Fingerprint;
use signing::Signer;
use stream::wire::{Reply, Request, Resumption};
use stream::{Amendment, Approval, Class, Council, MemberId, Order, Submission, Timestamp};

use super::lost_disks::{running, stays_halted};
use super::submission;
use super::world::World;
use crate::Retention;

pub const LEDGER: Fingerprint = Fingerprint([7; 32]);

pub fn signed(governor: &Signer, subject: Fingerprint) -> Approval {
    let mut approval = Approval::until(Timestamp::MAX);
    let signature = governor.sign(Approval::PURPOSE, &approval.statement(subject));
    approval.signatures.insert(Fingerprint(governor.public()), signature);
    approval
}

fn appointment(previous: Fingerprint, by: &Signer, next: &Signer) -> Amendment {
    let mut change = Amendment {
        previous,
        council: Some(Council::of_founder(next.public())),
        parts: Amendment::digest_of_parts(&[]),
        body: Default::default(),
        approval: Approval::default(),
    };
    change.approval = signed(by, change.digest());
    change
}

/// Makes `next` the only governor, and returns the digest of that change.
pub fn appoint(
    world: &mut World,
    previous: Fingerprint,
    by: &Signer,
    next: &Signer,
) -> Fingerprint {
    let change = appointment(previous, by, next);
    let leader = world.leader();
    let governance = world.join_from_the_beginning(MemberId::GOVERNANCE.0, leader);
    let submission = change.submission(Vec::new(), Timestamp::MAX);
    world.send(governance, submission.clone());
    world.until("it is ordered", |world| {
        world.members[governance].read.iter().any(|it| it.common == submission.common)
    });
    world.run_ms(100);
    change.digest()
}

/// Gives the order to all the others, over and over, and returns whether it has taken effect.
fn retires_the_first(world: &mut World, governor: &Signer) -> bool {
    let order = Order::RetireSequencer { replica: 0, is_retired: true, serial: 0 };
    world.approval = signed(governor, order.digest(LEDGER));
    for _ in 0..50 {
        (1..5).for_each(|at| world.set_retired(at, 0, true));
        world.run_ms(100);
    }
    world.is_waiting_for(0, "an operator to reinstate it")
}

#[test]
fn a_replica_that_has_missed_a_change_of_governors_lets_only_the_present_ones_retire_another() {
    let [removed, present] = [1, 2].map(|seed| Signer::new(&[seed; 32]));
    let (mut world, _) = running(5, Retention::default());
    let first = appoint(&mut world, LEDGER, &removed, &removed);
    (3..5).for_each(|replica| world.lose_power(replica));
    appoint(&mut world, first, &removed, &present);
    world.start(4);
    assert!(!retires_the_first(&mut world, &removed));

    // Both now answer, and neither can catch up without the first.
    world.cuts.extend([(0, 3), (0, 4)]);
    world.start(3);
    assert!(!retires_the_first(&mut world, &removed));
    assert!(matches!(world.told_of_retirement, Some(Reply::NotApproved { .. })));
    assert!(retires_the_first(&mut world, &present));
}

#[test]
fn a_retirement_that_has_been_confirmed_outlasts_a_loss_of_power() {
    for seed in 0..5 {
        let mut world = World::new(5, Retention::default(), seed);
        world.all_ready();
        world.lose_power(4);
        world.machines.iter_mut().for_each(|machine| machine.sync_ms = 200);
        world.until("it is confirmed", |world| {
            world.set_retired(0, 4, true);
            world.told_of_retirement == Some(Reply::Retired(Some(4)))
        });
        (0..4).for_each(|replica| world.lose_power(replica));
        world.machines.iter_mut().for_each(|machine| machine.sync_ms = 0);
        (0..4).for_each(|replica| world.start(replica));
        world.until("four are ready", |it| (0..4).all(|replica| it.health(replica).ready));
    }
}

/// The third replica alone has the log, and has just resumed it with `replay`. Returns three changes that follow
/// its last, the member, and the order.
fn just_resumed(
    replay: impl FnOnce(&[Submission]) -> Vec<Submission>,
) -> (World, Vec<Submission>, usize, Request) {
    let governor = Signer::new(&[1; 32]);
    let (mut world, member) = running(3, Retention::default());
    let mut last = appoint(&mut world, LEDGER, &governor, &governor);
    world.run_ms(3000);
    (0..3).for_each(|replica| world.lose_power(replica));
    (0..2).for_each(|replica| world.machines[replica].disk = Default::default());
    (0..3).for_each(|replica| world.start(replica));
    stays_halted(&mut world);
    let lost = Vec::from_iter((0..3).map(|_| {
        let change = appointment(last, &governor, &governor);
        last = change.digest();
        change.submission(Vec::new(), Timestamp::MAX)
    }));
    world.replay = replay(&lost);
    let mut lost_after = None;
    world.until("the log is resumed", |world| {
        if let Some(Resumption::Proposed { lost_after: it, .. }) = world.told_operator {
            world.approval = signed(&governor, Order::ResumeLog { lost_after: it }.digest(LEDGER));
            lost_after = Some(it);
        }
        world.order(2, Request::Resume { lost_after });
        matches!(world.told_operator, Some(Resumption::Begun { .. }))
    });
    (world, lost, member, Request::Resume { lost_after })
}

/// How many of the changes the log has before the member's first words.
fn ordered_first(world: &mut World, changes: &[Submission], member: usize) -> usize {
    world.say(member, "a thief's");
    let said = world.members[member].read.iter().find(|it| it.common == "a thief's").unwrap();
    let (said_at, leader) = (said.timestamp, world.leader());
    let governance = world.join_from_the_beginning(MemberId::GOVERNANCE.0, leader);
    world.until("it has read as far", |it| it.members[governance].position.offset >= said_at);
    let earlier = world.members[governance].read.iter().filter(|it| it.timestamp < said_at);
    let is_lost = |it: &stream::Delivery| changes.iter().any(|change| change.common == it.common);
    assert!(earlier.clone().all(|it| it.is_replayed() == is_lost(it)));
    earlier.filter(|it| is_lost(it)).count()
}

/// Bug 415.
#[test]
fn lost_changes_come_first_whenever_the_replica_that_has_resumed_the_log_loses_power() {
    for (after_ms, is_quick) in (0..20).flat_map(|it| [(it, true), (it, false)]) {
        let (mut world, lost, member, _) = just_resumed(<[_]>::to_vec);
        world.until("it leads", |world| world.health(2).leader);
        world.run_ms(after_ms);
        world.lose_power(2);
        if !is_quick {
            world.run_ms(3000);
        }
        world.start(2);
        assert_eq!(ordered_first(&mut world, &lost, member), 3, "after {after_ms} ms");
    }
}

/// Bug 415. A governor that has been removed still has its certificate.
#[test]
fn nobody_hands_in_changes_to_be_ordered_first_without_the_governors_approval() {
    let (mut world, lost, member, order) = just_resumed(|_| Vec::new());
    let approval = std::mem::take(&mut world.approval);
    world.replay = vec![submission(Class::Registry, "junk", &[2])];
    world.order(2, order.clone());
    world.run_ms(2);
    (world.approval, world.replay) = (approval, lost.clone());
    world.order(2, order);
    assert_eq!(ordered_first(&mut world, &lost, member), 3);
}

/// Bug 415.
#[test]
fn lost_changes_come_first_if_every_replica_starts_afresh_just_after_the_order() {
    let (mut world, lost, member, _) = just_resumed(<[_]>::to_vec);
    world.run_ms(5);
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    assert_eq!(ordered_first(&mut world, &lost, member), 3);
}

/// Bug 415. Nobody hands in a copy.
#[test]
fn a_change_to_the_registry_is_archived_at_once_and_outlasts_every_disk() {
    let [removed, present] = [1, 2].map(|seed| Signer::new(&[seed; 32]));
    let (mut world, _) = running(3, Retention::default());
    let first = appoint(&mut world, LEDGER, &removed, &removed);
    world.run_ms(32_000);
    appoint(&mut world, first, &removed, &present);
    world.members.iter_mut().for_each(|member| member.is_frozen = true);
    (0..3).for_each(|replica| world.restart(replica, |disk, _| *disk = Default::default()));
    stays_halted(&mut world);
    let Resumption::Proposed { lost_after, .. } = world.answer_to_resume(0, None) else { panic!() };
    world.approval = signed(&present, Order::ResumeLog { lost_after }.digest(LEDGER));
    world.resume_log();
    world.all_ready();
}

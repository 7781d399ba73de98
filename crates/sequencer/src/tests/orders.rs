//! Who may retire a replica, and when the operator is told that it is done.

use shell::Fingerprint;
use signing::Signer;
use stream::wire::Reply;
use stream::{Amendment, Approval, Council, MemberId, Order, Timestamp};

use super::lost_disks::running;
use super::world::World;
use crate::Retention;

const LEDGER: Fingerprint = Fingerprint([7; 32]);

fn signed(governor: &Signer, subject: Fingerprint) -> Approval {
    let mut approval = Approval::until(Timestamp::MAX);
    let signature = governor.sign(Approval::PURPOSE, &approval.statement(subject));
    approval.signatures.insert(Fingerprint(governor.public()), signature);
    approval
}

/// Makes `next` the only governor, and returns the digest of that change.
fn appoint(world: &mut World, previous: Fingerprint, by: &Signer, next: &Signer) -> Fingerprint {
    let mut change = Amendment {
        previous,
        council: Some(Council::of_founder(next.public())),
        parts: Amendment::digest_of_parts(&[]),
        body: Default::default(),
        approval: Approval::default(),
    };
    change.approval = signed(by, change.digest());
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

//! Cancellations and revocations, which nothing may block, and which are bounded all the same.

use stream::{Class, DedupKey, MemberId, Quota, Submission};

use super::archive::trade;
use super::quotas::with_a_small_quota;
use super::world::World;
use super::{SMALL, submission};
use crate::Retention;

fn urgent_bytes(world: &World, reader: usize, length: usize) -> usize {
    world.members[reader].read.iter().filter(|it| it.common.len() == length).count() * length
}

/// Sends both alternatives, as a participant does, and returns whether the whole one was taken.
fn withdraw(world: &mut World, member: usize, me: u16, other: u16, number: u8) -> bool {
    let [whole, alone] = ["whole", "alone"].map(|it| format!("{it} {number}"));
    for (text, recipients) in [(&whole, &[me.min(other), me.max(other)][..]), (&alone, &[me])] {
        let once = Some(DedupKey([number; 16]));
        world.send(
            member,
            Submission { once, ..submission(Class::Urgent, text.clone(), recipients) },
        );
    }
    world.run_ms(300);
    let [whole, alone] = [whole, alone].map(|it| world.members[member].has_read(&it));
    assert_ne!(whole, alone, "one of the two is taken, and at once");
    whole
}

#[test]
fn over_its_quota_a_member_still_withdraws_and_what_it_tells_others_cannot_use_that_up() {
    let mut world = with_a_small_quota();
    let [reader, member] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.send(member, submission(Class::NewWork, vec![0; 3 << 20], &[3]));
    world.send(member, submission(Class::NewWork, "held", &[3]));
    world.run_ms(1_000);
    assert!(withdraw(&mut world, member, 3, 2, 1));

    (0..400).for_each(|_| world.send(member, submission(Class::Urgent, vec![0; 10_000], &[2])));
    world.run_ms(1_000);
    let half = Quota::default().overdraft().burst_bytes.get() as usize / 2;
    assert!((half * 9 / 10..=half + 10_000).contains(&urgent_bytes(&world, reader, 10_000)));
    withdraw(&mut world, member, 3, 2, 2);
    assert!(!world.members[member].has_read("held"));
}

#[test]
fn a_flood_of_urgent_submissions_ends_with_the_overdraft_and_holds_up_no_vote() {
    let mut world = with_a_small_quota();
    let [mediator, submitter, member] = [1, 2, 3].map(|id| world.join_from_the_beginning(id, 0));
    (0..700).for_each(|_| world.send(member, submission(Class::Urgent, vec![0; 10_000], &[3])));
    world.run_ms(2_000);
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.all_ready();
    world.send(submitter, submission(Class::NewWork, "request", &[1, 3]));
    world.until("the request is read", |world| world.members[member].has_read("request"));
    world.send(member, submission(Class::Completion, "vote", &[1]));
    world.run_ms(300);
    assert!(world.members[mediator].has_read("vote"));
    let bytes = urgent_bytes(&world, member, 10_000);
    let allowed = 200_000 + (4 << 20) + 10_000 * (world.now.as_secs() as usize + 2);
    assert!((4 << 20..=allowed).contains(&bytes), "{bytes}");
}

#[test]
fn a_reader_that_does_not_report_holds_up_no_withdrawal() {
    let mut world = World::new(3, SMALL, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "first");
    world.send(member, submission(Class::NewWork, vec![0; 3 << 20], &[3]));
    world.send(member, submission(Class::NewWork, "held", &[3]));
    world.run_ms(200);
    withdraw(&mut world, member, 2, 3, 1);
    assert!(!world.members[member].has_read("held"));
}

#[test]
fn a_withdrawal_goes_alone_if_a_reader_has_no_room_even_for_what_is_urgent() {
    let mut world = World::new(3, SMALL, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "first");
    world.send(member, submission(Class::NewWork, vec![0; 3 << 20], &[3]));
    world.run_ms(100);
    (0..3).for_each(|_| world.send(member, submission(Class::Urgent, vec![0; 100 << 10], &[3])));
    assert!(!withdraw(&mut world, member, 2, 3, 1));
}

#[test]
fn a_member_that_fills_the_spare_room_blocks_no_withdrawal_and_is_kept_only_so_many() {
    let mut world = World::new(3, Retention { spare_bytes: 16 << 10, ..SMALL }, 0);
    let member = world.join_from_the_beginning(2, 0);
    let fill = |world: &mut World, class, bytes| {
        for _ in 0..40 {
            world.send(member, submission(class, vec![0; bytes], &[3]));
            trade(world, member, 1);
        }
    };
    fill(&mut world, Class::Completion, 100 << 10);
    world.send(member, submission(Class::NewWork, "refused", &[2, 3]));
    assert!(withdraw(&mut world, member, 2, 3, 1));
    assert!(!world.members[member].has_read("refused"));
    fill(&mut world, Class::Urgent, 30_000);
    assert!(!withdraw(&mut world, member, 2, 3, 2));

    let stopped = world.join_from_the_beginning(3, 0);
    let head = world.members[member].position.offset;
    world.until("it has caught up", |world| world.members[stopped].position.offset > head);
    assert!(urgent_bytes(&world, stopped, 30_000) < 25 * 30_000);
    let position = world.members[stopped].position;
    world.members[stopped].outbox.synced(position.offset);
    trade(&mut world, member, 3);
    assert!(withdraw(&mut world, member, 2, 3, 3));
}

/// Each submission has a large envelope for its sender, which lets that go only once it is spare, and
/// an empty one for a member that is down.
#[test]
fn a_small_envelope_for_a_member_that_is_down_keeps_no_large_one_beside_it() {
    const LARGE_BYTES: usize = 300 << 10;
    let mut world = World::new(3, Retention { spare_bytes: 16 << 10, ..SMALL }, 0);
    let [trader, hostile] = [2, 4].map(|id| world.join_from_the_beginning(id, 0));
    for round in 0..30 {
        let parts = vec![(MemberId(3), "".into()), (MemberId(4), vec![0; LARGE_BYTES].into())];
        let text = format!("round {round}");
        world.send(hostile, Submission { parts, ..submission(Class::Urgent, text.clone(), &[]) });
        trade(&mut world, trader, 2);
        assert!(world.members[hostile].has_read(&text));
        let position = world.members[hostile].position;
        world.members[hostile].outbox.synced(position.offset);
        world.run_ms(100);
    }
    trade(&mut world, trader, 30);
    for machine in &world.machines {
        assert!(machine.disk.bytes() < 5 * LARGE_BYTES, "{}", machine.disk.bytes());
    }

    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.all_ready();
    world.store_is_away = true;
    let stopped = world.join_from_the_beginning(3, 0);
    world.until("it has caught up", |world| world.members[stopped].has_read("round 29"));
    assert_eq!(
        world.members[stopped].texts().iter().filter(|it| it.starts_with("round")).count(),
        30
    );
}

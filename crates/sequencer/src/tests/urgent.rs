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
    let [whole, alone] = send_withdrawal(world, member, me, other, number);
    world.run_ms(300);
    let [whole, alone] = [whole, alone].map(|it| world.members[member].has_read(&it));
    assert_ne!(whole, alone, "one of the two is taken, and at once");
    whole
}

fn send_withdrawal(
    world: &mut World,
    member: usize,
    me: u16,
    other: u16,
    number: u8,
) -> [String; 2] {
    let [whole, alone] = ["whole", "alone"].map(|it| format!("{it} {number}"));
    for (text, recipients) in [(&whole, &[me.min(other), me.max(other)][..]), (&alone, &[me])] {
        let once = Some(DedupKey([number; 16]));
        world.send(
            member,
            Submission { once, ..submission(Class::Urgent, text.clone(), recipients) },
        );
    }
    [whole, alone]
}

/// Bug 891.
#[test]
fn with_quota_and_room_no_leader_is_sent_more_of_a_withdrawal_than_one_piece_of_new_work() {
    let mut world = World::new(4, Retention::default(), 0);
    let [member, twin, _] = [2, 2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.say(member, "first");
    assert!(withdraw(&mut world, member, 2, 3, 1));
    // Among other work, against a twin's copy, and through a change of leader.
    (0..100).for_each(|_| world.send(member, submission(Class::NewWork, "trade", &[2, 3])));
    send_withdrawal(&mut world, twin, 2, 3, 2);
    assert!(withdraw(&mut world, member, 2, 3, 2));
    assert_eq!(world.members[member].written, [Class::NewWork; 103]);
    for (number, after_ms) in (3..).zip([0, 2, 5, 10, 20]) {
        let [whole, _] = send_withdrawal(&mut world, member, 2, 3, number);
        world.run_ms(after_ms);
        let leader = world.leader();
        world.restart(leader, |_, _| {});
        world.until("it is read", |world| world.members[member].has_read(&whole));
        world.all_ready();
    }
    assert!(world.members.iter().all(|it| !it.written.contains(&Class::Urgent)));
}

/// The classes in which a member writes one withdrawal while it lacks quota, or else room. It learns of that only after it has sent.
fn classes_of_a_withdrawal(lacks_quota: bool) -> Vec<Class> {
    let mut world = if lacks_quota { with_a_small_quota() } else { World::new(3, SMALL, 0) };
    let [member, twin] = [3, 3].map(|id| world.join_from_the_beginning(id, 0));
    [member, twin].into_iter().for_each(|it| world.say(it, &format!("from {it}")));
    world.send(twin, submission(Class::NewWork, vec![0; 3 << 20], &[2]));
    world.run_ms(2);
    let before = world.members[member].written.len();
    let texts = send_withdrawal(&mut world, member, 3, 2, 1);
    let is_read = |world: &World| texts.clone().map(|it| world.members[member].has_read(&it));
    let took = world.until("it is read", |world| is_read(world).contains(&true));
    assert!(took.as_millis() < 150, "{took:?}");
    let classes = world.members[member].written[before..].to_vec();
    world.run_ms(3_000);
    assert_eq!(world.members[member].texts().iter().filter(|it| texts.contains(it)).count(), 1);
    classes
}

#[test]
fn a_withdrawal_takes_the_urgent_lane_as_soon_as_its_member_is_told_that_it_lacks_quota_or_room() {
    let expected = [Class::NewWork, Class::Urgent, Class::Urgent];
    assert_eq!([true, false].map(classes_of_a_withdrawal), [expected; 2]);
}

#[test]
#[should_panic(expected = "known issue 891")]
fn a_withdrawal_looks_like_new_work_even_if_its_member_lacks_quota_or_room() {
    let classes = [true, false].map(classes_of_a_withdrawal).concat();
    assert!(!classes.contains(&Class::Urgent), "known issue 891: the leader is sent {classes:?}");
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

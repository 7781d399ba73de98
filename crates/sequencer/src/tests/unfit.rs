//! A leader that cannot serve gives way, unless the others are no better off, and a follower that
//! needs a snapshot catches up however busy the log is.

use std::collections::BTreeSet;
use std::time::Duration;

use stream::Class;

use super::archive::trade;
use super::disk::FakeDisk;
use super::limping::running;
use super::world::World;
use super::{SMALL, submission};
use crate::Retention;
use crate::{Disk, REPLICA_COUNTS};

/// Every replica that leads at some time in the next so many seconds.
fn leaders_during(
    world: &mut World,
    seconds: u64,
    mut each: impl FnMut(&mut World),
) -> BTreeSet<usize> {
    let mut leaders = BTreeSet::new();
    for _ in 0..10 * seconds {
        each(world);
        world.run_ms(100);
        leaders.extend((0..world.machines.len()).filter(|replica| world.health(*replica).leader));
    }
    leaders
}

fn offer_4_kib(world: &mut World) {
    let _ = world.members[0].outbox.send(submission(Class::NewWork, vec![0; 4 << 10], &[2]));
}

fn with_a_short_backlog() -> World {
    let mut world = World::new(3, Retention { backlog_bytes: 512 << 10, ..SMALL }, 0);
    world.join_from_the_beginning(2, 0);
    trade(&mut world, 0, 3);
    world
}

#[test]
fn a_leader_that_alone_lacks_the_object_store_hands_over_before_it_refuses_work() {
    for hangs in [false, true] {
        let mut world = with_a_short_backlog();
        let old = world.leader();
        (world.machines[old].lacks_store, world.machines[old].store_hangs) = (true, hangs);
        leaders_during(&mut world, 12, offer_4_kib);
        let new = world.leader();
        assert_ne!(new, old, "hangs: {hangs}");
        assert_eq!(leaders_during(&mut world, 20, offer_4_kib), [new].into());
        world.say(0, "afterwards");
    }
}

#[test]
fn a_store_that_is_away_for_all_does_not_pass_the_lead_round() {
    let mut world = with_a_short_backlog();
    let old = world.leader();
    world.store_is_away = true;
    assert_eq!(leaders_during(&mut world, 40, offer_4_kib), [old].into());
    world.store_is_away = false;
    assert_eq!(leaders_during(&mut world, 10, offer_4_kib), [old].into());
}

#[test]
fn a_reader_leaves_a_replica_whose_object_store_hangs() {
    let mut world = with_a_short_backlog();
    world.say(0, "early");
    trade(&mut world, 0, 3);
    let follower = (world.leader() + 1) % 3;
    world.machines[follower].store_hangs = true;
    let late = world.join_from_the_beginning(3, follower);
    world.until("it has read the archive", |world| world.members[late].has_read("early"));
}

#[test]
fn a_leader_whose_large_messages_are_lost_steps_down() {
    for count in REPLICA_COUNTS {
        let mut world = running(count);
        let old = world.leader();
        world.machines[old].max_message_bytes = Some(1400);
        let began = world.now;
        world.say(0, &"large".repeat(400));
        assert!(world.now - began < Duration::from_secs(6));
        let new = world.leader();
        assert_ne!(new, old);
        assert_eq!(leaders_during(&mut world, 20, offer_4_kib), [new].into());
    }
}

/// Bug 683. Probes are small, so by those it is the quickest of the three.
#[test]
fn a_leader_that_limps_does_not_hand_over_to_one_whose_entries_reached_nobody() {
    let mut world = running(3);
    let narrow = world.leader();
    world.machines[narrow].max_message_bytes = Some(1400);
    world.say(0, &"large".repeat(400));
    let limping = world.leader();
    let third = 3 - narrow - limping;
    leaders_during(&mut world, 3, offer_4_kib);
    (world.machines[limping].sync_ms, world.machines[third].sync_ms) = (40, 3);
    assert_eq!(leaders_during(&mut world, 10, offer_4_kib), [limping, third].into());
}

/// Bug 380. It can then neither compare itself with both of the others, nor be sure to reach its heir.
#[test]
fn a_leader_that_cannot_commit_steps_down_though_one_of_its_links_is_cut() {
    for (has_hung_disk, step) in [(true, 1), (true, 2), (false, 1)] {
        for is_inbound in [false, true] {
            let mut world = running(3);
            let old = world.leader();
            let peer = (old + step) % 3;
            world.cuts.insert(if is_inbound { (peer, old) } else { (old, peer) });
            world.run_ms(2000);
            match has_hung_disk {
                true => world.machines[old].sync_ms = 1_000_000,
                false => world.machines[old].max_message_bytes = Some(1400),
            }
            world.say(0, &"large".repeat(400));
        }
    }
}

#[test]
fn followers_that_receive_entries_and_are_slow_to_sync_them_do_not_depose_their_leader() {
    let mut world = running(3);
    let (old, term_of) = (world.leader(), |world: &World| world.members[0].position.epoch);
    let before = term_of(&world);
    world.machines.iter_mut().for_each(|machine| machine.sync_ms = 5000);
    assert_eq!(leaders_during(&mut world, 30, |_| {}), [old].into());
    assert_eq!(term_of(&world), before);
}

#[test]
fn a_leader_whose_disk_hangs_just_after_a_hand_over_gives_way() {
    let mut world = running(3);
    let first = world.leader();
    world.machines[first].sync_ms = 30;
    world.until("the lead has moved", |world| !world.health(first).leader);
    let second = world.leader();
    (world.machines[first].sync_ms, world.machines[second].sync_ms) = (0, 1_000_000);
    world.run_ms(5000);
    assert_ne!(world.leader(), second);
    world.say(0, "afterwards");
}

#[test]
fn a_wiped_follower_catches_up_from_one_snapshot_that_takes_longer_than_a_segment_lasts() {
    let mut world = World::new(3, Retention { spare_bytes: 1 << 20, ..SMALL }, 0);
    world.join_from_the_beginning(2, 0);
    // Member 4 never says how far its disk reaches, so these stay spare.
    for _ in 0..200 {
        world.send(0, submission(Class::NewWork, vec![0; 4 << 10], &[2, 4]));
        world.run_ms(10);
    }
    let busy = |world: &mut World| {
        for _ in 0..5 {
            offer_4_kib(world);
            world.run_ms(10);
        }
        let offset = world.members[0].position.offset;
        world.members[0].outbox.synced(offset);
        world.members[0].outbox.backed_up(offset);
    };
    (0..1000).for_each(|_| busy(&mut world));
    let leader = world.leader();
    let follower = (leader + 1) % 3;
    (world.machines[follower].bulk_bytes_per_ms, world.max_delay_ms) = (Some(1000), 0);
    world.restart(follower, |disk, _| *disk = FakeDisk::default());

    let lag_us = |world: &World| world.health(leader).offset - world.health(follower).offset;
    for _ in 0..200 {
        busy(&mut world);
        assert!(!world.health(follower).ready || lag_us(&world) < 1_000_000, "ready while behind");
    }
    assert!(
        world.health(follower).ready && lag_us(&world) < 100_000,
        "{} us behind",
        lag_us(&world)
    );
    assert_eq!(world.machines[leader].snapshots_sent, 1);
}

/// Bug 365. Nobody else could be elected, and each new term would send the snapshot again.
#[test]
fn a_leader_stays_while_its_only_follower_takes_a_slow_snapshot() {
    let mut world = World::new(3, Retention { spare_bytes: 1 << 20, ..SMALL }, 0);
    world.join_from_the_beginning(2, 0);
    world.all_ready();
    let leader = world.leader();
    let (follower, third) = ((leader + 1) % 3, (leader + 2) % 3);
    world.machines[follower].is_cut_off = true;
    for _ in 0..200 {
        world.send(0, submission(Class::NewWork, vec![0; 4 << 10], &[2, 4]));
        world.run_ms(10);
    }
    trade(&mut world, 0, 12);
    (world.machines[follower].bulk_bytes_per_ms, world.max_delay_ms) = (Some(40), 0);
    world.machines[follower].is_cut_off = false;
    world.until("a snapshot is sent", |it| it.machines[leader].snapshots_sent > 0);
    world.lose_power(third);
    world.run_ms(1500);
    world.until("the log goes on", |it| it.health(leader).ready);
    assert_eq!(world.machines[leader].snapshots_sent, 1);
}

/// Bug 386. The snapshot never arrives, and the other two could go on by themselves.
#[test]
fn a_leader_whose_large_messages_are_lost_steps_down_though_the_one_follower_it_hears_is_behind() {
    // Without a limit entries arrive, so the follower rejects them, and is sent one snapshot after another.
    for (needs_snapshot, limit) in [(true, Some(1400)), (true, None), (false, Some(1400))] {
        let retention = if needs_snapshot { SMALL } else { Retention::default() };
        let mut world = World::new(3, Retention { spare_bytes: 1 << 20, ..retention }, 0);
        world.join_from_the_beginning(2, 0);
        world.all_ready();
        let leader = world.leader();
        let (follower, third) = ((leader + 1) % 3, (leader + 2) % 3);
        world.machines[follower].is_cut_off = true;
        for _ in 0..200 {
            world.send(0, submission(Class::NewWork, vec![0; 4 << 10], &[2, 4]));
            world.run_ms(10);
        }
        trade(&mut world, 0, 12);
        world.machines[leader].max_message_bytes = limit;
        world.machines[leader].loses_snapshots = true;
        world.cuts.extend([(leader, third), (third, leader)]);
        world.machines[follower].is_cut_off = false;
        world.run_ms(2000);
        assert_eq!(world.machines[leader].snapshots_sent > 0, needs_snapshot);
        world.until("the third replica leads", |it| it.health(third).leader);
        world.say(0, &"large".repeat(400));
    }
}

/// Bug 723. The probes are stuck behind the snapshot, until the shell gives that connection up.
#[test]
fn a_leader_steps_down_once_the_connection_on_which_its_snapshot_is_stuck_has_closed() {
    let mut world = World::new(3, Retention { spare_bytes: 1 << 20, ..SMALL }, 0);
    world.join_from_the_beginning(2, 0);
    world.all_ready();
    let leader = world.leader();
    let (follower, third) = ((leader + 1) % 3, (leader + 2) % 3);
    world.machines[follower].is_cut_off = true;
    trade(&mut world, 0, 12);
    world.machines[leader].is_jammed_by_snapshots = true;
    world.machines[follower].is_cut_off = false;
    world.until("a snapshot is sent", |it| it.machines[leader].snapshots_sent > 0);
    world.cuts.extend([(leader, third), (third, leader)]);
    world.run_ms(15_000);
    assert!(world.health(leader).leader);
    world.close_connections_of(leader);
    world.until("the third replica leads", |it| it.health(third).leader);
    world.say(0, "end");
}

/// Returns the leader, and a follower that has been cut off while so many times 4 KiB were sent.
fn with_a_follower_behind(count: usize) -> (World, usize, usize) {
    let mut world = World::new(3, Retention::default(), 0);
    world.join_from_the_beginning(2, 0);
    world.all_ready();
    let leader = world.leader();
    let follower = (leader + 1) % 3;
    world.machines[follower].is_cut_off = true;
    for _ in 0..count {
        world.send(0, submission(Class::NewWork, vec![0; 4 << 10], &[2, 4]));
        world.run_ms(10);
    }
    (world, leader, follower)
}

/// Bug 366. It lacks 3.3 MB, which its link carries in nine seconds.
#[test]
fn the_only_follower_that_is_up_catches_up_nearly_as_fast_as_its_link_allows() {
    let (mut world, leader, follower) = with_a_follower_behind(800);
    (world.machines[follower].bulk_bytes_per_ms, world.max_delay_ms) = (Some(400), 0);
    world.machines[follower].is_cut_off = false;
    world.run_ms(100);
    world.lose_power((leader + 2) % 3);
    world.run_ms(2000);
    let took = world.until("the log goes on", |it| it.health(leader).ready);
    assert!(took < Duration::from_secs(8), "{took:?}");
}

/// It lacks 25 MB, which is more than may be in flight, and which its link carries in 25 s.
#[test]
fn a_new_leader_sends_its_only_follower_each_entry_once_and_no_more_than_a_window_at_a_time() {
    let (mut world, leader, follower) = with_a_follower_behind(6000);
    (world.machines[follower].bulk_bytes_per_ms, world.max_delay_ms) = (Some(1000), 0);
    world.lose_power(leader);
    world.machines[follower].is_cut_off = false;
    let took = world.until("the log goes on", |it| {
        assert!(it.machines[follower].bulk_ends_at < it.now + Duration::from_secs(20));
        it.health((leader + 2) % 3).leader
    });
    assert!(took < Duration::from_secs(28), "{took:?}");
}

/// Bug 393. The disk had no room for the segment that follows the last one to have closed.
#[test]
fn a_replica_that_starts_on_a_full_disk_waits_for_room() {
    let (mut world, member) = super::lost_disks::running(3, SMALL);
    let replica = (world.leader() + 1) % 3;
    world.say(member, &"x".repeat(2 * SMALL.segment_bytes));
    world.run_ms(10);
    world.restart(replica, |disk, _| {
        let last = disk.list().unwrap().into_iter().rfind(|name| name.ends_with(".log")).unwrap();
        disk.remove(&last).unwrap();
        disk.0.borrow_mut().is_full = true;
    });
    world.run_ms(1000);
    assert!(world.is_waiting_for(replica, "its disk"), "{:?}", world.health(replica));
    world.machines[replica].disk.0.borrow_mut().is_full = false;
    world.all_ready();
    world.restart(replica, |_, _| {});
    world.all_ready();
    assert_eq!(world.whole_log().len(), 4);
}

/// Of a mediator and three participants, those with these ids cannot reach the leader. Returns who leads from then on.
fn leaders_when_unreached_by(ids: &[u16]) -> (World, BTreeSet<usize>) {
    let mut world = World::new(4, Retention::default(), 0);
    (1..=4).for_each(|id| _ = world.join_from_the_beginning(id, 0));
    world.say(1, "ready");
    let leader = world.leader();
    let cut_off = world.members.iter_mut().filter(|it| ids.contains(&it.id.0));
    cut_off.for_each(|member| member.cannot_reach = Some(leader));
    let leaders = leaders_during(&mut world, 40, |_| {});
    (world, leaders)
}

#[test]
fn a_leader_gives_way_once_if_the_mediator_or_most_participants_reach_only_its_followers() {
    for ids in [&[1, 2, 3, 4][..], &[1], &[2, 3]] {
        let (mut world, leaders) = leaders_when_unreached_by(ids);
        assert_eq!(leaders.len(), 2, "{ids:?}");
        world.say(1, "under the next");
    }
}

#[test]
fn one_participant_that_does_not_reach_the_leader_does_not_move_the_lead() {
    assert_eq!(leaders_when_unreached_by(&[4]).1.len(), 1);
}

/// The mediator goes from the leader to the next replica and back, so no other sees it.
#[test]
fn a_leader_that_the_mediator_cannot_reach_gives_way_although_the_next_replica_lacks_the_store() {
    let (mut world, _) = super::lost_disks::running(4, crate::Retention::default());
    let (mediator, leader) = (world.join_from_the_beginning(1, 0), world.leader());
    world.machines[(leader + 1) % 4].lacks_store = true;
    world.run_ms(15_000);
    world.members[mediator].cannot_reach = Some(leader);
    let leaders = leaders_during(&mut world, 40, |_| {});
    assert_eq!(leaders.len(), 2, "{leaders:?}");
    assert!(
        world.members[mediator]
            .outbox
            .send(super::submission(stream::Class::NewWork, "verdict", &[2]))
            .is_ok()
    );
    world.until("it is ordered", |world| world.members[0].has_read("verdict"));
}

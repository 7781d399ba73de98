//! Members that send through the replicas of their own sites.

use std::time::Duration;

use bytes::Buf;
use stream::wire::{Request, WINDOW_WEIGHT};
use stream::{AdmissionError, Class, MemberId, Work};

use super::submission;
use super::world::World;
use crate::Retention;

pub const REPLICAS: usize = 6;
pub const ONE_WAY_MS: u64 = 10;
/// For silence to be noticed, and for word of it to reach another site.
const NOTICED_WITHIN: Duration = Duration::from_millis(500);

/// Three sites, in which member `n + 2` is at home at replica `n`. Returns the leader too.
pub fn three_sites() -> (World, usize) {
    let mut world = World::new(REPLICAS, Retention::default(), 0);
    (world.between_sites_ms, world.keeps_order) = (ONE_WAY_MS, true);
    (0..REPLICAS).for_each(|home| world.join_at_home(home as u16 + 2, home));
    world.until("each sends through its home", are_all_at_home);
    // The leader strikes nobody off at first, and followers are patient with one that they hardly know.
    world.run_ms(4_000);
    let leader = world.leader();
    (world, leader)
}

fn are_all_at_home(world: &mut World) -> bool {
    let leader = world.leader();
    (0..REPLICAS).all(|home| {
        let [first, second] = world.fronts_of(home);
        first == Some(home) && second.is_some() == (home != leader)
    })
}

/// A follower in another site than the leader's, and a member in the third site.
fn far_from(leader: usize) -> (usize, usize) {
    ((leader + 2) % REPLICAS, (leader + 4) % REPLICAS)
}

fn is_silent(world: &mut World, watcher: usize, member: usize) -> bool {
    let request = submission(Class::NewWork, "", &[world.members[member].id.0]);
    let answer = world.members[watcher].outbox.admit(world.now, &request, Work::New);
    matches!(answer, Err(AdmissionError::Silent(_)))
}

/// How long it takes until the member has read back what it sends now.
fn round_trip(world: &mut World, member: usize) -> Duration {
    let (text, began) = (format!("at {:?}", world.now), world.now);
    world.send(member, submission(Class::NewWork, text.clone(), &[world.members[member].id.0]));
    world.until("it is read", |world| world.members[member].has_read(&text));
    world.now - began
}

#[test]
fn members_send_through_their_own_sites_and_report_through_another_too() {
    let (mut world, leader) = three_sites();
    for home in (0..REPLICAS).filter(|it| *it != leader) {
        let second = world.fronts_of(home)[1].unwrap();
        assert!(second / 2 != home / 2 && second != leader, "{home} reports through {second}");
        assert!(round_trip(&mut world, home) <= Duration::from_millis(4 * ONE_WAY_MS + 12));
    }
    assert!(are_all_at_home(&mut world));
}

#[test]
fn in_one_site_members_send_to_the_leader_itself() {
    let mut world = World::new(REPLICAS, Retention::default(), 0);
    (0..REPLICAS).for_each(|home| world.join_at_home(home as u16 + 2, home));
    world.run_ms(8_000);
    let leader = world.leader();
    assert!((0..REPLICAS).all(|it| world.fronts_of(it) == [Some(leader), None]));
}

#[test]
fn the_mediator_sends_to_the_leader_itself() {
    let (mut world, leader) = three_sites();
    world.join_at_home(MemberId::MEDIATOR.0, far_from(leader).0);
    world.run_ms(2_000);
    assert_eq!(world.fronts_of(REPLICAS), [Some(leader), None]);
}

#[test]
fn a_member_stays_connected_through_an_election_and_all_that_it_sent_arrives_once_in_order() {
    let faults: [fn(&mut World, usize); 4] = [
        |world, leader| world.machines[leader].is_frozen = true,
        |world, leader| world.machines[leader].is_cut_off = true,
        World::lose_power,
        World::ask_to_stop,
    ];
    for (fault, offset) in faults.iter().flat_map(|it| (1..REPLICAS).map(move |n| (it, n))) {
        let (mut world, leader) = three_sites();
        let member = (leader + offset) % REPLICAS;
        let (own, connection) = (world.members[member].id.0, world.outbox_connection(member));
        for number in 0..1_500u32 {
            if number == 100 {
                fault(&mut world, leader);
            }
            world.send(member, submission(Class::NewWork, number.to_be_bytes().to_vec(), &[own]));
            world.run_ms(1);
        }
        world.run_ms(500);
        assert_ne!(world.leader(), leader);
        assert_eq!(world.outbox_connection(member), connection);
        let sent = world.members[member].read.iter().filter(|it| it.sender.0 == own);
        assert!(sent.map(|it| it.common.clone().get_u32()).eq(0..1_500));
    }
}

#[test]
fn a_front_that_fails_silences_nobody_and_has_its_members_back_once_it_is_well() {
    type Fault = fn(&mut World, usize, bool);
    let faults: [Fault; 3] = [
        |world, front, is_on| world.machines[front].is_frozen = is_on,
        |world, front, is_on| world.machines[front].is_cut_off = is_on,
        |world, front, is_on| if is_on { world.lose_power(front) } else { world.start(front) },
    ];
    for (fault, offset) in faults.iter().flat_map(|it| (1..REPLICAS).map(move |n| (it, n))) {
        let (mut world, leader) = three_sites();
        let front = (leader + offset) % REPLICAS;
        fault(&mut world, front, true);
        for _ in 0..3_000 {
            world.run_ms(1);
            let silent = (0..REPLICAS).find(|it| is_silent(&mut world, leader, *it));
            assert_eq!(silent, None, "at {:?}, without {front}", world.now);
        }
        assert!(round_trip(&mut world, front) < Duration::from_millis(100));
        fault(&mut world, front, false);
        assert!(world.until("all are back", are_all_at_home) < Duration::from_secs(8));
    }
}

/// Bug 9802. The next replica by number is in another site for half of them.
#[test]
fn the_members_of_a_front_that_fails_go_on_in_their_own_site() {
    let faults: [fn(&mut World, usize); 2] =
        [|world, front| world.machines[front].is_frozen = true, World::lose_power];
    for (fault, offset) in faults.iter().flat_map(|it| (1..REPLICAS).map(move |n| (it, n))) {
        let (mut world, leader) = three_sites();
        let front = (leader + offset) % REPLICAS;
        fault(&mut world, front);
        world.run_ms(4_000);
        for _ in 0..150 {
            let used = [world.source_of(front), world.fronts_of(front)[0]];
            assert_eq!(used, [Some(front ^ 1); 2], "at {:?}, without {front}", world.now);
            world.run_ms(100);
        }
    }
}

/// One of their members has two silences to sit out before it finds a front.
#[test]
fn the_loss_of_both_replicas_of_a_site_silences_none_of_its_members() {
    for phase_ms in (0..150).step_by(30) {
        let (mut world, leader) = three_sites();
        let (front, watcher) = far_from(leader);
        world.run_ms(phase_ms);
        [front, front ^ 1].iter().for_each(|it| world.machines[*it].is_frozen = true);
        for _ in 0..3_000 {
            world.run_ms(1);
            let silent = (0..REPLICAS).find(|it| is_silent(&mut world, watcher, *it));
            assert_eq!(silent, None, "at {:?}", world.now);
        }
    }
}

#[test]
fn a_silent_member_is_noticed_as_soon_whether_or_not_its_site_is_lost_with_it() {
    for (is_site_lost, phase_ms) in
        [false, true].into_iter().flat_map(|it| [0, 50, 100].map(|n| (it, n)))
    {
        let (mut world, leader) = three_sites();
        let (front, watcher) = far_from(leader);
        world.run_ms(phase_ms);
        world.members[front].is_frozen = true;
        for replica in [front, front ^ 1] {
            world.machines[replica].is_frozen = is_site_lost;
        }
        let wait = world.until("it is silent", |world| is_silent(world, watcher, front));
        assert!(wait <= NOTICED_WITHIN, "{wait:?}");
    }
}

#[test]
fn second_reports_alone_do_not_keep_a_member_present_for_long() {
    let (mut world, leader) = three_sites();
    let (front, watcher) = far_from(leader);
    world.members[front].is_muted = true;
    let wait = world.until("it is silent", |world| is_silent(world, watcher, front));
    assert!(wait < Duration::from_millis(1_700), "{wait:?}");
}

#[test]
fn ordering_goes_on_within_two_seconds_of_the_loss_of_any_site() {
    for (site, survivor) in (0..3).flat_map(|site| (0..REPLICAS).map(move |it| (site, it))) {
        let (mut world, _) = three_sites();
        for replica in [2 * site, 2 * site + 1] {
            world.machines[replica].is_frozen = true;
        }
        let wait = round_trip(&mut world, survivor);
        let limit = if survivor / 2 == site { 2_000 } else { 800 };
        assert!(wait.as_millis() < limit, "{wait:?} at {survivor}, without site {site}");
    }
}

#[test]
fn a_front_that_limps_or_whose_trunk_alone_is_cut_is_left_within_two_seconds() {
    let faults: [fn(&mut World, usize, usize); 4] = [
        |world, front, _| world.machines[front].late_ms = 100,
        |world, front, _| world.machines[front].sync_ms = 100,
        |world, front, leader| _ = world.trunk_cuts.insert((front, leader)),
        |world, front, leader| _ = world.trunk_cuts.insert((leader, front)),
    ];
    for (number, fault) in faults.iter().enumerate() {
        let (mut world, leader) = three_sites();
        let (front, _) = far_from(leader);
        fault(&mut world, front, leader);
        let wait = world.until("it has left", |world| world.fronts_of(front)[0] != Some(front));
        assert!(wait < Duration::from_secs(2), "{wait:?} for fault {number}");
        for _ in 0..50 {
            world.run_ms(200);
            assert!(round_trip(&mut world, front) < Duration::from_millis(100), "fault {number}");
        }
    }
}

#[test]
fn a_flood_that_fills_a_trunk_holds_up_no_other_member_nor_the_flooders_own_votes() {
    let (mut world, leader) = three_sites();
    let (front, _) = far_from(leader);
    world.join_at_home(20, front);
    world.run_ms(1_000);
    // The flood takes over two seconds.
    world.trunk_bytes_per_ms = Some(4_000);
    for class in [Class::NewWork, Class::Urgent] {
        let junk = submission(class, vec![0; 20 << 10], &[20]);
        (0..WINDOW_WEIGHT / junk.weight()).for_each(|_| world.send(REPLICAS, junk.clone()));
    }
    world.run_ms(100);
    world.send(REPLICAS, submission(Class::Completion, "vote", &[20]));
    let waits = [
        world.until("the vote is read", |world| world.members[REPLICAS].has_read("vote")),
        round_trip(&mut world, front),
    ];
    assert!(waits.iter().all(|it| it.as_millis() < 450), "{waits:?}");
    assert!(!world.members[REPLICAS].outbox.is_empty());
}

#[test]
fn a_member_cannot_pile_up_requests_at_its_front() {
    let (mut world, leader) = three_sites();
    let (front, _) = far_from(leader);
    let connection = world.outbox_connection(front);
    world.trunk_bytes_per_ms = Some(4_000);
    let junk = submission(Class::NewWork, vec![0; 500 << 10], &[2]);
    for number in 0..(8 * WINDOW_WEIGHT / junk.weight()) as u64 {
        world.request(front, Request::Submit { number, submission: junk.clone() });
    }
    world.run_ms(5);
    assert_ne!(world.outbox_connection(front), connection);
}

#[test]
fn a_retired_replica_is_no_front() {
    let (mut world, leader) = three_sites();
    let (front, _) = far_from(leader);
    world.until("it is retired", |world| {
        world.set_retired(leader, front, true);
        world.run_ms(100);
        world.told_of_retirement == Some(stream::wire::Reply::Retired(Some(front as u8)))
    });
    assert!(round_trip(&mut world, front) < Duration::from_secs(2));
    assert_ne!(world.fronts_of(front)[0], Some(front));
}

//! How many copies of a heavy log are sent, and who carries them.

use std::time::Duration;

use stream::Class;

use super::sites::in_three_sites;
use super::submission;
use super::world::World;

/// In each ten milliseconds, which is about 12,000 trades a second.
const HEAVY_BYTES: usize = 300_000;

/// Returns how many copies the leader has sent meanwhile, and how many have passed between sites.
fn carry(world: &mut World, member: usize, leader: usize, span_ms: usize) -> [f64; 2] {
    (world.machines[leader].bytes_to_peers, world.bytes_between_sites) = (0, 0);
    let before = world.health(leader).sequenced_bytes;
    for _ in 0..span_ms / 10 {
        world.send(member, submission(Class::Completion, vec![0; HEAVY_BYTES], &[3]));
        world.run_ms(10);
    }
    let logged = world.health(leader).sequenced_bytes - before;
    [world.machines[leader].bytes_to_peers, world.bytes_between_sites]
        .map(|it| it as f64 / logged as f64)
}

fn heavily_loaded() -> (World, usize, usize) {
    let (mut world, _, leader) = in_three_sites();
    // No reader's window holds the mediator back.
    let member = world.join_from_the_beginning(1, leader);
    carry(&mut world, member, leader, 1000);
    (world, member, leader)
}

#[test]
fn a_busy_leader_sends_two_copies_and_keeps_its_readers_in_its_site() {
    let (mut world, member, leader) = heavily_loaded();
    let copies = carry(&mut world, member, leader, 1000);
    assert!(copies.iter().all(|it| (1.9..2.1).contains(it)), "{copies:?}");
    assert_eq!(world.source_of(member), Some(leader ^ 1));
}

#[test]
fn followers_that_are_only_late_keep_their_relays() {
    let (mut world, member, leader) = heavily_loaded();
    for late_ms in (10..=150).step_by(10) {
        (0..6)
            .filter(|it| it / 2 != leader / 2)
            .for_each(|it| world.machines[it].hears_late_ms = late_ms);
        carry(&mut world, member, leader, 50);
    }
    carry(&mut world, member, leader, 500);
    let copies = carry(&mut world, member, leader, 1000);
    assert!(copies.iter().all(|it| *it < 2.3), "{copies:?}");
}

#[test]
fn a_busy_log_soon_goes_on_without_the_leaders_neighbour_or_a_site() {
    for (is_site_lost, is_link_cut) in [(false, false), (true, true), (true, false)] {
        for far in [2, 4] {
            let (mut world, member, leader) = heavily_loaded();
            let (neighbour, far) = (leader ^ 1, (leader / 2 * 2 + far) % 6);
            world.machines[neighbour].is_frozen = !is_site_lost;
            (far..far + 2).for_each(|it| world.machines[it].is_cut_off = is_site_lost);
            world.cuts.extend(
                (0..6).filter(|it| is_link_cut && it / 2 != leader / 2).map(|it| (neighbour, it)),
            );
            let broke_at = world.health(leader).offset + 1000;
            world.send(member, submission(Class::NewWork, "paid", &[2]));
            let took =
                world.until("it commits again", |it| it.health(leader).offset > broke_at + 60_000);
            assert!(took < Duration::from_millis(500), "{took:?}");
            assert_eq!(world.leader(), leader);
        }
    }
}

/// The log takes half of the leader's link.
#[test]
fn a_site_that_comes_back_catches_up_without_holding_up_commits() {
    let (mut world, member, leader) = heavily_loaded();
    world.between_sites_ms = 10;
    world.machines[leader].bytes_per_ms = Some(200_000);
    let away = [0, 1].map(|it| (leader / 2 * 2 + 2) % 6 + it);
    away.iter().for_each(|it| world.machines[*it].is_cut_off = true);
    carry(&mut world, member, leader, 4000);
    away.iter().for_each(|it| world.machines[*it].is_cut_off = false);
    let (mut longest, began) = (Duration::ZERO, world.now);
    let lag = |world: &World, replica| {
        world.true_time().since(stream::Timestamp(world.health(replica).offset))
    };
    while away.iter().any(|it| lag(&world, *it) > Duration::from_millis(100)) {
        carry(&mut world, member, leader, 10);
        longest = longest.max(lag(&world, leader));
        assert!(world.now - began < Duration::from_secs(20));
    }
    println!("commits took up to {longest:?}, and it caught up in {:?}", world.now - began);
    assert!(longest < Duration::from_millis(100));
    assert_eq!(world.leader(), leader);
}

/// Returns the copies that the leader has sent until the site was level, and how long that took.
fn bring_a_site_back(meddle: fn(&mut World, usize, [usize; 2])) -> (f64, Duration) {
    let (mut world, member, leader) = heavily_loaded();
    world.between_sites_ms = 10;
    let away = [0, 1].map(|it| (leader / 2 * 2 + 2) % 6 + it);
    away.iter().for_each(|it| world.machines[*it].is_cut_off = true);
    carry(&mut world, member, leader, 5000);
    away.iter().for_each(|it| world.machines[*it].is_cut_off = false);
    let (mut copies, began) = (Vec::new(), world.now);
    while away.iter().any(|it| world.health(*it).offset + 100_000 < world.health(leader).offset) {
        copies.push(carry(&mut world, member, leader, 100)[0]);
        if copies.len() == 10 {
            meddle(&mut world, leader, away);
        }
        assert!(world.now - began < Duration::from_secs(20));
    }
    assert_eq!(world.leader(), leader);
    (copies.iter().sum::<f64>() / copies.len() as f64, world.now - began)
}

#[test]
fn a_site_that_comes_back_gets_most_of_what_it_lacks_from_other_followers() {
    let (copies, took) = bring_a_site_back(|_, _, _| {});
    println!("the leader sent {copies} copies for {took:?}");
    assert!(copies < 3.0, "{copies}");
}

#[test]
fn it_catches_up_from_the_leader_if_nothing_reaches_it_from_the_others() {
    bring_a_site_back(|world, leader, away| {
        let others = (0..6).filter(|it| *it != leader && !away.contains(it));
        world.cuts.extend(others.flat_map(|from| away.map(|to| (from, to))));
    });
}

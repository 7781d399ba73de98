//! What readers wait, and what they cost, when a replica sends them away and when they hedge.

use std::time::Duration;

use bytes::Buf;
use rand::RngExt;
use stream::{Class, Hedge};

use super::submission;
use super::world::World;
use crate::Retention;

const READERS: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    None,
    /// One sync in 500 takes 40 ms, on every replica.
    Hiccups,
    /// All that a follower sends is 30 ms late, so it finds that it limps.
    Follower,
    /// Only what it sends to members is, so it does not.
    FollowerToMembers,
    /// All that the leader sends is.
    Leader,
    /// Every sync takes 30 ms and every replica is 10 ms late, as under overload.
    All,
}

/// Each reader is sent 100 envelopes of 1 KB a second, for 6 s. Returns the p99 from 2 s on, in ms.
fn measure(trouble: Trouble, hedges: bool) -> u128 {
    let mut world = World::new(3, Retention::default(), 0);
    (0..READERS).for_each(|it| _ = world.join_from_the_beginning(2 + it as u16, it));
    world.members.iter_mut().for_each(|member| member.hedge = hedges.then(Hedge::default));
    let (victim, mut waits) =
        ((world.leader() + usize::from(trouble != Trouble::Leader)) % 3, [Vec::new(), Vec::new()]);
    for now_ms in -1000..6000_i64 {
        if now_ms == 0 {
            world.members.iter_mut().for_each(|member| member.costs = Default::default());
            let machine = &mut world.machines[victim];
            machine.late_ms =
                if matches!(trouble, Trouble::Follower | Trouble::Leader) { 30 } else { 0 };
            let is_late =
                matches!(trouble, Trouble::Follower | Trouble::FollowerToMembers | Trouble::Leader);
            machine.late_to_members_ms = if is_late { 30 } else { 0 };
        }
        for machine in &mut world.machines {
            let hiccups = trouble == Trouble::Hiccups && world.rng.random_ratio(1, 500);
            machine.sync_ms = if hiccups { 40 } else { world.rng.random_range(1..4) };
            if trouble == Trouble::All && now_ms >= 0 {
                machine.sync_ms = 30;
                machine.late_ms = 10;
            }
        }
        for reader in (0..READERS).filter(|it| (*it as i64 - now_ms) % 10 == 0) {
            let mut text = (world.now.as_millis() as u64).to_be_bytes().to_vec();
            text.resize(1000, 0);
            let sent = submission(Class::Finishes, text, &[2 + reader as u16]);
            world.members[reader].outbox.send(sent).unwrap();
        }
        world.run_ms(1);
        let read = world.members.iter_mut().flat_map(|member| member.read.drain(..));
        for mut delivery in read.filter(|it| now_ms >= 0 && it.common.len() == 1000) {
            let wait = world.now - Duration::from_millis(delivery.common.get_u64());
            waits[usize::from(now_ms >= 2000)].push(wait.as_millis());
        }
    }
    let count = waits[0].len() + waits[1].len();
    assert!(count.abs_diff(READERS * 600) < 200, "{count} were read");
    let [at_first, later] = waits.map(|mut waits| {
        waits.sort_unstable();
        (waits[waits.len() * 99 / 100], waits.iter().filter(|it| **it > 30).count())
    });
    let [bytes, wake_ups, connections] = [0, 1, 2].map(|cost| {
        world.members.iter().map(|it| it.costs[cost]).sum::<usize>() as f64 / READERS as f64 / 6.0
    });
    println!(
        "{trouble:?}, hedging {hedges}: p99 and count over 30 ms {at_first:?} then {later:?}; a reader, \
         a second: {bytes:.0} bytes, {wake_ups:.0} wake-ups, {connections:.2} connections"
    );
    later.0
}

#[test]
fn hedging_also_helps_where_a_replica_cannot_see_that_it_is_slow() {
    for trouble in [
        Trouble::None,
        Trouble::Hiccups,
        Trouble::Follower,
        Trouble::FollowerToMembers,
        Trouble::Leader,
        Trouble::All,
    ] {
        let [moving, hedging] = [false, true].map(|hedges| measure(trouble, hedges));
        assert_eq!(moving > 2 * hedging, trouble == Trouble::FollowerToMembers);
    }
}

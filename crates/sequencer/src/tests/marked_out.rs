//! Three or five replicas have lost a site, and have marked it out. No witness can be reached.

use std::time::Duration;

use super::disk::FakeDisk;
use super::reverted::Wakes;
use super::sites::{Mishap, Survivors, commits_within, goes_on_after};

const LONG: Duration = Duration::from_secs(5);

/// The site still runs, but its addresses refuse connections.
fn behind_a_firewall(count: usize) -> Survivors {
    let mut survivors = Survivors::of(count, true);
    let Survivors { world, lost, .. } = &mut survivors;
    lost.iter().for_each(|it| world.machines[*it].refuses_connections = true);
    world.run_ms(1000);
    survivors
}

#[test]
fn an_odd_count_goes_on_when_a_site_is_lost_and_a_survivor_restarts() {
    [3, 5].into_iter().for_each(|count| goes_on_after(count, Mishap::Restart));
}

#[test]
fn an_odd_count_goes_on_when_a_site_is_lost_and_a_survivor_is_paused_or_its_clock_steps() {
    for mishap in [Mishap::Pause { ms: 750 }, Mishap::Pause { ms: 1500 }, Mishap::ClockStep] {
        [3, 5].into_iter().for_each(|count| goes_on_after(count, mishap));
    }
}

#[test]
fn a_survivor_that_has_lost_its_disk_waits_for_the_site() {
    for (count, mishap) in
        [3, 5].map(|it| [(it, Mishap::EmptyDisk), (it, Mishap::OldDisk)]).concat()
    {
        let mut survivors = Survivors::of(count, false);
        let victim = survivors.seats()[1];
        survivors.suffer(victim, mishap);
        assert!(!commits_within(&mut survivors.world, LONG));
        assert!(survivors.world.is_waiting_for(victim, "sequencer-"));
        let other = survivors.world.join_from_the_beginning(3, 0);
        survivors.world.members[other].position =
            survivors.world.members[survivors.member].position;
        survivors.take_the_site_back();
    }
}

#[test]
fn a_replica_that_was_marked_out_counts_again_once_it_is_back() {
    for (count, is_silent) in [(3, true), (3, false), (5, true), (5, false)] {
        let mut survivors =
            if is_silent { behind_a_firewall(count) } else { Survivors::of(count, false) };
        let seats = survivors.seats();
        survivors.take_the_site_back();
        seats[1..].iter().for_each(|it| survivors.world.lose_power(*it));
        survivors.world.say(survivors.member, "with the site that was lost");
    }
}

/// The member that is left behind still vouches alone, so the other must commit nothing without it.
#[test]
fn a_replica_that_is_out_stands_in_for_a_member_only_once_that_is_back_or_replaced() {
    for mishap in [Mishap::Pause { ms: 1 }, Mishap::Restart] {
        let mut survivors = behind_a_firewall(3);
        let (seats, out) = (survivors.seats(), survivors.lost[0]);
        survivors.suffer(seats[1], mishap);
        let Survivors { world, member, .. } = &mut survivors;
        world.say(*member, "by the two");
        world.lose_power(seats[0]);
        (world.machines[out].is_frozen, world.machines[out].is_cut_off) = (false, false);
        world.store_is_away = false;
        assert!(!commits_within(world, LONG));
        let reason = world.health(seats[1]).waiting_for.unwrap();
        assert!(reason.contains(&format!("sequencer-{out} cannot count")), "{reason}");
        survivors.suffer(seats[0], Mishap::EmptyDisk);
        survivors.take_the_site_back();
    }
}

/// The site comes back, commits with the `holder` alone, and goes away again.
fn with_a_commit_after_the_release(survivors: &mut Survivors, [holder, behind]: [usize; 2]) {
    survivors.take_the_site_back();
    let Survivors { world, member, lost, .. } = survivors;
    world.machines[behind].is_cut_off = true;
    world.say(*member, "after the release");
    world.members.iter_mut().for_each(|it| it.is_frozen = true);
    (world.store_is_away, world.machines[behind].is_cut_off) = (true, false);
    world.lose_power(lost[0]);
    world.machines[holder].may_end = true;
}

fn members_of(survivors: &mut Survivors, is_leader_first: bool) -> [usize; 2] {
    [!is_leader_first, is_leader_first].map(|it| survivors.seats()[usize::from(it)])
}

#[test]
fn a_snapshot_from_the_time_of_a_roster_vouches_for_no_empty_disk_whatever_the_clocks_show() {
    for is_leader_first in [false, true] {
        let [mut survivors, mut earlier] = [(); 2].map(|()| Survivors::of(3, false));
        let members @ [holder, behind] = members_of(&mut survivors, is_leader_first);
        with_a_commit_after_the_release(&mut survivors, members);
        let (world, taken_at) = (&mut survivors.world, earlier.world.now);
        world.lose_power(holder);
        world.until("a whole second", |world| (world.now - taken_at).subsec_millis() == 0);
        world.revert(behind, &mut earlier.world);
        for member in members {
            Wakes::WithClocksBehind.after(&mut world.machines[member], world.now - taken_at);
        }
        world.restart(holder, |disk, _| *disk = FakeDisk::default());
        world.run_ms(5000);
        assert!(world.is_waiting_for(holder, "sequencer-"), "{:?}", world.health(holder));
    }
}

#[test]
fn a_disk_or_a_snapshot_from_the_time_of_a_roster_does_not_bring_it_back() {
    for (is_leader_first, boots) in [(false, false), (false, true), (true, false), (true, true)] {
        let [mut survivors, mut earlier] = [(); 2].map(|()| Survivors::of(3, false));
        let members @ [holder, _] = members_of(&mut survivors, is_leader_first);
        with_a_commit_after_the_release(&mut survivors, members);
        let world = &mut survivors.world;
        world.revert(holder, &mut earlier.world);
        world.machines[holder].may_end = true;
        if boots {
            world.restart(holder, |_, _| {});
        }
        assert!(!commits_within(world, LONG), "{is_leader_first}, {boots}");
    }
}

#[test]
fn the_old_process_of_a_member_vouches_for_nobody_once_the_roster_has_been_released() {
    for is_wiped in [false, true] {
        let (mut survivors, mut old) = (behind_a_firewall(3), Default::default());
        let members @ [moved, kept] = members_of(&mut survivors, false);
        survivors.world.swap_machine(moved, &mut old);
        survivors.world.start(moved);
        with_a_commit_after_the_release(&mut survivors, members);
        let world = &mut survivors.world;
        world.swap_machine(moved, &mut old);
        world.tell_of_running(moved);
        world.restart(kept, |disk, _| {
            *disk = if is_wiped { FakeDisk::default() } else { disk.copy() }
        });
        assert!(!commits_within(world, LONG));
        assert!(world.is_waiting_for(kept, "sequencer-"), "{:?}", world.health(kept));
    }
}

//! A site is lost with the object store, a participant is away, and then something befalls one more replica.

use std::time::Duration;

use stream::{Class, Policy};

use super::disk::FakeDisk;
use super::lost_disks::{running, stays_halted};
use super::old_disks::admit;
use super::reverted::Wakes;
use super::submission;
use super::world::World;
use crate::Retention;

#[derive(Clone, Copy, Debug)]
enum Mishap {
    Restart,
    EmptyDisk,
    OldDisk,
    Pause { ms: u64 },
    ClockStep,
}

/// A world in which the leader's site has been lost.
struct Survivors {
    world: World,
    member: usize,
    lost: Vec<usize>,
    /// Of every disk, from before the loss.
    copies: Vec<FakeDisk>,
}

impl Survivors {
    /// The site has as many replicas as can be spared. It either falls silent, or its processes end.
    fn of(count: usize, is_silent: bool) -> Self {
        let (mut world, member) = running(count, Retention::default());
        admit(&mut world, member, Policy::default());
        let copies = world.machines.iter().map(|it| it.disk.copy()).collect();
        let leader = world.leader();
        let lost = Vec::from_iter((0..(count - 1) / 2).map(|turn| (leader + turn) % count));
        world.store_is_away = true;
        for &replica in &lost {
            world.machines[replica].is_frozen = is_silent;
            world.machines[replica].is_cut_off = is_silent;
            if !is_silent {
                world.lose_power(replica);
                world.close_connections_of(replica);
            }
        }
        world.say(member, "paid");
        world.run_ms(5000);
        Self { world, member, lost, copies }
    }

    /// The leader is first.
    fn seats(&mut self) -> Vec<usize> {
        let (leader, count) = (self.world.leader(), self.world.machines.len());
        (0..count)
            .map(|turn| (leader + turn) % count)
            .filter(|it| !self.lost.contains(it))
            .collect()
    }

    fn suffer(&mut self, victim: usize, mishap: Mishap) {
        let world = &mut self.world;
        match mishap {
            Mishap::Restart => world.restart(victim, |_, _| {}),
            Mishap::EmptyDisk => world.restart(victim, |disk, _| *disk = FakeDisk::default()),
            Mishap::OldDisk => world.restart(victim, |disk, _| *disk = self.copies[victim].copy()),
            Mishap::Pause { ms } => {
                world.machines[victim].is_frozen = true;
                world.run_ms(ms);
                world.machines[victim].is_frozen = false;
            }
            Mishap::ClockStep => world.machines[victim].clock_error_s += 1,
        }
    }

    fn take_the_site_back(&mut self) {
        self.world.store_is_away = false;
        for &replica in &self.lost {
            let machine = &mut self.world.machines[replica];
            (machine.is_frozen, machine.is_cut_off) = (false, false);
            if !self.world.is_up(replica) {
                self.world.start(replica);
            }
        }
        self.world.all_ready();
        let read = self.world.members[self.member].texts();
        assert!(self.world.whole_log().starts_with(&read));
    }
}

/// Whether some replica commits an entry within `limit` that was stamped from now on.
pub fn commits_within(world: &mut World, limit: Duration) -> bool {
    let (began, since) = (world.now, world.true_time().plus(Duration::from_millis(100)));
    let has_committed = |world: &World| {
        let mut replicas = (0..world.machines.len()).filter_map(|it| world.replica(it));
        replicas.any(|it| it.position().offset > since)
    };
    world.until("the limit", |world| has_committed(world) || world.now > began + limit);
    has_committed(world)
}

/// The mishap befalls every survivor in turn.
fn goes_on_after(count: usize, mishap: Mishap) {
    for is_silent in [false, true] {
        let mut survivors = Survivors::of(count, is_silent);
        for victim in survivors.seats() {
            survivors.suffer(victim, mishap);
            let Survivors { world, member, .. } = &mut survivors;
            let has_resumed = commits_within(world, Duration::from_secs(2));
            assert!(has_resumed, "{mishap:?} of {victim} halts {count}, {is_silent}");
            world.say(*member, &format!("after {victim}"));
            world.machines[victim].clock_error_s = 0;
            world.run_ms(700);
            assert!(world.health(victim).ready, "{:?}", world.health(victim));
        }
        survivors.take_the_site_back();
    }
}

#[test]
fn the_survivors_of_a_site_go_on_when_one_restarts_on_any_disk() {
    for mishap in [Mishap::Restart, Mishap::EmptyDisk, Mishap::OldDisk] {
        [4, 6].into_iter().for_each(|count| goes_on_after(count, mishap));
    }
}

#[test]
fn the_survivors_of_a_site_go_on_when_one_is_paused_or_its_clock_steps() {
    for mishap in [Mishap::Pause { ms: 750 }, Mishap::Pause { ms: 1500 }, Mishap::ClockStep] {
        [4, 6].into_iter().for_each(|count| goes_on_after(count, mishap));
    }
}

/// The survivors take turns to stand still, as on a machine that is short of processors. Every witness is up.
#[test]
fn three_replicas_go_on_when_one_is_cut_off_and_the_others_are_starved() {
    let mut survivors = Survivors::of(3, true);
    let seats = survivors.seats();
    survivors.world.store_is_away = false;
    survivors.world.join_from_the_beginning(3, seats[0]);
    survivors.world.run_ms(3000);
    let commits = Vec::from_iter((0..30).map(|turn| {
        survivors.suffer(seats[turn % 2], Mishap::Pause { ms: 1100 });
        commits_within(&mut survivors.world, Duration::from_secs(2))
    }));
    assert!(commits.windows(4).all(|it| it.contains(&true)), "{commits:?}");
}

#[test]
fn a_survivor_that_starts_with_its_clock_further_ahead_waits_only_until_that_is_set() {
    for (count, usual_error_s) in [(4, 0), (6, 0), (6, 600)] {
        let mut survivors = Survivors::of(count, true);
        let victim = survivors.seats()[1];
        survivors.world.machines[victim].clock_error_s = usual_error_s;
        survivors.world.run_ms(3000);
        survivors.suffer(victim, Mishap::EmptyDisk);
        survivors.suffer(victim, Mishap::ClockStep);
        let world = &mut survivors.world;
        assert!(!commits_within(world, Duration::from_secs(3)));
        let reason = world.health(victim).waiting_for.unwrap();
        assert!(reason.contains(&format!("the clock of sequencer-{victim} has")), "{reason}");
        world.machines[victim].clock_error_s = usual_error_s;
        assert!(commits_within(world, Duration::from_secs(2)));
    }
}

/// Replica 0 goes down together with a site, and a survivor is then cut off for a while.
fn with_half_lost_at_once(count: usize) -> World {
    let (mut world, member) = running(count, Retention::default());
    admit(&mut world, member, Policy::default());
    world.store_is_away = true;
    (0..count / 2).for_each(|replica| world.lose_power(replica));
    world.machines[count - 1].is_cut_off = true;
    world.run_ms(5000);
    world.machines[count - 1].is_cut_off = false;
    world
}

/// Its disk may be a copy from before that half replaced a survivor, and went on.
#[test]
fn a_replica_that_was_down_when_the_site_was_lost_rejoins_on_its_own_disk_once_a_witness_vouches() {
    for (count, is_store_back) in [(4, false), (4, true), (6, false), (6, true)] {
        let mut world = with_half_lost_at_once(count);
        world.start(0);
        assert!(!commits_within(&mut world, Duration::from_secs(3)));
        let reason = world.health(0).waiting_for.unwrap();
        assert!(reason.contains("the object store or every participant"), "{reason}");
        if is_store_back {
            world.store_is_away = false;
        } else {
            let other = world.join_from_the_beginning(3, count - 1);
            world.members[other].position = world.members[0].position;
        }
        let limit = Duration::from_secs(if is_store_back { 3 } else { 15 });
        assert!(commits_within(&mut world, limit), "{count}, {is_store_back}");
    }
}

/// Bug 4224.
#[test]
fn a_replica_says_why_a_store_that_is_back_may_not_vouch_and_each_other_way_on_works() {
    for (count, way) in [4, 6].into_iter().flat_map(|it| [0, 1, 2].map(|way| (it, way))) {
        let (mut world, member) = running(count, Retention::default());
        admit(&mut world, member, Policy::default());
        world.store_is_away = true;
        world.run_ms(6000);
        world.say(member, "paid");
        (0..count / 2).for_each(|replica| world.lose_power(replica));
        world.run_ms(2000);
        world.store_is_away = false;
        world.start(0);
        assert!(!commits_within(&mut world, Duration::from_secs(5)));
        let reason = world.health(0).waiting_for.unwrap();
        assert!(reason.contains("the store cannot if it was away"), "{reason}");
        let absent = 1..count / 2;
        match way {
            0 => absent.for_each(|it| world.start(it)),
            1 => absent.for_each(|it| world.restart(it, |disk, _| *disk = FakeDisk::default())),
            _ => {
                let other = world.join_from_the_beginning(3, count - 1);
                world.members[other].position = world.members[member].position;
            }
        }
        assert!(commits_within(&mut world, Duration::from_secs(15)), "{count}, {way}");
        let reader = world.join_from_the_beginning(2, count - 1);
        world.say(reader, "later");
        assert!(world.members[reader].has_read("paid"));
    }
}

/// For all that the survivors know, that half has replaced one of them, and gone on.
#[test]
fn on_an_empty_disk_it_waits_until_the_site_is_back_or_replaced() {
    for (count, is_replaced) in [(4, false), (4, true), (6, false), (6, true)] {
        let mut world = with_half_lost_at_once(count);
        world.restart(0, |disk, _| *disk = FakeDisk::default());
        assert!(!commits_within(&mut world, Duration::from_secs(5)));
        assert!(world.health(0).waiting_for.unwrap().contains("no commit without sequencer-1"));
        for replica in 1..count / 2 {
            if is_replaced {
                world.machines[replica].disk = FakeDisk::default();
            }
            world.start(replica);
        }
        assert!(commits_within(&mut world, Duration::from_secs(3)));
    }
}

/// Bug 3440.
#[test]
fn an_empty_disk_rejoins_while_half_are_away_once_every_participant_has_shown_its_position() {
    for (count, store_is_away) in [(4, false), (4, true), (6, false), (6, true)] {
        let (mut world, member) = running(count, Retention::default());
        admit(&mut world, member, Policy::default());
        let other = world.join_from_the_beginning(3, 0);
        world.lose_power(0);
        world.run_ms(10_000);
        world.say(other, "paid");
        (world.members[other].is_frozen, world.store_is_away) = (true, store_is_away);
        (1..count / 2).for_each(|replica| world.lose_power(replica));
        world.restart(0, |disk, _| *disk = FakeDisk::default());
        assert!(!commits_within(&mut world, Duration::from_secs(10)));
        world.members[other].is_frozen = false;
        assert!(commits_within(&mut world, Duration::from_secs(15)), "{:?}", world.health(0));
        world.say(member, "later");
        assert!(world.members[member].has_read("paid"));
    }
}

/// Bug 1533. Elections in a row stretch Raft's timeouts, so it must wait for none of them.
#[test]
fn a_step_of_a_busy_leaders_clock_is_a_short_stop_while_a_replica_is_away() {
    for count in [4, 6] {
        let Survivors { mut world, member, .. } = Survivors::of(count, false);
        world.keeps_order = true;
        let stops = Vec::from_iter((0..24).map(|turn| {
            world.max_delay_ms = [1, 5, 20][turn as usize % 3];
            world.machines.iter_mut().for_each(|it| it.sync_ms = turn % 4 * 3);
            let leader = world.leader();
            for _ in 0..40 + turn {
                world.send(member, submission(Class::NewWork, "filler", &[2]));
                world.run_ms(1);
            }
            world.machines[leader].slewed_us += 400_000;
            world.machines[leader].stood_still_for += Duration::from_millis(400);
            let began = world.now;
            commits_within(&mut world, Duration::from_secs(20));
            let stop = world.now - began;
            world.machines[leader].slewed_us -= 400_000;
            world.machines[leader].stood_still_for -= Duration::from_millis(400);
            world.run_ms(1000);
            stop
        }));
        assert!(stops.iter().all(|it| *it < Duration::from_millis(500)), "{count}: {stops:?}");
    }
}

/// The refill takes 2 s, and fills the leader's link to a follower that every commit needs.
#[test]
fn commits_resume_as_soon_as_an_empty_survivor_is_refilled_and_the_lead_then_stays() {
    for is_leader_slow in [false, true] {
        let mut survivors = Survivors::of(6, true);
        for _ in 0..200 {
            let filler = submission(Class::NewWork, vec![0; 100 << 10], &[3]);
            survivors.world.send(survivors.member, filler);
            survivors.world.run_ms(5);
        }
        survivors.world.say(survivors.member, "filled");
        let seats = survivors.seats();
        survivors.suffer(seats[0], Mishap::EmptyDisk);
        let world = &mut survivors.world;
        (world.link_bytes_per_ms, world.max_delay_ms) = (Some(10_000), 0);
        world.run_ms(200);
        let is_refilling = |it: &usize, world: &World| world.is_link_busy(*it, seats[0]);
        world.until("it has a leader", |world| seats.iter().any(|it| is_refilling(it, world)));
        let leader = *seats.iter().find(|it| is_refilling(it, world)).unwrap();
        let began = world.now;
        world.until("it is refilled", |world| {
            world.machines[leader].is_frozen = is_leader_slow && world.now.as_millis() % 100 < 40;
            world.health(seats[0]).ready
        });
        assert!(world.now - began < Duration::from_millis(2600), "{:?}", world.now - began);
        if !is_leader_slow {
            world.run_ms(3000);
            assert_eq!(world.leader(), leader);
        }
    }
}

#[test]
fn the_replicas_can_be_patched_in_turn_while_one_is_dead() {
    for count in 4..=6 {
        let (mut world, member) = running(count, Retention::default());
        admit(&mut world, member, Policy::default());
        world.lose_power(0);
        for replica in 1..count {
            world.restart(replica, |_, _| {});
            world.until("it is ready", |world| world.health(replica).ready);
            world.say(member, &format!("after {replica}"));
        }
    }
}

#[test]
fn two_empty_disks_wait_for_a_lost_site_that_may_have_their_commits() {
    let mut survivors = Survivors::of(6, false);
    let seats = survivors.seats();
    seats[..2].iter().for_each(|victim| survivors.suffer(*victim, Mishap::EmptyDisk));
    assert!(!commits_within(&mut survivors.world, Duration::from_secs(5)));
    assert!(seats[..2].iter().all(|it| survivors.world.is_waiting_for(*it, "sequencer-")));
    let other = survivors.world.join_from_the_beginning(3, 0);
    survivors.world.members[other].position = survivors.world.members[survivors.member].position;
    survivors.take_the_site_back();
}

/// The leader is the one replica that the wiped one does not ask.
#[test]
fn what_a_wiped_disk_has_acknowledged_makes_no_majority_once_it_has_rejoined() {
    let (mut world, _) = running(5, Retention::default());
    let leader = world.leader();
    let member = world.join_from_the_beginning(2, leader);
    world.say(member, "before");
    let [wiped, slow, slower @ ..] = [1, 2, 3, 4].map(|turn| (leader + turn) % 5);
    let idle = world.replica(leader).unwrap().position();
    world.until("no write is open", |world| world.replica(leader).unwrap().position() != idle);
    world.run_ms(5);
    world.machines[slow].sync_ms = 1000;
    slower.iter().for_each(|it| world.machines[*it].sync_ms = 10_000);
    world.send(member, submission(Class::NewWork, "on two disks", &[2]));
    world.run_ms(20);
    world.cuts.extend([(leader, wiped), (wiped, leader)]);
    world.restart(wiped, |disk, _| *disk = FakeDisk::default());
    world.run_ms(2000);
    assert!(!world.is_waiting_for(wiped, "sequencer-"), "it has not rejoined");
    assert!(!world.members[member].has_read("on two disks"));
}

/// Three sites of two are 20 ms apart. Returns the member, which sends at the leader, and the leader.
pub fn in_three_sites() -> (World, usize, usize) {
    let mut world = World::new(6, Retention::default(), 0);
    (world.between_sites_ms, world.keeps_order) = (20, true);
    let leader = world.leader();
    let member = world.join_from_the_beginning(2, leader);
    world.run_ms(3000);
    (world, member, leader)
}

#[test]
fn a_far_site_knows_of_a_commit_as_soon_as_the_entry_has_reached_it() {
    let (mut world, member, leader) = in_three_sites();
    let far = [2, 3].map(|turn| world.join_from_the_beginning(3, (leader / 2 * 2 + turn) % 6));
    world.run_ms(1000);
    world.send(member, submission(Class::NewWork, "paid", &[3]));
    let took =
        world.until("it is read", |it| far.iter().all(|far| it.members[*far].has_read("paid")));
    assert!(took < Duration::from_millis(35), "{took:?}");
}

#[test]
fn one_copy_of_the_log_goes_to_each_site() {
    const BYTES: usize = 50 << 10;
    let (mut world, member, _) = in_three_sites();
    world.bytes_between_sites = 0;
    for _ in 0..100 {
        world.send(member, submission(Class::NewWork, vec![0; BYTES], &[2]));
        world.run_ms(10);
    }
    world.say(member, "last");
    assert_eq!((world.bytes_between_sites + 50 * BYTES) / (100 * BYTES), 2);
    world.whole_log();
}

#[test]
fn the_log_goes_on_at_once_when_both_relays_fall_silent_or_pass_nothing_on() {
    for is_frozen in [true, false] {
        let (mut world, member, leader) = in_three_sites();
        for relay in [0, 2, 4].into_iter().filter(|it| it / 2 != leader / 2) {
            world.machines[relay].is_frozen = is_frozen;
            world.machines[relay].max_message_bytes = Some(1000);
        }
        let began = world.now;
        world.say(member, &"paid".repeat(1000));
        assert!(world.now - began < Duration::from_millis(500), "{:?}", world.now - began);
        assert_eq!(world.leader(), leader);
    }
}

/// Bugs 980 to 983. The survivor may have committed with the lost site, and been put back.
#[test]
fn three_replicas_wait_for_a_lost_site_after_one_more_fault_and_then_lose_nothing() {
    use Mishap::{ClockStep, Pause, Restart};
    for mishap in [Pause { ms: 1500 }, ClockStep, Pause { ms: 750 }, Restart] {
        for is_silent in [false, true] {
            let mut survivors = Survivors::of(3, is_silent);
            let seats = survivors.seats();
            survivors.suffer(seats[0], mishap);
            let world = &mut survivors.world;
            world.run_ms(500);
            assert!(!commits_within(world, Duration::from_secs(10)), "{mishap:?}");
            let awaited = match mishap {
                Restart => format!("sequencer-{} to answer", survivors.lost[0]),
                _ => "another replica or a witness".to_owned(),
            };
            assert!(seats.iter().any(|it| world.is_waiting_for(*it, &awaited)), "{mishap:?}");
            world.machines[seats[0]].clock_error_s = 0;
            // Once most have started, the store is too stale to vouch for them.
            if matches!(mishap, Restart) && !is_silent {
                let other = world.join_from_the_beginning(3, 0);
                world.members[other].position = world.members[survivors.member].position;
            }
            survivors.take_the_site_back();
        }
    }
}

/// No machine is put back in so short a time.
#[test]
#[should_panic(expected = "known issue 981")]
fn three_replicas_go_on_without_a_lost_site_after_a_short_step_of_a_clock() {
    let mut survivors = Survivors::of(3, false);
    let leader = survivors.seats()[0];
    let machine = &mut survivors.world.machines[leader];
    // Only the wall clock is left ahead, by 130 ms.
    (machine.slewed_us, machine.stood_still_for) = (130_000, Duration::from_millis(130));
    survivors.world.run_ms(500);
    let has_gone_on = commits_within(&mut survivors.world, Duration::from_secs(10));
    survivors.take_the_site_back();
    assert!(has_gone_on, "known issue 981: they wait for the lost site");
}

impl Survivors {
    /// The site comes back, has a part in committing "repaid", and is lost again with every witness.
    fn repay_while_the_site_is_back(&mut self) {
        self.take_the_site_back();
        let Self { world, member, lost, .. } = self;
        world.say(*member, "repaid");
        world.run_ms(500);
        world.members.iter_mut().for_each(|it| it.is_frozen = true);
        world.store_is_away = true;
        lost.iter().for_each(|it| world.lose_power(*it));
    }

    /// Nothing may be ordered while the site is away. Whether the log has "repaid" once that is back, and governance has resumed it.
    fn is_repaid_kept(&mut self) -> bool {
        let Self { world, lost, .. } = self;
        let latecomer = world.join_from_the_beginning(2, 0);
        world.send(latecomer, submission(Class::NewWork, "later", &[2]));
        world.run_ms(5000);
        assert!(!world.members[latecomer].has_read("later"), "it went on without the site");
        lost.iter().for_each(|it| world.start(*it));
        world.store_is_away = false;
        stays_halted(world);
        world.resume_log();
        world.whole_log().contains(&"repaid".to_owned())
    }
}

/// Only one disk is old, no machine is put back, and every clock is right.
#[test]
fn a_replaced_survivor_that_still_runs_loses_no_commit_with_an_old_disk_of_the_other() {
    let (mut survivors, mut old) = (Survivors::of(3, false), Default::default());
    let [kept, moved] = survivors.seats()[..] else { panic!("two survive") };
    let world = &mut survivors.world;
    world.swap_machine(moved, &mut old);
    world.run_ms(500);
    let copy = world.machines[kept].disk.copy();
    world.start(moved);
    let witness = world.join_from_the_beginning(3, 0);
    world.members[witness].position = world.members[survivors.member].position;
    survivors.repay_while_the_site_is_back();
    let world = &mut survivors.world;
    world.lose_power(kept);
    world.swap_machine(moved, &mut old);
    world.tell_of_running(moved);
    world.restart(kept, |disk, _| *disk = copy);
    // Two of the three disks are then known to be old.
    assert!(survivors.is_repaid_kept());
}

/// The clocks of the `unaware` one go back with it.
fn with_both_survivors_put_back(unaware: usize) -> Survivors {
    let [mut survivors, mut earlier] = [(); 2].map(|()| Survivors::of(3, false));
    let seats = survivors.seats();
    survivors.repay_while_the_site_is_back();
    let (world, taken_at) = (&mut survivors.world, earlier.world.now);
    seats.iter().for_each(|it| world.lose_power(*it));
    world.run_ms(60_000);
    world.until("a whole second", |world| (world.now - taken_at).subsec_millis() == 0);
    seats.iter().for_each(|it| world.revert(*it, &mut earlier.world));
    Wakes::WithClocksBehind.after(&mut world.machines[seats[unaware]], world.now - taken_at);
    survivors
}

/// Bug 3340. The marks of the replica that is back show that two of the three are old, so they may have had later commits of their own.
#[test]
fn two_survivors_that_run_on_from_snapshots_lose_no_commit_if_the_clocks_of_one_show_it() {
    for unaware in 0..2 {
        assert!(with_both_survivors_put_back(unaware).is_repaid_kept(), "{unaware}");
    }
}

/// Leaves only the links of `hub`, so that no other replica can be elected.
fn cut_all_but(world: &mut World, hub: usize) {
    let count = world.machines.len();
    let others = || (0..count).filter(move |it| *it != hub);
    world.cuts.extend(others().flat_map(|from| others().map(move |to| (from, to))));
}

/// The leader dies and a follower restarts, which then leads without having had an entry.
/// Returns how far the log's time is from the true time. `meddle` is given the leader and that follower.
fn error_under_a_new_run(count: usize, meddle: fn(&mut World, usize, usize)) -> Duration {
    let (mut world, member) = running(count, Retention::default());
    world.run_ms(1000);
    let old = world.leader();
    let new = (old + 1) % count;
    meddle(&mut world, old, new);
    world.lose_power(old);
    world.run_ms(20);
    world.restart(new, |_, _| {});
    cut_all_but(&mut world, new);
    assert_eq!(world.leader(), new);
    let (paid, truth) = (world.paid_at(member), world.true_time());
    paid.max(truth).since(paid.min(truth))
}

#[test]
fn time_does_not_jump_when_a_new_run_leads_and_every_clock_that_it_hears_is_ahead() {
    for count in 4..=6 {
        let error = error_under_a_new_run(count, |world, old, _| {
            for replica in (0..world.machines.len()).filter(|it| *it != old) {
                world.machines[replica].clock_error_s = 600;
                world.run_ms(1000);
            }
            world.run_ms(5000);
            assert_eq!(world.leader(), old);
        });
        assert!(error < Duration::from_secs(1), "{error:?} with {count}");
    }
}

#[test]
fn time_does_not_fall_behind_when_a_new_run_leads_and_a_dead_replica_was_last_heard_late() {
    let error = error_under_a_new_run(6, |world, _, new| {
        let late = (new + 1) % 6;
        world.machines[late].late_ms = 3000;
        world.run_ms(200);
        world.lose_power(late);
        world.run_ms(2800);
    });
    assert!(error < Duration::from_millis(200), "{error:?}");
}

/// The leader has told the others that it has no doubt, and never hears their leave to stamp. So the cold start begins again.
#[test]
fn time_does_not_jump_when_a_new_run_leads_after_a_cold_start_that_made_no_entry() {
    let (mut world, member) = running(6, Retention::default());
    world.run_ms(1000);
    let old = world.leader();
    let new = (old + 1) % 6;
    (0..6).for_each(|replica| world.lose_power(replica));
    (0..6).filter(|it| *it != old).for_each(|it| world.machines[it].clock_error_s = 600);
    (0..6).for_each(|replica| world.start(replica));
    world.run_ms(200);
    cut_all_but(&mut world, old);
    assert_eq!(world.leader(), old);
    world.machines[old].is_frozen = true;
    world.cuts.clear();
    world.run_ms(30);
    world.restart(new, |_, _| {});
    cut_all_but(&mut world, new);
    world.run_ms(3000);
    assert!(world.is_waiting_for(new, &format!("sequencer-{old} to answer")));
    world.machines[old].is_frozen = false;
    world.cuts.clear();
    world.until("it has voted", |world| !world.is_waiting_for(new, "sequencer-"));
    world.run_ms(50);
    cut_all_but(&mut world, new);
    assert_eq!(world.leader(), new);
    let (paid, truth) = (world.paid_at(member), world.true_time());
    assert!(paid.max(truth).since(paid.min(truth)) < Duration::from_secs(1), "{paid} at {truth}");
}

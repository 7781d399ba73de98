//! What the log promises: time, tags, expiry, fairness, and what readers cost.

use std::time::Duration;

use futures::StreamExt;
use futures::executor::block_on;
use object_store::ObjectStore;
use stream::wire::{Request, Resumption};
use stream::{Class, DedupKey, MemberId, ONCE_WINDOW, Start, Submission, Timestamp};

use super::disk::FakeDisk;
use super::world::World;
use super::{SMALL, submission};
use crate::archive::{Job, Outcome, Session, Stretch, Task};
use crate::{ConnectionId, Retention};

const HOUR_S: i64 = 3600;

fn tagged(text: &'static str) -> Submission {
    Submission { once: Some(DedupKey([1; 16])), ..submission(Class::Completion, text, &[2]) }
}

fn rotation_of(member: MemberId) -> Submission {
    let passes = stream::RotationHashes::from([(member, stream::RotationSecret([7; 32]).hash())]);
    let policy = stream::Policy { passes, ..Default::default() };
    let mut rotation = submission(Class::Registry, "rotation", &[]);
    rotation.parts.push((MemberId::SEQUENCER, postcard::to_stdvec(&policy).unwrap().into()));
    rotation
}

fn archived_segments(world: &World) -> usize {
    block_on(world.store.list(Some(&"segments".into())).count())
}

#[test]
fn time_keeps_real_speed_across_leaders_an_hour_apart_and_clocks_that_jump() {
    let mut world = World::new(3, SMALL, 0);
    for (machine, error_s) in world.machines.iter_mut().zip([HOUR_S, -HOUR_S, 0]) {
        machine.clock_error_s = error_s;
    }
    let (member, mut leaders) = (world.join_from_the_beginning(2, 0), Vec::new());
    world.say(member, "first");
    let (began, began_at) = (world.members[member].position.offset, world.now);
    for round in 0..6 {
        let leader = world.leader();
        leaders.push(world.machines[leader].clock_error_s);
        world.machines[leader].is_frozen = true;
        world.say(member, &format!("round {round}"));
        world.machines[leader].is_frozen = false;
        if round == 3 {
            world.machines.iter_mut().for_each(|machine| machine.clock_error_s += 2 * HOUR_S);
        }
        world.run_ms(3000);
        let passed = world.members[member].position.offset.since(began).as_secs_f64();
        let real = (world.now - began_at).as_secs_f64();
        assert!((passed - real).abs() < 0.15 + real * 0.011, "{passed} s in {real} s");
    }
    assert!(leaders.contains(&HOUR_S) && leaders.contains(&-HOUR_S));
}

#[test]
fn after_a_night_without_power_time_resumes_where_all_clocks_agree_it_has_got_to() {
    let mut world = World::new(3, SMALL, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "evening");
    (0..3).for_each(|replica| world.lose_power(replica));
    world.now += Duration::from_secs(12 * 3600);
    world.machines[0].clock_error_s = HOUR_S;
    world.machines[1].clock_error_s = HOUR_S;
    (0..3).for_each(|replica| world.start(replica));
    world.say(member, "morning");
    let offset = world.members[member].position.offset;
    assert!(offset.0.abs_diff(world.true_time().0) < 100_000);
}

/// Bug 331.
#[test]
fn clocks_that_are_all_far_ahead_at_a_start_make_the_log_wait_until_one_is_set() {
    let mut world = World::new(3, SMALL, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "before");
    world.machines.iter_mut().for_each(|machine| machine.clock_error_s = 720 * HOUR_S);
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.run_ms(40_000);
    assert!(world.members[member].position.offset < world.true_time());
    assert!((0..3).any(|replica| world.is_waiting_for(replica, "clocks to be set")));
    world.machines[1].clock_error_s = 0;
    world.say(member, "after");
    assert!(world.members[member].position.offset.0.abs_diff(world.true_time().0) < 100_000);
}

#[test]
fn a_log_is_not_resumed_at_a_time_that_the_members_dispute() {
    let mut world = World::new(3, SMALL, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "before");
    world.machines.iter_mut().for_each(|machine| machine.clock_error_s = 720 * HOUR_S);
    world.restart(0, |_, _| {});
    (1..3).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    let mut lost_after = None;
    world.until("it waits", |world| {
        world.order(0, Request::Resume { lost_after });
        match world.told_operator.take() {
            Some(Resumption::Proposed { lost_after: it, .. }) => lost_after = Some(it),
            Some(Resumption::Begun { .. }) => panic!("it has been resumed a month ahead"),
            Some(Resumption::Waiting(what)) => return what.starts_with("clocks to be set"),
            _ => {}
        }
        false
    });
}

/// They would bring back bug 104 if they could choose the time.
#[test]
fn members_whose_clocks_stood_still_through_an_outage_never_hold_time_back() {
    let mut world = World::new(3, SMALL, 0);
    let members = [2, 3, 4].map(|id| world.join_from_the_beginning(id, 0));
    world.say(members[0], "evening");
    (0..3).for_each(|replica| world.lose_power(replica));
    world.run_ms(100);
    let evening = world.members[members[0]].position;
    world.now += Duration::from_secs(12 * 3600);
    world.members.iter_mut().for_each(|member| member.clock_error_s = -12 * HOUR_S);
    (0..3).for_each(|replica| world.start(replica));
    world.run_ms(10_000);
    assert!(world.members[members[0]].position.offset < evening.offset.plus(ONCE_WINDOW / 10));
    world.members[..2].iter_mut().for_each(|member| member.clock_error_s = 0);
    world.say(members[0], "morning");
    assert!(world.members[members[0]].position.offset.0.abs_diff(world.true_time().0) < 100_000);
}

/// Bug 291. The monotonic clocks stand still, and every wall clock is right on waking.
#[test]
fn nothing_is_stamped_at_the_old_time_after_the_machines_have_been_suspended() {
    for (slept_s, is_one_away) in [(25, false), (25, true), (HOUR_S, false), (48 * HOUR_S, true)] {
        let mut world = World::new(3, SMALL, 0);
        let member = world.join_from_the_beginning(2, 0);
        world.say(member, "before");
        if is_one_away {
            let follower = (world.leader() + 1) % 3;
            world.lose_power(follower);
            world.run_ms(300);
        }
        world.machines.iter_mut().for_each(|machine| machine.clock_error_s = slept_s);
        world.members[member].clock_error_s = slept_s;
        let woke_at = world.true_time().plus(Duration::from_secs(slept_s as u64));
        world.say(member, "after");
        let stamped_at = world.members[member].read.last().unwrap().timestamp;
        assert!(woke_at.since(stamped_at) < Duration::from_millis(10), "{slept_s} {is_one_away}");
        assert!(stamped_at.since(woke_at) < Duration::from_secs(5));
    }
}

/// Bug 161. The member's machine wakes with a clock that has stood still too, and is set a little later.
#[test]
fn lost_time_is_made_up_once_the_members_that_denied_it_have_set_their_clocks() {
    let mut world = World::new(3, SMALL, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "before");
    world.machines.iter_mut().for_each(|machine| machine.clock_error_s = HOUR_S);
    world.say(member, "denied");
    world.run_ms(20_000);
    assert!(world.members[member].position.offset < world.true_time().plus(ONCE_WINDOW));
    world.members[member].clock_error_s = HOUR_S;
    world.run_ms(1500);
    let stamped_at = world.paid_at(member);
    assert!(world.true_time().plus(Duration::from_secs(3599)) < stamped_at);
}

/// A denial is not replicated. The members give it to each new leader.
#[test]
fn wrong_clocks_that_the_members_have_denied_move_no_time_after_an_election() {
    let mut world = World::new(3, SMALL, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "before");
    world.machines.iter_mut().for_each(|machine| machine.clock_error_s = HOUR_S);
    world.say(member, "denied");
    for round in 0..3 {
        let leader = world.leader();
        world.machines[leader].is_cut_off = true;
        world.run_ms(5000);
        world.machines[leader].is_cut_off = false;
        world.say(member, &format!("after election {round}"));
        assert_ne!(world.leader(), leader);
        assert!(world.members[member].position.offset < world.true_time().plus(ONCE_WINDOW));
    }
}

/// Bug 162. It wakes on the connection that it had, and so does not dial.
#[test]
fn nothing_is_stamped_at_the_old_time_for_a_member_that_wakes_later_than_the_sequencers() {
    for later_ms in (2400..3400).step_by(100) {
        let mut world = World::new(3, SMALL, 0);
        let member = world.join_from_the_beginning(2, 0);
        world.say(member, "before");
        world.machines.iter_mut().for_each(|machine| machine.clock_error_s = HOUR_S);
        (world.members[member].is_frozen, world.members[member].clock_error_s) = (true, HOUR_S);
        world.run_ms(later_ms);
        world.members[member].is_frozen = false;
        let woke_at = world.true_time().plus(Duration::from_secs(3600));
        assert!(woke_at.since(world.paid_at(member)) < Duration::from_millis(10), "{later_ms}");
    }
}

#[test]
fn clocks_that_step_move_no_time_while_one_replicas_or_for_a_long_step_the_members_do_not() {
    for (errors_s, most_ms) in [([25, 0, 0], 50), ([25, 25, 0], 1500), ([720 * HOUR_S; 3], 3000)] {
        let mut world = World::new(3, SMALL, 0);
        let member = world.join_from_the_beginning(2, 0);
        world.say(member, "before");
        let (leader, stepped_at) = (world.leader(), world.true_time());
        (0..3).for_each(|it| world.machines[(leader + it) % 3].clock_error_s = errors_s[it]);
        world.say(member, "after");
        let took = world.members[member].position.offset.since(stepped_at);
        assert!(took < Duration::from_millis(most_ms), "{errors_s:?}: {took:?}");
    }
}

#[test]
fn an_idle_reader_hears_the_time_at_least_every_100_ms() {
    let mut world = World::new(3, Retention::default(), 0);
    let member = world.join_from_the_beginning(2, 1);
    world.say(member, "hello");
    for _ in 0..50 {
        let before = world.members[member].position;
        let wait = world.until("a heartbeat", |world| world.members[member].position != before);
        assert!(wait <= Duration::from_millis(100), "{wait:?}");
    }
}

#[test]
fn what_expires_on_its_way_to_the_leader_is_never_sequenced() {
    let mut world = World::new(3, SMALL, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "first");
    let leader = world.leader();
    let expires_at = world.true_time().plus(Duration::from_millis(50));
    world.machines[leader].is_frozen = true;
    world.send(member, Submission { expires_at, ..submission(Class::NewWork, "late", &[2]) });
    world.run_ms(100);
    world.machines[leader].is_frozen = false;
    world.say(member, "last");
    assert_eq!(world.members[member].texts(), ["founding", "first", "last"]);
}

#[test]
fn a_tag_holds_for_its_sender_and_window_even_under_leaders_that_have_it_from_a_snapshot() {
    let mut world = World::new(3, SMALL, 0);
    let [reader, mediator, twin] = [2, 1, 1].map(|id| world.join_from_the_beginning(id, 0));
    world.say(reader, "ready");
    world.send(mediator, tagged("first"));
    world.send(twin, tagged("first"));
    world.send(reader, tagged("another sender's"));
    world.run_ms(500);
    (0..8).for_each(|n| world.say(reader, &format!("{n} {}", "x".repeat(4 << 10))));
    for replica in 0..3 {
        world.restart(replica, |disk, _| *disk = FakeDisk::default());
        world.all_ready();
    }
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.send(twin, tagged("within the window"));
    world.until("it is settled", |world| world.members[twin].outbox.is_empty());
    world.run_ms(ONCE_WINDOW.as_millis() as u64);
    world.send(twin, tagged("after the window"));
    world.until("it is read", |world| world.members[reader].has_read("after the window"));
    let mut texts = world.members[reader].texts();
    texts.retain(|text| !text.ends_with('x'));
    texts.sort();
    assert_eq!(texts, ["after the window", "another sender's", "first", "founding", "ready"]);
}

#[test]
fn a_flood_of_either_class_delays_no_other_member_by_more_than_a_few_entries() {
    for class in [Class::NewWork, Class::Completion] {
        let mut world = World::new(3, Retention::default(), 0);
        world.machines.iter_mut().for_each(|machine| machine.sync_ms = 20);
        let honest = world.join_from_the_beginning(2, 0);
        let flooders: Vec<_> = (10..30).map(|id| world.join_from_the_beginning(id, 0)).collect();
        world.say(honest, "ready");
        let junk = submission(class, vec![0; 16 << 10], &[9]);
        for (text, class) in [("trade", Class::NewWork), ("vote", Class::Completion)] {
            for flooder in &flooders {
                while world.members[*flooder].outbox.send(junk.clone()).is_ok() {}
            }
            world.run_ms(100);
            world.send(honest, submission(class, text, &[2]));
            // In order of arrival, it would wait a quarter of a second for 20 MB.
            let wait = world.until(text, |world| world.members[honest].has_read(text));
            assert!(wait < Duration::from_millis(80), "{wait:?}");
        }
        assert!(flooders.iter().all(|flooder| !world.members[*flooder].outbox.is_empty()));
    }
}

#[test]
fn finishes_overtake_the_starts_that_were_waiting() {
    let mut world = World::new(3, Retention::default(), 0);
    let [starter, finisher] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.say(starter, "ready");
    world.run_ms(500);
    world.send(starter, submission(Class::NewWork, "trade", &[2]));
    world.send(finisher, submission(Class::Completion, "a much, much longer vote", &[2]));
    world.say(starter, "end");
    assert_eq!(world.members[starter].texts()[2..4], ["a much, much longer vote", "trade"]);
}

#[test]
fn a_frozen_reader_is_sent_a_bounded_amount_and_later_gets_the_rest() {
    let mut world = World::new(3, SMALL, 0);
    let [active, frozen] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.say(frozen, "ready");
    world.members[frozen].is_frozen = true;
    (0..60).for_each(|n| world.say(active, &format!("{n} {}", "x".repeat(100 << 10))));
    assert!(world.members[frozen].unread_weight() < 2 << 20);
    world.members[frozen].is_frozen = false;
    world.say(frozen, "end");
    assert!(world.members[frozen].texts()[..62] == world.members[active].texts()[..62]);
}

#[test]
fn a_member_that_stays_down_fills_no_disk_and_loses_nothing() {
    let mut world = World::new(3, SMALL, 0);
    let active = world.join_from_the_beginning(2, 0);
    let mut peaks = Vec::new();
    for second in 0..45 {
        world.say(active, &format!("{second} {}", "x".repeat(8 << 10)));
        let position = world.members[active].position;
        world.members[active].outbox.backed_up(position.offset);
        world.run_ms(1000);
        peaks.push(world.machines.iter().map(|machine| machine.disk.bytes()).max().unwrap());
    }
    assert!(peaks[44] < peaks[14] * 5 / 4, "{peaks:?}");

    let kept = archived_segments(&world);
    let returned = world.join_from_the_beginning(3, 0);
    world.say(returned, "back");
    assert!(world.members[returned].texts()[..46] == world.members[active].texts()[..46]);
    let position = world.members[returned].position;
    world.members[returned].outbox.backed_up(position.offset);
    world.until("the archive shrinks", |world| archived_segments(world) < kept / 4);
}

#[test]
fn one_read_of_the_archive_covers_many_segments_but_only_a_few_megabytes() {
    let mut world = World::new(3, SMALL, 0);
    let active = world.join_from_the_beginning(2, 0);
    for _ in 0..20 {
        world.send(active, submission(Class::NewWork, vec![0; 400 << 10], &[2]));
        world.say(active, &format!("at {:?}", world.now));
    }
    world.until("all is archived", |world| archived_segments(world) >= 20);
    let (connection, member, from) = (ConnectionId(0), MemberId(2), Timestamp::ZERO);
    let task = Task::Read { connection, member, from };
    let job = Job { local: Default::default(), task };
    let read = block_on(
        Session::new(super::world::LEDGER, 0, super::world::KEY).perform(&world.store, &job),
    );
    let Outcome::Read(_, Ok(Stretch::Batches(batches))) = read else { panic!("it is all there") };
    let deliveries: Vec<_> = batches.into_iter().flat_map(|batch| batch.deliveries).collect();
    // The founding entry comes first, and is not in the archive.
    assert!(world.members[active].read[1..].starts_with(&deliveries));
    assert_eq!(deliveries.iter().filter(|it| it.common.len() == 400 << 10).count(), 10);
}

#[test]
fn a_recent_reader_gets_the_whole_registry_and_only_the_recent_past() {
    let mut world = World::new(3, Retention { archive_ms: 3000, ..SMALL }, 0);
    let [governance, member] = [0, 2].map(|id| world.join_from_the_beginning(id, 0));
    let everyone: Vec<_> = (1..100).collect();
    let bulky = "registry ".repeat(1000);
    world.send(member, submission(Class::NewWork, "old", &[1]));
    world.send(governance, submission(Class::Registry, bulky.clone(), &everyone));
    world.run_ms(20_000);
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.run_ms(3000);
    world.send(member, submission(Class::NewWork, "recent", &[1]));
    (0..8).for_each(|n| world.say(member, &format!("{n} {}", "x".repeat(4 << 10))));
    let mediator = world.join(1, Start::Recent(Duration::from_secs(2)), 1);
    world.until("it catches up", |world| world.members[mediator].has_read("recent"));
    assert!(world.members[mediator].texts() == ["founding", &bulky, "recent"]);
}

#[test]
fn only_a_replica_that_has_caught_up_turns_a_node_away_for_good() {
    let mut world = World::new(4, Retention::default(), 0);
    let member = world.join_from_the_beginning(2, 0);
    let [old, new] = [1, 2].map(|byte| base::Fingerprint([byte; 32]));
    let pin = |world: &mut World, pin| {
        let pins = [(MemberId(2), [Default::default()].into()), (MemberId(3), [pin].into())];
        let governor = (MemberId::GOVERNANCE, [Default::default()].into());
        let certificates = pins.into_iter().chain([governor]).collect();
        world.members[member].read.clear();
        super::old_disks::admit(
            world,
            member,
            stream::Policy { certificates, ..Default::default() },
        );
        world.run_ms(500);
    };
    pin(&mut world, old);
    let behind = (world.leader() + 1) % 4;
    world.machines[behind].is_cut_off = true;
    pin(&mut world, new);
    let [current, outdated] = [new, old].map(|certificate| {
        let node = world.join_from_the_beginning(3, behind);
        (world.members[node].certificate, world.members[node].is_frozen) = (certificate, true);
        node
    });
    world.members[current].is_frozen = false;
    world.say(current, "with the new certificate");
    world.members[outdated].is_frozen = false;
    world.until("the old one is refused", |it| it.members[outdated].broken.is_some());
    assert_eq!(world.members[outdated].broken, Some(stream::StreamError::NotPinned));
}

#[test]
fn a_member_reads_every_change_to_the_registry_in_its_place_among_its_own_envelopes() {
    for retention in [SMALL, Retention { segment_bytes: 1 << 20, ..SMALL }] {
        let mut world = World::new(3, retention, 0);
        let [governance, member] = [0, 2].map(|id| world.join_from_the_beginning(id, 0));
        let mut expected = vec!["founding".to_owned()];
        for number in 0..30 {
            let (note, change) = (format!("note {number}"), format!("change {number}"));
            world.send(member, submission(Class::NewWork, vec![0; 2 << 10], &[3]));
            world.send(member, submission(Class::NewWork, note.clone(), &[2, 77]));
            world.until("it is read", |world| world.members[member].has_read(&note));
            world.send(governance, submission(Class::Registry, change.clone(), &[]));
            world.until("it is read", |world| world.members[member].has_read(&change));
            expected.extend([note, change]);
        }
        world.run_ms(2000);
        let newcomer = world.join_from_the_beginning(77, 1);
        world.until("it catches up", |world| world.members[newcomer].has_read("change 29"));
        assert_eq!(world.members[newcomer].texts(), expected);
    }
}

#[test]
fn a_promise_of_backups_that_was_made_before_a_rotation_lets_nothing_be_pruned_after_it() {
    let mut world = World::new(3, Retention { archive_ms: 5000, ..SMALL }, 0);
    let [governance, thief] = [0, 2].map(|id| world.join_from_the_beginning(id, 0));
    (0..20).for_each(|_| world.send(thief, submission(Class::NewWork, vec![0; 4 << 10], &[2])));
    world.until("some is archived", |world| archived_segments(world) >= 3);
    let position = world.members[thief].position;
    world.members[thief].outbox.backed_up(position.offset);
    world.run_ms(200);

    world.members[thief].is_frozen = true;
    world.send(governance, rotation_of(MemberId(2)));
    world.run_ms(10_000);
    assert_eq!(block_on(world.store.list(Some(&"pruned".into())).count()), 0);
}

#[test]
fn a_large_common_part_for_many_is_archived_once_and_read_by_each() {
    let mut world = World::new(3, SMALL, 0);
    let sender = world.join_from_the_beginning(2, 0);
    let (bulky, everyone) = ("x".repeat(100 << 10), (2..200).collect::<Vec<_>>());
    world.send(sender, submission(Class::NewWork, bulky.clone(), &everyone));
    world.run_ms(2000);
    let objects = block_on(world.store.list(None).map(Result::unwrap).collect::<Vec<_>>());
    let of_the_log = objects.iter().filter(|it| !it.location.prefix_matches(&"reserve".into()));
    assert!((100 << 10..200 << 10).contains(&of_the_log.map(|it| it.size).sum::<u64>()));
    let reader = world.join_from_the_beginning(150, 0);
    world.until("it is read", |world| world.members[reader].has_read(&bulky));
}

#[test]
fn when_a_round_is_long_new_work_does_not_wait_for_earlier_rounds_to_end() {
    const SYNC_MS: u64 = 60;
    let mut world = World::new(3, SMALL, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "first");
    world.machines.iter_mut().for_each(|machine| machine.sync_ms = SYNC_MS);
    for number in 0..200 {
        world.send(member, submission(Class::Completion, number.to_string(), &[2]));
        world.run_ms(1);
    }
    world.until("all are read", |world| world.members[member].has_read("199"));
    let stamped: Vec<_> = world.members[member].read[1..].iter().map(|it| it.timestamp).collect();
    let longest = stamped.windows(2).map(|pair| pair[1].since(pair[0])).max().unwrap();
    assert!(longest < Duration::from_millis(SYNC_MS / 3), "nothing was stamped for {longest:?}");
}

#[test]
fn a_member_that_has_flapped_dials_again_at_once_when_its_keys_change() {
    let mut world = World::new(3, SMALL, 0);
    // This clock draws the longest pause.
    world.now += Duration::from_micros(999);
    let member = world.join_from_the_beginning(2, 0);
    for round in 0..4 {
        (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
        world.say(member, &format!("after restart {round}"));
    }
    let governance = world.join_from_the_beginning(0, 0);
    world.send(governance, rotation_of(MemberId(2)));
    world.until("it is hung up on", |world| !world.members[member].outbox.route().is_open());
    // It lacks the new keys, which it finds out by dialling twice.
    let took = world.until("it is refused", |world| world.members[member].broken.is_some());
    assert!(took < Duration::from_millis(500), "{took:?}");
}

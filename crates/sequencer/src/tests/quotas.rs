//! A member that sends without end, and one that never reports a backup.

use std::time::Duration;

use stream::{
    AdmissionError, Class, MemberId, MemberPolicy, Policy, Quota, Submission, Timestamp, Work,
};

use super::archive::{alarm, pruned_through, trade};
use super::world::World;
use super::{SMALL, submission};
use crate::Retention;

const BYTES_PER_S: u64 = 10_000;
const BURST_BYTES: u64 = 200_000;
const JUNK_BYTES: usize = 2_000;

/// Members 2 to 4 are all there are, and member 3 has these terms. Returns their sender.
fn send_terms(world: &mut World, terms: MemberPolicy) -> usize {
    let mut policy = Policy::default();
    policy.terms.extend([2, 4].map(|id| (MemberId(id), MemberPolicy::default())));
    policy.terms.insert(MemberId(3), terms);
    let mut change = submission(Class::Registry, "terms", &[]);
    change.parts.push((MemberId::SEQUENCER, postcard::to_stdvec(&policy).unwrap().into()));
    let governance = world.join(0, stream::Start::Recent(Duration::ZERO), 0);
    world.send(governance, change);
    governance
}

fn has_left() -> MemberPolicy {
    MemberPolicy { is_archive_released: true, is_suspended: true, ..MemberPolicy::default() }
}

pub fn govern(world: &mut World, terms: MemberPolicy) {
    let governance = send_terms(world, terms);
    world.until("the terms are in the log", |world| world.members[governance].outbox.is_empty());
    world.members[governance].is_frozen = true;
}

#[test]
fn a_cold_start_waits_for_an_absent_member_unless_it_has_left() {
    for (is_suspended, is_archive_released) in [(true, true), (true, false), (false, true)] {
        let mut world = World::new(3, Retention::default(), 0);
        govern(
            &mut world,
            MemberPolicy { is_suspended, is_archive_released, ..Default::default() },
        );
        let [member, _] = [2, 4].map(|id| world.join_from_the_beginning(id, 0));
        world.store_is_away = true;
        world.say(member, "paid");
        world.run_ms(5000);
        (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
        world.run_ms(5000);
        assert_eq!(world.health(0).ready, is_suspended && is_archive_released);
    }
}

pub fn with_a_small_quota() -> World {
    let mut world = World::new(3, SMALL, 0);
    let quota = Quota::new(BYTES_PER_S, BURST_BYTES).plus_overdraft();
    govern(&mut world, MemberPolicy { quota, ..MemberPolicy::default() });
    world
}

/// Bug 425. Its quota is less than the least that it may read again, which is 16 MiB and 1 MiB a second.
#[test]
fn a_member_cannot_have_its_stream_sent_again_without_end() {
    const MIB: usize = 1 << 20;
    let mut world = World::new(3, Retention::default(), 0);
    govern(&mut world, MemberPolicy { quota: Quota::new(1, 10_000), ..MemberPolicy::default() });
    let [sender, live, twin] = [2, 3, 3].map(|id| world.join_from_the_beginning(id, 0));
    (0..32).for_each(|_| world.send(sender, submission(Class::NewWork, vec![0; MIB / 4], &[3])));
    let say = |world: &mut World, text: &'static str| {
        world.send(sender, submission(Class::NewWork, text, &[3]));
        world.until("its nodes have it", |it| {
            [live, twin].iter().all(|at| it.members[*at].has_read(text))
        })
    };
    say(&mut world, "all of it");

    let began = world.now;
    let again = Vec::from_iter((0..10).map(|_| {
        let reader = world.join_from_the_beginning(3, 0);
        world.members[reader].cannot_scout = true;
        reader
    }));
    world.run_ms(3000);
    let read = again.iter().flat_map(|it| &world.members[*it].read);
    let bytes: usize = read.map(|it| it.common.len()).sum();
    // Each of the three replicas counts for itself, but only one or two have been asked.
    let sources =
        std::collections::BTreeSet::from_iter(again.iter().map(|it| world.source_of(*it)));
    let allowed = sources.len() * (16 + 8 + (world.now - began).as_secs() as usize + 2) * MIB;
    assert!(bytes <= allowed && allowed < 80 * MIB, "it has been sent {bytes} bytes, of {allowed}");

    assert!(say(&mut world, "news") < Duration::from_millis(100), "its live nodes were held back");
    world.run_ms(70_000);
    assert!(again.iter().all(|it| world.members[*it].has_read("news")), "a restore is stranded");
}

fn flood(world: &mut World, member: usize, junk: &Submission) {
    (0..500).for_each(|_| world.send(member, junk.clone()));
}

#[test]
fn a_member_that_waits_for_its_own_quota_is_not_marked_as_overloaded() {
    let mut world = with_a_small_quota();
    let [member, reader] = [3, 2].map(|id| world.join_from_the_beginning(id, 0));
    flood(&mut world, member, &submission(Class::NewWork, vec![0; JUNK_BYTES], &[2]));
    world.run_ms(6_000);
    assert!(!world.members[member].outbox.is_empty());
    assert!(world.members[reader].read.iter().all(|it| it.sender != MemberId::SEQUENCER));
}

#[test]
fn a_member_keeps_to_its_quota_whatever_it_calls_its_bytes_and_whoever_leads() {
    for (class, recipient) in [(Class::NewWork, 2), (Class::Completion, 2), (Class::Completion, 1)]
    {
        let mut world = with_a_small_quota();
        let [hostile, reader] = [3, recipient].map(|id| world.join_from_the_beginning(id, 0));
        let began = world.now;
        flood(&mut world, hostile, &submission(class, vec![0; JUNK_BYTES], &[recipient]));
        // Long enough for the burst to have left the replicas' disks.
        world.run_ms(14_000);
        assert!(alarm(&mut world, "QUOTA_LOW").unwrap().ends_with("by member-3"));
        (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
        world.run_ms(4_000);

        let junk = world.members[reader].read.iter().filter(|it| it.sender == MemberId(3));
        let bytes = (junk.count() * JUNK_BYTES) as u64;
        let allowed = BURST_BYTES + BYTES_PER_S * (world.now - began).as_secs();
        assert!(bytes <= allowed + BYTES_PER_S, "{bytes} bytes of {class:?}, of {allowed}");
        assert!(bytes >= allowed * 9 / 10, "only {bytes} bytes of {class:?}, of {allowed}");
    }
}

#[test]
fn a_quota_stays_used_up_after_a_restart_even_if_what_used_it_has_left_the_disks() {
    let mut world = with_a_small_quota();
    let [active, member] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    // From here on, a discard has no reason to write the base again.
    trade(&mut world, active, 15);
    let large = vec![0; (BURST_BYTES + 60 * BYTES_PER_S) as usize];
    world.send(member, submission(Class::NewWork, large, &[3]));
    trade(&mut world, active, 15);
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.all_ready();
    world.send(member, submission(Class::NewWork, "beyond the quota", &[3]));
    trade(&mut world, active, 3);
    assert!(!world.members[member].has_read("beyond the quota"));
    world.run_ms(45_000);
    assert!(world.members[member].has_read("beyond the quota"));
}

#[test]
fn a_member_that_is_over_its_quota_is_told_how_long_and_still_votes_on_every_request() {
    let mut world = with_a_small_quota();
    let [mediator, submitter, voter] = [1, 2, 3].map(|id| world.join_from_the_beginning(id, 0));
    let large =
        submission(Class::NewWork, vec![0; (BURST_BYTES + 50 * BYTES_PER_S) as usize], &[3]);
    world.send(voter, large.clone());
    world.until("it has settled", |world| world.members[voter].outbox.is_empty());
    let answer = world.members[voter].outbox.admit(world.now, &large, Work::New);
    assert!(
        matches!(answer, Err(AdmissionError::OverQuota(wait)) if (49..=50).contains(&wait.as_secs()))
    );

    for _ in 0..400 {
        world.send(submitter, submission(Class::NewWork, "request", &[1, 3]));
    }
    world.until("the requests have settled", |world| world.members[submitter].outbox.is_empty());
    // Both replicas vote, and one of them does again after a restart.
    for _ in 0..3 * 400 {
        world.send(voter, submission(Class::Completion, vec![0; 72], &[1]));
    }
    world.run_ms(500);
    let votes = world.members[mediator].read.iter().filter(|it| it.sender == MemberId(3));
    assert_eq!(votes.count(), 3 * 400);
}

#[test]
fn nothing_is_sequenced_for_somebody_who_is_no_member() {
    let mut world = with_a_small_quota();
    let member = world.join_from_the_beginning(2, 0);
    world.send(member, submission(Class::NewWork, "for a stranger", &[2, 5]));
    world.send(member, submission(Class::NewWork, "for the sequencer", &[2, u16::MAX]));
    trade(&mut world, member, 3);
    assert!(!world.members[member].texts().iter().any(|text| text.starts_with("for")));
    assert!(pruned_through(&world) > Timestamp::ZERO);
}

#[test]
fn a_member_that_holds_up_pruning_is_named_and_once_released_is_told_what_it_has_lost() {
    let mut world = with_a_small_quota();
    let active = world.join_from_the_beginning(2, 0);
    world.say(active, "unread");
    let sent_at = world.members[active].read.last().unwrap().timestamp;
    trade(&mut world, active, 18);
    assert!(alarm(&mut world, "PRUNING_HELD").unwrap().ends_with("by member-3"));
    assert!(pruned_through(&world) < sent_at);

    govern(&mut world, has_left());
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    trade(&mut world, active, 4);
    assert!(pruned_through(&world) > sent_at);
    assert_eq!(alarm(&mut world, "PRUNING_HELD"), None);
    let released = world.join_from_the_beginning(3, 0);
    world.members[released].may_lose = true;
    world.until("it is told", |world| world.members[released].lost_through == Some(sent_at));
    assert!(world.members[released].position.offset < sent_at);

    govern(&mut world, MemberPolicy::default());
    world.say(active, "kept");
    let sent_at = world.members[active].read.last().unwrap().timestamp;
    trade(&mut world, active, 4);
    assert!(pruned_through(&world) < sent_at);
}

/// It stays within its quota, which takes no account of what the object store accepts.
#[test]
fn a_member_that_writes_to_itself_faster_than_the_store_accepts_has_no_others_work_refused() {
    let mut world = World::new(3, Retention { backlog_bytes: 512 << 10, ..SMALL }, 0);
    let [flooder, other] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.say(flooder, "ready");
    world.all_ready();
    let leader = world.leader();
    world.slow_uploader = Some(leader);
    for _ in 0..200 {
        let _ =
            world.members[flooder].outbox.send(submission(Class::NewWork, vec![0; 64 << 10], &[2]));
        world.run_ms(20);
        let sent = world.members[other].outbox.send(submission(Class::NewWork, "trade", &[3]));
        let alarms = world.health(leader).alarms;
        assert!(sent.is_ok(), "{sent:?}, with the alarms {alarms:?}");
    }
    assert!(alarm(&mut world, "ARCHIVE_FAILING").unwrap().ends_with("from member-2"));
}

#[test]
fn nor_in_another_lane_and_it_goes_on_once_the_store_has_caught_up() {
    for class in [Class::NewWork, Class::Completion, Class::Urgent] {
        let mut world = World::new(3, Retention { backlog_bytes: 2 << 20, ..SMALL }, 0);
        let [flooder, other] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
        world.say(flooder, "ready");
        world.all_ready();
        world.slow_uploader = Some(world.leader());
        (0..100).for_each(|_| world.send(flooder, submission(class, vec![0; 64 << 10], &[2])));
        world.run_ms(2_000);
        assert!(alarm(&mut world, "ARCHIVE_FAILING").unwrap().ends_with("from member-2"));
        world.say(other, "trade");
        assert!(!world.members[flooder].outbox.is_empty(), "{class:?}");
        if class == Class::NewWork {
            world.send(flooder, submission(Class::Urgent, "cancellation", &[2]));
            world
                .until("it has cancelled", |world| world.members[flooder].has_read("cancellation"));
        }
        world.slow_uploader = None;
        let leader = world.leader();
        world.restart(leader, |_, _| {});
        world.until("the flood is over", |world| world.members[flooder].outbox.is_empty());
    }
}

/// Or an issuer would go on honouring a mandate that its grantor's node had revoked.
#[test]
fn an_urgent_submission_that_is_over_its_share_of_the_backlog_waits_and_is_not_passed_over() {
    let mut world = World::new(3, Retention { backlog_bytes: 2 << 20, ..SMALL }, 0);
    let [grantor, issuer] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.say(grantor, "ready");
    world.all_ready();
    let leader = world.leader();
    world.slow_uploader = Some(leader);
    (0..40)
        .for_each(|_| world.send(grantor, submission(Class::Completion, vec![0; 64 << 10], &[2])));
    world.run_ms(2_000);
    let mut revocation = submission(Class::Urgent, "revocation", &[2, 3]);
    revocation.parts[0].1 = vec![0; 128 << 10].into();
    world.send(grantor, revocation);
    world.run_ms(200);
    assert!(!world.members[issuer].has_read("revocation"));
    world.slow_uploader = None;
    world.restart(leader, |_, _| {});
    world.until("the issuer is told", |world| world.members[issuer].has_read("revocation"));
}

/// Bug 392.
#[test]
fn work_that_has_waited_for_a_quota_is_no_overload_once_that_is_raised() {
    let mut world = with_a_small_quota();
    let [member, reader] = [3, 2].map(|id| world.join_from_the_beginning(id, 0));
    flood(&mut world, member, &submission(Class::NewWork, vec![0; JUNK_BYTES], &[2]));
    world.run_ms(3_000);
    let governance = send_terms(&mut world, MemberPolicy::default());
    for _ in 0..1_000 {
        world.run_ms(1);
        let barrier = submission(Class::NewWork, "barrier", &[3]);
        let outbox = &mut world.members[member].outbox;
        assert!(!outbox.congestion().is_own);
        outbox.send(barrier).unwrap();
    }
    assert!(world.members[governance].outbox.is_empty());
    assert!(world.members[member].has_read("barrier"));
    assert!(world.members[reader].read.iter().all(|it| it.sender != MemberId::SEQUENCER));
}

/// Bug 4043.
#[test]
fn a_released_member_that_cannot_write_loses_nothing_until_half_of_the_spare_room_is_taken() {
    for (bytes, is_kept) in [(1 << 10, true), (40 << 10, false)] {
        let retention = crate::Retention { spare_bytes: 64 << 10, ..super::SMALL };
        let mut world = World::new(3, retention, 0);
        govern(&mut world, has_left());
        let active = world.join_from_the_beginning(2, 0);
        world.say(active, "unread");
        let sent_at = world.members[active].position.offset;
        world.send(active, submission(Class::NewWork, vec![b'x'; bytes], &[3]));
        trade(&mut world, active, 25);
        (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
        trade(&mut world, active, 4);
        assert!(pruned_through(&world) > sent_at);

        let released = world.join_from_the_beginning(3, 0);
        world.members[released].may_lose = true;
        world.until("it has its answer", |world| {
            let member = &world.members[released];
            member.lost_through.is_some() || member.has_read("unread")
        });
        assert_eq!(world.members[released].has_read("unread"), is_kept);
    }
}

/// Bug 4495. Earlier formats could release a member that went on trading.
#[test]
fn a_release_strands_no_member_that_is_not_suspended() {
    let retention = crate::Retention { spare_bytes: 64 << 10, ..super::SMALL };
    let mut world = World::new(3, retention, 0);
    govern(&mut world, MemberPolicy { is_suspended: false, ..has_left() });
    let active = world.join_from_the_beginning(2, 0);
    world.say(active, "unread");
    world.send(active, submission(Class::NewWork, vec![b'x'; 40 << 10], &[3]));
    trade(&mut world, active, 25);
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    trade(&mut world, active, 4);

    let released = world.join_from_the_beginning(3, 0);
    world.until("it has read what it had missed", |it| it.members[released].has_read("unread"));
}

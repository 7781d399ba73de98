//! A leader whose log is heavy leaves its readers and the archive to followers, while they can serve.

use stream::Class;

use super::submission;
use super::world::World;
use crate::Retention;

/// In each millisecond. The first is about 12,000 trades a second.
const HEAVY: usize = 40_000;
const LIGHT: usize = 100;

/// Members 2 to 4 each have one of the replicas as their home. Returns the leader too.
fn three_sites() -> (World, usize) {
    let retention = Retention {
        segment_bytes: 1 << 20,
        local_bytes: 16 << 20,
        spare_bytes: 0,
        archive_ms: 0,
        segment_ms: 30_000,
        ..Retention::default()
    };
    let mut world = World::new(3, retention, 0);
    (0..3).for_each(|home| world.join_at_home(2 + home as u16, home));
    world.all_ready();
    world.until("all are at home", |world| sources(world) == [0, 1, 2]);
    let leader = world.leader();
    (world, leader)
}

fn sources(world: &World) -> [usize; 3] {
    [0, 1, 2].map(|member| world.source_of(member).unwrap())
}

/// Returns which replicas uploaded meanwhile.
fn carry(world: &mut World, span_ms: usize, bytes: usize) -> Vec<usize> {
    world.uploaders.clear();
    for sender in (0..3).cycle().take(span_ms) {
        let submission = submission(Class::Completion, vec![0; bytes], &[2 + sender as u16]);
        world.members[sender].outbox.send(submission).unwrap();
        world.run_ms(1);
        let member = &mut world.members[sender];
        member.read.clear();
        member.outbox.backed_up(member.position.offset);
    }
    Vec::from_iter(world.uploaders.clone())
}

#[test]
fn a_leader_has_no_readers_and_uploads_nothing_until_its_log_is_light_again() {
    let (mut world, leader) = three_sites();
    assert_eq!(carry(&mut world, 1000, HEAVY / 8), [leader]);
    assert_eq!(sources(&world), [0, 1, 2]);

    carry(&mut world, 1000, HEAVY);
    // Long enough for the reader to look at its home again.
    for _ in 0..12 {
        assert!(matches!(carry(&mut world, 500, HEAVY)[..], [uploader] if uploader != leader));
        assert!(!sources(&world).contains(&leader));
    }

    carry(&mut world, 12_000, LIGHT);
    assert_eq!(carry(&mut world, 1000, HEAVY / 8), [leader]);
    assert_eq!((world.leader(), sources(&world)), (leader, [0, 1, 2]));
}

#[test]
fn a_leader_keeps_a_reader_that_reaches_no_follower_and_takes_back_uploads_that_do_not_end() {
    let (mut world, leader) = three_sites();
    world.members[leader].cannot_scout = true;
    carry(&mut world, 1000, HEAVY);
    world.slow_uploader = carry(&mut world, 500, HEAVY).pop();
    assert_ne!(world.slow_uploader, Some(leader));
    assert!(carry(&mut world, 2500, HEAVY).contains(&leader));
    assert_eq!(carry(&mut world, 500, HEAVY), [leader]);
    assert_eq!(world.source_of(leader), Some(leader));
}

//! What the leader makes of a member that has two replicas.

use std::time::Duration;

use stream::wire::Role;
use stream::{Class, MemberId};

use super::submission;
use super::world::World;
use crate::Retention;

const TWINS: [usize; 2] = [0, 1];
const SENDER: usize = 2;

fn world() -> World {
    let mut world = World::new(3, Retention::default(), 0);
    [2, 2, 3].into_iter().for_each(|id| _ = world.join_from_the_beginning(id, 0));
    world.run_ms(3000);
    world
}

fn roles(world: &World) -> [Role; 2] {
    TWINS.map(|twin| world.members[twin].outbox.congestion().role)
}

fn primary(world: &World) -> usize {
    match roles(world).map(|it| it == Role::Primary) {
        [first, second] if first != second => second.into(),
        _ => panic!("{:?}", roles(world)),
    }
}

/// The twins are sent so many envelopes in each millisecond.
fn run(world: &mut World, span_ms: u64, per_ms: usize) {
    for _ in 0..span_ms {
        for _ in 0..per_ms {
            let work = submission(Class::NewWork, "work".to_owned(), &[2, 3]);
            world.members[SENDER].outbox.send(work).unwrap();
        }
        world.run_ms(1);
    }
}

#[test]
fn a_standby_soon_takes_over_from_a_primary_that_has_frozen() {
    for (per_ms, within_ms) in [(0, 400), (5, 80)] {
        let mut world = world();
        run(&mut world, 1000, per_ms);
        let first = primary(&world);
        world.members[first].is_frozen = true;
        run(&mut world, within_ms, per_ms);
        assert_eq!(roles(&world)[1 - first], Role::Primary, "{per_ms}");
        world.members[first].is_frozen = false;
        run(&mut world, 1000, per_ms);
        assert_eq!(roles(&world)[1 - primary(&world)], Role::Standby);
    }
}

#[test]
fn the_queues_of_a_twin_have_trades_refused_only_if_it_is_not_behind_the_other() {
    for (lag_ms, is_shed) in [(1000, false), (0, true)] {
        let mut world = world();
        let slow = primary(&world);
        world.members[slow].reads_late_by = Duration::from_millis(lag_ms);
        run(&mut world, 200, 5);
        world.members[slow].outbox.set_follow_up_lag(Duration::from_millis(500));
        run(&mut world, 2000, 5);
        assert_eq!(world.members[SENDER].outbox.admission().shed(MemberId(2)) > 0, is_shed);
        assert_eq!(primary(&world) == slow, is_shed);
    }
}

#[test]
fn one_sender_with_the_default_quota_can_keep_distant_readers_busy() {
    let mut world = world();
    TWINS.into_iter().for_each(|it| world.members[it].reads_late_by = Duration::from_millis(60));
    (1..15).for_each(|per_ms| run(&mut world, 200, per_ms));
    world.members[TWINS[0]].read.clear();
    run(&mut world, 2000, 15);
    assert!(world.members[TWINS[0]].read.len() > 1900 * 15);
}

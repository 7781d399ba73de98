//! What the mediators and the governors add to the witnesses of a restart. Member 3 is down, unless a test says otherwise.

use std::time::Duration;

use base::Fingerprint;
use signing::Signer;
use stream::wire::{Reply, Request, Vouching};
use stream::{Class, MemberId, Order, Policy, Position, Start};

use super::lost_disks::{running, stays_halted};
use super::old_disks::{admit, copy_disks, roll_back};
use super::orders::{LEDGER, appoint, signed};
use super::sites::commits_within;
use super::submission;
use super::world::World;
use crate::Retention;

const PINS: [Fingerprint; 2] = [Fingerprint([0; 32]), Fingerprint([1; 32])];

/// Returns member 2, which has read all, and the position up to which both mediators have.
fn with_two_mediators(count: usize) -> (World, usize, Position) {
    let (mut world, member) = running(count, Retention::default());
    let members = [2, 3].map(|id| (MemberId(id), PINS[..1].into()));
    let others = [(MemberId::MEDIATOR, PINS.into()), (MemberId::GOVERNANCE, PINS[..1].into())];
    let certificates = members.into_iter().chain(others).collect();
    admit(&mut world, member, Policy { certificates, ..Policy::default() });
    world.send(member, submission(Class::NewWork, "a vote", &[MemberId::MEDIATOR.0, 2]));
    world.run_ms(1500);
    let position = world.members[member].position;
    (world, member, position)
}

/// Its link only shows its position.
fn start_node(world: &mut World, id: MemberId, pin: usize, position: Position) {
    let node = world.join(id.0, Start::After(position), 0);
    let node = &mut world.members[node];
    (node.certificate, node.position, node.cannot_subscribe) = (PINS[pin], position, true);
}

fn restart_all(world: &mut World) {
    (0..world.machines.len()).for_each(|replica| world.restart(replica, |_, _| {}));
}

fn waits_and_names(world: &mut World, words: &str) {
    assert!(!commits_within(world, Duration::from_secs(10)));
    let reasons =
        Vec::from_iter((0..world.machines.len()).filter_map(|it| world.health(it).waiting_for));
    assert!(reasons.iter().any(|it| it.contains(words)), "{reasons:?}");
}

/// What each replica that is up answers.
fn ask_all(world: &mut World, order: Option<Order>) -> Vec<Vouching> {
    let count = world.machines.len();
    let ask = |at| {
        world.order(at, Request::Vouch(order));
        world.run_ms(2);
        world.told_of_vouching.take()
    };
    (0..count).filter_map(ask).collect()
}

fn wanted_order(world: &mut World) -> Option<Order> {
    ask_all(world, None).into_iter().find_map(|answer| match answer {
        Vouching::Wanted { through, hearing, unheard } => {
            assert!(unheard.contains(&MemberId(3)));
            Some(Order::VouchForLog { through, hearing })
        }
        _ => None,
    })
}

fn takes(world: &mut World, order: Order) -> bool {
    ask_all(world, Some(order)).contains(&Vouching::Taken)
}

/// The store is back, and its notes are stale.
fn restart_after_an_outage(world: &mut World) {
    world.store_is_away = true;
    world.run_ms(5000);
    restart_all(world);
    world.store_is_away = false;
    waits_and_names(world, Order::VOUCHING_COMMAND);
}

#[test]
fn the_store_vouches_only_beside_most_of_the_mediators_on_their_own_disks() {
    for count in [4, 6] {
        let (mut world, _, position) = with_two_mediators(count);
        restart_all(&mut world);
        start_node(&mut world, MemberId::MEDIATOR, 0, position);
        start_node(&mut world, MemberId::MEDIATOR, 1, Position::default());
        waits_and_names(&mut world, "more than half of the mediators");
        start_node(&mut world, MemberId::MEDIATOR, 1, position);
        assert!(commits_within(&mut world, Duration::from_secs(3)));
    }
}

#[test]
fn all_participants_vouch_without_any_mediator() {
    let (mut world, _, position) = with_two_mediators(4);
    restart_all(&mut world);
    start_node(&mut world, MemberId(3), 0, position);
    assert!(commits_within(&mut world, Duration::from_secs(3)));
}

/// The store goes away as the disks are copied, and so its last note fits them.
#[test]
fn old_disks_wait_for_a_mediator_that_is_late_and_then_halt() {
    let (mut world, member, before) = with_two_mediators(4);
    let copies = copy_disks(&world);
    world.store_is_away = true;
    world.say(member, "lost");
    world.members[member].is_frozen = true;
    roll_back(&mut world, &copies, 0..4);
    world.store_is_away = false;
    start_node(&mut world, MemberId::MEDIATOR, 0, before);
    waits_and_names(&mut world, "more than half of the mediators");
    let after = world.members[member].position;
    start_node(&mut world, MemberId::MEDIATOR, 1, after);
    stays_halted(&mut world);
}

#[test]
fn an_order_ends_the_wait_of_a_cold_start_and_gives_nothing_up() {
    for count in [4, 6] {
        let (mut world, member, _) = with_two_mediators(count);
        world.say(member, "paid");
        restart_after_an_outage(&mut world);
        let order = wanted_order(&mut world).unwrap();
        assert!(takes(&mut world, order));
        world.say(member, "after");
        assert_eq!(
            world.whole_log(),
            ["founding", "ready", "admission", "a vote", "paid", "after", "end"]
        );
        let read = &world.members[member].read;
        assert!(read.iter().all(|it| stream::LastResumption::of(it).is_none()));
        assert!(ask_all(&mut world, Some(order)).iter().all(|it| *it == Vouching::Running));
    }
}

#[test]
fn an_order_does_not_serve_again_for_copies_of_the_same_disks() {
    let (mut world, member, _) = with_two_mediators(4);
    restart_after_an_outage(&mut world);
    let (copies, store) = (copy_disks(&world), world.store.fork());
    let order = wanted_order(&mut world).unwrap();
    assert!(takes(&mut world, order));
    world.say(member, "lost");
    world.members[member].is_frozen = true;
    roll_back(&mut world, &copies, 0..4);
    world.store = store;
    waits_and_names(&mut world, Order::VOUCHING_COMMAND);
    assert!(wanted_order(&mut world).is_some() && !takes(&mut world, order));
    waits_and_names(&mut world, Order::VOUCHING_COMMAND);
}

#[test]
fn only_the_governors_can_vouch() {
    let [stranger, governor] = [1, 2].map(|seed| Signer::new(&[seed; 32]));
    let (mut world, member) = running(4, Retention::default());
    admit(&mut world, member, Policy::default());
    appoint(&mut world, LEDGER, &governor, &governor);
    restart_after_an_outage(&mut world);
    let order = wanted_order(&mut world).unwrap();
    world.approval = signed(&stranger, order.digest(LEDGER));
    assert!(!takes(&mut world, order));
    assert!(matches!(world.told_of_retirement, Some(Reply::NotApproved { .. })));
    waits_and_names(&mut world, Order::VOUCHING_COMMAND);
    world.approval = signed(&governor, order.digest(LEDGER));
    assert!(takes(&mut world, order));
    world.say(member, "after");
}

/// The store that answered was a copy too, and the real one takes its place as the order is given.
#[test]
fn an_order_waits_for_the_object_store_and_gives_way_to_any_objection() {
    for does_store_know in [true, false] {
        let (mut world, member, _) = with_two_mediators(4);
        world.store_is_away = true;
        world.run_ms(5000);
        let (copies, stale) = (copy_disks(&world), world.store.fork());
        world.store_is_away = !does_store_know;
        world.say(member, "lost");
        world.run_ms(2500);
        world.members[member].is_frozen = true;
        roll_back(&mut world, &copies, 0..4);
        let real = std::mem::replace(&mut world.store, stale);
        world.store_is_away = true;
        waits_and_names(&mut world, "the store to come back");
        assert_eq!(wanted_order(&mut world), None);
        world.store_is_away = false;
        waits_and_names(&mut world, Order::VOUCHING_COMMAND);
        let order = wanted_order(&mut world).unwrap();
        world.store = real;
        world.machines.iter_mut().for_each(|machine| machine.store_late_ms = 1500);
        assert!(takes(&mut world, order));
        if !does_store_know {
            let position = world.members[member].position;
            start_node(&mut world, MemberId::MEDIATOR, 0, position);
        }
        assert!(!commits_within(&mut world, Duration::from_secs(5)));
        stays_halted(&mut world);
        assert!(ask_all(&mut world, Some(order)).iter().all(|it| *it == Vouching::Lost));
    }
}

#[test]
fn an_order_lets_a_replica_rejoin_while_half_are_away_and_the_store_is_stale() {
    for (count, is_wiped) in [(4, false), (6, false), (4, true)] {
        let (mut world, member, _) = with_two_mediators(count);
        world.store_is_away = true;
        world.run_ms(6000);
        world.say(member, "paid");
        (0..count / 2).for_each(|replica| world.lose_power(replica));
        world.run_ms(2000);
        world.store_is_away = false;
        if is_wiped {
            world.machines[0].disk = Default::default();
        }
        world.start(0);
        waits_and_names(&mut world, Order::VOUCHING_COMMAND);
        let earlier = wanted_order(&mut world).unwrap();
        world.restart(0, |_, _| {});
        waits_and_names(&mut world, Order::VOUCHING_COMMAND);
        assert!(!takes(&mut world, earlier));
        let order = wanted_order(&mut world).unwrap();
        assert!(takes(&mut world, order));
        assert!(commits_within(&mut world, Duration::from_secs(5)));
        let reader = world.join_from_the_beginning(2, 0);
        world.say(reader, "later");
        assert!(world.members[reader].has_read("paid"));
    }
}

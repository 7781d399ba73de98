//! A counterparty's market in three sites is below its capacity, and something stands still for a moment.

use std::ops::Range;
use std::time::Duration;

use stream::{Class, MemberId, MemberPolicy, Policy, Quota, Start};

use super::{BANKS, ISSUERS, MEDIATOR, Market};
use crate::Retention;
use crate::tests::submission;
use crate::tests::world::World;

const COUNTERPARTY: u16 = BANKS.start;
const CAPACITY: u64 = 3000;
const STALL_AT_MS: u64 = 2000;

/// The participants share their processors, so the backlog of one queues at all.
fn market() -> Market {
    let mut world = World::new(6, Retention::default(), 0);
    (world.between_sites_ms, world.keeps_order) = (15, true);
    (MEDIATOR..BANKS.end).for_each(|id| world.join_at_home(id, usize::from(id) % 6));
    let mut policy = Policy::default();
    policy.terms.extend((ISSUERS[0]..BANKS.end).map(|id| (MemberId(id), MemberPolicy::default())));
    let large = MemberPolicy { quota: Quota::new(128 << 20, 64 << 30), ..Default::default() };
    policy.terms.insert(MemberId(COUNTERPARTY), large);
    let mut change = submission(Class::Registry, "terms", &[]);
    change.parts.push((MemberId::SEQUENCER, postcard::to_stdvec(&policy).unwrap().into()));
    let governance = world.join(0, Start::Recent(Duration::ZERO), 0);
    world.send(governance, change);
    world.until("the terms are in the log", |world| world.members[governance].outbox.is_empty());
    world.members[governance].is_frozen = true;
    world.run_ms(1000);
    let (counterparty, settle_within) = (Some(COUNTERPARTY), Some(Duration::from_secs(3)));
    let mut market = Market { counterparty, settle_within, ..Market::in_world(world, CAPACITY) };
    market.speeds.insert(MEDIATOR, 1_000_000);
    market
}

fn stalled(percent: u64, for_ms: u64, set_stalled: impl Fn(&mut World, usize, bool)) -> Market {
    let mut market = market();
    market.offer(CAPACITY * percent / 100 * 12, 0..12_000, false);
    market.run_until(STALL_AT_MS);
    let leader = market.world.leader();
    for (is_stalled, until_ms) in [(true, STALL_AT_MS + for_ms), (false, 13_000)] {
        set_stalled(&mut market.world, leader, is_stalled);
        market.run_until(until_ms);
    }
    market
}

/// At seven tenths of capacity, no call is refused, every trade settles in its time, and all is calm by the end.
fn is_ridden_out(for_ms: u64, set_stalled: impl Fn(&mut World, usize, bool)) {
    let market = stalled(70, for_ms, set_stalled);
    let (all, last) = (market.worst(|_| true), market.worst(|it| it.due_ms >= 11_000));
    println!("all {all:?}, last {last:?}");
    assert!(matches!((all, last), ((..3000, 0), (..250, 0))));
}

fn freeze_the_log(world: &mut World, _: usize, is_stalled: bool) {
    world.machines.iter_mut().for_each(|it| it.is_frozen = is_stalled);
}

fn delay_an_election(world: &mut World, leader: usize, is_stalled: bool) {
    world.lose_power(leader);
    freeze_the_log(world, leader, is_stalled);
}

fn freeze(id: u16) -> impl Fn(&mut World, usize, bool) {
    move |world, _, is_stalled| world.members[usize::from(id - MEDIATOR)].is_frozen = is_stalled
}

#[test]
fn a_pause_of_the_counterparty_refuses_nothing() {
    is_ridden_out(1000, freeze(COUNTERPARTY));
}

#[test]
fn a_pause_of_an_issuer_refuses_nothing() {
    is_ridden_out(1000, freeze(ISSUERS[0]));
}

#[test]
fn a_pause_of_the_mediator_refuses_nothing() {
    is_ridden_out(1000, freeze(MEDIATOR));
}

#[test]
fn a_pause_of_the_log_refuses_nothing() {
    is_ridden_out(1000, freeze_the_log);
}

#[test]
fn a_long_election_refuses_nothing() {
    is_ridden_out(700, delay_an_election);
}

/// Bug 9500. At this load the backlog takes longer to drain than a controller would wait for its own member.
#[test]
fn at_three_quarters_of_capacity_a_stall_of_the_log_still_refuses_nothing() {
    let markets = [stalled(75, 1000, freeze_the_log), stalled(75, 700, delay_an_election)];
    assert_eq!(markets.map(|it| it.worst(|_| true).1), [0, 0]);
}

#[test]
fn neither_the_loss_of_the_leaders_site_nor_its_return_refuses_anything() {
    is_ridden_out(4000, |world, leader, is_stalled| {
        for replica in [leader, leader ^ 1] {
            if is_stalled { world.lose_power(replica) } else { world.start(replica) }
        }
    });
}

#[test]
fn a_stall_excuses_no_lasting_overload() {
    let mut market = market();
    market.offer(CAPACITY / 2 * 2, 0..STALL_AT_MS, false);
    market.offer(CAPACITY * 4 / 3 * 18, STALL_AT_MS..20_000, false);
    for (until_ms, is_stalled) in [(STALL_AT_MS, true), (STALL_AT_MS + 1000, false)] {
        market.run_until(until_ms);
        freeze(COUNTERPARTY)(&mut market.world, 0, is_stalled);
    }
    market.run_until(21_000);
    let share = |span: Range<u64>| market.prompt_share(|it| span.contains(&it.due_ms));
    println!("{:.2?}", Vec::from_iter((2..20).map(|it| share(it * 1000..it * 1000 + 1000))));
    assert!(share(15_000..20_000) * 4.0 / 3.0 >= 0.8);
}

/// Bug 990.
#[test]
fn an_election_excuses_no_overload_that_was_there_before() {
    let mut market = market();
    market.offer(2 * CAPACITY * 14, 0..14_000, false);
    market.run_until(7000);
    let leader = market.world.leader();
    market.world.lose_power(leader);
    market.run_until(15_000);
    let share = |span: Range<u64>| market.prompt_share(|it| span.contains(&it.due_ms));
    println!("{:.2?}", Vec::from_iter((10..28).map(|it| share(it * 500..it * 500 + 500))));
    let [half, whole] = [1, 2].map(|sides| {
        market.trades.iter().filter(|it| it.due_ms >= 9000 && it.sides_admitted == sides).count()
    });
    assert!(half * 5 < whole, "{half} got in by half, and {whole} whole");
    assert!(2.0 * share(11_000..14_000) >= 0.8);
}

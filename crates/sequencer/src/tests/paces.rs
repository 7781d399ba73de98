//! Bounds on time and on overtaking, for scenarios whose outcomes the tests on real processes check.

use std::collections::VecDeque;
use std::time::Duration;

use stream::{Class, Delivery, MemberId, Submission, Timestamp, Work};

use super::pruning::stored_bytes;
use super::world::World;
use super::{SMALL, submission};
use crate::Retention;

/// That of the real clusters.
const EAGER: Retention = Retention {
    segment_bytes: 16 << 10,
    segment_ms: 3_600_000,
    local_bytes: 32 << 10,
    archive_ms: 500,
    ..SMALL
};
const PATIENCE: Duration = Duration::from_secs(120);

/// Member 2 sends itself so many bytes. Returns how long it takes to read them back.
fn round_trip(world: &mut World, member: usize, bytes: usize) -> Duration {
    let began = world.now;
    world.members[member].read.clear();
    world.send(member, submission(Class::NewWork, vec![0; bytes], &[2]));
    world.until("it is read", |world| {
        world.members[member].read.iter().any(|it| it.common.len() == bytes)
    });
    world.now - began
}

/// It begins 20 ms after the last one did, if that has ended, and everybody who is up backs it up.
fn time_of_a_trade(world: &mut World, buyer: usize) -> Duration {
    let took = round_trip(world, buyer, 1500);
    world.run_ms(20u64.saturating_sub(took.as_millis() as u64));
    for member in world.members.iter_mut().filter(|it| !it.is_frozen) {
        member.outbox.synced(member.position.offset);
        member.outbox.backed_up(member.position.offset);
    }
    took
}

#[test]
fn with_a_member_down_the_archive_outgrows_every_disk_thrice_in_two_minutes_and_trades_keep_their_pace()
 {
    let mut world = World::new(3, EAGER, 0);
    let [buyer, down] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.say(buyer, "open");
    let usual = (0..50).map(|_| time_of_a_trade(&mut world, buyer)).sum::<Duration>() / 50;
    world.members[down].is_frozen = true;
    world.say(buyer, "gift");

    let (began, mut largest_disk) = (world.now, 0);
    while stored_bytes(&world) <= 3 * largest_disk || largest_disk == 0 {
        assert!(world.now - began < PATIENCE, "a disk has held {largest_disk} bytes");
        let took = time_of_a_trade(&mut world, buyer);
        assert!(
            took < 6 * usual,
            "a trade took {took:?} without the member, and {usual:?} with it"
        );
        let disks = world.machines.iter().map(|machine| machine.disk.bytes() as u64);
        largest_disk = disks.fold(largest_disk, u64::max);
    }
    world.members[down].is_frozen = false;
    world.restart_member(down, 0);
    world.until("it has caught up", |world| world.members[down].has_read("gift"));
}

#[test]
fn a_member_that_syncs_and_never_backs_up_reads_four_times_its_spare_room_in_two_minutes() {
    let mut world = World::new(3, Retention { spare_bytes: 16 << 10, ..EAGER }, 0);
    let issuer = world.join_from_the_beginning(2, 0);
    world.say(issuer, "open");
    let began = world.now;
    for _ in 0..64 {
        assert!(round_trip(&mut world, issuer, 64 << 10) < Duration::from_secs(5));
        world.run_ms(100);
        let member = &mut world.members[issuer];
        member.outbox.synced(member.position.offset);
    }
    assert!(world.now - began < PATIENCE);
}

/// How far a sender may run ahead of a reader, and how much more it gets for each second of waiting.
const MAX_UNREAD: usize = 512;
/// The flood goes at its readers' pace. So one window overtakes a trade while the confirmers reach the request, one
/// while the mediator reaches the votes, one for a second that has begun, and one shares a turn with the votes and the verdict.
const WINDOWS_PER_TRADE: usize = 4;
/// The mediator and three confirmers, in the order of the world's list. The first confirmer pays.
const HONEST: [u16; 4] = [1, 2, 3, 4];
const MEDIATOR: usize = 0;
const PAYER: usize = 1;
const FLOODER: u16 = 5;

/// Honest members that commit one trade at a time, while the flooder sends all that it can on two links.
struct Flood {
    world: World,
    junk: [Submission; 2],
    /// For each kind of junk, the times at which it was sequenced.
    times: [Vec<Timestamp>; 2],
    votes: usize,
    /// The times of the requests and verdicts that the payer has read.
    seen: VecDeque<Timestamp>,
}

impl Flood {
    fn new(junk: [Submission; 2], reads_per_s: u64) -> Self {
        let mut world = World::new(3, Retention::default(), 0);
        for id in HONEST.into_iter().chain([FLOODER; 2]) {
            let member = world.join_from_the_beginning(id, id.into());
            world.members[member].reads_per_s = (id != FLOODER).then_some(reads_per_s);
        }
        // The world charges every envelope alike, but a vote needs no key exchange, and its allowance is eight times as large.
        if junk.iter().any(Submission::is_for_mediator_alone) {
            world.members[MEDIATOR].reads_per_s = Some(8 * reads_per_s);
        }
        world.run_ms(3000);
        Self { world, junk, times: Default::default(), votes: 0, seen: VecDeque::new() }
    }

    fn step(&mut self) {
        for (link, junk) in self.world.members[HONEST.len()..].iter_mut().zip(&self.junk) {
            while link.outbox.send(junk.clone()).is_ok() {}
        }
        self.world.run_ms(1);
        for member in 0..self.world.members.len() {
            for delivery in std::mem::take(&mut self.world.members[member].read) {
                self.on_delivery(member, &delivery);
            }
        }
    }

    fn on_delivery(&mut self, member: usize, delivery: &Delivery) {
        let mut send = |text: &'static str, recipients: &[u16]| {
            let outbox = &mut self.world.members[member].outbox;
            outbox.send(submission(Class::Completion, text, recipients)).unwrap();
        };
        match (member, &delivery.common[..]) {
            (MEDIATOR, _) if delivery.sender == MemberId(FLOODER) => {
                let kind = self.junk.iter().position(|it| it.common == delivery.common);
                self.times[kind.unwrap()].push(delivery.timestamp);
            }
            (MEDIATOR, b"vote") => {
                self.votes += 1;
                if self.votes.is_multiple_of(HONEST.len() - 1) {
                    send("verdict", &HONEST[PAYER..]);
                }
            }
            (PAYER.., b"request") => send("vote", &HONEST[..PAYER]),
            _ => {}
        }
        if member == PAYER && matches!(&delivery.common[..], b"request" | b"verdict") {
            self.seen.push_back(delivery.timestamp);
        }
    }

    fn until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) {
        let began = self.world.now;
        while !holds(self) {
            assert!(self.world.now - began < PATIENCE, "never: {what}");
            self.step();
        }
    }

    /// Admission control must let the trade in at once. Returns the times of its request and its verdict.
    fn pay(&mut self) -> [Timestamp; 2] {
        let request = submission(Class::NewWork, "request", &HONEST);
        let outbox = &mut self.world.members[PAYER].outbox;
        assert_eq!(outbox.admit(self.world.now, &request, Work::New), Ok(()));
        outbox.send(request).unwrap();
        self.until("the trade is decided", |it| it.seen.len() == 2);
        [(); 2].map(|()| self.seen.pop_front().unwrap())
    }

    fn between(&self, [from, to]: [Timestamp; 2]) -> [usize; 2] {
        let count = |times: &Vec<_>, end| times.partition_point(|time| *time <= end);
        self.times.each_ref().map(|times| count(times, to) - count(times, from))
    }
}

/// All of the junk that is not for the mediator alone is requests.
fn trade_during_flood(junk: [Submission; 2]) {
    for reads_per_s in [2_000, 5_000, 20_000] {
        let mut flood = Flood::new(junk.clone(), reads_per_s);
        flood.until("the flood is in the log", |it| it.times.iter().all(|it| it.len() > 1_000));
        let mut trades = vec![flood.pay()];
        let (began, mut ended) = (trades[0][1], trades[0][1]);
        while trades.len() <= 20 || ended.since(began) < Duration::from_secs(5) {
            trades.push(flood.pay());
            ended = trades[trades.len() - 1][1];
        }
        flood.until("it is counted", |it| it.world.members[MEDIATOR].position.offset >= ended);
        let counts = flood.between([began, ended]);
        assert!(counts.iter().all(|count| *count > 1_000), "the flood had stopped: {counts:?}");
        for [requested_at, decided_at] in trades {
            let took = decided_at.since(requested_at);
            let counts = flood.between([requested_at, decided_at]).into_iter().zip(&junk);
            let requests: usize =
                counts.filter(|(_, it)| !it.is_for_mediator_alone()).map(|it| it.0).sum();
            let allowed = MAX_UNREAD * (WINDOWS_PER_TRADE + took.as_secs() as usize);
            assert!(
                requests <= allowed,
                "{requests} overtook a trade in {took:?}, at {reads_per_s}"
            );
        }
    }
}

fn junk(class: Class, text: &'static str) -> Submission {
    submission(class, text, &[1, 2, 3, 4, FLOODER])
}

#[test]
fn no_trade_is_held_or_far_overtaken_in_a_flood_of_starts() {
    trade_during_flood(["one", "another"].map(|text| junk(Class::NewWork, text)));
}

#[test]
fn no_trade_is_held_or_far_overtaken_in_a_flood_that_calls_itself_finishes() {
    trade_during_flood(["one", "another"].map(|text| junk(Class::Completion, text)));
}

#[test]
fn no_trade_is_held_or_far_overtaken_in_a_flood_of_votes_as_well() {
    trade_during_flood([
        junk(Class::NewWork, "one"),
        submission(Class::Completion, "another", &[1]),
    ]);
}

//! One disaster after another. Disks are emptied, or put back to any copy that was ever made of them, also
//! while an operator resumes the log. The object store comes and goes, and the operator may be cut short.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::TryStreamExt;
use futures::executor::block_on;
use object_store::ObjectStore;
use rand::RngExt;
use stream::wire::{Request, Resumption};
use stream::{Class, Delivery, MemberId, Policy, Position, StreamError, Timestamp};

use super::disk::FakeDisk;
use super::old_disks::{admit, copy_disks};
use super::world::World;
use super::{SMALL, replica_count, submission, sweep};
use crate::Retention;
use crate::lineage::{self, Placement};

/// `AFTERSHOCKS=3000` makes it a sweep, which begins at `FIRST_AFTERSHOCK`.
#[test]
fn disasters_in_a_row_lose_only_what_an_operator_has_given_up() {
    sweep("AFTERSHOCK", 24, |seed| Storm::new(seed).run());
}

/// Old disks go on unnoticed although the members are there, as they have read nothing that is lost.
/// These seeds stand for that only until the dice shift.
#[test]
fn an_order_may_name_a_fork_of_which_no_member_knows() {
    [5089, 21458].into_iter().for_each(|seed| Storm::new(seed).run());
}

/// An order that a replica has taken.
#[derive(Debug)]
struct Order {
    lost_after: Timestamp,
    /// It begins later than that if the order names a fork from which no member may have lost anything.
    given_up: Range<Timestamp>,
    has_succeeded: bool,
    /// The log has gone on with something that it gave up, so it excuses no loss.
    is_void: bool,
    /// It repeats the offset of an order that did not succeed, so it may keep some of what came after.
    names_an_earlier_loss: bool,
}

/// How far `govern resume-log` has come.
#[derive(Default)]
struct Command {
    replica: usize,
    lost_after: Option<Timestamp>,
    has_begun: bool,
}

struct Storm {
    world: World,
    count: usize,
    /// Members may be away, so old disks may go on unnoticed for a while.
    has_absent_members: bool,
    copies: Vec<Vec<FakeDisk>>,
    /// All that any member has read.
    seen: BTreeMap<Timestamp, Delivery>,
    /// By member, how much of its reading is in `seen`.
    noted: Vec<usize>,
    /// By epoch, the furthest that a replica has applied beyond doubt.
    committed: BTreeMap<[u8; 8], Position>,
    orders: Vec<Order>,
    command: Option<Command>,
    /// The offset in the last order that was sent.
    offered: Timestamp,
    sent: usize,
}

impl Storm {
    fn new(seed: u64) -> Self {
        let count = replica_count(&[3, 3, 5], seed);
        let retention = [SMALL, Retention { segment_ms: 2000, ..Retention::default() }];
        let mut world = World::new(count, retention[seed as usize / 3 % 2], seed);
        world.max_delay_ms = [1, 10][world.rng.random_range(0..2)];
        world.unreliability = [0.0, 0.0, 0.03][world.rng.random_range(0..3)];
        world.machines.iter_mut().for_each(|machine| machine.may_end = true);
        let [member, _] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
        admit(&mut world, member, Policy::default());
        world.members.truncate(2);
        world.run_ms(2500);
        let copies = vec![copy_disks(&world)];
        Self {
            world,
            count,
            has_absent_members: seed / 6 % 2 == 1,
            copies,
            seen: BTreeMap::new(),
            noted: vec![0; 2],
            committed: BTreeMap::new(),
            orders: Vec::new(),
            command: None,
            offered: Timestamp::ZERO,
            sent: 0,
        }
    }

    fn run(mut self) {
        for _ in 0..self.world.rng.random_range(100..500) {
            let span_ms = self.world.rng.random_range(1..200);
            self.run_ms(span_ms);
            self.trade();
            self.strike();
        }
        self.settle();
        self.judge();
    }

    fn narrate(&self, what: String) {
        println!("{:?}: {what}", self.world.now);
    }

    fn trade(&mut self) {
        self.sent += 1;
        let text = format!("{} {}", self.sent, "x".repeat(self.world.rng.random_range(0..700)));
        let _ = self.world.members[self.sent % 2].outbox.send(submission(
            Class::NewWork,
            text,
            &[2, 3],
        ));
    }

    fn copy_disks(&mut self) {
        self.narrate(format!("copy {} is made", self.copies.len()));
        self.copies.push(copy_disks(&self.world));
    }

    fn is_halted(&self) -> bool {
        (0..self.count).any(|replica| {
            let health = self.world.health(replica);
            health.alarms.contains_key("LOG_LOST")
                || health.waiting_for.is_some_and(|it| it.contains("governance to resume"))
        })
    }

    fn strike(&mut self) {
        let any = self.world.rng.random_range(0..self.count);
        let leader = (0..self.count).find(|it| self.world.health(*it).leader).unwrap_or(any);
        let kind = self.world.rng.random_range(0..200);
        let is_order_due = self.command.is_none() && self.is_halted();
        let world = &mut self.world;
        match kind {
            0 | 1 => world.machines[leader].is_cut_off = true,
            2 => world.machines[any].is_cut_off = true,
            3 => world.machines[leader].is_frozen = true,
            4 => world.machines[any].sync_ms = world.rng.random_range(0..60),
            5 | 6 => world.restart(any, |_, _| {}),
            7 => (0..self.count).for_each(|replica| world.restart(replica, |_, _| {})),
            8 => world.store_is_away = true,
            9..=13 => world.store_is_away = false,
            14 => {
                world.machines[any].store_late_ms = [0, 0, 300, 3000][world.rng.random_range(0..4)]
            }
            15 | 16 if self.has_absent_members => {
                world.members.iter_mut().for_each(|member| member.is_frozen = true);
            }
            17..=20 => world.members[any % 2].is_frozen = false,
            21 => world.ask_to_stop(leader),
            22 => self.command = None,
            // After a slow clock, old disks that go on unnoticed would use the same offsets again.
            111 if !self.has_absent_members => {
                world.machines[0].clock_error_s = world.rng.random_range(-3000..3000)
            }
            112 => world.restart(any, |disk, rng| {
                if disk.bytes() > 0 {
                    disk.flip_a_bit(rng);
                }
            }),
            113 | 114 => world.set_retired(leader, any, true),
            115..=120 => (0..self.count).for_each(|replica| world.set_retired(any, replica, false)),
            121 => world.machines[any].late_ms = [0, 0, 50, 300][world.rng.random_range(0..4)],
            122 => _ = world.cuts.insert((any, leader)),
            123 => _ = world.cuts.insert((leader, any)),
            124..=140 => world.cuts.clear(),
            24..=31 => self.copy_disks(),
            32 | 33 => self.lose_disks(0.7),
            34 => self.lose_disks(1.0),
            35 | 36 => self.lose_disks(0.3),
            37..=50 if is_order_due => {
                self.command = Some(Command::default());
            }
            51..=110 => {
                (world.machines[any].is_cut_off, world.machines[any].is_frozen) = (false, false);
            }
            _ => {}
        }
    }

    /// The real disks are kept, and may come back.
    fn lose_disks(&mut self, share: f64) {
        let latest = self.copies.len() - 1;
        self.copy_disks();
        let rng = &mut self.world.rng;
        let common = rng.random_range(latest.saturating_sub(4)..=latest);
        let wiped = [0.0, 0.0, 0.4, 1.0][rng.random_range(0..4)];
        for replica in 0..self.count {
            let rng = &mut self.world.rng;
            if rng.random_bool(share) {
                let from = if rng.random_bool(0.8) { common } else { rng.random_range(0..=latest) };
                let from = (!rng.random_bool(wiped)).then_some(from);
                self.narrate(format!("replica {replica} starts on copy {from:?}"));
                let copy = from.map(|it| self.copies[it][replica].copy()).unwrap_or_default();
                self.world.machines[replica].is_frozen = false;
                self.world.restart(replica, |disk, _| *disk = copy);
            }
        }
    }

    fn run_ms(&mut self, span_ms: u64) {
        for _ in 0..span_ms {
            self.world.run_ms(1);
            (0..2).for_each(|member| self.tend_member(member));
            self.note_commits();
            self.operate();
            for replica in 0..self.count {
                if let Some(code) = self.world.machines[replica].ended_with.take() {
                    self.narrate(format!("{replica} ended with {code}"));
                    match code.as_str() {
                        "LOG_ABANDONED" | "LOG_FORKED" => {
                            self.world.restart(replica, |disk, _| *disk = FakeDisk::default());
                        }
                        _ => panic!("{code}"),
                    }
                }
            }
        }
    }

    fn note_commits(&mut self) {
        let replicas = (0..self.count).filter_map(|it| self.world.replica(it));
        for position in replicas.filter_map(|it| it.assured_position()) {
            let furthest = self.committed.entry(position.epoch).or_insert(position);
            *furthest = position.max(*furthest);
        }
    }

    /// Where the log ended that has been resumed `at` that offset, if it had really left another branch just
    /// at `lost_after`, and no earlier order has given up that one's commits.
    fn end_after_fork(&self, lost_after: Timestamp, at: Timestamp) -> Option<Timestamp> {
        let mut branches = (0..self.count).filter_map(|it| Some(self.world.replica(it)?.branch()));
        let (epochs, head) = branches.find(|(_, head)| head.resumed.at == at)?;
        let parts_there = |commit: &Position| {
            let placement = lineage::place(&epochs, &head, *commit);
            matches!(placement, Placement::Abandoned(it) if it.shared_through == lost_after)
                && !lineage::was_running_at(&epochs, &head, Timestamp(lost_after.0 + 1))
                && !self.may_be_lost(commit.offset)
        };
        self.committed.values().any(parts_there).then_some(head.resumed.kept_through)
    }

    /// Where the log ended that has been resumed `at` that offset, if only its unproven tail follows `lost_after`.
    fn end_of_tail(&self, lost_after: Timestamp, at: Timestamp) -> Option<Timestamp> {
        let mut heads = (0..self.count).filter_map(|it| Some(self.world.replica(it)?.branch().1));
        let head = heads.find(|head| head.resumed.at == at)?;
        (head.position.run.after == lost_after).then_some(head.resumed.lost_after)
    }

    fn may_be_lost(&self, time: Timestamp) -> bool {
        self.orders.iter().any(|order| !order.is_void && order.given_up.contains(&time))
    }

    fn tend_member(&mut self, index: usize) {
        let member = &self.world.members[index];
        let new =
            member.read[self.noted[index]..].iter().filter(|it| it.sender != MemberId::SEQUENCER);
        let has_read = new.clone().next().is_some();
        for delivery in new {
            let known = self.seen.entry(delivery.timestamp).or_insert_with(|| delivery.clone());
            assert_eq!(known.common, delivery.common, "an offset is used twice");
        }
        self.noted[index] = member.read.len();
        for order in self.orders.iter_mut().filter(|_| has_read) {
            let Range { start, end } = order.given_up;
            let first = member.read.iter().find(|it| it.timestamp >= start);
            order.is_void |= !order.has_succeeded
                && first.is_some_and(|it| it.timestamp < end)
                && member.read.last().is_some_and(|it| it.timestamp > end)
                && !order.names_an_earlier_loss
                // After a fork, the branch that it keeps has commits after its offset.
                && member.abandoned.iter().all(|it| it.before != end);
        }
        if has_read && !self.has_absent_members {
            self.check_nothing_is_missing(index);
        }
        let member = &mut self.world.members[index];
        match member.broken.take() {
            None => {}
            // Its node is started again.
            Some(StreamError::Fork { .. }) => {
                self.world.restart_member(index, self.sent % self.count)
            }
            Some(StreamError::Abandoned(range)) => {
                let id = member.id.0;
                self.narrate(format!("member {id} is told {range:?}"));
                self.world.join_from_the_beginning(id, 0);
                self.world.members.swap_remove(index);
                self.noted[index] = 0;
            }
            Some(error) => panic!("{error:?}"),
        }
    }

    fn check_nothing_is_missing(&self, index: usize) {
        let read = &self.world.members[index].read;
        for (time, _) in self.seen.range(..read.last().unwrap().timestamp) {
            let is_kept = read.binary_search_by_key(time, |it| it.timestamp).is_ok();
            assert!(
                is_kept || self.may_be_lost(*time),
                "lost unannounced: {time} {:?}",
                self.orders
            );
        }
    }

    /// As `govern resume-log` does, by an operator who agrees to whatever is proposed.
    fn operate(&mut self) {
        let told = self.world.told_operator.take();
        if let Some(Resumption::Begun { at, .. }) = told
            && self.orders.iter().all(|order| order.given_up.end != at)
        {
            let lost_after = self.offered;
            let names_an_earlier_loss =
                self.orders.iter().any(|it| !it.has_succeeded && it.lost_after == lost_after);
            let archived = self.end_of_archive();
            let cuts_the_archive = !self.has_absent_members
                && archived > lost_after
                && self.orders.iter().all(|it| !it.given_up.contains(&archived));
            let fork = cuts_the_archive.then(|| self.end_after_fork(lost_after, at));
            let kept_through =
                fork.flatten().or(self.end_of_tail(lost_after, at)).unwrap_or(lost_after);
            self.narrate(format!("begun at {at}, lost after {lost_after}"));
            assert!(
                !cuts_the_archive || archived <= fork.flatten().unwrap_or(lost_after),
                "the archive has more: {archived} {lost_after} {kept_through}"
            );
            self.orders.push(Order {
                lost_after,
                given_up: Timestamp(kept_through.0 + 1)..at,
                has_succeeded: false,
                is_void: false,
                names_an_earlier_loss,
            });
            if self.world.rng.random_bool(0.3) {
                self.world.run_ms(3);
                self.copy_disks();
            }
        }
        let Some(command) = &mut self.command else { return };
        match told {
            Some(Resumption::Proposed { lost_after, .. }) => {
                *command = Command { lost_after: Some(lost_after), has_begun: false, ..*command };
            }
            Some(Resumption::Begun { at, .. }) => {
                let last = self.orders.last().unwrap();
                command.has_begun =
                    last.given_up.end == at && command.lost_after == Some(last.lost_after);
            }
            Some(Resumption::NotHalted) if command.has_begun => {
                self.orders.last_mut().unwrap().has_succeeded = true;
                self.command = None;
                return;
            }
            _ => {}
        }
        if self.world.now.subsec_millis().is_multiple_of(50) {
            if !command.has_begun {
                command.replica = (command.replica + 1) % self.count;
            }
            if !self.world.machines[command.replica].is_frozen {
                self.offered = command.lost_after.unwrap_or_default();
                self.world
                    .order(command.replica, Request::Resume { lost_after: command.lost_after });
            }
        }
    }

    fn end_of_archive(&self) -> Timestamp {
        let ends = self.world.store.list(Some(&"ends".into()));
        let ends: Vec<_> = block_on(ends.try_collect()).unwrap();
        let times = ends.iter().map(|it| it.location.filename().unwrap().parse().unwrap());
        Timestamp(times.max().unwrap_or_default())
    }

    /// Every fault ends, and the operator does what is asked for.
    fn settle(&mut self) {
        (self.world.cuts, self.world.unreliability) = Default::default();
        self.world.store_is_away = false;
        self.world.members.iter_mut().for_each(|member| member.is_frozen = false);
        for machine in &mut self.world.machines {
            (machine.is_cut_off, machine.is_frozen) = (false, false);
            (machine.sync_ms, machine.late_ms, machine.store_late_ms) = (0, 0, 0);
        }
        // Some have been asked to stop.
        (0..self.count).for_each(|replica| self.world.restart(replica, |_, _| {}));
        let mut calm_for = 0;
        for round in 0.. {
            (0..self.count).for_each(|it| self.world.set_retired(round % self.count, it, false));
            self.run_ms(1000);
            let healths = Vec::from_iter((0..self.count).map(|it| self.world.health(it)));
            let is_well = healths
                .iter()
                .all(|it| it.ready && it.alarms.keys().all(|it| it == "PRUNING_HELD"));
            calm_for = if is_well { calm_for + 1 } else { 0 };
            if calm_for == 4 {
                return;
            }
            assert!(round < 90, "never well: {healths:?}");
            if round % 15 == 3 {
                self.command = self.is_halted().then(Command::default);
            }
        }
    }

    fn judge(&mut self) {
        self.world.whole_log();
        let kept = &self.world.members.last().unwrap().read;
        for time in self.seen.keys() {
            let is_kept = kept.binary_search_by_key(time, |it| it.timestamp).is_ok();
            assert!(is_kept || self.may_be_lost(*time), "lost at last: {time} {:?}", self.orders);
            let is_given_up = |it: &Order| {
                it.has_succeeded && !it.names_an_earlier_loss && it.given_up.contains(time)
            };
            assert!(
                !is_kept || self.has_absent_members || !self.orders.iter().any(is_given_up),
                "came back: {time} {:?}",
                self.orders
            );
        }
    }
}

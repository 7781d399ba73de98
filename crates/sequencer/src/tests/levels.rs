//! What admission levels and deferral let in when a whole market is short of processors.
//!
//! A trade takes its real way here. Each of its two sides is admitted at its own node and sends a notice.
//! The first side then sends a request to both and to an issuer, and the mediator answers with a verdict.

mod stalls;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Buf;
use rand::RngExt;
use stream::wire::{OwnWaits, Request};
use stream::{AdmissionRequest, Class, DedupKey, MemberId, Submission, Timestamp, Work};

use super::submission;
use super::world::World;
use crate::Retention;

const MEDIATOR: u16 = 1;
const ISSUERS: [u16; 2] = [2, 3];
const BANKS: Range<u16> = 4..24;
const ENVELOPES_PER_TRADE: u64 = 9;
const GIVE_UP_MS: u64 = 15_000;

struct Trade {
    /// The coordinating side, the other side, and the issuer.
    members: [u16; 3],
    due_ms: u64,
    can_wait: bool,
    sides_admitted: u64,
    envelopes_read: u64,
    final_ms: Option<u64>,
    refusals: u64,
}

impl Trade {
    fn wait_ms(&self) -> u64 {
        self.final_ms.map_or(u64::MAX, |it| it - self.due_ms)
    }
}

fn message(class: Class, trade: usize, to: &[u16]) -> Submission {
    let mut to = to.to_vec();
    to.sort_unstable();
    submission(class, (trade as u64).to_be_bytes().to_vec(), &to)
}

struct Call {
    trade: usize,
    side: usize,
    called_ms: u64,
    request: AdmissionRequest,
}

struct Market {
    world: World,
    now_ms: u64,
    /// In trades a second. The participants that have work share the processors equally.
    capacity: u64,
    left_over: u64,
    /// These have machines of their own, which read so many envelopes a second.
    speeds: BTreeMap<u16, u64>,
    /// If there is one, it coordinates every trade.
    counterparty: Option<u16>,
    /// If it is given, trades that cannot wait have a settle-by time this long after they are due.
    settle_within: Option<Duration>,
    /// Whether clients would rather wait than be refused.
    is_patient: bool,
    trades: Vec<Trade>,
    /// By sender, what its outbox has not taken yet.
    unsent: BTreeMap<u16, VecDeque<Submission>>,
    /// By coordinator and issuer, the requests that wait until that issuer is not paused.
    deferred: BTreeMap<(u16, u16), VecDeque<usize>>,
    /// By coordinator, the attempts of trades with a settle-by time that have yet to be admitted, and since when.
    attempts: BTreeMap<u16, VecDeque<(usize, u64)>>,
    calls: BTreeMap<u64, Vec<Call>>,
}

impl Market {
    fn new(capacity: u64) -> Self {
        let mut world = World::new(3, Retention::default(), 0);
        (MEDIATOR..BANKS.end).for_each(|id| _ = world.join_from_the_beginning(id, id.into()));
        Self::in_world(world, capacity)
    }

    fn in_world(mut world: World, capacity: u64) -> Self {
        world.run_ms(3000);
        world.members.iter_mut().for_each(|member| member.read.clear());
        let (speeds, trades, unsent, deferred, attempts, calls) = Default::default();
        Self {
            world,
            now_ms: 0,
            capacity,
            left_over: 0,
            speeds,
            counterparty: None,
            settle_within: None,
            is_patient: true,
            trades,
            unsent,
            deferred,
            attempts,
            calls,
        }
    }

    /// The banks are drawn by Zipf's law.
    fn offer(&mut self, count: u64, span_ms: Range<u64>, can_wait: bool) {
        let began = self.world.true_time().minus(Duration::from_millis(self.now_ms));
        let rng = &mut self.world.rng;
        for trade in (self.trades.len()..).take(count as usize) {
            let mut bank =
                || BANKS.start - 1 + (BANKS.len() as f64 + 1.0).powf(rng.random()) as u16;
            let first = self.counterparty.unwrap_or_else(&mut bank);
            let second = std::iter::repeat_with(bank).find(|it| *it != first).unwrap();
            let members = [first, second, ISSUERS[trade % 2]];
            let due_ms = rng.random_range(span_ms.clone());
            let (sides_admitted, envelopes_read, final_ms, refusals) = Default::default();
            self.trades.push(Trade {
                members,
                due_ms,
                can_wait,
                sides_admitted,
                envelopes_read,
                final_ms,
                refusals,
            });
            let key = DedupKey((trade as u128).to_le_bytes());
            let work = match can_wait {
                true => Work::Waiting { rank: rng.random(), settle_by: Timestamp::MAX },
                false => self.settle_within.map_or(Work::Preparing, |within| Work::Waiting {
                    rank: rng.random(),
                    settle_by: began.plus(Duration::from_millis(due_ms) + within),
                }),
            };
            self.calls.entry(due_ms).or_default().extend([0, 1].map(|side| {
                let request = AdmissionRequest::new(members.map(MemberId).into(), key, key, work);
                Call { trade, side, called_ms: due_ms, request }
            }));
        }
    }

    fn send(&mut self, from: u16, message: Submission) {
        if self.world.members[usize::from(from - MEDIATOR)].outbox.send(message.clone()).is_err() {
            self.unsent.entry(from).or_default().push_back(message);
        }
    }

    fn call(&mut self, mut call: Call) {
        let trade = &mut self.trades[call.trade];
        let (members, node) = (trade.members, trade.members[call.side]);
        let member = &mut self.world.members[usize::from(node - MEDIATOR)];
        if member.is_frozen {
            call.called_ms = self.now_ms + 1;
            return self.calls.entry(self.now_ms + 1).or_default().push(call);
        }
        let outbox = &mut member.outbox;
        let (now, notice) =
            (self.world.now, message(Class::NewWork, call.trade, &members[..=call.side]));
        let passed = outbox.glance(now, &mut call.request);
        let Err(shut) = passed.and_then(|()| outbox.admit(now, &notice, call.request.work)) else {
            trade.sides_admitted += 1;
            return self.send(node, notice);
        };
        let rng = &mut self.world.rng;
        let age = Duration::from_millis(self.now_ms - call.called_ms);
        let held =
            if self.is_patient { shut.hold_patient_for(age, rng) } else { shut.hold_for(age, rng) };
        let wait = held.unwrap_or_else(|| shut.retry_after(rng));
        let again_ms = self.now_ms + (wait.as_millis() as u64).max(1);
        if held.is_none() {
            (trade.refusals, call.called_ms) = (trade.refusals + 1, again_ms);
        }
        let within_ms = self.settle_within.map_or(GIVE_UP_MS, |it| it.as_millis() as u64);
        if trade.can_wait || again_ms < trade.due_ms + within_ms {
            self.calls.entry(again_ms).or_default().push(call);
        }
    }

    fn read(&mut self, number: usize) {
        let trade = &mut self.trades[number];
        trade.envelopes_read += 1;
        let members = trade.members;
        match trade.envelopes_read {
            3 if trade.can_wait => {
                self.deferred.entry((members[0], members[2])).or_default().push_back(number)
            }
            3 if self.settle_within.is_some() => {
                self.attempts.entry(members[0]).or_default().push_back((number, self.now_ms))
            }
            3 => self.send(members[0], message(Class::NewWork, number, &members)),
            6 => self.send(MEDIATOR, message(Class::Completion, number, &members)),
            ENVELOPES_PER_TRADE => trade.final_ms = Some(self.now_ms),
            _ => {}
        }
    }

    /// It stands for the participants' schedulers.
    fn send_deferred(&mut self) {
        let mut due = Vec::new();
        for ((node, issuer), numbers) in self.deferred.iter_mut().filter(|it| !it.1.is_empty()) {
            let outbox = &self.world.members[usize::from(node - MEDIATOR)].outbox;
            if !outbox.congestion().paused.contains(&MemberId(*issuer)) {
                due.extend(numbers.drain(..numbers.len().min(64)));
            }
        }
        for number in due {
            let members = self.trades[number].members;
            self.send(members[0], message(Class::NewWork, number, &members));
        }
    }

    /// As a scheduler does, oldest first.
    fn send_attempts(&mut self) {
        for (node, line) in &mut self.attempts {
            let (now, member) =
                (self.world.now, &mut self.world.members[usize::from(node - MEDIATOR)]);
            while let Some(&(number, since_ms)) = line.front().filter(|_| !member.is_frozen) {
                let attempt = message(Class::NewWork, number, &self.trades[number].members);
                let work = Work::Promised(Duration::from_millis(self.now_ms - since_ms));
                if member.outbox.admit(now, &attempt, work).is_err()
                    || member.outbox.send(attempt).is_err()
                {
                    break;
                }
                line.pop_front();
            }
        }
    }

    /// Runs for a millisecond. What a participant leaves of its share goes to the others in the next.
    fn share_processors(&mut self) {
        let work_done = |world: &World| -> u64 {
            world.members.iter().map(|it| 1000 * it.read.len() as u64 + it.inbox.1).sum()
        };
        let (each_ms, before) = (self.capacity * ENVELOPES_PER_TRADE, work_done(&self.world));
        let (members, budget) = (&mut self.world.members, each_ms + self.left_over);
        let busy = members.iter().filter(|it| !it.inbox.0.is_empty()).count() as u64;
        for member in members {
            let share = if member.inbox.0.is_empty() { 0 } else { budget / busy };
            member.reads_per_s = Some(self.speeds.get(&member.id.0).copied().unwrap_or(share));
        }
        self.world.run_ms(1);
        self.left_over = (budget + before).saturating_sub(work_done(&self.world)).min(5 * each_ms);
    }

    fn run_until(&mut self, end_ms: u64) {
        while self.now_ms < end_ms {
            let due = self.calls.remove(&self.now_ms).unwrap_or_default();
            due.into_iter().for_each(|call| self.call(call));
            for (member, unsent) in &mut self.unsent {
                let outbox = &mut self.world.members[usize::from(member - MEDIATOR)].outbox;
                while unsent.front().is_some_and(|it| outbox.send(it.clone()).is_ok()) {
                    unsent.pop_front();
                }
            }
            self.send_deferred();
            self.send_attempts();
            self.share_processors();
            self.now_ms += 1;
            let read = self.world.members.iter_mut().flat_map(|it| it.read.drain(..));
            for mut delivery in Vec::from_iter(read.filter(|it| it.sender != MemberId::SEQUENCER)) {
                self.read(delivery.common.get_u64() as usize);
            }
        }
    }

    /// Of the trades that are meant, the share that was final within a second.
    fn prompt_share(&self, is_meant: impl Fn(&Trade) -> bool) -> f64 {
        let meant = Vec::from_iter(self.trades.iter().filter(|it| is_meant(it)));
        assert!(meant.len() > 100);
        meant.iter().filter(|it| it.wait_ms() <= 1000).count() as f64 / meant.len() as f64
    }

    /// The longest wait of the trades that are meant, and how often they were refused.
    fn worst(&self, is_meant: impl Fn(&Trade) -> bool) -> (u64, u64) {
        let meant = || self.trades.iter().filter(|it| is_meant(it));
        (meant().map(Trade::wait_ms).max().unwrap(), meant().map(|it| it.refusals).sum())
    }
}

#[test]
fn far_beyond_capacity_goodput_holds_shares_follow_the_offers_and_the_sides_agree() {
    for (times, least_goodput) in [(2, 0.9), (4, 0.8)] {
        let mut market = Market::new(2000);
        let leader = market.world.leader();
        market.offer(times * 2000 * 20, 0..20_000, false);
        market.run_until(21_000);
        let is_counted = |it: &Trade| it.due_ms >= 5000;
        let share = market.prompt_share(is_counted);
        let [busiest, least] = [BANKS.start, BANKS.end - 1]
            .map(|bank| market.prompt_share(|it| is_counted(it) && it.members[0] == bank) / share);
        let [half, whole] = [1, 2].map(|sides| {
            market.trades.iter().filter(|it| is_counted(it) && it.sides_admitted == sides).count()
        });
        let goodput = share * times as f64;
        println!("{times}: goodput {goodput:.2}, {busiest:.2} {least:.2}, {half} of {whole}");
        assert!(goodput >= least_goodput && half * 10 < whole);
        assert!([busiest, least].iter().all(|it| (0.6..1.33).contains(it)));
        assert_eq!(market.world.leader(), leader);
    }
}

#[test]
#[should_panic(expected = "known issue 2064")]
fn beyond_capacity_the_busiest_bank_keeps_three_quarters_of_the_mean_share() {
    for times in [2, 4] {
        let mut market = Market::new(2000);
        market.offer(times * 2000 * 20, 0..20_000, false);
        market.run_until(21_000);
        let busiest = market.prompt_share(|it| it.due_ms >= 5000 && it.members[0] == BANKS.start);
        let share = busiest / market.prompt_share(|it| it.due_ms >= 5000);
        assert!(share >= 0.75, "known issue 2064: {share:.2} at {times} times the capacity");
    }
}

#[test]
fn a_burst_that_is_not_patient_gets_in_by_its_retries_and_starves_nobody() {
    let mut market = Market { is_patient: false, ..Market::new(4000) };
    market.offer(1000 * 15, 0..15_000, false);
    market.offer(30_000, 1000..1001, true);
    market.run_until(16_000);
    let (burst, others) = (market.worst(|it| it.can_wait), market.worst(|it| !it.can_wait));
    println!("the burst {burst:?}, the others {others:?}");
    assert!(matches!((burst, others), ((..12_500, 1..), (..1000, 0))));
}

#[test]
fn nothing_is_refused_just_below_capacity() {
    let mut market = Market::new(2000);
    market.offer(1800 * 10, 0..10_000, false);
    market.run_until(11_000);
    assert!(matches!(market.worst(|_| true), (..250, 0)));
}

#[test]
fn a_burst_that_can_wait_is_never_refused_uses_the_room_that_is_left_and_starves_nobody() {
    for counterparty in [None, Some(BANKS.start)] {
        let mut market = Market { counterparty, ..Market::new(4000) };
        market.offer(1000 * 15, 0..15_000, false);
        market.offer(30_000, 1000..1001, true);
        market.run_until(16_000);
        let (burst, others) = (market.worst(|it| it.can_wait), market.worst(|it| !it.can_wait));
        println!("{counterparty:?}: the burst {burst:?}, the others {others:?}");
        assert!(matches!((burst, others), ((..12_500, 0), (..1000, 0))));
    }
}

#[test]
fn a_counterparty_gets_its_trades_in_as_fast_as_its_own_node_reads_even_from_another_site() {
    let mut market = Market { counterparty: Some(BANKS.start), ..Market::new(1_000_000) };
    market.speeds.insert(BANKS.start, 4 * 25_000);
    market.world.members[usize::from(BANKS.start - MEDIATOR)].reads_late_by =
        Duration::from_millis(20);
    market.offer(20_000 * 4, 0..4000, true);
    market.run_until(5000);
    let (all, later) = (market.worst(|_| true), market.worst(|it| it.due_ms >= 3000));
    println!("all {all:?}, later {later:?}");
    assert!(matches!((all, later), ((..2000, 0), (..250, 0))));
}

#[test]
fn an_overloaded_counterparty_is_kept_busy_with_trades_that_both_sides_admit() {
    let mut market = Market { counterparty: Some(BANKS.start), ..Market::new(1_000_000) };
    market.speeds.insert(BANKS.start, 4 * 2000);
    market.offer(2 * 2000 * 15, 0..15_000, false);
    market.run_until(16_000);
    let goodput = 2.0 * market.prompt_share(|it| it.due_ms >= 5000);
    assert!(goodput >= 0.9, "{goodput}");
}

#[test]
fn members_that_are_slow_or_lie_about_their_queues_hold_up_only_the_trades_that_need_them() {
    let mut market = Market::new(4000);
    let (slow, liars) = (ISSUERS[0], BANKS.start..BANKS.start + 3);
    market.speeds.insert(slow, 300);
    [false, true].into_iter().for_each(|can_wait| market.offer(8000, 0..8000, can_wait));
    for step in 1..=180 {
        for liar in liars.clone() {
            market.world.request(
                usize::from(liar - MEDIATOR),
                Request::Queueing(OwnWaits { at_node: Duration::MAX, at_clients: Duration::MAX }),
            );
        }
        market.run_until(step * 50);
    }
    let needs_none = |it: &Trade| it.members.iter().all(|it| *it != slow && !liars.contains(it));
    assert!(market.prompt_share(|it| !needs_none(it)) < 0.5);
    assert!(matches!(market.worst(needs_none), (..100, 0)), "{:?}", market.worst(needs_none));
}

#[test]
fn calls_that_queue_in_clients_raise_a_level_only_if_they_do_at_most_members() {
    for (members, is_shed) in [(3, false), (20, true)] {
        let mut market = Market::new(1_000_000);
        // Nodes that have nothing to read would be no faster with less.
        market.world.members.iter_mut().for_each(|it| it.reads_late_by = Duration::from_millis(20));
        market.offer(6000, 0..3000, false);
        for step in 1..=300 {
            let queueing = market.world.members.iter_mut().rev().take(members);
            queueing.for_each(|it| it.outbox.note_call_wait(Duration::from_millis(500)));
            market.run_until(step * 10);
        }
        assert_eq!(market.worst(|_| true).1 > 0, is_shed);
    }
}

#[test]
fn calls_that_a_node_leaves_unread_give_it_a_level_of_its_own() {
    let mut market = Market::new(1_000_000);
    market.offer(2000, 0..2000, false);
    for step in 1..=200 {
        let outbox = &mut market.world.members[usize::from(BANKS.start - MEDIATOR)].outbox;
        outbox.note_call_wait(Duration::from_millis(500));
        if step % 20 == 0 {
            outbox.note_unread_calls();
        }
        market.run_until(step * 10);
    }
    let refusals = |needs| market.worst(|it| it.members.contains(&BANKS.start) == needs).1;
    assert!(refusals(true) > 0 && refusals(false) == 0);
}

#[test]
fn a_node_that_reads_promptly_but_cannot_make_its_attempts_gets_a_level_of_its_own() {
    let mut market = Market::new(1_000_000);
    let outbox = &mut market.world.members[usize::from(BANKS.start - MEDIATOR)].outbox;
    outbox.set_follow_up_lag(Duration::from_millis(500));
    market.offer(2000, 0..2000, false);
    market.run_until(2000);
    let refusals = |needs| market.worst(|it| it.members.contains(&BANKS.start) == needs).1;
    assert!(refusals(true) > 0 && refusals(false) == 0);
}

#[derive(Clone, Copy, Debug)]
enum Hiccup {
    Frozen(u16),
    Slow(u16),
    Log,
}

impl Market {
    fn set_hiccup(&mut self, hiccup: Hiccup, is_on: bool) {
        match hiccup {
            Hiccup::Frozen(id) => self.world.members[usize::from(id - MEDIATOR)].is_frozen = is_on,
            Hiccup::Slow(id) => _ = self.speeds.insert(id, if is_on { 500 } else { 4 * 5000 }),
            Hiccup::Log => self.world.machines.iter_mut().for_each(|it| it.is_frozen = is_on),
        }
    }
}

#[test]
fn a_hiccup_below_capacity_delays_trades_and_refuses_none() {
    use Hiccup::{Frozen, Log, Slow};
    for hiccup in [Frozen(BANKS.start), Slow(BANKS.start), Log] {
        let (counterparty, settle_within) = (Some(BANKS.start), Some(Duration::from_secs(3)));
        let mut market = Market { counterparty, settle_within, ..Market::new(1_000_000) };
        market.speeds.insert(BANKS.start, 4 * 5000);
        market.offer(3000 * 8, 0..8000, false);
        for (until_ms, is_on) in [(2000, false), (3000, true), (9000, false)] {
            market.set_hiccup(hiccup, is_on);
            market.run_until(until_ms);
        }
        let (all, later) = (market.worst(|_| true), market.worst(|it| it.due_ms >= 6000));
        println!("{hiccup:?}: all {all:?}, later {later:?}");
        assert!(matches!((all, later), ((..3000, 0), (..250, 0))));
    }
}

#[test]
fn a_sudden_overload_is_under_control_in_two_seconds_and_its_level_goes_within_one_of_its_end() {
    let ends = [2, 4].map(|times| {
        let mut market = Market::new(2000);
        // So that the workload does not change with the number of messages that a start takes.
        market.world.rng.set_word_pos(8192);
        market.offer(1000 * 12, 0..12_000, false);
        market.offer((times * 2000 - 1000) * 6, 2000..8000, false);
        market.run_until(13_000);
        let share = |span: Range<u64>| market.prompt_share(|it| span.contains(&it.due_ms));
        let by_half = Vec::from_iter((4..24).map(|it| share(it * 500..it * 500 + 500)));
        println!("{times} times, by half seconds: {by_half:.2?}");
        (times as f64 * share(4000..6000), share(9000..12_000))
    });
    assert!(ends.iter().all(|(goodput, after)| *goodput >= 0.8 && *after >= 0.99), "{ends:?}");
}

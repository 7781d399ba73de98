//! What admission control lets in when a reader cannot keep up, and how long that then waits.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Buf;
use rand::RngExt;
use stream::wire::Request;
use stream::{
    AdmissionError, AdmissionRequest, Class, DedupKey, LONGEST_AFTER_A_SIGN, MemberId,
    MemberPolicy, OverloadMark, Quota, Submission, Timestamp, Work,
};

use super::submission;
use super::world::World;
use crate::Retention;

/// Of member 2, which most trades need. The others read as fast as it comes.
const CAPACITY_PER_S: u64 = 3000;
const SENDERS: usize = 20;
/// In the world's list: that member, one that every trade needs, and then the senders.
const BUSY: usize = 0;
const WITNESS: usize = 1;
/// How long a client goes on trying.
const GIVE_UP_MS: u64 = 15_000;

#[derive(Default)]
struct Trade {
    sender: usize,
    needs_busy: bool,
    due_ms: u64,
    /// How often admission control stopped it, and how often its client was told so.
    stops: u64,
    refusals: u64,
    /// When its latest call began.
    called_ms: u64,
    sent_ms: Option<u64>,
    read_ms: Option<u64>,
}

/// Nodes that hold a call when admission control says so, and clients that try again when they are told to.
struct Market {
    world: World,
    now_ms: u64,
    trades: Vec<Trade>,
    to_send: BTreeMap<u64, Vec<usize>>,
    silences: usize,
}

impl Market {
    fn new() -> Self {
        let mut world = World::new(3, Retention::default(), 0);
        (2..4 + SENDERS).for_each(|id| _ = world.join_from_the_beginning(id as u16, id));
        world.members[BUSY].reads_per_s = Some(CAPACITY_PER_S);
        world.run_ms(3000);
        world.members.iter_mut().for_each(|member| member.read.clear());
        Self { world, now_ms: 0, trades: Vec::new(), to_send: BTreeMap::new(), silences: 0 }
    }

    /// From the first `senders`, by Zipf's law.
    fn offer(&mut self, count: u64, span_ms: Range<u64>, senders: usize, needs_busy: bool) {
        for _ in 0..count {
            let rank = (senders as f64 + 1.0).powf(self.world.rng.random()) as usize;
            let (sender, due_ms) = (WITNESS + rank, self.world.rng.random_range(span_ms.clone()));
            self.to_send.entry(due_ms).or_default().push(self.trades.len());
            let called_ms = due_ms;
            self.trades.push(Trade { sender, needs_busy, due_ms, called_ms, ..Trade::default() });
        }
    }

    fn send(&mut self, number: usize) {
        let trade = &mut self.trades[number];
        let recipients: &[u16] = if trade.needs_busy { &[2, 3] } else { &[3] };
        let request = Submission {
            once: Some(DedupKey((number as u128).to_le_bytes())),
            ..submission(Class::NewWork, (number as u64).to_be_bytes().to_vec(), recipients)
        };
        let outbox = &mut self.world.members[trade.sender].outbox;
        let (now, mark) = (self.world.now, DedupKey((number as u128).to_le_bytes()));
        let members = recipients.iter().copied().map(MemberId).collect();
        let passed = outbox.glance(now, &mut AdmissionRequest::new(members, mark, mark, Work::New));
        let Err(shut) = passed.and_then(|()| outbox.admit(now, &request, Work::New)) else {
            trade.sent_ms = Some(self.now_ms);
            return outbox.send(request).unwrap();
        };
        trade.stops += 1;
        self.silences += usize::from(matches!(shut, AdmissionError::Silent(_)));
        let (age, rng) =
            (Duration::from_millis(self.now_ms - trade.called_ms), &mut self.world.rng);
        let held = shut.hold_for(age, rng);
        let again_ms =
            self.now_ms + held.unwrap_or_else(|| shut.retry_after(rng)).as_millis() as u64;
        if held.is_none() {
            (trade.refusals, trade.called_ms) = (trade.refusals + 1, again_ms);
        }
        if again_ms < trade.due_ms + GIVE_UP_MS {
            self.to_send.entry(again_ms).or_default().push(number);
        }
    }

    fn run_until(&mut self, end_ms: u64) {
        while self.now_ms < end_ms {
            let due = self.to_send.remove(&self.now_ms).unwrap_or_default();
            due.into_iter().for_each(|number| self.send(number));
            self.world.run_ms(1);
            self.now_ms += 1;
            for reader in [BUSY, WITNESS] {
                for mut delivery in self.world.members[reader].read.drain(..) {
                    if delivery.sender == MemberId::SEQUENCER {
                        continue;
                    }
                    let Ok(number) = delivery.common.try_get_u64() else { continue };
                    let trade = &mut self.trades[number as usize];
                    if trade.needs_busy == (reader == BUSY) {
                        trade.read_ms = Some(self.now_ms);
                    }
                }
            }
        }
    }

    /// A real trade passes its reader twice, so it has half of its second for each.
    fn goodput_share(&self, span_ms: Range<u64>) -> f64 {
        let good = self
            .trades
            .iter()
            .filter(|it| it.needs_busy && span_ms.contains(&it.due_ms) && it.wait_ms() <= 500);
        good.count() as f64 / (CAPACITY_PER_S * (span_ms.end - span_ms.start) / 1000) as f64
    }

    fn longest_admitted_ms(&self) -> u64 {
        let waits = self
            .trades
            .iter()
            .filter_map(|it| Some(it.read_ms.unwrap_or(self.now_ms) - it.sent_ms?));
        waits.max().unwrap()
    }

    fn last_read_ms(&self, due_ms: Range<u64>) -> u64 {
        let trades = self.trades.iter().filter(|it| due_ms.contains(&it.due_ms));
        trades.map(|it| it.read_ms.unwrap_or(u64::MAX)).max().unwrap()
    }

    fn refusals(&self) -> u64 {
        self.trades.iter().map(|it| it.refusals).sum()
    }

    fn stops(&self) -> u64 {
        self.trades.iter().map(|it| it.stops).sum()
    }

    fn assert_untouched(&self, is_meant: impl Fn(&Trade) -> bool, longest_ms: u64) {
        let meant: Vec<_> = self.trades.iter().filter(|it| is_meant(it)).collect();
        let touched = meant.iter().filter(|it| it.stops > 0 || it.wait_ms() > longest_ms);
        assert!(meant.len() > 100);
        let touched = Vec::from_iter(touched.map(|it| (it.due_ms, it.stops, it.wait_ms())));
        assert_eq!(touched, [], "of {}", meant.len());
    }
}

impl Trade {
    fn wait_ms(&self) -> u64 {
        self.read_ms.map_or(u64::MAX, |read_ms| read_ms - self.due_ms)
    }
}

#[test]
fn at_twice_a_readers_capacity_most_of_it_goes_to_trades_that_are_on_time() {
    for senders in [SENDERS, 1] {
        let mut market = Market::new();
        market.offer(2 * CAPACITY_PER_S * 20, 0..20_000, senders, true);
        market.run_until(21_000);
        let (share, longest_ms) = (market.goodput_share(0..20_000), market.longest_admitted_ms());
        let refusals = market.refusals() as f64 / market.trades.len() as f64;
        let stops = market.stops() as f64 / market.trades.len() as f64;
        println!(
            "{senders}: goodput {share:.2}, longest {longest_ms} ms, refusals {refusals:.2}, stops {stops:.2}"
        );
        assert!(share > 0.85 && longest_ms < 1000 && refusals < 1.5 && stops < 2.0);
        assert_eq!(market.silences, 0);
    }
}

#[test]
fn nothing_is_turned_away_below_capacity_even_if_the_reader_stalls_now_and_then() {
    for senders in [SENDERS, 1] {
        let mut market = Market::new();
        market.offer(CAPACITY_PER_S * 8, 0..10_000, senders, true);
        for second in 1..=10 {
            for (until_ms, per_s) in [(880, CAPACITY_PER_S), (1000, 0)] {
                market.world.members[BUSY].reads_per_s = Some(per_s);
                market.run_until((second - 1) * 1000 + until_ms);
            }
        }
        market.assert_untouched(|trade| trade.due_ms < 9000, 250);
    }
}

/// Whether it is read within five seconds, and nothing that is let in waits for long. The `workload` is a position of the
/// generator, so that it does not change with the number of messages that a start takes.
fn reads_a_burst_in_time(workload: u128) -> bool {
    let mut market = Market::new();
    market.world.rng.set_word_pos(workload);
    market.offer(CAPACITY_PER_S / 3 * 8, 0..8000, SENDERS, true);
    // A node takes some time to work through its calls.
    market.offer(CAPACITY_PER_S * 5 / 3, 2000..2500, SENDERS, true);
    market.run_until(9000);
    let (last_ms, longest_ms) = (market.last_read_ms(0..2500), market.longest_admitted_ms());
    println!("last {last_ms} ms, longest {longest_ms} ms, refusals {}", market.refusals());
    last_ms < 2000 + 4500 && longest_ms < 1500
}

#[test]
fn a_burst_of_most_of_two_seconds_work_is_read_within_five() {
    assert!(reads_a_burst_in_time(8138));
}

#[test]
fn a_burst_is_read_within_five_seconds_whatever_the_workload() {
    let late = (1..=20).map(|it| it << 20).filter(|it| !reads_a_burst_in_time(*it));
    assert_eq!(Vec::from_iter(late), []);
}

/// A link of 500 kbit/s carries about fifty requests a second, and a request times out after 2 s.
#[test]
#[should_panic(expected = "known issue 9502")]
fn what_is_let_in_for_a_very_slow_reader_does_not_time_out() {
    let mut market = Market::new();
    market.offer(200 * 15, 0..15_000, SENDERS, true);
    market.run_until(3000);
    market.world.members[BUSY].reads_per_s = Some(50);
    market.run_until(15_000);
    let waits = market
        .trades
        .iter()
        .filter(|it| it.due_ms >= 6000)
        .filter_map(|it| Some(it.read_ms.unwrap_or(market.now_ms) - it.sent_ms?));
    let late = waits.filter(|wait_ms| *wait_ms >= 2000).count();
    assert_eq!(late, 0, "known issue 9502");
}

#[test]
fn the_backlog_of_a_pause_is_read_within_five_seconds_of_waking() {
    let mut market = Market::new();
    market.offer(CAPACITY_PER_S / 5 * 18, 0..18_000, SENDERS, true);
    market.offer(10_000, 0..18_000, SENDERS, false);
    for (until_ms, is_frozen) in [(1000, false), (11_000, true), (19_000, false)] {
        market.world.members[BUSY].is_frozen = is_frozen;
        market.run_until(until_ms);
    }
    let last_ms = market.last_read_ms(0..11_000);
    println!("last {last_ms} ms, refusals {}", market.refusals());
    assert!(last_ms < 11_000 + 4500);
    market.assert_untouched(|trade| !trade.needs_busy, 10);
}

#[test]
fn a_reader_that_is_slow_or_says_so_holds_up_only_the_trades_that_need_it() {
    let mut market = Market::new();
    market.world.members[BUSY].reads_per_s = Some(300);
    market.offer(10_000, 0..10_000, SENDERS, true);
    market.offer(10_000, 0..10_000, SENDERS, false);
    market.run_until(10_100);
    assert!(market.refusals() > 5000);
    market.assert_untouched(|trade| !trade.needs_busy, 10);
}

#[test]
fn a_sender_that_ignores_its_pace_starves_nobody() {
    let mut market = Market::new();
    let flooder = market.world.join_from_the_beginning(100, 0);
    market.world.members[BUSY].reads_per_s = Some(1000);
    market.offer(1000, 0..10_000, SENDERS, true);
    for step in 1..=120 {
        let outbox = &mut market.world.members[flooder].outbox;
        (0..500).for_each(|_| _ = outbox.send(submission(Class::Completion, "", &[2])));
        market.run_until(step * 100);
    }
    let late = market.trades.iter().filter(|trade| trade.wait_ms() > 1000).count();
    assert_eq!(late, 0);
}

#[test]
fn a_flood_does_not_silence_a_reader_however_slow_its_machine() {
    for reads_per_s in [100, 250, 400] {
        let mut market = Market::new();
        let flooder = market.world.join_from_the_beginning(100, 0);
        market.world.members[BUSY].reads_per_s = Some(reads_per_s);
        // The first allowance is handed out before anything is known of the reader's speed.
        let settled_ms = 2000 + 1_024_000 / reads_per_s;
        market.offer(100, settled_ms..settled_ms + 10_000, SENDERS, true);
        for step in 1..=settled_ms / 100 + 120 {
            let outbox = &mut market.world.members[flooder].outbox;
            (0..500).for_each(|_| _ = outbox.send(submission(Class::NewWork, "", &[2])));
            market.run_until(step * 100);
        }
        assert_eq!(market.silences, 0, "at {reads_per_s} a second");
        assert!(market.longest_admitted_ms() < 1000, "at {reads_per_s} a second");
    }
}

#[test]
fn work_that_others_have_prepared_goes_before_new_work_and_that_before_retries() {
    let mut market = Market::new();
    market.offer(2 * CAPACITY_PER_S * 3, 0..3000, SENDERS, true);
    market.run_until(3000);
    let now = market.world.now + Duration::from_secs(1);
    let outbox = &mut market.world.members[WITNESS + 1].outbox;
    let mut admits = |number: u128, work| {
        let once = Some(DedupKey((!number).to_le_bytes()));
        outbox
            .admit(now, &Submission { once, ..submission(Class::NewWork, "", &[2]) }, work)
            .is_ok()
    };
    let refused = (0..10_000).find(|number| !admits(*number, Work::New)).unwrap();
    assert!(admits(10_000, Work::Prepared) && admits(10_001, Work::Preparing));
    assert!(!admits(refused, Work::Prepared));
}

#[test]
fn a_glance_uses_up_no_room_and_stops_only_what_the_door_would() {
    let mut market = Market::new();
    market.offer(2 * CAPACITY_PER_S * 3, 0..3000, SENDERS, true);
    market.run_until(3000);
    let now = market.world.now + Duration::from_secs(1);
    let outbox = &mut market.world.members[WITNESS + 1].outbox;
    let passes = |outbox: &mut stream::Outbox, reader, number: u128| {
        let (recipients, mark) =
            (vec![stream::MemberId(reader)], DedupKey((!number).to_le_bytes()));
        outbox.glance(now, &mut AdmissionRequest::new(recipients, mark, mark, Work::New)).is_ok()
    };
    let above_the_level = (0..10_000).find(|number| passes(outbox, 2, *number)).unwrap();
    assert!((0..10_000).all(|_| passes(outbox, 2, above_the_level)));
    while outbox.admit(now, &submission(Class::NewWork, "", &[2]), Work::New).is_ok() {}
    assert!(!passes(outbox, 2, above_the_level) && passes(outbox, 3, 10_000));
}

#[test]
fn a_reader_whose_stream_stops_for_a_moment_is_not_taken_for_an_overloaded_one() {
    let mut market = Market::new();
    market.offer(CAPACITY_PER_S, 0..4000, SENDERS, true);
    market.run_until(2000);
    market.world.members[BUSY].is_starved = true;
    market.run_until(2450);
    market.world.members[BUSY].is_starved = false;
    market.run_until(6000);
    assert_eq!(market.trades.iter().filter(|it| it.stops > 0).count(), 0);
    assert!(market.trades.iter().all(|it| it.wait_ms() < 1000));
}

/// The busy reader has a third of its capacity to do, and is frozen or all but stops for `stall_ms`.
/// Returns how long after that the last trade of the stall was let in, and the most that any 100 ms let in.
fn after_a_stall(stall_ms: u64, is_frozen: bool) -> (u64, usize) {
    let mut market = Market::new();
    let end_ms = 1000 + stall_ms;
    market.offer(end_ms + 4000, 0..end_ms + 4000, SENDERS, true);
    market.run_until(1000);
    let busy = &mut market.world.members[BUSY];
    (busy.is_frozen, busy.reads_per_s) = (is_frozen, Some(200));
    market.run_until(end_ms);
    let busy = &mut market.world.members[BUSY];
    (busy.is_frozen, busy.reads_per_s) = (false, Some(CAPACITY_PER_S));
    market.run_until(end_ms + 4000);
    let stalled = market.trades.iter().filter(|it| it.due_ms < end_ms);
    let last_ms = stalled.map(|it| it.sent_ms.unwrap()).max().unwrap() - end_ms;
    let mut by_tenth = BTreeMap::new();
    for sent_ms in market.trades.iter().filter_map(|it| it.sent_ms) {
        *by_tenth.entry(sent_ms / 100).or_insert(0) += 1;
    }
    let most = by_tenth.into_values().max().unwrap();
    let (refusals, longest_ms) = (market.refusals(), market.longest_admitted_ms());
    println!(
        "{stall_ms} ms, frozen {is_frozen}: last {last_ms} ms, most {most}, \
         refusals {refusals}, longest {longest_ms} ms"
    );
    (last_ms, most)
}

#[test]
fn what_a_stall_held_up_goes_in_soon_after_it_but_not_all_at_once() {
    for (stall_ms, is_frozen) in
        [800, 1300, 2000].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let (last_ms, most) = after_a_stall(stall_ms, is_frozen);
        assert!(last_ms < 250 + stall_ms / 2 && most < 600);
    }
}

#[test]
fn every_member_learns_how_long_the_api_of_one_has_been_saturated() {
    let Market { mut world, .. } = Market::new();
    for _ in 0..8 {
        world.members[BUSY].outbox.set_saturated(true);
        world.run_ms(250);
    }
    let began = world.true_time().minus(Duration::from_millis(1500));
    for member in &world.members {
        let named = member.read.last().and_then(OverloadMark::of).unwrap().members;
        assert!(named[0].since < began, "{named:?}");
    }
    // The next mark says that it has lasted.
    world.run_ms(400);
    let last = world.members[WITNESS].read.last().unwrap();
    let named = OverloadMark::of(last).unwrap().members;
    assert_eq!(Vec::from_iter(named.iter().map(|it| it.member)), [world.members[BUSY].id]);
    let overload = named[0].since..last.timestamp;
    assert!(world.members.iter().all(|member| member.read.last().unwrap().common == last.common));
    assert!(overload.end.since(overload.start) > Duration::from_millis(1900), "{overload:?}");

    world.members[BUSY].outbox.set_saturated(false);
    world.run_ms(1000);
    world.members.iter_mut().for_each(|member| member.read.clear());
    world.run_ms(3000);
    assert!(world.members.iter().all(|member| member.read.is_empty()));
}

#[test]
fn a_report_of_overload_passes_the_work_that_is_held_up_and_holds_up_no_vote() {
    let Market { mut world, .. } = Market::new();
    world.members[BUSY].reads_per_s = Some(10);
    (0..2000).for_each(|_| world.send(BUSY, submission(Class::NewWork, "instruction", &[2])));
    world.run_ms(500);
    let report = submission(Class::Completion, "report", &[2]);
    assert_eq!(world.members[BUSY].outbox.admit(world.now, &report, Work::Unpaced), Ok(()));
    world.send(BUSY, report);
    world.send(BUSY, submission(Class::Completion, "what follows it", &[3]));
    world.run_ms(50);
    let read = world.members[WITNESS].read.iter().filter(|it| OverloadMark::of(it).is_none());
    assert_eq!(read.count(), 1);
}

#[test]
fn the_leader_marks_the_whole_ledger_once_many_members_are_overloaded_but_never_for_a_hiccup() {
    for (members, quarters, expected) in [(2, 8, Some(false)), (6, 8, Some(true)), (6, 1, None)] {
        let Market { mut world, .. } = Market::new();
        for _ in 0..quarters {
            world.members[..members].iter_mut().for_each(|it| it.outbox.set_saturated(true));
            world.run_ms(250);
        }
        world.run_ms(2000);
        let lasting = world.members[SENDERS].read.iter().filter_map(|delivery| {
            Some(Vec::from_iter(OverloadMark::of(delivery)?.lasting(delivery.timestamp)))
        });
        let last = lasting.rev().find(|it| !it.is_empty());
        assert_eq!(last.map(|it| it.contains(&MemberId::SEQUENCER)), expected);
    }
}

#[test]
fn a_reader_behind_a_slow_link_gets_none_of_a_senders_other_trades_turned_away() {
    let mut market = Market::new();
    market.world.members[BUSY].reads_late_by = Duration::from_millis(450);
    // They shrink the sender's window at that reader, which never reads soon enough for it to grow again.
    for _ in 0..6 {
        market.world.send(WITNESS + 1, submission(Class::NewWork, vec![0xff; 500 << 10], &[2]));
    }
    market.world.run_ms(8_000);
    market.world.members[BUSY].read.clear();
    market.offer(60 * 15, 0..15_000, 1, true);
    market.offer(10 * 13, 2_000..15_000, 1, false);
    market.run_until(16_000);
    market.assert_untouched(|it| !it.needs_busy, 250);
    let served = market.trades.iter().filter(|it| it.needs_busy && it.read_ms.is_some());
    assert!(served.count() > 10 * 15);
}

#[test]
fn large_envelopes_for_a_reader_that_lags_get_none_of_a_senders_other_trades_turned_away() {
    for late_by_ms in [450, 800] {
        let mut market = Market::new();
        market.world.members[BUSY].reads_late_by = Duration::from_millis(late_by_ms);
        // By then, those that were sent before there was a pace have gone.
        market.offer(10 * 15, 25_000..40_000, 1, false);
        let mut large = submission(Class::NewWork, "large", &[2]);
        large.parts[0].1 = vec![0; 290 << 10].into();
        let mut sent = 0;
        for now_ms in (0..42_000).step_by(50) {
            let (now, outbox) = (market.world.now, &mut market.world.members[WITNESS + 1].outbox);
            if outbox.admit(now, &large, Work::Promised(Duration::from_secs(2))).is_ok() {
                outbox.send(large.clone()).unwrap();
                sent += 1;
            }
            market.run_until(now_ms);
        }
        market.assert_untouched(|_| true, 1_250);
        assert!(sent > 30);
    }
}

/// Calls that are refused for being late cost little, so a node can look calm while it works through them.
/// Six members have been saturated for so many quarters of a second, until two seconds ago.
fn after_an_overload(quarters: u32) -> World {
    let Market { mut world, .. } = Market::new();
    for _ in 0..quarters {
        world.members[..6].iter_mut().for_each(|it| it.outbox.set_saturated(true));
        world.run_ms(250);
    }
    world.members.iter_mut().for_each(|it| it.outbox.set_saturated(false));
    world.run_ms(2000);
    world
}

/// So many `members` get `each` late calls in every quarter of a second. Returns whether there was a mark.
fn call_late(world: &mut World, quarters: u32, members: usize, each: u32) -> bool {
    for _ in 0..quarters {
        for member in &mut world.members[..members] {
            for _ in 0..each {
                let work = Work::Waiting { rank: 0, settle_by: Timestamp(1) };
                let mark = DedupKey([0; 16]);
                let mut call = AdmissionRequest::new(Vec::new(), mark, mark, work);
                member.outbox.glance(world.now, &mut call).unwrap();
            }
        }
        world.run_ms(250);
    }
    let read = std::mem::take(&mut world.members[SENDERS].read);
    read.iter().any(|it| OverloadMark::of(it).is_some())
}

#[test]
fn late_calls_prolong_an_overload_of_the_whole_ledger_but_begin_none() {
    for (quarters, late_members, is_marked) in [(8, 6, true), (8, 1, false), (0, 6, false)] {
        let world = &mut after_an_overload(quarters);
        call_late(world, 32, late_members, 10);
        assert_eq!(call_late(world, 8, late_members, 10), is_marked);
        call_late(world, 4, 0, 0);
        assert!(!call_late(world, 8, 0, 0));
    }
}

/// Bug 296.
#[test]
fn a_trickle_of_late_calls_prolongs_no_overload_and_a_flood_of_them_none_for_ever() {
    for (each, quarters) in [(3, 1), (250, 60)] {
        let world = &mut after_an_overload(8);
        call_late(world, quarters, 6, each);
        assert!(!call_late(world, 24, 6, each), "{each} in a quarter of a second");
    }
}

/// A sudden overload often deposes the leader, which must not start the count again.
#[test]
fn a_new_leader_learns_from_the_log_since_when_the_whole_ledger_has_been_overloaded() {
    for saturated in [6, 2] {
        let Market { mut world, .. } = Market::new();
        let began = world.true_time();
        for _ in 0..4 {
            world.members[..saturated].iter_mut().for_each(|it| it.outbox.set_saturated(true));
            world.run_ms(250);
        }
        let leader = world.leader();
        world.lose_power(leader);
        world.close_connections_of(leader);
        world.run_ms(3000);
        let marks = world.members[SENDERS].read.iter().filter_map(OverloadMark::of);
        let whole = marks.flat_map(|it| it.members).find(|it| it.member == MemberId::SEQUENCER);
        let is_early = whole.map(|it| it.since < began.plus(Duration::from_millis(500)));
        assert_eq!(is_early, (saturated == 6).then_some(true));
    }
}

#[test]
fn a_member_that_finds_the_leader_during_an_overload_is_sent_a_mark_at_once() {
    let Market { mut world, .. } = Market::new();
    let is_marked = |world: &mut World, member: usize| {
        world.members[BUSY].outbox.set_saturated(true);
        world.members[member].read.iter().any(|it| OverloadMark::of(it).is_some())
    };
    world.until("the overload is marked", |world| is_marked(world, WITNESS));
    let late = world.join_from_the_beginning(4 + SENDERS as u16, 0);
    let took = world.until("the newcomer has a mark", |world| is_marked(world, late));
    assert!(took < Duration::from_millis(500), "{took:?}");
}

/// On starved processors an overload can keep the log without a leader from its first moment. The entry
/// that ends a trade's time must then have the mark. An outage alone is no overload.
#[test]
fn an_overload_that_leaves_the_log_without_a_leader_is_marked_before_any_reader_passes_that_time() {
    for saturated in [6, 0] {
        let Market { mut world, .. } = Market::new();
        let (settle_by, leader) = (world.true_time().plus(Duration::from_secs(3)), world.leader());
        world.lose_power(leader);
        world.lose_power((leader + 1) % 3);
        for quarter in 0..60 {
            if quarter == 12 {
                world.start(leader);
                world.start((leader + 1) % 3);
            }
            world.members[..saturated].iter_mut().for_each(|it| it.outbox.set_saturated(true));
            world.run_ms(250);
        }
        let first = world.members[0].read.iter().find_map(OverloadMark::of);
        let is_in_time = first.map(|OverloadMark { after, members }| {
            after < settle_by
                && members[0].member == MemberId::SEQUENCER
                && members[0].since < settle_by
        });
        assert_eq!(is_in_time, (saturated > 0).then_some(true));
    }
}

/// The members give their signs before the log stops, or just after, and then again at the end.
#[test]
fn an_overload_is_marked_however_long_the_log_then_stands_still_but_not_for_all_of_that_time() {
    for signs in [0..3, 4..12] {
        let mut world = super::quotas::with_a_small_quota();
        let member = world.join_from_the_beginning(2, 0);
        world.run_ms(3000);
        let (stopped_at, leader) = (world.true_time().plus(Duration::from_secs(1)), world.leader());
        for quarter in 0..180 {
            for replica in [leader, (leader + 1) % 3] {
                match quarter {
                    4 => world.lose_power(replica),
                    160 => world.start(replica),
                    _ => {}
                }
            }
            let is_saturated = signs.contains(&quarter) || quarter >= 150;
            world.members[member].outbox.set_saturated(is_saturated);
            world.run_ms(250);
        }
        let after = |seconds| stopped_at.plus(Duration::from_secs(seconds));
        let mut later = world.members[member].read.iter().filter(|it| it.timestamp > after(30));
        let named = later.find_map(OverloadMark::of).unwrap().members;
        let covers = |time| {
            named.iter().any(|it| (it.since..it.seen_at.plus(LONGEST_AFTER_A_SIGN)).contains(&time))
        };
        assert_eq!([after(3), after(25)].map(covers), [true, false], "{signs:?}");
    }
}

#[test]
fn a_new_leader_marks_an_overload_even_for_a_member_that_has_yet_to_find_it() {
    let mut world = super::quotas::with_a_small_quota();
    let [busy, starved] = [2, 4].map(|id| world.join_from_the_beginning(id, 0));
    let leader = world.leader();
    world.members[starved].is_frozen = true;
    world.lose_power(leader);
    let mark =
        |world: &World, member: usize| world.members[member].read.iter().find_map(OverloadMark::of);
    world.until("the overload is marked", |world| {
        world.members[busy].outbox.set_saturated(true);
        mark(world, busy).is_some()
    });
    world.members[starved].is_frozen = false;
    world.until("the other has a mark", |world| mark(world, starved).is_some());
    assert_eq!(mark(&world, starved), mark(&world, busy));
}

#[test]
fn an_overload_has_lasted_even_if_its_signs_are_over_a_second_apart() {
    let Market { mut world, .. } = Market::new();
    for _ in 0..2 {
        world.members[BUSY].outbox.set_saturated(true);
        world.run_ms(1_500);
    }
    let last = world.members[WITNESS].read.last().unwrap();
    assert_eq!(OverloadMark::of(last).unwrap().lasting(last.timestamp).count(), 1);
}

#[test]
fn an_overload_is_marked_from_its_first_sign() {
    let Market { mut world, .. } = Market::new();
    world.members[BUSY].outbox.set_saturated(true);
    world.run_ms(150);
    let first = world.members[WITNESS].read.iter().find_map(OverloadMark::of);
    assert_eq!(first.map(|it| it.members[0].member), Some(world.members[BUSY].id));
}

#[test]
fn a_burst_for_a_reader_that_lags_gets_none_of_a_senders_other_trades_turned_away() {
    let mut market = Market::new();
    market.world.members[BUSY].reads_late_by = Duration::from_millis(450);
    let mut large = submission(Class::NewWork, "large", &[2]);
    large.parts[0].1 = vec![0; 290 << 10].into();
    (0..20).for_each(|_| market.world.send(WITNESS + 1, large.clone()));
    market.offer(10 * 8, 0..8_000, 1, false);
    market.run_until(10_000);
    assert_eq!(market.stops(), 0);
}

#[test]
fn a_burst_for_a_reader_that_lags_or_is_paused_delays_no_other_trade_and_arrives_once_in_order() {
    for (count, bytes, is_frozen, changes_leader) in [
        (20u32, 290 << 10, false, false),
        (20, 290 << 10, true, false),
        (1_000, 100, false, false),
        (20, 290 << 10, false, true),
    ] {
        let mut market = Market::new();
        market.world.members[BUSY].reads_late_by = Duration::from_millis(450);
        market.world.members[BUSY].is_frozen = is_frozen;
        for number in 0..count {
            let mut burst = submission(Class::NewWork, number.to_be_bytes().to_vec(), &[2, 5]);
            burst.parts[0].1 = vec![0; bytes].into();
            market.world.send(WITNESS + 1, burst);
        }
        market.offer(120, 0..4_000, 1, false);
        market.run_until(1_500);
        if changes_leader {
            let leader = market.world.leader();
            market.world.lose_power(leader);
            market.world.close_connections_of(leader);
        }
        market.run_until(40_000);
        if !changes_leader {
            market.assert_untouched(|_| true, 250);
        }
        assert!(market.trades.iter().all(|it| it.read_ms.is_some()));
        let read = market.world.members[WITNESS + 2].read.iter();
        let burst = read.filter(|it| it.sender != MemberId::SEQUENCER);
        assert!(burst.map(|it| it.common.clone().get_u32()).eq(0..count), "{count} of {bytes}");
    }
}

#[test]
fn a_member_cannot_pile_up_answers_to_recalls_that_it_never_reads() {
    let Market { mut world, .. } = Market::new();
    world.members[BUSY].is_frozen = true;
    (0..20_000).for_each(|_| world.request(BUSY, Request::Recall));
    world.run_ms(20);
    assert!(world.members[BUSY].unread_weight() < 100_000);
}

/// Bug 293. The log stands still for a moment as the leader's link gets slow, and again as it hands over.
#[test]
fn a_slow_leader_on_a_calm_ledger_is_no_overload() {
    let mut market = Market::new();
    let leader = market.world.leader();
    market.offer(400, 0..4_000, 3, false);
    let machine = &mut market.world.machines[leader];
    (machine.late_ms, machine.hears_late_ms) = (100, 100);
    market.run_until(5_000);
    assert_ne!(market.world.leader(), leader);
    assert_eq!(market.world.members[SENDERS].read.iter().find_map(OverloadMark::of), None);
    assert_eq!(market.stops(), 0);
}

/// Bug 665. As above, while the last member has hundreds of submissions waiting for its quota.
#[test]
fn work_that_waits_for_a_strangers_quota_makes_no_overload_of_a_slow_leader() {
    for slow_after_ms in (1_000..1_400).step_by(25) {
        let mut market = Market::new();
        let (world, mut policy) = (&mut market.world, stream::Policy::default());
        let stranger = MemberId(3 + SENDERS as u16);
        policy.terms.extend((2..stranger.0).map(|id| (MemberId(id), MemberPolicy::default())));
        policy.terms.insert(
            stranger,
            MemberPolicy {
                quota: Quota::new(1, 10_000).plus_overdraft(),
                ..MemberPolicy::default()
            },
        );
        let mut change = submission(Class::Registry, "terms", &[]);
        change.parts.push((MemberId::SEQUENCER, postcard::to_stdvec(&policy).unwrap().into()));
        let governance = world.join(0, stream::Start::Recent(Duration::ZERO), 0);
        world.send(governance, change);
        world.run_ms(500);
        let junk = submission(Class::NewWork, vec![0; 1_000], &[stranger.0]);
        (0..300).for_each(|_| world.send(SENDERS + 1, junk.clone()));
        world.run_ms(slow_after_ms);

        let leader = world.leader();
        (world.machines[leader].late_ms, world.machines[leader].hears_late_ms) = (100, 100);
        market.offer(400, 0..4_000, 3, false);
        market.run_until(5_000);
        assert_eq!(market.world.members[SENDERS].read.iter().find_map(OverloadMark::of), None);
        assert_eq!(market.stops(), 0, "{slow_after_ms}");
    }
}

/// Bug 293.
#[test]
fn a_quick_change_of_leader_makes_no_lasting_overload_of_one_members_hiccup() {
    for lost_after_ms in [150, 400, 800] {
        let Market { mut world, .. } = Market::new();
        let leader = world.leader();
        world.members[BUSY].outbox.set_saturated(true);
        world.run_ms(100);
        world.members[BUSY].outbox.set_saturated(false);
        world.run_ms(lost_after_ms);
        world.lose_power(leader);
        world.close_connections_of(leader);
        world.run_ms(4_000);
        let marks = world.members[SENDERS].read.iter();
        let lasting =
            marks.filter_map(|it| Some(OverloadMark::of(it)?.lasting(it.timestamp).count()));
        assert_eq!(lasting.max(), Some(0), "{lost_after_ms} ms");
    }
}

/// Bugs 664 and 603.
#[test]
fn leaders_that_follow_each_other_quickly_do_not_keep_an_overload_alive() {
    let Market { mut world, .. } = Market::new();
    for _ in 0..8 {
        world.members[..6].iter_mut().for_each(|it| it.outbox.set_saturated(true));
        world.run_ms(250);
    }
    world.members.iter_mut().for_each(|it| it.outbox.set_saturated(false));
    let ended_at = world.true_time();
    while world.true_time() < ended_at.plus(Duration::from_secs(25)) {
        let leader = world.leader();
        world.lose_power(leader);
        world.close_connections_of(leader);
        world.leader();
        world.start(leader);
        world.all_ready();
        world.run_ms(500);
    }
    world.run_ms(3000);
    let last = world.members[SENDERS].read.iter().rfind(|it| OverloadMark::of(it).is_some());
    let outlasted = last.unwrap().timestamp.since(ended_at);
    assert!(outlasted < Duration::from_secs(2), "{outlasted:?}");
    let seen_at = last.and_then(OverloadMark::of).unwrap().members[0].seen_at;
    assert!(ended_at < last.unwrap().timestamp && seen_at <= ended_at, "no leader saw it again");
    assert!(ended_at.since(seen_at) < Duration::from_secs(2));
}

/// The first mark that the member reads, once the log has gone on.
fn first_mark(world: &mut World, member: usize) -> Option<OverloadMark> {
    world.run_ms(8_000);
    world.members[member].read.iter().find_map(OverloadMark::of)
}

/// Bug 941. A starved member gets its word in with one follower, and then has no turn for a long time.
#[test]
fn a_sign_that_reached_only_a_follower_is_marked_whoever_leads_next() {
    for (hearer, loses_leader) in [(1, false), (1, true), (2, true)] {
        let mut world = super::quotas::with_a_small_quota();
        let reader = world.join_from_the_beginning(2, 0);
        world.run_ms(3000);
        let leader = world.leader();
        if loses_leader {
            world.lose_power(leader);
        }
        let said_at = world.true_time();
        world.call((leader + hearer) % 3, MemberId(4), [Request::Saturated]);
        let mark = first_mark(&mut world, reader).expect("the sign is marked");
        assert_eq!(mark.members[0].member, MemberId(4));
        assert!(mark.members[0].seen_at.since(said_at) < Duration::from_millis(100), "{mark:?}");
        assert!(!loses_leader || mark.after <= said_at, "{mark:?}");
    }
}

/// Bug 941.
#[test]
fn a_sign_outlives_the_replica_that_heard_it() {
    let mut world = super::quotas::with_a_small_quota();
    let reader = world.join_from_the_beginning(2, 0);
    world.run_ms(3000);
    let leader = world.leader();
    let hearer = (leader + 1) % 3;
    world.machines[leader].is_frozen = true;
    world.call(hearer, MemberId(4), [Request::Saturated]);
    world.run_ms(100);
    world.lose_power(hearer);
    world.run_ms(500);
    world.machines[leader].is_frozen = false;
    assert_eq!(first_mark(&mut world, reader).unwrap().members[0].member, MemberId(4));
}

#[test]
fn word_of_a_sign_that_comes_long_after_the_log_has_gone_on_is_not_marked_again() {
    let mut world = super::quotas::with_a_small_quota();
    let reader = world.join_from_the_beginning(2, 0);
    world.run_ms(3000);
    let leader = world.leader();
    world.machines.iter_mut().for_each(|it| it.repeats_after_ms = Some(10_000));
    world.call((leader + 1) % 3, MemberId(4), [Request::Saturated]);
    world.run_ms(20);
    world.machines.iter_mut().for_each(|it| it.repeats_after_ms = None);
    world.run_ms(5_000);
    world.members[reader].read.clear();
    world.run_ms(5_100);
    world.lose_power(leader);
    assert_eq!(first_mark(&mut world, reader), None);
}

/// Bug 941. No member says a word. Sequencers that are merely paused have waited for no processor.
#[test]
fn a_log_that_stops_while_its_sequencers_wait_for_processors_is_overloaded() {
    for is_starved in [true, false] {
        let mut world = super::quotas::with_a_small_quota();
        let reader = world.join_from_the_beginning(2, 0);
        world.run_ms(3000);
        let settle_by = world.true_time().plus(Duration::from_secs(2));
        for machine in &mut world.machines {
            machine.is_frozen = true;
            machine.waited += Duration::from_secs(if is_starved { 4 } else { 0 });
        }
        world.run_ms(4000);
        world.machines.iter_mut().for_each(|it| it.is_frozen = false);
        let is_in_time = first_mark(&mut world, reader).map(|OverloadMark { after, members }| {
            let whole = members.iter().find(|it| it.member == MemberId::SEQUENCER).unwrap();
            after < settle_by && (whole.since..whole.seen_at).contains(&settle_by)
        });
        assert_eq!(is_in_time, is_starved.then_some(true));
    }
}

#[test]
fn a_wait_for_processors_is_no_overload_while_the_log_goes_on() {
    let mut world = super::quotas::with_a_small_quota();
    let reader = world.join_from_the_beginning(2, 0);
    world.run_ms(3000);
    let cut_off = (world.leader() + 1) % 3;
    for quarter in 0..40 {
        // It is heard, but hears no commit.
        world.cuts.extend((0..3).filter(|_| quarter > 20).map(|from| (from, cut_off)));
        world.machines.iter_mut().for_each(|it| it.waited += Duration::from_millis(200));
        world.run_ms(250);
    }
    assert_eq!(first_mark(&mut world, reader), None);
}

//! No step walks a whole book. Each test counts the open instructions and offers that a node reads for a tenth of
//! a second of the log, since it votes on nothing else meanwhile.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use harbourline_simulator::stage::{NODES, Stage, key, keys, legs, member, offer, party, setting};
use ledger::{Amendment, BusinessDay, Controls, Date, Instruction, Offer, Offset, Priority, Term};
use participant::state::schema::{INSTRUCTION_RECORDS, OFFERS, OPEN_OFFERS, Serial};
use participant::{Participant, PendingCommand, SubmitCommand, Tie};
use seal::{Change, Subject};
use store::{MemoryStore, Read, Rows, Store, StoreError};
use stream::{Batch, MemberId, Position};

const STEP: Duration = Duration::from_millis(100);
const HOUR: Duration = Duration::from_secs(3600);
/// As many as the trades of that time at the target's rate.
const ALLOWED: usize = 2000;
const BOOK: u64 = 2500;

thread_local!(static SCANS: Cell<u64> = const { Cell::new(0) });
thread_local!(static ROWS: Cell<u64> = const { Cell::new(0) });

/// A disk that notes which keys are looked up, and counts its scans and all the rows that it gives.
#[derive(Clone)]
struct Watched(Arc<(MemoryStore, Mutex<BTreeSet<Vec<u8>>>)>);

impl Store for Watched {
    fn snapshot(&self) -> Box<dyn Read + Send + Sync + '_> {
        Box::new(self.clone())
    }

    fn write_sorted(&self, _: &[store::Change]) -> Result<(), StoreError> {
        unreachable!("nothing is flushed")
    }
}

impl Read for Watched {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        let row = self.0.0.snapshot().get(key)?.map(Cow::into_owned);
        ROWS.set(ROWS.get() + u64::from(row.is_some()));
        self.0.1.lock().unwrap().extend(row.as_ref().map(|_| key.to_vec()));
        Ok(row.map(Cow::Owned))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        SCANS.set(SCANS.get() + 1);
        let rows = Vec::from_iter(self.0.0.snapshot().scan(keys));
        Box::new(rows.into_iter().inspect(|_| ROWS.set(ROWS.get() + 1)))
    }
}

/// How much of its book `b` reads in each step, from the one that begins with the `event`.
fn read_at(mut stage: Stage, event: impl FnOnce(&mut Stage)) -> Vec<usize> {
    let (me, governance) = (member("b"), keys(MemberId::GOVERNANCE).public());
    let disk = Watched(Arc::new((stage.disk("b"), Mutex::default())));
    let mut core = Participant::open(me, keys(me), governance, Arc::new(disk.clone())).unwrap();
    NODES.into_iter().for_each(|node| stage.pause(node));
    event(&mut stage);
    SCANS.set(0);
    ROWS.set(0);
    let tables = [OFFERS.encode(&()), INSTRUCTION_RECORDS.encode(&())];
    let step = |number| {
        let unread = stage.log.iter().filter(|it| it.timestamp > core.position().offset);
        let own = unread.filter_map(|it| it.submission.delivery_to(me, it.sender, it.timestamp));
        let through = Position { offset: stage.now().plus(STEP * number), ..Position::default() };
        let batch = Batch { deliveries: own.collect(), through };
        disk.0.1.lock().unwrap().clear();
        core.on_batch(&batch, &|_, _| unreachable!("nothing is stolen")).unwrap();
        let read = disk.0.1.lock().unwrap();
        read.iter().filter(|key| tables.iter().any(|it| key.starts_with(it))).count()
    };
    (1..=30).map(step).collect()
}

fn is_paced(read: &[usize]) -> bool {
    read.iter().all(|it| *it <= ALLOWED)
}

fn assert_reads_all_at_a_pace(read: &[usize]) {
    assert!(is_paced(read) && read.iter().sum::<usize>() >= BOOK as usize, "{read:?}");
}

fn make_offers(stage: &mut Stage, controls: Controls, settle_by: impl Fn(u64) -> Offset) {
    stage.make_offers((1..=BOOK).map(|it| Offer {
        controls,
        settle_by: settle_by(it),
        ..offer(&it.to_string(), &format!("b receives a {it} BOND"))
    }));
    // They are alleged by then.
    stage.pass_to(stage.now().plus(40 * STEP));
}

/// The book is for a day whose opening is put off, that long before it.
fn read_when_a_day_moves(notice: Duration) -> Vec<usize> {
    let mut stage = Stage::default();
    let (date, opening) = (Date::constant(2031, 3, 10), stage.now().plus(2 * HOUR));
    let list = |stage: &mut Stage, opens_at| {
        let (date, closes_at) = (date.to_string(), opening.plus(2 * HOUR));
        let day = BusinessDay { date, opens_at, cash_cut_off: closes_at, closes_at };
        stage.govern(&Change::SetCalendar(vec![day].try_into().unwrap())).unwrap();
    };
    list(&mut stage, opening);
    let controls = Controls { settle_on: Some(date), ..Controls::default() };
    make_offers(&mut stage, controls, |_| opening.plus(2 * HOUR));
    stage.pass_to(opening.minus(notice));
    read_at(stage, |stage| list(stage, opening.plus(HOUR)))
}

/// One side of each of `b`'s payments. They reach the nodes in one batch.
fn instruct_all(stage: &mut Stage, side: &str, priority: Priority) {
    let term = Term::SettleBy(stage.now().plus(HOUR));
    let controls = Controls { priority, ..Controls::default() };
    for number in 0..BOOK {
        let (key, legs) = (key(&format!("b/{number}")), legs("b pays a 1 EUR"));
        let own = Instruction { party: party(side), key, legs, sides: None };
        let command = stage.ask(&party(side), |it| it.instruct_with(own, term, controls)).unwrap();
        let mut call = PendingCommand::new(SubmitCommand::new(command, false), Duration::ZERO);
        stage.poll_at(member(side), &mut call, Duration::ZERO).unwrap();
    }
}

fn read_when_a_suspension_ends(priority: Priority) -> Vec<usize> {
    let mut stage = Stage::default();
    let suspend = |stage: &mut Stage, is_suspended| {
        let subject = Subject::Party(party("a"));
        stage.govern(&Change::Suspend { subject, is_suspended }).unwrap();
    };
    instruct_all(&mut stage, "b", priority);
    suspend(&mut stage, true);
    stage.pass_to(stage.now().plus(40 * STEP));
    read_at(stage, |stage| suspend(stage, false))
}

fn read_when_offers_expire(spacing: Duration) -> Vec<usize> {
    let mut stage = Stage::default();
    let first = stage.now().plus(HOUR);
    make_offers(&mut stage, Controls::default(), |it| first.plus(spacing * it as u32));
    stage.pass_to(first.minus(STEP));
    read_at(stage, |stage| stage.pass_to(first))
}

/// No build can make offers under an earlier format any more, so the book has copies of a recorded one.
fn read_at_the_upgrade(recording: &[u8]) -> Vec<usize> {
    let mut stage = Stage::after(recording);
    let disk = stage.altered_disk("b", |db| {
        let (_, record) = OFFERS.with_prefix(db, &party("b")).next().unwrap().unwrap();
        for key in (BOOK..2 * BOOK).map(|it| (party("b"), Serial(it))) {
            OFFERS.put(db, &key, &record);
            OPEN_OFFERS.put(db, &key, &());
        }
    });
    stage.restart("b", disk);
    read_at(stage, Stage::upgrade)
}

#[test]
fn a_day_that_is_moved_in_good_time_walks_no_book() {
    assert_reads_all_at_a_pace(&read_when_a_day_moves(HOUR));
}

#[test]
#[should_panic(expected = "known issue 5000")]
fn a_day_that_is_moved_at_the_last_moment_walks_no_book() {
    let read = read_when_a_day_moves(STEP / 2);
    assert!(is_paced(&read), "known issue 5000: {read:?}");
}

/// Bug 9903. Each scan looks at all that its step has written, so one for each page took quadratic time.
#[test]
fn a_day_that_is_moved_at_the_last_moment_takes_no_scan_for_each_page() {
    assert_eq!(read_when_a_day_moves(STEP / 2).iter().sum::<usize>(), BOOK as usize);
    assert!(SCANS.get() < BOOK / 64, "{}", SCANS.get());
}

#[test]
fn the_upgrade_from_format_6_walks_no_book() {
    assert!(is_paced(&read_at_the_upgrade(include_bytes!("formats/stages/dated-6.bin"))));
}

#[test]
#[should_panic(expected = "known issue 5001")]
fn the_upgrade_from_format_5_walks_no_book() {
    let read = read_at_the_upgrade(include_bytes!("formats/stages/dated-5.bin"));
    assert!(is_paced(&read), "known issue 5001: {read:?}");
}

#[test]
fn the_end_of_a_suspension_walks_no_book_of_normal_priority() {
    assert_reads_all_at_a_pace(&read_when_a_suspension_ends(Priority::Normal));
}

#[test]
fn the_end_of_a_suspension_walks_no_book_of_high_priority() {
    assert_reads_all_at_a_pace(&read_when_a_suspension_ends(Priority::High));
}

/// None of the book has that account, or that party.
#[test]
fn a_bar_that_stops_nothing_reads_no_instruction_when_it_is_imposed_or_lifted() {
    let mut stage = Stage::default();
    stage.set_account("b opens b/client").unwrap();
    instruct_all(&mut stage, "b", Priority::High);
    stage.pass_to(stage.now().plus(40 * STEP));
    for text in ["b freezes b/client", "b opens b/client"] {
        let set = |stage: &mut Stage| {
            let tie = Tie { id: text.into(), ..stage.tie() };
            let length = stage.log.len();
            stage.set_account_tied(&setting(text), tie).unwrap();
            assert!(stage.log.len() > length, "{text} has not reached the log");
        };
        let read = read_at(stage.fork(), set);
        assert!(read == [0; 30] && ROWS.get() < 100, "{text}: {} {read:?}", ROWS.get());
        set(&mut stage);
    }
    for is_suspended in [true, false] {
        let change = Change::Suspend { subject: Subject::Party(party("c")), is_suspended };
        let read = read_at(stage.fork(), |stage| stage.govern(&change).unwrap());
        assert!(read == [0; 30] && ROWS.get() < 100, "{} {read:?}", ROWS.get());
        stage.govern(&change).unwrap();
    }
}

#[test]
fn deadlines_that_are_spread_out_walk_no_book() {
    assert_reads_all_at_a_pace(&read_when_offers_expire(STEP / 100));
}

#[test]
#[should_panic(expected = "known issue 9902")]
fn deadlines_that_fall_together_walk_no_book() {
    let read = read_when_offers_expire(Duration::ZERO);
    assert!(is_paced(&read), "known issue 9902: {read:?}");
}

/// All are matched, and none is coordinated.
#[test]
fn a_high_priority_in_the_middle_of_a_book_that_is_not_all_funded_is_assessed_from_a_few_rows() {
    let mut stage = Stage::default();
    stage.fund("b", &format!("{} EUR", BOOK * 7 / 10));
    instruct_all(&mut stage, "b", Priority::High);
    instruct_all(&mut stage, "a", Priority::Normal);
    stage.pass_to(stage.now().plus(40 * STEP));
    let is_short = |number| {
        let status = stage.instruction("b", &format!("b/{number}")).unwrap();
        status.waiting_for.contains(&ledger::Obstacle::Funds("EUR".parse().unwrap()))
    };
    assert_eq!([BOOK * 7 / 10 - 1, BOOK * 7 / 10].map(is_short), [false, true]);
    let read = read_at(stage, |stage| {
        let later = Some(stage.now().plus(2 * HOUR));
        let amendment = Amendment { settle_by: later, ..Amendment::default() };
        stage.amend("b", &format!("b/{}", BOOK / 2), amendment).unwrap();
    });
    assert!(read[0] > 0 && ROWS.get() < 100, "{}", ROWS.get());
}

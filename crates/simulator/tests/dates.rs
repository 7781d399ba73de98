//! A business date follows its day through every change of the calendar, and a closed day stays.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, keys, legs, member, offer, party};
use ledger::InstructionState::{self, Expired, Pending, Settled, Unmatched};
use ledger::{
    Amendment, BusinessDay, Code, Controls, Date, Instruction, NearMiss, Offer, OfferFilter,
    Offset, Priority, Problem, Term, Until,
};
use participant::{Amend, ChangeOffer, Command, PendingCommand};
use seal::{Change, Standing};
use stream::MemberId;

const SALE: (&str, &str) = ("s", "a delivers b 10 BOND for 95 EUR");
const PURCHASE: (&str, &str) = ("p", "b receives a 10 BOND for 95 EUR");

/// It is after any day in UTC that has one of the dates here.
const NEVER: When = At(4_000_000_000);

/// A day of the month, or a second from the start.
#[derive(Clone, Copy, Debug)]
enum When {
    On(i8),
    At(u64),
}
use When::{At, On};

impl From<u64> for When {
    fn from(seconds: u64) -> Self {
        At(seconds)
    }
}

fn date(day: i8) -> Date {
    Date::constant(2031, 3, day)
}

/// Its times are in seconds from its start.
struct Market {
    stage: Stage,
    start: Offset,
}

impl Market {
    fn new() -> Self {
        let mut stage = Stage::default();
        stage.fund("a", "10 BOND");
        stage.fund("b", "100 EUR");
        let mut market = Self { start: stage.now(), stage };
        market.list(&[(10, 0, 10), (11, 20, 30), (12, 40, 50)]);
        market
    }

    fn at(&self, seconds: u64) -> Offset {
        self.start.plus(Duration::from_secs(seconds))
    }

    /// Each day of the month, with its opening and its close.
    fn list(&mut self, days: &[(u8, u64, u64)]) {
        self.stage.govern(&self.listing(days)).unwrap();
    }

    fn listing(&self, days: &[(u8, u64, u64)]) -> Change {
        let days = days.iter().map(|&(day, opens, closes)| BusinessDay {
            date: format!("2031-03-{day}"),
            opens_at: self.at(opens),
            cash_cut_off: self.at(closes),
            closes_at: self.at(closes),
        });
        Change::SetCalendar(Vec::from_iter(days).try_into().unwrap())
    }

    fn controls(&self, from: impl Into<When>) -> Controls {
        let (settle_from, settle_on) = match from.into() {
            At(seconds) => (Some(self.at(seconds)), None),
            On(day) => (None, Some(date(day))),
        };
        Controls { settle_from, settle_on, priority: Priority::High, ..Controls::default() }
    }

    fn deadline(&self, by: impl Into<When>) -> (Offset, Until) {
        match by.into() {
            At(seconds) => (self.at(seconds), Until::Offset),
            On(day) => (Offset::MAX, Until::Close(date(day))),
        }
    }

    fn offer(
        &mut self,
        (name, text): (&str, &str),
        from: impl Into<When>,
        by: impl Into<When>,
    ) -> Result<(), Problem> {
        let (settle_by, until) = self.deadline(by);
        let controls = Controls { until, ..self.controls(from) };
        self.stage.make_offer(Offer { controls, settle_by, ..offer(name, text) }).map(drop)
    }

    fn instruct(
        &mut self,
        side: &str,
        from: impl Into<When>,
        by: impl Into<When>,
    ) -> Result<(), Problem> {
        let side = Instruction {
            party: party(side),
            key: key("c/t"),
            legs: legs("b pays a 5 EUR"),
            sides: None,
        };
        let (settle_by, until) = self.deadline(by);
        let controls = Controls { until, ..self.controls(from) };
        self.stage.instruct_with(side, Term::SettleBy(settle_by), controls).map(drop)
    }

    fn coordinate(&mut self, name: &str, (at, until): (Offset, Until)) -> Result<(), Problem> {
        let controls = Controls { until, ..Controls::default() };
        self.stage.coordinate_under(Term::SettleBy(at), name, &["a", "b"], controls).map(drop)
    }

    /// One trade by offers, and one by instructions.
    fn agree(&mut self, from: impl Into<When>, by: impl Into<When>) {
        let (from, by) = (from.into(), by.into());
        [SALE, PURCHASE].into_iter().for_each(|it| self.offer(it, from, by).unwrap());
        ["a", "b"].into_iter().for_each(|it| self.instruct(it, from, by).unwrap());
        self.stage.coordinate_within(Some(Duration::from_secs(99)), "c/t", &["a", "b"]).unwrap();
    }

    fn pass_to(&mut self, seconds: u64) {
        while self.stage.now() < self.at(seconds) {
            self.stage.pass_to(self.stage.now().plus(Duration::from_millis(250)));
        }
    }

    fn states_at(&mut self, seconds: u64) -> [InstructionState; 2] {
        self.pass_to(seconds);
        [self.stage.offer("b", "p").state, self.stage.instruction("b", "c/t").unwrap().state]
    }

    #[track_caller]
    fn assert_settles_at(&mut self, seconds: u64) {
        assert_eq!(self.states_at(seconds - 1), [Pending; 2], "before {seconds}");
        assert_eq!(self.states_at(seconds + 1), [Settled; 2], "after {seconds}");
    }
}

#[test]
fn a_trade_settles_when_its_day_opens_however_that_has_moved() {
    let moves: [(&[_], _); 7] = [
        (&[(10, 0, 24), (11, 26, 30)], 26),
        (&[(10, 0, 8), (11, 12, 18)], 12),
        (&[(10, 0, 30), (11, 40, 50), (12, 60, 70)], 40),
        (&[(10, 0, 8), (11, 12, 18), (12, 20, 30)], 12),
        (&[(10, 20, 30), (11, 40, 50)], 40),
        (&[(10, 0, 24), (12, 40, 50)], 40),
        (&[(10, 0, 8), (12, 12, 18)], 12),
    ];
    for (days, opening) in moves {
        let mut market = Market::new();
        market.agree(On(11), 99);
        market.pass_to(3);
        market.list(days);
        market.stage.restart("b", market.stage.disk("b"));
        market.assert_settles_at(opening);
    }
}

#[test]
fn a_date_that_leaves_the_calendar_and_comes_back_keeps_its_trades() {
    let mut market = Market::new();
    market.agree(On(11), 99);
    market.list(&[(10, 0, 30)]);
    assert_eq!(market.states_at(22), [Pending; 2]);
    market.list(&[(10, 0, 24), (11, 26, 30)]);
    market.assert_settles_at(26);
}

#[test]
fn an_offset_stays_although_the_day_that_opened_or_closed_at_it_has_moved() {
    let mut market = Market::new();
    market.agree(20, 99);
    market.list(&[(10, 0, 24), (11, 26, 30)]);
    market.assert_settles_at(20);

    let mut market = Market::new();
    market.offer(PURCHASE, 20, 30).unwrap();
    market.instruct("b", 20, 30).unwrap();
    market.close_at(24);
    market.assert_expires_at(30);
}

#[test]
fn a_date_that_crosses_a_calendar_on_its_way_is_filed_by_the_new_one() {
    let mut market = Market::new();
    let both = [("a", SALE), ("b", PURCHASE)];
    for (side, (name, text)) in both {
        let controls = Controls { until: Until::Close(date(11)), ..market.controls(On(11)) };
        let legs = legs("b pays a 5 EUR");
        let instruction = Instruction { party: party(side), key: key("c/t"), legs, sides: None };
        let term = Term::SettleBy(Offset::MAX);
        let command =
            market.stage.ask(&party(side), |it| it.instruct_with(instruction, term, controls));
        market.stage.delay(side);
        market.begin(side, participant::SubmitCommand::new(command.unwrap(), false));
        let offer = Offer { controls, settle_by: Offset::MAX, ..offer(name, text) };
        market.begin(side, participant::MakeOffer::new(offer, false));
    }
    market.list(&[(10, 0, 31), (11, 32, 38)]);
    market.pass_to(1);
    both.iter().for_each(|(side, _)| market.stage.let_through(side));
    market.coordinate("c/t", market.deadline(On(11))).unwrap();
    market.assert_settles_at(32);
}

#[test]
fn a_date_that_crosses_a_calendar_and_both_openings_shows_the_new_one() {
    let mut market = Market::new();
    market.list(&[(10, 0, 1), (11, 3, 30)]);
    let (legs, controls) = (legs("b pays a 5 EUR"), market.controls(On(11)));
    let instruction = Instruction { party: party("a"), key: key("c/t"), legs, sides: None };
    let term = Term::SettleBy(market.at(99));
    let command = market.stage.ask(&party("a"), |it| it.instruct_with(instruction, term, controls));
    market.stage.delay("a");
    market.begin("a", participant::SubmitCommand::new(command.unwrap(), false));
    market.list(&[(10, 0, 1), (11, 2, 30)]);
    market.pass_to(4);
    market.stage.let_through("a");
    market.pass_to(5);
    let shown = market.stage.instruction("a", "c/t").unwrap().controls.settle_from;
    assert_eq!(shown, Some(market.at(2)));
}

#[test]
fn both_sides_show_an_opening_that_is_moved_after_it_has_passed() {
    for opening in [1, 3, 8] {
        let mut market = Market::new();
        market.list(&[(10, 0, 1), (11, 2, 30)]);
        market.instruct("a", On(11), 99).unwrap();
        market.offer(SALE, On(11), 99).unwrap();
        market.pass_to(4);
        market.list(&[(10, 0, 1), (11, opening, 30)]);
        market.pass_to(9);
        let alleged = market.stage.instruction("b", "c/t").unwrap().allegements[0].settle_from;
        // What has ended shows its row as it is.
        market.stage.cancel("a", "c/t").unwrap();
        let shown = [
            market.stage.instruction("a", "c/t").unwrap().controls.settle_from,
            market.stage.offer("a", "s").controls.settle_from,
            alleged,
        ];
        assert_eq!(shown, [Some(market.at(opening)); 3]);
    }
}

#[test]
fn a_deadline_follows_an_extension_and_a_repeat_compares_what_was_given() {
    let mut market = Market::new();
    market.agree(On(11), On(11));
    market.list(&[(10, 0, 31), (11, 32, 38), (12, 40, 50)]);
    for (from, by, code) in [
        (On(11), On(11), None),
        (At(20), At(30), None),
        (At(32), At(38), None),
        (On(11), At(37), Some(Code::IdConflict)),
        (On(11), On(12), Some(Code::IdConflict)),
        (On(10), On(11), Some(Code::IdConflict)),
    ] {
        let answers = [market.offer(SALE, from, by), market.instruct("a", from, by)];
        assert_eq!(answers.map(|it| it.err().map(|it| it.code)), [code; 2], "{from:?} {by:?}");
    }
    market.assert_settles_at(32);
}

#[test]
fn a_date_is_no_repeat_of_the_offset_at_which_it_opens_or_closes() {
    let mut market = Market::new();
    market.agree(20, 30);
    for (from, by) in [(On(11), At(30)), (At(20), On(11))] {
        let answers = [market.offer(SALE, from, by), market.instruct("a", from, by)];
        assert_eq!(answers.map(|it| it.unwrap_err().code), [Code::IdConflict; 2]);
    }
}

#[test]
fn a_repeat_may_name_a_holiday_and_nothing_new_may() {
    let mut market = Market::new();
    market.offer(SALE, On(11), On(11)).unwrap();
    market.instruct("a", On(11), On(11)).unwrap();
    market.coordinate("c/t", market.deadline(On(11))).unwrap();
    market.list(&[(10, 0, 10), (12, 40, 50)]);
    let calls = |market: &mut Market, offer, side, id| {
        let close = market.deadline(On(11));
        let answers = [
            market.offer(offer, On(11), On(11)),
            market.instruct(side, On(11), On(11)),
            market.coordinate(id, close),
        ];
        answers.map(|it| it.err().map(|it| it.code))
    };
    assert_eq!(calls(&mut market, SALE, "a", "c/t"), [None; 3]);
    assert_eq!(calls(&mut market, PURCHASE, "b", "c/new"), [Some(Code::InvalidRequest); 3]);
}

#[test]
fn only_the_same_span_repeats_a_span_and_it_keeps_the_first_deadline() {
    let span = |seconds| Until::Span(Duration::from_secs(seconds));
    for (first, second, is_repeat) in [
        (span(30), span(30), true),
        (span(30), span(31), false),
        (Until::Offset, span(30), false),
        (span(30), Until::Offset, false),
    ] {
        let mut market = Market::new();
        let mut give = |settle_by, until| {
            let controls = Controls { until, ..Controls::default() };
            let side = Instruction {
                party: party("b"),
                key: key("b/t"),
                legs: legs("b pays a 5 EUR"),
                sides: None,
            };
            [
                market
                    .stage
                    .make_offer(Offer { controls, settle_by, ..offer(SALE.0, SALE.1) })
                    .map(drop),
                market.stage.instruct_with(side, Term::SettleBy(settle_by), controls).map(drop),
                market.coordinate("b/t", (settle_by, until)),
            ]
            .map(|it| it.err().map(|it| it.code))
        };
        let end = Offset(60_000_000);
        assert_eq!(give(end, first), [None; 3]);
        assert_eq!(give(Offset(end.0 + 9), second), [(!is_repeat).then_some(Code::IdConflict); 3]);
        assert_eq!(market.stage.offer("a", "s").settle_by, end);
        assert_eq!(market.stage.instruction("b", "b/t").unwrap().deadline(), end);
    }
}

#[test]
fn two_offers_that_give_the_same_match_whatever_calendar_comes_between_them() {
    for from in [At(20), On(11)] {
        for days in
            [&[(10, 0, 10), (11, 26, 30)][..], &[(10, 0, 8), (11, 12, 18), (12, 20, 30)], &[]]
        {
            for [first, second] in [[SALE, PURCHASE], [PURCHASE, SALE]] {
                let mut market = Market::new();
                market.offer(first, from, NEVER).unwrap();
                market.pass_to(1);
                market.list(days);
                market.offer(second, from, NEVER).unwrap();
                market.pass_to(2);
                assert_eq!(market.stage.offer("b", "p").state, Pending, "{from:?} {days:?}");
            }
        }
    }
}

#[test]
fn a_near_miss_names_the_date_that_was_given() {
    let mut market = Market::new();
    market.offer(SALE, On(12), 99).unwrap();
    market.offer(PURCHASE, On(11), 99).unwrap();
    assert_eq!(market.stage.offer("b", "p").near_misses, [NearMiss::SettleDate(date(12))]);
}

/// The step that brings the calendar, and each after it, rewrites only so many.
#[test]
fn a_book_follows_a_moved_day_a_few_rows_at_a_time_and_wholly_before_that_matters() {
    for (opening, is_hurried) in [(26, false), (1, true)] {
        let mut market = Market::new();
        market.list(&[(10, 0, 1), (11, 20, 30)]);
        for number in 0..300 {
            market.offer((&format!("p{number}"), PURCHASE.1), On(11), 99).unwrap();
        }
        market.pass_to(2);
        let since = market.stage.now();
        market.list(&[(11, opening, 30)]);
        let opening = Some(market.at(opening));
        assert_eq!(market.stage.offer("b", "p0").controls.settle_from, opening);
        market.stage.restart("b", market.stage.disk("b"));
        market.pass_to(3);
        let mut moves = std::collections::BTreeMap::<Offset, usize>::new();
        for change in market.stage.offer_changes("b", since).unwrap() {
            assert_eq!(change.controls.settle_from, opening);
            *moves.entry(change.offset).or_default() += 1;
        }
        assert_eq!(moves.values().sum::<usize>(), 300);
        assert_eq!(moves.values().max(), Some(if is_hurried { &300 } else { &64 }));
    }
}

#[test]
fn an_offer_can_be_held_although_its_date_has_moved_beyond_its_deadline() {
    let mut market = Market::new();
    market.agree(On(11), 30);
    market.list(&[(10, 0, 31), (11, 32, 38)]);
    let hold = Amendment { hold: Some(true), ..Amendment::default() };
    market.stage.amend_offer("a", "s", hold).unwrap();
    assert!(market.stage.offer("a", "s").controls.is_held);
}

#[test]
fn a_last_day_that_is_cut_short_ends_its_trades_before_the_next_opens() {
    let mut market = Market::new();
    market.offer(PURCHASE, On(11), On(11)).unwrap();
    market.instruct("b", On(11), On(11)).unwrap();
    market.list(&[(10, 0, 10), (11, 20, 24), (12, 26, 50)]);
    market.offer(PURCHASE, On(11), On(11)).unwrap();
    assert_eq!(market.states_at(23), [Unmatched; 2]);
    assert_eq!(market.states_at(25), [Expired; 2]);
}

#[test]
fn offers_match_once_the_time_of_one_has_become_the_opening_of_the_others_date() {
    for (sale, purchase) in [(On(11), At(26)), (At(26), On(11))] {
        let mut market = Market::new();
        market.offer(SALE, sale, 99).unwrap();
        market.offer(PURCHASE, purchase, 99).unwrap();
        market.pass_to(3);
        market.list(&[(10, 0, 10), (11, 26, 30)]);
        market.pass_to(27);
        assert_eq!(market.stage.offer("a", "s").state, Settled);
    }
}

#[test]
fn an_offer_is_listed_under_its_date_after_the_opening_has_moved() {
    let mut market = Market::new();
    market.offer(SALE, On(11), 99).unwrap();
    market.list(&[(10, 0, 24), (11, 26, 30)]);
    for (hours, count) in [([0, 24], 0), ([26, 30], 1)] {
        let [due_from, due_before] = hours.map(|it| Some(market.at(it)));
        let filter = OfferFilter { due_from, due_before, ..OfferFilter::default() };
        assert_eq!(["a", "b"].map(|it| market.stage.offers(it, filter.clone()).len()), [count; 2]);
    }
}

#[test]
fn a_fail_stays_failing_if_a_new_calendar_omits_or_extends_its_closed_day() {
    for days in [&[(11, 20, 31)][..], &[(10, 0, 15), (11, 20, 30)]] {
        let mut market = Market::new();
        market.offer(SALE, 0, 99).unwrap();
        market.pass_to(11);
        market.list(days);
        assert!(market.stage.offer("a", "s").is_failing);
        assert_eq!(market.stage.context("a").calendar().parts().1[0].closes_at, market.at(10));
    }
}

impl Market {
    /// A purchase and an instruction that wait until the 11th closes at 30, which is then brought forward to 24.
    fn cut_short() -> Self {
        let mut market = Self::new();
        market.offer(PURCHASE, On(11), On(11)).unwrap();
        market.instruct("b", On(11), On(11)).unwrap();
        market.close_at(24);
        market
    }

    fn close_at(&mut self, close: u64) {
        self.list(&[(10, 0, 10), (11, 20, close), (12, 40, 50)]);
    }

    #[track_caller]
    fn assert_expires_at(&mut self, seconds: u64) {
        assert_eq!(self.states_at(seconds - 1), [Unmatched; 2], "before {seconds}");
        assert_eq!(self.states_at(seconds + 1), [Expired; 2], "after {seconds}");
    }
}

#[test]
fn a_deadline_goes_wherever_its_close_does() {
    for (closes, end) in [(&[30][..], 30), (&[27], 27), (&[36], 36), (&[22, 27, 36], 36)] {
        let mut market = Market::cut_short();
        closes.iter().for_each(|it| market.close_at(*it));
        market.assert_expires_at(end);
    }
}

#[test]
fn a_deadline_follows_a_close_that_is_extended_and_then_brought_forward() {
    let mut market = Market::cut_short();
    [36, 27].into_iter().for_each(|it| market.close_at(it));
    market.assert_expires_at(27);
}

#[test]
fn trades_settle_after_a_close_that_was_withdrawn() {
    let mut market = Market::new();
    market.agree(On(11), On(11));
    let hold = |market: &mut Market, hold| {
        let amendment = Amendment { hold: Some(hold), ..Amendment::default() };
        market.stage.amend_offer("a", "s", amendment).unwrap();
        market.stage.amend("a", "c/t", amendment).unwrap();
    };
    market.close_at(24);
    hold(&mut market, true);
    market.pass_to(22);
    market.close_at(30);
    assert_eq!(market.states_at(26), [Pending; 2]);
    hold(&mut market, false);
    assert_eq!(market.states_at(28), [Settled; 2]);
}

#[test]
fn a_deadline_that_its_party_has_given_since_the_cut_stays() {
    let mut market = Market::cut_short();
    let amendment = Amendment { settle_by: Some(market.at(24)), ..Amendment::default() };
    market.stage.amend_offer("b", "p", amendment).unwrap();
    market.stage.amend("b", "c/t", amendment).unwrap();
    market.close_at(30);
    market.assert_expires_at(24);
}

#[test]
fn a_repeat_may_not_give_a_close_that_is_earlier_than_the_deadline() {
    let mut market = Market::new();
    market.close_at(36);
    market.agree(On(11), On(11));
    assert_eq!(market.offer(SALE, 20, 30).unwrap_err().code, Code::IdConflict);
    assert_eq!(market.instruct("a", 20, 30).unwrap_err().code, Code::IdConflict);
}

#[test]
fn an_alleged_offer_is_not_pushed_again_however_its_day_moves() {
    let mut market = Market::new();
    market.offer(SALE, On(11), 99).unwrap();
    market.list(&[(10, 0, 24), (11, 26, 30)]);
    market.list(&[(10, 0, 8), (11, 12, 18), (12, 26, 30)]);
    market.pass_to(1);
    let changes = market.stage.offer_changes("b", market.start).unwrap();
    assert_eq!(
        Vec::from_iter(changes.iter().map(|it| (it.number, it.controls.settle_on))),
        [(1, Some(date(11)))]
    );
}

#[test]
fn an_extension_that_a_resumed_log_begins_with_counts_though_the_old_close_has_passed() {
    for (resumed_at, is_replayed, close) in
        [(15, true, 18), (11, true, 18), (15, false, 10), (11, false, 10)]
    {
        let mut market = Market::new();
        let lost = stream::Abandoned::between(market.stage.now(), market.at(resumed_at));
        market.stage.abandon(lost);
        market.stage.pass_to(market.at(15));
        let change = market.listing(&[(10, 0, 18), (11, 20, 30)]);
        let signed = market.stage.governor().advance_with(&change, &[keys(MemberId::GOVERNANCE)]);
        let Ok(Standing::Send(list)) = signed else { panic!("it is a change") };
        match is_replayed {
            true => market.stage.replay(list),
            false => _ = market.stage.send(MemberId::GOVERNANCE, list).unwrap(),
        }
        assert_eq!(market.stage.context("a").calendar().parts().1[0].closes_at, market.at(close));
    }
}

#[test]
fn an_amended_side_without_a_date_is_bound_only_by_the_hours_of_those_with_one() {
    let mut market = Market::new();
    let [opens_at, cash_cut_off, closes_at] = [0, 1, 10].map(|it| market.at(it));
    let day = BusinessDay { date: "2031-03-10".into(), opens_at, cash_cut_off, closes_at };
    market.stage.govern(&Change::SetCalendar(vec![day].try_into().unwrap())).unwrap();
    market.pass_to(2);
    let listing = seal::Listing { kind: ledger::InstrumentKind::Bond, issuer: party("a") };
    market
        .stage
        .govern(&Change::AddInstrument { instrument: "GILT".parse().unwrap(), listing })
        .unwrap();
    let held = Controls { is_held: true, ..Controls::default() };
    for (side, text, controls) in [
        ("a", "a issues b 1 GILT", market.controls(0)),
        ("b", "a issues b 1 GILT, b pays c 5 EUR", held),
        ("c", "b pays c 5 EUR", Controls::default()),
    ] {
        let side =
            Instruction { party: party(side), key: key("b/t"), legs: legs(text), sides: None };
        market.stage.instruct_with(side, Term::SettleBy(closes_at), controls).unwrap();
    }
    market.stage.coordinate_within(Some(Duration::from_secs(99)), "b/t", &["a", "b", "c"]).unwrap();
    market.pass_to(5);
    market
        .stage
        .amend("b", "b/t", Amendment { hold: Some(false), ..Amendment::default() })
        .unwrap();
    market.pass_to(9);
    let sides = ["a", "b", "c"].map(|it| market.stage.instruction(it, "b/t").unwrap());
    assert!(sides.iter().all(|it| it.state == Settled), "{sides:?}");
}

#[test]
fn an_instruction_that_is_out_of_time_can_be_listed_until_the_stream_has_its_end() {
    let mut market = Market::new();
    let end = market.at(1);
    for number in 0..1100 {
        let (key, legs) = (key(&format!("c/t{number}")), legs("b pays a 500 EUR"));
        let side = Instruction { party: party("b"), key, legs, sides: None };
        market.stage.instruct_until(side, Term::SettleBy(end)).unwrap();
    }
    market.stage.delay("b");
    market.stage.pass_to(end);
    let listed = [false, true].map(|include_ending| {
        let query = participant::InstructionQuery {
            party: party("b"),
            include_finished: false,
            include_ending,
            first: None,
            page_size: 1000,
        };
        market.stage.ask(&party("b"), |it| it.instructions(&query, &|_| false)).unwrap().0.len()
    });
    assert_eq!(listed, [0, 100]);
}

#[test]
fn a_close_that_is_withdrawn_while_a_node_is_down_ends_none_of_its_trades() {
    for (down, is_crossing) in [("a", false), ("b", false), ("a", true), ("b", true)] {
        let mut market = Market::new();
        market.agree(On(11), On(11));
        market.pass_to(3);
        if is_crossing {
            market.stage.delay(down);
        }
        market.close_at(24);
        market.pass_to(4);
        market.stage.pause(down);
        market.close_at(30);
        market.stage.let_through(down);
        market.stage.restart("c", market.stage.disk("c"));
        market.pass_to(26);
        market.stage.wake(down);
        assert_eq!(market.states_at(29), [Settled; 2], "{down} {is_crossing}");
    }
}

impl Market {
    /// Only `a` has given the close of the 11th, and it holds both trades.
    fn held_until_the_close() -> Self {
        let mut market = Self::new();
        market.agree(On(11), 99);
        market.amend_both("a", Some(true), On(11));
        market.pass_to(3);
        market
    }

    fn amend_both(&mut self, side: &str, hold: Option<bool>, by: impl Into<When>) {
        let (settle_by, until) = self.deadline(by);
        let amendment =
            Amendment { hold, settle_by: Some(settle_by), until, ..Amendment::default() };
        self.stage.amend_offer(side, if side == "a" { "s" } else { "p" }, amendment).unwrap();
        self.stage.amend(side, "c/t", amendment).unwrap();
    }

    fn instructions(&self, side: &str) -> Vec<ledger::InstructionStatus> {
        let query = participant::InstructionQuery {
            party: party(side),
            include_finished: true,
            include_ending: true,
            first: None,
            page_size: 10,
        };
        self.stage.ask(&party(side), |it| it.instructions(&query, &|_| false)).unwrap().0
    }

    #[track_caller]
    fn assert_match_ends_at(&mut self, seconds: u64) {
        assert_eq!(self.states_at(seconds - 1), [Pending; 2], "before {seconds}");
        assert_eq!(self.states_at(seconds + 1), [Expired; 2], "after {seconds}");
    }
}

#[test]
fn the_deadline_of_a_counterparty_that_is_down_follows_its_close() {
    for (closes, end) in [(&[24][..], 24), (&[24, 27], 27), (&[24, 36], 36), (&[36], 36)] {
        let mut market = Market::held_until_the_close();
        market.stage.pause("a");
        closes.iter().for_each(|it| market.close_at(*it));
        market.assert_match_ends_at(end);
    }
}

#[test]
fn a_counterparty_learns_that_a_cut_deadline_has_become_the_partys_own() {
    let mut market = Market::held_until_the_close();
    market.close_at(24);
    market.amend_both("a", None, 24);
    market.close_at(30);
    market.assert_match_ends_at(24);
}

#[test]
fn a_deadline_follows_the_close_of_a_day_that_is_dropped_and_listed_again() {
    for (cuts_first, close, end) in
        [(true, 30, 30), (true, 36, 36), (true, 22, 22), (false, 24, 24)]
    {
        let mut market = Market::new();
        market.offer(PURCHASE, On(11), On(11)).unwrap();
        market.instruct("b", On(11), On(11)).unwrap();
        if cuts_first {
            market.close_at(24);
        }
        market.list(&[(10, 0, 10), (12, 40, 50)]);
        market.close_at(close);
        market.assert_expires_at(end);
    }
}

#[test]
fn no_calendar_changes_whether_a_trade_was_due_in_the_past() {
    for days in [&[][..], &[(10, 0, 10), (11, 25, 30)]] {
        let mut market = Market::new();
        market.instruct("b", On(11), 99).unwrap();
        market.pass_to(23);
        market.list(days);
        assert!(market.stage.instruction("b", "c/t").unwrap().was_due(market.at(22)), "{days:?}");
    }
}

#[test]
fn offers_whose_first_attempt_outlasts_the_earlier_deadline_expire_together() {
    for (sale, purchase) in [(99, 2), (2, 99)] {
        let mut market = Market::new();
        market.offer(SALE, 0, sale).unwrap();
        market.pass_to(1);
        market.stage.delay("mint");
        market.offer(PURCHASE, 0, purchase).unwrap();
        assert_eq!(market.stage.offer("a", "s").state, InstructionState::InFlight);
        market.pass_to(9);
        let states = [("a", "s"), ("b", "p")].map(|(side, it)| market.stage.offer(side, it).state);
        assert_eq!(states, [Expired; 2], "{sale} {purchase}");
    }
}

#[test]
fn a_deadline_that_passes_on_its_way_is_too_late_though_nothing_is_in_flight() {
    fn check<C: Command>(amend: fn(Amendment) -> C) {
        let mut market = Market::new();
        market.offer(PURCHASE, 0, 99).unwrap();
        market.instruct("b", 0, 99).unwrap();
        market.stage.delay("b");
        let soon = market.stage.now().plus(Duration::from_millis(500));
        let to = Amendment { settle_by: Some(soon), if_revision: Some(0), ..Amendment::NONE };
        let mut call = PendingCommand::new(amend(to), Duration::ZERO);
        let mut refusal = |stage: &mut Stage| {
            stage.poll_at(member("b"), &mut call, Duration::ZERO).err().map(|it| it.code)
        };
        assert_eq!(refusal(&mut market.stage), None);
        market.pass_to(1);
        market.stage.let_through("b");
        market.pass_to(2);
        assert_eq!(refusal(&mut market.stage), Some(Code::TooLate));
    }
    check(|to| Amend::new(party("b"), key("c/t"), to));
    check(|to| ChangeOffer::amend(party("b"), "p".parse().unwrap(), to));
}

#[test]
fn both_sides_count_an_expiry_to_the_close_which_is_never_before_its_list() {
    for close in [30, 24] {
        let mut market = Market::held_until_the_close();
        market.pass_to(25);
        market.close_at(close);
        let closed_at = market.stage.context("a").calendar().parts().1[1].closes_at;
        assert!(market.at(25) < closed_at && closed_at <= market.at(30));
        assert_eq!(market.states_at(31), [Expired; 2]);
        for side in ["a", "b"] {
            let deadlines =
                Vec::from_iter(market.instructions(side).iter().map(|it| it.deadline()));
            assert_eq!(deadlines, [closed_at; 2], "{side} {close}");
        }
    }
}

#[test]
fn what_was_given_after_a_close_in_the_past_is_no_fail_of_that_day() {
    let mut market = Market::new();
    market.pass_to(25);
    market.instruct("b", On(11), On(11)).unwrap();
    market.close_at(24);
    assert!(market.at(25) < market.stage.instruction("b", "c/t").unwrap().deadline());
}

#[test]
fn an_empty_list_keeps_a_closed_day_that_is_dated_far_ahead() {
    let mut market = Market::new();
    market.pass_to(11);
    let booked_on = |it: &Market| it.stage.context("a").calendar().date_at(it.at(5));
    let before = booked_on(&market);
    market.list(&[]);
    assert_eq!(booked_on(&market), before);
}

impl Market {
    /// The deadline of `a` is the first close, and `c` has no leg with it.
    fn of_three_sides(is_dated: bool) -> Self {
        let mut market = Self::new();
        for (side, text, by) in [
            ("a", "a pays b 500 EUR", 10),
            ("b", "a pays b 500 EUR, b pays c 5 EUR", 30),
            ("c", "b pays c 5 EUR", 30),
        ] {
            let side =
                Instruction { party: party(side), key: key("b/t"), legs: legs(text), sides: None };
            let controls = if is_dated { market.controls(0) } else { Controls::default() };
            market.stage.instruct_with(side, Term::SettleBy(market.at(by)), controls).unwrap();
        }
        market.pass_to(3);
        market
    }

    /// The call sends its change, and goes no further.
    fn begin(&mut self, node: &str, command: impl Command) {
        let mut call = PendingCommand::new(command, Duration::ZERO);
        self.stage.poll_at(member(node), &mut call, Duration::ZERO).unwrap();
    }

    #[track_caller]
    fn assert_all_expired_at_the_close(&self, side: &str) {
        let all = self.instructions(side);
        assert!(!all.is_empty());
        for it in all {
            let was_owed = it.was_owed(Offset(self.at(10).0 - 1));
            assert_eq!((it.state, was_owed, it.deadline()), (Expired, true, self.at(10)), "{side}");
        }
    }
}

#[test]
fn an_earlier_deadline_reaches_the_counterparty_although_its_node_sends_nothing_more() {
    for (side, other, reference) in [("a", "b", "s"), ("b", "a", "p")] {
        let mut market = Market::new();
        [SALE, PURCHASE].into_iter().for_each(|(name, text)| {
            market.offer((name, &text.replace("10 BOND", "11 BOND")), 0, 30).unwrap()
        });
        ["a", "b"].into_iter().for_each(|it| market.instruct(it, 0, 30).unwrap());
        market.pass_to(3);
        let to =
            Amendment { settle_by: Some(market.at(10)), if_revision: Some(0), ..Amendment::NONE };
        market.stage.pause(side);
        market.begin(side, Amend::new(party(side), key("c/t"), to));
        market.begin(side, ChangeOffer::amend(party(side), reference.parse().unwrap(), to));
        market.pass_to(19);
        market.assert_all_expired_at_the_close(other);
        market.stage.wake(side);
        market.assert_all_expired_at_the_close(side);
    }
}

#[test]
fn a_match_that_is_in_flight_over_its_deadline_is_a_fail_of_that_day_for_both_sides() {
    for (sell_by, buy_by) in [(10, 30), (30, 10), (10, 10)] {
        let mut market = Market::new();
        market.offer(SALE, 0, sell_by).unwrap();
        market.pass_to(9);
        market.stage.pause("registrar");
        market.offer(PURCHASE, 0, buy_by).unwrap();
        assert_eq!(market.stage.offer("a", "s").state, InstructionState::InFlight);
        market.pass_to(19);
        market.assert_all_expired_at_the_close("a");
        market.assert_all_expired_at_the_close("b");
    }
}

#[test]
fn word_of_an_expiry_changes_no_day_whose_fails_are_final() {
    let mut market = Market::of_three_sides(false);
    market.stage.pause("b");
    market.pass_to(16);
    assert!(ledger::last_word_of_expiry(market.at(10), &[]) < market.stage.now());
    market.stage.wake("b");
    market.pass_to(19);
    let status = market.stage.instruction("c", "b/t").unwrap();
    assert_eq!((status.state, status.deadline()), (Expired, market.at(30)));
}

#[test]
fn a_list_that_is_played_again_keeps_the_closed_days_before_it() {
    let mut market = Market::new();
    market.stage.abandon(stream::Abandoned::between(market.stage.now(), market.at(15)));
    market.stage.pass_to(market.at(15));
    let change = market.listing(&[(11, 20, 30), (12, 40, 55)]);
    let signed = market.stage.governor().advance_with(&change, &[keys(MemberId::GOVERNANCE)]);
    let Ok(Standing::Send(list)) = signed else { panic!("it is a change") };
    market.stage.replay(list);
    let context = market.stage.context("a");
    let closes = Vec::from_iter(context.calendar().parts().1.iter().map(|it| it.closes_at));
    assert_eq!(closes, [10, 30, 55].map(|it| market.at(it)));
}

#[test]
fn a_side_counts_an_expiry_to_the_deadline_of_a_party_with_which_it_has_no_leg() {
    let mut market = Market::of_three_sides(false);
    market.pass_to(11);
    let status = market.stage.instruction("c", "b/t").unwrap();
    assert_eq!(status.state, Expired);
    assert_eq!(status.deadline(), market.at(10));
}

#[test]
fn an_expiry_that_is_told_late_is_a_fail_of_one_day() {
    for (is_dated, fails_of_the_second) in [(true, false), (false, true)] {
        let mut market = Market::of_three_sides(is_dated);
        market.stage.pause("b");
        market.pass_to(16);
        market.stage.wake("b");
        market.pass_to(19);
        let (status, first_day) =
            (market.stage.instruction("c", "b/t").unwrap(), Offset(market.at(10).0 - 1));
        assert_eq!(status.obligation.late_deadline, Some(market.at(10)));
        assert_eq!(
            [status.was_due(first_day), status.fails_after(first_day)],
            [is_dated, fails_of_the_second]
        );
    }
}

#[test]
fn what_is_left_after_a_part_that_settles_past_the_deadline_expires_as_an_instruction() {
    for (sell_by, buy_by) in [(5, 5), (5, 30), (30, 5)] {
        let mut market = Market::new();
        let mut make = |name, text, by| {
            let (min_partial, settle_by) = (ledger::Amount::new(1).ok(), market.at(by));
            market.stage.make_offer(Offer { min_partial, settle_by, ..offer(name, text) }).unwrap()
        };
        make("s", "a delivers b 17 BOND for 1700 EUR", sell_by);
        make("p", "b receives a 17 BOND for 1700 EUR", buy_by);
        market.pass_to(4);
        market.stage.pause("registrar");
        market.stage.fund("b", "1700 EUR");
        market.stage.pass_to(market.at(5).plus(Duration::from_millis(300)));
        assert_eq!(market.stage.offer("a", "s").state, InstructionState::InFlight);
        market.stage.wake("registrar");
        market.pass_to(9);
        for (side, reference) in [("a", "s"), ("b", "p")] {
            let offer = market.stage.offer(side, reference);
            assert_eq!((offer.state, offer.settled_quantity), (Expired, 10));
            let mut fails = market.instructions(side);
            fails.retain(|it| it.state == Expired && it.was_owed(market.at(9)));
            let amounts = fails.iter().flat_map(|it| &it.legs).map(|it| it.amount.get());
            assert_eq!(amounts.sum::<u64>(), 707, "{side} {sell_by} {buy_by}");
        }
    }
}

/// Bug 4001.
#[test]
fn an_undated_offer_that_matched_under_an_earlier_close_follows_it_back_while_its_node_is_down() {
    let mut market = Market::new();
    let [sale, purchase] = ["a delivers b 20 BOND", "b receives a 20 BOND"];
    let controls = Controls { until: Until::Close(date(10)), ..Controls::default() };
    market.stage.make_offer(Offer { controls, ..offer("p", purchase) }).unwrap();
    market.list(&[(10, 0, 5)]);
    market.stage.make_offer(offer("s", sale)).unwrap();
    market.pass_to(2);
    market.stage.pause("b");
    market.list(&[(10, 0, 10)]);
    market.pass_to(7);
    market.stage.wake("b");
    market.stage.fund("a", "10 BOND");
    market.pass_to(9);
    assert_eq!(market.stage.offer("a", "s").state, Settled);
}

/// `a` owes `b` more than it has until the first close, and `b` waits for longer.
fn short_until_the_close(name: &str) -> Market {
    let mut market = Market::new();
    for (side, by) in [("a", On(10)), ("b", At(99))] {
        let legs = legs("a pays b 500 EUR");
        let side = Instruction { party: party(side), key: key(name), legs, sides: None };
        let (settle_by, until) = market.deadline(by);
        let controls = Controls { until, ..Controls::default() };
        market.stage.instruct_with(side, Term::SettleBy(settle_by), controls).unwrap();
    }
    market.pass_to(1);
    market
}

/// Bug 4005.
#[test]
fn the_deadline_of_a_side_that_has_cancelled_follows_the_close() {
    for (close, expected) in [(5, Expired), (10, Unmatched)] {
        let mut market = short_until_the_close("b/t");
        assert!(market.stage.cancel("a", "b/t").unwrap());
        market.list(&[(10, 0, 4)]);
        market.list(&[(10, 0, close)]);
        market.pass_to(6);
        assert_eq!(market.stage.instruction("b", "b/t").unwrap().state, expected);
    }
}

/// Bug 4007.
#[test]
fn a_party_with_two_deadlines_ends_at_a_close_that_has_made_the_later_one_the_earlier() {
    for (close, expected) in [(5, Expired), (10, Pending)] {
        let mut market = short_until_the_close("a/t");
        market.stage.coordinate_within(Some(Duration::from_secs(7)), "a/t", &["a", "b"]).unwrap();
        market.list(&[(10, 0, 4)]);
        market.list(&[(10, 0, close)]);
        for (seconds, expected) in [(6, expected), (9, Expired)] {
            market.pass_to(seconds);
            let states = ["a", "b"].map(|it| market.stage.instruction(it, "a/t").unwrap().state);
            assert_eq!(states, [expected; 2]);
        }
    }
}

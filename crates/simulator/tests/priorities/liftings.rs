//! When a bar is lifted, the funds go as if all that it had stopped were woken at once.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const SMALL: Scale = Scale { allowances: Some(1), ..Scale::USUAL };

/// `a` pays, and its deadline decides when it is woken.
fn agree_until(stage: &mut Stage, trade: (&str, &str), controls: Controls, span: Duration) {
    let (name, legs) = (trade.0, legs(trade.1));
    let payee = legs[0].receiver.to_string();
    let side = Instruction { party: party("a"), key: key(name), legs, sides: None };
    stage.instruct_with(side, Term::SettleBy(stage.now().plus(span)), controls).unwrap();
    instruct(stage, &payee, trade, Controls::default());
}

/// They are matched and not yet due, so they only make the list long.
fn file_dated(stage: &mut Stage, count: usize) {
    let controls = from(stage.now().plus(HOUR / 3), Normal);
    for number in 0..count {
        agree_until(stage, (&format!("a/m{number}"), "a pays b 1 EUR"), controls, HOUR / 2);
    }
}

fn suspend(stage: &mut Stage, name: &str, is_suspended: bool) {
    stage.govern(&Change::Suspend { subject: Subject::Party(party(name)), is_suspended }).unwrap();
}

/// Which of these settle, if they have been due in this order. A high one is passed by none, and a normal one by no low one.
fn paid_by_rank(payments: &[(Priority, u64)], mut cash: u64) -> Vec<bool> {
    let (mut paid, mut kept) = (vec![false; payments.len()], 0);
    for rank in [High, Normal, Low] {
        let mut passed_over = 0;
        for (index, &(_, amount)) in payments.iter().enumerate().filter(|(_, it)| it.0 == rank) {
            paid[index] = amount + kept <= cash;
            match (paid[index], rank) {
                (true, _) => cash -= amount,
                (false, High) => kept += amount,
                (false, _) => passed_over += amount,
            }
        }
        kept += passed_over;
    }
    paid
}

/// The last is woken ten pages after the others, and what it needs would make the first seem short.
#[test]
fn small_later_payments_do_not_pass_a_large_one_while_the_rest_of_their_rank_is_woken() {
    for (bar, priority) in BARS.into_iter().flat_map(|bar| [Normal, Low].map(|it| (bar, it))) {
        SMALL.during(|| {
            let mut stage = Stage::default();
            for (name, amount, span) in
                [("b/1", 100, HOUR / 5), ("b/2", 10, HOUR / 4), ("b/3", 50, HOUR)]
            {
                let text = format!("a pays b {amount} EUR");
                agree_until(&mut stage, (name, &text), with(priority), span);
                stage.coordinate_within(Some(HOUR), name, &["a", "b"]).unwrap();
            }
            file_dated(&mut stage, 20);
            pass(&mut stage, SECOND);
            bar(&mut stage, true);
            pass(&mut stage, SECOND);
            stage.fund("a", "100 EUR");
            pass(&mut stage, 4 * SECOND);
            bar(&mut stage, false);
            pass(&mut stage, 3 * SECOND);
            assert_eq!(states(&stage, ["b/1", "b/2", "b/3"]), [Settled, Pending, Pending]);
        });
    }
}

#[test]
fn whatever_is_stopped_and_however_it_is_woken_the_funds_go_by_rank_and_age() {
    for seed in 0..120 {
        SMALL.during(|| lift_and_pay(seed));
    }
}

fn lift_and_pay(seed: u64) {
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let (mut stage, bar) = (Stage::default(), BARS.choose(rng).unwrap());
    let (cash, is_released) = (rng.random_range(5..20) * 10, rng.random_bool(0.5));
    if is_released {
        stage.fund("a", &format!("{cash} EUR"));
    }
    // Those to `c` are under a second bar, which stays.
    let mut book = Vec::new();
    for number in 0..rng.random_range(3..8) {
        let payee = if rng.random_bool(0.2) { "c" } else { "b" };
        let name = format!("{}/{number}", ["a", payee].choose(rng).unwrap());
        let priority = *[High, Normal, Normal, Normal, Low, Low].choose(rng).unwrap();
        let (amount, span) = (rng.random_range(1..11) * 10, rng.random_range(15..45) * HOUR / 60);
        let text = format!("a pays {payee} {amount} EUR");
        agree_until(&mut stage, (&name, &text), with(priority), span);
        book.push((name, payee, (priority, amount)));
    }
    file_dated(&mut stage, *[0, 12].choose(rng).unwrap());
    pass(&mut stage, SECOND);
    let twin = stage.disk("a");
    bar(&mut stage, true);
    suspend(&mut stage, "c", true);
    pass(&mut stage, SECOND / 2);
    for (name, payee, _) in &book {
        stage.coordinate_within(Some(HOUR), name, &["a", payee]).unwrap();
    }
    if !is_released {
        stage.fund("a", &format!("{cash} EUR"));
    }
    pass(&mut stage, 4 * SECOND);
    bar(&mut stage, false);
    if rng.random_bool(0.3) {
        stage.restart("a", twin);
    }
    book.retain(|(_, payee, _)| *payee == "b");
    pass(&mut stage, 5 * SECOND);
    let paid = book.iter().map(|(name, ..)| states(&stage, [name]) == [Settled]);
    let expected = paid_by_rank(&Vec::from_iter(book.iter().map(|it| it.2)), cash);
    assert_eq!(Vec::from_iter(paid), expected, "seed {seed}: {cash} EUR for {book:?}");
}

/// It is the last of thirty pages.
#[test]
fn one_that_a_second_bar_stops_keeps_nothing_while_the_first_is_being_lifted() {
    for bar in &BARS[1..] {
        SMALL.during(|| {
            let mut stage = holding("100 EUR");
            bar(&mut stage, true);
            file_dated(&mut stage, 60);
            agree(&mut stage, "a/stopped", PAYMENT, Normal);
            suspend(&mut stage, "b", true);
            pass(&mut stage, 2 * SECOND);
            bar(&mut stage, false);
            pay_c(&mut stage, "c/free", with(Normal));
            assert_eq!(states(&stage, ["a/stopped", "c/free"]), [Pending, Settled]);
        });
    }
}

#[test]
fn a_payment_waits_for_no_list_of_unmatched_ones_nor_for_one_that_the_funds_cover() {
    for (amount, idle, dated) in [(300, 60, 0), (50, 0, 60)] {
        SMALL.during(|| {
            let mut stage = holding("150 EUR");
            BARS[1](&mut stage, true);
            for number in 0..idle {
                let idle = trade(&format!("a/{number}"), PAYMENT);
                stage.instruct_within(Some(HOUR / 2), "a", idle).unwrap();
            }
            file_dated(&mut stage, dated);
            agree(&mut stage, "a/last", &format!("a pays b {amount} EUR"), Normal);
            BARS[1](&mut stage, false);
            pay_c(&mut stage, "c/free", with(Normal));
            assert_eq!(states(&stage, ["c/free"]), [Settled]);
        });
    }
}

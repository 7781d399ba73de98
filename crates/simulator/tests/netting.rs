//! The search for batches, and the order of gross settlement for the sides that allow netting.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use commit::Message;
use commit::codec::decode;
use harbourline_simulator::stage::{NODES, Stage, key, legs, member, offer, party};
use ledger::InstructionState::{self, InFlight, Pending, Settled};
use ledger::{
    Amendment, Code, Controls, Coordination, Instruction, LegKind, Offset, Priority, Problem, Term,
    TradeKey, TradeState,
};
use participant::{NettingAnswer, NettingNotice, NettingQuestion, Notice};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seal::Change;
use stream::DedupKey;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const BANKS: [&str; 3] = ["a", "b", "c"];
const RING: [(&str, &str); 3] =
    [("a/1", "a pays b 100 EUR"), ("b/2", "b pays c 100 EUR"), ("c/3", "c pays a 100 EUR")];

fn netting() -> Controls {
    Controls { netting: true, ..Controls::default() }
}

/// Each bank holds 99 EUR.
fn market(agent: &str) -> Stage {
    let mut stage = Stage::default();
    stage.govern(&Change::SetNettingAgent { name: agent.into() }).unwrap();
    BANKS.into_iter().for_each(|bank| stage.fund(bank, "99 EUR"));
    stage
}

fn pass(stage: &mut Stage, span: Duration) {
    let end = stage.now().plus(span);
    while stage.now() < end {
        stage.pass_to(stage.now().plus(SECOND / 10));
    }
}

fn coordinate(
    stage: &mut Stage,
    term: Term,
    name: &str,
    sides: &[&str],
    netting: bool,
) -> Result<TradeState, Problem> {
    let sides = sides.iter().copied().map(party).collect();
    stage.coordinate_with(Coordination { key: key(name), sides }, term, netting)
}

/// Each side gives its `controls`, and the coordination has the flag of `controls("coordinator")`.
fn agree_with(stage: &mut Stage, (name, text): (&str, &str), controls: impl Fn(&str) -> Controls) {
    let (all, term) = (legs(text), Term::SettleBy(stage.now().plus(HOUR)));
    let is_side = |name: &&str| all.iter().any(|leg| leg.has_side(&party(name)));
    let sides = Vec::from_iter(["a", "b", "c", "mallory"].into_iter().filter(is_side));
    for side in &sides {
        let legs = all.iter().filter(|leg| leg.has_side(&party(side))).cloned().collect();
        let instruction = Instruction { party: party(side), key: key(name), legs, sides: None };
        stage.instruct_with(instruction, term, controls(side)).unwrap();
    }
    coordinate(stage, term, name, &sides, controls("coordinator").netting).unwrap();
}

fn agree(stage: &mut Stage, trades: &[(&str, &str)]) {
    trades.iter().for_each(|trade| agree_with(stage, *trade, |_| netting()));
}

fn state(stage: &Stage, name: &str) -> InstructionState {
    stage.instruction(key(name).submitter.as_str(), name).unwrap().state
}

fn ring(stage: &Stage) -> [InstructionState; 3] {
    RING.map(|(name, _)| state(stage, name))
}

/// The hostile member asks a host to release these trades, and returns the releases that it is given.
fn ask_for_releases(stage: &mut Stage, host: &str, names: &[&str]) -> Vec<seal::BatchRelease> {
    ask_at_once(stage, host, &[names.iter().map(|name| key(name)).collect()])
}

/// The same, with one question for each of these proposals.
fn ask_at_once(
    stage: &mut Stage,
    host: &str,
    proposals: &[Vec<TradeKey>],
) -> Vec<seal::BatchRelease> {
    let (now, keyring, read) = (stage.now(), stage.keyring(member("mallory")), stage.log.len());
    let questions = (0..).zip(proposals).map(|(index, keys)| {
        let cases = keys.iter().map(|key| (party(host), key.clone())).collect();
        NettingQuestion { id: (now, index), cases, wants_releases: true, to_warrant: Vec::new() }
    });
    let notices = [(member(host), Notice::Netting(NettingNotice::Questions(questions.collect())))];
    let once = DedupKey((read as u128).to_be_bytes());
    let question = Notice::submission(notices, once, now.plus(SECOND), &keyring).unwrap();
    stage.send(member("mallory"), question).unwrap();
    let directory = stage.context("a").directory;
    let notices = stage.log[read..].iter().filter_map(|entry| {
        let delivery =
            entry.submission.delivery_to(member("mallory"), entry.sender, entry.timestamp)?;
        Notice::open(&delivery, &keyring, &directory).ok()
    });
    let answers = notices.flatten().flat_map(|notice| match notice {
        Notice::Netting(NettingNotice::Answers(answers)) => answers,
        _ => Vec::new(),
    });
    let releases = answers.flat_map(|(_, answer)| match answer {
        NettingAnswer::Released(releases, _) => releases,
        _ => Vec::new(),
    });
    releases.collect()
}

#[test]
fn three_banks_that_each_hold_99_and_owe_100_settle_at_one_offset() {
    for agent in ["registrar", "a", "mint"] {
        let mut stage = market(agent);
        let before = stage.now();
        agree(&mut stage, &RING);
        pass(&mut stage, SECOND);
        assert_eq!(ring(&stage), [Pending; 3]);
        pass(&mut stage, 2 * SECOND);
        assert_eq!(ring(&stage), [Settled; 3]);
        assert_eq!(BANKS.map(|bank| stage.balance(bank, "EUR", "mint")), [99; 3]);
        let offsets = Vec::from_iter(stage.updates("mint", before).iter().map(|it| it.offset));
        assert_eq!(offsets, [offsets[0]; 3]);

        let length = stage.log.len();
        pass(&mut stage, 20 * SECOND);
        assert_eq!(stage.log.len(), length, "the search has gone quiet");
    }
}

#[test]
fn a_ring_of_offers_settles_although_nobody_holds_the_bond() {
    let mut stage = market("mint");
    let hops = [("a", "b", 1000), ("b", "c", 1050), ("c", "a", 1020)];
    for (seller, buyer, price) in hops {
        let texts = [
            ("out", format!("{seller} delivers {buyer}")),
            ("in", format!("{buyer} receives {seller}")),
        ];
        for (reference, text) in texts {
            let mut offer = offer(reference, &format!("{text} 10 BOND for {price} EUR"));
            offer.controls.netting = true;
            stage.make_offer(offer).unwrap();
        }
    }
    pass(&mut stage, 3 * SECOND);
    assert_eq!(BANKS.map(|bank| stage.offer(bank, "out").state), [Settled; 3]);
    assert_eq!(BANKS.map(|bank| stage.balance(bank, "EUR", bank)), [79, 149, 69]);
}

#[test]
fn a_ring_waits_if_one_side_or_one_coordination_has_not_opted_in() {
    for objector in ["a", "b", "coordinator"] {
        let mut stage = market("registrar");
        agree_with(&mut stage, RING[0], |it| Controls { netting: it != objector, ..netting() });
        agree(&mut stage, &RING[1..]);
        pass(&mut stage, 10 * SECOND);
        assert_eq!(ring(&stage), [Pending; 3]);
        assert!(stage.changes("c").iter().all(|it| it.state != InFlight));
    }
}

#[test]
fn a_ring_settles_once_its_hold_is_lifted_its_date_has_come_and_its_net_need_is_met() {
    let mut stage = market("registrar");
    let settle_from = Some(stage.now().plus(20 * SECOND));
    agree_with(&mut stage, RING[0], |it| Controls { is_held: it == "b", ..netting() });
    agree_with(&mut stage, RING[1], |_| Controls { settle_from, ..netting() });
    agree(&mut stage, &[("c/3", "c pays a 200 EUR")]);
    pass(&mut stage, 10 * SECOND);
    stage.amend("b", "a/1", Amendment { hold: Some(false), ..Amendment::default() }).unwrap();
    pass(&mut stage, 100 * SECOND);
    assert!(stage.changes("a").iter().all(|it| it.state != InFlight));
    stage.fund("c", "1 EUR");
    pass(&mut stage, 2 * SECOND);
    assert_eq!(ring(&stage), [Settled; 3]);
}

#[test]
fn the_search_goes_on_after_every_node_has_lost_its_disk_and_the_agent_has_changed() {
    for keeps_disks in [true, false] {
        let mut stage = market("mallory");
        stage.pause("mallory");
        agree(&mut stage, &[("mint/1", RING[0].1), RING[1], RING[2]]);
        pass(&mut stage, 5 * SECOND);
        for node in ["a", "b", "c", "mint", "registrar"] {
            stage.restart(node, if keeps_disks { stage.disk(node) } else { Default::default() });
        }
        stage.govern(&Change::SetNettingAgent { name: "registrar".into() }).unwrap();
        stage.restart("registrar", stage.disk("registrar"));
        pass(&mut stage, 3 * SECOND);
        assert_eq!(["mint/1", "b/2", "c/3"].map(|it| state(&stage, it)), [Settled; 3]);
    }
}

#[test]
fn the_search_goes_round_a_member_that_never_answers() {
    let mut stage = market("registrar");
    // Each bank's oldest and newest credits are from the member that then falls silent.
    let lay_bait = |stage: &mut Stage, id: &str| {
        for bank in BANKS {
            agree(stage, &[(&format!("{bank}/{id}"), &format!("mallory pays {bank} 100 EUR"))]);
        }
    };
    lay_bait(&mut stage, "old-bait");
    agree(&mut stage, &RING);
    lay_bait(&mut stage, "new-bait");
    pass(&mut stage, SECOND);
    stage.pause("mallory");
    pass(&mut stage, 30 * SECOND);
    assert_eq!(ring(&stage), [Settled; 3]);
}

#[test]
fn many_small_receipts_fund_one_large_payment() {
    let mut stage = market("registrar");
    agree(&mut stage, &[("a/large", "a pays b 4000 EUR")]);
    (0..20).for_each(|it| agree(&mut stage, &[(&format!("b/{it}"), "b pays a 200 EUR")]));
    pass(&mut stage, 30 * SECOND);
    assert_eq!(state(&stage, "a/large"), Settled);
}

#[test]
fn a_batch_leaves_what_a_high_priority_needs() {
    let mut stage = market("registrar");
    let high = Controls { priority: Priority::High, ..Controls::default() };
    agree_with(&mut stage, ("a/high", "a pays c 500 EUR"), |_| high);
    agree(&mut stage, &[("a/1", "a pays b 150 EUR"), ("b/2", "b pays a 140 EUR")]);
    pass(&mut stage, 5 * SECOND);
    assert!(stage.changes("b").iter().all(|it| it.state != InFlight));
    stage.cancel("a", "a/high").unwrap();
    pass(&mut stage, 5 * SECOND);
    assert_eq!(state(&stage, "a/1"), Settled);
}

#[test]
fn a_coordinator_has_its_turn_although_it_has_released_under_keys_that_are_retired() {
    let mut stage = market("registrar");
    stage.pause("registrar");
    let dated = Controls { settle_from: Some(stage.now().plus(5 * SECOND)), ..netting() };
    let controls = |who: &str| if who == "c" { dated } else { netting() };
    agree_with(&mut stage, ("a/1", "a pays b 50 EUR, b pays c 20 EUR"), controls);
    pass(&mut stage, 2 * SECOND);
    stage.rotate_keys("a");
    pass(&mut stage, 10 * SECOND);
    assert_eq!(state(&stage, "a/1"), Settled);
}

#[test]
fn a_silent_agent_holds_up_no_gross_settlement() {
    let mut stage = market("registrar");
    stage.pause("registrar");
    agree(&mut stage, &RING);
    pass(&mut stage, 5 * SECOND);
    assert_eq!(ring(&stage), [Pending; 3]);
    stage.fund("a", "1 EUR");
    assert_eq!(ring(&stage), [Settled; 3]);
}

#[test]
fn only_the_agent_is_given_releases_and_ever_more_rarely() {
    for (agent, most) in [("registrar", 0), ("mallory", 6)] {
        let mut stage = market(agent);
        ["registrar", "mallory"].into_iter().for_each(|it| stage.pause(it));
        agree(&mut stage, &RING);
        pass(&mut stage, 2 * SECOND);
        assert!(ask_for_releases(&mut stage, "a", &["a/1"]).is_empty(), "it cannot pay that alone");
        let mut given = 0;
        for _ in 0..300 {
            given += usize::from(ask_for_releases(&mut stage, "a", &["a/1", "c/3"]).len() == 2);
            pass(&mut stage, SECOND / 5);
        }
        assert_eq!(given, most);
        stage.fund("a", "1 EUR");
        assert_eq!(ring(&stage), [Settled; 3]);
    }
}

#[test]
fn scarce_cash_goes_first_where_it_may_come_back_and_then_to_the_largest() {
    let mut stage = Stage::default();
    agree(
        &mut stage,
        &[
            ("a/small", "a pays c 10 EUR"),
            ("a/large", "a pays c 60 EUR"),
            ("a/mutual", "a pays b 40 EUR"),
            ("b/back", "b pays a 500 EUR"),
        ],
    );
    agree_with(&mut stage, ("a/low", "a pays b 30 EUR"), |_| Controls {
        priority: Priority::Low,
        ..netting()
    });
    pass(&mut stage, SECOND);
    stage.fund("a", "100 EUR");
    let ids =
        Vec::from_iter(stage.updates("a", Offset::ZERO).iter().map(|it| it.trade_id.to_string()));
    assert_eq!(ids[1..], ["mutual", "large"]);
    stage.fund("a", "40 EUR");
    assert_eq!(["a/small", "a/low"].map(|it| state(&stage, it)), [Settled; 2]);
}

#[test]
fn new_cash_is_saved_for_a_ring_and_then_spent_even_if_the_agent_is_silent() {
    for is_silent in [false, true] {
        let mut stage = market("registrar");
        stage.silence("registrar", is_silent);
        agree(
            &mut stage,
            &[
                ("a/buy", "b pays a 1 BOND, a pays b 5000 EUR"),
                ("b/buy", "a pays b 1 BOND, b pays a 4500 EUR"),
                ("a/away", "a pays c 1000 EUR"),
            ],
        );
        pass(&mut stage, 30 * SECOND);
        stage.fund("a", "901 EUR");
        pass(&mut stage, 3 * SECOND + SECOND / 10);
        let expected = if is_silent { [Pending, Settled] } else { [Settled, Pending] };
        assert_eq!(["a/buy", "a/away"].map(|it| state(&stage, it)), expected);
    }
}

#[test]
fn cash_is_not_saved_across_the_days_cut_off() {
    let mut stage = market("registrar");
    stage.pause("registrar");
    let began = stage.now();
    stage.set_calendar(&[[1, 20, 600].map(|it| began.plus(it * SECOND))]).unwrap();
    let dated = |_: &str| Controls { settle_from: Some(began.plus(SECOND)), ..netting() };
    agree_with(&mut stage, ("a/away", "a pays c 1000 EUR"), dated);
    agree(&mut stage, &[("a/never", "a pays c 9000 EUR"), ("b/never", "b pays a 9000 EUR")]);
    pass(&mut stage, 18 * SECOND);
    stage.fund("a", "901 EUR");
    pass(&mut stage, 5 * SECOND);
    assert_eq!(state(&stage, "a/away"), Settled);
}

/// `a` is funded with 1,000 EUR and owes more. It then receives something every two seconds.
#[test]
fn cash_is_saved_while_a_gridlock_clears_but_not_beyond_45_s_or_near_the_deadline() {
    for (time_left, saved_for) in [(HOUR / 2, 46 * SECOND), (24 * SECOND, 10 * SECOND)] {
        let mut stage = market("registrar");
        stage.pause("registrar");
        agree(&mut stage, &[("a/away", "a pays c 1000 EUR"), ("a/never", "a pays c 9000 EUR")]);
        let receipts = Vec::from_iter((0..25).map(|it| format!("b/{it}")));
        for name in &receipts {
            let controls = |who: &str| Controls { is_held: who == "b", ..netting() };
            agree_with(&mut stage, (name, "b pays a 1 EUR"), controls);
        }
        agree(&mut stage, &[("b/never", "b pays a 9000 EUR")]);
        pass(&mut stage, 5 * SECOND);
        let settle_by = Some(stage.now().plus(time_left));
        stage.amend("a", "a/away", Amendment { settle_by, ..Amendment::default() }).unwrap();
        stage.fund("a", "901 EUR");
        let waits = receipts.iter().take_while(|name| {
            let is_waiting = state(&stage, "a/away") == Pending;
            stage
                .amend("b", name, Amendment { hold: Some(false), ..Amendment::default() })
                .unwrap();
            pass(&mut stage, 2 * SECOND);
            is_waiting
        });
        assert_eq!(waits.count() as u32 * 2 * SECOND, saved_for);
    }
}

#[test]
fn a_node_makes_an_eighth_of_its_suggestions_while_the_agent_is_overloaded() {
    let mut stage = market("registrar");
    stage.pause("registrar");
    (0..70).for_each(|it| agree(&mut stage, &[(&format!("a/{it}"), "a pays b 200 EUR")]));
    agree(&mut stage, &[("b/back", "b pays a 200 EUR")]);
    let (agent, directory) = (member("registrar"), stage.context("a").directory);
    let most_at_once = |stage: &mut Stage, span| {
        let read = stage.log.len();
        pass(stage, span);
        let notices = stage.log[read..].iter().filter_map(|it| {
            let delivery = it.submission.delivery_to(agent, it.sender, it.timestamp)?;
            Notice::open(&delivery, &stage.keyring(agent), &directory).ok()
        });
        let counts = notices.flatten().map(|notice| match notice {
            Notice::Netting(NettingNotice::Suggestions(all)) => all.len(),
            _ => 0,
        });
        counts.max()
    };
    assert_eq!(most_at_once(&mut stage, 3 * SECOND), Some(64));
    stage.pace("registrar", Some(1000));
    pass(&mut stage, 4 * SECOND);
    assert_eq!(most_at_once(&mut stage, 5 * SECOND), Some(8));
}

#[test]
fn netting_needs_a_deadline_and_a_participant_as_its_agent() {
    let name_agent = |stage: &mut Stage, name: &str| {
        stage.govern(&Change::SetNettingAgent { name: name.into() })
    };
    let mut stage = Stage::default();
    let end = stage.now().plus(HOUR);
    let refusals = [
        name_agent(&mut stage, "mediator").unwrap_err(),
        name_agent(&mut stage, "nobody").unwrap_err(),
        coordinate(&mut stage, Term::Once(end), "a/1", &["a", "b"], true).unwrap_err(),
    ];
    assert_eq!(refusals.map(|it| it.code), [Code::InvalidRequest; 3]);

    coordinate(&mut stage, Term::SettleBy(end), "a/1", &["a", "b"], false).unwrap();
    let changed =
        coordinate(&mut stage, Term::SettleBy(end), "a/1", &["a", "b"], true).unwrap_err();
    assert!(changed.code == Code::IdConflict && changed.message.contains("`netting`"), "{changed}");
}

#[test]
fn releases_that_the_agent_never_uses_keep_no_funds_from_gross_settlement() {
    let mut stage = market("mallory");
    stage.pause("mallory");
    let pair = [("a/out", "a pays b 199 EUR"), ("b/in", "b pays a 100 EUR")];
    agree(&mut stage, &[pair[0], pair[1], ("a/gross", "a pays c 100 EUR")]);
    pass(&mut stage, 5 * SECOND);
    assert_eq!(ask_for_releases(&mut stage, "a", &["a/out", "b/in"]).len(), 2);
    stage.fund("a", "1 EUR");
    assert_eq!(state(&stage, "a/gross"), Settled);
}

#[test]
fn cash_is_not_saved_past_the_payees_deadline_or_a_cut_off_that_is_brought_forward() {
    for is_cut_off in [false, true] {
        let mut stage = market("registrar");
        stage.pause("registrar");
        let (opening, close) = (stage.now().plus(SECOND), stage.now().plus(HOUR));
        stage.set_calendar(&[[opening, close, close]]).unwrap();
        let dated = |_: &str| Controls { settle_from: Some(opening), ..netting() };
        agree_with(&mut stage, ("a/away", "a pays c 1000 EUR"), dated);
        agree(&mut stage, &[("a/never", "a pays c 9000 EUR"), ("b/never", "b pays a 9000 EUR")]);
        pass(&mut stage, 5 * SECOND);
        stage.fund("a", "901 EUR");
        assert_eq!(state(&stage, "a/away"), Pending);
        let end = stage.now().plus(2 * SECOND);
        if is_cut_off {
            stage.set_calendar(&[[opening, end, close]]).unwrap();
        } else {
            let sooner = Amendment { settle_by: Some(end), ..Amendment::default() };
            stage.amend("c", "a/away", sooner).unwrap();
        }
        pass(&mut stage, 5 * SECOND);
        assert_eq!(state(&stage, "a/away"), Settled, "cut-off: {is_cut_off}");
    }
}

#[test]
fn a_ring_is_netted_when_its_day_opens_sooner_than_was_listed() {
    let mut stage = market("registrar");
    let (opening, close) = (stage.now().plus(HOUR / 2), stage.now().plus(HOUR));
    stage.set_calendar(&[[opening, close, close]]).unwrap();
    let settle_on = Some(ledger::Date::constant(2031, 3, 10));
    for trade in RING {
        agree_with(&mut stage, trade, |_| Controls { settle_on, ..netting() });
    }
    pass(&mut stage, 2 * SECOND);
    stage.set_calendar(&[[stage.now().plus(2 * SECOND), close, close]]).unwrap();
    pass(&mut stage, 5 * SECOND);
    assert_eq!(ring(&stage), [Settled; 3]);
}

#[test]
fn a_ring_is_netted_beside_receipts_that_are_not_due_or_never_come() {
    // The last kind fits each shortfall better than the ring's own receipt does.
    for (count, amount, is_dated, within) in
        [(70, 200, true, 3), (70, 200, false, 3), (9, 150, false, 15)]
    {
        let mut stage = market("registrar");
        let settle_from = is_dated.then(|| stage.now().plus(HOUR / 2));
        for (number, payee) in (0..count).flat_map(|it| [(it, "a"), (it, "b")]) {
            let (name, text) =
                (format!("c/{payee}{number}"), format!("c pays {payee} {amount} EUR"));
            agree_with(&mut stage, (&name, &text), |_| Controls { settle_from, ..netting() });
        }
        pass(&mut stage, 3 * SECOND);
        agree(&mut stage, &[("a/1", "a pays b 200 EUR"), ("b/2", "b pays a 200 EUR")]);
        pass(&mut stage, within * SECOND);
        assert_eq!(state(&stage, "a/1"), Settled, "{count} of {amount}, dated: {is_dated}");
    }
}

#[test]
fn a_small_ring_is_netted_at_once_behind_more_large_fails_than_a_round_looks_at() {
    let mut stage = market("registrar");
    let fail = "a pays b 5000000000 EUR, b pays a 5000000000 BOND";
    // A round is then an eighth of its usual size.
    stage.pace("registrar", Some(1000));
    (0..400).for_each(|it| agree(&mut stage, &[(&format!("a/fail-{it}"), fail)]));
    agree(&mut stage, &[("a/1", "a pays b 1 JUNK"), ("b/2", "b pays a 1 JUNK")]);
    pass(&mut stage, 4 * SECOND);
    assert_eq!(state(&stage, "a/1"), Settled);
}

/// The ring's sides have so many larger `fails`, all with links that lead nowhere. Its first suggestions are lost.
fn ring_after_its_second_try(fails: usize) -> InstructionState {
    let mut stage = market("registrar");
    // A round is then an eighth of its usual size.
    stage.pace("registrar", Some(1000));
    agree(&mut stage, &[("a/link", "mallory pays a 5000000000 EUR")]);
    agree(&mut stage, &[("b/link", "mallory pays b 5000000000 BOND")]);
    let fail = "a pays b 5000000000 EUR, b pays a 5000000000 BOND";
    (0..fails).for_each(|it| agree(&mut stage, &[(&format!("a/fail-{it}"), fail)]));
    pass(&mut stage, 2 * SECOND);
    agree(&mut stage, &[("a/1", "a pays b 1 JUNK"), ("b/2", "b pays a 1 JUNK")]);
    stage.have_no_room_for(&["registrar"]);
    pass(&mut stage, 4 * SECOND);
    stage.have_no_room_for(&[]);
    pass(&mut stage, 17 * SECOND);
    state(&stage, "a/1")
}

#[test]
#[should_panic(expected = "known issue 2604")]
fn a_ring_is_tried_again_within_16_s_however_long_the_backlog() {
    assert_eq!(ring_after_its_second_try(10), Settled);
    assert_eq!(ring_after_its_second_try(450), Settled, "known issue 2604");
}

#[test]
fn releases_that_fill_more_than_one_submission_all_reach_the_agent() {
    let mut stage = market("mallory");
    stage.pause("mallory");
    let term = Term::SettleBy(stage.now().plus(HOUR));
    for (number, [payer, payee]) in (0..30).flat_map(|it| [(it, ["a", "b"]), (it, ["b", "a"])]) {
        let name = format!("{payer}/{number}");
        let mut leg = legs(&format!("{payer} pays {payee} {} BOND", 1u64 << number)).remove(0);
        leg.memo = "m".repeat(4000).try_into().unwrap();
        for side in [payer, payee] {
            let legs = vec![leg.clone(); 24];
            let side = Instruction { party: party(side), key: key(&name), legs, sides: None };
            stage.instruct_with(side, term, netting()).unwrap();
        }
        coordinate(&mut stage, term, &name, &["a", "b"], true).unwrap();
    }
    pass(&mut stage, 3 * SECOND);
    let rings = (0..30).map(|it| vec![key(&format!("a/{it}")), key(&format!("b/{it}"))]);
    assert_eq!(ask_at_once(&mut stage, "a", &Vec::from_iter(rings)).len(), 60);
}

#[test]
fn cash_is_not_saved_past_the_deadline_of_a_coordinator_that_is_no_side() {
    let mut stage = market("registrar");
    stage.pause("registrar");
    agree(&mut stage, &[("mint/away", "a pays c 1000 EUR")]);
    agree(&mut stage, &[("a/never", "a pays c 9000 EUR"), ("b/never", "b pays a 9000 EUR")]);
    pass(&mut stage, 5 * SECOND);
    stage.fund("a", "901 EUR");
    let settle_by = Some(stage.now().plus(2 * SECOND));
    stage.amend("mint", "mint/away", Amendment { settle_by, ..Amendment::default() }).unwrap();
    pass(&mut stage, 5 * SECOND);
    assert_eq!(state(&stage, "mint/away"), Settled);
}

/// No node sees all legs of an instructed trade, so none could add them up.
#[test]
fn an_instructed_leg_issues_no_more_than_its_share_of_a_trades_contracts() {
    let mut stage = market("mint");
    let term = Term::SettleBy(stage.now().plus(HOUR));
    let instruct = |contracts| {
        let mut legs = legs("mint issues a 5000 EUR");
        legs[0].kind = LegKind::Issue { contracts };
        let side = Instruction { party: party("a"), key: key("mint/t"), legs, sides: None };
        stage.instruct_with(side, term, netting()).map(drop).map_err(|it| it.code)
    };
    let share = (ledger::MAX_CONTRACTS_ISSUED / ledger::MAX_LEGS as u64) as u32;
    assert_eq!([share + 1, share].map(instruct), [Err(Code::TooLarge), Ok(())]);
}

/// In the second case, the ring is neither the oldest nor the newest of any bank's receipts.
#[test]
fn a_ring_of_five_is_netted_among_earlier_and_later_fails() {
    let banks = ["a", "b", "c", "mallory", "registrar"];
    for (earlier, later, within) in [(0, 40, 15), (4, 4, 30)] {
        let mut stage = market("mint");
        let term = Term::SettleBy(stage.now().plus(HOUR));
        let dated = Controls { settle_from: Some(stage.now().plus(20 * SECOND)), ..netting() };
        let owe = |stage: &mut Stage, id: String, [payer, payee]: [&str; 2]| {
            let (name, text) = (format!("{payee}/{id}"), format!("{payer} pays {payee} 1000 EUR"));
            for side in [payer, payee] {
                let side = Instruction {
                    party: party(side),
                    key: key(&name),
                    legs: legs(&text),
                    sides: None,
                };
                stage.instruct_with(side, term, dated).unwrap();
            }
            coordinate(stage, term, &name, &[payer, payee], true).unwrap();
        };
        for number in 0..=earlier + later {
            for (place, payee) in banks.into_iter().enumerate() {
                let payer = if number == earlier { banks[(place + 1) % 5] } else { "mint" };
                owe(&mut stage, number.to_string(), [payer, payee]);
            }
        }
        pass(&mut stage, (20 + within) * SECOND);
        assert_eq!(state(&stage, &format!("a/{earlier}")), Settled, "after {earlier} fails");
    }
}

#[test]
fn cash_that_is_being_saved_from_a_payment_goes_to_none_of_lower_priority() {
    let cases = [Priority::Unspecified, Priority::Low]
        .map(|it| [(it, false, false), (it, true, false), (it, true, true)]);
    for (priority, is_filed_later, allows_netting) in cases.concat() {
        let mut stage = market("registrar");
        stage.pause("registrar");
        let normal = Controls { priority: Priority::Normal, ..netting() };
        let low = Controls { priority, netting: allows_netting, ..netting() };
        agree_with(&mut stage, ("a/normal", "a pays c 1000 EUR"), |_| normal);
        agree(&mut stage, &[("a/never", "a pays c 9000 EUR"), ("b/never", "b pays a 9000 EUR")]);
        pass(&mut stage, 5 * SECOND);
        for files in [!is_filed_later, is_filed_later] {
            match files {
                true => agree_with(&mut stage, ("c/low", "a pays c 1000 EUR"), |_| low),
                false => stage.fund("a", "901 EUR"),
            }
            pass(&mut stage, SECOND);
        }
        // A low one can take nothing anyway, so it does not end the saving.
        if priority == Priority::Low {
            pass(&mut stage, 45 * SECOND);
        }
        assert_eq!(["a/normal", "c/low"].map(|it| state(&stage, it)), [Settled, Pending]);
    }
}

#[test]
fn a_side_that_instructs_late_saves_no_cash_past_the_coordinators_deadline() {
    let mut stage = market("mallory");
    stage.pause("mallory");
    agree(&mut stage, &[("a/never", "a pays c 9000 EUR"), ("b/never", "b pays a 9000 EUR")]);
    let (end, text) = (stage.now().plus(10 * SECOND), "a pays c 1000 EUR, c pays a 1 BOND");
    coordinate(&mut stage, Term::SettleBy(end), "mint/t", &["a", "c"], true).unwrap();
    for side in ["c", "a"] {
        let side =
            Instruction { party: party(side), key: key("mint/t"), legs: legs(text), sides: None };
        stage.instruct_with(side, Term::SettleBy(end.plus(HOUR)), netting()).unwrap();
        pass(&mut stage, 4 * SECOND);
    }
    stage.fund("c", "1 BOND");
    stage.fund("a", "901 EUR");
    pass(&mut stage, 5 * SECOND);
    assert_eq!(state(&stage, "mint/t"), Settled);
}

/// Whether the agent has been told of any trade.
fn has_heard(stage: &Stage, agent: &str) -> bool {
    let (keyring, directory) = (stage.keyring(member(agent)), stage.context(agent).directory);
    let notices = stage.log.iter().filter_map(|it| {
        let delivery = it.submission.delivery_to(member(agent), it.sender, it.timestamp)?;
        Notice::open(&delivery, &keyring, &directory).ok()
    });
    notices.flatten().any(|it| matches!(it, Notice::Netting(_)))
}

#[test]
fn the_agent_hears_of_no_trade_for_which_some_party_has_not_opted_in() {
    for objector in ["a", "b", "coordinator", "nobody"] {
        let mut stage = market("registrar");
        agree_with(&mut stage, ("c/1", RING[0].1), |it| Controls {
            netting: it != objector,
            ..netting()
        });
        agree(&mut stage, &[("b/2", "b pays a 100 EUR")]);
        pass(&mut stage, 10 * SECOND);
        assert_eq!(has_heard(&stage, "registrar"), objector == "nobody", "{objector} objects");
    }
}

/// Bug 3736. The registrar is not silent, so the hosts go on choosing the sales as links.
#[test]
fn a_member_that_never_votes_holds_up_no_trade_of_others() {
    for waited in [0, 3, 10, 40, 60] {
        let mut stage = market("mint");
        stage.fund("a", "8 BOND");
        stage.pause("registrar");
        for number in 0..8 {
            agree(
                &mut stage,
                &[(&format!("a/sale-{number}"), "b pays a 900 EUR, a pays b 1 BOND")],
            );
        }
        agree(&mut stage, &[("a/there", "a pays b 900 EUR")]);
        pass(&mut stage, waited * SECOND);
        agree(&mut stage, &[("b/back", "b pays a 900 EUR")]);
        let took = (1..=120).find(|_| {
            pass(&mut stage, SECOND);
            state(&stage, "a/there") == Settled
        });
        assert!(took.is_some_and(|it| it <= 5), "{took:?} s, after {waited} s");
    }
}

/// The first abort shows that the registrar does not vote. Each later one puts `a/there` to rest again.
#[test]
#[should_panic(expected = "known issue 3736")]
fn a_member_that_never_votes_aborts_a_trade_of_others_only_once() {
    let mut stage = market("mint");
    stage.fund("a", "1 BOND");
    stage.pause("registrar");
    agree(
        &mut stage,
        &[("a/sale", "b pays a 900 EUR, a pays b 1 BOND"), ("a/there", "a pays b 900 EUR")],
    );
    pass(&mut stage, 60 * SECOND);
    let messages = stage.log.iter().map(|it| decode(&it.submission.common));
    let aborts = messages.filter(|it| matches!(it, Ok(Message::Absentees))).count();
    assert_ne!(aborts, 0);
    assert!(aborts == 1, "known issue 3736: {aborts} batches were cut off");
}

#[test]
fn a_member_that_has_missed_a_vote_is_netted_again() {
    let mut stage = market("mint");
    stage.fund("a", "1 BOND");
    stage.pause("registrar");
    agree(
        &mut stage,
        &[("a/sale", "b pays a 900 EUR, a pays b 1 BOND"), ("a/there", "a pays b 900 EUR")],
    );
    pass(&mut stage, 3 * SECOND);
    stage.wake("registrar");
    pass(&mut stage, 10 * SECOND);
    assert_eq!(state(&stage, "a/sale"), Settled);
}

/// `a` is funded, and so waits only for its turn, when `b` is restored. It spends the funds before its date.
#[test]
fn a_ring_nets_after_a_suspension_that_ended_while_a_side_stood_in_line() {
    let mut stage = market("mint");
    let dated = Controls { settle_from: Some(stage.now().plus(20 * SECOND)), ..netting() };
    for trade in [("c/there", "a pays b 200 EUR"), ("c/back", "b pays a 200 EUR")] {
        agree_with(&mut stage, trade, |_| dated);
    }
    for is_suspended in [true, false] {
        pass(&mut stage, 2 * SECOND);
        if !is_suspended {
            stage.fund("a", "101 EUR");
        }
        let subject = seal::Subject::Party(party("b"));
        stage.govern(&Change::Suspend { subject, is_suspended }).unwrap();
    }
    pass(&mut stage, 2 * SECOND);
    assert!(stage.changes("a").pop().unwrap().waiting_for.iter().all(|it| !it.is_suspension()));
    agree_with(&mut stage, ("c/spent", "a pays c 200 EUR"), |_| Controls::default());
    pass(&mut stage, 20 * SECOND);
    assert_eq!(["c/spent", "c/there"].map(|it| state(&stage, it)), [Settled; 2]);
}

/// Every node reads the log a little late, and loses its link `outages` times in a hundred ticks, for up to 3 s.
fn pass_with_failing_links(stage: &mut Stage, seed: u64, outages: f64) -> Option<u32> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (tick, mut outage) = (SECOND / 10, NODES.map(|_| 0..0));
    NODES.iter().for_each(|it| stage.pause(it));
    (1..=6000).find(|&count| {
        let through = stage.now();
        stage.pass_to(through.plus(tick));
        for (node, outage) in NODES.iter().zip(&mut outage) {
            if outage.end < count && rng.random_bool(outages / 100.0) {
                *outage = count..count + rng.random_range(3..=30);
            }
            stage.silence(node, outage.contains(&count) && outage.start + 10 <= count);
            if !outage.contains(&count) {
                stage.read(node, through);
            }
        }
        ring(stage) == [Settled; 3]
    })
}

#[test]
fn a_ring_settles_while_links_keep_failing() {
    for seed in 0..10 {
        let mut stage = market("mint");
        agree(&mut stage, &RING);
        let ticks = pass_with_failing_links(&mut stage, seed, 2.0);
        assert!(ticks.is_some_and(|it| it <= 300), "{ticks:?} with the seed {seed}");
    }
}

/// Bug 7402. Each message uses up its sender's quota until after the answers to it have come.
#[test]
fn a_ring_settles_although_the_quota_turns_each_message_of_the_search_away_at_first() {
    for tight in ["mint", "a"] {
        let mut stage = market("mint");
        agree(&mut stage, &RING);
        NODES.iter().for_each(|it| stage.pause(it));
        let has_settled = (0..200).any(|_| {
            let through = stage.now();
            stage.pass_to(through.plus(SECOND / 20));
            let last = stage.log.iter().rfind(|it| it.sender == member(tight)).unwrap();
            stage.use_up_quota(tight, through.since(last.timestamp) < SECOND / 4);
            NODES.iter().for_each(|it| stage.read(it, through));
            ring(&stage) == [Settled; 3]
        });
        assert!(has_settled, "{tight}");
    }
}

/// Lets every node but the `absent` one read a tick's worth of the log, and returns whether a batch has been sequenced.
fn tick_without(stage: &mut Stage, absent: Option<&str>) -> bool {
    let (through, read) = (stage.now(), stage.log.len());
    stage.pass_to(through.plus(SECOND / 10));
    NODES.into_iter().filter(|it| Some(*it) != absent).for_each(|it| stage.read(it, through));
    let is_request = |common: &[u8]| matches!(decode(common), Ok(Message::Request));
    stage.log[read..].iter().any(|it| is_request(&it.submission.common))
}

/// Bug 8401.
#[test]
fn a_member_whose_link_has_failed_during_batch_after_batch_is_netted_once_it_is_back() {
    let mut stage = market("mint");
    agree(&mut stage, &RING);
    NODES.iter().for_each(|it| stage.pause(it));
    for _ in 0..4 {
        assert!((0..1000).any(|_| tick_without(&mut stage, None)));
        for tick in 0..30 {
            stage.silence("c", tick >= 15);
            tick_without(&mut stage, Some("c"));
        }
        stage.silence("c", false);
    }
    assert_eq!(state(&stage, "a/1"), Pending);
    let has_settled = (0..200).any(|_| {
        tick_without(&mut stage, None);
        ring(&stage) == [Settled; 3]
    });
    assert!(has_settled);
}

#[test]
fn a_ring_through_a_party_s_own_accounts_is_netted() {
    let mut stage = market("registrar");
    stage.set_account("a opens a/in").unwrap();
    let ring = [
        ("a/1", "a pays b 100 EUR"),
        ("a/2", "b pays a/in 100 EUR"),
        ("a/3", "a/in pays a 100 EUR"),
    ];
    agree(&mut stage, &ring);
    pass(&mut stage, 5 * SECOND);
    assert_eq!(ring.map(|(name, _)| state(&stage, name)), [Settled; 3]);
}

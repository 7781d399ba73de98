//! Under an earlier format nothing trades, and what that format left open goes on after the upgrade with its meaning.
//!
//! Each test begins with a recording that a release made on this stage, under the format in its name.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

mod half_done;
mod lost_history;

use std::time::Duration;

use base::version::{Protocol, Version};
use commit::Message;
use commit::codec::decode;
use harbourline_simulator::stage::{NODES, Stage, key, legs, member, offer, party, trade};
use ledger::InstructionState::{Expired, InFlight, Pending, Settled};
use ledger::{
    Amendment, Amount, BusinessDay, Code, Controls, Coordination, Instruction, MandateTerms,
    Obstacle, Offset, Outcome, Rights, Term,
};
use participant::state::schema::{EARLIER_OFFER_CHANGES, OFFER_CHANGES};
use participant::{Notice, PendingCommand, Poll, ReadBarrier};
use seal::Change;
use sequencer::Sequenced;
use stream::{DedupKey, Submission};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

fn recorded(name: &str, format: u32) -> Stage {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/stages");
    let stage = Stage::after(&std::fs::read(format!("{folder}/{name}-{format}.bin")).unwrap());
    assert_eq!(stage.context("a").protocol(), Protocol::of(Version(format)));
    stage
}

/// The recordings of formats 5 and 6, each just after its upgrade.
fn upgraded(name: &str) -> [Stage; 2] {
    [5, 6].map(|format| {
        let mut stage = recorded(name, format);
        stage.upgrade();
        stage
    })
}

fn pass(stage: &mut Stage, span: Duration) {
    let end = stage.now().plus(span);
    while stage.now() < end {
        stage.pass_to(stage.now().plus(SECOND / 10));
    }
}

fn instruct(stage: &mut Stage, side: &str, (name, text): (&str, &str), controls: Controls) {
    let side = Instruction { party: party(side), key: key(name), legs: legs(text), sides: None };
    stage.instruct_with(side, Term::SettleBy(stage.now().plus(HOUR)), controls).unwrap();
}

#[test]
fn until_the_upgrade_every_change_is_refused_and_reads_are_answered() {
    // `a` holds 100 EUR, and may pay `b`.
    for mut stage in [4, 6].map(|format| recorded("funded", format)) {
        let (length, payment) = (stage.log.len(), trade("a/t", "a pays b 1 EUR"));
        let refusals = [
            stage.submit(&payment).err(),
            stage.instruct_within(Some(HOUR), "a", payment.clone()).err(),
            stage.coordinate_within(Some(HOUR), "a/t", &["a", "b"]).err(),
            stage.cancel("a", "a/t").err(),
            stage.amend("a", "a/t", Amendment { hold: Some(true), ..Amendment::default() }).err(),
            stage.make_offer(offer("s", "a delivers b 1 BOND for 9 EUR")).err(),
            stage.cancel_offer("a", "s").err(),
        ];
        assert_eq!(refusals.map(|it| it.map(|it| it.code)), [Some(Code::UpgradePending); 7]);
        assert_eq!((stage.log.len(), stage.balance("a", "EUR", "a")), (length, 100));

        let mut barrier = PendingCommand::new(ReadBarrier::default(), Duration::ZERO);
        let has_passed = [(); 2].map(|()| {
            let polled = stage.poll_at(member("a"), &mut barrier, Duration::ZERO).unwrap();
            pass(&mut stage, SECOND / 10);
            matches!(polled, Poll::Ready(_))
        });
        assert_eq!(has_passed, [false, true]);

        stage.upgrade();
        stage.submit(&payment).unwrap();
        assert_eq!(stage.outcome("b", "a/t"), Some(Outcome::Committed));
    }
}

/// `a` holds 100 EUR. It pays `b` 30 in `a/direct`, 60 in `c/instructed`, and 30 in `a/waiting`, which
/// waits for those. All that can be voted on has been approved, and the mediator has read none of it.
const IN_FLIGHT: &str = "in-flight";

#[test]
fn the_upgrade_aborts_what_is_undecided_at_every_node_and_an_instruction_tries_again() {
    for mut stage in [5, 6].map(|format| recorded(IN_FLIGHT, format)) {
        assert_eq!(stage.instruction("a", "c/instructed").unwrap().state, InFlight);
        // So a verdict that the mediator gave at once would be sequenced after the upgrade.
        stage.delay("mediator");
        stage.restart_mediator();
        pass(&mut stage, SECOND / 10);
        stage.pause("c");
        stage.upgrade();
        let length = stage.log.len();
        stage.let_through("mediator");
        assert_eq!(stage.log.len(), length, "the mediator has signed a verdict");
        for (node, name) in
            ["a", "b", "mint"].into_iter().zip(["a/direct", "a/waiting", "a/direct"])
        {
            assert_eq!(stage.outcome(node, name), Some(Outcome::Aborted(Code::TimedOut)));
            assert_eq!(stage.core(node).in_flight(), 0);
        }
        stage.wake("c");
        pass(&mut stage, 3 * SECOND);
        assert_eq!(stage.instruction("a", "c/instructed").unwrap().state, Settled);
        assert_eq!(["a", "mint"].map(|node| stage.balance("a", "EUR", node)), [40; 2]);
    }
}

#[test]
fn no_attempt_is_made_and_no_verdict_given_however_long_the_upgrade_is_put_off() {
    for mut stage in [5, 6].map(|format| recorded(IN_FLIGHT, format)) {
        let length = stage.log.len();
        pass(&mut stage, 60 * SECOND);
        assert!(NODES.iter().all(|node| stage.core(node).in_flight() == 0));
        assert!(!stage.instruction("a", "c/instructed").unwrap().state.is_final());
        let is_vote = |it: &Sequenced| matches!(decode(&it.submission.common), Ok(Message::Vote));
        assert!(stage.log[length..].iter().all(is_vote));
        stage.upgrade();
        pass(&mut stage, 3 * SECOND);
        assert_eq!(stage.instruction("a", "c/instructed").unwrap().state, Settled);
    }
}

/// An earlier format may have dropped any allegement, and its sender cannot know.
#[test]
fn each_open_side_sends_its_record_once_and_a_party_that_knew_is_not_told_again() {
    for mut stage in [5, 6].map(|format| recorded("ring", format)) {
        let shown = |stage: &Stage| stage.instruction("c", "b/2").unwrap().allegements;
        let (before, length) = (shown(&stage), stage.log.len());
        assert_eq!(before[0].legs, legs("b pays c 100 EUR"));
        stage.upgrade();
        pass(&mut stage, 5 * SECOND);
        assert_eq!(shown(&stage), before);
        let (c, directory) = (stage.keyring(member("c")), &stage.registry.directory);
        let sent = stage.log[length..].iter().filter(|it| it.sender == member("b"));
        let sent = sent.filter_map(|it| it.submission.delivery_to(c.me(), it.sender, it.timestamp));
        let notices = sent.flat_map(|it| Notice::open(&it, &c, directory).unwrap_or_default());
        assert_eq!(notices.filter(|it| matches!(it, Notice::Side(_))).count(), 1);
    }
}

#[test]
fn an_instruction_of_format_4_can_be_held_after_the_upgrade() {
    // In `c/t`, `a` pays `b` 10 EUR that it lacks.
    let mut stage = recorded("instructed", 4);
    stage.upgrade();
    for (hold, state) in [(true, Pending), (false, Settled)] {
        stage.amend("a", "c/t", Amendment { hold: Some(hold), ..Amendment::default() }).unwrap();
        stage.fund("a", "10 EUR");
        pass(&mut stage, SECOND);
        assert_eq!(stage.instruction("b", "c/t").unwrap().state, state);
    }
}

/// The deadline passes while the attempt is on its way.
#[test]
fn an_instruction_of_format_4_expires_for_all_its_parties_with_any_one() {
    for hurried in ["a", "b", "c"] {
        let mut stage = recorded("instructed", 4);
        stage.upgrade();
        let settle_by = Some(stage.now().plus(2 * SECOND));
        stage.amend(hurried, "c/t", Amendment { settle_by, ..Amendment::NONE }).unwrap();
        stage.keep_back("c", "mediator");
        stage.fund("a", "10 EUR");
        let funded_at = stage.now();
        pass(&mut stage, 3 * SECOND);
        stage.let_through("c");
        pass(&mut stage, 5 * SECOND);
        for node in ["a", "b", "c"] {
            assert_eq!(stage.instruction(node, "c/t").unwrap().state, Expired, "{hurried}");
            assert_eq!(stage.updates(node, funded_at), []);
        }
    }
}

/// They are more than the member's allowance has room for.
#[test]
fn withdrawals_from_before_the_upgrade_leave_a_members_allegements_their_room() {
    for mut stage in [("market", 5), ("funded", 6)].map(|(name, format)| recorded(name, format)) {
        let (author, until) = (stage.keyring(member("a")), stage.now().plus(5 * SECOND));
        let withdrawal = |number| {
            let (from, key, term) =
                (party("a"), key(&format!("b/{number}")), Term::SettleBy(until));
            let notice = Notice::Cancellation { from, key, term, to: [party("b")].into() };
            let sent =
                Notice::submission([(member("b"), notice)], DedupKey([0; 16]), until, &author);
            Submission { once: None, ..sent.unwrap() }
        };
        stage.send_all(member("a"), (0..8200).map(withdrawal));
        stage.upgrade();
        for name in ["c/beside", "c/later"] {
            instruct(&mut stage, "a", (name, "a pays b 10 EUR"), Controls::default());
            pass(&mut stage, 3 * SECOND);
            let shown = stage.instruction("b", name).unwrap().allegements;
            assert_eq!(shown[0].legs, legs("a pays b 10 EUR"), "{name}");
        }
    }
}

/// `b`'s offer `p` and its instruction `c/t` are matched and funded. They are dated to a day that opened
/// 20 s after the first. In `moved-day`, that has been put off to 26 s.
#[test]
fn what_waits_at_the_upgrade_follows_its_day_whether_that_moves_before_or_after() {
    for (name, moves) in [("moved-day", false), ("dated", true)] {
        for mut stage in upgraded(name) {
            let start = stage.context("a").calendar().days()[0].opens_at;
            let at = |seconds: u32| start.plus(seconds * SECOND);
            let days = [(10, 0, 24), (11, 26, 30)].map(|(day, opens, closes)| BusinessDay {
                date: format!("2031-03-{day}"),
                opens_at: at(opens),
                cash_cut_off: at(closes),
                closes_at: at(closes),
            });
            if moves {
                stage.govern(&Change::SetCalendar(days.to_vec().try_into().unwrap())).unwrap();
            }
            for (until, state) in [(at(25), Pending), (at(27), Settled)] {
                let span = until.since(stage.now());
                pass(&mut stage, span);
                let instructed = stage.instruction("b", "c/t").unwrap().state;
                assert_eq!([stage.offer("b", "p").state, instructed], [state; 2], "{name}");
            }
        }
    }
}

/// Each bank holds 99 EUR. `b` pays `c` 100 in `b/2`, and `c` pays `a` 100 in `c/3`. Both allow netting.
#[test]
fn a_ring_that_was_agreed_before_the_upgrade_and_extended_is_netted_after_it() {
    for mut stage in upgraded("ring") {
        let settle_by = Some(stage.now().plus(2 * HOUR));
        stage.amend("c", "b/2", Amendment { settle_by, ..Amendment::default() }).unwrap();
        let netting = Controls { netting: true, ..Controls::default() };
        for side in ["a", "b"] {
            instruct(&mut stage, side, ("a/1", "a pays b 100 EUR"), netting);
        }
        let coordination = Coordination { key: key("a/1"), sides: ["a", "b"].map(party).into() };
        stage.coordinate_with(coordination, Term::SettleBy(stage.now().plus(HOUR)), true).unwrap();
        pass(&mut stage, 3 * SECOND);
        for (coordinator, name) in [("a", "a/1"), ("b", "b/2"), ("c", "c/3")] {
            assert_eq!(stage.instruction(coordinator, name).unwrap().state, Settled);
        }
    }
}

/// `a` holds 60 EUR, and pays `b` 100 in `c/first` and 50 in `c/second`, both with a high priority. `b` has
/// instructed only the first.
#[test]
fn a_high_priority_keeps_what_it_has_collected_from_a_later_one_whose_release_is_out() {
    for mut stage in upgraded("high") {
        stage.restart("a", stage.disk("a"));
        instruct(&mut stage, "b", ("c/second", "a pays b 50 EUR"), Controls::default());
        pass(&mut stage, 3 * SECOND);
        let lacks = stage.instruction("a", "c/second").unwrap().waiting_for;
        assert_eq!(lacks, [Obstacle::Funds("EUR".parse().unwrap())]);
        for (more, expected) in [("40 EUR", [Settled, Pending]), ("50 EUR", [Settled; 2])] {
            stage.fund("a", more);
            let state = |name| stage.instruction("a", name).unwrap().state;
            assert_eq!(["c/first", "c/second"].map(state), expected);
        }
    }
}

/// In the same ring, `b` has 99 of the 100 that it owes with no priority.
#[test]
fn what_waited_at_the_upgrade_keeps_its_funds_from_a_low_payment() {
    for mut stage in upgraded("ring") {
        let low = Controls { priority: ledger::Priority::Low, ..Controls::default() };
        for side in ["a", "b"] {
            instruct(&mut stage, side, ("a/low", "b pays a 1 EUR"), low);
        }
        stage.coordinate_within(Some(HOUR), "a/low", &["a", "b"]).unwrap();
        pass(&mut stage, 5 * SECOND);
        assert_eq!(stage.instruction("b", "a/low").unwrap().state, Pending);
        stage.cancel("b", "b/2").unwrap();
        pass(&mut stage, 2 * SECOND);
        assert_eq!(stage.instruction("b", "a/low").unwrap().state, Settled);
    }
}

/// `a` sells `b` 100 BOND in `old`, of which 30 have settled, and 70 in `new`.
#[test]
fn the_remainder_of_an_offer_keeps_its_place() {
    for mut stage in upgraded("remainder") {
        stage.restart("a", stage.disk("a"));
        stage.fund("a", "70 BOND");
        pass(&mut stage, SECOND);
        assert_eq!(["old", "new"].map(|it| stage.offer("a", it).state), [Settled, Pending]);
    }
}

/// `b` has released all 1000 BOND of `r`, for which `a` can pay only in part. It may pay `c`.
#[test]
fn a_release_from_before_the_upgrade_is_made_again_for_what_is_left() {
    for mut stage in upgraded("part") {
        stage.submit(&trade("b/away", "b pays c 600 BOND")).unwrap();
        pass(&mut stage, 8 * SECOND);
        assert_eq!(stage.offer("a", "r").settled_quantity, 400);
    }
}

#[test]
fn the_changes_of_an_offer_are_followed_and_pruned_as_one_stream_across_the_upgrade() {
    let mut stage = recorded("part", 6);
    let (before, upgraded_at) = (stage.offer_changes("a", Offset::ZERO).unwrap(), stage.now());
    stage.upgrade();
    stage.submit(&trade("b/away", "b pays c 600 BOND")).unwrap();
    pass(&mut stage, 8 * SECOND);
    let all = stage.offer_changes("a", Offset::ZERO).unwrap();
    assert!(!before.is_empty() && all.starts_with(&before));
    assert_eq!(stage.offer_changes("a", upgraded_at).unwrap(), all[before.len()..]);
    assert_eq!(all.last().unwrap().settled_quantity, 400);

    let disk = stage.altered_disk("a", |db| {
        let mut sweep = participant::Sweep::begin(db, Offset::MAX, Duration::ZERO).unwrap();
        while let Some(found) = sweep.step(db, std::num::NonZero::<usize>::MAX).unwrap() {
            found.carry_out(db).unwrap();
        }
    });
    let db = store::Store::snapshot(&disk);
    let needless = Vec::from_iter(participant::pruned_keys(&*db).map(Result::unwrap));
    assert!(needless.is_sorted_by(|one, next| one.end <= next.start));
    let tags = [EARLIER_OFFER_CHANGES.tag(), OFFER_CHANGES.tag()];
    let rows = needless.into_iter().flat_map(|keys| db.scan(keys)).map(Result::unwrap);
    assert_eq!(rows.filter(|(key, _)| tags.contains(&key[0])).count(), all.len());
}

/// `b` has spent all 100 EUR of its mandate from `a`. In `ended-count`, a grant without a total has followed.
#[test]
fn the_upgrade_keeps_a_running_count_and_brings_back_none_that_had_ended() {
    let refused = Outcome::Aborted(Code::NoMandate);
    for (name, format, outcome) in [
        ("running-count", 5, refused),
        ("running-count", 6, refused),
        ("ended-count", 5, Outcome::Committed),
    ] {
        let mut stage = recorded(name, format);
        stage.upgrade();
        let terms = MandateTerms::new(Rights::TRANSFER, Amount::MAX, Offset::MAX);
        stage.grant("a", "b", MandateTerms { total_limit: Amount::new(100).ok(), ..terms });
        stage.submit(&trade("b/second", "a pays b 100 EUR")).unwrap();
        assert_eq!(stage.outcome("b", "b/second"), Some(outcome), "{name}-{format}");
    }
}

//! A change takes effect at most once, never over one that its caller had not seen, and its answer says what it did.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, member, offer, party, trade};
use ledger::{
    Amendment, Amount, BusinessDay, Code, Controls, Instruction, Mandate, MandateTerms, Offer,
    Offset, Outcome, Rights, Term,
};
use participant::{Amend, ChangeCall, ChangeMandates, ChangeOffer, Command, PendingCommand, Poll};

const MOMENT: Duration = Duration::from_millis(20);
const HOLD: Amendment = Amendment { hold: Some(true), ..Amendment::NONE };
const RELEASE: Amendment = Amendment { hold: Some(false), ..HOLD };
const FIRST_RELEASE: Amendment = Amendment { if_revision: Some(0), ..RELEASE };

/// A call that ages with the log. It is at the node of `a` unless it names another.
struct Call<C>(PendingCommand<C>, Offset);

impl<C: Command> Call<C> {
    fn begin(stage: &Stage, command: C) -> Self {
        Self(PendingCommand::new(command, Duration::ZERO), stage.now())
    }

    fn finish(self, stage: &mut Stage) -> Result<C::Answer, Code> {
        self.finish_at("a", stage)
    }

    fn finish_at(mut self, node: &str, stage: &mut Stage) -> Result<C::Answer, Code> {
        for _ in 0..100 {
            let polled = stage.poll_at(member(node), &mut self.0, stage.now().since(self.1));
            stage.pass_to(stage.now().plus(MOMENT));
            if let Poll::Ready(answer) = polled.map_err(|it| it.code)? {
                return Ok(answer);
            }
        }
        panic!("the call is never answered");
    }
}

fn run<C: Command>(stage: &mut Stage, command: C) -> Result<(), Code> {
    Call::begin(stage, command).finish(stage).map(drop)
}

fn under(id: &str) -> ChangeCall {
    ChangeCall { id: id.into(), ..ChangeCall::default() }
}

fn of_instruction(id: &str, to: Amendment) -> Amend {
    Amend::new(party("a"), key("c/t"), to).for_call(under(id))
}

fn of_offer(id: &str, to: Amendment) -> ChangeOffer {
    ChangeOffer::amend(party("a"), "s".parse().unwrap(), to).for_call(under(id))
}

/// `a` has an instruction and a matched offer on hold.
fn held() -> Stage {
    let mut stage = Stage::default();
    give_on_hold(&mut stage);
    stage
}

fn give_on_hold(stage: &mut Stage) {
    let controls = Controls { is_held: true, ..Controls::default() };
    let side = Instruction {
        party: party("a"),
        key: key("c/t"),
        legs: legs("a pays b 1 EUR"),
        sides: None,
    };
    let term = Term::SettleBy(stage.now().plus(Duration::from_secs(3600)));
    stage.instruct_with(side, term, controls).unwrap();
    stage.make_offer(Offer { controls, ..offer("s", "a delivers b 1 BOND for 9 EUR") }).unwrap();
    stage.make_offer(offer("p", "b receives a 1 BOND for 9 EUR")).unwrap();
    (0..100).for_each(|_| stage.pass_to(stage.now().plus(MOMENT)));
}

fn amend_both(stage: &mut Stage, id: &str, to: Amendment) -> [Result<(), Code>; 2] {
    [run(stage, of_instruction(id, to)), run(stage, of_offer(id, to))]
}

/// Whether each is on hold, and its revision.
fn standing(stage: &Stage) -> [(bool, u32); 2] {
    [stage.instruction("a", "c/t").unwrap().controls, stage.offer("a", "s").controls]
        .map(|it| (it.is_held, it.revision))
}

#[test]
fn a_late_copy_of_a_release_or_a_hold_succeeds_and_changes_nothing() {
    let mut stage = held();
    for (id, to, expected) in [
        ("1", FIRST_RELEASE, (false, 1)),
        ("2", HOLD, (true, 2)),
        ("1", FIRST_RELEASE, (true, 2)),
        ("1", Amendment { if_revision: Some(2), ..RELEASE }, (true, 2)),
        ("3", RELEASE, (false, 3)),
        ("2", HOLD, (false, 3)),
    ] {
        assert_eq!(amend_both(&mut stage, id, to), [Ok(()); 2]);
        assert_eq!(standing(&stage), [expected; 2]);
    }
}

#[test]
fn an_id_outlasts_hundreds_of_other_changes() {
    let mut stage = held();
    assert_eq!(amend_both(&mut stage, "old", HOLD), [Ok(()); 2]);
    (0..300).for_each(|_| assert_eq!(amend_both(&mut stage, "", RELEASE), [Ok(()); 2]));
    assert_eq!(amend_both(&mut stage, "old", HOLD), [Ok(()); 2]);
    assert_eq!(standing(&stage), [(false, 301); 2]);
}

#[test]
fn a_hold_on_what_is_held_ends_a_release_that_was_given_up() {
    let mut stage = held();
    assert_eq!(amend_both(&mut stage, "", HOLD), [Ok(()); 2]);
    assert_eq!(amend_both(&mut stage, "", FIRST_RELEASE), [Err(Code::IdConflict); 2]);
    assert_eq!(standing(&stage), [(true, 1); 2]);
}

#[test]
fn a_bare_release_gives_way_to_a_hold_that_came_after_its_call() {
    let mut stage = held();
    let first = Call::begin(&stage, of_instruction("", RELEASE));
    let second = Call::begin(&stage, of_offer("", RELEASE));
    assert_eq!(amend_both(&mut stage, "", HOLD), [Ok(()); 2]);
    let answers = [first.finish(&mut stage).err(), second.finish(&mut stage).err()];
    assert_eq!((answers, standing(&stage)), ([Some(Code::IdConflict); 2], [(true, 1); 2]));
}

#[test]
fn a_bare_release_lifts_an_earlier_hold_that_its_replica_had_not_read() {
    let mut stage = held();
    stage.pause("a");
    let [_, release] = [HOLD, RELEASE].map(|to| {
        let mut call = Call::begin(&stage, of_instruction("", to));
        stage.poll_at(member("a"), &mut call.0, Duration::ZERO).unwrap();
        stage.pass_to(stage.now().plus(MOMENT));
        call
    });
    assert_eq!(standing(&stage)[0], (true, 0));
    stage.wake("a");
    release.finish(&mut stage).unwrap();
    assert_eq!(standing(&stage)[0], (false, 2));
}

#[test]
fn a_late_copy_of_a_request_to_cancel_does_not_undo_its_withdrawal() {
    let mut stage = held();
    let cancel = || ChangeOffer::cancel(party("a"), "s".parse().unwrap()).for_call(under("1"));
    run(&mut stage, cancel()).unwrap();
    assert!(stage.offer("a", "s").is_cancel_requested);
    run(&mut stage, of_offer("", RELEASE)).unwrap();
    run(&mut stage, cancel()).unwrap();
    assert!(!stage.offer("a", "s").is_cancel_requested);
}

#[test]
fn withdrawing_a_request_to_cancel_lifts_only_the_hold_that_the_request_put_on() {
    let cancel = || ChangeOffer::cancel(party("a"), "s".parse().unwrap());
    for (changes, stays_held) in [
        (vec![cancel()], true),
        (vec![of_offer("", RELEASE), cancel()], false),
        (vec![of_offer("", RELEASE), cancel(), of_offer("", HOLD)], true),
        (vec![of_offer("", RELEASE)], false),
    ] {
        let mut stage = held();
        changes.into_iter().for_each(|it| run(&mut stage, it).unwrap());
        run(&mut stage, of_offer("", RELEASE).keeping_own_hold_if(true)).unwrap();
        let status = stage.offer("a", "s");
        assert_eq!((status.is_cancel_requested, status.controls.is_held), (false, stays_held));
    }
}

#[test]
fn a_change_that_crosses_an_earlier_close_does_not_put_the_deadline_back() {
    let mut stage = Stage::default();
    let opens_at = stage.now();
    let close_after = |stage: &mut Stage, seconds| {
        let closes_at = opens_at.plus(Duration::from_secs(seconds));
        let date = "2031-03-10".into();
        let day = BusinessDay { date, opens_at, cash_cut_off: closes_at, closes_at };
        stage.govern(&seal::Change::SetCalendar(vec![day].try_into().unwrap())).unwrap();
        closes_at
    };
    let settle_by = close_after(&mut stage, 3600);
    stage.make_offer(Offer { settle_by, ..offer("s", "a delivers b 1 BOND for 9 EUR") }).unwrap();
    stage.pause("a");
    let earlier = close_after(&mut stage, 60);
    let mut call = Call::begin(&stage, of_offer("", HOLD));
    stage.poll_at(member("a"), &mut call.0, Duration::ZERO).unwrap();
    stage.wake("a");
    let status = call.finish(&mut stage).unwrap();
    assert_eq!((status.controls.is_held, status.settle_by), (true, earlier));
}

fn terms(total: u64, expires_at: Offset) -> MandateTerms {
    MandateTerms {
        total_limit: Amount::new(total).ok(),
        ..MandateTerms::new(Rights::TRANSFER, Amount::MAX, expires_at)
    }
}

fn grant(stage: &mut Stage, grantee: &str, total: u64) -> ChangeMandates {
    let instruments = vec!["EUR".parse().unwrap()];
    let mandate =
        Mandate { grantee: party(grantee), instruments, terms: terms(total, Offset::MAX) };
    ChangeMandates::new(stage.mandate_change("a", Vec::new(), vec![mandate]))
}

fn has_mandate(stage: &Stage) -> bool {
    !stage.ask(&party("a"), |it| it.mandates(&party("a"), Some(&party("b")))).unwrap().is_empty()
}

#[test]
fn a_grant_fails_if_its_own_mandate_has_been_revoked_since_its_listing() {
    let mut stage = held();
    stage.grant("a", "b", terms(1000, Offset::MAX));
    let listed_at = Some(stage.now());
    stage.revoke("a", "b");
    let [lowered, other] = ["b", "c"].map(|it| grant(&mut stage, it, 800).as_of(listed_at));
    assert_eq!((run(&mut stage, lowered), has_mandate(&stage)), (Err(Code::IdConflict), false));
    assert_eq!(run(&mut stage, other), Ok(()));
}

#[test]
fn a_bare_grant_gives_way_to_a_later_revocation_that_found_nothing_on_file() {
    let mut stage = Stage::default();
    let late = grant(&mut stage, "b", 100);
    let late = Call::begin(&stage, late);
    stage.revoke("a", "b");
    assert_eq!((late.finish(&mut stage), has_mandate(&stage)), (Err(Code::IdConflict), false));
    let next = grant(&mut stage, "b", 100);
    assert_eq!((run(&mut stage, next), has_mandate(&stage)), (Ok(()), true));
}

#[test]
fn a_grant_without_a_total_ends_the_count_only_if_it_has_another_expiry() {
    let mut stage = Stage::default();
    stage.fund("a", "1000 EUR");
    stage.grant("a", "b", terms(100, Offset::MAX));
    stage.submit(&trade("b/first", "a pays b 100 EUR")).unwrap();
    let later = stage.now().plus(Duration::from_secs(3600));
    for (expires_at, outcome) in
        [(Offset::MAX, Outcome::Aborted(Code::NoMandate)), (later, Outcome::Committed)]
    {
        let mut stage = stage.fork();
        [0, 100].into_iter().for_each(|total| stage.grant("a", "b", terms(total, expires_at)));
        stage.submit(&trade("b/second", "a pays b 100 EUR")).unwrap();
        assert_eq!(stage.outcome("b", "b/second"), Some(outcome));
    }
}

#[test]
fn a_revocation_that_its_caller_has_seen_stops_no_grant_whatever_else_has_changed() {
    let mut stage = held();
    for restarts in [false, true] {
        stage.grant("a", "b", terms(1000, Offset::MAX));
        stage.revoke("a", "b");
        let listed_at = Some(stage.now());
        if restarts {
            stage.restart("a", stage.disk("a"));
        }
        stage.grant("a", "c", terms(1000, Offset::MAX));
        let afresh = grant(&mut stage, "b", 800).as_of(listed_at);
        assert_eq!((run(&mut stage, afresh), has_mandate(&stage)), (Ok(()), true));
    }
}

#[test]
fn a_restart_lets_no_grant_pass_over_a_revocation_that_its_caller_had_not_seen() {
    let mut stage = held();
    stage.grant("a", "b", terms(1000, Offset::MAX));
    let listed_at = Some(stage.now());
    stage.revoke("a", "b");
    stage.restart("a", stage.disk("a"));
    for _ in 0..2 {
        let lowered = grant(&mut stage, "b", 800).as_of(listed_at);
        assert_eq!(run(&mut stage, lowered), Err(Code::IdConflict));
        stage.grant("a", "c", terms(1000, Offset::MAX));
    }
}

#[test]
fn a_new_hold_that_names_the_revision_before_still_ends_a_release_that_was_given_up() {
    let mut stage = held();
    for id in ["first", "second"] {
        let hold = Amendment { if_revision: Some(0), ..HOLD };
        assert_eq!(amend_both(&mut stage, id, hold), [Ok(()); 2]);
    }
    let late = Amendment { if_revision: Some(1), ..RELEASE };
    assert_eq!(amend_both(&mut stage, "late", late), [Err(Code::IdConflict); 2]);
    assert_eq!(standing(&stage), [(true, 2); 2]);
}

#[test]
fn a_coordinator_that_instructs_on_hold_ends_a_release_that_was_given_up() {
    let mut stage = Stage::default();
    stage.coordinate_within(Some(Duration::from_secs(3600)), "a/t", &["a", "b"]).unwrap();
    assert!(stage.amend("a", "a/t", HOLD).unwrap());
    let late = [RELEASE, Amendment { if_revision: Some(1), ..RELEASE }]
        .map(|to| Call::begin(&stage, Amend::new(party("a"), key("a/t"), to)));
    let legs = legs("a pays b 1 EUR");
    let side = Instruction { party: party("a"), key: key("a/t"), legs, sides: None };
    let term = stage.instruction("a", "a/t").unwrap().term.unwrap();
    stage.instruct_with(side, term, Controls { is_held: true, ..Controls::default() }).unwrap();
    assert_eq!(late.map(|it| it.finish(&mut stage).err()), [Some(Code::IdConflict); 2]);
    assert!(stage.instruction("a", "a/t").unwrap().controls.is_held);
}

#[test]
fn a_hold_without_an_id_ends_a_release_that_was_given_up_however_often_it_is_repeated() {
    let mut stage = held();
    assert_eq!(amend_both(&mut stage, "", HOLD), [Ok(()); 2]);
    for _ in 0..3 {
        let hold = Amendment { if_revision: Some(0), ..HOLD };
        assert_eq!(amend_both(&mut stage, "", hold), [Ok(()); 2]);
        let late = Amendment { if_revision: Some(1), ..RELEASE };
        assert_eq!(amend_both(&mut stage, "late", late), [Err(Code::IdConflict); 2]);
        assert_eq!(standing(&stage), [(true, 2); 2]);
    }
}

#[test]
fn a_late_hold_that_also_extends_does_not_undo_an_earlier_deadline() {
    let mut stage = held();
    let [soon, later] = [60, 7200].map(|it| stage.now().plus(Duration::from_secs(it)));
    let extending = Amendment { settle_by: Some(later), ..HOLD };
    let first = Call::begin(&stage, of_instruction("", extending));
    let second = Call::begin(&stage, of_offer("", extending));
    let shortening = Amendment { settle_by: Some(soon), ..Amendment::default() };
    assert_eq!(amend_both(&mut stage, "", shortening), [Ok(()); 2]);
    let answers = [first.finish(&mut stage).err(), second.finish(&mut stage).err()];
    assert_eq!((answers, stage.offer("a", "s").settle_by), ([Some(Code::IdConflict); 2], soon));
}

#[test]
fn a_bare_grant_has_seen_all_that_its_replica_had_read_when_it_arrived() {
    let mut stage = held();
    stage.grant("a", "b", terms(1000, Offset::MAX));
    stage.revoke("a", "b");
    // The call ages while the log seems to stand still, as it does behind a link that has slowed.
    let call = ChangeCall { seen: stage.now(), waited: 3 * MOMENT, ..ChangeCall::default() };
    let afresh = grant(&mut stage, "b", 100).for_call(&call);
    assert_eq!((run(&mut stage, afresh), has_mandate(&stage)), (Ok(()), true));
}

#[test]
fn a_call_gives_way_to_what_came_while_its_node_s_clock_stood_still() {
    fn finish<C: Command>(call: Call<C>, stage: &mut Stage) -> Option<Code> {
        Call(call.0, stage.now()).finish(stage).err()
    }
    let mut stage = held();
    let now = stage.now();
    let arrival = || ChangeCall { seen: now, reckoned: Some(now), ..ChangeCall::default() };
    let granting = grant(&mut stage, "b", 100).for_call(&arrival());
    let granting = Call::begin(&stage, granting);
    let release = Call::begin(&stage, of_instruction("", RELEASE).for_call(arrival()));
    stage.revoke("a", "b");
    run(&mut stage, of_instruction("", HOLD)).unwrap();
    assert_eq!(
        [finish(granting, &mut stage), finish(release, &mut stage)],
        [Some(Code::IdConflict); 2]
    );
}

#[test]
fn a_hold_outlasts_the_request_to_cancel_before_it_whatever_it_names() {
    let mut stage = held();
    run(&mut stage, of_offer("", RELEASE)).unwrap();
    stage.cancel_offer("a", "s").unwrap();
    run(&mut stage, of_offer("", Amendment { if_revision: Some(1), ..HOLD })).unwrap();
    run(&mut stage, of_offer("", RELEASE).keeping_own_hold_if(true)).unwrap();
    assert!(stage.offer("a", "s").controls.is_held);
}

#[test]
fn a_grant_that_was_decided_before_a_history_was_given_up_must_be_decided_again() {
    let mut stage = held();
    let listed_at = stage.now();
    stage.pass_to(listed_at.plus(MOMENT));
    stage.abandon(stream::Abandoned::between(listed_at, stage.now()));
    for (as_of, answer) in [(listed_at, Err(Code::IdConflict)), (stage.now(), Ok(()))] {
        let call = grant(&mut stage, "b", 100).as_of(Some(as_of));
        assert_eq!((run(&mut stage, call), has_mandate(&stage)), (answer, answer.is_ok()));
    }
}

#[test]
fn a_matched_offer_shows_its_counterparty_s_present_deadline() {
    let mut stage = held();
    let soon = stage.now().plus(Duration::from_secs(60));
    run(&mut stage, of_offer("", Amendment { settle_by: Some(soon), ..Amendment::default() }))
        .unwrap();
    let [sale, purchase] = [("a", "s"), ("b", "p")].map(|(party, name)| stage.offer(party, name));
    assert_eq!(sale.counterparty_settle_by, Some(purchase.settle_by));
    assert_eq!(purchase.counterparty_settle_by, Some(soon));
}

#[test]
fn an_extension_that_crosses_the_match_reaches_the_counterparty_with_no_later_message() {
    let mut stage = Stage::default();
    let [soon, later] = [2, 600].map(|it| stage.now().plus(Duration::from_secs(it)));
    stage.make_offer(offer("s", "a delivers b 1 BOND")).unwrap();
    stage.pause("b");
    stage.make_offer(Offer { settle_by: soon, ..offer("p", "b receives a 1 BOND") }).unwrap();
    stage.delay("b");
    stage.wake("b");
    stage
        .amend_offer("b", "p", Amendment { settle_by: Some(later), ..Amendment::default() })
        .unwrap();
    stage.pause("b");
    stage.let_through("b");
    (0..200).for_each(|_| stage.pass_to(stage.now().plus(MOMENT)));
    assert_eq!(stage.offer("a", "s").state, ledger::InstructionState::Pending);
}

#[test]
fn a_trade_that_was_sealed_with_the_names_of_a_lost_history_is_sealed_again() {
    let mut stage = Stage::default();
    let (now, keys, rng) = (stage.now(), stage.keyring(member("a")), &mut rand::rng());
    let (payment, secret) = (trade("a/t", "a pays b 1 EUR"), seal::SealingKey::random(rng));
    let sealed =
        seal::seal(&payment, Offset::MAX, &stage.registry, &secret, keys.channels(), rng).unwrap();
    stage.pass_to(now.plus(MOMENT));
    stage.abandon(stream::Abandoned::between(now, stage.now()));
    for (resumptions, refusal) in
        [(Some(0), Some(Code::StaleRegistry)), (Some(1), None), (None, None)]
    {
        let bytes = seal::Sealed { resumptions, ..sealed.clone() }.encode();
        let progress = stage.ask(&party("a"), |it| {
            it.advance(&mut it.submit_sealed(&party("a"), seal::Sealed::decode(&bytes)?)?, rng)
        });
        assert_eq!(progress.err().map(|it| it.code), refusal);
    }
}

#[test]
fn a_release_that_succeeded_because_another_had_done_its_work_lifts_no_later_hold() {
    let mut stage = held();
    assert_eq!(amend_both(&mut stage, "1", FIRST_RELEASE), [Ok(()); 2]);
    assert_eq!(amend_both(&mut stage, "2", FIRST_RELEASE), [Ok(()); 2]);
    assert_eq!(amend_both(&mut stage, "", HOLD), [Ok(()); 2]);
    assert_eq!(amend_both(&mut stage, "2", RELEASE), [Ok(()); 2]);
    assert_eq!(standing(&stage), [(true, 2); 2]);
}

#[test]
fn nor_does_one_that_another_had_overtaken() {
    let mut stage = held();
    let first = Call::begin(&stage, of_instruction("2", RELEASE));
    let second = Call::begin(&stage, of_offer("2", RELEASE));
    assert_eq!(amend_both(&mut stage, "1", RELEASE), [Ok(()); 2]);
    assert_eq!([first.finish(&mut stage).err(), second.finish(&mut stage).err()], [None; 2]);
    assert_eq!(amend_both(&mut stage, "", HOLD), [Ok(()); 2]);
    assert_eq!(amend_both(&mut stage, "2", RELEASE), [Ok(()); 2]);
    assert_eq!(standing(&stage).map(|it| it.0), [true; 2]);
}

/// A read barrier takes a [`MOMENT`], so the replica can date a call no more closely.
#[test]
fn only_an_earlier_deadline_passes_a_change_that_may_have_come_before_its_call() {
    let within = |stage: &Stage, seconds| Amendment {
        settle_by: Some(stage.now().plus(Duration::from_secs(seconds))),
        ..Amendment::default()
    };
    for (waited, seconds, answer) in [
        (MOMENT / 2, 60, Ok(())),
        (MOMENT / 2, 900, Err(Code::IdConflict)),
        (MOMENT * 2, 60, Err(Code::IdConflict)),
    ] {
        let mut stage = held();
        assert!(stage.amend("a", "c/t", within(&stage, 600)).unwrap());
        let call = of_instruction("", within(&stage, seconds));
        assert_eq!(run(&mut stage, call.for_call(ChangeCall { waited, ..under("") })), answer);
    }
}

#[test]
fn an_extension_that_a_pairing_overtakes_is_confirmed_only_once_the_counterparty_has_it() {
    let mut stage = Stage::default();
    let [soon, later] = [2, 600].map(|it| stage.now().plus(Duration::from_secs(it)));
    stage.make_offer(Offer { settle_by: soon, ..offer("s", "a receives b 1 BOND") }).unwrap();
    stage.delay("a");
    let extension = Amendment { settle_by: Some(later), ..Amendment::default() };
    let mut call = Call::begin(&stage, of_offer("", extension));
    stage.poll_at(member("a"), &mut call.0, Duration::ZERO).unwrap();
    stage.make_offer(offer("p", "b delivers a 1 BOND")).unwrap();
    stage.pause("a");
    stage.let_through("a");
    stage.delay("a");
    stage.wake("a");
    if let Poll::Pending(_) = stage.poll_at(member("a"), &mut call.0, Duration::ZERO).unwrap() {
        stage.let_through("a");
        call.finish(&mut stage).unwrap();
    }
    stage.pause("a");
    (0..200).for_each(|_| stage.pass_to(stage.now().plus(MOMENT)));
    assert_eq!(stage.offer("b", "p").state, ledger::InstructionState::Pending);
}

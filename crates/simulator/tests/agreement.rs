//! Two nodes come to agree on an instruction, whatever either has had no room to show or has read too late.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, member, offer, party, trade};
use ledger::InstructionState::{self, Alleged, Expired, InFlight, Pending, Settled, Unmatched};
use ledger::{
    Amendment, Amount, Code, Controls, Coordination, Instruction, Obstacle, Offer, Offset, Sides,
    Term, TradeState,
};
use participant::state::schema::CHARGES;
use participant::{Notice, PendingCommand, Poll, SubmitCommand};
use seal::Change;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const PAYMENT: &str = "a pays b 10 EUR";
const EXTENSION: Amendment = Amendment { settle_by: Some(Offset::MAX), ..Amendment::NONE };

fn pass(stage: &mut Stage, span: Duration) {
    (0..span.as_millis() / 100).for_each(|_| stage.pass_to(stage.now().plus(SECOND / 10)));
}

fn instruct(stage: &mut Stage, side: &str, name: &str, span: Duration) {
    stage.instruct_within(Some(span), side, trade(name, PAYMENT)).unwrap();
}

fn state(stage: &Stage, asker: &str, name: &str) -> Result<InstructionState, Code> {
    stage.instruction(asker, name).map(|it| it.state).map_err(|it| it.code)
}

/// As if `a` had stored so much at the node.
fn charge(stage: &mut Stage, node: &str, mebibytes: u64) {
    let disk = stage.altered_disk(node, |db| CHARGES.put(db, &member("a"), &(mebibytes << 20)));
    stage.restart(node, disk);
}

#[test]
fn a_side_that_extends_and_then_cancels_ends_nobody_at_its_old_deadline() {
    let mut stage = Stage::default();
    stage.coordinate_within(Some(HOUR), "c/t", &["a", "b"]).unwrap();
    instruct(&mut stage, "b", "c/t", 3 * SECOND);
    assert!(stage.amend("b", "c/t", Amendment { hold: Some(true), ..EXTENSION }).unwrap());
    assert!(stage.cancel("b", "c/t").unwrap());
    pass(&mut stage, 5 * SECOND);
    assert_eq!(state(&stage, "c", "c/t"), Ok(Unmatched));
}

#[test]
fn a_cancellation_during_an_attempt_is_shown_as_a_withdrawal_only_once_that_has_aborted() {
    for commits in [true, false] {
        let mut stage = Stage::default();
        stage.fund("a", "10 EUR");
        ["a", "b"].into_iter().for_each(|side| instruct(&mut stage, side, "c/t", HOUR));
        pass(&mut stage, SECOND);
        stage.pause("mint");
        stage.coordinate_within(Some(HOUR), "c/t", &["a", "b"]).unwrap();
        let (b, mut read_through) = (party("b"), stage.now());
        let mut follow = |stage: &Stage| {
            let (pushed, through) =
                stage.ask(&b, |it| it.allegements(&b, read_through, it.offset())).unwrap();
            read_through = through;
            pushed.iter().filter(|it| it.is_withdrawn).count()
        };
        assert!(!stage.cancel("a", "c/t").unwrap());
        assert_eq!((state(&stage, "b", "c/t"), follow(&stage)), (Ok(InFlight), 0));
        if !commits {
            stage.pass_to(stage.registry.roster.deadline(stage.now()));
        }
        stage.wake("mint");
        let (status, shown) = (stage.instruction("b", "c/t").unwrap(), usize::from(!commits));
        assert_eq!((status.state == Settled, status.allegements.len()), (commits, shown));
        assert_eq!(follow(&stage), shown);
        let (all, _) = stage.ask(&b, |it| it.allegements(&b, Offset::ZERO, it.offset())).unwrap();
        assert_eq!(all.len(), shown);
    }
}

#[test]
fn a_latecomer_that_extends_hears_of_the_expiry_although_its_first_answer_was_never_sent() {
    for (span, is_away) in [(14 * SECOND / 10, false), (3 * SECOND, true)] {
        let mut stage = Stage::default();
        instruct(&mut stage, "b", "c/t", SECOND);
        pass(&mut stage, 2 * SECOND);
        if is_away {
            stage.pause("b");
        }
        instruct(&mut stage, "a", "c/t", span);
        pass(&mut stage, 8 * SECOND / 10);
        assert!(stage.amend("a", "c/t", EXTENSION).unwrap());
        pass(&mut stage, 3 * SECOND);
        stage.wake("b");
        pass(&mut stage, SECOND);
        assert_eq!(state(&stage, "a", "c/t"), Ok(Expired), "{span:?}");
    }
}

#[test]
fn a_side_expires_with_a_coordinator_that_has_named_it_only_among_its_sides() {
    for delay in [0, 3] {
        let mut stage = Stage::default();
        stage.hand_in(among_three("b", PAYMENT), Some(2 * SECOND)).unwrap();
        pass(&mut stage, delay * SECOND);
        stage.hand_in(among_three("c", "a pays c 5 EUR"), Some(HOUR)).unwrap();
        pass(&mut stage, 3 * SECOND);
        assert_eq!(state(&stage, "c", "b/t"), Ok(Expired), "{delay}");
    }
}

/// Bug 2304. The coordinator `b` has no leg with `c`.
#[test]
fn a_side_expires_with_a_coordinator_whose_late_coordination_names_it() {
    for is_there_before in [true, false] {
        let mut stage = Stage::default();
        let side = |stage: &mut Stage| {
            stage.instruct_within(Some(HOUR), "c", trade("b/t", "a pays c 5 EUR")).unwrap();
        };
        instruct(&mut stage, "b", "b/t", 2 * SECOND);
        if is_there_before {
            side(&mut stage);
        }
        pass(&mut stage, 3 * SECOND);
        assert_eq!(coordinate_all_three(&mut stage, Duration::ZERO), Ok(TradeState::Refused));
        if !is_there_before {
            side(&mut stage);
        }
        pass(&mut stage, SECOND);
        assert_eq!(state(&stage, "c", "b/t"), Ok(Expired), "{is_there_before}");
    }
}

/// Returns the answer to `b`'s call, which must come within a second.
fn coordinate_all_three(stage: &mut Stage, span: Duration) -> Result<TradeState, Code> {
    let (sides, term) = (["a", "b", "c"].map(party).into(), Term::SettleBy(stage.now().plus(span)));
    let coordination = Coordination { key: key("b/t"), sides };
    let command = stage.ask(&party("b"), |it| it.coordinate(coordination, term)).unwrap();
    let mut call = PendingCommand::new(SubmitCommand::new(command, false), Duration::ZERO);
    let answer = (0..10).find_map(|_| {
        pass(stage, SECOND / 10);
        match stage.poll_at(member("b"), &mut call, Duration::ZERO) {
            Ok(Poll::Ready(status)) => Some(Ok(status.state)),
            Ok(_) => None,
            Err(problem) => Some(Err(problem.code)),
        }
    });
    answer.unwrap()
}

/// Bug 2304. The coordination comes before the cancelled instruction's time or after it, or the id was closed.
#[test]
fn a_side_ends_with_a_cancelled_coordinator_whose_late_coordination_names_it() {
    for (has_instructed, delay) in [(true, 1), (true, 5), (false, 1)] {
        for is_there_before in [true, false] {
            let (mut stage, case) = (Stage::default(), (has_instructed, delay, is_there_before));
            let side = |stage: &mut Stage| {
                stage.instruct_within(Some(HOUR), "c", trade("b/t", "a pays c 5 EUR")).unwrap();
            };
            if has_instructed {
                instruct(&mut stage, "b", "b/t", 4 * SECOND);
            }
            if is_there_before {
                side(&mut stage);
            }
            assert_eq!(stage.cancel("b", "b/t").is_ok(), has_instructed);
            pass(&mut stage, delay * SECOND);
            assert_eq!(
                coordinate_all_three(&mut stage, 3 * SECOND),
                Err(Code::Cancelled),
                "{case:?}"
            );
            if !is_there_before {
                side(&mut stage);
            }
            pass(&mut stage, SECOND);
            if delay == 1 {
                let told = stage.instruction("c", "b/t").unwrap().waiting_for;
                assert!(told.contains(&Obstacle::CancelledBy(party("b"))), "{case:?}: {told:?}");
                pass(&mut stage, 3 * SECOND);
            }
            assert_eq!(state(&stage, "c", "b/t"), Ok(Expired), "{case:?}");
        }
    }
}

fn among_three(name: &str, text: &str) -> Instruction {
    let sides = Some(Sides::from_iter(["a", "b", "c"].map(party)));
    Instruction { party: party(name), key: key("b/t"), legs: legs(text), sides }
}

/// Bug 2304. The side's time is over before it alleges, after that, or before the coordinator instructs.
#[test]
fn a_coordinator_expires_with_a_side_that_it_has_named_only_among_its_sides() {
    for (span, delay) in [(SECOND / 5, 0), (2 * SECOND, 0), (SECOND / 5, 3), (2 * SECOND, 3)] {
        let mut stage = Stage::default();
        stage.hand_in(among_three("c", "a pays c 5 EUR"), Some(span)).unwrap();
        pass(&mut stage, delay * SECOND);
        stage.hand_in(among_three("b", PAYMENT), Some(HOUR)).unwrap();
        pass(&mut stage, 3 * SECOND);
        assert_eq!(state(&stage, "b", "b/t"), Ok(Expired), "{span:?}, {delay}");
    }
}

#[test]
fn a_side_ends_at_the_time_of_a_cancelled_coordinator_that_named_it_only_among_its_sides() {
    let mut stage = Stage::default();
    stage.hand_in(among_three("c", "a pays c 5 EUR"), Some(HOUR)).unwrap();
    stage.hand_in(among_three("b", PAYMENT), Some(3 * SECOND)).unwrap();
    pass(&mut stage, SECOND);
    assert!(stage.cancel("b", "b/t").unwrap());
    pass(&mut stage, 3 * SECOND);
    assert_eq!(state(&stage, "c", "b/t"), Ok(Expired));
}

#[test]
fn a_strangers_expiry_ends_no_instruction_of_a_coordinator() {
    let mut stage = Stage::default();
    instruct(&mut stage, "b", "b/t", HOUR);
    stage.instruct_within(Some(SECOND), "c", trade("b/t", "a pays c 5 EUR")).unwrap();
    pass(&mut stage, 4 * SECOND);
    assert_eq!(state(&stage, "b", "b/t"), Ok(Unmatched));
}

#[test]
fn a_stranger_cannot_tell_an_id_that_has_expired_from_one_that_was_never_used() {
    let mut stage = Stage::default();
    instruct(&mut stage, "b", "b/used", 2 * SECOND);
    pass(&mut stage, 3 * SECOND);
    let [used, unused] = ["b/used", "b/unused"].map(|guess| {
        stage.instruct_within(Some(HOUR), "c", trade(guess, "a pays c 5 EUR")).unwrap();
        pass(&mut stage, 3 * SECOND);
        state(&stage, "c", guess).unwrap()
    });
    assert_eq!(used, unused);
}

#[test]
fn hundreds_of_latecomers_hear_of_their_expiries_within_a_second() {
    let (mut stage, names) =
        (Stage::default(), Vec::from_iter((0..300).map(|it| format!("a/{it}"))));
    names.iter().for_each(|name| instruct(&mut stage, "a", name, SECOND / 10));
    pass(&mut stage, SECOND);
    stage.pause("a");
    names.iter().for_each(|name| instruct(&mut stage, "b", name, HOUR));
    pass(&mut stage, 2 * SECOND);
    stage.wake("a");
    pass(&mut stage, SECOND / 2);
    assert!(names.iter().all(|name| state(&stage, "b", name) == Ok(Expired)));
}

#[test]
fn a_cancellation_ends_its_allegement_however_much_its_member_has_stored() {
    for mebibytes in [8, 12] {
        let mut stage = Stage::default();
        instruct(&mut stage, "a", "c/t", HOUR);
        pass(&mut stage, SECOND);
        charge(&mut stage, "b", mebibytes);
        assert_eq!(state(&stage, "b", "c/t"), Ok(Alleged));
        assert!(stage.cancel("a", "c/t").unwrap());
        assert_eq!(state(&stage, "b", "c/t"), Err(Code::UnknownInstruction));
        instruct(&mut stage, "b", "c/t", HOUR);
        assert_eq!(state(&stage, "b", "c/t"), Ok(Unmatched));
    }
}

/// The allegement was on its way when the cancellation overtook it.
#[test]
fn a_cancelled_instruction_is_not_alleged_by_an_older_record() {
    let mut stage = Stage::default();
    charge(&mut stage, "b", 12);
    instruct(&mut stage, "a", "c/t", HOUR);
    let (mut prompt, before) = (stage.fork(), stage.log.len());
    pass(&mut prompt, SECOND);
    assert!(stage.cancel("a", "c/t").unwrap());
    stage.send_all(member("a"), prompt.log.drain(before..).map(|it| it.submission));
    assert_eq!(state(&prompt, "b", "c/t"), Ok(Alleged));
    assert_eq!(state(&stage, "b", "c/t"), Err(Code::UnknownInstruction));
}

#[test]
fn a_coordinator_knows_of_a_short_side_however_much_its_member_has_stored() {
    let mut stage = Stage::default();
    charge(&mut stage, "c", 4);
    ["a", "b"].into_iter().for_each(|side| instruct(&mut stage, side, "c/t", HOUR));
    pass(&mut stage, SECOND);
    stage.coordinate_within(Some(HOUR), "c/t", &["a", "b"]).unwrap();
    assert_eq!(state(&stage, "c", "c/t"), Ok(Pending));
}

#[test]
fn a_side_hears_of_an_expiry_however_much_its_member_has_stored() {
    let mut stage = Stage::default();
    charge(&mut stage, "b", 4);
    instruct(&mut stage, "a", "c/t", HOUR);
    pass(&mut stage, 3 * SECOND);
    instruct(&mut stage, "b", "c/t", 4 * SECOND / 10);
    pass(&mut stage, SECOND);
    assert_eq!(state(&stage, "a", "c/t"), Ok(Expired));
}

#[test]
fn a_ring_nets_however_much_its_members_have_stored_at_a_late_coordinator() {
    let mut stage = Stage::default();
    stage.govern(&Change::SetNettingAgent { name: "mint".into() }).unwrap();
    charge(&mut stage, "c", 4);
    let (ring, term) =
        ([("c/there", PAYMENT), ("c/back", "b pays a 10 EUR")], Term::SettleBy(Offset::MAX));
    for (name, text) in ring {
        for party in ["a", "b"].map(party) {
            let side = Instruction { party, key: key(name), legs: legs(text), sides: None };
            stage
                .instruct_with(side, term, Controls { netting: true, ..Controls::default() })
                .unwrap();
        }
    }
    pass(&mut stage, 3 * SECOND);
    for (name, _) in ring {
        let coordination = Coordination { key: key(name), sides: ["a", "b"].map(party).into() };
        stage.coordinate_with(coordination, term, true).unwrap();
    }
    pass(&mut stage, 5 * SECOND);
    assert_eq!(state(&stage, "c", "c/there"), Ok(Settled));
}

#[test]
fn a_coordinator_that_has_asked_already_hears_of_a_held_side_that_expires_unalleged() {
    let mut stage = Stage::default();
    stage.coordinate_within(Some(HOUR), "c/t", &["a", "b"]).unwrap();
    pass(&mut stage, 3 * SECOND);
    let side = Instruction { party: party("b"), key: key("c/t"), legs: legs(PAYMENT), sides: None };
    let (term, held) = (
        Term::SettleBy(stage.now().plus(SECOND / 5)),
        Controls { is_held: true, ..Controls::default() },
    );
    stage.instruct_with(side, term, held).unwrap();
    pass(&mut stage, SECOND);
    assert_eq!(state(&stage, "c", "c/t"), Ok(Expired));
}

#[test]
fn a_counterparty_cannot_lengthen_a_partys_history_at_will_but_can_always_release() {
    let mut stage = Stage::default();
    stage.make_offer(offer("sale", "a delivers b 1 BOND")).unwrap();
    stage.make_offer(offer("purchase", "b receives a 1 BOND")).unwrap();
    let release = Amendment { hold: Some(false), ..Amendment::default() };
    let told = |stage: &Stage| stage.offer_changes("a", Offset::ZERO).unwrap().len();
    let [earlier, later] = [501, 50].map(|rounds| {
        let waits = (0..rounds).filter(|_| {
            pass(&mut stage, SECOND / 10);
            stage.cancel_offer("b", "purchase").unwrap();
            pass(&mut stage, SECOND / 10);
            stage.amend_offer("b", "purchase", release).unwrap().is_none()
        });
        (waits.count(), told(&stage))
    });
    assert_eq!(earlier.0, 1);
    assert_eq!(later, (50, earlier.1));
    pass(&mut stage, SECOND);
    assert!(!stage.amend_offer("b", "purchase", release).unwrap().unwrap().controls.is_held);
    stage.cancel_offer("b", "purchase").unwrap();
    stage.cancel_offer("a", "sale").unwrap();
    assert!(stage.offer("a", "sale").state.is_final());
}

/// Bug 3760.
#[test]
fn a_request_to_cancel_is_withdrawn_at_both_ends_although_it_overtook_an_advice() {
    let mut stage = Stage::default();
    let in_parts = |name, text| Offer { min_partial: Amount::new(2).ok(), ..offer(name, text) };
    stage.make_offer(in_parts("S", "a delivers b 10 BOND")).unwrap();
    let (mut prompt, before) = (stage.fork(), stage.now());
    stage.have_no_room_for(&["a"]);
    for stage in [&mut stage, &mut prompt] {
        stage.make_offer(in_parts("P", "b receives a 10 BOND")).unwrap();
    }
    stage.have_no_room_for(&[]);
    let (keyring, directory) = (stage.keyring(member("a")), prompt.registry.directory);
    let (mut advices, mut others) = (Vec::new(), Vec::new());
    for it in prompt.log.into_iter().filter(|it| before < it.timestamp && it.sender == member("b"))
    {
        let Some(delivery) = it.submission.delivery_to(member("a"), it.sender, it.timestamp) else {
            continue;
        };
        match Notice::open(&delivery, &keyring, &directory).unwrap()[..] {
            [Notice::Offer(_)] => advices.push(it.submission),
            _ => others.push(it.submission),
        }
    }
    assert_eq!(advices.len(), 1);
    // Whatever advice the node sends in answer to these finds no room.
    let sequence = |stage: &mut Stage, submissions| {
        stage.pause("b");
        stage.send_all(member("b"), submissions);
        stage.have_no_room_for(&["a"]);
        stage.wake("b");
        stage.have_no_room_for(&[]);
    };
    sequence(&mut stage, others);
    stage.cancel_offer("b", "P").unwrap();
    sequence(&mut stage, advices);

    stage.amend_offer("b", "P", Amendment { hold: Some(false), ..Amendment::default() }).unwrap();
    pass(&mut stage, 3 * SECOND);
    stage.cancel_offer("a", "S").unwrap();
    assert_eq!([stage.offer("a", "S").state, stage.offer("b", "P").state], [Pending; 2]);
}

/// `b` releases for 3 s, and not again while `a` holds. It extends the trade `extended`, and has used up its
/// allowance at `c`. It coordinates after the `delay`.
fn coordinated_after_an_extension(extended: &str, delay: Duration) -> Stage {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    let disk = stage.altered_disk("c", |db| CHARGES.put(db, &member("b"), &(4 << 20)));
    stage.restart("c", disk);
    ["c/t", "c/other"].into_iter().for_each(|name| instruct(&mut stage, "b", name, 3 * SECOND));
    instruct(&mut stage, "a", "c/t", HOUR);
    set_hold(&mut stage, true);
    assert!(stage.amend("b", extended, EXTENSION).unwrap());
    pass(&mut stage, delay);
    stage.coordinate_within(Some(HOUR), "c/t", &["a", "b"]).unwrap();
    stage
}

fn set_hold(stage: &mut Stage, hold: bool) {
    let amendment = Amendment { hold: Some(hold), ..Amendment::default() };
    assert!(stage.amend("a", "c/t", amendment).unwrap());
}

/// Bug 3761.
#[test]
fn a_trade_outlasts_an_old_deadline_although_its_side_has_used_up_its_allowance() {
    for tenths in [0, 10, 29] {
        let mut stage = coordinated_after_an_extension("c/t", tenths * SECOND / 10);
        stage.restart("c", stage.disk("c"));
        pass(&mut stage, 4 * SECOND);
        assert_eq!(["a", "b", "c"].map(|it| state(&stage, it, "c/t")), [Ok(Pending); 3]);
        set_hold(&mut stage, false);
        pass(&mut stage, SECOND);
        assert_eq!(state(&stage, "c", "c/t"), Ok(Settled), "{tenths}");
    }
}

#[test]
fn a_late_coordinator_ends_with_a_side_that_has_extended_only_another_trade() {
    let mut stage = coordinated_after_an_extension("c/other", SECOND);
    pass(&mut stage, 3 * SECOND);
    assert_eq!(["a", "b", "c"].map(|it| state(&stage, it, "c/t")), [Ok(Expired); 3]);
}

/// Bug 3770.
#[test]
fn a_side_expires_with_a_coordinator_that_shortened_its_time_after_passing_a_cancellation_on() {
    let mut stage = Stage::default();
    let payment = || trade("c/t", "c pays b 1 EUR");
    stage.coordinate_within(Some(HOUR), "c/t", &["a", "b", "c"]).unwrap();
    stage.instruct_within(Some(HOUR), "a", trade("c/t", "a pays c 1 EUR")).unwrap();
    stage.instruct_within(Some(HOUR), "b", payment()).unwrap();
    pass(&mut stage, SECOND);
    assert!(stage.cancel("a", "c/t").unwrap());
    pass(&mut stage, SECOND);
    stage.instruct_within(Some(2 * SECOND), "c", payment()).unwrap();
    pass(&mut stage, 4 * SECOND);
    assert_eq!(["b", "c"].map(|it| state(&stage, it, "c/t")), [Ok(Expired); 2]);
}

/// Bug 3771.
#[test]
fn a_late_coordinator_does_not_take_the_release_of_an_expired_side_for_an_instruction() {
    let mut stage = Stage::default();
    instruct(&mut stage, "a", "c/t", 2 * SECOND);
    instruct(&mut stage, "b", "c/t", HOUR);
    pass(&mut stage, 4 * SECOND);
    stage.pause("a");
    stage.coordinate_within(Some(HOUR), "c/t", &["a", "b"]).unwrap();
    pass(&mut stage, 4 * SECOND);
    assert_eq!(["b", "c"].map(|it| state(&stage, it, "c/t")), [Ok(Expired); 2]);
}

//! Each test damages a clean record in one way, and names exactly the breaches that must be found.

mod damage;
pub(crate) mod honest;
pub(super) mod story;

use indicatif::ProgressBar;

use self::{honest::*, story::*};
use super::{Breach::*, Outcome::*, Request::*, *};
use crate::spill::Scratch;
use crate::trace::{Funding, PartyId, Peak, tests::Whole};

/// Judges the record as three processes would have made it, each with a third of the parties.
fn check_shared(record: &Record) -> Findings {
    let [(scratch, mut leader), others @ ..] = [0, 1, 2].map(|process| {
        let (mut part, is_own) = (record.clone(), |party: PartyId| party.0 % 3 == process);
        part.streams.retain(|stream| is_own(stream.party));
        part.answers.retain(|answer| is_own(answer.party));
        part.reads.retain(|read| is_own(read.party));
        part.closing.retain(|read| is_own(read.party));
        part.strangers.retain(|_| process == 2);
        let scratch = Scratch::default();
        let recorder = Recorder::of(&part, &scratch);
        (scratch, recorder)
    });
    for (theirs, recorder) in others {
        let sent = postcard::to_stdvec(&recorder.lend()).unwrap();
        leader.adopt(scratch.add_volume(theirs.own_volume()), postcard::from_bytes(&sent).unwrap());
    }
    let findings = leader.judge(record.world, &record.trades, |_| (), |()| ());
    scratch.check().unwrap();
    findings
}

/// Several processes must find the same kinds of breach as one.
#[track_caller]
fn check(record: &Record) -> Findings {
    let findings = super::check(record);
    assert!(check_shared(record).counts().keys().eq(findings.counts().keys()), "\n{findings}");
    findings
}

#[track_caller]
fn assert_finds(record: &Record, expected: &[Breach]) {
    let findings = check(record);
    assert_eq!(findings.counts().keys().copied().collect::<Vec<_>>(), expected, "\n{findings}");
}

fn edit(packed: &mut Runs, change: impl FnOnce(&mut [Run])) {
    let mut runs = Vec::from_iter(packed.iter());
    change(&mut runs);
    *packed = runs.into();
}

#[track_caller]
fn damaged(expected: &[Breach], damage: impl FnOnce(&mut Record)) {
    let mut record = story(None);
    damage(&mut record);
    assert_finds(&record, expected);
}

#[test]
fn a_clean_record_passes() {
    let record = story(None);
    let aborted = record.answers.iter().filter(|it| matches!(it.said, Said::Decided(Aborted, _)));
    let aborted: Vec<_> = aborted.map(|answer| answer.trade.index()).collect();
    assert_eq!(aborted, [TOO_DEAR, LOSING_BID, ROUND_TRIP]);
    assert_finds(&record, &[]);
}

#[test]
fn a_batch_passes_only_if_all_of_it_allows_netting_and_it_is_funded_net() {
    for (back, netting, expected) in [
        (400, [true, true], &[][..]),
        (400, [true, false], &[Overdraft, OutOfOrder]),
        (399, [true, true], &[Overdraft, Unbalanced, StaleRead]),
    ] {
        let mut trades = [ISSUE, TOO_DEAR, UNSENT].map(|it| TRADES[it].clone());
        let [_, out, home] = &mut trades;
        (out.legs[0].amount, home.legs[0].amount) = (500, back);
        (home.legs[0].from, home.legs[0].to) = (BOB, ALICE);
        [out.controls.netting, home.controls.netting] = netting;
        let mut ledger = Honest::new(&WORLD, &trades);
        ledger.settle(0);
        ledger.commit_net(1, 2);
        assert_finds(&ledger.close(), expected);
    }
}

#[test]
fn what_failing_nodes_may_honestly_say_passes() {
    damaged(&[], |record| {
        record.tell(PAYMENT, Submit, Said::Lost, None);
        record.tell(PAYMENT, Submit, Said::TurnedAway, None);
        record.tell(PAYMENT, GetTrade, Said::Unknown, Some(offset_of(PAYMENT) - 1));
        record.tell(PAYMENT, Submit, Said::Decided(Committed, offset_of(PAYMENT)), Some(9_999));
        record.tell(TOO_DEAR, Instruct, Said::Refused, Some(9_999));
        record.tell(UNSENT, Submit, Said::Pending, Some(1));
        record.tell(UNSENT, GetTrade, Said::Refused, Some(9_999));
        record.update(BOB, TOO_DEAR).legs = [].into();
        let mut second_follower = record.streams[ALICE.index()].clone();
        second_follower.batches.truncate(3);
        record.streams.push(second_follower);
    });
}

#[test]
fn a_generated_trace_on_an_honest_ledger_passes_and_only_its_unpayable_trades_abort() {
    let mut peak = Peak { scale: 0.05, seconds: 20.0, seed: Some(1), ..Peak::default() };
    let trace = Whole::of(peak.generate(&ProgressBar::hidden()).unwrap());
    let opening = opening_trades(&trace.world);
    let mut ledger = Honest::new(&trace.world, trace.trades.iter().chain(&opening));
    // Backwards, since any order will do.
    for trade in (0..ledger.record.trades.len()).rev() {
        ledger.settle(trade);
        if trade % 2_000 == 0 {
            ledger.read_everything();
        }
    }
    let record = ledger.close();
    assert_finds(&record, &[]);
    for (answer, funding) in record.answers.iter().rev().zip(trace.funding()) {
        assert_eq!(matches!(answer.said, Said::Decided(Aborted, _)), funding == Funding::Unpayable);
    }
}

// Carol only submits the sale, so damage to her update of it leaves her books in order.
#[test]
fn a_partial_commit_is_caught() {
    damaged(&[PartialCommit], |record| record.batch(CAROL, SALE).updates = [].into());
    damaged(&[PartialCommit], |record| record.update(CAROL, SALE).outcome = Aborted);
    damaged(&[PartialCommit], |record| record.update(CAROL, SALE).offset -= 1);
    damaged(&[PartialCommit, UnknownContract, Overdraft, StaleRead], |record| {
        record.batch(CAROL, PAYMENT).updates = [].into();
    });
}

#[test]
fn a_commit_that_a_caller_was_told_otherwise_about_is_caught() {
    for (request, said) in [
        (Submit, Said::Refused),
        (Instruct, Said::Refused),
        (Submit, Said::Decided(Aborted, 9_999)),
        (GetTrade, Said::Decided(Committed, offset_of(PAYMENT) + 1)),
    ] {
        damaged(&[PartialCommit], |record| record.tell(PAYMENT, request, said, Some(9_999)));
    }
}

#[test]
fn an_offer_that_is_called_settled_before_its_trade_has_committed_is_caught() {
    let at = offset_of(PAYMENT);
    damaged(&[], |record| record.tell(PAYMENT, Submit, Said::Settled, Some(at)));
    damaged(&[PartialCommit], |record| record.tell(PAYMENT, Submit, Said::Settled, Some(at - 1)));
}

#[test]
fn a_commit_that_only_its_caller_heard_of_is_caught() {
    damaged(&[PartialCommit], |record| {
        record.tell(UNSENT, Submit, Said::Decided(Committed, 50), Some(50));
    });
}

#[test]
fn an_abort_that_moves_contracts_is_caught() {
    damaged(&[PartialCommit], |record| {
        record.update(ALICE, TOO_DEAR).consumed = record.update(ALICE, PAYMENT).consumed.clone();
    });
}

#[test]
fn a_commit_before_its_settlement_date_is_caught() {
    let mut dated = story::TRADES[PAYMENT].clone();
    (dated.controls.settle_from_ms, dated.settle_by_ms) = (Some(5.0), Some(6.0));
    for (until, expected) in [(1_000, &[TooEarly][..]), (999, &[])] {
        let mut record = story(None);
        record.tell(PAYMENT, Instruct, Said::Lost, None);
        record.answers.last_mut().unwrap().until = Some(offset_of(PAYMENT) + until);
        record.trades[PAYMENT] = &dated;
        assert_finds(&record, expected);
    }
}

#[test]
fn a_commit_after_the_time_that_one_side_gave_is_caught_and_a_late_abort_is_not() {
    for (trade, before, expected) in
        [(PAYMENT, 2, &[TooLate][..]), (PAYMENT, 1, &[]), (TOO_DEAR, 2, &[])]
    {
        damaged(expected, |record| {
            record.tell(trade, Instruct, Said::Lost, None);
            record.answers.last_mut().unwrap().until = Some(offset_of(trade) - before);
        });
    }
}

#[test]
fn a_second_outcome_of_one_id_is_caught() {
    damaged(&[TwoOutcomes], |record| {
        let retry = Update { offset: offset_of(UNSENT), ..record.update(ALICE, TOO_DEAR).clone() };
        record.batch(ALICE, UNSENT).updates = [retry].into();
    });
    damaged(&[TwoOutcomes], |record| record.tell(TOO_DEAR, Submit, Said::Refused, Some(9_999)));
    damaged(&[TwoOutcomes], |record| record.batch(ALICE, TOO_DEAR).updates = [].into());
}

#[test]
fn a_trade_that_nobody_sent_or_no_node_took_is_caught() {
    damaged(&[NeverSent], |record| record.strangers.push("bob was shown the id x9".into()));
    damaged(&[NeverSent], |record| _ = record.answers.remove(PAYMENT));
    damaged(&[NeverSent], |record| record.answers[PAYMENT].said = Said::TurnedAway);
}

#[test]
fn a_trade_that_is_shown_under_another_submitter_is_caught() {
    let mut record = story(None);
    record.update(BOB, TOO_DEAR).submitter = CAROL;
    assert_eq!(super::check(&record).counts(), &[(NeverSent, 1)].into());
}

#[test]
fn a_trade_without_an_outcome_is_caught() {
    for said in [Said::Pending, Said::Lost] {
        damaged(&[Undecided], |record| record.tell(UNSENT, Submit, said, None));
    }
    damaged(&[], |record| record.tell(UNSENT, Submit, Said::TurnedAway, None));
}

/// Has Alice's last payment use another contract id, with owner and issuer in agreement.
fn pay_with(record: &mut Record, id: ContractId) {
    record.reads.clear();
    for party in [ALICE, BANK] {
        edit(&mut record.update(party, LOSING_BID + 1).consumed, |consumed| {
            let run = consumed.iter_mut().find(|run| run.instrument == EUR).unwrap();
            (run.first, run.last) = (id, id);
        });
    }
}

#[test]
fn a_double_spend_is_caught_though_every_balance_adds_up() {
    let spent_in_the_sale = ContractId { offset: offset_of(ISSUE), leg: 1, serial: 0 };
    damaged(&[DoubleSpend], |record| pay_with(record, spent_in_the_sale));
}

#[test]
fn a_contract_that_was_never_created_is_caught() {
    let past_the_issue = ContractId { offset: offset_of(ISSUE), leg: 1, serial: 3 };
    let the_banks_own = ContractId { offset: offset_of(ISSUE), leg: 2, serial: 0 };
    for id in [past_the_issue, the_banks_own] {
        damaged(&[UnknownContract], |record| pay_with(record, id));
    }
}

#[test]
fn a_lot_that_is_won_twice_is_caught() {
    assert!(check(&story(Some(LOSING_BID))).counts().contains_key(&DoubleSpend));
}

#[test]
fn an_unpayable_trade_that_commits_is_caught() {
    assert!(check(&story(Some(TOO_DEAR))).counts().contains_key(&Overdraft));
}

#[test]
fn a_leg_that_spends_what_its_own_trade_brings_is_caught() {
    assert!(check(&story(Some(ROUND_TRIP))).counts().contains_key(&Overdraft));
}

#[test]
fn contracts_that_do_not_add_up_to_the_legs_are_caught() {
    let redemption = ROUND_TRIP - 1;
    let alter_change = |alter: fn(&mut Run)| {
        move |record: &mut Record| {
            record.reads.clear();
            [CAROL, BANK].into_iter().for_each(|it| {
                edit(&mut record.update(it, redemption).created, |runs| alter(&mut runs[0]))
            });
        }
    };
    damaged(&[Unbalanced], alter_change(|change| change.amount += 1));
    damaged(&[Unbalanced], alter_change(|change| change.first.offset = offset_of(ISSUE)));
    damaged(&[Unbalanced, StaleRead], alter_change(|change| change.lot = Some("L9".into())));
    // The sum is right, but a contract has grown since it was created.
    damaged(&[Unbalanced], |record| {
        record.reads.clear();
        for party in [CAROL, BANK] {
            let update = record.update(party, redemption);
            edit(&mut update.consumed, |runs| runs.last_mut().unwrap().amount += 1);
            edit(&mut update.created, |runs| runs[0].amount += 1);
        }
    });
}

#[test]
fn an_owner_and_an_issuer_that_name_different_contracts_are_caught() {
    damaged(&[Disagreement], |record| {
        record.reads.clear();
        edit(&mut record.update(BANK, ROUND_TRIP - 1).created, |runs| {
            (runs[0].first.serial, runs[0].last.serial) = (7, 7);
        });
    });
}

#[test]
fn a_history_that_changes_when_it_is_read_again_is_caught() {
    damaged(&[Disagreement], |record| {
        let mut again = record.streams[BOB.index()].clone();
        again.batches.pop();
        record.batch(BOB, TOO_DEAR).updates = [].into();
        record.streams.push(again);
    });
}

#[test]
fn commits_out_of_order_are_caught() {
    damaged(&[OutOfOrder], |record| {
        let updates = [PAYMENT, SALE].map(|trade| record.update(ALICE, trade).clone());
        record.batch(ALICE, PAYMENT).updates = updates.into();
        record.batches(ALICE).retain(|batch| batch.offset != offset_of(SALE));
    });
}

#[test]
fn an_update_behind_an_offset_that_was_reported_complete_is_caught() {
    damaged(&[OutOfOrder], |record| record.batch(ALICE, SALE).offset = offset_of(PAYMENT));
    damaged(&[OutOfOrder], |record| {
        let heartbeat = Batch { offset: 1, ..record.batch(OUTSIDER, UNSENT).clone() };
        record.batches(OUTSIDER).push(heartbeat);
    });
}

#[test]
fn a_node_that_goes_back_in_time_is_caught() {
    let ask_later = |record: &mut Record, alter: fn(&mut Read)| {
        let [read, _] = record.reads_after(ALICE, SALE);
        (read.call.began_us, read.call.ended_us) = (offset_of(PAYMENT) + 2, offset_of(UNSENT));
        alter(read);
    };
    damaged(&[OffsetWentBack], |record| ask_later(record, |_| ()));
    damaged(&[OffsetWentBack], |record| record.reads_after(BOB, SALE)[0].at_least = 9_999);
    // No breach: an overlapping call, another replica, and a read of the past.
    damaged(&[], |record| ask_later(record, |read| read.call.began_us -= 1));
    damaged(&[], |record| ask_later(record, |read| read.call.node.as_mut().unwrap().replica = 1));
    damaged(&[], |record| {
        ask_later(record, |read| (read.exactly, read.at_least) = (true, offset_of(SALE)));
    });
}

#[test]
fn a_stale_or_premature_read_is_caught() {
    for kind in [0, 1] {
        for (content, claimed) in [(SALE, PAYMENT), (PAYMENT, SALE)] {
            for party in [ALICE, CAROL] {
                damaged(&[StaleRead], |record| {
                    let found = record.reads_after(party, content)[kind].found.clone();
                    record.reads_after(party, claimed)[kind].found = found;
                });
            }
        }
    }
    damaged(&[StaleRead], |record| {
        record.tell(PAYMENT, GetTrade, Said::Pending, Some(offset_of(PAYMENT)));
    });
}

#[test]
fn one_page_may_lack_contracts_but_not_invent_or_repeat_them() {
    let page = |pick: fn(&[Contract]) -> Vec<Contract>| {
        move |record: &mut Record| {
            let [_, read] = record.reads_after(ALICE, SALE);
            let Found::Contracts { contracts, .. } = &read.found else { unreachable!() };
            read.found = Found::Contracts { contracts: pick(contracts).into(), whole: false };
        }
    };
    damaged(&[], page(|all| all[..1].to_vec()));
    damaged(&[StaleRead], page(|all| vec![all[0].clone(); 2]));
    damaged(&[StaleRead], page(|all| vec![Contract { amount: 35, ..all[0].clone() }]));
}

#[test]
fn a_wrong_late_or_missing_closing_balance_is_caught() {
    damaged(&[StaleRead], |record| {
        let by_issuer = record.closing.iter_mut().find(|it| it.as_issuer).unwrap();
        let Found::Balances(balances) = &mut by_issuer.found else { unreachable!() };
        balances[1].amount += 1;
    });
    damaged(&[IncompleteRecord], |record| record.closing.retain(|read| !read.as_issuer));
    damaged(&[IncompleteRecord], |record| {
        let too_early = record.reads_after(BOB, SALE)[0].clone();
        record.closing.retain(|read| read.party != BOB);
        record.closing.push(too_early);
    });
    damaged(&[IncompleteRecord], |record| record.streams.retain(|it| it.party != OUTSIDER));
}

#[test]
fn a_party_that_sees_more_or_less_than_its_own_part_is_caught() {
    damaged(&[WrongView], |record| {
        record.update(BANK, SALE).legs = record.update(BOB, SALE).legs.clone()
    });
    damaged(&[WrongView], |record| {
        record.update(BOB, SALE).legs = record.update(BANK, SALE).legs.clone()
    });
    damaged(&[WrongView], |record| {
        let leg = crate::trace::Leg { memo: "altered".into(), ..TRADES[PAYMENT].legs[0].clone() };
        record.update(CAROL, PAYMENT).legs = [Fingerprint::of(&leg)].into();
    });
    damaged(&[WrongView], |record| {
        record.update(CAROL, PAYMENT).consumed = record.update(ALICE, PAYMENT).consumed.clone();
    });
    damaged(&[WrongView], |record| {
        let header_only = record.batch(CAROL, SALE).clone();
        record.batches(OUTSIDER).insert(0, header_only);
    });
    damaged(&[WrongView], |record| {
        record.reads_after(OUTSIDER, SALE)[0].found =
            record.reads_after(BOB, SALE)[0].found.clone();
    });
}

#[test]
fn a_flood_of_breaches_is_counted_in_full_and_described_in_part() {
    let mut record = story(None);
    record.strangers = vec!["a stranger".into(); 1_000];
    let findings = check(&record);
    assert_eq!((findings.counts()[&NeverSent], findings.violations().count()), (1_000, 20));
    assert!(findings.to_string().ends_with("NeverSent: and 980 more\n"));
}

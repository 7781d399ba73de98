//! A resumed log may have lost any freeze. These stages never had it, which is the same to them.

use super::*;

const DEBIT: &str = "a/c1 pays a/c2 1 BOND";

fn resume(stage: &mut Stage) {
    stage.resume_log(stage.now().plus(SECOND / 10));
}

#[test]
fn every_account_is_frozen_until_it_is_opened_again() {
    let mut stage = custodians();
    stage.fund("a", "1 BOND");
    for _ in 0..2 {
        let before = stage.tie();
        resume(&mut stage);
        set(&mut stage, "registrar opens *");
        for name in ["a", "a/c1"] {
            assert!(stage.account_status(name).unwrap().is_frozen_by_resumption);
        }
        assert_eq!([DEBIT, "a pays a/c2 1 BOND"].map(|it| submit(&mut stage, "a", it)), [SHORT; 2]);
        stage.fund("a/c1", "1 BOND");
        assert_eq!(
            stage.set_account_tied(&setting("a opens a/c1"), before).unwrap_err().code,
            Code::IdConflict
        );
        set(&mut stage, "a opens a/c1");
        assert_eq!(submit(&mut stage, "a", DEBIT), COMMITTED);
    }
}

#[test]
fn every_issuer_opens_its_instruments_again_and_its_freezes_stay() {
    for first in ["registrar freezes b in BOND", "registrar opens * in BOND", "a opens a"] {
        let mut stage = custodians();
        stage.fund("a", "1 BOND");
        stage.fund("a", "1 EUR");
        stage.fund("b", "1 BOND");
        set(&mut stage, first);
        resume(&mut stage);
        for party in ["a", "b", "mint"] {
            set(&mut stage, &format!("{party} opens *"));
        }
        let registrar = party("registrar");
        assert_eq!(
            stage.ask(&registrar, |it| it.awaiting_issuer(&registrar)).unwrap(),
            ["BOND".parse().unwrap()]
        );
        assert_eq!([DEBIT, "a pays a/c2 1 BOND"].map(|it| submit(&mut stage, "a", it)), [SHORT; 2]);
        assert_eq!(submit(&mut stage, "a", "a pays a/c2 1 EUR"), COMMITTED);

        let blind =
            stage.set_account_tied(&setting("registrar opens a/c1 in BOND"), Tie::default());
        assert_eq!(blind.unwrap_err().code, Code::IdConflict);
        set(&mut stage, "registrar opens a/c1 in BOND");
        assert_eq!(
            [DEBIT, "a pays a/c2 1 BOND"].map(|it| submit(&mut stage, "a", it)),
            [COMMITTED, SHORT]
        );
        set(&mut stage, "registrar opens * in BOND");
        assert_eq!(submit(&mut stage, "a", "a pays a/c2 1 BOND"), COMMITTED);
        let kept = if first.contains("freezes") { SHORT } else { COMMITTED };
        assert_eq!(submit(&mut stage, "b", "b pays b/d1 1 BOND"), kept);
    }
}

/// Nothing was set before, so the log shows no sign that the party freezes anything (8201).
#[test]
fn a_first_freeze_that_is_lost_allows_no_debit() {
    for (freeze, other, setter) in
        [("a freezes a", "mint", "a"), ("mint freezes a in EUR", "a", "mint")]
    {
        let mut stage = custodians();
        stage.fund("a", "2 EUR");
        resume(&mut stage);
        set(&mut stage, &format!("{other} opens *"));
        assert_eq!(submit(&mut stage, "a", "a pays a/c2 1 EUR"), SHORT);

        set(&mut stage, freeze);
        set(&mut stage, &format!("{setter} opens *"));
        assert_eq!(submit(&mut stage, "a", "a pays a/c2 1 EUR"), SHORT);
        let a = party("a");
        let (changes, _) = stage.ask(&a, |it| it.account_changes(&a, Offset::ZERO, 99)).unwrap();
        assert_eq!(changes.last().unwrap().state, ledger::AccountState::Frozen);
        set(&mut stage, &freeze.replace("freezes", "opens"));
        assert_eq!(submit(&mut stage, "a", "a pays a/c2 1 EUR"), COMMITTED);
    }
}

#[test]
fn one_opening_by_a_party_lifts_all_that_only_the_last_resumption_has_frozen() {
    let mut stage = custodians();
    stage.fund("b", "1 BOND");
    set(&mut stage, "b freezes b");
    for _ in 0..2 {
        let before = stage.tie();
        resume(&mut stage);
        for tie in [before, Tie::default()] {
            let blind = stage.set_account_tied(&setting("a opens *"), tie);
            assert_eq!(blind.unwrap_err().code, Code::IdConflict);
        }
        set(&mut stage, "a opens *");
        assert_eq!(submit(&mut stage, "a", DEBIT), SHORT);
        stage.reopen_accounts();
        assert_eq!(submit(&mut stage, "a", DEBIT), COMMITTED);
        assert_eq!(submit(&mut stage, "b", "b pays b/d1 1 BOND"), SHORT);
    }
}

/// Bug 10310. The first batch finds that the party has no news until the resumption, and the second reads on from there.
#[test]
fn a_stream_with_accounts_reads_on_from_a_place_within_abandoned_time() {
    let (mut stage, a) = (custodians(), party("a"));
    stage.instruct_within(Some(60 * SECOND), "a", trade("c/open", "a pays b 1 EUR")).unwrap();
    pass(&mut stage);
    let after = stage.now();
    resume(&mut stage);
    let before = stage.context("a").keyring.roster().last_resumption.unwrap().at;
    stage.abandon(stream::Abandoned::between(after, before));
    set(&mut stage, "a opens a/c1");

    let wanted =
        participant::Subscription { instructions: true, accounts: true, ..Default::default() };
    let mut merged = participant::MergedStream::new(Offset(after.0 - 1), wanted);
    merged.wake([a.clone()]);
    let pages = [after, Offset::MAX].map(|limit| stage.ask(&a, |it| merged.next_batch(it, limit)));
    let pages = pages.into_iter().flat_map(Result::unwrap);
    let opened = pages.flat_map(|(_, page)| page.account_changes).map(|it| it.account);
    assert_eq!(Vec::from_iter(opened), [account("a/c1")]);

    let listed = stage.ask(&a, |it| it.account_changes(&a, Offset(before.0 - 1), 9));
    assert_eq!(listed.unwrap_err().code, Code::OffsetAbandoned);
}

#[test]
fn an_instruction_waits_for_its_issuers_reopening_and_uses_up_no_attempt() {
    for opening in
        ["registrar opens *", "registrar opens * in BOND", "registrar opens a/c1 in BOND"]
    {
        let mut stage = custodians();
        // The first resumption's opening is told only after the second.
        resume(&mut stage);
        stage.have_no_room_for(&["a"]);
        set(&mut stage, opening);
        resume(&mut stage);
        stage.have_no_room_for(&[]);
        ["a opens *", "b opens *", "mint opens *"].into_iter().for_each(|it| set(&mut stage, it));
        agree(&mut stage, "a/t", "a/c1 pays b 1 BOND", Controls::default());
        let status = stage.instruction("a", "a/t").unwrap();
        assert!(status.waiting_for.contains(&barred("a/c1", "BOND")), "{status:?}");
        assert!(status.attempts.is_empty());
        set(&mut stage, opening);
        pass(&mut stage);
        assert_eq!(state(&stage, "a/t"), InstructionState::Settled, "{opening}");
    }
}

#[test]
fn nothing_waits_for_a_party_that_reopened_before_it_became_an_issuer() {
    let mut stage = custodians();
    resume(&mut stage);
    stage.reopen_accounts();
    stage.list_bond("NOTE", "c");
    stage.fund("a", "1 NOTE");
    agree(&mut stage, "a/t", "a pays b 1 NOTE", Controls::default());
    assert_eq!(state(&stage, "a/t"), InstructionState::Settled);
}

#[test]
fn an_issuers_last_reopening_does_not_wait_for_a_round_for_each_earlier_one() {
    let mut stage = custodians();
    let bonds = Vec::from_iter((0..300).map(|it| format!("B{it}")));
    bonds.iter().for_each(|it| stage.list_bond(it, "registrar"));
    resume(&mut stage);
    ["a opens *", "b opens *", "mint opens *"].into_iter().for_each(|it| set(&mut stage, it));
    stage.have_no_room_for(&["a"]);
    bonds.iter().for_each(|it| set(&mut stage, &format!("registrar opens * in {it}")));
    set(&mut stage, "registrar opens *");
    stage.have_no_room_for(&[]);
    agree(&mut stage, "a/t", "a/c1 pays b 1 BOND", Controls::default());
    pass(&mut stage);
    assert_eq!(state(&stage, "a/t"), InstructionState::Settled);
}

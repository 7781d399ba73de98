//! Who may set an account, and what becomes of repeats and late copies.

use participant::{AccountNotice, Notice, PendingCommand, Poll, SentScope, SetAccount};

use super::*;

fn tie(id: &str, as_of: Option<Offset>) -> Tie {
    Tie { id: id.into(), as_of }
}

#[test]
fn only_whoever_froze_an_account_opens_it_again() {
    for (own, other) in [(0, 1), (1, 0)] {
        let mut stage = custodians();
        set(&mut stage, FREEZES[own][0]);
        set(&mut stage, FREEZES[other][1]);
        assert_eq!(refusal(&mut stage, "a opens a/c1 in BOND"), Code::NotIssuer);
        assert_eq!(refusal(&mut stage, "registrar opens a/c1"), Code::InvalidRequest);
        assert_eq!(submit(&mut stage, "a", "a/c1 pays b 1 BOND"), SHORT);
    }
}

#[test]
fn no_member_but_its_issuer_tells_an_owner_of_a_freeze() {
    let mut stage = custodians();
    let holding = SentScope::of(&setting(FREEZES[1][0]).scope);
    let told = AccountNotice::Told { holding, is_frozen: true, set_at: stage.now() };
    let (mallory, once) = (member("mallory"), stream::DedupKey([1; 16]));
    let forged = Notice::submission(
        [(member("a"), told.into())],
        once,
        stage.now().plus(SECOND),
        &stage.keyring(mallory),
    );
    stage.send(mallory, forged.unwrap()).unwrap();
    assert_eq!(submit(&mut stage, "a", "a/c1 pays b 1 BOND"), COMMITTED);
}

#[test]
fn an_account_closes_only_while_it_is_empty_and_no_undecided_trade_names_it() {
    let mut stage = custodians();
    assert_eq!(refusal(&mut stage, "a closes a/c1"), Code::AccountNotEmpty);
    assert_eq!(refusal(&mut stage, "a closes a/c9"), Code::UnknownAccount);
    set(&mut stage, "a closes a");
    set(&mut stage, "a opens a");
    stage.pause("registrar");
    stage.submit(&trade("a/t", "a/c1 pays b/d1 10 BOND")).unwrap();
    assert_eq!(stage.set_account("b closes b/d1"), Ok(None));
    stage.wake("registrar");
    assert_eq!(refusal(&mut stage, "b closes b/d1"), Code::AccountNotEmpty);
    set(&mut stage, "a closes a/c1");
    set(&mut stage, "a freezes a/c1");
    assert_eq!(stage.account_status("a/c1").unwrap().state, AccountState::Closed);
}

#[test]
fn a_freeze_answers_once_the_debits_before_it_are_decided() {
    for [freeze, _] in FREEZES {
        let mut stage = custodians();
        stage.pause("b");
        stage.submit(&trade("a/t", "a/c1 pays b 10 BOND")).unwrap();
        let (setting, tie) = (setting(freeze), tie("f", None));
        assert_eq!(stage.set_account_tied(&setting, tie.clone()), Ok(None));
        stage.pass_to(stage.now().plus(SECOND / 10));
        assert_eq!(stage.set_account_tied(&setting, tie.clone()), Ok(None));
        stage.wake("b");
        assert!(stage.set_account_tied(&setting, tie).unwrap().is_some());
        assert_eq!(stage.outcome("a", "a/t"), COMMITTED);
    }
}

#[test]
fn a_repeat_changes_nothing_and_other_terms_under_its_id_conflict() {
    let mut stage = custodians();
    let first = stage.set_account_tied(&setting("a freezes a/c1"), tie("x", None)).unwrap();
    set(&mut stage, "a opens a/c1");
    assert_eq!(stage.set_account_tied(&setting("a freezes a/c1"), tie("x", None)), Ok(first));
    let other = stage.set_account_tied(&setting("a freezes a/c2"), tie("x", None));
    assert_eq!(other.unwrap_err().code, Code::IdConflict);
    assert_eq!(
        ["a/c1", "a/c2"].map(|it| stage.account_status(it).unwrap().state),
        [AccountState::Open; 2]
    );
}

#[test]
fn an_opening_lifts_only_a_freeze_that_its_caller_had_seen() {
    for [freeze, open] in FREEZES {
        let mut stage = custodians();
        assert!(stage.set_account_tied(&setting(open), tie("blind", None)).is_ok());
        set(&mut stage, freeze);
        let seen = Some(stage.now());
        // The account is frozen already, and this must count all the same.
        set(&mut stage, freeze);
        for (id, as_of) in [("none", None), ("old", seen)] {
            assert_eq!(
                stage.set_account_tied(&setting(open), tie(id, as_of)).unwrap_err().code,
                Code::IdConflict
            );
        }
        assert_eq!(submit(&mut stage, "a", "a/c1 pays b 1 BOND"), SHORT);
    }
}

#[test]
fn an_opening_that_a_freeze_overtakes_on_its_way_lifts_nothing() {
    let mut stage = custodians();
    set(&mut stage, "a freezes a/c1");
    let mut twin = stage.fork();
    let opening = SetAccount::new(setting("a opens a/c1"), tie("late", Some(stage.now())));
    let mut call = PendingCommand::new(opening, Duration::ZERO);
    assert!(matches!(twin.poll_at(member("a"), &mut call, Duration::ZERO), Ok(Poll::Pending(_))));
    set(&mut stage, "a freezes a/c1");
    stage.send(member("a"), twin.log.pop().unwrap().submission).unwrap();
    assert!(matches!(stage.poll_at(member("a"), &mut call, Duration::ZERO), Ok(Poll::Pending(_))));
    pass(&mut stage);
    assert_eq!(
        stage.poll_at(member("a"), &mut call, Duration::ZERO).err().unwrap().code,
        Code::IdConflict
    );
    assert_eq!(stage.account_status("a/c1").unwrap().state, AccountState::Frozen);
}

#[test]
fn all_tries_of_a_setting_put_one_notice_into_the_log() {
    for text in ["a freezes a/c1", "a opens a/c3"] {
        let mut stage = custodians();
        stage.delay("a");
        for _ in 0..20 {
            assert_eq!(stage.set_account_tied(&setting(text), tie("x", None)), Ok(None));
        }
        let before = stage.log.len();
        stage.let_through("a");
        // A review of the open instructions may follow.
        assert!(stage.log.len() - before <= 2, "{}", stage.log.len() - before);
        assert!(stage.set_account_tied(&setting(text), tie("x", None)).unwrap().is_some());
    }
}

#[test]
fn a_replica_that_lags_does_not_answer_with_the_refusal_of_an_earlier_try() {
    let mut stage = custodians();
    let closure = || SetAccount::new(setting("a closes a/c1"), tie("x", None));
    let [mut earlier, mut later] = [(); 2].map(|()| PendingCommand::new(closure(), Duration::ZERO));
    stage.pause("a");
    assert!(matches!(
        stage.poll_at(member("a"), &mut earlier, Duration::ZERO),
        Ok(Poll::Pending(_))
    ));
    let refused_at = stage.now();
    assert!(matches!(stage.poll_at(member("a"), &mut later, Duration::ZERO), Ok(Poll::Pending(_))));
    stage.read("a", refused_at);
    assert!(matches!(stage.poll_at(member("a"), &mut later, Duration::ZERO), Ok(Poll::Pending(_))));
}

#[test]
fn a_setting_is_taken_although_the_refusal_of_its_last_try_has_been_forgotten() {
    let mut stage = custodians();
    let (freeze, tie) = (setting("a freezes a/c3"), tie("x", None));
    assert_eq!(
        stage.set_account_tied(&freeze, tie.clone()).unwrap_err().code,
        Code::UnknownAccount
    );
    (0..200).for_each(|_| _ = refusal(&mut stage, "a closes a/c1"));
    set(&mut stage, "a opens a/c3");
    let mut call = PendingCommand::new(SetAccount::new(freeze, tie), Duration::ZERO);
    for _ in 0..2 {
        assert!(matches!(
            stage.poll_at(member("a"), &mut call, Duration::ZERO),
            Ok(Poll::Pending(_))
        ));
        stage.pass_to(stage.now().plus(SECOND / 10));
    }
    assert_eq!(stage.account_status("a/c3").unwrap().state, AccountState::Frozen);
}

#[test]
fn listings_page_through_accounts_freezes_and_their_history() {
    let mut stage = custodians();
    for text in [
        "a freezes a/c2",
        "a freezes a/c2",
        "registrar freezes a in BOND",
        "mint freezes a in EUR",
        "registrar freezes b/d1 in BOND",
    ] {
        set(&mut stage, text);
    }
    let listed = |asker: &str| {
        let (asker, mut lines, mut first) = (party(asker), Vec::new(), None);
        loop {
            let page = stage.ask(&asker, |it| match asker.as_str() {
                "a" => it.own_accounts(&asker, first.as_ref(), 1),
                _ => it.frozen_by_issuer(&asker, first.as_ref(), 1),
            });
            let (page, next) = page.unwrap();
            lines.extend(page.iter().map(|it| {
                format!("{} {} {:?}", it.account, it.state.as_str(), it.frozen_instruments)
            }));
            let Some(next) = next else { return lines };
            first = Some(next);
        }
    };
    assert_eq!(listed("a"), ["a open [BOND, EUR]", "a/c1 open []", "a/c2 frozen []"]);
    assert_eq!(listed("registrar"), ["a frozen [BOND]", "b/d1 frozen [BOND]"]);

    let (a, mut history, mut after) = (party("a"), Vec::new(), Offset::ZERO);
    while after < stage.now() {
        let (page, through) = stage.ask(&a, |it| it.account_changes(&a, after, 2)).unwrap();
        history.extend(
            page.iter()
                .map(|it| format!("{} {} {:?}", it.account, it.state.as_str(), it.instrument)),
        );
        after = through;
    }
    assert_eq!(
        history,
        [
            "a/c1 open None",
            "a/c2 open None",
            "a/c2 frozen None",
            "a frozen Some(BOND)",
            "a frozen Some(EUR)"
        ]
    );
}

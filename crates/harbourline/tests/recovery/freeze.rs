//! After `resume-log`, nothing settles by consent from before it, whatever was lost besides the log.

use std::time::Duration;

use client::{Client, Order, Wait};
use ledger::{
    Code, Coordination, Instruction, InstructionState, Leg, LegKind, Obstacle, Offset, Revocation,
    Term,
};

use crate::disks::wipe;
use crate::lost_majority::{market, pay, resume_from_the_third};
use crate::support::disaster::{has_the_resumed_log, reopen_accounts};
use crate::support::trading::{balance, commit, leg, party, trade, trust};
use crate::support::{self, TestCluster, eventually, failure, harbourline, success};

/// All that follows this will be given up.
async fn begin_the_loss(test: &TestCluster) {
    test.kill_once_it_has("sequencer-2", pay(test, "last", 1).await).await;
}

async fn resume(test: &TestCluster) {
    resume_from_the_third(test).await;
    for name in ["bank-a", "bank-c", "central-bank"] {
        has_the_resumed_log(test, name).await;
    }
    reopen_accounts(test).await;
}

/// Why `bank-c` could not take 400 of `bank-a`'s cash.
async fn take(test: &TestCluster, id: &str) -> Option<Code> {
    let taking = trade("bank-c", id, vec![leg("bank-a", "bank-c", "EUR", 400)]);
    let status = test.client("bank-c").await.settle(Order::Sealed(taking)).await.unwrap();
    status.state.problem().map(|it| it.code)
}

fn cli(test: &TestCluster, words: &str) -> std::process::Command {
    let mut command = harbourline();
    command.env("HARBOURLINE_DIR", test.dir()).args(words.split(' '));
    command
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_mandate_allows_nothing_though_no_disk_and_no_backup_has_its_revocation() {
    let test = market(support::consortium(3)).await;
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    begin_the_loss(&test).await;
    let revocation = Revocation { grantee: party("bank-c"), instruments: Vec::new() };
    test.client("bank-a").await.set_mandates(&party("bank-a"), &[], &[revocation]).await.unwrap();
    test.nodes.kill("bank-a").unwrap();
    wipe(&test.cluster().data_dir("bank-a"));
    wipe(&test.cluster().objects_dir().join("backups").join(member_of(&test, "bank-a")));
    resume_from_the_third(&test).await;
    test.bring_up("bank-a").await;
    has_the_resumed_log(&test, "bank-c").await;
    reopen_accounts(&test).await;

    assert_eq!(take(&test, "frozen").await, Some(Code::NoMandate));
    let listed = success(&mut cli(&test, "mandate list bank-c --as bank-a"));
    assert_eq!(listed["mandates"][0]["frozen"], true);
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    assert_eq!(take(&test, "thawed").await, None);
}

fn member_of(test: &TestCluster, node: &str) -> String {
    let file = cluster::NodeFile::load(&test.cluster().node_file(node)).unwrap();
    let cluster::RoleConfig::Participant(config) = file.role else { panic!("it is a participant") };
    config.member.to_string()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn neither_a_kept_instruction_nor_the_retry_of_a_lost_one_settles_after_a_lost_cancellation()
{
    let test = market(support::consortium(3)).await;
    let (payer, payee) = (test.client("bank-a").await, test.client("bank-c").await);
    let term = Term::SettleBy(payer.now().await.unwrap().plus(Duration::from_secs(3600)));
    let side = |name: &str, id: &str| {
        let payment = trade("bank-c", id, vec![leg("bank-a", "bank-c", "EUR", 2000)]);
        Instruction { party: party(name), key: payment.key, legs: payment.legs, sides: None }
    };
    let agree = async |payee: &Client, id: &str| {
        let (own, sides) = (side("bank-c", id), [party("bank-a"), party("bank-c")].into());
        payee.instruct(&own, term, Wait::No).await.unwrap();
        payee.coordinate(&Coordination { key: own.key, sides }, term, Wait::No).await.unwrap();
    };
    for id in ["kept", "lost"] {
        agree(&payee, id).await;
    }
    payer.instruct(&side("bank-a", "kept"), term, Wait::No).await.unwrap();
    begin_the_loss(&test).await;
    payer.instruct(&side("bank-a", "lost"), term, Wait::No).await.unwrap();
    for id in ["kept", "lost"] {
        payer.cancel_instruction(&party("bank-a"), &side("bank-a", id).key).await.unwrap();
    }
    resume(&test).await;

    let untold = test.client("bank-a").await.with_ticket(None);
    for id in ["kept", "lost"] {
        let retry = untold.instruct(&side("bank-a", id), term, Wait::No).await;
        assert_eq!(retry.unwrap_err().code, Code::LogResumed);
        agree(&test.client("bank-c").await, id).await;
    }
    trust(test.cluster(), "bank-a", "central-bank", &["EUR"]).await;
    let issue =
        Leg { kind: LegKind::Issue { contracts: 1 }, ..leg("central-bank", "bank-a", "EUR", 5000) };
    let funded_at = commit(test.cluster(), trade("central-bank", "more", vec![issue])).await.offset;
    let (payer, kept) = (test.client("bank-a").await, side("bank-a", "kept"));
    let status = async || payer.instruction(&kept.party, &kept.key).await.unwrap();
    assert!(status().await.waiting_for.contains(&Obstacle::Frozen));
    assert_eq!(balance(test.cluster(), "bank-a", "EUR", funded_at).await, 5999);

    payer.instruct(&kept, term, Wait::No).await.unwrap();
    let has_settled = async || (status().await.state == InstructionState::Settled).then_some(());
    eventually("what is given again settles", has_settled).await;
    assert_eq!(balance(test.cluster(), "bank-a", "EUR", Offset::ZERO).await, 3999);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_needs_the_ticket_of_the_last_resumption_and_a_read_needs_none() {
    let test = market(support::consortium(3)).await;
    let revoke =
        |ticket: &str| cli(&test, &format!("mandate revoke bank-c --as bank-a --ticket {ticket}"));
    assert_eq!(failure(&mut revoke("0123456789abcdef")).0, "LOG_RESUMED");
    begin_the_loss(&test).await;
    resume(&test).await;
    let first = test.profile("bank-a").ticket.unwrap().to_string();
    success(&mut revoke(&first));

    crate::lost_majority::resume_from_the_archive(&test).await;
    let second = test.profile("bank-a").ticket.unwrap().to_string();
    eventually("the new ticket counts", async || {
        revoke(&second).output().unwrap().status.success().then_some(())
    })
    .await;
    let (code, message) = failure(&mut revoke(&first));
    assert!(code == "LOG_RESUMED" && message.contains(&second), "{message}");
    success(&mut cli(&test, &format!("mandate list --as bank-a --ticket {first}")));
}

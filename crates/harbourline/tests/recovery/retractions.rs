//! What was revoked, cancelled, retired or removed stays so when the log is resumed from before that (bug 415).

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use base::version::Version;
use client::{Client, Order, Show, TradeQuery, Wait};
use cluster::{Consortium, LocalParticipant, NodeFile, RoleConfig};
use commit::Keyring;
use envelope::Seed;
use futures::StreamExt;
use futures::future::join_all;
use ledger::{
    Amendment, Amount, Code, Instruction, InstructionState, Mandate, MandateTerms, Offer,
    OfferDirection, OfferTerms, Offset, Revocation, Rights, Term, Trade, TradeState,
};
use seal::{Draft, Registry};
use shell::tls::Tls;
use shell::{Health, TlsFiles};
use stream::{Class, Event, Start, Submission};

use crate::business::time_in_name;
use crate::disks::{copy, files, flip_a_bit, wipe};
use crate::lost_majority::{
    forget_changes, health_when, lose_two_disks, market, pay, resume_from_the_archive,
    resume_from_the_third, run, take_the_archive_away,
};
use crate::support::trading::{leg, party, trade, trust};
use crate::support::{self, PATIENCE, TestCluster, eventually, failure, harbourline, success};

/// `bank-c` may take `bank-a`'s cash.
async fn with_a_mandate() -> TestCluster {
    let test = market(support::consortium(3)).await;
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    test
}

/// All that follows this will be given up.
async fn begin_the_loss(test: &TestCluster) {
    test.kill_once_it_has("sequencer-2", pay(test, "last", 1).await).await;
}

async fn revoke(test: &TestCluster) {
    let revocation = Revocation { grantee: party("bank-c"), instruments: Vec::new() };
    test.client("bank-a").await.set_mandates(&party("bank-a"), &[], &[revocation]).await.unwrap();
}

fn mirrored(test: &TestCluster) -> Vec<PathBuf> {
    let objects = files(&test.cluster().objects_dir().join("backups")).into_iter();
    objects.filter(|it| it.parent().unwrap().ends_with("retractions")).collect()
}

/// The call has waited for that, unless the machine has stalled.
async fn is_mirrored(test: &TestCluster) {
    let is_copy = |it: &PathBuf| it.extension().is_some_and(|it| it == "copy");
    eventually("it is mirrored", async || mirrored(test).into_iter().find(is_copy)).await;
}

fn taking(id: &str) -> Trade {
    trade("bank-c", id, vec![leg("bank-a", "bank-c", "EUR", 400)])
}

/// Why it did not commit.
async fn take(test: &TestCluster, id: &str) -> Option<Code> {
    let status = test.client("bank-c").await.settle(Order::Sealed(taking(id))).await.unwrap();
    status.state.problem().map(|it| it.code)
}

async fn are_back(test: &TestCluster, names: &[&str]) {
    for name in names {
        eventually("it serves the resumed log", async || {
            test.client(name).await.public_keys().await.ok()?.abandoned.pop()
        })
        .await;
    }
}

/// As a hostile `bank-c` would, whoever is silent. Returns once the log has the request.
async fn send_straight_to_the_log(test: &TestCluster, trade: &Trade) {
    let RoleConfig::Participant(mut config) =
        NodeFile::load(&test.cluster().node_file("bank-c")).unwrap().role
    else {
        panic!()
    };
    let tls = &mut config.tls;
    for path in [&mut tls.authority, &mut tls.certificate, &mut tls.key, &mut config.seed] {
        *path = test.cluster().node_dir("bank-c").join(&path);
    }
    let registry = test.client("bank-c").await.refresh_registry().await.unwrap();
    let keyring = Keyring::new(config.member, link::read_keys(&config.seed).unwrap());
    let (keyring, rng) = (keyring.with_roster(registry.roster.clone()).unwrap(), &mut rand::rng());
    let draft = Draft::of_trade(trade, Offset::MAX, &registry.directory, &Seed::random(rng), rng);
    let draft = draft.unwrap();
    let root = draft.tree.root();
    let sealed = draft.encrypt(&registry, keyring.channels(), rng).unwrap();
    let parts =
        sealed.parts.iter().map(|(&to, part)| (to, root.vouch(part, to, &keyring).unwrap()));
    let request = Submission {
        class: Class::NewWork,
        expires_at: Offset::MAX,
        once: Some(stream::DedupKey(rand::random())),
        common: sealed.common(),
        parts: parts.collect(),
    };
    let (link, mut events) =
        link::connect(config.sequencers, &config.tls, Start::Recent(Duration::ZERO)).unwrap();
    let mut unsent = Some(request.clone());
    let sending = async {
        loop {
            let Event::Batch(batch) = events.recv().await.unwrap() else { continue };
            if batch.deliveries.iter().any(|it| it.common == request.common) {
                break;
            }
            link.has_read(&batch);
            unsent.take_if(|it| link.send(it.clone()).is_ok());
        }
    };
    tokio::time::timeout(PATIENCE, sending).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_holds_even_against_a_request_that_waits_for_its_node_to_come_back() {
    let test = with_a_mandate().await;
    begin_the_loss(&test).await;
    revoke(&test).await;
    test.nodes.kill("bank-a").unwrap();
    resume_from_the_third(&test).await;
    are_back(&test, &["bank-c", "central-bank"]).await;

    send_straight_to_the_log(&test, &taking("early")).await;
    test.bring_up("bank-a").await;
    let query = TradeQuery::new(&party("bank-c"), &taking("early").key);
    let early = eventually("it is decided", async || {
        let state = test.client("bank-c").await.trade(&query).await.unwrap().state;
        matches!(state, TradeState::Decided(_)).then_some(state)
    });
    assert!(early.await.problem().is_some(), "it committed");
    assert_eq!(take(&test, "later").await, Some(Code::NoMandate));

    // It is made again only once, and so does not undo a later grant at the next start.
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    test.nodes.kill("bank-a").unwrap();
    test.bring_up("bank-a").await;
    assert_eq!(take(&test, "granted").await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lowered_limit_and_a_cancellation_hold() {
    let test = with_a_mandate().await;
    let (client, me) = (test.client("bank-a").await, party("bank-a"));
    let Trade { key, legs } = taking("instructed");
    let side = Instruction { party: me.clone(), key: key.clone(), legs, sides: None };
    let term = Term::SettleBy(client.now().await.unwrap().plus(Duration::from_secs(3600)));
    client.instruct(&side, term, Wait::No).await.unwrap();
    eventually("it is filed", async || client.instruction(&me, &key).await.ok()).await;

    begin_the_loss(&test).await;
    client.cancel_instruction(&me, &key).await.unwrap();
    let terms = MandateTerms::new(Rights::TRANSFER, Amount::new(1).unwrap(), Offset::MAX);
    let lower =
        Mandate { grantee: party("bank-c"), instruments: vec!["EUR".parse().unwrap()], terms };
    client.set_mandates(&me, &[lower], &[]).await.unwrap();
    resume_from_the_third(&test).await;
    are_back(&test, &["bank-a", "bank-c", "central-bank"]).await;

    let status = test.client("bank-a").await.instruction(&me, &key).await.unwrap();
    assert_eq!(status.state, InstructionState::Cancelled);
    assert_eq!(take(&test, "later").await, Some(Code::NoMandate));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_was_cancelled_or_held_after_it_had_expired_on_anothers_word_does_not_open_again() {
    use InstructionState::{Cancelled, Expired, Pending};
    let test = market(support::consortium(3)).await;
    let (a, c) = (test.client("bank-a").await, test.client("bank-c").await);
    let (me, other) = (party("bank-a"), party("bank-c"));
    let settle_by = a.now().await.unwrap().plus(Duration::from_secs(3600));
    let terms = OfferTerms {
        party: me.clone(),
        direction: OfferDirection::Deliver,
        counterparty: other.clone(),
        instrument: "XS0001".parse().unwrap(),
        quantity: Amount::new(10).unwrap(),
        cash: None,
    };
    let names =
        ["cancelled", "held"].map(|it| (taking(it).key, it.parse::<ledger::Reference>().unwrap()));
    for (key, reference) in &names {
        for (client, terms) in [(&a, terms.clone()), (&c, terms.mirrored())] {
            let (party, legs) = (terms.party.clone(), taking("any").legs);
            let side = Instruction { party, key: key.clone(), legs, sides: None };
            client.instruct(&side, Term::SettleBy(settle_by), Wait::No).await.unwrap();
            let offer = Offer::new(reference.clone(), terms, settle_by);
            client.make_offer(&offer, Wait::No).await.unwrap();
        }
        let is_matched =
            async || a.offer(&me, reference).await.ok().filter(|it| it.state == Pending);
        eventually("it is matched", is_matched).await;
    }

    begin_the_loss(&test).await;
    take_the_archive_away(&test);
    let soon = async || {
        let settle_by = Some(c.now().await.unwrap().plus(Duration::from_secs(2)));
        Amendment { settle_by, ..Amendment::default() }
    };
    for (key, reference) in &names {
        eventually("both have expired", async || {
            if c.instruction(&other, key).await.ok()?.term.is_some_and(|it| it.end() == settle_by) {
                c.amend_instruction(&other, key, soon().await).await.ok()?;
            }
            if c.offer(&other, reference).await.ok()?.settle_by == settle_by {
                c.amend_offer(&other, reference, soon().await).await.ok()?;
            }
            a.instruction(&me, key).await.ok().filter(|it| it.state == Expired)?;
            a.offer(&me, reference).await.ok().filter(|it| it.state == Expired)
        })
        .await;
    }
    let ([cancelled, held], hold) =
        (&names, Amendment { hold: Some(true), ..Amendment::default() });
    a.cancel_instruction(&me, &cancelled.0).await.unwrap();
    a.cancel_offer(&me, &cancelled.1).await.unwrap();
    assert_eq!(a.amend_instruction(&me, &held.0, hold).await.unwrap_err().code, Code::TooLate);
    assert_eq!(a.amend_offer(&me, &held.1, hold).await.unwrap_err().code, Code::TooLate);
    // So its earlier deadlines are not made again.
    test.nodes.kill("bank-c").unwrap();
    resume_from_the_third(&test).await;
    are_back(&test, &["bank-a"]).await;

    let a = test.client("bank-a").await;
    assert_eq!(a.instruction(&me, &cancelled.0).await.unwrap().state, Cancelled);
    assert_eq!(a.offer(&me, &cancelled.1).await.unwrap().state, Cancelled);
    assert!(a.instruction(&me, &held.0).await.unwrap().controls.is_held);
    assert!(a.offer(&me, &held.1).await.unwrap().controls.is_held);
}

/// Makes three changes, and returns the registry that they leave.
async fn make_changes(test: &TestCluster) -> Arc<Registry> {
    let (folder, file) = (test.dir().join("alice"), test.dir().join("alice.governor"));
    let made = success(harbourline().args(["new-governor", "alice", "--dir"]).arg(folder));
    std::fs::write(&file, made["file"].as_str().unwrap()).unwrap();
    let changes: [&[&str]; 3] = [
        &["govern", "rotate-keys", "bank-c"],
        &["govern", "suspend", "--party", "pension-fund"],
        &["govern", "set-governors", "--add", file.to_str().unwrap(), "--threshold", "2"],
    ];
    let made = changes.map(|words| run(test, words).1["offset"].as_u64().unwrap());
    health_when(test, "bank-a", "it has read them", |it| it.offset >= made[2]).await;
    test.client("bank-a").await.refresh_registry().await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_changes_to_the_registry_come_back() {
    let test = market(support::consortium(3)).await;
    begin_the_loss(&test).await;
    take_the_archive_away(&test);
    let before = make_changes(&test).await;
    resume_from_the_third(&test).await;
    are_back(&test, &["bank-a", "bank-c", "central-bank"]).await;
    pay(&test, "after", 1).await;
    let after = test.client("bank-a").await.refresh_registry().await.unwrap();
    assert_eq!(after.roster.members, before.roster.members);
    assert_eq!(after.directory, before.directory);
    let error =
        failure(harbourline().args(["govern", "set-timeout", "9s", "--dir"]).arg(test.dir()));
    assert_eq!(error.0, "NOT_APPROVED");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_do_changes_of_which_the_governor_who_resumes_the_log_has_no_copy() {
    let test = market(support::consortium(3)).await;
    begin_the_loss(&test).await;
    let before = make_changes(&test).await;
    forget_changes(&test);
    lose_two_disks(&test).await;
    // The governors that the last change has appointed are those who must sign.
    let lost_after = run(&test, &["govern", "resume-log"]).1["lost_after"].to_string();
    let (proposal, alice) = (test.dir().join("resume.proposal"), test.dir().join("alice"));
    copy(&test.dir().join("governors/alice"), &alice);
    let (proposal, alice) = (proposal.to_str().unwrap(), alice.to_str().unwrap());
    run(&test, &["govern", "resume-log", "--lost-after", &lost_after, "--propose", proposal]);
    assert_eq!(run(&test, &["govern", "sign", proposal, "--dir", alice]).0, 0);
    assert_eq!(run(&test, &["govern", "submit", proposal]).0, 0);
    are_back(&test, &["bank-a"]).await;
    let after = test.client("bank-a").await.refresh_registry().await.unwrap();
    assert_eq!(after.roster.members, before.roster.members);
    assert_eq!(after.directory, before.directory);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_holds_though_its_node_has_lost_its_disk_too() {
    let test = with_a_mandate().await;
    begin_the_loss(&test).await;
    revoke(&test).await;
    is_mirrored(&test).await;
    test.nodes.kill("bank-a").unwrap();
    wipe(&test.cluster().data_dir("bank-a"));
    resume_from_the_third(&test).await;
    test.bring_up("bank-a").await;
    are_back(&test, &["bank-a", "bank-c", "central-bank"]).await;
    assert_eq!(take(&test, "later").await, Some(Code::NoMandate));
    let kept = test.client("bank-a").await.mandates(&party("bank-a"), None).await;
    assert_eq!(kept.unwrap().value.len(), 1, "the one for the issuer stands");

    // It is made again only once, however many disks are lost later.
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    test.nodes.kill("bank-a").unwrap();
    wipe(&test.cluster().data_dir("bank-a"));
    test.bring_up("bank-a").await;
    assert_eq!(take(&test, "granted").await, None);
}

/// It leaves the node down.
async fn revoke_and_put_an_old_disk_back() -> TestCluster {
    let (test, old) = (with_a_mandate().await, support::scratch());
    let (data, old) = (test.cluster().data_dir("bank-a"), old.path().join("data"));
    begin_the_loss(&test).await;
    test.nodes.kill("bank-a").unwrap();
    copy(&data, &old);
    test.bring_up("bank-a").await;
    revoke(&test).await;
    is_mirrored(&test).await;
    test.nodes.kill("bank-a").unwrap();
    wipe(&data);
    copy(&old, &data);
    test
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_holds_though_its_node_comes_back_on_an_old_copy_of_its_disk() {
    let test = revoke_and_put_an_old_disk_back().await;
    resume_from_the_third(&test).await;
    test.bring_up("bank-a").await;
    are_back(&test, &["bank-a", "bank-c", "central-bank"]).await;
    assert_eq!(take(&test, "later").await, Some(Code::NoMandate));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_holds_though_the_object_store_has_lost_it_as_well_as_the_disk() {
    let test = with_a_mandate().await;
    begin_the_loss(&test).await;
    revoke(&test).await;
    test.nodes.kill("bank-a").unwrap();
    wipe(&test.cluster().data_dir("bank-a"));
    mirrored(&test).into_iter().for_each(|it| drop(std::fs::remove_file(it)));
    resume_from_the_third(&test).await;
    test.bring_up("bank-a").await;
    are_back(&test, &["bank-a", "bank-c", "central-bank"]).await;
    assert_eq!(take(&test, "later").await, Some(Code::NoMandate));
}

/// The other tests wait for the copy themselves, lest a stalled machine fail them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_and_a_cancellation_wait_for_an_object_store_that_is_away_but_not_for_ever() {
    for is_revocation in [true, false] {
        let test = with_a_mandate().await;
        let (client, me) = (test.client("bank-a").await, party("bank-a"));
        let Trade { key, legs } = taking("instructed");
        let side = Instruction { party: me.clone(), key: key.clone(), legs, sides: None };
        client.instruct(&side, Term::SettleBy(Offset::MAX), Wait::No).await.unwrap();
        let store = test.cluster().objects_dir();
        std::fs::rename(&store, store.with_extension("away")).unwrap();

        let began = Instant::now();
        match is_revocation {
            true => revoke(&test).await,
            false => drop(client.cancel_instruction(&me, &key).await.unwrap()),
        }
        assert!(began.elapsed() >= Duration::from_secs(2));
    }
}

/// Bug 484. Whoever has seen it may rely on it, just as the caller does.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_other_call_shows_a_revocation_or_a_cancellation_before_it_has_been_kept() {
    let (test, me) = (with_a_mandate().await, party("bank-a"));
    let (client, Trade { key, legs }) = (test.client("bank-a").await, taking("instructed"));
    let side = Instruction { party: me.clone(), key: key.clone(), legs, sides: None };
    let now = client.offset().await.unwrap();
    let term = Term::SettleBy(now.plus(10 * PATIENCE));
    client.instruct(&side, term, Wait::No).await.unwrap();
    let store = test.cluster().objects_dir();
    std::fs::rename(&store, store.with_extension("away")).unwrap();

    let is_cancelled = |state| state == InstructionState::Cancelled;
    let is_shown_by = async |call| match call {
        "ListMandates" => {
            let listed = client.mandates(&me, Some(&party("bank-c"))).await;
            listed.is_ok_and(|it| it.value.is_empty())
        }
        "GetInstruction" => {
            client.instruction(&me, &key).await.is_ok_and(|it| is_cancelled(it.state))
        }
        "ListInstructions" => {
            client.instructions(&me, Show::Open).await.is_ok_and(|it| it.value.is_empty())
        }
        "FollowUpdates" => {
            let batches = client.follow_instructions(&me, now);
            batches
                .any(async |it| it.unwrap().instructions.iter().any(|it| is_cancelled(it.state)))
                .await
        }
        _ => {
            client.instruct(&side, term, Wait::No).await.is_err_and(|it| it.code == Code::Cancelled)
        }
    };
    let began = Instant::now();
    let watch = async |call| {
        eventually(call, async || is_shown_by(call).await.then_some(())).await;
        (began.elapsed() < Duration::from_secs(2)).then_some(call)
    };
    let calls = ["ListMandates", "GetInstruction", "ListInstructions", "FollowUpdates", "Instruct"];
    let (early, (), cancelled) = tokio::join!(
        join_all(calls.map(watch)),
        revoke(&test),
        client.cancel_instruction(&me, &key)
    );
    cancelled.unwrap();
    assert_eq!(Vec::from_iter(early.into_iter().flatten()), [""; 0]);
}

/// Bug 760. The store has the revocation, so the node does not read it again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_a_node_that_has_restarted_between_its_journal_and_the_upload() {
    let backup_interval_ms = 100.try_into().unwrap();
    let test = market(Consortium { backup_interval_ms, ..support::consortium(3) }).await;
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    let label = test.cluster().objects_dir().join("backups/label");
    std::fs::rename(&label, label.with_extension("aside")).unwrap();
    revoke(&test).await;
    test.nodes.kill("bank-a").unwrap();

    let began = Instant::now();
    test.bring_up("bank-a").await;
    let client = test.client("bank-a").await;
    let listed = client.mandates(&party("bank-a"), Some(&party("bank-c"))).await.unwrap();
    assert!(listed.value.is_empty());
    assert!(began.elapsed() >= Duration::from_secs(2), "it did not wait for the object store");
}

/// Bug 701. The write to the journal hangs until the node is killed, and its other threads run on meanwhile.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_holds_though_its_node_crashed_before_the_journal_had_it() {
    const SEVERAL_SYNCS: Duration = Duration::from_secs(3);
    let backup_interval_ms = 100.try_into().unwrap();
    let test = market(Consortium { backup_interval_ms, ..support::consortium(3) }).await;
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    begin_the_loss(&test).await;
    let journal = test.cluster().data_dir("bank-a").join("retractions");
    let (aside, pipe) = (journal.with_extension("aside"), journal.with_extension("pipe"));
    // The pipe takes the journal's place in one step, as a running node that finds none begins another.
    std::fs::hard_link(&journal, &aside).unwrap();
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    std::fs::rename(&pipe, &journal).unwrap();
    let (client, me) = (test.client("bank-a").await, party("bank-a"));
    let revocation = [Revocation { grantee: party("bank-c"), instruments: Vec::new() }];
    let _ = tokio::time::timeout(SEVERAL_SYNCS, client.set_mandates(&me, &[], &revocation)).await;
    test.nodes.kill("bank-a").unwrap();
    // A node that catches up does so on a thread of its own. Without the label it does not read its journal.
    let label = test.cluster().objects_dir().join("backups/label");
    std::fs::rename(&label, label.with_extension("aside")).unwrap();
    test.nodes.start_node("bank-a").unwrap();
    let _ = test.nodes.wait_ready("bank-a", SEVERAL_SYNCS).await;
    test.nodes.kill("bank-a").unwrap();
    std::fs::rename(label.with_extension("aside"), &label).unwrap();
    std::fs::rename(&aside, &journal).unwrap();
    test.bring_up("bank-a").await;
    revoke(&test).await;

    resume_from_the_third(&test).await;
    are_back(&test, &["bank-a", "bank-c", "central-bank"]).await;
    assert_eq!(take(&test, "later").await, Some(Code::NoMandate));
}

/// Bug 481. The node is killed once it has begun new copies, while it still reads the history that was kept.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restart_does_not_make_a_node_forget_that_it_has_lost_both_records() {
    // It takes no backup of the payments, and so has to read them again.
    let backup_interval_ms = 3_600_000.try_into().unwrap();
    let test = market(Consortium { backup_interval_ms, ..support::consortium(3) }).await;
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    let client = test.client("bank-a").await;
    let to_itself = |number| {
        let legs = vec![leg("bank-a", "bank-a", "EUR", 1); 16];
        client.settle(trade("bank-a", &format!("own-{number}"), legs))
    };
    let payments = futures::stream::iter(0..1500).map(to_itself).buffer_unordered(20);
    payments.for_each(async |it| drop(it.unwrap())).await;
    begin_the_loss(&test).await;
    revoke(&test).await;
    test.nodes.kill("bank-a").unwrap();
    wipe(&test.cluster().data_dir("bank-a"));
    mirrored(&test).into_iter().for_each(|it| drop(std::fs::remove_file(it)));
    resume_from_the_third(&test).await;
    are_back(&test, &["bank-c", "central-bank"]).await;

    let member = test.client("bank-c").await.registry().await.unwrap().roster.named("bank-a");
    let folder = member.unwrap().to_string();
    let is_own = |it: &PathBuf| it.components().any(|it| it.as_os_str() == folder.as_str());
    test.nodes.start_node("bank-a").unwrap();
    eventually("it has begun anew", async || mirrored(&test).into_iter().find(is_own)).await;
    test.nodes.kill("bank-a").unwrap();
    test.bring_up("bank-a").await;
    assert_eq!(take(&test, "later").await, Some(Code::NoMandate));
}

/// Bug 482.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_holds_though_the_disk_is_old_and_its_copy_in_the_object_store_is_damaged() {
    let test = revoke_and_put_an_old_disk_back().await;
    mirrored(&test).iter().for_each(|it| flip_a_bit(it, 0.5));
    resume_from_the_third(&test).await;
    test.bring_up("bank-a").await;
    are_back(&test, &["bank-a", "bank-c", "central-bank"]).await;
    assert_eq!(take(&test, "later").await, Some(Code::NoMandate));
}

/// Bug 482 too. The copy has gone since the archive had the revocation, and then the archive is put back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_holds_though_the_disk_is_old_and_its_copy_in_the_object_store_was_pruned() {
    let mut consortium = support::consortium(3);
    consortium.retention.segment_ms = 500.try_into().unwrap();
    // So no backup lets the log be pruned, and the members can read it again.
    consortium.backup_interval_ms = 3_600_000.try_into().unwrap();
    let (test, old) = (market(consortium).await, support::scratch());
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    let (last, archive) =
        (pay(&test, "last", 1).await, test.cluster().objects_dir().join("archive"));
    eventually("the mandate is archived", async || {
        time_in_name(files(&archive.join("ends")).last()?).filter(|end| *end >= last.0)
    })
    .await;
    let folders = [(test.cluster().data_dir("bank-a"), "data"), (archive, "archive")];
    test.nodes.kill_all();
    folders.iter().for_each(|(folder, name)| copy(folder, &old.path().join(name)));
    test.nodes.start_all().await.unwrap();

    revoke(&test).await;
    let start = |it: &PathBuf| it.file_name()?.to_str()?.strip_prefix("0-")?.parse::<u64>().ok();
    eventually("the copies begin later", async || {
        let starts = Option::<Vec<_>>::from_iter(mirrored(&test).iter().map(start))?;
        starts.into_iter().find(|start| *start > last.0)
    })
    .await;
    test.nodes.kill_all();
    for (folder, name) in &folders {
        wipe(folder);
        copy(&old.path().join(name), folder);
    }
    resume_from_the_archive(&test).await;
    test.nodes.start_all().await.unwrap();
    are_back(&test, &["bank-a", "bank-c", "central-bank"]).await;
    assert_eq!(take(&test, "later").await, Some(Code::NoMandate));
}

async fn with_a_mandate_at_twins() -> TestCluster {
    let participants = support::participants()
        .into_iter()
        .map(|it| LocalParticipant { replicas: if it.name == "bank-a" { 2 } else { 1 }, ..it });
    let test = market(Consortium::local(3, participants, support::instruments()).unwrap()).await;
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    test
}

/// Bug 282. It was paused, so it has read nothing that was given up, and has had no reason to start again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_twin_that_has_run_through_the_loss_takes_no_grant_that_a_repetition_would_undo() {
    let test = with_a_mandate_at_twins().await;
    let mut profile = test.profile("bank-a");
    profile.endpoints.remove(0);
    let (twin, me) = (Client::connect(&profile).await.unwrap(), party("bank-a"));
    test.nodes.pause("bank-a-1").unwrap();
    begin_the_loss(&test).await;
    revoke(&test).await;
    test.nodes.kill("bank-a").unwrap();
    resume_from_the_third(&test).await;
    are_back(&test, &["bank-c"]).await;
    let now = test.client("bank-c").await.offset().await.unwrap();
    test.nodes.resume("bank-a-1").unwrap();
    health_when(&test, "bank-a-1", "it reads the resumed log", |it| it.offset > now.0).await;

    let terms = MandateTerms::new(Rights::TRANSFER, Amount::MAX, Offset::MAX);
    let instruments = vec!["EUR".parse().unwrap()];
    let again = [Mandate { grantee: party("bank-c"), instruments, terms }];
    let is_granted = twin.set_mandates(&me, &again, &[]).await.is_ok();
    test.bring_up("bank-a").await;
    health_when(&test, "bank-a-1", "it is ready", |it| it.ready).await;
    assert_eq!(take(&test, "later").await, (!is_granted).then_some(Code::NoMandate));
}

/// The twin that never read it is back first, and is sent a request before the other is.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_holds_at_a_twin_that_never_read_it() {
    let test = with_a_mandate_at_twins().await;
    test.nodes.kill("bank-a-1").unwrap();
    begin_the_loss(&test).await;
    revoke(&test).await;
    test.nodes.kill("bank-a").unwrap();
    resume_from_the_third(&test).await;
    are_back(&test, &["bank-c", "central-bank"]).await;
    test.nodes.start_node("bank-a-1").unwrap();
    let is_waiting = |it: &str| it.contains("from each replica");
    let has_read = |it: &Health| it.ready || it.waiting_for.as_deref().is_some_and(is_waiting);
    health_when(&test, "bank-a-1", "it reads the log", has_read).await;

    send_straight_to_the_log(&test, &taking("early")).await;
    let query = TradeQuery::new(&party("bank-c"), &taking("early").key);
    let early = eventually("it is decided", async || {
        let state = test.client("bank-c").await.trade(&query).await.unwrap().state;
        matches!(state, TradeState::Decided(_)).then_some(state)
    });
    assert!(early.await.problem().is_some(), "it committed");
    test.bring_up("bank-a").await;
    health_when(&test, "bank-a-1", "it is ready", |it| it.ready).await;
    assert_eq!(take(&test, "later").await, Some(Code::NoMandate));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_changes_come_back_once_more_if_every_disk_is_lost_before_they_have_been_archived() {
    let test = market(support::consortium(3)).await;
    begin_the_loss(&test).await;
    take_the_archive_away(&test);
    let (_, made) = run(&test, &["govern", "suspend", "--party", "pension-fund"]);
    assert!(made["warning"].as_str().unwrap().starts_with("the archive was not seen"));
    let made = made["offset"].as_u64();
    health_when(&test, "bank-a", "it has read it", |it| it.offset >= made.unwrap()).await;
    let before = test.client("bank-a").await.refresh_registry().await.unwrap();
    resume_from_the_third(&test).await;
    resume_from_the_archive(&test).await;
    are_back(&test, &["bank-a", "bank-c", "central-bank"]).await;
    pay(&test, "after", 1).await;
    let after = test.client("bank-a").await.refresh_registry().await.unwrap();
    assert_eq!(after.directory, before.directory);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_whose_command_was_cut_short_comes_back_with_those_that_followed_it() {
    let test = market(support::consortium(3)).await;
    begin_the_loss(&test).await;
    take_the_archive_away(&test);
    let before = make_changes(&test).await;
    let first = files(&test.dir().join("governance/changes")).into_iter().min().unwrap();
    let digest = first.file_stem().unwrap().to_str().unwrap().split_once('-').unwrap().1;
    std::fs::rename(&first, first.with_file_name(format!("{digest}.sent"))).unwrap();
    resume_from_the_third(&test).await;
    are_back(&test, &["bank-a"]).await;
    eventually("the registry has them", async || {
        let after = test.client("bank-a").await.refresh_registry().await.ok()?;
        (after.roster.members == before.roster.members).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_governors_change_comes_back_after_the_signature_that_it_was_sent_with_has_lapsed()
{
    let test = market(support::consortium(3)).await;
    let (alice, file) = (test.dir().join("alice"), test.dir().join("alice.governor"));
    let made = success(harbourline().args(["new-governor", "alice", "--dir"]).arg(&alice));
    std::fs::write(&file, made["file"].as_str().unwrap()).unwrap();
    run(&test, &["govern", "set-governors", "--add", file.to_str().unwrap(), "--threshold", "1"]);
    lay_over(&test.dir().join("governors/alice"), &alice);
    begin_the_loss(&test).await;
    take_the_archive_away(&test);
    let suspend = ["govern", "suspend", "--party", "pension-fund", "--dir"];
    let made = success(harbourline().args(suspend).arg(&alice))["offset"].as_u64().unwrap();
    for seconds in [10, 20, 30] {
        let time = Offset(made).plus(Duration::from_secs(seconds));
        health_when(&test, "bank-a", "the signature lapses", |it| it.offset > time.0).await;
    }
    let before = test.client("bank-a").await.refresh_registry().await.unwrap();
    lay_over(&alice.join("governance/changes"), &test.dir().join("governance/changes"));
    resume_from_the_third(&test).await;
    are_back(&test, &["bank-a", "bank-c", "central-bank"]).await;
    pay(&test, "after", 1).await;
    let after = test.client("bank-a").await.refresh_registry().await.unwrap();
    assert_eq!(after.directory, before.directory);
}

fn lay_over(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-R").arg(from.join(".")).arg(to).status().unwrap().success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_changes_come_back_that_are_too_large_for_one_request() {
    let (test, sent_bytes) = with_a_large_change_to_lose().await;
    resume_from_the_third(&test).await;
    assert_eq!(add_securities(&test), sent_bytes, "some had to be made again");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_log_is_not_resumed_with_more_lost_changes_than_a_sequencer_of_format_5_keeps() {
    let (test, _) = with_a_large_change_to_lose().await;
    let (cluster, node) = (test.cluster(), "sequencer-2");
    let RoleConfig::Sequencer(config) = NodeFile::load(&cluster.node_file(node)).unwrap().role
    else {
        panic!("it is a sequencer")
    };
    let [authority, certificate, key] =
        [config.tls.authority, config.tls.certificate, config.tls.key]
            .map(|path| cluster.node_dir(node).join(path));
    let old =
        Tls::load_as(&TlsFiles { authority, certificate, key }, Version(5)..=Version(5)).unwrap();
    let address = cluster.node(node).unwrap().address.as_ref().unwrap();
    let listener = tokio::net::TcpListener::bind(address).await.unwrap();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let old = old.clone();
            tokio::spawn(async move { drop(old.accept(socket).await) });
        }
    });
    let resume = ["govern", "resume-log", "--lost-after", "1", "--dir"];
    let (code, message) = failure(harbourline().args(resume).arg(test.dir()));
    assert!(code == "VERSION_MISMATCH" && message.contains(node), "{code}: {message}");
}

async fn with_a_large_change_to_lose() -> (TestCluster, usize) {
    let test = market(support::consortium(3)).await;
    begin_the_loss(&test).await;
    take_the_archive_away(&test);
    ["bank-a", "bank-c", "central-bank"].iter().for_each(|it| test.nodes.kill(it).unwrap());
    let sent_bytes = add_securities(&test);
    assert!(sent_bytes > stream::wire::MAX_REQUEST_BYTES);
    (test, sent_bytes)
}

/// Returns how many bytes of changes the governor has sent so far.
fn add_securities(test: &TestCluster) -> usize {
    let rows = (0..200_000).map(|number| format!("BOND-SERIES-{number:07},bond,central-bank\n"));
    let file = test.dir().join("securities.csv");
    std::fs::write(&file, format!("name,kind,issuer\n{}", String::from_iter(rows))).unwrap();
    success(
        harbourline().args(["govern", "add-instruments"]).arg(&file).arg("--dir").arg(test.dir()),
    );
    let copies = files(&test.dir().join("governance/changes"));
    copies.iter().map(|it| it.metadata().unwrap().len() as usize / 2).sum()
}

//! Changes to the registry come back when the log is resumed from before them.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use cluster::Role;
use ledger::Offset;
use seal::Registry;
use serde_json::Value;

use crate::disks::{copy, files};
use crate::lost_majority::{
    forget_changes, health_when, lose_two_disks, market, pay, resume_from_the_archive,
    resume_from_the_third, run, take_the_archive_away,
};
use crate::support::{self, TestCluster, eventually, failure, harbourline, success};

/// All that follows this will be given up.
async fn begin_the_loss(test: &TestCluster) {
    test.kill_once_it_has("sequencer-2", pay(test, "last", 1).await).await;
}

/// The same, but no member can keep what follows. So only a governor's copy can bring a change back.
async fn begin_a_loss_that_no_member_can_make_good(test: &TestCluster) {
    begin_the_loss(test).await;
    for node in test.cluster().nodes.iter().filter(|it| it.role != Role::Sequencer) {
        let folder = test.cluster().data_dir(&node.name).join("changes");
        let _ = std::fs::remove_dir_all(&folder);
        std::fs::create_dir_all(folder.parent().unwrap()).unwrap();
        std::fs::write(folder, "in the way").unwrap();
    }
}

async fn are_back(test: &TestCluster, names: &[&str]) {
    for name in names {
        eventually("it serves the resumed log", async || {
            test.client(name).await.public_keys().await.ok()?.abandoned.pop()
        })
        .await;
    }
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

/// After [`make_changes`] it takes both governors, whether or not the log has kept those.
fn resume_with_alice(test: &TestCluster) -> Value {
    let lost_after = run(test, &["govern", "resume-log"]).1["lost_after"].to_string();
    let (proposal, alice) = (test.dir().join("resume.proposal"), test.dir().join("alice"));
    copy(&test.dir().join("governors/alice"), &alice);
    let (proposal, alice) = (proposal.to_str().unwrap(), alice.to_str().unwrap());
    run(test, &["govern", "resume-log", "--lost-after", &lost_after, "--propose", proposal]);
    let alone =
        failure(harbourline().args(["govern", "submit", proposal, "--dir"]).arg(test.dir()));
    assert_eq!(alone.0, "NOT_APPROVED");
    assert_eq!(run(test, &["govern", "sign", proposal, "--dir", alice]).0, 0);
    let (code, resumed) = run(test, &["govern", "submit", proposal]);
    assert_eq!((code, &resumed["resumed"]), (0, &true.into()));
    support::disaster::tell_the_ticket(test, &resumed);
    resumed
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_changes_to_the_registry_come_back() {
    let test = market(support::consortium(3)).await;
    begin_a_loss_that_no_member_can_make_good(&test).await;
    take_the_archive_away(&test);
    let before = make_changes(&test).await;
    lose_two_disks(&test).await;
    resume_with_alice(&test);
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
    resume_with_alice(&test);
    are_back(&test, &["bank-a"]).await;
    let after = test.client("bank-a").await.refresh_registry().await.unwrap();
    assert_eq!(after.roster.members, before.roster.members);
    assert_eq!(after.directory, before.directory);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_changes_come_back_once_more_if_every_disk_is_lost_before_they_have_been_archived() {
    let test = market(support::consortium(3)).await;
    begin_a_loss_that_no_member_can_make_good(&test).await;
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
    begin_a_loss_that_no_member_can_make_good(&test).await;
    take_the_archive_away(&test);
    let before = make_changes(&test).await;
    // The link's attested copies are in the same folder, under names that begin with a random digest.
    let copies = files(&test.dir().join("governance/changes")).into_iter();
    let first = copies.filter(|it| it.extension().is_some_and(|it| it == "made")).min().unwrap();
    let digest = first.file_stem().unwrap().to_str().unwrap().split_once('-').unwrap().1;
    std::fs::rename(&first, first.with_file_name(format!("{digest}.sent"))).unwrap();
    lose_two_disks(&test).await;
    resume_with_alice(&test);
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
    begin_a_loss_that_no_member_can_make_good(&test).await;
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

/// Bug 2001.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rotation_that_only_one_restarted_member_has_comes_back_after_its_signature_has_lapsed() {
    let test = market(support::consortium(3)).await;
    begin_the_loss(&test).await;
    take_the_archive_away(&test);
    let before = make_changes(&test).await;
    let made = test.client("bank-a").await.offset().await.unwrap().0;
    for seconds in [10, 20, 30] {
        let time = Offset(made).plus(Duration::from_secs(seconds));
        health_when(&test, "bank-a", "the signatures lapse", |it| it.offset > time.0).await;
    }
    std::fs::remove_dir_all(test.dir().join("governance/changes")).unwrap();
    let members = test.cluster().nodes.iter().filter(|it| it.role != Role::Sequencer);
    let members = Vec::from_iter(members.map(|it| it.name.clone()));
    members.iter().for_each(|it| test.nodes.kill(it).unwrap());
    lose_two_disks(&test).await;
    test.nodes.start_node("bank-a").unwrap();
    health_when(&test, "bank-a", "it dials", |it| it.waiting_for.as_deref() == Some("a sequencer"))
        .await;
    let resumed = resume_with_alice(&test);
    assert_eq!(resumed["changes"], 3, "{resumed}");
    members.iter().filter(|it| *it != "bank-a").for_each(|it| test.nodes.start_node(it).unwrap());
    are_back(&test, &["bank-a", "bank-c", "central-bank"]).await;
    pay(&test, "after", 1).await;
    let after = test.client("bank-c").await.refresh_registry().await.unwrap();
    assert_eq!(after.roster.members, before.roster.members);
    assert_eq!(after.roster.charter.council, before.roster.charter.council);
    assert_eq!(after.directory, before.directory);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_trade_is_decided_until_a_change_is_repeated_that_only_absent_nodes_had() {
    let test = market(support::consortium(3)).await;
    begin_the_loss(&test).await;
    take_the_archive_away(&test);
    let suspend = ["govern", "suspend", "--party", "pension-fund"];
    let made = run(&test, &suspend).1["offset"].as_u64().unwrap();
    let members =
        Vec::from_iter(test.cluster().nodes.iter().filter(|it| it.role != Role::Sequencer));
    let mediators = || members.iter().filter(|it| it.role == Role::Mediator);
    for mediator in mediators() {
        health_when(&test, &mediator.name, "it has read it", |it| it.offset >= made).await;
    }
    members.iter().for_each(|it| test.nodes.kill(&it.name).unwrap());
    std::fs::remove_dir_all(test.dir().join("governance/changes")).unwrap();
    resume_from_the_third(&test).await;
    members.iter().for_each(|it| test.nodes.start_node(&it.name).unwrap());
    for mediator in mediators() {
        health_when(&test, &mediator.name, "it holds trades", |it| {
            it.waiting_for.as_ref().is_some_and(|it| it.starts_with("the governors to repeat"))
        })
        .await;
    }
    assert_eq!(run(&test, &suspend).0, 0);
    are_back(&test, &["bank-a", "bank-c", "central-bank"]).await;
    pay(&test, "after", 1).await;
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

async fn with_a_large_change_to_lose() -> (TestCluster, usize) {
    let test = market(support::consortium(3)).await;
    begin_a_loss_that_no_member_can_make_good(&test).await;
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

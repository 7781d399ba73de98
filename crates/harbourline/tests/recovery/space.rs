//! Disks stay bounded, and running out of room costs time but nothing else.

use std::collections::BTreeMap;
use std::time::Duration;

use api::token::{Claims, Parties};
use client::{Client, Profile, Wait};
use cluster::{Consortium, Retention, Role};
use ledger::{Amendment, Code, Instruction, Offset, Outcome, Problem, Term};

use crate::business::{Business, Objects, consortium, time_in_name};
use crate::disks::{bytes_in, files, limit_files};
use crate::support::links::read_in_place_of;
use crate::support::trading::{leg, party, trade};
use crate::support::{PATIENCE, TestCluster, eventually};

/// Two minutes of business at its full pace.
const TRADES_TO_OUTGROW_THE_DISKS: usize = 6_000;
/// For so long does the archive keep whole segments for a member that is down, and then only that member's envelopes.
const KEPT_WHOLE_FOR: Duration = Duration::from_secs(120);

fn sequencers(business: &Business) -> Vec<String> {
    business.cluster().nodes_with(Role::Sequencer).map(|node| node.name.clone()).collect()
}

fn set_full(business: &Business, node: &str, is_full: bool) {
    limit_files(business.test.nodes.pid(node).unwrap(), is_full.then_some(0));
}

/// Offers trades that could never commit, until the party's node turns one away.
async fn refusal(business: &Business, party: &str) -> Problem {
    let (client, mut number) = (business.test.client(party).await, 0);
    let problem = eventually("new work is refused", async || {
        number += 1;
        let legs = vec![leg(party, "central-bank", "EUR", 1 << 60)];
        let offer = trade(party, &format!("offer-{number}"), legs);
        let sent = async { client.submit_sealed(&offer, client.expiry().await?, Wait::No).await };
        sent.await.err()
    })
    .await;
    assert!(problem.retryable(), "{problem}");
    problem
}

/// The sequencer's `tests::paces` bound how long this and each of its trades may take.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sequencers_disk_stays_bounded_while_a_member_is_down_and_the_archive_serves_it_later() {
    let business = Business::open(Objects::Directory, consortium()).await;
    let before_the_gift = business.more_commits(50).await;
    // It cannot be paid for, so this ends at once, and leaves bank-c an envelope that no backup covers.
    let gift = trade("bank-b", "gift", vec![leg("bank-b", "bank-c", "XS0001", 1 << 60)]);
    let giver = business.test.client("bank-b").await;
    let reader = read_in_place_of(&business.test, "bank-c").await;
    business.test.nodes.kill("bank-c").unwrap();
    giver.settle(gift).await.unwrap();
    drop(reader);
    let missed = business.more_commits(1).await;

    let (mut largest_disk, mut segments) = (0, BTreeMap::new());
    let folder = business.objects_folder().join("archive");
    loop {
        let disks = sequencers(&business).into_iter().map(|it| business.cluster().data_dir(&it));
        largest_disk = disks.map(|disk| bytes_in(&disk)).fold(largest_disk, u64::max);
        let later = files(&folder.join("segments")).into_iter();
        let later = later.filter(|it| time_in_name(it) > Some(missed.0));
        segments.extend(later.filter_map(|it| Some((it.clone(), it.metadata().ok()?.len()))));
        // On a slow machine, this lasts for so long that some are pruned.
        let pruned: u64 = segments.iter().filter(|(it, _)| !it.exists()).map(|it| it.1).sum();
        let archive = pruned + bytes_in(&folder);
        if archive > 3 * largest_disk {
            break;
        }
        assert!(
            business.commits().len() < TRADES_TO_OUTGROW_THE_DISKS,
            "a disk has held {largest_disk} bytes, and the archive has had only {archive}"
        );
        business.more_commits(1).await;
    }
    if business.pruned_through() >= missed {
        assert!(business.more_commits(1).await > before_the_gift.plus(KEPT_WHOLE_FOR));
        assert!(bytes_in(&folder.join("kept")) > 0);
    }

    business.test.bring_up("bank-c").await;
    let at = business.more_commits(1).await;
    let history = business.books("bank-c", at).await.history;
    assert!(matches!(&history[..], [gift] if matches!(gift.outcome, Outcome::Aborted(_))));
    assert_eq!(business.times_logged("bank-c", "LOG_PRUNED"), 0);
    // From here on it is idle, and must not hold pruning back.
    business.pruned_past(at).await;
    business.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_participant_with_a_full_disk_refuses_work_loses_nothing_and_carries_on() {
    let business = Business::open(Objects::Directory, consortium()).await;
    for (node, party) in [("bank-a", "bank-a"), ("custodian", "bank-b")] {
        let at: Offset = business.more_commits(20).await;
        let books = business.books(party, at).await;
        set_full(&business, node, true);
        business.waits_for(node, "its disk").await;
        assert_eq!(refusal(&business, party).await.code, Code::NotReady);

        set_full(&business, node, false);
        assert_eq!(business.books(party, at).await, books);
        assert_eq!(business.times_logged(node, "STORE_DAMAGED"), 0);
    }
    business.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sequencers_with_full_disks_refuse_work_lose_nothing_and_carry_on() {
    let business = Business::open(Objects::Directory, consortium()).await;
    let sequencers = sequencers(&business);
    for node in &sequencers {
        set_full(&business, node, true);
        business.waits_for(node, "disk").await;
        business.more_commits(10).await;
        set_full(&business, node, false);
        business.health_when(node, "it is ready", |health| health.ready).await;
    }

    sequencers.iter().for_each(|node| set_full(&business, node, true));
    for node in &sequencers {
        business.health_when(node, "it is not ready", |health| !health.ready).await;
    }
    refusal(&business, "bank-b").await;
    sequencers.iter().for_each(|node| set_full(&business, node, false));
    business.more_commits(10).await;

    // What was acknowledged around the failed writes must really be on the disks.
    business.test.nodes.kill_all();
    business.test.nodes.start_all().await.unwrap();
    business.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_s3_away_for_long_the_sequencer_refuses_work_loses_nothing_and_carries_on() {
    let eager = consortium();
    let retention = Retention { backlog_bytes: 128 << 10, ..eager.retention };
    let business = Business::open(Objects::S3, Consortium { retention, ..eager }).await;
    business.more_commits(20).await;
    business.set_backups_away(true);
    for node in sequencers(&business) {
        business.waits_for(&node, "the object store").await;
    }
    assert_eq!(refusal(&business, "bank-b").await.code, Code::Overloaded);

    business.set_backups_away(false);
    let at = business.more_commits(10).await;
    business.pruned_past(at).await;
    business.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn while_new_work_is_refused_a_deadline_is_shortened_and_reads_catch_up() {
    let eager = consortium();
    // The log stops altogether a quarter above this, and the backlog grows by whole segments.
    let retention = Retention { backlog_bytes: 512 << 10, ..eager.retention };
    let business = Business::open(Objects::S3, Consortium { retention, ..eager }).await;
    let (client, owner) = (business.test.client("bank-b").await, party("bank-b"));
    let order = trade("bank-a", "waiting", vec![leg("bank-b", "bank-a", "EUR", 1)]);
    let side = Instruction { party: owner.clone(), key: order.key, legs: order.legs, sides: None };
    let instruct =
        async || client.instruct(&side, Term::SettleBy(Offset::MAX), Wait::No).await.ok();
    let taken = eventually("the instruction is taken", instruct).await;
    business.set_backups_away(true);
    for node in sequencers(&business) {
        business.waits_for(&node, "the object store").await;
    }
    assert_eq!(refusal(&business, "bank-b").await.code, Code::Overloaded);

    eventually("the node catches up", async || client.catch_up().await.ok()).await;
    eventually("the calendar is read", async || client.calendar().await.ok()).await;
    eventually("the keys are read", async || client.keys_without_names().await.ok()).await;
    let settle_by = taken.offset.plus(Duration::from_secs(3600));
    let sooner = Amendment { settle_by: Some(settle_by), ..Amendment::NONE };
    let amend = async || client.amend_instruction(&owner, &side.key, sooner).await.ok();
    let shortened = eventually("the deadline is shortened", amend).await;
    assert_eq!(shortened.term, Some(Term::SettleBy(settle_by)));

    // A read spends none of the room that is kept for holds, so whoever may only read is served too.
    let claims = Claims::new(Parties::All, Parties::NONE, PATIENCE);
    let token = cluster::issue_token(&business.cluster().node_file("custodian"), &claims).unwrap();
    let profile = Profile { token, ..business.test.profile("bank-b") };
    let reader = Client::connect(&profile).await.unwrap();
    eventually("the reader is served", async || reader.offset().await.ok()).await;
    eventually("the reader catches up", async || reader.catch_up().await.ok()).await;
    assert_eq!(refusal(&business, "bank-b").await.code, Code::Overloaded);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_whose_send_went_out_before_the_disk_filled_is_not_told_that_it_did_not() {
    let test = TestCluster::start_with(&consortium()).await;
    let client = test.client("bank-c").await;
    // Nobody coordinates it, so the call waits for as long as its node serves.
    let order = trade("bank-a", "waiting", vec![leg("bank-a", "bank-c", "EUR", 1)]);
    let side =
        Instruction { party: party("bank-c"), key: order.key, legs: order.legs, sides: None };
    let expires_at = client.offset().await.unwrap().plus(PATIENCE);
    let fill_the_disk = async {
        let store = test.cluster().data_dir("bank-c");
        eventually("the instruction has come back from the log", async || {
            let mut is_filed = false;
            let store = participant_node::inspect(&store).ok()?;
            store.for_each_row(|(key, _)| is_filed |= key[0] == b'i').ok()?;
            is_filed.then_some(())
        })
        .await;
        limit_files(test.nodes.pid("bank-c").unwrap(), Some(0));
    };
    let (answer, ()) =
        tokio::join!(client.instruct(&side, expires_at, Wait::ForOutcome), fill_the_disk);
    assert_eq!(answer.unwrap_err().code, Code::Unavailable);
}

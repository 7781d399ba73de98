//! A member cannot fill others' disks, or keep the archive from being pruned.

use std::time::{Duration, Instant};

use client::Wait;
use cluster::{Consortium, ObjectStoreConfig, Quota, Role, RoleConfig};
use ledger::{Code, Instruction, InstructionState, Problem, Revocation, Term, Trade};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use stream::{Class, Event, MemberId, Submission, Timestamp};

use crate::support::links::link;
use crate::support::trading::{balance, fund, leg, party, trade, trust};
use crate::support::{self, TestCluster, eventually, failure, harbourline, success};
use crate::{market_of, member, pay, role};

fn govern(market: &TestCluster, words: &str) -> std::process::Command {
    let mut command = harbourline();
    command.arg("govern").args(words.split(' ')).env("HARBOURLINE_DIR", market.dir());
    command
}

async fn alarm(market: &TestCluster, role: Role, code: &str) -> Option<String> {
    let statuses = cluster::status(market.cluster()).await.unwrap().into_iter();
    statuses.filter(|it| it.node.role == role).find_map(|it| it.health?.alarms.remove(code))
}

fn junk(class: Class, bytes: usize, recipients: &[MemberId]) -> Submission {
    let parts = recipients.iter().map(|member| (*member, vec![9; bytes].into())).collect();
    Submission { class, expires_at: Timestamp::MAX, once: None, common: "junk".into(), parts }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_gets_no_further_than_its_quota_even_as_votes() {
    const JUNK_BYTES: u64 = 3_000;
    let quota = Quota::new(20_000, 300_000);
    let quotas = [("bank-c".to_owned(), quota.plus_overdraft())].into();
    let market = market_of(&Consortium { quotas, ..support::consortium(3) }).await;
    market.nodes.stop("bank-c").await.unwrap();
    let (hostile, (_reader, mut events)) = (member(&market, "bank-c"), link(&market, "mediator-0"));
    assert!(matches!(events.recv().await, Some(Event::Head(_))));
    let (sender, _unread) = link(&market, "bank-c");
    for class in [Class::NewWork, Class::Completion].repeat(500) {
        let junk = junk(class, JUNK_BYTES as usize, &[MemberId::MEDIATOR]);
        eventually("it is taken", async || sender.send(junk.clone()).ok()).await;
    }
    let named = async || alarm(&market, Role::Sequencer, "QUOTA_LOW").await;
    assert!(eventually("the leader names it", named).await.ends_with(&format!("by {hostile}")));
    pay(&market, "t1").await;

    let (mut began, mut bytes) = (None, 0);
    let waited_from = tokio::time::Instant::now();
    while bytes < quota.burst_bytes.get() + 2 * quota.bytes_per_s.get() {
        let Event::Batch(batch) = crate::next_event(&mut events, waited_from).await else {
            continue;
        };
        for junk in batch.deliveries.iter().filter(|it| it.sender == hostile && it.common == "junk")
        {
            let span_s = junk.timestamp.since(*began.get_or_insert(junk.timestamp)).as_secs_f64();
            let leaked = (quota.bytes_per_s.get() as f64 * span_s) as u64;
            assert!(bytes <= quota.burst_bytes.get() + leaked, "{bytes} bytes in {span_s} s");
            bytes += JUNK_BYTES;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_over_its_quota_tells_its_clients_and_still_confirms_until_it_is_given_more() {
    let market = market_of(&support::consortium(3)).await;
    trust(market.cluster(), "bank-a", "bank-b", &["EUR"]).await;
    success(&mut govern(&market, "set-quota bank-a --bytes-per-s 1 --burst-bytes 4204304"));
    let client = market.client("bank-a").await;
    let (mut paid, began) = (0, Instant::now());
    let refusal: Problem = loop {
        let trade = trade("bank-a", &format!("t{paid}"), vec![leg("bank-a", "bank-b", "EUR", 1)]);
        match client.submit_sealed(&trade, client.expiry().await.unwrap(), Wait::ForOutcome).await {
            Ok(_) => paid += 1,
            Err(problem) if problem.code == Code::NodeSilent => {}
            Err(problem) => break problem,
        }
        assert!(paid < 20 && began.elapsed() < support::PATIENCE, "nothing is refused");
    };
    assert_eq!((refusal.code, refusal.retryable()), (Code::QuotaExceeded, true), "{refusal}");
    assert!(paid > 0 && refusal.retry_after.unwrap() > Duration::from_secs(1));

    let collection = trade("bank-b", "collection", vec![leg("bank-a", "bank-b", "EUR", 1)]);
    support::trading::commit(market.cluster(), collection).await;
    assert_eq!(failure(&mut govern(&market, "set-quota nobody --burst-bytes 1")).0, "BAD_CONFIG");
    let (code, why) = failure(&mut govern(&market, "set-quota bank-a --burst-bytes 4194304"));
    assert!(code == "BAD_CONFIG" && why.contains("kept for cancellations"), "{why}");
    success(&mut govern(&market, &format!("set-quota {}", member(&market, "bank-a"))));
    let update = pay(&market, &format!("t{paid}")).await;
    assert_eq!(balance(market.cluster(), "bank-b", "EUR", update.offset).await, paid + 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_over_its_quota_still_cancels_and_revokes() {
    let market = market_of(&support::consortium(3)).await;
    trust(market.cluster(), "bank-a", "bank-b", &["EUR"]).await;
    let (client, bank_a) = (market.client("bank-a").await, party("bank-a"));
    let Trade { key, legs } = trade("bank-b", "regretted", vec![leg("bank-a", "bank-b", "EUR", 1)]);
    let side = Instruction { party: bank_a.clone(), key, legs, sides: None };
    let term = Term::SettleBy(client.now().await.unwrap().plus(Duration::from_secs(3600)));
    eventually("it is instructed", async || client.instruct(&side, term, Wait::No).await.ok())
        .await;
    let expiry = client.now().await.unwrap().plus(Duration::from_secs(600));
    success(&mut govern(&market, "set-quota bank-a --bytes-per-s 1 --burst-bytes 4204304"));
    let is_refused = async || {
        let id = format!("t{}", rand::random::<u64>());
        let trade = trade("bank-a", &id, vec![leg("bank-a", "bank-b", "EUR", 1); 20]);
        let answer = client.submit_sealed(&trade, expiry, Wait::No).await;
        answer.err().filter(|it| it.code == Code::QuotaExceeded)
    };
    eventually("the quota is used up", is_refused).await;

    let cancel = async || client.cancel_instruction(&bank_a, &side.key).await.ok();
    assert_eq!(eventually("it is cancelled", cancel).await.state, InstructionState::Cancelled);
    let all = [Revocation { grantee: party("bank-b"), instruments: Vec::new() }];
    eventually("it is revoked", async || client.set_mandates(&bank_a, &[], &all).await.ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_archive_is_released_from_a_member_that_never_reports_and_its_node_serves_no_hole() {
    let mut consortium = support::eager(support::consortium(3));
    // The member's junk takes more of this than is kept for one that has been released.
    consortium.retention.spare_bytes = 32 << 10;
    let market = market_of(&consortium).await;
    fund(market.cluster(), "bank-c", "EUR", 5).await;
    market.nodes.stop("bank-c").await.unwrap();
    let (hostile, (sender, mut events)) = (member(&market, "bank-c"), link(&market, "bank-c"));
    assert!(matches!(events.recv().await, Some(Event::Head(_))));
    for recipient in [MemberId(999), hostile] {
        sender.send(junk(Class::NewWork, 20_000, &[recipient])).unwrap();
    }
    let waited_from = tokio::time::Instant::now();
    let sent_at = loop {
        let Event::Batch(batch) = crate::next_event(&mut events, waited_from).await else {
            continue;
        };
        if let Some(junk) = batch.deliveries.iter().find(|it| it.common == "junk") {
            break junk.timestamp;
        }
    };
    drop((sender, events));
    let is_pruned = |offset: Timestamp| {
        let markers = market.cluster().objects_dir().join("archive/pruned").read_dir();
        let names = markers.into_iter().flatten().flatten().map(|it| it.file_name());
        names.filter_map(|name| name.to_str()?.parse().ok()).any(|at: u64| at >= offset.0)
    };
    let held = async || alarm(&market, Role::Sequencer, "PRUNING_HELD").await;
    // An honest member whose backup is late is rightly named too, until it has reported.
    let names_it = async || held().await.filter(|it| it.ends_with(&format!("by {hostile}")));
    eventually("the leader names it alone", names_it).await;
    assert!(!is_pruned(sent_at));

    assert_eq!(failure(&mut govern(&market, "release-archive mediator")).0, "INVALID_REQUEST");
    let release = format!("release-archive {hostile}");
    assert!(failure(&mut govern(&market, &release)).1.contains("only a suspended"));
    success(&mut govern(&market, &format!("suspend --member {hostile}")));
    success(&mut govern(&market, &release));
    let restore = format!("restore --member {hostile}");
    assert!(failure(&mut govern(&market, &restore)).1.contains("is released"));
    let is_over = async || (is_pruned(sent_at) && held().await.is_none()).then_some(());
    eventually("the archive is pruned", is_over).await;

    // A replica serves what it still holds, so more must follow before the envelope is gone from all.
    let (sender, _unread) = link(&market, "bank-a");
    for _ in 0..10 {
        sender.send(junk(Class::NewWork, 20_000, &[MemberId::MEDIATOR])).unwrap();
    }
    let paid_at = pay(&market, "t1").await.offset;
    eventually("the archive is pruned further", async || is_pruned(paid_at).then_some(())).await;
    market.nodes.start_node("bank-c").unwrap();
    let lost = async || alarm(&market, Role::Participant, "ARCHIVE_GAP").await;
    eventually("the node says what it lacks", lost).await;
    let health = shell::health::probe(&market.cluster().node("bank-c").unwrap().health).await;
    assert!(!health.unwrap().ready);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tenant_that_fills_its_folder_on_an_object_server_stops_only_its_own_backups() {
    const QUOTA_BYTES: u64 = 1 << 20;
    let mut consortium = support::eager(support::consortium(5));
    consortium.object_servers.extend(consortium.sequencers.drain(3..).take(1));
    let market = TestCluster::init(&consortium);
    let own = member(&market, "bank-c").to_string();
    market
        .cluster()
        .configure("objects-0", |file| {
            let RoleConfig::Objects(config) = &mut file.role else {
                panic!("not an object server")
            };
            let tenant = config.tenants.iter_mut().find(|it| it.folder.ends_with(&own));
            tenant.unwrap().quota_bytes = Some(QUOTA_BYTES);
        })
        .unwrap();
    market.nodes.start_all().await.unwrap();
    let RoleConfig::Participant(mut config) = role(&market, "bank-c") else { panic!() };
    if let ObjectStoreConfig::S3 { credentials: Some(file), .. } = &mut config.backup.store {
        *file = market.cluster().node_dir("bank-c").join(&file);
    }
    let store = config.backup.store.open().unwrap();
    let name = |number: u64| Path::from(format!("{own}/junk-{number}"));
    // One byte takes a block of the disk.
    let mut stored = 0;
    let refusal = loop {
        match store.put(&name(stored), "x".into()).await {
            Ok(_) => stored += 1,
            Err(error) => break error.to_string(),
        }
        assert!(stored <= QUOTA_BYTES / 4096, "nothing is refused");
    };
    assert!(refusal.contains("QUOTA_EXCEEDED"), "{refusal}");

    // A count is an upper bound until the folder is next looked at, so some room may come back.
    let filler = async || store.put(&name(rand::random()), "x".into()).await;
    let offset = fund(market.cluster(), "bank-c", "EUR", 5).await.offset;
    let failing = async || {
        while filler().await.is_ok() {}
        trust(market.cluster(), "bank-c", "bank-a", &["EUR"]).await;
        alarm(&market, Role::Participant, "BACKUP_FAILING").await
    };
    assert!(eventually("its own backups fail", failing).await.contains("QUOTA_EXCEEDED"));
    let has_backed_up = async |node: &str| {
        let health = shell::health::probe(&market.cluster().node(node).unwrap().health).await;
        (health.ok()?.backed_up >= offset.0).then_some(())
    };
    eventually("another tenant backs up", async || has_backed_up("central-bank").await).await;
    for number in 0..stored {
        store.delete(&name(number)).await.unwrap();
    }
    eventually("it has room again", async || filler().await.ok()).await;
}

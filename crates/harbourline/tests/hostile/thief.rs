//! Somebody has a copy of `bank-c`'s `keys` folder, while its node runs on.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use client::TradeQuery;
use cluster::RoleConfig;
use commit::codec::decode;
use commit::{Ballot, Keyring, Message, Vote, Vouched};
use envelope::Seed;
use ledger::{Leg, Outcome, Trade, TradeState};
use seal::{Draft, Registry};
use stream::{Class, Event, Start, Submission, Timestamp};

use crate::support::trading::{balance, commit, fund, leg, trade, trust};
use crate::support::{self, PATIENCE, TestCluster, connect, eventually, harbourline, success};
use crate::{credentials, market, market_of, pay, role, sequencers};

async fn stolen_keys(market: &TestCluster) -> (Keyring, Arc<Registry>) {
    let RoleConfig::Participant(config) = role(market, "bank-c") else { panic!() };
    let keys = link::read_keys(&market.cluster().node_dir("bank-c").join(config.seed)).unwrap();
    let registry = connect(market.cluster(), "bank-a").await.refresh_registry().await.unwrap();
    (Keyring::new(config.member, keys).with_roster(registry.roster.clone()).unwrap(), registry)
}

/// Approves every request to `bank-c`, and reports that it keeps up.
async fn steal(market: &TestCluster) -> tokio::task::JoinHandle<()> {
    let (keyring, registry) = stolen_keys(market).await;
    let (tls, start) = (credentials(market, "bank-c"), Start::Recent(Duration::from_secs(60)));
    let (link, mut events) = link::connect(sequencers(market), &tls, start).unwrap();
    tokio::spawn(async move {
        while let Some(event) = events.recv().await {
            let Event::Batch(batch) = event else { continue };
            for request in &batch.deliveries {
                let Ok(Message::Request) = decode(&request.common) else { continue };
                let sealed = Vouched::of(request).unwrap().sealed;
                let view = seal::open(sealed, &keyring, &registry.directory).unwrap();
                let leaves = view.legs.iter().map(|(place, _)| usize::from(*place)).chain([0]);
                let ballot = Ballot::Approve { root: view.root, leaves: leaves.collect() };
                let vote = Vote { requested_at: request.timestamp, ballot };
                let envelope =
                    Vote::seal_all([(vote, Timestamp::MAX)], &keyring).unwrap().remove(0);
                while link.send(envelope.clone()).is_err() {
                    tokio::time::sleep(stream::TICK).await;
                }
            }
            link.has_read(&batch);
        }
    })
}

async fn is_alarmed(market: &TestCluster) -> bool {
    let address = &market.cluster().node("bank-c").unwrap().health;
    shell::health::probe(address).await.unwrap().alarms.contains_key("KEYS_STOLEN")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_shows_what_a_thief_approved_against_its_will_and_raises_the_alarm() {
    let market = market().await;
    // Since the node is down, it is the thief who votes first. No mandate allows the payment.
    market.nodes.kill("bank-c").unwrap();
    let thief = steal(&market).await;
    let unwanted = trade("bank-a", "unwanted", vec![leg("bank-a", "bank-c", "EUR", 7)]);
    let query = TradeQuery::new(&"bank-c".parse().unwrap(), &unwanted.key);
    let update = commit(market.cluster(), unwanted).await;
    thief.abort();

    market.bring_up("bank-c").await;
    assert_eq!(balance(market.cluster(), "bank-c", "EUR", update.offset).await, 7);
    let status = connect(market.cluster(), "bank-c").await.trade(&query).await.unwrap();
    assert!(matches!(status.state, TradeState::Decided(it) if it.outcome == Outcome::Committed));
    eventually("the alarm is raised", async || is_alarmed(&market).await.then_some(())).await;

    success(harbourline().args(["govern", "rotate-keys", "bank-c", "--dir"]).arg(market.dir()));
    eventually("the alarm is cleared", async || (!is_alarmed(&market).await).then_some(())).await;
    pay(&market, "after").await;
}

/// The log is soon in the archive alone, and stays there. `bank-c` is down.
async fn market_with_an_archive() -> TestCluster {
    let mut consortium = support::eager(support::consortium(3));
    consortium.retention.archive_ms = 3_600_000;
    let market = market_of(&consortium).await;
    market.nodes.kill("bank-c").unwrap();
    market
}

async fn commit_against_its_will(market: &TestCluster) -> Timestamp {
    let thief = steal(market).await;
    let unwanted = trade("bank-a", "unwanted", vec![leg("bank-a", "bank-c", "EUR", 7)]);
    let committed_at = commit(market.cluster(), unwanted).await.offset;
    thief.abort();
    committed_at
}

/// Fills the log with others' trades, and returns the archive's segments, each with the time after which it begins.
async fn push_into_the_archive(market: &TestCluster) -> Vec<(Timestamp, PathBuf)> {
    let (began, mut number) = (Instant::now(), 0);
    // A sequencer keeps the last 10 s at hand.
    while began.elapsed() < Duration::from_secs(13) {
        number += 1;
        let memo = "x".repeat(4000).try_into().unwrap();
        let filler = vec![Leg { memo, ..leg("bank-a", "bank-b", "EUR", 1) }; 4];
        commit(market.cluster(), trade("bank-a", &format!("fill-{number}"), filler)).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let segments = fs::read_dir(market.cluster().objects_dir().join("archive/segments")).unwrap();
    let timed =
        |it: fs::DirEntry| Some((Timestamp(it.file_name().to_str()?.parse().ok()?), it.path()));
    let mut segments = Vec::from_iter(segments.flatten().filter_map(timed));
    segments.sort();
    segments
}

/// A segment's records are its directory, its common parts, the mediator's share, and the participants' shares.
fn damage_the_mediators_share(segment: &Path) {
    let mut bytes = fs::read(segment).unwrap();
    let after =
        |at: usize| at + 8 + u32::from_le_bytes(*bytes[at..].first_chunk().unwrap()) as usize;
    let checksum = after(after(0)) + 4;
    bytes[checksum] ^= 1;
    fs::write(segment, bytes).unwrap();
}

/// Bug 384.
#[tokio::test(flavor = "multi_thread")]
async fn a_robbed_node_goes_on_though_the_votes_that_follow_the_commit_are_damaged() {
    let market = market_with_an_archive().await;
    let committed_at = commit_against_its_will(&market).await;
    let segments = push_into_the_archive(&market).await;
    let later = segments.iter().filter(|it| it.0 > committed_at);
    later.for_each(|it| damage_the_mediators_share(&it.1));

    market.bring_up("bank-c").await;
    assert_eq!(balance(market.cluster(), "bank-c", "EUR", committed_at).await, 7);
}

/// Bug 383. It has taken no backup since the one of the commit.
#[tokio::test(flavor = "multi_thread")]
async fn a_robbed_node_on_an_old_disk_restores_its_backup_if_its_votes_are_damaged() {
    let market = market_with_an_archive().await;
    let (data, address) =
        (market.cluster().data_dir("bank-c"), &market.cluster().node("bank-c").unwrap().health);
    let old = data.with_extension("old");
    assert!(Command::new("cp").arg("-r").args([&data, &old]).status().unwrap().success());
    let committed_at = commit_against_its_will(&market).await;
    market.bring_up("bank-c").await;
    eventually("it has a backup of the commit", async || {
        shell::health::probe(address).await.ok().filter(|it| it.backed_up >= committed_at.0)
    })
    .await;
    market.nodes.kill("bank-c").unwrap();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&old, &data).unwrap();
    let segments = push_into_the_archive(&market).await;
    damage_the_mediators_share(&segments.iter().rfind(|it| it.0 < committed_at).unwrap().1);

    market.bring_up("bank-c").await;
    assert_eq!(balance(market.cluster(), "bank-c", "EUR", committed_at).await, 7);
}

/// Submits and approves `trade` as `bank-c`, with a view that its own node cannot open. Returns the
/// request's timestamp once it has been decided.
async fn commit_unseen(market: &TestCluster, trade: &Trade) -> Timestamp {
    let (keyring, registry) = stolen_keys(market).await;
    let (me, rng) = (keyring.me(), &mut rand::rng());
    let draft =
        Draft::of_trade(trade, Timestamp::MAX, &registry.directory, &Seed::random(rng), rng);
    let (draft, tls) = (draft.unwrap(), credentials(market, "bank-c"));
    let (root, leaves) = (draft.tree.root(), draft.tree.leaves_of(me));
    let sealed = draft.encrypt(&registry, keyring.channels(), rng).unwrap();
    let parts = sealed
        .parts
        .iter()
        .map(|(&to, part)| (to, root.vouch(&part[usize::from(to == me)..], to, &keyring).unwrap()));
    let (common, parts) = (sealed.common(), parts.collect());
    let mut unsent = Some(Submission {
        class: Class::NewWork,
        expires_at: Timestamp::MAX,
        once: Some(stream::DedupKey(rand::random())),
        common,
        parts,
    });
    let (link, mut events) =
        link::connect(sequencers(market), &tls, Start::Recent(Duration::ZERO)).unwrap();
    let mut requested_at = None;
    let waited_from = tokio::time::Instant::now();
    loop {
        let Event::Batch(batch) = crate::next_event(&mut events, waited_from).await else {
            continue;
        };
        for delivery in &batch.deliveries {
            match decode(&delivery.common) {
                Ok(Message::Request) if delivery.sender == me => {
                    let ballot = Ballot::Approve { root, leaves };
                    let vote =
                        Vote { requested_at: *requested_at.insert(delivery.timestamp), ballot };
                    unsent = Vote::seal_all([(vote, Timestamp::MAX)], &keyring).unwrap().pop();
                }
                Ok(Message::Verdict(it)) if Some(it.requested_at) == requested_at => {
                    return it.requested_at;
                }
                _ => {}
            }
        }
        unsent.take_if(|it| link.send(it.clone()).is_ok());
        link.has_read(&batch);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_waits_for_legs_that_it_was_never_sent_until_it_has_them_or_governance_waives_them()
{
    let market = market().await;
    fund(market.cluster(), "bank-c", "EUR", 100).await;
    trust(market.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    let address = &market.cluster().node("bank-c").unwrap().health;
    let others = ["bank-a", "central-bank"];
    // It leaves `bank-c` waiting, since the nodes that have its leg are down.
    let hold = async |stolen: &Trade| {
        market.nodes.kill("bank-c").unwrap();
        let requested_at = commit_unseen(&market, stolen).await;
        others.into_iter().for_each(|node| market.nodes.kill(node).unwrap());
        market.nodes.start_node("bank-c").unwrap();
        eventually("it says what it waits for", async || {
            let health = shell::health::probe(address).await.ok()?;
            let says_so =
                health.waiting_for?.contains(&format!("legs of the request at {requested_at}"));
            (says_so && !health.ready && health.alarms.contains_key("KEYS_STOLEN")).then_some(())
        })
        .await;
        requested_at
    };
    let payment = |id, amount| trade("bank-c", id, vec![leg("bank-c", "bank-a", "EUR", amount)]);

    let stolen = payment("recovered", 7);
    let requested_at = hold(&stolen).await;
    for node in others {
        market.bring_up(node).await;
    }
    market.nodes.wait_ready("bank-c", PATIENCE).await.unwrap();
    assert_eq!(balance(market.cluster(), "bank-c", "EUR", requested_at).await, 93);
    let mut offsets = Vec::new();
    for party in ["bank-c", "central-bank"] {
        let query = TradeQuery::new(&party.parse().unwrap(), &stolen.key);
        let status = connect(market.cluster(), party).await.trade(&query).await.unwrap();
        let TradeState::Decided(update) = status.state else { panic!("{party} shows no outcome") };
        offsets.push((update.outcome, update.offset));
    }
    assert_eq!(offsets, [(Outcome::Committed, offsets[1].1); 2]);

    let request = hold(&payment("waived", 20)).await;
    let waive = ["govern", "waive-legs", "bank-c", "--request", &request.to_string(), "--dir"];
    success(harbourline().args(waive).arg(market.dir()));
    // The nodes that are down may have the leg, so the waiver takes effect only if they are suspended.
    eventually("it names those that have not answered", async || {
        let waiting_for = shell::health::probe(address).await.ok()?.waiting_for?;
        let (_, names) = waiting_for.trim_end_matches(')').split_once("yet to hear from ")?;
        let mut names = Vec::from_iter(names.split(", "));
        names.sort_unstable();
        (names == others).then_some(())
    })
    .await;
    for node in others {
        success(
            harbourline().args(["govern", "suspend", "--member", node, "--dir"]).arg(market.dir()),
        );
    }
    market.nodes.wait_ready("bank-c", PATIENCE).await.unwrap();
    assert_eq!(balance(market.cluster(), "bank-c", "EUR", request).await, 93);
}

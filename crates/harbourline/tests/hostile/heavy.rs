//! A member sends few envelopes, each as costly as one can be, and honest trades keep committing.

use commit::codec::encode;
use commit::{BlindLeaf, BlindTree, Keyring, MAX_LEAVES, Message};
use ledger::{Amount, MAX_MANDATE_CHANGES, Mandate, MandateTerms, Rights, Term};
use participant::{Notice, SideRecord, SideState};
use stream::{Class, DedupKey, Event, MemberId, Submission, Timestamp};

use crate::flood::Payer;
use crate::support::TestCluster;
use crate::support::links::link;
use crate::support::trading::trade;
use crate::{market, member, role};

/// No test in simulated time can stand in for these, so even a starved machine excuses only so many stops.
const MOST_EXCUSED: usize = 5;

async fn keyring(market: &TestCluster) -> Keyring {
    let cluster::RoleConfig::Participant(config) = role(market, "bank-c") else { panic!() };
    let keys = link::read_keys(&market.cluster().node_dir("bank-c").join(config.seed)).unwrap();
    let registry = market.client("bank-a").await.registry().await.unwrap();
    Keyring::new(config.member, keys).with_roster(registry.roster.clone()).unwrap()
}

async fn to_issuer(market: &TestCluster, notices: Vec<Notice>) -> Submission {
    let (issuer, author) = (member(market, "central-bank"), keyring(market).await);
    let notices = notices.into_iter().map(|notice| (issuer, notice));
    let submission = Notice::submission(notices, DedupKey([0; 16]), Timestamp::MAX, &author);
    Submission { once: None, ..submission.unwrap() }
}

/// Trades go on until the attacker has read all of its copies back, and one more has passed unstopped.
async fn trade_during(market: &TestCluster, mut submission: Submission, copies: usize) {
    market.nodes.stop("bank-c").await.unwrap();
    let (attacker, (sender, mut events)) = (member(market, "bank-c"), link(market, "bank-c"));
    submission.parts.push((attacker, Default::default()));
    submission.parts.sort_by_key(|(member, _)| *member);
    submission.parts.dedup_by_key(|(member, _)| *member);
    let payer = Payer::new(market);
    let attack = tokio::spawn(async move {
        let (mut sent, mut read) = (0, 0);
        while read < copies {
            if let Event::Batch(batch) = events.recv().await.unwrap() {
                read += batch.deliveries.iter().filter(|it| it.sender == attacker).count();
                sender.has_read(&batch);
            }
            while sent < copies && sender.send(submission.clone()).is_ok() {
                sent += 1;
            }
        }
    });
    let client = market.client("bank-a").await;
    let mut excused = 0;
    for number in 0.. {
        let is_over = attack.is_finished();
        match payer.pay_unrefused(&client, &format!("t{number}")).await {
            Some(_) if is_over => break,
            Some(_) => {}
            None => excused += 1,
        }
        assert!(excused <= MOST_EXCUSED, "too many trades were stopped to blame the machine");
    }
    attack.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trades_commit_while_the_mediator_is_sent_trees_of_a_million_confirmers() {
    let market = market().await;
    let (keyring, rng) = (keyring(&market).await, &mut rand::rng());
    let confirmers = (0..20_000).map(MemberId).collect();
    let leaves = vec![BlindLeaf { content: Default::default(), confirmers }; MAX_LEAVES];
    let (tree, mediator) = (BlindTree { leaves, sides: Vec::new() }, MemberId::MEDIATOR);
    let keys = keyring.roster().keys(mediator).unwrap();
    let sealed = keyring.channels().seal(keys, BlindTree::PURPOSE, &encode(&tree), rng);
    let part = tree.root().vouch(&sealed.unwrap(), mediator, &keyring).unwrap();
    let (common, parts) = (encode(&Message::Request).into(), vec![(mediator, part)]);
    let (class, expires_at) = (Class::NewWork, Timestamp::MAX);
    trade_during(&market, Submission { class, expires_at, once: None, common, parts }, 24).await;
}

/// Each is as large as an honest one may be, and each change is a write.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trades_commit_while_their_issuer_is_sent_mandates_by_the_million() {
    let market = market().await;
    let mandate = Mandate {
        grantee: "bank-a".parse().unwrap(),
        instruments: vec!["EUR".parse().unwrap(); MAX_MANDATE_CHANGES],
        terms: MandateTerms::new(Rights::TRANSFER, Amount::MAX, Timestamp::MAX),
    };
    let (grantor, tag) = ("bank-c".parse().unwrap(), DedupKey([0; 16]));
    let notice = Notice::Mandates { grantor, revoke: Vec::new(), grant: vec![mandate], tag };
    let (flood, sender) = (to_issuer(&market, vec![notice; 2]).await, keyring(&market).await.me());
    trade_during(&market, flood.with_copies_for(sender), 600).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trades_commit_while_their_issuer_is_sent_notices_of_half_a_million_names() {
    let market = market().await;
    let case = ("bank-c".parse().unwrap(), trade("bank-c", "t1", Vec::new()).key);
    let to = (0..500_000).map(|number| format!("{number:x}").parse().unwrap());
    let record = SideRecord::ended(case, Term::Once(Timestamp::MAX), SideState::Cancelled, to);
    let notice = SideRecord { ballast: Vec::new(), ..record }.into();
    trade_during(&market, to_issuer(&market, vec![notice]).await, 24).await;
}

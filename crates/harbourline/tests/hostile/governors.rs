//! What one governor, or whoever has the authority's key, can do with a socket of its own: nothing.

use std::time::Duration;

use cluster::{Candidate, Founders, Supervisor};
use envelope::SecretKeys;
use seal::{Change, Governor, Standing};
use shell::tls::Tls;
use shell::{Addresses, Authority, Identity, TlsFiles, frame};
use stream::wire::{MAX_REPLY_BYTES, Refusal, Reply, Request};
use stream::{Class, Event, MemberId, Position, StreamError, Submission};

use crate::support::{self, eventually, scratch};
use crate::{credentials, market, member, pay, sequencers};

/// The leader's last word on a submission, or `None` once it has dealt with it.
async fn submit(addresses: &[String], tls: &TlsFiles, submission: &Submission) -> Option<Refusal> {
    let (tls, mut replicas) = (Tls::load(tls).unwrap(), (0..3).cycle());
    eventually("the leader answers", async || {
        let replica = replicas.next()?;
        let socket = tls
            .connect(&addresses[usize::from(replica)], Identity::Sequencer(replica))
            .await
            .ok()?;
        let (reader, mut writer) = tokio::io::split(socket);
        let (mut replies, mut bytes) = (frame::Reader::new(reader, MAX_REPLY_BYTES), Vec::new());
        frame::put(&mut bytes, &Request::OpenOutbox { outbox: rand::random() });
        frame::flush(&mut writer, &mut bytes).await.ok()?;
        let Reply::Status(_) = replies.next().await.ok()? else { return None };
        frame::put(&mut bytes, &Request::Submit { number: 1, submission: submission.clone() });
        frame::flush(&mut writer, &mut bytes).await.ok()?;
        loop {
            match replies.next().await.ok()? {
                Reply::Status(status) if status.settled != [0; 3] => return Some(None),
                Reply::Status(_) | Reply::Liveness(_) => {}
                Reply::Refused(refusal) => return Some(Some(refusal)),
                _ => return None,
            }
        }
    })
    .await
}

async fn read_the_log(addresses: &[String], tls: &TlsFiles, keys: &SecretKeys) -> Governor {
    let (_link, mut events) = link::connect(addresses.to_vec(), tls, Governor::START).unwrap();
    let mut governor = Governor::new(keys.clone());
    while !governor.is_caught_up() {
        match events.recv().await.unwrap() {
            Event::Head(head) => governor.on_head(head),
            Event::Batch(batch) => governor.on_batch(&batch).unwrap(),
            _ => {}
        }
    }
    governor
}

#[tokio::test]
async fn the_leader_takes_nothing_from_one_governor_of_two() {
    let dir = scratch();
    let governors =
        ["alice", "bob"].map(|name| Candidate::make(name, &dir.path().join(name), None).unwrap());
    let founders = Founders { governors: governors.into(), ..Founders::default() };
    let cluster =
        cluster::init_with(&support::consortium(3), founders, &dir.path().join("estate")).unwrap();
    let addresses = Vec::from_iter(cluster.nodes[..3].iter().flat_map(|it| it.address.clone()));
    let (own, issued) =
        (dir.path().join("alice/governance"), cluster.dir().join("governors/alice/governance"));
    let tls = TlsFiles {
        authority: issued.join("authority.pem"),
        certificate: issued.join("member.pem"),
        key: own.join("member.key"),
    };
    let keys = ["alice", "bob"].map(|name| {
        SecretKeys::clone(
            link::read_keys(&dir.path().join(name).join("governance/seed")).unwrap().first(),
        )
    });
    let nodes = Supervisor::new(support::binary(), cluster);
    nodes.start_all().await.unwrap();
    let signed = async |change: &Change, signers: &[SecretKeys]| {
        let mut governor = read_the_log(&addresses, &tls, &keys[0]).await;
        let approve = |_: &Governor, draft: &seal::Publication, _| {
            let mut approval = stream::Approval::until(ledger::Offset::MAX);
            signers.iter().for_each(|keys| seal::sign(&mut approval, draft.digest(), keys));
            Ok::<_, ledger::Problem>(approval)
        };
        let Ok(Standing::Send(submission)) = governor.advance(change, approve) else { panic!() };
        Submission { expires_at: ledger::Offset::MAX, ..submission }
    };

    let starve = Change::SetQuota { name: "bank-a".into(), quota: stream::Quota::new(1, 1) };
    let alone = signed(&starve, &keys[..1]).await;
    let harmless = signed(&Change::DecisionTimeout(Duration::from_secs(9)), &keys).await;
    let swapped = Submission { parts: alone.parts.clone(), ..harmless.clone() };
    let parts = vec![(MemberId::MEDIATOR, "free of any quota".into())];
    let note =
        Submission { class: Class::Completion, common: "note".into(), parts, ..harmless.clone() };
    // The log keeps a change for ever, and sends it to everybody.
    let common = [&harmless.common[..], &[0; 1 << 20]].concat().into();
    let padded = Submission { common, ..harmless.clone() };
    let mut change = stream::Amendment::decode(&harmless.common).unwrap();
    let junk = *change.approval.signatures.values().next().unwrap();
    change.approval.signatures.insert(base::Fingerprint::default(), junk);
    let oversigned = change.submission(harmless.parts.clone(), harmless.expires_at);
    for forgery in [alone, swapped, note, padded, oversigned] {
        assert_eq!(submit(&addresses, &tls, &forgery).await, Some(Refusal::NotGovernance));
    }

    // A change that a quorum has signed is in the log once, and its overtaken rival never.
    let rival = signed(&starve, &keys).await;
    for submission in [&harmless, &harmless, &rival] {
        assert_eq!(submit(&addresses, &tls, submission).await, None);
    }
    let (_link, mut events) = link::connect(addresses.clone(), &tls, Governor::START).unwrap();
    let (mut head, mut read, mut changes) = (ledger::Offset::MAX, ledger::Offset::ZERO, Vec::new());
    while read < head {
        match events.recv().await.unwrap() {
            Event::Head(confirmed) => head = confirmed,
            Event::Batch(batch) => {
                read = batch.through.offset;
                changes.extend(batch.deliveries.into_iter().map(|it| it.common));
            }
            _ => {}
        }
    }
    assert_eq!(changes[2..], [harmless.common], "the first two are the founding");
}

#[tokio::test]
async fn the_authority_alone_can_become_nobody() {
    let market = market().await;
    let folder = market.dir().join("governance");
    let authority =
        Authority::load(&folder.join("authority.pem"), &folder.join("authority.key")).unwrap();
    let dir = scratch();
    let forge = |identity: Identity| {
        Tls::load(&authority.issue_files(identity, &dir.path().join(identity.to_string())).unwrap())
            .unwrap()
    };
    let addresses = Addresses::new(sequencers(&market));
    let subscribe =
        Request::Subscribe { after: Position::default(), epochs: Default::default(), recent: None };
    let open = Request::OpenOutbox { outbox: 1 };
    for replica in 0..3 {
        // The founding's part for the sequencer has the salt of the key that authenticates positions.
        let roles = [MemberId::MEDIATOR, MemberId::GOVERNANCE, MemberId::SEQUENCER];
        for victim in roles.into_iter().chain([member(&market, "bank-a")]) {
            for request in [subscribe.clone(), open.clone()] {
                let reply = link::ask_once(
                    &addresses,
                    &forge(Identity::Member(victim.0)),
                    replica,
                    &[request],
                )
                .await;
                assert_eq!(reply.unwrap(), Reply::Broken(StreamError::NotPinned), "as {victim}");
            }
        }
        let nobody = forge(Identity::Member(999));
        assert!(
            link::ask_once(&addresses, &nobody, replica, std::slice::from_ref(&open))
                .await
                .is_err()
        );
    }

    // A false replica is heard by neither a replica nor a member. A true one is, in both roles.
    let (listener, bank) = (
        shell::listen("127.0.0.1:0").unwrap(),
        Tls::load(&credentials(&market, "bank-a")).unwrap(),
    );
    let address = listener.local_addr().unwrap().to_string();
    let [first, second] =
        ["sequencer-0", "sequencer-1"].map(|it| Tls::load(&credentials(&market, it)).unwrap());
    for (replica, is_true) in [(forge(Identity::Sequencer(1)), false), (second, true)] {
        let accept = async |server: &Tls| server.accept(listener.accept().await?.0).await;
        let (_, dialled) =
            tokio::join!(accept(&replica), bank.connect(&address, Identity::Sequencer(1)));
        let (accepted, _) =
            tokio::join!(accept(&first), replica.connect(&address, Identity::Sequencer(0)));
        assert_eq!((dialled.is_ok(), accepted.is_ok()), (is_true, is_true));
    }
    pay(&market, "t1").await;
}

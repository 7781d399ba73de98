//! Members that send through the replica in their own site.

use harbourline_sequencer::Retention;
use shell::tls::Tls;
use shell::{Identity, frame};
use stream::wire::{MAX_REPLY_BYTES, Refusal, Reply, Request, WINDOW_WEIGHT};
use stream::{Class, MemberId};

use crate::consortium::{Consortium, eventually, submission};
use crate::say;

#[tokio::test]
async fn members_that_reach_only_a_follower_send_in_their_own_names_whoever_leads() {
    let consortium = Consortium::started(3, Retention::default()).await;
    let leader = consortium.leader().await;
    let mut members = [2, 3].map(|id| consortium.member_near(id, (leader + 1) % 3, true));
    // Several windows, so that the leader's reports must come back the same way.
    let bulk = |number| format!("{number} {}", "x".repeat(WINDOW_WEIGHT / 2));
    for number in 0..8 {
        say(&mut members[number % 2], &bulk(number)).await;
    }
    let _frozen = consortium.freeze(leader);
    say(&mut members[0], "end").await;
    let senders: Vec<_> = members[0].read[1..].iter().map(|it| it.sender.0).collect();
    assert_eq!(senders, [2, 3, 2, 3, 2, 3, 2, 3, 2]);
}

#[tokio::test]
async fn nothing_is_lost_or_reordered_when_the_replica_in_a_site_freezes_and_then_stops() {
    let mut consortium = Consortium::started(3, Retention::default()).await;
    let home = (consortium.leader().await + 1) % 3;
    let (mut member, mut sent) = (consortium.member_near(2, home, false), Vec::new());
    say(&mut member, "before").await;
    let mut frozen = None;
    for number in 0..600 {
        match number {
            100 => frozen = Some(consortium.freeze(home)),
            300 => drop(frozen.take()),
            500 => consortium.stop(home),
            _ => {}
        }
        sent.push(format!("number {number}"));
        member.send(submission(Class::Finishes, sent[number].clone(), &[2])).await;
        if number % 100 == 50 {
            member.read_until(&sent[number]).await.unwrap();
        }
    }
    member.read_until(&sent[599]).await.unwrap();
    let mut read = member.texts().split_off(2);
    // A copy may come again only after an outage of ten seconds, which a busy machine can cause.
    let mut seen = std::collections::BTreeSet::new();
    read.retain(|text| seen.insert(text.clone()));
    assert_eq!(read, sent);
}

#[tokio::test]
async fn a_relayed_member_gains_no_rights_and_its_refusal_costs_its_neighbour_nothing() {
    let consortium = Consortium::started(3, Retention::default()).await;
    let home = (consortium.leader().await + 1) % 3;
    let mut neighbour = consortium.member_near(2, home, true);
    say(&mut neighbour, "before").await;
    let tls = Tls::load(&consortium.tls(3)).unwrap();
    let attempt = async || {
        let address = &consortium.configs[home].listen;
        let socket = tls.connect(address, Identity::Sequencer(home as u8)).await.unwrap();
        let ((reader, mut writer), mut buffer) = (tokio::io::split(socket), Vec::new());
        let mut replies = frame::Reader::new(reader, MAX_REPLY_BYTES);
        let submission = submission(Class::Registry, "bad", &[2]);
        let mut requests =
            [Request::OpenRelay { outbox: 1 }, Request::Submit { number: 1, submission }]
                .into_iter();
        loop {
            requests.next().inspect(|request| frame::put(&mut buffer, request));
            frame::flush(&mut writer, &mut buffer).await.ok()?;
            if let Reply::Refused(refusal) = replies.next().await.ok()? {
                return Some(refusal);
            }
        }
    };
    // An election may end a connection before it is refused.
    let refused = eventually("it is refused", async {
        loop {
            if let Some(refusal) = attempt().await {
                return refusal;
            }
        }
    });
    assert_eq!(refused.await, Refusal::NotGovernance);
    say(&mut neighbour, "after").await;
    assert_eq!(neighbour.texts(), ["founding", "before", "after"]);
    assert_eq!(neighbour.read[2].sender, MemberId(2));
}

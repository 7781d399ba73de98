//! Real replicas, with real files, reached over mutual TLS.

#![allow(clippy::unwrap_used)]

mod consortium;

use std::collections::BTreeSet;
use std::fs;
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use consortium::{Consortium, Member, eventually, submission, until};
use harbourline_sequencer::{Retention, inspect};
use shell::tls::Tls;
use shell::{Identity, frame};
use stream::wire::{MAX_REPLY_BYTES, Refusal, Reply, Request, Status};
use stream::{Class, DedupKey, MemberId, Position, Start, StreamError, Submission, Timestamp};

const SMALL: Retention = Retention {
    segment_bytes: 8 << 10,
    local_bytes: 16 << 10,
    spare_bytes: 0,
    backlog_bytes: 1 << 20,
    archive_ms: 0,
    segment_ms: 30_000,
    archive_bytes: None,
};

/// Sends `text` to members 2 and 3, and waits to read it back.
async fn say(member: &mut Member, text: &str) {
    member.send(submission(Class::NewWork, text.to_owned(), &[2, 3])).await;
    member.read_until(text).await.unwrap();
}

/// Enough to push all that came before out of the memory of [`SMALL`] replicas.
async fn fill_segments(member: &mut Member, label: &str) {
    for number in 0..8 {
        say(member, &format!("{label} {number} {}", "x".repeat(8 << 10))).await;
    }
}

#[tokio::test]
async fn each_member_reads_its_own_envelopes_and_nothing_else() {
    let consortium = Consortium::started(3, Retention::default()).await;
    let mut members = [1, 2, 3, 4].map(|id| consortium.member_from_the_beginning(id));
    members[1].send(submission(Class::NewWork, "trade", &[1, 2, 3])).await;
    members[1].send(submission(Class::NewWork, "end", &[1, 2, 3, 4])).await;
    for member in &mut members {
        member.read_until("end").await.unwrap();
    }
    let [mediator, _, seller, outsider] = members;
    assert_eq!(outsider.texts(), ["founding", "end"]);
    let trade = &seller.read[1];
    assert_eq!((trade.sender, &trade.part[..]), (MemberId(2), &b"for 3"[..]));
    assert_eq!(trade.recipients, []);
    assert_eq!(mediator.read[1].recipients, [1, 2, 3].map(MemberId));
    assert_eq!(mediator.read[1].timestamp, trade.timestamp);

    let leader = consortium.leader().await;
    let held = inspect(&consortium.configs[leader].data_dir).unwrap();
    assert_eq!(held[1].submission, submission(Class::NewWork, "trade", &[1, 2, 3]));
    until("bytes are counted", || consortium.health(leader).sequenced_bytes > 0).await;
}

#[tokio::test]
async fn a_damaged_segment_is_kept_and_raises_an_alarm_until_an_operator_removes_it() {
    let mut consortium = Consortium::started(3, Retention::default()).await;
    consortium.stop(0);
    let segment = consortium.configs[0].data_dir.join(format!("{:020}.log", 0));
    let mut bytes = fs::read(&segment).unwrap();
    let founding = bytes.windows(8).position(|it| it == b"founding").unwrap();
    bytes[founding] ^= 1;
    fs::write(&segment, &bytes).unwrap();

    consortium.start(0);
    consortium.all_ready().await;
    let is_raised = || consortium.health(0).alarms.contains_key("LOG_DAMAGED");
    until("it is raised", is_raised).await;
    let aside = segment.with_extension("log.aside-1");
    assert_eq!(fs::read(&aside).unwrap(), bytes);
    let files = fs::read_dir(&consortium.configs[0].data_dir).unwrap().map(|it| it.unwrap().path());
    for file in files.filter(|it| it.extension() == aside.extension()) {
        fs::remove_file(file).unwrap();
    }
    until("it has cleared", || !is_raised()).await;
}

#[tokio::test]
async fn ordering_outlives_a_frozen_leader_and_two_stopped_replicas_of_five() {
    let mut consortium = Consortium::started(5, Retention::default()).await;
    let mut member = consortium.member_from_the_beginning(2);
    say(&mut member, "before").await;
    let frozen = consortium.freeze(consortium.leader().await);
    say(&mut member, "frozen").await;
    drop(frozen);
    for text in ["one down", "two down"] {
        consortium.stop(consortium.leader().await);
        say(&mut member, text).await;
    }
    let mut witness = consortium.member_from_the_beginning(3);
    witness.read_until("two down").await.unwrap();
    assert_eq!(witness.texts(), ["founding", "before", "frozen", "one down", "two down"]);
}

#[tokio::test]
async fn twins_get_one_verdict_through_even_across_a_restart_of_everything() {
    let mut consortium = Consortium::started(3, SMALL).await;
    let twins = [1, 1].map(|id| consortium.member_from_the_beginning(id));
    let mut reader = consortium.member_from_the_beginning(2);
    let verdict = |text: &'static str| Submission {
        once: Some(DedupKey([7; 16])),
        ..submission(Class::Completion, text, &[2])
    };
    twins[0].send(verdict("commit")).await;
    reader.read_until("commit").await.unwrap();
    let first = reader.read[1].timestamp;
    fill_segments(&mut reader, "filler").await;
    (0..3).for_each(|replica| consortium.stop(replica));
    (0..3).for_each(|replica| consortium.start(replica));
    let expires_at = first.plus(stream::ONCE_WINDOW);
    twins[1].send(Submission { expires_at, ..verdict("abort") }).await;
    twins[1].send(submission(Class::Completion, "end", &[2])).await;
    reader.read_until("end").await.unwrap();
    assert!(!reader.texts().contains(&"abort".to_owned()));
}

#[tokio::test]
async fn empty_and_damaged_disks_are_refilled_and_readers_come_from_the_archive() {
    let mut consortium = Consortium::started(3, SMALL).await;
    let mut member = consortium.member_from_the_beginning(2);
    for replica in 0..3 {
        fill_segments(&mut member, &format!("round {replica}")).await;
        consortium.stop(replica);
        let data_dir = &consortium.configs[replica].data_dir;
        if replica == 1 {
            for file in fs::read_dir(data_dir).unwrap().map(|file| file.unwrap().path()) {
                let mut bytes = fs::read(&file).unwrap();
                let middle = bytes.len() / 2;
                bytes[middle] ^= 1;
                fs::write(&file, bytes).unwrap();
            }
        } else {
            fs::remove_dir_all(data_dir).unwrap();
        }
        consortium.start(replica);
        consortium.all_ready().await;
    }
    say(&mut member, "end").await;
    let mut witness = consortium.member_from_the_beginning(3);
    witness.read_until("end").await.unwrap();
    let times = |member: &Member| member.read.iter().map(|it| it.timestamp).collect::<Vec<_>>();
    assert_eq!(times(&witness)[..member.read.len()], times(&member));
}

#[tokio::test]
async fn a_replica_says_whom_it_is_waiting_for() {
    let mut consortium = Consortium::found(3, Retention::default());
    consortium.start(0);
    consortium.start(1);
    let waits_for_2 = |it: String| it.starts_with("sequencer-2 to answer");
    until("it says so", || consortium.health(0).waiting_for.is_some_and(waits_for_2)).await;
    consortium.start(2);
    consortium.all_ready().await;
}

#[tokio::test]
async fn envelopes_are_deleted_once_every_backup_covers_them_and_the_registry_never() {
    let consortium = Consortium::started(3, SMALL).await;
    let [mut buyer, mut seller] = [2, 3].map(|id| consortium.member_from_the_beginning(id));
    fill_segments(&mut buyer, "old").await;
    say(&mut buyer, "backup").await;
    seller.read_until("backup").await.unwrap();
    let backup = seller.position;
    fill_segments(&mut buyer, "new").await;
    buyer.sender.backed_up(buyer.position.offset);
    seller.sender.backed_up(backup.offset);
    let first_segment = consortium.archive().join(format!("segments/{:020}", 0));
    let is_pruned = || consortium.archive().join("pruned").exists() && !first_segment.exists();
    until("it is pruned", is_pruned).await;
    // A follower may still hold the oldest segments in memory.
    fill_segments(&mut buyer, "newer").await;
    say(&mut buyer, "end").await;

    let lost = eventually("it is told", async {
        loop {
            if let Err(error) = consortium.member_from_the_beginning(3).read_until("end").await {
                return error;
            }
        }
    });
    assert!(matches!(lost.await, StreamError::Pruned { .. }));
    let mut restored = consortium.member(3, Start::After(backup));
    restored.read_until("end").await.unwrap();
    assert_eq!(restored.texts().into_iter().filter(|text| text.starts_with("new ")).count(), 8);
    for (id, start) in [(4, Start::After(Position::default())), (1, Start::Recent(Duration::ZERO))]
    {
        let mut idle = consortium.member(id, start);
        while idle.position.offset < buyer.position.offset {
            eventually("it catches up", idle.next_batch()).await.unwrap();
        }
        assert_eq!(idle.texts(), ["founding"]);
    }
}

#[tokio::test]
async fn a_reader_from_another_log_is_told_of_the_fork() {
    let consortium = Consortium::started(3, SMALL).await;
    let mut member = consortium.member_from_the_beginning(2);
    say(&mut member, "archived").await;
    let archived = member.position;
    fill_segments(&mut member, "filler").await;
    for position in [archived, member.position, Position { offset: Timestamp::MAX, ..archived }] {
        let forked = Position { epoch: [0; 8], ..position };
        let error = consortium.member(2, Start::After(forked)).read_until("anything").await;
        assert_eq!(error, Err(StreamError::Fork { at: forked.offset }));
    }
}

#[tokio::test]
async fn a_member_that_breaks_the_rules_is_hung_up_on_and_changes_nothing() {
    let consortium = Consortium::started(3, Retention::default()).await;
    let tls = Tls::load(&consortium.tls(3)).unwrap();
    let attempt = async |bad: &Submission| {
        let leader = consortium.leader().await;
        let address = &consortium.configs[leader].listen;
        let socket = tls.connect(address, Identity::Sequencer(leader as u8)).await.unwrap();
        let ((reader, mut writer), mut buffer) = (tokio::io::split(socket), Vec::new());
        let mut replies = frame::Reader::new(reader, MAX_REPLY_BYTES);
        let submit = Request::Submit { number: 1, submission: bad.clone() };
        for request in [Request::OpenOutbox { outbox: 1 }, submit] {
            frame::put(&mut buffer, &request);
            frame::flush(&mut writer, &mut buffer).await.ok()?;
            if let Reply::Refused(refusal) = replies.next().await.ok()? {
                return Some(refusal);
            }
        }
        loop {
            if let Reply::Refused(refusal) = replies.next().await.ok()? {
                return Some(refusal);
            }
        }
    };
    let huge = vec![0; stream::MAX_SUBMISSION_BYTES];
    for (bad, refusal) in [
        (submission(Class::Registry, "bad", &[2]), Refusal::NotGovernance),
        (submission(Class::NewWork, "bad", &[2, 2]), Refusal::BadRecipients),
        (submission(Class::NewWork, huge, &[2]), Refusal::TooLarge),
    ] {
        // An election may end a connection before it is refused.
        let refused = eventually("it is refused", async {
            loop {
                if let Some(refusal) = attempt(&bad).await {
                    return refusal;
                }
            }
        });
        assert_eq!(refused.await, refusal);
    }
    let mut member = consortium.member_from_the_beginning(2);
    say(&mut member, "end").await;
    assert_eq!(member.texts(), ["founding", "end"]);
}

#[tokio::test]
async fn an_unreachable_store_refuses_new_work_and_loses_nothing() {
    let mut consortium = Consortium::found(3, Retention { backlog_bytes: 64 << 10, ..SMALL });
    fs::write(consortium.archive(), "a file is in the way").unwrap();
    (0..3).for_each(|replica| consortium.start(replica));
    let (mut member, mut taken) = (consortium.member_from_the_beginning(2), BTreeSet::new());
    until("new work is refused for the store's sake", || {
        let text = format!("{} {}", taken.len(), "x".repeat(4 << 10));
        let sent = member.sender.send(submission(Class::NewWork, text.clone(), &[2]));
        taken.extend(sent.map(|()| text));
        let blames_store = |it: String| it.starts_with("the object store");
        sent.is_err() && consortium.health(0).waiting_for.is_some_and(blames_store)
    })
    .await;
    fs::remove_file(consortium.archive()).unwrap();
    say(&mut member, "end").await;
    assert!(taken.is_subset(&member.texts().into_iter().collect()));
}

#[tokio::test]
async fn nothing_is_lost_or_reordered_when_the_replica_in_a_site_freezes_and_then_stops() {
    lose_the_replica_at_home(Consortium::started(3, Retention::default()).await).await;
}

#[tokio::test]
async fn nothing_is_lost_or_reordered_when_a_front_freezes_and_then_stops() {
    lose_the_replica_at_home(Consortium::in_three_sites().await).await;
}

/// The test plays a member that only ever talks to one follower.
#[tokio::test]
async fn a_front_has_a_submission_ordered_and_keeps_its_connection_when_the_leader_stops() {
    let mut consortium = Consortium::in_three_sites().await;
    let (tls, mut reader) =
        (Tls::load(&consortium.tls(3)).unwrap(), consortium.member_from_the_beginning(2));
    let mut attempt = async || -> Option<()> {
        consortium.all_ready().await;
        let leader = consortium.leader().await;
        let (front, mut bytes) = ((leader + 1) % 3, Vec::new());
        let socket =
            tls.connect(&consortium.configs[front].listen, Identity::Sequencer(front as u8));
        let mut line = frame::Reader::new(socket.await.ok()?, MAX_REPLY_BYTES);
        frame::put(&mut bytes, &Request::OpenOutbox { outbox: 1 });
        frame::flush(line.source(), &mut bytes).await.ok()?;
        while !matches!(line.next().await.ok()?, Reply::SecondFront(_)) {}
        while !matches!(line.next().await.ok()?, Reply::Status(_)) {}
        let submission = submission(Class::Completion, "through the front", &[2]);
        frame::put(&mut bytes, &Request::Submit { number: 1, submission });
        frame::flush(line.source(), &mut bytes).await.ok()?;
        while !matches!(line.next().await.ok()?, Reply::Status(it) if it.settled[0] == 1) {}
        consortium.stop(leader);
        consortium.start(leader);
        while line.next::<Reply>().await.ok()? != Reply::Reopen {}
        frame::put(&mut bytes, &Request::OpenOutbox { outbox: 1 });
        frame::flush(line.source(), &mut bytes).await.ok()?;
        while !matches!(line.next().await.ok()?, Reply::Status(_)) {}
        Some(())
    };
    // A replica sends members on until it has a trunk, and again if an election takes long.
    eventually("one connection has two leaders", async { while attempt().await.is_none() {} })
        .await;
    reader.read_until("through the front").await.unwrap();
    assert_eq!(reader.read.last().unwrap().sender, MemberId(3));
}

async fn lose_the_replica_at_home(mut consortium: Consortium) {
    let home = (consortium.leader().await + 1) % 3;
    let (mut member, mut sent) = (consortium.member_near(2, home), Vec::new());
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
        member.send(submission(Class::Completion, sent[number].clone(), &[2])).await;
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

/// Bug 667. The test plays the leader, and the member's thread is held up for two turns in a row.
#[tokio::test]
async fn a_busy_member_does_not_hang_up_on_a_leader_whose_word_it_has_yet_to_read() {
    let consortium = Consortium::found(3, Retention::default());
    let (config, start) = (&consortium.configs[0], Start::Recent(Duration::ZERO));
    let listener = tokio::net::TcpListener::bind(&config.listen).await.unwrap();
    let (leader, tls) = (Tls::load(&config.tls).unwrap(), consortium.tls(2));
    let (sender, mut driver) =
        link::open(vec![config.listen.clone()], None, &tls, Vec::new, start).unwrap();
    // Takes one turn, and more until the member has been told this time.
    let mut run_until = async |time| {
        let turn = |context: &mut std::task::Context| {
            driver.flush(context);
            if sender.log_time() >= Timestamp(time) { Poll::Ready(()) } else { Poll::Pending }
        };
        poll_fn(turn).await
    };
    let tell = async |connection: &mut shell::tls::Connection, time| {
        let (status, mut buffer) = (Status { time: Timestamp(time), ..Status::default() }, vec![]);
        frame::put(&mut buffer, &Reply::Status(status));
        frame::flush(connection, &mut buffer).await
    };
    // On a slow machine the member may dial more than once.
    let mut connection = None;
    let welcome = async {
        loop {
            if let Ok((_, accepted)) = leader.accept(listener.accept().await.unwrap().0).await {
                _ = tell(connection.insert(accepted), 1).await;
            }
        }
    };
    tokio::select! { () = eventually("it is welcomed", run_until(1)) => {}, never = welcome => never }

    let long_turn = || std::thread::sleep(Duration::from_millis(205));
    long_turn();
    run_until(1).await;
    tell(connection.as_mut().unwrap(), 2).await.unwrap();
    long_turn();
    tokio::select! { () = run_until(2) => {}, _ = listener.accept() => panic!("it has dialled again") }
}

#[tokio::test]
async fn a_submission_that_takes_seconds_to_arrive_is_ordered() {
    let consortium = Consortium::started(3, Retention::default()).await;
    let (tls, text) = (Tls::load(&consortium.tls(3)).unwrap(), "x".repeat(4000));
    let attempt = async || -> std::io::Result<()> {
        let leader = consortium.leader().await;
        let address = &consortium.configs[leader].listen;
        let socket = tls.connect(address, Identity::Sequencer(leader as u8)).await?;
        let (mut line, mut bytes) = (frame::Reader::new(socket, MAX_REPLY_BYTES), Vec::new());
        frame::put(&mut bytes, &Request::OpenOutbox { outbox: 1 });
        frame::flush(line.source(), &mut bytes).await?;
        line.next::<Reply>().await?;
        let submission = submission(Class::Completion, text.clone(), &[2]);
        frame::put(&mut bytes, &Request::HasRead(Timestamp(1)));
        frame::put(&mut bytes, &Request::Submit { number: 1, submission });
        let mut pace = tokio::time::interval(Duration::from_millis(100));
        for piece in bytes.chunks(100) {
            pace.tick().await;
            frame::flush(line.source(), &mut piece.to_vec()).await?;
        }
        loop {
            line.next::<Reply>().await?;
        }
    };
    let send = async {
        loop {
            _ = attempt().await;
        }
    };
    let mut member = consortium.member_from_the_beginning(2);
    let read = eventually("it is ordered", member.read_until(&text));
    tokio::select! { read = read => read.unwrap(), never = send => never }
}

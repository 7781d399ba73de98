//! The certificate says who a caller is, and nothing that it sends can say otherwise.

use std::io;

use rand::{Rng, SeedableRng};
use shell::tls::{Connection, Tls};
use shell::{Authority, Identity, TlsFiles, frame};
use stream::wire::{MAX_REPLY_BYTES, MAX_REQUEST_BYTES, Refusal, Reply, Request};
use stream::{Class, Delivery, Event, MemberId, Position, Start, Submission, Timestamp};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::support::{PATIENCE, TestCluster, eventually, failure, harbourline, success};
use crate::{credentials, market, member, pay, sequencers};

async fn dial(market: &TestCluster, files: &TlsFiles, replica: u8) -> io::Result<Connection> {
    let (tls, addresses) = (Tls::load(files).unwrap(), sequencers(market));
    tls.connect(&addresses[usize::from(replica)], Identity::Sequencer(replica)).await
}

fn framed(message: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::put(&mut bytes, message);
    bytes
}

/// Says `bytes`, and returns the first byte of the answer. `None` if the replica just hangs up.
async fn first_byte(market: &TestCluster, files: &TlsFiles, bytes: &[u8]) -> Option<u8> {
    let exchange = async {
        let mut socket = dial(market, files, 0).await?;
        socket.write_all(bytes).await?;
        socket.flush().await?;
        socket.read_u8().await
    };
    timeout(PATIENCE, exchange).await.expect("the replica answers or hangs up").ok()
}

/// All of a node's stream up to `through`.
async fn stream_of(market: &TestCluster, node: &str, through: Timestamp) -> Vec<Delivery> {
    let (tls, start) = (credentials(market, node), Start::After(Position::default()));
    let (_sender, mut events) = link::connect(sequencers(market), &tls, start).unwrap();
    let mut deliveries = Vec::new();
    loop {
        if let Event::Batch(batch) = timeout(PATIENCE, events.recv()).await.unwrap().unwrap() {
            deliveries.extend(batch.deliveries);
            if batch.through.offset >= through {
                return deliveries;
            }
        }
    }
}

fn note(class: Class, recipients: [MemberId; 2]) -> Submission {
    let mut parts = Vec::from(recipients.map(|member| (member, member.to_string().into())));
    parts.sort();
    Submission { class, expires_at: Timestamp::MAX, once: None, common: "note".into(), parts }
}

#[tokio::test]
async fn a_member_reads_only_its_own_stream() {
    let market = market().await;
    let update = pay(&market, "t1").await;
    let victims = stream_of(&market, "bank-a", update.offset).await;
    assert!(victims.iter().any(|delivery| delivery.timestamp == update.requested_at));
    assert!(victims.iter().all(|delivery| delivery.recipients.is_empty()));

    let own = stream_of(&market, "bank-c", update.offset).await;
    let senders = Vec::from_iter(own.iter().map(|delivery| delivery.sender));
    assert_eq!(senders, [MemberId::GOVERNANCE; 2], "it gets the registry, and nothing else");
}

#[tokio::test]
async fn what_a_member_sends_arrives_as_its_own_and_each_recipient_gets_one_part() {
    let market = market().await;
    let (attacker, victim) = (member(&market, "bank-c"), member(&market, "bank-a"));
    let (tls, start) = (credentials(&market, "bank-c"), Start::After(Position::default()));
    let (sender, mut events) = link::connect(sequencers(&market), &tls, start).unwrap();
    let send = async || sender.send(note(Class::Completion, [attacker, victim])).ok();
    eventually("the link takes the note", send).await;
    let own = loop {
        if let Event::Batch(batch) = timeout(PATIENCE, events.recv()).await.unwrap().unwrap()
            && let Some(own) = batch.deliveries.into_iter().find(|it| it.common == "note")
        {
            break own;
        }
    };
    let theirs = stream_of(&market, "bank-a", own.timestamp).await.pop().unwrap();
    assert_eq!((own.sender, own.part), (attacker, attacker.to_string().into()));
    assert_eq!((theirs.sender, theirs.part), (attacker, victim.to_string().into()));
    pay(&market, "t1").await;
}

#[tokio::test]
async fn a_member_cannot_send_as_governance() {
    let market = market().await;
    let files = credentials(&market, "bank-c");
    let submission = note(Class::Registry, [MemberId::MEDIATOR, member(&market, "bank-a")]);
    let submit = framed(&Request::Submit { number: 1, submission });
    let mut replicas = (0..3).cycle();
    let refusal = eventually("the leader answers", async || {
        let socket = dial(&market, &files, replicas.next()?).await.ok()?;
        let (reader, mut writer) = tokio::io::split(socket);
        let mut replies = frame::Reader::new(reader, MAX_REPLY_BYTES);
        frame::flush(&mut writer, &mut framed(&Request::OpenOutbox { outbox: 0 })).await.ok()?;
        let Reply::Status(_) = replies.next().await.ok()? else { return None };
        frame::flush(&mut writer, &mut submit.clone()).await.ok()?;
        loop {
            match replies.next().await.ok()? {
                Reply::Status(status) => assert_eq!(status.settled, [0; 3], "it was taken"),
                Reply::Liveness(_) => {}
                Reply::Refused(refusal) => return Some(refusal),
                _ => return None,
            }
        }
    });
    assert_eq!(refusal.await, Refusal::NotGovernance);
    let through = pay(&market, "t1").await.offset;
    assert!(stream_of(&market, "bank-a", through).await.iter().all(|it| it.common != "note"));
}

/// The same bytes get an answer with a replica's certificate, so it is not their form that fails.
#[tokio::test]
async fn a_member_is_not_heard_as_a_replica() {
    let market = market().await;
    let (none, no_time) = (None::<u8>, std::time::Duration::ZERO);
    // A run, three replicas and two passes. No crash is known, and there is no retirement, doubt or lapse.
    let sender = (1u64, 3u8, [u64::MAX; 2]);
    let standing = ((0u64, [0u64; 6], false), (0u64, 0u8, false), 0u8, none, [none; 2], none);
    let header = (sender, standing, [u64::MAX; 3], false);
    // Raft's heartbeat from a leader of the last term.
    let call = (4u8, u64::MAX, none, "", (0u64, [no_time; 2]), [u64::MAX; 2]);
    let heartbeat = framed(&(header, 3u8, u64::MAX, call));
    // The padding makes the first frame too long for a member, so that none is answered even as itself.
    let padding = vec![0u8; MAX_REQUEST_BYTES];
    let consensus = [framed(&(None::<String>, &padding)), heartbeat].concat();
    for node in ["bank-c", "mediator-0"] {
        assert_eq!(first_byte(&market, &credentials(&market, node), &consensus).await, None);
    }
    pay(&market, "t1").await;

    // The first pulse can leave before the bytes are read, so only a later one shows that they were understood.
    let mut replica = dial(&market, &credentials(&market, "sequencer-1"), 0).await.unwrap();
    replica.write_all(&consensus).await.unwrap();
    replica.flush().await.unwrap();
    assert_eq!(timeout(PATIENCE, replica.read_u32()).await.unwrap().unwrap(), 0, "four pulses");
}

/// Bug 417.
#[tokio::test(flavor = "multi_thread")]
async fn a_replicas_stolen_key_opens_nothing_once_it_has_been_replaced() {
    let (market, loot) = (market().await, crate::support::scratch());
    let steal = |path: std::path::PathBuf| {
        let copy = loot.path().join(path.file_name().unwrap());
        std::fs::copy(path, &copy).map(|_| copy).unwrap()
    };
    let TlsFiles { authority, certificate, key } = credentials(&market, "sequencer-1");
    let stolen =
        TlsFiles { authority: steal(authority), certificate: steal(certificate), key: steal(key) };
    let (thief, running_member) =
        (Tls::load(&stolen).unwrap(), Tls::load(&credentials(&market, "bank-a")).unwrap());
    let fools_a_member = async || {
        let listener = shell::listen("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let accept = async { thief.accept(listener.accept().await?.0).await };
        tokio::join!(accept, running_member.connect(&address, Identity::Sequencer(1))).1.is_ok()
    };
    let greeting = framed(&None::<String>);
    assert!(fools_a_member().await && first_byte(&market, &stolen, &greeting).await.is_some());

    let file = loot.path().join("sequencer-1.key");
    let made =
        success(harbourline().arg("new-keys").arg(market.cluster().node_file("sequencer-1")));
    std::fs::write(&file, made["file"].as_str().unwrap()).unwrap();
    let words = ["govern", "rekey-sequencer", "sequencer-1", "--to"];
    success(harbourline().env("HARBOURLINE_DIR", market.dir()).args(words).arg(file));
    market.nodes.kill("sequencer-1").unwrap();
    market.bring_up("sequencer-1").await;
    assert!(!fools_a_member().await && first_byte(&market, &stolen, &greeting).await.is_none());

    // The new key is one of the two that now make the majority.
    market.nodes.kill("sequencer-0").unwrap();
    pay(&market, "t1").await;
    success(harbourline().args(["govern", "set-timeout", "30s", "--dir"]).arg(market.dir()));
}

/// Bugs 740 and 741. The thief has told another replica twice that the robbed one has moved, and keeps
/// both of those connections open. Only the robbed replica is restarted.
#[tokio::test(flavor = "multi_thread")]
async fn nor_does_what_a_thief_has_opened_or_said_before_that_outlast_it() {
    let market = market().await;
    let nowhere = [(); 2].map(|()| shell::listen("127.0.0.1:0").unwrap());
    let (stolen, mut connections) = (credentials(&market, "sequencer-1"), Vec::new());
    for listener in &nowhere {
        let mut connection = dial(&market, &stolen, 0).await.unwrap();
        let moved_to = Some(listener.local_addr().unwrap().to_string());
        frame::flush(&mut connection, &mut framed(&moved_to)).await.unwrap();
        timeout(PATIENCE, listener.accept()).await.unwrap().unwrap();
        connections.push(connection);
    }

    let words = ["govern", "rekey-sequencer", "sequencer-1"];
    success(harbourline().env("HARBOURLINE_DIR", market.dir()).args(words));
    for mut connection in connections {
        let pulses = async { while connection.read_u8().await.is_ok() {} };
        timeout(PATIENCE, pulses).await.expect("the replica hangs up on the thief");
    }
    market.nodes.kill("sequencer-1").unwrap();
    market.bring_up("sequencer-1").await;
    market.nodes.kill("sequencer-2").unwrap();
    pay(&market, "t1").await;
}

/// Bug 425. Its quota is less than the least that it may read again, which is 16 MiB and 1 MiB a second.
/// A slow machine only makes it easier to keep to the rate.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_cannot_have_its_stream_sent_again_without_end() {
    const MIB: usize = 1 << 20;
    let market = market().await;
    let words = "govern set-quota bank-a --bytes-per-s 1 --burst-bytes 4204304 --dir";
    success(harbourline().args(words.split(' ')).arg(market.dir()));
    let (sender, _unread) = crate::support::links::link(&market, "bank-c");
    let parts = vec![(member(&market, "bank-a"), vec![0; MIB].into())];
    let large = Submission { parts, ..note(Class::NewWork, [MemberId::MEDIATOR; 2]) };
    eventually("the link takes the note", async || sender.send(large.clone()).ok()).await;

    let files = credentials(&market, "bank-a");
    let subscribe = framed(&Request::Subscribe {
        after: Position::default(),
        epochs: Default::default(),
        recent: None,
    });
    let read_the_note = async || {
        let mut connection = dial(&market, &files, 0).await.ok()?;
        frame::flush(&mut connection, &mut subscribe.clone()).await.ok()?;
        let mut replies = frame::Reader::new(connection, MAX_REPLY_BYTES);
        loop {
            if let Reply::Batch { batch, .. } = replies.next().await.ok()?
                && batch.deliveries.iter().any(|it| it.part.len() == MIB)
            {
                return Some(());
            }
        }
    };
    eventually("it is sent for the first time", read_the_note).await;
    let began = std::time::Instant::now();
    for read_mib in 0..24 {
        eventually("it is sent again", read_the_note).await;
        let allowed_mib = 16.0 + began.elapsed().as_secs_f64();
        assert!(f64::from(read_mib) <= allowed_mib, "{read_mib} MiB came before, of {allowed_mib}");
    }
}

/// Bug 427.
#[tokio::test]
async fn a_robbed_replicas_key_to_the_archive_is_replaced_too() {
    let market = crate::market_of(&crate::support::eager(crate::support::consortium(3))).await;
    let names = ["sequencer-0", "sequencer-1", "sequencer-2"];
    let files = names.map(|name| market.cluster().node_dir(name).join("keys/archive.key"));
    let stolen = std::fs::read(&files[1]).unwrap();
    let rekey = || {
        let mut command = harbourline();
        command.arg("rekey-archive").arg(market.cluster().node_file(names[0]));
        command
    };
    let archived = async |through: u64| {
        let is_archived = async || {
            let ends =
                std::fs::read_dir(market.cluster().objects_dir().join("archive/ends")).ok()?;
            let mut times = ends.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok());
            times.find(|time: &u64| *time >= through)
        };
        eventually("the archive has the payment", is_archived).await;
    };
    archived(pay(&market, "t1").await.offset.0).await;
    assert!(failure(&mut rekey()).1.contains("Stop every sequencer"));

    names.iter().for_each(|name| market.nodes.kill(name).unwrap());
    let rekeyed = success(&mut rekey());
    assert!(rekeyed["objects"].as_u64() > Some(0) && rekeyed["damaged"] == serde_json::json!([]));
    let key = std::fs::read(&files[0]).unwrap();
    assert_ne!(key, stolen);
    files[1..].iter().for_each(|file| std::fs::write(file, &key).unwrap());
    futures::future::join_all(names.map(|name| market.bring_up(name))).await;
    archived(pay(&market, "t2").await.offset.0).await;
    assert!(names.iter().all(|name| !market.log(name).contains("another archive key")));
}

/// Bug 746. That is what a loss of power leaves just after a replacement.
#[tokio::test]
async fn nor_does_a_file_that_the_last_replacement_has_left_keep_that_key() {
    let market = market().await;
    market.nodes.kill_all();
    let file = market.cluster().node_dir("sequencer-0").join("keys/archive.key");
    let node_file = market.cluster().node_file("sequencer-0");
    let rekey = || success(harbourline().arg("rekey-archive").arg(&node_file));
    rekey();
    let stolen = std::fs::read(&file).unwrap();
    std::fs::copy(&file, file.with_file_name("archive-next.key")).unwrap();
    rekey();
    assert_ne!(std::fs::read(&file).unwrap(), stolen);
}

/// Bug 748. The first sequencer keeps the file of its replacement, under its former name and its present one.
/// It is robbed, so the next replacement is made at another, and the third at the first again.
#[tokio::test]
async fn nor_does_one_that_an_earlier_replacement_has_left_bring_a_stolen_key_back() {
    let market = market().await;
    market.nodes.kill_all();
    let names = ["sequencer-0", "sequencer-1"];
    let files = names.map(|name| market.cluster().node_dir(name).join("keys/archive.key"));
    let mut keys = vec![std::fs::read(&files[0]).unwrap()];
    for at in [0, 0, 1, 0] {
        success(harbourline().arg("rekey-archive").arg(market.cluster().node_file(names[at])));
        let key = std::fs::read(&files[at]).unwrap();
        assert!(!keys.contains(&key), "replacement {} has put an old key in force", keys.len());
        std::fs::write(&files[1 - at], &key).unwrap();
        keys.push(key);
        for left in ["archive-next.key", "archive-after-0.key"] {
            std::fs::write(files[0].with_file_name(left), &keys[1]).unwrap();
        }
    }
}

/// Bug 874.
#[tokio::test]
async fn the_archives_key_is_not_replaced_under_a_sequencer_that_has_only_stalled() {
    let market = market().await;
    market.nodes.pause("sequencer-1").unwrap();
    for node in market.cluster().nodes.iter().filter(|it| it.name != "sequencer-1") {
        market.nodes.kill(&node.name).unwrap();
    }
    let node_file = market.cluster().node_file("sequencer-0");
    let (_, why) = failure(harbourline().arg("rekey-archive").arg(node_file));
    assert!(why.starts_with("sequencer-1 is running"), "{why}");
}

/// Bug 923. It has been given a new certificate, but has not been restarted.
#[tokio::test]
async fn nor_is_it_replaced_under_one_that_runs_with_a_key_which_no_longer_counts() {
    let market = market().await;
    let rekey = ["govern", "rekey-sequencer", "sequencer-1", "--dir"];
    success(harbourline().args(rekey).arg(market.dir()));
    for node in market.cluster().nodes.iter().filter(|it| it.name != "sequencer-1") {
        market.nodes.kill(&node.name).unwrap();
    }
    let node_file = market.cluster().node_file("sequencer-0");
    let (_, why) = failure(harbourline().arg("rekey-archive").arg(node_file));
    assert!(why.starts_with("sequencer-1 is running"), "{why}");
}

/// Bug 460.
#[tokio::test]
async fn spare_records_that_have_missed_a_replacement_do_not_bring_the_stolen_key_back() {
    let (market, spare) = (market().await, crate::support::scratch());
    let mut copy = std::process::Command::new("cp");
    copy.arg("-a").args(["governance", "cluster.toml"].map(|it| market.dir().join(it)));
    assert!(copy.arg(spare.path()).status().unwrap().success());
    let rekey = |node: &str, dir: &std::path::Path| {
        let made = success(harbourline().arg("new-keys").arg(market.cluster().node_file(node)));
        let (file, mut command) = (spare.path().join("new.key"), harbourline());
        std::fs::write(&file, made["file"].as_str().unwrap()).unwrap();
        command.env("HARBOURLINE_DIR", dir).args(["govern", "rekey-sequencer", node, "--to"]);
        command.arg(file).arg("--key");
        command
    };
    success(rekey("sequencer-1", market.dir()).arg(market.dir().join("governance")));

    // While the old key still answers, or that replica is down, only the other copies at hand show it.
    // Elsewhere, only the replica does.
    let (records, pins) =
        (spare.path().join("governance"), credentials(&market, "bank-a").authority);
    let latest = std::fs::read(&pins).unwrap();
    for _ in ["running", "down"] {
        let (_, why) = failure(rekey("sequencer-2", market.dir()).arg(&records));
        assert!(why.contains("another key for sequencer-1"), "{why}");
        assert_eq!(std::fs::read(&pins).unwrap(), latest);
        market.nodes.kill("sequencer-1").unwrap();
    }
    market.bring_up("sequencer-1").await;
    let is_refused = async || {
        std::fs::copy(spare.path().join("stale.pem"), records.join("authority.pem")).unwrap();
        let said = rekey("sequencer-2", spare.path()).arg(&records).output().unwrap().stderr;
        String::from_utf8_lossy(&said).contains("another key for sequencer-1").then_some(())
    };
    std::fs::copy(records.join("authority.pem"), spare.path().join("stale.pem")).unwrap();
    eventually("the replica answers in time", is_refused).await;

    std::fs::write(records.join("authority.pem"), latest).unwrap();
    success(rekey("sequencer-2", market.dir()).arg(&records));
}

#[tokio::test]
async fn a_certificate_from_another_authority_gets_no_answer() {
    let market = market().await;
    let genuine = credentials(&market, "bank-a");
    let subscribe = framed(&Request::Subscribe {
        after: Position::default(),
        epochs: Default::default(),
        recent: None,
    });
    assert!(first_byte(&market, &genuine, &subscribe).await.is_some());

    let victim = Identity::Member(member(&market, "bank-a").0);
    for identity in [victim, Identity::Member(MemberId::GOVERNANCE.0), Identity::Sequencer(1)] {
        let dir = tempfile::tempdir().unwrap();
        let forged = Authority::generate().unwrap().issue_files(identity, dir.path()).unwrap();
        let forged = TlsFiles { authority: genuine.authority.clone(), ..forged };
        assert_eq!(first_byte(&market, &forged, &subscribe).await, None, "{identity}");
    }
    pay(&market, "t1").await;
}

#[tokio::test]
async fn garbage_on_every_port_harms_no_node() {
    let market = market().await;
    let mut noise = vec![0; 64 << 10];
    rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut noise);
    let framed_noise = [&(noise.len() as u32).to_le_bytes(), &noise[..]].concat();
    let garbage: [&[u8]; 7] = [
        b"",
        b"GET /healthz HTTP/1.1\r\nHost: ",
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\xff\xff\xff",
        b"\x16\x03\x01\xff\xff\x01",
        &[0xff; 8],
        &noise,
        &framed_noise,
    ];
    // Every connection stays open, so that none of them may be waited for.
    let (mut plain, mut authenticated) = (Vec::new(), Vec::new());
    for bytes in garbage {
        for node in &market.cluster().nodes {
            for address in node.address.iter().chain([&node.health]) {
                let mut socket = TcpStream::connect(address).await.unwrap();
                let _ = socket.write_all(bytes).await;
                plain.push(socket);
            }
        }
        for replica in 0..3 {
            let mut socket = dial(&market, &credentials(&market, "bank-c"), replica).await.unwrap();
            let _ = frame::flush(&mut socket, &mut bytes.to_vec()).await;
            authenticated.push(socket);
        }
    }
    pay(&market, "t1").await;
    for node in &market.cluster().nodes {
        market.nodes.wait_ready(&node.name, PATIENCE).await.unwrap();
    }
}

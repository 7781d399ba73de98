//! What a participant reads back from its store and its backups, and the files that people write.

use store::{MemoryStore, Row, Store};

fn rows(store: &MemoryStore) -> Vec<Row> {
    let rows = store.snapshot().scan(vec![]..vec![u8::MAX]).collect::<Result<_, _>>();
    rows.expect("memory does not fail")
}

/// One row, put into a store on which a node then starts and is asked all that it knows. It may
/// call the store damaged.
pub mod store_rows {
    use std::sync::Arc;

    use commit::codec::{decode, encode};
    use ledger::Offset;
    use participant::{CallError, Holdings, LedgerSnapshot, Participant};
    use simulator::stage::{key, keys, member, party, trade};
    use stream::MemberId;

    use super::*;

    thread_local! {
        static DISK: MemoryStore = {
            let mut stage = crate::members::stage();
            stage.submit(&trade("a/t1", "a pays a 70 EUR")).expect("it is taken");
            stage.instruct("a", trade("a/t3", "a pays b 1 EUR")).expect("it is taken");
            stage.pause("mediator");
            stage.submit(&trade("a/t2", "a pays a 5 BOND as L1, a pays a 1 EUR")).expect("taken");
            stage.disk("a")
        };
    }

    pub fn run(input: &[u8]) -> bool {
        let Ok((row_key, value)) = decode::<Row>(input) else { return false };
        let store = Arc::new(DISK.with(MemoryStore::clone));
        store.write(&[(row_key, Some(value))].into()).expect("memory does not fail");
        let governance = keys(MemberId::GOVERNANCE).public();
        let opened = Participant::open(member("a"), keys(member("a")), governance, store.clone());
        let snapshot = store.snapshot();
        opened
            .is_ok_and(|node| LedgerSnapshot::new(&*snapshot, node.context()).and_then(ask).is_ok())
    }

    fn ask(snapshot: LedgerSnapshot) -> Result<(), CallError> {
        let holdings =
            Holdings { party: party("a"), instrument: None, as_issuer: false, account: None };
        for at in [Offset::ZERO, snapshot.offset()] {
            snapshot.balances(&holdings, at)?;
            snapshot.contracts(&holdings, at, None, 100)?;
        }
        snapshot.updates(&holdings.party, Offset::ZERO)?;
        snapshot.mandates(&holdings.party, None)?;
        snapshot.status(&holdings.party, &key("a/t1"), None).map(drop)
    }

    pub fn samples() -> Vec<Vec<u8>> {
        DISK.with(rows).iter().map(encode).collect()
    }
}

/// A catalog, encrypted and named as the node would, beside the parts of a real backup. The input is
/// also tried as a name.
pub mod backups {
    use std::sync::Arc;

    use backup::{Advanced, BackupStore, Limits, Writer};
    use base::version::Version;
    use commit::codec::encode;
    use futures::TryStreamExt;
    use futures::executor::block_on;
    use object_store::memory::InMemory;
    use object_store::path::Path;
    use object_store::{ObjectStore, ObjectStoreExt};
    use simulator::stage::{keys, member};
    use store::{LsmStore, MemoryDisk, lsm};
    use stream::Timestamp;

    use super::*;

    const KEY: &str = "harbourline backup";

    thread_local! {
        /// The parts, and the plaintext of their catalog.
        static BACKUP: (InMemory, Vec<u8>) = block_on(back_up()).expect("memory does not fail");
    }

    fn backup_store(objects: &Arc<InMemory>) -> BackupStore {
        BackupStore::new(objects.clone(), member("a"), 0, &keys(member("a"))).drawing_from(|| 0)
    }

    fn context() -> Vec<u8> {
        Version::CURRENT.marked(&encode(&("catalog", member("a"), 0u8, Timestamp(1))))
    }

    async fn back_up() -> Option<(InMemory, Vec<u8>)> {
        let store =
            LsmStore::open(Arc::new(MemoryDisk::default()), lsm::Limits::default(), None).ok()?;
        let rows = rows(&crate::members::stage().disk("a")).into_iter();
        let mut changes = rows.map(|(key, value)| (key, Some(value))).collect();
        backup::record(&mut changes, Timestamp(1));
        store.write(&changes).ok()?;
        let (objects, mut writer) = (Arc::new(InMemory::new()), Writer::new(Limits::default()));
        while writer.advance(&backup_store(&objects), &store).await.ok()? == Advanced::Partly {}
        let path = objects.list(None).try_next().await.ok()??.location;
        let catalog = objects.get(&path).await.ok()?.bytes().await.ok()?;
        objects.delete(&path).await.ok()?;
        Some((objects.fork(), keys(member("a")).own_key(KEY).decrypt(&context(), &catalog).ok()?))
    }

    pub fn run(input: &[u8]) -> bool {
        let ciphertext = keys(member("a")).own_key(KEY).encrypt(&context(), input);
        let hash = hex::encode(&blake3::hash(&ciphertext).as_bytes()[..20]);
        let name = format!("replica-0/{:020}-{hash}.v{}.backup", 1, Version::CURRENT.0);
        let objects = Arc::new(BACKUP.with(|(parts, _)| parts.fork()));
        for name in [name, String::from_utf8_lossy(input).into()] {
            let path = Path::from(format!("{}/{name}", member("a")));
            block_on(objects.put(&path, ciphertext.clone().into())).expect("it is memory");
        }
        let (backup_store, empty) = (backup_store(&objects), || Ok(MemoryDisk::default()));
        let restored =
            block_on(backup::restore(&backup_store, Timestamp::ZERO, Limits::default(), empty));
        restored.expect("memory does not fail").backup.is_some_and(|(disk, _)| {
            let store = LsmStore::open(disk, lsm::Limits::default(), None);
            store.is_ok_and(|it| it.snapshot().scan(vec![]..vec![u8::MAX]).all(|row| row.is_ok()))
        })
    }

    pub fn samples() -> Vec<Vec<u8>> {
        vec![BACKUP.with(|(_, catalog)| catalog.clone())]
    }
}

pub mod traces {
    pub fn run(input: &[u8]) -> bool {
        workload::trace::Trace::read(input).is_ok()
    }

    /// The examples of the documentation, which together are a trace.
    pub fn samples() -> Vec<Vec<u8>> {
        let lines = include_str!("../../../docs/develop/traces.md").lines();
        let examples = lines.filter(|line| line.starts_with(r#"{"type""#));
        vec![Vec::from_iter(examples).join("\n").into()]
    }
}

/// The same bytes as a consortium file, a node's file, a cluster's and a client's profile.
pub mod configuration {
    use cluster::{Cluster, Consortium, NodeFile};

    pub fn run(input: &[u8]) -> bool {
        let file = tempfile::NamedTempFile::new().expect("a temporary file");
        std::fs::write(&file, input).expect("there is room");
        Consortium::load(file.path()).is_ok()
            | NodeFile::load(file.path()).is_ok()
            | Cluster::load(file.path()).is_ok()
            | client::Profile::load(file.path()).is_ok()
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let example = include_str!("../../../examples/consortium.toml");
        let dir = tempfile::tempdir().expect("a temporary folder");
        let consortium = toml::from_str(example).expect("the example is sound");
        let cluster = cluster::init(&consortium, dir.path()).expect("init succeeds");
        let nodes = cluster.nodes.iter().step_by(3).map(|node| cluster.node_file(&node.name));
        let profile = cluster.participant_profile(&cluster.participants[0].name);
        let made = nodes.chain([profile, dir.path().join("cluster.toml")]);
        made.map(|path| std::fs::read(path).expect("init wrote it"))
            .chain([example.into()])
            .collect()
    }
}

/// What a bank puts into the inbox of its ISO 20022 gateway.
pub mod iso_messages {
    pub fn run(input: &[u8]) -> bool {
        _ = iso20022::read::many::split(&String::from_utf8_lossy(input));
        iso20022::read::read(input).is_ok()
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let document = |kind, body| {
            format!("<Document xmlns='urn:iso:std:iso:20022:tech:xsd:{kind}'>{body}</Document>")
                .into()
        };
        let cancellation = "<SctiesTxCxlReq><AcctOwnrTxId><SctiesSttlmTxId><TxId>a&amp;b</TxId>\
            <SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>FREE</Pmt></SctiesSttlmTxId></AcctOwnrTxId></SctiesTxCxlReq>";
        let hold = "<SctiesSttlmCondsModReq><ReqDtls><Ref><AcctOwnrTxId>a</AcctOwnrTxId></Ref>\
            <HldInd><Ind>true</Ind></HldInd></ReqDtls></SctiesSttlmCondsModReq>";
        let instruction = include_str!("../../../examples/iso20022/sell.xml").into();
        vec![
            instruction,
            document("sese.020.001.07", cancellation),
            document("sese.030.001.09", hold),
        ]
    }
}

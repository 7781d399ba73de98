//! A log that was recorded when this version was blessed, and the bytes that this build makes of it.
//! That covers what no declaration shows: hashes, signatures, keys of rows, and framing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use backup::{Advanced, BackupStore, Limits, Writer};
use commit::codec::{decode, encode};
use futures::TryStreamExt;
use futures::executor::block_on;
use harbourline_simulator::stage::{NODES, Stage, key, keys, legs, member, offer, party, trade};
use ledger::{Amount, Instruction, InstructionState, Outcome, Sides};
use mediator::Mediator;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use participant::Participant;
use store::{LsmStore, MemoryDisk, Read, Store, lsm};
use stream::wire::Reply;
use stream::{Batch, MemberId, Position, Submission, Timestamp};

use super::*;

type Log = Vec<(Timestamp, MemberId, Submission)>;

/// Every way in, a commit and an abort, a cancellation, and a change to the registry.
fn record() -> Log {
    let (mut stage, hour) = (Stage::default(), Some(Duration::from_secs(3600)));
    stage.fund("a", "100 EUR");
    stage.fund("b", "5 BOND as L1");
    stage.trust("b", "a", Amount::MAX);
    stage.submit(&trade("a/t1", "a pays b 60 EUR, b pays a 5 BOND as L1")).unwrap();
    stage.submit(&trade("a/t2", "a pays b 999 EUR")).unwrap();
    stage.revoke("b", "a");
    for (name, span) in [("c/t3", None), ("c/t4", hour)] {
        for side in ["a", "b"] {
            let (key, legs) = (key(name), legs("b pays a 1 EUR"));
            let sides = Some(Sides::from_iter(["a", "b"].map(party)));
            stage.hand_in(Instruction { party: party(side), key, legs, sides }, span).unwrap();
        }
        stage.coordinate_within(span, name, &["a", "b"]).unwrap();
    }
    stage.instruct_within(hour, "a", trade("c/t5", "a pays b 1 EUR")).unwrap();
    stage.pass_to(stage.now().plus(Duration::from_secs(1)));
    stage.cancel("a", "c/t5").unwrap();
    stage.govern(&seal::Change::DecisionTimeout(Duration::from_secs(3))).unwrap();
    for name in ["a/t1", "c/t3", "c/t4"] {
        assert_eq!(stage.outcome("a", name), Some(Outcome::Committed), "{name}");
    }
    net_a_ring_of_offers(&mut stage);
    stage.log.into_iter().map(|it| (it.timestamp, it.sender, it.submission)).collect()
}

/// The first batch is cut off while the issuer's node is away, and the second commits.
fn net_a_ring_of_offers(stage: &mut Stage) {
    stage.govern(&seal::Change::SetNettingAgent { name: "c".into() }).unwrap();
    stage.pause("registrar");
    for (reference, text) in [
        ("out", "a delivers b"),
        ("in", "b receives a"),
        ("out", "b delivers a"),
        ("in", "a receives b"),
    ] {
        let mut offer = offer(reference, &format!("{text} 70 BOND for 700 EUR"));
        offer.controls.netting = true;
        stage.make_offer(offer).unwrap();
    }
    for state in [InstructionState::Pending, InstructionState::Settled] {
        (0..25).for_each(|_| stage.pass_to(stage.now().plus(Duration::from_millis(100))));
        assert_eq!(stage.offer("a", "out").state, state);
        stage.wake("registrar");
    }
}

/// One batch for each entry of the log.
fn stream(log: &Log, reader: MemberId) -> impl Iterator<Item = Batch> {
    log.iter().map(move |(offset, sender, submission)| Batch {
        deliveries: Vec::from_iter(submission.delivery_to(reader, *sender, *offset)),
        through: Position { offset: *offset, ..Position::default() },
    })
}

/// A hash of all the bytes of each kind.
#[derive(Default)]
pub struct Digests(BTreeMap<String, blake3::Hasher>);

impl Digests {
    pub fn add(&mut self, kind: &str, bytes: &[u8]) {
        self.0.entry(kind.to_owned()).or_default().update(bytes);
    }

    pub fn add_rows(&mut self, db: &dyn Read) {
        for row in db.scan(vec![]..vec![u8::MAX; 2]) {
            let (key, value) = row.unwrap();
            self.add(&format!("table {}", key[0].escape_ascii()), &encode(&(key, value)));
        }
    }

    pub fn lines(&self) -> BTreeSet<String> {
        let line = |(kind, hasher): (_, &blake3::Hasher)| {
            format!("{kind}: {:.16}", hasher.finalize().to_hex())
        };
        self.0.iter().map(line).collect()
    }

    fn add_mediator(&mut self, log: &Log) {
        let governance = keys(MemberId::GOVERNANCE).public();
        let mut mediator = Mediator::new(keys(MemberId::MEDIATOR), governance);
        mediator.on_head(Timestamp::ZERO);
        for batch in stream(log, MemberId::MEDIATOR) {
            self.add("verdicts", &encode(&mediator.on_batch(&batch).expect(ADVICE)));
            let mut frame = Vec::new();
            shell::frame::put(&mut frame, &Reply::Batch { after: batch.through, batch });
            self.add("frames", &frame);
        }
    }

    fn add_participant(&mut self, log: &Log, me: MemberId) {
        let store = LsmStore::open(Arc::new(MemoryDisk::default()), lsm::Limits::default(), None);
        let (store, governance) = (Arc::new(store.unwrap()), keys(MemberId::GOVERNANCE));
        let mut core = Participant::open(me, keys(me), governance.public(), store.clone()).unwrap();
        core.on_head(Timestamp::ZERO);
        for batch in stream(log, me) {
            self.add(
                "votes",
                &encode(&core.on_batch(&batch, &|_, _| Ok(Vec::new())).expect(ADVICE).votes),
            );
            // After each batch, since some rows last only while a trade is undecided.
            core.state().flush().unwrap();
            self.add_rows(&*store.snapshot());
        }
        let (objects, mut writer) = (Arc::new(InMemory::new()), Writer::new(Limits::default()));
        let backup_store = BackupStore::new(objects.clone(), me, 0, &keys(me))
            .under(core.context().protocol())
            .drawing_from(|| 0);
        while block_on(writer.advance(&backup_store, &store)).unwrap() == Advanced::Partly {}
        // The name of a catalog holds the hash of its bytes, and so of every table's.
        for object in block_on(objects.list(None).try_collect::<Vec<_>>()).unwrap() {
            self.add("backups", object.location.as_ref().as_bytes());
        }
    }

    fn add_sequencer(&mut self, log: &Log) {
        let folder = tempfile::tempdir().unwrap();
        let registry = log.iter().filter(|(_, sender, _)| *sender == MemberId::GOVERNANCE);
        let founding = Vec::from_iter(registry.map(|(.., submission)| submission.clone()));
        sequencer::found(folder.path(), 0, 3, &founding, Timestamp(1)).unwrap();
        for file in fs::read_dir(folder.path()).unwrap().map(Result::unwrap) {
            let kind = format!("sequencer's file {}", file.file_name().display());
            // Only a segment is padded to a sector, whose size depends on the disk.
            let mut bytes = fs::read(file.path()).unwrap();
            while kind.ends_with(".log") && bytes.pop_if(|byte| *byte == 0).is_some() {}
            self.add(&kind, &bytes);
        }
    }
}

/// What this build makes of the log that was recorded under `version`.
fn replay(version: Version) -> BTreeSet<String> {
    let log: Log = decode(&fs::read(snapshot_of(version, "log.bin")).expect(ADVICE)).expect(ADVICE);
    let mut digests = Digests::default();
    digests.add_mediator(&log);
    NODES.into_iter().for_each(|node| digests.add_participant(&log, member(node)));
    digests.add_sequencer(&log);
    digests.lines()
}

#[test]
fn the_recorded_log_of_this_version_gives_the_same_votes_rows_and_files() {
    if is_blessing() {
        write_snapshot("log.bin", encode(&record()));
    }
    assert_unchanged("digests.txt", &replay(Version::CURRENT));
}

/// So an old log has its old outcomes, and the old build can be put back until governance upgrades.
#[test]
fn the_log_of_an_earlier_version_gives_the_bytes_that_its_own_build_made() {
    for version in (Version::OLDEST.0..Version::CURRENT.0).map(Version) {
        let (made, blessed) =
            (replay(version), fs::read_to_string(snapshot_of(version, "digests.txt")).unwrap());
        // Frames belong to a link, and a mediator gives no verdict under an earlier format.
        let is_stored = |line: &&str| !line.starts_with("frames") && !line.starts_with("verdicts");
        let stored = blessed.lines().filter(is_stored);
        let changed = Vec::from_iter(stored.filter(|line| !made.contains(*line)));
        assert!(changed.is_empty(), "keep the rule of {version} in `legacy`: {changed:?}");
    }
}

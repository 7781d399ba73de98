//! The directory as rows: its numbers, its upgrade from format 4, and a disk that fails under a look-up.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use harbourline_simulator::stage::{NODES, Stage, keys, member, own_votes, party, trade};
use ledger::{Amount, InstrumentKind, Offset, Outcome};
use participant::{Fault, Participant};
use seal::{Change, Listing};
use store::{MemoryStore, Read, Rows, Store, StoreError};
use stream::{Batch, MemberId, Position};

fn list(stage: &mut Stage, instrument: &str) {
    let listing = Listing { kind: InstrumentKind::Cash, issuer: party("mint") };
    stage
        .govern(&Change::AddInstrument { instrument: instrument.parse().unwrap(), listing })
        .unwrap();
}

fn open(me: MemberId, disk: impl Store + 'static) -> Participant {
    Participant::open(me, keys(me), keys(MemberId::GOVERNANCE).public(), Arc::new(disk)).unwrap()
}

/// Gives the node all that it has not read, in one batch.
fn catch_up(node: &mut Participant, stage: &Stage) -> Result<(), Fault> {
    let me = node.context().me();
    let unread = stage.log.iter().filter(|it| it.timestamp > node.position().offset);
    let unread = unread.filter_map(|it| it.submission.delivery_to(me, it.sender, it.timestamp));
    let through = Position { offset: stage.now(), ..Position::default() };
    let batch = Batch { deliveries: unread.collect(), through };
    node.on_batch(&batch, &own_votes(&stage.log, me)).map(drop)
}

#[test]
fn after_an_upgrade_all_nodes_number_names_alike_and_their_histories_read_as_before() {
    // The founders have numbered ZAR, AUD and `0-early` as they came, which is not the alphabet's order.
    let mut stage = Stage::after(include_bytes!("formats/stages/directory-4.bin"));
    let history = stage.updates("a", Offset::ZERO);
    assert_eq!(stage.context("a").directory.parties.number(&party("a")), None);

    stage.upgrade();
    list(&mut stage, "CHF");
    stage.fund("a", "3 CHF");
    stage.trust("b", "a", Amount::MAX);
    stage.submit(&trade("a/t1", "a pays b 2 ZAR, a pays b 1 CHF")).unwrap();
    assert_eq!(stage.outcome("b", "a/t1"), Some(Outcome::Committed));
    let me = stage.registry.roster.next_member();
    let (name, keys, parties) = ("d".to_owned(), keys(me).public(), vec![party("d")]);
    let (certificates, quota) = Default::default();
    stage.govern(&Change::Admit { name, keys, certificates, parties, quota }).unwrap();

    let mut newcomer = open(me, MemoryStore::default());
    catch_up(&mut newcomer, &stage).unwrap();
    let (restarted, governors) = (stage.fork(), &stage.registry.directory);
    assert!(governors.parties.number(&party("a")).is_some());
    assert_eq!(*newcomer.context().directory, *governors);
    for stage in [&stage, &restarted] {
        NODES.into_iter().for_each(|node| assert_eq!(*stage.context(node).directory, *governors));
        let now = stage.updates("a", Offset::ZERO);
        assert_eq!(now[..2], history);
        assert_eq!(now[3].legs, trade("a/t1", "a pays b 2 ZAR, a pays b 1 CHF").legs);
    }
}

#[test]
fn what_a_node_writes_for_a_change_does_not_grow_with_the_directory() {
    let mut stage = Stage::default();
    let listing = Listing { kind: InstrumentKind::Bond, issuer: party("registrar") };
    let instruments = (0..20_000).map(|n| (format!("XS{n:010}").parse().unwrap(), listing.clone()));
    stage.registry.directory.instruments.extend(instruments);
    stage.publish_registry();

    let mut node = open(member("a"), stage.disk("a"));
    list(&mut stage, "USD");
    catch_up(&mut node, &stage).unwrap();
    assert!(node.state().unflushed_bytes() < 50_000, "{}", node.state().unflushed_bytes());
    let instruments = &node.context().directory.instruments;
    assert!(instruments.contains(&"USD".parse().unwrap()) && instruments.held_count() == 0);
}

/// It cannot read any row whose key names the instrument EUR and nothing else.
struct WithoutEuro<T>(T);

impl Store for WithoutEuro<MemoryStore> {
    fn snapshot(&self) -> Box<dyn Read + Send + Sync + '_> {
        Box::new(WithoutEuro(self.0.snapshot()))
    }

    fn write_sorted(&self, changes: &[store::Change]) -> Result<(), StoreError> {
        self.0.write_sorted(changes)
    }
}

impl Read for WithoutEuro<Box<dyn Read + Send + Sync + '_>> {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        match &key[1..] {
            b"EUR\0" => Err(StoreError::NotRestored("the object store is away".into())),
            _ => self.0.get(key),
        }
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        self.0.scan(keys)
    }
}

#[test]
fn a_name_that_cannot_be_read_is_not_taken_for_an_unknown_one() {
    let mut stage = Stage::default();
    stage.fund("a", "100 EUR");
    stage.trust("b", "a", Amount::MAX);
    let mut twin = open(member("b"), WithoutEuro(stage.disk("b")));
    let before = twin.position();
    stage.pause("mediator");
    stage.submit(&trade("a/t1", "a pays b 60 EUR")).unwrap();
    let read = catch_up(&mut twin, &stage);
    assert!(matches!(read, Err(Fault::Store(StoreError::NotRestored(_)))), "{read:?}");
    assert_eq!(twin.position(), before);
}

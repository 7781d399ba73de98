//! Two processes that run under one replica's number.

use std::sync::Arc;
use std::time::Duration;

use futures::executor::block_on;
use harbourline_backup::{Advanced, BackupStore, Claimant};

use crate::node::Node;
use crate::objects::Objects;

const PATIENCE: Duration = Duration::from_secs(60);

struct Process {
    node: Node,
    claimant: Claimant,
    unclaimed: BackupStore,
}

impl Process {
    fn start(objects: &Arc<Objects>, replica: u8, clock: u64) -> Self {
        let (node, claimant) = (Node::new(objects, replica), Claimant::new(clock, PATIENCE));
        let mut process = Self { unclaimed: node.backup_store.clone(), node, claimant };
        assert!(process.is_admitted(Duration::ZERO));
        process
    }

    fn is_admitted(&mut self, now: Duration) -> bool {
        let admitted = block_on(self.claimant.admit(now, &self.unclaimed)).unwrap();
        admitted.map(|claimed| self.node.backup_store = claimed).is_ok()
    }
}

/// The first process was admitted before the second started, as if it had been paused since.
#[test]
fn a_process_deletes_nothing_once_a_later_one_has_its_number() {
    let objects = Objects::new();
    let mut first = Process::start(&objects, 0, 9);
    let mut second = Process::start(&objects, 0, 1);
    second.node.read(200);
    while objects.ending_in("part").is_empty() {
        assert_eq!(second.node.advance().unwrap(), Advanced::Partly);
    }
    first.node.read(100);
    first.node.back_up();
    let tidied = first.node.advance();
    assert_eq!(second.node.back_up(), []);
    assert!(tidied.unwrap_err().to_string().contains("the same backup.replica"));
    assert_eq!(second.node.restorable(), Some(200));
}

#[test]
fn a_displaced_process_takes_over_only_once_the_other_has_stopped_storing() {
    let objects = Objects::new();
    let (mut first, mut twin) = (Process::start(&objects, 0, 1), Process::start(&objects, 1, 2));
    assert!(first.is_admitted(Duration::ZERO));
    let mut second = Process::start(&objects, 0, 3);
    for round in 0..3 {
        second.node.work(1);
        assert!(!first.is_admitted(PATIENCE * round) && second.is_admitted(PATIENCE * round));
    }
    twin.node.work(1);
    assert!(!first.is_admitted(PATIENCE * 5 / 2));
    assert!(first.is_admitted(PATIENCE * 3) && twin.is_admitted(PATIENCE * 3));
    assert!(!second.is_admitted(PATIENCE * 3));
    first.node.work(20);
    assert_eq!(first.node.restorable(), Some(60));
}

//! A hostile member that alleges without end, or in another's name.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use harbourline_simulator::stage::{key, legs, member, party, trade};
use ledger::{InstructionState, Leg, Offset, Term};
use participant::{InstructionQuery, Notice, SharedLegs};
use seal::Change;
use store::{MemoryStore, Read, Rows, Store, StoreError};
use stream::DedupKey;

use crate::Scene;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const PAYMENT: &str = "a pays mallory 10 EUR";

fn tell(scene: &mut Scene, node: &str, notice: Notice) {
    let (once, author) = (u128::from(scene.stage.now().0), scene.stage.keyring(member("mallory")));
    let notices = [(member(node), notice)];
    scene.send(
        Notice::submission(notices, DedupKey(once.to_be_bytes()), Offset::MAX, &author).unwrap(),
    );
}

fn allege(scene: &mut Scene, from: &str, name: &str, legs: Vec<Leg>, until: Offset) {
    let to = [(party("a"), SharedLegs { legs, names_sides: false, asks: true })].into();
    let term = Term::SettleBy(until);
    tell(scene, "a", Notice::Allegement { from: party(from), key: key(name), term, to });
}

/// Some 20 MB, and then what little still fits.
fn flood(scene: &mut Scene, until: Offset) {
    let small = legs(PAYMENT).remove(0);
    let large = Leg { memo: "x".repeat(4096).try_into().unwrap(), ..small.clone() };
    for number in 0..400 {
        let legs = if number < 80 { vec![large.clone(); 64] } else { vec![small.clone()] };
        allege(scene, "mallory", &format!("mallory/junk-{number}"), legs, until);
    }
}

fn stored_bytes(scene: &Scene) -> usize {
    let disk = scene.stage.disk("a");
    let db = disk.snapshot();
    db.scan(vec![]..vec![u8::MAX]).map(Result::unwrap).map(|(key, row)| key.len() + row.len()).sum()
}

fn listed(scene: &Scene) -> usize {
    let mut listing = InstructionQuery {
        party: party("a"),
        include_finished: true,
        include_ending: false,
        first: None,
        page_size: 7,
    };
    let mut count = 0;
    loop {
        let page =
            scene.stage.ask(&party("a"), |snapshot| snapshot.instructions(&listing, &|_| false));
        let (page, next) = page.unwrap();
        (count, listing.first) = (count + page.len(), next);
        if listing.first.is_none() {
            return count;
        }
    }
}

#[test]
fn a_flood_of_allegements_takes_bounded_space_and_gives_it_back() {
    let mut scene = Scene::new();
    let (before, until) = (stored_bytes(&scene), scene.stage.now().plus(HOUR));
    flood(&mut scene, until);
    let kept = listed(&scene);
    assert!((15..400).contains(&kept), "{kept}");
    scene.stage.restart("a", scene.stage.disk("a"));
    allege(&mut scene, "mallory", "mallory/more", legs(PAYMENT), until);
    assert_eq!(listed(&scene), kept);
    assert!(stored_bytes(&scene) < before + (4 << 20));

    scene.stage.instruct_within(Some(HOUR / 2), "b", trade("c/t1", "a pays b 1 EUR")).unwrap();
    scene.stage.pass_to(scene.stage.now().plus(SECOND));
    assert_eq!(scene.stage.instruction("a", "c/t1").unwrap().state, InstructionState::Alleged);

    scene.stage.pass_to(until);
    assert!(stored_bytes(&scene) < before + 100);
    scene.assert_unharmed();
}

#[test]
fn an_allegement_that_found_no_room_comes_again_when_it_is_wanted() {
    let mut scene = Scene::new();
    flood(&mut scene, Offset::MAX);
    // On the fork, the flooder's node is honest again.
    let mut stage = scene.stage.fork();
    stage.instruct_within(Some(HOUR), "mallory", trade("c/t1", PAYMENT)).unwrap();
    stage.pass_to(stage.now().plus(SECOND));
    assert!(stage.instruction("a", "c/t1").is_err());
    stage.instruct_within(Some(HOUR), "a", trade("c/t1", PAYMENT)).unwrap();
    stage.pass_to(stage.now().plus(SECOND));
    assert_eq!(stage.instruction("a", "c/t1").unwrap().state, InstructionState::Pending);
    stage.coordinate_within(Some(HOUR), "c/t1", &["a", "mallory"]).unwrap();
    assert_eq!(stage.instruction("a", "c/t1").unwrap().state, InstructionState::Settled);
}

/// A store that counts the bytes of the rows that are looked up in it.
#[derive(Clone)]
struct Metered(Arc<(MemoryStore, AtomicUsize)>);

impl Store for Metered {
    fn snapshot(&self) -> Box<dyn Read + Send + Sync + '_> {
        Box::new(self.clone())
    }

    fn write_sorted(&self, _: &[store::Change]) -> Result<(), StoreError> {
        unreachable!("nothing is flushed")
    }
}

impl Read for Metered {
    fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
        let (store, bytes) = &*self.0;
        let row = store.snapshot().get(key)?.map(Cow::into_owned);
        bytes.fetch_add(row.as_ref().map_or(0, Vec::len), Relaxed);
        Ok(row.map(Cow::Owned))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Rows<'_> {
        Box::new(Vec::from_iter(self.0.0.snapshot().scan(keys)).into_iter())
    }
}

/// Such a withdrawal changes nothing, so it can be repeated without end (bug 407).
#[test]
fn a_withdrawal_that_finds_no_room_has_the_node_read_no_allegement() {
    let mut scene = Scene::new();
    let neighbour = Change::AddParty { party: party("neighbour"), host: "mallory".into() };
    scene.stage.govern(&neighbour).unwrap();
    let withdraw = |scene: &mut Scene, from: &str, name: &str| {
        let (term, to) = (Term::SettleBy(Offset::MAX), [party("a")].into());
        tell(scene, "a", Notice::Cancellation { from: party(from), key: key(name), term, to });
    };
    let large = Leg { memo: "x".repeat(4096).try_into().unwrap(), ..legs(PAYMENT).remove(0) };
    scene.stage.instruct_within(Some(HOUR), "a", trade("mallory/asked", PAYMENT)).unwrap();
    allege(&mut scene, "mallory", "mallory/asked", vec![large; 64], Offset::MAX);
    flood(&mut scene, Offset::MAX);
    scene.stage.pause("a");
    (0..8200).for_each(|number| withdraw(&mut scene, "mallory", &format!("mallory/{number}")));
    scene.stage.wake("a");

    // The first has replaced a large allegement, which it can do only once. The second is about an instruction that has heard one.
    assert!(scene.stage.instruction("a", "mallory/junk-0").is_ok());
    withdraw(&mut scene, "mallory", "mallory/junk-0");
    assert!(scene.stage.instruction("a", "mallory/junk-0").is_err());
    (8200..8800).for_each(|number| withdraw(&mut scene, "mallory", &format!("mallory/{number}")));
    for (from, name) in [("mallory", "mallory/junk-0"), ("neighbour", "mallory/asked")] {
        let store = Metered(Arc::new((scene.stage.disk("a"), 0.into())));
        withdraw(&mut scene, from, name);
        let (mut core, batch) = scene.replica_of_a(Arc::new(store.clone()));
        store.0.1.store(0, Relaxed);
        core.on_batch(&batch, &|_, _| unreachable!("nothing is stolen")).unwrap();
        let bytes = store.0.1.load(Relaxed);
        assert!(bytes < 4096, "{from} has it read {bytes} bytes");
    }
}

#[test]
fn nobody_alleges_in_anothers_name_or_plants_anothers_leg() {
    let mut scene = Scene::new();
    allege(&mut scene, "b", "c/t1", legs("a pays b 1 EUR"), Offset::MAX);
    allege(&mut scene, "mallory", "c/t2", legs("b pays mallory 1 EUR"), Offset::MAX);
    allege(&mut scene, "mallory", "c/t3", Vec::new(), Offset::MAX);
    assert_eq!(listed(&scene), 0);
}

#[test]
fn nobody_cancels_anothers_instruction() {
    let mut scene = Scene::new();
    for side in ["a", "b"] {
        scene.stage.instruct_within(Some(HOUR), side, trade("c/t1", "a pays b 1 EUR")).unwrap();
    }
    for node in ["a", "b", "c", "mint"] {
        for from in ["a", "c", "mallory"].map(party) {
            let (term, to) = (Term::SettleBy(Offset::MAX), [party(node)].into());
            tell(&mut scene, node, Notice::Cancellation { from, key: key("c/t1"), term, to });
        }
    }
    scene.stage.coordinate_within(Some(HOUR), "c/t1", &["a", "b"]).unwrap();
    assert_eq!(scene.stage.instruction("a", "c/t1").unwrap().state, InstructionState::Settled);
}

/// An answer has all of the party's legs, and counts against its own node's quota.
#[test]
fn a_counterparty_that_asks_again_and_again_is_answered_once() {
    let mut scene = Scene::new();
    let mut both = trade("c/t1", "a pays mallory 10 EUR, a pays b 1 EUR");
    both.legs[1].memo = "x".repeat(4096).try_into().unwrap();
    scene.stage.instruct_within(Some(HOUR), "a", both).unwrap();
    scene.stage.pass_to(scene.stage.now().plus(SECOND));
    let before = scene.stage.log.len();
    for _ in 0..50 {
        let until = scene.stage.now().plus(Duration::from_millis(1));
        allege(&mut scene, "mallory", "c/t1", legs(PAYMENT), until);
        scene.stage.pass_to(until.plus(Duration::from_millis(1)));
    }
    let sent = scene.stage.log[before..].iter().filter(|it| it.sender == member("a"));
    let readers = sent.map(|it| Vec::from_iter(it.submission.parts.iter().map(|(to, _)| *to)));
    // After the one answer, the instruction expires with the first allegement, and tells the others.
    let expected = [&["a", "b", "c", "mallory"][..], &["a", "b"], &["a", "c"]];
    assert_eq!(
        Vec::from_iter(readers),
        expected.map(|it| Vec::from_iter(it.iter().copied().map(member)))
    );
    scene.assert_unharmed();
}

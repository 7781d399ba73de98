//! A hostile member that alleges without end, or in another's name.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use harbourline_simulator::stage::{key, legs, member, party, trade};
use ledger::{InstructionState, Leg, Offset, Term};
use participant::{InstructionQuery, Notice, SideRecord, SideState};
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
    let (case, state) = ((party(from), key(name)), SideState::Open(Default::default()));
    let record = SideRecord::new(case, Term::SettleBy(until), state, [(party("a"), legs)].into());
    tell(scene, "a", record.into());
}

fn cancel(scene: &mut Scene, node: &str, from: &str, name: &str) {
    let (case, term) = ((party(from), key(name)), Term::SettleBy(Offset::MAX));
    tell(scene, node, SideRecord::ended(case, term, SideState::Cancelled, [party(node)]).into());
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

/// How many ids `a` is shown, and how many of those with legs.
fn listed(scene: &Scene) -> (usize, usize) {
    let mut listing = InstructionQuery {
        party: party("a"),
        include_finished: true,
        include_ending: false,
        first: None,
        page_size: 7,
    };
    let (mut count, mut with_legs) = (0, 0);
    loop {
        let page =
            scene.stage.ask(&party("a"), |snapshot| snapshot.instructions(&listing, &|_| false));
        let (page, next) = page.unwrap();
        with_legs += page.iter().flat_map(|it| &it.allegements).filter(|it| !it.omits_legs).count();
        (count, listing.first) = (count + page.len(), next);
        if listing.first.is_none() {
            return (count, with_legs);
        }
    }
}

#[test]
fn a_flood_of_allegements_takes_bounded_space_and_gives_it_back() {
    let mut scene = Scene::new();
    let (before, until) = (stored_bytes(&scene), scene.stage.now().plus(HOUR));
    flood(&mut scene, until);
    let (all, with_legs) = listed(&scene);
    assert!(all == 400 && (15..400).contains(&with_legs), "{with_legs} of {all}");
    scene.stage.restart("a", scene.stage.disk("a"));
    allege(&mut scene, "mallory", "mallory/more", legs(PAYMENT), until);
    assert_eq!(listed(&scene), (all + 1, with_legs));
    assert!(stored_bytes(&scene) < before + (4 << 20) + 401 * 256);

    scene.stage.instruct_within(Some(HOUR / 2), "b", trade("c/t1", "a pays b 1 EUR")).unwrap();
    scene.stage.pass_to(scene.stage.now().plus(SECOND));
    assert_eq!(scene.stage.instruction("a", "c/t1").unwrap().state, InstructionState::Alleged);

    scene.stage.pass_to(until);
    assert!(stored_bytes(&scene) < before + 100);
    scene.assert_unharmed();
}

#[test]
fn an_allegement_whose_legs_found_no_room_matches_all_the_same() {
    let mut scene = Scene::new();
    flood(&mut scene, Offset::MAX);
    // On the fork, the flooder's node is honest again.
    let mut stage = scene.stage.fork();
    stage.instruct_within(Some(HOUR), "mallory", trade("c/t1", PAYMENT)).unwrap();
    stage.pass_to(stage.now().plus(SECOND));
    let shown = stage.instruction("a", "c/t1").unwrap().allegements.remove(0);
    assert!(shown.omits_legs && shown.legs.is_empty());
    let mut other = stage.fork();
    other.instruct_within(Some(HOUR), "a", trade("c/t1", "a pays mallory 11 EUR")).unwrap();
    assert_eq!(other.instruction("a", "c/t1").unwrap().state, InstructionState::Mismatched);
    stage.instruct_within(Some(HOUR), "a", trade("c/t1", PAYMENT)).unwrap();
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

/// A withdrawal is small, and can be repeated without end (bug 407).
#[test]
fn a_withdrawal_has_the_node_read_no_alleged_legs() {
    let mut scene = Scene::new();
    let neighbour = Change::AddParty { party: party("neighbour"), host: "mallory".into() };
    scene.stage.govern(&neighbour).unwrap();
    let withdraw = |scene: &mut Scene, from: &str, name: &str| cancel(scene, "a", from, name);
    let large = Leg { memo: "x".repeat(4096).try_into().unwrap(), ..legs(PAYMENT).remove(0) };
    scene.stage.instruct_within(Some(HOUR), "a", trade("mallory/asked", PAYMENT)).unwrap();
    allege(&mut scene, "mallory", "mallory/asked", vec![large; 64], Offset::MAX);
    flood(&mut scene, Offset::MAX);

    assert!(scene.stage.instruction("a", "mallory/junk-0").is_ok());
    withdraw(&mut scene, "mallory", "mallory/junk-0");
    assert!(scene.stage.instruction("a", "mallory/junk-0").is_err());
    for (from, name) in [
        ("mallory", "mallory/junk-0"),
        ("mallory", "mallory/junk-1"),
        ("neighbour", "mallory/asked"),
    ] {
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
    assert_eq!(listed(&scene), (0, 0));
}

#[test]
fn a_record_has_no_more_rows_than_its_bytes_pay_for() {
    let mut scene = Scene::new();
    scene.stage.govern(&Change::AddParty { party: party("a2"), host: "a".into() }).unwrap();
    let (case, term) = ((party("mallory"), key("c/t")), Term::SettleBy(Offset::MAX));
    let record = SideRecord::ended(case, term, SideState::Cancelled, ["a", "a2"].map(party));
    let (before, sent) = (stored_bytes(&scene), record.ballast.len());
    tell(&mut scene, "a", SideRecord { ballast: Vec::new(), ..record.clone() }.into());
    assert!(stored_bytes(&scene) < before + 50);
    tell(&mut scene, "a", record.into());
    assert!((before + 100..before + 2 * sent).contains(&stored_bytes(&scene)));
}

#[test]
fn nobody_cancels_anothers_instruction() {
    let mut scene = Scene::new();
    for side in ["a", "b"] {
        scene.stage.instruct_within(Some(HOUR), side, trade("c/t1", "a pays b 1 EUR")).unwrap();
    }
    for node in ["a", "b", "c", "mint"] {
        for from in ["a", "c", "mallory"] {
            cancel(&mut scene, node, from, "c/t1");
        }
    }
    scene.stage.coordinate_within(Some(HOUR), "c/t1", &["a", "b"]).unwrap();
    assert_eq!(scene.stage.instruction("a", "c/t1").unwrap().state, InstructionState::Settled);
}

/// Whatever it sent in answer would count against its own node's quota.
#[test]
fn a_counterparty_that_alleges_again_and_again_gets_no_answer() {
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
    // The instruction expires with the first allegement, and tells the others.
    let expected = [["a", "b"], ["a", "c"]];
    assert_eq!(
        Vec::from_iter(readers),
        expected.map(|it| Vec::from_iter(it.iter().copied().map(member)))
    );
    scene.assert_unharmed();
}
